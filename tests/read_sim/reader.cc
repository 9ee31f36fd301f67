#include "read_sim/reader.h"

#include <algorithm>

#include "base/status.h"

namespace sheaf::read_sim {
namespace {

constexpr size_t kHeaderBytes = 128;
constexpr Duration kRoutingPerRow = 15ns;
constexpr Duration kRedialInterval = 100ms;
constexpr Duration kOverloadMemory = 100ms;

// On a plain plan, the real lookup's 60 calls are too small to pay, though a simulated one's 40 would.
double RowWeight(const Scenario& scenario) {
  return scenario.plain_plan ? 1 : 1.0 * kRealRowsPerId[kDenseTable] * kRealRowBytes / sizeof(uint64_t);
}

}  // namespace

Reader::Reader(World& world, const Process& process, std::optional<uint32_t> router_rank)
    : world_(world),
      process_(process),
      turn_(router_rank.value_or(world.simulator.random().Below(1 << 20))),
      links_(world.routes.peers->size()),
      caller_(*this, /*defences=*/true, world.counters),
      paths_(caller_, {.path = router_rank ? LookupPath::kDirect : world.scenario.path,
                       .all_lanes = router_rank.has_value(),
                       .row_weight = RowWeight(world.scenario)}),
      runner_(*this, caller_, paths_) {
  if (!router_rank) routers_ = world.routes.routers;
  std::ranges::sort(routers_, {}, [&](PeerId router) { return Mix((turn_ << 20) + router); });
  const bool only_sparse =
      router_rank && world.scenario.path == LookupPath::kAuto && !world.scenario.plain_plan;
  bytes_per_id_ = kRealRowBytes * kRealRowsPerId[only_sparse ? kSparseTable : kDenseTable];
  Later(0ns, [this] { TakeRoutes(); });
}

void Reader::Later(Duration delay, Task task) {
  world_.simulator.After(process_.life, delay, [this, task = std::move(task)]() mutable {
    process_.machine->Run(process_.life, [this, task = std::move(task)] {
      task();
      Advance();
    });
  });
}

// Views

void Reader::SeekVersion() {
  if (!std::exchange(seeking_, true)) Later(world_.scenario.round_trip + 200us, [this] { TakeRoutes(); });
}

void Reader::TakeRoutes() {
  seeking_ = false;
  Routes routes = world_.routes;
  routes.turn = turn_;
  routes.routers = routers_;
  newest_version_ = routes.warm.number;
  runner_.SetRoutes(std::make_shared<const Routes>(std::move(routes)), now());
}

// Lookups

void Reader::Submit(PendingLookup lookup) {
  const size_t row_bytes = lookup.request.ids.size() * bytes_per_id_;
  queue_.Add(std::move(lookup), row_bytes);
  DecideSoon();
}

void Reader::Release(size_t bytes, size_t late_bytes) {
  queue_.Release(0, bytes, late_bytes);
  if (!queue_.empty()) DecideSoon();
}

void Reader::DecideSoon() {
  if (std::exchange(decision_posted_, true)) return;
  process_.machine->Run(process_.life, [this] {
    decision_posted_ = false;
    Decide();
    Advance();
  });
}

void Reader::Decide() {
  LookupQueue::Decisions decisions = queue_.Decide(now(), 0);
  for (LookupQueue::Dispatch& dispatch : decisions.dispatches)
    runner_.Start(std::move(dispatch.lookups), now());
  for (const PendingLookup& lookup : decisions.refused) lookup.Fail({Code::kOverloaded, "the queue is full"});
  const Time when = decisions.decide_again_at;
  if (when >= decide_at_) return;
  decide_at_ = when;
  Later(when - world_.simulator.now(), [this, when] {
    if (decide_at_ == when) decide_at_ = kNever;
    Decide();
  });
}

void Reader::Advance() {
  runner_.Advance(now());
  if (const std::optional<Links::Wanted> wanted = paths_.TakeWanted()) {
    for (const std::vector<PeerId>* peers : {&wanted->all, &wanted->some}) {
      for (const PeerId peer : *peers) {
        if (!std::exchange(links_[peer].wanted, true)) Dial(peer, 0ns);
      }
    }
  }
  const Time when = std::max(world_.simulator.now(), std::min(caller_.next_tick(), runner_.next_tick()));
  if (when >= tick_at_) return;
  tick_at_ = when;
  Later(when - world_.simulator.now(), [this, when] {
    if (tick_at_ != when) return;
    tick_at_ = kNever;
    caller_.Tick(when);  // what came since then has not been read
  });
}

// Links

void Reader::Dial(PeerId peer, Duration delay) {
  Later(delay + (2 * world_.scenario.round_trip), [this, peer, generation = ++links_[peer].generation] {
    Link& link = links_[peer];
    const Process& server = world_.servers[peer]->process;
    if (generation != link.generation) return;
    if (!server.life->alive || now() < std::max(server.cut_until, server.life->paused_until))
      return Reconnect(peer);
    link.outgoing = link.incoming = {};
    caller_.OnConnected(peer, (*world_.routes.peers)[peer].kind, now());
  });
}

void Reader::Reconnect(PeerId peer) {
  Dial(peer, world_.simulator.Between(kRedialInterval, 2 * kRedialInterval));
}

void Reader::OnReset(PeerId peer) {
  if (!links_[peer].wanted) return;
  Later(world_.scenario.round_trip / 2, [this, peer] {
    Reconnect(peer);
    caller_.OnDisconnected(peer, {Code::kUnavailable, "connection reset"}, now());
  });
}

void Reader::Send(PeerId peer, uint64_t attempt, const Payload& payload) {
  Server& server = *world_.servers[peer];
  const size_t rows = payload.bytes.empty() ? 0 : RealRowsOf(*ShardCall::Parse(payload.bytes));
  const auto receive = [=, this, &server, call = payload.bytes,
                        generation = links_[peer].generation](Time arrived) {
    if (call.empty()) return SendReply(peer, generation, attempt, Bytes(), 0);
    server.OnCall(call, arrived, turn_, std::bind_front(&Reader::SendReply, this, peer, generation, attempt));
  };
  world_.network.Send(process_, server.process, links_[peer].outgoing,
                      kHeaderBytes + (rows * sizeof(uint64_t)), receive);
}

// On the server's processor.
void Reader::SendReply(PeerId peer, uint32_t generation, uint64_t attempt, const Result<Bytes>& reply,
                       size_t rows) {
  const Server& server = *world_.servers[peer];
  const Frame frame{.header = {.code = reply.status().code(), .call = attempt},
                    .payload = reply.ok() ? *reply : Bytes(),
                    .health = server.health()};
  world_.network.Send(server.process, process_, links_[peer].incoming, kHeaderBytes + (rows * kRealRowBytes),
                      [=, this](Time /*arrived*/) {
                        if (generation != links_[peer].generation) return;
                        process_.machine->Spend(kRoutingPerRow * rows);
                        caller_.OnReply(peer, frame, now());
                        Advance();
                      });
}

// Routers

void Router::OnCall(const Bytes& payload, Time arrived, uint64_t caller, Respond respond) {
  const ShardCall call = *ShardCall::Parse(payload);
  if (call.IsSuperseded(reader_.newest_version()))
    return respond(call.SupersededReply(reader_.newest_version()), 0);
  PendingLookup lookup({.ids = call.ids, .deadline = call.header.remaining_us * 1us}, arrived, nullptr);
  lookup.relayed = true;
  lookup.sections = call.sections;
  lookup.exact = {.number = call.header.number, .identity = call.header.version};
  lookup.caller = caller;
  lookup.patience = call.header.patience_us * 1us;
  lookup.done = [this, payload, call, respond = std::move(respond)](const AnswerPtr& answer) {
    if (answer->status().code() == Code::kCancelled) return;  // the run is over
    if (answer->status().code() == Code::kOverloaded)
      overloaded_until_ = process.machine->now() + kOverloadMemory;
    const Result<Bytes> reply = EncodeReply(call.header, *answer, reader_.newest_version());
    respond(reply, reply.ok() ? RealRowsOf(call) : 0);
  };
  reader_.Submit(std::move(lookup));
}

}  // namespace sheaf::read_sim
