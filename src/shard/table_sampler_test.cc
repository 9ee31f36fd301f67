#include "shard/table_sampler.h"

#include <gtest/gtest.h>

#include "base/metrics.h"
#include "store/test_util.h"

namespace sheaf::store_test {
namespace {

class TableSamplerTest : public testing::Test {
 protected:
  // Each table is asked for two IDs, of which it lacks one.
  void PublishAndRead(uint64_t number, const std::string& model, const std::string& prefix, size_t tables) {
    Changes changes;
    for (size_t i = 0; i < tables; ++i) changes[Cat(prefix, i)] = Fill(TableAction::kReplace, i, 1, 4);
    ASSERT_OK(node_.Publish(number, 0, changes));
    Manifest& manifest = catalog_.versions.emplace_back().manifest;
    manifest.identity = Key(number).version;
    manifest.model = model;
    for (const auto& [name, change] : changes) manifest.tables.push_back({.name = name});
    Export();
    const std::array statuses = {RowStatus::kFound, RowStatus::kMissing};
    for (uint32_t i = 0; i < tables; ++i)
      sampler_.Add(*node_.store->Find(Key(number)), std::array{CallSection{i, 2}}, statuses.data());
    Export();
  }
  void Export() {
    ++catalog_.stamp.revision.sequence;
    sampler_.Export(catalog_);
  }
  static std::optional<double> Missing(const std::string& labels) {
    return FindMetric(RenderMetrics(), Cat("sheaf_table_sampled_missing_total{", labels, "}"));
  }

  Node node_;
  Catalog catalog_;
  TableSampler sampler_;
};

TEST_F(TableSamplerTest, ModelsCountTablesOfOneNameApart) {
  PublishAndRead(1, "ctr", "t", 1);
  PublishAndRead(2, "cvr", "t", 1);
  PublishAndRead(3, "cvr", "t", 1);
  EXPECT_EQ(Missing(R"(model="ctr",table="t0")"), 1);
  EXPECT_EQ(Missing(R"(model="cvr",table="t0")"), 2);
}

TEST_F(TableSamplerTest, DroppedTablesGiveTheirLabelsToOthers) {
  PublishAndRead(1, "ctr", "old", TableSampler::kMaxTables + 3);
  EXPECT_EQ(Missing(R"(model="ctr",table="")"), 3);
  catalog_.versions.clear();
  PublishAndRead(2, "ctr", "new", 1);
  EXPECT_EQ(Missing(R"(model="ctr",table="old0")"), std::nullopt);
  EXPECT_EQ(Missing(R"(model="ctr",table="new0")"), 1);
}

}  // namespace
}  // namespace sheaf::store_test
