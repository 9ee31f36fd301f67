#include "protocol/catalog.h"

#include <gtest/gtest.h>

#include <set>

namespace sheaf {
namespace {

constexpr Uid kCluster{1, 1};
constexpr Uid kVersion{42, 7};

Catalog OneVersion() {
  Catalog catalog;
  catalog.shard_count = catalog.replica_count = 1;
  for (const char* name : {"new", "old", "other"}) catalog.members[name].node.info.name = name;
  catalog.replicas = {{"new"}};
  VersionRecord& version = catalog.versions.emplace_back();
  version.manifest.number = catalog.stamp.published = 3;
  version.manifest.identity = kVersion;
  version.shard_checksums = {0};
  version.holders = {{"other", "new"}};
  version.released = {{"old"}};
  return catalog;
}

TEST(NumberSet, MatchesAPlainSetAndMergesItsRuns) {
  Random random(1);
  NumberSet numbers;
  std::set<uint64_t> model;
  while (model.size() < 50) {
    const uint64_t number = 1 + random.Below(50);
    numbers.Add(number);
    model.insert(number);
    for (uint64_t probe = 0; probe < 52; ++probe) ASSERT_EQ(numbers.Contains(probe), model.contains(probe));
  }
  EXPECT_EQ(numbers.runs.size(), 1U);
}

TEST(Supersedes, RefusesOldLeadersRestoredCatalogsAndOtherClusters) {
  const CatalogStamp held{kCluster, {2, 10}, 0, 5, 6};
  EXPECT_TRUE(Supersedes({kCluster, {2, 11}, 0, 5, 6}, held));
  EXPECT_FALSE(Supersedes(held, held));
  EXPECT_FALSE(Supersedes({kCluster, {1, 99}, 0, 5, 6}, held));
  EXPECT_FALSE(Supersedes({kCluster, {3, 99}, 0, 4, 6}, held));
  EXPECT_FALSE(Supersedes({kCluster, {3, 99}, 0, 5, 5}, held));
  EXPECT_FALSE(Supersedes({{2, 2}, {3, 99}, 0, 9, 9}, held));
  EXPECT_FALSE(Supersedes({{}, {3, 99}, 0, 9, 9}, held));
  EXPECT_TRUE(Supersedes(held, {{}, {3, 99}, 0, 0, 0}));
  EXPECT_TRUE(Supersedes(held, {{2, 2}, {3, 99}, 0, 0, 1})) << "that cluster has published nothing";
}

TEST(MayDropCopy, NeedsAnExplicitRecord) {
  Catalog catalog = OneVersion();
  catalog.next_serial = 100;
  EXPECT_TRUE(MayDropCopy(catalog, "old", kVersion, 0));
  EXPECT_FALSE(MayDropCopy(catalog, "unlisted", kVersion, 0));
  EXPECT_TRUE(MayDropCopy(catalog, "new", {43, 7}, 0)) << "an earlier candidate of the same draft";
  EXPECT_FALSE(MayDropCopy(catalog, "new", {43, 6}, 0));
  catalog.discarded.Add(6);
  EXPECT_TRUE(MayDropCopy(catalog, "new", {43, 6}, 0));
}

TEST(Catalog, MakesAViewThatNamesTheSameHolders) {
  const View view = MakeView(OneVersion());
  ASSERT_TRUE(view.Validate().ok());
  EXPECT_EQ(view.nodes[view.versions[0].holders[0][0]].name, "other");
  EXPECT_EQ(view.nodes[view.versions[0].holders[0][1]].name, "new");
}

TEST(Catalog, RefusesAnotherFormatAndDanglingNames) {
  Catalog catalog = OneVersion();
  ASSERT_TRUE(catalog.Validate().ok());
  catalog.members.erase("other");
  EXPECT_EQ(catalog.Validate().code(), Code::kCorrupt);
  catalog = OneVersion();
  ++catalog.format;
  EXPECT_EQ(catalog.Validate().code(), Code::kCorrupt);
}

}  // namespace
}  // namespace sheaf
