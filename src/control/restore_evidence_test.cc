// What the leader makes of readers, routers and nodes that outlived a restore. Each KnownGap test pins an
// open bug, and fails once that is fixed.
#include "control/input_rules.h"
#include "control/test_cluster.h"
#include "model/caller_messages.h"

namespace sheaf {
namespace {

class RestoreEvidence : public ::testing::Test, protected TestCluster {
 protected:
  using TestCluster::Run;

  RestoreEvidence() : TestCluster(1) {}

  Status GoOnAt(uint64_t next) { return Call<Empty>(kRecover, Recover{.next_version = next}).status(); }

  void Restore(const std::map<std::string, FakeNode>& snapshot) {
    for (auto& [name, node] : nodes) {
      node = snapshot.at(name);
      Restart(name);
    }
    etcd.Restore({});
    Elect();
    Run(5s);
  }

  // The manual's first steps. No node runs afterwards.
  void BeginRestore(const std::map<std::string, FakeNode>& snapshot, const KvRange& backup) {
    for (const auto& [name, node] : snapshot) nodes[name] = node;
    for (auto& [name, node] : nodes) node.running = false;
    etcd.Restore(backup);
    Elect();
    Run(5s);
    EXPECT_EQ(CallOnce(kRecover, Recover{.next_version = 1000}).status().code(), Code::kUnavailable);
  }

  void StartInTurn(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      Restart(name);
      Run(1s);
    }
    Run(8s);
  }

  // Moves the seats of the first `count` nodes to new0, new1 and so on.
  void ReplaceNodes(int count) {
    for (int i = 0; i < count; ++i) {
      AddNode(Cat("new", i));
      Run(2s);
      ASSERT_TRUE(
          Call<Empty>(kChangeNode, ChangeNode{.node = Cat("s0r", i), .action = NodeAction::kDrain}).ok());
      Run(3s);
    }
  }

  // Publishes to five witnesses, and returns a snapshot of the three that have seats.
  std::map<std::string, FakeNode> SnapshotWithoutTwoSpares() {
    AddNode("spare0");
    AddNode("spare1");
    Run(2s);
    EXPECT_THAT(Publish(Replace("one")), IsVersion(1));
    Run(5s);
    EXPECT_EQ(Saved().witnesses.size(), 5U);
    std::map<std::string, FakeNode> snapshot = nodes;
    snapshot.erase("spare0");
    snapshot.erase("spare1");
    return snapshot;
  }

  void ExpectWarning(const std::string& part) {
    EXPECT_THAT(GetStatus().warnings, ::testing::Contains(::testing::HasSubstr(part)));
  }

  // From here on, a router reports this view, whatever the leader has.
  GetViewRequest LeaveRouterOn(const View& view) {
    router_version = view.mark();
    router_revision = view.revision;
    router_vitals.seen_in = view.cluster;
    return GetViewRequest::Knowing(view);
  }
};

TEST_F(RestoreEvidence, TheCommandCanBeRepeatedThoughTheSnapshotsFollowAnEarlierOne) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  ASSERT_TRUE(GoOnAt(100).ok());
  Run(2s);
  const std::map<std::string, FakeNode> snapshot = nodes;
  const auto backup = etcd.Backup();
  ASSERT_THAT(Publish(Replace("lost")), IsVersion(100));
  LeaveRouterOn(MakeView(Saved()));
  nodes = snapshot;
  for (auto& [name, node] : nodes) node.running = false;
  etcd.Restore(backup);
  Elect();
  Run(5s);
  EXPECT_EQ(CallOnce(kRecover, Recover{.next_version = 200}).status().code(), Code::kUnavailable);
  for (const auto& [name, node] : snapshot) Restart(name);
  Run(5s);
  EXPECT_EQ(GoOnAt(200).message(), "");
  EXPECT_GE(Saved().next_number, 200U);
}

