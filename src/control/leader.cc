#include "control/leader.h"

#include <algorithm>
#include <map>
#include <utility>

#include "control/absence.h"
#include "control/caller_limits.h"
#include "control/catalog_feed.h"
#include "control/commands.h"
#include "control/fitness.h"
#include "control/health.h"
#include "control/history.h"
#include "control/init.h"
#include "control/levels.h"
#include "control/membership.h"
#include "control/models.h"
#include "control/numbering.h"
#include "control/proof.h"
#include "control/publication.h"
#include "control/recovery.h"
#include "control/removal_wait.h"
#include "control/retention.h"
#include "control/witnesses.h"

namespace sheaf {
namespace {

// Every saved change goes to every node, so changes that no caller waits for are gathered for this long.
constexpr Duration kUpkeepInterval = 200ms;
// After a longer one, nodes may not have heard of the last save, so each grace period starts again.
constexpr Duration kLongestUpkeepGap = 2s;
// Proof takes less, unless witnesses are down.
constexpr Duration kProofPatience = 5s;
// A lookup waits for the slowest of its nodes, and nodes may share machines, disks and links. So while the
// cluster is being read, they take a catalog in turns (journal/tracing-a-cut-over.md).
constexpr Duration kCatalogTurn = 2ms;
constexpr Duration kLongestCatalogRound = 400ms;
// A caller that repeats a drop or a discard after longer than this waits anew.
constexpr Duration kRemovalRemembered = 60s;

constexpr const char* kLeaseInDoubt =
    "this controller has not renewed its lease in etcd, so another may lead";

// Each node has its own moment in every kHeartbeatHold, or a catalog would leave them all beating in step.
Time NextTurn(const std::string& node, Time now) {
  const Duration offset(Checksum(node) % kHeartbeatHold.count());
  return now + kHeartbeatHold - ((now.time_since_epoch() + offset) % kHeartbeatHold);
}

Catalog NewCatalog(const ControlOptions& options) {
  Catalog catalog;
  catalog.shard_count = options.shards;
  catalog.replica_count = options.replicas;
  return catalog;
}

bool IsRemoval(const ChangeVersion& request) { return request.action == VersionAction::kDiscard; }
bool IsRemoval(const DropModel&) { return true; }
bool IsRemoval(const auto&) { return false; }

}  // namespace

class Leader::Impl {
 public:
  Impl(ControlOptions options, const EtcdRecord& found, uint64_t seed, Time now)
      : term_{.options = std::move(options), .random = Random(seed), .fleet = Fleet(Mix(seed), now)},
        proof_(term_, found, {[this] { OnInForce(); }, [this] { OnStartedOver(); }}),
        upkeep_at_(now) {
    term_.catalog = NewCatalog(term_.options);
    feed_.Follow(term_.in_force);
  }

  ~Impl() {
    const std::string deposed = "this controller has stopped leading";
    for (const auto& [name, held] : heartbeats_) held.reply(Status(Code::kNotLeader, deposed));
    for (const Call& call : calls_) call.Abandon(deposed);
  }

  void Handle(uint16_t type, ByteSpan payload, Time now, const Reply& reply, const ModelScope& scope) {
    term_.fleet.Advance(now);
    scope_ = scope;
    if (const Status status = Dispatch(type, payload, reply); !status.ok()) reply(status);
  }

  void Tick(Time now, int64_t unix_s) {
    term_.fleet.Advance(now);
    term_.unix_s = unix_s;
    busy_ = false;
    proof_.Tick();
    if (MayEdit()) {
      if (now >= upkeep_at_) Upkeep();
      publication_->Tick();
      if (!term_.catalog.drafts.empty()) MaintainHolders(term_);
      SaveEdits();
    }
    AnswerHeartbeats();
    AnswerCalls();
    proof_.ReachLeastEpoch();
  }

  bool busy() const { return busy_; }

  std::optional<EtcdRecord> TakeWrite() { return proof_.TakeWrite(); }

  void OnSaved(Time now) {
    term_.fleet.Advance(now);
    busy_ = true;
    proof_.OnWritten();
    // A proposal is usually published in the next tick, and nodes need only hear of that.
    const std::vector<DraftRecord>& drafts = term_.catalog.drafts;
    if (std::ranges::find(drafts, DraftState::kProposed, &DraftRecord::state) == drafts.end())
      AnswerHeartbeats();
  }

  Uid founding() const { return proof_.SettledFounding(); }

