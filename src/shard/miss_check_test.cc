#include "shard/miss_check.h"

#include <gtest/gtest.h>

#include "store/test_util.h"

namespace sheaf::store_test {
namespace {

// Shard 0 of 4, in two lanes, with an empty laned table and an empty wide one: every ID is missing.
class MissCheckTest : public testing::Test {
 protected:
  MissCheckTest() {
    const Change empty{TableAction::kReplace, 8};
    SHEAF_CHECK(node_.Publish(1, 0, {{"laned", empty}, {"wide", empty}}).ok());
    catalog_.versions.emplace_back().manifest = manifest_;
  }

  Code Ask(uint32_t table, uint64_t id) const {
    const std::array<CallSection, 3> sections = {{{1 - table, 1}, {table, 0}, {table, 1}}};
    const std::array statuses = {RowStatus::kFound, RowStatus::kMissing};
    return check_.Check(*node_.store->Find(Key(1)), sections, std::array{id + 1, id}, statuses.data()).code();
  }

  const Manifest manifest_{.identity = Key(1).version,
                           .plan = {.shards = 4, .lanes = 2},
                           .tables = {{.name = "laned", .laned = true}, {.name = "wide"}}};
  Node node_;
  Catalog catalog_;
  MissCheck check_;
};

TEST_F(MissCheckTest, OnlyTheShardsOwnIdsMayBeMissing) {
  check_.Learn(catalog_, [](const Uid&) { return true; });
  for (uint32_t table = 0; table < 2; ++table) {
    const Placement placement(manifest_.plan, manifest_.tables[table]);
    for (uint64_t id = 0; id < 200; ++id) {
      ASSERT_EQ(Ask(table, id), placement.ShardOf(id, 0) == 0 ? Code::kOk : Code::kInvalidArgument);
    }
  }
}

TEST_F(MissCheckTest, NothingIsMissingUnderAnUnknownPlan) {
  EXPECT_EQ(Ask(0, 1), Code::kVersionUnavailable);
  check_.Learn(catalog_, [](const Uid&) { return true; });
  check_.Learn(Catalog(), [](const Uid&) { return true; });
  EXPECT_NE(Ask(0, 1), Code::kVersionUnavailable);
  check_.Learn(Catalog(), [](const Uid&) { return false; });
  EXPECT_EQ(Ask(0, 1), Code::kVersionUnavailable);
}

}  // namespace
}  // namespace sheaf::store_test
