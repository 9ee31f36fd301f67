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
  (view_.versions.empty() && view_.held.empty()) || simulator.Chance(kRefreshChance) ? Refresh() : Read();
  simulator.After(life_, simulator.Between(0ms, kLongestPause), [this] { Start(); });
}

void Reader::Refresh() {
  const std::string& address = world_.simulator.Pick(world_.nodes)->address();
  const EncodedView known(view_);
  world_.network.Call(life_, address, kGetView, Encode(known.request()), kTimeout,
                      [this, known](const Result<Bytes>& reply) {
                        if (!reply.ok()) return;
                        const std::optional<View> view = known.Complete(*Decode<GetViewReply>(*reply))->view;
                        if (!view || !GetViewRequest::Knowing(view_).IsOlderThan(*view)) return;
                        if (const Status valid = view->Validate(); !valid.ok()) world_.simulator.Fail(valid);
                        // After a loss, it is the client's floor that refuses an older version, or the hello
                        // another cluster.
                        const bool has_one_history = world_.checker.has_one_history();
                        if (has_one_history && !view->versions.empty() &&
                            view->cluster != world_.checker.newest().stamp.cluster)
                          world_.simulator.Fail("a reader was given another cluster's view");
                        if (view->model != view_.model)
                          world_.simulator.Fail("a reader was given another model's view");
                        if (has_one_history && view->model_serial == view_.model_serial &&
                            view->newest_number() < view_.newest_number())
                          world_.simulator.Fail("a reader's current version went back");
                        view_ = *view;
                      });
}

void Reader::Read() {
  Simulator& simulator = world_.simulator;
  const bool reads_held = !view_.held.empty() && (view_.versions.empty() || simulator.Chance(0.3));
  const VersionView& version = simulator.Pick(reads_held ? view_.held : view_.versions);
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
