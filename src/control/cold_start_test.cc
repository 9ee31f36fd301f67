// Elections at which most witnesses have restarted, and so may have gone back in time.
#include <gtest/gtest-spi.h>

#include "control/test_cluster.h"

namespace sheaf {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class ColdStart : public ::testing::Test, protected TestCluster {
 protected:
  using TestCluster::Run;

  struct Moment {
    std::map<std::string, FakeNode> nodes;
    KvRange etcd;
  };

  static constexpr int64_t kNoonS = 1'800'000'000;

  ColdStart() : TestCluster(1) {
    SetClocks(kNoonS);
    EXPECT_THAT(Publish(Replace("one")), IsVersion(1));
    Run(2s);
  }

  void SetClocks(int64_t seconds) {
    clock_s_ = seconds;
    for (auto& [name, node] : nodes) node.vitals.unix_s = seconds;
  }

  // A report's age counts too.
  ::testing::Matcher<uint64_t> IsByClock() const {
    const uint64_t ms = clock_s_ * 1000;
    return ::testing::AllOf(::testing::Ge(ms), ::testing::Le(ms + (kHeartbeatHold / 1ms)));
  }

  Moment Snapshot() { return {nodes, etcd.Backup()}; }

  // A minute later, every process starts anew on these disks, but for one that is `dead`.
  void StartFrom(const Moment& moment, const std::string& dead = "") {
    for (auto& [name, node] : nodes) node.running = false;
    etcd.Restore(moment.etcd);
    Elect();
    for (const auto& [name, node] : moment.nodes) {
      if (name == dead) continue;
      nodes[name] = node;
      Restart(name);
    }
    SetClocks(clock_s_ + 60);
    Run(5s);
  }

  void LoseVersion2() {
    const Moment moment = Snapshot();
    ASSERT_THAT(Publish(Replace("lost")), IsVersion(2));
    StartFrom(moment);
  }

  Result<uint64_t> Patch(const std::string& key, std::optional<uint64_t> base = std::nullopt) {
    return Publish({.key = key, .base = base, .tables = {{.name = "a", .change = ChangeKind::kPatch}}});
  }

  void ClaimToHaveSeen(uint64_t number) {
    nodes["s0r0"].vitals.seen_by_readers = number;
    nodes["s0r0"].vitals.seen_in = Saved().stamp.cluster;
    Run(2s);
  }

  Status Decide(const Recover& request) { return Call<Empty>(kRecover, request).status(); }

  static auto NeedsBase() { return FailsWith(Code::kConflict, "rows that were lost"); }

 private:
  int64_t clock_s_ = 0;
};

TEST_F(ColdStart, APlainOneMovesTheNumberToTheClockAndAbortsNoDraftAndNeedsNoBase) {
  const DraftRef open = *Write(Replace("open", {"b"}));
  const DraftRef proposed = *Write(Replace("proposed", {"c"}));
  RunUntilProposed(proposed);
  StartFrom(Snapshot());
  ClaimToHaveSeen(2);
  EXPECT_THAT(Commit(proposed), IsVersion(2));
  const uint64_t next = *Commit(open);
  EXPECT_THAT(next, IsByClock());
  EXPECT_THAT(Patch("delta"), IsVersion(next + 1));
  EXPECT_EQ(std::ranges::count(Saved().events, "cold-start", &Event::action), 1);
}

// Otherwise a copy's would pass for the original's.
TEST_F(ColdStart, ItsFirstSaveHasTheWitnessesWhereTheyAre) {
  const Ballot before = Saved().stamp.ballot();
  nodes["s0r0"].description.info.address = "elsewhere:1";
  for (const auto& [name, node] : nodes) Restart(name);
  Elect();
  RunUntil([&] { return Saved().stamp.ballot() != before; });
  EXPECT_EQ(Saved().members.at("s0r0").node.info.address, "elsewhere:1");
}

TEST_F(ColdStart, TwoFromTheSameDisksGiveTheirViewsDifferentRevisions) {
  const Moment moment = Snapshot();
  StartFrom(moment);
  const Revision lost = Saved().stamp.revision;
  StartFrom(moment);
  EXPECT_GT(Saved().stamp.revision, lost);
}

TEST_F(ColdStart, ARollingRestartADeadWitnessAndALostEtcdMoveNoNumber) {
  for (const auto& [name, node] : nodes) {
    Restart(name);
    Elect();
    Run(2s);
  }
  etcd.Restore({});
  Elect();
  Run(2s);
  nodes["s0r1"].running = false;
  Elect();
  EXPECT_THAT(Publish(Replace("two")), IsVersion(2));
}

TEST_F(ColdStart, NorDoesARestartedWitnessThatIsQuickerToPromise) {
  Restart("s0r0");
  nodes["s0r1"].syncs_witness = false;
  Elect();
  Run(1s);
  nodes["s0r1"].syncs_witness = true;
  EXPECT_THAT(Publish(Replace("two")), IsVersion(2));
}

TEST_F(ColdStart, ANodeWhoseReleaseLacksTheFieldCountsAsCaughtUp) {
  EXPECT_FALSE(Decode<Heartbeat>(Encode(Empty()))->catching_up);
}

// Nothing tells this run or the next from a power cut.
TEST_F(ColdStart, KnownGapClocksThatRepeatTheVeryMillisecondRepeatTheNumber) {
  const Moment moment = Snapshot();
  StartFrom(moment);
  const uint64_t lost = *Publish(Replace("lost"));
  SetClocks(kNoonS);
  StartFrom(moment);
  const uint64_t other = *Publish(Replace("other"));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(other, lost), "lost");
}

