#include "control/grace.h"

#include <algorithm>

#include "model/cut_over.h"

namespace sheaf {

Duration ChooseGrace(const Term& term, uint64_t before, uint64_t current) {
  constexpr Duration kTurnOfAClient = 40ms;
  const auto is_awaited = [&](const VersionRecord& version) {
    const Manifest& manifest = version.manifest;
    return manifest.number > before && manifest.number <= current && !manifest.held &&
           (manifest.model_serial == kDefaultModel || term.fleet.WasRead(manifest.model_serial));
  };
  if (before == 0 || std::ranges::none_of(term.saved->versions, is_awaited)) return {};
  const uint32_t clients = term.fleet.MostClients();
  if (clients == 0) return {};
  return std::min(CutOverPlan::kTimeToPrepare + (kTurnOfAClient * clients), CutOverPlan::kLongestGrace);
}

}  // namespace sheaf
