#include <gtest/gtest-spi.h>

#include "control/test_cluster.h"
#include "protocol/control_client.h"

namespace sheaf {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::HasSubstr;

const std::vector<std::string> kSeated = {"s0r0", "s0r1", "s0r2"};
constexpr uint64_t kAboveAnySkip = 9'000'000'000'000;

class Recovery : public ::testing::Test, protected TestCluster {
 protected:
  using TestCluster::Run;

  Recovery() : TestCluster(1) {}

  Status Decide(const Recover& request) { return Call<Empty>(kRecover, request).status(); }

  void EraseEtcd() {
    etcd.Restore({});
    Elect();
    Run(5s);
  }

  void Restore(const std::map<std::string, FakeNode>& snapshot) {
    for (auto& [name, node] : nodes) node.running = false;
    for (const std::string& name : kSeated) {
      nodes[name] = snapshot.at(name);
      Restart(name);
    }
    EraseEtcd();
  }

  void LeaveOnly(const std::string& survivor) {
    for (auto& [name, node] : nodes) node.running = name == survivor;
    Run(5s);
  }
};

TEST_F(Recovery, ARefusedArgumentAcceptsNoLossAndALowNextVersionIsNoError) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  LeaveOnly("s0r2");
  EXPECT_EQ(Decide({.accept_loss = {"s0r0", "s0r1"}, .discard_histories = {"none"}}).code(), Code::kNotFound);
  Run(5s);
  EXPECT_THAT(GetStatus().recovery.awaited, ElementsAre("s0r0", "s0r1"));
  EXPECT_TRUE(Decide({.accept_loss = {"s0r0", "s0r1"}, .next_version = 1000}).ok());
  EXPECT_GT(Saved().next_number, 1'000'002U);
  EXPECT_EQ(Saved().next_number, Saved().skipped_to);
}

TEST_F(Recovery, ALossCanBeAcceptedThoughOnlyADrainedNodeIsLeft) {
  AddNode("spare");
  Run(2s);
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  ASSERT_TRUE(Call<Empty>(kChangeNode, ChangeNode{"s0r0", NodeAction::kDrain}).ok());
  Run(2s);
  LeaveOnly("s0r0");
  EXPECT_EQ(Decide({.accept_loss = GetStatus().recovery.awaited}).message(), "");
  EXPECT_THAT(GetStatus().recovery.witnesses, ElementsAre("s0r0"));
}

TEST_F(Recovery, TwoSidesThatAcceptEachOthersLossTakeDifferentNumbers) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  std::set<uint64_t> millions;
  for (const std::string& side : kSeated) {
    Restart(side);
    LeaveOnly(side);
    if (side != kSeated.front()) EraseEtcd();
    ASSERT_TRUE(Decide({.accept_loss = GetStatus().recovery.awaited}).ok());
    millions.insert(Saved().next_number / kSkippedAtLoss);
    nodes[side].running = false;
    etcd.Restore({});
    Elect();
  }
  EXPECT_EQ(millions.size(), kSeated.size());
}

TEST_F(Recovery, WithoutEtcdASeedThatTheCatalogLacksMustReportOrBeNamed) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  LeaveOnly("s0r2");
  EraseEtcd();
  Recover request{.accept_loss = {"s0r0", "s0r1"}, .seeds = {"s0r0:1", "s0r2:1", "newer:1"}};
  EXPECT_THAT(Call<Empty>(kRecover, request), FailsWith(Code::kConflict, "the seeds newer:1 have not"));
  request.accept_loss.emplace_back("newer:1");
  EXPECT_TRUE(Decide(request).ok());
}

TEST_F(Recovery, SoMustOneThatEtcdLacksSinceItMayBeABackup) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  LeaveOnly("s0r2");
  const Recover request{.accept_loss = {"s0r0", "s0r1"}, .seeds = {"s0r0:1", "s0r2", "newer:1"}};
  EXPECT_THAT(Call<Empty>(kRecover, request), FailsWith(Code::kConflict, "the seeds newer:1 have not"));
}

