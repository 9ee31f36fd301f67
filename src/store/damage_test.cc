// Files and memory are damaged on purpose, and the power is cut at every step.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/hash.h"
#include "base/test_memory_limit.h"
#include "store/copy_list.h"
#include "store/test_util.h"

namespace sheaf::store_test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// Version 1 is in segment-1. Version 2 adds segment-2 to it. Version 3 is in segment-3 alone.
class DamageTest : public testing::Test {
 protected:
  DamageTest() {
    Change delta = Fill(TableAction::kPatch, 2, 2, 4);
    delta.deletes = {5};
    SHEAF_CHECK(node_.Publish(1, 0, {{"t", Fill(TableAction::kReplace, 1, 8, 4)}}).ok());
    SHEAF_CHECK(node_.Publish(2, 1, {{"t", delta}}).ok());
    SHEAF_CHECK(node_.Publish(3, 0, {{"t", Fill(TableAction::kReplace, 3, 8, 4)}}).ok());
    backup_.CopyFrom(node_.env);
  }

  void Restore() {
    node_.store.reset();
    node_.env.CopyFrom(backup_);
  }
  uint64_t SizeOf(const std::string& name) { return *(*backup_.Open(name))->Size(); }

  void Reload() { node_.store->Reload(std::array{Key(1), Key(2), Key(3)}); }

  void FlipARowInMemory(uint64_t number) {
    *const_cast<std::byte*>(node_.store->Find(Key(number))->Find(0, 3)) ^= std::byte{1};
  }

  void FailAReplacementAtEachStep(Code code) {
    bool failed = true;
    for (uint64_t steps = 0; failed; ++steps) {
      Restore();
      node_.Restart();
      node_.store->Unload(Key(3));
      node_.env.FailOnceAfter(steps, code);
      failed = !node_.Publish(3, 0, {{"t", Fill(TableAction::kReplace, 3, 8, 4)}}).ok();
      node_.env.FailAfter(std::nullopt);
      node_.Restart();
      ASSERT_TRUE(node_.ServesAll()) << steps;
    }
  }

  Node node_;
  MemoryEnv backup_;
};

TEST_F(DamageTest, ARestartNoticesAnyFlippedByteAndLosesOnlyTheCopiesThatNeedIt) {
  const std::map<std::string, std::vector<CopyKey>> needed_by = {
      {"segment-1", {Key(1), Key(2)}}, {"segment-2", {Key(2)}}, {"segment-3", {Key(3)}}};
  for (const auto& [name, keys] : needed_by) {
    for (uint64_t offset = 0; offset < SizeOf(name); ++offset) {
      Restore();
      node_.env.Corrupt(name, offset);
      const Damage damage = node_.Restart();
      ASSERT_EQ(damage.lost, keys) << name << " at " << offset;
      ASSERT_THAT(damage.findings, Contains(HasSubstr(name)));
      ASSERT_EQ(node_.store->List().size(), 3 - keys.size());
      for (const CopyKey& key : node_.store->List()) {
        ASSERT_TRUE(Matches(node_.store->Find(key), node_.models[key.version.low]));
      }
    }
  }
}

TEST_F(DamageTest, ARestartNoticesAShortMissingOrSwappedSegment) {
  for (uint64_t size = 0; size < SizeOf("segment-3"); ++size) {
    Restore();
    node_.env.Truncate("segment-3", size);
    ASSERT_THAT(node_.Restart().lost, ElementsAre(Key(3)));
  }
  Restore();
  ASSERT_OK(node_.env.Rename("segment-3", "segment-1"));
  EXPECT_THAT(node_.Restart().lost, ElementsAre(Key(1), Key(2), Key(3)));
}

TEST_F(DamageTest, ADamagedListKeepsEverySegmentUntilTheNodeGivesThemUp) {
  for (uint64_t offset = 0; offset < SizeOf("copies"); ++offset) {
    Restore();
    node_.env.Corrupt("copies", offset);
    ASSERT_THAT(node_.Restart().findings, ElementsAre(HasSubstr("the list of copies is lost")));
    ASSERT_THAT(node_.store->List(), IsEmpty());
  }
  ASSERT_OK(node_.Publish(4, 0, {{"t", Fill(TableAction::kReplace, 4, 8, 4)}}));
  node_.Crash(0);
  EXPECT_TRUE(node_.store->ListUnserved().unlisted);
  EXPECT_EQ(node_.Segments().size(), 4);
  node_.store->DropUnlisted();
  EXPECT_THAT(*node_.env.List(), ElementsAre("copies", "segment-5"));
}

