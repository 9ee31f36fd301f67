// Works out, from the calls that one serving thread reads, what share of their lookups clients should send.
// It owns no clock, so nodes, routers and simulations run the same one.
#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "model/shard_call.h"

namespace sheaf {

// While a queue stands, what the thread serves is its capacity, whatever limits that. Each call says what
// share its client was sending, which gives the demand. The share is the one over the other, less what drains
// the queue. A queue that only a pause or a burst has left shrinks by itself, and limits nobody.
class Governor {
 public:
  // For each call that a lookup waits for, late ones too. `waited` is since it reached this machine.
  const Advice& OnCall(Time now, Duration waited, const ShardCallHeader& call);
  const Advice& advice() const { return advice_; }

 private:
  // A count over a time, in which the past fades.
  struct Rate {
    double count = 0;
    double seconds = 0;

    void Add(double more, double more_seconds, double keep) {
      count = (count * keep) + more;
      seconds = (seconds * keep) + more_seconds;
    }
    double per_second() const { return count / seconds; }
  };
  struct Window {
    uint32_t calls = 0;
    double served = 0;
    double demand = 0;
    uint64_t log_times = 0;  // the sum over the calls' times to their deadlines
    Duration waits{};
    bool has_lull = false;  // A replica that gets only hedges sees nothing but bad moments.
  };

  void EndWindow(Time now, Time arrived);

  Advice advice_;
  std::optional<Time> window_began_;
  Window window_;
  Time last_arrival_;  // of the call that ended the window before
  Time last_served_;
  Rate demand_;
  Rate capacity_;
  std::optional<double> limit_;  // in IDs a second
  double calm_s_ = 0;            // with no queue, since that was measured
  // Of the queue that stands now.
  uint32_t standing_windows_ = 0;
  double lowest_wait_s_ = 0;
};

}  // namespace sheaf
