// Times how a node stages and indexes tables in a rebuild. Link it with the store library.
#include <cstdio>
#include <vector>

#include "base/clock.h"
#include "base/random.h"
#include "base/status.h"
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
  Crew crew(1);
  double best[3] = {1e9, 1e9, 1e9};
  for (int round = 0; round < 10; ++round) {
    std::vector<StagedTable> staged;
    while (staged.size() < 20) {
      ExpectedTable expected{.row_bytes = kRowBytes};
      expected.most_rows = kRows;
      staged.push_back(*StagedTable::Create(*heap, expected));
      std::byte* slot = staged.back().ClaimFor(batch);
      memset(slot, 0, kRows * 76);
      Time a = Now();
      StagedTable::Fill(slot, batch);
      Time b = Now();
      TableTally t;
      t.Add(batch);
      Time c = Now();
      best[0] = std::min(best[0], Seconds(b - a));
      best[1] = std::min(best[1], Seconds(c - b));
    }
    for (StagedTable& table : staged) {
      Time a = Now();
      auto s = std::move(table).Finish(*heap, tally.upserts, crew);
      best[2] = std::min(best[2], Seconds(Now() - a));
      SHEAF_CHECK(s != nullptr);
    }
  }
  printf("ns a row: fill %.1f tally %.1f seal %.1f\n", best[0] * 1e9 / kRows, best[1] * 1e9 / kRows,
         best[2] * 1e9 / kRows);
}
