#include "control/removal_wait.h"

#include <algorithm>

#include "control/catalog_store.h"
#include "control/witnesses.h"

namespace sheaf {
namespace {

// A node that takes no catalog, such as for its disk, goes on answering its peers with an old one. This
// counts from when most witnesses know, since until then such answers can add up to a new lease.
constexpr Duration kLongestWait = kNodeLease + kDeposedLeaderLingers + kPeerLease;

}  // namespace

std::optional<std::string> RemovalWait::AwaitedNode(const Term& term, bool has_proof) {
  const Fleet& fleet = term.fleet;
  for (const auto& [name, node] : fleet.nodes()) {
    if (node.report && !IsNewer(stamp_, node.report->known)) {
      known_since_.try_emplace(name, term.now());
    } else {
      known_since_.erase(name);
    }
  }
  if (!HasMajority(*term.saved,
                   [&](const WitnessId& witness) { return known_since_.contains(witness.name); })) {
    widely_known_since_.reset();
  } else if (!widely_known_since_) {
    widely_known_since_ = term.now();
  }
  const bool is_patient = !widely_known_since_ || term.now() - *widely_known_since_ < kLongestWait;
  // A removal raises no version's number. But each lease that a peer gives once it knows comes with the news.
  const Lessees leased = fleet.FindLessees([&](const std::string& peer, uint64_t) {
    const auto known = known_since_.find(peer);
    return is_patient && (known == known_since_.end() || term.now() - known->second < kPeerLease);
  });
  // Each lease that the leader gives now comes with the news too.
  const bool has_outwaited_leaders = term.now() - began_ > kNodeLease + kDeposedLeaderLingers;
  for (const auto& [name, member] : term.saved->members) {
    if (!has_outwaited_leaders && fleet.NamesakeMayHaveLease(name)) return name;
    if (fleet.IsUp(name) && leased.HasNamesakeOf(fleet.LiveReport(name)->node)) return name;
    if (leased.AreUnknown()) return name;
    if (fleet.IsUp(name) && known_since_.contains(name)) continue;
    // Without proof, most witnesses may be giving leases that the leader does not hear of.
    if (!has_proof || leased.Has(name) ||
        (fleet.IsUp(name) ? term.now() - began_ <= kNodeLease
                          : !has_outwaited_leaders && fleet.MayHaveLease(name)))
      return name;
  }
  return std::nullopt;
}

}  // namespace sheaf