TEST_F(RestoreEvidence, ARestoreOutranksTheViewThatAnEarlierRecoveryLeftWithARouter) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(1s);
  const std::map<std::string, FakeNode> snapshot = nodes;
  // Each restore draws its epoch, so several try both orders.
  for (const uint64_t abandoned : {1000, 1000, 1000, 1000, 1000, 1000, 1'000'003}) {
    router_version.reset();
    ASSERT_TRUE(Publish(Replace("bad")).ok());
    ASSERT_TRUE(GoOnAt(std::max(abandoned, Saved().next_number)).ok());
    Run(2s);
    const GetViewRequest router = LeaveRouterOn(MakeView(Saved()));
    Restore(snapshot);
    ASSERT_TRUE(GoOnAt(1000).ok());
    Run(3s);
    EXPECT_TRUE(router.IsOlderThan(MakeView(Saved()))) << abandoned;
    EXPECT_TRUE(GoOnAt(1000).ok()) << "the manual has it run twice";
    router_version.reset();
    Restore(snapshot);
  }
}

TEST_F(RestoreEvidence, WithNoRecoveryARoutersViewMovesNothingBeforeTheAdministratorHasChosen) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  View ahead = MakeView(Saved());
  ahead.revision.epoch += 50;
  LeaveRouterOn(ahead);
  router_version = 7;
  Run(3s);
  EXPECT_EQ(Saved().next_number, 2U);
  EXPECT_LT(Saved().stamp.revision.epoch, ahead.revision.epoch);
}

TEST_F(RestoreEvidence, ANodeThatHasNoSnapshotDoesNotUndoARestoreByStartingFirst) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(1s);
  const std::map<std::string, FakeNode> snapshot = nodes;
  const KvRange backup = etcd.Backup();
  for (const bool restores_etcd : {true, false}) {
    AddNode("spare");
    ASSERT_TRUE(Publish(Replace("bad")).ok());
    Run(2s);
    for (const auto& [name, node] : snapshot) nodes[name] = node;
    for (auto& [name, node] : nodes) node.running = false;
    etcd.Restore(restores_etcd ? backup : KvRange());
    Elect();
    Run(5s);
    const uint64_t next = restores_etcd ? 1000 : 2000;
    EXPECT_EQ(CallOnce(kRecover, Recover{.next_version = next}).status().code(), Code::kUnavailable);
    Restart("spare");
    Run(1s);
    for (const auto& [name, node] : snapshot) Restart(name);
    Run(8s);
    EXPECT_THAT(Retained(), ::testing::ElementsAre(1)) << restores_etcd;
    EXPECT_EQ(Saved().next_number, next);
  }
}

TEST_F(RestoreEvidence, NorDoesOneThatKnowsOnlyOfADrop) {
  BeginDraft request = Replace("one");
  request.model = "ctr";
  const DraftStatus draft = *Call<DraftStatus>(kBeginDraft, request);
  const DraftRef ref{draft.id, draft.key, "ctr"};
  ASSERT_TRUE(Call<DraftStatus>(kFinishPart, FinishPart{ref, 0, {Uid{1, 1}, 1, 0}}).ok());
  ASSERT_THAT(Commit(ref), IsVersion(1));
  Run(1s);
  const std::map<std::string, FakeNode> snapshot = nodes;
  const KvRange backup = etcd.Backup();
  AddNode("spare");
  ASSERT_TRUE(Call<Empty>(kDropModel, DropModel{.model = "ctr", .force = true}).ok());
  Run(2s);
  BeginRestore(snapshot, backup);
  StartInTurn({"spare"});
  EXPECT_THAT(GetStatus().warnings,
              ::testing::Contains(::testing::HasSubstr("spare may have been left out")));
  StartInTurn({"s0r0", "s0r1", "s0r2"});
  EXPECT_THAT(Retained(), ::testing::ElementsAre(1));
}

TEST_F(RestoreEvidence, NorDoesOneThatParksACopy) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(1s);
  const std::map<std::string, FakeNode> snapshot = nodes;
  AddNode("spare");
  nodes["s0r0"].running = false;
  Run(5s);
  ASSERT_THAT(Publish(Replace("bad")), IsVersion(2));
  Run(2s);
  ASSERT_TRUE(Holds("spare", 2, 0));
  BeginRestore(snapshot, {});
  StartInTurn({"spare", "s0r0", "s0r1", "s0r2"});
  EXPECT_THAT(Retained(), ::testing::ElementsAre(1));
}

