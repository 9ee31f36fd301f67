#include "shard/disk_watch.h"

#include <gtest/gtest.h>

#include "store/memory_env.h"

namespace sheaf {
namespace {

// Only a clock. It runs no work.
struct IdleHost final : NodeHost {
  Time Now() const override { return now; }
  Time LeaseNow() const override { return now; }
  void After(Duration /*delay*/, Task /*task*/) override {}
  void Run(Lane /*lane*/, Task /*work*/, Task /*done*/) override {}
  void Call(const std::string& /*address*/, uint16_t /*type*/, Bytes /*request*/, Duration /*timeout*/,
            ReplyTask /*done*/) override {}
  void CloseUploads() override {}
  void ReleaseSpareMemory() override {}
  void Declare(const Uid& /*founding*/, Health /*health*/, Time /*lease_end*/) override {}
  void Note(const std::string& /*text*/) override {}
  void Warn(const std::string& /*text*/) override {}
  void Halt(const Status& /*cause*/) override {}

  Time now = Time() + 1h;
};

TEST(DiskWatch, WhileTheDiskIsSlowNoRepairAsksDeltasToWait) {
  IdleHost host;
  NodeContext context{host, {}, Random(1)};
  MemoryEnv folder;
  GuardedDisk disk(folder);
  DiskWatch watch(context, disk);
  ASSERT_TRUE(WriteCheckedFile(disk, "list", "content").ok());
  const auto asks_after_read_of = [&](Duration time) {
    folder.on_read = [&] {
      watch.Tick({});
      host.now += std::exchange(time, {});
      watch.Tick({});
    };
    EXPECT_TRUE(ReadCheckedFile(disk, "list").ok());
    std::vector<CopyReport> copies = {{.is_outrun = true}};
    watch.Describe(copies);
    return copies[0].is_outrun;
  };
  EXPECT_TRUE(asks_after_read_of(1s));
  EXPECT_FALSE(asks_after_read_of(10s));
  host.now += 1min;
  EXPECT_TRUE(asks_after_read_of(1s));
}

}  // namespace
}  // namespace sheaf
