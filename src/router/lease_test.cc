#include "view/lease.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <future>

#include "protocol/leader_notice.h"
#include "router/fake_cluster.h"
#include "router/served_models.h"

namespace sheaf {
namespace {

class LeaseTest : public testing::Test {
 protected:
  bool HoldsAt(uint64_t version, Revision revision) {
    lease_.Update({.version = version, .revision = revision}, version, now_);
    return lease_.Holds(now_);
  }

  Time now_;
  Lease lease_;
};

TEST_F(LeaseTest, ItEndsBeforeTheLeaderStopsWaitingForTheRouter) {
  EXPECT_FALSE(HoldsAt(0, {}));
  lease_.OnTerms(now_, {1, {1, 1}});
  now_ += 1s;
  EXPECT_TRUE(HoldsAt(1, {1, 1}));
  EXPECT_FALSE(lease_.Holds(Time() + kRouterLease));
}

TEST(Lease, ItEndsWhileItsMachineIsSuspended) {
  static Duration suspended;
  suspended = 1h;
  Lease lease([] { return suspended; });
  lease.OnTerms(Time() + suspended, {1, {1, 1}});
  lease.Update({.version = 1, .revision = {1, 1}}, 1, Time());
  EXPECT_TRUE(lease.Holds(Time()));
  suspended += kRouterLease;
  EXPECT_FALSE(lease.Holds(Time()));
}

TEST_F(LeaseTest, ItNeedsTheLeadersVersionAndAViewOfItsEpoch) {
  lease_.OnTerms(now_, {5, {2, 7}});
  lease_.OnTerms(now_, {4, {1, 9}});
  lease_.OnTerms(now_ - 1s, {4, {2, 7}});
  EXPECT_FALSE(HoldsAt(4, {2, 7}));
  EXPECT_FALSE(HoldsAt(5, {2, 6}));
  EXPECT_FALSE(HoldsAt(5, {3, 8}));
  EXPECT_TRUE(HoldsAt(6, {2, 8}));
}

// As after a restore at which the clock went back, so that the lost history's view meets every term.
TEST_F(LeaseTest, ItVouchesForNoViewThatOutranksTheNodes) {
  Currency currency(/*in_router=*/true);
  for (const bool is_outranked : {false, true, false}) {
    lease_.OnTerms(now_ += 5s, {5, {2, 7}});
    ASSERT_TRUE(HoldsAt(900, {2, 900}));
    currency.OnAnswer(Source::kNode, Health::kServing, now_, now_, is_outranked);
    EXPECT_EQ(currency.Vouches(lease_, now_), !is_outranked);
  }
}

TEST_F(LeaseTest, ARouterIsStaleWhileItsViewsLackAVersionButNotWhileItFillsItsCache) {
  lease_.OnTerms(now_, {5, {1, 1}});
  lease_.Update({.version = 4}, /*known=*/4, now_);
  EXPECT_FALSE(lease_.is_stale());
  lease_.OnTerms(now_ += 1s, {6, {1, 1}});
  lease_.Update({.version = 4}, /*known=*/4, now_);
  EXPECT_TRUE(lease_.is_stale());
  lease_.Update({.version = 4}, /*known=*/6, now_ += 1h);
  EXPECT_FALSE(lease_.is_stale());
}

TEST(Routers, OneWhoseNodesLackAVersionThatTheLeaderNamesRefusesUntilTheyHaveIt) {
  EventLoop loop("fake-leader");
  const Security security = Security::Insecure({.role = Role::kController});
  Server leader(loop, security);
  leader.Handle(kRouterHeartbeat, kAnyRight, [](const Bytes&, const Responder& responder) {
    responder.Reply(RouterHeartbeatReply{.lease = LeaseTerms{.version = 2}});
  });
  ASSERT_TRUE(leader.Listen("127.0.0.1:0").ok());
  FakeCluster cluster;
  Router& router = cluster.AddRouter();
  router.Announce({.name = "router"}, {leader.address()});

  const std::array<uint64_t, 1> ids = {7};
  const std::array<std::string, 1> tables = {"a"};
  const std::array<uint32_t, 1> lengths = {1};
  const auto comes_to_give = [&](uint64_t version) {
    for (const Time give_up = Now() + 30s; Now() < give_up; std::this_thread::sleep_for(10ms)) {
      const auto given = std::make_shared<std::promise<uint64_t>>();
      router.Lookup(
          {.tables = tables, .lengths = lengths, .ids = ids, .deadline = 20s}, 0,
          [given](const Answer& answer) { given->set_value(answer.status().ok() ? answer.version() : 0); });
      if (given->get_future().get() == version) return true;
    }
    return false;
  };
  ASSERT_TRUE(comes_to_give(0));
  EXPECT_FALSE(router.Readiness().ok());
  cluster.Publish();
  EXPECT_TRUE(comes_to_give(2));
}

TEST(Routers, AModelThatHasNoViewYetHoldsBackOnlyItsOwnVersion) {
  FakeCluster cluster;
  const std::unique_ptr<ServedModels> models = *ServedModels::Start(
      {.cluster = {.seeds = {cluster.nodes[0]->address()}}, .router_name = "router", .threads = 1},
      Security::Insecure({.role = Role::kRouter}));
  const auto await = [](const auto& condition) {
    for (const Time give_up = Now() + 60s; !condition(); std::this_thread::sleep_for(5ms))
      ASSERT_LT(Now(), give_up);
  };
  await([&] { return models->Follow().version == 1; });
  cluster.ListModel("new", 1);
  await([&] {
    models->Follow();
    return models->With(uint32_t{1}, [](ServedModel&) {});
  });
  EXPECT_EQ(models->Follow().version, 1U);
}

// The router starts beside a model of which the nodes give no view yet.
class StartingRouterTest : public testing::Test {
 protected:
  void SetUp() override {
    reachability_.NoteCalled();
    cluster_.ListModel("new", 1);
    router_ = *Router::Start(
        {.cluster = {.seeds = {cluster_.nodes[0]->address()}}, .router_name = self_.name, .threads = 1},
        Security::Insecure({.role = Role::kRouter}));
    router_->AwaitArrival(reachability_);
    ASSERT_TRUE(router_->Listen("127.0.0.1:0").ok());
    router_->Announce(self_, {});
    ASSERT_TRUE(ComesToSay("it does not serve every model yet")) << router_->Readiness().message();
  }
  bool ComesToSay(const std::string& message) {
    for (const Time give_up = Now() + 60s; Now() < give_up; std::this_thread::sleep_for(5ms)) {
      if (router_->Readiness().message() == message) return true;
    }
    return false;
  }

