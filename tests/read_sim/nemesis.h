// Random faults: partitions of every shape, pauses, deaths and refusals.
#pragma once

#include "read_sim/world.h"

namespace sheaf::read_sim {

// It has chance of its own, so a seed brings the same faults whatever the readers do.
class Nemesis {
 public:
  // Ranker i, like router i and replica i, is in zone i % kReplicas.
  Nemesis(World& world, const Machine& leader, const std::vector<const Machine*>& rankers, uint64_t seed);

  // Begins a fault, which ends by itself.
  void Strike();
  // When the last of them does.
  Time calm_from() const { return calm_from_; }

 private:
  struct Place {
    const Machine* machine;
    std::string name;
    uint32_t zone;
  };
  using Group = std::vector<Place>;

  // Each with the same chance, which is drawn too.
  Group SomeOf(const Group& group);
  Group OneOf(const Group& group) { return {group[random_.Below(group.size())]}; }
  void Cut(const Group& some, const Group& others, Duration length);
  void Pause(Duration length);
  void Kill(Duration length);
  void Refuse(Duration length);

  World& world_;
  Random random_;
  const sim::LifeHandle life_ = sim::NewLife("nemesis");
  Group nodes_;
  Group routers_;
  Group rankers_;
  Group leader_;
  Time calm_from_;
};

}  // namespace sheaf::read_sim
