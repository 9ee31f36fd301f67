#include "cli/commands/node_probe.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>

#include "model/read_messages.h"
#include "net/server.h"

namespace sheaf {
namespace {

class Seed {
 public:
  explicit Seed(const View& view, Role role = Role::kShard)
      : server_(loop_,
                Security::Insecure(
                    {.cluster = {.name = "ads", .founding = view.cluster}, .role = role, .name = "seed"})) {
    server_.Handle(kGetView, kAnyRight,
                   [view](const Bytes&, const Responder& responder) { responder.Reply(GetViewReply{view}); });
    server_.AllowUnfounded({kGetView});
    SHEAF_CHECK(server_.Listen("127.0.0.1:0").ok());
  }
  Seed(uint64_t published, Revision revision, std::vector<NodeInfo> nodes = {})
      : Seed(ViewOf({}, published, revision, std::move(nodes))) {}

  static View ViewOf(Uid cluster, uint64_t published, Revision revision = {1, 1},
                     std::vector<NodeInfo> nodes = {}) {
    View view{.revision = revision, .published = published, .released = published};
    view.cluster = cluster;
    view.nodes = std::move(nodes);
    return view;
  }

  const std::string& address() const { return server_.address(); }

 private:
  EventLoop loop_{"seed"};
  Server server_;
};

constexpr Uid kOwn{1, 1};
constexpr Uid kForeign{2, 2};

TEST(NodeProbe, DoesNotChooseBetweenSeedsOfTwoClustersUnlessAControllerDoes) {
  const Seed own(Seed::ViewOf(kOwn, 1));
  const Seed foreign(Seed::ViewOf(kForeign, 3));
  ClusterConfig config{.seeds = {foreign.address(), own.address()}};
  EXPECT_THAT(NodeProbe(config, Security::Insecure()).FetchView().status().message(),
              testing::HasSubstr("the seeds disagree"));
  const Seed leader(Seed::ViewOf(kOwn, 1), Role::kController);
  config.controllers = {leader.address()};
  EXPECT_EQ(NodeProbe(config, Security::Insecure()).FetchView()->cluster, kOwn);
}

TEST(NodeProbe, FollowsNoRehearsalThatOneSeedLeadsTo) {
  const Seed leader(Seed::ViewOf(kOwn, 1), Role::kController);
  const Seed flagged(Seed::ViewOf(kForeign, 3));
  ClusterConfig config{.seeds = {flagged.address(), "127.0.0.1:1"}};
  config.controllers = {leader.address()};
  EXPECT_EQ(NodeProbe(config, Security::Insecure()).FetchView()->cluster, kOwn);

  View descendant = Seed::ViewOf(kForeign, 3);
  descendant.ancestors = {kOwn};
  const Seed plain(descendant);
  const Seed own(Seed::ViewOf(kOwn, 1));
  EXPECT_THAT(NodeProbe({.seeds = {plain.address(), own.address()}}, Security::Insecure())
                  .FetchView()
                  .status()
                  .message(),
              testing::HasSubstr("the seeds disagree"));
}

TEST(NodeProbe, BindsToItsSeedsClusterAndNotToThatOfALeftoverRouter) {
  const Seed own(Seed::ViewOf(kOwn, 1));
  const Seed leftover(Seed::ViewOf(kForeign, 3), Role::kRouter);
  const Seed fresher(Seed::ViewOf(kOwn, 2), Role::kRouter);
  for (int i = 0; i < 50; ++i) {  // Any of them may greet first.
    const Security security = Security::Insecure();
    NodeProbe probe({.seeds = {own.address()}, .routers = {leftover.address(), fresher.address()}}, security);
    ASSERT_EQ(probe.FetchView()->mark(), 2U);
    ASSERT_EQ(security.identity().cluster(), (ClusterId{.name = "ads", .founding = kOwn}));
  }
}

TEST(NodeProbe, GivesANodeItsSeedsAddressOnlyIfTheViewsDoesNotLeadToIt) {
  const Seed same_node(Seed::ViewOf(kOwn, 1));
  const Seed stranger(Seed::ViewOf(kForeign, 1));
  for (const Seed* listed : {&same_node, &stranger}) {
    const Seed seed(Seed::ViewOf(kOwn, 2, {2, 1}, {{.name = "seed", .address = listed->address()}}));
    NodeProbe probe({.seeds = {seed.address()}}, Security::Insecure());
    EXPECT_EQ(probe.FetchView()->nodes.at(0).address, (listed == &stranger ? seed : same_node).address());
  }
}

// A repair note raises a stale node's revision above that of nodes which have a later version.
TEST(NodeProbe, TakesTheViewWithTheNewestVersionAsReadersDo) {
  const Seed stale(1, {9, 1});
  const Seed fresh(2, {3, 1});
  for (const auto& [first, second] : {std::pair(&stale, &fresh), {&fresh, &stale}}) {
    NodeProbe probe({.seeds = {first->address(), second->address()}}, Security::Insecure());
    EXPECT_EQ(probe.FetchView()->mark(), 2U);
  }
}

TEST(NodeProbe, AsksOtherNodesThanItsSeedsForANewerView) {
  const Seed fresh(2, {3, 1});
  const Seed cut_off(1, {2, 1}, {{.name = "fresh", .address = fresh.address()}});
  NodeProbe probe({.seeds = {cut_off.address()}}, Security::Insecure());
  EXPECT_EQ(probe.FetchView()->mark(), 2U);
  EXPECT_EQ(probe.FetchAllViews()->front().mark(), 2U);
}

TEST(NodeProbe, AViewFromBeforeOneThatItHasGivenIsNoAnswer) {
  const Seed lagging(1, {1, 1});
  auto survivor = std::make_unique<Seed>(2, Revision{2, 1});
  NodeProbe probe({.seeds = {lagging.address(), survivor->address()}}, Security::Insecure());
  ASSERT_EQ(probe.FetchView()->mark(), 2U);
  survivor.reset();
  EXPECT_EQ(probe.FetchView().status().code(), Code::kUnavailable);
}

TEST(NodeProbe, WaitsForASilentNodeOnlyOnce) {
  std::atomic<int> calls = 0;
  EventLoop loop("node");
  std::vector<Responder> unanswered;
  Server server(loop, Security::Insecure({.role = Role::kShard, .name = "silent"}));
  server.Handle(kShardCall, kAnyRight, [&](const Bytes&, const Responder& responder) {
    ++calls;
    unanswered.push_back(responder);
  });
  ASSERT_TRUE(server.Listen("127.0.0.1:0").ok());

  NodeProbe probe({}, Security::Insecure());
  for (int model = 0; model < 3; ++model)
    EXPECT_EQ(probe.Ask({}, {{.node = {.address = server.address()}}})[0].status().code(),
              Code::kDeadlineExceeded);
  EXPECT_LE(calls, 1);
}

TEST(NodeProbe, AsksASilentSeedAgain) {
  EventLoop loop("seed");
  Server server(loop, Security::Insecure({.role = Role::kShard, .name = "seed"}));
  server.Handle(
      kGetView, kAnyRight,
      [ignored = std::make_shared<std::optional<Responder>>()](const Bytes&, const Responder& responder) {
        if (*ignored) return responder.Reply(GetViewReply{Seed::ViewOf({}, 1)});
        *ignored = responder;
      });
  ASSERT_TRUE(server.Listen("127.0.0.1:0").ok());
  EXPECT_TRUE(NodeProbe({.seeds = {server.address()}}, Security::Insecure()).FetchView().ok());
}

}  // namespace
}  // namespace sheaf
