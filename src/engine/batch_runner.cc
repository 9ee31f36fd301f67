#include "engine/batch_runner.h"

#include <algorithm>

#include "base/out_of_memory.h"
#include "batch/lookup_meter.h"
#include "calls/delay_text.h"
#include "model/caller_messages.h"
#include "model/refusals.h"

namespace sheaf {
namespace {

constexpr Duration kAskForViewInterval = 20ms;
constexpr Duration kLongestWaitForVersion = 1s;
constexpr size_t kMaxParkedIds = size_t{8} << 20;
constexpr size_t kParkedOverheadIds = 100;
constexpr size_t kMostWokenBytes = size_t{4} << 20;
// A thread offers a small share of the time between its batches, which slows no caller that waits for one
// answer before asking for the next.
constexpr int kGapPerPatience = 6;
constexpr int kGapMemory = 32;
constexpr Duration kLongestGap = 20ms;
constexpr size_t kMostQuietBatches = 2;
constexpr Duration kSlowReportInterval = 1s;
constexpr Duration kSeparationTime = 5s;
constexpr Duration kTimeToGoRoundRouters = 100ms;
constexpr Duration kPauseOverLimit = 200ms;

// A large lookup is allowed the time that its rows take.
bool IsWorthTracing(const PendingLookup& lookup, Time now) {
  const Duration generous = 20ms + (static_cast<int64_t>(lookup.request.ids.size()) * 1us);
  return now - lookup.arrived > std::min(generous, (lookup.deadline - lookup.arrived) / 2);
}

// A server has vouched for the version of a lookup that was superseded.
Time StopWaitingAt(const PendingLookup& lookup) {
  return lookup.superseded ? lookup.deadline
                           : std::min(lookup.deadline, lookup.sought_since + kLongestWaitForVersion);
}

// Whether the numbers that the lookup names can be this model's.
Status CheckModel(const Routes& routes, const PendingLookup& lookup) {
  if (lookup.relayed) return {};
  for (const uint64_t number : {lookup.exact.number, lookup.own_floor, lookup.request.min_version}) {
    if (std::ranges::binary_search(routes.others, number)) return OfAnotherModel(number, routes.model);
  }
  if (!lookup.names_model || lookup.own_floor == 0 || lookup.own_floor >= routes.first) return {};
  return Error(Code::kNotFound, "version ", lookup.own_floor, " is from before the model ", routes.model,
               ": if one of that name was dropped, connect again with min_version 0 to read the new one");
}

// A lookup that has waited for its version counts for nothing in the queue's limit. A few have waited enough,
// and start at once.
bool HasRoom(const PendingLookup& lookup, const VersionRoutes& version, size_t& woken_bytes) {
  if (lookup.admitted_bytes > 0 || lookup.fills_cache) return true;
  woken_bytes += version.RowBytesOf(lookup);
  return woken_bytes <= kMostWokenBytes;
}

uint16_t FlagsOf(const PendingLookup& lookup) {
  return (lookup.if_current ? ShardCallHeader::kIfCurrent : 0) |
         (lookup.checksums ? ShardCallHeader::kChecksums : 0) |
         (lookup.request.allow_partial ? ShardCallHeader::kAllowPartial : 0);
}

}  // namespace

BatchRunner::~BatchRunner() {
  for (PendingBatch& batch : batches_) StartAgain(batch, 0);
  for (const PendingLookup& lookup : again_) lookup.Cancel();
  for (const PendingLookup& lookup : parked_) lookup.Cancel();
  for (const PendingBatch::Answered& answered : answered_) answered.lookup.Cancel();
}

void BatchRunner::SetRoutes(std::shared_ptr<const Routes> routes, Time now) {
  routes_ = std::move(routes);
  paths_.SetRoutes(routes_);
  batches_.remove_if([&](PendingBatch& batch) {
    const bool retired = !routes_->outage.ok() || !routes_->Find(batch.version().manifest().id());
    if (retired) StartAgain(batch, 0);
    return retired;
  });
  parked_ids_ = 0;
  Start(std::exchange(parked_, {}), now);
}

void BatchRunner::Start(std::vector<PendingLookup> lookups, Time now) {
  Batches fresh;
  size_t woken_bytes = 0;
  for (PendingLookup& lookup : lookups) {
    const VersionPtr version = routes_->VersionFor(lookup);
    if (!routes_->outage.ok()) {
      Answer(std::move(lookup), FailedAnswer(routes_->outage));
    } else if (lookup.cancelled()) {
      AnswerPtr answer = CancelledAnswer(lookup);
      Answer(std::move(lookup), std::move(answer));
    } else if (Status foreign = CheckModel(*routes_, lookup); !foreign.ok()) {
      Answer(std::move(lookup), FailedAnswer(std::move(foreign)));
    } else if (!version) {
      Park(std::move(lookup), now);
    } else if (now >= lookup.deadline) {
      AnswerPtr answer = FailedAnswer(Error(Code::kDeadlineExceeded,
                                            "the deadline passed before the lookup could start, after ",
                                            DurationText(now - lookup.arrived), " in this process"));
      Answer(std::move(lookup), std::move(answer));
    } else if (!HasRoom(lookup, *version, woken_bytes)) {
      host_.Readmit(std::move(lookup));
    } else if (Status why = WhyHeldBack(lookup, now); !why.ok()) {
      Answer(std::move(lookup), FailedAnswer(std::move(why)));
    } else {
      const uint16_t flags = FlagsOf(lookup);
      const bool goes_alone = now < separate_until_ && !lookup.request.allow_partial;
      auto batch = goes_alone ? fresh.end() : std::ranges::find_if(fresh, [&](const PendingBatch& open) {
        return &open.version() == version.get() && open.flags() == flags && open.Suits(lookup, now);
      });
      if (batch == fresh.end()) {
        batch = fresh.emplace(fresh.end(), caller_, paths_, version,
                              lookup.fills_cache ? nullptr : routes_->CacheOf(*version), flags);
      }
      if (lookup.if_retained) batch->RequireWord();
      if (batch->Add(std::move(lookup))) host_.Sample(batch->last_added(), *version, now);
    }
  }
  for (PendingBatch& batch : fresh) Launch(batch, now);
  fresh.remove_if([](const PendingBatch& batch) { return batch.empty(); });
  batches_.splice(batches_.end(), fresh);
}

Status BatchRunner::WhyHeldBack(const PendingLookup& lookup, Time now) {
  if (lookup.fills_cache || lookup.relayed) return {};
  if (now < limited_until_) return over_limit_;
  if (caller_.Admits(lookup.deadline - now, now)) return {};
  return Error(Code::kOverloaded, "held back, since the servers have lately been answering too late",
               caller_.WhyHeldBack(now));
}

template <class Work>
void BatchRunner::FailIfOutOfMemory(PendingBatch& batch, const Work& work) {
  const Status status = UnlessOutOfMemory([&] {
    work();
    return Status();
  });
  if (status.ok()) return;
  for (PendingLookup& lookup : batch.TakeLookups()) Answer(std::move(lookup), FailedAnswer(status));
}

void BatchRunner::Launch(PendingBatch& batch, Time now) {
  const Duration gap = std::min<Duration>(now - std::exchange(last_launch_, now), kLongestGap);
  mean_launch_gap_ += (gap - mean_launch_gap_) / kGapMemory;
  FailIfOutOfMemory(batch, [&] {
    batch.Plan(batches_made_++, mean_launch_gap_ / kGapPerPatience, now);
    batch.StartCalls(now);
  });
}

void BatchRunner::ReviewAll(Time now) {
  for (PendingBatch& batch : batches_) Review(batch, now);
  review_parked_at_ = now;
}

void BatchRunner::Advance(Time now) {
  do {
    if (!again_.empty()) Start(std::exchange(again_, {}), now);
    for (auto batch = batches_.begin(); batch != batches_.end();) {
      if (!batch->empty() && (batch->has_news() || now >= batch->review_at())) Review(*batch, now);
      batch = batch->empty() ? batches_.erase(batch) : std::next(batch);
    }
  } while (!again_.empty());
  if (!parked_.empty() && now >= review_parked_at_) ReviewParked(now);
  HandOver(now);
}

void BatchRunner::Review(PendingBatch& batch, Time now) {
  const PendingBatch::Newer& newer = batch.newer();
  if (newer.number > (routes_->versions.empty() ? 0 : routes_->versions.back()->number()))
    host_.OnNewer((*routes_->peers)[newer.teller].info.address, newer.required);
  if (newer.required) return StartAgain(batch, newer.number);
  if (const std::optional<PeerId> teller = batch.TakeOverruler())
    host_.OnNewer((*routes_->peers)[*teller].info.address, /*awaited=*/true);
  const std::vector<PendingBatch::LostShard> lost = batch.TakeLostShards();
  for (const auto& [shard, refused] : lost) paths_.OnShardLost(batch.version(), shard, refused, now);
  const PathChooser::Reach way_round = WayRoundRouters(batch, now);
  if (ShouldPlanAgain(batch, now) || way_round == PathChooser::Reach::kNow) return StartAgain(batch, 0);
  batch.AwaitNodes(way_round == PathChooser::Reach::kSoon);
  // Perhaps the replicas have moved, or the version has retired.
  if (now - batch.started() >= kAskForViewInterval || !lost.empty() || batch.RoutersLackTheVersion()) {
    host_.OnSlowCalls();
    if (batch.CallsAShardOutOfReach()) host_.OnShardOutOfReach();
  }
  for (const uint32_t shard : batch.TakeCrowdedShards()) paths_.OnCrowded(shard, now);
  const size_t answered_before = answered_.size();
  batch.Settle(now, answered_);
  for (const PendingBatch::Answered& answered : std::span(answered_).subspan(answered_before)) {
    const PendingLookup& lookup = answered.lookup;
    const Code code = answered.answer->status().code();
    if (IsWorthTracing(lookup, now)) ReportSlow(batch, answered, now);
    if (batch.call_count() > 1 && !lookup.fills_cache && IsOverLimit(answered.answer->status())) {
      limited_until_ = now + kPauseOverLimit;
      over_limit_ = answered.answer->status();
    }
    const bool is_late = code == Code::kOverloaded || code == Code::kDeadlineExceeded;
    if (lookup.fills_cache || (code != Code::kOk && !is_late)) continue;
    const Duration allowed = lookup.deadline - lookup.arrived;
    const bool only_sparse = batch.version().manifest().plan.split() && !batch.path().routed[Group::kLaned];
    paths_.OnOutcome(batch.path(),
                     {allowed, is_late ? allowed : now - lookup.arrived, batch.node_wait(), only_sparse},
                     now);
  }
  if (batch.empty()) return;
  if (batch.awaits_a_router() && paths_.ShouldLeaveRouters(now)) return StartAgain(batch, 0);
  batch.GiveWay(host_.OthersWait(now));
  FailIfOutOfMemory(batch, [&] { batch.StartCalls(now); });
}

PathChooser::Reach BatchRunner::WayRoundRouters(const PendingBatch& batch, Time now) {
  if (batch.WasAnsweredByARouter()) paths_.OnRouterHasVersion(batch.version());
  const bool are_behind =
      batch.RoutersLackTheVersion() && paths_.OnRoutersLackVersion(batch.version(), batch.started(), now);
  if (!are_behind && !batch.RoutersLackAShard(now)) return PathChooser::Reach::kNone;
  const PathChooser::Reach reach = paths_.OnRoutersLackShard(batch.version(), batch.demand(), now);
  // Its next question goes to a node anyway.
  if (are_behind && !batch.path().calls_a_router) return PathChooser::Reach::kNone;
  // With little time left, the routers' part or reason is worth more than another try.
  const bool has_time =
      batch.earliest_deadline() - now > std::min(now - batch.started(), kTimeToGoRoundRouters);
  return has_time ? reach : PathChooser::Reach::kNone;
}

bool BatchRunner::ShouldPlanAgain(const PendingBatch& batch, Time now) {
  const bool router_lacks_shard = (batch.flags() & ShardCallHeader::kAllowPartial) == 0 &&
                                  batch.WasRefused(/*routed=*/true, Code::kUnavailable);
  if (router_lacks_shard) separate_until_ = now + kSeparationTime;
  if (now >= batch.earliest_deadline()) return false;  // that lookup is owed its reason
  if ((router_lacks_shard && batch.waiting() > 1) || batch.CallsRoutersThatMoved()) return true;
  const bool holders_changed = routes_->Find(batch.version().manifest().id()).get() != &batch.version();
  return holders_changed &&
         (batch.WasRefused(/*routed=*/false, Code::kVersionUnavailable) || batch.CallsAShardOutOfReach());
}

void BatchRunner::ReportSlow(const PendingBatch& batch, const PendingBatch::Answered& answered, Time now) {
  const PendingLookup& lookup = answered.lookup;
  if (lookup.fills_cache || lookup.cancelled()) return;
  ++slow_unreported_;
  if (now < report_slow_at_) return;
  report_slow_at_ = now + kSlowReportInterval;
  const uint64_t others = std::exchange(slow_unreported_, 0) - 1;
  host_.OnSlowLookup(Cat("slow lookup of ", lookup.request.ids.size(), " IDs, ",
                         DurationText(now - lookup.arrived), " of ",
                         DurationText(lookup.deadline - lookup.arrived),
                         others > 0 ? Cat(" (and ", others, " more since the last line)") : "", ": ",
                         batch.Trace(answered, now)));
}

void BatchRunner::StartAgain(PendingBatch& batch, uint64_t min_version) {
  for (PendingLookup& lookup : batch.TakeLookups()) {
    if (lookup.relayed && min_version != 0) {  // only its caller can choose another version
      Answer(std::move(lookup), SupersededAnswer(min_version));
      continue;
    }
    lookup.request.min_version = std::max(lookup.request.min_version, min_version);
    lookup.superseded |= min_version != 0;
    again_.push_back(std::move(lookup));
  }
}

void BatchRunner::HandOver(Time now) {
  size_t late_bytes = 0;
  for (auto& [lookup, answer, member] : answered_) {
    if (lookup.meter != nullptr && answer->status().ok()) lookup.meter->CountLatency(now - lookup.arrived);
    released_bytes_ += lookup.admitted_bytes;
    if (lookup.IsNearlyOutOfTime(now)) late_bytes += lookup.admitted_bytes;
    if (lookup.relayed && answer->status().code() == Code::kDeadlineExceeded && caller_.SeesOverload(now))
      answer = FailedAnswer(
          Error(Code::kOverloaded, "the shard nodes are answering too late: ", answer->status().message()));
    lookup.done(std::move(answer));
  }
  answered_.clear();
  // Only now, so that a slow callback counts as load.
  if (released_bytes_ > 0) host_.Release(std::exchange(released_bytes_, 0), late_bytes);
}

Time BatchRunner::next_tick() const {
  Time next = parked_.empty() ? kNever : review_parked_at_;
  for (const PendingBatch& batch : batches_) next = std::min(next, batch.review_at());
  return next;
}

std::optional<PeerId> BatchRunner::LastAwaited() const {
  if (batches_.empty() || batches_.size() > kMostQuietBatches) return std::nullopt;
  return batches_.front().LastAwaited();
}

// Parking

void BatchRunner::Park(PendingLookup lookup, Time now) {
  released_bytes_ += std::exchange(lookup.admitted_bytes, 0);
  const VersionPtr newest = routes_->Newest();
  const bool hopeless =
      (newest && std::max(lookup.exact.number, lookup.request.min_version) <= newest->number()) ||
      (lookup.exact.number != 0 && lookup.exact.number <= routes_->released);
  if (hopeless || parked_ids_ > kMaxParkedIds) {
    AnswerPtr answer = FailedAnswer(
        hopeless ? NoSuchVersion(lookup) : Status(Code::kOverloaded, "too many lookups wait for a version"));
    return Answer(std::move(lookup), std::move(answer));
  }
  if (lookup.sought_since == Time()) lookup.sought_since = now;
  review_parked_at_ = parked_.empty() ? now : std::min(review_parked_at_, StopWaitingAt(lookup));
  parked_ids_ += lookup.request.ids.size() + kParkedOverheadIds;
  parked_.push_back(std::move(lookup));
}

void BatchRunner::ReviewParked(Time now) {
  // Whoever superseded a lookup has been asked already.
  const auto needs_search = [&](const PendingLookup& lookup) {
    return !lookup.superseded || now - lookup.sought_since >= kAskForViewInterval;
  };
  if (std::ranges::any_of(parked_, needs_search) || host_.IsUnanswered(now)) host_.SeekVersion();
  review_parked_at_ = now + kAskForViewInterval;
  const bool is_unanswered = host_.IsUnanswered(now);
  for (PendingLookup& lookup : std::exchange(parked_, {})) {
    if (is_unanswered) lookup.sought_since = now;
    if (now < StopWaitingAt(lookup) && !lookup.cancelled()) {
      review_parked_at_ = std::min(review_parked_at_, StopWaitingAt(lookup));
      parked_.push_back(std::move(lookup));
      continue;
    }
    parked_ids_ -= lookup.request.ids.size() + kParkedOverheadIds;
    const bool is_unheard = is_unanswered || (!lookup.superseded && !host_.HasHeardSince(lookup.arrived));
    Status why = NoSuchVersion(lookup);
    if (is_unheard) why = Error(Code::kUnavailable, "no server answers; when one last did, ", why.message());
    if (why.code() == Code::kNotFound && host_.IsInDoubtSince(lookup.arrived))
      why =
          Error(Code::kUnavailable, "the servers that answer are cut off, and by their word ", why.message());
    AnswerPtr answer = lookup.cancelled() ? CancelledAnswer(lookup) : FailedAnswer(why);
    Answer(std::move(lookup), std::move(answer));
  }
}

Status BatchRunner::NoSuchVersion(const PendingLookup& lookup) const {
  if (!routes_->has_model) return NoSuchModel(routes_->model);
  if (routes_->versions.empty()) {
    return {Code::kVersionUnavailable, routes_->held.empty()
                                           ? "no version has been published"
                                           : "the model has only held versions, and they are read by number"};
  }
  const uint64_t newest = routes_->versions.back()->number();
  const uint64_t wanted =
      lookup.exact.number != 0 ? lookup.exact.number : std::max(lookup.request.min_version, newest);
  if (lookup.superseded && wanted > newest)
    return Error(Code::kDeadlineExceeded, "version ", wanted,
                 " is new, and its tables were not learned in time");
  if (std::ranges::count(routes_->reused, wanted) > 0) {
    return Error(Code::kVersionUnavailable, "the number ", wanted,
                 " has been given to two different versions, as happens when a cluster is restored; see "
                 "sheaf recover --next-version");
  }
  if (lookup.exact.number == 0 && std::ranges::count(routes_->held, wanted, &VersionRoutes::number) > 0)
    return Error(Code::kVersionUnavailable, "version ", wanted,
                 " is held, so it meets no floor; the newest is ", newest);
  if (wanted <= std::max(newest, routes_->released)) return RetiredError(wanted, newest);
  return Error(Code::kVersionUnavailable, "version ", wanted, " is not published; the newest is ", newest);
}

}  // namespace sheaf
