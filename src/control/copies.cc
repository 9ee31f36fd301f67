#include "control/copies.h"

#include <algorithm>
#include <map>

#include "control/reruns.h"
#include "control/retry_keys.h"
#include "protocol/mirror_messages.h"

namespace sheaf {
namespace {

Status CheckOwnChange(const VersionRecord* current, const BeginDraft& request) {
  const VersionSource* source = current != nullptr ? current->manifest.copied_from() : nullptr;
  if (source == nullptr) return {};
  if (request.erasures && request.tables.empty()) {
    return Error(Code::kInvalidArgument, "model ", request.model, " is a copy: erase on the source, ",
                 source->cluster, ", and the mirror follows. After a fail-over, publish here first");
  }
  if (request.base || std::ranges::count(request.tables, ChangeKind::kPatch, &TableChange::change) == 0)
    return {};
  return Error(Code::kConflict, "model ", request.model, " is a copy of ", source->cluster, ':',
               source->number,
               ", which may lack earlier deltas or have this one already: if the delta is for the served "
               "rows, pass --base ",
               current->manifest.number);
}

}  // namespace

Status CheckCopyRules(const Catalog& catalog, const BeginDraft& request) {
  if (!request.copy) return CheckOwnChange(catalog.Current(request.model), request);
  if (request.kind != DraftKind::kPublish || !request.base || request.hold || request.diff)
    return Error(Code::kInvalidArgument, "a mirror's draft is a plain publish with a base");
  if (request.copy->source.cluster.size() > kMaxLabelBytes)
    return Error(Code::kInvalidArgument, "a source's name has at most ", kMaxLabelBytes, " bytes");
  if (request.copy->carried.keys.size() > kRememberedKeys)
    return Error(Code::kInvalidArgument, "a copy brings at most ", kRememberedKeys, " keys");
  const auto is_copy = [&](const DraftRecord& draft) { return draft.model == request.model && draft.copy; };
  if (std::ranges::none_of(catalog.drafts, is_copy)) return {};
  return Error(Code::kConflict, "another mirror has begun a draft");
}

Status ComposeSource(const Catalog& catalog, const DraftRecord& draft, Manifest& manifest) {
  const VersionRecord* current = catalog.Current(draft.model);
  if (!draft.copy) {
    manifest.source = current != nullptr ? current->manifest.source : std::nullopt;
    if (manifest.source && draft.kind != DraftKind::kRebalance) manifest.source->is_changed = true;
    return {};
  }
  manifest.source = draft.copy->source;
  manifest.meta = draft.meta;
  if (catalog.CurrentNumber(draft.model) == draft.began_at) return {};
  return Error(Code::kConflict, "version ", catalog.CurrentNumber(draft.model),
               " was published after the mirror's base, version ", draft.began_at);
}

Status CheckEqualsSource(const DraftRecord& draft, const VersionRecord& candidate) {
  if (!draft.copy) return {};
  std::vector<Digest> digests;
  digests.reserve(candidate.tables.size());
  for (const TableRecord& table : candidate.tables) digests.push_back(table.digest);
  if (ContentChecksum(candidate.manifest, digests) == draft.copy->checksum) return {};
  return Error(Code::kCorrupt,
               "the copy's tables, types, dimensions or checksums would differ from those of ",
               draft.copy->source.cluster, ':', draft.copy->source.number);
}

void GuardCopiedTable(const CopyTerms& copy, TableRecord& table) {
  table.overtook = true;
  table.withdrawn_in = table.changed_in;
  int64_t latest_ns = std::max(table.input.rebuilt_ns, copy.carried.forgotten_ns);
  for (const UsedKey& key : copy.carried.keys) {
    if (key.delta) latest_ns = std::max(latest_ns, SavedByNs(*key.delta));
  }
  table.input.patched_ns = std::max(table.input.patched_ns, latest_ns + 1);
}

// A held version is copied only once it is promoted, and its key then goes under the promotion's number. A
// rollback or a rebalance means something else in another cluster.
CarriedKeys KeysToCarry(const Catalog& catalog, const Manifest& version, size_t count) {
  std::map<uint64_t, uint64_t> held;        // the content of each
  std::map<uint64_t, uint64_t> promotions;  // the last of each content
  const auto note = [&](uint64_t number, uint64_t content, DraftKind kind, bool is_held) {
    if (is_held && content != 0) held[number] = content;
    if (kind == DraftKind::kPromotion && number <= version.number)
      promotions[content] = std::max(promotions[content], number);
  };
  for (const VersionRecord& each : catalog.versions)
    note(each.manifest.number, each.content, each.kind, each.manifest.held);
  for (const DraftOutcome& each : catalog.history) note(each.number, each.content, each.kind, each.held);

  std::multimap<uint64_t, const UsedKey*> latest;
  const uint64_t model_hash = ModelHash(version.model);
  for (const UsedKey& key : catalog.used_keys) {
    const uint64_t number = held.contains(key.number) ? promotions[held.at(key.number)] : key.number;
    if (count == 0 || key.model_hash != model_hash || key.model_dropped || key.input.value_or(0) == 0 ||
        number < key.number || number > version.number)
      continue;
    latest.emplace_hint(latest.end(), number, &key);
    if (latest.size() > count) latest.erase(latest.begin());
  }
  CarriedKeys carried{.forgotten_ns = catalog.Model(version.model).forgotten_ns};
  for (const auto& [number, key] : latest) carried.keys.emplace_back(*key).number = number;
  return carried;
}

}  // namespace sheaf
