#include "engine/pending_batch.h"

#include <algorithm>

#include "engine/explanations.h"
#include "engine/recovery.h"
#include "model/refusals.h"

namespace sheaf {
namespace {

constexpr int kDeadlinePerPatience = 12;
constexpr int kDeadlinePerSpread = 16;
constexpr int kDeadlinePerQuestion = 4;
constexpr size_t kMostBytesAwaited = size_t{8} << 20;

// A router gives up a little early, so that its partial result or its reason arrives in time.
Duration TimeFor(uint32_t shard, Duration remaining) {
  return shard == kAnyShard ? remaining - (remaining / 8) : remaining;
}

}  // namespace

PendingBatch::PendingBatch(const BatchContext& context, VersionPtr version,
                           std::shared_ptr<const HotCache> cache, uint16_t flags)
    : context_(context),
      flags_(flags),
      batch_(std::allocate_shared<Batch>(Bytes::Allocator<Batch>(), std::move(version), std::move(cache),
                                         flags)) {}

PendingBatch::~PendingBatch() {
  for (Call& call : calls_) context_.caller.Cancel(call);
  for (Call& question : questions_) context_.caller.Cancel(question);
}

bool PendingBatch::Suits(const PendingLookup& lookup, Time now) const {
  if (batch_->is_full()) return false;
  if (!lookup.request.allow_partial || lookup.relayed) return true;
  // A router's partial reply is timed by the latest deadline, and must come before the earliest.
  const Time earliest = std::min(earliest_deadline_, lookup.deadline);
  return (std::max(latest_deadline_, lookup.deadline) - earliest) * kDeadlinePerSpread <= earliest - now;
}

const PendingBatch::Entry& PendingBatch::Add(PendingLookup&& lookup) {
  Entry& entry = entries_.emplace_back(std::move(lookup), members_);
  ++waiting_;
  need_ = std::max(need_, context_.currency.NeedOf(entry.lookup));
  earliest_deadline_ = std::min(earliest_deadline_, entry.lookup.deadline);
  latest_deadline_ = std::max(latest_deadline_, entry.lookup.deadline);
  entry.refusal = batch_->Add(entry.lookup);
  members_ += entry.refusal.ok() ? 1 : 0;
  return entry;
}

void PendingBatch::Plan(size_t router_turn, Duration patience, Time now) {
  patience_ = std::clamp<Duration>((earliest_deadline_ - now) / kDeadlinePerPatience, 0ns, patience);
  router_turn_ = router_turn;
  path_ = context_.paths.Choose(version(), batch_->demand(), now);
  batch_->Plan(path_);

  candidates_ = context_.paths.CandidatesOf(version());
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
  opinions_before_ = context_.opinions.asked();
  review_at_ = std::min(earliest_deadline_, now + kFirstReview);
  const bool needs_no_question =
      !calls_.empty() &&
      (need_ == Need::kAnyReply || (entries_.size() == 1 && (flags_ & ShardCallHeader::kAllowPartial) == 0));
  if (!needs_no_question) review_at_ = std::min(review_at_, now + QuestionInterval());
  const auto shard = calls_.empty() ? context_.paths.ChooseAny(version(), path_.lane, {}, now) : std::nullopt;
  if (shard) Ask(AddQuestion(*shard), now);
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
  // One word is enough. Otherwise a large lookup would never end while versions come faster than its rows.
  if (word_ == Word::kGiven && need_ == Need::kCurrent) batch_->StopAskingIfCurrent();
  for (; !unstarted_.empty() && bytes_awaited_ < kMostBytesAwaited; unstarted_.pop_back()) {
    const uint32_t number = unstarted_.back();
    Call& call = calls_[number];
    call.payload = batch_->Encode(number, TimeFor(call.shard, latest_deadline_ - now), patience_);
    call.reply_bytes = batch_->RowBytesOf(number);
    bytes_awaited_ += call.reply_bytes;
    Start(call, now);
  }
}

void PendingBatch::GiveWay(bool others_wait) {
  const bool allows_partial = (flags_ & ShardCallHeader::kAllowPartial) != 0;
  const bool is_in_the_way = others_wait || (allows_partial && !unstarted_.empty());
  for (Call& call : calls_) {
    call.gives_way = others_wait || allows_partial;
    call.awaits_first_dials = !is_in_the_way && !context_.paths.in_router();
  }
}

bool PendingBatch::AwaitsOnlySilence(Time now) const {
  const HedgedCaller& caller = context_.caller;
  const auto is_silent = [&](std::span<const PeerId> peers) { return caller.AreSilent(peers, 0ns, now); };
  const auto is_being_served = [&](const Call& call) {
    if (!call.is_open() || caller.IsOutOfReach(call) || is_silent(call.usual_candidates())) return false;
    // Routers most likely wait for the same shard.
    return !call.is_routed() ||
           std::ranges::none_of(candidates_->by_shard, [&](std::span<const PeerId> peers) {
             return is_silent(peers.first(peers.size() - candidates_->last_resorts));
           });
  };
  return unstarted_.empty() && !has_all_replies() && !AnyCall(is_being_served);
}

size_t PendingBatch::StepAside(SharedBudget& budget, Time now) {
  if (aside_ || !AwaitsOnlySilence(now)) return 0;
  size_t admitted = 0;
  size_t replies = 0;
  for (const Entry& entry : entries_) admitted += entry.lookup.done ? entry.lookup.admitted_bytes : 0;
  for (const Call& call : calls_) replies += call.reply_bytes;
  if (admitted == 0) return 0;
  if (!aside_.emplace(budget, std::max(admitted, replies)).has_room()) {
    aside_.reset();
    return 0;
  }
  for (Entry& entry : entries_) entry.lookup.Waive();
  return admitted;
}

void PendingBatch::Start(Call& call, Time now) {
  call.wanted_by = earliest_deadline_;
  call.deadline = latest_deadline_;
  context_.caller.Start(call, now);
}

PendingBatch::Call& PendingBatch::AddQuestion(uint32_t shard) {
  Call& question = questions_.emplace_back(*this, shard, std::nullopt);
  Address(question, router_turn_ + questions_.size() - 1);
  question.awaits_first_dials = !context_.paths.in_router();
  return question;
}

void PendingBatch::Ask(Call& question, Time now) {
  question.payload = EncodeQuestion(question.shard, latest_deadline_ - now);
  Start(question, now);
}

Bytes PendingBatch::EncodeQuestion(uint32_t shard, Duration remaining) const {
  return batch_->EncodeQuestion(shard, TimeFor(shard, remaining), patience_);
}

Duration PendingBatch::QuestionInterval() const {
  return std::clamp<Duration>((earliest_deadline_ - started_) / kDeadlinePerQuestion, 1ms,
                              HedgedCaller::kSilence);
}

Status PendingBatch::OnReply(Call& call, Frame& reply, PeerId peer) {
  SHEAF_ASSIGN(const ShardReplyHeader header,
               ShardReplyHeader::Parse(reply.payload, Load<ShardCallHeader>(call.payload.bytes.data())));
  if (call.number && (header.flags & ShardReplyHeader::kPartial) == 0)
    SHEAF_TRY(batch_->Accept(*call.number, std::move(reply.payload)).status());
  timings.last_call = &call;
  timings.last_peer = peer;
  timings.last_delays = header.delays();
  timings.node_wait = std::max<Duration>(timings.node_wait, header.waited_us * 1us);
  if (header.crowded != 0) crowded_shards_.push_back(header.shard);
  word_ = std::max(word_, Currency::WordOf(header, reply.health, need_));
  if (header.newest_version > version().number() && (header.flags & ShardReplyHeader::kSuperseded) == 0)
    HearOfNewer(header, peer);
  const bool is_usual = word_ == Word::kGiven && header.flags == 0;
  return is_usual && !recovery_ ? Status() : recovery().OnReply(call, header, reply, peer);
}

void PendingBatch::HearOfNewer(const ShardReplyHeader& reply, PeerId teller) const {
  const Routes& routes = context_.paths.routes();
  if (routes.versions.empty() || reply.newest_version > routes.versions.back()->number())
    context_.views.OnNewer((*routes.peers)[teller].info.address, reply.grace_ms * 1ms);
}

void PendingBatch::Call::OnRefused(const Status& refusal, Health health, PeerId peer) {
  if (TellsOfRemoval(refusal, health)) owner_.recovery().OnRemoved(refusal, peer);
  if (refusal.reason() == kShardIsSilent) owner_.recovery().OnRouterAwaitsASilentShard();
}

void PendingBatch::OnEnd(Call& call, const Status& ended) {
  call.outcome = ended;
  if (!ended.ok() || recovery_) recovery().OnEnd(call, ended);
  has_news_ |= !call.number || !unstarted_.empty();
  if (!call.number) return;
  bytes_awaited_ -= batch_->RowBytesOf(*call.number);
  calls_answered_ += ended.ok() ? 1 : 0;
  has_news_ |= ++calls_ended_ == calls_.size();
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

bool PendingBatch::WentWell(Time now) const {
  const auto is_wanted = [](const Entry& entry) { return entry.refusal.ok() && !entry.lookup.cancelled(); };
  return !recovery_ && now < review_at_ && word_ == Word::kGiven && has_all_replies() &&
         std::ranges::all_of(entries_, is_wanted);
}

void PendingBatch::AnswerAll(Time now, Answers& answered) {
  for (Entry& entry : entries_) Give(entry, batch_->AnswerOf(entry.member), now, answered);
}

void PendingBatch::Give(Entry& entry, AnswerPtr answer, Time now, Answers& answered) {
  if (answer->status().ok() && !entry.lookup.fills_cache) {
    if (Status kept = context_.views.KeepModel(version().manifest().id().model); !kept.ok())
      answer = FailedAnswer(std::move(kept));
  }
  if (entry.lookup.relayed && answer->status().ok())
    batch_->SetDelays(entry.member, DelaysOf(*this, entry, *answer, now));
  if (entry.lookup.request.timing && answer->status().ok())
    batch_->SetTiming(entry.member, TimingOf(*this, entry, now));
  if (word_ != Word::kGiven && answer->status().ok()) batch_->MarkInDoubt(entry.member);
  if (word_ == Word::kDoubted && entry.lookup.doubted_at != nullptr) *entry.lookup.doubted_at = now;
  answered.emplace_back(std::move(entry.lookup), std::move(answer), static_cast<uint32_t>(entry.member));
  entry.lookup.done = nullptr;
  --waiting_;
}

Recovery& PendingBatch::recovery() {
  if (!recovery_) recovery_ = std::make_unique<Recovery>(*this);
  return *recovery_;
}

void PendingBatch::EndReview(Time when) {
  earliest_deadline_ = kNever;
  for (const Entry& entry : entries_) {
    if (entry.lookup.done) earliest_deadline_ = std::min(earliest_deadline_, entry.lookup.deadline);
  }
  review_at_ = std::min(earliest_deadline_, when);
  has_news_ = false;
}

Lookups PendingBatch::TakeLookups() {
  Lookups lookups;
  for (Entry& entry : std::exchange(entries_, {})) {
    if (entry.lookup.done) lookups.push_back(std::move(entry.lookup));
  }
  waiting_ = 0;
  return lookups;
}

}  // namespace sheaf