TEST_F(RestoreEvidence, NorDoThoseThatHaveTakenEverySeatSince) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(1s);
  const std::map<std::string, FakeNode> snapshot = nodes;
  const KvRange backup = etcd.Backup();
  ReplaceNodes(3);
  BeginRestore(snapshot, backup);
  StartInTurn({"new0", "new1", "new2", "s0r0", "s0r1", "s0r2"});
  EXPECT_THAT(Saved().replicas[0], ::testing::UnorderedElementsAre("s0r0", "s0r1", "s0r2"));
  EXPECT_TRUE(Holds("s0r0", 1, 0));
  EXPECT_EQ(Saved().next_number, 1000U);
}

// To the leader, this begins just as the last test does.
TEST_F(RestoreEvidence, KnownGapNodesThatReplacedAllInEtcdsSnapshotAreHeardOnlyOnceItIsEmpty) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  const KvRange backup = etcd.Backup();
  ReplaceNodes(3);
  ASSERT_THAT(Publish(Replace("two")), IsVersion(2));
  BeginRestore({}, backup);
  StartInTurn({"new0", "new1", "new2"});
  ExpectWarning("restore again with an empty etcd");
  BeginRestore({}, {});
  StartInTurn({"new0", "new1", "new2"});
  ASSERT_TRUE(GoOnAt(1000).ok());
  EXPECT_THAT(Retained(), ::testing::Contains(2));
  EXPECT_EQ(Saved().next_number, 1000U);
}

TEST_F(RestoreEvidence, SparesWhoseSnapshotsAreLaterByOnlyAnElectionAreHeard) {
  const std::map<std::string, FakeNode> snapshot = SnapshotWithoutTwoSpares();
  Elect();
  Run(5s);
  BeginRestore(snapshot, {});
  StartInTurn({"spare0", "s0r1", "s0r2", "spare1"});
  ASSERT_TRUE(GoOnAt(1000).ok());
  EXPECT_THAT(Publish(Replace("two")), IsVersion(1000));
}

TEST_F(RestoreEvidence, ASpareBringsNoWitnessesWhoseDisksTheRestoreHasOverwritten) {
  AddNode("spare");
  Run(2s);
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(5s);
  std::map<std::string, FakeNode> snapshot = nodes;
  snapshot.erase("spare");
  const KvRange backup = etcd.Backup();
  for (const char* name : {"s0r0", "s0r1"}) {
    Wipe(name);
    Run(10s);
  }
  BeginRestore(snapshot, backup);
  StartInTurn({"spare", "s0r0", "s0r1", "s0r2"});
  EXPECT_EQ(Saved().next_number, 1000U);
}

class LaterSpares : public RestoreEvidence {
 protected:
  void BeginRestoreFromBeforeNewDisks(const std::vector<std::string>& names) {
    const std::map<std::string, FakeNode> snapshot = SnapshotWithoutTwoSpares();
    for (const std::string& name : names) {
      Wipe(name);
      Run(10s);
    }
    BeginRestore(snapshot, {});
  }

  void ExpectToGoOn() {
    ASSERT_TRUE(GoOnAt(1000).ok());
    EXPECT_THAT(Publish(Replace("two")), IsVersion(1000));
  }
};

TEST_F(LaterSpares, AreHeardOnceMostOfTheirWitnessesAreBack) {
  BeginRestoreFromBeforeNewDisks({"s0r0"});
  StartInTurn({"spare0", "s0r1", "spare1", "s0r2"});
  ExpectToGoOn();
  for (const char* name : {"spare0", "spare1"}) EXPECT_TRUE(nodes[name].last_reply.refusal.ok());
}

TEST_F(LaterSpares, CountEachOther) {
  BeginRestoreFromBeforeNewDisks({"s0r0", "s0r1"});
  StartInTurn({"s0r1", "s0r2", "spare0", "spare1"});
  ExpectToGoOn();
}

TEST_F(LaterSpares, DoNotTakeTheMajorityFromTheSeatedNodes) {
  BeginRestoreFromBeforeNewDisks({"s0r0", "s0r1"});
  StartInTurn({"spare0", "s0r2", "s0r0", "s0r1"});
  ExpectToGoOn();
}