TEST_F(Recovery, ANewClustersNextVersionOutlastsEtcd) {
  ASSERT_TRUE(Decide({.next_version = 1000}).ok());
  EXPECT_TRUE(CheckKnowsVersions(GetStatus()).ok());
  EraseEtcd();
  EXPECT_THAT(Publish(Replace("one")), IsVersion(1000));
}

TEST_F(Recovery, ALeaderThatHasHeardNoNodeConfirmsNothing) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  LeaveOnly("none");
  EraseEtcd();
  EXPECT_EQ(CheckKnowsVersions(GetStatus()).code(), Code::kUnavailable);
  EXPECT_THAT(Call<Empty>(kRecover, Recover{.next_version = 1000}),
              FailsWith(Code::kConflict, "no catalog yet"));
  EXPECT_THAT(Call<KeepVersions>(kKeepVersions, KeepVersions{5}),
              FailsWith(Code::kConflict, "no catalog yet"));
  EXPECT_THAT(Call<Empty>(kChangeVersion, ChangeVersion{1}), FailsWith(Code::kConflict, "no catalog yet"));
}

TEST_F(Recovery, ASpareOfTheAbandonedHistoryDisplacesNothingAndCanDiscardItsCopies) {
  FakeNode& spare = AddNode("spare");
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(1s);
  const std::map<std::string, FakeNode> snapshot = nodes;
  ASSERT_TRUE(Call<Empty>(kChangeNode, ChangeNode{"s0r0", NodeAction::kDrain}).ok());
  for (const uint64_t next : {10, 20}) {
    ASSERT_TRUE(Decide({.next_version = next}).ok());
    ASSERT_THAT(Publish(Replace(Cat(next))), IsVersion(next));
  }
  const Uid abandoned = Saved().Current()->manifest.identity;

  Restore(snapshot);
  ASSERT_TRUE(Decide({.next_version = kAboveAnySkip}).ok());
  ASSERT_THAT(Publish(Replace("restored")), IsVersion(kAboveAnySkip));
  ASSERT_TRUE(IsNewer(spare.known.stamp, Saved().stamp));
  Restart("spare");
  Run(5s);
  ASSERT_THAT(GetStatus().recovery.other_histories,
              ElementsAre(Field(&OtherHistory::nodes, ElementsAre("spare"))));
  EXPECT_THAT(Publish(Replace("next")), IsVersion(kAboveAnySkip + 1));

  EXPECT_TRUE(spare.copies.contains({abandoned, 0}));
  ASSERT_TRUE(Decide({.discard_histories = {GetStatus().recovery.other_histories[0].id}}).ok());
  Run(5s);
  EXPECT_FALSE(spare.copies.contains({abandoned, 0}));
}

class SpareWithACopysCatalog : public Recovery {
 protected:
  void SetUp() override {
    AddNode("spare");
    ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
    Run(1s);
    original_ = nodes;
    const KvRange own_etcd = etcd.Backup();

    std::map<std::string, FakeNode> copy = original_;
    for (const std::string& name : kSeated) copy[name].description.info.address = name + ":2";
    Restore(copy);
    ASSERT_TRUE(Decide({.next_version = kAboveAnySkip}).ok());
    ASSERT_THAT(Publish(Replace("rehearsal")), IsVersion(kAboveAnySkip));
    const Catalog rehearsed = Saved();

    nodes = original_;
    for (const auto& [name, node] : original_) Restart(name);
    etcd.Restore(own_etcd);
    Elect();
    Run(5s);
    ASSERT_TRUE(IsNewer(rehearsed.stamp, Saved().stamp));
    nodes["spare"].stored = rehearsed;
    Restart("spare");
  }

  void ElectWithWitnessesAway(Duration time) {
    for (const std::string& name : kSeated) nodes[name].running = false;
    Elect();
    Run(time);
    for (const std::string& name : kSeated) Restart(name);
  }

  // The witnesses' catalog is then an ancestor of the copy's. Only the spare runs.
  void LoseEtcdWithNoChangeSinceTheCopy() {
    etcd.Restore({});
    Elect();
    for (const std::string& name : kSeated) {
      nodes[name] = original_.at(name);
      nodes[name].running = false;
    }
    Run(1s);
  }

