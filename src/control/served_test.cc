// Bases and targets that have retired.
#include "control/test_cluster.h"

namespace sheaf {
namespace {

using testing::ElementsAre;

class ServedTest : public testing::Test, public TestCluster {
 protected:
  using TestCluster::Run;

  ServedTest() : TestCluster(1) {}

  Result<uint64_t> Delta(std::optional<uint64_t> base) {
    return Publish({.key = Cat("delta ", ++keys_),
                    .base = base,
                    .tables = {{.name = "a", .change = ChangeKind::kPatch}}});
  }

  Result<uint64_t> PublishWith(const std::string& dense, bool hold = false) {
    BeginDraft request = Replace(Cat("publish ", ++keys_));
    request.label = dense;
    request.meta["dense"] = dense;
    request.hold = hold;
    return Publish(request);
  }

 private:
  int keys_ = 0;
};

TEST_F(ServedTest, OnlyAVersionThatWasCurrentInTheModelIsABase) {
  ASSERT_THAT(Publish(Replace("first")), IsVersion(1));
  ASSERT_THAT(Publish(Replace("served", {"b"})), IsVersion(2));
  ASSERT_THAT(PublishWith("held", true), IsVersion(3));
  ASSERT_TRUE(Call<Empty>(kChangeVersion, ChangeVersion{3, VersionAction::kDiscard}).ok());
  BeginDraft others = Replace("others");
  others.model = "ctr";
  ASSERT_THAT(Publish(others), IsVersion(4));
  ASSERT_TRUE(Call<Empty>(kDropModel, DropModel{"ctr", true}).ok());
  ASSERT_TRUE(Call<Empty>(kRecover, Recover{.next_version = 100}).ok());
  for (int i = 100; i < 160; ++i) ASSERT_THAT(Publish(Replace(Cat(i), {"b"})), IsVersion(i));
  Run(15s);
  for (const uint64_t base : {3, 4, 5, 99})
    EXPECT_THAT(Delta(base), FailsWith(Code::kConflict, "was current"));
  EXPECT_THAT(Delta(2), IsVersion(160));
}

TEST_F(ServedTest, ADeltaAfterARestoreMustNameItsBase) {
  ASSERT_THAT(Publish(Replace("first")), IsVersion(1));
  ASSERT_TRUE(Call<Empty>(kRecover, Recover{.next_version = 100}).ok());
  EXPECT_THAT(Delta(std::nullopt), FailsWith(Code::kConflict, "--base 1"));
  EXPECT_THAT(Delta(1), IsVersion(100));
  EXPECT_THAT(Delta(std::nullopt), IsVersion(101));
}

TEST_F(ServedTest, ARollbackToARetiredVersionBringsItsOwnMetadataAndLabel) {
  checksum_of_next_table = 7;
  ASSERT_THAT(PublishWith("good"), IsVersion(1));
  ASSERT_THAT(PublishWith("bad"), IsVersion(2));
  Run(15s);
  ASSERT_THAT(Retained(), ElementsAre(2));
  ASSERT_THAT(Publish(Rollback("back", 1)), IsVersion(3));
  EXPECT_EQ(Saved().Current()->manifest.meta.at("dense"), "good");
  EXPECT_EQ(Saved().Current()->manifest.label, "good");
}

TEST_F(ServedTest, ARollbackToAForgottenVersionIsRefused) {
  checksum_of_next_table = 7;
  BeginDraft request = Replace("");
  for (int i = 1; i <= 60; ++i) {
    request.key = Cat(i);
    request.meta["notes"] = Cat(i, std::string(4000, 'x'));
    ASSERT_THAT(Publish(request), IsVersion(i));
  }
  Run(15s);
  EXPECT_THAT(Publish(Rollback("too far", 1)), FailsWith(Code::kNotFound, "is retired"));
  EXPECT_THAT(Publish(Rollback("near", 55)), IsVersion(61));
}

TEST_F(ServedTest, APromotionDoesNotUndoARollbackOfMetadataAlone) {
  checksum_of_next_table = 7;
  ASSERT_THAT(PublishWith("good"), IsVersion(1));
  ASSERT_THAT(PublishWith("bad"), IsVersion(2));
  BeginDraft held = Replace("held", {"b"});
  held.hold = true;
  ASSERT_THAT(Publish(held), IsVersion(3));
  ASSERT_THAT(Publish(Rollback("back", 1)), IsVersion(4));
  BeginDraft promote{.key = "promote", .kind = DraftKind::kPromotion, .rollback_to = 3};
  EXPECT_THAT(Publish(promote), FailsWith(Code::kConflict, "version 4"));
  promote.base = 4;
  EXPECT_THAT(Publish(promote), IsVersion(5));
}

}  // namespace
}  // namespace sheaf
