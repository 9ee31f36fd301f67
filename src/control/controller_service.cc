#include "control/controller_service.h"

#include <array>
#include <chrono>
#include <utility>

#include "base/log.h"
#include "base/metrics.h"
#include "base/thread.h"
#include "control/table_metrics.h"
#include "net/vitals.h"
#include "protocol/control_client.h"
#include "protocol/erasure_messages.h"
#include "protocol/leader_notice.h"
#include "protocol/mirror_messages.h"

namespace sheaf {
namespace {

// Ticks that are closer than this would each handle a few heartbeats of a burst, and each look at every node.
constexpr Duration kShortestTick = 2ms;
// From one tick to the next, with room for a busy machine.
constexpr Duration kWordLasts = 500ms;
constexpr Duration kMetricsInterval = 1s;
constexpr Duration kSampleInterval = 5s;  // so that `status` can say when a rebalance would pay
constexpr Duration kSampleTimeout = 500ms;
constexpr Duration kHurryInterval = 10ms;
constexpr Duration kRouterTimeout = 2s;
constexpr Duration kNoticeInterval = 3s;
constexpr Duration kRollInterval = 1s;
constexpr Duration kRollIntervalAtStart = 100ms;
constexpr Duration kEtcdCheckInterval = 30s;

constexpr std::array<std::pair<uint16_t, Rights>, 24> kRoutes = {{
    {kHeartbeat, kNodeRight},
    {kRouterHeartbeat, kRouterRight},
    {kBeginDraft, kPublishRight},
    {kGetDraft, kPublishRight},
    {kFinishPart, kPublishRight | kNodeRight},
    {kCommitDraft, kPublishRight},
    {kCancelDraft, kPublishRight},
    {kBeginRebalance, kAdminRight},
    {kChangeVersion, kPublishRight},
    {kDropModel, kAdminRight},
    {kGetStatus, kAnyRight},
    {kCheckStop, kAnyRight},
    {kChangeNode, kAdminRight},
    {kGetView, kAnyRight},
    {kInit, kAdminRight},
    {kRecover, kAdminRight},
    {kKeepVersions, kAdminRight},
    {kLimitCaller, kAdminRight},
    {kReserveStop, kAdminRight},
    {kGetHistory, kAnyRight},
    {kNoteReading, kAnyRight},
    {kWatchModel, kPublishRight},
    {kClaimParts, kPublishRight},
    {kGetErasures, kPublishRight},
}};

int64_t UnixSeconds() { return std::chrono::system_clock::now().time_since_epoch() / 1s; }

bool AsksForRebalance(const Bytes& payload) {
  const Result<BeginDraft> request = Decode<BeginDraft>(payload);
  return request.ok() && request->kind == DraftKind::kRebalance;
}

// A leader with no catalog knows neither the witnesses nor which shards have rows.
size_t CountAwaited(const ClusterStatus& status) {
  if (!status.cluster.empty()) return status.recovery.awaited.size();
  const int64_t seats = int64_t{status.shards} * status.replicas;
  return std::max<int64_t>(seats - std::ranges::count(status.nodes, true, &NodeStatus::up), 1);
}

Counter& Publishes(bool published) {
  return GetCounter(published ? R"(sheaf_controller_publishes_total{outcome="published"})"
                              : R"(sheaf_controller_publishes_total{outcome="aborted"})",
                    "Drafts that ended while this controller led.");
}

}  // namespace

ControllerService::ControllerService(EventLoop& loop, const Security& security, KvStore& kv,
                                     ControlOptions options)
    : loop_(loop),
      kv_(kv),
      options_(std::move(options)),
      security_(security),
      routers_(loop, security, {.expected = AnyOf(Role::kRouter)}),
      nodes_(loop, security, {.expected = AnyOf(Role::kShard)}),
      silent_(loop, security, {.expected = AnyOf(Role::kShard, Role::kRouter)}) {
  server_.emplace(loop, security);
  for (const auto& [type, rights] : kRoutes) {
    server_->Handle(type, rights, [this, type = type](const Bytes& payload, const Responder& responder) {
      if (type == kBeginRebalance && (responder.rights() & kPublishRight) == 0)
        return responder.Fail(
            {Code::kPermissionDenied, "a rebalance or an erasure needs the publish right too"});
      if (type == kGetErasures && (responder.rights() & kReadRight) == 0)
        return responder.Fail({Code::kPermissionDenied, "the list of erased IDs needs the read right too"});
      if (type == kBeginDraft && (responder.rights() & kAdminRight) == 0 && AsksForRebalance(payload))
        return responder.Fail({Code::kPermissionDenied, "a rebalance, or its plan, needs the admin right"});
      if (type != kBeginDraft && type != kBeginRebalance) return Handle(type, payload, responder);
      SampleTraffic([this, type, payload, responder] { Handle(type, payload, responder); });
    });
  }
  server_->AllowUnfounded({kHeartbeat, kRouterHeartbeat, kGetView});
}

ControllerService::~ControllerService() {
  roll_keeper_ = {};
  server_.reset();
  leadership_.reset();
}

void ControllerService::AwaitArrival(Reachability& reachability) {
  reachability.Route(*server_);
  reachability_ = &reachability;
}

Status ControllerService::Listen(const std::string& address) {
  Leadership::Events events;
  events.elected = [this](const EtcdRecord& found) {
    loop_.Call([&] {
      leader_.emplace(options_, found, RandomSeed(), Now());
      leader_->OnControllers(roll_);
      last_notice_ = Now();
      Tick();
    });
  };
  events.saved = [this] {
    loop_.Call([&] {
      leader_->OnSaved(Now());
      ScheduleTick();
    });
  };
  events.deposed = [this] {
    loop_.Call([&] {
      loop_.Cancel(timer_);
      leader_.reset();
      SetFounding({});
      UpdateMetrics();
    });
  };
  SHEAF_TRY(server_->Listen(address));
  loop_.Call([&] {
    UpdateMetrics();
    leadership_.emplace(kv_, options_.name, options_.cluster_name, std::move(events));
  });
  const ControllerNote own{.name = options_.name,
                           .address = AdvertisedAddress(),
                           .cluster_name = options_.cluster_name,
                           .level = kHighestLevel};
  roll_keeper_ = std::jthread([this, own](const std::stop_token& stop) { KeepRoll(stop, own); });
  return {};
}

void ControllerService::KeepRoll(const std::stop_token& stop, ControllerNote own) {
  NameThread("roll");
  ControllerRoll roll(kv_);
  std::vector<std::string> etcd_troubles;
  Time check_etcd_at = Now();
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!stop.stop_requested()) {
    loop_.Call([&] {
      if (const auto unix_s = leader_ ? leader_->NodesUnixSeconds() : std::nullopt)
        self_check_.OnNodesClock(*unix_s, Now());
      self_check_.Describe(TakeVitals(security_), Now(), own);
      own.has_taken_over = leader_ && leader_->HasTakenOver();
    });
    Duration pause = kRollInterval;
    own.troubles.insert(own.troubles.end(), etcd_troubles.begin(), etcd_troubles.end());
    if (Result<std::vector<ControllerNote>> notes = roll.Exchange(own); notes.ok()) {
      loop_.Call([&] {
        OnRoll(*std::move(notes));
        if (!has_seen_takeover_) pause = kRollIntervalAtStart;
      });
      if (options_.check_etcd && Now() >= check_etcd_at) {
        check_etcd_at = Now() + kEtcdCheckInterval;
        const std::vector<std::string> before = std::exchange(etcd_troubles, options_.check_etcd());
        if (etcd_troubles != before && !etcd_troubles.empty()) LogWarning(JoinNames(etcd_troubles));
      }
    }
    std::condition_variable_any().wait_for(lock, stop, pause, [] { return false; });
  }
}

