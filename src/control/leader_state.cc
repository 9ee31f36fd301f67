#include "control/leader_state.h"

#include <algorithm>

#include "control/fitness.h"
#include "protocol/restored_catalog.h"

namespace sheaf {
namespace {

// Proof takes less, unless witnesses are down.
constexpr Duration kProofPatience = 5s;

}  // namespace

LeaderState::LeaderState(ControlOptions options, const EtcdRecord& found, uint64_t seed, Time now,
                         Proof::Events events)
    : term{.options = std::move(options), .random = Random(seed), .fleet = Fleet(Mix(seed), now)},
      proof(term, found, std::move(events)) {
  term.catalog.shard_count = term.options.shards;
  term.catalog.replica_count = term.options.replicas;
}

bool LeaderState::HasPicture() const {
  if (proof.AwaitsCatalog() && !proof.HasPutOffCatalog()) return false;
  if (!term.fleet.InElectionGrace()) return true;
  if (!term.saved) return false;
  const auto is_up = [&](const std::string& name) { return term.fleet.IsUp(name); };
  return !term.saved->stamp.cluster.empty() ||
         std::ranges::all_of(term.saved->replicas,
                             [&](const auto& names) { return std::ranges::all_of(names, is_up); });
}

bool LeaderState::MayEdit() const { return proof.held() && !proof.AwaitsCatalog(); }

bool LeaderState::AwaitsInit() const { return MayEdit() && term.catalog.stamp.cluster.empty(); }

bool LeaderState::IsStalled() const {
  return HasPicture() && (AwaitsInit() || (proof.LackedFor() > kProofPatience && !proof.IsAcceptingLoss()));
}

bool LeaderState::SurelyLeads() const { return term.now() < lease_end; }

bool LeaderState::MayBeOutwaited() const { return term.now() - kDeposedLeaderLingers >= lease_end; }

std::string LeaderState::WhyNotReady() const {
  if (HasPicture() && AwaitsInit()) return DescribeUnfounded(term.catalog.awaited_founding);
  const std::vector<std::string> awaited = HasPicture() ? proof.Awaited() : std::vector<std::string>();
  std::string why = DescribeAwaited(awaited);
  for (const std::string& name : awaited) {
    if (HasSickDisk(term, name))
      why += Cat("; ", term.fleet.LiveReport(name)->disk_failure.Within(name).message());
  }
  return why;
}

}  // namespace sheaf
