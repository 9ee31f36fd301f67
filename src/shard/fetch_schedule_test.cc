#include "shard/fetch_schedule.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

struct Source {
  Duration piece_time;
  bool silent = false;
  uint64_t asked = 0;
  Time free_at{};
};

// The simulated time for one table of 200 pieces, over a round trip of 5 ms.
Duration Transfer(std::vector<Source>& sources, bool size_is_known) {
  constexpr uint64_t kPieces = 200;
  FetchSchedule schedule({size_is_known ? std::optional(kPieces) : std::nullopt}, sources.size(), 0);
  schedule.Admit(1);
  std::multimap<Time, FetchSchedule::Request> due;
  std::set<uint64_t> received;
  const Time start(1h);
  Time now = start;
  for (; !schedule.complete() && now < start + 5min; now += 1ms) {
    while (!due.empty() && due.begin()->first <= now) {
      const FetchSchedule::Request request = due.extract(due.begin()).mapped();
      if (sources[request.peer].silent) {
        schedule.OnFailure(request, now);
      } else if (schedule.OnReply(request, request.piece + 1 >= kPieces, now) && request.piece < kPieces) {
        EXPECT_TRUE(received.insert(request.piece).second);
      }
    }
    while (const auto request = schedule.Next(now)) {
      Source& source = sources[request->peer];
      ++source.asked;
      source.free_at = std::max(source.free_at, now) + source.piece_time;
      due.emplace(source.silent ? now + request->timeout : source.free_at + 5ms, *request);
    }
  }
  EXPECT_EQ(received.size(), kPieces);
  return now - start;
}

TEST(FetchSchedule, KeepsBothPeersBusyOverALongRoundTrip) {
  for (const bool size_is_known : {true, false}) {
    std::vector<Source> sources = {{1ms}, {1ms}};
    EXPECT_LT(Transfer(sources, size_is_known), 140ms);
    EXPECT_LE(sources[0].asked + sources[1].asked, size_is_known ? 200 : 216);
  }
}

TEST(FetchSchedule, DoesNotWaitForASlowOrSilentPeer) {
  for (const Source& bad : {Source{1s}, Source{100ms}, Source{1ms, true}}) {
    std::vector<Source> sources = {bad, {1ms}};
    EXPECT_LT(Transfer(sources, true), 450ms);
  }
}

TEST(FetchSchedule, LeavesASlowPeersLinkMostlyIdle) {
  std::vector<Source> sources = {{1s}, {100ms}};
  EXPECT_LT(Transfer(sources, true), 21s);
  EXPECT_LE(sources[0].asked, 4);
}

}  // namespace
}  // namespace sheaf
