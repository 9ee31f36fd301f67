#include "router/hot_list_service.h"

#include <gtest/gtest.h>

#include <future>
#include <numeric>
#include <thread>

#include "base/test_memory_limit.h"
#include "router/fake_cluster.h"

namespace sheaf {
namespace {

// A lookup of 100 IDs of table "b".
struct Ids {
  explicit Ids(uint64_t first) { std::iota(ids.begin(), ids.end(), first); }

  Request request() const { return {.tables = tables, .lengths = lengths, .ids = ids, .deadline = 60s}; }
  size_t CachedIn(Reader& reader) {
    return reader.Lookup(request(), Output{rows, statuses})->stats.cached_ids;
  }
  size_t CachedIn(Router& router) {
    const auto cached = std::make_shared<std::promise<size_t>>();
    router.Lookup(request(), 0, [&, cached](const Answer& answer) {
      cached->set_value(answer.CopyTo(rows, statuses)->cached_ids);
    });
    return cached->get_future().get();
  }

  std::vector<std::string> tables = {"b"};
  std::vector<uint32_t> lengths = {100};
  std::array<uint64_t, 100> ids{};
  std::array<std::byte, 6400> rows{};
  std::array<RowStatus, 100> statuses{};
};

bool Eventually(const std::function<bool()>& condition) {
  for (const Time give_up = Now() + 60s; Now() < give_up; std::this_thread::sleep_for(1ms)) {
    if (condition()) return true;
  }
  return false;
}

class HotListServiceTest : public testing::Test {
 protected:
  Traffic TrafficSeen() { return *rpc_.CallMessage<Traffic>(router_.address(), kGetTraffic, Empty(), 60s); }
  std::unique_ptr<Client> ConnectDirectly(uint64_t cache_bytes) {
    return cluster_.Connect({.path = LookupPath::kDirect, .cache_bytes = cache_bytes});
  }

  FakeCluster cluster_;
  Router& router_ = cluster_.AddRouter("only", /*cache=*/false);
  BlockingRpc rpc_{Security::Insecure({})};
};

TEST_F(HotListServiceTest, AClientCachesWhatOnlyOthersHaveAskedForAsFarAsItsCacheHolds) {
  Ids hot(0);
  const std::unique_ptr<Client> busy = ConnectDirectly(0);
  const std::unique_ptr<Client> quiet = ConnectDirectly(uint64_t{40} * 64);
  Ids(1000).CachedIn(*quiet);
  ASSERT_TRUE(Eventually([&] {
    hot.CachedIn(*busy);
    return quiet->counters().cache_fetched_bytes > 0;
  }));
  EXPECT_TRUE(Eventually([&] { return hot.CachedIn(*quiet) == 40; }));
  EXPECT_EQ(busy->counters().cache_fetched_bytes, 0);
}

TEST_F(HotListServiceTest, ARoutersCacheFollowsItsMemory) {
  cluster_.SetCacheBytes(uint64_t{1} << 40);
  Router& router = cluster_.AddRouter();
  router.Announce({.name = "router"}, {});
  Ids hot(0);
  ASSERT_TRUE(Eventually([&] { return hot.CachedIn(router) == 100; }));
  {
    const Gauge& memory = GetGauge("sheaf_cache_memory_bytes", "");
    const auto full = memory.value();
    const TestMemoryLimit limit(1);
    NoteServerLimits({.memory_bytes = 4 << 10});
    EXPECT_TRUE(Eventually([&] { return memory.value() < full / 2; }));
  }
  EXPECT_TRUE(Eventually([&] { return hot.CachedIn(router) == 100; }));
}

TEST_F(HotListServiceTest, ThePlannerSeesClientsThatMakeOneDirectLookup) {
  ASSERT_TRUE(Eventually([&] {
    Ids(0).CachedIn(*ConnectDirectly(0));
    return TrafficSeen().requests >= 3;
  }));
  Traffic traffic = TrafficSeen();
  EXPECT_EQ(traffic.ids["b"], traffic.requests * 100);
}

TEST_F(HotListServiceTest, ThePlannerDoesNotSeeAScan) {
  for (int i = 0; i < 3; ++i)
    Ids(0).CachedIn(*cluster_.Connect({.path = LookupPath::kDirect, .reports_traffic = false}));
  EXPECT_EQ(TrafficSeen().requests, 0);
}

TEST_F(HotListServiceTest, AClientLearnsAloneOnceItsRoutersAreGone) {
  const std::unique_ptr<Client> client = ConnectDirectly(uint64_t{200} * 64);
  ASSERT_TRUE(Eventually([&] { return Ids(0).CachedIn(*client) == 100; }));
  cluster_.routers.clear();
  EXPECT_TRUE(Eventually([&] { return Ids(500).CachedIn(*client) == 100; }));
}

TEST_F(HotListServiceTest, BadSamplesAndHugeCachesLeaveNothingBehind) {
  const auto report = [&](const LookupSample& sample) {
    return rpc_.CallMessage<SampleReceipt>(router_.address(), kReportSample, sample, 60s).status().code();
  };
  EXPECT_EQ(report({.tables = {"b"}, .lengths = {5}, .ids = {1}}), Code::kInvalidArgument);
  EXPECT_EQ(report({.tables = {"made-up"}, .lengths = {2}, .ids = {1, 1}}), Code::kOk);
  const Result<HotLists> lists =
      rpc_.CallMessage<HotLists>(router_.address(), kWatchHotLists,
                                 WatchHotLists{.cache_bytes = ~uint64_t{0}, .wants_steady = true}, 60s);
  EXPECT_FALSE(lists->steady);
  EXPECT_TRUE(TrafficSeen().ids.empty());
}

TEST(HotListService, ANewRouterStartsWithAnothersCache) {
  FakeCluster cluster;
  Ids hot(0);
  Router& old = cluster.AddRouter("old");
  ASSERT_TRUE(Eventually([&] { return hot.CachedIn(old) == 100; }));
  cluster.List({.name = "old", .address = old.address()});
  // A stalled machine can use up the time for which a router waits.
  EXPECT_TRUE(Eventually([&] {
    Router& fresh = cluster.AddRouter("new");
    fresh.FillCache("new");
    const size_t cached = hot.CachedIn(fresh);
    cluster.routers.pop_back();
    return cached == 100;
  }));
}

TEST(FirstFillTest, ARouterThatWasSilentForOneModelIsNotAskedForTheNext) {
  EventLoop loop("silent");
  std::vector<Fd> ungreeted;
  const auto silent =
      *Listener::Open(loop, "127.0.0.1:0", [&](Fd socket) { ungreeted.push_back(std::move(socket)); });
  FakeCluster cluster;
  cluster.List({"silent", silent->address()});
  const Security security = Security::Insecure({.role = Role::kRouter});
  const auto model = *ServedModel::Start(
      {.cluster = {.seeds = {cluster.nodes[0]->address()}}, .router_name = "new"}, security, kDefaultModel);
  ASSERT_TRUE(model->engine.WaitUntilReady(60s).ok());
  HotListService::FirstFills fills{.own_name = "new", .until = kNever};
  for (int i = 0; i < 3; ++i) model->hot_lists.FillCacheLikeAnotherRouter(fills, security);
  loop.Call([&] { EXPECT_LE(ungreeted.size(), 1); });
}

}  // namespace
}  // namespace sheaf
