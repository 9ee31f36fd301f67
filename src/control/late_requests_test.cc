// Requests that arrive late, twice, or at another leader.
#include "control/test_cluster.h"

namespace sheaf {
namespace {

using testing::IsEmpty;

class LateRequestsTest : public testing::Test, public TestCluster {
 protected:
  using TestCluster::Run;

  LateRequestsTest() : TestCluster(1) {}

  // Opens part 0, as a writer does, and gives the request that finishes it.
  FinishPart Attempt(const DraftRef& draft, uint64_t rows_checksum) {
    const Part part{.upload = {rows_checksum, 1}, .opened = Call<DraftStatus>(kGetDraft, draft)->ticket};
    return {draft, 0, part, {{"a", {100, rows_checksum}, {}}}};
  }

  DraftRef Open(const BeginDraft& request) {
    return {Call<DraftStatus>(kBeginDraft, request)->id, request.key};
  }

  // Makes the request wait behind a rebalance, which the result names.
  DraftRef Queue(BeginDraft& request) {
    const DraftRef rebalance = *Write(Rebalance("move"));
    const DraftStatus answer = *Call<DraftStatus>(kBeginDraft, request);
    EXPECT_TRUE(answer.queued);
    request.asked = answer.ticket;
    return rebalance;
  }

  // The request that ends all attempts with the key so far.
  CancelDraft CancelOf(const std::string& key) {
    CancelDraft request{.draft = {.key = key}};
    const Result<DraftStatus> answer = Call<DraftStatus>(kCancelDraft, request);
    EXPECT_TRUE(answer.ok());
    if (answer.ok()) request.before = answer->ticket;
    return request;
  }
};

TEST_F(LateRequestsTest, AnEarlierAttemptAtAPartNeverReplacesALaterOne) {
  const DraftRef draft = Open(Replace("one"));
  const FinishPart first = Attempt(draft, 1);
  const FinishPart undelivered = Attempt(draft, 2);
  const FinishPart same_rows = Attempt(draft, 3);
  ASSERT_TRUE(Call<DraftStatus>(kFinishPart, first).ok());
  Elect();
  FinishPart last = Attempt(draft, 3);
  last.part.upload = {4, 1};
  ASSERT_TRUE(Call<DraftStatus>(kFinishPart, last).ok());

  EXPECT_THAT(Call<DraftStatus>(kFinishPart, first), FailsWith(Code::kConflict, "other rows"));
  EXPECT_THAT(Call<DraftStatus>(kFinishPart, undelivered), FailsWith(Code::kConflict, "other rows"));
  EXPECT_TRUE(Call<DraftStatus>(kFinishPart, same_rows).ok());
  EXPECT_EQ(Saved().drafts[0].parts.at(0).upload, last.part.upload);
}

TEST_F(LateRequestsTest, ARerunIsNotPublishedIfAPartHadTwoContentsInEitherOrder) {
  ASSERT_TRUE(Call<DraftStatus>(kCancelDraft, CancelDraft{Open(Replace("job"))}).ok());
  for (const bool in_order : {true, false}) {
    const DraftRef rerun = Open(Replace("job"));
    const FinishPart first = Attempt(rerun, 1);
    const FinishPart second = Attempt(rerun, 2);
    ASSERT_TRUE(Call<DraftStatus>(kFinishPart, in_order ? first : second).ok());
    EXPECT_EQ(Call<DraftStatus>(kFinishPart, in_order ? second : first).ok(), in_order);
    ASSERT_TRUE(Call<DraftStatus>(kGetDraft, rerun).ok());
    Elect();
    EXPECT_THAT(Commit(rerun), FailsWith(Code::kConflict, "late writer"));
  }
}

TEST_F(LateRequestsTest, ARerunThatSaysWhatItMeansToPublishMayRewriteAPart) {
  ASSERT_TRUE(Call<DraftStatus>(kCancelDraft, CancelDraft{Open(Replace("job"))}).ok());
  const DraftRef rerun = Open(Replace("job"));
  ASSERT_TRUE(Call<DraftStatus>(kFinishPart, Attempt(rerun, 1)).ok());
  const FinishPart own = Attempt(rerun, 2);
  ASSERT_TRUE(Call<DraftStatus>(kFinishPart, own).ok());
  ASSERT_TRUE(Call<DraftStatus>(kCommitDraft, CommitDraft{rerun, true, InputChecksum(own.sent)}).ok());
  EXPECT_THAT(Commit(rerun), IsVersion(1));
}

TEST_F(LateRequestsTest, ACancelOfOneDraftEndsThoseWhoWaitedForItButSparesARerun) {
  BeginDraft waiter = Replace("job");
  waiter.asked = Call<DraftStatus>(kBeginDraft, waiter)->ticket;
  CancelDraft cancel{Open(Replace("job"))};
  cancel.before = Call<DraftStatus>(kGetDraft, cancel.draft)->ticket;
  ASSERT_TRUE(Call<DraftStatus>(kCancelDraft, cancel).ok());
  EXPECT_THAT(Call<DraftStatus>(kBeginDraft, waiter), FailsWith(Code::kCancelled, "cancelled"));

  const DraftRef rerun = *Write(Replace("job"));
  cancel.before = Call<DraftStatus>(kGetDraft, rerun)->ticket;
  ASSERT_TRUE(Call<DraftStatus>(kCancelDraft, cancel).ok());
  EXPECT_THAT(Commit(rerun), IsVersion(1));
}

TEST_F(LateRequestsTest, AFinishThatComesAfterTheCommitIsToldThatItDoesNotCount) {
  const DraftRef draft = *Write(Replace("one"));
  const FinishPart late = Attempt(draft, 1);
  RunUntilProposed(draft);
  EXPECT_THAT(Call<DraftStatus>(kFinishPart, late), FailsWith(Code::kConflict, "other rows"));
}

TEST_F(LateRequestsTest, ARewrittenPartOutlastsARestoredOrErasedEtcd) {
  for (const bool erased : {false, true}) {
    const DraftRef draft = Open(Replace(Cat(erased)));
    ASSERT_TRUE(Call<DraftStatus>(kFinishPart, Attempt(draft, 1)).ok());
    auto backup = etcd.Backup();
    if (erased) backup = {};
    const FinishPart second = Attempt(draft, 2);
    ASSERT_TRUE(Call<DraftStatus>(kFinishPart, second).ok());
    etcd.Restore(backup);
    Elect();
    ASSERT_THAT(Call<DraftStatus>(kGetDraft, draft)->missing_parts, IsEmpty());
    EXPECT_EQ(Saved().FindDraft(draft.id)->parts.at(0).upload, second.part.upload);
  }
}

TEST_F(LateRequestsTest, ALateFinishDoesNotFillAPartThatWasLostWithEtcd) {
  const DraftRef draft = Open(Replace("one"));
  const FinishPart undelivered = Attempt(draft, 1);
  FinishPart second = Attempt(draft, 2);
  ASSERT_TRUE(Call<DraftStatus>(kFinishPart, second).ok());
  etcd.Restore({});
  Elect();
  const DraftStatus answer = *Call<DraftStatus>(kFinishPart, undelivered);
  EXPECT_THAT(answer.missing_parts, testing::ElementsAre(0));
  second.leader = answer.ticket.ballot;
  EXPECT_THAT(Call<DraftStatus>(kFinishPart, second)->missing_parts, IsEmpty());
}

TEST_F(LateRequestsTest, AStragglerDoesNotWinBecauseEtcdWasLostOrRestored) {
  for (const bool erased : {false, true}) {
    const DraftRef draft = Open(Replace(Cat(erased)));
    const auto attempt = [&](uint64_t rows_checksum) {
      EXPECT_TRUE(Call<DraftStatus>(kGetDraft, GetDraft{draft, 0}).ok());
      return Attempt(draft, rows_checksum);
    };
    FinishPart straggler = attempt(1);
    const KvRange backup = erased ? KvRange() : etcd.Backup();
    ASSERT_TRUE(Call<DraftStatus>(kFinishPart, attempt(2)).ok());
    etcd.Restore(backup);
    Elect();
    straggler.leader = Call<DraftStatus>(kGetDraft, draft)->ticket.ballot;
    EXPECT_THAT(Call<DraftStatus>(kFinishPart, straggler), FailsWith(Code::kConflict, "other rows"));
  }
}

TEST_F(LateRequestsTest, ACancelEndsAWaitingAttemptForGoodWithOrWithoutAnEarlierTry) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  ASSERT_TRUE(Call<DraftStatus>(kCancelDraft, *Write(Replace("tried"))).ok());
  EXPECT_THAT(Call<DraftStatus>(kCancelDraft, CancelDraft{{.key = "new"}}),
              FailsWith(Code::kNotFound, "new"));
  for (const char* key : {"tried", "new"}) {
    BeginDraft waiting = Replace(key);
    const DraftRef rebalance = Queue(waiting);
    ASSERT_EQ(Call<DraftStatus>(kCancelDraft, CancelOf(key))->phase, DraftPhase::kAborted);
    ASSERT_TRUE(Call<DraftStatus>(kCancelDraft, rebalance).ok());
    etcd.Restore({});
    Elect();
    EXPECT_THAT(Write(waiting), FailsWith(Code::kCancelled, ""));
  }
  EXPECT_THAT(Publish(Replace("new")), IsVersion(2));
}

TEST_F(LateRequestsTest, ACancelEndsAnAttemptThatBeginsWhileItIsOnItsWay) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  BeginDraft waiting = Replace("job");
  const DraftRef rebalance = Queue(waiting);
  const CancelDraft cancel = CancelOf("job");
  ASSERT_TRUE(Call<DraftStatus>(kCancelDraft, rebalance).ok());
  const DraftRef draft = *Write(waiting);
  ASSERT_EQ(Call<DraftStatus>(kCancelDraft, cancel)->phase, DraftPhase::kAborted);
  EXPECT_THAT(Commit(draft), FailsWith(Code::kCancelled, ""));
}

