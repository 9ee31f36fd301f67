// The functions that stored data depends on, with the values that format 1 gave. If a test here fails, rows
// on users' disks can no longer be found or verified: change the code, never the number.
#include <gmock/gmock.h>

#include "base/hash.h"
#include "control/retry_keys.h"
#include "model/manifest.h"
#include "model/records.h"
#include "protocol/catalog.h"

namespace sheaf {
namespace {

using testing::ElementsAre;

constexpr uint64_t kIds[] = {0, 1, 2, 1000, uint64_t{1} << 32, uint64_t{1} << 63, ~uint64_t{0}};

std::string Pattern(size_t bytes) {
  std::string text(bytes, '\0');
  for (size_t i = 0; i < bytes; ++i) text[i] = static_cast<char>(i * 37 % 251);
  return text;
}

// The first shard of each copy of the table, then the shard of each of kIds in the last copy.
std::vector<uint32_t> Shards(Plan plan, bool laned) {
  const Placement placement(plan, {.name = "user", .laned = laned});
  std::vector<uint32_t> shards(placement.copies());
  for (uint32_t copy = 0; copy < shards.size(); ++copy) shards[copy] = placement.FirstShard(copy);
  for (const uint64_t id : kIds) shards.push_back(placement.ShardOf(id, placement.copies() - 1));
  return shards;
}

TEST(Format1, Mix) {
  EXPECT_EQ(Mix(0), 0);
  EXPECT_EQ(Mix(1), 0x4179b061e0c0e0d0U);
  EXPECT_EQ(Mix(~uint64_t{0}), 0x448e29ced4103459U);
}

// XXH3 changes its method at 16, 128, 240 and 1,024 bytes.
TEST(Format1, Checksum) {
  EXPECT_EQ(Checksum(Pattern(0)), 0x2d06800538d394c2U);
  EXPECT_EQ(Checksum(Pattern(3)), 0x2b15aa0b3d075427U);
  EXPECT_EQ(Checksum(Pattern(16), 1), 0x83d14763096c2a0U);
  EXPECT_EQ(Checksum(Pattern(128), 1), 0x5ac9de084021330dU);
  EXPECT_EQ(Checksum(Pattern(240), 1), 0xd5268c820185572dU);
  EXPECT_EQ(Checksum(Pattern(241), 1), 0xddf1acb055395146U);
  EXPECT_EQ(Checksum(Pattern(5000)), 0x56f9bfd955ee8c04U);
  EXPECT_EQ(Checksum(Pattern(5000), ~uint64_t{0}), 0xbc4897e3ff8a5f88U);
}

TEST(Format1, SaltsAndKeys) {
  EXPECT_EQ(TableSalt("user"), 0x99e389d25c10af32U);
  EXPECT_EQ(TableSalt("größe"), 0xa6d7bbea01d4872cU);
  EXPECT_EQ(KeyOf(7, TableSalt("user")), 0x34d408c1ed74dbd5U);
  EXPECT_EQ(KeyOf(~uint64_t{0}, TableSalt("größe")), 0xd9bb151027745932U);
}

TEST(Format1, RowDigests) {
  const auto checksum = [](size_t row_bytes) {
    Digest digest;
    for (const uint64_t id : kIds) digest.Add(id, Pattern(row_bytes).data(), row_bytes);
    return digest.checksum;
  };
  EXPECT_EQ(checksum(0), 0xb0b616c1c41dabebU);  // as for deletes
  EXPECT_EQ(checksum(1), 0x38758281f451a5a7U);
  EXPECT_EQ(checksum(64), 0xdc1bfb1fb862fca6U);
  EXPECT_EQ(checksum(128), 0xfa0a31f869fd98efU);
  EXPECT_EQ(checksum(129), 0x689b2c9fc0fe9002U);
  EXPECT_EQ(checksum(4096), 0x375fc4be8cbb1bfbU);
}

TEST(Format1, ShardChecksum) {
  EXPECT_EQ(ShardChecksum(std::vector<Digest>{}), 0);
  EXPECT_EQ(ShardChecksum(std::vector<Digest>{{0, 0}}), 0x1cc140088f3b6becU);
  EXPECT_EQ(ShardChecksum(std::vector<Digest>{{3, 0x1234}, {0, 0}, {1, ~uint64_t{0}}}), 0xceca0290830e1957U);
}

TEST(Format1, PlacementUnderAPlainPlan) {
  EXPECT_THAT(Shards({.shards = 60}, false), ElementsAre(0, 54, 31, 1, 14, 20, 0, 10));
  EXPECT_THAT(Shards({.shards = 4000}, false), ElementsAre(0, 3618, 2073, 68, 957, 1388, 28, 684));
}

// Three lanes leave one of the 61 shards out.
TEST(Format1, PlacementUnderAnOverlappedPlan) {
  EXPECT_THAT(Shards({.shards = 61, .lanes = 3}, false), ElementsAre(0, 55, 31, 1, 14, 21, 0, 10));
  EXPECT_THAT(Shards({.shards = 61, .lanes = 3}, true), ElementsAre(0, 20, 40, 58, 50, 40, 44, 46, 40, 43));
}

TEST(Format1, PlacementUnderASplitPlan) {
  const Plan plan{.shards = 60, .lanes = 4, .wide_shards = 32};
  EXPECT_THAT(Shards(plan, false), ElementsAre(28, 56, 44, 28, 35, 39, 28, 33));
  EXPECT_THAT(Shards(plan, true), ElementsAre(0, 7, 14, 21, 27, 24, 21, 22, 23, 21, 22));
}

// A key that format 1 recorded must go on matching the request that made it.
TEST(Format1, FingerprintsOfRetryKeys) {
  const TableChange replace{.name = "user", .shape = TableShape{16, ElementType::kBfloat16}, .upserts = 1000};
  const TableChange patch{.name = "item", .change = ChangeKind::kPatch, .deletes = 5};
  const TableChange drop{.name = "old", .change = ChangeKind::kDrop};
  EXPECT_EQ(Format1Fingerprint({.tables = {replace}}), 0xb773c1a9U);
  EXPECT_EQ(Format1Fingerprint({.tables = {replace, patch, drop}}), 0x54ff3102U);
  EXPECT_EQ(Format1Fingerprint({.tables = {drop, patch, replace}}), 0x54ff3102U);
  EXPECT_EQ(Format1Fingerprint({.kind = DraftKind::kRollback, .rollback_to = 4}), 0xcbfe2b52U);
  EXPECT_EQ(Format1Fingerprint({.kind = DraftKind::kRebalance, .shards = 12}), 0x491d67bdU);
}

}  // namespace
}  // namespace sheaf
