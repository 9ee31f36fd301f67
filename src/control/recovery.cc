#include "control/recovery.h"

#include <algorithm>

#include "control/history.h"
#include "control/numbering.h"
#include "control/publication.h"

namespace sheaf {
namespace {

bool IsOfHistory(const Outsiders::Node& node, const std::string& id) {
  return node.refusal.code() == kOtherHistory && HistoryId(node.stamp.ballot()) == id;
}

Status CheckHistory(const Catalog& catalog, const Outsiders& outsiders, const std::string& id) {
  const auto has_it = [&](const auto& node) { return IsOfHistory(node.second, id); };
  const auto had_it = [&](const auto& node) { return HistoryId(node.second) == id; };
  if (std::ranges::any_of(outsiders.nodes(), has_it) ||
      std::ranges::any_of(catalog.discarded_histories, had_it))
    return {};
  return Error(Code::kNotFound, "no running node has another history named ", id);
}

// For disks that nobody stamped, so that the cluster is still the same one.
void GoOnAfterRestore(Term& term, uint64_t next_number) {
  Catalog& catalog = term.catalog;
  AbortRestoredDrafts(term, catalog);
  BranchOff(catalog, term.saved->stamp, term.ballot, next_number);
  catalog.least_epoch = DrawRestoredEpoch(term);
}

}  // namespace

// Drawn, so that two restores of like snapshots do not give their views one revision. A restore erases every
// trace of an earlier one, whose view readers may have, so only the clock can put the later above it.
uint64_t DrawRestoredEpoch(Term& term) {
  const uint64_t by_clock = static_cast<uint64_t>(std::max<int64_t>(term.unix_s, 0)) * kSkippedAtLoss;
  return std::max(by_clock, term.ballot.epoch + (2 * kSkippedAtLoss)) + term.random.Below(kSkippedAtLoss);
}

void AbortRestoredDrafts(Term& term, Catalog& catalog) {
  const Status doubt(
      Code::kUnknownOutcome,
      "the cluster was restored, and the lost history may have published or cancelled this draft");
  while (!catalog.drafts.empty()) AbortDraft(term, catalog, catalog.drafts.front(), doubt);
}

void BranchOff(Catalog& catalog, const CatalogStamp& parent, Ballot ballot, uint64_t next_number) {
  catalog.lineage.unbroken_leaders = 0;
  catalog.lineage.branches.push_back(
      {parent, ballot, catalog.next_serial, catalog.next_serial + kSkippedAtLoss});
  catalog.next_serial += kSkippedAtLoss;
  catalog.resumed_at = catalog.next_number = next_number;
  // Readers order views by the highest number published, so those of a lost history would outrank this one's.
  if (catalog.stamp.published > 0) catalog.stamp.published = next_number - 1;
}

bool ReplacesLostCluster(const Catalog& catalog) {
  constexpr int64_t kWeekS = int64_t{7} * 24 * 3600;
  const auto precedes_any_version = [](const Lineage::Branch& branch) {
    return branch.parent.published == 0 && branch.first_skipped < branch.first_serial;
  };
  if (catalog.least_epoch == 0 || std::ranges::none_of(catalog.lineage.branches, precedes_any_version))
    return false;
  const auto told_unix_s =
      static_cast<int64_t>(catalog.least_epoch / kSkippedAtLoss);  // see DrawRestoredEpoch
  return catalog.history.empty() || catalog.history.back().unix_s < told_unix_s + kWeekS;
}

Status CheckRecovery(const Catalog& catalog, const Outsiders& outsiders, const Recover& request) {
  for (const std::string& id : request.discard_histories) SHEAF_TRY(CheckHistory(catalog, outsiders, id));
  if (!request.next_version) return {};
  if (*request.next_version > kHighestNextVersion)
    return Error(Code::kInvalidArgument, "the next version can be at most ", kHighestNextVersion);
  if (request.accept_loss.empty() && !catalog.NeverMade(*request.next_version)) {
    return Error(Code::kInvalidArgument, "the next version is already ", catalog.next_number,
                 ", and can only rise");
  }
  return {};
}

void ApplyRecovery(Term& term, const Outsiders& outsiders, const Recover& request) {
  Catalog& catalog = term.catalog;
  for (const std::string& id : request.discard_histories) {
    for (const auto& [name, node] : outsiders.nodes()) {
      if (!IsOfHistory(node, id)) continue;
      catalog.discarded_histories[name] = node.stamp.ballot();
      // A node keeps a copy whose serial its catalog has yet to give.
      catalog.next_serial = std::max(catalog.next_serial, node.highest_serial + 1);
    }
    RecordEvent(term, catalog, {.action = "recover", .detail = Cat("discarded the history ", id)});
  }
  if (!request.next_version || !catalog.NeverMade(*request.next_version)) return;
  GoOnAfterRestore(term, std::max(*request.next_version, catalog.next_number));
  RecordEvent(term, catalog,
              {.action = "recover", .detail = Cat("the next version is ", catalog.next_number)});
}

}  // namespace sheaf