TEST_F(LateRequestsTest, ALateCopyOfACancelSparesTheNextAttempt) {
  ASSERT_TRUE(Write(Replace("job")).ok());
  const CancelDraft cancel = CancelOf("job");
  ASSERT_EQ(Call<DraftStatus>(kCancelDraft, cancel)->phase, DraftPhase::kAborted);
  const DraftRef rerun = *Write(Replace("job"));
  ASSERT_TRUE(Call<DraftStatus>(kCancelDraft, cancel).ok());
  Elect();
  ASSERT_TRUE(Call<DraftStatus>(kCancelDraft, cancel).ok());
  EXPECT_THAT(Commit(rerun), IsVersion(1));
  EXPECT_EQ(Call<DraftStatus>(kCancelDraft, CancelOf("job"))->number, 1);
}

TEST_F(LateRequestsTest, ACallThatWithdrawsEndsOnlyWhatItBegan) {
  BeginDraft request = Replace("job");
  request.attempt = {1, 1};
  const DraftRef others = *Write(request);
  request.attempt = {2, 2};
  ASSERT_TRUE(Call<DraftStatus>(kCancelDraft, CancelDraft{{.key = "job"}, request.attempt}).ok());
  EXPECT_THAT(Write(request), FailsWith(Code::kCancelled, ""));
  EXPECT_THAT(Commit(others), IsVersion(1));
}

