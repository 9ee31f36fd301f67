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

using Names = std::vector<std::string>;

SocketAddresses Parsed(const Names& numbers) {
  SocketAddresses addresses;
  for (const std::string& each : numbers) addresses.push_back(*SocketAddress::Parse(each));
  return addresses;
}

TEST(Resolver, ANameWithSeveralAddressesOfOneFamilyIsSeveralServers) {
  const auto resolver = std::make_shared<Resolver>([](const std::string& name) -> Result<SocketAddresses> {
    if (name == "many:1") return Parsed({"[::1]:1", "127.0.0.2:1", "127.0.0.1:1"});
    if (name == "one:2") return Parsed({"[::1]:2", "127.0.0.1:2", "127.0.0.1:2"});
    return Status(Code::kUnavailable, "no such name");
  });
  EXPECT_EQ(resolver->FindServers({"one:2", "many:1", "unknown:3", "127.0.0.9:4", "no port"}, 1h),
            (Names{"one:2", "127.0.0.1:1", "127.0.0.2:1", "[::1]:1", "unknown:3", "127.0.0.9:4", "no port"}));
}

TEST(Resolver, FindsServersThatANameGainsLater) {
  const auto resolver = std::make_shared<Resolver>([asked = false](const std::string&) mutable {
    return std::exchange(asked, true) ? Parsed({"127.0.0.1:1", "127.0.0.2:1"}) : Parsed({"127.0.0.1:1"});
  });
  EXPECT_EQ(resolver->FindServers({"name:1"}, 1h), Names{"name:1"});
  for (const Time end = Now() + 1min; Now() < end && resolver->FindServers({"name:1"}).size() == 1;)
    std::this_thread::sleep_for(10ms);
  EXPECT_EQ(resolver->FindServers({"name:1"}), (Names{"127.0.0.1:1", "127.0.0.2:1"}));
}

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
