#include "engine/pending_batch.h"

#include <algorithm>

#include "calls/delay_text.h"
#include "model/caller_messages.h"

namespace sheaf {
namespace {

constexpr Duration kFirstReview = 5ms;
constexpr Duration kLongestReviewInterval = 100ms;
constexpr int kDeadlinePerPatience = 12;
constexpr int kDeadlinePerSpread = 16;
constexpr int kDeadlinePerQuestion = 4;
constexpr Duration kLongestDoubt = 5s;
constexpr size_t kMostBytesAwaited = size_t{8} << 20;
// A delay in the reader itself is part of an error once it is this share of the deadline.
constexpr int kDeadlinePerNotableDelay = 8;

uint32_t Microseconds(Duration duration) { return std::clamp<int64_t>(duration / 1us, 0, UINT32_MAX); }

// A router gives up a little early, so that its partial result or its reason arrives in time.
Duration TimeFor(uint32_t shard, Duration remaining) {
  return shard == kAnyShard ? remaining - (remaining / 8) : remaining;
}

Duration QuestionInterval(Duration allowed) {
  return std::clamp<Duration>(allowed / kDeadlinePerQuestion, 1ms, HedgedCaller::kSilence);
}

}  // namespace

class PendingBatch::Call final : public HedgedCaller::Call {
 public:
  // Without a number it is a question.
  Call(PendingBatch& owner, uint32_t to, std::optional<uint32_t> number)
      : shard(to), owner_(owner), number_(number) {
    awaits_first_dials = !owner.paths_.in_router();
  }

  Status Accept(Frame reply, PeerId peer) override {
    SHEAF_ASSIGN(const ShardReplyHeader header, Take(std::move(reply.payload)));
    owner_.last_call_ = this;
    owner_.Hear(header, reply.health, peer);
    const bool is_part = IsPart(header);
    if (is_part && reply.health != Health::kServing && reply.health != Health::kInDoubt)
      return {Code::kUnavailable, "the router cannot reach the shards"};
    if (!number_ && owner_.heeds_doubt_ && header.IsInDoubt(reply.health) &&
        owner_.caller_.AwaitsAHealthyPeer(*this))
      return {Code::kUnavailable, "it is cut off, and another may know better"};
    has_only_part = is_part;
    return {};
  }

  void OnRemoved(const Status& refusal, PeerId peer) override {
    owner_.removal_ = refusal;
    owner_.overruler_ = peer;
    owner_.has_news_ |= owner_.IsOverruled();
  }

  // Only once nothing better can be waited for, since a batch that has given an answer replaces no reply.
  void UsePart() {
    // If it is refused, all of the call's rows are unavailable.
    if (!part_.empty()) (void)owner_.batch_->Accept(*number_, std::exchange(part_, {}));
  }

  void OnEnd(const Status& ended) override {
    UsePart();
    // The version is in the view, so a replica that lacks it is only behind.
    const bool behind = ended.code() == Code::kVersionUnavailable || ended.code() == Code::kCorrupt;
    outcome = behind ? Status(Code::kUnavailable, ended.message()) : ended;
    if (outcome->code() == Code::kUnavailable && !is_routed()) owner_.lost_shards_.push_back({shard, behind});
    owner_.has_news_ |= !number_ || !ended.ok() || !owner_.unstarted_.empty();
    if (!number_) return;
    owner_.bytes_awaited_ -= owner_.batch_->RowBytesOf(*number_);
    owner_.calls_answered_ += ended.ok() ? 1 : 0;
    owner_.has_news_ |= ++owner_.calls_ended_ == owner_.calls_.size();
  }

  bool is_open() const { return !outcome; }
  bool is_answered() const { return outcome && outcome->ok(); }
  bool was_shed() const { return outcome && outcome->code() == Code::kOverloaded; }
  bool is_routed() const { return shard == kAnyShard; }
  std::string whom() const { return is_routed() ? "through routers" : Cat("replicas of shard ", shard); }

  const uint32_t shard;
  std::optional<Status> outcome;
  std::vector<PeerId> chosen;  // the candidates for a second opinion

 private:
  static bool IsPart(const ShardReplyHeader& header) {
    return (header.flags & ShardReplyHeader::kPartial) != 0;
  }

