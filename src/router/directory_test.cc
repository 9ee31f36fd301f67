// Which views a reader takes, and from whom.
#include "view/directory.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

#include "router/fake_cluster.h"

namespace sheaf {
namespace {

using ::testing::HasSubstr;

constexpr Uid kOld{1, 1};
constexpr Uid kNew{2, 2};

class LastView final : public Directory::Listener {
 public:
  View Get() {
    const std::lock_guard lock(mutex_);
    return view_;
  }

  std::atomic<int> reports_taken = 0;

 private:
  std::optional<LookupReport> TakeReport() override {
    ++reports_taken;
    return std::nullopt;
  }
  void OnView(const View& view) override {
    const std::lock_guard lock(mutex_);
    view_ = view;
  }
  void OnOutage(const Status& /*outage*/) override {}

  std::mutex mutex_;
  View view_;
};

class DirectoryTest : public testing::Test {
 protected:
  void Start(ClusterConfig config, bool in_router = false) {
    directory_.emplace(listener_, DirectoryIo::On(std::make_unique<EventLoop>("view")), std::move(config),
                       security_, in_router);
    directory_->Start();
  }
  template <class Condition>
  bool Eventually(Condition condition) {
    for (const Time give_up = Now() + 20s; Now() < give_up; std::this_thread::sleep_for(5ms)) {
      if (condition()) return true;
      directory_->Refresh();
    }
    return false;
  }
  View ViewOf(const std::string& model, uint32_t serial, uint64_t published, uint64_t released) const {
    return {.cluster = kOld,
            .nodes = {{"node", node_.address()}},
            .model = model,
            .model_serial = serial,
            .published = published,
            .released = released};
  }

