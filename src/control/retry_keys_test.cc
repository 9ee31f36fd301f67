#include "control/retry_keys.h"

#include <gtest/gtest-spi.h>

#include "control/publication.h"
#include "control/test_cluster.h"

namespace sheaf {
namespace {

class RetryKeysTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_THAT(cluster_.Publish(TestCluster::Replace("first")), IsVersion(1)); }

  TestCluster cluster_;
  BeginDraft request_ = TestCluster::Replace("key");
};

TEST_F(RetryKeysTest, AnotherBaseOrPartCountIsAnotherRequest) {
  request_.base = 1;
  BeginDraft more_parts = request_;
  more_parts.parts = 2;
  ASSERT_TRUE(cluster_.Write(request_).ok());
  EXPECT_THAT(cluster_.Write(more_parts), FailsWith(Code::kConflict, "1 parts, not 2"));
  ASSERT_THAT(cluster_.Publish(request_), IsVersion(2));
  request_.allow_shrink = true;
  EXPECT_THAT(cluster_.Publish(request_), IsVersion(2));
  request_.base = 2;
  EXPECT_THAT(cluster_.Publish(request_), FailsWith(Code::kConflict, "already made version 2"));
}

TEST_F(RetryKeysTest, ARebalanceToOtherLanesIsAnotherRequest) {
  const std::vector<std::optional<uint32_t>> choices = {std::nullopt, 0, 1, 2};
  BeginDraft request{.key = "key", .kind = DraftKind::kRebalance};
  for (const auto& first : choices) {
    request.lanes = first;
    Catalog catalog;
    RememberPublished(catalog, {.key = request.key, .fingerprint = Fingerprint(request)}, 1, 0);
    for (const auto& second : choices) {
      request.lanes = second;
      EXPECT_EQ(IsRetry(catalog, request).status().code(), first == second ? Code::kOk : Code::kConflict);
    }
  }
}

TEST_F(RetryKeysTest, ARebalancesKeyThatWasStoredWithoutLanesStillMatches) {
  const BeginDraft request{.key = "key", .kind = DraftKind::kRebalance, .lanes = 2};
  const uint64_t stored = Checksum(std::string_view("kind=rebalance to=0 shards=0 parts=1 base=none"));
  Catalog catalog;
  RememberPublished(catalog, {.key = request.key, .fingerprint = static_cast<uint32_t>(stored)}, 1, 0);
  EXPECT_TRUE(IsRetry(catalog, request).ok());
}

TEST_F(RetryKeysTest, ARebalanceWhoseCallerWasKilledEndsAtItsIdleTimeout) {
  const BeginDraft rebalance{.key = "left", .kind = DraftKind::kRebalance};
  ASSERT_TRUE(cluster_.Write(rebalance).ok());
  EXPECT_THAT(cluster_.Write(request_), FailsWith(Code::kUnavailable, "key left must end"));
  cluster_.Run(kDefaultIdleTimeout + 1s);
  EXPECT_THAT(cluster_.Publish(request_), IsVersion(2));
}

TEST_F(RetryKeysTest, ACommitOfOtherRowsFailsBeforeAndAfterThePublish) {
  const DraftRef ref = *cluster_.Write(request_);
  const std::vector<TableTally> sent = {{"a", {100, 7}, {}}};
  ASSERT_TRUE(cluster_.Call<DraftStatus>(kFinishPart, FinishPart{ref, 0, {.upload = {1, 1}}, sent}).ok());
  const auto commit = [&](const std::vector<TableTally>& meant) {
    return cluster_.Call<DraftStatus>(kCommitDraft, CommitDraft{ref, true, InputChecksum(meant)});
  };
  EXPECT_THAT(commit({{"a", {100, 8}, {}}}), FailsWith(Code::kConflict, "other rows"));
  ASSERT_THAT(cluster_.Commit(ref), IsVersion(2));
  cluster_.Elect();
  EXPECT_THAT(commit({{"a", {100, 8}, {}}}), FailsWith(Code::kConflict, "other rows"));
  EXPECT_THAT(commit({{"b", {100, 7}, {}}}), FailsWith(Code::kConflict, "other rows"));
  EXPECT_TRUE(commit({{"a", {40, 3}, {}}, {"a", {60, 4}, {}}}).ok());
}

TEST_F(RetryKeysTest, ARetryOfAnAbandonedPublishDoesNotUndoALaterOne) {
  ASSERT_TRUE(cluster_.Write(request_).ok());
  cluster_.Run(kDefaultIdleTimeout + 1s);
  ASSERT_THAT(cluster_.Publish(TestCluster::Replace("later")), IsVersion(2));
  cluster_.Elect();
  EXPECT_THAT(cluster_.Publish(request_), FailsWith(Code::kConflict, "first tried"));
  request_.base = 2;
  EXPECT_THAT(cluster_.Publish(request_), FailsWith(Code::kConflict, "first tried"));
}

