// Decides where one thread's calls go, and so which peers it needs. It owns no socket, thread or clock.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "batch/batch.h"
#include "calls/links.h"
#include "config/cluster_config.h"
#include "engine/steering.h"

namespace sheaf {

// Whom to ask, best first, for one version.
struct Candidates {
  static constexpr size_t kRouterOrders = 6;  // even turns for one, two or three routers

  std::vector<std::vector<PeerId>> by_shard;  // the holders, then `last_resorts` routers
  size_t last_resorts = 0;
  std::array<std::vector<PeerId>, kRouterOrders> routers;
};

// On the automatic path, rows cross the network once where that is cheaper, and small calls merge in a router
// where that is. Each group of tables is called directly if its calls would be large, and the shards are in
// reach. A split plan's wide tables are sparse by design, and go to a router. With no usable router, or
// while routers are slow or lack a shard (see Detour), everything is called directly.
//
// A group's shards are connected to once most batches would gain by calling them, and routers serve it
// meanwhile.
class PathChooser {
 public:
  struct Options {
    LookupPath path = LookupPath::kAuto;
    std::string zone;
    size_t thread = 0;
    size_t most_connections = SIZE_MAX;  // that it opens only because that is cheaper than routers
    size_t usual_in_process = SIZE_MAX;  // likewise, of all the process's choosers together
    size_t most_in_process = SIZE_MAX;   // Beyond that, a node is dialled only when a call needs it.
    size_t most_in_need = SIZE_MAX;      // Likewise of its own.
    size_t other_files = 0;              // its thread's other descriptors, which count in most_in_process
    bool all_lanes = false;              // a busy engine uses them in turn; a quiet one keeps to one
    bool in_router = false;              // whose callers have other routers to turn to
    double row_weight = 1;               // above 1 where small rows stand for larger ones, as in a simulation
  };

  // From worst to best.
  enum class Reach : uint8_t { kNone, kSoon, kNow };

  struct Server {
    PeerId peer;
    uint32_t shard;   // one that it holds, or kAnyShard
    bool is_dialled;  // or will be
  };

  PathChooser(HedgedCaller& caller, Options options);
  PathChooser(const PathChooser&) = delete;
  PathChooser& operator=(const PathChooser&) = delete;
  ~PathChooser();

  bool in_router() const { return options_.in_router; }
  size_t thread() const { return options_.thread; }
  const Routes& routes() const { return *routes_; }
  Steering& steering() { return steering_; }

  void SetRoutes(std::shared_ptr<const Routes> routes);
  // The version must be one of the routes'.
  BatchPath Choose(const VersionRoutes& version, const ByGroup<Demand>& demand, Time now);
  // Whom to ask for no rows, other than those `asked`: a shard, or kAnyShard. None if nobody else is in
  // reach or worth waiting for.
  std::optional<uint32_t> ChooseAny(const VersionRoutes& version, uint32_t lane,
                                    std::span<const uint32_t> asked, Time now);
  // Each that can give a second opinion, best first. With no usable router, its lane's nodes are then wanted.
  std::vector<Server> ServersToAsk(const VersionRoutes& version, uint32_t lane, Time now);
  // Wants the nodes that ServersToAsk() would, for each version, if they are affordable.
  void PrepareForSecondOpinions();
  std::shared_ptr<const Candidates> CandidatesOf(const VersionRoutes& version);
  // Whether a routed call should be given up for direct ones.
  bool ShouldLeaveRouters(Time now) { return options_.path == LookupPath::kAuto && !AnyRouterIsUsable(now); }
  // When a batch could be called directly, if the steering asks for a detour.
  Reach ReachOfDetour(const VersionRoutes& version, const ByGroup<Demand>& demand, Time now);

  // Gives up the connections that it cannot afford, once routers have been serving for a while. Other threads
  // change what it can afford, so an idle one is reviewed too.
  void Review(Time now);
  Time review_at() const {
    const bool is_limited = options_.most_connections != SIZE_MAX && !options_.in_router;
    return is_limited && nodes_wanted_ > 0 ? next_review_ : kNever;
  }

  // If that has changed since it was last asked.
  std::optional<Links::Wanted> TakeWanted();
  bool wants_other_peers() const { return wanted_changed_; }

 private:
  struct Known {
    VersionPtr version;
    ByGroup<bool> called_directly{};
    std::shared_ptr<const Candidates> candidates;  // made when first needed
  };
  struct ShardRange {
    uint32_t first;
    uint32_t width;

    bool Has(uint32_t shard) const { return shard >= first && shard < first + width; }
  };

  static ShardRange ShardsOf(const Plan& plan, Group group, uint32_t lane);
  // The first shard that `suits`, trying its `own` before the rest.
  template <class Suits>
  std::optional<uint32_t> FindShard(const Plan& plan, ShardRange own, const Suits& suits) const;
  size_t ConnectionsFor(const VersionRoutes& version, Group group) const;
  void FollowDetour(const VersionRoutes& version, Time now);
  bool AnyRouterIsUsable(Time now);
  // A survivor is a node that answers, but says that it is cut off or behind.
  enum class Survivors : uint8_t { kIgnored, kCount };
  Reach ReachOf(const VersionRoutes& version, ShardRange shards, Survivors survivors, Time now);
  bool IsAffordable(const VersionRoutes& version, Group group) const;
  // How many connections all of the process's choosers may have.
  size_t RoomInProcess() const;
  std::optional<size_t> Ration() const;
  void CountInProcess(size_t nodes_wanted);
  void Want(const VersionRoutes& version, Group group);

  HedgedCaller& caller_;
  const Options options_;
  Steering steering_;
  std::shared_ptr<const Routes> routes_ = std::make_shared<Routes>();
  std::map<Uid, Known> known_;   // the routes' versions
  std::vector<PeerId> routers_;  // best first
  size_t connected_routers_ = 0;
  ByGroup<int> paid_lately_{};  // batches for which direct calls would have paid, less those for which not
  bool wants_all_groups_ = false;
  size_t nodes_wanted_ = 0;
  size_t connections_wanted_ = 0;  // routers too
  size_t usual_connections_ = 0;   // to the groups that it calls directly, and not for a detour
  std::optional<size_t> ration_;
  bool was_short_ = false;  // of descriptors, lately
  bool wanted_changed_ = false;
  int reviews_with_routers_ = 0;  // in a row
  Time next_review_;
};

}  // namespace sheaf
