#include "control/numbering.h"

#include <algorithm>
#include <vector>

#include "control/witnesses.h"

namespace sheaf {
namespace {

constexpr uint32_t kMostStepsAtLoss = 100'000;
// In the year 2286. A clock beyond it must not use up the numbers that JSON readers keep exact.
constexpr int64_t kLatestUnixS = 10'000'000'000;

// 0 if no node has a plausible clock. Of two in the middle it takes the earlier, since numbers cannot come
// back.
uint64_t MedianUnixMs(const Term& term) {
  std::vector<uint64_t> clocks;
  for (const auto& [name, node] : term.fleet.nodes()) {
    if (!term.fleet.IsUp(name)) continue;
    const Vitals& vitals = node.report->vitals;
    if (vitals.unix_s <= 0 || vitals.unix_s >= kLatestUnixS) continue;
    clocks.push_back((vitals.unix_s * 1000) + vitals.past_second_ms + ((term.now() - node.reported) / 1ms));
  }
  std::ranges::sort(clocks);
  return clocks.empty() ? 0 : clocks[(clocks.size() - 1) / 2];
}

void ForEachVitals(const Term& term, const auto& visit) {
  for (const auto& [name, node] : term.fleet.nodes()) {
    if (node.report) visit(node.report->vitals);
  }
  for (const auto& [name, router] : term.fleet.routers()) visit(router.last.vitals);
}

}  // namespace

uint64_t DrawSkip(Term& term) { return (2 + term.random.Below(kMostStepsAtLoss)) * kSkippedAtLoss; }

uint64_t FreshNumber(Term& term, uint64_t next) {
  const uint64_t by_clock = MedianUnixMs(term);
  return by_clock > next ? by_clock : next + DrawSkip(term) + term.random.Below(kSkippedAtLoss);
}

void SkipToFreshNumber(Term& term, Catalog& catalog) {
  catalog.SkipTo(FreshNumber(term, catalog.next_number));
}

// Controllers have no disks to restore. But one clock may be wrong, and numbers cannot come back from the
// future, so the leader's takes them only a drawn hour or two beyond the nodes'.
void SkipPastRestoredClocks(Term& term, Catalog& catalog) {
  constexpr uint32_t kHourMs = 3'600'000;
  SkipToFreshNumber(term, catalog);
  if (term.unix_s <= 0 || term.unix_s >= kLatestUnixS) return;
  const uint64_t by_own_clock = ((term.unix_s - 1) * 1000) + term.random.Below(1000);
  if (by_own_clock > catalog.next_number)
    catalog.SkipTo(std::min(by_own_clock, catalog.next_number + kHourMs + term.random.Below(kHourMs)));
}

void SkipAfterClocksLeap(Term& term) {
  Catalog& catalog = term.catalog;
  const auto has_leapt = [&](const WitnessId& witness) {
    const Heartbeat* report = term.fleet.LiveReport(witness.name);
    const uint64_t at_s = report != nullptr ? std::max<int64_t>(report->leapt_unix_s, 0) : 0;
    return catalog.next_number / 1000 < at_s && at_s <= MedianUnixMs(term) / 1000;
  };
  if (!catalog.witnesses.empty() && HasMajority(catalog, has_leapt)) SkipToFreshNumber(term, catalog);
}

void GuardDeltasAfterLostVersions(Term& term, const Outsiders& outsiders) {
  Catalog& catalog = term.catalog;
  SkipAfterClocksLeap(term);
  if (catalog.next_number == 1) {
    bool had_versions = false;
    ForEachVitals(term, [&](const Vitals& vitals) {
      had_versions |= vitals.seen_by_readers > 0 && vitals.seen_in == catalog.stamp.cluster;
    });
    if (had_versions && !catalog.stamp.cluster.empty()) SkipToFreshNumber(term, catalog);
  }
  if (catalog.resumed_at >= catalog.skipped_to) return;
  const NumberSet skipped = catalog.Skipped();
  const auto named = [&](uint64_t number) {
    if (const auto last = skipped.EndOfRun(number))
      catalog.resumed_at = std::max(catalog.resumed_at, *last + 1);
  };
  // The lost history's numbers are still to come if the clock went back with the disks.
  const auto seen = [&](uint64_t number) {
    named(number < catalog.next_number ? number : catalog.skipped_from);
  };
  ForEachVitals(term, [&](const Vitals& vitals) {
    named(vitals.named_skipped);
    // A server may have yet to hear of the skip, or be of an older release.
    named(vitals.named_by_readers);
    if (vitals.seen_in == catalog.stamp.cluster) seen(vitals.seen_by_readers);
  });
  for (const auto& [name, node] : outsiders.nodes()) {
    if (node.refusal.code() == kOtherHistory) seen(node.stamp.published);
  }
}

}  // namespace sheaf
