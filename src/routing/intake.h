// The one queue in front of an engine's threads. It decides when a batch leaves, which thread takes it, and
// what is refused. It owns no thread or clock.
#pragma once

#include <deque>
#include <vector>

#include "routing/lookup.h"

namespace sheaf {

// A message costs about as much as 500 rows, so the engine wants large batches; but waiting for one costs
// latency. With one queue for all threads a batch fills as many times faster as there are threads.
//
// A batch leaves when it is full, when nothing else is in flight, or when its first lookup has waited a short
// window, and goes to the thread with least in flight. A thread takes a bounded number of bytes. While all
// are full, lookups that have used up too much of their time are refused, so that the others stay on time.
class Intake {
 public:
  struct Dispatch {
    size_t thread;
    size_t bytes;  // hand them back to Finished()
    std::vector<PendingLookup> lookups;
  };
  struct Decisions {
    std::vector<Dispatch> dispatches;
    std::vector<PendingLookup> refused;
    Time decide_again_at = kNever;
  };

  explicit Intake(size_t threads) : in_flight_(threads) {}

  // What a lookup is likely to cost.
  void SetShape(size_t row_bytes, uint32_t shards);
  void Add(PendingLookup lookup);
  void Finished(size_t thread, size_t bytes);
  // After any of the above, and at decide_again_at.
  Decisions Decide(Time now);
  std::vector<PendingLookup> TakeAll();

 private:
  struct Waiting {
    PendingLookup lookup;
    size_t bytes;
    Time leave_by;
  };

  PendingLookup Remove(Waiting& waiting);
  Dispatch TakeBatch(size_t thread);
  Time Shed(Time now, std::vector<PendingLookup>& refused);

  size_t row_bytes_ = 0;
  uint32_t shards_ = 1;
  std::deque<Waiting> queue_;
  size_t queued_bytes_ = 0;
  Time leave_by_ = kNever;         // the earliest in the queue
  Time shed_at_ = kNever;          // likewise, or earlier
  std::vector<size_t> in_flight_;  // bytes, by thread
  size_t batches_in_flight_ = 0;
  size_t next_thread_ = 0;
};

}  // namespace sheaf
