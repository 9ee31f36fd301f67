// Lookups while memory runs out. This file replaces the allocator for the whole program.
#include <gtest/gtest.h>
#include <pthread.h>

#include <cstdlib>
#include <deque>
#include <new>
#include <numeric>
#include <thread>

#include "base/sanitizers.h"
#include "hot/fake_cache_host.h"
#include "router/fake_cluster.h"

namespace {

// The large buffer that brings this to zero, on a thread whose name begins so, is refused.
std::atomic<int> buffers_until_failure = 0;
std::atomic<const char*> short_threads = "";

bool ShouldFail(size_t size) {
  if (size < 50'000 || buffers_until_failure <= 0) return false;
  std::array<char, 16> name{};
  pthread_getname_np(pthread_self(), name.data(), name.size());
  return std::string_view(name.data()).starts_with(short_threads.load()) && --buffers_until_failure == 0;
}

// Likewise for this thread's other large blocks.
thread_local int blocks_until_failure = 0;

}  // namespace

// Weak, because a sanitizer may bring its own.
[[gnu::weak]] void* operator new(size_t size) {
  const bool fails = size > 20'000 && blocks_until_failure > 0 && --blocks_until_failure == 0;
  void* memory = fails ? nullptr : std::malloc(std::max<size_t>(size, 1));
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}
[[gnu::weak]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::weak]] void operator delete(void* memory, size_t /*size*/) noexcept { std::free(memory); }
[[gnu::weak]] void* operator new(size_t size, std::align_val_t alignment) {
  const auto step = static_cast<size_t>(alignment);
  void* memory = ShouldFail(size) ? nullptr : std::aligned_alloc(step, (size / step + 1) * step);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}
[[gnu::weak]] void operator delete(void* memory, std::align_val_t /*alignment*/) noexcept {
  std::free(memory);
}
[[gnu::weak]] void operator delete(void* memory, size_t /*size*/, std::align_val_t /*alignment*/) noexcept {
  std::free(memory);
}

