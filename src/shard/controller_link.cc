#include "shard/controller_link.h"

#include <algorithm>

namespace sheaf {
namespace {

constexpr Duration kLateAfter = kHeartbeatHold + 250ms;
// An answer that travels for longer than this is as much older when it arrives.
constexpr Duration kJourneyAllowed = 150ms;
// The rest is for clocks whose rates differ.
static_assert(kNodeLease - (kJourneyAllowed + kAnswerLasts) >= 100ms);
constexpr Duration kPauseBetweenControllers = 10ms;
constexpr Duration kPauseBetweenRounds = 300ms;
// Keeps a leader that answers at once, with nothing that this node can use, from causing a busy loop.
constexpr Duration kFruitlessInterval = 200ms;
// A catalog is read at low priority. If that starves, the agent reads it, long before the node seems silent.
constexpr Duration kLongestReadAhead = 100ms;
constexpr Duration kPollPeriod = 5ms;
constexpr int64_t kShortestLeapS = 10;
constexpr size_t kRoundsBeforeWarning = 20;

// A checksum of the parts of a heartbeat that the leader should hear of at once.
uint64_t NewsIn(const Heartbeat& heartbeat) {
  Heartbeat news{.known = heartbeat.known,
                 .stored = heartbeat.stored,
                 .copies = heartbeat.copies,
                 .drafts = heartbeat.drafts,
                 .witness = {.synced = heartbeat.witness.synced, .failing = heartbeat.witness.failing},
                 .required = heartbeat.required,
                 .key_pages = heartbeat.key_pages,
                 .erased = heartbeat.erased};
  for (CopyReport& copy : news.copies) copy.progress.reset();
  for (DraftReport& draft : news.drafts) draft.received_rows = 0;
  return Checksum(AsText(Encode(news)));
}

}  // namespace

ControllerLink::ControllerLink(NodeContext& context, CatalogKeeper& catalogs, Witness& witness,
                               PageShelf& shelf, ErasedShelf& erased,
                               std::function<void(Heartbeat&)> describe)
    : context_(context),
      catalogs_(catalogs),
      witness_(witness),
      shelf_(shelf),
      erased_(erased),
      describe_(std::move(describe)),
      incarnation_(Uid::New(context.random)) {
  SHEAF_CHECK(!context.options.controllers.empty());
  configured_ = context.options.controllers;
  controllers_ = WithoutRepeats(configured_);
  target_ = controllers_.front();
}

void ControllerLink::Start() { Send(); }

bool ControllerLink::IsRecent(std::optional<Time> time) const {
  return time && context_.host.LeaseNow() - *time < kContactTimeout;
}

bool ControllerLink::in_contact() const { return IsRecent(heard_at_); }
bool ControllerLink::vouched() const { return IsRecent(vouched_at_); }
bool ControllerLink::has_proven_leader() const { return vouched() || IsRecent(proven_at_); }

Time ControllerLink::lease_end() const {
  return leased_at_ && leased_cluster_ == catalogs_.known().stamp.cluster ? *leased_at_ + kAnswerLasts
                                                                          : Time::min();
}

bool ControllerLink::is_late() const {
  return !leased_at_ || context_.host.LeaseNow() - *leased_at_ > kLateAfter;
}

void ControllerLink::OnOtherCluster(const std::string& address, bool is_heir, const std::string& why) {
  if (!Lists(configured_, address)) return;
  SetRefusal({kOtherCluster, why});
  refused_by_heir_ |= is_heir;
}

void ControllerLink::OnLeaderAt(const std::string& address) {
  if (!Lists(controllers_, address)) controllers_.push_back(address);
}

void ControllerLink::SetRefusal(const Status& refusal) {
  if (!refusal.ok() && refusal.code() != refusal_.code())
    context_.host.Warn(Cat("the leading controller will not use this node: ", refusal.message()));
  refusal_ = refusal;
}

void ControllerLink::Nudge() {
  if (std::exchange(nudged_, true)) return;
  context_.host.After(0ms, [this] {
    nudged_ = false;
    if (!backing_off_ && (shelf_.has_read() || erased_.was_asked() || NewsIn(Compose()) != news_sent_))
      Send();
  });
}

uint64_t ControllerLink::SendNow() {
  const uint64_t next = sequence_ + 1;
  if (in_contact() && !backing_off_) Send();
  return next;
}

void ControllerLink::TellLeader(std::function<void()> done) {
  const uint64_t heartbeat = SendNow();
  SendNow();  // The leader holds its answer to a heartbeat until the next one comes.
  AwaitAnswer(heartbeat, std::move(done));
}

void ControllerLink::AwaitAnswer(uint64_t heartbeat, std::function<void()> done) {
  if (answered_ >= heartbeat || !in_contact()) return done();
  context_.host.After(kPollPeriod,
                      [this, heartbeat, done = std::move(done)] { AwaitAnswer(heartbeat, done); });
}

Heartbeat ControllerLink::Compose() const {
  Heartbeat heartbeat{.node = context_.options.self,
                      .incarnation = incarnation_,
                      .session = session_,
                      .known = catalogs_.known().stamp,
                      .stored = catalogs_.stored().stamp,
                      .cluster_name = catalogs_.known().cluster_name,
                      .witness = witness_.report()};
  heartbeat.patch_base = catalogs_.patch_base();
  heartbeat.checksums = catalogs_.checksums();
  heartbeat.hold_after = catalogs_.hold_after();
  heartbeat.ruled_out = catalogs_.ruled_out();
  heartbeat.process = context_.options.process;
  heartbeat.storing_seat = HasUnstoredSeat(catalogs_.known(), catalogs_.stored(), context_.name());
  heartbeat.catching_up = catching_up_;
  heartbeat.has_left = has_left_;
  heartbeat.ancestors = catalogs_.known().ancestors;
  heartbeat.origin = catalogs_.known().cluster().origin();
  heartbeat.is_listed_here = IsListedHere(catalogs_.known(), context_.options.self.info);
  heartbeat.key_pages = shelf_.Describe(catalogs_.known());
  heartbeat.erased = erased_.Describe();
  describe_(heartbeat);
  return heartbeat;
}

void ControllerLink::Send() {
  Heartbeat heartbeat = Compose();
  heartbeat.level = kHighestLevel;
  heartbeat.sequence = ++sequence_;
  const int64_t offset_s = heartbeat.vitals.unix_s - (context_.host.Now().time_since_epoch() / 1s);
  if (offset_s - std::exchange(clock_offset_s_, offset_s).value_or(offset_s) >= kShortestLeapS)
    leapt_unix_s_ = heartbeat.vitals.unix_s;
  heartbeat.leapt_unix_s = leapt_unix_s_;
  news_sent_ = NewsIn(heartbeat);
  backing_off_ = false;
  if (std::vector<Bytes> pages = shelf_.TakeRead(); heartbeat.key_pages)
    heartbeat.key_pages->pages = std::move(pages);
  if (std::vector<ErasedPage> pages = erased_.TakeAsked(); heartbeat.erased)
    heartbeat.erased->pages = std::move(pages);
  if (std::exchange(send_catalog_, false)) heartbeat.catalog = catalogs_.known();
  if (std::exchange(send_witnessed_, false)) {
    if (Result<Catalog> witnessed = ReadCatalog(witness_.synced_catalog().span()); witnessed.ok())
      heartbeat.witnessed = *std::move(witnessed);
  }
  context_.host.CallMessage<HeartbeatReply>(
      leader(), kHeartbeat, heartbeat, kHeartbeatTimeout,
      [this, sequence = sequence_, target = target_, cluster = heartbeat.known.cluster,
       sent_at = context_.host.LeaseNow()](Result<HeartbeatReply> reply) {
        OnAnswer({sequence, target, cluster, sent_at, std::move(reply)});
      });
}

// All of an answer waits for its catalog, as if it had travelled for longer: its lease rests on that catalog.
void ControllerLink::OnAnswer(Answer answer) {
  TakeAnswer();
  const Answer& waiting = waiting_.emplace(std::move(answer));
  if (!waiting.reply.ok() || !waiting.reply->catalog_patch) return TakeAnswer();
  const auto take = [this, sequence = waiting.sequence] {
    if (waiting_ && waiting_->sequence == sequence) TakeAnswer();
  };
  catalogs_.ReadAhead(*waiting.reply->catalog_patch, take);
  context_.host.After(kLongestReadAhead, take);
}

void ControllerLink::TakeAnswer() {
  const std::optional<Answer> answer = std::exchange(waiting_, std::nullopt);
  if (!answer || answer->target != target_) return;
  if (answer->reply.ok()) return OnReply(answer->sequence, answer->cluster, answer->sent_at, *answer->reply);
  // An early heartbeat must not hide that the controller has stopped answering.
  if (answer->sequence > answered_) OnFailure(answer->reply.status());
}

void ControllerLink::SendAfter(Duration delay) {
  context_.host.After(delay, [this, sequence = sequence_] {
    if (sequence == sequence_) Send();
  });
}

void ControllerLink::OnReply(uint64_t sequence, const Uid& cluster, Time sent_at,
                             const HeartbeatReply& reply) {
  const Time now = context_.host.LeaseNow();
  failures_ = 0;
  const Duration took = now - sent_at;
  const std::chrono::milliseconds held(std::min<uint64_t>(reply.held_ms.value_or(0), took / 1ms));
  const std::optional<Time> given_at = std::min<Time>(now, sent_at + held + kJourneyAllowed);
  if (reply.refusal.ok()) heard_at_ = std::max(heard_at_, given_at);
  if (reply.was_proven) proven_at_ = std::max(proven_at_, given_at);
  if (reply.vouches) vouched_at_ = std::max(vouched_at_, given_at);
  bool fruitful = Obey(reply, cluster, *given_at);
  if (sequence <= answered_) return;
  answered_ = sequence;
  SetRefusal(reply.refusal);
  send_catalog_ = reply.send_catalog;
  if (!refusal_.ok()) {
    proven_at_ = vouched_at_ = leased_at_ = std::nullopt;
    catalogs_.HoldAfter(0);
    return send_catalog_ ? Send() : SendAfter(kHeartbeatHold);
  }
  if (!reply.controllers.empty()) {
    named_ = reply.controllers;
    controllers_ = WithoutRepeats(named_, configured_);
  }
  send_witnessed_ = reply.send_witnessed;
  absent_peers_ = reply.absent_peers;
  witnesses_lost_ = reply.witnesses_lost;
  awaited_founding_ = reply.awaited_founding;
  fruitful = std::exchange(session_, reply.session) != reply.session || fruitful;

  // One such answer is only the node's turn, soon after an early heartbeat. Were it to pause, the leader
  // could not tell it of the next step of a publish.
  if (fruitful || sequence == sequence_)
    fruitless_ = fruitful || took >= kFruitlessInterval ? 0 : fruitless_ + 1;
  if (fruitful || (sequence == sequence_ && fruitless_ <= 1)) {
    Send();
  } else if (sequence == sequence_) {
    SendAfter(kFruitlessInterval - took);
  }
}

// Returns whether anything came of it.
bool ControllerLink::Obey(const HeartbeatReply& reply, const Uid& reported_cluster, Time given_at) {
  if (catalogs_.foreign()) return false;
  if (reply.overdue != 0) overdue_ = reply.overdue;
  catalogs_.cut_overs().Hear(reply.cut_overs, context_.host.Now());
  const Bytes to_witness =
      reply.to_witness_patch ? catalogs_.Patched(*reply.to_witness_patch) : reply.to_witness;
  const bool adopted = reply.catalog_patch ? catalogs_.Offer(*reply.catalog_patch, reply.checksums)
                                           : !reply.catalog.empty() && catalogs_.Offer(reply.catalog);
  catalogs_.Learn(reply.checksums);
  if (reply.refusal.ok()) shelf_.Obey(catalogs_.known(), reply);
  // After the catalog: at its first change, the node takes what it knows for all that the leader vouches for.
  const bool held = reply.hold_after && catalogs_.HoldAfter(*reply.hold_after);
  const bool promised = reply.promise && witness_.Promise(*reply.promise);
  const bool stored = !to_witness.empty() && witness_.Store(to_witness, catalogs_.known().stamp);
  const Uid& cluster = catalogs_.known().stamp.cluster;
  const bool had_it = !reply.catalog_patch && reply.catalog.empty() && reported_cluster == cluster;
  if (reply.refusal.ok()) erased_.Obey(reply, reply.vouches && (adopted || had_it));
  if (reply.vouches && (adopted || had_it)) {
    if (std::exchange(leased_cluster_, cluster) != cluster) leased_at_.reset();
    leased_at_ = std::max(leased_at_, std::optional(given_at));
    refused_by_heir_ = false;
    const bool took_save = stored || (!reply.to_witness_patch && reply.to_witness.empty());
    if (took_save && EndsCatchingUp(catalogs_.known(), context_.options.self)) catching_up_ = false;
  }
  return held || adopted || promised || stored || erased_.was_asked();
}

void ControllerLink::FindControllers() {
  const std::vector<std::string> found = context_.host.FindServers(context_.options.controllers);
  if (std::exchange(configured_, found) != found) controllers_ = WithoutRepeats(named_, configured_);
}

void ControllerLink::OnFailure(const Status& error) {
  FindControllers();
  const size_t controllers = controllers_.size();
  if (++failures_ == kRoundsBeforeWarning * controllers) {
    context_.host.Warn(Cat("no controller leads or answers; ", leader(), " gave ", error));
  }
  catalogs_.HoldAfter(0);  // Only a leader can end a hold, and there may be none for long.
  answered_ = sequence_;
  const size_t next = std::ranges::find(controllers_, target_) - controllers_.begin() + 1;
  target_ = controllers_[next % controllers];
  backing_off_ = true;
  SendAfter(failures_ % controllers == 0 ? kPauseBetweenRounds : kPauseBetweenControllers);
}

}  // namespace sheaf
