#include "net/send_pace.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <vector>

#include "base/random.h"

namespace sheaf {
namespace {

constexpr double kSlowLink = 12.5e6;
constexpr Duration kStep = 1ms;
constexpr Duration kBuffer = 64ms;
constexpr uint64_t kBurstBytes = 64 << 10;

// Senders that always have data, behind one queue. Like TCP, each sends in bursts, has a window, stops at a
// full buffer, and smooths its round trip by an eighth.
class SharedLink {
 public:
  struct Outcome {
    double short_queue_share = 0;  // Of the time, in which a packet would wait less than 40 ms.
    double used_share = 0;         // Of the link's rate.
    bool limited = false;
  };

  SharedLink(size_t senders, double link_bytes_per_s) : bytes_per_s(link_bytes_per_s), senders_(senders) {}

  Outcome Run(Duration duration) {
    Outcome outcome;
    const auto steps = static_cast<double>(duration / kStep);
    for (const Duration end = now_ + duration; now_ < end; now_ += kStep) {
      for (size_t turn = 0, first = random_.Below(senders_.size()); turn < senders_.size(); ++turn) {
        Sender& sender = senders_[(first + turn) % senders_.size()];
        outcome.used_share += static_cast<double>(Acknowledge(sender)) / (bytes_per_s / 1000) / steps;
        if (now_ % SendPace::kPeriod == 0ms)
          sender.limit = sender.pace.Next(SendPace::kPeriod, now_, sender.progress);
        outcome.limited |= sender.limit.has_value();
        EXPECT_GE(sender.limit.value_or(SendPace::kLeastBytesPerS), SendPace::kLeastBytesPerS);
        Send(sender);
      }
      if (free_at_ - now_ < 40ms) outcome.short_queue_share += 1 / steps;
    }
    return outcome;
  }

  // As if a host did not run. Its packets wait, however few they are.
  void Stall(Duration length) {
    free_at_ = std::max(free_at_, now_) + length;
    Run(length);
  }

  // As if each sender went on with a new connection, after `pause`.
  void Reconnect(Duration pause) {
    for (Sender& sender : senders_) {
      PathMemory paths;
      paths.Note("node", sender.pace, Time(now_));
      sender = {.pace = paths.Resume("node", Time(now_ + pause))};
    }
  }

  double bytes_per_s;
  uint64_t window_bytes = 1 << 20;
  Duration distance{};     // There and back, and known to the senders as their shortest round trip.
  Duration added_delay{};  // Which they take for a queue.

 private:
  struct Burst {
    Duration acknowledged_at;
    Duration queue_delay;
  };
  struct Sender {
    SendPace pace;
    SendProgress progress;
    std::optional<double> limit;
    Duration next_at{};
    std::deque<Burst> under_way;
  };

  static Duration BurstTime(double rate) { return Duration(static_cast<int64_t>(1e9 * kBurstBytes / rate)); }

  uint64_t Acknowledge(Sender& sender) const {
    uint64_t bytes = 0;
    for (; !sender.under_way.empty() && sender.under_way.front().acknowledged_at <= now_;
         bytes += kBurstBytes) {
      sender.progress.queue_delay += (sender.under_way.front().queue_delay - sender.progress.queue_delay) / 8;
      sender.under_way.pop_front();
    }
    sender.progress.acknowledged_bytes += bytes;
    return bytes;
  }

  void Send(Sender& sender) {
    while (sender.next_at < now_ + kStep && sender.under_way.size() * kBurstBytes < window_bytes) {
      const Duration leaves_at = std::max(free_at_, now_);
      if (leaves_at - now_ >= kBuffer) return;
      free_at_ = leaves_at + BurstTime(bytes_per_s);
      sender.under_way.push_back({leaves_at + distance + added_delay, leaves_at - now_ + added_delay});
      sender.progress.sent_bytes += kBurstBytes;
      if (sender.limit) sender.next_at = std::max(sender.next_at, now_) + BurstTime(*sender.limit);
    }
  }

