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
  if (!in_force.cluster.empty() && stamp.cluster != in_force.cluster) return false;
  if (IsOtherHistory(catalog, in_force, node)) return false;
  promised = stamp.ballot();
  stored = stamp;
  return true;
}

Time WhenMostWitnesses(const Catalog& catalog, Time now, const std::function<Time(const WitnessId&)>& when) {
  for (const auto* group : {&catalog.witnesses, &catalog.incoming}) {
    std::vector<Time> times(group->size());
    std::ranges::transform(*group, times.begin(), when);
    std::ranges::sort(times, std::greater());
    if (!times.empty()) now = std::min(now, times[times.size() / 2]);
  }
  return now;
}

bool IsListedHere(const Catalog& known, const NodeInfo& node) {
  const auto listed = known.members.find(node.name);
  return known.stamp.noted == Revision() && listed != known.members.end() &&
         listed->second.node.info.address == node.address;
}

bool EndsCatchingUp(const Catalog& known, const NodeDescription& node) {
  const auto listed = known.members.find(node.info.name);
  if (listed == known.members.end()) return !known.stamp.cluster.empty();
  return !known.stamp.cluster.empty() && IsListedHere(known, node.info) &&
         listed->second.node.machine == node.machine;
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