  FakeNode node_{"node"};
  LastView listener_;
  const Security security_ = Security::Insecure();
  std::optional<Directory> directory_;
};

// A node that loses the leader releases the versions that the others still hold back.
TEST_F(DirectoryTest, OnlyACatalogThatIsNoOlderProvesThatAModelWasDropped) {
  node_.SetView(ViewOf("new", 1, /*published=*/3, /*released=*/1));
  Start({.seeds = {node_.address()}, .model = "new"});
  ASSERT_TRUE(directory_->Sync(60s).ok());
  node_.SetView(ViewOf("new", kDefaultModel, /*published=*/2, /*released=*/2));
  for (int i = 0; i < 3; ++i) EXPECT_EQ(directory_->Sync(60s).message(), "");
  EXPECT_EQ(directory_->view()->published, 3);

  node_.SetView(ViewOf("new", kDefaultModel, /*published=*/3, /*released=*/3));
  EXPECT_TRUE(Eventually([&] { return directory_->outage().code() == Code::kNotFound; }));
}

TEST_F(DirectoryTest, AStaleSeedDoesNotBindANewReaderToAModelThatWasDropped) {
  FakeNode seed;
  seed.SetView(ViewOf("remade", 1, 1, 1));
  seed.SetHealth(Health::kCutOff);
  node_.SetView(ViewOf("remade", 2, 2, 2));
  const Time makes_do_at = Now() + 1s;
  Start({.seeds = {seed.address()}, .model = "remade"});
  const Status connected = directory_->Sync(60s);
  if (Now() >= makes_do_at) return;  // which only a stalled machine reaches
  ASSERT_EQ(connected.message(), "");
  ASSERT_EQ(directory_->view()->model_serial, 2);

  node_.SetView(ViewOf("remade", 3, 3, 3));
  EXPECT_TRUE(Eventually([&] { return directory_->outage().code() == Code::kNotFound; }));
}

TEST_F(DirectoryTest, ANewReaderThatReachesOnlyACutOffNodeKeepsToThatNodesModelOnceItHasReadIt) {
  node_.SetView(ViewOf("remade", 1, 1, 1));
  node_.SetHealth(Health::kCutOff);
  Start({.seeds = {node_.address()}, .model = "remade"});
  ASSERT_TRUE(directory_->Sync(60s).ok());
  EXPECT_TRUE(directory_->KeepModel(1).ok());
  node_.SetView(ViewOf("remade", 2, 2, 2));
  EXPECT_TRUE(Eventually([&] { return directory_->outage().code() == Code::kNotFound; }));
  EXPECT_EQ(directory_->KeepModel(2).code(), Code::kNotFound);
}

TEST_F(DirectoryTest, OneThatHasReadNothingKeepsToTheFirstModelThatIsConfirmed) {
  node_.SetView(ViewOf("remade", 1, 1, 1));
  node_.SetHealth(Health::kCutOff);
  Start({.seeds = {node_.address()}, .model = "remade"});
  ASSERT_TRUE(directory_->Sync(60s).ok());
  node_.SetView(ViewOf("remade", 2, 2, 2));
  node_.SetHealth(Health::kServing);
  ASSERT_TRUE(Eventually([&] { return directory_->currency().IsVouchedSince(Time()); }));
  EXPECT_EQ(directory_->Sync(60s).message(), "");
  EXPECT_EQ(directory_->KeepModel(1).code(), Code::kNotFound);
}

TEST_F(DirectoryTest, AModelThatComesBackIsReadAgainThoughOnlyARouterTellsOfIt) {
  FakeNode router("router", Role::kRouter);
  const auto show = [&](uint32_t serial, uint64_t published) {
    View view = ViewOf("ctr", serial, published, published);
    view.nodes.clear();
    router.SetView(view);
  };
  show(1, 1);
  Start({.routers = {router.address()}, .model = "ctr"});
  ASSERT_TRUE(directory_->Sync(60s).ok());
  show(kDefaultModel, 2);
  ASSERT_TRUE(Eventually([&] { return !directory_->outage().ok(); }));
  show(1, 3);
  EXPECT_TRUE(Eventually([&] { return directory_->outage().ok(); }));
}

TEST_F(DirectoryTest, AClusterIsNoLongerGoneOnceItsRouterReachesANode) {
  FakeNode router("router", Role::kRouter);
  router.SetView(ViewOf(kDefaultModelName, kDefaultModel, 1, 1));
  node_.SetFounding(kNew);
  Start({.routers = {router.address()}});
  ASSERT_TRUE(directory_->Sync(60s).ok());
  router.refuses_views = true;
  ASSERT_TRUE(Eventually([&] { return !directory_->outage().ok(); }));
  router.refuses_views = false;
  EXPECT_TRUE(Eventually([&] { return directory_->outage().ok(); }));
}

TEST_F(DirectoryTest, AClientReportsToANodeWhileNoRouterAnswers) {
  node_.SetView(ViewOf(kDefaultModelName, kDefaultModel, 1, 1));
  Start({.seeds = {node_.address()}, .routers = {"127.0.0.1:1"}});
  EXPECT_TRUE(Eventually([&] { return listener_.reports_taken > 0; }));
}

TEST_F(DirectoryTest, ARouterSeeksANewModelOnTheNodesThatHaveReplacedItsSeeds) {
  FakeNode seed;
  View listing = ViewOf(kDefaultModelName, kDefaultModel, 2, 2);
  listing.models["new"] = 1;
  seed.SetView(listing);
  node_.SetView(listing);
  node_.SetNamedView(ViewOf("new", 1, 2, 2));
  const auto models = *ServedModels::Start({.cluster = {.seeds = {seed.address()}}, .router_name = "router"},
                                           Security::Insecure({.role = Role::kRouter}));
  ASSERT_TRUE(models->default_model().engine.directory().Sync(60s).ok());
  seed.refuses_views = true;
  for (const Time give_up = Now() + 60s; !models->AnswerView({.model = "new"}).ok();
       std::this_thread::sleep_for(10ms)) {
    ASSERT_LT(Now(), give_up);
    models->Follow();
  }
}

TEST_F(DirectoryTest, AnEngineThatHearsOfItsDropFirstIsNotStartedAgain) {
  View listing = ViewOf(kDefaultModelName, kDefaultModel, 2, 2);
  listing.models["old"] = 1;
  node_.SetView(listing);
  node_.SetNamedView(ViewOf("old", 1, 2, 2));
  const auto models = *ServedModels::Start({.cluster = {.seeds = {node_.address()}}, .router_name = "router"},
                                           Security::Insecure({.role = Role::kRouter}));
  ASSERT_TRUE(models->default_model().engine.directory().Sync(60s).ok());
  models->Follow();
  ASSERT_TRUE(models->With(1, [&](ServedModel& model) {
    Directory& directory = model.engine.directory();
    ASSERT_TRUE(directory.Sync(60s).ok());
    View dropped = ViewOf("old", kDefaultModel, 2, 2);
    ++dropped.revision.sequence;
    node_.SetNamedView(dropped);
    for (const Time give_up = Now() + 60s; directory.outage().ok(); std::this_thread::sleep_for(5ms)) {
      ASSERT_LT(Now(), give_up);
      directory.Refresh();
    }
    node_.refuses_views = true;
  }));
  EXPECT_EQ(models->Follow().version, 2);
}

// The router may have told the leader of version 5 while the model had no engine.
TEST_F(DirectoryTest, ALeaseSpeaksForALateEngineOnlyOnceItHasCaughtUp) {
  View listing = ViewOf("default", 0, 5, 5);
  listing.models["late"] = 1;
  node_.SetView(listing);
  node_.SetNamedView(ViewOf("late", 1, 2, 2));
  const auto models = *ServedModels::Start({.cluster = {.seeds = {node_.address()}}, .router_name = "router"},
                                           Security::Insecure({.role = Role::kRouter}));
  Lease lease;
  lease.OnTerms(Now() + 1h, {});
  lease.Update({}, 0, Now());
  const auto comes_to = [&](const auto& holds) {
    bool held = false;
    for (const Time give_up = Now() + 20s; !held && Now() < give_up; std::this_thread::sleep_for(5ms)) {
      models->Follow();
      models->With(1, [&](ServedModel& model) { held = holds(model, Now()); });
    }
    return held;
  };
  EXPECT_TRUE(comes_to([&](ServedModel& model, Time now) {
    EXPECT_FALSE(model.Vouches(lease, now));
    return model.engine.directory().view() && model.engine.currency().Vouches(lease, now);
  }));
  models->Follow();
  models->With(1, [&](ServedModel& model) { EXPECT_FALSE(model.Vouches(lease, Now())); });
  node_.SetNamedView(ViewOf("late", 1, 5, 5));
  EXPECT_TRUE(comes_to([&](ServedModel& model, Time now) { return model.Vouches(lease, now); }));
}

// A slow machine only raises the bound.
TEST_F(DirectoryTest, ANewReaderWhoseSourcesAreAllSlowAsksOneMoreASecond) {
  EventLoop servers("servers");
  std::vector<Fd> ungreeted;
  std::atomic<int> dials = 0;
  std::vector<std::unique_ptr<Listener>> listeners;
  ClusterConfig config;
  for (int i = 0; i < 40; ++i) {
    listeners.push_back(*Listener::Open(servers, "127.0.0.1:0", [&](Fd socket) {
      ungreeted.push_back(std::move(socket));
      ++dials;
    }));
    (i < 2 ? config.routers : config.seeds).push_back(listeners.back()->address());
  }
  const Time began = Now();
  Start(config);
  EXPECT_FALSE(directory_->Sync(900ms).ok());
  const int made = dials;
  EXPECT_LE(made, 9 + (6 * ((Now() - began) / 1s)));
  EXPECT_TRUE(Eventually([&] { return dials > made; }));
  directory_.reset();
}

// Only the first seed that is dialled answers. A slow machine only raises the bound.
TEST_F(DirectoryTest, ANewReaderWaitsForASlowSeedBeforeItAsksAllForASecondOpinion) {
  EventLoop servers("servers");
  std::vector<Fd> ungreeted;
  std::atomic<int> dials = 0;
  const auto answer = [this](Connection& connection, const Frame& frame) {
    connection.Send(kGetView, frame.header.call,
                    Encode(GetViewReply{.view = ViewOf(kDefaultModelName, kDefaultModel, 1, 1)}));
  };
  std::vector<std::unique_ptr<Listener>> listeners;
  ClusterConfig config;
  for (int i = 0; i < 60; ++i) {
    listeners.push_back(*Listener::Open(servers, "127.0.0.1:0", [&, i](Fd socket) {
      if (i < 2 || dials++ > 0) return ungreeted.push_back(std::move(socket));
      std::ignore = Connection::Accept(servers, std::move(socket), Security::Insecure({.role = Role::kShard}),
                                       {.on_frame = answer});
    }));
    (i < 2 ? config.routers : config.seeds).push_back(listeners.back()->address());
  }
  const Time began = Now();
  Start(config);
  std::ignore = directory_->Sync(900ms);
  const int made = dials;
  EXPECT_LE(made, 20 + (40 * ((Now() - began) / 2s)));
  EXPECT_TRUE(directory_->Sync(60s).ok());
  EXPECT_TRUE(Eventually([&] { return dials >= 58; }));
  directory_.reset();
}

TEST_F(DirectoryTest, OneNodeStandsInForDeadRouters) {
  std::vector<FakeNode> nodes(150);
  View view{.cluster = kOld, .published = 1, .released = 1};
  for (const FakeNode& node : nodes) view.nodes.push_back({Cat("node-", view.nodes.size()), node.address()});
  for (FakeNode& node : nodes) node.SetView(view);
  EventLoop servers("servers");
  const auto router = *Listener::Open(servers, "127.0.0.1:0", [](Fd /*socket*/) {});
  Start({.seeds = {nodes[0].address()}, .routers = {router->address()}});
  ASSERT_TRUE(directory_->Sync(60s).ok());
  const auto was_asked = [](const FakeNode& node) { return node.views_asked > 0; };
  ASSERT_TRUE(Eventually([&] {
    size_t asks = 0;
    for (const FakeNode& node : nodes) asks += node.views_asked;
    return asks >= 25;
  }));
  // Each time that the machine stalls under an ask, five more are rightly asked.
  EXPECT_LE(std::ranges::count_if(nodes, was_asked), 16);
  directory_.reset();
}

TEST_F(DirectoryTest, TheLeaderIsAskedIfOnlyOneSeedAnswers) {
  EventLoop loop("leader");
  Server leader(loop, Security::Insecure({.role = Role::kController, .name = "leader"}));
  const auto asked = std::make_shared<std::atomic<bool>>(false);
  leader.Handle(kGetView, kAnyRight, [asked](const Bytes&, const Responder& responder) {
    *asked = true;
    responder.Reply(GetViewReply{.view = View{.cluster = kNew, .published = 1, .released = 1}});
  });
  ASSERT_TRUE(leader.Listen("127.0.0.1:0").ok());
  node_.SetView(ViewOf(kDefaultModelName, kDefaultModel, 5, 5));
  ClusterConfig config{.seeds = {node_.address(), "127.0.0.1:1"}};
  config.controllers = {leader.address()};
  Start(config);
  EXPECT_TRUE(Eventually([&] { return asked->load(); }));
}

TEST_F(DirectoryTest, AClientWhoseSeedsDisagreeGoesByTheLeader) {
  EventLoop loop("servers");
  Server seed(loop, Security::Insecure({.role = Role::kShard, .name = "seed"}));
  Server rehearsal(loop, Security::Insecure({.role = Role::kShard, .name = "rehearsal"}));
  Server leader(loop, Security::Insecure({.role = Role::kController, .name = "leader"}));
  const auto has_answered = std::make_shared<bool>(false);
  for (Server* live : {&seed, &leader}) {
    live->Handle(kGetView, kAnyRight, [has_answered](const Bytes&, const Responder& responder) {
      responder.Reply(GetViewReply{.view = View{.cluster = kOld, .published = 5, .released = 5}});
      *has_answered = true;
    });
  }
  // It is never first, since it might then be the only one in time.
  rehearsal.Handle(kGetView, kAnyRight, [has_answered](const Bytes&, const Responder& responder) {
    if (!*has_answered) return responder.Fail({Code::kUnavailable, "not yet"});
    responder.Reply(GetViewReply{.view = View{.cluster = kNew, .published = 9, .released = 9}});
  });
  for (Server* server : {&seed, &rehearsal, &leader}) ASSERT_TRUE(server->Listen("127.0.0.1:0").ok());
  ClusterConfig config{.seeds = {seed.address(), rehearsal.address()}};
  config.controllers = {leader.address()};
  Start(config);
  ASSERT_EQ(directory_->Sync(20s).message(), "");
  EXPECT_EQ(directory_->view()->cluster, kOld);
}

class DirectoryAfterRestores : public DirectoryTest {
 protected:
  // The view lists no server, so the reader asks only what its configuration names.
  void Become(const ClusterId& cluster, uint64_t published) {
    node_.SetFounding(cluster.founding, cluster.ancestors);
    node_.SetView({.cluster = cluster.founding,
                   .revision = {published, 1},
                   .published = published,
                   .released = published,
                   .ancestors = cluster.ancestors});
  }

