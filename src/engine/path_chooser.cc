#include "engine/path_chooser.h"

#include <algorithm>
#include <ranges>

#include "flight/descriptor_counts.h"
#include "model/call_cost.h"

namespace sheaf {
namespace {

constexpr size_t kConnectedRouters = 3;
constexpr size_t kMostRouters = 48;
constexpr int kBatchesToDecide = 16;
constexpr Duration kExcessReviewInterval = 1s;
constexpr int kReviewsToGiveUpExcess = 10;
// A batch counts once more for so much in each call, so that a fleet that starts does not flood its routers.
constexpr size_t kCallBytesPerBatch = size_t{16} << 10;

DescriptorCounts& InProcess() { return DescriptorCounts::OfProcess(); }

bool HasTables(const Manifest& manifest, Group group) {
  return std::ranges::count(manifest.tables, group == Group::kLaned, &TableEntry::laned) > 0;
}

Group GroupForQuestions(const Manifest& manifest) {
  return HasTables(manifest, Group::kLaned) ? Group::kLaned : Group::kWide;
}

// A parked copy does not count: its node may be connected only for a shard of its own, and will let it go.
std::span<const PeerId> ReplicasAmong(const Candidates& candidates, const VersionRoutes& version,
                                      uint32_t shard) {
  const std::span peers(candidates.by_shard[shard]);
  return peers.first(std::min(version.ReplicasOf(shard), peers.size() - candidates.last_resorts));
}

}  // namespace

PathChooser::PathChooser(HedgedCaller& caller, Options options)
    : caller_(caller),
      options_(std::move(options)),
      steering_({options_.path == LookupPath::kAuto, options_.all_lanes, options_.thread}) {
  InProcess().other_files += options_.other_files;
}

PathChooser::~PathChooser() {
  InProcess().wanted -= connections_wanted_;
  InProcess().usually_wanted -= usual_connections_;
  InProcess().other_files -= options_.other_files;
}

PathChooser::ShardRange PathChooser::ShardsOf(const Plan& plan, Group group, uint32_t lane) {
  const Placement placement(plan, {.laned = group == Group::kLaned});
  return {placement.FirstShard(lane % placement.copies()), placement.width()};
}

void PathChooser::SetRoutes(std::shared_ptr<const Routes> routes) {
  const bool same_peers = routes->peers == routes_->peers && routes->turn == routes_->turn;
  const bool same_versions = routes->versions == routes_->versions && routes->coming == routes_->coming &&
                             routes->held == routes_->held;
  routes_ = std::move(routes);
  if (same_peers && same_versions) return;

  const VersionPtr newest = routes_->Newest();
  steering_.SetRoutes(*routes_);

  routers_ = options_.path == LookupPath::kDirect ? std::vector<PeerId>() : routes_->routers;
  for (size_t thread = 0; thread <= options_.thread; ++thread)  // each takes the next few
    OrderByPreference(routers_, *routes_->peers, options_.zone, thread == 0 ? 0 : kConnectedRouters);
  connected_routers_ = AddStandby(routers_, kConnectedRouters, *routes_->peers, options_.zone);
  routers_.resize(std::min(routers_.size(), kMostRouters));

  const std::map<Uid, Known> before = std::exchange(known_, {});
  const Known* previous = nullptr;
  for (const VersionPtr& version : routes_->AllVersions()) {
    Known& known = known_[version->identity()] = {.version = version};
    const Manifest& manifest = version->manifest();
    const auto old = before.find(version->identity());
    for (const Group group : kGroups) {
      const bool inherited = previous != nullptr && previous->version->manifest().plan == manifest.plan &&
                             previous->called_directly[group] &&
                             !IsSparse(manifest.plan, group == Group::kLaned);
      known.called_directly[group] =
          options_.path != LookupPath::kRouters && HasTables(manifest, group) &&
          (routers_.empty() ||
           (group == Group::kLaned && !manifest.held && version->number() >= newest->number() &&
            IsAffordable(*version, group)) ||
           (old != before.end() ? old->second.called_directly[group] : inherited));
    }
    previous = &known;
  }
  wanted_changed_ = true;
}

bool PathChooser::AnyRouterIsUsable(Time now) {
  return std::ranges::any_of(routers_, [&](PeerId router) { return caller_.IsUsable(router, now); });
}

PathChooser::Reach PathChooser::ReachOf(const VersionRoutes& version, ShardRange shards, Survivors survivors,
                                        Time now) {
  const auto counts = [&](PeerId node) {
    return survivors == Survivors::kCount ? caller_.Answers(node, now) : caller_.IsUsable(node, now);
  };
  const std::shared_ptr<const Candidates> candidates = CandidatesOf(version);
  Reach reach = Reach::kNow;
  for (uint32_t shard = shards.first; shard < shards.first + shards.width; ++shard) {
    const std::span replicas = ReplicasAmong(*candidates, version, shard);
    if (std::ranges::any_of(replicas, counts)) continue;
    if (std::ranges::none_of(replicas, [&](PeerId node) { return caller_.MayConnectSoon(node); }))
      return Reach::kNone;
    reach = Reach::kSoon;
  }
  return reach;
}

size_t PathChooser::ConnectionsFor(const VersionRoutes& version, Group group) const {
  const Plan& plan = version.manifest().plan;
  const size_t lanes = options_.all_lanes && group == Group::kLaned ? plan.lanes : 1;
  return lanes * ShardsOf(plan, group, 0).width * version.holders().front().size();
}

bool PathChooser::IsAffordable(const VersionRoutes& version, Group group) const {
  const size_t needed = ConnectionsFor(version, group);
  return needed <= options_.most_connections &&
         InProcess().usually_wanted - usual_connections_ + needed <= options_.usual_in_process;
}

size_t PathChooser::RoomInProcess() const {
  return options_.most_in_process - std::min(InProcess().other_files.load(), options_.most_in_process / 2);
}

std::optional<size_t> PathChooser::Ration() const {
  if (options_.in_router || nodes_wanted_ == 0) return std::nullopt;
  const size_t room = RoomInProcess();
  const bool is_too_much = was_short_ || nodes_wanted_ > options_.most_in_need || InProcess().wanted > room;
  return is_too_much ? std::optional(room) : std::nullopt;
}

void PathChooser::CountInProcess(size_t nodes_wanted) {
  size_t usual = 0;
  for (const auto& [identity, known] : known_) {
    size_t own = 0;
    for (const Group group : kGroups)
      own += known.called_directly[group] ? ConnectionsFor(*known.version, group) : 0;
    usual = std::max(usual, own);
  }
  nodes_wanted_ = nodes_wanted;
  const size_t all = nodes_wanted + std::min(connected_routers_, routers_.size());
  InProcess().wanted += all - std::exchange(connections_wanted_, all);
  InProcess().usually_wanted += usual - std::exchange(usual_connections_, usual);
}

void PathChooser::FollowDetour(const VersionRoutes& version, Time now) {
  if (steering_.MayDetour(now) == wants_all_groups_) return;
  const size_t more = ConnectionsFor(version, Group::kWide);
  const bool affordable = more <= options_.most_connections && InProcess().wanted + more <= RoomInProcess();
  if (!wants_all_groups_ && !affordable) return;
  wants_all_groups_ = !wants_all_groups_;
  wanted_changed_ = true;
}

PathChooser::Reach PathChooser::ReachOfDetour(const VersionRoutes& version, const ByGroup<Demand>& demand,
                                              Time now) {
  FollowDetour(version, now);
  if (!wants_all_groups_) return Reach::kNone;
  const Plan& plan = version.manifest().plan;
  Reach reach = Reach::kNow;
  for (const Group group : kGroups) {
    if (demand[group].ids > 0)
      reach = std::min(
          reach, ReachOf(version, ShardsOf(plan, group, steering_.LaneOf(plan)), Survivors::kCount, now));
  }
  return reach;
}

void PathChooser::Want(const VersionRoutes& version, Group group) {
  wanted_changed_ |= !std::exchange(known_.at(version.identity()).called_directly[group], true);
}

BatchPath PathChooser::Choose(const VersionRoutes& version, const ByGroup<Demand>& demand, Time now) {
  const Plan& plan = version.manifest().plan;
  steering_.Advance(caller_.SeesOverload(now), now);
  FollowDetour(version, now);
  BatchPath path{.lane = steering_.LaneOf(plan), .is_detour = wants_all_groups_ && steering_.IsOnDetour(now)};
  const bool routers_serve = options_.path == LookupPath::kRouters || AnyRouterIsUsable(now);
  for (const Group group : kGroups) {
    if (demand[group].ids == 0) {
      path.routed[group] = routers_serve;
      continue;
    }
    const ShardRange shards = ShardsOf(plan, group, path.lane);
    const size_t more_calls = std::min<size_t>(demand[group].ids, shards.width) - 1;
    const bool pays = options_.path != LookupPath::kRouters &&
                      DirectCallsPay(plan, group == Group::kLaned, static_cast<double>(more_calls + 1),
                                     options_.row_weight * static_cast<double>(demand[group].row_bytes));
    // A lookup of one ID is no reason to connect to many shards.
    int& paid = paid_lately_[group];
    const auto weight = static_cast<int>(1 + (demand[group].row_bytes / shards.width / kCallBytesPerBatch));
    paid = std::clamp(paid + (pays && more_calls + 1 == shards.width ? weight : -1), 0, kBatchesToDecide);
    if (!routers_serve || (paid == kBatchesToDecide && IsAffordable(version, group))) Want(version, group);
    const Survivors survivors = path.is_detour ? Survivors::kCount : Survivors::kIgnored;
    path.routed[group] = routers_serve && !((pays || path.is_detour) &&
                                            ReachOf(version, shards, survivors, now) == Reach::kNow);
    path.calls_a_router |= path.routed[group];
  }
  return path;
}

template <class Suits>
std::optional<uint32_t> PathChooser::FindShard(const Plan& plan, ShardRange own, const Suits& suits) const {
  for (const ShardRange shards : {own, ShardRange{0, plan.shards}}) {
    for (uint32_t step = 0; step < shards.width; ++step) {
      const auto shard = static_cast<uint32_t>(shards.first + ((routes_->turn + step) % shards.width));
      if (suits(shard)) return shard;
    }
  }
  return std::nullopt;
}

std::optional<uint32_t> PathChooser::ChooseAny(const VersionRoutes& version, uint32_t lane,
                                               std::span<const uint32_t> asked, Time now) {
  const auto is_new = [&](uint32_t shard) { return std::ranges::count(asked, shard) == 0; };
  const bool routers_serve = options_.path == LookupPath::kRouters || AnyRouterIsUsable(now);
  if (routers_serve && is_new(kAnyShard)) return kAnyShard;
  if (options_.path == LookupPath::kRouters) return std::nullopt;
  const Plan& plan = version.manifest().plan;
  const Group group = GroupForQuestions(version.manifest());
  if (!routers_serve) Want(version, group);
  const ShardRange own = ShardsOf(plan, group, lane);
  for (const Survivors survivors : {Survivors::kIgnored, Survivors::kCount}) {
    const auto suits = [&](uint32_t shard) {
      return is_new(shard) && ReachOf(version, {shard, 1}, survivors, now) == Reach::kNow;
    };
    if (const std::optional<uint32_t> shard = FindShard(plan, own, suits)) return shard;
  }
  // A router that says that it is cut off is any shard's last resort.
  return !routers_serve && is_new(own.first) ? std::optional(own.first) : std::nullopt;
}

std::vector<PathChooser::Server> PathChooser::ServersToAsk(const VersionRoutes& version, uint32_t lane,
                                                           Time now) {
  std::vector<Server> servers;
  servers.reserve(routes_->peers->size());
  // A router is dialled in the place of each that is not usable.
  for (const PeerId router : routers_) servers.push_back({router, kAnyShard, /*is_dialled=*/true});
  if (options_.path == LookupPath::kRouters) return servers;

  const Plan& plan = version.manifest().plan;
  const Group group = GroupForQuestions(version.manifest());
  if (!AnyRouterIsUsable(now)) Want(version, group);
  const bool dials_own = known_.at(version.identity()).called_directly[group];
  const ShardRange own = ShardsOf(plan, group, lane);
  const std::shared_ptr<const Candidates> candidates = CandidatesOf(version);
  std::vector<bool> is_listed(routes_->peers->size());
  FindShard(plan, own, [&](uint32_t shard) {
    for (const PeerId node : ReplicasAmong(*candidates, version, shard)) {
      if (!is_listed[node]) servers.push_back({node, shard, dials_own && own.Has(shard)});
      is_listed[node] = true;
    }
    return false;
  });
  return servers;
}

void PathChooser::PrepareForSecondOpinions() {
  if (options_.path != LookupPath::kAuto) return;
  for (const VersionPtr& version : routes_->AllVersions()) {
    const Group group = GroupForQuestions(version->manifest());
    if (IsAffordable(*version, group)) Want(*version, group);
  }
}

std::shared_ptr<const Candidates> PathChooser::CandidatesOf(const VersionRoutes& version) {
  if (steering_.TakeGatheringChange()) {
    for (auto& [identity, each] : known_) each.candidates = nullptr;
  }
  std::shared_ptr<const Candidates>& known = known_.at(version.identity()).candidates;
  if (known) return known;
  Candidates made{.last_resorts = routers_.size()};
  // The remainder has picked the lane. Were it to pick the replica too, a lane's readers could all share one.
  const uint64_t own_turn = routes_->turn / (options_.all_lanes ? 1 : version.manifest().plan.lanes);
  if (options_.path != LookupPath::kRouters)
    made.by_shard = version.Preferences(*routes_->peers, options_.zone, own_turn, options_.thread);
  if (steering_.gathers() && !made.by_shard.empty()) {
    // Those who gather still differ in their second choice.
    std::vector<std::vector<PeerId>> shared =
        version.Preferences(*routes_->peers, options_.zone, 0, own_turn);
    for (uint32_t shard = 0; shard < shared.size(); ++shard) {
      if (steering_.GathersOn(shard)) made.by_shard[shard] = std::move(shared[shard]);
    }
  }
  for (std::vector<PeerId>& peers : made.by_shard) {
    peers.resize(std::min(peers.size(), HedgedCaller::kMaxCandidates - made.last_resorts));
    std::copy_n(routers_.begin(), made.last_resorts, std::back_inserter(peers));
  }
  for (size_t turn = 0; turn < made.routers.size(); ++turn) {
    made.routers[turn] = routers_;
    OrderByPreference(std::span(made.routers[turn]).first(std::min(routers_.size(), kConnectedRouters)),
                      *routes_->peers, options_.zone, turn);
  }
  return known = std::make_shared<const Candidates>(std::move(made));
}

void PathChooser::Review(Time now) {
  next_review_ = now + kExcessReviewInterval;
  was_short_ = InProcess().WasShortLately(now);
  const bool has_excess = std::ranges::any_of(known_ | std::views::values, [&](const Known& known) {
    return std::ranges::any_of(kGroups, [&](Group group) {
      return known.called_directly[group] && !IsAffordable(*known.version, group);
    });
  });
  reviews_with_routers_ = has_excess && AnyRouterIsUsable(now) ? reviews_with_routers_ + 1 : 0;
  if (reviews_with_routers_ < kReviewsToGiveUpExcess) return;
  reviews_with_routers_ = 0;
  for (auto& [identity, known] : known_) {
    for (const Group group : kGroups) known.called_directly[group] &= IsAffordable(*known.version, group);
  }
  wanted_changed_ = true;
}

std::optional<Links::Wanted> PathChooser::TakeWanted() {
  wanted_changed_ |= steering_.TakeLaneChange() || Ration() != ration_;
  if (!std::exchange(wanted_changed_, false)) return std::nullopt;
  Links::Wanted wanted{.some = routers_, .enough = connected_routers_};
  std::vector<PeerId> sparse;
  for (const auto& [identity, known] : known_) {
    const Plan& plan = known.version->manifest().plan;
    for (const Group group : kGroups) {
      const bool for_detour = wants_all_groups_ && HasTables(known.version->manifest(), group);
      if (!known.called_directly[group] && !for_detour) continue;
      const bool is_fallback = !for_detour && IsSparse(plan, group == Group::kLaned);
      std::vector<PeerId>& nodes = is_fallback ? sparse : wanted.all;
      for (uint32_t back = 0;
           back < (options_.all_lanes ? plan.lanes : 1 + uint32_t{steering_.keeps_last_lane()}); ++back) {
        const ShardRange shards =
            ShardsOf(plan, group, (steering_.LaneOf(plan) + plan.lanes - back) % plan.lanes);
        for (const auto& holders : std::span(known.version->holders()).subspan(shards.first, shards.width))
          nodes.insert(nodes.end(), holders.begin(), holders.end());
        if (group == Group::kWide) break;
      }
    }
  }
  // Ready for the first publish.
  if (known_.empty() && options_.path == LookupPath::kDirect && options_.all_lanes)
    wanted.all = routes_->nodes;
  for (std::vector<PeerId>* nodes : {&wanted.all, &sparse}) {
    std::ranges::sort(*nodes);
    nodes->erase(std::ranges::unique(*nodes).begin(), nodes->end());
  }
  std::ranges::set_difference(sparse, wanted.all, std::back_inserter(wanted.fallbacks));
  wanted.all.insert(wanted.all.end(), wanted.fallbacks.begin(), wanted.fallbacks.end());
  std::ranges::sort(wanted.all);
  CountInProcess(wanted.all.size());
  wanted.ration = ration_ = Ration();
  return wanted;
}

}  // namespace sheaf
