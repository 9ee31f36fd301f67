#include <gtest/gtest-spi.h>

#include "control/test_cluster.h"
#include "model/caller_messages.h"
#include "protocol/restored_catalog.h"

namespace sheaf {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;

using Disks = std::map<std::string, FakeNode>;
using Names = std::vector<std::string>;

class Restore : public ::testing::Test, protected TestCluster {
 protected:
  using TestCluster::Run;

  Restore() : TestCluster(1) { EXPECT_THAT(Publish(Replace("one")), IsVersion(1)); }

  Disks Snapshot(const Names& names = {"s0r0", "s0r1", "s0r2"}) {
    Run(2s);
    Disks disks;
    for (const std::string& name : names) disks[name] = nodes.at(name);
    return disks;
  }

  void StopAllAndEraseEtcd() {
    for (auto& [name, node] : nodes) node.running = false;
    etcd.Restore({});
    Elect();
  }

  Result<Uid> InitRestore() {
    SHEAF_TRY(Call<Empty>(kInit, Init{.restore = true}));
    return GetStatus().recovery.awaited_founding;
  }

  void PutBack(const Disks& disks, const Uid& founding, RestoreKind kind = RestoreKind::kReplacement) {
    for (const auto& [name, disk] : disks) {
      FakeNode& node = nodes[name] = disk;
      node.running = false;
      ASSERT_TRUE(Refound(node.stored, founding, kind).ok());
      if (node.witness.stored.cluster.empty()) continue;
      ASSERT_TRUE(Refound(node.witnessed, founding, kind).ok());
      node.witness.stored = node.witnessed.stamp;
    }
  }

  void StartInTurn(const Names& names) {
    for (const std::string& name : names) {
      Restart(name);
      Run(1s);
    }
    Run(8s);
  }