  void ExpectItToBeAnotherHistory() {
    Run(5s);
    EXPECT_EQ(Saved().Current()->manifest.number, 1);
    EXPECT_THAT(GetStatus().recovery.other_histories,
                ElementsAre(Field(&OtherHistory::nodes, ElementsAre("spare"))));
  }

  std::map<std::string, FakeNode> original_;
};

TEST_F(SpareWithACopysCatalog, DisplacesNoProvenLeader) { ExpectItToBeAnotherHistory(); }

TEST_F(SpareWithACopysCatalog, NorOneThatItReachesFirst) {
  ElectWithWitnessesAway(1s);
  ExpectItToBeAnotherHistory();
}

TEST_F(SpareWithACopysCatalog, NorOneWhoseWitnessesAreLongAway) {
  ElectWithWitnessesAway(1min);
  ExpectItToBeAnotherHistory();
}

TEST_F(SpareWithACopysCatalog, NorOneWhoseWitnessesHaveGoneSinceTheyReported) {
  for (auto& [name, node] : nodes) node.running = false;
  Run(5s);
  Restart("spare");
  Run(5s);
  for (const std::string& name : kSeated) Restart(name);
  ExpectItToBeAnotherHistory();
}

// The same run, if the witnesses had really moved, and etcd is a backup from before that.
TEST_F(SpareWithACopysCatalog, PrevailsOnceTheirLossIsAccepted) {
  for (const std::string& name : kSeated) nodes[name].running = false;
  Elect();
  Run(10s);
  ASSERT_EQ(GetStatus().recovery.awaited, kSeated);
  ASSERT_EQ(Decide({.accept_loss = kSeated}).message(), "");
  EXPECT_EQ(GetStatus().version, kAboveAnySkip);
}

TEST_F(SpareWithACopysCatalog, NorWhileEtcdIsLost) {
  LoseEtcdWithNoChangeSinceTheCopy();
  for (const std::string& name : kSeated) Restart(name);
  ExpectItToBeAnotherHistory();
}

TEST_F(SpareWithACopysCatalog, NorIfTheWitnessesThenReturnOneByOne) {
  LoseEtcdWithNoChangeSinceTheCopy();
  for (const std::string& name : kSeated) {
    Run(10s);
    Restart(name);
  }
  ExpectItToBeAnotherHistory();
}

// Open: journal/bugs/clones-spare-reports-first.md.
TEST_F(SpareWithACopysCatalog, KnownGapTakesNoOtherNodeAlongBeforeAWitnessReturns) {
  LoseEtcdWithNoChangeSinceTheCopy();
  AddNode("other");
  nodes["other"].stored = original_.at("spare").stored;
  Restart("other");
  Run(10s);
  const bool has_own_rows = nodes["other"].known.stamp.published == 1;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_own_rows), "has_own_rows");
}

TEST_F(SpareWithACopysCatalog, WitnessesThatHaveGoneOnAreRefusedAndKeepTheirCatalogWhileEtcdIsLost) {
  etcd.Restore({});
  ElectWithWitnessesAway(1s);
  Run(10s);
  EXPECT_THAT(GetStatus().recovery.other_histories, ElementsAre(Field(&OtherHistory::nodes, kSeated)));
  for (const std::string& name : kSeated) EXPECT_EQ(nodes[name].known.stamp.published, 1);
}

TEST_F(Recovery, AClonesWitnessThatReportsFirstDisplacesNothingWhileEtcdIsLost) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(5s);
  const std::map<std::string, FakeNode> original = nodes;
  std::map<std::string, FakeNode> copy = original;
  for (const std::string& name : kSeated) copy[name].description.info.address = name + ":2";
  Restore(copy);
  ASSERT_TRUE(Decide({.next_version = kAboveAnySkip}).ok());
  ASSERT_THAT(Publish(Replace("rehearsal")), IsVersion(kAboveAnySkip));
  LeaveOnly("none");
  EraseEtcd();

  for (const std::string name : {"s0r0", "s0r1", "s0r2"}) {
    if (name != "s0r0") nodes[name] = original.at(name);
    Restart(name);
    Run(6s);
  }
  for (const std::string name : {"s0r1", "s0r2"}) EXPECT_EQ(nodes[name].known.stamp.published, 1);
}

