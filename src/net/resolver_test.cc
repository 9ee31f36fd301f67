#include "net/resolver.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <thread>

#include "base/clock.h"
#include "base/fork_gate.h"

namespace sheaf {
namespace {

// glibc's lock is taken in a lookup, and again when its thread ends.
TEST(Resolver, AForkWaitsForALookupAndTheEndOfItsThread) {
  static std::atomic<bool> ended;
  struct SlowToEnd {
    ~SlowToEnd() {
      std::this_thread::sleep_for(20ms);
      ended = true;
    }
  };
  ended = false;
  const auto began = std::make_shared<std::promise<void>>();
  const auto resolver = std::make_shared<Resolver>([began](const std::string&) -> Result<SocketAddresses> {
    thread_local const SlowToEnd kThread;
    began->set_value();
    return SocketAddresses();
  });
  ASSERT_TRUE(resolver->Refresh("name:1").ok());
  began->get_future().wait();
  const Time gives_up_at = Now() + kForkWaitsForResolver;
  AwaitLoopTurns();  // as fork() does
  EXPECT_TRUE(ended || Now() >= gives_up_at);
}

// The flag stands for that lock. The child should either find it free, or be refused.
TEST(Resolver, KnownGapAChildIsLetWorkWithTheLockOfAStalledLookup) {
  static std::atomic<bool> locked;
  std::promise<void> forked;
  const auto resolver = std::make_shared<Resolver>(
      [has_forked = forked.get_future().share()](const std::string&) -> Result<SocketAddresses> {
        locked = true;
        has_forked.wait_for(60s);
        locked = false;
        return SocketAddresses();
      });
  ASSERT_TRUE(resolver->Refresh("name:1").ok());
  while (!locked) std::this_thread::sleep_for(1ms);
  const pid_t child = fork();
  if (child == 0) {
    // A signal, since a sanitizer may change an exit code for the threads that a child has lost.
    if (locked && ProcessGuard().Check().ok()) kill(getpid(), SIGKILL);
    _exit(0);
  }
  forked.set_value();
  while (!resolver->Latest("name:1").ok()) std::this_thread::sleep_for(1ms);
  ASSERT_GT(child, 0);
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_TRUE(testing::KilledBySignal(SIGKILL)(status));
}

TEST(Resolver, LoopsRunWhileAForkWaitsForIt) {
  const HoldForks resolving(HoldForks::By::kResolver);
  bool ran = false;
  for (int tries = 0; tries < 20 && !ran; ++tries) {
    const Time gives_up_at = Now() + kForkWaitsForResolver;
    std::thread fork(AwaitLoopTurns);
    std::this_thread::sleep_for(kForkWaitsForResolver / 5);
    {
      const HoldForks turn(HoldForks::By::kLoop);
    }
    ran = Now() < gives_up_at;
    fork.join();
  }
  EXPECT_TRUE(ran);
}

}  // namespace
}  // namespace sheaf
