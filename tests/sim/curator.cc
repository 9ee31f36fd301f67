#include "sim/curator.h"

namespace sheaf::sim {
namespace {

constexpr Duration kLongestRest = 2s;
constexpr Duration kPatience = 10s;
constexpr double kDropChance = 0.1;

}  // namespace

void Curator::Start() {
  Simulator& simulator = world_.simulator;
  simulator.After(life_, simulator.Between(100ms, kLongestRest), [this, &simulator] {
    Start();
    const std::vector<VersionRecord> versions = world_.checker.newest().versions;
    if (cleans_up_) {
      for (const VersionRecord& version : versions) Act(version);
    } else if (simulator.Chance(kDropChance)) {
      const DropModel drop{kModels.back(), /*force=*/true, {Uid::New(simulator.random())}};
      world_.CallLeader(life_, kDropModel, Encode(drop), [&simulator](const Result<Bytes>& reply) {
        if (reply.ok()) simulator.Count("models dropped");
      });
    } else if (!versions.empty()) {
      Act(simulator.Pick(versions));
    }
  });
}

void Curator::Act(const VersionRecord& version) {
  const uint64_t number = version.manifest.number;
  if (version.pinned && (cleans_up_ || world_.simulator.Chance(0.3))) {
    world_.checker.ExpectUnpin(number);
    Ask(number, VersionAction::kUnpin);
  } else if (version.manifest.held && (cleans_up_ || world_.simulator.Chance(0.5))) {
    world_.checker.ExpectDiscard(number);
    Ask(number, VersionAction::kDiscard);
  } else if (!cleans_up_) {
    Ask(number, VersionAction::kPin);
  }
}

void Curator::Ask(uint64_t number, VersionAction action) {
  const CommandTicket ticket{Uid::New(world_.simulator.random()), world_.checker.newest().command_count};
  const ChangeVersion request{number, action, ticket};
  LifeHandle& command = commands_[number];
  if (command != nullptr) command->alive = false;
  command = NewLife(life_->name);
  const auto done = [=, this](const Result<Bytes>& reply) {
    if (!reply.ok() || action == VersionAction::kUnpin) return;
    world_.simulator.Count(action == VersionAction::kPin ? "pins" : "discards");
    if (action == VersionAction::kPin) world_.checker.OnToldPinned(number);
  };
  // Once each, since a repeat would need a new ticket.
  for (const auto& controller : world_.controllers)
    world_.network.Call(command, controller->name(), kChangeVersion, Encode(request), kPatience, done);
}

}  // namespace sheaf::sim