  LeaderNotice NoticeFrom(const std::string& address) const {
    return {address, term_.in_force ? LocateWitnesses(*term_.in_force) : DiskAddresses()};
  }

  Result<ClusterStatus> GetStatus() const {
    if (!HasPicture()) return Error(Code::kUnavailable, WhyNotReady());
    return DescribeCluster(term_, *publication_, proof_.Describe());
  }

  std::vector<NodeInfo> LaggingRouters() const {
    return term_.saved ? publication_->LaggingRouters() : std::vector<NodeInfo>();
  }

  void OnRouterState(const std::string& router, std::optional<RouterState> state) {
    term_.fleet.OnRouterState(router, state);
    busy_ = true;
  }

  void SetLeaseEnd(Time end) { lease_end_ = end; }
  void OnRefused(std::vector<ForeignNode> servers) { proof_.outsiders().SetRefused(std::move(servers)); }

  Fleet& fleet() { return term_.fleet; }
  Term& term() { return term_; }
  bool has_proof() const { return proof_.held(); }

 private:
  struct HeldHeartbeat {
    Reply reply;
    Time since;
    Time until;
  };
  // A request that has been applied to the catalog and waits for its answer.
  struct Call {
    enum Stage : uint8_t { kUnsaved, kSaving, kSaved, kReadOnly };
    // Gives nothing to keep waiting, unless the call is overdue.
    using Answer = std::function<std::optional<Result<Bytes>>(bool overdue)>;

    Reply reply;
    Answer answer;
    Time until;
    Stage stage = kUnsaved;
    bool is_command = false;

    // A command that has been applied may still be saved, so its caller must not hear that nothing happened.
    void Abandon(const std::string& why) const {
      reply(Status(is_command ? Code::kUnavailable : Code::kNotLeader, why));
    }
  };

  template <class Message>
  Status With(ByteSpan payload, Status (Impl::*handler)(Message, const Reply&), const Reply& reply) {
    Result<Message> message = Decode<Message>(payload);
    if (!message.ok()) return Error(Code::kInvalidArgument, message.status().message());
    return (this->*handler)(*std::move(message), reply);
  }

  // Whether what the leader knows is worth telling. A blank catalog may be about to give way to the nodes'
  // own.
  bool HasPicture() const {
    if (proof_.AwaitsCatalog()) return false;
    if (!term_.fleet.InElectionGrace()) return true;
    if (!term_.saved) return false;
    const auto is_up = [&](const std::string& name) { return term_.fleet.IsUp(name); };
    return !term_.saved->stamp.cluster.empty() ||
           std::ranges::all_of(term_.saved->replicas,
                               [&](const auto& names) { return std::ranges::all_of(names, is_up); });
  }

  bool MayEdit() const { return proof_.held() && !proof_.AwaitsCatalog(); }

  bool AwaitsInit() const { return MayEdit() && term_.catalog.stamp.cluster.empty(); }

  bool SurelyLeads() const { return term_.now() < lease_end_; }
  // Whether a successor may have stopped waiting for the nodes that this leader answers.
  bool MayBeOutwaited() const { return term_.now() - kDeposedLeaderLingers >= lease_end_; }

  std::string WhyNotReady() const {
    if (HasPicture() && AwaitsInit()) return kNotFounded;
    const std::vector<std::string> awaited = HasPicture() ? proof_.Awaited() : std::vector<std::string>();
    std::string why = DescribeAwaited(awaited);
    for (const std::string& name : awaited) {
      if (HasSickDisk(term_, name))
        why += Cat("; ", term_.fleet.LiveReport(name)->disk_failure.Within(name).message());
    }
    return why;
  }

  // Without proof or a cluster the leader can tell nobody how a draft stands, so it has them ask again.
  Status Refuse(uint16_t type, ByteSpan payload, const Reply& reply) {
    if (type == kGetDraft && term_.saved) {
      if (const Result<DraftRef> ref = Decode<DraftRef>(payload); ref.ok() && Admit(*ref).ok())
        publication_->Touch(*ref);
    }
    if (HasPicture() &&
        (AwaitsInit() || (proof_.LackedFor() > kProofPatience && !proof_.IsAcceptingLoss()))) {
      if (type == kBeginDraft || type == kBeginRebalance) {
        reply(Encode(DraftStatus{
            .phase = DraftPhase::kWaiting, .detail = WhyNotReady(), .ticket = term_.NewTicket()}));
        return {};
      }
      if (type == kChangeVersion || type == kDropModel || type == kChangeNode || type == kKeepVersions ||
          type == kRecover || type == kLimitCaller)
        return {Code::kConflict, WhyNotReady()};
    }
    return {Code::kNotLeader, WhyNotReady()};
  }