TEST_F(ColdStart, KnownGapADeltaNeedsNoBaseIfEtcdWentBackWithTheDisks) {
  LoseVersion2();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(Patch("delta"), NeedsBase()), ", ok");
}

TEST(ColdStartBeforeAnyVersion, MovesTheNumberUnlessItIs1) {
  for (const uint64_t first : {1, 1000}) {
    TestCluster cluster(1);
    ASSERT_TRUE(cluster.Call<Empty>(kRecover, Recover{.next_version = first}).ok());
    cluster.Run(2s);
    for (const auto& [name, node] : cluster.nodes) cluster.Restart(name);
    cluster.Elect();
    EXPECT_EQ(*cluster.Publish(TestCluster::Replace("one")) == first, first == 1);
  }
}

TEST_F(ColdStart, WithoutEtcdItCountsAsARestore) {
  const Moment moment = Snapshot();
  ASSERT_THAT(Patch("lost"), IsVersion(2));
  StartFrom({moment.nodes, KvRange()});
  EXPECT_THAT(Patch("delta"), NeedsBase());
  EXPECT_TRUE(Patch("delta", 1).ok());
}

TEST_F(ColdStart, SoItDoesIfEtcdHasASaveThatMostWitnessesLack) {
  const Moment moment = Snapshot();
  ASSERT_TRUE(Call<KeepVersions>(kKeepVersions, KeepVersions{5}).ok());
  StartFrom({moment.nodes, etcd.Backup()});
  EXPECT_THAT(Patch("delta"), NeedsBase());
}

TEST_F(ColdStart, MachinesThatResumeFromSnapshotsOfTheirMemoryGiveNoNumberAgain) {
  const Moment moment = Snapshot();
  ASSERT_THAT(Publish(Replace("lost")), IsVersion(2));
  etcd.Restore(moment.etcd);
  Elect();
  for (auto& [name, node] : nodes) {
    node = moment.nodes.at(name);
    node.waiting = false;
    node.leapt_unix_s = kNoonS + 600;
  }
  SetClocks(kNoonS + 600);
  const uint64_t next = *Publish(Replace("other"));
  EXPECT_THAT(next, IsByClock());
  EXPECT_THAT(Publish(Replace("next")), IsVersion(next + 1));
}

TEST(ColdStartBeforeAnyVersion, MovesEvenThatOneIfEtcdIsLostToo) {
  TestCluster cluster(1);
  ASSERT_TRUE(cluster.Call<KeepVersions>(kKeepVersions, KeepVersions{5}).ok());
  cluster.Run(2s);
  for (const auto& [name, node] : cluster.nodes) cluster.Restart(name);
  cluster.etcd.Restore({});
  cluster.Elect();
  EXPECT_GT(*cluster.Publish(TestCluster::Replace("one")), 1U);
}