void ControllerService::OnRoll(std::vector<ControllerNote> notes) {
  if (reachability_ != nullptr) {
    std::vector<NodeInfo> controllers;
    controllers.reserve(notes.size());
    for (const ControllerNote& note : notes)
      controllers.push_back({.name = note.name, .address = note.address});
    reachability_->SetPeers(std::move(controllers));
  }
  roll_ = std::move(notes);
  for (const ControllerNote& note : roll_) has_seen_takeover_ |= note.has_taken_over.value_or(true);
  if (!leader_) return;
  leader_->OnControllers(roll_);
  if (const std::optional<std::string> why = leader_->WhyMakeWay()) leadership_->MakeWay(*why);
}

Status ControllerService::NotLeader() const {
  const Status standing = leadership_ ? leadership_->standing() : Status();
  return Error(Code::kNotLeader, options_.name,
               standing.ok() ? " is starting" : " is a standby: ", standing.message());
}

Status ControllerService::Ready() const {
  const Status standing = leadership_->standing();
  if (standing.code() != Code::kConflict) SHEAF_TRY(standing);
  if (reachability_ == nullptr) return {};
  SHEAF_TRY(reachability_->Check());
  if (has_seen_takeover_) return {};
  return {Code::kUnavailable, "a leader has yet to be elected, or to hear from the witnesses"};
}

Result<ClusterStatus> ControllerService::GetStatus() const {
  return leader_ ? leader_->GetStatus() : NotLeader();
}

void ControllerService::SetFounding(const ClusterId& cluster) {
  if (std::exchange(founding_, cluster) != cluster)
    security_.identity().SetFounding(cluster.founding, cluster.ancestors);
}

