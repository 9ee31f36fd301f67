// Stands in for Driver and StreamTransport, around the production Dispatcher.
#include <algorithm>

#include "base/status.h"
#include "flight/dispatcher.h"
#include "read_sim/reader.h"

namespace sheaf::read_sim {
namespace {

constexpr Duration kGreetingInterval = 20ms;  // at which a dial looks whether it would be greeted by now
constexpr Duration kResendInterval = 1s;      // of a dial's lost packet

class FlightReader final : public Reader, private Transport, private Dispatcher::Host {
 public:
  FlightReader(World& world, const Process& process, const Options& options)
      : Reader(world, process, options),
        links_(world.catalog->routes.peers->size()),
        dispatcher_(*this, {*this, views(), counters_, timetable_, std::make_shared<SharedBudget>()},
                    {.paths = {.path = options.path,
                               .zone = options.zone,
                               .is_busy = in_router_,
                               .row_weight = row_weight()},
                     .in_router = in_router_,
                     .seed = world.simulator.random().Next()}) {}

  void Submit(PendingLookup lookup) override {
    Lookups lookups;
    lookups.push_back(std::move(lookup));
    dispatcher_.Add(std::move(lookups));
    if (!is_boarding_) EndTurnSoon();
  }

  void PrepareForDoubt() override {
    dispatcher_.PrepareForDoubt(now());
    EndTurnSoon();
  }

  void OnReset(PeerId peer) override {
    if (links_[peer].state != State::kClosed)
      OnLink(peer, world_.scenario.round_trip / 2, [=, this] { Fail(peer, "connection reset"); });
  }

  ThreadLoad load() const override { return timetable_.load(); }
  bool settled() const override { return !turn_will_end_ && dispatcher_.dialling().settled(); }

 private:
  enum class State : uint8_t { kClosed, kOpening, kOpen };
  struct Link {
    State state = State::kClosed;
    uint32_t generation = 0;
    std::shared_ptr<Streams> streams = std::make_shared<Streams>();
    Time opened_at;
    uint32_t replies_owed = 0;
    bool is_muted = false;
    std::vector<Frame> unread;
  };

  void SetRoutes(std::shared_ptr<const Routes> routes) override {
    dispatcher_.SetRoutes(std::move(routes), now());
    EndTurnSoon();
  }
  void Sample(const PendingLookup& /*lookup*/, const VersionRoutes& /*version*/, Time /*now*/) override {}

  // Turns

  // What is ready by now comes first, as it does in one turn of an event loop.
  void EndTurnSoon() {
    if (std::exchange(turn_will_end_, true)) return;
    process_.machine->Run(process_.life,
                          [this, seen_until = world_.simulator.now()] { EndTurn(seen_until); });
  }

  void EndTurn(Time seen_until) {
    if (std::exchange(has_heard_, false) || seen_until >= tick_at_) Poll();
    dispatcher_.Advance(now(), seen_until);
    dispatcher_.HandOver(now());
    turn_will_end_ = false;
    is_boarding_ = dispatcher_.is_boarding();
    world_.calls += counters_.calls.value() - std::exchange(calls_, counters_.calls.value());
    world_.hedges += counters_.hedges.value() - std::exchange(hedges_, counters_.hedges.value());
    Flush(in_router_ ? std::span<const PeerId>() : dispatcher_.LastAwaited());
    tick_at_ = dispatcher_.next_tick();
    if (tick_at_ < timer_at_) SetTimer();
  }

  // A timer is not cancelled, but set again if it fires too soon.
  void SetTimer() {
    timer_at_ = tick_at_;
    process_.Later(std::max(tick_at_, now()) - world_.simulator.now(), [this, when = tick_at_] {
      if (timer_at_ != when) return;
      timer_at_ = kNever;
      if (tick_at_ <= world_.simulator.now()) return EndTurnSoon();
      if (tick_at_ != kNever) SetTimer();
    });
  }

  // Links