  // The handlers return ok if they have answered or will answer.
  Status Dispatch(uint16_t type, ByteSpan payload, const Reply& reply) {
    if (MayBeOutwaited()) return {Code::kNotLeader, kLeaseInDoubt};
    if (type == kHeartbeat) return With(payload, &Impl::OnHeartbeat, reply);
    if (type == kRouterHeartbeat) return With(payload, &Impl::OnRouterHeartbeat, reply);
    if (type == kGetView) return With(payload, &Impl::OnGetView, reply);
    // Callers take kNotLeader to mean "nothing happened: ask again".
    if (!SurelyLeads()) return {Code::kNotLeader, kLeaseInDoubt};
    const bool needs_proof =
        type != kGetStatus && type != kCheckStop && type != kRecover && type != kGetHistory && type != kInit;
    if (!HasPicture() || (needs_proof && (!MayEdit() || AwaitsInit()))) return Refuse(type, payload, reply);
    switch (type) {
      case kBeginDraft:
        return With(payload, &Impl::OnBeginDraft, reply);
      case kBeginRebalance:
        return With(payload, &Impl::OnBegin, reply);
      case kGetDraft:
        return With(payload, &Impl::OnGetDraft, reply);
      case kFinishPart:
        return With(payload, &Impl::OnFinishPart, reply);
      case kCommitDraft:
        return With(payload, &Impl::OnCommit, reply);
      case kCancelDraft:
        return With(payload, &Impl::OnCancel, reply);
      case kGetStatus:
        return With(payload, &Impl::OnGetStatus, reply);
      case kCheckStop:
        return With(payload, &Impl::OnCheckStop, reply);
      case kChangeNode:
        return With(payload, &Impl::OnChangeNode, reply);
      case kChangeVersion:
        return With(payload, &Impl::OnChangeVersion, reply);
      case kDropModel:
        return With(payload, &Impl::OnDropModel, reply);
      case kKeepVersions:
        return With(payload, &Impl::OnKeepVersions, reply);
      case kLimitCaller:
        return With(payload, &Impl::OnLimitCaller, reply);
      case kGetHistory:
        reply(Encode(term_.in_force ? ListEvents(*term_.in_force, scope_) : EventList()));
        return {};
      case kInit:
        return With(payload, &Impl::OnInit, reply);
      case kRecover:
        return With(payload, &Impl::OnRecover, reply);
      default:
        return Error(Code::kInvalidArgument, "a controller takes no message of type ", type);
    }
  }

  Status OnHeartbeat(Heartbeat heartbeat, const Reply& reply) {
    const std::string name = heartbeat.node.info.name;
    HeartbeatReply refusal;
    if (Status admitted = proof_.Admit(heartbeat, refusal); !admitted.ok()) {
      if (refusal.refusal.ok()) return admitted;
      reply(Encode(refusal));
      return {};
    }
    SHEAF_ASSIGN(const bool believed, term_.fleet.OnHeartbeat(std::move(heartbeat)));
    const Fleet::Node& node = term_.fleet.nodes().at(name);
    const HeartbeatReply nothing_new{.session = node.session, .held_ms = 0};
    if (believed || !node.report) {
      if (const auto earlier = heartbeats_.extract(name)) Release(earlier.mapped(), nothing_new);
    }
    if (!believed) {
      reply(Encode(nothing_new));
      return {};
    }
    const HeldHeartbeat held{reply, term_.now(), NextTurn(name, term_.now())};
    if (!TryAnswer(name, held)) heartbeats_.emplace(name, held);
    busy_ = busy_ || !proof_.held() || proof_.saving() || !calls_.empty() || !term_.catalog.drafts.empty();
    return {};
  }

