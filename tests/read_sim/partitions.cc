#include "read_sim/partitions.h"

#include <cmath>

#include "read_sim/judge.h"
#include "read_sim/leader.h"
#include "read_sim/nemesis.h"

namespace sheaf::read_sim {
namespace {

constexpr uint32_t kRankers = 6;
constexpr Duration kWarmUp = 1s;
constexpr std::array<Duration, 6> kDeadlines = {12ms, 12ms, 100ms, 100ms, 1s, 3s};
constexpr std::array kPlans = {Plan{.shards = 1}, Plan{.shards = 4},
                               Plan{.shards = 6, .lanes = 2, .wide_shards = 2}};
constexpr std::array<std::pair<LookupPath, const char*>, 4> kPaths = {{{LookupPath::kAuto, "auto"},
                                                                       {LookupPath::kAuto, "auto"},
                                                                       {LookupPath::kRouters, "routers"},
                                                                       {LookupPath::kDirect, "direct"}}};

template <class Items>
auto Draw(Random& random, const Items& items) {
  return items[random.Below(items.size())];
}

Scenario DrawScenario(uint64_t seed, Random& random) {
  const Plan plan = Draw(random, kPlans);
  return {.seed = seed,
          .length = 60s,
          .plan = plan,
          .plain_plan = !plan.split(),
          .routers = 1 + random.Below(4),
          .shard_machines = plan.shards * World::kReplicas,
          .round_trip = Draw(random, std::array<Duration, 3>{100us, 500us, 2ms}),
          .leases = true};
}

// All of them cached, or one, a few or many that are not.
Ids DrawIds(Random& random) {
  if (random.Below(5) == 0) return {{2, 0}, {random.Below(kHotIds), random.Below(kHotIds)}};
  Ids ids{Draw(random, std::array<std::array<uint32_t, 2>, 4>{{{1, 0}, {0, 1}, {3, 1}, {20, 4}}}), {}};
  ids.values.resize(ids.lengths[kDenseTable] + ids.lengths[kSparseTable]);
  for (uint64_t& id : ids.values) id = random.Below(5) == 0 ? random.Below(kHotIds) : random.Next();
  return ids;
}

class Run {
 public:
  Run(uint64_t seed, bool print) : random_(Mix(seed)), world_(DrawScenario(seed, random_), print) {}

  sim::RunResult Finish() && {
    sim::Simulator& simulator = world_.simulator;
    const Scenario& scenario = world_.scenario;
    simulator.Trace(scenario.plan.shards, " shards, ", scenario.routers, " routers, a round trip of ",
                    scenario.round_trip / 1us, " us");
    simulator.RunFor(kWarmUp);
    end_ = simulator.now() + scenario.length;
    for (Seat& seat : seats_) {
      Connect(seat);
      Repeat(Draw(random_, std::array<Duration, 3>{30ms, 150ms, 700ms}), [this, &seat] { LookUp(seat); });
      Repeat(30s, [this, &seat] { Connect(seat); });
    }
    Repeat(Draw(random_, std::array<Duration, 3>{3s, 7s, 12s}), [this] { Upset(); });
    simulator.RunFor(scenario.length + kDeadlines.back() + 1s);
    if (unanswered_ > 0) simulator.Fail(unanswered_, " lookups were never answered");
    simulator.DropEvents();

    sim::RunResult result{simulator.failure(), simulator.fingerprint() ^ judge_.fingerprint(),
                          simulator.counts()};
    result.counts["messages: calls"] = world_.calls;
    result.counts["messages: hedges"] = world_.hedges;
    result.counts["sum of the fingerprints"] = result.fingerprint;
    return result;
  }

 private:
  // A ranker's machine, and the newest of its processes.
  struct Seat {
    Machine* machine;
    Ranker* ranker = nullptr;
  };

  std::vector<const Machine*> AddSeats() {
    std::vector<const Machine*> machines;
    while (seats_.size() < kRankers)
      machines.push_back(seats_.emplace_back(Seat{&world_.AddMachine(0)}).machine);
    return machines;
  }

