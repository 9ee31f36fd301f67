#include "control/reruns.h"

#include <algorithm>
#include <chrono>
#include <ranges>

#include "control/retry_keys.h"

namespace sheaf {
namespace {

bool IsDelta(const DraftRecord& draft, const DraftTable& table) {
  return table.change == ChangeKind::kPatch && !draft.terms.wholes.contains(table.entry.name);
}

int64_t LatestOfParts(const DraftRecord& draft, int64_t Part::* time_ns) {
  int64_t latest_ns = 0;
  for (const Part& part : std::views::values(draft.parts)) latest_ns = std::max(latest_ns, part.*time_ns);
  return latest_ns;
}

// Whether the table's last delta repeats one that came before `sent`, when both were last published before
// its rebuild or rollback. Their times cannot tell: writers overtake each other, and deltas share a seal.
bool GoesOnWithReplay(const Catalog& catalog, const TableRecord& served, const UsedKey& sent) {
  const auto last = std::ranges::find(catalog.used_keys, served.changed_in, &UsedKey::number);
  if (sent.number > served.replaced_in || last == catalog.used_keys.end()) return false;
  const std::optional<SentDelta>& repeat = last->delta;
  if (!repeat) return false;
  for (const UsedKey& used : catalog.used_keys | std::views::reverse) {
    if (used.number < served.replaced_in && used.model_hash == sent.model_hash && used.input == last->input &&
        used.delta && used.delta->saved_ns >= repeat->saved_ns)
      return used.number < sent.number;
  }
  return false;
}

}  // namespace

Status CheckIsNoRerun(const Catalog& catalog, const VersionRecord& current, const DraftRecord& draft) {
  const int64_t saved_ns = draft.commit_requested ? LatestOfParts(draft, &Part::saved_ns) : 0;
  if (saved_ns == 0) return {};
  const UsedKey* sent = FindSentDelta(catalog, draft, saved_ns);
  if (sent == nullptr && saved_ns > catalog.Model(draft.model).forgotten_ns) return {};

  for (const DraftTable& table : draft.tables) {
    const std::optional<uint32_t> position = current.manifest.FindTable(table.entry.name);
    if (!position || !IsDelta(draft, table)) continue;
    const TableRecord& served = current.tables[*position];
    // Deltas may be replayed in order after a rebuild or a rollback, and the last may be sent again.
    if (saved_ns >= served.input.patched_ns) continue;
    if (sent != nullptr && (sent->number == served.changed_in || GoesOnWithReplay(catalog, served, *sent)))
      continue;
    return Error(Code::kConflict,
                 sent != nullptr ? Cat("this delta's files already made version ", sent->number)
                                 : Cat("this delta's files may have been published over ", kRememberedKeys,
                                       " versions ago"),
                 ", and table ", table.entry.name, " has taken a later delta, which they would undo. ",
                 "Nothing was published. Only if you mean to bring their rows back, give --skip '*:time'");
  }
  return {};
}

int64_t PatchedNsAfter(const DraftRecord& draft, const DraftTable& table, int64_t before_ns) {
  if (!IsDelta(draft, table)) return 0;
  const int64_t saved_ns = LatestOfParts(draft, &Part::saved_ns);
  // Each comes after the last, even if they share a seal.
  return std::max(before_ns + 1, saved_ns != 0 ? saved_ns : LatestOfParts(draft, &Part::made_ns));
}

std::optional<SentDelta> DeltaToRemember(const DraftRecord& draft, int64_t unix_s) {
  const int64_t saved_ns = LatestOfParts(draft, &Part::saved_ns);
  return saved_ns == 0 ? std::nullopt : std::optional(SentDelta{saved_ns, unix_s});
}

void ForgetDelta(const SentDelta& delta, ModelRecord& model) {
  // A writer whose clock is ahead must not make the other writers' next deltas look old.
  const std::chrono::nanoseconds published_by = std::chrono::seconds(delta.published_unix_s + 1);
  model.forgotten_ns = std::max(model.forgotten_ns, std::min(delta.saved_ns, published_by.count()));
}

}  // namespace sheaf