  bool TryAnswer(const std::string& name, const HeldHeartbeat& held) {
    if (MayBeOutwaited()) {
      term_.fleet.OnAnswered(name);
      held.reply(Status(Code::kNotLeader, kLeaseInDoubt));
      return true;
    }
    HeartbeatReply answer;
    if (const auto node = term_.fleet.nodes().find(name); node != term_.fleet.nodes().end()) {
      answer.session = node->second.session;
      answer.overdue = publication_->overdue();
      answer.hold_after = publication_->hold_after();
      if (const std::optional<Heartbeat>& report = node->second.report) {
        const bool releases = report->hold_after != 0 && report->hold_after != answer.hold_after;
        const bool instructed = proof_.Instruct(*report, answer) || releases;
        const bool is_behind = term_.in_force && MayReplace(*term_.in_force, report->known, name);
        if (!instructed && term_.now() < held.until && (!is_behind || CanWait(report->known))) return false;
        if (!instructed && term_.now() < std::min(held.until, TurnInRound(name))) {
          busy_ = true;
          return false;
        }
        answer.absent_peers = FindAbsentPeers(term_, *report);
        if (is_behind) answer.catalog = proof_.in_force_bytes();
        feed_.Follow(term_.in_force);
        feed_.Shorten(*report, proof_.pending(), answer);
      }
    }
    term_.fleet.OnAnswered(name);
    answer.controllers = ControllerAddresses();
    Release(held, std::move(answer));
    return true;
  }

  void Release(const HeldHeartbeat& held, HeartbeatReply answer) const {
    answer.held_ms = (term_.now() - held.since) / 1ms;
    held.reply(Encode(answer));
  }

  // Whether a node that knows an older catalog can do without this one until its heartbeat is due: the one
  // that publishes a version is about to follow, or nobody waits for it.
  bool CanWait(const CatalogStamp& known) const {
    const bool is_publishing =
        proof_.saving() && term_.catalog.stamp.published > term_.in_force->stamp.published;
    return known.published == term_.in_force->stamp.published &&
           (is_publishing || (term_.in_force == last_saved_ && known == before_retirement_));
  }

  Time TurnInRound(const std::string& node) const {
    return round_began_ + Duration(Checksum(node) % (round_.count() + 1));
  }

  std::vector<std::string> ControllerAddresses() const {
    std::vector<std::string> addresses;
    addresses.reserve(term_.controllers.size());
    for (const ControllerNote& note : term_.controllers) addresses.push_back(note.address);
    return addresses;
  }

  void AnswerHeartbeats() {
    std::erase_if(heartbeats_, [&](const auto& held) { return TryAnswer(held.first, held.second); });
  }

  Status OnRouterHeartbeat(RouterHeartbeat heartbeat, const Reply& reply) {
    if (heartbeat.router.name.empty()) return Error(Code::kInvalidArgument, "a router needs a name");
    const auto terms =
        MayEdit() && SurelyLeads() ? publication_->TermsFor(heartbeat.router.name) : std::nullopt;
    term_.fleet.OnRouterHeartbeat(std::move(heartbeat));
    reply(Encode(RouterHeartbeatReply{ControllerAddresses(), terms, term_.catalog.Skipped()}));
    return {};
  }

  // For readers whose seeds have all been replaced.
  Status OnGetView(GetViewRequest request, const Reply& reply) {
    SHEAF_TRY(request.CheckScope(scope_));
    if (!term_.in_force || !proof_.Vouches()) return {Code::kNotLeader, DescribeAwaited({})};
    View view = MakeView(*term_.in_force, request);
    reply(Encode(request.IsOlderThan(view) ? GetViewReply{std::move(view)} : GetViewReply()));
    return {};
  }

  Status OnBeginDraft(BeginDraft request, const Reply& reply) {
    if (request.kind == DraftKind::kRebalance && !request.dry_run) {
      return Error(Code::kPermissionDenied, "a rebalance needs the admin right");
    }
    return OnBegin(std::move(request), reply);
  }

  Status OnBegin(BeginDraft request, const Reply& reply) {
    SHEAF_TRY(scope_.Check(request.model));
    GuardDeltasAfterLostVersions(term_, proof_.outsiders());
    const Result<std::optional<DraftStatus>> begun = publication_->Begin(request, scope_);
    if (!begun.ok()) return AnswerOnceSaved(begun.status(), reply);
    if (*begun) return AnswerOnceSaved(Encode(**begun), reply);
    // Once the model is dropped, its key names no draft.
    DraftRef ref{{}, request.key, request.model};
    for (const DraftRecord& draft : term_.catalog.drafts) {
      if (draft.key == ref.key && draft.model == ref.model) ref.id = draft.id;
    }
    return AwaitPhase(std::move(ref), DraftPhase::kOpen, reply);
  }

  Status Admit(const DraftRef& ref) const { return scope_.Check(ModelOfDraft(term_.catalog, ref)); }

