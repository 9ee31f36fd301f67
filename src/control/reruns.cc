#include "control/reruns.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <ranges>
#include <set>

#include "control/retry_keys.h"

namespace sheaf {
namespace {

constexpr size_t kRememberedTables = 4096;
constexpr int64_t kLongAgoNs = 1;

bool IsDelta(const DraftRecord& draft, const DraftTable& table) {
  return table.change == ChangeKind::kPatch && !draft.terms.wholes.contains(table.entry.name);
}

int64_t LatestOfParts(const DraftRecord& draft, int64_t Part::* time_ns) {
  int64_t latest_ns = 0;
  for (const Part& part : std::views::values(draft.parts)) latest_ns = std::max(latest_ns, part.*time_ns);
  return latest_ns;
}

// Each table has its own time, so that it does not matter which others it is sent with.
int64_t SavedNsOf(const DraftRecord& draft, size_t table) {
  const std::vector<TableInput>& inputs = draft.terms.sent;
  return table < inputs.size() && inputs[table].saved_ns != 0 ? inputs[table].saved_ns
                                                              : LatestOfParts(draft, &Part::saved_ns);
}

int64_t SavedNsOf(const DraftRecord& draft, const DraftTable& table) {
  return SavedNsOf(draft, &table - draft.tables.data());
}

int64_t FirstSavedNs(const DraftRecord& draft) {
  int64_t first_ns = LatestOfParts(draft, &Part::saved_ns);
  for (const TableInput& input : draft.terms.sent) {
    if (input.saved_ns != 0) first_ns = std::min(first_ns, input.saved_ns);
  }
  return first_ns;
}

// A seal, a chosen key or a base says that the files are new.
bool IsUnvouched(const DraftRecord& draft) {
  return LatestOfParts(draft, &Part::saved_ns) != LatestOfParts(draft, &Part::made_ns) &&
         draft.overtakes_deltas && Uid::Parse(draft.key);
}

// The publish that last changed the table, or null. For a copy's version, the last of those that it brought.
const UsedKey* LastSent(const Catalog& catalog, const TableRecord& served) {
  const auto keys = std::ranges::equal_range(catalog.used_keys, served.changed_in, {}, &UsedKey::number);
  return keys.empty() ? nullptr : keys.size() == 1 ? &keys.front() : &*(keys.end() - 2);
}

// Whether the table's last delta repeats one that came before `sent`, when both were last published before
// its rebuild or rollback. Their times cannot tell: writers overtake each other, and deltas share a seal.
bool GoesOnWithReplay(const Catalog& catalog, const TableRecord& served, const UsedKey& sent) {
  const UsedKey* last = LastSent(catalog, served);
  if (sent.number > served.replaced_in || last == nullptr) return false;
  const std::optional<SentDelta>& repeat = last->delta;
  if (!repeat) return false;
  for (const UsedKey& used : catalog.used_keys | std::views::reverse) {
    if (used.number < served.replaced_in && used.model_hash == sent.model_hash && used.input == last->input &&
        used.delta && used.delta->saved_ns >= repeat->saved_ns)
      return used.number < sent.number;
  }
  return false;
}

// The model's recent deltas whose files were saved no earlier, since an archive may round times down. The
// newest comes first.
using SentDeltas = std::vector<const UsedKey*>;

SentDeltas SavedSince(const Catalog& catalog, const std::string& model, int64_t saved_ns) {
  SentDeltas sent;
  const uint64_t model_hash = ModelHash(model);
  for (const UsedKey& used : catalog.used_keys | std::views::reverse) {
    if (used.model_hash == model_hash && !used.model_dropped && used.delta &&
        used.delta->saved_ns >= saved_ns)
      sent.push_back(&used);
  }
  return sent;
}

const UsedKey* FindWhole(const SentDeltas& sent, const DraftRecord& draft) {
  const auto found = std::ranges::find(sent, InputOf(draft), &UsedKey::input);
  return found == sent.end() ? nullptr : *found;
}

const SentTables* TablesOf(const UsedKey& used) {
  return used.delta && used.delta->tables ? &*used.delta->tables : nullptr;
}

bool HasTable(const UsedKey& used, const TableInput& table) {
  const SentTables* tables = TablesOf(used);
  return table.checksum != 0 &&
         (used.input == table.checksum ||
          (tables != nullptr && std::ranges::binary_search(tables->checksums, table.checksum)));
}

// With no seal, nothing else shows that a rank wrote its part anew.
std::vector<const Part*> UnsealedParts(const DraftRecord& draft) {
  std::vector<const Part*> parts;
  for (const Part& part : std::views::values(draft.parts)) {
    if (draft.part_count > 1 && part.input.value_or(0) != 0 && part.saved_ns != 0 &&
        part.saved_ns != part.made_ns)
      parts.push_back(&part);
  }
  return parts;
}

// The delta that last had the very files of some of the draft's parts, or null. Of several, the oldest.
const UsedKey* FindLeftover(const Catalog& catalog, const DraftRecord& draft) {
  const std::vector<const Part*> parts = UnsealedParts(draft);
  if (parts.empty()) return nullptr;
  const int64_t first_ns = std::ranges::min(parts, {}, &Part::saved_ns)->saved_ns;
  const SentDeltas sent = SavedSince(catalog, draft.model, first_ns);
  if (FindWhole(sent, draft) != nullptr) return nullptr;
  const UsedKey* oldest = nullptr;
  for (const Part* part : parts) {
    const auto found = std::ranges::find_if(sent, [&](const UsedKey* used) {
      return used->delta && used->delta->saved_ns >= part->saved_ns &&
             HasTable(*used, {.checksum = part->input.value_or(0)});
    });
    if (found != sent.end() && (oldest == nullptr || *found < oldest)) oldest = *found;
  }
  return oldest;
}

// For each of the draft's tables, the newest delta that it repeats, or null.
SentDeltas FindRepeats(const SentDeltas& sent, const DraftRecord& draft) {
  SentDeltas repeats(draft.tables.size(), FindWhole(sent, draft));
  const std::vector<TableInput>& inputs = draft.terms.sent;
  bool has_news = false;
  for (size_t i = 0; i < inputs.size(); ++i) {
    if (repeats[i] != nullptr || inputs[i].checksum == 0) continue;
    const auto found = std::ranges::find_if(sent, [&, saved_ns = SavedNsOf(draft, i)](const UsedKey* used) {
      return used->delta && used->delta->saved_ns >= saved_ns && HasTable(*used, inputs[i]);
    });
    if (found != sent.end()) repeats[i] = *found;
    has_news |= found == sent.end();
  }
  // A new delta under the same seal may well delete the same IDs of one table again.
  const int64_t last_ns = LatestOfParts(draft, &Part::saved_ns);
  for (size_t i = 0; has_news && i < inputs.size(); ++i) {
    if (!inputs[i].has_upserts && SavedNsOf(draft, i) == last_ns) repeats[i] = nullptr;
  }
  return repeats;
}

// Whether it may be some tables of a delta that has lost their checksums.
bool MayBePartOfOne(const SentDeltas& sent, const DraftRecord& draft, int64_t saved_ns) {
  const std::optional<int64_t> first_ns =
      IsUnvouched(draft) ? std::optional(FirstSavedNs(draft)) : std::nullopt;
  return std::ranges::any_of(sent, [&](const UsedKey* used) {
    const SentTables* tables = TablesOf(*used);
    if (tables == nullptr || !tables->checksums.empty() || tables->count <= draft.tables.size()) return false;
    return used->delta->saved_ns == saved_ns ||
           (used->delta->saved_ns > saved_ns && first_ns >= tables->first_saved_ns);
  });
}

// The lowest number that the catalog remembers of the draft's model.
uint64_t OldestRemembered(const Catalog& catalog, const DraftRecord& draft) {
  const auto oldest =
      std::ranges::find_if(catalog.used_keys, [&, model = ModelHash(draft.model)](const UsedKey& used) {
        return used.model_hash == model && !used.model_dropped;
      });
  return oldest == catalog.used_keys.end() ? UINT64_MAX : oldest->number;
}

// A table that was saved no later may repeat a delta that has left the catalog. The pages speak only of those
// up to `unsent_in`.
int64_t ForgottenNs(const Catalog& catalog, const DraftRecord& draft) {
  return OldestRemembered(catalog, draft) > draft.unsent_in ? catalog.Model(draft.model).forgotten_ns : 0;
}

// The draft's tables that it has too, if they have vectors, and are all the tables of one of the two.
std::vector<TableInput*> CopiedFrom(const UsedKey& used, DraftRecord& draft, std::optional<uint64_t> input) {
  const SentTables* tables = TablesOf(used);
  const bool is_whole = used.input == input;
  std::vector<TableInput*> copied;
  if (!is_whole && tables != nullptr && tables->checksums.empty()) return copied;
  for (TableInput& table : draft.terms.sent) {
    if (is_whole || HasTable(used, table)) copied.push_back(&table);
  }
  if (copied.size() < std::min<size_t>(tables != nullptr ? tables->count : 1, draft.tables.size()) ||
      std::ranges::none_of(copied, &TableInput::has_upserts))
    copied.clear();
  return copied;
}

// The original's tables were saved from `first_ns` to `last_ns`. An archive may have rounded times down.
void Backdate(TableInput& table, int64_t first_ns, int64_t last_ns) {
  table.is_copy |= table.saved_ns > last_ns;
  table.saved_ns = std::min(std::max(table.saved_ns, first_ns), last_ns);
}

}  // namespace

void AddToSentTables(const FinishPart& part, DraftRecord& draft) {
  std::map<std::string_view, int64_t> saved_ns;  // Publishers of 0.2.0 give none.
  for (const auto& [name, files] : part.files) saved_ns[name] = std::max(saved_ns[name], files.saved_ns);
  for (const TableTally& tally : part.sent) {
    const DraftTable* table = draft.FindTable(tally.table);
    if (table == nullptr || !IsDelta(draft, *table)) continue;
    draft.terms.sent.resize(draft.tables.size());
    TableInput& input = draft.terms.sent[table - draft.tables.data()];
    input.checksum += InputChecksum({&tally, 1});
    input.has_upserts |= tally.upserts.rows > 0;
    const int64_t own_ns = saved_ns[tally.table];
    input.saved_ns = std::max(input.saved_ns, own_ns != 0 ? own_ns : part.part.saved_ns);
  }
}

void BackdateCopy(const Catalog& catalog, const KeyPages& pages, DraftRecord& draft) {
  std::vector<TableInput>& tables = draft.terms.sent;
  if (!IsUnvouched(draft) || std::ranges::none_of(tables, &TableInput::has_upserts)) return;
  const std::optional<uint64_t> input = InputOf(draft);
  std::set<const TableInput*> dated;
  for (const UsedKey* used : SavedSince(catalog, draft.model, 0)) {
    for (TableInput* table : CopiedFrom(*used, draft, input)) {
      if (!dated.insert(table).second || !used->delta) continue;
      const SentTables* original = TablesOf(*used);
      const int64_t last_ns = used->delta->saved_ns;
      Backdate(*table, original != nullptr ? original->first_saved_ns : last_ns, last_ns);
    }
  }
  // The pages do not have its very time.
  if (dated.empty() && input && catalog.Model(draft.model).forgotten_ns != 0 &&
      pages.HasOriginal(catalog, *input, FirstSavedNs(draft), OldestRemembered(catalog, draft))) {
    for (TableInput& table : tables) Backdate(table, kLongAgoNs, kLongAgoNs);
  }
  if (dated.empty() && std::ranges::none_of(tables, &TableInput::is_copy)) return;
  const int64_t last_ns = std::ranges::max(tables, {}, &TableInput::saved_ns).saved_ns;
  for (Part& part : std::views::values(draft.parts)) part.saved_ns = last_ns;
}

void ClearIfUnsent(const Catalog& catalog, const KeyPages& pages, DraftRecord& draft) {
  const std::optional<uint64_t> input = InputOf(draft);
  // The pages have one time for each delta, and unsealed tables each have their own.
  if (!input || LatestOfParts(draft, &Part::saved_ns) == 0 || IsUnvouched(draft)) return;
  std::set<int64_t> times;
  for (size_t i = 0; i < draft.tables.size(); ++i) times.insert(SavedNsOf(draft, i));
  if (std::ranges::none_of(times, [&](int64_t ns) { return pages.MayHaveSent(catalog, *input, ns); }))
    draft.unsent_in = catalog.paged_keys.stored_to;
}

Status CheckIsNoRerun(const Catalog& catalog, const VersionRecord& current, const DraftRecord& draft) {
  const int64_t last_ns = draft.commit_requested ? LatestOfParts(draft, &Part::saved_ns) : 0;
  if (last_ns == 0) return {};
  const SentDeltas recent = SavedSince(catalog, draft.model, FirstSavedNs(draft));
  const SentDeltas repeats = FindRepeats(recent, draft);
  const bool may_be_part = MayBePartOfOne(recent, draft, last_ns);
  const int64_t forgotten_ns = ForgottenNs(catalog, draft);
  const UsedKey* leftover = FindLeftover(catalog, draft);

  for (size_t i = 0; i < draft.tables.size(); ++i) {
    const std::string& name = draft.tables[i].entry.name;
    const bool has_leftover = repeats[i] == nullptr && leftover != nullptr;
    const UsedKey* sent = has_leftover ? leftover : repeats[i];
    const std::optional<uint32_t> position = current.manifest.FindTable(name);
    const int64_t saved_ns = has_leftover ? sent->delta.value_or(SentDelta()).saved_ns : SavedNsOf(draft, i);
    const bool is_new = sent == nullptr && !may_be_part && saved_ns > forgotten_ns;
    if (!position || !IsDelta(draft, draft.tables[i]) || is_new) continue;
    const TableRecord& served = current.tables[*position];
    // A job that fetches its save and its deltas again gives new times to all of them.
    const bool is_copy = i < draft.terms.sent.size() && draft.terms.sent[i].is_copy;
    const int64_t rebuilt_ns = std::max(served.input.rebuilt_ns, is_copy ? 0 : served.input.resaved_ns);
    // Deltas may be replayed in order on older rows, and the last may be sent again.
    if (saved_ns >= std::max(served.input.patched_ns, rebuilt_ns)) continue;
    const bool is_rebuilt = saved_ns >= served.input.patched_ns;
    if (is_rebuilt && !draft.overtakes_deltas) continue;  // Its base says that it belongs there.
    const UsedKey* last = LastSent(catalog, served);
    if (sent != nullptr && (sent == last || GoesOnWithReplay(catalog, served, *sent))) continue;
    if (!is_rebuilt && last != nullptr && i < draft.terms.sent.size() && HasTable(*last, draft.terms.sent[i]))
      continue;
    return Error(
        Code::kConflict,
        sent != nullptr ? Cat(has_leftover ? "a part's files are left over from version "
                                           : "this delta's files already made version ",
                              sent->number)
                        : "this delta's files may have been published many versions ago",
        ", and table ", name, is_rebuilt ? " has been rebuilt from a later save" : " has taken a later delta",
        ", which they would undo. Nothing was published. Only if you mean to bring their rows back, give ",
        is_rebuilt ? Cat("--base ", current.manifest.number) : "--skip '*:time'");
  }
  return {};
}

int64_t PatchedNsAfter(const DraftRecord& draft, const DraftTable& table, int64_t before_ns) {
  if (!IsDelta(draft, table)) return draft.replays ? before_ns : 0;  // A replay keeps the deltas.
  const int64_t saved_ns = SavedNsOf(draft, table);
  // Each comes after the last, even if they share a seal.
  return std::max(before_ns + 1, saved_ns != 0 ? saved_ns : LatestOfParts(draft, &Part::made_ns));
}

void DateRebuild(const DraftRecord& draft, const DraftTable& table, const InputRecord& before,
                 TableRecord& record) {
  int64_t saved_ns = SavedNsOf(draft, table);
  InputRecord& after = record.input;
  if (IsDelta(draft, table)) {
    // Rows that take a delta are older than it, whenever they were saved.
    after.rebuilt_ns = saved_ns != 0 ? std::min(before.rebuilt_ns, saved_ns) : before.rebuilt_ns;
    after.resaved_ns = saved_ns != 0 ? std::min(before.resaved_ns, saved_ns) : before.resaved_ns;
    after.rebuilt_checksum = before.rebuilt_checksum;
    return;
  }
  // Whole arrays may be an old save that a job has loaded again, to replay its deltas.
  const bool is_a_save = saved_ns != 0 || draft.terms.wholes.contains(table.entry.name);
  if (saved_ns == 0) saved_ns = LatestOfParts(draft, &Part::made_ns);
  after.rebuilt_checksum = static_cast<uint32_t>(record.digest.checksum);
  const bool is_saved_again = after.rebuilt_checksum == before.rebuilt_checksum;
  after.rebuilt_ns = is_saved_again ? std::min(before.rebuilt_ns, saved_ns) : saved_ns;
  after.resaved_ns = is_a_save ? saved_ns : 0;
}

std::optional<SentDelta> DeltaToRemember(const DraftRecord& draft, int64_t unix_s) {
  SentDelta delta{LatestOfParts(draft, &Part::saved_ns), unix_s};
  const auto is_delta = [&](const DraftTable& table) { return IsDelta(draft, table); };
  if (delta.saved_ns == 0 || std::ranges::none_of(draft.tables, is_delta)) return std::nullopt;
  const std::vector<const Part*> parts = UnsealedParts(draft);
  if (draft.tables.size() == 1 && parts.empty()) return delta;
  SentTables& tables = delta.tables.emplace(
      SentTables{.count = static_cast<uint32_t>(draft.tables.size()), .first_saved_ns = FirstSavedNs(draft)});
  for (const TableInput& input : draft.terms.sent) tables.checksums.push_back(input.checksum);
  for (const Part* part : parts) tables.checksums.push_back(part->input.value_or(0));
  std::ranges::sort(tables.checksums);
  return delta;
}

void ForgetOldTables(std::vector<UsedKey>& keys, uint64_t model_hash) {
  size_t newer = 0;
  for (UsedKey& used : keys | std::views::reverse) {
    if (used.model_hash != model_hash || !used.delta || !used.delta->tables) continue;
    std::vector<uint64_t>& checksums = used.delta->tables->checksums;
    newer += checksums.size();
    if (newer > kRememberedTables || used.model_dropped) checksums = std::vector<uint64_t>();
  }
}

int64_t SavedByNs(const SentDelta& delta) {
  const std::chrono::nanoseconds published_by = std::chrono::seconds(delta.published_unix_s + 1);
  return std::min(delta.saved_ns, published_by.count());
}

void ForgetDelta(const SentDelta& delta, ModelRecord& model) {
  model.forgotten_ns = std::max(model.forgotten_ns, SavedByNs(delta));
}

}  // namespace sheaf
