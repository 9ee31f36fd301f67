#include "control/writers.h"

#include <gtest/gtest-spi.h>

#include "control/test_cluster.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

class Writers : public testing::Test, public TestCluster {
 protected:
  using TestCluster::Run;

  Writers() : TestCluster(1) {}

  // Version 1 has the tables "a" and "b", and 2 and 3 are deltas to "a".
  void SetUp() override {
    ASSERT_THAT(Publish(Replace("whole", {"a", "b"})), IsVersion(1));
    ASSERT_THAT(Publish(Delta("ann")), IsVersion(2));
    ASSERT_THAT(Publish(Delta("bob")), IsVersion(3));
  }

  BeginDraft Delta(const std::string& writer, std::optional<uint64_t> base = {},
                   const std::string& table = "a") {
    return {
        .key = Cat("key ", ++keys_), .base = base, .tables = {{table, ChangeKind::kPatch}}, .writer = writer};
  }
  BeginDraft Rebuild(const std::string& writer) {
    BeginDraft request = Replace(Cat("key ", ++keys_));
    request.writer = writer;
    return request;
  }
  uint64_t Current() { return GetStatus().version; }

  void ExpectEachToNameABaseOnce() {
    EXPECT_THAT(Publish(Delta("ann")).status().message(), HasSubstr("--base"));
    ASSERT_TRUE(Publish(Delta("ann", Current())).ok());
    ASSERT_TRUE(Publish(Delta("ann")).ok());
    Elect();
    EXPECT_THAT(Publish(Delta("bob")).status().message(), HasSubstr("this writer has named no base"));
    ASSERT_TRUE(Publish(Delta("bob", Current())).ok());
    EXPECT_TRUE(Publish(Delta("bob")).ok());
  }

  int keys_ = 0;
};

TEST_F(Writers, DeltasThatCommitTogetherAreEachSealedOnceOldestFirst) {
  std::vector<DraftRef> drafts(8);
  for (DraftRef& draft : drafts) draft = *Write(Delta(Cat("writer ", keys_)));
  const int64_t sealed_before = nodes.at("s0r0").copies_made;
  for (const DraftRef& draft : drafts) Send(kCommitDraft, CommitDraft{.draft = draft});
  for (size_t i = 0; i < drafts.size(); ++i) EXPECT_THAT(Commit(drafts[i]), IsVersion(4 + i));
  EXPECT_EQ(nodes.at("s0r0").copies_made - sealed_before, 8);
}

TEST_F(Writers, EachNamesABaseOnceAfterARollback) {
  ASSERT_THAT(Publish(Rollback("back", 2)), IsVersion(4));
  ExpectEachToNameABaseOnce();
}

TEST_F(Writers, AndAfterARebuildThatOverwroteADelta) {
  const DraftRef rebuild = *Write(Rebuild("ann"));
  ASSERT_THAT(Publish(Delta("bob")), IsVersion(4));
  ASSERT_THAT(Commit(rebuild), IsVersion(5));
  ExpectEachToNameABaseOnce();
}

TEST_F(Writers, ANamedOnesRetryPassesOthersDeltasButNotItsOwn) {
  for (const auto& [writer, next, passes] : {std::tuple("ann", "bob", true),
                                             {"new", "bob", true},
                                             {"ann", "ann", false},
                                             {"?host", "bob", false}}) {
    const BeginDraft request = Delta(writer);
    ASSERT_TRUE(Call<DraftStatus>(kCancelDraft, *Write(request)).ok());
    ASSERT_TRUE(Publish(Delta(next)).ok());
    EXPECT_EQ(Publish(request).status().code(), passes ? Code::kOk : Code::kConflict) << writer << next;
  }
  BeginDraft request = Delta("ann");
  ASSERT_TRUE(Call<DraftStatus>(kCancelDraft, *Write(request)).ok());
  ASSERT_TRUE(Publish(Delta("bob")).ok());
  request.writer = "another";
  EXPECT_THAT(Publish(request), FailsWith(Code::kConflict, "first tried"));
  request.writer = "ann";
  ASSERT_TRUE(Publish(Rebuild("bob")).ok());
  EXPECT_THAT(Publish(request), FailsWith(Code::kConflict, "first tried"));
}

TEST_F(Writers, SoItIsIfTheFirstTrysDraftIsStillOpen) {
  for (const auto& [writer, next, passes] :
       {std::tuple("ann", "bob", true), {"ann", "ann", false}, {"?host", "bob", false}}) {
    BeginDraft request = Delta(writer);
    request.attempt = Uid::New();
    ASSERT_TRUE(Call<DraftStatus>(kBeginDraft, request).ok());
    ASSERT_TRUE(Publish(Delta(next)).ok());
    request.attempt = Uid::New();
    EXPECT_EQ(Publish(request).status().code(), passes ? Code::kOk : Code::kConflict) << writer << next;
  }
}

TEST_F(Writers, ACallThatIsOnlyRepeatedIsNoRetry) {
  BeginDraft request = Delta("?host");
  request.attempt = Uid::New();
  ASSERT_TRUE(Call<DraftStatus>(kBeginDraft, request).ok());
  ASSERT_TRUE(Publish(Delta("bob")).ok());
  EXPECT_TRUE(Publish(request).ok());
}