  const NodeInfo self_{.name = "router"};
  Reachability reachability_{Security::Insecure(), Role::kRouter, self_};
  FakeCluster cluster_;
  std::unique_ptr<Router> router_;
};

TEST_F(StartingRouterTest, ItIsNotReadyWhileAModelHasNoView) {
  cluster_.ListModel("new", std::nullopt);
  EXPECT_TRUE(ComesToSay("")) << router_->Readiness().message();
}

// Open: journal/bugs/ready-router-reaches-no-node-for-a-model.md.
TEST_F(StartingRouterTest, KnownGapNorWhileNoNodeTakesThatModelsConnections) {
  View view = *BlockingRpc(Security::Insecure())
                   .CallMessage<GetViewReply>(cluster_.nodes[0]->address(), kGetView, GetViewRequest(), 30s)
                   ->view;
  view.model = view.versions.at(0).manifest.model = "new";
  view.model_serial = view.versions.at(0).manifest.model_serial = 1;
  for (NodeInfo& node : view.nodes) node.address = "127.0.0.1:0";
  for (const auto& node : cluster_.nodes) node->SetNamedView(view);
  const bool is_ready = ComesToSay("");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_ready), "is_ready");
}

TEST(Routers, OneThatHasALeaderTakesNoNoticeOfAnother) {
  std::array<std::atomic<int>, 2> beats{};
  EventLoop loop("fake-leaders");
  const Security security = Security::Insecure({.role = Role::kController});
  std::array<Server, 2> leaders = {Server(loop, security), Server(loop, security)};
  for (size_t i = 0; i < leaders.size(); ++i) {
    leaders[i].Handle(kRouterHeartbeat, kAnyRight, [&beats, i](const Bytes&, const Responder& responder) {
      responder.Reply(RouterHeartbeatReply{.lease = LeaseTerms()});
      ++beats[i];
    });
    ASSERT_TRUE(leaders[i].Listen("127.0.0.1:0").ok());
  }
  const auto await_beats = [&](int more) {
    const Time give_up = Now() + 60s;
    for (const int wanted = beats[0] + more; beats[0] < wanted; std::this_thread::sleep_for(5ms))
      ASSERT_LT(Now(), give_up);
  };
  FakeCluster cluster;
  Router& router = cluster.AddRouter();
  router.Announce({.name = "router"}, {leaders[0].address()});
  await_beats(3);
  const auto shown =
      BlockingRpc(security).CallMessage<GetViewReply>(router.address(), kGetView, GetViewRequest(), 30s);
  ASSERT_TRUE(shown.ok());
  security.identity().SetFounding(shown->view.value_or(View()).cluster);
  const Payload notice = Encode(LeaderNotice{leaders[1].address()});
  ASSERT_EQ(BlockingRpc(security).Call(router.address(), kLeaderNotice, notice, 30s).status().message(), "");
  await_beats(3);
  EXPECT_EQ(beats[1], 0);
}

}  // namespace
}  // namespace sheaf
