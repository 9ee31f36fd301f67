// Mirrors' drafts and calls.
#include "control/test_cluster.h"
#include "protocol/mirror_messages.h"

namespace sheaf {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

class Copies : public testing::Test, public TestCluster {
 protected:
  using TestCluster::Run;

  Copies() : TestCluster(1) { checksum_of_next_table = kRows.checksum; }

  static constexpr Digest kRows{100, 7};

  // Of the source's version `number`, which has one table with kRows.
  BeginDraft CopyOf(uint64_t number, uint64_t base) {
    BeginDraft request = Replace(Cat("key ", ++keys_));
    const Manifest manifest{.tables = {{"a", request.tables[0].shape.value_or(TableShape())}}};
    request.base = base;
    request.copy = {.source = {.cluster = "east", .number = number},
                    .checksum = ContentChecksum(manifest, {&kRows, 1})};
    return request;
  }
  VersionSource Source() { return Saved().Current()->manifest.source.value_or(VersionSource()); }
  ClaimedParts Claim(const ClaimParts& request) { return *Call<ClaimedParts>(kClaimParts, request); }

  int keys_ = 0;
};

TEST_F(Copies, OneCommitsOnlyWithTheSourcesRowsTypesAndTables) {
  checksum_of_next_table = kRows.checksum + 1;
  EXPECT_THAT(Publish(CopyOf(5, 0)), FailsWith(Code::kCorrupt, "east:5"));
  checksum_of_next_table = kRows.checksum;
  BeginDraft retyped = CopyOf(5, 0);
  retyped.tables[0].shape = {3, ElementType::kUint8};
  EXPECT_THAT(Publish(retyped), FailsWith(Code::kCorrupt, "east:5"));
  BeginDraft more = CopyOf(5, 0);
  more.tables = Replace("", {"a", "b"}).tables;
  EXPECT_THAT(Publish(more), FailsWith(Code::kCorrupt, "east:5"));
  EXPECT_TRUE(Publish(CopyOf(5, 0)).ok());
}

TEST_F(Copies, AnyVersionSinceItsBaseStopsOne) {
  ASSERT_THAT(Publish(CopyOf(5, 0)), IsVersion(1));
  const DraftRef late = *Write(CopyOf(6, 1));
  EXPECT_THAT(Write(CopyOf(7, 1)), FailsWith(Code::kConflict, "another mirror"));
  ASSERT_THAT(Publish(Replace("own", {"unrelated"})), IsVersion(2));
  EXPECT_THAT(Commit(late), FailsWith(Code::kConflict, "version 2"));
}

TEST_F(Copies, ARebalanceLeavesItACopyAndNothingElseDoes) {
  ASSERT_THAT(Publish(CopyOf(5, 0)), IsVersion(1));
  ASSERT_THAT(Publish(Rebalance("spread")), IsVersion(2));
  Elect();
  EXPECT_EQ(Source(), (VersionSource{.cluster = "east", .number = 5}));
  ASSERT_THAT(Publish(CopyOf(6, 2)), IsVersion(3));
  ASSERT_THAT(Publish(Rollback("back", 3)), IsVersion(4));
  EXPECT_EQ(Source(), (VersionSource{.cluster = "east", .number = 6, .is_changed = true}));
}

TEST_F(Copies, OneLiftsNoGuardAfterARollback) {
  checksum_of_next_table.reset();
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  ASSERT_THAT(Publish(Replace("two")), IsVersion(2));
  ASSERT_THAT(Publish(Rollback("back", 1)), IsVersion(3));
  checksum_of_next_table = kRows.checksum;
  ASSERT_THAT(Publish(CopyOf(5, 3)), IsVersion(4));
  EXPECT_THAT(Publish({.key = "delta", .tables = {{"a", ChangeKind::kPatch}}, .writer = "new"}),
              FailsWith(Code::kConflict, "--base"));
}

TEST_F(Copies, EachPartHasOneClaimUntilThatLapses) {
  BeginDraft request = CopyOf(5, 0);
  request.parts = 3;
  const Uid draft = Call<DraftStatus>(kBeginDraft, request)->id;
  ClaimParts first{.draft = draft, .job = {1, 1}, .wanted = 2};
  const ClaimParts second{.draft = draft, .job = {2, 2}, .wanted = 3};
  EXPECT_THAT(Claim(first).parts, ElementsAre(0, 1));
  first = {.draft = draft, .job = first.job, .writing = {0, 1}};
  for (int i = 0; i < 3; ++i) {
    EXPECT_THAT(Claim(first).parts, IsEmpty());
    Run(kClaimLasts / 2);
    EXPECT_THAT(Claim(second).parts, ElementsAre(2));
  }
  Run(kClaimLasts);
  EXPECT_THAT(Claim(second).parts, ElementsAre(0, 1, 2));
}

TEST_F(Copies, AWatchKeepsOnlyWhatItNames) {
  checksum_of_next_table.reset();
  const auto watch_and_publish = [&](const std::set<uint64_t>& keeps) {
    ASSERT_TRUE(Call<WatchedModel>(kWatchModel, WatchModel{.job = {1, 1}, .keeps = keeps}).ok());
    for (int i = 0; i < 3; ++i) ASSERT_TRUE(Publish(Replace(Cat("key ", ++keys_))).ok());
    Run(options.retire_after + 2s);
  };
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  watch_and_publish({1});
  watch_and_publish({1, 4});
  EXPECT_THAT(Retained(), ElementsAre(1, 4, 6, 7));
  watch_and_publish({4});
  EXPECT_THAT(Retained(), Not(Contains(1)));
}

TEST_F(Copies, ALeaderWithoutProofNamesNoVersion) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  for (const char* name : {"s0r0", "s0r1"}) nodes[name].running = false;
  Elect();
  EXPECT_EQ(Call<WatchedModel>(kWatchModel, WatchModel()).status().code(), Code::kNotLeader);
  for (const char* name : {"s0r0", "s0r1"}) Restart(name);
  EXPECT_TRUE(Call<WatchedModel>(kWatchModel, WatchModel())->version);
  EXPECT_EQ(CallOnce(kWatchModel, WatchModel(), {{"ctr"}}).status().code(), Code::kPermissionDenied);
}

}  // namespace
}  // namespace sheaf
