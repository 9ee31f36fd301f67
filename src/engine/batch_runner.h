// Takes one thread's lookups from the queue to their answers. It owns no socket, thread or clock.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "engine/path_chooser.h"
#include "engine/pending_batch.h"

namespace sheaf {

// Each lookup is pinned to a version, and those of one version and kind become one batch. A lookup whose
// version is unknown is parked until a newer view comes. One whose version is superseded or retired under it
// starts again, and so does one that is stuck while its shard has moved.
class BatchRunner {
 public:
  // No method may call back into the runner.
  class Host {
   public:
    // A server at `address` knows of a newer version, which lookups may be waiting for.
    virtual void OnNewer(const std::string& address, bool awaited) = 0;
    // Lookups wait for a version that nobody has told of, or calls go unanswered.
    virtual void SeekVersion() = 0;
    virtual void OnSlowCalls() = 0;
    virtual void OnShardOutOfReach() {}
    // The lookup is valid for the version.
    virtual void Sample(const PendingLookup& lookup, const VersionRoutes& version, Time now) = 0;
    // Lookups that counted for `bytes` have left; those that used nearly all their time, for `late_bytes`.
    virtual void Release(size_t bytes, size_t late_bytes) = 0;
    // A lookup has waited for its version, among many, and counts for nothing. It must go through the queue
    // again.
    virtual void Readmit(PendingLookup lookup) = 0;
    // Whether no server has answered its requests for a view lately.
    virtual bool IsUnanswered(Time /*now*/) const { return false; }
    // Whether a server has answered a request for a view that left at `moment` or later.
    virtual bool HasHeardSince(Time /*moment*/) const { return true; }
    // As for Directory.
    virtual bool IsInDoubtSince(Time /*moment*/) const { return false; }
    // Whether lookups are kept waiting by those in flight.
    virtual bool OthersWait(Time /*now*/) const { return false; }
    // Says where a slow lookup's time went, at most once a second.
    virtual void OnSlowLookup(const std::string& /*trace*/) {}

   protected:
    ~Host() = default;
  };

  BatchRunner(Host& host, HedgedCaller& caller, PathChooser& paths)
      : host_(host), caller_(caller), paths_(paths) {}
  BatchRunner(const BatchRunner&) = delete;
  BatchRunner& operator=(const BatchRunner&) = delete;
  // Fails its lookups with kCancelled.
  ~BatchRunner();

  void SetRoutes(std::shared_ptr<const Routes> routes, Time now);
  // The lookups must be valid.
  void Start(std::vector<PendingLookup> lookups, Time now);
  // Some lookup has been cancelled.
  void ReviewAll(Time now);

  // Runs the callbacks. Call it after any of the above, after telling the caller anything, and at
  // next_tick().
  void Advance(Time now);
  Time next_tick() const;
  // A quiet thread, with a lookup or two in flight, need not wake until this peer has replied.
  std::optional<PeerId> LastAwaited() const;

 private:
  using Batches = std::list<PendingBatch>;

  template <class Work>
  void FailIfOutOfMemory(PendingBatch& batch, const Work& work);
  Status WhyHeldBack(const PendingLookup& lookup, Time now);
  void Launch(PendingBatch& batch, Time now);
  void Review(PendingBatch& batch, Time now);
  // For a batch that every router has let down: when it could call the shards instead.
  PathChooser::Reach WayRoundRouters(const PendingBatch& batch, Time now);
  bool ShouldPlanAgain(const PendingBatch& batch, Time now);
  void ReportSlow(const PendingBatch& batch, const PendingBatch::Answered& answered, Time now);
  void StartAgain(PendingBatch& batch, uint64_t min_version);
  void Park(PendingLookup lookup, Time now);
  void ReviewParked(Time now);
  Status NoSuchVersion(const PendingLookup& lookup) const;
  void Answer(PendingLookup lookup, AnswerPtr answer) {
    answered_.push_back({std::move(lookup), std::move(answer)});
  }
  void HandOver(Time now);

  Host& host_;
  HedgedCaller& caller_;
  PathChooser& paths_;
  std::shared_ptr<const Routes> routes_ = std::make_shared<Routes>();
  Batches batches_;
  size_t batches_made_ = 0;
  Time last_launch_;
  Duration mean_launch_gap_{};
  std::vector<PendingLookup> again_;
  std::vector<PendingBatch::Answered> answered_;
  size_t released_bytes_ = 0;
  // A router fails a whole call for one shard that it lacks, so until then lookups do not share one.
  Time separate_until_;
  // A lookup that one shard refuses for a limit has used up the others' for nothing. So until then none
  // starts.
  Time limited_until_;
  Status over_limit_;

  std::vector<PendingLookup> parked_;
  size_t parked_ids_ = 0;
  Time review_parked_at_ = kNever;

  Time report_slow_at_;
  uint64_t slow_unreported_ = 0;
};

}  // namespace sheaf