  std::vector<Sender> senders_;
  Random random_{1};
  Duration now_{};
  Duration free_at_{};
};

TEST(SendPaceTest, SendersThatShareASlowLinkKeepItsQueueShortAndUseMostOfIt) {
  for (const size_t senders : {1, 2, 8, 16}) {
    SharedLink link(senders, kSlowLink);
    link.Run(3s);
    const SharedLink::Outcome outcome = link.Run(60s);
    EXPECT_GT(outcome.short_queue_share, 0.9) << senders;
    EXPECT_GT(outcome.used_share, 0.6) << senders;
  }
}

TEST(SendPaceTest, AFastLinkIsNeverLimitedHoweverFar) {
  for (const Duration distance : {0ms, 2ms, 80ms}) {
    SharedLink link(4, 1.25e9);
    link.distance = distance;
    EXPECT_FALSE(link.Run(2s).limited);
  }
}

TEST(SendPaceTest, APeerThatIsShortOfProcessorTimeAndAcknowledgesLateIsNoReasonToSlowDown) {
  SendPace pace;
  SendProgress progress{.queue_delay = 40ms};
  for (int period = 0; period < 100; ++period) {
    if (period % 4 == 0) progress.acknowledged_bytes = progress.sent_bytes;
    progress.sent_bytes += kBurstBytes;
    EXPECT_FALSE(pace.Next(SendPace::kPeriod, period * SendPace::kPeriod, progress));
  }
}

TEST(SendPaceTest, TheLimitGoesSoonAfterTheQueue) {
  SharedLink link(8, kSlowLink);
  EXPECT_TRUE(link.Run(5s).limited);
  link.bytes_per_s = 2.5e9;
  link.Run(3s);
  EXPECT_FALSE(link.Run(1s).limited);
}

TEST(SendPaceTest, ADelayThatYieldingDoesNotShortenIsToleratedUntilItHasGone) {
  for (const Duration delay : {12ms, 25ms, 200ms}) {
    SharedLink link(1, 1.25e9);
    link.Run(1s);
    link.added_delay = delay;
    link.Run(15s);
    EXPECT_FALSE(link.Run(15s).limited);

    link.added_delay = {};
    link.window_bytes = kBurstBytes;
    link.Run(120s);
    link.window_bytes = 1 << 20;
    link.bytes_per_s = kSlowLink;
    EXPECT_GT(link.Run(20s).short_queue_share, 0.95);
  }
}

TEST(SendPaceTest, ShortConnectionsLearnOfADelayTogetherUnlessTheyAreFarApart) {
  for (const Duration pause : {1s, 600s}) {
    SharedLink link(1, 1.25e9);
    link.added_delay = 25ms;
    for (int part = 0; part < 6; ++part) {
      link.Run(3s);
      link.Reconnect(pause);
    }
    EXPECT_EQ(link.Run(3s).limited, pause == 600s);
  }
}

TEST(SendPaceTest, ADelayThatComesAndGoesDoesNotStarveTheSenders) {
  struct Rhythm {
    Duration on, off;
  };
  for (const size_t senders : {1, 3, 16}) {
    for (const auto [on, off] : {Rhythm{250ms, 250ms},
                                 {100ms, 300ms},
                                 {300ms, 700ms},
                                 {20ms, 20ms},
                                 {1500ms, 500ms},
                                 {500ms, 1200ms}}) {
      SharedLink link(senders, 50e6);
      link.window_bytes = 4 << 20;
      double used = 0;
      for (Duration time{}; time < 72s; time += on + off) {
        for (const auto& [length, delay] : {std::pair(on, 25ms), {off, 0ms}}) {
          link.added_delay = delay;
          used += link.Run(length).used_share * Seconds(length) / 72;
        }
      }
      EXPECT_GT(used, 1.0 / 3) << senders << " senders, delayed for " << Seconds(on) << " s, then not for "
                               << Seconds(off);
    }
  }
}

TEST(SendPaceTest, AHostThatStallsAgainAndAgainIsNoQueue) {
  Random random(1);
  for (int upload = 0; upload < 100; ++upload) {
    SharedLink link(1, 300e6);
    double used = 0;
    for (int stall = 0; stall < 20; ++stall) {
      link.Stall(kStep * (5 + random.Below(100)));
      used += link.Run(kStep * (20 + random.Below(60))).used_share / 20;
    }
    ASSERT_GT(used, 0.5) << upload;
  }
}

// It fails once the bug is fixed.
TEST(SendPaceTest, KnownGapASenderIsSlowUntilItHasLearnedThatADelayIsNotItsOwn) {
  SharedLink link(1, 50e6);
  link.window_bytes = 4 << 20;
  const auto share_used_in = [&](int seconds) {
    double used = 0;
    for (int quarter = 0; quarter < 4 * seconds; ++quarter) {
      link.added_delay = quarter % 2 == 0 ? 25ms : 0ms;
      used += link.Run(250ms).used_share;
    }
    return used / (4 * seconds);
  };
  const double at_first = share_used_in(8);
  share_used_in(50);
  EXPECT_LT(at_first, share_used_in(8) / 2);
}

}  // namespace
}  // namespace sheaf
