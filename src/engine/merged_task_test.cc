#include "driver/merged_task.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <future>

#include "engine/engine.h"

namespace sheaf {
namespace {

TEST(MergedTask, RequestsShareARunUnlessItHasBegun) {
  EventLoop loop("merging");
  int runs = 0;
  std::promise<void> ran_again;
  MergedTask task([&] {
    if (++runs == 1) task.Request(loop);
    if (runs == 2) loop.After(100ms, [&] { ran_again.set_value(); });
  });
  loop.Call([&] {
    for (int i = 0; i < 1000; ++i) task.Request(loop);
  });
  ran_again.get_future().wait();
  loop.Stop();
  EXPECT_EQ(runs, 2);
}

// The loop is held meanwhile, so a task for each cancel would show on the heap.
TEST(MergedTask, SparesAnEngineATaskForEachCancel) {
  constexpr size_t kLookups = 10'000;
  const std::string table = "t";
  const uint32_t length = 1;
  const uint64_t id = 1;
  const std::stop_source stop;
  const Request request{{&table, 1}, {&length, 1}, {&id, 1}, 60s, 0, false, stop.get_token()};
  std::atomic<size_t> ended = 0;
  std::atomic<size_t> cancelled = 0;
  const auto count = [&](const AnswerPtr& answer) {
    if (answer->status().code() == Code::kCancelled) ++cancelled;
    ++ended;
  };
  const auto heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const std::unique_ptr<Engine> engine = *Engine::Start({}, Security::Insecure());  // It knows no server.
  for (size_t i = 0; i < kLookups; ++i) {
    PendingLookup lookup(request, Now(), count);
    lookup.superseded = true;  // Any other would stop waiting for a version after a second.
    engine->Submit(std::move(lookup));
  }
  engine->loops().front()->Call([&] {
    const size_t before = heap_bytes();
    stop.request_stop();
    EXPECT_LT(heap_bytes(), before + (kLookups * sizeof(EventLoop::Task) / 2));
  });
  while (ended < kLookups) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(cancelled, kLookups);
}

}  // namespace
}  // namespace sheaf
