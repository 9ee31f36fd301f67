#include "control/levels.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/catalog_changes.h"

namespace sheaf {
namespace {

struct Laggards {
  std::vector<std::string> older;
  std::vector<std::string> away;  // members, which may come back with the release that they had

  bool empty() const { return older.empty() && away.empty(); }

  std::string Advice() const {
    return Cat(older.empty() ? "" : "; upgrade ", JoinNames(older), away.empty() ? "" : "; start or forget ",
               JoinNames(away));
  }
};

Laggards FindLaggards(const Term& term) {
  Laggards found;
  for (const auto& [name, node] : term.fleet.nodes()) {
    const Heartbeat* report = term.fleet.LiveReport(name);
    if (report != nullptr && report->level < kHighestLevel) found.older.push_back(name);
  }
  for (const auto& [name, router] : term.fleet.routers()) {
    if (term.fleet.IsRouterUp(name) && router.last.level < kHighestLevel) found.older.push_back(name);
  }
  for (const ControllerNote& note : term.controllers) {
    if (note.level < kHighestLevel) found.older.push_back(note.name);
  }
  if (term.catalog.IsUpgraded() || !term.saved || term.saved->stamp.cluster.empty()) return found;
  for (const auto& [name, member] : term.catalog.members) {
    if (!term.fleet.IsUp(name)) found.away.push_back(name);
  }
  for (const NodeInfo& router : term.catalog.routers) {
    if (!term.fleet.IsRouterUp(router.name)) found.away.push_back(router.name);
  }
  return found;
}

// Level 1 did not mark the tables that were rolled back.
void MarkRollbacks(Catalog& catalog) {
  std::set<uint64_t> rollbacks;
  for (const DraftOutcome& outcome : catalog.history) {
    if (outcome.kind == DraftKind::kRollback && outcome.number != 0) rollbacks.insert(outcome.number);
  }
  ForEachChecksummed(catalog, [&](VersionRecord& version) {
    if (version.kind == DraftKind::kRollback) rollbacks.insert(version.manifest.number);
    for (TableRecord& table : version.tables)
      table.rolled_back = table.rolled_back || rollbacks.contains(table.changed_in);
  });
}

// Level 2 did not list the numbers that a model has served.
void ListServed(Catalog& catalog) {
  std::map<std::string, NumberSet> lists;
  for (const DraftOutcome& outcome : catalog.history) {
    if (outcome.number != 0 && !outcome.held && !outcome.model_dropped)
      lists[outcome.model].Add(outcome.number);
  }
  for (const auto& [model, numbers] : lists) {
    if (catalog.HasModel(model) && catalog.Model(model).served.runs.empty())
      catalog.EditModel(model).served = numbers;
  }
}

// Level 2 has no `resumed_at`. Puts it above the versions that are from before the last recovery.
void RecoverGuardOnDeltas(Catalog& catalog) {
  if (catalog.resumed_at != 0) return;
  for (const Lineage::Branch& branch : catalog.lineage.branches) {
    if (branch.first_skipped == branch.first_serial) continue;
    for (const VersionRecord& version : catalog.versions) {
      if (SerialOf(version.manifest.identity) < branch.first_serial)
        catalog.resumed_at = std::max(catalog.resumed_at, version.manifest.number + 1);
    }
  }
}

}  // namespace

void RaiseLevel(Term& term) {
  Catalog& catalog = term.catalog;
  // A blank catalog may yet give way to one that older nodes have.
  if (catalog.IsUpgraded() || catalog.stamp.cluster.empty() || !FindLaggards(term).empty()) return;
  catalog.level = kHighestLevel;
}

Status CheckUpgraded(const Term& term, std::string_view what) {
  if (term.catalog.IsUpgraded()) return {};
  const Laggards laggards = FindLaggards(term);
  if (laggards.empty()) return {};  // The save that follows raises the level.
  return Error(Code::kConflict, what, " must wait until every server runs this release", laggards.Advice());
}

std::optional<std::string> DescribeLaggards(const Term& term) {
  const Laggards laggards = FindLaggards(term);
  if (laggards.empty()) return std::nullopt;
  return Cat("the upgrade is not finished", laggards.Advice());
}

void UpgradeStored(Catalog& catalog) {
  MarkRollbacks(catalog);
  ListServed(catalog);
  if (catalog.level <= 2) RecoverGuardOnDeltas(catalog);
  // No server below it is admitted.
  catalog.level = std::max(catalog.level, kLowestLevel);
}

}  // namespace sheaf