// Whether the witness that stayed reports first.
class OldMachines : public Recovery, public testing::WithParamInterface<bool> {
 protected:
  // Two witnesses' disks are copied to new machines, which publish version 2 with the third. Then etcd is
  // lost, and the two first machines start beside the third.
  void CopyTwoAndComeBack(bool one_at_a_time) {
    ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
    Run(5s);
    const std::map<std::string, FakeNode> old = nodes;
    const std::vector<std::string> moved = {"s0r0", "s0r1"};
    for (const std::string& name : moved) {
      nodes[name].description.info.address = name + ":2";
      Restart(name);
      if (one_at_a_time) Run(10s);
    }
    Elect();
    Run(10s);
    ASSERT_TRUE(Publish(Replace("two")).ok());
    later_ = GetStatus().version;
    LeaveOnly("none");
    EraseEtcd();

    for (const bool is_turn_of_old : {!GetParam(), GetParam()}) {
      for (const std::string& name : is_turn_of_old ? moved : std::vector<std::string>{"s0r2"}) {
        if (is_turn_of_old) nodes[name] = old.at(name);
        Restart(name);
      }
      Run(5s);
    }
    EXPECT_EQ(nodes["s0r2"].known.stamp.published, later_);
  }

  uint64_t later_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Order, OldMachines, testing::Bool());

TEST_P(OldMachines, DoNotOutvoteAWitnessThatStayedWhileEtcdIsLost) {
  CopyTwoAndComeBack(/*one_at_a_time=*/true);
  EXPECT_EQ(GetStatus().version, later_);
  EXPECT_THAT(GetStatus().recovery.other_histories, testing::IsEmpty());
}

// That is also how a rehearsal begins, which one live witness has joined by mistake.
TEST_P(OldMachines, KeepTheirRowsIfTheCopiesBeganWithAColdStart) {
  CopyTwoAndComeBack(/*one_at_a_time=*/false);
  EXPECT_EQ(GetStatus().version, 1);
  EXPECT_THAT(GetStatus().recovery.other_histories,
              ElementsAre(Field(&OtherHistory::nodes, ElementsAre("s0r2"))));
}

// Open, since they have proof before the spare starts: journal/histories-that-look-alike.md.
TEST_F(Recovery, KnownGapTheOldMachinesOfAllWitnessesDoNotOutvoteASpareWhileEtcdIsLost) {
  AddNode("spare");
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(5s);
  const std::map<std::string, FakeNode> old = nodes;
  for (const std::string& name : kSeated) {
    nodes[name].description.info.address = name + ":2";
    Restart(name);
    Run(10s);
  }
  Elect();
  ASSERT_THAT(Publish(Replace("two")), IsVersion(2));
  Run(5s);
  Restore(old);
  Restart("spare");
  Run(5s);
  const bool is_current = GetStatus().version == 2;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_current), "is_current");
}

TEST_F(Recovery, OldDisksAtNewAddressesDoNotOutvoteAWitness) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(5s);
  const std::map<std::string, FakeNode> old = nodes;
  const KvRange backup = etcd.Backup();
  ASSERT_THAT(Publish(Replace("two")), IsVersion(2));
  LeaveOnly("none");
  etcd.Restore(backup);
  Elect();
  for (const std::string& name : kSeated) {
    if (name != "s0r2") {
      nodes[name] = old.at(name);
      nodes[name].description.info.address = name + ":2";
    }
    Restart(name);
    Run(2s);
  }
  Run(10s);
  EXPECT_EQ(GetStatus().version, 2);
}

class CopyOfASingleDisk : public Recovery, public testing::WithParamInterface<int> {};

