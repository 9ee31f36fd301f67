#include "writer/table_diff.h"

#include <algorithm>
#include <bit>
#include <vector>

#include "base/hash.h"
#include "base/random.h"
#include "input/conflict.h"
#include "writer/spill.h"

namespace sheaf {
namespace {

constexpr uint64_t kNoRow = UINT64_MAX;
constexpr size_t kFewestSlots = 1024;
constexpr size_t kBitsPerRowInMemory = 64;

struct InputRow {
  uint64_t id = 0;
  uint64_t checksum = 0;
  uint64_t position = kNoRow;
};

// Both sides are split by a hash of the ID into groups that fit in memory, and joined a group at a time.
class Differ {
 public:
  Differ(const InputTable& table, const DiffEnds& ends, size_t rows_in_memory)
      : table_(table),
        ends_(ends),
        groups_(static_cast<uint32_t>(table.rows / rows_in_memory + 1)),
        window_rows_(rows_in_memory * kBitsPerRowInMemory),
        input_(groups_, rows_in_memory),
        served_(groups_, rows_in_memory),
        changed_(table.rows / window_rows_ + 1, rows_in_memory) {}

  Result<TableDiff> Run() {
    SHEAF_TRY(ends_.scan_served([this](const RecordBatch& batch) { return AddServed(batch); }));
    SHEAF_TRY(table_.VisitRows([this](auto, auto ids, auto rows) { return AddInput(ids, rows); }));
    for (uint32_t group = 0; group < groups_; ++group) SHEAF_TRY(Join(group));
    if (diff_.written == 0) {
      SHEAF_TRY(ends_.advance(table_.rows));
      return diff_;
    }
    SHEAF_TRY(table_.VisitRows(std::bind_front(&Differ::WriteChanged, this)));
    return diff_;
  }

 private:
  // The seed is private, so that no choice of IDs can crowd a group or a slot.
  uint64_t HashOf(uint64_t id) const { return Mix(id ^ seed_); }
  uint32_t GroupOf(uint64_t id) const { return Reduce(static_cast<uint32_t>(HashOf(id) >> 32), groups_); }

  // The slot that has the ID, or else the free one for it.
  size_t SlotOf(uint64_t id) const {
    const size_t mask = slots_.size() - 1;
    size_t slot = HashOf(id) & mask;
    while (slots_[slot].position != kNoRow && slots_[slot].id != id) slot = (slot + 1) & mask;
    return slot;
  }

  Status AddServed(const RecordBatch& batch) {
    for (size_t i = 0; i < batch.upserts(); ++i) {
      const ServedRow row = ServedRowOf(batch, i);
      SHEAF_TRY(served_.Add(GroupOf(row.id), row));
    }
    return {};
  }

  Status AddInput(std::span<const uint64_t> ids, ByteSpan rows) {
    const size_t row_bytes = table_.shape.row_bytes();
    for (size_t i = 0; i < ids.size(); ++i) {
      Digest one;
      one.Add(ids[i], &rows[i * row_bytes], row_bytes);
      SHEAF_TRY(input_.Add(GroupOf(ids[i]), {ids[i], one.checksum, diff_.read.rows}));
      diff_.read += one;
    }
    return ends_.advance(ids.size());
  }

  Status Join(uint32_t group) {
    const size_t expected = table_.rows / groups_;
    slots_.assign(std::bit_ceil(expected + expected / 2 + kFewestSlots), {});
    unchanged_.assign(slots_.size(), false);
    SHEAF_TRY(input_.Take(group, std::bind_front(&Differ::Insert, this)));
    SHEAF_TRY(served_.Take(group, std::bind_front(&Differ::Match, this)));
    for (size_t slot = 0; slot < slots_.size(); ++slot) {
      const uint64_t position = slots_[slot].position;
      if (position == kNoRow || unchanged_[slot]) continue;
      SHEAF_TRY(changed_.Add(position / window_rows_, position));
      ++diff_.written;
    }
    return ends_.advance(0);
  }

  Status Insert(std::span<const InputRow> rows) {
    for (const InputRow& row : rows) {
      InputRow& slot = slots_[SlotOf(row.id)];
      if (slot.position == kNoRow) {
        slot = row;
        diff_.distinct += {1, row.checksum};
      } else if (slot.checksum != row.checksum) {
        return ExplainConflict(Error(Code::kInvalidArgument, "table ", table_.name, " has a duplicate ID ",
                                     row.id, ", with different vectors"),
                               {table_});
      }
    }
    return {};
  }

  Status Match(std::span<const ServedRow> rows) {
    std::vector<uint64_t> absent;
    for (const ServedRow& row : rows) {
      const size_t slot = SlotOf(row.id);
      if (slots_[slot].position == kNoRow) {
        absent.push_back(row.id);
      } else {
        unchanged_[slot] = slots_[slot].checksum == row.checksum;
      }
    }
    diff_.removed += absent.size();
    return absent.empty() ? Status() : ends_.remove(table_.origin, absent);
  }

  Status WriteChanged(std::string_view place, std::span<const uint64_t> ids, ByteSpan rows) {
    const size_t row_bytes = table_.shape.row_bytes();
    std::vector<uint64_t> some_ids;
    std::vector<std::byte> some_rows;
    // A source that gives too many rows is refused at its end.
    for (size_t i = 0; i < ids.size() && next_row_ < table_.rows; ++i, ++next_row_) {
      if (next_row_ == window_start_ + window_.size()) SHEAF_TRY(LoadWindow());
      if (!window_[next_row_ - window_start_]) continue;
      some_ids.push_back(ids[i]);
      const ByteSpan row = rows.subspan(i * row_bytes, row_bytes);
      some_rows.insert(some_rows.end(), row.begin(), row.end());
    }
    if (!some_ids.empty()) SHEAF_TRY(ends_.write(place, some_ids, some_rows));
    return ends_.advance(ids.size());
  }

  Status LoadWindow() {
    window_start_ = next_row_;
    window_.assign(std::min(window_rows_, table_.rows - window_start_), false);
    return changed_.Take(window_start_ / window_rows_, [this](std::span<const uint64_t> positions) {
      for (const uint64_t position : positions) window_[position - window_start_] = true;
      return Status();
    });
  }

  const InputTable& table_;
  const DiffEnds& ends_;
  const uint64_t seed_ = RandomSeed();
  const uint32_t groups_;
  const uint64_t window_rows_;
  Spill<InputRow> input_;
  Spill<ServedRow> served_;
  Spill<uint64_t> changed_;  // Positions in the input, grouped by window.
  TableDiff diff_;

  std::vector<InputRow> slots_;  // One group's different IDs.
  std::vector<bool> unchanged_;  // For each slot.

  uint64_t next_row_ = 0;
  uint64_t window_start_ = 0;
  std::vector<bool> window_;  // Whether each row from there on has changed.
};

}  // namespace

Result<TableDiff> DiffTable(const InputTable& table, const DiffEnds& ends, size_t rows_in_memory) {
  return Differ(table, ends, rows_in_memory).Run();
}

}  // namespace sheaf
