#include "protocol/catalog.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <unordered_map>

#include "protocol/format1.h"
#include "protocol/served_lately.h"

namespace sheaf {
namespace {

// How a catalog of any format begins. Format 1 has no level.
struct CatalogHead {
  uint32_t format = 0;
  uint32_t level = 0;
  SHEAF_FIELDS(format, level)
};

Status ValidateHolders(const Catalog& catalog, const Holders& holders, uint32_t shards) {
  if (holders.size() != shards || shards > catalog.replicas.size()) {
    return Error(Code::kCorrupt, "holders do not match the plan");
  }
  for (uint32_t shard = 0; shard < shards; ++shard) {
    const std::vector<std::string>& names = holders[shard];
    if (names == catalog.replicas[shard] && !Lists(names, "")) continue;  // the seats have been checked
    for (const std::string& name : names) {
      if (!catalog.members.contains(name)) return Error(Code::kCorrupt, "holder ", name, " is not a member");
    }
  }
  return {};
}

Status ValidateVersion(const Catalog& catalog, const VersionRecord& version, bool published) {
  SHEAF_TRY(version.manifest.Validate());
  const uint32_t shards = version.manifest.plan.shards;
  const bool awaits_checksums = !published && version.shard_checksums.empty();
  if (version.tables.size() != version.manifest.tables.size() || version.released.size() != shards ||
      (version.shard_checksums.size() != shards && !awaits_checksums)) {
    return Error(Code::kCorrupt, "the record does not match its manifest");
  }
  return ValidateHolders(catalog, version.holders, shards);
}

Status ValidateDraft(const Catalog& catalog, const DraftRecord& draft) {
  SHEAF_TRY(ValidatePlan(draft.plan));
  SHEAF_TRY(ValidateHolders(catalog, draft.holders, draft.plan.shards));
  for (const DraftTable& table : draft.tables) SHEAF_TRY(ValidateShape(table.entry.shape));
  const VersionRecord* source = catalog.FindVersion(draft.source);
  if ((draft.kind != DraftKind::kPublish && source == nullptr) ||
      (!draft.base.empty() && catalog.FindVersion(draft.base) == nullptr)) {
    return Error(Code::kCorrupt, "its source or base is not retained");
  }
  if (draft.ChangesOnlyLanes() && (!draft.plan.whole || !draft.senders.empty()))
    return Error(Code::kCorrupt, "it has neither parts nor whole lanes");
  if (draft.kind == DraftKind::kRebalance && !draft.ChangesOnlyLanes() &&
      (draft.part_count != source->manifest.plan.shards || draft.senders.size() != draft.part_count)) {
    return Error(Code::kCorrupt, "its senders do not match its source");
  }
  if (draft.state > DraftState::kProposed || draft.part_count > kMaxParts ||
      draft.candidate.has_value() == (draft.state == DraftState::kWriting) ||
      (draft.candidate && draft.candidate->manifest.plan.shards != draft.plan.shards)) {
    return Error(Code::kCorrupt, "its state does not match its candidate");
  }
  return draft.candidate ? ValidateVersion(catalog, *draft.candidate, false) : Status();
}

template <class Range, class Predicate>
auto* FindIf(const Range& range, Predicate predicate) {
  const auto found = std::ranges::find_if(range, predicate);
  return found == range.end() ? nullptr : &*found;
}

}  // namespace

uint64_t ShardChecksum(std::span<const Digest> tables) {
  uint64_t checksum = tables.size();
  for (const Digest& table : tables) checksum = Mix(Mix(checksum ^ table.rows) ^ table.checksum);
  return checksum;
}

std::optional<uint64_t> VersionRecord::ChecksumOf(uint32_t shard) const {
  if (shard >= shard_checksums.size()) return std::nullopt;
  if (tables.empty()) return ShardChecksum({});
  return shard_checksums[shard] == kUnknownChecksum ? std::nullopt : std::optional(shard_checksums[shard]);
}

const DraftTable* DraftRecord::FindTable(std::string_view name) const {
  const auto found =
      std::ranges::lower_bound(tables, name, std::less<>(),
                               [](const DraftTable& table) -> std::string_view { return table.entry.name; });
  return found != tables.end() && found->entry.name == name ? &*found : nullptr;
}

NumberSet Catalog::Skipped() const {
  NumberSet skipped = skipped_earlier;
  if (skipped_from < skipped_to) skipped.runs[skipped_from] = skipped_to - 1;
  return skipped;
}

void Catalog::SkipTo(uint64_t number) {
  constexpr size_t kRememberedRuns = 64;
  if (skipped_to != next_number) {
    skipped_earlier = Skipped();
    if (skipped_earlier.runs.size() > kRememberedRuns)
      skipped_earlier.runs.erase(skipped_earlier.runs.begin());
    skipped_from = next_number;
  }
  skipped_to = next_number = number;
}

// The lineage forgets old leaders, but whoever published a number that this history skipped is no ancestor.
// The last of a run says nothing, since a branch counts it as published.
bool Catalog::Follows(const CatalogStamp& earlier) const {
  if (!lineage.Includes(stamp, earlier)) return false;
  if (earlier.ballot() == stamp.ballot() || !lineage.HasForgotten(earlier)) return true;
  return Skipped().EndOfRun(earlier.published).value_or(earlier.published) == earlier.published;
}

bool Catalog::HasWitness(const WitnessId& witness) const {
  return std::ranges::count(witnesses, witness) + std::ranges::count(incoming, witness) > 0;
}

const VersionRecord* Catalog::Current(std::string_view model) const {
  return FindIf(versions | std::views::reverse, [&](const VersionRecord& version) {
    return !version.manifest.held && version.manifest.model == model;
  });
}

uint64_t Catalog::CurrentNumber(std::string_view model) const {
  const VersionRecord* current = Current(model);
  return current != nullptr ? current->manifest.number : 0;
}

std::vector<const VersionRecord*> Catalog::CurrentVersions() const {
  std::vector<const VersionRecord*> current;
  for (const VersionRecord& version : versions) {
    if (IsCurrent(version)) current.push_back(&version);
  }
  return current;
}

const ModelRecord* Catalog::FindModel(const std::string& name) const {
  if (name == kDefaultModelName) return &default_model;
  const auto found = models.find(name);
  return found == models.end() ? nullptr : &found->second;
}

bool Catalog::HasModel(const std::string& name) const {
  return name == kDefaultModelName || Model(name).serial != kDefaultModel;
}

const ModelRecord& Catalog::Model(const std::string& name) const {
  static const ModelRecord none;
  const ModelRecord* found = FindModel(name);
  return found != nullptr ? *found : none;
}

ModelRecord& Catalog::EditModel(const std::string& name) {
  return name == kDefaultModelName ? default_model : models[name];
}

const VersionRecord* Catalog::FindVersion(const Uid& identity) const {
  return FindIf(versions,
                [&](const VersionRecord& version) { return version.manifest.identity == identity; });
}

const VersionRecord* Catalog::FindVersion(uint64_t number) const {
  return FindIf(versions, [&](const VersionRecord& version) { return version.manifest.number == number; });
}

const DraftRecord* Catalog::FindDraft(const Uid& id) const {
  return FindIf(drafts, [&](const DraftRecord& draft) { return draft.id == id; });
}

Status Catalog::Validate() const {
  if (format != kCatalogFormat || level > kHighestLevel) {
    return Error(Code::kCorrupt, "the catalog has format ", format, " and level ", level);
  }
  if (replica_count == 0 || shard_count == 0 || shard_count > replicas.size()) {
    return Error(Code::kCorrupt, "the catalog lacks seats for its shards");
  }
  for (const auto& seats : replicas) {
    const auto is_known = [&](const std::string& name) { return name.empty() || members.contains(name); };
    if (seats.size() != replica_count || !std::ranges::all_of(seats, is_known)) {
      return Error(Code::kCorrupt, "the catalog's replicas do not match its members");
    }
  }
  uint64_t previous = 0;
  for (const VersionRecord& version : versions) {
    const uint64_t number = version.manifest.number;
    SHEAF_TRY(ValidateVersion(*this, version, true).Within(Cat("version ", number, " in the catalog")));
    if (number <= previous) return Error(Code::kCorrupt, "the catalog's versions are out of order");
    previous = number;
  }
  if (previous > stamp.published)
    return Error(Code::kCorrupt, "the catalog's stamp is behind its newest version");
  for (const DraftRecord& draft : drafts) {
    SHEAF_TRY(ValidateDraft(*this, draft).Within(Cat("draft ", draft.id, " in the catalog")));
  }
  return {};
}

Result<uint32_t> ReadCatalogFormat(ByteSpan encoded) {
  SHEAF_ASSIGN(const CatalogHead head, Decode<CatalogHead>(encoded));
  if (head.format > kCatalogFormat || (head.format > 1 && head.level > kHighestLevel)) {
    return Error(Code::kInvalidArgument, "the catalog has format ", head.format, " and level ", head.level,
                 "; this release reads up to format ", kCatalogFormat, " and level ", kHighestLevel);
  }
  return head.format;
}

Result<Catalog> ReadCatalog(ByteSpan encoded) {
  SHEAF_ASSIGN(const uint32_t format, ReadCatalogFormat(encoded));
  SHEAF_ASSIGN(Catalog catalog, format == 1 ? ConvertFormat1(encoded) : Decode<Catalog>(encoded));
  if (format == 2) catalog.format = kCatalogFormat;
  SHEAF_TRY(catalog.Validate());
  return catalog;
}

bool IsOtherHistory(const Catalog& catalog, const CatalogStamp& held, const std::string& node) {
  if (held.cluster.empty() || held.cluster != catalog.stamp.cluster || catalog.Follows(held)) return false;
  // Such as a snapshot that is a little later than the restored ones, and has no version that they lack.
  const auto took_no_number_since = [&](const Lineage::Branch& branch) {
    return held.cluster == branch.parent.cluster && IsNewer(held, branch.parent) &&
           held.ballot() < branch.ballot && held.published == branch.parent.published &&
           held.proposed == branch.parent.proposed;
  };
  if (std::ranges::any_of(catalog.lineage.branches, took_no_number_since)) return false;
  const auto discarded = catalog.discarded_histories.find(node);
  return discarded == catalog.discarded_histories.end() || discarded->second != held.ballot();
}

bool MayReplace(const Catalog& offered, const CatalogStamp& held, const std::string& node) {
  return Supersedes(offered.stamp, held) && !IsOtherHistory(offered, held, node);
}

const TableEntry* FindTableIn(const VersionRecord* version, std::string_view name) {
  const auto position = version == nullptr ? std::nullopt : version->manifest.FindTable(name);
  return position ? &version->manifest.tables[*position] : nullptr;
}

View MakeView(const Catalog& catalog, const GetViewRequest& request) {
  View view;
  view.cluster_name = catalog.cluster_name;
  view.model = request.model;
  view.model_serial = catalog.Model(request.model).serial;
  view.first = catalog.Model(request.model).first;
  view.predecessor = catalog.Model(request.model).predecessor;
  view.served = ServedLately(catalog, request.model);
  view.published = view.released = catalog.stamp.published;
  std::set<std::pair<uint64_t, uint32_t>> by_age;
  for (const auto& [name, model] : catalog.models) {
    if (!request.lists_models || !catalog.HasModel(name)) continue;
    view.models.emplace(name, model.serial);
    by_age.emplace(model.first, model.serial);
  }
  for (const auto& [first, serial] : by_age) view.serials_by_age.push_back(serial);
  view.cluster = catalog.stamp.cluster;
  view.ancestors = catalog.ancestors;
  view.revision = catalog.stamp.view_revision();
  view.routers = catalog.routers;
  view.caller_limits = catalog.caller_limits;
  std::unordered_map<std::string_view, uint32_t> positions;
  for (const auto& [name, member] : catalog.members) {
    positions.emplace(name, view.nodes.size());
    view.nodes.push_back(member.node.info);
  }
  for (const VersionRecord& version : catalog.versions) {
    if (version.manifest.model != request.model) {
      view.others.push_back(version.manifest.number);
      continue;
    }
    VersionView& shown = (version.manifest.held ? view.held : view.versions).emplace_back();
    shown.manifest = version.manifest;
    shown.replicas = catalog.replica_count;
    for (const TableRecord& table : version.tables)
      shown.contents.push_back(Mix(table.digest.checksum ^ Mix(table.changed_in)));
    for (const auto& names : version.holders) {
      auto& holders = shown.holders.emplace_back();
      for (const std::string& name : names) holders.push_back(positions.at(name));
      if (holders.size() <= catalog.replica_count) continue;
      std::ranges::stable_partition(holders, [&](uint32_t node) {
        return catalog.members.at(view.nodes[node].name).hosted.contains(shown.holders.size() - 1);
      });
    }
  }
  return view;
}

bool MayDropCopy(const Catalog& catalog, std::string_view node, const Uid& identity, uint32_t shard) {
  if (const VersionRecord* version = catalog.FindVersion(identity)) {
    // Or its lane has been removed.
    return shard < version->released.size() ? Lists(version->released[shard], node)
                                            : version->manifest.plan.whole;
  }
  if (!catalog.lineage.Made(identity)) {
    return SerialOf(identity) < catalog.next_serial &&
           catalog.discarded_histories.contains(std::string(node));
  }
  if (catalog.discarded.Contains(SerialOf(identity))) return true;
  // A candidate that was sealed again on a newer base, and published under another identity.
  return std::ranges::any_of(catalog.versions, [&](const VersionRecord& version) {
    return SerialOf(version.manifest.identity) == SerialOf(identity);
  });
}

bool IsDraftClosed(const Catalog& catalog, const Uid& draft) {
  return SerialOf(draft) < catalog.next_serial && catalog.FindDraft(draft) == nullptr;
}

std::string JoinNames(const std::vector<std::string>& names) {
  std::string joined;
  for (const std::string& name : names) joined += Cat(joined.empty() ? "" : ", ", name);
  return joined;
}

bool Lists(const std::vector<std::string>& nodes, std::string_view name) {
  return std::ranges::find(nodes, name) != nodes.end();
}

}  // namespace sheaf