// With new machines of its own, most of its witnesses are nobody's copies.
INSTANTIATE_TEST_SUITE_P(NewMachines, CopyOfASingleDisk, testing::Values(0, 2));

TEST_P(CopyOfASingleDisk, DisplacesNoProvenLeaderThroughASpare) {
  AddNode("spare");
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(1s);
  const std::map<std::string, FakeNode> original = nodes;
  const KvRange own_etcd = etcd.Backup();

  LeaveOnly("s0r0");
  nodes["s0r0"].description.info.address = "elsewhere:2";
  Restart("s0r0");
  for (int i = 0; i < GetParam(); ++i) AddNode(Cat("new", i));
  EraseEtcd();
  ASSERT_TRUE(Decide({.accept_loss = {"s0r1", "s0r2"}}).ok());
  Run(GetParam() == 0 ? 0s : 2 * options.replace_after);
  const Catalog rehearsed = Saved();
  Elect();  // The copy's leader holds the heartbeats of nodes that are about to go.

  nodes = original;
  for (const auto& [name, node] : original) Restart(name);
  etcd.Restore(own_etcd);
  Elect();
  Run(5s);
  nodes["spare"].stored = rehearsed;
  Restart("spare");
  Run(5s);
  EXPECT_THAT(GetStatus().recovery.other_histories,
              ElementsAre(Field(&OtherHistory::nodes, ElementsAre("spare"))));
}

TEST_F(Recovery, AnAdministratorsNextVersionStandsInForAWitnessThatWasNotRestored) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(1s);
  const std::map<std::string, FakeNode> snapshot = nodes;
  ASSERT_THAT(Publish(Replace("two")), IsVersion(2));
  nodes["s0r2"].running = false;
  for (const char* name : {"s0r0", "s0r1"}) {
    nodes[name] = snapshot.at(name);
    Restart(name);
  }
  EraseEtcd();
  Run(5s);
  ASSERT_THAT(GetStatus().recovery.awaited, ElementsAre("s0r2"));
  ASSERT_TRUE(Decide({.next_version = kAboveAnySkip}).ok());
  EXPECT_THAT(Publish(Replace("restored")), IsVersion(kAboveAnySkip));
  Restart("s0r2");
  Run(1s);
  EXPECT_THAT(GetStatus().recovery.other_histories, ElementsAre(Field(&OtherHistory::version, 2)));
}

TEST_F(Recovery, ABackupOfEtcdFromAForfeitedHistoryGivesWay) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  nodes["s0r2"].running = false;
  ASSERT_THAT(Publish(Replace("two")), IsVersion(2));
  const KvRange backup = etcd.Backup();
  LeaveOnly("none");
  Restart("s0r2");
  EraseEtcd();
  ASSERT_TRUE(Decide({.accept_loss = {"s0r0", "s0r1"}}).ok());
  const uint64_t next = Saved().next_number;
  etcd.Restore(backup);
  Elect();
  Run(5s);
  EXPECT_EQ(Saved().next_number, next);
}

TEST_F(Recovery, AfterARestoreTheViewOutranksThoseOfTheLostHistory) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  Run(1s);
  const std::map<std::string, FakeNode> snapshot = nodes;
  ASSERT_THAT(Publish(Replace("two")), IsVersion(2));
  const GetViewRequest router = GetViewRequest::Knowing(MakeView(Saved()));
  Restore(snapshot);
  ASSERT_TRUE(Decide({.next_version = 3}).ok());
  Elect();
  Run(1s);
  EXPECT_TRUE(router.IsOlderThan(MakeView(Saved())));
  EXPECT_GT(Saved().stamp.revision.epoch, kSkippedAtLoss);
}

TEST_F(Recovery, ADraftThatHasALowerNumberIsNotPublishedAfterTheNextVersionIsSet) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  const DraftRef draft = *Write(Replace("two"));
  RunUntilProposed(draft);
  ASSERT_TRUE(Decide({.next_version = 100}).ok());
  EXPECT_THAT(Commit(draft), FailsWith(Code::kUnknownOutcome, "restored"));
  EXPECT_THAT(Publish(Replace("two")), IsVersion(100));
}

