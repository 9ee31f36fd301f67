#include "read_sim/reader.h"

#include <algorithm>

#include "base/status.h"

namespace sheaf::read_sim {
namespace {

constexpr size_t kHeaderBytes = 128;
constexpr Duration kRoutingPerRow = 15ns;
constexpr Duration kRedialInterval = 100ms;
constexpr Duration kDialTimeout = 5250ms;
constexpr Duration kLongestWarming = 500ms;

// On a plain plan, the real lookup's 60 calls are too small to pay, though a simulated one's 40 would.
double RowWeight(const Scenario& scenario) {
  return scenario.plain_plan ? 1 : 1.0 * kRealRowsPerId[kDenseTable] * kRealRowBytes / sizeof(uint64_t);
}

}  // namespace

Reader::Reader(World& world, const Process& process, const Options& options)
    : world_(world),
      process_(process),
      in_router_(options.router_rank.has_value()),
      turn_(options.router_rank.value_or(world.simulator.random().Below(1 << 20))),
      links_(world.catalog->routes.peers->size()),
      views_(world, process, in_router_, /*polls_routers=*/options.path != LookupPath::kDirect,
             std::bind_front(&Reader::Adopt, this)),
      caller_(*this, /*defences=*/true, world.counters),
      paths_(caller_, {.path = options.path,
                       .zone = options.zone,
                       .all_lanes = in_router_,
                       .in_router = in_router_,
                       .row_weight = RowWeight(world.scenario)}),
      runner_(*this, views_, caller_, paths_) {
  world.readers.push_back(this);
  if (!in_router_) routers_ = world.catalog->routes.routers;
  std::ranges::sort(routers_, {}, [&](PeerId router) { return Mix((turn_ << 20) + router); });
  const bool only_sparse =
      in_router_ && world.scenario.path == LookupPath::kAuto && !world.scenario.plain_plan;
  bytes_per_id_ = kRealRowBytes * kRealRowsPerId[only_sparse ? kSparseTable : kDenseTable];
}

void Reader::Later(Duration delay, Task task) {
  process_.Later(delay, [this, task = std::move(task)] {
    task();
    Advance();
  });
}

// Views

// A new version is warm once its cache is filled, which takes a while only with Scenario::leases.
void Reader::Adopt(const CatalogPtr& catalog) {
  if (catalog->sequence <= catalog_->sequence) return;
  catalog_ = catalog;
  if (model_ == 0 && catalog->routes.has_model) model_ = catalog->model;
  if (warm_ && world_.scenario.leases) {
    Later(world_.simulator.Between(0ns, kLongestWarming), [this] {
      warm_ = catalog_;
      ShareRoutes();
    });
  } else {
    warm_ = catalog;
  }
  ShareRoutes();
  Advance();
}

void Reader::ShareRoutes() {
  Routes routes = catalog_->routes;
  routes.turn = turn_;
  routes.routers = routers_;
  routes.warm = warm_->routes.warm;
  routes.caches = warm_->routes.caches;
  if (!in_router_ && model_ != 0 && !catalog_->Has(model_))
    routes.outage = {Code::kNotFound, "the model was dropped"};
  const VersionPtr pinned = routes.Pin(0);
  warm_version_ = pinned ? pinned->number() : 0;
  runner_.SetRoutes(std::make_shared<const Routes>(std::move(routes)), now());
}

void Reader::PrepareForSecondOpinions() {
  paths_.PrepareForSecondOpinions();
  Advance();
}

// Lookups

void Reader::Submit(PendingLookup lookup) {
  const size_t row_bytes = lookup.request.ids.size() * bytes_per_id_;
  queue_.Add(std::move(lookup), row_bytes);
  DecideSoon();
}

void Reader::Release(size_t thread, size_t bytes, size_t late_bytes) {
  queue_.Release(thread, bytes, late_bytes);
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
  is_starting_ = true;
  for (LookupQueue::Dispatch& dispatch : decisions.dispatches)
    runner_.Start(std::move(dispatch.lookups), now());
  is_starting_ = false;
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
  if (const std::optional<Links::Wanted> wanted = paths_.TakeWanted()) Keep(*wanted);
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

void Reader::Keep(const Links::Wanted& wanted) {
  std::vector<bool> kept(links_.size());
  for (const std::vector<PeerId>* peers : {&wanted.all, &wanted.some}) {
    for (const PeerId peer : *peers) {
      kept[peer] = true;
      if (std::exchange(links_[peer].wanted, true)) continue;
      caller_.OnFirstDial(peer, now());
      Dial(peer, 0ns);
    }
  }
  for (PeerId peer = 0; peer < links_.size(); ++peer) {
    if (kept[peer] || !links_[peer].wanted) continue;
    links_[peer] = {.generation = links_[peer].generation + 1};
    caller_.OnDisconnected(peer, {Code::kUnavailable, "it is no longer wanted"}, now());
  }
}

bool Reader::settled() const {
  return std::ranges::none_of(
      links_, [](const Link& link) { return link.dialled_at != kNever && link.failure.ok(); });
}

bool Reader::LosesPackets(PeerId peer) const {
  const Link& link = links_[peer];
  const bool was_cut = world_.network.CutUntil(process_, world_.servers[peer]->process) > link.opened_at;
  return was_cut && std::max(link.outgoing, link.incoming) > now() + world_.scenario.round_trip;
}

Status Reader::FailureOf(PeerId peer) const {
  const Link& link = links_[peer];
  const bool is_slow = link.failure.ok() && link.dialled_at <= now() - HedgedCaller::kSilence;
  return is_slow ? Status(Code::kUnavailable, "it does not greet") : link.failure;
}

void Reader::Dial(PeerId peer, Duration delay) {
  links_[peer].dialled_at = std::min(links_[peer].dialled_at, now());
  Later(delay + (2 * world_.scenario.round_trip), [this, peer, generation = ++links_[peer].generation] {
    Link& link = links_[peer];
    const Process& server = world_.servers[peer]->process;
    if (generation != link.generation) return;
    if (!server.life->alive) return Fail(peer, "connection refused");
    if (now() < std::max(world_.network.CutUntil(process_, server), server.life->paused_until))
      return now() - link.dialled_at < kDialTimeout ? DialAgain(peer) : Fail(peer, "it does not greet");
    link = {.wanted = true, .generation = generation, .opened_at = now()};
    caller_.OnConnected(peer, world_.PeerAt(peer).kind, now());
  });
}

void Reader::DialAgain(PeerId peer) {
  Dial(peer, world_.simulator.Between(kRedialInterval, 2 * kRedialInterval));
}

void Reader::Reconnect(PeerId peer) {
  links_[peer].failure = {Code::kUnavailable, "it went silent"};
  DialAgain(peer);
}

void Reader::Fail(PeerId peer, const char* why) {
  links_[peer].failure = {Code::kUnavailable, why};
  DialAgain(peer);
  caller_.OnDisconnected(peer, links_[peer].failure, now());
}

void Reader::OnReset(PeerId peer) {
  if (!links_[peer].wanted) return;
  Later(world_.scenario.round_trip / 2, [this, peer] {
    if (links_[peer].wanted) Fail(peer, "connection reset");
  });
}

void Reader::Send(PeerId peer, uint64_t attempt, const Payload& payload) {
  Server& server = *world_.servers[peer];
  const size_t rows = payload.bytes.empty() ? 0 : RealRowsOf(*ShardCall::Parse(payload.bytes));
  if (payload.bytes.empty()) {
    world_.simulator.Count("messages: probes");
  } else if (rows == 0) {
    world_.simulator.Count(is_starting_ ? "messages: first questions" : "messages: second opinions");
  }
  const auto receive = [=, this, &server, call = payload.bytes,
                        generation = links_[peer].generation](Time arrived) {
    if (call.empty()) return SendReply(peer, generation, attempt, Bytes(), 0);
    server.OnCall(call, arrived, turn_, std::bind_front(&Reader::SendReply, this, peer, generation, attempt));
  };
  world_.network.Send({process_}, server.ThreadOf(turn_), links_[peer].outgoing,
                      kHeaderBytes + (rows * sizeof(uint64_t)), receive);
}

// On the server's processor.
void Reader::SendReply(PeerId peer, uint32_t generation, uint64_t attempt, const Result<Bytes>& reply,
                       size_t rows) {
  Server& server = *world_.servers[peer];
  const Thread thread = server.ThreadOf(turn_);
  const Frame frame{.header = {.code = reply.status().code(), .call = attempt},
                    .payload = reply.ok() ? *reply : Bytes::Copy(AsBytes(reply.status().message())),
                    .health = server.HealthAt(thread.machine->now()),
                    .reason = reply.status().reason()};
  world_.network.Send(thread, {process_}, links_[peer].incoming, kHeaderBytes + (rows * kRealRowBytes),
                      [=, this](Time /*arrived*/) {
                        if (generation != links_[peer].generation) return;
                        process_.machine->Spend(kRoutingPerRow * rows);
                        caller_.OnReply(peer, frame, now());
                        Advance();
                      });
}

}  // namespace sheaf::read_sim