TEST_F(LaterSpares, DoNotCountOneThatKnowsOfLaterVersions) {
  std::map<std::string, FakeNode> snapshot = SnapshotWithoutTwoSpares();
  for (const char* name : {"s0r0", "s0r1"}) {
    Wipe(name);
    Run(10s);
  }
  snapshot["spare0"] = nodes["spare0"];
  ASSERT_THAT(Publish(Replace("bad")), IsVersion(2));
  Run(2s);
  BeginRestore(snapshot, {});
  StartInTurn({"spare0", "spare1", "s0r2", "s0r0", "s0r1"});
  ExpectToGoOn();
}

TEST_F(RestoreEvidence, ASpareThatKnowsOfALowerCountToKeepRetiresNoRestoredVersion) {
  AddNode("spare");
  Run(2s);
  ASSERT_TRUE(Call<KeepVersions>(kKeepVersions, KeepVersions{5}).ok());
  for (int i = 1; i <= 5; ++i) ASSERT_THAT(Publish(Replace(Cat("key", i))), IsVersion(i));
  Run(2s);
  std::map<std::string, FakeNode> snapshot = nodes;
  snapshot.erase("spare");
  const KvRange backup = etcd.Backup();
  ASSERT_TRUE(Call<KeepVersions>(kKeepVersions, KeepVersions{4}).ok());
  Run(2s);
  BeginRestore(snapshot, backup);
  StartInTurn({"spare", "s0r0", "s0r1", "s0r2"});
  Run(2 * options.retire_after);
  EXPECT_EQ(Saved().next_number, 1000U);
  EXPECT_THAT(Retained(), ::testing::ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(RestoreEvidence, KnownGapASpareBringsALaterLimitOnACallerIntoARestore) {
  const std::map<std::string, FakeNode> snapshot = SnapshotWithoutTwoSpares();
  const KvRange backup = etcd.Backup();
  ASSERT_TRUE(Call<Empty>(kLimitCaller, LimitCaller{"ranker", 5}).ok());
  Run(2s);
  BeginRestore(snapshot, backup);
  StartInTurn({"spare0", "spare1", "s0r0", "s0r1", "s0r2"});
  ASSERT_EQ(Saved().next_number, 1000U);
  EXPECT_TRUE(Saved().caller_limits.contains("ranker"));
}

TEST_F(RestoreEvidence, BlankNodesFoundNoClusterWhileTheirSeedIsRefused) {
  SnapshotWithoutTwoSpares();
  BeginRestore({}, {});
  StartInTurn({"spare0"});
  for (const char* name : {"s0r0", "s0r1", "s0r2"}) {
    Wipe(name);
  }
  Run(10s);
  ExpectWarning("spare0 may have been left out");
  EXPECT_FALSE(GoOnAt(1000).ok());
  EXPECT_FALSE(Publish(Replace("two")).ok());
  EXPECT_TRUE(Saved().stamp.cluster.empty());
}

TEST_F(RestoreEvidence, SparesAreNotRefusedForWitnessingTheRestoreItself) {
  const std::map<std::string, FakeNode> snapshot = SnapshotWithoutTwoSpares();
  BeginRestore(snapshot, etcd.Backup());
  StartInTurn({"spare0", "spare1", "s0r1", "s0r2"});
  EXPECT_EQ(Saved().next_number, 1000U);
}

TEST_F(RestoreEvidence, ARestoreThatLacksSparesWithLaterVersionsGoesOnOnceTheirLossIsAccepted) {
  const std::map<std::string, FakeNode> snapshot = SnapshotWithoutTwoSpares();
  ASSERT_THAT(Publish(Replace("bad")), IsVersion(2));
  Run(2s);
  BeginRestore(snapshot, {});
  StartInTurn({"spare0", "s0r1", "s0r2", "spare1"});
  ExpectWarning("repeat the command with --accept-loss");
  ASSERT_TRUE(
      Call<Empty>(kRecover, Recover{.accept_loss = {"s0r0", "spare0", "spare1"}, .next_version = 1000}).ok());
  Run(3s);
  EXPECT_THAT(Retained(), ::testing::ElementsAre(1));
  EXPECT_GE(Saved().next_number, 1000U);
}

TEST_F(RestoreEvidence, KnownGapWithAnEmptyEtcdASeatedNodeThatHasNoSnapshotUndoesARestore) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(1s);
  const std::map<std::string, FakeNode> snapshot = nodes;
  ReplaceNodes(3);
  ASSERT_THAT(Publish(Replace("bad")), IsVersion(2));
  BeginRestore(snapshot, {});
  StartInTurn({"new0", "s0r0", "s0r1", "s0r2", "new1", "new2"});
  EXPECT_THAT(Retained(), ::testing::Contains(2));
}

TEST_F(RestoreEvidence, KnownGapARestoreWaitsIfTheOnlyNodeThatKeptItsSeatIsDead) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  const KvRange backup = etcd.Backup();
  ReplaceNodes(2);
  BeginRestore({}, backup);
  StartInTurn({"new0", "new1"});
  ExpectWarning("restore again with an empty etcd");
  EXPECT_LT(Saved().next_number, 1000U);
}