TEST(ColdStartBeforeAnyVersion, MovesEvenThatOneIfAReaderHasHadAVersionOfThisCluster) {
  for (const bool is_ours : {false, true}) {
    TestCluster cluster(1);
    ASSERT_TRUE(cluster.Call<KeepVersions>(kKeepVersions, KeepVersions{5}).ok());
    cluster.nodes["s0r0"].vitals = {.seen_by_readers = 3,
                                    .seen_in = is_ours ? cluster.Saved().stamp.cluster : Uid{7, 7},
                                    .named_by_readers = 1};
    cluster.Run(2s);
    const uint64_t first = *cluster.Publish(TestCluster::Replace("one"));
    EXPECT_TRUE(is_ours ? first > kSkippedAtLoss : first == 1) << first;
  }
}

TEST_F(ColdStart, NoRestoreGivesANumberAgainThoughNoReaderSpeaks) {
  const Moment moment = Snapshot();
  uint64_t highest = *Publish(Replace("lost"));
  for (const bool has_etcd : {true, false, true}) {
    StartFrom({moment.nodes, has_etcd ? moment.etcd : KvRange()});
    const uint64_t number = *Publish(Replace("other"));
    EXPECT_GT(number, std::exchange(highest, number));
  }
}

TEST_F(ColdStart, ACommitInTheSnapshotsTakesANewNumber) {
  const DraftRef sealing = *Write(Replace("sealing"));
  for (auto& [name, node] : nodes) node.stalled = true;
  Send(kCommitDraft, CommitDraft{sealing, true});
  Run(1s);
  for (auto& [name, node] : nodes) node.stalled = false;
  const Moment moment = Snapshot();
  ASSERT_TRUE(CallOnce(kCancelDraft, CancelDraft{sealing}).ok());
  ASSERT_THAT(Publish(Replace("lost")), IsVersion(2));
  StartFrom(moment);
  EXPECT_THAT(Retained(), ElementsAre(1, IsByClock()));
}

TEST_F(ColdStart, TheNumberHasMovedBeforeAnyWitnessHasCaughtUp) {
  for (const auto& [name, node] : nodes) Restart(name);
  Elect();
  RunUntil(
      [&] { return !std::ranges::all_of(nodes, [](const auto& node) { return node.second.catching_up; }); });
  EXPECT_THAT(Saved().next_number, IsByClock());
}

TEST_F(ColdStart, EtcdAndADiskOfTheSameMomentAwaitTheWitnessThatKnowsBetter) {
  nodes["s0r2"].running = false;
  Run(2s);
  const Moment moment = Snapshot();
  ASSERT_THAT(Publish(Replace("two")), IsVersion(2));
  nodes["s0r1"].running = false;
  etcd.Restore(moment.etcd);
  Elect();
  nodes["s0r0"] = moment.nodes.at("s0r0");
  Restart("s0r0");
  // It was only paused, so it counts as caught up.
  nodes["s0r2"].running = true;
  nodes["s0r2"].waiting = false;
  Run(1min);
  EXPECT_THAT(GetStatus().recovery.awaited, ElementsAre("s0r1"));
  EXPECT_FALSE(Publish(Replace("other", {"b"})).ok());

  Restart("s0r1");
  Run(5s);
  EXPECT_EQ(GetStatus().version, 2U);
  EXPECT_THAT(GetStatus().recovery.other_histories, IsEmpty());
  EXPECT_THAT(*Publish(Replace("other", {"b"})), IsByClock());
}

TEST_F(ColdStart, ABackupOfEtcdGivesNoProofToNodesWhoseLossWasAccepted) {
  const Moment moment = Snapshot();
  nodes["s0r1"].running = nodes["s0r2"].running = false;
  Run(5s);
  ASSERT_TRUE(Decide({.accept_loss = {"s0r1", "s0r2"}}).ok());
  StartFrom(moment, "s0r0");
  Run(1min);
  EXPECT_THAT(Publish(Replace("two")), FailsWith(Code::kUnavailable, "s0r0"));
}

