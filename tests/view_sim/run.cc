#include "view_sim/run.h"

#include "base/log_hook.h"
#include "view_sim/nemesis.h"

namespace sheaf::view_sim {
namespace {

constexpr int kRounds = 10;
constexpr Duration kConnectTimeout = 5s;
constexpr Duration kNewReadersTime = 2s;  // after it has connected
constexpr Duration kSettlingTime = 4s;    // for the servers
constexpr Duration kPatience = 20s;
constexpr std::array<size_t, 6> kShardCounts = {1, 1, 2, 2, 3, 12};
constexpr std::array kPaths = {LookupPath::kAuto, LookupPath::kAuto, LookupPath::kRouters,
                               LookupPath::kDirect};

class Run {
 public:
  Run(uint64_t seed, bool print)
      : simulator_(seed, print),
        cluster_{network_, simulator_.Pick(kShardCounts), simulator_.random().Below(4),
                 1 + simulator_.random().Below(3), simulator_.Chance(0.25)} {}

  sim::RunResult Finish() && {
    for (const std::string& machine : kRankers) seats_.push_back({machine, DrawConfig(machine)});
    simulator_.RunFor(kSettlingTime);
    for (int round = 0; round < kRounds && simulator_.failure().empty(); ++round) {
      for (Seat& seat : seats_) Occupy(seat);
      for (uint32_t faults = 1 + simulator_.random().Below(3); faults > 0; --faults) {
        nemesis_.Strike();
        simulator_.RunFor(simulator_.Between(0s, 4s));
      }
      simulator_.RunFor(kSettlingTime);
      simulator_.Trace("readers are compared");
      for (Router& router : cluster_.routers) {
        if (router.life->alive && router.life->paused_until <= simulator_.now()) Compare(*router.reader);
      }
      for (Seat& seat : seats_) {
        if (seat.reader && !Compare(*seat.reader)) seat.reader = nullptr;
      }
    }
    simulator_.DropEvents();
    return {simulator_.failure(), simulator_.fingerprint(), simulator_.counts()};
  }

 private:
  struct Seat {
    std::string machine;
    ClusterConfig config;
    std::unique_ptr<Reader> reader;
  };

  ClusterConfig DrawConfig(const std::string& machine) {
    ClusterConfig config = cluster_.config;
    config.path = cluster_.routers.empty() ? LookupPath::kAuto : simulator_.Pick(kPaths);
    if (simulator_.Chance(0.6)) config.model = kModel;
    if (simulator_.Chance(0.4)) config.controllers.clear();
    if (simulator_.Chance(0.3)) {
      config.routers.clear();
    } else if (config.path != LookupPath::kDirect && !config.routers.empty() && simulator_.Chance(0.3)) {
      config.seeds.clear();
    }
    simulator_.Trace(machine, " reads ", config.model, " on path ", static_cast<int>(config.path), " with ",
                     config.seeds.size(), " seeds, ", config.routers.size(), " routers and ",
                     config.controllers.size(), " controllers");
    return config;
  }

  // Some readers are idle until they are compared, and some start in the middle of trouble.
  void Occupy(Seat& seat) {
    if (!seat.reader || simulator_.Chance(0.25)) seat.reader = Connect(seat.machine, seat.config, false);
    if (seat.reader) seat.reader->SetBusy(simulator_.Chance(0.6));
  }

  std::unique_ptr<Reader> Connect(const std::string& machine, const ClusterConfig& config, bool is_router) {
    if (!simulator_.failure().empty()) return nullptr;
    simulator_.Trace("a new reader starts on ", machine);
    auto reader = std::make_unique<Reader>(network_, machine, config, is_router);
    const Time timeout_at = simulator_.now() + kConnectTimeout;
    const Status connected = reader->directory().Sync(kConnectTimeout);
    if (connected.ok()) return reader;
    simulator_.Trace("  it fails: ", connected.message());
    if (connected.code() == Code::kPermissionDenied && simulator_.now() < timeout_at &&
        HasASoundSeed(*reader))
      simulator_.Fail(machine, " was denied for a stranger's certificate");
    return nullptr;
  }

  bool HasASoundSeed(const Reader& reader) const {
    return std::ranges::any_of(network_.Resolve(reader.config.seeds), [&](const std::string& address) {
      const Server* seed = network_.At(address);
      return seed != nullptr && network_.Reaches(reader.machine, *seed);
    });
  }