  Status OnGetDraft(GetDraft request, const Reply& reply) {
    SHEAF_TRY(Admit(request.draft));
    publication_->Touch(request.draft, request.opens_part);
    return AwaitPhase(std::move(request.draft), DraftPhase::kWaiting, reply);
  }

  Status OnFinishPart(FinishPart request, const Reply& reply) {
    SHEAF_TRY(Admit(request.draft));
    SHEAF_TRY(publication_->Finish(request));
    return AwaitPhase(std::move(request.draft), DraftPhase::kWaiting, reply);
  }

  Status OnCommit(CommitDraft request, const Reply& reply) {
    SHEAF_TRY(Admit(request.draft));
    request.draft.model = ModelOfDraft(term_.catalog, request.draft);
    SHEAF_TRY(publication_->Commit(request));
    const DraftPhase phase = request.wait_for_routers ? DraftPhase::kPublished : DraftPhase::kWarming;
    return AwaitPhase(std::move(request.draft), phase, reply);
  }

  Status OnCancel(CancelDraft request, const Reply& reply) {
    SHEAF_TRY(Admit(request.draft));
    SHEAF_ASSIGN(const std::optional<DraftStatus> answer, publication_->Cancel(request));
    if (answer) return AnswerOnceSaved(Encode(*answer), reply);
    return AwaitPhase(std::move(request.draft), DraftPhase::kWarming, reply);
  }

  Status OnGetStatus(Empty, const Reply& reply) {
    return AfterRollCall(
        [this, scope = scope_] {
          ClusterStatus status = DescribeCluster(term_, *publication_, proof_.Describe(), scope);
          status.command_count = term_.in_force ? term_.in_force->command_count : 0;
          return Encode(status);
        },
        reply);
  }

  Status OnCheckStop(CheckStop request, const Reply& reply) {
    return AfterRollCall(
        [this, request = std::move(request), scope = scope_]() -> Result<Bytes> {
          SHEAF_ASSIGN(const StopVerdict verdict, JudgeStop(term_, request, scope));
          return Encode(verdict);
        },
        reply);
  }

  // A held heartbeat may be a dead process's. Answers once every node has reported anew or fallen silent.
  Status AfterRollCall(std::function<Result<Bytes>()> answer, const Reply& reply) {
    const Time asked = term_.now();
    for (auto& [name, held] : heartbeats_) held.until = asked;
    AnswerHeartbeats();
    const auto is_awaited = [this, asked](const auto& node) {
      return term_.fleet.IsExpected(node.first) && node.second.reported <= asked;
    };
    Call::Answer when_complete = [this, is_awaited, answer = std::move(answer)](bool overdue) {
      const bool complete = overdue || std::ranges::none_of(term_.fleet.nodes(), is_awaited);
      return complete ? std::optional(answer()) : std::nullopt;
    };
    calls_.push_back({reply, std::move(when_complete), asked + kSilenceGrace, Call::kReadOnly});
    busy_ = true;
    return {};
  }

  Status CheckWholeScope() const {
    if (scope_.all()) return {};
    return {Code::kPermissionDenied,
            "this acts on the whole cluster, and the certificate covers only some models"};
  }

  // `apply` edits the catalog, or fails and leaves it as it was.
  template <class Request>
  Status Command(const Request& request, const std::function<Status()>& apply, Call::Answer answer,
                 const Reply& reply) {
    if (!WasDone(term_.catalog, request.ticket)) {
      const std::string subject = SubjectOf(request);
      SHEAF_TRY(CheckNotOvertaken(term_.catalog, request.ticket, subject));
      if (const Status refusal = apply(); !refusal.ok()) {
        // To whoever runs an interrupted removal again, this is its confirmation.
        const std::vector<Uid>& earlier = term_.catalog.removals;
        const bool is_gone = IsRemoval(request) && refusal.code() == Code::kNotFound && !earlier.empty();
        return Await(is_gone ? OnceHeard(earlier.back(), refusal) : Just(refusal), reply);
      }
      RecordCommand(term_.catalog, request.ticket, subject);
    }
    SHEAF_TRY(Await(std::move(answer), reply));
    calls_.back().is_command = true;
    return {};
  }