TEST_F(LateRequestsTest, OtherOutcomesDoNotEraseACancel) {
  BeginDraft request = Replace("job");
  request.attempt = {1, 1};
  const DraftRef cancelled = *Write(request);
  ASSERT_TRUE(Call<DraftStatus>(kCancelDraft, cancelled).ok());
  ASSERT_THAT(Publish(Replace("job")), IsVersion(1));
  for (int i = 2; i < 60; ++i) ASSERT_THAT(Publish(Replace(Cat(i))), IsVersion(i));
  EXPECT_THAT(Write(request), FailsWith(Code::kCancelled, ""));
  EXPECT_THAT(Commit(cancelled), FailsWith(Code::kCancelled, ""));
}

TEST_F(LateRequestsTest, AForgottenDraftIsNeverToldOfAnothersVersion) {
  const DraftRef loser = *Write(Replace("job"));
  ASSERT_THAT(Publish(Replace("winner")), IsVersion(1));
  const DraftRef rerun = *Write(Replace("job", {"b"}));
  ASSERT_THAT(Commit(rerun), IsVersion(2));
  for (int i = 0; i < 55; ++i) ASSERT_TRUE(Call<DraftStatus>(kCancelDraft, *Write(Replace(Cat(i)))).ok());
  EXPECT_THAT(Commit(loser), FailsWith(Code::kConflict, "another draft"));
  EXPECT_THAT(Commit(rerun), IsVersion(2));

  // Release 6ff5b9c cancels whatever it is told of, and sends no ticket.
  EXPECT_EQ(Call<DraftStatus>(kCancelDraft, DraftRef{.key = "job"})->number, 2);
  EXPECT_THAT(Call<DraftStatus>(kGetDraft, DraftRef{.key = "0"}), FailsWith(Code::kNotFound, ""));

  for (int i = 3; i < 5; ++i) ASSERT_THAT(Publish(Replace(Cat("later ", i))), IsVersion(i));
  Run(15s);
  EXPECT_THAT(Commit(loser), FailsWith(Code::kUnknownOutcome, "made version 2"));
}

TEST_F(LateRequestsTest, ALeaderWithNoCatalogConfirmsNoCancel) {
  ASSERT_THAT(Publish(Replace("job")), IsVersion(1));
  for (auto& [name, node] : nodes) node.running = false;
  etcd.Restore({});
  Elect();
  Run(10s);
  ASSERT_EQ(Call<DraftStatus>(kBeginDraft, Replace("job"))->phase, DraftPhase::kWaiting);
  EXPECT_THAT(CallOnce(kCancelDraft, CancelDraft{{{}, "job"}, /*attempt=*/{1, 1}}),
              FailsWith(Code::kNotLeader, "no catalog"));
}

TEST_F(LateRequestsTest, AnOpenDraftIsStillOpenAtANewLeaderThatAwaitsANode) {
  const DraftRef draft = Open(Replace("one"));
  nodes["s0r2"].running = false;
  Elect();
  EXPECT_EQ(Call<DraftStatus>(kGetDraft, draft)->phase, DraftPhase::kOpen);
}

TEST_F(LateRequestsTest, ACommittedRebalanceRunsToItsEndUnderANewLeader) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  for (auto& [name, node] : nodes) node.stalled = true;
  const DraftRef rebalance = *Write(Rebalance("move"));
  ASSERT_EQ(Call<DraftStatus>(kCommitDraft, CommitDraft{rebalance})->phase, DraftPhase::kCommitting);
  Elect();
  for (auto& [name, node] : nodes) node.stalled = false;
  Run(5s);
  EXPECT_EQ(Saved().stamp.published, 2);
}

}  // namespace
}  // namespace sheaf
