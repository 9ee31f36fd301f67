#include "base/log_queue.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <array>
#include <optional>

namespace sheaf {
namespace {

TEST(LogQueue, APipeThatNobodyDrainsCostsOnlyLinesAndIsReported) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  std::optional<LogQueue> queue(ends[1]);
  EXPECT_TRUE(queue->Check(Now() + 1h).ok());

  const std::string line = std::string(1023, 'x') + "\n";
  for (size_t bytes = 0; bytes < 4 * LogQueue::kMostBytes; bytes += line.size()) queue->Add(line);
  while (queue->Check(Now() + 1h).ok()) std::this_thread::yield();

  std::string text;
  std::thread reader([&] {
    std::array<char, 4096> piece{};
    for (ssize_t got = 0; (got = read(ends[0], piece.data(), piece.size())) > 0;)
      text.append(piece.data(), got);
  });
  queue.reset();
  close(ends[1]);
  reader.join();
  close(ends[0]);
  EXPECT_THAT(text, testing::HasSubstr(" lines were dropped"));
  EXPECT_LT(text.size(), 3 * LogQueue::kMostBytes);
}

}  // namespace
}  // namespace sheaf
