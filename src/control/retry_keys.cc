#include "control/retry_keys.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "base/hash.h"
#include "control/candidate.h"
#include "control/reruns.h"
#include "control/writers.h"

namespace sheaf {
namespace {

constexpr size_t kRememberedTries = 1000;
// Only a caller that is paused meanwhile needs an old one.
constexpr size_t kRememberedCancels = 200;
// One new key in five billion then looks spent.
constexpr size_t kSpentKeyBytes = 6;

// The bytes that format 1 hashed.
struct Format1TableChange {
  std::string name;
  ChangeKind change = ChangeKind::kReplace;
  std::optional<TableShape> shape;
  std::optional<uint64_t> upserts;
  uint64_t deletes = 0;
  SHEAF_FIELDS(name, change, shape, upserts, deletes)
};

std::string NumberText(std::optional<uint64_t> number) { return number ? Cat(*number) : "none"; }

uint64_t KeyHash(const std::string& model, const std::string& key) {
  return Checksum(key) ^ Mix(ModelHash(model)) ^ Mix(0);
}

template <class Key>
const Key* FindKey(const std::vector<Key>& keys, const std::string& model, const std::string& key) {
  const auto found = std::ranges::find(keys, KeyHash(model, key), &Key::key_hash);
  return found == keys.end() ? nullptr : &*found;
}

std::optional<UsedKey> FindPublished(const Catalog& catalog, const std::string& model, const std::string& key,
                                     const KeyPages& pages) {
  const UsedKey* recent = FindKey(catalog.used_keys, model, key);
  return recent != nullptr ? *recent : pages.Find(catalog, model, KeyHash(model, key));
}

std::string ShortHash(uint64_t key_hash) {
  return std::string(AsText(std::as_bytes(std::span(&key_hash, 1))).substr(0, kSpentKeyBytes));
}

bool IsSpent(const Catalog& catalog, const BeginDraft& request) {
  const std::string hash = ShortHash(KeyHash(request.model, request.key));
  for (size_t at = 0; at < catalog.spent_keys.size(); at += kSpentKeyBytes) {
    if (catalog.spent_keys.compare(at, kSpentKeyBytes, hash) == 0) return true;
  }
  return false;
}

// Returns the keys that made room.
template <class Key>
std::vector<Key> Remember(const Catalog& catalog, std::vector<Key>& keys, const Key& key, size_t limit) {
  std::map<uint64_t, size_t> counts = {{ModelHash(kDefaultModelName), 0}};
  for (const auto& [name, model] : catalog.models) counts[ModelHash(name)] = 0;
  size_t without_model = 0;
  const auto count_for = [&](const Key& each) -> size_t& {
    auto found = counts.find(each.model_hash);
    if constexpr (requires { each.model_dropped; }) {
      if (each.model_dropped) found = counts.end();
    }
    return found == counts.end() ? without_model : found->second;
  };
  keys.push_back(key);
  for (const Key& each : keys) ++count_for(each);
  std::vector<Key> evicted;
  std::erase_if(keys, [&](const Key& each) {
    if (count_for(each)-- <= limit) return false;
    evicted.push_back(each);
    return true;
  });
  return evicted;
}

// They now name the copy's version. After a fail-back, most are its own.
void RememberCarried(Catalog& catalog, const std::string& model, const CarriedKeys& carried,
                     uint64_t number) {
  std::set<uint64_t> known;
  for (const UsedKey& key : catalog.used_keys) {
    if (!key.model_dropped) known.insert(key.key_hash);
  }
  for (UsedKey key : carried.keys) {
    if (!known.insert(key.key_hash).second) continue;
    key.number = number;
    key.model_hash = ModelHash(model);
    catalog.used_keys.push_back(std::move(key));
  }
  int64_t& forgotten_ns = catalog.EditModel(model).forgotten_ns;
  forgotten_ns = std::max(forgotten_ns, carried.forgotten_ns);
  catalog.paged_keys.unpaged_ns = std::max(catalog.paged_keys.unpaged_ns, carried.forgotten_ns);
}

// Format 1 kept no checksum with a key. The tables that a version replaced have it, while they are retained.
uint64_t ChecksumOfTables(const VersionRecord& version, uint64_t changed_in) {
  std::vector<TableTally> tallies;
  for (size_t i = 0; i < version.tables.size(); ++i) {
    if (version.tables[i].changed_in == changed_in)
      tallies.push_back({.table = version.manifest.tables[i].name, .upserts = version.tables[i].digest});
  }
  return InputChecksum(tallies);
}

Status AlreadyPublished(const std::string& key, const UsedKey& used, std::string_view difference) {
  return Error(Code::kConflict, "the key ", key, " already made version ", used.number,
               ", from different input (", difference, "): use a new key");
}

Status AlreadyOpen(const std::string& key, std::string_view difference) {
  return Error(Code::kConflict, "the key ", key, " belongs to an open draft with different input (",
               difference, "): use a new key, or cancel that draft");
}

// What earlier releases stored for a rebalance too.
uint32_t FingerprintWithoutLanes(const BeginDraft& request) {
  uint64_t sum =
      Checksum(Cat("kind=", DraftKindName(request.kind), " to=", request.rollback_to,
                   " shards=", request.shards, " parts=", request.parts, " base=", NumberText(request.base)));
  // A sum, because callers may list the tables in any order.
  for (const TableChange& table : request.tables) {
    const TableShape shape = table.shape.value_or(TableShape());
    sum += Checksum(Cat("table=", table.name, " change=", static_cast<int>(table.change), " dim=", shape.dim,
                        " type=", static_cast<int>(shape.type), " upserts=", NumberText(table.upserts),
                        " deletes=", table.deletes));
  }
  for (const std::string& table : request.restored) sum += Checksum(Cat("restored ", table));
  if (request.whole_lanes) sum += Checksum(std::string_view("whole lanes"));
  if (request.replay_since) sum += Checksum(Cat("replay since ", *request.replay_since));
  if (request.hold) sum += Checksum(std::string_view("hold"));
  for (const auto& [key, value] : request.meta) sum += Checksum(Cat("meta ", key, '=', value));
  return static_cast<uint32_t>(sum);
}

}  // namespace

uint64_t ModelHash(const std::string& model) { return model == kDefaultModelName ? 0 : Checksum(model); }

std::optional<uint64_t> InputOf(const DraftRecord& draft) {
  if (draft.parts.size() < draft.part_count) return std::nullopt;
  uint64_t sum = 0;
  for (const auto& [number, part] : draft.parts) {
    if (!part.input) return std::nullopt;
    sum += *part.input;
  }
  return sum;
}

uint32_t Fingerprint(const BeginDraft& request) {
  uint64_t sum = FingerprintWithoutLanes(request);
  if (request.kind == DraftKind::kRebalance) sum += Checksum(Cat("lanes=", NumberText(request.lanes)));
  return static_cast<uint32_t>(sum);
}

uint32_t Format1Fingerprint(const BeginDraft& request) {
  uint64_t sum = Checksum(Cat(DraftKindName(request.kind), ' ', request.rollback_to, ' ', request.shards));
  for (const TableChange& table : request.tables) {
    sum += Checksum(
        Encode(Format1TableChange{table.name, table.change, table.shape, table.upserts, table.deletes}));
  }
  return static_cast<uint32_t>(sum);
}

Result<bool> IsRetry(const Catalog& catalog, const BeginDraft& request, const KeyPages& pages) {
  constexpr std::string_view kDifference =
      "other tables, row counts, parts, shards or lanes, or another base, hold or metadata";
  const auto matches = [&](uint32_t stored) {
    return stored == Fingerprint(request) || stored == FingerprintWithoutLanes(request) ||
           (!request.hold && request.meta.empty() && request.restored.empty() && !request.replay_since &&
            stored == Format1Fingerprint(request));
  };
  const std::optional<UsedKey> used = FindPublished(catalog, request.model, request.key, pages);
  const TriedKey* tried = FindKey(catalog.tried_keys, request.model, request.key);
  if ((used && used->model_dropped) || (tried != nullptr && tried->model_dropped)) {
    return Error(Code::kConflict, "the key ", request.key, " was used before the model ", request.model,
                 " was dropped: to publish there again, use a new key");
  }
  if (used) {
    if (!matches(used->fingerprint)) return AlreadyPublished(request.key, *used, kDifference);
    return true;
  }
  const auto open = std::ranges::find_if(catalog.drafts, [&](const DraftRecord& draft) {
    return draft.key == request.key && draft.model == request.model;
  });
  if (open == catalog.drafts.end()) {
    if (!IsSpent(catalog, request)) return false;
    return Error(Code::kConflict, "the key ", request.key, " was already published, over ", kRememberedKeys,
                 " versions ago: if these rows are new, use a new key");
  }
  if (open->kind == DraftKind::kPublish && open->part_count != request.parts)
    return AlreadyOpen(request.key, Cat(open->part_count, " parts, not ", request.parts));
  if (!matches(open->fingerprint)) return AlreadyOpen(request.key, kDifference);
  return true;
}

Status CheckSameInput(const Catalog& catalog, const CommitDraft& request, const KeyPages& pages) {
  if (!request.input) return {};
  constexpr std::string_view kDifference = "other rows";
  const auto differs = [&](std::optional<uint64_t> input) { return input && input != request.input; };
  const std::string& key = request.draft.key;
  const DraftRecord* open = catalog.FindDraft(request.draft.id);
  if (open != nullptr && differs(InputOf(*open))) return AlreadyOpen(key, kDifference);
  const std::optional<UsedKey> used = FindUsedKey(catalog, request.draft, pages);
  if (!used) return {};
  if (used->input) return differs(used->input) ? AlreadyPublished(key, *used, kDifference) : Status();
  const auto has_the_rows = [&](const VersionRecord& version) {
    return ChecksumOfTables(version, used->number) == request.input;
  };
  if (std::ranges::any_of(catalog.versions, has_the_rows)) return {};
  return Error(
      Code::kConflict, "the key ", key, " already made version ", used->number,
      " under an earlier release, and nothing shows that it had these rows: if they are new, use a new key");
}

std::optional<uint64_t> WhereToCheckInput(const Catalog& catalog, const DraftOutcome& outcome) {
  const std::optional<UsedKey> used = FindUsedKey(catalog, {{}, outcome.key, outcome.model});
  if (!used || used->input || used->number != outcome.number) return std::nullopt;
  for (const VersionRecord& version : catalog.versions) {
    if (version.manifest.number == used->number || version.content == used->number)
      return version.manifest.number;
  }
  return std::nullopt;
}

std::optional<UsedKey> FindUsedKey(const Catalog& catalog, const DraftRef& ref, const KeyPages& pages) {
  std::optional<UsedKey> used = FindPublished(catalog, ref.model, ref.key, pages);
  if (used && used->model_dropped) return std::nullopt;
  return used;
}

void ForgetKeys(Catalog& catalog, const std::string& model, uint64_t below) {
  const auto mark = [&, hash = ModelHash(model)](auto& key, uint64_t number) {
    if (key.model_hash == hash && number < below) key.model_dropped = true;
  };
  for (UsedKey& key : catalog.used_keys) mark(key, key.number);
  for (TriedKey& key : catalog.tried_keys) mark(key, key.base);
}

std::optional<uint64_t> BaseOfFirstTry(const Catalog& catalog, const DraftRecord& draft) {
  const TriedKey* tried = FindKey(catalog.tried_keys, draft.model, draft.key);
  return tried == nullptr ? std::nullopt : std::optional(tried->base);
}

bool IsWritersLatest(const Catalog& catalog, const DraftRecord& draft) {
  const TriedKey* tried = FindKey(catalog.tried_keys, draft.model, draft.key);
  return tried != nullptr && tried->writer != 0 && tried->writer == draft.writer &&
         IsFreeDelta(catalog, draft) &&
         !MayHavePublishedAfter(catalog.Model(draft.model), draft.writer, tried->base);
}

void RememberTry(Catalog& catalog, const DraftRecord& draft) {
  if (draft.kind != DraftKind::kPublish || BaseOfFirstTry(catalog, draft)) return;
  Remember(catalog, catalog.tried_keys,
           {.key_hash = KeyHash(draft.model, draft.key),
            .base = draft.began_at,
            .model_hash = ModelHash(draft.model),
            .writer = draft.is_writer_named && IsFreeDelta(catalog, draft) ? draft.writer : 0},
           kRememberedTries);
}

void RememberPublished(Catalog& catalog, const DraftRecord& draft, uint64_t number, int64_t unix_s) {
  const uint64_t hash = KeyHash(draft.model, draft.key);
  std::erase_if(catalog.tried_keys, [&](const TriedKey& tried) { return tried.key_hash == hash; });
  const UsedKey used{.key_hash = hash,
                     .number = number,
                     .fingerprint = draft.fingerprint,
                     .input = InputOf(draft),
                     .model_hash = ModelHash(draft.model),
                     .delta = DeltaToRemember(draft, unix_s)};
  if (draft.copy) RememberCarried(catalog, draft.model, draft.copy->carried, number);
  std::string& spent = catalog.spent_keys;
  for (const UsedKey& evicted : Remember(catalog, catalog.used_keys, used, kRememberedKeys)) {
    if (PagedKeys& paged = catalog.paged_keys;
        evicted.number <= paged.dropped_to || evicted.number > paged.stored_to) {
      spent += ShortHash(evicted.key_hash);
      paged.spent_in = number;
      if (evicted.delta) paged.unpaged_ns = std::max(paged.unpaged_ns, SavedByNs(*evicted.delta));
    }
    if (evicted.delta && evicted.model_hash == used.model_hash && !evicted.model_dropped)
      ForgetDelta(*evicted.delta, catalog.EditModel(draft.model));
  }
  spent.erase(0, spent.size() - std::min(spent.size(), kSpentKeys * kSpentKeyBytes));
  ForgetOldTables(catalog.used_keys, used.model_hash);
}

void RememberCancel(Catalog& catalog, const CancelDraft& request) {
  const DraftRef& ref = request.draft;
  std::vector<CancelledKey>& keys = catalog.cancelled_keys;
  CancelledKey key{KeyHash(ref.model, ref.key), ModelHash(ref.model), request.attempt, request.before,
                   SerialOf(ref.id)};
  // A repeat adds no record, and nor does a cancel by key that has just ended a draft.
  const auto covering = std::find_if(keys.rbegin(), keys.rend(), [&](const CancelledKey& each) {
    return each.key_hash == key.key_hash && key.serial == 0 &&
           (key.attempt.empty() || key.attempt == each.attempt);
  });
  if (covering != keys.rend()) {
    key = *covering;
    key.before = std::max(key.before, request.before);
    keys.erase(std::next(covering).base());
  }
  Remember(catalog, keys, key, kRememberedCancels);
}

bool WasCancelled(const Catalog& catalog, const BeginDraft& request) {
  const uint64_t hash = KeyHash(request.model, request.key);
  return std::ranges::any_of(catalog.cancelled_keys, [&](const CancelledKey& key) {
    return key.key_hash == hash && ((!key.attempt.empty() && key.attempt == request.attempt) ||
                                    (request.asked != Ticket() && request.asked < key.before));
  });
}

bool HasCancel(const Catalog& catalog, const DraftRef& ref) {
  const uint64_t hash = KeyHash(ref.model, ref.key);
  return std::ranges::any_of(catalog.cancelled_keys, [&](const CancelledKey& key) {
    return key.key_hash == hash && (ref.id.empty() || key.serial == SerialOf(ref.id));
  });
}

}  // namespace sheaf
