#include "control/leader.h"

#include <algorithm>
#include <utility>

#include "control/command_calls.h"
#include "control/draft_calls.h"
#include "control/fitness.h"
#include "control/health.h"
#include "control/heartbeats.h"
#include "control/history.h"
#include "control/input_rules.h"
#include "control/levels.h"
#include "control/membership.h"
#include "control/mirror_calls.h"
#include "control/models.h"
#include "control/numbering.h"
#include "control/retention.h"
#include "control/witnesses.h"
#include "protocol/erasure_messages.h"
#include "protocol/restored_catalog.h"

namespace sheaf {
namespace {

// Every saved change goes to every node, so changes that no caller waits for are gathered for this long.
constexpr Duration kUpkeepInterval = 200ms;
// After a longer one, nodes may not have heard of the last save, so each grace period starts again.
constexpr Duration kLongestUpkeepGap = 2s;

}  // namespace

class Leader::Impl {
 public:
  Impl(ControlOptions options, const EtcdRecord& found, uint64_t seed, Time now)
      : state_(std::move(options), found, seed, now, {[this] { OnInForce(); }, [this] { OnStartedOver(); }}),
        upkeep_at_(now) {}

  ~Impl() {
    const std::string deposed = "this controller has stopped leading";
    heartbeats_.AbandonAll(deposed);
    calls_.AbandonAll(deposed);
  }

  void Handle(uint16_t type, ByteSpan payload, Time now, const Reply& reply, const ModelScope& scope) {
    term_.fleet.Advance(now);
    state_.scope = scope;
    if (const Status status = Dispatch(type, payload, reply); !status.ok()) reply(status);
  }

  void Tick(Time now, int64_t unix_s) {
    term_.fleet.Advance(now);
    term_.unix_s = unix_s;
    state_.busy = false;
    proof_.Tick();
    if (state_.MayEdit()) {
      if (now >= upkeep_at_) Upkeep();
      state_.publication->Tick();
      if (!term_.catalog.drafts.empty()) MaintainHolders(term_);
      SaveEdits();
    }
    heartbeats_.AnswerDue();
    calls_.AnswerDue();
    proof_.ReachLeastEpoch();
  }

  bool busy() const { return state_.busy; }

  std::optional<EtcdRecord> TakeWrite() { return proof_.TakeWrite(); }

  void OnSaved(Time now) {
    term_.fleet.Advance(now);
    state_.busy = true;
    proof_.OnWritten();
    // A proposal is usually published in the next tick, and nodes need only hear of that.
    const std::vector<DraftRecord>& drafts = term_.catalog.drafts;
    if (std::ranges::find(drafts, DraftState::kProposed, &DraftRecord::state) == drafts.end())
      heartbeats_.AnswerDue();
  }

  Uid founding() const { return proof_.SettledFounding(); }

  LeaderNotice NoticeFrom(const std::string& address) const {
    return {address, term_.in_force ? LocateWitnesses(*term_.in_force) : DiskAddresses()};
  }

  Result<ClusterStatus> GetStatus() const {
    if (!state_.HasPicture()) return Error(Code::kUnavailable, state_.WhyNotReady());
    return DescribeCluster(term_, *state_.publication, proof_.Describe());
  }

  std::vector<NodeInfo> LaggingRouters() const {
    return term_.saved ? state_.publication->LaggingRouters() : std::vector<NodeInfo>();
  }

  void OnRouterState(const std::string& router, std::optional<RouterState> state) {
    term_.fleet.OnRouterState(router, state);
    state_.busy = true;
  }

  void SetLeaseEnd(Time end) { state_.lease_end = end; }
  void OnRefused(std::vector<ForeignNode> servers) { proof_.outsiders().SetRefused(std::move(servers)); }

  Fleet& fleet() { return term_.fleet; }
  Term& term() { return term_; }
  const Proof& proof() const { return proof_; }
  bool Vouches() const { return state_.SurelyLeads() && proof_.SpeaksForWitnesses(); }
  bool HasTakenOver() const { return term_.saved || state_.IsStalled(); }

