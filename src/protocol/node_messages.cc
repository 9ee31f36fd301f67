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

bool IsDiskFailure(const Status& status) {
  return status.code() == Code::kIoError || status.reason() == Reason::kDiskFull;
}

bool HasUnstoredSeat(const Catalog& known, const Catalog& stored, std::string_view node) {
  if (known.stamp == stored.stamp) return false;
  for (size_t shard = 0; shard < known.replicas.size(); ++shard) {
    if (Lists(known.replicas[shard], node))
      return shard >= stored.replicas.size() || !Lists(stored.replicas[shard], node);
  }
  return false;
}

bool IsStranger(const Catalog& catalog, const std::string& cluster_name, const NodeInfo& self,
                const std::vector<std::string>& seeds) {
  return cluster_name.empty() && catalog.stamp.published > 0 && !seeds.empty() &&
         std::ranges::none_of(catalog.members, [&](const auto& member) {
           const std::string& address = member.second.node.info.address;
           return address == self.address || Lists(seeds, address);
         });
}

Status StrangerError(const std::string& node) {
  return Error(
      Code::kUnavailable, node,
      " has the disk of a cluster at other addresses: give it an empty one, or if this is that cluster, "
      "give every server a `cluster` name");
}

std::vector<std::string> WithoutRepeats(const std::vector<std::string>& first,
                                        const std::vector<std::string>& second) {
  std::vector<std::string> all;
  for (const auto* list : {&first, &second}) {
    for (const std::string& address : *list) {
      if (!Lists(all, address)) all.push_back(address);
    }
  }
  return all;
}

}  // namespace sheaf