  Status OnInit(Init request, const Reply& reply) {
    SHEAF_TRY(CheckWholeScope());
    if (!MayEdit()) {
      if (term_.in_force && !WasDone(*term_.in_force, request.ticket)) SHEAF_TRY(CheckBlank(*term_.in_force));
      return Refuse(kInit, {}, reply);
    }
    if (AwaitsInit()) Upkeep();
    const auto once_stored = [this](bool overdue) {
      return overdue || HaveLiveNodesJoined(term_) ? std::optional<Result<Bytes>>(Encode(Empty()))
                                                   : std::nullopt;
    };
    return Command(request, [&] { return ApplyInit(term_, request); }, once_stored, reply);
  }

  Status OnChangeNode(ChangeNode request, const Reply& reply) {
    SHEAF_TRY(CheckWholeScope());
    const auto apply = [&]() -> Status {
      SHEAF_TRY(ApplyNodeChange(term_, request));
      MaintainHolders(term_);
      return {};
    };
    return Command(request, apply, Just(Encode(Empty())), reply);
  }

  Status OnChangeVersion(ChangeVersion request, const Reply& reply) {
    return Command(
        request, [&] { return ApplyVersionChange(term_, request, scope_); },
        IsRemoval(request) ? OnceHeard(request.ticket.attempt) : Just(Encode(Empty())), reply);
  }

  Status OnDropModel(DropModel request, const Reply& reply) {
    SHEAF_TRY(scope_.Check(request.model));
    const auto made = models_made_at_.find(request.model);
    const Duration age = made != models_made_at_.end() ? term_.now() - made->second : Duration::max();
    return Command(
        request, [&] { return ApplyDrop(term_, request, age); }, OnceHeard(request.ticket.attempt), reply);
  }

  Status OnKeepVersions(KeepVersions request, const Reply& reply) {
    if (!request.count) return AnswerOnceSaved(Encode(*ChangeKeepVersions(term_, request)), reply);
    SHEAF_TRY(CheckWholeScope());
    return Command(
        request, [&] { return ChangeKeepVersions(term_, request).status(); }, Just(Encode(request)), reply);
  }

  Status OnLimitCaller(LimitCaller request, const Reply& reply) {
    SHEAF_TRY(CheckWholeScope());
    return Command(request, [&] { return ApplyCallerLimit(term_, request); }, Just(Encode(Empty())), reply);
  }

  Status OnRecover(Recover request, const Reply& reply) {
    SHEAF_TRY(CheckWholeScope());
    const auto check = [&](const Catalog& catalog) {
      return CheckRecovery(catalog, proof_.outsiders(), request);
    };
    if (!MayEdit()) {
      const Catalog& found = term_.in_force ? *term_.in_force : term_.catalog;
      if ((!request.accept_loss.empty() || request.next_version) && !WasDone(found, request.ticket)) {
        SHEAF_TRY(CheckNotOvertaken(found, request.ticket, SubjectOf(request)));
        SHEAF_TRY(check(found));
        SHEAF_TRY(request.accept_loss.empty() ? proof_.GoOnAfterRestore(*request.next_version)
                                              : proof_.AcceptLoss(request.accept_loss, request.seeds));
      }
      return Refuse(kRecover, {}, reply);
    }
    if (AwaitsInit()) return Refuse(kRecover, {}, reply);
    const auto apply = [&]() -> Status {
      SHEAF_TRY(check(term_.catalog));
      ApplyRecovery(term_, proof_.outsiders(), request);
      return {};
    };
    return Command(request, apply, Just(Encode(Empty())), reply);
  }

  Status Await(Call::Answer answer, const Reply& reply) {
    calls_.push_back({reply, std::move(answer), term_.now() + kControlHold});
    busy_ = true;
    return {};
  }

  static Call::Answer Just(Result<Bytes> answer) {
    return [answer = std::move(answer)](bool) { return answer; };
  }

  Status AnswerOnceSaved(Result<Bytes> answer, const Reply& reply) {
    return Await(Just(std::move(answer)), reply);
  }

  std::shared_ptr<RemovalWait> WaitOf(const Uid& attempt) {
    std::erase_if(removals_, [&](const auto& removal) {
      return removal.first.empty() || term_.now() - removal.second->began() > kRemovalRemembered;
    });
    return removals_.try_emplace(attempt, std::make_shared<RemovalWait>(term_)).first->second;
  }