 private:
  template <class Part, class Message>
  static Status With(ByteSpan payload, Part& part, Status (Part::*handler)(Message, const Reply&),
                     const Reply& reply) {
    Result<Message> message = Decode<Message>(payload);
    if (!message.ok()) return Error(Code::kInvalidArgument, message.status().message());
    return (part.*handler)(*std::move(message), reply);
  }

  // Without proof or a cluster the leader can tell nobody how a draft stands, so it has them ask again.
  Status Refuse(uint16_t type, ByteSpan payload, const Reply& reply) {
    if (type == kGetDraft) drafts_.OnRefusedGet(payload);
    if ((type == kBeginDraft || type == kBeginRebalance) && state_.IsStalled()) {
      reply(Encode(DraftStatus{
          .phase = DraftPhase::kWaiting, .detail = state_.WhyNotReady(), .ticket = term_.NewTicket()}));
      return {};
    }
    if (type == kChangeVersion || type == kDropModel || type == kChangeNode || type == kKeepVersions ||
        type == kRecover || type == kLimitCaller || type == kReserveStop)
      return commands_.Refusal();
    return {Code::kNotLeader, state_.WhyNotReady()};
  }

  // The handlers return ok if they have answered or will answer.
  Status Dispatch(uint16_t type, ByteSpan payload, const Reply& reply) {
    if (state_.MayBeOutwaited()) return {Code::kNotLeader, kLeaseInDoubt};
    if (type == kHeartbeat) return With(payload, heartbeats_, &Heartbeats::OnHeartbeat, reply);
    if (type == kRouterHeartbeat) return With(payload, heartbeats_, &Heartbeats::OnRouterHeartbeat, reply);
    if (type == kGetView) return With(payload, *this, &Impl::OnGetView, reply);
    // Callers take kNotLeader to mean "nothing happened: ask again".
    if (!state_.SurelyLeads()) return {Code::kNotLeader, kLeaseInDoubt};
    const bool needs_proof =
        type != kGetStatus && type != kCheckStop && type != kRecover && type != kGetHistory && type != kInit;
    if (!state_.HasPicture() || (needs_proof && (!state_.MayEdit() || state_.AwaitsInit())))
      return Refuse(type, payload, reply);
    if (type >= kBeginDraft && type <= kBeginRebalance && term_.key_pages.IsLoading(term_))
      return {Code::kNotLeader, "the leader is reading the retry keys from the witnesses"};
    if (type == kBeginDraft || type == kBeginRebalance)
      SHEAF_TRY(CheckSenderReadsModel(term_.catalog, payload, state_.scope));
    switch (type) {
      case kBeginDraft:
        return With(payload, drafts_, &DraftCalls::OnBeginDraft, reply);
      case kBeginRebalance:
        return With(payload, drafts_, &DraftCalls::OnBeginAsAdmin, reply);
      case kGetDraft:
        return With(payload, drafts_, &DraftCalls::OnGetDraft, reply);
      case kFinishPart:
        return With(payload, drafts_, &DraftCalls::OnFinishPart, reply);
      case kCommitDraft:
        return With(payload, drafts_, &DraftCalls::OnCommit, reply);
      case kCancelDraft:
        return With(payload, drafts_, &DraftCalls::OnCancel, reply);
      case kGetStatus:
        return With(payload, *this, &Impl::OnGetStatus, reply);
      case kCheckStop:
        return With(payload, *this, &Impl::OnCheckStop, reply);
      case kChangeNode:
        return With(payload, commands_, &CommandCalls::OnChangeNode, reply);
      case kChangeVersion:
        return With(payload, commands_, &CommandCalls::OnChangeVersion, reply);
      case kDropModel:
        return With(payload, commands_, &CommandCalls::OnDropModel, reply);
      case kKeepVersions:
        return With(payload, commands_, &CommandCalls::OnKeepVersions, reply);
      case kLimitCaller:
        return With(payload, commands_, &CommandCalls::OnLimitCaller, reply);
      case kReserveStop:
        return With(payload, commands_, &CommandCalls::OnReserveStop, reply);
      case kNoteReading:
        return With(payload, *this, &Impl::OnNoteReading, reply);
      case kWatchModel:
        return With(payload, mirrors_, &MirrorCalls::OnWatch, reply);
      case kClaimParts:
        return With(payload, mirrors_, &MirrorCalls::OnClaim, reply);
      case kGetErasures:
        return With(payload, *this, &Impl::OnGetErasures, reply);
      case kGetHistory:
        reply(Encode(term_.in_force ? ListEvents(*term_.in_force, state_.scope) : EventList()));
        return {};
      case kInit:
        return With(payload, commands_, &CommandCalls::OnInit, reply);
      case kRecover:
        return With(payload, commands_, &CommandCalls::OnRecover, reply);
      default:
        return Error(Code::kInvalidArgument, "a controller takes no message of type ", type);
    }
  }

