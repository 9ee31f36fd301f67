// The one queue in front of an engine's threads. It decides when a batch leaves, which thread takes it, and
// what is refused. It owns no thread or clock.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "batch/lookup.h"
#include "flight/shared_budget.h"

namespace sheaf {

// 1. A batch leaves when it is full, or one cycle after the last one left. The cycle is as long as its
//    lookups say that they would gladly wait, or twice that while batches gather several. Their mean counts,
//    so a hurried one does not undo the merging for all. While others are in flight it is at least a short
//    window. No lookup waits for company for over a fifth of its time. With one queue for all threads, a
//    batch fills as many times faster as there are threads.
// 2. It goes to the least loaded thread, if that is under the limit on bytes in flight. The limit shrinks
//    with each lookup that uses nearly all its time, and grows with each that does not. One that only waits
//    for silent servers leaves it early (PendingBatch::StepAside), but its callback is load again.
// 3. At the limit, callers take turns by bytes, and a lookup that has waited a third of its time is refused.
// 4. Queues that share a budget take turns at it.
class LookupQueue {
 public:
  struct Dispatch {
    size_t thread = 0;
    Lookups lookups;
  };
  struct Decisions {
    std::vector<Dispatch> dispatches;
    Lookups refused;  // or cancelled
    Time decide_again_at = kNever;
    bool is_blocked = false;  // lookups wait because of the limit
  };

  explicit LookupQueue(size_t threads,
                       std::shared_ptr<SharedBudget> budget = std::make_shared<SharedBudget>());
  LookupQueue(const LookupQueue&) = delete;
  LookupQueue& operator=(const LookupQueue&) = delete;
  ~LookupQueue();

  // `row_bytes` are those of its answer, or 0 if its version is not known yet.
  void Add(PendingLookup lookup, size_t row_bytes);
  // See BatchRunner::Host.
  void Release(size_t thread, size_t bytes, size_t late_bytes);
  void Burden(size_t thread, size_t bytes);
  // Some lookup has been cancelled.
  void ReviewAll() { shed_at_ = Time(); }
  // After any of the above, and at decide_again_at. `own_thread` needs no waking, so it wins while it is
  // nearly idle.
  Decisions Decide(Time now, std::optional<size_t> own_thread = std::nullopt);
  Lookups TakeAll();

  bool empty() const { return waiting_.empty(); }
  size_t least_loaded_thread() const {
    return std::ranges::min_element(thread_bytes_) - thread_bytes_.begin();
  }

 private:
  Duration Cycle() const;
  std::optional<size_t> ChooseThread(std::optional<size_t> own_thread) const;
  Dispatch TakeBatch(size_t thread);
  void Shed(Time now, Lookups& refused);
  void ForgetIfEmpty();

  const std::shared_ptr<SharedBudget> budget_;
  // By turn, which is the bytes that its caller will have been served by then. It needs no large block.
  std::multimap<uint64_t, PendingLookup> waiting_;
  size_t waiting_bytes_ = 0;
  uint64_t turn_ = 0;                                  // of the last lookup to leave
  std::unordered_map<uint64_t, uint64_t> last_turns_;  // by caller
  Duration patience_{};                                // the sum of those waiting
  Time leave_by_ = kNever;                             // the earliest of those waiting, or earlier
  Time shed_at_ = kNever;                              // likewise
  Time last_departure_;
  size_t last_batch_size_ = 0;
  std::vector<size_t> thread_bytes_;  // in flight, with the burden
  std::vector<size_t> burdens_;
  size_t bytes_in_flight_ = 0;
  size_t limit_;  // for all threads
};

}  // namespace sheaf
