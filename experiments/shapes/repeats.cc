// Times RowFinder on a workload's requests, with no cache, and counts the repeats that it fetches again.
#include <cstdio>
#include <set>

#include "base/clock.h"
#include "batch/row_finder.h"
#include "bench/workload.h"

using namespace sheaf;

int main(int argc, char** argv) {
  for (const char* dir : std::span(argv + 1, argc - 1)) {
    const bench::Workload workload = *bench::Workload::Open(dir);
    std::vector<RowRef> refs(RowFinder::kMostIds);
    double best_s = 1e9, ids = 0, fetched = 0, distinct = 0;
    for (int round = 0; round < 30; ++round) {
      const Time began = Now();
      for (uint32_t request = 0; request < 200; ++request) {
        std::span rest = workload.ids(request);
        for (const uint32_t length : workload.lengths(request)) {
          std::array<RowRef, 10> cursors{};
          const std::span own = rest.first(std::min<size_t>(length, RowFinder::kMostIds));
          RowFinder::OfThisThread().Find({1, 64, cursors, true, nullptr, 0}, own, refs.data());
          rest = rest.subspan(length);
          if (round > 0) continue;
          ids += own.size();
          distinct += std::set(own.begin(), own.end()).size();
          for (const RowRef cursor : cursors) fetched += IndexOf(cursor);
        }
      }
      best_s = std::min(best_s, Seconds(Now() - began));
    }
    printf("%s: %.0f%% distinct, %.1f%% more fetched, %.1f us a request\n", dir, 100 * distinct / ids,
           100 * (fetched / distinct - 1), best_s / 200 * 1e6);
  }
}