// The leader never hears from these, so it cannot name them by itself.
void ControllerService::ReportRefusals() {
  std::vector<ForeignNode> refused;
  for (const Refusal& refusal : security_.identity().RecentRefusals()) {
    if (refusal.kind != Refusal::Kind::kAnotherCluster || refusal.peer.role == Role::kClient) continue;
    refused.push_back({refusal.peer.name, refusal.why});
    if (refusal.peer.cluster.DescendsFrom(leader_->founding())) {
      refused.back().why +=
          ", from which the first was restored: unless that was a rehearsal, keep the nodes' disks and erase "
          "etcd";
    }
  }
  leader_->OnRefused(std::move(refused));
}

void ControllerService::Handle(uint16_t type, const Bytes& payload, const Responder& responder) {
  if (reachability_ != nullptr && type == kHeartbeat) reachability_->NoteCalled();
  if (!leader_ && type == kHeartbeat) {
    if (const Result<Heartbeat> stray = Decode<Heartbeat>(payload); stray.ok())
      self_check_.OnStray(stray->node.info.name, stray->known.cluster, Now());
  }
  if (!leader_) return responder.Fail(NotLeader());
  if (type == kGetStatus) ReportRefusals();
  leader_->SetLeaseEnd(leadership_->lease_end());  // The machine may have been suspended since the tick.
  leader_->Handle(
      type, payload, Now(), [responder](const Result<Bytes>& reply) { responder.Finish(reply); },
      responder.Who(), responder.models());
  ScheduleTick();
}

void ControllerService::ScheduleTick() {
  const Duration idle = routers_lag_ ? kHurryInterval : Leader::kTickInterval;
  loop_.Cancel(timer_);
  timer_ = loop_.At(last_tick_ + (leader_->busy() ? kShortestTick : idle), [this] { Tick(); });
}

void ControllerService::Tick() {
  const Time began = LeaseNow();
  leader_->SetLeaseEnd(leadership_->lease_end());
  leader_->Tick(Now(), UnixSeconds());
  if (auto write = leader_->TakeWrite()) {
    if (write->catalog) published_ = write->catalog->stamp.published;
    leadership_->Save(*std::move(write));
  }
  SetFounding({.founding = leader_->founding(), .ancestors = leader_->ancestors()});
  security_.identity().SetLeaseEnd(leader_->Vouches() ? began + kWordLasts : Time::min());
  last_tick_ = Now();
  if (last_tick_ - last_hurry_ >= kHurryInterval) HurryRouters();
  if (last_tick_ - last_checks_ >= Leader::kTickInterval) CheckAddresses();
  if (last_tick_ - last_notice_ >= kNoticeInterval) NotifySilent();
  if (last_tick_ - last_sample_ >= kSampleInterval) {
    last_sample_ = last_tick_;
    SampleTraffic([] {});
  }
  if (last_tick_ - last_metrics_ >= kMetricsInterval) {
    last_metrics_ = last_tick_;
    ReportRefusals();
    UpdateMetrics();
  }
  ScheduleTick();
}

void ControllerService::HurryRouters() {
  last_hurry_ = last_tick_;
  const std::vector<NodeInfo> lagging = leader_->LaggingRouters();
  routers_lag_ = !lagging.empty();
  for (const NodeInfo& router : lagging) {
    if (!hurried_.insert(router.name).second) continue;
    const auto done = [this, name = router.name](const Result<RouterState>& state) {
      hurried_.erase(name);
      if (!leader_) return;
      leader_->OnRouterState(name, state.ok() ? std::optional(*state) : std::nullopt);
      ScheduleTick();
    };
    routers_.CallMessage<RouterState>(router.address, kGetRouterState, GetRouterState{published_},
                                      kRouterTimeout, done);
  }
}

void ControllerService::CheckAddresses() {
  last_checks_ = last_tick_;
  for (const AddressCheck& check : leader_->TakeAddressChecks()) {
    nodes_.CallMessage<ProcessToken>(
        check.node.address, kGetProcessToken, ProcessToken{.padding = FullPacket().padding}, kRouterTimeout,
        [this, check](const Result<ProcessToken>& answer) {
          nodes_.CloseUnused();  // The next call must go where the address leads then.
          if (leader_) leader_->OnAddressChecked(check, answer);
        });
  }
  for (const AddressCheck& check : leader_->TakeChecksForRouters()) {
    std::vector<NodeInfo> routers = leader_->LiveRouters();
    if (routers.empty()) {
      leader_->OnCheckedByRouters(check, /*missed=*/false);
      continue;
    }
    std::swap(routers[router_turn_++ % routers.size()], routers.back());
    CheckFromRouters(check, std::move(routers));
  }
}

