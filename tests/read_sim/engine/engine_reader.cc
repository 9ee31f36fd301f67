// Stands in for Engine, Worker and Links, around the production queue, runner, path chooser and caller.
#include <algorithm>

#include "base/status.h"
#include "engine/batch_runner.h"
#include "engine/lookup_queue.h"
#include "read_sim/reader.h"

namespace sheaf::read_sim {
namespace {

constexpr Duration kRedialInterval = 100ms;
constexpr Duration kDialTimeout = 5250ms;

class EngineReader final : public Reader, private HedgedCaller::Transport, private BatchRunner::Host {
 public:
  EngineReader(World& world, const Process& process, const Options& options);

  void Submit(PendingLookup lookup) override;
  void PrepareForDoubt() override;
  void OnReset(PeerId peer) override;
  bool settled() const override;

 private:
  struct Link {
    bool wanted = false;
    uint32_t generation = 0;  // of the connection
    Streams streams;
    Time opened_at;
    Time dialled_at = kNever;  // while a dial is under way
    Status failure;            // the last since it was open
  };

  void SetRoutes(std::shared_ptr<const Routes> routes) override;
  void Send(PeerId peer, uint64_t attempt, const Payload& payload) override;
  void Reconnect(PeerId peer) override;
  bool LosesPackets(PeerId peer) const override;
  std::string NameOf(PeerId peer) const override { return world_.PeerAt(peer).info.name; }
  Status FailureOf(PeerId peer) const override;
  void Sample(const PendingLookup& /*lookup*/, const VersionRoutes& /*version*/, Time /*now*/) override {}
  void Release(size_t thread, size_t bytes, size_t late_bytes) override;
  SharedBudget& budget() override { return *budget_; }
  void Enqueue(PendingLookup lookup) override { Submit(std::move(lookup)); }

  // Runs the task on its processor, and then Advance().
  void Later(Duration delay, Task task);
  void Keep(const Links::Wanted& wanted);
  void Dial(PeerId peer, Duration delay);
  void DialAgain(PeerId peer);
  void Fail(PeerId peer, const char* why);
  void DecideSoon();
  void Decide();
  void Advance();

  std::vector<Link> links_;  // by PeerId
  size_t bytes_per_id_ = 0;
  bool decision_posted_ = false;
  Time decide_at_ = kNever;
  Time tick_at_ = kNever;
  HedgedCaller::Counters counters_;
  uint64_t calls_ = 0;  // of those, as the world has them
  uint64_t hedges_ = 0;

  const std::shared_ptr<SharedBudget> budget_ = std::make_shared<SharedBudget>();
  LookupQueue queue_{1, budget_};
  HedgedCaller caller_;
  PathChooser paths_;
  BatchRunner runner_;
};

EngineReader::EngineReader(World& world, const Process& process, const Options& options)
    : Reader(world, process, options),
      links_(world.catalog->routes.peers->size()),
      caller_(*this, /*defences=*/true, counters_),
      paths_(caller_, {.path = options.path,
                       .zone = options.zone,
                       .all_lanes = in_router_,
                       .in_router = in_router_,
                       .row_weight = row_weight()}),
      runner_(*this, views(), caller_, paths_) {
  const bool only_sparse =
      in_router_ && world.scenario.path == LookupPath::kAuto && !world.scenario.plain_plan;
  bytes_per_id_ = kRealRowBytes * kRealRowsPerId[only_sparse ? kSparseTable : kDenseTable];
}

void EngineReader::SetRoutes(std::shared_ptr<const Routes> routes) {
  runner_.SetRoutes(std::move(routes), now());
  Advance();
}

void EngineReader::Later(Duration delay, Task task) {
  process_.Later(delay, [this, task = std::move(task)] {
    task();
    Advance();
  });
}

void EngineReader::PrepareForDoubt() {
  paths_.PrepareForSecondOpinions();
  Advance();
}

// Lookups

void EngineReader::Submit(PendingLookup lookup) {
  const size_t row_bytes = lookup.request.ids.size() * bytes_per_id_;
  queue_.Add(std::move(lookup), row_bytes);
  DecideSoon();
}

void EngineReader::Release(size_t thread, size_t bytes, size_t late_bytes) {
  queue_.Release(thread, bytes, late_bytes);
  if (!queue_.empty()) DecideSoon();
}

void EngineReader::DecideSoon() {
  if (std::exchange(decision_posted_, true)) return;
  process_.machine->Run(process_.life, [this] {
    decision_posted_ = false;
    Decide();
    Advance();
  });
}

void EngineReader::Decide() {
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

void EngineReader::Advance() {
  runner_.Advance(now());
  world_.calls += counters_.calls.value() - std::exchange(calls_, counters_.calls.value());
  world_.hedges += counters_.hedges.value() - std::exchange(hedges_, counters_.hedges.value());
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

void EngineReader::Keep(const Links::Wanted& wanted) {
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

bool EngineReader::settled() const {
  return std::ranges::none_of(
      links_, [](const Link& link) { return link.dialled_at != kNever && link.failure.ok(); });
}

bool EngineReader::LosesPackets(PeerId peer) const {
  const Link& link = links_[peer];
  const bool was_cut = world_.network.CutUntil(process_, world_.servers[peer]->process) > link.opened_at;
  return was_cut &&
         std::max(link.streams.outgoing, link.streams.incoming) > now() + world_.scenario.round_trip;
}

Status EngineReader::FailureOf(PeerId peer) const {
  const Link& link = links_[peer];
  const bool is_slow = link.failure.ok() && link.dialled_at <= now() - HedgedCaller::kSilence;
  return is_slow ? Status(Code::kUnavailable, "it does not greet") : link.failure;
}

void EngineReader::Dial(PeerId peer, Duration delay) {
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

void EngineReader::DialAgain(PeerId peer) {
  Dial(peer, world_.simulator.Between(kRedialInterval, 2 * kRedialInterval));
}

void EngineReader::Reconnect(PeerId peer) {
  links_[peer].failure = {Code::kUnavailable, "it went silent"};
  DialAgain(peer);
}

void EngineReader::Fail(PeerId peer, const char* why) {
  links_[peer].failure = {Code::kUnavailable, why};
  DialAgain(peer);
  caller_.OnDisconnected(peer, links_[peer].failure, now());
}

void EngineReader::OnReset(PeerId peer) {
  if (!links_[peer].wanted) return;
  Later(world_.scenario.round_trip / 2, [this, peer] {
    if (links_[peer].wanted) Fail(peer, "connection reset");
  });
}

void EngineReader::Send(PeerId peer, uint64_t attempt, const Payload& payload) {
  Exchange(peer, links_[peer].streams, attempt, payload.bytes,
           [this, peer, generation = links_[peer].generation](const Frame& reply) {
             if (generation != links_[peer].generation) return;
             caller_.OnReply(peer, reply, now());
             Advance();
           });
}

}  // namespace

std::unique_ptr<Reader> Reader::Make(World& world, const Process& process, const Options& options) {
  return std::make_unique<EngineReader>(world, process, options);
}

}  // namespace sheaf::read_sim
