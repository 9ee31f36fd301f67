#include "routing/crew.h"

#include <gtest/gtest.h>

#include <future>
#include <set>

namespace sheaf {
namespace {

constexpr size_t kPieces = 40;

// Returns the thread that did each piece, as things stood when the job was declared finished.
std::vector<EventLoop*> ShareSlowPieces(Crew& crew, size_t most_helpers) {
  std::vector<EventLoop*> done_by(kPieces);
  const auto finished = std::make_shared<std::promise<std::vector<EventLoop*>>>();
  const auto work = [&](size_t piece) {
    std::this_thread::sleep_for(1ms);
    EXPECT_EQ(std::exchange(done_by[piece], EventLoop::Current()), nullptr);
  };
  crew.loop(0).Post([&, finished] {
    crew.Share(kPieces, most_helpers, work, [&, finished] { finished->set_value(done_by); });
  });
  return finished->get_future().get();
}

TEST(Crew, EachPieceIsDoneOnceByNoMoreThreadsThanAllowed) {
  Crew crew("test", 6, {});
  for (const size_t most_helpers : {0, 2}) {
    const std::vector<EventLoop*> done_by = ShareSlowPieces(crew, most_helpers);
    const std::set threads(done_by.begin(), done_by.end());
    EXPECT_FALSE(threads.contains(nullptr));
    EXPECT_LE(threads.size(), most_helpers + 1);
  }
}

TEST(Crew, NothingWaitsForAHelperThatIsStuck) {
  Crew crew("test", 2, {});
  std::promise<void> release;
  crew.loop(1).Post([&] { release.get_future().wait(); });
  EXPECT_EQ(ShareSlowPieces(crew, 1), std::vector(kPieces, &crew.loop(0)));
  release.set_value();
  crew.Stop();
}

}  // namespace
}  // namespace sheaf