TEST_F(Recovery, PromotingWhatWasHeldBeforeARestoreLeavesDeltasGuarded) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  BeginDraft held = Replace("held");
  held.hold = true;
  ASSERT_THAT(Publish(held), IsVersion(2));
  ASSERT_TRUE(Decide({.next_version = 100}).ok());
  ASSERT_THAT(Publish({.key = "promote", .kind = DraftKind::kPromotion, .rollback_to = 2}), IsVersion(100));
  EXPECT_THAT(Publish({.key = "delta", .tables = {{.name = "a", .change = ChangeKind::kPatch}}}),
              FailsWith(Code::kConflict, "pass --base"));
}

TEST_F(Recovery, HistoryNamesWhoAcceptedALossOrSetTheNextVersion) {
  const auto ask = [&](const Recover& request) {
    leader().Handle(kRecover, Encode(request), now, [](const Result<Bytes>&) {}, "operator");
  };
  const auto by_operator = [&] { return std::ranges::count(Saved().events, "operator", &Event::who); };
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  ask({.next_version = 1000});
  Run(5s);
  EXPECT_EQ(by_operator(), 1);
  LeaveOnly("s0r2");
  ask({.accept_loss = {"s0r0", "s0r1"}});
  Run(5s);
  EXPECT_EQ(by_operator(), 2);
}

TEST_F(Recovery, AnExportThatBringsBackADroppedTableLeavesItsDeltasGuarded) {
  ASSERT_THAT(Publish(Replace("one", {"a", "b"})), IsVersion(1));
  ASSERT_THAT(Publish({.key = "drop", .tables = {{.name = "a", .change = ChangeKind::kDrop}}, .parts = 0}),
              IsVersion(2));
  BeginDraft backup = Replace("backup");
  backup.is_export = true;
  ASSERT_THAT(Publish(backup), IsVersion(3));
  EXPECT_THAT(Publish({.key = "hourly", .tables = {{.name = "a", .change = ChangeKind::kPatch}}}),
              FailsWith(Code::kConflict, "--base 3"));
}

TEST_F(Recovery, AfterATotalLossSoDoAnyFirstRowsOfATableForAWeek) {
  unix_s = 1'800'000'000;
  ASSERT_TRUE(Decide({.next_version = 1000}).ok());
  for (const std::string table : {"a", "b", "later"}) {
    ASSERT_TRUE(Publish(Replace(table, {table})).ok());
    const BeginDraft delta{.key = table + " delta",
                           .tables = {{.name = table, .change = ChangeKind::kPatch}}};
    EXPECT_EQ(Publish(delta).status().code(), table == "later" ? Code::kOk : Code::kConflict);
    unix_s += int64_t{4} * 24 * 3600;
    ASSERT_TRUE(Publish(Replace(table + " again", {table})).ok());
  }
}

TEST_F(Recovery, AnExportThatTakesATableBackLeavesItsDeltasGuarded) {
  const auto restore = [&](const std::string& key) {
    BeginDraft request = Replace(key);
    request.is_export = true;
    return Publish(request);
  };
  const auto patch = [&](const std::string& key, std::optional<uint64_t> base = {}) {
    return Publish({.key = key, .base = base, .tables = {{.name = "a", .change = ChangeKind::kPatch}}});
  };
  ASSERT_TRUE(Decide({.next_version = 1000}).ok());
  checksum_of_next_table = 7;
  ASSERT_THAT(restore("into a new cluster"), IsVersion(1000));
  EXPECT_THAT(patch("hourly"), FailsWith(Code::kConflict, "--base 1000"));
  EXPECT_THAT(patch("checked", 1000), IsVersion(1001));
  ASSERT_THAT(restore("the served rows"), IsVersion(1002));
  EXPECT_THAT(patch("harmless"), IsVersion(1003));
  checksum_of_next_table = 8;
  ASSERT_THAT(restore("older rows"), IsVersion(1004));
  EXPECT_THAT(patch("later"), FailsWith(Code::kConflict, "--base 1004"));
}

}  // namespace
}  // namespace sheaf
