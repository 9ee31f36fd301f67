// A modelled shard node. What it says of new versions is the production VersionNews's decision.
#pragma once

#include "model/load_meter.h"
#include "model/version_news.h"
#include "read_sim/world.h"

namespace sheaf::read_sim {

class Node final : public Server {
 public:
  explicit Node(uint32_t own_shard) : shard(own_shard) {}

  void OnCall(const Bytes& payload, Time arrived, uint64_t caller, Respond respond) override;
  Health HealthAt(Time now) const override;
  const CatalogPtr& catalog() const override { return catalog_; }

  // Unless it has a newer catalog. Versions up to `overdue` get no grace.
  void Learn(const CatalogPtr& catalog, uint64_t overdue, Time now);
  uint64_t required() const { return news_.required(); }

  const uint32_t shard;
  uint64_t held_through = 0;  // it has the rows of the retained versions up to this one
  Time leased_until = kNever;
  Status refusal;  // of every call, if it is not ok

 private:
  Bytes Gather(const ShardCall& call, const VersionRoutes& version, Duration waited, bool crowded) const;

  CatalogPtr catalog_;
  VersionNews news_;
  LoadMeter meter_;
  Duration worked_{};
};

}  // namespace sheaf::read_sim