TEST_F(DamageTest, AListThatIsGoneCostsNoSegment) {
  ASSERT_OK(node_.env.Remove("copies"));
  node_.Restart();
  node_.Crash(0);
  EXPECT_EQ(node_.Segments().size(), 3);
}

// A bad sector is reported as damage, and a lack of memory or descriptors is not. Either may pass.
TEST_F(DamageTest, ReadsThatFailFromAnyPointOfAStartCostNothingOnceTheyWorkAgain) {
  for (const Code code : {Code::kCorrupt, Code::kIoError, Code::kNoSpace}) {
    bool failed = true;
    for (uint64_t reads = 0; failed; ++reads) {
      Restore();
      node_.env.FailReadsAfter(reads, code);
      auto opened = ShardStore::Open(node_.env, {}, nullptr);
      failed = !opened.ok() || !(*opened)->ListUnserved().empty();
      if (opened.ok()) {
        node_.store = *std::move(opened);
        ASSERT_OK(node_.Settle());
        Reload();
      }
      node_.env.FailReadsAfter(std::nullopt);
      if (node_.store == nullptr) node_.Restart();
      Reload();  // The list, and then its copies.
      Reload();
      ASSERT_TRUE(node_.ServesAll()) << "after " << reads << " reads";
      ASSERT_TRUE(node_.store->ListUnserved().empty());
      node_.Crash(reads);
      ASSERT_TRUE(node_.ServesAll());
    }
  }
}

// Two lists are lost in turn, and each has version 3 in another segment. A third is lost after they are read.
TEST_F(DamageTest, APowerCutBringsBackNoLostListWhoseSegmentsHaveGone) {
  const auto restart_with_read_errors = [&] {
    node_.env.FailReadsAfter(0);
    node_.Restart();
    node_.env.FailReadsAfter(std::nullopt);
  };
  for (uint64_t seed = 0; seed < 32; ++seed) {
    Restore();
    restart_with_read_errors();
    ASSERT_OK(node_.Publish(3, 0, {{"t", Fill(TableAction::kReplace, 3, 8, 4)}}));
    restart_with_read_errors();
    node_.store->Reload({});
    node_.store.reset();
    node_.env.Crash(seed);
    restart_with_read_errors();
    Reload();  // The lists, and then their copies.
    Reload();
    ASSERT_TRUE(node_.ServesAll()) << seed;
  }
}

TEST_F(DamageTest, ACopyWhoseDigestDiffersIsKeptUntilItIsDropped) {
  ASSERT_OK(EditRecord(node_.env, Key(3), [](SpeltList::Record& copy) { ++copy.tables[0].digest.checksum; }));
  ASSERT_THAT(node_.Restart().lost, ElementsAre(Key(3)));
  node_.Drop(1);
  node_.Drop(2);
  ASSERT_OK(node_.Settle());
  ASSERT_THAT(node_.Crash(0).lost, ElementsAre(Key(3)));
  EXPECT_THAT(node_.Segments(), ElementsAre("segment-3"));
  node_.Drop(3);
  EXPECT_THAT(node_.Segments(), IsEmpty());
}

TEST_F(DamageTest, ARejectedCopyStaysAsideThroughARestartUntilASoundOneReplacesIt) {
  node_.store->Reject(Key(3));
  node_.Crash(0);
  EXPECT_EQ(node_.store->Find(Key(3)), nullptr);
  EXPECT_TRUE(node_.store->ListUnserved().copies.at(Key(3)).rejected);
  EXPECT_THAT(node_.Segments(), Contains("segment-3"));
  ASSERT_OK(node_.Publish(3, 0, {{"t", Fill(TableAction::kReplace, 4, 8, 4)}}));
  EXPECT_THAT(*node_.env.List(), ElementsAre("copies", "segment-1", "segment-2", "segment-4"));
  node_.Crash(0);
  EXPECT_TRUE(node_.ServesAll());
}

