#include "control/grace.h"

#include <algorithm>

#include "model/changed_keys.h"
#include "model/cut_over.h"

namespace sheaf {
namespace {

// A lookup waits for the slowest of its nodes, and nodes may share machines, disks and links. So while the
// cluster is being read, they take a catalog in turns (journal/tracing-a-cut-over.md).
constexpr Duration kCatalogTurn = 2ms;
constexpr Duration kLongestCatalogRound = 400ms;
constexpr int kShorterForSmallDelta = 4;

constexpr Duration kTurnOfAClient = 40ms;

// For a small delta (journal/a-short-grace.md): for a reader to hear of it, and make a few round trips; for
// each reader's turn at that; and for each row, of which a cache may have some.
constexpr Duration kTimeToFollow = 70ms;
constexpr Duration kShortTurnOfAClient = 2ms;
constexpr Duration kLongestShortTurns = 300ms;
constexpr Duration kTimeForARow = 400ns;
// The rest is for shards that have more than their share.
constexpr uint64_t kMostSmallRows = ChangedKeys::kMost / 2;

}  // namespace

std::optional<uint64_t> RowsOfSmallDelta(const Catalog& catalog, const DraftRecord& draft) {
  if (!catalog.IsUpgraded() || draft.kind != DraftKind::kPublish || draft.hold || draft.tables.empty())
    return std::nullopt;
  uint64_t declared = 0;
  for (const DraftTable& table : draft.tables) {
    if (table.change != ChangeKind::kPatch) return std::nullopt;
    declared += table.entry.rows;
  }
  uint64_t sent = 0;
  for (const auto& [number, part] : draft.parts) sent += part.upserts + part.deletes;
  const uint64_t rows = draft.parts.size() == draft.part_count ? sent : std::max(sent, declared);
  return rows <= kMostSmallRows ? std::optional(rows) : std::nullopt;
}

Duration CatalogRound(const Term& term, bool for_small_delta) {
  const Duration round = kCatalogTurn * (term.fleet.IsBeingRead() ? std::ssize(term.fleet.nodes()) : 0);
  return std::min(round, kLongestCatalogRound) / (for_small_delta ? kShorterForSmallDelta : 1);
}

void Graces::OnPublished(const Catalog& catalog, const DraftRecord& draft, uint64_t number) {
  if (const std::optional<uint64_t> rows = RowsOfSmallDelta(catalog, draft)) small_rows_[number] = *rows;
}

uint64_t Graces::SkipSmallDeltas(const Catalog& saved, uint64_t number) const {
  for (const VersionRecord& version : saved.versions) {
    if (version.manifest.number <= number) continue;
    if (!small_rows_.contains(version.manifest.number)) break;
    number = version.manifest.number;
  }
  return number;
}

Duration Graces::Choose(const Term& term, uint64_t before, uint64_t current) {
  bool is_awaited = false;
  bool is_small = true;
  uint64_t rows = 0;
  for (const VersionRecord& version : term.saved->versions) {
    const Manifest& manifest = version.manifest;
    if (before == 0 || manifest.number <= before || manifest.number > current || manifest.held ||
        (manifest.model_serial != kDefaultModel && !term.fleet.WasRead(manifest.model_serial)))
      continue;
    is_awaited = true;
    const auto small = small_rows_.find(manifest.number);
    is_small &= small != small_rows_.end();
    rows += is_small ? small->second : 0;
  }
  small_rows_.erase(small_rows_.begin(), small_rows_.upper_bound(current));
  const uint32_t clients = is_awaited ? term.fleet.MostClients() : 0;
  if (clients == 0) return {};
  if (!is_small || rows > ChangedKeys::kMost)
    return std::min(CutOverPlan::kTimeToPrepare + (kTurnOfAClient * clients), CutOverPlan::kLongestGrace);
  return CatalogRound(term, /*for_small_delta=*/true) + kTimeToFollow +
         std::min(kShortTurnOfAClient * clients, kLongestShortTurns) +
         (kTimeForARow * static_cast<int64_t>(rows));
}

}  // namespace sheaf
