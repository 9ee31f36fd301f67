// One of an engine's threads: a loop, its connections, and the batches that it runs.
#pragma once

#include <memory>
#include <vector>

#include "calls/links.h"
#include "engine/batch_runner.h"
#include "engine/merged_task.h"

namespace sheaf {

// One thread does everything for a batch, so its rows stay in one processor's caches, and a stalled thread
// holds up no other's. All methods may be called from any thread.
class Worker final : private Links::Owner, private BatchRunner::Host {
 public:
  // The engine. It is called on the worker's thread, and outlives it. See BatchRunner::Host.
  class Host {
   public:
    virtual void OnNewer(const std::string& address, bool awaited) = 0;
    virtual void SeekVersion() = 0;
    virtual void RefreshView() = 0;
    virtual void FindNodes() = 0;
    virtual void Sample(const PendingLookup& lookup, const VersionRoutes& version, Time now) = 0;
    virtual void Release(size_t thread, size_t bytes, size_t late_bytes) = 0;
    virtual void Enqueue(PendingLookup lookup) = 0;
    virtual bool IsUnanswered(Time now) const = 0;
    virtual bool HasHeardSince(Time moment) const = 0;
    virtual bool IsInDoubtSince(Time moment) const = 0;
    virtual bool OthersWait(Time now) const = 0;

   protected:
    ~Host() = default;
  };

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

  Worker(Host& host, std::unique_ptr<EventLoop> loop, const Options& options);
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker();

  // In the order that the engine made them.
  void SetRoutes(std::shared_ptr<const Routes> routes);
  void Start(std::vector<PendingLookup> lookups);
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

  void OnCallerNews() override { Advance(Now()); }
  void OnNewer(const std::string& address, bool awaited) override { host_.OnNewer(address, awaited); }
  void SeekVersion() override { host_.SeekVersion(); }
  void OnSlowCalls() override { host_.RefreshView(); }
  void OnShardOutOfReach() override { host_.FindNodes(); }
  void Sample(const PendingLookup& lookup, const VersionRoutes& version, Time now) override {
    host_.Sample(lookup, version, now);
  }
  void Release(size_t bytes, size_t late_bytes) override { host_.Release(thread_, bytes, late_bytes); }
  void Readmit(PendingLookup lookup) override { host_.Enqueue(std::move(lookup)); }
  bool IsUnanswered(Time now) const override { return host_.IsUnanswered(now); }
  bool HasHeardSince(Time moment) const override { return host_.HasHeardSince(moment); }
  bool IsInDoubtSince(Time moment) const override { return host_.IsInDoubtSince(moment); }
  bool OthersWait(Time now) const override { return host_.OthersWait(now); }
  void OnSlowLookup(const std::string& trace) override;

  void Advance(Time now);
  void Review();
  void Tick();

  Host& host_;
  const size_t thread_;
  const bool dozes_;
  MergedTask review_{[this] { Review(); }};
  std::unique_ptr<EventLoop> loop_;

  // The loop's thread only.
  std::unique_ptr<Parts> parts_;  // null once stopped
  std::shared_ptr<const std::vector<Peer>> peers_;
  Time tick_at_ = kNever;
  EventLoop::Timer timer_;
};

}  // namespace sheaf
