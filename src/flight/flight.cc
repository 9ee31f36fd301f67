#include "flight/flight.h"

#include <algorithm>

#include "base/out_of_memory.h"
#include "batch/denial.h"
#include "flight/accounts.h"
#include "flight/admission.h"
#include "model/refusals.h"

namespace sheaf {
namespace {

uint16_t FlagsOf(const PendingLookup& lookup) {
  return (lookup.if_current ? ShardCallHeader::kIfCurrent : 0) |
         (lookup.fills_cache || lookup.relays_fill ? ShardCallHeader::kForCache : 0) |
         (lookup.checksums ? ShardCallHeader::kChecksums : 0) |
         (lookup.request.allow_partial ? ShardCallHeader::kAllowPartial : 0);
}

Duration LessHandOver(Duration time) { return time - (time / tuning::kTimePerHandOver); }

}  // namespace

Flight::Flight(FlightContext& context, std::shared_ptr<const Ranking> ranking, const PendingLookup& first)
    : context_(context),
      ranking_(std::move(ranking)),
      flags_(FlagsOf(first)),
      skips_routers_(first.skips_routers),
      batch_(std::allocate_shared<Batch>(
          Bytes::Allocator<Batch>(), ranking_->version(),
          first.fills_cache ? nullptr : context.paths.routes().CacheOf(*ranking_->version()), flags_)) {}

Flight::~Flight() {
  for (Call& call : calls_) call.Abandon();
  relays_.request_stop();
}

// The way out

bool Flight::Suits(const VersionRoutes& version, const PendingLookup& lookup, Time now) const {
  if (&version != &this->version() || FlagsOf(lookup) != flags_ || lookup.skips_routers != skips_routers_ ||
      batch_->is_full())
    return false;
  if (!allows_partial()) return !context_.paths.DoesARouterLackRows(now);
  // A router's partial reply is timed by the latest deadline, and must come before the earliest.
  const Time earliest = std::min(earliest_deadline_, lookup.deadline);
  return context_.in_router ||
         (std::max(latest_deadline_, lookup.deadline) - earliest) * 2 * tuning::kTimePerHandOver <=
             earliest - now;
}

const Flight::Rider& Flight::Board(PendingLookup& lookup) {
  riders_.reserve(std::bit_ceil(riders_.size() + 1));
  Rider& rider = riders_.emplace_back(std::move(lookup), members_);
  lookup.done = nullptr;  // NOLINT(bugprone-use-after-move)
  ++aboard_;
  context_.pacing.Add();
  // A node that is cut off can bring a discarded version back into the view, sooner than the lease notices.
  rider.lookup.if_retained |= version().manifest().held;
  need_ = std::max(need_, context_.views.currency().NeedOf(rider.lookup));
  earliest_deadline_ = std::min(earliest_deadline_, rider.lookup.deadline);
  latest_deadline_ = std::max(latest_deadline_, rider.lookup.deadline);
  rider.refusal = batch_->Add(rider.lookup);
  members_ += rider.refusal.ok() ? 1 : 0;
  return rider;
}

void Flight::Launch(Duration patience, Time now) {
  started_ = now;
  if ((flags_ & ShardCallHeader::kForCache) == 0) time_ = earliest_deadline_ - now;
  double demand = 0;
  for (const Rider& rider : riders_) demand += 1 / rider.lookup.share_sent;
  share_sent_ = EncodeShare(static_cast<double>(riders_.size()) / demand);
  patience_ = std::clamp<Duration>((earliest_deadline_ - now) / tuning::kTimePerPatience, 0ns, patience);
  const Routes& routes = context_.paths.routes();
  is_owed_rows_ = version().number() >= routes.warm.number && !version().manifest().held;
  const BatchPath path = context_.paths.Choose(*ranking_, batch_->demand(), skips_routers_, now);
  lane_ = path.lane;
  batch_->Plan(path);

  calls_.reserve(batch_->call_count());
  for (uint32_t number = 0; number < batch_->call_count(); ++number) {
    const uint32_t shard = batch_->ShardOf(number);
    const size_t turn = shard == kAnyShard ? context_.paths.TakeRouterTurn(now) : 0;
    calls_a_router_ |= shard == kAnyShard;
    calls_.emplace_back(*this, number, shard, ranking_->ChoicesFor(shard, skips_routers_, turn));
  }
  context_.counters.calls.Add(calls_.size());
  if (calls_.size() == 1) half_answered_at_ = now;
  StartCalls(now);
  SeekWord(now);
  if (members_ < riders_.size()) NoteNews();
  Schedule(now);
}

// As many as keep the bytes awaited within a bound. Routers' go first, since they take longest.
void Flight::StartCalls(Time now) {
  if (calls_started_ == calls_.size() || MustHoldBack(now)) return;
  // One word is enough. Otherwise a large lookup would never end while versions come faster than its rows.
  if (word_ == Word::kGiven) batch_->StopAskingIfCurrent();
  for (const bool routed : {true, false}) {
    for (uint32_t number = 0; number < calls_.size(); ++number) {
      Call& call = calls_[number];
      if (call.is_routed() != routed || call.state() != Call::State::kUnsent) continue;
      if (bytes_awaited_ >= tuning::kMostBytesAwaited) return;
      bytes_awaited_ += batch_->RowBytesOf(number);
      ++calls_started_;
      call.Start(now);
    }
  }
}

// An overload's first replies sit in its queues, and until they come a reader would only make those longer.
bool Flight::MustHoldBack(Time now) const {
  if (calls_started_ > 0 || time_ == 0ns || allows_partial()) return false;
  return std::ranges::any_of(calls_, [&](const Call& call) {
    return context_.contacts.AreJammed(call.choices().usual, now - (time_ / 2), now);
  });
}

// Other zones cost money, so it takes a queue to leave one's own.
bool Flight::ShouldSpreadFrom(PeerId peer) const {
  const Contacts::Contact& contact = context_.contacts[peer];
  return contact.is_crowded && context_.defences &&
         (contact.queue > tuning::kSoonestHedge || !context_.paths.IsInOwnZone(peer));
}

Time Flight::GiveUpAt(Time now) const {
  return now + std::min(tuning::kLongestWaitForAServer, (latest_deadline_ - now) / 2);
}

// A router gives up a little early, so that its part or its reason arrives in time.
Duration Flight::TimeFor(bool router, Time now) const {
  return router ? LessHandOver(latest_deadline_ - now) : latest_deadline_ - now;
}

// A router's cycle takes twice the patience, and it then calls nodes itself. So the nodes lose the flight
// nothing by taking as long.
Duration Flight::PatienceFor(bool router) const {
  return !router && calls_a_router_ ? 2 * patience_ : patience_;
}

Duration Flight::QuestionInterval() const {
  return std::clamp<Duration>((earliest_deadline_ - started_) / tuning::kTimePerQuestion, 1ms,
                              tuning::kSilence);
}

// Not if that holds up other lookups, or the rest of its own rows.
bool Flight::awaits_first_dials() const {
  return !context_.in_router && !is_in_the_way_ && !(allows_partial() && calls_started_ < calls_.size());
}

std::optional<PeerId> Flight::LastAwaited() const {
  if (confirmer_) return calls_.empty() ? confirmer_->OnlyAwaited() : std::nullopt;
  if (calls_started_ < calls_.size()) return std::nullopt;
  std::optional<PeerId> last;
  bool last_is_routed = false;
  for (const Call& call : calls_) {
    if (!call.is_open()) continue;
    const std::optional<PeerId> peer = call.OnlyAwaited();
    if (!peer) return std::nullopt;
    if (last_is_routed && !call.is_routed()) continue;
    last = peer;
    last_is_routed = call.is_routed();
  }
  return last;
}

void Flight::RelayToSelf(const Bytes& message, Call& call, uint32_t slot, Time now) {
  if (!relays_.stop_possible()) relays_ = std::stop_source();
  PendingLookup lookup = RelayedLookup(*ShardCall::Parse(message), now);
  lookup.request.cancel = relays_.get_token();
  lookup.skips_routers = true;
  lookup.if_retained = need_ >= Need::kRetained;
  lookup.fills_cache = (flags_ & ShardCallHeader::kForCache) != 0;
  lookup.checksums = (flags_ & ShardCallHeader::kChecksums) != 0;
  lookup.done = [message, &call, slot, wanted = relays_.get_token(), now](const AnswerPtr& answer) {
    if (wanted.stop_requested()) return;
    const auto asked = Load<ShardCallHeader>(message.data());
    const Result<Bytes> reply = UnlessOutOfMemory([&] { return EncodeReply(asked, *answer, asked.number); });
    const Status& status = reply.status();
    call.OnReply(slot, kSelf,
                 {.header = {.code = status.code()},
                  .payload = reply.ok() ? *reply : Bytes::Copy(AsBytes(status.message())),
                  .arrived = now,
                  .reason = status.reason()},
                 now);
  };
  context_.again.push_back(std::move(lookup));
}

// What happens

Result<ShardReplyHeader> Flight::Hear(PeerId peer, const Frame& reply, const ShardCallHeader& asked,
                                      const Call* call, Time now) {
  if (reply.header.code != Code::kOk) {
    const Status refusal = reply.status();
    if (peer != kSelf && TellsOfRemoval(refusal, reply.health)) {
      removal_ = refusal;
      FetchViewOf(peer);
    }
    return refusal;
  }
  SHEAF_ASSIGN(const ShardReplyHeader header, ShardReplyHeader::Parse(reply.payload, asked));
  // Replies are not read in the order in which they came. The reader's own has no time, and is the last.
  if (reply.arrived >= timings_.last_arrival || peer == kSelf) {
    timings_.last_call = call;
    timings_.last_peer = peer;
    timings_.last_delays = header.delays();
    timings_.last_arrival = peer == kSelf ? kNever : reply.arrived;
  }
  if (header.newest_version > version().number()) HearNews(peer, header);
  if ((header.flags & ShardReplyHeader::kSuperseded) != 0) {
    required_ = std::max(required_, header.newest_version);
    NoteNews();
    return header;
  }
  const Word word = Currency::WordOf(header, reply.health, need_);
  if (word > word_ && (word == Word::kDoubted || confirmer_)) NoteNews();
  word_ = std::max(word_, word);
  if (word_ == Word::kDoubted) {
    doubted_at_ = std::min(doubted_at_, now);
    if (!confirmer_) confirmer_ = std::make_unique<Confirmer>(*this, now);
    if (peer != kSelf) confirmer_->NoteDoubter(peer, now);
  }
  return header;
}

void Flight::HearNews(PeerId teller, const ShardReplyHeader& reply) {
  const VersionPtr newest = context_.paths.routes().Newest();
  if (teller == kSelf || (newest && reply.newest_version <= newest->number())) return;
  if ((reply.flags & ShardReplyHeader::kSuperseded) != 0) return FetchViewOf(teller);
  context_.views.OnNewer(context_.dialling.PeerAt(teller).info.address, reply.grace_ms * 1ms);
}

void Flight::FetchViewOf(PeerId teller) const {
  context_.views.FetchFrom(context_.dialling.PeerAt(teller).info.address);
}

void Flight::OnCallEnded(uint32_t number, bool is_answered) {
  bytes_awaited_ -= batch_->RowBytesOf(number);
  calls_answered_ += is_answered ? 1 : 0;
  const bool is_half = half_answered_at_ == kNever && (2 * calls_answered_) + 1 >= calls_.size();
  // Once it has been held up, each reply may let a lookup go.
  if (!is_answered || is_half || is_held_up_ || calls_answered_ == calls_started_ ||
      calls_started_ < calls_.size())
    NoteNews();
}

// What to do

bool Flight::HasGoneWell() const {
  return calls_answered_ == calls_.size() && word_ == Word::kGiven && required_ == 0 &&
         members_ == riders_.size();
}

void Flight::Advance(Time now, Answers& answered) {
  if (!HasGoneWell()) {
    if (now >= act_at_) {
      is_held_up_ = true;
      is_in_the_way_ = context_.admission.AreOthersWaiting();
      timings_.stall = std::max(timings_.stall, now - act_at_);
    }
    if (half_answered_at_ == kNever && (2 * calls_answered_) + 1 >= calls_.size()) half_answered_at_ = now;
    for (Call& call : calls_) {
      if (now >= earliest_deadline_) call.SettleForPart();
      if (call.state() == Call::State::kOpen && now < latest_deadline_ && required_ == 0) call.Advance(now);
    }
    if (MustStartAgain(now)) return StartAgain(answered);
    if (now < latest_deadline_) StartCalls(now);
    SeekWord(now);
  }
  if (HasGoneWell() && !calls_.empty() && time_ != 0ns) context_.pacing.OnAnswered(started_, time_, now);
  if (calls_answered_ == calls_.size() && word_ == Word::kDoubted) context_.pacing.OnRowsInDoubt();
  has_news_ = false;
  for (Rider& rider : riders_) {
    if (!rider.lookup.done) continue;
    if (AnswerPtr answer = Decide(rider, now)) Give(rider, std::move(answer), now, answered);
  }
  if (empty()) return;
  StepAsideIfStuck(now);
  Schedule(now);
}

bool Flight::MustStartAgain(Time now) {
  const std::shared_ptr<const Ranking> latest = context_.paths.RankingOf(version());
  if (required_ != 0 || !latest || !context_.paths.routes().outage.ok()) return true;
  bool is_stranded = false;
  bool is_lane_stranded = false;
  bool router_lacks_rows = false;
  for (const Call& call : calls_) {
    if (call.is_answered() || call.state() == Call::State::kUnsent) continue;
    const Code refused = call.refusal().code();
    // Perhaps the servers have moved, or the version has retired.
    if (call.is_stranded() || refused == Code::kVersionUnavailable) context_.views.Refresh();
    if (!call.is_routed() && call.IsOutOfReach() && !call.IsAnyInFirstDial()) context_.views.FindNodes();
    is_stranded |= call.is_stranded();
    is_lane_stranded |= call.is_stranded() && !call.is_routed() &&
                        call.shard() / version().manifest().plan.lane_size() == lane_;
    router_lacks_rows |=
        call.is_routed() && (refused == Code::kUnavailable || call.refusal().reason() == kShardIsSilent);
  }
  if (now >= earliest_deadline_) return false;  // that lookup is owed its reason
  if (is_lane_stranded && context_.paths.HasABetterLane(*latest, lane_, skips_routers_, now)) return true;
  const bool must_part = router_lacks_rows && aboard_ > 1 && !allows_partial();
  return (is_stranded && latest != ranking_) || (must_part && context_.paths.DoesARouterLackRows(now));
}

// If memory runs out, each lookup has left or is still aboard.
void Flight::StartAgain(Answers& answered) {
  for (Rider& rider : riders_) {
    PendingLookup& lookup = rider.lookup;
    if (!lookup.done) continue;
    if (lookup.relayed && required_ != 0) {  // only its caller can choose another version
      answered.emplace_back(std::move(lookup), SupersededAnswer(required_));
    } else {
      lookup.request.min_version = std::max(lookup.request.min_version, required_);
      lookup.superseded |= required_ != 0;
      context_.again.push_back(std::move(lookup));
    }
    rider.lookup.done = nullptr;
    --aboard_;
    context_.pacing.Remove(1);
  }
}

// A lone lookup that needs all its rows gets the word with them, or fails for the lack of them. Any other may
// have all that it needs while no call has been answered.
void Flight::SeekWord(Time now) {
  if (word_ == Word::kGiven) return confirmer_.reset();
  if (!confirmer_) {
    const bool may_need_no_call = riders_.size() > 1 || allows_partial();
    const bool is_due = now >= started_ + QuestionInterval() || std::ranges::none_of(calls_, &Call::is_open);
    if (!calls_.empty() && !(may_need_no_call && is_due)) return;
    const auto needs_question = [&](const Rider& rider) {
      if (!rider.lookup.done) return false;
      if (!rider.refusal.ok() || LackedBy(rider.member) == nullptr) return true;
      return allows_partial() && (rider.lookup.relayed || batch_->HasCachedRows(rider.member));
    };
    if (std::ranges::none_of(riders_, needs_question)) return;
    confirmer_ = std::make_unique<Confirmer>(*this, now);
  }
  confirmer_->Advance(now);
}

const Call* Flight::LackedBy(size_t member) const {
  if (calls_answered_ == calls_.size()) return nullptr;
  const bool none_has_failed =
      std::ranges::none_of(calls_, [](const Call& call) { return call.state() == Call::State::kFailed; });
  const Call* lacked = nullptr;
  const auto decides = [&](uint32_t number) {
    const Call& call = calls_[number];
    if (call.is_answered()) return false;
    lacked = &call;
    return allows_partial() ? call.is_open() : !call.is_open() || none_has_failed;
  };
  if (members_ > 1) {
    batch_->AnyCallOf(member, decides);
  } else {
    for (uint32_t number = 0; number < calls_.size() && !decides(number); ++number) continue;
  }
  return lacked;
}

// When a lookup makes do with the word of a server that is cut off, so that its answer is still in time.
Time Flight::DoubtEndsAt(Time deadline) const {
  if (doubted_at_ >= deadline) return deadline;
  return doubted_at_ + std::min(LessHandOver(deadline - doubted_at_), tuning::kLongestDoubt);
}

AnswerPtr Flight::Decide(const Rider& rider, Time now) {
  const PendingLookup& lookup = rider.lookup;
  if (lookup.cancelled()) return CancelledAnswer(lookup);
  const bool has_time = now < lookup.deadline;
  const auto fail = [&](const Status& why) { return FailedAnswer(WithOwnDelays(*this, lookup, why)); };

  bool has_word = word_ == Word::kGiven;
  if (word_ == Word::kDoubted) {
    // A handshake can outlast a short deadline, which does not show that only cut-off servers are in reach.
    // A router passes the doubt on instead.
    const bool is_too_soon = !lookup.relayed && !context_.in_router &&
                             (doubted_at_ >= lookup.deadline ||
                              (confirmer_->awaits_a_new_server() && now - doubted_at_ < tuning::kSilence));
    const bool may_learn_more =
        now < DoubtEndsAt(lookup.deadline) && (!removal_.ok() || confirmer_->is_hopeful());
    if (has_time && (is_too_soon || may_learn_more)) return nullptr;
    if (!removal_.ok()) return FailedAnswer(removal_);
    if (!confirmer_->shed().ok()) return fail(confirmer_->shed());
    has_word = !is_too_soon;
  }

  const Call* lacked = rider.refusal.ok() ? LackedBy(rider.member) : nullptr;
  if (lacked != nullptr && lacked->is_open() && has_time) return nullptr;
  if (lacked != nullptr && !allows_partial()) return fail(WhyLacked(*this, *lacked, lookup, now));
  if (word_ == Word::kNone && has_time && (confirmer_ ? confirmer_->is_hopeful() : lacked == nullptr))
    return nullptr;

  if (has_word && rider.refusal.ok()) return batch_->AnswerOf(rider.member);
  if (has_word) {
    const bool may_have_table_by_now =
        rider.refusal.code() == Code::kUnknownTable && lookup.if_current && word_ != Word::kGiven;
    return FailedAnswer(Denial(rider.refusal, may_have_table_by_now));
  }
  if (lacked == nullptr || word_ != Word::kNone) return fail(WhyUnconfirmed(*this, now));
  // A router's caller would take any reply for the word.
  return lookup.relayed ? fail(WhyLacked(*this, *lacked, lookup, now)) : batch_->EmptyAnswerOf(rider.member);
}

void Flight::Give(Rider& rider, AnswerPtr answer, Time now, Answers& answered) {
  PendingLookup& lookup = rider.lookup;
  if (answer->status().ok() && !lookup.fills_cache) {
    if (Status kept = context_.views.KeepModel(version().manifest().model_serial); !kept.ok())
      answer = FailedAnswer(std::move(kept));
  }
  if (answer->status().ok()) {
    if (word_ != Word::kGiven) batch_->MarkInDoubt(rider.member);
    if (lookup.relayed) batch_->SetDelays(rider.member, DelaysOf(*this, rider, now));
    if (lookup.request.timing) batch_->SetTiming(rider.member, TimingOf(*this, rider, now));
  } else if (lookup.request.timing && rider.refusal.ok()) {
    answer = FailedAnswer(answer->status(), TimingOf(*this, rider, now));
  }
  if (word_ == Word::kDoubted && lookup.doubted_at != nullptr) *lookup.doubted_at = now;
  answered.emplace_back(std::move(lookup), std::move(answer), static_cast<uint32_t>(rider.member),
                        /*was_flown=*/true);
  lookup.done = nullptr;  // NOLINT(bugprone-use-after-move)
  --aboard_;
  context_.pacing.Remove(1);
}

// A flight that waits only for servers that give no sign of life is no load, and a silent shard must not hold
// up the lookups that can do without it. But it holds the other shards' replies, so their room is bounded
// too.
void Flight::StepAsideIfStuck(Time now) {
  if (aside_ || !is_held_up_) return;
  const auto is_being_served = [&](const Call& call) {
    return call.state() == Call::State::kOpen && !call.AwaitsOnlySilence(now);
  };
  if (calls_answered_ == calls_.size() || std::ranges::any_of(calls_, is_being_served)) return;
  size_t bytes = 0;
  for (uint32_t number = 0; number < calls_.size(); ++number) bytes += batch_->RowBytesOf(number);
  size_t admitted = 0;
  for (const Rider& rider : riders_) admitted += rider.lookup.done ? rider.lookup.admitted_bytes : 0;
  if (aside_.emplace(context_.admission.budget(), std::max(bytes, admitted)).has_room()) {
    for (Rider& rider : riders_) context_.admission.Release(rider.lookup.done ? rider.lookup.Waive() : 0);
  } else {
    aside_.reset();
  }
}

void Flight::Schedule(Time now) {
  earliest_deadline_ = act_at_ = kNever;
  for (const Rider& rider : riders_) {
    if (!rider.lookup.done) continue;
    earliest_deadline_ = std::min(earliest_deadline_, rider.lookup.deadline);
    if (word_ == Word::kDoubted && DoubtEndsAt(rider.lookup.deadline) > now)
      act_at_ = std::min(act_at_, DoubtEndsAt(rider.lookup.deadline));
  }
  for (const Call& call : calls_) act_at_ = std::min(act_at_, call.act_at());
  if (calls_started_ == 0 && !calls_.empty()) act_at_ = std::min(act_at_, now + QuestionInterval());
  if (confirmer_) {
    act_at_ = std::min(act_at_, confirmer_->act_at());
  } else if (word_ == Word::kNone && (riders_.size() > 1 || allows_partial()) &&
             started_ + QuestionInterval() > now) {
    act_at_ = std::min(act_at_, started_ + QuestionInterval());
  }
  if (!is_held_up_) act_at_ = std::min(act_at_, started_ + tuning::kSoonestStepAside);
  act_at_ = std::min({act_at_, earliest_deadline_, now + tuning::kSilence});
}

Lookups Flight::TakeLookups() {
  Lookups lookups;
  for (Rider& rider : riders_) {
    if (rider.lookup.done) lookups.push_back(std::move(rider.lookup));
    rider.lookup.done = nullptr;
  }
  context_.pacing.Remove(std::exchange(aboard_, 0));
  return lookups;
}

}  // namespace sheaf
