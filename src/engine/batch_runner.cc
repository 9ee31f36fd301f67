#include "engine/batch_runner.h"

#include <algorithm>

#include "base/out_of_memory.h"
#include "batch/lookup_meter.h"
#include "calls/call_explainer.h"
#include "engine/recovery.h"
#include "flight/delay_text.h"
#include "model/caller_messages.h"

namespace sheaf {
namespace {

constexpr size_t kMostWokenBytes = size_t{4} << 20;
// A thread offers a small share of the time between its batches, which slows no caller that waits for one
// answer before asking for the next.
constexpr int kGapPerPatience = 6;
constexpr int kGapMemory = 32;
constexpr Duration kLongestGap = 20ms;
constexpr size_t kMostQuietBatches = 2;
constexpr size_t kMostQuietLookups = 8;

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

// The end of this engine's model does not show that no other has the name by now.
Status OutageFor(const PendingLookup& lookup, const Status& outage) {
  if (!lookup.names_model || outage.code() != Code::kNotFound) return outage;
  return {Code::kUnavailable,
          "the model was dropped, and the router has yet to learn whether another has its name"};
}

// A lookup that has waited for its version, or stepped aside, counts for nothing in the queue's limit. A few
// have waited enough, and start at once.
bool HasRoom(const PendingLookup& lookup, const VersionRoutes& version, size_t& woken_bytes) {
  if (lookup.admitted_bytes > 0 || lookup.fills_cache) return true;
  woken_bytes += version.RowBytesOf(lookup);
  return woken_bytes <= kMostWokenBytes;
}

uint16_t FlagsOf(const PendingLookup& lookup) {
  return (lookup.if_current ? ShardCallHeader::kIfCurrent : 0) |
         (lookup.fills_cache || lookup.relays_fill ? ShardCallHeader::kForCache : 0) |
         (lookup.checksums ? ShardCallHeader::kChecksums : 0) |
         (lookup.request.allow_partial ? ShardCallHeader::kAllowPartial : 0);
}

}  // namespace

BatchRunner::~BatchRunner() {
  for (PendingBatch& batch : batches_) StartAgain(batch, 0);
  for (const PendingLookup& lookup : again_) lookup.Cancel();
  for (const PendingLookup& lookup : parked_.TakeAll()) lookup.Cancel();
  for (const Answered& answered : answered_) answered.lookup.Cancel();
}

void BatchRunner::SetRoutes(std::shared_ptr<const Routes> routes, Time now) {
  routes_ = std::move(routes);
  context_.paths.SetRoutes(routes_);
  opinions_.ForgetAllBut(*routes_);
  batches_.remove_if([&](PendingBatch& batch) {
    const VersionPtr version = routes_->Find(batch.version().manifest().id());
    const bool retired = !routes_->outage.ok() || !version;
    if (retired) StartAgain(batch, 0);
    if (version.get() != &batch.version()) batch.NoteNews();  // Its holders have changed.
    return retired;
  });
  Start(parked_.TakeAll(), now);
}

void BatchRunner::Start(Lookups lookups, Time now) {
  Batches fresh;
  size_t woken_bytes = 0;
  for (; !lookups.empty(); lookups.pop_front()) {
    PendingLookup& lookup = lookups.front();
    const VersionPtr version = routes_->VersionFor(lookup);
    if (!routes_->outage.ok()) {
      AnswerPtr answer = FailedAnswer(OutageFor(lookup, routes_->outage));
      Answer(std::move(lookup), std::move(answer));
    } else if (lookup.cancelled()) {
      AnswerPtr answer = CancelledAnswer(lookup);
      Answer(std::move(lookup), std::move(answer));
    } else if (Status foreign = CheckModel(*routes_, lookup); !foreign.ok()) {
      Answer(std::move(lookup), FailedAnswer(std::move(foreign)));
    } else if (!version) {
      released_bytes_ += lookup.Waive();
      parked_.Park(std::move(lookup), *routes_, now, answered_);
    } else if (now >= lookup.deadline) {
      AnswerPtr answer = FailedAnswer(Error(Code::kDeadlineExceeded,
                                            "the deadline passed before the lookup could start, after ",
                                            DurationText(now - lookup.arrived), " in this process"));
      Answer(std::move(lookup), std::move(answer));
    } else if (!HasRoom(lookup, *version, woken_bytes)) {
      host_.Enqueue(std::move(lookup));
    } else if (Status why = WhyHeldBack(lookup, now); !why.ok()) {
      Answer(std::move(lookup), FailedAnswer(std::move(why)));
    } else {
      AddToABatch(fresh, version, std::move(lookup), now);
    }
  }
  for (PendingBatch& batch : fresh) Launch(batch, now);
  fresh.remove_if([](const PendingBatch& batch) { return batch.empty(); });
  batches_.splice(batches_.end(), fresh);
}

void BatchRunner::AddToABatch(Batches& fresh, const VersionPtr& version, PendingLookup lookup, Time now) {
  // A node that is cut off can bring a discarded version back into the view, sooner than the lease notices.
  lookup.if_retained |= version->manifest().held;
  const uint16_t flags = FlagsOf(lookup);
  const bool goes_alone = steering_.KeepsLookupsApart(now) && !lookup.request.allow_partial;
  auto batch = goes_alone ? fresh.end() : std::ranges::find_if(fresh, [&](const PendingBatch& open) {
    return &open.version() == version.get() && open.flags() == flags && open.Suits(lookup, now);
  });
  const Status room = UnlessOutOfMemory([&] {
    if (batch == fresh.end()) {
      batch = fresh.emplace(fresh.end(), context_, version,
                            lookup.fills_cache ? nullptr : routes_->CacheOf(*version), flags);
    }
    batch->MakeRoom();
    return Status();
  });
  if (room.ok()) {
    FailIfOutOfMemory(*batch, [&] {
      const PendingBatch::Entry& entry = batch->Add(std::move(lookup));
      if (entry.refusal.ok()) host_.Sample(entry.lookup, *version, now);
    });
  } else {
    Answer(std::move(lookup), FailedAnswer(room));
  }
  if (batch != fresh.end() && batch->empty()) fresh.erase(batch);
}

Status BatchRunner::WhyHeldBack(const PendingLookup& lookup, Time now) {
  if (lookup.fills_cache || lookup.relayed) return {};
  if (const Status* refusal = steering_.OverLimit(now)) return *refusal;
  if (context_.caller.Admits(lookup.deadline - now, now)) return {};
  return Error(Code::kOverloaded, "held back, since the servers have lately been answering too late",
               CallExplainer(context_.caller).WhyHeldBack(now));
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
  parked_.Review(*routes_, now, answered_);
}

void BatchRunner::Advance(Time now) {
  if (now >= context_.paths.review_at()) context_.paths.Review(now);
  if (opinions_.TakeNews()) {
    for (PendingBatch& batch : batches_) {
      if (batch.word() == Word::kDoubted) batch.NoteNews();
    }
  }
  do {
    if (!again_.empty()) Start(std::exchange(again_, {}), now);
    for (auto batch = batches_.begin(); batch != batches_.end();) {
      if (!batch->empty() && (batch->has_news() || now >= batch->review_at())) Review(*batch, now);
      batch = batch->empty() ? batches_.erase(batch) : std::next(batch);
    }
  } while (!again_.empty());
  if (now >= parked_.review_at()) parked_.Review(*routes_, now, answered_);
  HandOver(now);
}

void BatchRunner::Review(PendingBatch& batch, Time now) {
  if (!batch.WentWell(now)) return Recover(batch, now);
  Answers outcomes;
  batch.AnswerAll(now, outcomes);
  if (batch.AnyCall(&PendingBatch::Call::is_routed)) steering_.OnRouterHasVersion(batch.version());
  NoteOutcomes(batch, std::move(outcomes), now);
  NoteCrowds(batch, now);
}

void BatchRunner::Recover(PendingBatch& batch, Time now) {
  Answers outcomes;
  const std::optional<Recovery::StartAgain> again = batch.recovery().Decide(now, outcomes);
  NoteOutcomes(batch, std::move(outcomes), now);
  if (again) return StartAgain(batch, again->min_version);
  NoteCrowds(batch, now);
  if (batch.empty()) return;
  released_bytes_ += batch.StepAside(host_.budget(), now);
  batch.GiveWay(host_.OthersWait(now));
  FailIfOutOfMemory(batch, [&] { batch.StartCalls(now); });
}

void BatchRunner::NoteOutcomes(const PendingBatch& batch, Answers outcomes, Time now) {
  for (const Answered& answered : outcomes) {
    const PendingLookup& lookup = answered.lookup;
    if (lookup.fills_cache) continue;
    if (SlowLookups::IsSlow(lookup, now) && !lookup.cancelled()) {
      if (const std::optional<std::string> line = slow_lookups_.Report(batch, answered, now))
        host_.OnSlowLookup(*line);
    }
    const Status& status = answered.answer->status();
    const bool is_late = status.code() == Code::kOverloaded || status.code() == Code::kDeadlineExceeded;
    if (!status.ok() && !is_late) continue;
    if (is_late && batch.calls().size() > 1 && IsOverLimit(status)) steering_.OnOverLimit(status, now);
    const Duration allowed = lookup.deadline - lookup.arrived;
    const bool only_sparse = batch.version().manifest().plan.split() && !batch.path().routed[Group::kLaned];
    steering_.OnOutcome(batch.path(),
                        {.allowed = allowed,
                         .latency = is_late ? allowed : now - lookup.arrived,
                         .node_wait = batch.timings.node_wait,
                         .routed_only_sparse = only_sparse,
                         .ids_per_shard = static_cast<double>(lookup.request.ids.size()) /
                                          batch.version().manifest().plan.shards},
                        now);
  }
  answered_.splice(answered_.end(), outcomes);
}

void BatchRunner::NoteCrowds(PendingBatch& batch, Time now) {
  for (const uint32_t shard : batch.TakeCrowdedShards()) steering_.OnCrowded(shard, now);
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
  size_t waived_bytes = 0;
  for (const Answered& answered : answered_) waived_bytes += answered.lookup.waived_bytes;
  if (waived_bytes > 0) host_.Burden(context_.paths.thread(), waived_bytes);
  size_t late_bytes = 0;
  for (auto& [lookup, answer, member] : answered_) {
    if (lookup.meter != nullptr && answer->status().ok()) lookup.meter->CountLatency(now - lookup.arrived);
    released_bytes_ += lookup.admitted_bytes;
    if (lookup.IsNearlyOutOfTime(now)) late_bytes += lookup.admitted_bytes;
    if (lookup.relayed && answer->status().code() == Code::kDeadlineExceeded &&
        context_.caller.SeesOverload(now))
      answer = FailedAnswer(
          Error(Code::kOverloaded, "the shard nodes are answering too late: ", answer->status().message()));
    lookup.done(std::move(answer));
  }
  answered_.clear();
  // Only now, so that a slow callback counts as load.
  if (released_bytes_ > 0 || waived_bytes > 0)
    host_.Release(context_.paths.thread(), std::exchange(released_bytes_, 0), late_bytes);
}

Time BatchRunner::next_tick() const {
  Time next = std::min(parked_.review_at(), context_.paths.review_at());
  for (const PendingBatch& batch : batches_) next = std::min(next, batch.review_at());
  return next;
}

std::span<const PeerId> BatchRunner::LastAwaited() {
  awaited_.clear();
  size_t lookups = 0;
  for (const PendingBatch& batch : batches_) {
    lookups += batch.waiting();
    if (batches_.size() > kMostQuietBatches && lookups > kMostQuietLookups) return {};
    const std::optional<PeerId> last = batch.LastAwaited();
    if (!last) return {};
    awaited_.push_back(*last);
  }
  return awaited_;
}

}  // namespace sheaf
