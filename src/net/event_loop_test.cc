#include "net/event_loop.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <future>
#include <set>
#include <thread>

#include "net/rpc_client.h"

namespace sheaf {
namespace {

// Makes one system call fail on this thread, and on those that it starts.
void FailCall(uint32_t call, uint32_t error) {
  std::array<sock_filter, 4> filter = {{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1),
                                        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error),
                                        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{.len = filter.size(), .filter = filter.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

TEST(EventLoopTest, TimersFireWhereTheNewerWaitIsRefused) {
  const std::jthread confined([] {
    FailCall(SYS_epoll_pwait2, ENOSYS);
    std::promise<void> fired;
    EventLoop loop("coarse");
    loop.Post([&] { loop.After(300us, [&] { fired.set_value(); }); });
    EXPECT_EQ(fired.get_future().wait_for(60s), std::future_status::ready);
  });
}

struct Ready : EventLoop::Watcher {
  void OnEvents(uint32_t /*events*/) override { action(); }
  Fd fd{eventfd(1, 0)};
  std::function<void()> action;
};

// Both are ready in one turn, and whichever is served first unwatches both.
TEST(EventLoopTest, AWatcherThatIsUnwatchedGetsNoMoreOfThatTurnsEvents) {
  EventLoop loop("test");
  int served = 0;
  std::promise<void> turn_over;
  loop.Call([&] {
    const std::array both = {std::make_shared<Ready>(), std::make_shared<Ready>()};
    for (const auto& ready : both) {
      ready->action = [&, fds = std::array{both[0]->fd.get(), both[1]->fd.get()}] {
        for (const int fd : fds) loop.Unwatch(fd);
        if (++served == 1) loop.Post([&] { turn_over.set_value(); });
      };
      ASSERT_TRUE(loop.Watch(ready->fd.get(), EPOLLIN, ready).ok());
    }
  });
  turn_over.get_future().wait();
  EXPECT_EQ(served, 1);
}

TEST(EventLoopTest, DeferredWorkEndsATurnAndWhatItPostsFollowsTheSockets) {
  EventLoop loop("test");
  std::string order;
  std::promise<void> over;
  const auto ready = std::make_shared<Ready>();
  ready->action = [&] {
    order += " socket";
    loop.Unwatch(ready->fd.get());
  };
  loop.Post([&] {
    loop.Defer([&] {
      order += " deferred";
      loop.Post([&] {
        order += " posted";
        over.set_value();
      });
      ASSERT_TRUE(loop.Watch(ready->fd.get(), EPOLLIN, ready).ok());
    });
    order += "first";
  });
  over.get_future().wait();
  EXPECT_EQ(order, "first deferred socket posted");
}

void BorrowOnceAsleep(EventLoop& loop, const EventLoop::Task& task) {
  while (!loop.Borrow(task)) std::this_thread::yield();
}

TEST(EventLoopTest, ABorrowerDoesNotWakeTheLoopButItsTimersDo) {
  EventLoop loop("lent");
  EXPECT_FALSE(loop.Borrow([] {}));
  loop.Call([&] { ASSERT_TRUE(loop.MakeLendable().ok()); });
  std::set<Time> turns;
  for (int i = 0; i < 100; ++i) {
    BorrowOnceAsleep(loop, [&, caller = std::this_thread::get_id()] {
      EXPECT_EQ(std::this_thread::get_id(), caller);
      EXPECT_EQ(EventLoop::Current(), &loop);
      turns.insert(loop.turn_began());
      loop.After(1h - (i * 1s), [] {});
    });
  }
  EXPECT_LE(turns.size(), 2);  // Call() may have left it one more
  EXPECT_EQ(EventLoop::Current(), nullptr);

  for (int i = 0; i < 3; ++i) {
    std::promise<void> fired;
    BorrowOnceAsleep(loop, [&] { loop.After(1ms, [&] { fired.set_value(); }); });
    ASSERT_EQ(fired.get_future().wait_for(60s), std::future_status::ready);
    loop.Call([] {});
  }
}

TEST(EventLoopTest, AWatcherThatABorrowerUnwatchesGetsNoEventThatHadWokenTheLoop) {
  EventLoop loop("lent");
  loop.Call([&] { ASSERT_TRUE(loop.MakeLendable().ok()); });
  const auto ready = std::make_shared<Ready>();
  int served = 0;
  ready->action = [&] { ++served; };
  BorrowOnceAsleep(loop, [&] {
    ASSERT_TRUE(loop.Watch(ready->fd.get(), EPOLLIN, ready).ok());
    std::this_thread::sleep_for(50ms);
    loop.Unwatch(ready->fd.get());
  });
  loop.Call([&] { EXPECT_EQ(served, 0); });
}

TEST(EventLoopTest, AShortageOfDescriptorsOrThreadsIsAnError) {
  const std::vector<std::vector<uint32_t>> shortages = {
      {SYS_epoll_create1}, {SYS_eventfd2}, {SYS_epoll_ctl}, {SYS_clone, SYS_clone3}};
  for (const std::vector<uint32_t>& calls : shortages) {
    const std::jthread confined([&] {
      for (const uint32_t call : calls) FailCall(call, ENOMEM);
      EXPECT_EQ(EventLoop::Start("short").status().code(), Code::kNoSpace) << calls.front();
    });
  }
}

TEST(EventLoopTest, AShortageWhileDiallingFailsOnlyTheCall) {
  for (const uint32_t call : {SYS_socket, SYS_epoll_ctl}) {
    EventLoop loop("short");
    const auto listener = *Listener::Open(loop, "127.0.0.1:0", [](Fd) {});
    EventLoop confined("confined");
    confined.Call([call] { FailCall(call, ENOMEM); });
    RpcClient client(confined, Security::Insecure());
    std::promise<Status> result;
    client.Call(listener->address(), 1, {}, 60s,
                [&](const Result<Bytes>& reply) { result.set_value(reply.status()); });
    EXPECT_NE(result.get_future().get().message().find("memory"), std::string::npos) << call;
  }
}

}  // namespace
}  // namespace sheaf