TEST_F(ColdStart, AWitnessThatStaysDeadIsAwaitedUntilItsLossIsAccepted) {
  StartFrom(Snapshot(), "s0r2");
  Run(1min);
  ASSERT_THAT(GetStatus().recovery.awaited, ElementsAre("s0r2"));
  ASSERT_TRUE(Decide({.accept_loss = {"s0r2"}}).ok());
  EXPECT_THAT(*Publish(Replace("two")), IsByClock());
}

TEST_F(ColdStart, TwoLossesThatAreAcceptedOnOneBackupOfEtcdTakeDifferentNumbers) {
  const Moment moment = Snapshot();
  uint64_t highest = 1;
  for (const auto& [survivor, other] : {std::pair("s0r0", "s0r1"), std::pair("s0r1", "s0r0")}) {
    StartFrom({{{survivor, moment.nodes.at(survivor)}}, moment.etcd});
    for (const char* spare : {"a", "b"}) AddNode(Cat(survivor, spare));
    Run(5s);
    ASSERT_TRUE(Decide({.accept_loss = {other, "s0r2"}}).ok());
    Run(2 * options.replace_after);
    const uint64_t number = *Publish(Replace(survivor));
    EXPECT_GT(number, std::exchange(highest, number));
  }
}

TEST_F(ColdStart, ALowerNextVersionSucceedsAndStandsInForAnAbsentWitness) {
  const Moment moment = Snapshot();
  for (const char* dead : {"", "s0r2"}) {
    StartFrom(moment, dead);
    for (int run = 0; run < 2; ++run) {
      EXPECT_EQ(Decide({.next_version = 1000}).message(), "") << dead;
      Run(2s);
      Elect();
    }
    EXPECT_THAT(Patch("delta"), NeedsBase());
    EXPECT_GE(*Patch("delta", 1), uint64_t{kNoonS} * 1000);
  }
}

TEST_F(ColdStart, OneWrongClockDoesNotCount) {
  for (const int64_t wrong_s : {int64_t{1}, 4 * kNoonS, INT64_MAX}) {
    SetClocks(static_cast<int64_t>(std::max<uint64_t>(Saved().next_number / 1000, kNoonS)) + 60);
    unix_s = 3 * kNoonS;
    nodes["s0r1"].vitals.unix_s = wrong_s;
    for (const auto& [name, node] : nodes) Restart(name);
    Elect();
    Run(2s);
    EXPECT_THAT(Saved().next_number, IsByClock()) << wrong_s;
  }
}

TEST_F(ColdStart, ClocksThatAreBehindOrAbsurdGiveADrawnNumber) {
  StartFrom(Snapshot());
  const uint64_t first = Saved().next_number;
  const Moment moment = Snapshot();
  std::set<uint64_t> millions = {first / kSkippedAtLoss};
  for (const int64_t wrong_s : {kNoonS - 3600, kNoonS - 3600, 100'000 * kNoonS, 100'000 * kNoonS}) {
    SetClocks(wrong_s);
    StartFrom(moment);
    EXPECT_TRUE(millions.insert(Saved().next_number / kSkippedAtLoss).second);
    EXPECT_GT(Saved().next_number, first);
    EXPECT_LT(Saved().next_number, 2 * first);
  }
}

// Open: journal/bugs/numbers-ahead-of-clock-strand-readers.md.
TEST_F(ColdStart, KnownGapALeadOfSecondsOverTheClockLeavesALaterRestoreAboveTheLostNumbers) {
  ASSERT_TRUE(Decide({.next_version = (kNoonS + 90) * 1000}).ok());
  Run(2s);
  const Moment moment = Snapshot();
  StartFrom(moment);
  const uint64_t lost = *Publish(Replace("lost"));
  StartFrom(moment);
  const uint64_t next = *Publish(Replace("next"));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(next, lost), "lost");
}

TEST_F(ColdStart, AReaderOfALostVersionMakesADeltaNeedItsBase) {
  LoseVersion2();
  ClaimToHaveSeen(2);
  EXPECT_THAT(Patch("delta"), NeedsBase());
  EXPECT_THAT(*Patch("delta", 1), IsByClock());
  EXPECT_TRUE(Patch("next").ok());
}

