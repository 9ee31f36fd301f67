#include "bench/stream_rows.h"

#include <algorithm>

#include "base/status.h"

namespace sheaf::bench {
namespace {

constexpr uint32_t kHotRowsChangeMoreOften = 8;
constexpr uint64_t kRowsPerDelete = 100;

}  // namespace

Result<StreamRows> StreamRows::Of(const WorkloadSpec& spec) {
  if (!spec.stream) return Error(Code::kInvalidArgument, "the workload has no stream");
  StreamRows stream;
  SHEAF_ASSIGN(stream.tables_, SeededTable::AllOf(spec));
  stream.base_ = spec.versions.size() - 1;
  uint64_t weighted_rows = 0;
  for (const SeededTable& table : stream.tables_)
    weighted_rows += table.table().rows() + (uint64_t{kHotRowsChangeMoreOften - 1} * table.table().hot_rows);
  stream.slices_ = (weighted_rows + spec.stream->rows - 1) / spec.stream->rows;
  stream.hot_slices_ = (stream.slices_ + kHotRowsChangeMoreOften - 1) / kHotRowsChangeMoreOften;
  return stream;
}

bool StreamRows::MakeRow(uint64_t delta, size_t table, uint64_t id, std::byte* row) const {
  const uint64_t seed = Mix(Mix(delta + 1) ^ id);
  if (seed % kRowsPerDelete == 0) return false;
  tables_[table].MakeRow(seed, row);
  return true;
}

StreamRows::Changes StreamRows::ChangesOf(uint64_t delta, size_t table) const {
  const StandardTable& ranks = tables_[table].table();
  const size_t row_bytes = tables_[table].row_bytes();
  Changes changes;
  const auto change = [&](uint64_t rank) {
    const uint64_t id = ranks.IdOfRank(rank);
    changes.rows.resize((changes.ids.size() + 1) * row_bytes);
    const bool is_written = MakeRow(delta, table, id, &changes.rows[changes.ids.size() * row_bytes]);
    (is_written ? changes.ids : changes.deleted).push_back(id);
  };
  for (uint64_t rank = delta % hot_slices_; rank < ranks.hot_rows; rank += hot_slices_) change(rank);
  for (uint64_t rank = ranks.hot_rows + (delta % slices_); rank < ranks.rows(); rank += slices_) change(rank);
  changes.rows.resize(changes.ids.size() * row_bytes);
  return changes;
}

void StreamRows::SetOrder(std::span<const uint64_t> deltas) {
  order_.assign(deltas.begin(), deltas.end());
  turns_.assign(slices_, {});
  hot_turns_.assign(hot_slices_, {});
  for (size_t place = 0; place < deltas.size(); ++place) {
    turns_[deltas[place] % slices_].push_back(place);
    hot_turns_[deltas[place] % hot_slices_].push_back(place);
  }
}

bool StreamRows::Read(size_t applied, size_t table, uint64_t id, std::byte* row) const {
  const SeededTable& first = tables_[table];
  if (const std::optional<uint32_t> rank = first.RankOf(id)) {
    const uint32_t hot_rows = first.table().hot_rows;
    const std::vector<size_t>& turns =
        *rank < hot_rows ? hot_turns_[*rank % hot_slices_] : turns_[(*rank - hot_rows) % slices_];
    if (const auto later = std::ranges::lower_bound(turns, applied); later != turns.begin())
      return MakeRow(order_[*std::prev(later)], table, id, row);
  }
  return first.Read(base_, id, row);
}

}  // namespace sheaf::bench