TEST_F(RestoreEvidence, KnownGapALaterRestoreRanksBelowAnEarlierOneIfTheClockWentBack) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(1s);
  const std::map<std::string, FakeNode> snapshot = nodes;
  const auto restore = [&] {
    Restore(snapshot);
    EXPECT_TRUE(GoOnAt(1000).ok());
    Run(3s);
    return MakeView(Saved());
  };
  unix_s = 1'800'000'000;
  const GetViewRequest reader = GetViewRequest::Knowing(restore());
  unix_s -= 3600;
  EXPECT_FALSE(reader.IsOlderThan(restore()));
}

TEST_F(RestoreEvidence, KnownGapANodeOfTheEarlierOneThenPrevailsIfEtcdIsLost) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(1s);
  const std::map<std::string, FakeNode> snapshot = nodes;
  unix_s = 1'800'000'000;
  Restore(snapshot);
  ASSERT_TRUE(GoOnAt(1000).ok());
  Run(3s);
  ASSERT_THAT(Publish(Replace("bad")), IsVersion(1000));
  const FakeNode left = nodes["s0r0"];
  unix_s -= 3600;
  Restore(snapshot);
  ASSERT_TRUE(GoOnAt(1000).ok());
  Run(3s);
  std::map<std::string, FakeNode> mixed = nodes;
  mixed["s0r0"] = left;
  Restore(mixed);
  EXPECT_EQ(GetStatus().version, 1000U);
}

TEST_F(RestoreEvidence, ALaterRestoreOutranksAnEarlierOneThatNobodyReports) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(1s);
  const std::map<std::string, FakeNode> snapshot = nodes;
  unix_s = 1'800'000'000;
  for (int restore = 0; restore < 8; ++restore) {
    const GetViewRequest reader = GetViewRequest::Knowing(MakeView(Saved()));
    unix_s += 10;
    Restore(snapshot);
    ASSERT_TRUE(GoOnAt(1000).ok());
    ASSERT_TRUE(GoOnAt(1000).ok()) << "the manual has it run twice";
    Run(3s);
    EXPECT_TRUE(reader.IsOlderThan(MakeView(Saved()))) << restore;
  }
}

TEST_F(RestoreEvidence, ARestoreGoesOnAboveAViewThatOnlyNodesHaveBeenShown) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  ASSERT_TRUE(GoOnAt(1000).ok());
  nodes["s0r0"].vitals = {.seen_by_readers = 1'000'003, .seen_in = Saved().stamp.cluster};
  Run(3s);
  EXPECT_GT(MakeView(Saved()).mark(), 1'000'003U);
  EXPECT_TRUE(GoOnAt(1000).ok()) << "the manual has it run twice";
}

// A controller looks for a restore every 400 ms, and nothing holds the leader's answers until then.
TEST_F(RestoreEvidence, KnownGapALeaderThatOutlivesARestoreSendsAnEarlyNodeTheLostCatalog) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(2s);
  const std::map<std::string, FakeNode> snapshot = nodes;
  const KvRange backup = etcd.Backup();
  ASSERT_THAT(Publish(Replace("two")), IsVersion(2));
  Run(2s);
  for (const bool outlives : {true, false}) {
    for (auto& [name, node] : nodes) {
      node = snapshot.at(name);
      node.running = false;
    }
    etcd.Restore(backup);
    if (!outlives) Elect();
    Restart("s0r0");
    Run(300ms);
    EXPECT_EQ(nodes["s0r0"].stored.stamp.published, outlives ? 2U : 1U);
  }
}

}  // namespace
}  // namespace sheaf