  Status OnGetErasures(GetErasures request, const Reply& reply) {
    SHEAF_TRY(state_.scope.Check(request.model));
    if (!term_.saved) return {Code::kNotLeader, state_.WhyNotReady()};
    const ErasureBook& book = term_.erasures;
    const Result<ErasuresReply> answer =
        AnswerFor(term_.saved->Model(request.model).erased, book.pages(), request.page);
    if (answer.ok()) {
      reply(Encode(*answer));
      return {};
    }
    if (book.IsAnyLost(term_, {request.page.value_or(0)}))
      return {Code::kCorrupt, "no live node has the whole list of erased IDs"};
    return {Code::kNotLeader, "the leader is reading the list of erased IDs from the nodes"};
  }

  // For readers whose seeds have all been replaced.
  Status OnGetView(GetViewRequest request, const Reply& reply) {
    SHEAF_TRY(request.CheckScope(state_.scope));
    if (!term_.in_force || !proof_.Vouches()) return {Code::kNotLeader, DescribeAwaited({})};
    if (const Uid founding = proof_.AwaitedFounding(); !founding.empty())
      return {Code::kNotLeader, DescribeUnfounded(founding)};
    View view = MakeView(*term_.in_force, request);
    GetViewReply answer{.is_outranked = request.IsNewerThan(view.revision, view.mark())};
    if (request.IsOlderThan(view)) answer.view = std::move(view);
    reply(Encode(answer));
    return {};
  }

  Status OnNoteReading(NoteReading request, const Reply& reply) {
    SHEAF_TRY(term_.readings.Note(term_, request, state_.scope));
    return calls_.AnswerOnceSaved(Encode(Empty()), reply);
  }

  Status OnGetStatus(Empty, const Reply& reply) {
    return AfterRollCall(
        [this, scope = state_.scope] {
          ClusterStatus status = DescribeCluster(term_, *state_.publication, proof_.Describe(), scope);
          status.command_count = term_.in_force ? term_.in_force->command_count : 0;
          return Encode(status);
        },
        reply);
  }

  Status OnCheckStop(CheckStop request, const Reply& reply) {
    return AfterRollCall(
        [this, request = std::move(request), scope = state_.scope]() -> Result<Bytes> {
          SHEAF_ASSIGN(const StopVerdict verdict,
                       JudgeStop(term_, request, scope, term_.reservations.HoldersByNode(term_)));
          return Encode(verdict);
        },
        reply);
  }

  // A held heartbeat may be a dead process's. Answers once every node has reported anew or fallen silent.
  Status AfterRollCall(std::function<Result<Bytes>()> answer, const Reply& reply) {
    const Time asked = term_.now();
    heartbeats_.AnswerAll();
    const auto is_awaited = [this, asked](const auto& node) {
      return term_.fleet.IsExpected(node.first) && node.second.reported <= asked;
    };
    CallAnswer when_complete = [this, is_awaited, answer = std::move(answer)](bool overdue) {
      const bool complete = overdue || std::ranges::none_of(term_.fleet.nodes(), is_awaited);
      return complete ? std::optional(answer()) : std::nullopt;
    };
    return calls_.AwaitReadOnly(std::move(when_complete), reply, asked + kSilenceGrace);
  }

  void OnInForce() {
    state_.publication->OnSaved();
    heartbeats_.OnSaved();
    calls_.OnSaved();
    commands_.OnSaved();
  }

