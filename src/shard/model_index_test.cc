#include "shard/model_index.h"

#include <gtest/gtest.h>

#include "model/refusals.h"

namespace sheaf {
namespace {

constexpr uint32_t kCtr = 7;

Uid IdentityOf(uint64_t number) { return {1, number}; }

// The default model has versions 1 and 4. The model "ctr" has 2 and 5, and holds 3 and 6.
class ModelIndexTest : public testing::Test {
 protected:
  ModelIndexTest() {
    Catalog catalog{.stamp = {.published = 6}};
    for (uint64_t number = 1; number <= 6; ++number) {
      const bool is_ctr = number % 3 != 1;
      catalog.versions.push_back({.manifest = {.number = number,
                                               .identity = IdentityOf(number),
                                               .model = is_ctr ? "ctr" : kDefaultModelName,
                                               .model_serial = is_ctr ? kCtr : kDefaultModel,
                                               .held = number % 3 == 0}});
    }
    catalog.drafts.push_back({.id = IdentityOf(9), .model = "ctr"});
    index_.Learn(catalog);
  }

  Code Call(uint32_t model, uint64_t number, const ModelScope& scope) {
    news_ = {.newest = 6, .required = 4};
    return index_.Admit({.model = model, .number = number, .version = IdentityOf(number)}, scope, news_)
        .code();
  }

  ModelIndex index_;
  ModelIndex::News news_;
};

TEST_F(ModelIndexTest, NewsIsOfTheCallersModelAndNeverOfAHeldVersion) {
  ASSERT_EQ(Call(kDefaultModel, 1, {}), Code::kOk);
  EXPECT_EQ(std::pair(news_.newest, news_.required), std::pair(4UL, 4UL));
  ASSERT_EQ(Call(kCtr, 2, {}), Code::kOk);
  EXPECT_EQ(std::pair(news_.newest, news_.required), std::pair(5UL, 2UL));
}

TEST_F(ModelIndexTest, AVersionIsStillRequiredOnceItHasRetired) {
  Catalog catalog{.stamp = {.published = 7}};
  for (const uint64_t number : {1, 7})
    catalog.versions.push_back({.manifest = {.number = number, .identity = IdentityOf(number)}});
  for (const uint64_t number : {1, 4, 7}) catalog.default_model.served.Add(number);
  index_.Learn(catalog);
  ASSERT_EQ(Call(kDefaultModel, 1, {}), Code::kOk);
  EXPECT_EQ(news_.required, 4);
}

// Their copies stay in memory until the disk has the catalog, and the store has time to drop them.
TEST_F(ModelIndexTest, ADiscardOrADropEndsReadsAtOnce) {
  Catalog catalog{.stamp = {.published = 7}};
  catalog.versions.push_back(
      {.manifest = {.number = 7, .identity = IdentityOf(7), .model = "ctr", .model_serial = kCtr}});
  for (const uint64_t number : {2, 5, 7}) catalog.models["ctr"].served.Add(number);
  for (const uint64_t number : {2, 3, 5, 6}) catalog.discarded.Add(number);
  index_.Learn(catalog);
  EXPECT_EQ(Call(kCtr, 6, {}), Code::kVersionUnavailable);
  EXPECT_EQ(Call(kCtr, 5, {}), Code::kOk) << "it has only retired";
  EXPECT_EQ(Call(kCtr, 7, {}), Code::kOk);

  ++catalog.stamp.revision.sequence;
  catalog.versions.clear();
  catalog.models.clear();
  catalog.discarded.Add(7);
  index_.Learn(catalog);
  EXPECT_EQ(Call(kCtr, 7, {}), Code::kVersionUnavailable);
  EXPECT_EQ(Call(kCtr + 1, 8, {}), Code::kOk) << "a copy may be newer than the catalog";
  const ShardCallHeader call{.model = kCtr, .number = 7, .version = IdentityOf(7)};
  EXPECT_TRUE(TellsOfRemoval(index_.Admit(call, {{"ctr"}}, news_), Health::kServing))
      << "to its own reader too";
}

TEST_F(ModelIndexTest, RightsGoByTheVersionWhateverModelTheCallNames) {
  const ModelScope plain{{kDefaultModelName}};
  EXPECT_EQ(Call(kDefaultModel, 1, plain), Code::kOk);
  EXPECT_EQ(Call(kCtr, 2, plain), Code::kPermissionDenied);
  EXPECT_EQ(Call(kDefaultModel, 2, plain), Code::kPermissionDenied);
  EXPECT_EQ(index_.Admit(IdentityOf(9), plain).code(), Code::kPermissionDenied);
  EXPECT_EQ(Call(kDefaultModel, 8, plain), Code::kVersionUnavailable);
  EXPECT_EQ(Call(kDefaultModel, 8, {}), Code::kOk);
  EXPECT_EQ(Call(kCtr, 3, {{"c*"}}), Code::kOk);
  EXPECT_EQ(Call(kCtr, 3, {{"c", "ctr-*"}}), Code::kPermissionDenied);
}

TEST_F(ModelIndexTest, AModelCountsAsReadForAMinute) {
  const Time now = Time() + 1h;
  EXPECT_TRUE(index_.ReadInLastMinute(now).empty());
  ASSERT_EQ(Call(kCtr, 2, {}), Code::kOk);
  EXPECT_TRUE(index_.ReadInLastMinute(now).contains(kCtr));
  EXPECT_TRUE(index_.ReadInLastMinute(now + 59s).contains(kCtr));
  EXPECT_TRUE(index_.ReadInLastMinute(now + 61s).empty());
}

TEST_F(ModelIndexTest, FillingACacheIsNoRead) {
  ASSERT_TRUE(
      index_
          .Admit({.model = kCtr, .number = 2, .version = IdentityOf(2), .id_count = 9, .for_cache = 1}, {},
                 news_)
          .ok());
  EXPECT_TRUE(index_.ReadInLastMinute(Time() + 1h).empty());
}

}  // namespace
}  // namespace sheaf
