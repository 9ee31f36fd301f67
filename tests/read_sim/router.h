// Stands in for the router's shell, around the production read path, Lease, Currency, VersionNews and health.
#pragma once

#include "net/local_identity.h"
#include "read_sim/reader.h"

namespace sheaf::read_sim {

class Router final : public Server {
 public:
  Router(World& world, uint32_t rank);

  void OnCall(const Bytes& payload, Time arrived, uint64_t caller, Respond respond) override;
  Health HealthAt(Time now) const override;
  const CatalogPtr& catalog() const override { return reader_->catalog(); }

  // For the leader.
  RouterState state() const;
  // From a task of its process.
  void OnTerms(Time sent, const LeaseTerms& terms);
  const Lease& lease() const { return lease_; }
  const Currency& currency() const { return reader_->currency(); }

 private:
  Time now() const { return process.machine->now(); }
  void UpdateHealth();

  World& world_;
  Time overloaded_until_;
  Lease lease_;
  VersionNews news_;
  LocalIdentity identity_{Hello()};
  const std::unique_ptr<Reader> reader_;
};

}  // namespace sheaf::read_sim
