// The one queue in front of an engine's threads. It decides when a batch leaves, which thread takes it, and
// what is refused. It owns no thread or clock.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "routing/latency_estimate.h"
#include "routing/lookup.h"

namespace sheaf {

// A message costs about as much as 300 rows, so the engine wants large batches; but waiting for one costs
// latency. With one queue for all threads, a batch fills as many times faster as there are threads. It leaves
// when it is full, when nothing else is in flight, or a short window after the last one left.
//
// It goes only to a thread that has little in flight, or that is merely waiting for replies. So a backlog
// stays here, where the first free thread takes it and what is hopeless can be refused, and not behind a busy
// thread.
//
// A thread's core may be slower than the others for a while. It is then chosen last, and its batches shrink.
//
// A larger batch is cheaper and slower. So "full" is the size at which the quickest tenth of full batches
// take a quarter of their time, whatever the machine, the rows and the deadline.
//
// Work in flight shares the shard nodes, so too much of it makes all of it late. Its limit shrinks with each
// batch that uses nearly all its time, and grows with each that does not. At the limit, or with no thread
// free and a full batch waiting, lookups wait, and are refused once they have used a third of their time.
// While that goes on the newest leave first, having the most time left.
class Intake {
 public:
  // Hand it back to Finished().
  struct Load {
    size_t thread = 0;
    size_t bytes = 0;
    Time left;
    Time slow_after;
    std::optional<Time> quick_until;  // for a full batch
  };
  struct Dispatch {
    Load load;
    std::vector<PendingLookup> lookups;
    bool shared = false;  // so little else is in flight that other threads can help
  };
  struct Decisions {
    std::vector<Dispatch> dispatches;
    std::vector<PendingLookup> refused;
    Time decide_again_at = kNever;
  };

  explicit Intake(size_t threads);

  // What a lookup is likely to cost.
  void SetShape(size_t row_bytes, uint32_t shards);
  void Add(PendingLookup lookup);
  void Finished(const Load& load, Time now);
  // Whether the thread has nothing to do but wait for replies. Being given a batch ends that.
  void SetWaiting(size_t thread, bool waiting) { threads_[thread].waiting = waiting; }
  // After any of the above, and at decide_again_at.
  Decisions Decide(Time now);
  std::vector<PendingLookup> TakeAll();

 private:
  struct Waiting {
    PendingLookup lookup;
    size_t bytes;
    Duration window;
  };

  struct Thread {
    size_t bytes = 0;  // in flight
    bool waiting = false;
    double slowness = 1;  // its recent time for a byte, over that of all threads
  };

  PendingLookup Remove(Waiting& waiting);
  size_t BatchBytes() const;
  void LearnSlowness(const Load& load, Time now);
  std::optional<size_t> FreeThread() const;
  Dispatch TakeBatch(size_t thread, bool newest_first, Time now);
  Time Shed(Time now, std::vector<PendingLookup>& refused);

  size_t row_bytes_ = 0;
  uint32_t shards_ = 1;
  std::deque<Waiting> queue_;
  size_t queued_bytes_ = 0;
  Time leave_by_ = kNever;  // the earliest in the queue
  Time shed_at_ = kNever;   // likewise, or earlier
  std::vector<Thread> threads_;
  size_t bytes_in_flight_ = 0;
  size_t full_bytes_;
  size_t limit_;
  LatencyEstimate batch_time_;
  double ns_per_byte_ = 0;
  Time last_departure_;
  Time overloaded_until_;
  size_t next_thread_ = 0;
};

}  // namespace sheaf
