#include "router/served_models.h"

#include <gtest/gtest.h>

#include <future>

#include "base/test_memory_limit.h"
#include "router/fake_cluster.h"

namespace sheaf {
namespace {

bool IsListMarked(Router& router) {
  const auto told = std::make_shared<std::promise<bool>>();
  router.List(kNever, [told](const auto& /*views*/, bool in_doubt) { told->set_value(in_doubt); });
  return told->get_future().get();
}

// The process counts for 6 MiB of 24, an engine of eight threads for 2.7, and one of one thread for 1.4.
class SmallRouterTest : public testing::Test {
 protected:
  SmallRouterTest() {
    for (uint32_t serial = 8; serial > 0; --serial) cluster_.ListModel(Cat("m", serial), serial);
  }

  std::unique_ptr<ServedModels> StartModels() const {
    auto models = *ServedModels::Start(options_, security_);
    EXPECT_TRUE(models->default_model().engine.WaitUntilReady(60s).ok());
    return models;
  }

  FakeCluster cluster_;
  const EngineOptions options_{
      .cluster = {.seeds = {cluster_.nodes[0]->address()}}, .router_name = "router", .threads = 8};
  const Security security_ = Security::Insecure({.role = Role::kRouter});
};

TEST_F(SmallRouterTest, YoungerModelsGetOneThreadAndThenNoneAsEnginesFillTheMemory) {
  const std::unique_ptr<ServedModels> models = StartModels();
  const TestMemoryLimit limit(24);
  models->Follow();
  std::string threads;
  models->ForEach(
      [&](ServedModel& model) { threads += Cat(model.name, "=", model.engine.loops().size(), " "); });
  EXPECT_EQ(threads, "default=8 m8=8 m7=1 m6=1 m5=1 m4=1 ");
}

TEST_F(SmallRouterTest, NoModelStartsWhileOtherThingsFillTheMemory) {
  const std::unique_ptr<ServedModels> models = StartModels();
  const TestMemoryLimit limit(1024, /*used_mebibytes=*/1000);
  models->Follow();
  EXPECT_FALSE(models->With(8, [](ServedModel&) {}));
}

TEST_F(SmallRouterTest, AListThatLacksAnUnservedModelIsMarked) {
  const TestMemoryLimit limit(1);
  const std::unique_ptr<Router> router = *Router::Start(options_, security_);
  ASSERT_TRUE(router->WaitUntilConnected(60s).ok());
  EXPECT_TRUE(IsListMarked(*router));
}

class LeasedRouterTest : public SmallRouterTest {
 protected:
  std::unique_ptr<Router> StartRouter() {
    leader_.Handle(kRouterHeartbeat, kAnyRight, [this](const Bytes&, const Responder& responder) {
      responder.Reply(RouterHeartbeatReply{.lease = LeaseTerms()});
      ++beats_;
    });
    EXPECT_TRUE(leader_.Listen("127.0.0.1:0").ok());
    std::unique_ptr<Router> router = *Router::Start(options_, security_);
    EXPECT_TRUE(router->WaitUntilConnected(60s).ok());
    router->Announce({.name = "router"}, {leader_.address()});
    for (const Time give_up = Now() + 60s; beats_ < 2 && Now() < give_up;) std::this_thread::sleep_for(5ms);
    return router;
  }

  std::atomic<int> beats_ = 0;
  EventLoop loop_{"fake-leader"};
  const Security controller_ = Security::Insecure({.role = Role::kController});
  Server leader_{loop_, controller_};
};

TEST_F(LeasedRouterTest, AListThatLacksAnUnservedModelIsMarkedAllTheSame) {
  const TestMemoryLimit limit(1);
  EXPECT_TRUE(IsListMarked(*StartRouter()));
}

// That model's publish waits for the router.
TEST_F(LeasedRouterTest, OneThatLacksANewModelWithNoViewYetIsNot) {
  for (uint32_t serial = 8; serial > 0; --serial) cluster_.ListModel(Cat("m", serial), std::nullopt);
  const std::unique_ptr<Router> router = StartRouter();
  cluster_.ListModel("new", 9);
  for (const Time give_up = Now() + 60s; beats_ < 4; std::this_thread::sleep_for(5ms))
    ASSERT_LT(Now(), give_up);
  for (const Time give_up = Now() + 20s; IsListMarked(*router); std::this_thread::sleep_for(5ms))
    ASSERT_LT(Now(), give_up);
}

TEST_F(SmallRouterTest, AnUnservedModelHoldsUpNoPublish) {
  const std::unique_ptr<ServedModels> models = StartModels();
  const TestMemoryLimit limit(1);
  for (const Time give_up = Now() + 20s; models->Follow().version != 1; std::this_thread::sleep_for(5ms))
    ASSERT_LT(Now(), give_up);
  EXPECT_FALSE(models->With(8, [](ServedModel&) {}));
}

TEST(RouterCache, ARoutersCacheIsBudgetedForThreeCopies) {
  constexpr uint64_t kAllRows = 100'000 * (16 + 64);
  const FakeCluster cluster;
  const auto engine = *Engine::Start(
      {.cluster = {.seeds = {cluster.nodes[0]->address()}, .cache_bytes = kAllRows}, .router_name = "router"},
      Security::Insecure({.role = Role::kRouter}));
  for (const Time give_up = Now() + 60s; engine->cache_upkeep().wanted_memory() == 0;
       std::this_thread::sleep_for(5ms))
    ASSERT_LT(Now(), give_up);
  EXPECT_GE(engine->cache_upkeep().wanted_memory(), (3 * kAllRows) + (200'000 * (50 + (3 * 14))));
}

TEST(EngineRoom, CachesGiveWayToEnginesAndConnections) {
  const TestMemoryLimit limit(2048);
  EngineRoom room(/*nodes=*/540, /*has_tls=*/true);
  room.Add(2);
  EXPECT_EQ(room.CacheBytes(0), 1024 << 20);
  EXPECT_EQ(room.CacheBytes(1024 << 20) >> 20, 384);
  room.Add(62);
  EXPECT_EQ(room.CacheBytes(0) >> 20, 512);
  room.Add(40);
  EXPECT_EQ(room.CacheBytes(0), 0);
}

}  // namespace
}  // namespace sheaf