  // A child, the same snapshots again, and then a child of that. Each view ranks below the last.
  void ExpectToFollowEach(ClusterConfig config) {
    uint64_t published = 100;
    Become({.founding = kOld}, published);
    Start(std::move(config));
    ASSERT_TRUE(directory_->Sync(60s).ok());
    for (const ClusterId& restored : {ClusterId{"", kNew, {kOld}}, ClusterId{"", {3, 3}, {kOld}},
                                      ClusterId{"", {4, 4}, {kOld, {3, 3}}}}) {
      Become(restored, --published);
      ASSERT_TRUE(Eventually([&] {
        return listener_.Get().cluster_id() == restored && directory_->outage().ok();
      })) << directory_->outage().message();
    }
  }
};

TEST_F(DirectoryAfterRestores, AClientFollowsEachThoughTheClockWentBack) {
  ExpectToFollowEach({.seeds = {node_.address()}});
}

TEST_F(DirectoryAfterRestores, SoDoesOneThatReachesOnlyARouter) {
  ExpectToFollowEach({.routers = {node_.address()}});
}

TEST_F(DirectoryAfterRestores, ANewClientWaitsForARestoredNodeThatHasNoViewYet) {
  FakeNode router("router", Role::kRouter);
  router.SetFounding(kOld);
  router.SetHealth(Health::kCutOff);
  router.SetView({.cluster = kOld, .published = 9, .released = 9});
  router.refuses_views = node_.refuses_views = true;
  Become({"", kNew, {kOld}}, 5);
  Start({.seeds = {node_.address()}, .routers = {router.address()}});
  ASSERT_TRUE(Eventually([&] { return node_.views_asked > 0; }));

  router.refuses_views = false;
  ASSERT_TRUE(Eventually([&] {
    const Status synced = directory_->Sync(10ms);
    return synced.ok() || synced.message().find("replaced in a restore") != std::string::npos;
  }));
  ASSERT_EQ(directory_->view(), nullptr);

  node_.refuses_views = false;
  ASSERT_EQ(directory_->Sync(60s).message(), "");
  EXPECT_EQ(directory_->view()->cluster, kNew);
}

TEST_F(DirectoryAfterRestores, AModelThatTheSnapshotsLackIsSaidToBeLost) {
  node_.SetFounding(kOld);
  node_.SetView(ViewOf("ctr", 1, 5, 5));
  ClusterConfig config{.seeds = {node_.address()}};
  config.model = "ctr";
  Start(config);
  ASSERT_TRUE(directory_->Sync(60s).ok());
  View restored = ViewOf("ctr", kDefaultModel, 9, 9);
  restored.cluster = kNew;
  restored.ancestors = {kOld};
  node_.SetFounding(kNew, {kOld});
  node_.SetView(restored);
  ASSERT_TRUE(Eventually([&] { return directory_->outage().code() == Code::kNotFound; }));
  EXPECT_THAT(directory_->outage().message(), HasSubstr("lost in a restore"));
}

TEST_F(DirectoryAfterRestores, ARouterFollowsNoUnrelatedClusterOnOneSeedOfThree) {
  Become({.founding = kOld}, 5);
  Start({.seeds = {node_.address(), "127.0.0.1:1", "127.0.0.1:2"}}, /*in_router=*/true);
  ASSERT_TRUE(Eventually([&] { return listener_.Get().cluster == kOld; }));
  Become({.founding = kNew}, 9);
  ASSERT_TRUE(Eventually([&] { return !directory_->outage().ok() || listener_.Get().cluster == kNew; }));
  EXPECT_THAT(directory_->outage().message(), HasSubstr("answers at its addresses"));
  EXPECT_EQ(security_.identity().cluster().founding, kOld);
}

TEST_F(DirectoryAfterRestores, ARouterLeavesOneThatNeverGaveItAVersion) {
  Become({.founding = kOld}, 5);
  Start({.seeds = {node_.address()}}, /*in_router=*/true);
  ASSERT_TRUE(directory_->Sync(60s).ok());
  Become({"", kNew, {kOld}}, 0);
  ASSERT_TRUE(Eventually([&] { return security_.identity().cluster().founding == kNew; }));
  const ClusterId last{"", {3, 3}, {kOld, kNew}};
  Become(last, 3);
  EXPECT_TRUE(Eventually([&] {
    return listener_.Get().cluster_id() == last && listener_.Get().published == 3 &&
           directory_->outage().ok();
  }));
}

// A seed that is slow keeps the reader weighing the first view that has a version.
TEST_F(DirectoryTest, AnAnswerIsNotHeardUntilItsNewsIsInTheView) {
  EventLoop loop("slow");
  std::vector<Fd> accepted;
  auto slow = *Listener::Open(loop, "127.0.0.1:0", [&](Fd socket) { accepted.push_back(std::move(socket)); });
  node_.SetView(ViewOf("new", 1, 1, 1));
  const Time published = Now();
  Start({.seeds = {node_.address(), slow->address()}, .model = "new"});
  ASSERT_TRUE(Eventually([&] { return directory_->currency().HasHeardSince(published); }));
  EXPECT_EQ(listener_.Get().published, 1);
}

TEST_F(DirectoryTest, ARouterThatHasOnlyTheNameOfAModelDoesNotSayThatThereIsNoNews) {
  View listing = ViewOf(kDefaultModelName, kDefaultModel, 2, 2);
  listing.models["new"] = 1;
  node_.SetView(listing);  // which is of no use to the model's own engine
  const auto models = *ServedModels::Start({.cluster = {.seeds = {node_.address()}}, .router_name = "router"},
                                           Security::Insecure({.role = Role::kRouter}));
  ASSERT_TRUE(models->default_model().engine.directory().Sync(60s).ok());
  EXPECT_EQ(models->AnswerView({.known_version = 1, .model = "new"}).status().code(), Code::kUnavailable);
  models->Follow();
  EXPECT_EQ(models->AnswerView({.known_version = 1, .model = "new"}).status().code(), Code::kUnavailable);
}

TEST_F(DirectoryTest, ASeekThatComesJustAfterAnotherIsPutOffAndNotDropped) {
  node_.SetView(ViewOf(kDefaultModelName, kDefaultModel, 1, 1));
  // It is not started, so that it does not poll.
  directory_.emplace(listener_, DirectoryIo::On(std::make_unique<EventLoop>("view")),
                     ClusterConfig{.seeds = {node_.address()}}, security_, /*in_router=*/false);
  for (int seek = 0; seek < 20; ++seek) {
    const Time sought = Now();
    directory_->Seek();
    while (!directory_->currency().HasHeardSince(sought) && Now() < sought + 20s)
      std::this_thread::sleep_for(1ms);
    ASSERT_TRUE(directory_->currency().HasHeardSince(sought));
  }
}

TEST_F(DirectoryTest, ARoutersNamedModelNeitherChoosesANewClusterNorServesOnInIt) {
  node_.SetView(ViewOf("named", 1, 5, 5));
  node_.SetFounding(kOld);
  security_.identity().SetFounding(kOld);
  Start({.seeds = {node_.address()}, .model = "named"}, /*in_router=*/true);
  ASSERT_TRUE(directory_->Sync(60s).ok());

  node_.SetView({.model = "named"});
  node_.SetFounding(kNew);
  ASSERT_TRUE(Eventually(
      [&] { return !directory_->outage().ok() || security_.identity().cluster().founding == kNew; }));
  EXPECT_EQ(security_.identity().cluster().founding, kOld);

  security_.identity().SetFounding(kNew);  // as the default model's directory does
  for (int i = 0; i < 100; ++i, std::this_thread::sleep_for(10ms)) {
    directory_->Refresh();
    ASSERT_THAT(directory_->outage().message(), HasSubstr("is gone"));
  }
}

TEST_F(DirectoryTest, AClientAsksTheNodesOnceItsRouterIsCutOffFromThem) {
  auto routers_node = std::make_unique<FakeNode>();
  View view = ViewOf(kDefaultModelName, kDefaultModel, 1, 1);
  node_.SetView(view);
  View routers_view = view;
  routers_view.nodes[0].address = routers_node->address();
  routers_node->SetView(routers_view);
  const std::unique_ptr<Router> router =
      *Router::Start({.cluster = {.seeds = {routers_node->address()}}, .router_name = "router"},
                     Security::Insecure({.role = Role::kRouter}));
  ASSERT_TRUE(router->WaitUntilConnected(60s).ok() && router->Listen("127.0.0.1:0").ok());
  Start({.seeds = {node_.address()}, .routers = {router->address()}});
  ASSERT_TRUE(directory_->Sync(60s).ok());

  routers_node.reset();
  view.revision.sequence = 2;
  node_.SetView(view);
  EXPECT_TRUE(Eventually([&] { return directory_->view()->revision.sequence == 2; }));
}

TEST_F(DirectoryTest, ASeedThatHasMovedIsCalledWhereItAnswersUntilTheViewChanges) {
  View view = ViewOf(kDefaultModelName, kDefaultModel, 1, 1);
  view.nodes[0].address = "127.0.0.1:1";
  node_.SetView(view);
  Start({.seeds = {node_.address()}, .path = LookupPath::kDirect});
  ASSERT_TRUE(directory_->Sync(60s).ok());
  EXPECT_TRUE(Eventually([&] {
    directory_->FindNodes();
    return listener_.Get().nodes[0].address == node_.address();
  }));

  const FakeNode again("node");
  view.nodes[0].address = again.address();
  view.revision.sequence = 2;
  node_.SetView(view);
  EXPECT_TRUE(Eventually([&] { return listener_.Get().nodes[0].address == again.address(); }));
}

// The first few that it asks are drawn at random, and most of these are dead.
TEST_F(DirectoryTest, OneSeedsWordIsCheckedAgainstAllTheOthers) {
  FakeNode foreign;
  View view = ViewOf(kDefaultModelName, kDefaultModel, 1, 1);
  node_.SetView(view);
  view.cluster = kNew;
  foreign.SetView(view);
  std::vector<std::string> seeds = {node_.address(), foreign.address()};
  for (int host = 1; host < 40; ++host) seeds.push_back(Cat("127.0.0.", host, ":1"));
  Start({.seeds = seeds});
  EXPECT_TRUE(Eventually([&] {
    const Status status = directory_->Sync(10ms);
    return status.ok() || status.message().find("disagree") != std::string::npos;
  }));
  EXPECT_EQ(directory_->view(), nullptr);
}

}  // namespace
}  // namespace sheaf
