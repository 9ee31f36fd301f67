#include "control/reconcile.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace sheaf {

namespace {

// Far more versions than a restored etcd is likely to have missed.
constexpr uint64_t kSkippedNumbers = 1'000'000;

// A node with an empty disk cannot say what it once stored.
bool Remembers(const Term& term, const std::string& name) {
  return term.fleet.WasHeard(name) && !term.fleet.nodes().at(name).report->known.cluster.empty();
}

// Whether too few of these replicas are unaccounted for to have stored a proposal by themselves.
bool HasWitness(const Term& term, const std::vector<std::string>& replicas) {
  return CountNodes(replicas, [&](const std::string& name) { return !Remembers(term, name); }) <
         Quorum(term.catalog);
}

}  // namespace

bool IsAhead(const CatalogStamp& node, const CatalogStamp& leader, bool leader_has_written) {
  if (node.cluster.empty() || AreRivals(node, leader)) return false;
  if (leader.cluster.empty()) return true;
  const auto history = [&](const CatalogStamp& stamp) {
    return std::tuple(stamp.published, stamp.proposed, leader_has_written ? 0 : stamp.revision.sequence);
  };
  return history(node) > history(leader);
}

bool AwaitsCatalog(const Term& term, bool leader_has_written) {
  return std::ranges::any_of(term.fleet.nodes(), [&](const auto& node) {
    const Heartbeat* report = term.fleet.LiveReport(node.first);
    return report != nullptr && IsAhead(report->known, term.catalog.stamp, leader_has_written);
  });
}

bool HeardEnough(const Term& term) {
  const Catalog& catalog = term.catalog;
  if (catalog.stamp.cluster.empty()) return true;
  const auto is_heard = [&](const std::string& name) { return name.empty() || term.fleet.WasHeard(name); };
  const auto is_covered = [&](const std::vector<std::string>& names) {
    return HasWitness(term, names) || std::ranges::all_of(names, is_heard);
  };
  // One shard is enough, but while nodes are still arriving, more guard against disks that were restored too.
  const auto shards = std::span(catalog.replicas).first(catalog.shard_count);
  return term.fleet.InElectionGrace() ? std::ranges::all_of(shards, is_covered)
                                      : std::ranges::any_of(shards, is_covered);
}

bool GiveUpOnUnheard(Term& term) {
  Catalog& catalog = term.catalog;
  if (term.fleet.Age() < term.options.replace_after || term.fleet.nodes().empty()) return false;
  if (!catalog.unheard.empty()) return true;
  term.Log("too few nodes have reported to show that etcd is up to date; going on without them");
  for (uint32_t shard = 0; shard < catalog.shard_count; ++shard) {
    std::vector<std::string>& unheard = catalog.unheard.emplace_back();
    for (const std::string& name : catalog.replicas[shard]) {
      // A blank node will be given this catalog, which must not make it a witness.
      if (!Remembers(term, name)) unheard.push_back(term.fleet.WasHeard(name) ? "" : name);
    }
  }
  return true;
}

void SettleDoubt(Term& term) {
  Catalog& catalog = term.catalog;
  if (catalog.unheard.empty()) return;
  if (std::ranges::none_of(catalog.unheard, [&](const auto& names) { return HasWitness(term, names); })) {
    term.Log("skipping ", kSkippedNumbers, " version numbers, which nodes that are still away may have used");
    catalog.next_number += kSkippedNumbers;
    catalog.next_serial += kSkippedNumbers;
  }
  catalog.unheard.clear();
}

bool NeedsNewEpoch(const Term& term) {
  const CatalogStamp& mine = term.catalog.stamp;
  return std::ranges::any_of(term.fleet.nodes(), [&](const auto& node) {
    if (!node.second.report) return false;
    const CatalogStamp& theirs = node.second.report->known;
    // A node that is ahead is asked for its catalog instead.
    if (theirs.term == mine.term || AreRivals(theirs, mine) || IsAhead(theirs, mine, true)) return false;
    return theirs.revision.epoch >= mine.revision.epoch || theirs.proposed > mine.proposed;
  });
}

void StartEpoch(Term& term) {
  Catalog& catalog = term.catalog;
  CatalogStamp& mine = catalog.stamp;
  for (const auto& [name, node] : term.fleet.nodes()) {
    if (!node.report) continue;
    const CatalogStamp& theirs = node.report->known;
    if (AreRivals(theirs, mine) || IsAhead(theirs, mine, true)) continue;
    mine.revision.epoch = std::max(mine.revision.epoch, theirs.revision.epoch);
    mine.revision.sequence = std::max(mine.revision.sequence, theirs.revision.sequence);
    if (theirs.proposed <= mine.proposed) continue;
    mine.proposed = theirs.proposed;
    catalog.next_number = theirs.proposed + 1;
  }
  ++mine.revision.epoch;
  term.Log("leading in epoch ", mine.revision.epoch, ", at version ", mine.published);
}

void Adopt(Term& term, Catalog catalog) {
  const Catalog& old = term.catalog;
  CatalogStamp& stamp = catalog.stamp;
  term.Log("etcd is behind the nodes: taking their catalog, at version ", stamp.published);
  stamp.revision.epoch = std::max(stamp.revision.epoch, old.stamp.revision.epoch);
  if (old.stamp.proposed > stamp.proposed) {
    stamp.proposed = old.stamp.proposed;
    catalog.next_number = stamp.proposed + 1;
  }
  catalog.next_serial = std::max(catalog.next_serial, old.next_serial);
  term.catalog = std::move(catalog);
}

}  // namespace sheaf
