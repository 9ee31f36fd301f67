// One of an engine's threads: a loop, its connections, and the batches that it runs.
#pragma once

#include <memory>
#include <vector>

#include "base/log_hook.h"
#include "calls/links.h"
#include "driver/merged_task.h"
#include "engine/batch_runner.h"

namespace sheaf {

// One thread does everything for a batch, so its rows stay in one processor's caches, and a stalled thread
// holds up no other's. Each turn of its loop reads all that has come, then sends the batches that are due,
// and only then answers: so no batch leaves without a lookup that came while others were being answered.
//
// All methods may be called from any thread.
class Worker final : private Links::Owner {
 public:
  struct Options {
    PathChooser::Options paths;
    Security security;
    bool defences;
    bool owns_loop;  // nobody else has sockets on it
    HedgedCaller::Counters& counters;
  };
  struct Progress {
    bool settled;  // every link has had its first try
    bool any_connected;
    Status last_error;
  };

  // The host is called on the worker's thread. It and `views` must last until Stop().
  Worker(BatchRunner::Host& host, ViewSource& views, std::unique_ptr<EventLoop> loop, const Options& options);
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker();

  // In the order that the engine made them.
  void SetRoutes(std::shared_ptr<const Routes> routes);
  void Start(Lookups lookups);
  // A lone lookup's calls are sent by the calling thread, if the worker's is asleep and has no higher
  // priority. It then wakes only once, for the replies. No callback runs here. If this returns false, the
  // lookup is still there.
  bool StartHere(Lookups& lookups);
  // Some lookup has been cancelled.
  void ReviewAll() { review_.Request(*loop_); }
  // See PathChooser. The dials have begun when this returns.
  void PrepareForSecondOpinions();
  Progress progress();
  std::vector<PeerMetrics> PeerStates();
  // Cancels its lookups, and any that it is given later.
  void Stop();

  EventLoop& loop() const { return *loop_; }

 private:
  struct Parts;

  void OnCallerNews() override;

  void AdvanceAtEndOfTurn();
  void Advance(Time now);
  void Await();
  void Review();
  void Tick();

  const bool dozes_;
  MergedTask review_{[this] { Review(); }};
  std::unique_ptr<EventLoop> loop_;
  const ThreadLogHook log_on_loop_;

  // The loop's thread only.
  std::unique_ptr<Parts> parts_;  // null once stopped
  std::shared_ptr<const std::vector<Peer>> peers_;
  bool advance_is_deferred_ = false;
  bool has_heard_ = false;  // from some peer, in this turn
  RowFinder callers_finder_;
  Bytes::Pool* pool_ = nullptr;  // the thread's
  Time tick_at_ = kNever;
  EventLoop::Timer timer_;
};

}  // namespace sheaf
