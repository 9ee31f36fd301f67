#include "shard/guarded_disk.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>

#include "protocol/node_messages.h"
#include "store/memory_env.h"
#include "store/segment.h"

namespace sheaf {
namespace {

TEST(GuardedDisk, ShowsAReadThatHasNotReturned) {
  MemoryEnv folder;
  GuardedDisk disk(folder);
  ASSERT_TRUE(WriteCheckedFile(disk, "list", "content").ok());
  bool shown = false;
  folder.on_read = [&] { shown = disk.OldestCall().has_value(); };
  ASSERT_TRUE(ReadCheckedFile(disk, "list").ok());
  EXPECT_TRUE(shown);
  EXPECT_FALSE(disk.OldestCall().has_value());
}

TEST(GuardedDisk, RecordsCanGrowOnADiskThatSomethingElseKeepsFull) {
  MemoryEnv folder;
  ASSERT_TRUE(
      WriteCheckedFile(*std::make_unique<GuardedDisk>(folder), "list", std::string(10'000, 'a')).ok());
  GuardedDisk disk(folder);  // as after a restart
  for (const size_t bytes : {15'000, 20'000, 12'000}) {
    folder.SetCapacity(folder.TotalBytes());
    const std::string content(bytes, 'b');
    ASSERT_TRUE(WriteCheckedFile(disk, "list", content).ok());
    EXPECT_EQ(*ReadCheckedFile(disk, "list"), content);
    EXPECT_TRUE(IsDiskFailure((*disk.Create("rows"))->Append(std::array{AsBytes(content)})));
  }
}

TEST(GuardedDisk, ItsRoomOutlastsAPowerCutAndIsEnoughToCreateAFileOnXfs) {
  MemoryEnv folder;
  ASSERT_TRUE(WriteCheckedFile(*std::make_unique<GuardedDisk>(folder), "list", "small").ok());
  folder.Crash(/*seed=*/1);
  EXPECT_GT(*(*folder.Open(GuardedDisk::kRoomFileName))->Size(), uint64_t{1} << 20);
}

class FullDiskTest : public testing::Test {
 protected:
  FullDiskTest() { EXPECT_TRUE(WriteCheckedFile(disk_, "list", "first").ok()); }

  MemoryEnv folder_;
  GuardedDisk disk_{folder_};
};

TEST_F(FullDiskTest, RowsGetNoneOfTheRoomThatARecordHasBorrowed) {
  const std::unique_ptr<WritableFile> rows = *disk_.Create(SegmentFileName(1));
  const auto append = [&] { return rows->Append(std::array{AsBytes(std::string(10'000, 'r'))}); };
  folder_.SetCapacity(folder_.TotalBytes());
  ASSERT_TRUE(StageCheckedFile(disk_, "list", "second").ok());
  EXPECT_TRUE(IsDiskFailure(append()));
  ASSERT_TRUE(CommitCheckedFile(disk_, "list").ok());
  EXPECT_TRUE(IsDiskFailure(append()));
  folder_.SetCapacity(std::nullopt);
  EXPECT_TRUE(append().ok());
}

TEST_F(FullDiskTest, ARollbacksDeletesTakeSomeOfTheRoomButLeaveEnoughForTheRecords) {
  constexpr size_t kIds = 100'000;
  disk_.set_erased_ids(kIds);
  ASSERT_TRUE(WriteCheckedFile(disk_, "list", "second").ok());
  folder_.SetCapacity(folder_.TotalBytes());
  const std::string deletes(kIds * sizeof(uint64_t), 'd');
  for (const uint64_t segment : {1, 2, 3}) {
    const GuardedDisk::LendRoom lending(true);
    const std::unique_ptr<WritableFile> file = *disk_.Create(SegmentFileName(segment));
    ASSERT_TRUE(file->Append(std::array{AsBytes(deletes)}).ok());
    EXPECT_EQ(file->Sync().ok(), segment < 3);
    EXPECT_TRUE(WriteCheckedFile(disk_, "list", "later").ok());
  }
}

TEST_F(FullDiskTest, TheRoomsInodeGoesOnlyToARecordThatGivesOneBack) {
  folder_.SetMostFiles(folder_.List()->size());
  EXPECT_TRUE(IsDiskFailure(WriteCheckedFile(disk_, "log", "a new name")));
  ASSERT_TRUE(StageCheckedFile(disk_, "list", "second").ok());
  ASSERT_TRUE(folder_.Rename(StagedName("list"), "list").ok());  // The room has yet to take its inode back.
  EXPECT_TRUE(IsDiskFailure(disk_.Create(SegmentFileName(1)).status()));
  EXPECT_TRUE(WriteCheckedFile(disk_, "list", "third").ok());
}

TEST_F(FullDiskTest, ARecordWithANewNameNeedsOnlyBlocks) {
  folder_.SetCapacity(folder_.TotalBytes());
  EXPECT_TRUE(WriteCheckedFile(disk_, "log", "a new name").ok());
}

// Open, so this is expected to fail: journal/bugs/other-writer-takes-rollbacks-room.md.
TEST(GuardedDisk, KnownGapRecordsCanGrowThoughSomethingElseWritesDuringASave) {
  MemoryEnv folder;
  GuardedDisk disk(folder);
  ASSERT_TRUE(WriteCheckedFile(disk, "list", std::string(10'000, 'a')).ok());
  folder.SetCapacity(folder.TotalBytes());
  ASSERT_TRUE(StageCheckedFile(disk, "list", std::string(10'000, 'b')).ok());
  folder.SetCapacity(folder.TotalBytes());
  ASSERT_TRUE(CommitCheckedFile(disk, "list").ok());
  const Status grown = WriteCheckedFile(disk, "list", std::string(15'000, 'c'));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(grown.ok()), "grown");
}

TEST(GuardedDisk, AProbeFindsAFullDiskAndItsRecovery) {
  MemoryEnv folder;
  GuardedDisk disk(folder);
  folder.SetCapacity(0);
  std::ignore = disk.Probe();
  EXPECT_TRUE(IsDiskFailure(disk.failure()));
  folder.SetCapacity(std::nullopt);
  std::ignore = disk.Probe();
  EXPECT_TRUE(disk.failure().ok());
  EXPECT_TRUE(folder.List()->empty());
}

}  // namespace
}  // namespace sheaf
