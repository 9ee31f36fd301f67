#include "engine/pending_batch.h"

#include <algorithm>

#include "calls/delay_text.h"

namespace sheaf {
namespace {

constexpr Duration kFirstReview = 5ms;
constexpr Duration kLongestReviewInterval = 100ms;
constexpr int kDeadlinePerPatience = 12;
constexpr size_t kMostBytesAwaited = size_t{8} << 20;
// A delay in the reader itself is part of an error once it is this share of the deadline.
constexpr int kDeadlinePerNotableDelay = 8;

uint32_t Microseconds(Duration duration) { return std::clamp<int64_t>(duration / 1us, 0, UINT32_MAX); }

}  // namespace

class PendingBatch::Call final : public HedgedCaller::Call {
 public:
  Call(PendingBatch& owner, uint32_t number) : owner_(owner), number_(number) {}

  Status Accept(Frame reply, PeerId peer) override {
    SHEAF_ASSIGN(const ShardReplyHeader header, owner_.batch_->Accept(number_, std::move(reply.payload)));
    owner_.node_wait_ = std::max<Duration>(owner_.node_wait_, header.waited_us * 1us);
    if (header.crowded != 0) owner_.crowded_shards_.push_back(header.shard);
    owner_.last_call_ = number_;
    owner_.last_peer_ = peer;
    owner_.last_delays_ = header.delays();
    const bool required = (header.flags & ShardReplyHeader::kSuperseded) != 0;
    if (header.newest_version > owner_.version().number() && !owner_.newer_.required) {
      owner_.has_news_ |= required || owner_.newer_.number == 0;
      owner_.newer_ = {.number = header.newest_version, .teller = peer, .required = required};
    }
    // It is kept, in case no other router does better.
    if ((header.flags & ShardReplyHeader::kPartial) != 0 && reply.health != Health::kServing)
      return {Code::kUnavailable, "the router cannot reach the shards"};
    return {};
  }

  void OnEnd(const Status& ended) override {
    // The version is in the view, so a replica that lacks it is only behind.
    const bool behind = ended.code() == Code::kVersionUnavailable || ended.code() == Code::kCorrupt;
    outcome = behind ? Status(Code::kUnavailable, ended.message()) : ended;
    owner_.bytes_awaited_ -= owner_.batch_->RowBytesOf(number_);
    owner_.calls_answered_ += ended.ok() ? 1 : 0;
    owner_.lacks_a_shard_ |= outcome->code() == Code::kUnavailable && !is_routed();
    owner_.has_news_ |=
        ++owner_.calls_ended_ == owner_.calls_.size() || !ended.ok() || !owner_.unstarted_.empty();
  }

  bool is_routed() const { return owner_.batch_->ShardOf(number_) == kAnyShard; }
  std::string whom() const {
    return is_routed() ? "through routers" : Cat("replicas of shard ", owner_.batch_->ShardOf(number_));
  }

  std::optional<Status> outcome;

