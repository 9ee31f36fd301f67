#include "sim/curator.h"

#include "sim/commander.h"

namespace sheaf::sim {
namespace {

constexpr Duration kLongestRest = 2s;
constexpr double kDropChance = 0.1;
constexpr double kUnforcedChance = 0.3;
constexpr double kSecondThoughtsChance = 0.7;
constexpr Duration kSecondThoughtsTime = 300ms;

}  // namespace

void Curator::Start() {
  Simulator& simulator = world_.simulator;
  simulator.After(life_, simulator.Between(100ms, kLongestRest), [this, &simulator] {
    Start();
    const std::vector<VersionRecord> versions = world_.checker.newest().versions;
    if (cleans_up_) {
      for (const VersionRecord& version : versions) {
        if (!commands_.contains(version.manifest.number)) Act(version);
      }
    } else if (rests_) {
      return;
    } else if (simulator.Chance(kDropChance)) {
      const DropModel drop{kModels.back(), /*force=*/!simulator.Chance(kUnforcedChance)};
      std::vector<Uid> doomed;
      for (const VersionRecord& version : versions) {
        if (version.manifest.model == drop.model) doomed.push_back(version.manifest.identity);
      }
      Command(world_, life_, drop, [this, &simulator, doomed](const Status& outcome) {
        if (!outcome.ok()) return;
        simulator.Count("models dropped");
        leases_.OnRemoved(doomed);
      });
    } else if (!versions.empty()) {
      Act(simulator.Pick(versions));
    }
  });
}

void Curator::Act(const VersionRecord& version) {
  Simulator& simulator = world_.simulator;
  const uint64_t number = version.manifest.number;
  if (version.pinned && (cleans_up_ || simulator.Chance(0.6))) {
    Ask(number, VersionAction::kUnpin);
    if (!simulator.Chance(kSecondThoughtsChance)) return;
    simulator.After(life_, simulator.Between(0ms, kSecondThoughtsTime), [this, number] {
      if (!rests_) Ask(number, VersionAction::kPin);
    });
  } else if (version.manifest.held && (cleans_up_ || simulator.Chance(0.5))) {
    Ask(number, VersionAction::kDiscard);
  } else if (!cleans_up_) {
    Ask(number, VersionAction::kPin);
  }
}

void Curator::Ask(uint64_t number, VersionAction action) {
  LifeHandle& command = commands_[number];
  if (command != nullptr) command->alive = false;
  command = NewLife(life_->name);
  const VersionRecord* version = world_.checker.newest().FindVersion(number);
  const Uid identity = version != nullptr ? version->manifest.identity : Uid();
  Command(world_, command, ChangeVersion{number, action}, [=, this](const Status& outcome) {
    commands_.erase(number);
    if (outcome.ok() && action == VersionAction::kDiscard) leases_.OnRemoved({identity});
    if (outcome.ok() && action != VersionAction::kUnpin)
      world_.simulator.Count(action == VersionAction::kPin ? "pins" : "discards");
  });
}

}  // namespace sheaf::sim
