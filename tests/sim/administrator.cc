#include "sim/administrator.h"

#include <algorithm>

namespace sheaf::sim {
namespace {

// Long enough for every running node to have promised.
constexpr Duration kLookInterval = 15s;

}  // namespace

void Administrator::Start() {
  world_.simulator.After(life_, kLookInterval, [this] {
    Start();
    const Result<ClusterStatus> status = world_.GetStatus();
    if (!status.ok() || status->recovery.awaited.empty()) return;
    const std::vector<std::string>& awaited = status->recovery.awaited;
    if (!std::ranges::all_of(awaited, std::bind_front(&Checker::WasDestroyed, &world_.checker))) return;
    world_.simulator.Trace("administrator: accepts the loss of ", JoinNames(awaited));
    world_.simulator.Count("losses accepted");
    world_.CallLeader(life_, kRecover, Encode(Recover{.accept_loss = awaited}), [](const Result<Bytes>&) {});
  });
}

}  // namespace sheaf::sim
