#include "control/leader.h"

#include <algorithm>
#include <map>
#include <utility>

#include "control/catalog_pacer.h"
#include "control/health.h"
#include "control/membership.h"
#include "control/publication.h"
#include "control/reconcile.h"
#include "control/retention.h"

namespace sheaf {
namespace {

// Every saved change goes to every node, so changes that no caller waits for are gathered for this long.
constexpr Duration kUpkeepInterval = 200ms;

Status NotReady() {
  return Error(Code::kUnavailable, "the leading controller is waiting to hear from the shard nodes");
}

Catalog NewCatalog(const ControlOptions& options) {
  Catalog catalog;
  catalog.shard_count = options.shards;
  catalog.replica_count = options.replicas;
  return catalog;
}

// The catalog less what no node needs to hear of at once: which parts the publishers have finished, and how
// long a draft has been hopeless.
Bytes EncodeNews(Catalog catalog) {
  for (DraftRecord& draft : catalog.drafts) {
    if (draft.kind == DraftKind::kPublish && draft.state == DraftState::kWriting) draft.parts.clear();
    draft.hopeless_for = {};
  }
  return Encode(catalog);
}

bool SameBytes(const Bytes& a, const Bytes& b) { return AsText(a) == AsText(b); }

}  // namespace

class Leader::Impl {
 public:
  Impl(ControlOptions options, std::optional<Catalog> found, uint64_t seed, Time now)
      : term_{std::move(options), Random(seed), Fleet(Mix(seed), now), {}, nullptr}, upkeep_at_(now) {
    term_.catalog = found ? *std::move(found) : NewCatalog(term_.options);
  }

  ~Impl() {
    const Status deposed(Code::kNotLeader, "this controller has stopped leading");
    for (const auto& [name, held] : heartbeats_) held.reply(deposed);
    for (const Call& call : calls_) call.reply(deposed);
  }

  void Handle(uint16_t type, ByteSpan payload, Time now, const Reply& reply) {
    term_.fleet.Advance(now);
    if (const Status status = Dispatch(type, payload, reply); !status.ok()) reply(status);
  }

  void Tick(Time now, int64_t unix_s) {
    term_.fleet.Advance(now);
    term_.unix_s = unix_s;
    busy_ = false;
    Reconcile();
    if (reconciled_) {
      if (now >= upkeep_at_) Upkeep();
      if (!AwaitsCatalog(term_, true)) publication_->Tick();
      if (!term_.catalog.drafts.empty()) MaintainHolders(term_);
      PrepareWrite();
    }
    AnswerHeartbeats();
    AnswerCalls();
  }

  bool busy() const { return busy_; }

  std::shared_ptr<const Catalog> TakeWrite() {
    return std::exchange(write_taken_, true) ? nullptr : writing_;
  }

  void OnSaved(Time now) {
    term_.fleet.Advance(now);
    std::shared_ptr<const Catalog> written = std::exchange(writing_, nullptr);
    busy_ = true;
    if (!reconciled_ || written->stamp.term != term_.catalog.stamp.term) return;  // Overtaken by an adoption.
    term_.saved = std::move(written);
    saved_bytes_ = written_bytes_;
    publication_->OnSaved();
    for (Call& call : calls_) {
      if (call.stage == Call::kSaving) call.stage = Call::kSaved;
    }
    AnswerHeartbeats();
  }

  Result<ClusterStatus> GetStatus() const {
    if (!HasPicture()) return NotReady();
    return DescribeCluster(term_, *publication_);
  }

  std::vector<NodeInfo> LaggingRouters() const {
    return term_.saved ? publication_->LaggingRouters() : std::vector<NodeInfo>();
  }

  void OnRouterState(const std::string& router, std::optional<uint64_t> version) {
    term_.fleet.OnRouterState(router, version);
    busy_ = true;
  }

  Fleet& fleet() { return term_.fleet; }

 private:
  struct HeldHeartbeat {
    Reply reply;
    Time until;
  };
  // A request that has been applied to the catalog and waits for its answer.
  struct Call {
    enum Stage : uint8_t { kUnsaved, kSaving, kSaved };
    // Gives nothing to keep waiting, unless the call is overdue.
    using Answer = std::function<std::optional<Result<Bytes>>(bool overdue)>;

