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

TEST(Supersedes, RefusesOldLeadersAndOtherClusters) {
  const CatalogStamp held{kCluster, {2, 10}, 0, 5, 6};
  EXPECT_TRUE(Supersedes({kCluster, {2, 11}, 0, 5, 6}, held));
  EXPECT_FALSE(Supersedes(held, held));
  EXPECT_FALSE(Supersedes({kCluster, {1, 99}, 0, 5, 6}, held));
  EXPECT_FALSE(Supersedes({{2, 2}, {3, 99}, 0, 9, 9}, held));
  EXPECT_FALSE(Supersedes({{}, {3, 99}, 0, 9, 9}, held));
  EXPECT_TRUE(Supersedes(held, {{}, {3, 99}, 0, 0, 0}));
  EXPECT_FALSE(Supersedes(held, {{2, 2}, {3, 99}, 0, 0, 1})) << "though that cluster has published nothing";
}

TEST(MayReplace, RefusesANewerCatalogThatDoesNotFollowUntilItsHistoryIsDiscarded) {
  const CatalogStamp restored{kCluster, {2, 7}, 0, 4, 4};
  const CatalogStamp held{kCluster, {2, 10}, 0, 5, 6};
  Catalog offered;
  offered.stamp = {kCluster, {3, 99}, 0, 4, 4};
  offered.lineage.Succeed(restored);
  EXPECT_TRUE(MayReplace(offered, restored, "node"));
  EXPECT_FALSE(MayReplace(offered, held, "node"));
  offered.discarded_histories["node"] = held.ballot();
  EXPECT_TRUE(MayReplace(offered, held, "node"));
  EXPECT_FALSE(MayReplace(offered, held, "another node"));
}

TEST(Lineage, RemembersAnAcceptedLossAfterItHasForgottenTheLeaders) {
  const CatalogStamp ancient{kCluster, {1, 3}};
  const CatalogStamp found{kCluster, {2, 7}};
  const CatalogStamp lost{kCluster, {4, 20}};
  Lineage lineage;
  lineage.Succeed(ancient);
  lineage.Succeed(found);
  lineage.branches.push_back({.parent = found, .ballot = {kSkippedAtLoss, 0}});
  CatalogStamp own{kCluster, {kSkippedAtLoss, 8}};
  for (size_t i = 0; i < 2 * Lineage::kMostLeaders; ++i, ++own.revision.epoch) lineage.Succeed(own);
  EXPECT_TRUE(lineage.Includes(own, ancient));
  EXPECT_TRUE(lineage.Includes(own, found));
  EXPECT_FALSE(lineage.Includes(own, lost));
}

TEST(MayDropCopy, SparesAnotherHistorysCopyOfADiscardedSerial) {
  Random random(1);
  Catalog catalog = OneVersion();
  catalog.next_serial = 100;
  catalog.discarded.Add(6);
  catalog.lineage.branches = {{.ballot = {1, 11}}};
  const Lineage other{.branches = {{.ballot = {1, 22}}}};
  const Uid theirs = other.NewIdentity(6, random);
  EXPECT_TRUE(MayDropCopy(catalog, "new", catalog.lineage.NewIdentity(6, random), 0));
  EXPECT_FALSE(MayDropCopy(catalog, "new", theirs, 0));
  catalog.discarded_histories["new"] = {};
  EXPECT_TRUE(MayDropCopy(catalog, "new", theirs, 0));
}

TEST(ReadCatalog, TellsANewerLevelFromDamage) {
  Catalog catalog = OneVersion();
  EXPECT_EQ(ReadCatalog(Encode(catalog).span().subspan(1)).status().code(), Code::kCorrupt);
  catalog.level = kHighestLevel + 1;
  EXPECT_EQ(ReadCatalog(Encode(catalog).span()).status().code(), Code::kInvalidArgument);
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

TEST(Catalog, TellsOnlyRoutersWhichModelsAreOldest) {
  Catalog catalog = OneVersion();
  catalog.models["young"] = {.serial = 1, .first = 9};
  catalog.models["old"] = {.serial = 2, .first = 8};
  GetViewRequest request;
  EXPECT_TRUE(MakeView(catalog, request).serials_by_age.empty());
  request.lists_models = true;
  EXPECT_EQ(MakeView(catalog, request).serials_by_age, (std::vector<uint32_t>{2, 1}));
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
