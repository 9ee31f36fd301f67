// How fast a bulk connection may send, so that the queues on its path stay short for everybody else.
//
// It sets no limit until packets wait in a queue. Then it goes below the rate that got through, and climbs
// back, the faster the longer the queue stays away.
//
// One sender cannot tell a queue that it shares with its like from a delay that yielding will not shorten. So
// all that have met a delay slow down together, for a lull in every few seconds of the wall clock, and accept
// the delay that stays through two lulls. If their clocks differ, they accept more and yield less.
// See journal/bugs/uploads-crowd-out-lookups.md and a-stall-is-no-queue.md.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/clock.h"

namespace sheaf {

// What the kernel knows of a connection. The peer's kernel acknowledges, so its process need not have run.
struct SendProgress {
  uint64_t sent_bytes = 0;  // Without retransmissions.
  uint64_t acknowledged_bytes = 0;
  Duration queue_delay{};  // The smoothed round trip, less the shortest.
};

// It owns no socket or clock.
class SendPace {
 public:
  static constexpr Duration kPeriod = 10ms;
  static constexpr double kLeastBytesPerS = 256 << 10;
  static constexpr Duration kTarget = 10ms;

  // What the lulls have shown of a path.
  struct Tolerance {
    Duration delay = kTarget;
    Duration last_peak{};  // Of the lull before.
    Duration clear{};      // Since the delay was last near the tolerated one.
  };

  SendPace() = default;
  explicit SendPace(const Tolerance& tolerance) : tolerance_(tolerance) {}

  // Call it every kPeriod while there is something to send. Returns the limit in bytes a second, if any.
  std::optional<double> Next(Duration elapsed, Duration wall_clock, const SendProgress& progress);
  const Tolerance& tolerance() const { return tolerance_; }

 private:
  struct Lull {
    int64_t cycle = 0;
    double limit = 0;
    Duration length{};
    std::optional<Duration> peak;  // Of the delay, once the senders' own queue has had time to drain.
  };

  [[nodiscard]] int LateAcksNeeded() const;
  [[nodiscard]] double Rate() const;
  void EndLull();
  void SpeedUp(Duration elapsed);

  SendProgress last_;
  uint64_t sent_before_last_ = 0;
  double throughput_ = 0;  // Smoothed, in bytes a second.
  Duration measured_{};    // The time over which it is.
  int64_t late_acks_ = 0;  // Periods with a late acknowledgement, since one with a prompt one.
  std::optional<double> limit_;
  Tolerance tolerance_;
  Duration since_cut_{};
  Duration calm_{};  // Since a queue was last seen.
  std::optional<Lull> lull_;
};

// Hands a path's tolerance on to the next connection, since one may end before its second lull. Thread-safe.
class PathMemory {
 public:
  void Note(const std::string& address, const SendPace& pace, Time now);
  SendPace Resume(const std::string& address, Time now) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::pair<Time, SendPace::Tolerance>> paths_;  // guarded by mutex_
};

}  // namespace sheaf
