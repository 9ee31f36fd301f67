// Which callers may send their own calls.
#include <gtest/gtest.h>
#include <sched.h>

#include <algorithm>
#include <thread>

#include "base/one_shot.h"
#include "router/fake_cluster.h"

namespace sheaf {
namespace {

struct Planner final : AnswerMemory {
  Status Reserve(size_t /*row_bytes*/) override {
    thread = std::this_thread::get_id();
    return {};
  }

  std::thread::id thread;
};

bool IsLentTheLoop(Engine& engine) {
  std::this_thread::sleep_for(1ms);  // for the loop to fall asleep
  Planner planner;
  OneShot ended;
  PendingLookup lookup({.deadline = 60s}, Now(), [&](const AnswerPtr&) { ended.Fire(); });
  lookup.memory = &planner;
  engine.RunForCaller([&] { engine.Submit(std::move(lookup)); });
  ended.Wait();
  return planner.thread == std::this_thread::get_id();
}

TEST(LendingTest, ALoopIsLentToNoThreadOfLowerPriority) {
  const FakeCluster cluster;
  const auto engine =
      *Engine::Start({.cluster = {.seeds = {cluster.nodes[0]->address()}}}, Security::Insecure());
  ASSERT_TRUE(engine->WaitUntilReady(60s).ok());
  for (const Time give_up = Now() + 60s; !IsLentTheLoop(*engine);) ASSERT_LT(Now(), give_up);
  std::thread([&] {
    const sched_param none{};
    ASSERT_EQ(sched_setscheduler(0, SCHED_IDLE, &none), 0);
    for (int i = 0; i < 5; ++i) EXPECT_FALSE(IsLentTheLoop(*engine));
  }).join();
}

TEST(LendingTest, SuchAThreadsLookupsAreStartedForItInOrderAndNoneIsLostAtTheEnd) {
  const FakeCluster cluster;
  auto engine = *Engine::Start({.cluster = {.seeds = {cluster.nodes[0]->address()}}}, Security::Insecure());
  std::vector<int> started;
  std::thread([&] {
    const sched_param none{};
    ASSERT_EQ(sched_setscheduler(0, SCHED_IDLE, &none), 0);
    for (int i = 0; i < 100; ++i) {
      engine->RunForCaller([&started, i, caller = std::this_thread::get_id()] {
        EXPECT_NE(std::this_thread::get_id(), caller);
        started.push_back(i);
      });
    }
  }).join();
  engine.reset();
  EXPECT_EQ(started.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(started));
}

}  // namespace
}  // namespace sheaf