    Reply reply;
    Answer answer;
    Time until;
    Stage stage = kUnsaved;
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
    if (AwaitsCatalog(term_, reconciled_)) return false;
    if (!term_.fleet.InElectionGrace()) return true;
    if (!term_.saved) return false;
    const auto is_up = [&](const std::string& name) { return term_.fleet.IsUp(name); };
    return !term_.saved->stamp.cluster.empty() ||
           std::ranges::all_of(term_.saved->replicas,
                               [&](const auto& names) { return std::ranges::all_of(names, is_up); });
  }

  // The handlers return ok if they have answered or will answer.
  Status Dispatch(uint16_t type, ByteSpan payload, const Reply& reply) {
    if (type == kHeartbeat) return With(payload, &Impl::OnHeartbeat, reply);
    if (type == kRouterHeartbeat) return With(payload, &Impl::OnRouterHeartbeat, reply);
    // Callers take kNotLeader to mean "nothing happened: ask again".
    if (!HasPicture() || (!term_.saved && type != kGetStatus))
      return {Code::kNotLeader, NotReady().message()};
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
      case kKeepVersions:
        return With(payload, &Impl::OnKeepVersions, reply);
      default:
        return Error(Code::kInvalidArgument, "a controller takes no message of type ", type);
    }
  }

  Status OnHeartbeat(Heartbeat heartbeat, const Reply& reply) {
    const std::string name = heartbeat.node.info.name;
    const Uid& cluster = term_.catalog.stamp.cluster;
    if (AreRivals(heartbeat.known, term_.catalog.stamp)) {
      return Error(Code::kConflict, name, " has the data of cluster ", heartbeat.known.cluster,
                   ", and this is ", cluster);
    }
    if (heartbeat.serving) pacer_.OnServing(heartbeat.node.info, term_.now());
    std::optional<Catalog> offered = std::exchange(heartbeat.catalog, std::nullopt);
    if (offered) SHEAF_TRY(offered->Validate());
    SHEAF_ASSIGN(const bool believed, term_.fleet.OnHeartbeat(std::move(heartbeat)));
    const Fleet::Node& node = term_.fleet.nodes().at(name);
    const HeartbeatReply nothing_new{node.session, false, {}};
    if (believed || !node.report) {
      if (const auto earlier = heartbeats_.extract(name)) earlier.mapped().reply(Encode(nothing_new));
    }
    if (!believed) {
      reply(Encode(nothing_new));
      return {};
    }
    if (offered && IsAhead(offered->stamp, term_.catalog.stamp, reconciled_)) StartOver(*std::move(offered));
    const HeldHeartbeat held{reply, term_.now() + kHeartbeatHold};
    if (!TryAnswer(name, held)) heartbeats_.emplace(name, held);
    busy_ = busy_ || !reconciled_ || !calls_.empty() || !term_.catalog.drafts.empty();
    return {};
  }

  bool TryAnswer(const std::string& name, const HeldHeartbeat& held) {
    const Fleet::Node& node = term_.fleet.nodes().at(name);
    HeartbeatReply answer{node.session, false, {}};
    if (node.report) {
      const CatalogStamp& known = node.report->known;
      answer.send_catalog = IsAhead(known, term_.catalog.stamp, reconciled_);
      if (term_.saved && Supersedes(term_.saved->stamp, known)) {
        const bool admitted = pacer_.Admit(node.report->node.info, term_.now());
        if (admitted) answer.catalog = saved_bytes_;
        busy_ = busy_ || !admitted;
      }
    }
    if (!answer.send_catalog && answer.catalog.empty() && term_.now() < held.until) return false;
    term_.fleet.OnAnswered(name);
    held.reply(Encode(answer));
    return true;
  }

  void AnswerHeartbeats() {
    std::erase_if(heartbeats_, [&](const auto& held) { return TryAnswer(held.first, held.second); });
  }

  Status OnRouterHeartbeat(RouterHeartbeat heartbeat, const Reply& reply) {
    if (heartbeat.router.name.empty()) return Error(Code::kInvalidArgument, "a router needs a name");
    term_.fleet.OnRouterHeartbeat(std::move(heartbeat));
    reply(Encode(Empty()));
    return {};
  }

