#include "sim/checker.h"

#include <algorithm>
#include <ranges>

#include "model/shard_call.h"

namespace sheaf::sim {
namespace {

constexpr size_t kKeptContents = 2;
// A peer's word that it has a copy may be this old.
constexpr Duration kOldestConfirmation = 2s;
// From the decision to the audit that sees it, for a deletion that a failing disk has put off.
constexpr Duration kLongestDeletion = 25s;

uint32_t QuorumOf(const Catalog& catalog) { return std::min<uint32_t>(2, catalog.replica_count); }

std::vector<const VersionRecord*> RecordsOf(const Catalog& catalog) {
  std::vector<const VersionRecord*> records;
  records.reserve(catalog.versions.size());
  for (const VersionRecord& version : catalog.versions) records.push_back(&version);
  for (const DraftRecord& draft : catalog.drafts) {
    if (draft.candidate) records.push_back(&*draft.candidate);
  }
  return records;
}

// A retained version loses the whole lanes that are removed.
bool IsSameButForLanes(Manifest a, const Manifest& b) {
  if (a.plan.HasLanesLike(b.plan)) a.plan = b.plan;
  return a == b;
}

}  // namespace

Probe Probe::For(const Manifest& manifest, uint32_t shard) {
  Probe probe{.manifest = manifest, .shard = shard};
  std::vector<uint64_t> flat;
  std::vector<CallSection> sections;
  for (const TableEntry& table : manifest.tables) {
    const Placement placement(manifest.plan, table);
    const uint32_t copy = placement.CopyOn(shard).value_or(0);
    std::vector<uint64_t>& ids = probe.ids.emplace_back();
    std::ranges::copy_if(AllIds(), std::back_inserter(ids),
                         [&](uint64_t id) { return placement.ShardOf(id, copy) == shard; });
    flat.insert(flat.end(), ids.begin(), ids.end());
    sections.push_back({static_cast<uint32_t>(sections.size()), static_cast<uint32_t>(ids.size())});
  }
  const ShardCallHeader header{.model = manifest.model_serial,
                               .version = manifest.identity,
                               .shard = shard,
                               .id_count = static_cast<uint32_t>(flat.size()),
                               .section_count = static_cast<uint32_t>(sections.size())};
  probe.call = Bytes::Copy(
      AsBytes(Cat(AsText(std::as_bytes(std::span(&header, 1))), AsText(std::as_bytes(std::span(flat))),
                  AsText(std::as_bytes(std::span(sections))))));
  return probe;
}

std::vector<uint64_t> Checker::Numbers() const {
  const auto numbers = std::views::keys(versions_);
  return {numbers.begin(), numbers.end()};
}

void Checker::OnWritten(const Catalog& catalog) {
  if (!has_one_history_ && !catalog.stamp.cluster.empty()) newest_ = catalog;
  // Not from its versions: one save can hold both a publish and the drop that takes it.
  for (const DraftOutcome& outcome : catalog.history) {
    if (outcome.number != 0) written_keys_.try_emplace(outcome.number, outcome.label);
  }
}

void Checker::OnCatalog(const std::string& node, const Catalog& catalog) {
  if (!has_one_history_) {
    current_.clear();
  } else if (Supersedes(catalog.stamp, newest_.stamp) || catalog.stamp.published > newest_.stamp.published) {
    newest_ = catalog;
  }
  for (const VersionRecord& record : catalog.versions) {
    const auto known = versions_.find(record.manifest.number);
    if (known == versions_.end()) {
      has_one_history_ ? NoteErasuresWithoutVersions(catalog, record.manifest.number)
                       : ApplyLiftsWithoutVersions(catalog, record.manifest.number);
      OnPublished(record, QuorumOf(catalog));
    } else if (!IsSameButForLanes(known->second.manifest, record.manifest)) {
      simulator_.Fail("number ", known->first, " names both ", known->second.manifest.label, " and ",
                      record.manifest.label);
    }
    if (!has_one_history_) current_[record.manifest.model_serial] = record.manifest.number;
  }
  if (!has_one_history_) return;
  NoteErasuresWithoutVersions(catalog, catalog.next_number);
  CheckRetention(catalog);
  NoteRecords(catalog);
  NoteListings(node, catalog);
}

// Such an outcome repeats the last number before it.
void Checker::NoteErasuresWithoutVersions(const Catalog& catalog, uint64_t below) {
  for (const DraftOutcome& outcome : catalog.history) {
    if (outcome.number == 0 || outcome.number >= below || !outcome.held || outcome.model_dropped) continue;
    const BeginDraft& request = intents_.at(outcome.label).request;
    if (!request.tables.empty() || !erasures_without_versions_.insert(outcome.draft).second) continue;
    simulator_.Count("erasures in models with only held versions");
    Apply(*request.erasures, erased_[catalog.Model(outcome.model).serial]);
  }
}

// With several histories there is one model, whose list is that of the version before in this catalog.
void Checker::ApplyLiftsWithoutVersions(const Catalog& catalog, uint64_t below) {
  const auto current = versions_.find(current_[kDefaultModel]);
  Erased& erased = erased_[kDefaultModel] = current != versions_.end() ? current->second.erased : Erased();
  for (const DraftOutcome& outcome : catalog.history) {
    if (outcome.held && outcome.number != 0 && outcome.number >= current_[kDefaultModel] &&
        outcome.number < below)
      Apply(*intents_.at(outcome.label).request.erasures, erased);
  }
}

void Checker::LeaveOutErased(const Intent& intent, const Manifest& manifest, Version& version) {
  const BeginDraft& request = intent.request;
  const auto [own, is_first] = erased_.try_emplace(manifest.model_serial);
  Erased& erased = own->second;
  if (has_one_history_ && is_first && !request.like.empty()) {
    erased = erased_[serials_.at(request.like)];
    if (!erased.empty()) simulator_.Count("erasures inherited");
  }
  serials_[manifest.model] = manifest.model_serial;
  if (request.erasures) {
    simulator_.Count(Cat(request.erasures->mode == ErasureMode::kLift ? "lifts" : "erasures",
                         request.tables.empty() ? "" : " beside rows"));
    Apply(*request.erasures, erased);
  }
  for (const auto& [table, ids] : erased) ever_erased_[table].insert(ids.begin(), ids.end());
  version.erased = erased;
  const Content whole = std::exchange(version.content, Without(erased, version.content));
  version.left_out = 0;
  for (const auto& [name, table] : whole)
    version.left_out += table.rows.size() - version.content.at(name).rows.size();
  if (version.left_out == 0) return;
  version.origin = manifest.number;
  simulator_.Count(Cat("erased rows left out: ", request.diff ? "diff" : DraftKindName(request.kind)));
}

void Checker::OnToldLeftOut(uint64_t number, uint64_t rows) {
  const auto version = versions_.find(number);
  if (version == versions_.end() || version->second.left_out == 0) {
    if (version != versions_.end() && rows > 0)
      simulator_.Fail("version ", number, " was said to leave rows out");
    return;
  }
  if (rows > version->second.left_out)
    simulator_.Fail("version ", number, " was said to leave out too many rows");
  simulator_.Count(rows == version->second.left_out ? "rows left out: told" : "rows left out: not all told");
}

// The model has served the base, and the tables that the publish changes are still as they were then.
void Checker::CheckBase(const BeginDraft& request, const Manifest& manifest, const Content& current) {
  if (request.base.value_or(0) == 0) return;
  simulator_.Count("bases checked");
  const auto base = versions_.find(*request.base);
  if (base == versions_.end() || base->second.manifest.held ||
      base->second.manifest.model_serial != manifest.model_serial)
    return simulator_.Fail(manifest.label, " was published on a base that its model never served");
  const auto table_in = [&](const Content& content, const std::string& name) {
    return content.contains(name) ? std::optional(Without(ever_erased_, content).at(name)) : std::nullopt;
  };
  for (const TableChange& table : request.tables) {
    if (table_in(base->second.content, table.name) != table_in(current, table.name))
      simulator_.Fail(manifest.label, " was published though ", table.name, " had changed since its base");
  }
}

// The content and the metadata that the version must have. It goes only by its own model's versions.
Checker::Version Checker::Predict(const Intent& intent, const Manifest& manifest) {
  const BeginDraft& request = intent.request;
  const auto current = versions_.find(current_[manifest.model_serial]);
  Version version = current != versions_.end() ? current->second : Version();
  const uint64_t over = version.origin;
  if (request.kind == DraftKind::kPublish) {
    CheckBase(request, manifest, version.content);
    const Content served = std::exchange(version.content, Apply(intent, version.content));
    if (request.replay_since) {
      const Content rebuilt = version.content;
      version.content = Replay(intent, versions_[*request.replay_since].content, served, rebuilt);
      if (version.content != rebuilt) simulator_.Count("rebuilds with deltas replayed");
    }
    version.origin = manifest.number;
    const auto replaced = std::ranges::count(request.tables, ChangeKind::kReplace, &TableChange::change);
    if (replaced == std::ssize(version.content) && !request.tables.empty()) version.manifest.meta.clear();
    for (const auto& [key, value] : request.meta) version.manifest.meta[key] = value;
  } else if (!request.restored.empty()) {
    simulator_.Count("tables rolled back alone");
    const Content& earlier = versions_[request.rollback_to].content;
    for (const std::string& table : request.restored) {
      if (!earlier.contains(table)) simulator_.Fail(manifest.label, " restored a table that was not there");
      version.content[table] = earlier.contains(table) ? earlier.at(table) : TableContent();
    }
    version.origin = manifest.number;
  } else if (Restores(request.kind)) {
    Version& source = versions_[request.rollback_to];
    const bool promotes = request.kind == DraftKind::kPromotion;
    if (source.manifest.model_serial != manifest.model_serial ||
        (source.manifest.held != promotes && !source.promoted))
      simulator_.Fail(manifest.label, " made current what it may not");
    if (promotes && !request.base &&
        Without(ever_erased_, source.over == 0 ? Content() : versions_.at(source.over).content) !=
            Without(ever_erased_, version.content))
      simulator_.Fail(manifest.label, " was promoted over a later change");
    source.promoted |= promotes;
    version = source;
  }
  version.over = over;
  version.promoted = false;
  return version;
}

bool Checker::MayBeDropped(const std::string& model, uint64_t number) const {
  return model == kModels.back() && commands_.MayBeDropped(number);
}

bool Checker::MayBeRemoved(const Version& version) const {
  const Manifest& manifest = version.manifest;
  return MayBeDropped(manifest.model, manifest.number) ||
         (manifest.held && (version.promoted || commands_.MayBeDiscarded(manifest.number)));
}

void Checker::OnPublished(const VersionRecord& record, uint32_t quorum) {
  const Manifest& manifest = record.manifest;
  const Intent& intent = intents_.at(manifest.label);
  simulator_.Trace("checker: version ", manifest.number, " is ", manifest.label, ", ", manifest.identity);
  simulator_.Count(Cat("versions: ", DraftKindName(intent.request.kind)));
  if (std::ranges::any_of(manifest.tables, &TableEntry::laned)) simulator_.Count("versions with lanes");
  if (manifest.plan.whole) simulator_.Count(Cat("whole lanes: ", DraftKindName(intent.request.kind)));
  if (manifest.plan.split()) simulator_.Count(Cat("split plans: ", DraftKindName(intent.request.kind)));
  if (has_one_history_ && manifest.number < last_number())
    simulator_.Fail("version ", manifest.number, " came after ", last_number());
  if (std::exchange(published_keys_[manifest.label], manifest.number) != 0 && has_one_history_)
    simulator_.Fail(manifest.label, " was applied twice");
  if (has_one_history_ && aborted_keys_.contains(manifest.label))
    simulator_.Fail(manifest.label, " was published after its abort was told");
  if (intent.contradictory) simulator_.Fail(manifest.label, " was published with two rows for one ID");

  Version version = Predict(intent, manifest);
  LeaveOutErased(intent, manifest, version);
  if (const auto first = versions_.find(record.content);
      first != versions_.end() && first->second.content == version.content)
    version.origin = first->second.origin;
  if (manifest.model != intent.request.model || manifest.held != intent.request.hold ||
      manifest.meta != version.manifest.meta) {
    simulator_.Fail("version ", manifest.number, " has the wrong model, hold or metadata");
  }
  if (manifest.held) simulator_.Count("held versions");
  if (!manifest.held) current_[manifest.model_serial] = manifest.number;
  version.manifest = manifest;
  const auto agrees = [](const TableEntry& entry, const Content::value_type& table) {
    return entry.name == table.first && entry.shape == table.second.shape &&
           entry.rows == table.second.rows.size();
  };
  if (!std::ranges::equal(manifest.tables, version.content, agrees)) {
    simulator_.Fail("the manifest of version ", manifest.number, " does not match what was published");
  }
  versions_[manifest.number] = std::move(version);

  std::vector<uint32_t> copies(manifest.plan.shards);
  for (const auto& node : nodes_) {
    std::set<CopyKey> had = node->CopiesOnDisk();
    had.insert(destroyed_[node->name()].begin(), destroyed_[node->name()].end());
    for (uint32_t shard = 0; shard < copies.size(); ++shard)
      copies[shard] += had.count({manifest.identity, shard});
  }
  if (intent.request.min_copies != 0)
    simulator_.Count(Cat("versions of at least ", intent.request.min_copies, " copies"));
  if (std::ranges::min(copies) < std::max(quorum, intent.request.min_copies))
    simulator_.Fail("version ", manifest.number, " was published with too few copies");
  if (std::ranges::any_of(record.holders,
                          [&](const auto& names) { return names.size() > newest_.replica_count; })) {
    simulator_.Count("versions with parked copies");
  }
}

void Checker::CheckRetention(const Catalog& catalog) {
  std::map<uint32_t, std::set<uint64_t>> origins_by_model;
  for (auto entry = versions_.rbegin(); entry != versions_.rend(); ++entry) {
    const auto& [number, version] = *entry;
    std::set<uint64_t>& recent_origins = origins_by_model[version.manifest.model_serial];
    if (number > catalog.stamp.published || catalog.FindVersion(number) != nullptr) {
      if (number <= catalog.stamp.published && !version.manifest.held) recent_origins.insert(version.origin);
      continue;
    }
    if (!catalog.discarded.Contains(SerialOf(version.manifest.identity))) {
      simulator_.Fail("version ", number, " vanished from the catalog without being retired");
    }
    if (commands_.IsPinned(number)) simulator_.Fail("version ", number, " is gone, though it is pinned");
    // A dropped model goes all at once.
    if (MayBeRemoved(version) &&
        (version.promoted || commands_.MayBeDiscarded(number) ||
         catalog.Model(version.manifest.model).serial != version.manifest.model_serial))
      continue;
    if (version.manifest.held) simulator_.Fail("the held version ", number, " is gone, though nobody asked");
    if (recent_origins.size() < kKeptContents && !recent_origins.contains(version.origin)) {
      simulator_.Fail("version ", number, " was retired while it was the way back");
    }
  }
}

void Checker::NoteRecords(const Catalog& catalog) {
  for (const VersionRecord* record : RecordsOf(catalog)) {
    for (uint32_t shard = 0; shard < record->holders.size(); ++shard) {
      const CopyKey key{record->manifest.identity, shard};
      keys_.insert(key);
      for (const std::string& name : record->released[shard]) {
        CatalogStamp& last = released_[name][key];
        if (!IsNewer(catalog.stamp, last)) continue;
        last = catalog.stamp;
        relisted_at_[name].erase(key);
      }
    }
  }
  std::map<Uid, uint64_t> published;
  for (const auto& [number, version] : versions_) published[version.manifest.identity] = number;
  for (const CopyKey& key : keys_) {
    if (const VersionRecord* kept = catalog.FindVersion(key.version);
        kept != nullptr && key.shard >= kept->holders.size()) {
      const Plan plan = kept->manifest.plan;
      if (!plan.HasLanesLike(versions_.at(kept->manifest.number).manifest.plan))
        simulator_.Fail("version ", kept->manifest.number, " has lost more than whole lanes");
      trimmed_[key] = {key.version, key.shard % plan.lane_size()};
      continue;
    }
    // Nobody is released, so this is true only of what is retired, aborted or sealed again.
    if (!MayDropCopy(catalog, "", key.version, key.shard)) continue;
    const auto version = published.find(key.version);
    if (version != published.end() && version->second >= catalog.stamp.published &&
        !MayBeRemoved(versions_.at(version->second))) {
      simulator_.Fail("a catalog at version ", catalog.stamp.published, " lets nodes delete version ",
                      version->second);
    }
    discarded_.insert(key.version);
  }
}

// A release ends for a node when it hears that it is a holder again.
void Checker::NoteListings(const std::string& node, const Catalog& catalog) {
  for (const auto& [key, stamp] : released_[node]) {
    const VersionRecord* version = catalog.FindVersion(key.version);
    if (version != nullptr && key.shard < version->holders.size() &&
        Lists(version->holders[key.shard], node) && IsNewer(catalog.stamp, stamp)) {
      relisted_at_[node].try_emplace(key, simulator_.now());
    } else {
      relisted_at_[node].erase(key);
    }
  }
}

void Checker::OnToldPublished(const std::string& key, uint64_t number) {
  if (!has_one_history_) {
    if (written_keys_[number] != key)
      simulator_.Fail(key, " was told of version ", number, ", which is another's");
    return;
  }
  const auto found = published_keys_.find(key);
  if (found == published_keys_.end() || found->second != number) {
    // A drop can take a version before any node has shown it.
    if (written_keys_[number] == key && MayBeDropped(intents_.at(key).request.model, number))
      return simulator_.Count("versions dropped unseen");
    return simulator_.Fail(key, " was told of version ", number, ", which no node knows as its own");
  }
  last_confirmed_ = std::max(last_confirmed_, number);
  const auto has_record = [&](const std::unique_ptr<SimNode>& node) {
    return std::max(node->CatalogOnDisk().stamp.published, forgotten_[node->name()]) >= number;
  };
  // The record also travels with each later version, which may have fewer shards.
  uint32_t shards = versions_.at(number).manifest.plan.shards;
  for (const VersionRecord* later : RecordsOf(newest_)) {
    if (later->manifest.number > number && !later->shard_checksums.empty())
      shards = std::min(shards, later->manifest.plan.shards);
  }
  if (std::ranges::count_if(nodes_, has_record) < QuorumOf(newest_) * shards) {
    simulator_.Fail(key, " was told of version ", number, " before enough nodes had recorded it");
  }
}

void Checker::OnToldAborted(const std::string& key, const Status& why) {
  const bool blames_input = why.code() == Code::kInvalidArgument && !intents_.at(key).contradictory;
  const bool blames_diff = why.message().find("checksums differ") != std::string::npos && has_one_history_;
  if (blames_input || blames_diff || why.code() == Code::kCorrupt || why.code() == Code::kInternal) {
    simulator_.Fail(key, " failed for no good reason: ", why);
  }
  if (why.code() == Code::kUnknownOutcome || !has_one_history_) return;
  aborted_keys_.insert(key);
  if (published_keys_.contains(key)) simulator_.Fail(key, " was told that it failed, but it is published");
}

void Checker::OnReply(const Probe& probe, ByteSpan reply) {
  simulator_.Count("reads checked");
  if (reply.size() < sizeof(ShardReplyHeader)) return simulator_.Fail("a reply has no header");
  const auto header = Load<ShardReplyHeader>(reply.data());
  if (header.version != probe.manifest.identity || header.shard != probe.shard) {
    return simulator_.Fail("a reply names another version or shard than its call");
  }
  if (header.newest_version > last_number())
    return simulator_.Fail("a reply tells of an unpublished version");
  if (const auto news = versions_.find(header.newest_version); news != versions_.end()) {
    const Manifest& told = news->second.manifest;
    if (told.held || told.model_serial != probe.manifest.model_serial)
      return simulator_.Fail("a reply sends its reader to a held version, or to another model's");
  }
  CheckRows(probe, reply.subspan(sizeof header));
}

void Checker::CheckRows(const Probe& probe, ByteSpan body) {
  const Content& content = versions_.at(probe.manifest.number).content;
  std::string rows;
  std::string statuses;
  for (size_t position = 0; position < probe.ids.size(); ++position) {
    const TableContent& table = content.at(probe.manifest.tables[position].name);
    for (const uint64_t id : probe.ids[position]) {
      const auto row = table.rows.find(id);
      const bool found = row != table.rows.end();
      const size_t size = table.shape.row_bytes();
      rows += found ? RowBytes(id, row->second, size) : std::string(size, '\0');
      statuses += static_cast<char>(found ? RowStatus::kFound : RowStatus::kMissing);
    }
  }
  if (AsText(body) != rows + statuses) {
    simulator_.Fail("wrong rows or statuses from shard ", probe.shard, " of version ", probe.manifest.number);
  }
}

std::multiset<CopyKey> Checker::CopiesAbout(Time time) const {
  std::multiset<CopyKey> copies;
  for (const auto& node : nodes_) {
    std::set<CopyKey> own = node->CopiesOnDisk();
    for (const auto& [place, lost_at] : lost_at_) {
      if (place.first == node->name() && lost_at >= time - kOldestConfirmation) own.insert(place.second);
    }
    copies.merge(own);
  }
  return copies;
}

void Checker::CheckRelease(const SimNode& node, const CopyKey& key, Time decided) {
  if (const auto twin = trimmed_.find(key);
      twin != trimmed_.end() && CopiesAbout(decided).count(twin->second) >= newest_.replica_count)
    return simulator_.Count("copies of removed lanes deleted");
  const std::map<CopyKey, Time>& listed = relisted_at_[node.name()];
  if (!released_[node.name()].contains(key) || (listed.contains(key) && listed.at(key) < decided))
    return simulator_.Fail(node.name(), " served ", key, ", which is not on its disk");
  simulator_.Count("released copies deleted");
  if (CopiesAbout(decided).count(key) < newest_.replica_count)
    simulator_.Fail(node.name(), " deleted ", key, " while it was short of copies");
}

void Checker::CheckRetirement(const SimNode& node, const CopyKey& key, Time decided) {
  const auto retired = std::ranges::find(versions_, key.version,
                                         [](const auto& entry) { return entry.second.manifest.identity; });
  if (retired == versions_.end()) return;
  const Manifest& manifest = retired->second.manifest;
  if (manifest.held || MayBeDropped(manifest.model, manifest.number)) return;
  simulator_.Count("retired copies deleted");
  std::multiset<CopyKey> copies(served_[node.name()].begin(), served_[node.name()].end());
  const auto has_its_rows = [&](const auto& entry) {
    const Manifest& later = entry.second.manifest;
    if (later.held || later.model_serial != manifest.model_serial) return false;
    for (uint32_t shard = 0; shard < later.plan.shards; ++shard) {
      if ((shard == key.shard || later.plan != manifest.plan) && !copies.contains({later.identity, shard}))
        return false;
    }
    return true;
  };
  if (std::any_of(std::next(retired), versions_.end(), has_its_rows)) return;
  copies.merge(CopiesAbout(decided));
  if (std::none_of(std::next(retired), versions_.end(), has_its_rows))
    simulator_.Fail(node.name(), " deleted ", key,
                    ", though no later version has every shard that took its rows");
}

void Checker::CheckDeletions(const SimNode& node, const std::set<CopyKey>& on_disk, Time decided) {
  std::set<CopyKey>& served = served_[node.name()];
  for (const CopyKey& key : keys_) {
    if ((on_disk.contains(key) || !IsDiscarded(key.version)) && node.Serves(key)) served.insert(key);
  }
  std::set<CopyKey> gone;
  std::ranges::set_difference(served, on_disk, std::inserter(gone, gone.end()));
  for (const CopyKey& key : gone) served.erase(key);
  for (const CopyKey& key : gone)
    IsDiscarded(key.version) ? CheckRetirement(node, key, decided) : CheckRelease(node, key, decided);
}

void Checker::OnStoreChanged(const SimNode& node, Time decided) {
  if (!has_one_history_) return;
  if (std::ranges::all_of(served_[node.name()], std::bind_front(&SimNode::Serves, &node))) return;
  // A full disk frees what is over before it can store, and so show, the catalog that says so.
  const Catalog& known = node.catalogs().known();
  if (node.catalogs().disk_full() && Counts(node.name(), known)) NoteRecords(known);
  CheckDeletions(node, node.CopiesOnDisk(), decided);
}

void Checker::Audit() {
  std::set<CopyKey> anywhere;
  for (const auto& node : nodes_) {
    const std::set<CopyKey> on_disk = node->CopiesOnDisk();
    CheckDeletions(*node, on_disk, simulator_.now() - kLongestDeletion);
    anywhere.insert(on_disk.begin(), on_disk.end());
  }
  for (const auto& [number, version] : versions_) {
    const Manifest& manifest = version.manifest;
    for (uint32_t shard = 0; shard < manifest.plan.shards && !IsDiscarded(manifest.identity); ++shard) {
      const CopyKey key{manifest.identity, shard};
      if (!anywhere.contains(key) && !trimmed_.contains(key) && shard != lost_shard_)
        simulator_.Fail("shard ", shard, " of version ", number, " is lost");
    }
  }
}

bool Checker::MayDestroy(const SimNode& node) const {
  if (foreign_.contains(node.name())) return false;
  std::map<std::string, std::set<CopyKey>> on_disk;
  for (const auto& other : nodes_) on_disk[other->name()] = other->CopiesOnDisk();
  for (const CopyKey& key : on_disk[node.name()]) {
    if (IsDiscarded(key.version) || trimmed_.contains(key)) continue;
    const auto has_it = [&](const std::string& name) {
      return name != node.name() && on_disk[name].contains(key);
    };
    const auto survives = [&](const VersionRecord* record) {
      return record->manifest.identity == key.version && key.shard < record->holders.size() &&
             std::ranges::any_of(record->holders[key.shard], has_it);
    };
    if (std::ranges::none_of(RecordsOf(newest_), survives)) return false;
  }
  return true;
}

void Checker::SetForeign(const std::string& node, bool foreign) {
  foreign ? void(foreign_.insert(node)) : void(foreign_.erase(node));
}

void Checker::GiveUpVersionsAfter(uint64_t number) {
  while (last_number() > number) {
    const Uid identity = versions_.extract(last_number()).mapped().manifest.identity;
    given_up_.insert(identity);
    discarded_.insert(identity);
  }
  current_[kDefaultModel] = last_number();
  newest_ = {};
}

bool Checker::Counts(const std::string& node, const Catalog& catalog) const {
  return !foreign_.contains(node) &&
         (catalog.versions.empty() || !given_up_.contains(catalog.versions.back().manifest.identity));
}

void Checker::OnDestroying(SimNode& node) {
  ever_destroyed_.insert(node.name());
  served_.erase(node.name());
  for (const CopyKey& key : node.CopiesOnDisk()) lost_at_[{node.name(), key}] = simulator_.now();
  destroyed_[node.name()].merge(node.CopiesOnDisk());
  uint64_t& forgotten = forgotten_[node.name()];
  forgotten = std::max(forgotten, node.CatalogOnDisk().stamp.published);
}

}  // namespace sheaf::sim
