#include "read_sim/world.h"

#include <numeric>

#include "base/status.h"
#include "batch/row_finder.h"
#include "cache/hot_cache.h"
#include "model/load_meter.h"

namespace sheaf::read_sim {
namespace {

constexpr Duration kGatherPerRow = 22ns;

class Node final : public Server {
 public:
  Node(const World& world, uint32_t shard) : world_(world), shard_(shard) {}

  void OnCall(const Bytes& payload, Time arrived, uint64_t /*caller*/, Respond respond) override {
    const ShardCall call = *ShardCall::Parse(payload);
    const Duration waited = process.machine->now() - arrived;
    if (waited > call.header.remaining_us * 1us)
      return respond(Status(Code::kDeadlineExceeded, "it was read too late"), 0);
    const uint64_t newest = world_.routes.Newest()->number();
    if (call.IsSuperseded(newest)) return respond(call.SupersededReply(newest), 0);
    const VersionPtr version =
        world_.routes.Find({.number = call.header.number, .identity = call.header.version});
    if (!version || call.header.shard != shard_)
      return respond(Status(Code::kVersionUnavailable, "not held"), 0);
    const Time began = process.machine->now();
    const bool crowded = meter_.IsCrowded(began, [&] { return worked_; });
    process.machine->Spend(kGatherPerRow * RealRowsOf(call));
    respond(Gather(call, *version, newest, waited, crowded), RealRowsOf(call));
    worked_ += process.machine->now() - began;
  }

 private:
  // An ID of another shard comes out missing, which the ranker's check finds.
  Bytes Gather(const ShardCall& call, const VersionRoutes& version, uint64_t newest, Duration waited,
               bool crowded) const {
    Buffer reply(ShardReplyBytes(call.ids.size_bytes(), call.ids.size()));
    *reply.as<ShardReplyHeader>() = ShardReplyHeader::For(call.header, newest);
    reply.as<ShardReplyHeader>()->waited_us = static_cast<uint32_t>(waited / 1us);
    reply.as<ShardReplyHeader>()->crowded = crowded ? 1 : 0;
    auto* const rows = reply.as<uint64_t>(sizeof(ShardReplyHeader));
    auto* const statuses = reply.as<RowStatus>(sizeof(ShardReplyHeader) + call.ids.size_bytes());
    size_t i = 0;
    for (const auto [table, count] : call.sections) {
      const Placement& placement = version.placement(table);
      for (const size_t end = i + count; i < end; ++i) {
        const bool own = placement.ShardOf(call.ids[i], placement.CopyOn(shard_).value_or(0)) == shard_;
        rows[i] = own ? RowOf(version.number(), table, call.ids[i]) : 0;
        statuses[i] = rows[i] != 0 ? RowStatus::kFound : RowStatus::kMissing;
      }
    }
    return std::move(reply).Freeze();
  }

  const World& world_;
  const uint32_t shard_;
  LoadMeter meter_;
  Duration worked_{};
};

std::shared_ptr<const HotCache> FillCache(const Manifest& manifest) {
  std::vector<uint64_t> ids(kHotIds);
  std::iota(ids.begin(), ids.end(), 0);
  const std::shared_ptr<CachedRows> rows = *CachedRows::Reserve(manifest.tables[kDenseTable], ids);
  for (const uint64_t id : ids) {
    const uint64_t row = RowOf(manifest.number, kDenseTable, id);
    rows->Put(id, {row != 0 ? RowStatus::kFound : RowStatus::kMissing, std::as_bytes(std::span(&row, 1))});
  }
  return std::make_shared<HotCache>(manifest.identity, std::vector<HotCache::Parts>{{.large = rows}, {}});
}

}  // namespace

size_t RealRowsOf(const ShardCall& call) {
  size_t rows = 0;
  for (const auto [table, count] : call.sections) rows += count * kRealRowsPerId.at(table);
  return rows;
}

World::World(const Scenario& asked)
    : scenario(asked), simulator(scenario.seed, /*print=*/false), network(simulator, scenario) {
  RowFinder::OfThisThread().Reseed(scenario.seed);
  for (uint32_t i = 0; i < scenario.shard_machines; ++i) AddMachine(scenario.link_bytes_per_s);
  std::vector<Peer> peers;
  for (PeerId node = 0; node < kNodes; ++node) {
    servers.push_back(nodes_.emplace_back(std::make_unique<Node>(*this, node / kReplicas)).get());
    servers.back()->process.machine = &machines_[node % machines_.size()];
    peers.push_back({.info = {.name = Cat("node-", node)}});
    routes.nodes.push_back(node);
  }
  for (uint32_t router = 0; router < scenario.routers; ++router) {
    routes.routers.push_back(peers.size());
    peers.push_back({.info = {.name = Cat("router-", router)}, .kind = PeerKind::kRouter});
  }
  routes.peers = std::make_shared<const std::vector<Peer>>(std::move(peers));
  Publish();
}

void World::Publish() {
  constexpr TableShape kShape{sizeof(uint64_t), ElementType::kUint8};
  VersionView version{
      .manifest = {.number = routes.warm.number + 1,
                   .identity = Uid::New(simulator.random()),
                   .plan = scenario.plain_plan ? Plan{kPlan.shards} : kPlan,
                   .tables = {{.name = "dense", .shape = kShape, .laned = !scenario.plain_plan},
                              {.name = "sparse", .shape = kShape}}}};
  for (uint32_t first = 0; first < kNodes; first += kReplicas)
    version.holders.push_back({first, first + 1, first + 2});
  if (routes.versions.size() > 1) routes.versions.erase(routes.versions.begin());
  routes.versions.push_back(std::make_shared<const VersionRoutes>(version, routes.nodes));
  routes.warm = version.manifest.id();
  routes.caches = {FillCache(version.manifest)};
}

}  // namespace sheaf::read_sim