  Status OnBeginDraft(BeginDraft request, const Reply& reply) {
    if (request.kind == DraftKind::kRebalance && !request.dry_run) {
      return Error(Code::kPermissionDenied, "a rebalance needs the admin right");
    }
    return OnBegin(std::move(request), reply);
  }

  Status OnBegin(BeginDraft request, const Reply& reply) {
    if (term_.catalog.stamp.cluster.empty()) Upkeep();
    const Result<std::optional<DraftStatus>> begun = publication_->Begin(request);
    if (!begun.ok()) return AnswerOnceSaved(begun.status(), reply);
    if (*begun) return AnswerOnceSaved(Encode(**begun), reply);
    return AwaitPhase({{}, request.key}, DraftPhase::kOpen, reply);
  }

  Status OnGetDraft(DraftRef ref, const Reply& reply) {
    publication_->Touch(ref);
    return AwaitPhase(std::move(ref), DraftPhase::kWaiting, reply);
  }

  Status OnFinishPart(FinishPart request, const Reply& reply) {
    SHEAF_TRY(publication_->Finish(request));
    return AwaitPhase(std::move(request.draft), DraftPhase::kWaiting, reply);
  }

  Status OnCommit(CommitDraft request, const Reply& reply) {
    SHEAF_TRY(publication_->Commit(request));
    const DraftPhase phase = request.wait_for_routers ? DraftPhase::kPublished : DraftPhase::kWarming;
    return AwaitPhase(std::move(request.draft), phase, reply);
  }

  Status OnCancel(DraftRef ref, const Reply& reply) {
    publication_->Cancel(ref);
    return AwaitPhase(std::move(ref), DraftPhase::kWarming, reply);
  }

  Status OnGetStatus(Empty, const Reply& reply) {
    return AfterRollCall([this] { return Encode(DescribeCluster(term_, *publication_)); }, reply);
  }