  // Returns false if the reader has to connect again, as the manual says.
  bool Compare(Reader& running) {
    running.SetBusy(true);
    const std::unique_ptr<Reader> fresh = Connect(running.machine, running.config, running.in_router);
    if (fresh) fresh->SetBusy(true);
    simulator_.RunFor(kNewReadersTime);
    const auto is_ours = [&] { return fresh->shown().cluster == cluster_.leader.catalog.cluster; };
    if (!fresh || !fresh->CheckServed().ok() || !is_ours()) {
      simulator_.Count("no new reader is served");
      return running.directory().outage().code() != Code::kNotFound;
    }
    if (!MustFollow(running)) {
      simulator_.Count("it rightly keeps to another cluster");
      return false;
    }
    const auto has_lost_model = [&] { return running.MayKeepAnotherModelThan(fresh->shown().model_serial); };
    const auto is_settled = [&] {
      return WhyWorse(running, *fresh).empty() || has_lost_model() || !fresh->CheckServed().ok();
    };
    const Time began = simulator_.now();
    if (!simulator_.RunUntil(kPatience, is_settled)) {
      TraceWhatItFaces(running);
      simulator_.Fail(running.machine, " is worse off than a new reader: ", WhyWorse(running, *fresh));
    }
    simulator_.Count(has_lost_model()                ? "its model is gone"
                     : simulator_.now() - began > 5s ? "as good as new after over 5 s"
                                                     : "as good as new");
    return !has_lost_model();
  }

  std::set<std::string> KnownTo(const Reader& reader) const {
    const std::vector<std::string> seeds = network_.Resolve(reader.config.seeds);
    std::set<std::string> known(seeds.begin(), seeds.end());
    known.insert(reader.config.routers.begin(), reader.config.routers.end());
    known.insert(reader.config.controllers.begin(), reader.config.controllers.end());
    const std::shared_ptr<const View> view = reader.directory().view();
    for (const auto listed : {&View::nodes, &View::routers}) {
      for (const NodeInfo& server : view ? (*view).*listed : std::vector<NodeInfo>())
        known.insert(server.address);
    }
    return known;
  }

  // A reader follows only a restore of its own cluster. At the addresses that it knows, that must have a
  // router, a controller or most of the nodes. Unless it is a descendant, one must be out of doubt.
  bool MustFollow(const Reader& reader) const {
    const ClusterId own = reader.hello().cluster;
    const ClusterId live = cluster_.leader.catalog.cluster_id();
    if (!own.Contradicts(live)) return true;
    if (own.origin() != live.origin()) return false;
    size_t nodes = 0;
    bool has_more_than_nodes = false;
    bool is_heir = live.DescendsFrom(own.founding);
    for (const std::string& address : KnownTo(reader)) {
      const Server* server = network_.At(address);
      if (server == nullptr || !network_.Reaches(reader.machine, *server)) continue;
      const Hello hello = server->Greeting();
      if (hello.cluster.founding != live.founding) continue;
      is_heir |= !MayBeStale(server->health());
      has_more_than_nodes |= hello.role != Role::kShard;
      nodes += hello.role == Role::kShard ? 1 : 0;
    }
    const size_t seeds = network_.Resolve(reader.config.seeds).size();
    return is_heir && (has_more_than_nodes || 2 * nodes > (seeds == 0 ? cluster_.nodes.size() : seeds));
  }

  void TraceWhatItFaces(const Reader& reader) {
    simulator_.Trace(reader.machine, " is of ", reader.hello().cluster.ToString(), ", and finds:");
    for (const std::string& address : KnownTo(reader)) {
      const Server* server = network_.At(address);
      if (server == nullptr || !network_.Reaches(reader.machine, *server)) continue;
      const ClusterId cluster = server->Greeting().cluster;
      simulator_.Trace("  ", server->name, " at ", address, MayBeStale(server->health()) ? ", in doubt," : "",
                       " of ", cluster.ToString(), ", with ", cluster.ancestors.size(), " ancestors");
    }
  }

  static std::string WhyWorse(const Reader& running, const Reader& fresh) {
    const std::shared_ptr<const View> recorded = running.directory().view();
    if (running.shown().cluster != fresh.shown().cluster) return "it is in another cluster";
    // It may know of a drop, or of a move, that the new one has not heard of.
    if (GetViewRequest::Knowing(fresh.shown()).IsOlderThan(running.shown())) return "";
    if (const Status served = running.CheckServed(); !served.ok()) return served.message();
    if (running.shown().mark() < fresh.shown().mark()) return "it has an older version";
    for (size_t i = 0; i < recorded->nodes.size(); ++i) {
      if (running.Reached(recorded->nodes[i], Role::kShard) != nullptr &&
          running.Reached(running.shown().nodes[i], Role::kShard) == nullptr)
        return Cat("it calls ", recorded->nodes[i].name, " where it is not");
    }
    return "";
  }

  inline static const std::vector<std::string> kRankers = {"ranker-0", "ranker-1", "ranker-2"};

  sim::Simulator simulator_;
  Network network_{simulator_};
  Cluster cluster_;
  Nemesis nemesis_{network_, cluster_, kRankers};
  std::vector<Seat> seats_;
};

}  // namespace

sim::RunResult Simulate(uint64_t seed, bool print) {
  static const ThreadLogHook kQuiet = [](std::string_view /*level*/, std::string_view /*text*/) {};
  thread_log_hook = &kQuiet;
  return Run(seed, print).Finish();
}

}  // namespace sheaf::view_sim
