#include "shard/node_agent.h"

#include "base/hash.h"
#include "model/read_messages.h"
#include "protocol/leader_notice.h"
#include "shard/catch_up.h"
#include "shard/copy_keeper.h"
#include "shard/rebalancer.h"
#include "shard/store_values.h"
#include "shard/upkeep.h"

namespace sheaf {
namespace {

constexpr Duration kDeclareInterval = 500ms;
constexpr Duration kReturnInterval = 100ms;
constexpr Duration kLoadRetryPause = 1s;
// For a record that cannot be read, on a disk that otherwise works.
constexpr Duration kUnreadPatience = 10s;

std::vector<CopyKey> CurrentCopies(const Catalog& catalog, std::string_view node) {
  std::vector<CopyKey> keys;
  for (const Duty& duty : ListDuties(catalog, node)) {
    if (duty.draft == nullptr && catalog.IsCurrent(*duty.record)) keys.push_back(duty.key);
  }
  return keys;
}

// All nodes get the same deltas. If they swept at the same share of dead rows, they would all read and write
// their whole disks at once, and hold up a publish and every lookup together (journal/lighter-versions.md).
double DeadShareOf(std::string_view node) { return 0.15 * (1 + Random(Checksum(node)).Fraction()); }

const DraftOutcome* LastDisagreement(const Catalog& catalog) {
  const DraftOutcome* last = nullptr;
  for (const DraftOutcome& outcome : catalog.history) {
    if (outcome.error.code() == Code::kCorrupt) last = &outcome;
  }
  return last;
}

template <class Message>
Result<Message> DecodeRequest(const Bytes& request) {
  Result<Message> message = Decode<Message>(request);
  if (!message.ok()) return Error(Code::kInvalidArgument, message.status().message());
  return message;
}

// Answers a peer on the memory lane.
template <class Request, class Reply>
Status AnswerFromMemory(NodeHost& host, const ShardStore& store, const CopySource& source,
                        Result<Reply> (CopySource::*answer)(const ShardStore&, const Request&) const,
                        const Bytes& encoded, const ReplyTask& reply) {
  SHEAF_ASSIGN(Request request, DecodeRequest<Request>(encoded));
  const auto work = [&store, &source, answer, request = std::move(request)]() -> Result<Bytes> {
    SHEAF_ASSIGN(const Reply message, (source.*answer)(store, request));
    return Encode(message);
  };
  host.Compute(Lane::kMemory, work, reply);
  return {};
}

}  // namespace

// The parts that need the store.
struct NodeAgent::Holdings {
  Holdings(NodeAgent& agent, std::unique_ptr<ShardStore> loaded, const std::vector<CopyKey>& keys)
      : store(std::move(loaded)),
        intake(agent.context_, agent.catalogs_, *store, agent.inlets_, [&agent] { agent.Reconcile(); }),
        census(agent.context_, agent.catalogs_, std::bind_front(&NodeAgent::Confirm, &agent)),
        copies(agent.context_, agent.catalogs_, agent.link_, intake, census, *store, keys,
               [&agent] { agent.Reconcile(); }),
        catch_up(agent.context_, agent.catalogs_, agent.link_, copies, intake),
        rebalancer(agent.context_, agent.catalogs_, agent.link_, copies, agent.read_path_),
        upkeep(agent.context_, agent.env_, *store,
               [&agent](const ScrubProgress& step) { agent.OnScrubbed(step); }) {}