  Status OnCheckStop(CheckStop request, const Reply& reply) {
    return AfterRollCall(
        [this, request = std::move(request)]() -> Result<Bytes> {
          SHEAF_ASSIGN(const StopVerdict verdict, JudgeStop(term_, request));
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
    calls_.push_back({reply, std::move(when_complete), asked + kSilenceGrace, Call::kSaved});
    busy_ = true;
    return {};
  }

  Status OnChangeNode(ChangeNode request, const Reply& reply) {
    SHEAF_TRY(ApplyNodeChange(term_, request));
    MaintainHolders(term_);
    return AnswerOnceSaved(Encode(Empty()), reply);
  }

  Status OnKeepVersions(KeepVersions request, const Reply& reply) {
    SHEAF_ASSIGN(const KeepVersions kept, ChangeKeepVersions(term_, request));
    return AnswerOnceSaved(Encode(kept), reply);
  }

  Status Await(Call::Answer answer, const Reply& reply) {
    calls_.push_back({reply, std::move(answer), term_.now() + kControlHold});
    busy_ = true;
    return {};
  }

  Status AnswerOnceSaved(Result<Bytes> answer, const Reply& reply) {
    return Await([answer = std::move(answer)](bool) { return answer; }, reply);
  }

  // Answers with the draft's status once it has reached `phase` or a later one.
  Status AwaitPhase(DraftRef ref, DraftPhase phase, const Reply& reply) {
    return Await(
        [this, ref = std::move(ref), phase](bool overdue) -> std::optional<Result<Bytes>> {
          const Result<DraftStatus> status = publication_->Describe(ref);
          if (!status.ok()) return status.status();
          if (status->phase < phase && !overdue) return std::nullopt;
          return Encode(*status);
        },
        reply);
  }

  void AnswerCalls() {
    std::erase_if(calls_, [&](const Call& call) {
      if (call.stage != Call::kSaved) return false;
      const std::optional<Result<Bytes>> answer = call.answer(term_.now() >= call.until);
      if (answer) call.reply(*answer);
      return answer.has_value();
    });
  }

  // Forgets everything that was decided on the old catalog.
  void StartOver(Catalog catalog) {
    Adopt(term_, std::move(catalog));
    reconciled_ = false;
    term_.saved = nullptr;
    publication_.emplace(term_);
    for (const Call& call : std::exchange(calls_, {}))
      call.reply(Status(Code::kNotLeader, NotReady().message()));
  }

  void Reconcile() {
    if (reconciled_) {
      if (NeedsNewEpoch(term_)) StartEpoch(term_);
      return;
    }
    if (AwaitsCatalog(term_, false) || !(HeardEnough(term_) || GiveUpOnUnheard(term_))) return;
    term_.catalog.stamp.term = term_.random.Next();
    StartEpoch(term_);
    reconciled_ = true;
    upkeep_at_ = term_.now();
  }

  void Upkeep() {
    upkeep_at_ = term_.now() + kUpkeepInterval;
    MaintainMembers(term_);
    MaintainHolders(term_);
    retention_.Tick(term_);
    if (std::vector<std::string> clashes = term_.fleet.NameClashes(); clashes != logged_clashes_) {
      for (const std::string& clash : clashes) term_.Log(clash);
      logged_clashes_ = std::move(clashes);
    }
    upkeep_unsaved_ = true;
  }

  void PrepareWrite() {
    const bool calls_unsaved = std::ranges::find(calls_, Call::kUnsaved, &Call::stage) != calls_.end();
    const bool may_differ = !term_.saved || upkeep_unsaved_ || calls_unsaved || !term_.saved->drafts.empty();
    if (writing_ || !may_differ) return;
    upkeep_unsaved_ = false;
    const bool differs = !term_.saved || !SameBytes(Encode(term_.catalog), saved_bytes_);
    for (Call& call : calls_) {
      if (call.stage == Call::kUnsaved) call.stage = differs ? Call::kSaving : Call::kSaved;
    }
    if (!differs) return;
    if (!term_.saved || !SameBytes(EncodeNews(term_.catalog), EncodeNews(*term_.saved))) {
      ++term_.catalog.stamp.revision.sequence;
    }
    SHEAF_CHECK(term_.catalog.Validate().ok());
    writing_ = std::make_shared<const Catalog>(term_.catalog);
    written_bytes_ = Encode(*writing_);
    write_taken_ = false;
  }

  Term term_;
  std::optional<Publication> publication_{term_};
  Retention retention_;
  bool reconciled_ = false;
  bool busy_ = true;
  Time upkeep_at_;
  bool upkeep_unsaved_ = false;
  std::vector<std::string> logged_clashes_;

  std::shared_ptr<const Catalog> writing_;
  bool write_taken_ = true;
  Bytes written_bytes_;  // of `writing_`
  Bytes saved_bytes_;    // of `term_.saved`

  std::map<std::string, HeldHeartbeat> heartbeats_;
  CatalogPacer pacer_;
  std::vector<Call> calls_;
};

Leader::Leader(ControlOptions options, std::optional<Catalog> found, uint64_t seed, Time now)
    : impl_(std::make_unique<Impl>(std::move(options), std::move(found), seed, now)) {}
Leader::~Leader() = default;

void Leader::Handle(uint16_t type, ByteSpan payload, Time now, const Reply& reply) {
  impl_->Handle(type, payload, now, reply);
}
void Leader::Tick(Time now, int64_t unix_s) { impl_->Tick(now, unix_s); }
bool Leader::busy() const { return impl_->busy(); }
std::shared_ptr<const Catalog> Leader::TakeWrite() { return impl_->TakeWrite(); }
void Leader::OnSaved(Time now) { impl_->OnSaved(now); }
Result<ClusterStatus> Leader::GetStatus() const { return impl_->GetStatus(); }

std::vector<NodeInfo> Leader::LaggingRouters() const { return impl_->LaggingRouters(); }
void Leader::OnRouterState(const std::string& router, std::optional<uint64_t> version) {
  impl_->OnRouterState(router, version);
}

std::vector<NodeInfo> Leader::LiveRouters() const {
  std::vector<NodeInfo> routers;
  for (const auto& [name, router] : impl_->fleet().routers()) {
    if (impl_->fleet().IsRouterUp(name)) routers.push_back(router.last.router);
  }
  return routers;
}
void Leader::OnTraffic(const std::string& router, Traffic traffic) {
  impl_->fleet().OnTraffic(router, std::move(traffic));
}

}  // namespace sheaf
