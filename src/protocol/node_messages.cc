#include "protocol/node_messages.h"

namespace sheaf {

bool WitnessState::Promise(Ballot ballot) {
  if (ballot <= promised) return false;
  promised = ballot;
  return true;
}

bool WitnessState::Store(const Catalog& catalog, const std::string& node, const CatalogStamp& in_force) {
  const CatalogStamp& stamp = catalog.stamp;
  if (!catalog.HasWitness({node, disk}) || stamp.ballot() < promised) return false;
  if (!stored.cluster.empty() && (stamp.cluster != stored.cluster || !IsNewer(stamp, stored))) return false;
  if (AreRivals(stamp, in_force) || IsOtherHistory(catalog, in_force, node)) return false;
  promised = stamp.ballot();
  stored = stamp;
  return true;
}

}  // namespace sheaf
