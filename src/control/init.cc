#include "control/init.h"

#include "control/history.h"
#include "control/numbering.h"
#include "control/restore.h"
#include "protocol/restored_catalog.h"

namespace sheaf {
namespace {

// A node that fell silent before it could send its catalog counts too.
Status CheckDisksAreEmpty(const Fleet& fleet) {
  for (const auto& [name, node] : fleet.nodes()) {
    if (!node.report) continue;
    const WitnessReport& witness = node.report->witness;
    if (!node.report->known.cluster.empty() || !witness.synced.stored.cluster.empty())
      return Error(Code::kNotLeader, name, " has a cluster's catalog, and has yet to send it");
    if (witness.taken.disk.empty() && fleet.IsUp(name))
      return Error(Code::kNotLeader, name, " has yet to read its disk, which may hold a cluster's catalog");
  }
  return {};
}

Status CheckSeatsAreTaken(const Term& term) {
  const Catalog& catalog = term.catalog;
  const auto is_up = [&](const std::string& name) { return term.fleet.IsUp(name); };
  uint32_t taken = 0;
  for (const auto& names : catalog.replicas) taken += CountNodes(names, is_up);
  if (taken == catalog.shard_count * catalog.replica_count) return {};
  return Error(Code::kNotLeader, "the cluster lacks nodes: each of ", catalog.shard_count, " shards needs ",
               catalog.replica_count, " on different machines, and ", taken, " seats are taken");
}

}  // namespace

Status CheckBlank(const Catalog& catalog) {
  if (catalog.stamp.cluster.empty()) return {};
  return Error(Code::kConflict, "the cluster ", catalog.cluster().ToString(), " already exists");
}

Status ApplyInit(Term& term, const Init& request) {
  Catalog& catalog = term.catalog;
  SHEAF_TRY(CheckBlank(catalog));
  SHEAF_TRY(CheckDisksAreEmpty(term.fleet));
  if (request.restore) {
    AwaitRestore(term);
    return {};
  }
  if (!catalog.awaited_founding.empty())
    return {Code::kConflict, DescribeUnfounded(catalog.awaited_founding)};
  SHEAF_TRY(CheckSeatsAreTaken(term));
  catalog.stamp.cluster = Uid::New(term.random);
  if (!request.from_one) {
    catalog.next_number = FreshNumber(term, catalog.next_number);
  }
  RecordEvent(term, catalog, {.action = "init", .detail = Cat("the first version is ", catalog.next_number)});
  return {};
}

bool HaveLiveNodesJoined(const Term& term) {
  return std::ranges::all_of(term.fleet.nodes(), [&](const auto& node) {
    const Heartbeat* report = term.fleet.LiveReport(node.first);
    return report == nullptr || report->stored.cluster == term.catalog.stamp.cluster;
  });
}

}  // namespace sheaf
