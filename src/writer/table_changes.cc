#include "writer/table_changes.h"

#include <algorithm>
#include <vector>

#include "base/hash.h"
#include "base/random.h"
#include "writer/fetch_rows.h"

namespace sheaf {
namespace {

// One version's rows, split by a hash of the ID into groups that fit in memory.
class Side {
 public:
  Side(uint32_t groups, uint64_t seed, size_t rows_in_memory)
      : groups_(groups), seed_(seed), rows_(groups, rows_in_memory) {}

  Status Fill(const ChecksumScan& scan) {
    return scan([this](const RecordBatch& batch) -> Status {
      for (size_t i = 0; i < batch.upserts(); ++i) {
        const ServedRow row = ServedRowOf(batch, i);
        SHEAF_TRY(rows_.Add(Reduce(static_cast<uint32_t>(Mix(row.id ^ seed_)), groups_), row));
      }
      return {};
    });
  }

  Result<std::vector<ServedRow>> TakeSorted(uint32_t group) {
    std::vector<ServedRow> all;
    SHEAF_TRY(rows_.Take(group, [&](std::span<const ServedRow> some) {
      all.insert(all.end(), some.begin(), some.end());
      return Status();
    }));
    std::ranges::sort(all, {}, &ServedRow::id);
    return all;
  }

 private:
  uint32_t groups_;
  uint64_t seed_;
  Spill<ServedRow> rows_;
};

Status Merge(std::span<const ServedRow> before, std::span<const ServedRow> after, TableChanges& changes) {
  auto old = before.begin();
  auto now = after.begin();
  while (old != before.end() || now != after.end()) {
    if (now == after.end() || (old != before.end() && old->id < now->id)) {
      SHEAF_TRY(changes.removed_ids.Add(0, old++->id));
      ++changes.removed;
      continue;
    }
    const bool was_there = old != before.end() && old->id == now->id;
    if (!was_there || old->checksum != now->checksum) {
      SHEAF_TRY(changes.written_ids.Add(0, now->id));
      changes.written += {1, now->checksum};
    }
    if (was_there) ++old;
    ++now;
  }
  return {};
}

}  // namespace

Result<TableChanges> FindChanges(const ChecksumScan& before, const ChecksumScan& after, uint64_t most_rows,
                                 size_t rows_in_memory) {
  const auto groups = static_cast<uint32_t>((most_rows / rows_in_memory) + 1);
  const uint64_t seed = RandomSeed();  // Private, so that no choice of IDs can crowd a group.
  Side old_side(groups, seed, rows_in_memory);
  Side new_side(groups, seed, rows_in_memory);
  SHEAF_TRY(old_side.Fill(before));
  SHEAF_TRY(new_side.Fill(after));
  TableChanges changes{.written_ids = {1, rows_in_memory}, .removed_ids = {1, rows_in_memory}};
  for (uint32_t group = 0; group < groups; ++group) {
    SHEAF_ASSIGN(const std::vector<ServedRow> old_rows, old_side.TakeSorted(group));
    SHEAF_ASSIGN(const std::vector<ServedRow> new_rows, new_side.TakeSorted(group));
    SHEAF_TRY(Merge(old_rows, new_rows, changes));
  }
  return changes;
}

Status CopyChangedRows(Reader& snapshot, const TableEntry& table, TableChanges& changes,
                       const std::function<bool()>& interrupted, const ChangedRowSink& sink) {
  const size_t row_bytes = table.shape.row_bytes();
  FetchedRows fetched;
  Digest digest;
  SHEAF_TRY(changes.written_ids.Take(0, [&](std::span<const uint64_t> ids) -> Status {
    while (!ids.empty()) {
      const std::span<const uint64_t> some = ids.first(std::min(ids.size(), MostRowsToFetch(table.shape)));
      ids = ids.subspan(some.size());
      SHEAF_TRY(FetchRows(snapshot, table.name, table.shape, some, interrupted, fetched));
      for (size_t i = 0; i < some.size(); ++i) digest.Add(some[i], &fetched.rows[i * row_bytes], row_bytes);
      SHEAF_TRY(sink(some, fetched.rows));
    }
    return {};
  }));
  if (digest == changes.written) return {};
  return Error(Code::kCorrupt, "the changed rows of table ", table.name, " do not match their checksums");
}

}  // namespace sheaf