TEST_F(DamageTest, ACopyThatIsSetAsideOutlastsAReplacementThatFailsAtAnyStep) {
  FailAReplacementAtEachStep(Code::kIoError);
}

TEST_F(DamageTest, AndOneThatFindsTheDiskFullAtAnyStep) { FailAReplacementAtEachStep(Code::kNoSpace); }

TEST_F(DamageTest, ReplacementsThatKeepFailingDoNotFillTheDisk) {
  const Changes rows = {{"t", Fill(TableAction::kReplace, 3, 8, 4)}};
  for (uint64_t attempt = 0; attempt < 1600; ++attempt) {
    node_.store->Unload(Key(3));
    for (const uint64_t steps : {attempt / 40, attempt % 40}) {
      node_.env.FailOnceAfter(steps);
      if (node_.Publish(3, 0, rows).ok()) break;
      ASSERT_LE(node_.Segments().size(), 4);
    }
    node_.env.FailAfter(std::nullopt);
    ASSERT_OK(node_.Settle());
  }
  node_.store->Unload(Key(3));
  for (uint64_t bytes = node_.env.TotalBytes();; ++bytes) {
    node_.env.SetCapacity(bytes);
    if (node_.Publish(3, 0, rows).ok()) break;
    ASSERT_EQ(node_.Segments().size(), 3);
  }
}

TEST_F(DamageTest, ANewerFormatIsRefusedAndLeftAlone) {
  const std::array<uint64_t, 2> format_and_checksum = {3, Checksum("future", 3)};
  node_.store.reset();
  ASSERT_OK((*node_.env.Create("copies"))
                ->Append(std::array<ByteSpan, 3>{
                    AsBytes("SHEAFREC"), std::as_bytes(std::span(format_and_checksum)), AsBytes("future")}));
  EXPECT_THAT(ShardStore::Open(node_.env, {}, nullptr).status().message(), HasSubstr("has format 3"));
  EXPECT_EQ(node_.Segments().size(), 3);
}

TEST_F(DamageTest, AScrubNoticesAnyFlippedByteAndHealsItFromMemory) {
  const std::vector<std::string> names = *backup_.List();
  for (const std::string& name : names) {
    for (uint64_t offset = 0; offset < SizeOf(name); ++offset) {
      Restore();
      node_.Restart();
      node_.env.Corrupt(name, offset);
      const Damage damage = node_.ScrubPass(16);
      ASSERT_THAT(damage.findings, Not(IsEmpty())) << name << " at " << offset;
      ASSERT_THAT(damage.lost, IsEmpty());
      ASSERT_OK(node_.Settle());
      ASSERT_THAT(node_.Crash(offset).findings, IsEmpty());
      ASSERT_TRUE(node_.ServesAll());
    }
  }
}

TEST_F(DamageTest, AScrubMendsTheListOfANodeWithNoCopies) {
  for (const CopyKey& key : node_.store->List()) node_.store->Drop(key);
  ASSERT_OK(node_.Settle());
  node_.env.Corrupt("copies", SizeOf("copies") - 1);
  EXPECT_THAT(node_.ScrubPass().findings, ElementsAre(HasSubstr("the list of copies is damaged")));
  ASSERT_OK(node_.Settle());
  EXPECT_THAT(node_.Crash(0).findings, IsEmpty());
}

TEST_F(DamageTest, AScrubReloadsDamagedMemoryFromDisk) {
  FlipARowInMemory(1);
  const Damage damage = node_.ScrubPass();
  EXPECT_THAT(damage.findings, Contains("table 't' is damaged in memory"));
  EXPECT_THAT(damage.lost, IsEmpty());
  EXPECT_TRUE(node_.ServesAll());
}