  // The manual's steps, but the nodes that were left out keep their disks.
  Uid RestoreFrom(const Disks& disks, const Names& started = {"s0r0", "s0r1", "s0r2"}) {
    StopAllAndEraseEtcd();
    const Uid founding = *InitRestore();
    PutBack(disks, founding);
    StartInTurn(started);
    return founding;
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

  void AddTwoSparesAsWitnesses() {
    AddNode("spare0");
    AddNode("spare1");
    Run(7s);
    ASSERT_EQ(Saved().witnesses.size(), 5U);
  }

  void ExpectRestored(const std::vector<uint64_t>& versions = {1}) {
    EXPECT_EQ(Retained(), versions);
    EXPECT_FALSE(Saved().just_restored);
    const Result<uint64_t> next = Publish(Replace("next"));
    ASSERT_TRUE(next.ok()) << next.status().message();
    EXPECT_GT(*next, kSkippedAtLoss);
  }

  bool IsRefused(const std::string& name) { return nodes[name].last_reply.refusal.code() == kOtherCluster; }
};

TEST_F(Restore, ItMakesAChildWhoseFirstSaveEndsTheDraftsAndGuardsDeltas) {
  const Uid parent = Saved().stamp.cluster;
  const DraftRef draft = *Write(Replace("under way"));
  RunUntilProposed(draft);
  const Uid child = RestoreFrom(Disks(nodes));
  EXPECT_EQ(Saved().stamp.cluster, child);
  EXPECT_THAT(MakeView(Saved()).ancestors, ElementsAre(parent));
  EXPECT_THAT(Commit(draft), FailsWith(Code::kUnknownOutcome, "was restored"));
  EXPECT_THAT(Publish({.key = "delta", .tables = {{.name = "a", .change = ChangeKind::kPatch}}}),
              FailsWith(Code::kConflict, "rows that were lost"));
  ExpectRestored();
}

TEST_F(Restore, AnEmptyNodeHearsWhichClusterIsAwaitedUntilItEnds) {
  const Disks disks = Snapshot();
  const Uid founding = RestoreFrom(disks, {"s0r0"});
  AddNode("empty");
  Run(2s);
  EXPECT_EQ(nodes["empty"].last_reply.awaited_founding, founding);
  StartInTurn({"s0r1", "s0r2"});
  EXPECT_TRUE(nodes["empty"].last_reply.awaited_founding.empty());
}

TEST_F(Restore, TheLeaderShowsReadersNoBlankCatalogMeanwhile) {
  const Disks disks = Snapshot();
  RestoreFrom(disks, {});
  EXPECT_FALSE(Call<GetViewReply>(kGetView, GetViewRequest()).ok());
  StartInTurn({"s0r0", "s0r1", "s0r2"});
  EXPECT_TRUE(Call<GetViewReply>(kGetView, GetViewRequest()).ok());
}

TEST_F(Restore, ItIsRefusedWhileEtcdOrARunningNodeHasACatalog) {
  EXPECT_THAT(InitRestore(), FailsWith(Code::kConflict, "already exists"));
  StopAllAndEraseEtcd();
  StartInTurn({"s0r0"});
  EXPECT_THAT(InitRestore(), FailsWith(Code::kConflict, "already exists"));
}

TEST_F(Restore, ItBeginsOnceThatNodeHasStopped) {
  StopAllAndEraseEtcd();
  StartInTurn({"s0r0"});
  EXPECT_THAT(InitRestore(), FailsWith(Code::kConflict, "on s0r0"));
  nodes["s0r0"].running = false;
  Run(5s);
  EXPECT_TRUE(InitRestore().ok());
}

TEST_F(Restore, ASnapshotThatIsWithdrawnBeforeItEndsLeavesNoTrace) {
  const Disks disks = Snapshot();
  ASSERT_THAT(Publish(Replace("bad")), IsVersion(2));
  const Uid founding = RestoreFrom(Snapshot({"s0r0"}), {"s0r0"});
  PutBack(disks, founding);
  for (const char* name : {"s0r1", "s0r2"}) Restart(name);
  Run(500ms);
  StartInTurn({"s0r0"});
  ExpectRestored();
}

TEST_F(Restore, AnUnrelatedClustersSnapshotIsRefusedThoughItComesFirst) {
  for (int election = 0; election < 5; ++election) {
    Elect();
    Run(1s);
  }
  Disks disks = Snapshot({"s0r0"});
  StopAllAndEraseEtcd();
  for (const char* name : {"s0r0", "s0r1", "s0r2"}) Wipe(name);
  ASSERT_TRUE(Call<Empty>(kInit, Init()).ok());
  const uint64_t newest = *Publish(Replace("one"));
  disks.merge(Snapshot());
  RestoreFrom(disks);
  EXPECT_THAT(nodes["s0r0"].last_reply.refusal.message(), HasSubstr("has a snapshot of cluster"));
  ExpectRestored({newest});
}

// Whether the others are a rehearsal's, and the node that starts first.
class OneOddStamp : public Restore, public ::testing::WithParamInterface<std::tuple<bool, int>> {};

INSTANTIATE_TEST_SUITE_P(Restore, OneOddStamp,
                         ::testing::Combine(::testing::Bool(), ::testing::Values(0, 1)));

TEST_P(OneOddStamp, IsRefusedAndTheOthersGoOn) {
  const auto [is_rehearsal, first] = GetParam();
  const Disks odd = Snapshot({"s0r0"});
  const Disks others = Snapshot({"s0r1", "s0r2"});
  StopAllAndEraseEtcd();
  const Uid founding = *InitRestore();
  PutBack(odd, founding, is_rehearsal ? RestoreKind::kReplacement : RestoreKind::kRehearsal);
  PutBack(others, founding, is_rehearsal ? RestoreKind::kRehearsal : RestoreKind::kReplacement);
  StartInTurn({Cat("s0r", first), Cat("s0r", 1 - first), "s0r2"});
  EXPECT_THAT(nodes["s0r0"].last_reply.refusal.message(), HasSubstr("--rehearsal"));
  EXPECT_EQ(Saved().ancestors.empty(), is_rehearsal);
  ExpectRestored();
}

TEST_F(Restore, NoTwoShareNumbersThoughTheNodesClocksGoBackWithTheirDisks) {
  Disks disks = Snapshot();
  for (auto& [name, disk] : disks) disk.vitals.unix_s = unix_s = 1'800'000'000;
  for (uint64_t restore = 0, highest = 0; restore < 5; ++restore) {
    unix_s += 60;
    RestoreFrom(disks);
    EXPECT_GT(Saved().next_number, std::exchange(highest, Saved().next_number + 10'000));
  }
  unix_s *= 2;
  RestoreFrom(disks);
  EXPECT_LT(Saved().next_number, 1'800'010'000'000U) << "the leader's clock may be the wrong one";
}

TEST_F(Restore, AWrongStampCanBeReplacedAndARehearsalsHasNoAncestors) {
  Catalog catalog = Saved();
  for (const Uid& founding : {Uid{7, 7}, Uid{8, 8}, Uid{7, 7}}) ASSERT_TRUE(Refound(catalog, founding).ok());
  EXPECT_THAT(catalog.ancestors, ElementsAre(Saved().stamp.cluster));
  ASSERT_TRUE(Refound(catalog, {7, 7}, RestoreKind::kRehearsal).ok());
  EXPECT_THAT(catalog.ancestors, ElementsAre());
  EXPECT_EQ(Refound(catalog, {7, 7}).code(), Code::kConflict);
}

TEST_F(Restore, ItsFoundingOutlastsARepeatAnElectionAndAPlainInit) {
  StopAllAndEraseEtcd();
  const Uid founding = *InitRestore();
  Elect();
  EXPECT_EQ(leader().founding(), founding);
  StartInTurn({"s0r0", "s0r1", "s0r2"});
  EXPECT_TRUE(IsRefused("s0r0"));
  EXPECT_EQ(*InitRestore(), founding);
  for (const char* name : {"s0r0", "s0r1", "s0r2"}) Wipe(name);
  Run(5s);
  EXPECT_THAT(Call<Empty>(kInit, Init()), FailsWith(Code::kConflict, founding.ToString()));
  EXPECT_THAT(Publish(Replace("two")), FailsWith(Code::kUnavailable, founding.ToString()));
  EXPECT_TRUE(Saved().stamp.cluster.empty());
}

TEST_F(Restore, ItEndsOnlyOnceThoughEtcdIsLostBeforeAndAfter) {
  RestoreFrom(Snapshot(), {});
  StopAllAndEraseEtcd();
  StartInTurn({"s0r0", "s0r1", "s0r2"});
  EXPECT_EQ(Saved().resumed_at, Saved().next_number);
  const DraftRef draft = *Write(Replace("two"));
  etcd.Restore({});
  Elect();
  Run(8s);
  EXPECT_NE(Saved().FindDraft(draft.id), nullptr);
}

TEST_F(Restore, ASpareThatWasLeftOutBringsNoLaterVersionEvenIfItParksACopy) {
  const Disks disks = Snapshot();
  AddNode("spare");
  nodes["s0r0"].running = false;
  Run(5s);
  ASSERT_THAT(Publish(Replace("bad")), IsVersion(2));
  Run(2s);
  ASSERT_TRUE(Holds("spare", 2, 0));
  RestoreFrom(disks, {"spare", "s0r0", "s0r1", "s0r2"});
  EXPECT_THAT(GetStatus().warnings, ::testing::Contains(HasSubstr("spare has the disk of cluster")));
  ExpectRestored();
}

TEST_F(Restore, NorALaterDropLimitOrCountToKeep) {
  AddNode("spare");
  ASSERT_TRUE(Call<KeepVersions>(kKeepVersions, KeepVersions{5}).ok());
  for (int i = 2; i <= 5; ++i) ASSERT_THAT(Publish(Replace(Cat("key", i))), IsVersion(i));
  BeginDraft named = Replace("named");
  named.model = "ctr";
  ASSERT_THAT(Publish(named), IsVersion(6));
  const Disks disks = Snapshot();
  ASSERT_TRUE(Call<Empty>(kLimitCaller, LimitCaller{"ranker", 5}).ok());
  Disks later{{"limit", Snapshot({"spare"}).at("spare")}};
  ASSERT_TRUE(Call<KeepVersions>(kKeepVersions, KeepVersions{4}).ok());
  later["count"] = Snapshot({"spare"}).at("spare");
  ASSERT_TRUE(Call<Empty>(kDropModel, DropModel{.model = "ctr", .force = true}).ok());
  later["drop"] = Snapshot({"spare"}).at("spare");
  for (const auto& [change, spare] : later) {
    SCOPED_TRACE(change);
    nodes["spare"] = spare;
    RestoreFrom(disks, {"spare", "s0r0", "s0r1", "s0r2"});
    Run(2 * options.retire_after);
    EXPECT_TRUE(Saved().caller_limits.empty());
    ExpectRestored({1, 2, 3, 4, 5, 6});
  }
}

TEST_F(Restore, NorWitnessesWhoseDisksTheRestoreHasOverwritten) {
  AddNode("spare");
  const Disks disks = Snapshot();
  for (const char* name : {"s0r0", "s0r1"}) {
    Wipe(name);
    Run(10s);
  }
  RestoreFrom(disks, {"spare", "s0r0", "s0r1", "s0r2"});
  ExpectRestored();
}

TEST_F(Restore, NodesThatHaveTakenEverySeatSinceDoNotUndoIt) {
  const Disks disks = Snapshot();
  ReplaceNodes(3);
  ASSERT_THAT(Publish(Replace("bad")), IsVersion(2));
  RestoreFrom(disks, {"new0", "new1", "new2", "s0r0", "s0r1", "s0r2"});
  EXPECT_THAT(Saved().replicas[0], UnorderedElementsAre("s0r0", "s0r1", "s0r2"));
  EXPECT_TRUE(Holds("s0r0", 1, 0));
  ExpectRestored();
}

TEST_F(Restore, NorDoTheyIfEtcdIsLostLater) {
  const Disks disks = Snapshot();
  ReplaceNodes(3);
  const Uid child = RestoreFrom(disks);
  for (const bool has_met_heir : {false, true}) {
    StopAllAndEraseEtcd();
    for (const char* name : {"new0", "new1", "new2"}) {
      Restart(name);
      nodes[name].has_met_heir = has_met_heir;
    }
    Run(has_met_heir ? 1min : 2s);
    StartInTurn({"s0r0", "s0r1", "s0r2"});
    EXPECT_EQ(Saved().stamp.cluster, child);
    EXPECT_TRUE(IsRefused("new0"));
  }
}

TEST_F(Restore, ItsLeaderNamesItsAncestors) {
  const Uid parent = Saved().stamp.cluster;
  RestoreFrom(Snapshot());
  EXPECT_THAT(leader().ancestors(), ElementsAre(parent));
}

TEST_F(Restore, ItHearsRestoredNodesHoweverManySeatsHaveChangedHands) {
  ReplaceNodes(3);
  ASSERT_THAT(Publish(Replace("two")), IsVersion(2));
  RestoreFrom(Snapshot({"new0", "new1", "new2"}), {"s0r0", "new0", "new1", "new2"});
  ExpectRestored({1, 2});
}

TEST_F(Restore, ItGoesOnWithoutADeadWitnessOnceAnAdministratorSaysSo) {
  ReplaceNodes(2);
  const Disks disks = Snapshot({"new0", "new1"});
  for (const Recover& decision : {Recover{.accept_loss = {"s0r2"}}, Recover{.next_version = 1000}}) {
    RestoreFrom(disks, {"new0", "new1"});
    EXPECT_THAT(GetStatus().recovery.awaited, ElementsAre("s0r2"));
    ASSERT_EQ(Call<Empty>(kRecover, decision).status().message(), "");
    ExpectRestored();
  }
}

TEST_F(Restore, WitnessesThatWereLeftOutJoinItOnceTheyAreWiped) {
  AddTwoSparesAsWitnesses();
  const Uid child = RestoreFrom(Snapshot());
  EXPECT_THAT(GetStatus().recovery.awaited, ElementsAre("spare0", "spare1"));
  for (const char* name : {"spare0", "spare1"}) Wipe(name);
  Run(5s);
  EXPECT_EQ(nodes["spare0"].stored.stamp.cluster, child);
  ExpectRestored();
}

TEST_F(Restore, WithAMinorityOfTheWitnessesItGoesOnOnceTheLossIsAccepted) {
  AddTwoSparesAsWitnesses();
  const Disks disks = Snapshot({"s0r1", "s0r2"});
  ASSERT_THAT(Publish(Replace("bad")), IsVersion(2));
  RestoreFrom(disks, {"spare0", "s0r1", "s0r2", "spare1"});
  EXPECT_FALSE(Publish(Replace("early")).ok());
  ASSERT_TRUE(Call<Empty>(kRecover, Recover{.accept_loss = {"s0r0", "spare0", "spare1"}}).ok());
  ExpectRestored();
}

TEST_F(Restore, ALaterSnapshotCountsOnlyIfItsNodeStartsBeforeTheFirstSave) {
  AddNode("spare");
  Disks disks = Snapshot();
  for (int election = 0; election < 5; ++election) {
    Elect();
    Run(3s);
  }
  ASSERT_THAT(Publish(Replace("two")), IsVersion(2));
  disks.merge(Snapshot({"spare"}));
  RestoreFrom(disks, {"spare", "s0r0", "s0r1", "s0r2"});
  EXPECT_THAT(Retained(), ElementsAre(1, 2));

  RestoreFrom(disks);
  const uint64_t confirmed = *Publish(Replace("confirmed"));
  StartInTurn({"spare"});
  EXPECT_THAT(Retained(), ElementsAre(1, confirmed));
  const std::vector<OtherHistory> others = GetStatus().recovery.other_histories;
  ASSERT_EQ(others.size(), 1U);
  ASSERT_TRUE(Call<Empty>(kRecover, Recover{.discard_histories = {others[0].id}}).ok());
  Run(3s);
  EXPECT_EQ(nodes["spare"].stored.stamp.published, confirmed);
}

TEST_F(Restore, OneThatHasNoLaterVersionJoinsWheneverItStarts) {
  AddNode("spare");
  Disks disks = Snapshot();
  ASSERT_TRUE(Call<KeepVersions>(kKeepVersions, KeepVersions{5}).ok());
  disks.merge(Snapshot({"spare"}));
  RestoreFrom(disks);
  StartInTurn({"spare"});
  EXPECT_EQ(nodes["spare"].known.stamp, Saved().stamp);
}

TEST_F(Restore, NorDoesThatSnapshotPrevailWhenEtcdIsLostLater) {
  AddNode("spare");
  Disks disks = Snapshot();
  for (int election = 0; election < 10; ++election) {
    Elect();
    Run(3s);
  }
  ASSERT_THAT(Publish(Replace("bad")), IsVersion(2));
  disks.merge(Snapshot({"spare"}));
  for (const Names& order :
       {Names{"spare", "s0r0", "s0r1", "s0r2"}, Names{"s0r0", "s0r1", "spare", "s0r2"}}) {
    RestoreFrom(disks);
    const uint64_t confirmed = *Publish(Replace("confirmed"));
    StopAllAndEraseEtcd();
    StartInTurn(order);
    EXPECT_EQ(GetStatus().version, confirmed);
    ASSERT_THAT(GetStatus().recovery.awaited, ElementsAre());
    ExpectRestored({1, confirmed});
  }
}

TEST_F(Restore, ALeaderThatOutlivesItSendsAnEarlyNodeNothing) {
  const Disks disks = Snapshot();
  ASSERT_THAT(Publish(Replace("two")), IsVersion(2));
  PutBack(disks, {7, 7});
  etcd.Restore({});
  Restart("s0r0");
  Run(300ms);
  EXPECT_TRUE(IsRefused("s0r0"));
  EXPECT_EQ(nodes["s0r0"].stored.stamp.published, 1U);
}

TEST_F(Restore, ANodeOfAnEarlierRestoreDoesNotPrevailThoughTheClockWentBackAndEtcdIsLost) {
  Disks disks = Snapshot();
  const auto restore_at = [&](int64_t clock) {
    for (auto& [name, disk] : disks) disk.vitals.unix_s = unix_s = clock;
    return RestoreFrom(disks);
  };
  restore_at(1'800'000'000);
  const uint64_t bad = *Publish(Replace("bad"));
  const FakeNode left = Snapshot().at("s0r0");
  const Uid later = restore_at(1'800'000'000 - 3600);
  ASSERT_LT(Saved().next_number, bad);
  nodes["s0r0"] = left;
  StopAllAndEraseEtcd();
  StartInTurn({"s0r0", "s0r1", "s0r2"});
  EXPECT_EQ(Saved().stamp.cluster, later);
  EXPECT_TRUE(IsRefused("s0r0"));
  ExpectRestored();
}

TEST_F(Restore, AChildsSnapshotsCanBeRestoredInTurnAlsoBesideItsParents) {
  const Uid original = Saved().stamp.cluster;
  Disks disks = Snapshot();
  const Uid child = RestoreFrom(disks);
  const uint64_t second = *Publish(Replace("two"));
  disks["s0r2"] = Snapshot().at("s0r2");
  ASSERT_TRUE(Publish(Replace("bad")).ok());
  RestoreFrom(disks);
  EXPECT_THAT(nodes["s0r0"].stored.ancestors, ElementsAre(original, child));
  ExpectRestored({1, second});
}

TEST_F(Restore, ACommitThatWasSealingInTheSnapshotsIsNotPublished) {
  const DraftRef draft = *Write(Replace("sealing"));
  for (auto& [name, node] : nodes) node.stalled = true;
  Send(kCommitDraft, CommitDraft{draft, true});
  Disks disks = Snapshot();
  for (auto& [name, disk] : disks) disk.stalled = false;
  RestoreFrom(disks);
  ExpectRestored();
}

class UnstampedRestore : public Restore {
 protected:
  void RestoreUnstamped(const Disks& disks, const Names& started = {"s0r0", "s0r1", "s0r2"}) {
    for (const auto& [name, disk] : disks) nodes[name] = disk;
    StopAllAndEraseEtcd();
    StartInTurn(started);
    ASSERT_TRUE(Call<Empty>(kRecover, Recover{.next_version = uint64_t{1} << 50}).ok());
    Run(3s);
  }
};

TEST_F(UnstampedRestore, ALaterOneOutranksAnEarlierOneThatNobodyReports) {
  const Disks disks = Snapshot();
  unix_s = 1'800'000'000;
  for (int restore = 0; restore < 8; ++restore) {
    const GetViewRequest reader = GetViewRequest::Knowing(MakeView(Saved()));
    unix_s += 10;
    RestoreUnstamped(disks);
    EXPECT_TRUE(reader.IsOlderThan(MakeView(Saved()))) << restore;
  }
}

// The spare was left out of the restore, and has seen more elections than the restored nodes.
class LeftOutSpare : public Restore, public ::testing::WithParamInterface<Names> {
 protected:
  LeftOutSpare() {
    AddNode("spare");
    disks_ = Snapshot();
    for (int election = 0; election < 10; ++election) {
      Elect();
      Run(3s);
    }
  }

  void RestoreTheOthers() {
    for (const auto& [name, disk] : disks_) nodes[name] = disk;
    StopAllAndEraseEtcd();
    StartInTurn({"s0r0", "s0r1", "s0r2"});
  }

  void ExpectRefusedWithEtcdLost() {
    StopAllAndEraseEtcd();
    StartInTurn(GetParam());
    EXPECT_EQ(nodes["spare"].last_reply.refusal.code(), kOtherHistory);
  }

 private:
  Disks disks_;
};

TEST_P(LeftOutSpare, DoesNotOutrankAVersionThatWasConfirmedSince) {
  ASSERT_THAT(Publish(Replace("forfeited")), IsVersion(2));
  Run(2s);
  RestoreTheOthers();
  const uint64_t confirmed = *Publish(Replace("confirmed"));
  ExpectRefusedWithEtcdLost();
  ExpectRestored({1, confirmed});
}

TEST_P(LeftOutSpare, StaysAnotherHistoryHoweverManyElectionsFollow) {
  ASSERT_THAT(Publish(Replace("forfeited")), IsVersion(2));
  Run(2s);
  RestoreTheOthers();
  const CatalogStamp ancestor = Saved().stamp;
  for (size_t election = 0; election < 2 * Lineage::kMostLeaders; ++election) {
    Elect();
    Run(1s);
  }
  StartInTurn({"spare"});
  EXPECT_EQ(nodes["spare"].last_reply.refusal.code(), kOtherHistory);
  EXPECT_TRUE(Saved().Follows(ancestor));
}

TEST_P(LeftOutSpare, DoesNotHoldUpAClusterThatHasPublishedAsMuch) {
  RestoreTheOthers();
  ExpectRefusedWithEtcdLost();
  ExpectRestored();
}

INSTANTIATE_TEST_SUITE_P(InAnyOrder, LeftOutSpare,
                         ::testing::Values(Names{"spare", "s0r0", "s0r1", "s0r2"},
                                           Names{"s0r0", "spare", "s0r1", "s0r2"},
                                           Names{"s0r0", "s0r1", "spare", "s0r2"},
                                           Names{"s0r0", "s0r1", "s0r2", "spare"}));

// It looks as if the others had only missed a publish.
TEST_F(UnstampedRestore, KnownGapANodeThatWasLeftOutBringsItsLaterCatalog) {
  const Disks disks = Snapshot();
  ReplaceNodes(3);
  ASSERT_THAT(Publish(Replace("later")), IsVersion(2));
  RestoreUnstamped(disks, {"new0", "s0r0", "s0r1", "s0r2", "new1", "new2"});
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(Retained(), ElementsAre(1)), "{ 1, 2 }");
}

}  // namespace
}  // namespace sheaf
