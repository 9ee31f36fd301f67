#include "sim/reader.h"

#include "model/encoded_view.h"

namespace sheaf::sim {
namespace {

constexpr Duration kLongestPause = 300ms;
constexpr Duration kTimeout = 5s;
constexpr double kRefreshChance = 0.3;
constexpr double kStrayChance = 0.2;

}  // namespace

void Reader::Start() {
  Simulator& simulator = world_.simulator;
  view_.versions.empty() || simulator.Chance(kRefreshChance) ? Refresh() : Read();
  simulator.After(life_, simulator.Between(0ms, kLongestPause), [this] { Start(); });
}

void Reader::Refresh() {
  const std::string& address = world_.simulator.Pick(world_.nodes)->address();
  const EncodedView known(view_);
  world_.network.Call(life_, address, kGetView, Encode(known.request()), kTimeout,
                      [this, known](const Result<Bytes>& reply) {
                        if (!reply.ok()) return;
                        const std::optional<View> view = known.Complete(*Decode<GetViewReply>(*reply))->view;
                        if (!view || !Known().IsOlderThan(view->revision, VersionOf(*view))) return;
                        if (const Status valid = view->Validate(); !valid.ok()) world_.simulator.Fail(valid);
                        if (!view->versions.empty() && view->cluster != world_.checker.newest().stamp.cluster)
                          world_.simulator.Fail("a reader was given another cluster's view");
                        view_ = *view;
                      });
}

void Reader::Read() {
  Simulator& simulator = world_.simulator;
  const VersionView& version = simulator.Pick(view_.versions);
  const uint32_t shard = simulator.random().Below(version.manifest.plan.shards);
  const NodeInfo& node = simulator.Chance(kStrayChance) ? simulator.Pick(view_.nodes)
                                                        : view_.nodes[simulator.Pick(version.holders[shard])];
  const Probe probe = Probe::For(version.manifest, shard);
  world_.network.Call(life_, node.address, kShardCall, probe.call, kTimeout,
                      [this, probe](const Result<Bytes>& reply) {
                        if (reply.ok()) world_.checker.OnReply(probe, *reply);
                      });
}

}  // namespace sheaf::sim
