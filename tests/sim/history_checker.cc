#include "sim/history_checker.h"

#include <algorithm>

namespace sheaf::sim {
namespace {

std::string Describe(const CatalogStamp& stamp) {
  return Cat("catalog ", stamp.revision.epoch, '.', stamp.revision.sequence);
}

}  // namespace

void HistoryChecker::OnWitnessed(const std::string& node, const WitnessState& durable) {
  witnessed_[{node, durable.disk}].push_back(durable.stored);
}

void HistoryChecker::OnWritten(const Catalog& catalog) {
  const auto had_it = [&](const WitnessId& witness) {
    return std::ranges::count(witnessed_[witness], catalog.stamp) > 0;
  };
  if (!catalog.stamp.cluster.empty() && catalog.witnesses.empty())
    simulator_.Fail(Describe(catalog.stamp), " has no witnesses");
  for (const auto* group : {&catalog.witnesses, &catalog.incoming}) {
    if (!group->empty() && 2 * std::ranges::count_if(*group, had_it) <= std::ssize(*group))
      simulator_.Fail(Describe(catalog.stamp), " came into force before most of its witnesses had it");
  }
  const VersionRecord* current = catalog.versions.empty() ? nullptr : &catalog.versions.back();
  if (current != nullptr && !numbers_.contains(current->manifest.number))
    simulator_.Fail("version ", current->manifest.number, " was published in the save that took its number");
  Catalog& last = last_written_[catalog.stamp.ballot()];
  if (!last.witnesses.empty() && catalog.witnesses != last.witnesses && catalog.witnesses != last.incoming)
    simulator_.Fail(Describe(catalog.stamp), " has witnesses that were never incoming");
  if (last.witnesses.empty() && !catalog.events.empty() && catalog.events.back().action == "cold-start" &&
      jumps_.insert(catalog.skipped_to).second)
    simulator_.Count("cold starts");
  last = catalog;
  if (!catalog.incoming.empty()) simulator_.Count("changes of witnesses");
  OnInForce(catalog);
}

void HistoryChecker::OnInForce(const Catalog& catalog) {
  const CatalogStamp& stamp = catalog.stamp;
  if (stamp.cluster.empty()) return;
  if (stamp.noted != Revision()) simulator_.Count("repair notes taken");
  for (const DraftRecord& draft : catalog.drafts) {
    if (draft.proposed_in == 0) continue;
    const Manifest& manifest = draft.candidate->manifest;
    if (numbers_.try_emplace(manifest.number, manifest.identity).first->second != manifest.identity)
      simulator_.Fail("number ", manifest.number, " was taken twice");
  }
  if (!has_one_history_) return;
  std::vector<Catalog>& line = lines_[stamp.cluster];
  const auto later =
      std::ranges::find_if(line, [&](const Catalog& known) { return !IsNewer(stamp, known.stamp); });
  if (later != line.end()) CheckSuccession(catalog, *later);
  if (later != line.end() && !IsNewer(later->stamp, stamp)) return CheckSuccession(*later, catalog);
  if (later != line.begin()) CheckSuccession(*std::prev(later), catalog);
  line.insert(later, catalog);
}

void HistoryChecker::CheckSuccession(const Catalog& earlier, const Catalog& later) {
  const std::string pair = Cat(Describe(later.stamp), " after ", Describe(earlier.stamp), ": ");
  if (later.next_number < earlier.next_number || later.next_serial < earlier.next_serial)
    return simulator_.Fail(pair, "a number or a serial that was taken is free again");
  if (later.next_serial >= earlier.next_serial + kSkippedAtLoss / 2) return;  // A loss was accepted.
  if (later.stamp.published < earlier.stamp.published) return simulator_.Fail(pair, "a version is lost");
  for (const auto& [first, last] : earlier.discarded.runs) {
    if (!later.discarded.Contains(first) || !later.discarded.Contains(last))
      return simulator_.Fail(pair, "what was discarded is back");
  }
  if (!later.Follows(earlier.stamp)) simulator_.Fail(pair, "the history forks");
}

}  // namespace sheaf::sim