// A router that gives no verdict may well reach the node.
void ControllerService::CheckFromRouters(const AddressCheck& check, std::vector<NodeInfo> unasked) {
  const std::string router = unasked.back().address;
  unasked.pop_back();
  const auto done = [this, check, unasked = std::move(unasked)](const Result<CalledBack>& reply) {
    if (!leader_) return;
    const Code failure = reply.ok() && reply->was_to_node ? reply->failure.code() : Code::kOk;
    const bool missed = failure == Code::kUnavailable || failure == Code::kDeadlineExceeded;
    if (missed && !unasked.empty()) return CheckFromRouters(check, unasked);
    leader_->OnCheckedByRouters(check, missed);
  };
  routers_.CallMessage<CalledBack>(router, kCallBack, CallBack{check.node.address, /*is_to_node=*/true},
                                   2 * kRouterTimeout, done);
}

std::string ControllerService::AdvertisedAddress() const {
  return options_.address.empty() ? server_->address() : options_.address;
}

void ControllerService::NotifySilent() {
  last_notice_ = last_tick_;
  silent_.CloseUnused();
  const Result<ClusterStatus> status = GetStatus();
  if (!status.ok()) return;
  const Payload notice = Encode(leader_->NoticeFrom(AdvertisedAddress()));
  const auto notify = [&](const NodeInfo& process) {
    silent_.Call(process.address, kLeaderNotice, notice, kRouterTimeout, [](const Result<Bytes>&) {});
  };
  for (const NodeStatus& node : status->nodes) {
    if (!node.up) notify(node.node.info);
  }
  for (const RouterStatus& router : status->routers) {
    if (!router.up) notify(router.last.router);
  }
}

void ControllerService::SampleTraffic(const std::function<void()>& then) {
  const std::vector<NodeInfo> routers = leader_ ? leader_->LiveRouters() : std::vector<NodeInfo>();
  if (routers.empty()) return then();
  const auto awaited = std::make_shared<size_t>(routers.size());
  for (const NodeInfo& router : routers) {
    const auto done = [this, name = router.name, awaited, then](Result<AllTraffic> traffic) {
      if (leader_) leader_->OnTraffic(name, std::move(traffic));
      if (--*awaited == 0) then();
    };
    routers_.CallMessage<AllTraffic>(router.address, kGetTraffic, FullPacket(), kSampleTimeout, done);
  }
}

void ControllerService::UpdateMetrics() {
  const Result<ClusterStatus> found = GetStatus();
  const ClusterStatus status = found.ok() ? *found : ClusterStatus();
  const auto set = [](std::string_view name, std::string_view help, auto value) {
    GetGauge(name, help).Set(static_cast<double>(value));
  };
  set("sheaf_controller_leader", "1 if this controller leads. Only the leader sets the other gauges.",
      found.ok());
  set("sheaf_controller_version", "The default model's current version.", status.version);
  set("sheaf_controller_under_replicated_shards", "Shards with a replica that is vacant, down or behind.",
      status.under_replicated);
  set("sheaf_controller_unavailable_shards", "Shards whose newest version no live node holds.",
      status.unavailable);
  set("sheaf_controller_awaited_nodes", "Nodes that the leader awaits. Above 0, nothing can be published.",
      found.ok() ? CountAwaited(status) : 0);
  set("sheaf_controller_routers", "Routers that are up.",
      std::ranges::count(status.routers, true, &RouterStatus::up));
  set("sheaf_controller_warnings", "Warnings in `sheaf status`.", status.warnings.size());
  ExportTables(status);
  set("sheaf_controller_open_drafts", "Publishes in progress.", status.drafts.size());
  set("sheaf_controller_last_publish_timestamp_seconds", "When the newest version was published.",
      status.versions.empty() ? 0 : status.versions.back().published_unix_s);

  set("sheaf_controller_pinned_versions", "Versions that a pin keeps.",
      std::ranges::count(status.versions, true, &VersionStatus::pinned));
  set("sheaf_controller_held_versions", "Versions that are held and not promoted.",
      std::ranges::count_if(status.versions, [](const VersionStatus& version) {
        return version.manifest.held && version.promoted_as == 0;
      }));

  const std::array<Counter*, 2> counters = {&Publishes(false), &Publishes(true)};
  std::set<Uid> outcomes;
  for (const DraftOutcome& outcome : status.history) {
    outcomes.insert(outcome.draft);
    if (counted_outcomes_ && !counted_outcomes_->contains(outcome.draft))
      counters[outcome.number != 0]->Add();
  }
  counted_outcomes_ = found.ok() ? std::optional(std::move(outcomes)) : std::nullopt;
}

}  // namespace sheaf
