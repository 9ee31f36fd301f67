#include "protocol/partitioner.h"

#include <gtest/gtest.h>

#include <set>
#include <tuple>

namespace sheaf {
namespace {

// Shard, table, ID and row. A delete has an empty row.
using Records = std::multiset<std::tuple<uint32_t, std::string, uint64_t, std::string>>;

// Checks messages as a shard node would, and keeps their records.
class Receiver {
 public:
  Status Receive(uint32_t shard, uint16_t type, const Bytes& bytes) {
    EXPECT_FALSE(finished.contains(shard));
    largest_message = std::max(largest_message, bytes.size());
    if (type == kFinishUpload) {
      const FinishUpload finish = *Decode<FinishUpload>(bytes);
      EXPECT_EQ(finish.tables.size(), tallies_[shard].size());
      for (const TableTally& tally : finish.tables) EXPECT_EQ(tally, tallies_[shard][tally.table]);
      finished.insert(finish.shard);
      return {};
    }
    const WriteRows message = *Decode<WriteRows>(bytes);
    EXPECT_EQ(message.sequence, sequences_[shard]++);
    for (const RecordBatch& batch : message.batches) {
      SHEAF_TRY(batch.Validate());
      tallies_[shard][batch.table].table = batch.table;
      tallies_[shard][batch.table].Add(batch);
      for (size_t i = 0; i < batch.upserts(); ++i) {
        records.emplace(message.shard, batch.table, Load<uint64_t>(batch.ids.data() + i * sizeof(uint64_t)),
                        AsText(batch.rows.Slice(i * batch.row_bytes, batch.row_bytes)));
      }
      for (size_t i = 0; i < batch.deletes(); ++i) {
        records.emplace(message.shard, batch.table,
                        Load<uint64_t>(batch.deleted.data() + i * sizeof(uint64_t)), "");
      }
    }
    return {};
  }

  Records records;
  std::set<uint32_t> finished;
  size_t largest_message = 0;

 private:
  std::map<uint32_t, uint64_t> sequences_;
  std::map<uint32_t, std::map<std::string, TableTally>> tallies_;
};

class PartitionerTest : public ::testing::TestWithParam<Plan> {};
INSTANTIATE_TEST_SUITE_P(OverlappedAndSplit, PartitionerTest,
                         ::testing::Values(Plan{.shards = 7, .lanes = 3},
                                           Plan{.shards = 7, .lanes = 2, .wide_shards = 3}));

TEST_P(PartitionerTest, EveryRecordReachesEachOfItsShardsOnceInBoundedMessages) {
  const Plan plan = GetParam();
  const std::vector<TableEntry> tables = {
      {.name = "narrow", .shape = {3, ElementType::kUint8}},
      {.name = "laned", .shape = {1000, ElementType::kUint8}, .laned = true},
      {.name = "widest", .shape = {kMaxRowBytes, ElementType::kUint8}}};
  Receiver receiver;
  Partitioner partitioner(plan, Uid::New(), Uid::New(),
                          [&](uint32_t shard, uint16_t type, const Bytes& bytes) {
                            return receiver.Receive(shard, type, bytes);
                          });
  Records expected;
  Random random(1);
  for (int call = 0; call < 40; ++call) {
    const TableEntry& table = tables[random.Below(3)];
    const size_t row_bytes = random.Below(4) == 0 ? 0 : table.shape.row_bytes();
    const Placement placement(plan, table);
    std::vector<uint64_t> ids(random.Below(row_bytes == kMaxRowBytes ? 30 : 1000));
    std::string rows;
    for (uint64_t& id : ids) {
      id = random.Next();
      const std::string row(row_bytes, static_cast<char>(id));
      rows += row;
      for (uint32_t copy = 0; copy < placement.copies(); ++copy)
        expected.emplace(placement.ShardOf(id, copy), table.name, id, row);
    }
    ASSERT_TRUE(
        (row_bytes > 0 ? partitioner.Upsert(table, ids, AsBytes(rows)) : partitioner.Delete(table, ids))
            .ok());
  }
  ASSERT_TRUE(partitioner.Finish().ok());
  EXPECT_TRUE(receiver.records == expected);
  EXPECT_EQ(receiver.finished.size(), plan.shards);
  EXPECT_LE(receiver.largest_message, 256 << 10);
}

}  // namespace
}  // namespace sheaf
