// Takes one thread's lookups from the queue to their answers. It owns no socket, thread or clock.
#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <vector>

#include "engine/explanations.h"
#include "engine/pending_batch.h"
#include "engine/second_opinions.h"
#include "flight/parked_lookups.h"

namespace sheaf {

// Each lookup is pinned to a version, and those of one version and kind become one batch. A lookup whose
// version is unknown is parked until a newer view comes. A batch whose replies are all whole and vouched for
// is answered here, and any other is left to its Recovery.
class BatchRunner {
 public:
  // No method may call back into the runner.
  class Host {
   public:
    // The lookup is valid for the version.
    virtual void Sample(const PendingLookup& lookup, const VersionRoutes& version, Time now) = 0;
    // Lookups that counted for `bytes` have left; those that used nearly all their time, for `late_bytes`.
    virtual void Release(size_t thread, size_t bytes, size_t late_bytes) = 0;
    // Until its next Release(), the thread runs the callbacks of lookups that had ceased to count for
    // `bytes`.
    virtual void Burden(size_t /*thread*/, size_t /*bytes*/) {}
    // A lookup has waited for its version, among many, and counts for nothing. It must go through the queue
    // again.
    virtual void Enqueue(PendingLookup lookup) = 0;
    virtual SharedBudget& budget() = 0;
    // Whether lookups are kept waiting by those in flight.
    virtual bool OthersWait(Time /*now*/) const { return false; }
    // Says where a slow lookup's time went, at most once a second.
    virtual void OnSlowLookup(const std::string& /*trace*/) {}

   protected:
    ~Host() = default;
  };

  BatchRunner(Host& host, ViewSource& views, HedgedCaller& caller, PathChooser& paths)
      : host_(host),
        opinions_(caller, paths),
        context_{caller, paths, opinions_, views},
        steering_(paths.steering()),
        parked_(views) {}
  BatchRunner(const BatchRunner&) = delete;
  BatchRunner& operator=(const BatchRunner&) = delete;
  // Fails its lookups with kCancelled.
  ~BatchRunner();

  void SetRoutes(std::shared_ptr<const Routes> routes, Time now);
  // The lookups must be valid.
  void Start(Lookups lookups, Time now);
  // Some lookup has been cancelled.
  void ReviewAll(Time now);

  // Runs the callbacks. Call it after any of the above, after telling the caller anything, and at
  // next_tick().
  void Advance(Time now);
  // After Start(): whether Advance() has something to do already.
  bool HasNews() const {
    return !answered_.empty() || released_bytes_ > 0 ||
           std::ranges::any_of(batches_, &PendingBatch::has_news);
  }
  Time next_tick() const;
  // A thread with little in flight need not wake until one of these has replied. Empty if it must for any.
  // Valid until the next call.
  std::span<const PeerId> LastAwaited();

 private:
  using Batches = std::list<PendingBatch>;

  template <class Work>
  void FailIfOutOfMemory(PendingBatch& batch, const Work& work);
  Status WhyHeldBack(const PendingLookup& lookup, Time now);
  void AddToABatch(Batches& fresh, const VersionPtr& version, PendingLookup lookup, Time now);
  void Launch(PendingBatch& batch, Time now);
  void Review(PendingBatch& batch, Time now);
  void Recover(PendingBatch& batch, Time now);
  // Learns from them, and adds them to answered_.
  void NoteOutcomes(const PendingBatch& batch, Answers outcomes, Time now);
  void NoteCrowds(PendingBatch& batch, Time now);
  void StartAgain(PendingBatch& batch, uint64_t min_version);
  void Answer(PendingLookup lookup, AnswerPtr answer) {
    answered_.push_back({std::move(lookup), std::move(answer)});
  }
  void HandOver(Time now);

  Host& host_;
  SecondOpinions opinions_;
  const BatchContext context_;
  Steering& steering_;
  std::shared_ptr<const Routes> routes_ = std::make_shared<Routes>();
  Batches batches_;
  size_t batches_made_ = 0;
  Time last_launch_;
  Duration mean_launch_gap_{};
  Lookups again_;
  Answers answered_;
  std::vector<PeerId> awaited_;
  size_t released_bytes_ = 0;
  ParkedLookups parked_;
  SlowLookups slow_lookups_;
};

}  // namespace sheaf