  // Once the nodes and routers have the catalog too, or no lease, so that the caller's next lookup meets the
  // change. A node's lease can outlast a call, and the caller then repeats it.
  Call::Answer OnceHeard(const Uid& attempt, Result<Bytes> answer = Encode(Empty())) {
    return [this, attempt, answer = std::move(answer), wait = std::shared_ptr<RemovalWait>(),
            until = Time()](bool) mutable -> std::optional<Result<Bytes>> {
      if (wait == nullptr) {
        wait = WaitOf(attempt);
        until = publication_->RequireView();
      }
      const std::optional<std::string> awaited = wait->AwaitedNode(term_, proof_.held());
      const auto lags = [&](const auto& node) {
        const Heartbeat* report = term_.fleet.LiveReport(node.first);
        return report != nullptr && IsNewer(term_.saved->stamp, report->known);
      };
      const bool is_unheard =
          awaited || publication_->RoutersLackView() || std::ranges::any_of(term_.fleet.nodes(), lags);
      if (is_unheard && term_.now() < until) return std::nullopt;
      if (!awaited) return answer;
      // Either has the caller ask again, but only kNotLeader tells it that its own command did nothing.
      return Error(answer.ok() ? Code::kUnavailable : Code::kNotLeader, "node ", *awaited,
                   " may not have heard of it yet");
    };
  }

  // Answers with the draft's status once it has reached `phase` or a later one.
  Status AwaitPhase(DraftRef ref, DraftPhase phase, const Reply& reply) {
    return Await(
        [this, ref = std::move(ref), phase](bool overdue) -> std::optional<Result<Bytes>> {
          const Result<DraftStatus> status = publication_->Describe(ref);
          if (!status.ok()) return status.status();
          if (status->phase < phase && !overdue) return std::nullopt;
          if (status->phase == DraftPhase::kPublished) publication_->OnConfirmed(status->number);
          return Encode(*status);
        },
        reply);
  }

  void AnswerCalls() {
    std::erase_if(calls_, [&](const Call& call) {
      if (call.stage < Call::kSaved) {
        const bool gives_up = !proof_.held() && term_.now() >= call.until;
        if (gives_up) call.Abandon(WhyNotReady());
        return gives_up;
      }
      if (!SurelyLeads()) {
        if (term_.now() >= call.until) call.Abandon(kLeaseInDoubt);
        return term_.now() >= call.until;
      }
      const std::optional<Result<Bytes>> answer = call.answer(term_.now() >= call.until);
      if (answer) call.reply(*answer);
      return answer.has_value();
    });
  }

  void OnInForce() {
    publication_->OnSaved();
    round_began_ = term_.now();
    round_ = std::min(kLongestCatalogRound,
                      kCatalogTurn * (term_.fleet.IsBeingRead() ? std::ssize(term_.fleet.nodes()) : 0));
    const std::shared_ptr<const Catalog> before = std::exchange(last_saved_, term_.saved);
    const bool retired = before && before->drafts.empty() && last_saved_->drafts.empty() &&
                         last_saved_->versions.size() < before->versions.size() &&
                         last_saved_->removals == before->removals;
    before_retirement_ = retired ? std::optional(before->stamp) : std::nullopt;
    for (Call& call : calls_) {
      if (call.stage == Call::kSaving) call.stage = Call::kSaved;
    }
    std::erase_if(models_made_at_, [&](const auto& made) { return !last_saved_->HasModel(made.first); });
    for (const auto& [name, model] : last_saved_->models) {
      if (before && before->stamp.ballot() == term_.ballot && last_saved_->HasModel(name) &&
          !before->HasModel(name))
        models_made_at_[name] = term_.now();
    }
  }

  // Forgets everything that was decided under the old ballot.
  void OnStartedOver() {
    publication_.emplace(term_);
    upkeep_at_ = term_.now();
    std::erase_if(calls_, [](const Call& call) {
      if (call.stage != Call::kReadOnly) call.Abandon(DescribeAwaited({}));
      return call.stage != Call::kReadOnly;
    });
  }

  void Upkeep() {
    if (term_.now() - upkeep_at_ > kLongestUpkeepGap) retention_ = {};
    upkeep_at_ = term_.now() + kUpkeepInterval;
    GuardDeltasAfterLostVersions(term_, proof_.outsiders());
    CollectChecksums(term_);
    MaintainMembers(term_);
    MaintainHolders(term_);
    retention_.Tick(term_);
    ForgetUnmadeModels(term_.catalog);
    if (std::vector<std::string> clashes = term_.fleet.NameClashes(); clashes != logged_clashes_) {
      for (const std::string& clash : clashes) term_.Log(clash);
      logged_clashes_ = std::move(clashes);
    }
    upkeep_unsaved_ = true;
  }

