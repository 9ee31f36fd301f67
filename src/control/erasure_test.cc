// The rules of erasure, among nodes that have no rows. tests/sim checks the rows.
#include <numeric>

#include "control/erasure_book.h"
#include "control/test_cluster.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

std::vector<uint64_t> Range(uint64_t first, size_t count) {
  std::vector<uint64_t> ids(count);
  std::iota(ids.begin(), ids.end(), first);
  return ids;
}

TEST(ErasureBook, HoldsExactlyWhatWasAddedAndNotLiftedInFewPages) {
  ErasureBook book;
  ErasedList list;
  std::set<uint64_t> expected;
  Random random(1);
  for (int step = 0; step < 300; ++step) {
    const ErasureMode mode = step == 200     ? ErasureMode::kSet
                             : step % 5 == 4 ? ErasureMode::kLift
                                             : ErasureMode::kAdd;
    const std::vector<uint64_t> ids =
        Range(random.Below(200'000), step % 100 == 0 ? 70'000 : 1 + random.Below(50));
    const size_t before = expected.size();
    if (mode == ErasureMode::kSet) expected.clear();
    for (const uint64_t id : ids)
      mode == ErasureMode::kLift ? void(expected.erase(id)) : void(expected.insert(id));
    const EditedList edited = book.Edit(list, {.ids = {{"t", ids}}, .mode = mode, .salt = Uid::New(random)});
    list = edited.list;
    ASSERT_EQ(before + edited.added - edited.lifted, expected.size());
    ASSERT_EQ(CountErased(list), expected.size());
    ASSERT_LT(list.at("t").size(), 20);
  }
  std::set<uint64_t> listed;
  for (const ErasedPageRef& page : list.at("t"))
    listed.insert(book.pages().at(page.checksum)->ids.begin(), book.pages().at(page.checksum)->ids.end());
  EXPECT_EQ(listed, expected);
}

class Erasure : public testing::Test, public TestCluster {
 protected:
  using TestCluster::Run;

  Erasure() : TestCluster(2) {}

  BeginDraft Erasing(std::vector<uint64_t> ids, ErasureMode mode = ErasureMode::kAdd) {
    BeginDraft request{.key = Cat("erasure ", ++keys_), .parts = 0};
    request.erasures = {.ids = {{"a", std::move(ids)}}, .mode = mode};
    return request;
  }
  Result<DraftStatus> Begin(const BeginDraft& request) { return Call<DraftStatus>(kBeginRebalance, request); }
  Result<uint64_t> Erase(std::vector<uint64_t> ids) {
    SHEAF_ASSIGN(const DraftStatus draft, Begin(Erasing(std::move(ids))));
    return Commit({draft.id, draft.key});
  }

  int keys_ = 0;
};

TEST_F(Erasure, WaitsForTheEndOfAnUpgradeSinceAnEarlierNodeWouldKeepTheRows) {
  nodes["s0r0"].level = kLowestLevel;
  ASSERT_THAT(Publish(Replace("whole")), IsVersion(1));
  const DraftRef earlier = *Write(Replace("earlier"));
  EXPECT_THAT(Erase({1}).status().message(), HasSubstr("must wait until every server runs this release"));
  nodes["s0r0"].level = kHighestLevel;
  Restart("s0r0");
  Run(2s);
  EXPECT_THAT(Erase({1}), IsVersion(2));
  EXPECT_THAT(Commit(earlier), IsVersion(3));
  EXPECT_NE(Saved().Current()->tables[0].erasures, 0);
}

TEST_F(Erasure, IsNoChangeForARollbackThatNamesABase) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  ASSERT_THAT(Publish(Replace("two")), IsVersion(2));
  BeginDraft rollback = Rollback("back", 1);
  rollback.base = 2;
  const DraftRef begun = *Write(rollback);
  ASSERT_THAT(Erase({1}), IsVersion(3));
  ASSERT_THAT(Erase({2}), IsVersion(4));
  EXPECT_THAT(Commit(begun), IsVersion(5));
}

TEST_F(Erasure, DoesNotWaitForARebuildWithAnotherPlan) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  BeginDraft rebuild = Replace("lanes");
  rebuild.lanes = 2;
  rebuild.whole_lanes = true;
  const DraftRef begun = *Write(rebuild);
  ASSERT_THAT(Erase({1}), IsVersion(2));
  EXPECT_THAT(Commit(begun), IsVersion(3));
}

TEST_F(Erasure, PassesTheUploadOfAnExportAndALiftDoesNot) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  BeginDraft exported = Replace("export");
  exported.erasures = Erasing(Range(100, 10)).erasures;
  EXPECT_EQ(Call<DraftStatus>(kBeginDraft, exported).status().code(), Code::kPermissionDenied);
  ASSERT_TRUE(Begin(exported).ok());
  const DraftRef begun = *Write(exported);
  ASSERT_THAT(Erase({1, 2}), IsVersion(2));
  EXPECT_EQ(Begin(Erasing({1}, ErasureMode::kLift))->phase, DraftPhase::kWaiting);
  ASSERT_THAT(Commit(begun), IsVersion(3));
  EXPECT_EQ(CountErased(Saved().default_model.erased), 12);
}

TEST_F(Erasure, RefusesIdsOutOfOrder) {
  ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
  EXPECT_EQ(Erase({2, 1}).status().code(), Code::kInvalidArgument);
}

}  // namespace
}  // namespace sheaf