  // Forgets everything that was decided under the old ballot.
  void OnStartedOver() {
    state_.publication.emplace(term_);
    upkeep_at_ = term_.now();
    calls_.AbandonEdits(DescribeAwaited({}));
  }

  void Upkeep() {
    if (term_.now() - upkeep_at_ > kLongestUpkeepGap) retention_ = {};
    upkeep_at_ = term_.now() + kUpkeepInterval;
    GuardDeltasAfterLostVersions(term_, proof_.outsiders());
    CollectChecksums(term_);
    MaintainMembers(term_);
    MaintainHolders(term_);
    term_.replenisher.Step(term_);
    term_.key_pages.Tend(term_);
    term_.erasures.Tend(term_);
    term_.readings.Expire(term_);
    retention_.Tick(term_);
    term_.reservations.Expire(term_);
    ForgetUnmadeModels(term_.catalog);
    if (std::vector<std::string> clashes = term_.fleet.NameClashes(); clashes != logged_clashes_) {
      for (const std::string& clash : clashes) term_.Log(clash);
      logged_clashes_ = std::move(clashes);
    }
    upkeep_unsaved_ = true;
  }

  void SaveEdits() {
    const bool may_differ = upkeep_unsaved_ || calls_.NeedSave() || !term_.saved->drafts.empty();
    if (proof_.saving() || !may_differ) return;
    if (std::exchange(upkeep_unsaved_, false)) MaintainWitnesses(term_);
    RaiseLevel(term_);
    if (proof_.Save()) calls_.OnSaveBegun();
  }

  LeaderState state_;
  Term& term_ = state_.term;
  Proof& proof_ = state_.proof;
  WaitingCalls calls_{state_};
  Heartbeats heartbeats_{state_, calls_};
  DraftCalls drafts_{state_, calls_};
  MirrorCalls mirrors_{state_, calls_};
  CommandCalls commands_{state_, calls_, [this] { Upkeep(); }};
  Retention retention_;
  Time upkeep_at_;
  bool upkeep_unsaved_ = false;
  std::vector<std::string> logged_clashes_;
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
std::vector<Uid> Leader::ancestors() const {
  const std::shared_ptr<const Catalog>& catalog = impl_->term().in_force;
  return catalog && catalog->stamp.cluster == founding() ? catalog->ancestors : std::vector<Uid>();
}
LeaderNotice Leader::NoticeFrom(const std::string& address) const { return impl_->NoticeFrom(address); }
void Leader::OnSaved(Time now) { impl_->OnSaved(now); }
bool Leader::Vouches() const { return impl_->Vouches(); }
bool Leader::HasTakenOver() const { return impl_->HasTakenOver(); }
Result<ClusterStatus> Leader::GetStatus() const { return impl_->GetStatus(); }

std::vector<NodeInfo> Leader::LaggingRouters() const { return impl_->LaggingRouters(); }
void Leader::OnRouterState(const std::string& router, std::optional<RouterState> state) {
  impl_->OnRouterState(router, state);
}

void Leader::SetLeaseEnd(Time end) { impl_->SetLeaseEnd(end); }
void Leader::OnRefused(std::vector<ForeignNode> servers) { impl_->OnRefused(std::move(servers)); }

void Leader::OnControllers(std::vector<ControllerNote> notes) {
  for (ControllerNote& note : notes) DropForeignStrays(founding(), note);
  impl_->term().controllers = std::move(notes);
}
std::optional<int64_t> Leader::NodesUnixSeconds() const { return sheaf::NodesUnixSeconds(impl_->term()); }
std::optional<std::string> Leader::WhyMakeWay() const {
  return sheaf::WhyMakeWay(impl_->term(), impl_->proof().held(), impl_->proof().SaveIsUndelivered());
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
std::vector<AddressCheck> Leader::TakeChecksForRouters() {
  return impl_->term().reach.TakeDueForRouters(impl_->fleet(), Shown(impl_->term()).routers);
}
void Leader::OnCheckedByRouters(const AddressCheck& check, bool missed) {
  impl_->term().reach.OnCheckedByRouters(check, missed, impl_->fleet());
}

}  // namespace sheaf