  Duration Within(Duration most) { return std::chrono::duration_cast<Duration>(most * random_.Fraction()); }

  void Repeat(Duration mean_gap, const Task& task) {
    const auto gap = std::chrono::duration_cast<Duration>(mean_gap * -std::log1p(-random_.Fraction()));
    if (world_.simulator.now() + gap >= end_) return;
    world_.simulator.After(life_, gap, [=, this] {
      task();
      Repeat(mean_gap, task);
    });
  }

  // Faults and commands come close together, which leaves readers time to settle before the next.
  void Upset() {
    sim::Simulator& simulator = world_.simulator;
    for (uint32_t faults = random_.Below(4); faults > 0; --faults)
      simulator.After(life_, Within(1s), [this] { nemesis_.Strike(); });
    const uint32_t command = random_.Below(8);
    if (command == 0) {
      simulator.After(life_, Within(1500ms), [this] { leader_.Drop(); });
      simulator.After(life_, 5s + Within(3s), [this] { MakeTheModelAnew(); });
    } else if (command < 7) {
      simulator.After(life_, Within(1500ms), [this] { leader_.Publish(); });
    }
  }

  void MakeTheModelAnew() {
    leader_.Publish();
    for (Seat& seat : seats_) world_.simulator.After(life_, Within(2s), [this, &seat] { Connect(seat); });
  }

  void Connect(Seat& seat) {
    if (seat.ranker != nullptr) {
      world_.simulator.After(life_, kDeadlines.back() + 10ms,
                             [old = seat.ranker] { old->process.life->alive = false; });
    }
    const auto position = static_cast<uint32_t>(&seat - seats_.data());
    const auto [path, path_name] = Draw(random_, kPaths);
    const Reader::Options options{.path = path, .zone = random_.Below(3) == 0 ? "" : World::ZoneOf(position)};
    seat.ranker = &rankers_.emplace_back(world_, *seat.machine,
                                         Cat("ranker-", position, " (", path_name, ")"), options);
    world_.simulator.Trace(seat.ranker->name, " connects");
  }

  void LookUp(const Seat& seat) {
    for (uint32_t burst = random_.Below(8) == 0 ? 4 : 1; burst > 0; --burst) {
      Ranker& ranker = *seat.ranker;
      Asked asked = DrawLookup(ranker);
      if (asked.at < ranker.ready_at()) continue;
      ++unanswered_;
      ranker.LookUp(std::move(asked), [this, &ranker](const Asked& lookup, const Answer& answer) {
        --unanswered_;
        judge_.OnAnswer(ranker, lookup, answer, /*is_calm=*/lookup.at >= nemesis_.calm_from());
      });
    }
  }

  // One in eight is a snapshot's, and one in eight has another ranker's floor.
  Asked DrawLookup(const Ranker& ranker) {
    Asked asked{.ids = DrawIds(random_),
                .allowed = Draw(random_, kDeadlines),
                .allow_partial = random_.Below(4) == 0,
                .at = world_.simulator.now(),
                .returned = leader_.returned()};
    const uint32_t kind = random_.Below(8);
    const Ranker& other = *Draw(random_, seats_).ranker;
    const std::vector<VersionPtr>& versions = ranker.reader->catalog()->routes.versions;
    const uint64_t which = random_.Next();
    if (kind == 0 && !versions.empty()) asked.snapshot = versions[which % versions.size()]->number();
    if (kind == 1 && other.reader->model() == ranker.reader->model()) asked.min_version = other.last_version;
    return asked;
  }

  Random random_;  // nothing that a reader does draws from it
  World world_;
  const sim::LifeHandle life_ = sim::NewLife("run");
  Leader leader_{world_};
  Judge judge_{world_};
  std::vector<Seat> seats_;
  Nemesis nemesis_{world_, *leader_.process.machine, AddSeats(), random_.Next()};
  std::deque<Ranker> rankers_;
  Time end_;
  uint64_t unanswered_ = 0;
};

}  // namespace

sim::RunResult SimulatePartitions(uint64_t seed, bool print) { return Run(seed, print).Finish(); }

}  // namespace sheaf::read_sim