TEST_F(DamageTest, ACheckOfOneCopyMendsItsMemoryAtOnce) {
  FlipARowInMemory(1);
  EXPECT_THAT(node_.store->CheckMemory(std::array{Key(3), Key(9)}).findings, IsEmpty());
  EXPECT_THAT(node_.store->CheckMemory(std::array{Key(2)}).findings,
              ElementsAre("table 't' is damaged in memory"));
  EXPECT_TRUE(node_.ServesAll());
}

TEST_F(DamageTest, AReloadThatFailsForAPassingReasonKeepsTheDiskAndIsRetried) {
  FlipARowInMemory(1);
  node_.env.FailOpens(true);
  while (node_.store->Find(Key(1)) != nullptr) node_.store->Scrub(16);
  node_.Drop(3);
  ASSERT_OK(node_.Settle());
  EXPECT_THAT(node_.Segments(), ElementsAre("segment-1", "segment-2"));

  node_.env.FailOpens(false);
  Reload();
  EXPECT_TRUE(node_.ServesAll());
  EXPECT_THAT(node_.Crash(0).findings, IsEmpty());
  EXPECT_THAT(node_.store->List(), ElementsAre(Key(1), Key(2)));
}

TEST_F(DamageTest, AScrubChecksTablesThatWereMovedAfterItsPassBegan) {
  ASSERT_OK(node_.Publish(4, 0, {{"t", Fill(TableAction::kReplace, 4, 8, 30'000)}}));
  ASSERT_OK(node_.Publish(5, 4, {{"t", {TableAction::kPatch, 30'000, {}, {0, 1, 2, 4, 5, 6}}}}));
  node_.Drop(4);
  ASSERT_FALSE(node_.store->Scrub(1).pass_complete);
  const std::byte* place = node_.store->Find(Key(5))->Find(0, 3);
  ASSERT_OK(node_.store->Maintain());
  ASSERT_NE(node_.store->Find(Key(5))->Find(0, 3), place);
  FlipARowInMemory(5);
  EXPECT_THAT(node_.ScrubPass().findings, Contains("table 't' is damaged in memory"));
  EXPECT_TRUE(node_.ServesAll());
}

TEST_F(DamageTest, DamageFromBeforeAMoveIsStillFound) {
  ASSERT_OK(node_.Publish(4, 0, {{"t", Fill(TableAction::kReplace, 4, 8, 30'000)}}));
  ASSERT_OK(node_.Publish(5, 4, {{"t", {TableAction::kPatch, 30'000, {}, {0, 1, 2, 4, 5, 6}}}}));
  node_.Drop(4);
  ASSERT_FALSE(node_.store->Scrub(1).pass_complete);
  FlipARowInMemory(5);
  ASSERT_OK(node_.store->Maintain());
  EXPECT_THAT(node_.ScrubPass().findings, Contains("table 't' is damaged in memory"));
  EXPECT_TRUE(node_.ServesAll());
}

TEST(Scrub, FindsDamagedMemoryThoughEachVersionRetiresBeforeItsCheckEnds) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(TableAction::kReplace, 1, 20'000, 4)}}));
  *const_cast<std::byte*>(node.store->Find(Key(1))->Find(0, 777)) ^= std::byte{1};
  std::vector<std::string> findings;
  for (uint64_t number = 2, passes = 0; passes == 0; ++number) {
    const ScrubProgress step = node.store->Scrub(50'000);
    std::ranges::copy(step.damage.findings, std::back_inserter(findings));
    passes += step.pass_complete ? 1 : 0;
    ASSERT_OK(node.Publish(number, number - 1, {{"t", Fill(TableAction::kPatch, number, 1, 4)}}));
    node.Drop(number - 1);
  }
  EXPECT_THAT(findings, ElementsAre("table 't' is damaged in memory"));
  EXPECT_TRUE(node.ServesAll());
}

TEST(Scrub, ReloadsOnlyTheDamagedTableSoAnotherOutlivesItsDamagedFile) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"a", Fill(TableAction::kReplace, 1, 8, 4)}}));
  ASSERT_OK(node.Publish(2, 1, {{"b", Fill(TableAction::kReplace, 2, 8, 4)}}));
  node.env.Corrupt("segment-1", 20);
  *const_cast<std::byte*>(node.store->Find(Key(2))->Find(1, 3)) ^= std::byte{1};
  const CopyHandle untouched = node.store->Find(Key(1));
  EXPECT_THAT(node.ScrubPass().lost, IsEmpty());
  EXPECT_EQ(node.store->Find(Key(1)), untouched);
  ASSERT_OK(node.Settle());
  EXPECT_THAT(node.Crash(0).findings, IsEmpty());
  EXPECT_TRUE(node.ServesAll());
}

TEST(Mending, WritesRowsThatBranchesShareOnceWhicheverIsDroppedMeanwhile) {
  constexpr uint64_t kRows = 6000;
  constexpr uint32_t kRowBytes = 1000;
  for (const uint64_t dropped : {0, 2, 3, 4}) {
    Node node;
    ASSERT_OK(node.Publish(1, 0, {{"t", Fill(TableAction::kReplace, 1, kRows, kRowBytes)}}));
    for (uint64_t number = 2; number <= 4; ++number) {
      Change delta = Fill(TableAction::kPatch, number, 10, kRowBytes, kRows - 5 * number);
      delta.deletes = {number};
      ASSERT_OK(node.Publish(number, 1, {{"t", delta}}));
    }
    node.Drop(1);
    node.env.SetCapacity(23 * kRows * kRowBytes / 10);
    node.env.Corrupt("segment-1", 100);
    node.ScrubPass(kRows * kRowBytes);
    ASSERT_OK(node.store->Maintain());
    node.Drop(dropped);
    ASSERT_OK(node.Settle());
    EXPECT_THAT(node.Crash(0).findings, IsEmpty());
    EXPECT_TRUE(node.ServesAll());
  }
}

TEST_F(DamageTest, AScrubRewritesASegmentThatCannotBeRead) {
  node_.env.FailReadsOf("segment-3", true);
  EXPECT_THAT(node_.ScrubPass().findings, ElementsAre(HasSubstr("cannot read segment-3")));
  ASSERT_OK(node_.Settle());
  EXPECT_THAT(node_.Crash(0).findings, IsEmpty());
  EXPECT_TRUE(node_.ServesAll());
}

TEST(Rewriting, CountsItsIdsAndGoesOnWhenMemoryIsShort) {
  constexpr uint64_t kRows = 6000;
  for (const uint64_t used_mebibytes : {0, 64}) {
    Node node;
    ASSERT_OK(node.Publish(1, 0, {{"t", Fill(TableAction::kReplace, 1, kRows, 1000)}}));
    node.env.Corrupt("segment-1", 20);
    ASSERT_THAT(node.ScrubPass().findings, Not(IsEmpty()));
    const TestMemoryLimit limit(64, used_mebibytes);
    const size_t room = MemoryRoom();
    ASSERT_OK(node.store->Maintain().status());
    EXPECT_EQ(room - MemoryRoom(), std::min(room, kRows * sizeof(uint64_t)));
    ASSERT_OK(node.Settle());
    TestMemoryLimit::Set(64);
    EXPECT_THAT(node.Restart().findings, IsEmpty());
    EXPECT_TRUE(node.ServesAll());
  }
}

TEST(Sweeping, MendsASegmentThatItCannotReadButNoneForAFailedWrite) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(TableAction::kReplace, 1, 20, 8000)}}));
  ASSERT_OK(node.Publish(2, 1, {{"t", Fill(TableAction::kPatch, 2, 12, 8000)}}));
  node.Drop(1);
  node.env.FailAfter(0);
  EXPECT_EQ(node.Settle().code(), Code::kIoError);
  EXPECT_FALSE(node.store->usage().damaged);
  node.env.FailAfter(std::nullopt);
  node.env.FailReadsOf("segment-1", true);
  EXPECT_EQ(node.Settle().code(), Code::kIoError);
  ASSERT_OK(node.Settle());
  EXPECT_THAT(node.Crash(0).findings, IsEmpty());
  EXPECT_TRUE(node.ServesAll());
}

// Open, so this is expected to fail: journal/bugs/set-aside-keeps-deleted-rows.md.
TEST_F(DamageTest, KnownGapAPurgeRemovesTheDeletedRowsOfACopyThatIsSetAside) {
  node_.Drop(1);
  node_.env.Corrupt("segment-2", 20);
  ASSERT_THAT(node_.Restart().lost, ElementsAre(Key(2)));
  node_.store->Purge();
  ASSERT_OK(node_.Settle());
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(node_.Segments(), Not(Contains("segment-1"))), "segment-1");
}

TEST_F(DamageTest, ACopyIsLostWhenMemoryAndDiskAreBothDamaged) {
  FlipARowInMemory(3);
  node_.env.Corrupt("segment-3", 20);
  EXPECT_THAT(node_.ScrubPass().lost, ElementsAre(Key(3)));
  EXPECT_EQ(node_.store->Find(Key(3)), nullptr);
}

TEST_F(DamageTest, DamagedMemoryIsNeverWrittenToDisk) {
  node_.env.Corrupt("segment-3", 20);
  ASSERT_THAT(node_.ScrubPass().lost, IsEmpty());
  FlipARowInMemory(3);
  EXPECT_EQ(node_.Settle().code(), Code::kCorrupt);
  EXPECT_THAT(node_.store->Scrub(1).damage.lost, ElementsAre(Key(3)));
}

TEST_F(DamageTest, ASealFirstRewritesAnInheritedSegmentThatIsGone) {
  ASSERT_OK(node_.env.Remove("segment-1"));
  ASSERT_OK(node_.Publish(4, 2, {{"t", Fill(TableAction::kPatch, 4, 1, 4)}}));
  EXPECT_THAT(node_.Crash(0).findings, IsEmpty());
  EXPECT_TRUE(node_.ServesAll());
}

TEST_F(DamageTest, ASealFirstRewritesAListThatIsGone) {
  ASSERT_OK(node_.env.Remove("copies"));
  ASSERT_OK(node_.store->Seal({.key = Key(3), .tables = SealTables(node_.models[3], {})}));
  node_.Crash(0);
  EXPECT_TRUE(node_.ServesAll());
}

enum class Mishap : uint8_t { kProcessDies, kProcessDiesAndRestarts, kOneCallFails };

class PowerCut : public testing::TestWithParam<Mishap> {};

// A delta, a drop and a compaction, with the mishap at each of their steps in turn. Then the power goes.
TEST_P(PowerCut, ConfirmedVersionsSurviveIt) {
  constexpr uint64_t kSteps = 28;
  Node start;
  ASSERT_OK(start.Publish(1, 0, {{"t", Fill(TableAction::kReplace, 1, 20, 8000)}}));
  ASSERT_OK(start.Publish(2, 1, {{"t", Fill(TableAction::kPatch, 2, 12, 8000)}}));
  const Changes delta = {{"t", Fill(TableAction::kPatch, 3, 1, 8000)}};
  for (uint64_t steps = 0; steps <= kSteps; ++steps) {
    for (uint64_t seed = 0; seed < 8; ++seed) {
      Node node;
      node.store.reset();
      node.env.CopyFrom(start.env);
      node.models = start.models;
      node.Restart();
      GetParam() == Mishap::kOneCallFails ? node.env.FailOnceAfter(steps) : node.env.FailAfter(steps);
      std::ignore = node.Publish(3, 2, delta);
      node.Drop(1);
      std::ignore = node.Settle();
      if (steps == kSteps) {  // The steps cover all the work.
        ASSERT_THAT(node.Segments(), ElementsAre("segment-2", "segment-3", "segment-4"));
      }
      if (GetParam() == Mishap::kProcessDiesAndRestarts) {
        node.env.FailAfter(std::nullopt);
        node.Restart();
        // The node will vouch for whatever it finds.
        if (node.store->Find(Key(3)) != nullptr) node.models[3] = Apply(node.models[2], delta);
      }
      node.Crash(steps * 100 + seed);
      ASSERT_TRUE(node.ServesAll()) << "after " << steps << " steps, seed " << seed;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(AtAnyStep, PowerCut,
                         testing::Values(Mishap::kProcessDies, Mishap::kProcessDiesAndRestarts,
                                         Mishap::kOneCallFails));

}  // namespace
}  // namespace sheaf::store_test
