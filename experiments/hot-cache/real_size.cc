// A router's cache of 2.4 million rows of 256 B, over nodes that answer at once: learning, fills and memory.
#include <algorithm>
#include <cstdio>
#include <fstream>
#include <numeric>

#include "cache/id_counts.h"
#include "engine/fake_cache_host.h"

namespace sheaf {
namespace {

constexpr size_t kTables = 40;
constexpr size_t kHotPerTable = 60'000;
constexpr size_t kRows = kTables * kHotPerTable;
constexpr uint64_t kCacheBytes = kRows * 256;

double MemoryOverRows(const std::string& field) {
  std::ifstream status("/proc/self/status");
  double kilobytes = 0;
  for (std::string word; status >> word;) {
    if (word == field) status >> kilobytes;
  }
  return kilobytes * 1024 / kCacheBytes;
}

// 30% of the IDs are the hot ones, evenly; the rest never repeat. A router samples 4 million a second.
HotListPtr Learn(IdCounts& counts) {
  Random random(1);
  std::vector<uint64_t> ids(100);
  HotList list;
  for (int second = 1; second <= 60; ++second) {
    for (size_t feature = 0; feature < 40'000; ++feature) {
      for (uint64_t& id : ids) id = random.Fraction() < 0.3 ? random.Below(kHotPerTable) : random.Next();
      counts.Observe(FakeCacheHost::NameOf(feature % kTables), ids);
    }
    if (second != 5 && second != 10 && second % 20 != 0) continue;
    const Time start = Now();
    list = counts.Rank(2, kRows);
    const auto found = std::ranges::count_if(list.ids, [](uint64_t id) { return id < kHotPerTable; });
    std::printf("after %d s of samples: %.1f%% of the hot IDs, ranked in %.2f s\n", second,
                100.0 * static_cast<double>(found) / kRows, Seconds(Now() - start));
  }
  return std::make_shared<const HotList>(std::move(list));
}

void Run() {
  IdCounts counts(kRows, 1);
  const HotListPtr steady = Learn(counts);
  FakeCacheHost host(256, {.fills = {.lookups_at_once = 8, .bytes_per_s = 1'000'000'000}});
  const auto step = [&](const char* name, const std::function<void()>& begin,
                        const std::function<bool()>& done) {
    std::ofstream("/proc/self/clear_refs") << "5";
    size_t fetched = 0;
    host.loop.Call([&] { fetched = host.ids_fetched; });
    const Time start = Now();
    begin();
    host.Await(done);
    const double seconds = Seconds(Now() - start);
    host.Await([&] { return !host.keeper.is_filling() && host.caches.size() == 1; });
    std::this_thread::sleep_for(200ms);
    std::printf("%s: %.3f s, %zu rows fetched; memory %.2f x the rows at the peak, then %.2f x\n", name,
                seconds, host.ids_fetched - fetched, MemoryOverRows("VmHWM:"), MemoryOverRows("VmRSS:"));
  };
  const auto set_lists = [&](const HotListPtr& surges, const HotListPtr& list) {
    host.loop.Call([&] { host.keeper.SetLists(surges, list); });
  };

  std::vector<uint64_t> contents(kTables);
  host.Publish(contents, kCacheBytes);
  step("first fill", [&] { set_lists(nullptr, steady); }, [&] { return !host.keeper.is_filling(); });
  step(
      "a surge of 520 IDs", [&] { set_lists(FakeCacheHost::List(kTables, 1'000'000, 13, 0.125F), nullptr); },
      [&] { return host.Cached(1, kTables - 1, 1'000'012).has_value(); });
  contents[0] = 1;
  step("one table changed", [&] { host.Publish(contents, kCacheBytes); }, [&] { return host.warm == 2; });
  std::ranges::fill(contents, 2);
  step("all tables changed", [&] { host.Publish(contents, kCacheBytes); }, [&] { return host.warm == 3; });
  const HotListPtr moved = FakeCacheHost::List(kTables, kHotPerTable / 10, kHotPerTable, 0.3F);
  step(
      "a tenth of the list moved", [&] { set_lists(nullptr, moved); },
      [&] { return !host.keeper.is_filling(); });
}

}  // namespace
}  // namespace sheaf

int main() { sheaf::Run(); }
