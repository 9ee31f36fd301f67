#include "cluster/process_lock.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>

#include "base/status.h"

namespace sheaf {
namespace {

// A thread cannot stop while it waits in vfork(), like one that gets no processor.
[[noreturn]] void HoldLockWithAStuckThread(const std::string& path, int ready, int release) {
  if (!HoldProcessLock(path).ok()) _exit(1);
  std::thread([=] {
    // Sanitizers turn vfork() into fork(), and must not see the child.
    if (syscall(SYS_clone, CLONE_VFORK | SIGCHLD, 0, 0, 0, 0) != 0) return;
    char byte = 0;
    syscall(SYS_write, ready, &byte, 1);
    syscall(SYS_read, release, &byte, 1);
    syscall(SYS_exit, 0);
  }).join();
  _exit(0);
}

TEST(LockHolder, APauseDoesNotWaitForAThreadThatCannotRun) {
  const std::string path = Cat(testing::TempDir(), "/process-lock-", getpid());
  std::array<int, 2> ready{}, release{};
  ASSERT_EQ(pipe(ready.data()), 0);
  ASSERT_EQ(pipe(release.data()), 0);
  const pid_t child = fork();
  if (child == 0) {
    close(release[1]);
    HoldLockWithAStuckThread(path, ready[1], release[0]);
  }
  close(ready[1]);
  char byte = 0;
  ASSERT_EQ(read(ready[0], &byte, 1), 1);

  const std::optional<LockHolder> holder = LockHolder::Find(path);
  EXPECT_TRUE(holder && holder->Pause().ok());
  EXPECT_NE(ReadFile(Cat("/proc/", child, "/status"))->find("State:\tT"), std::string::npos);

  kill(child, SIGCONT);
  for (const int end : {ready[0], release[0], release[1]}) close(end);
  EXPECT_EQ(waitpid(child, nullptr, 0), child);
  unlink(path.c_str());
}

}  // namespace
}  // namespace sheaf