namespace sheaf {
namespace {

// A sanitizer's allocator wins, and refuses nothing.
#ifdef SHEAF_TSAN
constexpr bool kCanRefuse = false;
#else
constexpr bool kCanRefuse = !kAddressSanitizer;
#endif

class ShortageTest : public testing::TestWithParam<LookupPath> {};
INSTANTIATE_TEST_SUITE_P(BothPaths, ShortageTest, testing::Values(LookupPath::kDirect, LookupPath::kRouters));

// The lookup is large enough for some of its calls to wait for others.
TEST_P(ShortageTest, WhicheverBufferIsRefusedALookupEndsOnceAndTheNextIsAnswered) {
  const std::vector<std::string> tables = {"b"};
  const std::vector<uint32_t> lengths = {170'000};
  std::vector<uint64_t> ids(lengths[0]);
  std::iota(ids.begin(), ids.end(), 0);
  std::string expected;
  for (const uint64_t id : ids) expected += FakeRow(1, "b", id);
  std::vector<RowStatus> statuses(ids.size());

  FakeCluster cluster;
  short_threads = "sheaf-engine";
  int failures = 0;
  for (bool failed = true; failed; failures += failed ? 1 : 0) {
    // New threads have no buffers to reuse.
    cluster.routers.clear();
    while (GetParam() == LookupPath::kRouters && cluster.routers.size() < 2)
      cluster.AddRouter("unlisted", /*cache=*/false);
    const std::unique_ptr<Client> client = cluster.Connect({.cache = false, .path = GetParam()});
    Bytes::EmptyPool();
    const auto look_up = [&] {
      std::vector<std::byte> rows(expected.size());
      Status status;
      int callbacks = 0;
      client->Lookup({.tables = tables, .lengths = lengths, .ids = ids, .deadline = 60s},
                     [&](const Answer& answer) {
                       ++callbacks;
                       Bytes::EmptyPool();
                       status = answer.CopyTo(rows, statuses).status();
                     });
      EXPECT_EQ(callbacks, 1);
      EXPECT_TRUE(!status.ok() || AsText(rows) == expected);
      return status;
    };
    buffers_until_failure = failures + 1;
    const Status status = look_up();
    failed = buffers_until_failure.exchange(0) <= 0;
    if (status.ok()) continue;
    ASSERT_TRUE(failed) << status.ToString();
    EXPECT_EQ(status.code(), Code::kNoSpace) << status.ToString();
    EXPECT_TRUE(look_up().ok());
  }
  EXPECT_TRUE(failures > 0 || !kCanRefuse);
}

TEST(Shortage, ACacheOfManyTablesCutsOverAndRefillsWhicheverBlockIsRefused) {
  constexpr size_t kTables = 900;
  constexpr uint64_t kCacheBytes = 1 << 20;
  constexpr uint32_t kLast = kTables - 1;
  std::deque<FakeCacheHost> hosts;  // They rest after the shortage together.
  for (bool failed = true; failed;) {
    FakeCacheHost& host = hosts.emplace_back(
        8, CacheKeeper::Options{.fills = {.lookups_at_once = 4, .bytes_per_s = 10'000'000'000}});
    const auto settles = [&] {
      return host.warm == host.versions.size() && (blocks_until_failure == 0 || !host.keeper.is_filling());
    };
    host.Publish(std::vector<uint64_t>(kTables, 1), kCacheBytes);
    host.loop.Call([&] { host.keeper.SetLists(nullptr, FakeCacheHost::List(kTables, 0, 2, 0.9F)); });
    ASSERT_TRUE(host.Await([&] { return !host.keeper.is_filling(); }));
    host.Publish(std::vector<uint64_t>(kTables, 2), kCacheBytes,
                 [&] { blocks_until_failure = static_cast<int>(hosts.size()); });
    ASSERT_TRUE(host.Await(settles));
    host.loop.Call([&] { failed = std::exchange(blocks_until_failure, 0) == 0; });
  }
  EXPECT_TRUE(hosts.size() > 3 || !kCanRefuse);
  for (FakeCacheHost& host : hosts)
    EXPECT_TRUE(host.Await([&] { return host.Cached(2, kLast, 1) == FakeCacheHost::RowOf(2, 1); }));
}

TEST(Shortage, ACacheFillsWhicheverOfItsBuffersIsRefused) {
  const std::vector<std::string> tables = {"b"};
  const std::vector<uint32_t> lengths = {2000};
  std::vector<uint64_t> ids(lengths[0]);
  std::iota(ids.begin(), ids.end(), 0);
  std::vector<std::byte> rows(ids.size() * FakeRowBytes("b"));
  std::vector<RowStatus> statuses(ids.size());

  FakeCluster cluster;
  short_threads = "sheaf-view";
  int failures = 0;
  for (bool failed = true; failed; failures += failed ? 1 : 0) {
    const std::unique_ptr<Client> client =
        cluster.Connect({.path = LookupPath::kDirect, .cache_bytes = 1 << 20});
    buffers_until_failure = failures + 1;
    for (const Time give_up = Now() + 60s;; std::this_thread::sleep_for(1ms)) {
      Bytes::EmptyPool();
      const Result<Outcome> outcome = client->Lookup(
          {.tables = tables, .lengths = lengths, .ids = ids, .deadline = 60s}, {rows, statuses});
      ASSERT_TRUE(outcome.ok() && Now() < give_up);
      if (outcome->stats.cached_ids > ids.size() / 2) break;
    }
    failed = buffers_until_failure.exchange(0) <= 0;
    for (const uint64_t id : ids) ASSERT_EQ(AsText(rows).substr(id * 64, 64), FakeRow(1, "b", id));
  }
  EXPECT_TRUE(failures > 0 || !kCanRefuse);
}

}  // namespace
}  // namespace sheaf