TEST_F(Writers, ARerunOfSeveralPartsPassesOthersDeltasButNotItsJobsNextStep) {
  for (const auto& [next, code] : {std::pair("bob", Code::kOk), {"ann", Code::kConflict}}) {
    BeginDraft request = Delta("ann");
    request.parts = 2;
    ASSERT_TRUE(Call<DraftStatus>(kBeginDraft, request).ok());
    ASSERT_TRUE(Publish(Delta(next)).ok());
    request.attempt = Uid::New();
    EXPECT_EQ(Publish(request).status().code(), code) << next;
  }
}

// It looks like a rank that is slow to begin, beside another job.
TEST_F(Writers, KnownGapNorDoesOneThatHasNoName) {
  BeginDraft request = Delta("?host");
  request.parts = 2;
  ASSERT_TRUE(Call<DraftStatus>(kBeginDraft, request).ok());
  ASSERT_TRUE(Publish(Delta("?host")).ok());
  request.attempt = Uid::New();
  const bool passes = Publish(request).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(passes), "passes");
}

TEST_F(Writers, ARebalanceGetsInBetweenDeltasThatComeWithoutAGap) {
  const DraftRef open = *Write(Delta("ann"));
  EXPECT_FALSE(Write(Rebalance("move")).ok());
  EXPECT_THAT(Write(Delta("bob")), FailsWith(Code::kUnavailable, "rebalance is about to begin"));
  ASSERT_THAT(Commit(open), IsVersion(4));
  EXPECT_THAT(Publish(Rebalance("move")), IsVersion(5));
  ASSERT_TRUE(Write(Delta("ann")).ok());
  EXPECT_FALSE(Write(Rebalance("given up")).ok());
  Run(2s);
  EXPECT_THAT(Publish(Delta("bob")), IsVersion(6));
}

TEST_F(Writers, AndAfterARecovery) {
  ASSERT_TRUE(Call<Empty>(kRecover, Recover{.next_version = 1'000'000}).ok());
  ExpectEachToNameABaseOnce();
}

TEST_F(Writers, NeitherAnothersRebuildNorItsOwnOtherTableLiftsThat) {
  ASSERT_THAT(Publish(Rollback("back", 2)), IsVersion(4));
  ASSERT_THAT(Publish(Rebuild("ann")), IsVersion(5));
  EXPECT_THAT(Publish(Delta("ann")), IsVersion(6));
  EXPECT_THAT(Publish(Delta("bob", {}, "b")), IsVersion(7));
  EXPECT_EQ(Publish(Delta("bob")).status().code(), Code::kConflict);
}

TEST_F(Writers, ABaseThatWasOvertakenCountsUnlessItIsFromBeforeTheRollback) {
  ASSERT_THAT(Publish(Rollback("back", 2)), IsVersion(4));
  ASSERT_THAT(Publish(Delta("ann", 4)), IsVersion(5));
  EXPECT_EQ(Publish(Delta("bob", 3)).status().code(), Code::kConflict);
  EXPECT_EQ(Publish(Delta("bob")).status().code(), Code::kConflict);
  EXPECT_EQ(Publish(Delta("bob", 4)).status().code(), Code::kConflict);
  EXPECT_THAT(Publish(Delta("bob")), IsVersion(6));
}

TEST_F(Writers, DeltasWithoutABaseAllApply) {
  std::vector<DraftRef> drafts;
  for (int writer = 0; writer < 8; ++writer) {
    const Result<DraftRef> draft = Write(Delta(Cat(writer)));
    ASSERT_TRUE(draft.ok()) << draft.status().message();
    Send(kCommitDraft, CommitDraft{drafts.emplace_back(*draft), true});
  }
  std::set<uint64_t> numbers;
  for (const DraftRef& draft : drafts) numbers.insert(*Commit(draft));
  EXPECT_THAT(numbers, testing::ElementsAre(4, 5, 6, 7, 8, 9, 10, 11));
  EXPECT_THAT(Publish(Delta("ann")), IsVersion(12));
}

TEST_F(Writers, ALongDeltaEndsBesideShortOnesUnlessItNamedABase) {
  const DraftRef free = *Write(Delta("ann"));
  const DraftRef based = *Write(Delta("ann", 3));
  ASSERT_THAT(Publish(Delta("bob")), IsVersion(4));
  EXPECT_EQ(Commit(based).status().code(), Code::kConflict);
  EXPECT_THAT(Commit(free), IsVersion(5));
}

TEST_F(Writers, AnOpenDeltaStillFailsBesideARebuildOrARollback) {
  const DraftRef before_rollback = *Write(Delta("ann"));
  ASSERT_THAT(Publish(Rollback("back", 2)), IsVersion(4));
  EXPECT_EQ(Commit(before_rollback).status().code(), Code::kConflict);
  ASSERT_THAT(Publish(Delta("ann", 4)), IsVersion(5));
  const DraftRef before_rebuild = *Write(Delta("ann"));
  ASSERT_THAT(Publish(Rebuild("bob")), IsVersion(6));
  EXPECT_EQ(Commit(before_rebuild).status().code(), Code::kConflict);
}

}  // namespace
}  // namespace sheaf