  void SaveEdits() {
    const bool calls_unsaved = std::ranges::find(calls_, Call::kUnsaved, &Call::stage) != calls_.end();
    const bool may_differ = upkeep_unsaved_ || calls_unsaved || !term_.saved->drafts.empty();
    if (proof_.saving() || !may_differ) return;
    if (std::exchange(upkeep_unsaved_, false)) MaintainWitnesses(term_);
    RaiseLevel(term_);
    if (!proof_.Save()) return;
    for (Call& call : calls_) {
      if (call.stage == Call::kUnsaved) call.stage = proof_.saving() ? Call::kSaving : Call::kSaved;
    }
  }

  Term term_;
  ModelScope scope_;  // of the call that is being handled
  std::optional<Publication> publication_{term_};
  Proof proof_;
  CatalogFeed feed_;
  Time lease_end_ = kNever;
  std::map<std::string, Time> models_made_at_;            // those that this leader made
  std::map<Uid, std::shared_ptr<RemovalWait>> removals_;  // by attempt
  Retention retention_;
  bool busy_ = true;
  Time upkeep_at_;
  bool upkeep_unsaved_ = false;
  std::vector<std::string> logged_clashes_;

  std::map<std::string, HeldHeartbeat> heartbeats_;
  Time round_began_;  // of turns to take the catalog in force
  Duration round_{};
  std::shared_ptr<const Catalog> last_saved_;
  std::optional<CatalogStamp> before_retirement_;  // if the last save retired a version, with no draft open
  std::vector<Call> calls_;
};

Leader::Leader(ControlOptions options, const EtcdRecord& found, uint64_t seed, Time now)
    : impl_(std::make_unique<Impl>(std::move(options), found, seed, now)) {}
Leader::~Leader() = default;

void Leader::Handle(uint16_t type, ByteSpan payload, Time now, const Reply& reply, std::string caller,
                    const ModelScope& scope) {
  impl_->term().caller = std::move(caller);
  impl_->Handle(type, payload, now, reply, scope);
  impl_->term().caller.clear();
}
void Leader::Tick(Time now, int64_t unix_s) { impl_->Tick(now, unix_s); }
bool Leader::busy() const { return impl_->busy(); }
std::optional<EtcdRecord> Leader::TakeWrite() { return impl_->TakeWrite(); }
Uid Leader::founding() const { return impl_->founding(); }
LeaderNotice Leader::NoticeFrom(const std::string& address) const { return impl_->NoticeFrom(address); }
void Leader::OnSaved(Time now) { impl_->OnSaved(now); }
Result<ClusterStatus> Leader::GetStatus() const { return impl_->GetStatus(); }

std::vector<NodeInfo> Leader::LaggingRouters() const { return impl_->LaggingRouters(); }
void Leader::OnRouterState(const std::string& router, std::optional<RouterState> state) {
  impl_->OnRouterState(router, state);
}

void Leader::SetLeaseEnd(Time end) { impl_->SetLeaseEnd(end); }
void Leader::OnRefused(std::vector<ForeignNode> servers) { impl_->OnRefused(std::move(servers)); }

void Leader::OnControllers(std::vector<ControllerNote> notes) {
  impl_->term().controllers = std::move(notes);
}
std::optional<int64_t> Leader::NodesUnixSeconds() const { return sheaf::NodesUnixSeconds(impl_->term()); }
std::optional<std::string> Leader::WhyMakeWay() const {
  return sheaf::WhyMakeWay(impl_->term(), impl_->has_proof());
}

std::vector<NodeInfo> Leader::LiveRouters() const {
  std::vector<NodeInfo> routers;
  for (const auto& [name, router] : impl_->fleet().routers()) {
    if (impl_->fleet().IsRouterUp(name)) routers.push_back(router.last.router);
  }
  return routers;
}
void Leader::OnTraffic(const std::string& router, Result<AllTraffic> traffic) {
  impl_->term().reach.OnRouterCalled(router, traffic.ok());
  if (traffic.ok()) impl_->fleet().OnTraffic(router, *std::move(traffic));
}

std::vector<AddressCheck> Leader::TakeAddressChecks() { return impl_->term().reach.TakeDue(impl_->fleet()); }
void Leader::OnAddressChecked(const AddressCheck& check, const Result<ProcessToken>& answer) {
  impl_->term().reach.OnChecked(check, answer, impl_->fleet());
}

}  // namespace sheaf