  std::unique_ptr<ShardStore> store;
  DraftIntake intake;
  Census census;
  CopyKeeper copies;
  CatchUp catch_up;
  Rebalancer rebalancer;
  Upkeep upkeep;
  uint64_t store_changes_seen = 0;
  Uid checked_after;           // the last draft whose holders disagreed
  uint32_t memory_checks = 0;  // under way
};

NodeAgent::NodeAgent(NodeHost& host, Env& env, NodeOptions options, uint64_t seed)
    : context_{host, std::move(options), Random(seed)},
      env_(env),
      catalogs_(
          context_, env_, [this] { OnCatalogChanged(); },
          [this](const CatalogStamp& stamp) { return witness_.HasLeftBehind(stamp); }),
      witness_(context_, env_, [this] { link_.Nudge(); }),
      link_(context_, catalogs_, witness_, shelf_, erased_,
            [this](Heartbeat& heartbeat) { Describe(heartbeat); }),
      gossip_(context_, catalogs_, witness_, link_) {}

NodeAgent::~NodeAgent() = default;

Status NodeAgent::Start() {
  started_at_ = probe_works_since_ = context_.host.Now();
  SHEAF_TRY(catalogs_.Load());
  if (catalogs_.unread().ok()) {
    SHEAF_TRY(witness_.Load());
  } else {
    witness_.Postpone(catalogs_.unread());
    witness_postponed_ = true;
  }
  GuardDisk();
  joined_ = catalogs_.known().stamp;
  link_.Start();
  KeepDeclaring();
  // Another cluster's disk is left exactly as it is. The heartbeats only let `status` name the node.
  if (catalogs_.foreign()) {
    context_.host.Warn(Belongs().message());
    return {};
  }
  LoadWhenDue();
  gossip_.Start();
  KeepWatchingDisk();
  AwaitReturn();
  return {};
}

void NodeAgent::Leave(std::function<void()> done) {
  link_.NoteLeft();
  link_.TellLeader(std::move(done));
}

void NodeAgent::OnOtherCluster(const std::string& address, const ClusterId& theirs, const std::string& why) {
  const bool is_heir = theirs.DescendsFrom(catalogs_.known().stamp.cluster);
  link_.OnOtherCluster(address, is_heir, why);
  gossip_.OnOtherCluster(address, is_heir);
  Serve(servable_);
}

// A router that has outlived the cluster still has its view, and would pass discarded rows to new callers.
void NodeAgent::Serve(const ShardStore* store) {
  servable_ = store;
  const bool was_left_out = !link_.refusal().ok() && gossip_.heir_has_taken_over();
  read_path_.Serve(was_left_out ? nullptr : store);
}

// Whether the node's catalog is one that readers may be told of.
Status NodeAgent::Belongs() const {
  if (catalogs_.foreign()) {
    return Error(Code::kUnavailable, context_.name(), " is configured for cluster ",
                 context_.options.cluster_name, ", but has the disk of cluster ",
                 catalogs_.known().cluster().ToString());
  }
  const Status& refusal = link_.refusal();
  // If the seeds side with the node, it is the controllers that are wrong, and reads must not depend on them.
  if (refusal.code() == kOtherHistory || (!refusal.ok() && !gossip_.seed_agrees()))
    return {Code::kUnavailable, refusal.message()};
  if (catalogs_.diverged())
    return Error(Code::kUnavailable, context_.name(), " is of a history that the cluster has left");
  return {};
}

Status NodeAgent::MayShowView() const {
  SHEAF_TRY(Belongs());
  if (catalogs_.shown().stamp.cluster.empty() && !link_.awaited_founding().empty())
    return Error(Code::kUnavailable, context_.name(), " awaits the end of a restore");
  if (!catalogs_.empty() && gossip_.has_compared()) return {};
  return Error(Code::kUnavailable, context_.name(), " has not yet learned what is current");
}

std::optional<Bytes> NodeAgent::TryView(const Bytes& request) const {
  const auto view = view_.Read([](const std::shared_ptr<const ShownView>& shown) { return shown; });
  const Result<GetViewRequest> message = Decode<GetViewRequest>(request);
  if (view == nullptr || !message.ok()) return std::nullopt;
  const Result<Bytes> reply = view->Answer(*message, catalogs_.cut_overs().Tell(context_.host.Now()));
  return reply.ok() ? std::optional(*reply) : std::nullopt;
}

void NodeAgent::Declare() {
  Serve(servable_);
  read_path_.models().Learn(catalogs_.known(), holdings_ != nullptr ? holdings_->copies.uncatalogued()
                                                                    : std::span<const Manifest>());
  // Before the news of a version, which sends readers for its view.
  if (auto view = MayShowView().ok() ? catalogs_.view() : nullptr; view != view_.current()) {
    view_.Publish(std::move(view));
  }
  const CatalogStamp& shown = catalogs_.shown().stamp;
  const bool belongs = Belongs().ok();
  const uint64_t known = catalogs_.known().stamp.published;
  const uint64_t overdue = std::min(link_.overdue(), known);
  // A publish may have returned without this node, until a leader's first word with proof.
  const bool is_leased = context_.host.LeaseNow() + kDeclareInterval < link_.lease_end();
  if (!std::exchange(was_leased_, is_leased) || !is_leased || known < known_without_leader_)
    known_without_leader_ = known;
  // No leader would wait for the end of a grace that it cannot hear of.
  belongs ? Tell(catalogs_.current(), std::max(overdue, std::min(known_without_leader_, catalogs_.current())))
          : Tell(0, 0);
  // Its disk may keep it from telling readers of that publish.
  const bool withholds = std::max(shown.published, overdue) < known_without_leader_;
  const Health health = !belongs || withholds ? Health::kCutOff
                        : HoldsCurrent()      ? Health::kServing
                                              : Health::kBehind;
  // Peers vouch for what the node knows. Only a leader waits until it requires that too.
  const bool requires_all = read_path_.news().required() >= known;
  context_.host.Declare(!catalogs_.foreign() ? shown.cluster : Uid(), health,
                        requires_all ? gossip_.LeaseEnd() : std::min(gossip_.LeaseEnd(), link_.lease_end()));
}

void NodeAgent::Tell(uint64_t newest, uint64_t overdue) {
  VersionNews& news = read_path_.news();
  const auto [required, due] = std::pair(news.required(), news.due());
  const Time now = context_.host.Now();
  news.Update(newest, catalogs_.cut_overs(), now, overdue);
  read_path_.clients().Update(now);
  if (news.required() != required) link_.Nudge();
  if (news.due() != due && news.due() != kNever) context_.host.After(news.due() - now, [this] { Declare(); });
}

void NodeAgent::KeepDeclaring() {
  read_path_.sampler().Export(catalogs_.known());
  Declare();
  context_.host.After(kDeclareInterval, [this] { KeepDeclaring(); });
}

void NodeAgent::AwaitReturn() {
  NoteListing();
  if (CheckReturned().ok()) return holdings_->catch_up.OnReturned();
  context_.host.After(kReturnInterval, [this] { AwaitReturn(); });
}

void NodeAgent::KeepWatchingDisk() {
  if (catalogs_.foreign()) return;
  GuardDisk();
  MendMemory();
  TendUnreadRecords();
  if (link_.vouched()) catalogs_.RenewSpare();
  disk_watch_.Tick(DiskRefusal(), HeldCandidates());
  context_.host.After(kDeclareInterval, [this] { KeepWatchingDisk(); });
}

bool NodeAgent::IsHeldCandidate(const CopyReport& copy) const {
  return copy.state == CopyState::kHeld && catalogs_.known().FindVersion(copy.identity) == nullptr;
}

// They matter only while the disk fails.
std::set<Uid> NodeAgent::HeldCandidates() const {
  std::set<Uid> candidates;
  if (holdings_ == nullptr || disk_watch_.last_probe().ok()) return candidates;
  for (const CopyReport& copy : holdings_->copies.Reports()) {
    if (IsHeldCandidate(copy)) candidates.insert(copy.identity);
  }
  return candidates;
}

// A leader that accepts the node, or a seed that sides with it, clears a disk whose catalog has been read.
bool NodeAgent::MayHaveForeignDisk() const {
  if (catalogs_.foreign() || !catalogs_.DiskFits().ok()) return true;
  if (!catalogs_.unread().ok()) return !owner_.IsOurs();
  if (!catalogs_.found_at_start() || link_.in_contact() || gossip_.seed_agrees()) return false;
  return link_.refusal().code() == kOtherCluster;
}

void NodeAgent::GuardDisk() {
  env_.set_read_only(MayHaveForeignDisk());
  if (!env_.read_only() && std::exchange(witness_postponed_, false)) witness_.ReadAgain();
}

Status NodeAgent::DiskRefusal() const {
  SHEAF_TRY(catalogs_.unread());
  SHEAF_TRY(catalogs_.DiskFits());
  if (holdings_ == nullptr) return load_failure_;
  SHEAF_TRY(holdings_->upkeep.MendingFailure());
  return holdings_->copies.DiskRefusal();
}

// A leader's catalog is as good as the node's own. The witness record is not needed once a catalog has come
// into force without it.
void NodeAgent::TendUnreadRecords() {
  if (!catalogs_.unread().ok()) owner_.Search();
  if (env_.read_only() || disk_watch_.last_probe().code() == Code::kIoError)
    probe_works_since_ = context_.host.Now();
  const bool had_begun = load_begun_;
  LoadWhenDue();
  if (!link_.vouched() || catalogs_.empty() || !had_begun) return;
  const Revision known = catalogs_.known().stamp.revision;
  if (!first_vouched_) first_vouched_ = known;
  if (context_.host.Now() - probe_works_since_ < kUnreadPatience) return;
  catalogs_.GiveUpUnread();
  if (known != *first_vouched_) witness_.GiveUpUnread();
}

void NodeAgent::OnCatalogChanged() {
  NoteListing();
  GuardDisk();
  stored_level_ = catalogs_.stored().level;
  LoadWhenDue();
  const CatalogStamp& known = catalogs_.known().stamp;
  if (std::exchange(joined_, known) != known) witness_.Join(known.cluster);
  Reconcile();
}

// A disk that cannot give its catalog gets time to recover, lest its other files be taken for lost.
void NodeAgent::LoadWhenDue() {
  const bool waits = !catalogs_.unread().ok() && context_.host.Now() - started_at_ < kUnreadPatience;
  if (!catalogs_.foreign() && !waits && !std::exchange(load_begun_, true)) Load();
}

void NodeAgent::Load() {
  constexpr uint32_t kListOfEditsLevel = 5;
  stored_level_ = catalogs_.stored().level;
  const StoreOptions options{.memory_limit_bytes = context_.options.memory_limit_bytes,
                             .index_seed = context_.options.index_seed,
                             .make_room = [&source = source_] { source.Release(kNever); },
                             .is_upgraded = [&level = stored_level_] { return level >= kListOfEditsLevel; },
                             .threads = context_.options.loading_threads,
                             .dead_share = DeadShareOf(context_.name())};
  context_.host.Compute(
      Lane::kStore,
      [&env = env_, options, first = CurrentCopies(catalogs_.known(), context_.name())] {
        return ShardStore::OpenFirst(env, options, first);
      },
      [this](Result<std::unique_ptr<ShardStore>> loaded) {
        if (!loaded.ok()) {
          const Status failure = loaded.status().Within("cannot load the data folder");
          if (!MayReadLater(failure)) return context_.host.Halt(failure);
          if (std::exchange(load_failure_, failure).ok()) context_.host.Warn(failure.message());
          return context_.host.After(kLoadRetryPause, [this] { Load(); });
        }
        load_failure_ = {};
        half_loaded_ = *std::move(loaded);
        Reconcile();
        LoadRest();
      });
}

// Only readers gain by it. To the leader and to peers the node is still loading.
void NodeAgent::ServeWhileLoading() {
  const Catalog& catalog = catalogs_.known();
  const auto is_wrong = [&](const Duty& duty) {
    const CopyHandle copy = half_loaded_->Find(duty.key);
    return copy != nullptr && duty.checksum() && duty.checksum() != ShardChecksum(DigestsOf(copy->tables()));
  };
  const auto is_loaded = [&](const CopyKey& key) { return half_loaded_->Find(key) != nullptr; };
  const bool serves = std::ranges::none_of(ListDuties(catalog, context_.name()), is_wrong);
  read_path_.misses().Learn(catalog, [](const Uid&) { return true; }, {});
  Serve(serves ? half_loaded_.get() : nullptr);
  serves_while_loading_ = serves && std::ranges::all_of(CurrentCopies(catalog, context_.name()), is_loaded);
}

void NodeAgent::LoadRest() {
  context_.host.Compute(
      Lane::kStore, [&store = *half_loaded_] { return store.LoadRest(); },
      [this](const Damage& damage) {
        // Reconcile compares the other copies with the catalog before readers can find them.
        const std::vector<CopyKey> copies = half_loaded_->List();
        context_.host.Note(Cat("loaded ", copies.size(), " copies"));
        Serve(nullptr);
        half_loaded_->ShowRest();
        holdings_ = std::make_unique<Holdings>(*this, std::move(half_loaded_), copies);
        if (const DraftOutcome* last = LastDisagreement(catalogs_.known()))
          holdings_->checked_after = last->draft;
        OnDamage(damage);
        Reconcile();
        holdings_->upkeep.Start();
      });
}

void NodeAgent::OnScrubbed(const ScrubProgress& step) {
  OnDamage(step.damage);
  if (!step.pass_complete) return;
  ShardMetrics::Get().scrub_passes.Add();
  catalogs_.Scrub();
  witness_.Scrub();
  erased_.Scrub();
}

// A delta's digests follow from the rows that it replaces, so a damaged row that passes its check makes its
// holders disagree. The draft's next try should not have to wait for the scrub.
void NodeAgent::CheckMemoryAfterDisagreement() {
  const Catalog& catalog = catalogs_.known();
  const DraftOutcome* last = LastDisagreement(catalog);
  if (last == nullptr || std::exchange(holdings_->checked_after, last->draft) == last->draft) return;
  std::vector<CopyKey> keys;
  for (const Duty& duty : ListDuties(catalog, context_.name())) {
    if (duty.record == catalog.Current(last->model)) keys.push_back(duty.key);
  }
  CheckMemory(std::move(keys));
}

// What lookups or the store have come upon.
void NodeAgent::MendMemory() {
  if (holdings_ == nullptr || holdings_->memory_checks > 0) return;
  std::vector<CopyKey> keys = read_path_.TakeDamaged();
  if (!keys.empty() || holdings_->store->usage().check_due) CheckMemory(std::move(keys));
}

void NodeAgent::CheckMemory(std::vector<CopyKey> keys) {
  ++holdings_->memory_checks;
  context_.host.Compute(
      Lane::kStore, [&store = *holdings_->store, keys = std::move(keys)] { return store.CheckMemory(keys); },
      [this](const Damage& damage) {
        --holdings_->memory_checks;
        OnDamage(damage);
        holdings_->upkeep.Poke();
      });
}

void NodeAgent::OnDamage(const Damage& damage) {
  for (const std::string& finding : damage.findings) context_.host.Warn(Cat("damage: ", finding));
  ShardMetrics::Get().CountDamage(damage.findings.size());
  holdings_->copies.Forget(damage.lost);
  damage.lost.empty() ? UpdateMetrics() : Reconcile();
}

void NodeAgent::Reconcile() {
  link_.Nudge();
  if (load_begun_ && !catalogs_.foreign()) erased_.Load();
  uint64_t erased_ids = 0;
  for (const auto& [checksum, page] : erased_.pages()) erased_ids += page->ids.size();
  env_.set_erased_ids(erased_ids);
  if (half_loaded_ != nullptr && !catalogs_.foreign()) ServeWhileLoading();
  if (holdings_ == nullptr || catalogs_.foreign()) return Declare();
  Holdings& holdings = *holdings_;
  // Deletions go first, so that a new draft finds their memory free.
  holdings.copies.Reconcile();
  read_path_.misses().Learn(catalogs_.known(), std::bind_front(&CopyKeeper::Holds, &holdings.copies),
                            holdings.copies.uncatalogued());
  Serve(holdings.copies.has_wrong_copy() ? nullptr : holdings.store.get());
  CheckMemoryAfterDisagreement();
  holdings.intake.Reconcile();
  holdings.catch_up.Review();
  holdings.rebalancer.Reconcile();
  holdings.upkeep.SetYielding(!holdings.intake.idle());
  const uint64_t store_changes = holdings.copies.store_changes();
  if (std::exchange(holdings.store_changes_seen, store_changes) != store_changes) holdings.upkeep.Poke();
  UpdateMetrics();
  Declare();
}

void NodeAgent::UpdateMetrics() const {
  const ShardMetrics& metrics = ShardMetrics::Get();
  const CopyKeeper::Summary summary = holdings_->copies.Summarize();
  const StoreUsage usage = holdings_->store->usage();
  metrics.version.Set(static_cast<double>(catalogs_.known().stamp.published));
  metrics.rows_stored.Set(static_cast<double>(summary.own_rows));
  metrics.copies_held.Set(summary.held);
  metrics.copies_missing.Set(summary.missing);
  metrics.memory_bytes.Set(static_cast<double>(usage.memory_bytes));
  metrics.memory_limit_bytes.Set(static_cast<double>(context_.options.RowLimitBytes()));
  metrics.disk_bytes.Set(static_cast<double>(usage.disk_bytes));
}

void NodeAgent::Describe(Heartbeat& heartbeat) const {
  context_.options.watch_skipped(catalogs_.known().Skipped());
  heartbeat.vitals = context_.options.vitals();
  heartbeat.misses_are_faults = context_.options.misses_are_faults();
  disk_watch_.Describe(heartbeat);
  if (!witness_.unread().ok()) heartbeat.vitals.troubles.push_back(witness_.unread().message());
  if (!catalogs_.unread().ok() && env_.read_only()) {
    heartbeat.vitals.troubles.emplace_back(
        "nothing shows whose disk it has, so it changes no file: if that lasts, give it an empty one");
  }
  heartbeat.required = read_path_.news().required();
  heartbeat.catching_up = heartbeat.catching_up || gossip_.MayHaveBeenLost();
  heartbeat.leased = gossip_.leased();
  heartbeat.has_met_heir = gossip_.HasMetHeir();
  if (heartbeat.has_met_heir) {
    heartbeat.vitals.troubles.emplace_back(
        "it was left out of a restore: start the restored nodes, or restart this one to go on without them");
  }
  heartbeat.usage.memory_limit_bytes = context_.options.RowLimitBytes();
  heartbeat.usage.clients = read_path_.clients().count();
  heartbeat.usage.has_clients = heartbeat.usage.clients > 0;
  heartbeat.usage.read_models = read_path_.models().ReadInLastMinute(context_.host.Now());
  exports_.AddModels(heartbeat.usage.read_models);
  if (holdings_ == nullptr) {
    for (const Duty& duty : ListDuties(catalogs_.known(), context_.name())) {
      heartbeat.copies.push_back(
          {.identity = duty.key.version, .shard = duty.key.shard, .state = CopyState::kWorking});
    }
    return;
  }
  heartbeat.copies = holdings_->copies.Reports();
  holdings_->catch_up.origins().Describe(heartbeat.copies);
  disk_watch_.Describe(heartbeat.copies);
  for (CopyReport& copy : heartbeat.copies) {
    if (IsHeldCandidate(copy)) disk_watch_.JudgeCandidate(copy);
  }
  if (std::string kept = holdings_->copies.DescribeKept(); !kept.empty())
    heartbeat.vitals.troubles.push_back(std::move(kept));
  heartbeat.drafts = holdings_->intake.Reports();
  heartbeat.failed_sends = holdings_->rebalancer.Failures();
  const StoreUsage usage = holdings_->store->usage();
  heartbeat.usage.memory_bytes = usage.memory_bytes;
  heartbeat.usage.disk_bytes = usage.disk_bytes;
}

// A full disk still holds what it has.
NodeCopies NodeAgent::Confirm(NodeCopies asked) const {
  const bool sound = env_.failure().code() != Code::kIoError && !holdings_->store->usage().damaged;
  if (!sound) asked.keys.clear();
  return holdings_->copies.Confirm(asked.keys);
}

Status NodeAgent::Ready() const {
  SHEAF_TRY(Belongs());
  SHEAF_TRY(KnowsItsDuties());
  if (!holdings_->catch_up.has_returned()) SHEAF_TRY(CheckReturned());
  return holdings_->catch_up.verdict();
}

Status NodeAgent::KnowsItsDuties() const {
  if (holdings_ == nullptr) return Error(Code::kUnavailable, "loading the data folder");
  if (!catalogs_.empty() && gossip_.has_compared()) return {};
  return Error(Code::kUnavailable, "waiting for the catalog from a controller or a peer");
}

void NodeAgent::NoteListing() {
  if (gossip_.IsListedElsewhere()) found_by_readers_at_ = context_.host.Now() + kMoveReachesReaders;
}

Status NodeAgent::CheckReturned() const {
  SHEAF_TRY(Belongs());
  SHEAF_TRY(KnowsItsDuties());
  const Catalog& catalog = catalogs_.known();
  if (!gossip_.up_to_date()) {
    return Error(Code::kUnavailable,
                 "neither a controller nor most of the witnesses can say whether version ",
                 catalog.stamp.published, " is still the newest");
  }
  if (context_.host.Now() < found_by_readers_at_)
    return Error(Code::kUnavailable,
                 "a controller has yet to record its new address or machine, or readers to hear of it");
  const auto is_former_disk = [&](const WitnessId& id) {
    return id.name == context_.name() && id.disk != witness_.report().synced.disk;
  };
  if (!link_.witnesses_lost() && witness_.unread().ok() &&
      std::ranges::any_of(catalog.witnesses, is_former_disk))
    return Error(Code::kUnavailable, "a leader has yet to replace its former disk as a witness");
  return context_.options.check_reached(catalog);
}

// As far as the node knows what that is.
bool NodeAgent::HoldsCurrent() const {
  if (holdings_ == nullptr) return serves_while_loading_ && MayShowView().ok();
  return KnowsItsDuties().ok() && holdings_->copies.Summarize().holds_current;
}

void NodeAgent::Handle(uint16_t type, const Bytes& request, const ReplyTask& reply) {
  if (const Status refusal = Dispatch(type, request, reply); !refusal.ok()) reply(refusal);
}

Status NodeAgent::Dispatch(uint16_t type, const Bytes& request, const ReplyTask& reply) {
  if (catalogs_.foreign()) return Belongs();
  switch (type) {
    case kGetView: {
      SHEAF_TRY(MayShowView());
      SHEAF_ASSIGN(const auto message, DecodeRequest<GetViewRequest>(request));
      catalogs_.ShowView(message, reply);
      return {};
    }
    case kCompareCatalogs: {
      SHEAF_ASSIGN(const auto news, DecodeRequest<CatalogNews>(request));
      reply(Encode(gossip_.OnAsked(news)));
      return {};
    }
    case kLeaderNotice: {
      SHEAF_ASSIGN(const auto notice, DecodeRequest<LeaderNotice>(request));
      if (gossip_.OnNotice(notice)) link_.OnLeaderAt(notice.address);
      ReplyWith(reply, {});
      return {};
    }
    case kGetErasures: {
      SHEAF_ASSIGN(const auto message, DecodeRequest<GetErasures>(request));
      SHEAF_ASSIGN(const ErasuresReply answer, erased_.Answer(message));
      reply(Encode(answer));
      return {};
    }
    case kWriterPing:
      ReplyWith(reply, {});
      return {};
    default:
      if (holdings_ == nullptr)
        return Error(Code::kUnavailable, context_.name(), " is loading its data folder");
      return DispatchToHoldings(type, request, reply);
  }
}

Status NodeAgent::DispatchToHoldings(uint16_t type, const Bytes& request, const ReplyTask& reply) {
  switch (type) {
    case kWriteRows: {
      SHEAF_ASSIGN(auto message, DecodeRequest<WriteRows>(request));
      holdings_->intake.Write(std::move(message), reply);
      return {};
    }
    case kFinishUpload: {
      SHEAF_ASSIGN(auto message, DecodeRequest<FinishUpload>(request));
      ReplyWith(reply, holdings_->intake.Finish(std::move(message)));
      return {};
    }
    case kReplayUpload: {
      SHEAF_ASSIGN(const auto message, DecodeRequest<ReplayUpload>(request));
      holdings_->intake.Replay(message, reply);
      return {};
    }
    case kFollowDraft: {
      SHEAF_ASSIGN(const auto message, DecodeRequest<FollowDraft>(request));
      holdings_->intake.OnFollowed(message, reply);
      return {};
    }
    case kListUploads: {
      SHEAF_ASSIGN(const auto draft, DecodeRequest<DraftKey>(request));
      reply(Encode(UploadList{holdings_->intake.ListUploads(draft)}));
      return {};
    }
    case kFindCopy:
      return AnswerFromMemory(context_.host, *holdings_->store, source_, &CopySource::Offer, request, reply);
    case kKeepCopies: {
      SHEAF_ASSIGN(const auto message, DecodeRequest<KeepCopies>(request));
      ReplyWith(reply, source_.Keep(*holdings_->store, message, context_.host.Now()));
      context_.host.After(kKeepCopiesFor, [this] {
        if (source_.Release(context_.host.Now())) holdings_->upkeep.Poke();
      });
      return {};
    }
    case kConfirmCopies: {
      SHEAF_ASSIGN(auto message, DecodeRequest<NodeCopies>(request));
      reply(Encode(Confirm(std::move(message))));
      return {};
    }
    case kTakeCensus: {
      SHEAF_ASSIGN(const auto question, DecodeRequest<CensusQuestion>(request));
      holdings_->census.OnAsked(question, [reply](const ExistingShards& found) { reply(Encode(found)); });
      return {};
    }
    case kScanCopy:
      holdings_->upkeep.Poke();
      return AnswerFromMemory(context_.host, *holdings_->store, source_, &CopySource::Scan, request, reply);
    case kDiffCopies:
      if (holdings_->copies.has_wrong_copy())
        return Error(Code::kUnavailable, context_.name(), " is setting a wrong copy aside");
      return AnswerFromMemory(context_.host, *holdings_->store, source_, &CopySource::Diff, request, reply);
    case kScanTable: {
      SHEAF_ASSIGN(const auto scan, DecodeRequest<ScanTable>(request));
      if (scan.ends_job) {
        exports_.End(scan.job, [reply] { reply(Encode(ScannedRows())); });
        return {};
      }
      exports_.NoteScan(catalogs_.known(), scan);
      if (holdings_->copies.has_wrong_copy())
        return Error(Code::kUnavailable, context_.name(), " is setting a wrong copy aside");
      holdings_->upkeep.Poke();
      return AnswerFromMemory(context_.host, *holdings_->store, source_, &CopySource::ScanForWriter, request,
                              reply);
    }
    default:
      return Error(Code::kInvalidArgument, "a shard node does not serve messages of type ", type);
  }
}

}  // namespace sheaf
