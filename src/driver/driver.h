// Gives a Dispatcher a thread, sockets and a clock.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/log_hook.h"
#include "batch/row_finder.h"
#include "driver/merged_task.h"
#include "flight/dispatcher.h"
#include "net/event_loop.h"
#include "net/security.h"

namespace sheaf {

// While it is quiet, whoever has a lookup plans and sends it, in the place of the sleeping thread. Otherwise
// lookups gather in its inbox. Any thread may call.
//
// A caller that would block anyway, and finds it idle, also takes its *seat*: it waits for the replies
// itself, and runs its own callback. The thread takes over as soon as the lookup is late or there is anything
// else to do, so no caller ever runs another's callback, or is needed for long.
class Driver final : private Transport::Listener {
 public:
  struct Options {
    Dispatcher::Options dispatcher;
    Security security;
    bool owns_loop = true;  // A router's also reads its callers' sockets.
  };
  struct Progress {
    bool is_settled = false;  // as in Dialling
    bool is_any_open = false;
    Status last_failure;
  };

  // A shortage of descriptors throws std::system_error.
  Driver(std::unique_ptr<EventLoop> loop, const Dispatcher::Shared& shared, const Options& options);
  Driver(const Driver&) = delete;
  Driver& operator=(const Driver&) = delete;
  ~Driver() { Stop(); }

  // The lookup must be valid. After Stop(), it is cancelled.
  void Submit(PendingLookup lookup);
  // It has them before any lookup that is submitted later.
  void SetRoutes(std::shared_ptr<const Routes> routes);
  // Some lookup has been cancelled. It only posts.
  void ReviewAll() { review_.Request(*loop_); }
  void PrepareForDoubt();
  // These two wait for the thread.
  Progress progress();
  std::vector<PeerMetrics> PeerStates();
  // Cancels its lookups, and ends the thread. Not from that thread.
  void Stop();

  EventLoop& loop() const { return *loop_; }
  // Roughly, the bytes of the answers that it owes. Callbacks count a byte for each nanosecond that they
  // have been running, so a thread that is held up comes after one that is about to finish.
  size_t load(Time now) const {
    const Time since = std::min(now, in_callbacks_since_.load(std::memory_order_relaxed));
    return load_.load(std::memory_order_relaxed) + ((now - since) / 1ns);
  }

 private:
  void OnOpen(PeerId peer) override;
  void OnClosed(PeerId peer, const Status& why) override;
  void OnReply(PeerId peer, Frame reply) override;

  // Whether it could run `work` in the thread's place.
  template <class Work>
  bool Borrow(const Work& work);
  bool SendFromHere(Lookups& lookups);
  // Ends a caller's turn. Returns what it should wait for, or -1 if it has no seat.
  int TakeSeat();
  void Sit(int descriptor, Time until);
  void Unseat();
  // Runs `change` on the thread, unless it has stopped, and then ends the turn.
  template <class Change>
  void Call(const Change& change);
  void EndTurnSoon();
  void EndTurn();
  void TakeInbox();
  void HandOver();
  void Await();
  void AwaitInbox();

  const bool owns_loop_;
  const std::unique_ptr<EventLoop> loop_;
  const Fd unseated_;  // an eventfd

  // For whoever has the loop's turn.
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<Dispatcher> dispatcher_;  // null once it has stopped
  bool turn_will_end_ = false;
  bool has_heard_ = false;  // in this turn
  bool timer_is_set_ = false;
  bool is_seat_taken_ = false;
  Time tick_at_ = kNever;
  EventLoop::Timer timer_;
  // A caller's thread may be past the end of its thread_local objects, so it borrows these.
  Bytes::Pool* pool_ = nullptr;
  RowFinder callers_finder_;
  const ThreadLogHook log_on_loop_;

  std::atomic<bool> has_sitter_ = false;  // Until it has left, another could take the word that unseats it.
  std::atomic<size_t> load_ = 0;
  std::atomic<Time> in_callbacks_since_ = kNever;
  std::mutex mutex_;
  Lookups inbox_;                         // guarded by mutex_
  std::shared_ptr<const Routes> routes_;  // guarded by mutex_; not yet passed on
  bool will_look_ = false;                // guarded by mutex_; at the inbox, soon enough
  bool is_stopping_ = false;              // guarded by mutex_
  MergedTask review_;
};

}  // namespace sheaf