 private:
  PendingBatch& owner_;
  uint32_t number_;
};

PendingBatch::PendingBatch(HedgedCaller& caller, VersionPtr version, std::shared_ptr<const HotCache> cache,
                           uint16_t flags)
    : caller_(caller),
      flags_(flags),
      batch_(std::make_shared<Batch>(std::move(version), std::move(cache), flags)) {}

PendingBatch::~PendingBatch() {
  for (Call& call : calls_) caller_.Cancel(call);
}

bool PendingBatch::Add(PendingLookup&& lookup) {
  Entry& entry = entries_.emplace_back(std::move(lookup), members_);
  ++waiting_;
  earliest_deadline_ = std::min(earliest_deadline_, entry.lookup.deadline);
  latest_deadline_ = std::max(latest_deadline_, entry.lookup.deadline);
  entry.refusal = batch_->Add(entry.lookup);
  members_ += entry.refusal.ok() ? 1 : 0;
  return entry.refusal.ok();
}

void PendingBatch::Plan(PathChooser& paths, size_t router_turn, Duration patience, Time now) {
  patience_ = std::clamp<Duration>((earliest_deadline_ - now) / kDeadlinePerPatience, 0ns, patience);
  path_ = paths.Choose(version(), batch_->demand(), now);
  batch_->Plan(path_);
  if (batch_->call_count() == 0 && (flags_ & ShardCallHeader::kIfCurrent) != 0)
    batch_->AddEmptyCall(paths.ChooseAny(version(), path_.lane, now));

  candidates_ = paths.CandidatesOf(version());
  calls_.reserve(batch_->call_count());
  for (uint32_t number = 0; number < batch_->call_count(); ++number) {
    Call& call = calls_.emplace_back(*this, number);
    if (call.is_routed()) {
      call.candidates = candidates_->routers[(router_turn + number) % Candidates::kRouterOrders];
    } else {
      call.candidates = candidates_->by_shard[batch_->ShardOf(number)];
      call.last_resorts = candidates_->last_resorts;
    }
    call.siblings = &siblings_;
  }
  unstarted_.reserve(calls_.size());
  for (const bool routed : {false, true}) {
    for (uint32_t number = calls_.size(); number-- > 0;) {
      if (calls_[number].is_routed() == routed) unstarted_.push_back(number);
    }
  }
  started_ = now;
  review_at_ = std::min(earliest_deadline_, now + kFirstReview);
  has_news_ = calls_.empty() || members_ < entries_.size();
}

void PendingBatch::StartCalls(Time now) {
  for (; !unstarted_.empty() && bytes_awaited_ < kMostBytesAwaited; unstarted_.pop_back()) {
    const uint32_t number = unstarted_.back();
    Call& call = calls_[number];
    const Duration remaining = latest_deadline_ - now;
    // A router gives up a little early, so that its partial result or its reason arrives in time.
    call.payload =
        batch_->Encode(number, call.is_routed() ? remaining - (remaining / 8) : remaining, patience_);
    call.wanted_by = earliest_deadline_;
    call.deadline = latest_deadline_;
    bytes_awaited_ += batch_->RowBytesOf(number);
    caller_.Start(call, now);
  }
}

bool PendingBatch::awaits_a_router() const {
  return std::ranges::any_of(calls_, [](const Call& call) { return call.is_routed() && !call.outcome; });
}

std::optional<PeerId> PendingBatch::LastAwaited() const {
  if (!unstarted_.empty()) return std::nullopt;
  std::optional<PeerId> last;
  bool last_is_routed = false;
  for (const Call& call : calls_) {
    if (call.outcome) continue;
    const std::optional<PeerId> peer = HedgedCaller::OnlyPeerOf(call);
    if (!peer) return std::nullopt;
    if (last_is_routed && !call.is_routed()) continue;
    last = peer;
    last_is_routed = call.is_routed();
  }
  return last;
}

void PendingBatch::Settle(Time now, std::vector<Answered>& answered) {
  has_news_ = false;
  stall_ = std::max(stall_, now - review_at_);
  earliest_deadline_ = kNever;
  for (Entry& entry : entries_) {
    if (!entry.lookup.done) continue;
    if (AnswerPtr answer = AnswerOf(entry, now)) {
      if (entry.lookup.relayed && answer->status().ok())
        batch_->SetDelays(entry.member, DelaysOf(entry, *answer, now));
      answered.push_back({std::move(entry.lookup), std::move(answer), static_cast<uint32_t>(entry.member)});
      entry.lookup.done = nullptr;
      --waiting_;
    } else {
      earliest_deadline_ = std::min(earliest_deadline_, entry.lookup.deadline);
    }
  }
  const Duration interval = std::clamp(now - started_, kFirstReview, kLongestReviewInterval);
  review_at_ = std::min(earliest_deadline_, now + interval);
}

// Whether some server has let the version stand, or none will say.
bool PendingBatch::IsConfirmed() const {
  return (flags_ & ShardCallHeader::kIfCurrent) == 0 || calls_answered_ > 0 || calls_ended_ == calls_.size();
}

AnswerPtr PendingBatch::AnswerOf(const Entry& entry, Time now) {
  const PendingLookup& lookup = entry.lookup;
  if (lookup.cancelled()) return CancelledAnswer(lookup);
  const bool has_time = now < lookup.deadline;
  if (has_time && !IsConfirmed()) return nullptr;
  if (!entry.refusal.ok()) return FailedAnswer(entry.refusal);
  if (calls_answered_ == calls_.size()) return batch_->AnswerOf(entry.member);

  const bool outwaits_failures = lookup.request.allow_partial && has_time;
  const Call* lacking = nullptr;
  batch_->AnyCallOf(entry.member, [&](uint32_t number) {
    const Call& call = calls_[number];
    if (call.outcome && call.outcome->ok()) return false;
    lacking = &call;
    return !call.outcome || !outwaits_failures;
  });
  if (lacking == nullptr) return batch_->AnswerOf(entry.member);
  if (!lacking->outcome && has_time) return nullptr;
  if (lookup.request.allow_partial) return batch_->AnswerOf(entry.member);
  const Status why = Explain(*lacking, now);
  const Duration notable = (lookup.deadline - lookup.arrived) / kDeadlinePerNotableDelay;
  return FailedAnswer({why.code(), why.message() + OwnDelays(lookup, notable)});
}

// Saying why

Status PendingBatch::Explain(const Call& call, Time now) const {
  const Status ended = call.outcome.value_or(Status(Code::kDeadlineExceeded, "no reply before the deadline"));
  const std::string account = HedgedCaller::IsFinal(ended.code()) ? "" : caller_.AccountOf(call, now);
  // One router's word that a shard is out of reach says more than the wait for the next router.
  const bool lacks_shard = call.is_routed() && ended.code() == Code::kDeadlineExceeded &&
                           HedgedCaller::LastRefusalOf(call) == Code::kUnavailable;
  return Status(lacks_shard ? Code::kUnavailable : ended.code(), account.empty() ? ended.message() : account)
      .Within(call.whom());
}

std::string PendingBatch::OwnDelays(const PendingLookup& lookup, Duration least) const {
  std::string text;
  if (const Duration queued = started_ - lookup.arrived; queued >= least) {
    text += Cat("; it waited ", DurationText(queued), " in this process before its calls left",
                lookup.superseded ? ", since a new version made it start again" : "");
  }
  if (stall_ >= least) text += Cat("; this process's thread ran at least ", DurationText(stall_), " late");
  return text;
}

const PendingBatch::Call* PendingBatch::LackedBy(size_t member) const {
  const Call* lacking = nullptr;
  batch_->AnyCallOf(member, [&](uint32_t number) {
    if (!calls_[number].outcome.value_or(Status(Code::kUnavailable, {})).ok()) lacking = &calls_[number];
    return lacking != nullptr;
  });
  return lacking;
}

RouterDelays PendingBatch::DelaysOf(const Entry& entry, const Answer& answer, Time now) const {
  RouterDelays delays{.queued_us = Microseconds(started_ - entry.lookup.arrived),
                      .called_us = Microseconds(now - started_),
                      .stalled_us = Microseconds(stall_),
                      .shard = calls_answered_ > 0 ? batch_->ShardOf(last_call_) : kAnyShard,
                      .node_waited_us = last_delays_.waited_us};
  if (const Call* lacking = answer.complete() ? nullptr : LackedBy(entry.member)) {
    delays.shard = batch_->ShardOf(lacking - calls_.data());
    delays.unanswered = 1;
    delays.node_waited_us = 0;
  }
  return delays;
}

std::string PendingBatch::Trace(const Answered& answered, Time now) const {
  if (const Status& status = answered.answer->status(); !status.ok()) return status.ToString();
  const std::string own = OwnDelays(answered.lookup, 1ms);
  if (const Call* lacking = LackedBy(answered.member))
    return Cat("partial: ", Explain(*lacking, now).message(), own);
  if (calls_answered_ == 0) {
    if (calls_.empty()) return Cat("all from the cache", own);
    return Cat("all from the cache, whose version was not confirmed: ", Explain(calls_[0], now).message(),
               own);
  }
  const Call& last = calls_[last_call_];
  const std::string others = caller_.AccountOf(last, now, last_peer_);
  const std::string from = caller_.NameOf(last_peer_);
  // A hedge left later than the batch's calls did, so the time is not its server's.
  if (!others.empty())
    return Cat(last.whom(), ": ", others, "; ", from, " was asked too, and answered",
               ServerDelayText(last_delays_), own);
  return Cat(last.whom(), ": the last reply, from ", from, ", ", ReplyDelayText(now - started_, last_delays_),
             own);
}

std::vector<PendingLookup> PendingBatch::TakeLookups() {
  std::vector<PendingLookup> lookups;
  for (Entry& entry : std::exchange(entries_, {})) {
    if (entry.lookup.done) lookups.push_back(std::move(entry.lookup));
  }
  waiting_ = 0;
  return lookups;
}

}  // namespace sheaf
