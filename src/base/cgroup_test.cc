#include "base/cgroup.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <map>

#include "base/file.h"

namespace sheaf {
namespace {

CgroupLimits LimitsWith(const std::map<std::string, std::string>& files) {
  const TempDir root;
  for (const auto& [name, content] : files) {
    const std::filesystem::path path = root.path() + name;
    EXPECT_TRUE(MakeFolders(path.parent_path()).ok());
    EXPECT_TRUE(WriteFile(path, content + "\n").ok());
  }
  return CgroupReader(root.path()).Read().value_or(CgroupLimits{.memory_bytes = 0});
}

TEST(Cgroup, NoGroupMeansNoLimit) {
  EXPECT_EQ(LimitsWith({}).memory_bytes, CgroupLimits().memory_bytes);
  EXPECT_EQ(LimitsWith({}).cpus, CgroupLimits().cpus);
}

TEST(Cgroup, V2TakesTheLowestOfAServiceAndItsSliceAndIgnoresOthers) {
  const CgroupLimits limits =
      LimitsWith({{"/proc/self/mountinfo", "30 24 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw"},
                  {"/proc/self/cgroup", "0::/ads.slice/sheaf.service"},
                  {"/sys/fs/cgroup/ads.slice/memory.max", "4096"},
                  {"/sys/fs/cgroup/ads.slice/cpu.max", "max 100000"},
                  {"/sys/fs/cgroup/ads.slice/sheaf.service/memory.max", "max"},
                  {"/sys/fs/cgroup/ads.slice/sheaf.service/cpu.max", "250000 100000"},
                  {"/sys/fs/cgroup/other.slice/memory.max", "1"}});
  EXPECT_EQ(limits.memory_bytes, 4096);
  EXPECT_EQ(limits.cpus, 2.5);
}

TEST(Cgroup, WhatOthersTakeOfASharedLimitIsGoneButCachedFilesAreNot) {
  const CgroupLimits limits =
      LimitsWith({{"/proc/self/mountinfo", "30 24 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw"},
                  {"/proc/self/cgroup", "0::/pod/sheaf"},
                  {"/sys/fs/cgroup/pod/memory.max", "1000"},
                  {"/sys/fs/cgroup/pod/memory.stat", "anon 700\nfile 250\nsock 30\nshmem 70"},
                  {"/sys/fs/cgroup/pod/sheaf/memory.max", "max"},
                  {"/sys/fs/cgroup/pod/sheaf/memory.high", "500"},
                  {"/sys/fs/cgroup/pod/sheaf/memory.stat", "anon 100"}});
  EXPECT_EQ(limits.memory_bytes, 500);
  EXPECT_EQ(limits.used_bytes, 300);
}

TEST(Cgroup, V1FindsEachControllerBelowTheGroupThatAContainerMounts) {
  const CgroupLimits limits =
      LimitsWith({{"/proc/self/mountinfo",
                   "31 24 0:27 /pod /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory\n"
                   "32 24 0:28 /pod /sys/fs/cgroup/cpu,cpuacct rw - cgroup cgroup rw,cpu,cpuacct"},
                  {"/proc/self/cgroup", "5:memory:/pod\n4:cpu,cpuacct:/pod/job\n0::/"},
                  {"/sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712"},
                  {"/sys/fs/cgroup/memory/memory.stat", "cache 1\nhierarchical_memory_limit 8192"},
                  {"/sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1"},
                  {"/sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000"},
                  {"/sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_quota_us", "50000"},
                  {"/sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_period_us", "100000"}});
  EXPECT_EQ(limits.memory_bytes, 8192);
  EXPECT_EQ(limits.cpus, 0.5);
}

}  // namespace
}  // namespace sheaf
