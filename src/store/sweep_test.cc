// What a sweep leaves on the disk loads to what was published.
#include "store/sweep.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "store/test_util.h"

namespace sheaf::store_test {
namespace {

constexpr auto kPatch = TableAction::kPatch;
constexpr uint32_t kRowBytes = 64;

// Versions 3 and 4 both lie on a layer of deletes.
class SweepTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(node_.Publish(1, 0, {{"t", Fill(TableAction::kReplace, 1, 5000, kRowBytes)}}));
    ASSERT_OK(node_.Publish(2, 1, {{"t", {kPatch, kRowBytes, {}, {1, 2, 3}}}}));
    ASSERT_OK(node_.Publish(3, 2, {{"t", Fill(kPatch, 3, 10, kRowBytes, 100)}}));
    Change change = Fill(kPatch, 4, 2000, kRowBytes, 3000);
    change.deletes = {10};
    ASSERT_OK(node_.Publish(4, 2, {{"t", change}}));
    node_.Drop(1);
    node_.Drop(2);
  }

  Node node_;
};

TEST_F(SweepTest, KeepsDeletesThatOnlyACopyWhichWasSetAsideNeeds) {
  node_.store->Unload(Key(3));
  ASSERT_OK(node_.Settle());
  ASSERT_THAT(node_.store->Reload(std::array{Key(3)}), testing::SizeIs(1));
  for (uint64_t number = 5; number < 8; ++number) {
    ASSERT_OK(node_.Publish(number, number - 1, {{"t", Fill(kPatch, number, 2000, kRowBytes, 3000)}}));
    node_.Drop(number - 1);
  }
  ASSERT_OK(node_.Settle());
  EXPECT_THAT(node_.store->CheckMemory({}).findings, testing::IsEmpty());
  EXPECT_THAT(node_.Restart().findings, testing::IsEmpty());
  EXPECT_TRUE(node_.ServesAll());
}

TEST_F(SweepTest, FailsAndAsksForARewriteIfANewChainLacksItsDigest) {
  const CopyRecord record = *ReadCopyList(node_.env)->copies.back();
  for (const bool lacks_deletes : {false, true}) {
    std::vector<Layer> layers = record.chains[0].From(0);
    if (lacks_deletes) layers.erase(layers.begin() + 1);
    const Chain chain(layers);
    Sweep sweep(node_.env, 100, {.walks = {{chain, 0, record.tables[0].digest}}}, 10'000, 1);
    Result<bool> complete = false;
    while (complete.ok() && !*complete) complete = sweep.Step();
    EXPECT_EQ(complete.status().code(), lacks_deletes ? Code::kCorrupt : Code::kOk);
    EXPECT_EQ(sweep.damaged_sources().size(), lacks_deletes ? 2 : 0);
  }
}

TEST_F(SweepTest, TheCheckOfAChainsEndNoticesAMissingDelete) {
  const CopyRecord record = *ReadCopyList(node_.env)->copies.front();
  const Chain& chain = record.chains[0];
  LayerReader reader(node_.env);
  ChainCheck check(reader, {{chain[0], chain[2]}, record.tables[0].digest, {chain[1], chain[2]}, {chain[2]}},
                   10'000, 1);
  ChainCheck::Verdict verdict = ChainCheck::Verdict::kOpen;
  while (verdict == ChainCheck::Verdict::kOpen) verdict = *check.Step();
  EXPECT_EQ(verdict, ChainCheck::Verdict::kWrong);
}

}  // namespace
}  // namespace sheaf::store_test