  // Unless the link has been closed by then.
  void OnLink(PeerId peer, Duration delay, Task task) {
    process_.Later(delay, [this, peer, generation = links_[peer].generation, task = std::move(task)] {
      if (generation == links_[peer].generation) task();
    });
  }

  Status Open(PeerId peer, const Peer& /*server*/) override {
    SHEAF_CHECK(std::exchange(links_[peer].state, State::kOpening) == State::kClosed);
    world_.simulator.Count("messages: dials");
    ++dials_;
    OnLink(peer, 2 * world_.scenario.round_trip, [=, this] { AwaitGreeting(peer); });
    return {};
  }

  void AwaitGreeting(PeerId peer) {
    const Process& server = world_.servers[peer]->process;
    const auto again = [=, this] { AwaitGreeting(peer); };
    if (IsCutFrom(peer)) return OnLink(peer, kResendInterval, again);
    if (!server.life->alive) return Fail(peer, "connection refused");
    if (now() < server.life->paused_until) return OnLink(peer, kGreetingInterval, again);
    links_[peer].state = State::kOpen;
    links_[peer].opened_at = now();
    dispatcher_.OnOpen(peer, now());
    EndTurnSoon();
  }

  void Fail(PeerId peer, const char* why) {
    Close(peer);
    dispatcher_.OnClosed(peer, {Code::kUnavailable, why}, now());
    EndTurnSoon();
  }

  void Close(PeerId peer) override {
    links_[peer] = {.generation = links_[peer].generation + 1};
    std::erase(owing_, peer);
  }

  Time CutUntil(PeerId peer) const {
    return world_.network.CutUntil(process_, world_.servers[peer]->process);
  }
  bool IsCutFrom(PeerId peer) const { return now() < CutUntil(peer); }

  bool ReachesMachine(PeerId peer) const override {
    const Link& link = links_[peer];
    if (link.state == State::kOpening) return !IsCutFrom(peer);
    return CutUntil(peer) <= link.opened_at ||
           std::max(link.streams->outgoing, link.streams->incoming) <= now() + world_.scenario.round_trip;
  }

  void Send(PeerId peer, uint64_t number, const Bytes& call) override {
    Link& link = links_[peer];
    SHEAF_CHECK(link.state == State::kOpen);
    if (link.replies_owed++ == 0) owing_.push_back(peer);
    Exchange(peer, *link.streams, number, call,
             [this, peer, &link, generation = link.generation, kept = link.streams](const Frame& reply) {
               if (generation != link.generation) return;
               link.unread.emplace_back(reply).arrived = now();
               if (!link.is_muted) Read(peer);
             });
  }

  void Read(PeerId peer) {
    Link& link = links_[peer];
    for (Frame& reply : std::exchange(link.unread, {})) {
      if (--link.replies_owed == 0) std::erase(owing_, peer);
      dispatcher_.OnReply(peer, std::move(reply), now());
      has_heard_ = true;
      EndTurnSoon();
    }
  }

  void Flush(std::span<const PeerId> last) override {
    for (const PeerId peer : owing_) {
      Link& link = links_[peer];
      link.is_muted = !last.empty() && std::ranges::count(last, peer) == 0;
      if (!link.is_muted && !link.unread.empty()) OnLink(peer, 0ns, [=, this] { Read(peer); });
    }
  }

  void Poll() override {
    for (const PeerId peer : std::vector(owing_)) Read(peer);
    has_heard_ = false;
  }

  std::vector<Link> links_;  // by PeerId
  std::vector<PeerId> owing_;
  bool turn_will_end_ = false;
  bool has_heard_ = false;
  bool is_boarding_ = false;
  Time tick_at_ = kNever;
  Time timer_at_ = kNever;
  CallCounters counters_;
  uint64_t calls_ = 0;  // of those, as the world has them
  uint64_t hedges_ = 0;
  Timetable timetable_;
  Dispatcher dispatcher_;
};

}  // namespace

std::unique_ptr<Reader> Reader::Make(World& world, const Process& process, const Options& options) {
  return std::make_unique<FlightReader>(world, process, options);
}

}  // namespace sheaf::read_sim