TEST_F(ColdStart, SoDoesOneWhoseVersionIsAheadOfAClockThatWentBack) {
  LoseVersion2();
  ClaimToHaveSeen(Saved().next_number + 5'000'000);
  EXPECT_THAT(Patch("delta"), NeedsBase());
}

TEST_F(ColdStart, SoDoesAGrpcCallersFloorWhateverAnotherNames) {
  LoseVersion2();
  nodes["s0r0"].vitals.named_by_readers = 2;
  nodes["s0r1"].vitals.named_by_readers = UINT64_MAX;
  Run(2s);
  EXPECT_THAT(Patch("delta"), NeedsBase());
  EXPECT_THAT(*Publish(Replace("whole")), IsByClock());
}

TEST_F(ColdStart, SoDoesANodeOfTheLostHistoryEvenOnceThatIsDiscarded) {
  const Moment moment = Snapshot();
  AddNode("spare");
  ASSERT_THAT(Publish(Replace("lost")), IsVersion(2));
  Run(2s);
  StartFrom(moment);
  Restart("spare");
  Run(1s);
  ASSERT_EQ(GetStatus().recovery.other_histories.size(), 1U);
  ASSERT_TRUE(Decide({.discard_histories = {GetStatus().recovery.other_histories[0].id}}).ok());
  nodes["spare"].running = false;
  Elect();
  EXPECT_THAT(Patch("delta"), NeedsBase());
  EXPECT_THAT(*Publish(Replace("whole")), IsByClock());
}

TEST_F(ColdStart, ALateReaderCountsAfterMoreVersionsAndColdStarts) {
  LoseVersion2();
  for (const char* key : {"other", "another"}) {
    ClaimToHaveSeen(*Publish(Replace(key, {"b"})));
    StartFrom(Snapshot());
  }
  const RouterHeartbeat router{.router = {"router", "router:1"}, .vitals = {.named_skipped = 2}};
  EXPECT_TRUE(Call<RouterHeartbeatReply>(kRouterHeartbeat, router)->skipped.Contains(2));
  EXPECT_THAT(Patch("delta"), NeedsBase());
}

TEST_F(ColdStart, AnOldClaimDoesNotMakeALaterPlainOneNeedABase) {
  LoseVersion2();
  ClaimToHaveSeen(2);
  ASSERT_TRUE(Patch("checked", 1).ok());
  StartFrom(Snapshot());
  EXPECT_TRUE(Patch("delta").ok());
}

TEST_F(ColdStart, AVersionThatAReaderKeptFromAnotherClusterShowsNoRestore) {
  StartFrom(Snapshot());
  nodes["s0r0"].vitals = {.seen_by_readers = 4, .seen_in = {7, 7}};
  Run(2s);
  EXPECT_TRUE(Patch("delta").ok());
}

TEST_F(ColdStart, ABaseThatWasLostNeverComesToNameOtherRows) {
  LoseVersion2();
  EXPECT_EQ(Patch("delta", 2).status().code(), Code::kConflict);
  EXPECT_THAT(*Publish(Replace("other", {"b"})), IsByClock());
  EXPECT_THAT(Patch("delta", 2), FailsWith(Code::kConflict, "lost in a restore"));
}

TEST_F(ColdStart, AFalseClaimAbortsNoDraftAndMovesNoNumber) {
  for (const bool is_cold : {false, true}) {
    if (is_cold) StartFrom(Snapshot());
    for (const uint64_t claim : {uint64_t{50}, uint64_t{1} << 52}) {
      const uint64_t next = Saved().next_number;
      const DraftRef draft = *Write(Replace(Cat(next)));
      ClaimToHaveSeen(claim);
      EXPECT_THAT(Commit(draft), IsVersion(next));
    }
  }
}

TEST_F(ColdStart, AFalseClaimDoesNotStopPublishingWhileAWitnessIsAway) {
  nodes["s0r2"].running = false;
  ClaimToHaveSeen(5);
  Elect();
  EXPECT_THAT(Patch("delta"), IsVersion(2));
}

}  // namespace
}  // namespace sheaf
