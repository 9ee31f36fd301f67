// Stages and indexes tables as a node does in a rebuild, for a profiler. Link it with the store library.
#include <vector>

#include "base/random.h"
#include "store/snapshot_editor.h"
#include "store/staged_table.h"

using namespace sheaf;

int main() {
  constexpr size_t kRows = 60'000, kRowBytes = 64;
  const auto heap = std::make_shared<PageHeap>(0, 7);
  Random random(1);
  std::vector<uint64_t> ids(kRows), rows(kRows * kRowBytes / 8);
  for (auto* words : {&ids, &rows}) std::ranges::generate(*words, [&] { return random.Next(); });
  const RecordBatch batch{"t",
                          kRowBytes,
                          Bytes::Copy(std::as_bytes(std::span(ids))),
                          Bytes::Copy(std::as_bytes(std::span(rows))),
                          {}};
  TableTally tally;
  tally.Add(batch);
  for (int round = 0; round < 8; ++round) {
    std::vector<StagedTable> staged;
    while (staged.size() < 60) {
      ExpectedTable expected{.row_bytes = kRowBytes};
      expected.most_rows = kRows;
      staged.push_back(*StagedTable::Create(*heap, expected));
      staged.back().Add(batch);
    }
    for (StagedTable& table : staged) SHEAF_CHECK(std::move(table).Finish(*heap, tally.upserts) != nullptr);
  }
}