  Result<ShardReplyHeader> Take(Bytes reply) {
    SHEAF_ASSIGN(const ShardReplyHeader header,
                 ShardReplyHeader::Parse(reply, Load<ShardCallHeader>(payload.bytes.data())));
    if (!number_) return header;
    if (!IsPart(header)) {
      SHEAF_TRY(owner_.batch_->Accept(*number_, std::move(reply)).status());
      part_ = {};
      return header;
    }
    const ByteSpan statuses = ByteSpan(reply).last(std::min<size_t>(reply.size(), header.id_count));
    const size_t lacking = std::ranges::count(statuses, static_cast<std::byte>(RowStatus::kUnavailable));
    if (lacking < fewest_lacking_) {
      fewest_lacking_ = lacking;
      part_ = std::move(reply);
    }
    return header;
  }

  PendingBatch& owner_;
  std::optional<uint32_t> number_;
  Bytes part_;  // the fullest of the replies that lacked rows
  size_t fewest_lacking_ = SIZE_MAX;
};

PendingBatch::PendingBatch(HedgedCaller& caller, PathChooser& paths, VersionPtr version,
                           std::shared_ptr<const HotCache> cache, uint16_t flags)
    : caller_(caller),
      paths_(paths),
      flags_(flags),
      batch_(std::make_shared<Batch>(std::move(version), std::move(cache), flags)),
      word_(wants_current() || !paths.in_router() ? Word::kNone : Word::kGiven) {}

PendingBatch::~PendingBatch() {
  for (Call& call : calls_) caller_.Cancel(call);
  for (Call& question : questions_) caller_.Cancel(question);
}

bool PendingBatch::Suits(const PendingLookup& lookup, Time now) const {
  if (batch_->is_full()) return false;
  if (!lookup.request.allow_partial || lookup.relayed) return true;
  // A router's partial reply is timed by the latest deadline, and must come before the earliest.
  const Time earliest = std::min(earliest_deadline_, lookup.deadline);
  return (std::max(latest_deadline_, lookup.deadline) - earliest) * kDeadlinePerSpread <= earliest - now;
}

bool PendingBatch::Add(PendingLookup&& lookup) {
  Entry& entry = entries_.emplace_back(std::move(lookup), members_);
  ++waiting_;
  heeds_doubt_ |= wants_current() || (!paths_.in_router() && !entry.lookup.fills_cache);
  earliest_deadline_ = std::min(earliest_deadline_, entry.lookup.deadline);
  latest_deadline_ = std::max(latest_deadline_, entry.lookup.deadline);
  entry.refusal = batch_->Add(entry.lookup);
  members_ += entry.refusal.ok() ? 1 : 0;
  return entry.refusal.ok();
}

void PendingBatch::Plan(size_t router_turn, Duration patience, Time now) {
  patience_ = std::clamp<Duration>((earliest_deadline_ - now) / kDeadlinePerPatience, 0ns, patience);
  router_turn_ = router_turn;
  path_ = paths_.Choose(version(), batch_->demand(), now);
  batch_->Plan(path_);

  candidates_ = paths_.CandidatesOf(version());
  calls_.reserve(batch_->call_count());
  for (uint32_t number = 0; number < batch_->call_count(); ++number)
    Address(calls_.emplace_back(*this, batch_->ShardOf(number), number), router_turn + number);
  GiveWay(/*others_wait=*/false);  // while none counts as held back
  unstarted_.reserve(calls_.size());
  for (const bool routed : {false, true}) {
    for (uint32_t number = calls_.size(); number-- > 0;) {
      if (calls_[number].is_routed() == routed) unstarted_.push_back(number);
    }
  }
  started_ = now;
  if (word_ != Word::kGiven) ask_at_ = now + QuestionInterval(earliest_deadline_ - now);
  AskIfDue(now);
  review_at_ = std::min({earliest_deadline_, now + kFirstReview, ask_at_});
  has_news_ = (calls_.empty() && questions_.empty()) || members_ < entries_.size();
}

void PendingBatch::Address(Call& call, size_t router_turn) {
  if (call.is_routed()) {
    call.candidates = candidates_->routers[router_turn % Candidates::kRouterOrders];
  } else {
    call.candidates = candidates_->by_shard[call.shard];
    call.last_resorts = candidates_->last_resorts;
  }
  call.siblings = &siblings_;
}

void PendingBatch::StartCalls(Time now) {
  for (; !unstarted_.empty() && bytes_awaited_ < kMostBytesAwaited; unstarted_.pop_back()) {
    const uint32_t number = unstarted_.back();
    Call& call = calls_[number];
    call.payload = batch_->Encode(number, TimeFor(call.shard, latest_deadline_ - now), patience_);
    bytes_awaited_ += batch_->RowBytesOf(number);
    Start(call, now);
  }
}

void PendingBatch::GiveWay(bool others_wait) {
  const bool allows_partial = (flags_ & ShardCallHeader::kAllowPartial) != 0;
  const bool is_in_the_way = others_wait || (allows_partial && !unstarted_.empty());
  for (Call& call : calls_) {
    call.gives_way = others_wait || allows_partial;
    call.awaits_first_dials = !is_in_the_way && !paths_.in_router();
  }
}

void PendingBatch::Start(Call& call, Time now) {
  call.wanted_by = earliest_deadline_;
  call.deadline = latest_deadline_;
  caller_.Start(call, now);
}

void PendingBatch::Hear(const ShardReplyHeader& header, Health health, PeerId peer) {
  node_wait_ = std::max<Duration>(node_wait_, header.waited_us * 1us);
  if (header.crowded != 0) crowded_shards_.push_back(header.shard);
  last_peer_ = peer;
  last_delays_ = header.delays();
  const bool required = (header.flags & ShardReplyHeader::kSuperseded) != 0;
  if (header.newest_version > version().number() && !newer_.required) {
    has_news_ |= required || newer_.number == 0;
    newer_ = {.number = header.newest_version, .teller = peer, .required = required};
  }
  word_ = std::max(word_, heeds_doubt_ && header.IsInDoubt(health) ? Word::kDoubted : Word::kGiven);
  if (word_ == Word::kDoubted) doubters_.push_back(peer);
  has_news_ |= word_ == Word::kDoubted && doubted_at_ == kNever;
}

bool PendingBatch::awaits_a_router() const {
  const auto does = [](const Call& call) { return call.is_routed() && call.is_open(); };
  return std::ranges::any_of(calls_, does) || (word_ == Word::kNone && std::ranges::any_of(questions_, does));
}

bool PendingBatch::WasRefused(bool routed, Code code) const {
  return std::ranges::any_of(calls_, [&](const Call& call) {
    return call.is_routed() == routed && !call.is_answered() && HedgedCaller::LastRefusalOf(call) == code;
  });
}

bool PendingBatch::RoutersLackAShard(Time now) const {
  if (awaits_nodes_) return true;
  return std::ranges::any_of(calls_, [&](const Call& call) {
    if (!call.is_routed()) return false;
    const Code ended = call.outcome ? call.outcome->code() : Code::kOk;
    // A router gives up this early only after it has waited for seconds.
    if (ended == Code::kDeadlineExceeded && latest_deadline_ - now > HedgedCaller::kSilence) return true;
    const bool lacks = call.has_only_part ||
                       (!call.is_answered() && HedgedCaller::LastRefusalOf(call) == Code::kUnavailable);
    return lacks && (ended != Code::kOk || caller_.AllHaveRefused(call));
  });
}

bool PendingBatch::RoutersLackTheVersion() const {
  const auto shows = [&](const Call& call) {
    return call.is_routed() && !call.is_answered() &&
           HedgedCaller::LastRefusalOf(call) == Code::kVersionUnavailable &&
           (!call.is_open() || caller_.AllHaveRefused(call));
  };
  return std::ranges::any_of(calls_, shows) || std::ranges::any_of(questions_, shows);
}

bool PendingBatch::WasAnsweredByARouter() const {
  const auto was = [](const Call& call) { return call.is_routed() && call.is_answered(); };
  return std::ranges::any_of(calls_, was) || std::ranges::any_of(questions_, was);
}

bool PendingBatch::CallsAShardOutOfReach() const {
  const auto does = [&](const Call& call) { return !call.is_routed() && caller_.IsOutOfReach(call); };
  return std::ranges::any_of(calls_, does) || std::ranges::any_of(questions_, does);
}

bool PendingBatch::CallsRoutersThatMoved() const {
  const auto does = [&](const Call& call) {
    return call.is_routed() && !call.is_answered() && caller_.IsOutOfReach(call);
  };
  return (std::ranges::any_of(calls_, does) || std::ranges::any_of(questions_, does)) &&
         paths_.CandidatesOf(version())->routers != candidates_->routers;
}

std::optional<PeerId> PendingBatch::LastAwaited() const {
  if (calls_.empty() && questions_.size() == 1) return HedgedCaller::OnlyPeerOf(questions_.front());
  if (!unstarted_.empty() || !questions_.empty()) return std::nullopt;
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
  AskIfDue(now);
  if (now >= earliest_deadline_) std::ranges::for_each(calls_, &Call::UsePart);
  earliest_deadline_ = kNever;
  for (Entry& entry : entries_) {
    if (!entry.lookup.done) continue;
    if (AnswerPtr answer = AnswerOf(entry, now)) {
      if (entry.lookup.relayed && answer->status().ok())
        batch_->SetDelays(entry.member, DelaysOf(entry, *answer, now));
      if (word_ != Word::kGiven && answer->status().ok()) batch_->MarkInDoubt(entry.member);
      if (word_ == Word::kDoubted && entry.lookup.doubted_at != nullptr) *entry.lookup.doubted_at = now;
      answered.push_back({std::move(entry.lookup), std::move(answer), static_cast<uint32_t>(entry.member)});
      entry.lookup.done = nullptr;
      --waiting_;
    } else {
      earliest_deadline_ = std::min(earliest_deadline_, entry.lookup.deadline);
    }
  }
  const Duration interval =
      awaits_nodes_ ? kFirstReview : std::clamp(now - started_, kFirstReview, kLongestReviewInterval);
  review_at_ = std::min({earliest_deadline_, now + interval, ask_at_});
  if (const Time end = DoubtEnd(earliest_deadline_); end > now) review_at_ = std::min(review_at_, end);
}

// Otherwise the reply to one of its own calls gives the word, or it fails for the lack of that reply.
bool PendingBatch::NeedsQuestion(const Entry& entry) const {
  if (!entry.lookup.done) return false;
  if (!entry.refusal.ok() || word_ != Word::kNone) return true;
  // A router's caller takes any reply for the word, a partial one too. And a part may be all from the cache.
  if (entry.lookup.request.allow_partial && (entry.lookup.relayed || batch_->HasCachedRows(entry.member)))
    return true;
  return !batch_->AnyCallOf(entry.member, [](uint32_t) { return true; });
}

void PendingBatch::AskIfDue(Time now) {
  const auto ends_all = [](const Call& call) {
    return call.outcome && (HedgedCaller::IsFinal(call.outcome->code()) || IsOverLimit(*call.outcome));
  };
  if (word_ == Word::kDoubted) doubted_at_ = std::min(doubted_at_, now);
  if (word_ == Word::kGiven || now >= DoubtEnd(latest_deadline_) ||
      std::ranges::any_of(questions_, ends_all)) {
    ask_at_ = kNever;
    return;
  }
  if (now < ask_at_ && AwaitsWord(latest_deadline_, now)) return;
  ask_at_ = now + QuestionInterval(earliest_deadline_ - started_);
  if (std::ranges::none_of(entries_, [&](const Entry& entry) { return NeedsQuestion(entry); })) return;

  Call* question = AddQuestion(now);
  if (question == nullptr) return;
  if (calls_.size() + questions_.size() > 1) question->siblings = &later_questions_;
  const uint32_t shard = question->shard;
  question->payload = batch_->EncodeQuestion(shard, TimeFor(shard, latest_deadline_ - now), patience_);
  Start(*question, now);
  if (word_ == Word::kDoubted && wants_current()) SoundDoubters(now);
}

void PendingBatch::SoundDoubters(Time now) {
  const auto sound = [&](uint32_t shard, std::span<const PeerId> peers) {
    for (const PeerId peer : peers) {
      if (!caller_.NeedsSounding(peer, now)) continue;
      caller_.Sound(peer, batch_->EncodeQuestion(shard, TimeFor(shard, HedgedCaller::kSilence), patience_),
                    now);
    }
  };
  sound(kAnyShard, candidates_->routers.front());
  for (uint32_t shard = 0; shard < candidates_->by_shard.size(); ++shard)
    sound(shard, std::span(version().holders()[shard]).first(version().ReplicasOf(shard)));
}

PendingBatch::Call* PendingBatch::AddQuestion(Time now) {
  std::vector<uint32_t> asked;
  for (const Call& call : calls_) {
    if (word_ == Word::kDoubted && call.was_shed()) continue;  // a question may still be answered
    if (!call.is_routed() && !call.is_answered()) asked.push_back(call.shard);
  }
  for (const Call& question : questions_) {
    if (!question.is_answered()) asked.push_back(question.shard);
  }
  if (word_ == Word::kNone) {
    const std::optional<uint32_t> shard = paths_.ChooseAny(version(), path_.lane, asked, now);
    if (!shard) return nullptr;
    Call& question = questions_.emplace_back(*this, *shard, std::nullopt);
    Address(question, router_turn_ + questions_.size() - 1);
    return &question;
  }
  // Routers and nodes take turns, so that many of one kind cannot use up the time.
  const bool routers_first = questions_.empty() || !questions_.back().is_routed();
  auto opinion =
      paths_.ChooseSecondOpinion(version(), path_.lane, asked, doubters_,
                                 {.routers_first = routers_first, .only_healthy = !wants_current()}, now);
  if (!opinion) return nullptr;
  Call& question = questions_.emplace_back(*this, opinion->shard, std::nullopt);
  question.chosen = std::move(opinion->peers);
  question.candidates = question.chosen;
  return &question;
}

// When a lookup makes do with the word of a node that is cut off, so that its answer is still in time.
Time PendingBatch::DoubtEnd(Time deadline) const {
  if (doubted_at_ >= deadline) return deadline;
  return doubted_at_ + std::min((deadline - doubted_at_) / 8 * 7, kLongestDoubt);
}

// A handshake can outlast a short deadline, which does not show that only cut-off servers are in reach. A
// router passes the doubt on instead.
bool PendingBatch::IsDiallingForAnOpinion(Time now) const {
  if (word_ != Word::kDoubted || paths_.in_router() || now - HedgedCaller::kSilence >= doubted_at_)
    return false;
  return std::ranges::any_of(questions_,
                             [&](const Call& call) { return caller_.HasANewCandidate(call, now); });
}

// A snapshot seeks no opinion from a server that is unhealthy.
bool PendingBatch::NoneMayKnowBetter(const Call& question, Time now) const {
  return wants_current() ? caller_.NoneMayKnowBetter(question, now)
                         : caller_.AllJustSaidBroken(question, now);
}

// Whether a better word than it has may yet come.
bool PendingBatch::AwaitsWord(Time deadline, Time now) const {
  if (word_ == Word::kGiven) return false;
  if (word_ == Word::kNone)
    return std::ranges::any_of(questions_, &Call::is_open) || calls_ended_ < calls_.size();
  const auto may_know_better = [&](const Call& question) {
    // A router holds a question while it lacks a shard, and a node that lacks the copy keeps refusing it.
    const bool may_linger =
        question.is_routed() || HedgedCaller::LastRefusalOf(question) == Code::kVersionUnavailable;
    return question.is_open() && !(may_linger && NoneMayKnowBetter(question, now));
  };
  return std::ranges::any_of(questions_, may_know_better) && now < DoubtEnd(deadline);
}

// Such a shard is asked no question, since its reply will do as well.
bool PendingBatch::CallsOneThatMayKnowBetter(Time now) const {
  return std::ranges::any_of(calls_, [&](const Call& call) {
    return call.is_open() && !call.is_routed() && std::ranges::any_of(call.candidates, [&](PeerId peer) {
             return wants_current() ? caller_.MayKnowBetter(peer, now) : caller_.IsUsable(peer, now);
           });
  });
}

AnswerPtr PendingBatch::AnswerOf(const Entry& entry, Time now) {
  const PendingLookup& lookup = entry.lookup;
  if (lookup.cancelled()) return CancelledAnswer(lookup);
  const bool has_time = now < lookup.deadline;
  const bool is_dialling = IsDiallingForAnOpinion(now);
  if (has_time && (awaits_nodes_ || is_dialling || AwaitsWord(lookup.deadline, now))) return nullptr;
  if (IsOverruled()) return now < DoubtEnd(lookup.deadline) ? nullptr : FailedAnswer(removal_);
  if (word_ == Word::kDoubted) {
    if (now < DoubtEnd(lookup.deadline) && CallsOneThatMayKnowBetter(now)) return nullptr;
    // Whoever shed a question is in reach, and may know better. But a router looks at the version before it
    // queues a call, though only after the caller's limit.
    const auto shed = std::ranges::find_if(questions_, [&](const Call& question) {
      return question.was_shed() &&
             (!question.is_routed() || IsOverLimit(*question.outcome) || !NoneMayKnowBetter(question, now));
    });
    if (shed != questions_.end()) return Failure(lookup, Explain(*shed, now));
  }
  const bool is_too_late_to_ask =
      word_ == Word::kDoubted && !paths_.in_router() && doubted_at_ >= lookup.deadline;
  const bool has_word = word_ != Word::kNone && !is_dialling && !is_too_late_to_ask;
  if (!entry.refusal.ok())
    return has_word ? FailedAnswer(entry.refusal) : Failure(lookup, WhyUnconfirmed(now));

  const Call* lacking = nullptr;
  if (calls_answered_ < calls_.size()) {
    const bool outwaits_failures = lookup.request.allow_partial && has_time;
    batch_->AnyCallOf(entry.member, [&](uint32_t number) {
      const Call& call = calls_[number];
      if (call.is_answered()) return false;
      lacking = &call;
      return call.is_open() || !outwaits_failures;
    });
  }
  if (lacking != nullptr && lacking->is_open() && has_time) return nullptr;
  const bool may_be_partial = lookup.request.allow_partial && (has_word || !lookup.relayed);
  if (lacking != nullptr && !may_be_partial) return Failure(lookup, Explain(*lacking, now));
  if (has_word) return batch_->AnswerOf(entry.member);
  if (lacking != nullptr && word_ == Word::kNone) return batch_->EmptyAnswerOf(entry.member);
  return Failure(lookup, WhyUnconfirmed(now));
}

// Saying why

AnswerPtr PendingBatch::Failure(const PendingLookup& lookup, const Status& why) const {
  const Duration notable = (lookup.deadline - lookup.arrived) / kDeadlinePerNotableDelay;
  return FailedAnswer(Reworded(why, why.message(), OwnDelays(lookup, notable)));
}

Status PendingBatch::WhyUnconfirmed(Time now) const {
  const Status why = word_ == Word::kDoubted
                         ? Status(Code::kDeadlineExceeded, "only a cut-off server answered in time")
                     : !questions_.empty() ? Explain(questions_.front(), now)
                     : !calls_.empty()     ? Explain(calls_.front(), now)
                                           : Status(Code::kUnavailable, "none can be reached");
  return Reworded(why, why.message(), "; so no server has said that version ", version().number(),
                  wants_current() ? " is current" : " is retained");
}

Status PendingBatch::Explain(const Call& call, Time now) const {
  const Status ended = call.outcome.value_or(Status(Code::kDeadlineExceeded, "no reply before the deadline"));
  const std::string account = HedgedCaller::IsFinal(ended.code()) ? "" : caller_.AccountOf(call, now);
  // One router's word that a shard is out of reach says more than the wait for the next router.
  const bool lacks_shard = call.is_routed() && ended.code() == Code::kDeadlineExceeded &&
                           HedgedCaller::LastRefusalOf(call) == Code::kUnavailable;
  return Status(lacks_shard ? Code::kUnavailable : ended.code(), account.empty() ? ended.message() : account,
                ended.reason())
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
    if (!calls_[number].is_answered()) lacking = &calls_[number];
    return lacking != nullptr;
  });
  return lacking;
}

RouterDelays PendingBatch::DelaysOf(const Entry& entry, const Answer& answer, Time now) const {
  RouterDelays delays{.queued_us = Microseconds(started_ - entry.lookup.arrived),
                      .called_us = Microseconds(now - started_),
                      .stalled_us = Microseconds(stall_),
                      .shard = last_call_ != nullptr ? last_call_->shard : kAnyShard,
                      .node_waited_us = last_delays_.waited_us};
  if (const Call* lacking = answer.complete() ? nullptr : LackedBy(entry.member)) {
    delays.shard = lacking->shard;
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
  if (last_call_ == nullptr) return Cat("all from the cache", own);
  const Call& last = *last_call_;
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