TEST_F(RetryKeysTest, AnOpenDraftOfFormat1LeavesItsBaseWhenItIsAborted) {
  ASSERT_TRUE(cluster_.Write(request_).ok());
  Term term{.random = Random(1), .fleet = Fleet(1, Time()), .catalog = cluster_.Saved()};
  term.catalog.tried_keys.clear();
  const DraftRecord draft = term.catalog.drafts[0];
  AbortDraft(term, term.catalog, draft, {Code::kCancelled, "upgraded"});
  EXPECT_EQ(BaseOfFirstTry(term.catalog, draft), 1);
}

TEST_F(RetryKeysTest, ARetryGoesThroughIfOnlyOtherTablesChanged) {
  ASSERT_TRUE(cluster_.Call<DraftStatus>(kCancelDraft, *cluster_.Write(request_)).ok());
  ASSERT_THAT(cluster_.Publish(TestCluster::Replace("later", {"b"})), IsVersion(2));
  EXPECT_THAT(cluster_.Publish(request_), IsVersion(3));
  EXPECT_TRUE(cluster_.Saved().tried_keys.empty());
}

TEST_F(RetryKeysTest, AKeyOfFormat1SucceedsAgainOnlyIfItsTablesProveTheRowsEqual) {
  Catalog catalog = cluster_.Saved();
  catalog.used_keys[0].input.reset();
  const auto repeat = [&](Digest rows) {
    const std::vector<TableTally> sent = {{"a", rows, {}}};
    return CheckSameInput(catalog, {{{}, "first"}, true, InputChecksum(sent)});
  };
  const Digest served = catalog.Current()->tables[0].digest;
  EXPECT_TRUE(repeat(served).ok());
  EXPECT_EQ(repeat({served.rows, served.checksum + 1}).code(), Code::kConflict);
  catalog.versions.clear();
  EXPECT_EQ(repeat(served).code(), Code::kConflict);
  // Open, so this is expected to fail: journal/bugs/old-key-other-rows.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(repeat(served).message(), ""), "under an earlier release");
}

TEST_F(RetryKeysTest, ARetryDoesNotBringBackADroppedModel) {
  request_.model = "ctr";
  BeginDraft open = request_;
  open.key = "open";
  ASSERT_THAT(cluster_.Publish(request_), IsVersion(2));
  ASSERT_TRUE(cluster_.Write(open).ok());
  ASSERT_TRUE(cluster_.Call<Empty>(kDropModel, DropModel{"ctr", true}).ok());
  EXPECT_THAT(cluster_.Publish(request_), FailsWith(Code::kConflict, "dropped"));
  EXPECT_THAT(cluster_.Publish(open), FailsWith(Code::kConflict, "dropped"));
  request_.key = "new";
  EXPECT_THAT(cluster_.Publish(request_), IsVersion(3));
}

TEST_F(RetryKeysTest, AKeyOfFormat1StillMatchesItsRequest) {
  Catalog catalog;
  catalog.used_keys.push_back({Checksum(request_.key), 1, Format1Fingerprint(request_)});
  EXPECT_TRUE(*IsRetry(catalog, request_));
  request_.tables[0].upserts = 3;
  EXPECT_FALSE(IsRetry(catalog, request_).ok());
}

TEST(SpentKeys, AKeyThatIsTooOldToAnswerIsRefusedAndTheirRoomIsBounded) {
  Catalog catalog;
  catalog.spent_keys.assign(6 * kSpentKeys, 'x');
  for (uint64_t number = 1; number <= kRememberedKeys + 10; ++number)
    RememberPublished(catalog, {.key = Cat("step-", number)}, number, 0);
  catalog = *Decode<Catalog>(Encode(catalog));
  EXPECT_EQ(catalog.spent_keys.size(), 6 * kSpentKeys);
  for (const char* key : {"step-1", "step-10"})
    EXPECT_THAT(IsRetry(catalog, {.key = key}), FailsWith(Code::kConflict, "already published"));
  EXPECT_FALSE(*IsRetry(catalog, {.key = "step-0"}));
  EXPECT_FALSE(*IsRetry(catalog, {.key = "step-1", .model = "other"}));
}

// Open: journal/bugs/forgotten-key-applies-twice.md.
TEST(SpentKeys, KnownGapAKeyIsRefusedHoweverManyHaveBeenSpentSince) {
  Catalog catalog;
  for (uint64_t number = 0; number <= kRememberedKeys; ++number)
    RememberPublished(catalog, {.key = Cat("step-", number)}, number + 1, 0);
  catalog.spent_keys.resize(6 * kSpentKeys, 'x');
  RememberPublished(catalog, {.key = "last"}, kRememberedKeys + kSpentKeys + 1, 0);
  const bool is_refused = !IsRetry(catalog, {.key = "step-0"}).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused), "is_refused");
}

}  // namespace
}  // namespace sheaf
