#include "mirror/judgement.h"

#include <gmock/gmock.h>

#include <set>
#include <tuple>

namespace sheaf {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr TableShape kShape{32, ElementType::kFloat32};

WatchedModel At(const std::string& cluster, uint64_t number) {
  const uint64_t id = Checksum(cluster);
  return {
      .cluster = cluster,
      .founding = {id, id},
      .version = {{.manifest = {.number = number, .identity = {id, number}, .tables = {{"t", kShape, 1000}}},
                   .tables = {{.digest = {1000, number}}}}}};
}

WatchedModel CopyOf(const WatchedModel& source) {
  WatchedModel copy = At("west", 1);
  copy.version = source.version;
  Manifest& manifest = copy.version.value().manifest;
  manifest.source = {source.cluster, source.founding, manifest.number, manifest.identity};
  return copy;
}

std::string RefusalOf(const WatchedModel& source, const WatchedModel& copy) {
  EXPECT_EQ(*JudgeCopy(source, copy, /*is_fresh=*/false, /*overwrites=*/true), CopyStanding::kAhead);
  EXPECT_EQ(*JudgeCopy(source, copy, /*is_fresh=*/true, /*overwrites=*/true), CopyStanding::kForeign);
  return JudgeCopy(source, copy, /*is_fresh=*/true, /*overwrites=*/false).status().message();
}

TEST(JudgeCopy, WhatTheSourceHasLostIsNotOverwritten) {
  const WatchedModel copy = CopyOf(At("east", 10));
  EXPECT_EQ(*JudgeCopy(At("east", 10), copy, false, false), CopyStanding::kCurrent);
  EXPECT_EQ(*JudgeCopy(At("east", 11), copy, false, false), CopyStanding::kBehind);
  EXPECT_THAT(RefusalOf(At("east", 9), copy), HasSubstr("has lost"));

  WatchedModel after_loss = At("east", 1'000'009);
  after_loss.skipped.runs = {{9, 1'000'008}};
  EXPECT_THAT(RefusalOf(after_loss, copy), HasSubstr("has lost"));
  WatchedModel restored = At("east", 11);
  restored.founding = {1, 1};
  EXPECT_THAT(RefusalOf(restored, copy), HasSubstr("restored"));
  EXPECT_THAT(RefusalOf(At("north", 11), copy), HasSubstr("the source is north"));
}

TEST(ChooseCrossing, WithoutABaseInTheSamePlacesATableIsCompared) {
  const WatchedVersion served = At("east", 10).version.value();
  WatchedVersion target = At("east", 12).version.value();
  EXPECT_THAT(ChooseCrossing(target, &served, &served).patched, ElementsAre("t"));
  EXPECT_THAT(ChooseCrossing(target, &served, nullptr).compared, ElementsAre("t"));
  target.manifest.plan.shards = 2;
  EXPECT_THAT(ChooseCrossing(target, &served, &served).compared, ElementsAre("t"));
}

TEST(WorkOf, ThePartsHaveEachStripeOfEachShardOnce) {
  for (const uint32_t shards : {1, 2, 7, 100}) {
    for (const uint32_t parts : {1, 2, 5, 64, 100}) {
      const Manifest target{.plan = {.shards = shards}, .tables = {{"c", kShape}, {"t", kShape}}};
      const DraftStatus draft{.tables = {{target.tables[0], ChangeKind::kPatch}, {target.tables[1]}},
                              .part_count = parts + 1};
      const CopyTerms terms{.compared = {"c"}};
      EXPECT_THAT(WorkOf(target, terms, draft, 0).compared, ElementsAre("c"));
      std::set<std::pair<uint32_t, uint32_t>> seen;
      const uint32_t stripes = WorkOf(target, terms, draft, 1).scans.at(0).stripes;
      for (uint32_t part = 1; part <= parts; ++part) {
        for (const ScanTable& scan : WorkOf(target, terms, draft, part).scans) {
          EXPECT_TRUE(scan.stripe < stripes && scan.stripes == stripes && scan.patched.empty());
          EXPECT_TRUE(seen.emplace(scan.shard, scan.stripe).second);
        }
      }
      EXPECT_EQ(seen.size(), shards * stripes);
    }
  }
}

}  // namespace
}  // namespace sheaf
