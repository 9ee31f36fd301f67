#include "read_sim/node.h"

#include "base/status.h"
#include "model/refusals.h"

namespace sheaf::read_sim {
namespace {

constexpr Duration kGatherPerRow = 22ns;
constexpr double kLateCallsCost = 0.6;

}  // namespace

Node::Node(PeerId id, std::span<Machine* const> cores, const Scenario& scenario)
    : shard(id / World::kReplicas), id_(id), wake_work_(scenario.wake_work), call_work_(scenario.call_work) {
  process.machine = cores.front();
  for (Machine* core : cores) loops_.push_back({.machine = core});
}

Node::Loop& Node::LoopOf(uint64_t caller) { return loops_[Mix(Mix(caller) + id_) % loops_.size()]; }

void Node::Learn(const CatalogPtr& catalog, uint64_t overdue, Time now) {
  if (!catalog_ || catalog->sequence > catalog_->sequence) catalog_ = catalog;
  news_.Update(catalog_->routes.released, *catalog_->cut_overs, now, overdue);
}

Health Node::HealthAt(Time now) const {
  if (now >= leased_until) return Health::kCutOff;
  return held_through < catalog_->routes.released ? Health::kBehind : Health::kServing;
}

void Node::OnCall(const Bytes& payload, Time arrived, uint64_t caller, Respond respond) {
  Loop& loop = LoopOf(caller);
  Call call{payload, arrived, std::move(respond)};
  if (wake_work_ == 0ns) return Serve(loop, call);
  if (std::exchange(loop.life, process.life) != process.life) {
    loop.unread.clear();
    loop.large = {};
    loop.is_awake = false;
  }
  loop.unread.push_back(std::move(call));
  if (std::exchange(loop.is_awake, true)) return;
  const Duration doze = std::max<Duration>(loop.dozes_until - loop.machine->now(), 0ns);
  loop.ready_at = loop.machine->now() + doze;
  if (doze > 0ns) loop.rested_until = loop.ready_at;
  loop.machine->RunAfter(process.life, doze, [this, &loop] { TakeTurn(loop); });
}

void Node::TakeTurn(Loop& loop) {
  const Time began = loop.machine->now();
  loop.times.kept_waiting += std::max<Duration>(began - std::exchange(loop.ready_at, kNever), 0ns);
  const Duration work = loop.large.empty() ? wake_work_ : 1us;
  loop.machine->Spend(work);
  loop.times.worked += work;
  for (const Call& call : std::exchange(loop.unread, {})) {
    const Time own_time = began + loop.machine->clock_offset();
    loop.dozes_until =
        began + (loop.moderator.OnCall(own_time, PatienceOf(call.payload)).value_or(own_time) - own_time);
    const size_t rows = RealRowsOf(*ShardCall::Parse(call.payload));
    loop.large.IsLarge(rows) ? void(loop.large.PutOff(call, rows)) : Serve(loop, call);
  }
  const auto serve = [&](const Call& call) {
    Serve(loop, call);
    return true;
  };
  loop.is_awake = !loop.large.empty() && loop.large.ServeRound(serve);
  if (loop.is_awake)
    loop.machine->RunAfter(process.life, loop.machine->now() - began, [this, &loop] { TakeTurn(loop); });
}

Duration Node::worked() const {
  Duration sum{};
  for (const Loop& loop : loops_) sum += loop.times.worked;
  return sum;
}

void Node::Serve(Loop& loop, const Call& waiting) {
  const auto& [payload, arrived, respond] = waiting;
  const ShardCall call = *ShardCall::Parse(payload);
  const ShardCallHeader& asked = call.header;
  const Time began = loop.machine->now();
  if (!refusal.ok()) return respond(refusal, 0);
  const Duration waited = began - arrived;
  const bool crowded = loop.meter.IsCrowded(began, [&] { return loop.times; });
  if (asked.id_count > 0) loop.governor.OnCall(began, std::min(waited, began - loop.rested_until), asked);
  loop.machine->Spend(std::chrono::duration_cast<Duration>(call_work_ * slowness *
                                                           (asked.IsLateAfter(waited) ? kLateCallsCost : 1)));
  if (asked.IsLateAfter(waited)) {
    loop.times.worked += loop.machine->now() - began;
    if (asked.share_sent != 0)
      return respond(ShardReplyHeader::LateReply(asked, waited, loop.governor.advice()), 0);
    return respond(Status(Code::kDeadlineExceeded, "it was read too late"), 0);
  }
  if (catalog_->WasDropped(asked.model)) return respond(RemovedError(asked.number), 0);
  if (call.IsSuperseded(news_.required())) return respond(call.SupersededReply(news_.newest()), 0);
  const VersionPtr version = catalog_->routes.Find({.number = asked.number, .identity = asked.version});
  if (!version || asked.shard != shard || asked.number > held_through)
    return respond(Status(Code::kVersionUnavailable, "not held"), 0);
  loop.machine->Spend(kGatherPerRow * RealRowsOf(call));
  respond(Gather(call, *version, waited, {crowded, loop.governor.advice()}), RealRowsOf(call));
  loop.times.worked += Network::WorkFor(RealRowsOf(call) * sizeof(uint64_t)) + (loop.machine->now() - began);
}

// An ID of another shard comes out missing, which the ranker's check finds.
Bytes Node::Gather(const ShardCall& call, const VersionRoutes& version, Duration waited,
                   const ThreadLoad& load) const {
  Buffer reply(ShardReplyBytes(call.ids.size_bytes(), call.ids.size()));
  *reply.as<ShardReplyHeader>() = ShardReplyHeader::For(call.header, news_.newest());
  reply.as<ShardReplyHeader>()->waited_us = static_cast<uint32_t>(waited / 1us);
  reply.as<ShardReplyHeader>()->crowded = load.crowded ? 1 : 0;
  reply.as<ShardReplyHeader>()->advice = load.advice;
  reply.as<ShardReplyHeader>()->grace_ms = news_.grace_ms();
  auto* const rows = reply.as<uint64_t>(sizeof(ShardReplyHeader));
  auto* const statuses = reply.as<RowStatus>(sizeof(ShardReplyHeader) + call.ids.size_bytes());
  size_t i = 0;
  for (const auto [table, count] : call.sections) {
    const Placement& placement = version.placement(table);
    for (const size_t end = i + count; i < end; ++i) {
      const bool own = placement.ShardOf(call.ids[i], placement.CopyOn(shard).value_or(0)) == shard;
      rows[i] = own ? RowOf(version.number(), table, call.ids[i]) : 0;
      statuses[i] = rows[i] != 0 ? RowStatus::kFound : RowStatus::kMissing;
    }
  }
  return std::move(reply).Freeze();
}

}  // namespace sheaf::read_sim
