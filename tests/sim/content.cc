#include "sim/content.h"

#include <limits>

namespace sheaf::sim {

std::string RowBytes(uint64_t id, uint64_t flavour, size_t size) {
  Random random(Mix(id) ^ flavour);
  std::string row(size, '\0');
  for (char& byte : row) byte = static_cast<char>(random.Next());
  return row;
}

const std::vector<uint64_t>& AllIds() {
  static const std::vector<uint64_t> ids = [] {
    constexpr uint64_t kEach = 16;
    std::vector<uint64_t> made;
    for (uint64_t i = 0; i < kEach; ++i) {
      made.insert(made.end(), {i, std::numeric_limits<uint64_t>::max() - i, (i + 1) << 32});
    }
    return made;
  }();
  return ids;
}

Content Apply(const Intent& publish, Content content) {
  for (const TableChange& change : publish.request.tables) {
    if (change.change == ChangeKind::kDrop) {
      content.erase(change.name);
      continue;
    }
    TableContent& table = content[change.name];
    if (change.change == ChangeKind::kReplace) table = {.shape = *change.shape};
    const TableEdit& edit = publish.edits.at(change.name);
    for (const auto& [id, flavour] : edit.upserts) table.rows[id] = flavour;
    for (const uint64_t id : edit.deletes) table.rows.erase(id);
  }
  return content;
}

Content Replay(const Intent& publish, const Content& since, const Content& served, Content rebuilt) {
  for (const TableChange& change : publish.request.tables) {
    if (change.change != ChangeKind::kReplace || !served.contains(change.name)) continue;
    const Rows before = since.contains(change.name) ? since.at(change.name).rows : Rows();
    const Rows& now = served.at(change.name).rows;
    const size_t size = change.shape->row_bytes();
    for (const auto& [id, flavour] : now) {
      if (!before.contains(id) || RowBytes(id, before.at(id), size) != RowBytes(id, flavour, size))
        rebuilt[change.name].rows[id] = flavour;
    }
    for (const auto& [id, flavour] : before) {
      if (!now.contains(id)) rebuilt[change.name].rows.erase(id);
    }
  }
  return rebuilt;
}

void Apply(const ErasureEdit& edit, Erased& erased) {
  if (edit.mode == ErasureMode::kSet) erased.clear();
  for (const auto& [table, ids] : edit.ids) {
    if (edit.mode != ErasureMode::kLift) {
      erased[table].insert(ids.begin(), ids.end());
    } else if (ids.empty()) {
      erased.erase(table);
    } else {
      for (const uint64_t id : ids) erased[table].erase(id);
    }
  }
}

Content Without(const Erased& erased, Content content) {
  for (const auto& [table, ids] : erased) {
    if (!content.contains(table)) continue;
    for (const uint64_t id : ids) content[table].rows.erase(id);
  }
  return content;
}

}  // namespace sheaf::sim
