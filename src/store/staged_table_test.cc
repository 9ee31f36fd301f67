#include "store/staged_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "store/test_util.h"

namespace sheaf::store_test {
namespace {

constexpr auto kReplace = TableAction::kReplace;

// A draft of the table "t" that was announced with 90 to 110 rows of 64 bytes.
class StagedDraft : public testing::Test {
 protected:
  StagedDraft() {
    SHEAF_CHECK(node_.store->BeginDraft(Key(1), MemoryForRows(100, 64), std::span(&kTable, 1)).ok());
  }

  void Send(const std::string& writer, const Change& change, bool counts = true) {
    const std::vector<RecordBatch> batches = {Batch("t", change)};
    ASSERT_OK(node_.store->Append(Key(1), writer, 0, batches));
    if (!counts) return;
    spec_.writers.push_back(Tally(writer, batches));
    node_.models[1]["t"].row_bytes = change.row_bytes;
    node_.models[1]["t"].rows.insert(change.upserts.begin(), change.upserts.end());
  }

  // Seals, and expects the same rows before and after a power cut.
  void SealAndCheck() {
    ASSERT_OK(node_.store->Seal(spec_));
    node_.env.FailOpens(false);
    EXPECT_TRUE(node_.ServesAll());
    EXPECT_EQ(node_.store->usage().reserved_bytes, 0);
    sealed_bytes_ = node_.store->usage().memory_bytes;
    EXPECT_THAT(node_.Crash(0).findings, testing::IsEmpty());
    EXPECT_TRUE(node_.ServesAll());
  }

  const ExpectedTable kTable{.name = "t", .row_bytes = 64, .fewest_rows = 90, .most_rows = 110};
  Node node_;
  SealSpec spec_{.key = Key(1), .number = 1, .draft = Key(1), .tables = {{"t", 64, kReplace}}};
  uint64_t sealed_bytes_ = 0;
};

TEST_F(StagedDraft, IsSealedWithoutReadingItsSegment) {
  Send("one", Fill(kReplace, 1, 60, 64));
  Send("two", Fill(kReplace, 2, 50, 64, 1000));
  node_.env.FailOpens(true);
  SealAndCheck();
}

TEST_F(StagedDraft, TakesMoreRowsThanAnnounced) {
  Send("one", Fill(kReplace, 1, 60, 64));
  Send("two", Fill(kReplace, 2, 51, 64, 1000));
  SealAndCheck();
}

TEST_F(StagedDraft, KeepsNoRoomForRowsThatDidNotCome) {
  Send("one", Fill(kReplace, 1, 10, 64));
  SealAndCheck();
  EXPECT_LE(sealed_bytes_, MemoryForRows(10, 64));
}

TEST_F(StagedDraft, LeavesOutTheRowsOfAWriterThatDied) {
  Send("dead", Fill(kReplace, 1, 5, 64, 1000), /*counts=*/false);
  Send("one", Fill(kReplace, 2, 100, 64));
  SealAndCheck();
}

TEST_F(StagedDraft, TakesRowsOfAnotherSizeThanAnnounced) {
  spec_.tables[0].row_bytes = 200;
  Send("one", Fill(kReplace, 1, 100, 200));
  SealAndCheck();
}

TEST_F(StagedDraft, CountsAsReservedMemoryUntilItIsClosed) {
  Send("one", Fill(kReplace, 1, 100, 64));
  EXPECT_EQ(node_.store->usage().memory_bytes, 0);
  EXPECT_EQ(node_.store->usage().reserved_bytes, MemoryForRows(110, 64));
  node_.store->CloseDraft(Key(1));
  EXPECT_EQ(node_.store->usage().memory_bytes + node_.store->usage().reserved_bytes, 0);
}

TEST(StagedTable, IsDoneWithoutIfItsSpareRoomWouldPassTheMemoryLimit) {
  Node node({.memory_limit_bytes = MemoryForRows(1000, 64)});
  const Changes changes = {{"t", Fill(kReplace, 1, 1000, 64)}};
  const std::vector<ExpectedTable> roomy = {{.name = "t", .row_bytes = 64, .most_rows = 1100}};
  ASSERT_OK(node.store->BeginDraft(Key(1), MemoryForRows(1000, 64), roomy));
  ASSERT_OK(node.Publish(1, 0, changes));
  EXPECT_TRUE(node.ServesAll());
}

}  // namespace
}  // namespace sheaf::store_test
