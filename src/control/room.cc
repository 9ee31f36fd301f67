#include "control/room.h"

#include <algorithm>
#include <set>
#include <utility>

#include "control/candidate.h"
#include "control/durability.h"
#include "planner/sizing.h"

namespace sheaf {
namespace {

std::vector<TableEntry> WrittenTables(const DraftRecord& draft) {
  std::vector<TableEntry> written;
  for (const DraftTable& table : draft.tables) {
    if (table.change != ChangeKind::kDrop) written.push_back(table.entry);
  }
  return written;
}

}  // namespace

Status CheckRoom(const Term& term, const DraftRecord& draft, const Holders& replicas) {
  const std::vector<TableEntry> written = WrittenTables(draft);
  for (uint32_t shard = 0; shard < std::min<size_t>(draft.plan.shards, replicas.size()); ++shard) {
    const uint64_t needed = ShardMemory(draft.plan, written, shard);
    uint32_t short_replicas = 0;
    for (const std::string& name : replicas[shard]) {
      const Heartbeat* report = term.fleet.LiveReport(name);
      if (report == nullptr) continue;
      const uint64_t limit = report->usage.memory_limit_bytes;
      const uint64_t room = limit - std::min(limit, report->usage.memory_bytes);
      if (limit == 0 || needed <= room) continue;
      Status refusal = Error(Code::kNoSpace, "shard ", shard, " on ", name, ": short of memory by ",
                             needed - room, " bytes: ", needed, " more are needed, with ",
                             report->usage.memory_bytes, " in use and a memory_limit_bytes of ", limit);
      if (AbortsDraft(term, shard, refusal, /*is_disk_failure=*/false, short_replicas)) return refusal;
    }
  }
  return {};
}

void ParkingRoom::Survey() {
  const Catalog& catalog = term_.catalog;
  shares_.resize(std::max<size_t>(catalog.replicas.size(), draft_.plan.shards));
  std::map<std::pair<std::string, uint32_t>, uint64_t> largest;  // by model and shard
  const auto add = [&](const Manifest& manifest) {
    for (uint32_t shard = 0; shard < std::min<size_t>(manifest.plan.shards, shares_.size()); ++shard) {
      uint64_t& counted = largest[{manifest.model, shard}];
      const uint64_t bytes = std::max(counted, ShardMemory(manifest.plan, manifest.tables, shard));
      shares_[shard] += bytes - std::exchange(counted, bytes);
    }
  };
  if (const Result<Composition> next = Compose(catalog, draft_); next.ok()) add(next->version.manifest);
  for (uint32_t shard = 0; shard < catalog.replicas.size(); ++shard) {
    for (const std::string& name : catalog.replicas[shard]) loads_[name].seat = shard;
  }
  set_aside_.resize(shares_.size());
  std::set<uint64_t> contents;
  for (const VersionRecord& version : catalog.versions) {
    const Manifest& manifest = version.manifest;
    add(manifest);
    const bool stays_held = manifest.held && version.promoted_as == 0 && manifest.identity != draft_.source;
    if ((version.pinned || stays_held) && contents.insert(version.content).second) {
      for (uint32_t shard = 0; shard < std::min<size_t>(manifest.plan.shards, shares_.size()); ++shard)
        set_aside_[shard] += ShardMemory(manifest.plan, manifest.tables, shard);
    }
    for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
      for (const std::string& name : version.holders[shard]) {
        if (Load& load = loads_[name]; load.seat != shard) ++load.parked[shard];
      }
    }
  }
  for (const DraftRecord& open : catalog.drafts) {
    const Holders& holders = open.candidate ? open.candidate->holders : open.holders;
    for (uint32_t shard = 0; shard < holders.size(); ++shard) {
      for (const std::string& name : holders[shard]) {
        if (!Lists(catalog.replicas[shard], name)) Park(name, shard);
      }
    }
  }
}

bool ParkingRoom::Has(const std::string& node, uint32_t shard) {
  const Heartbeat* report = term_.fleet.LiveReport(node);
  if (report == nullptr || report->usage.memory_limit_bytes == 0) return true;
  if (shares_.empty()) Survey();
  const Load& load = loads_[node];
  if (!load.seat || load.seat == shard) return true;
  const auto replaces = [](const DraftTable& table) { return table.change == ChangeKind::kReplace; };
  if (load.parked.contains(shard) && std::ranges::none_of(draft_.tables, replaces)) return true;

  // Versions are counted as if they shared no rows.
  const uint32_t kept = std::max(term_.catalog.keep_versions, term_.options.keep_contents);
  uint64_t bytes = kept * shares_[*load.seat];
  for (const auto& [other, versions] : load.parked) bytes += std::min(versions, kept) * shares_[other];
  // Pinned and held ones often do, so they count only as far as the node's memory bears out.
  uint64_t with_draft = report->usage.memory_bytes;
  const bool sealed =
      draft_.candidate && term_.fleet.Holds(node, draft_.candidate->manifest.identity, *load.seat);
  if (!sealed && *load.seat < draft_.plan.shards)
    with_draft += ShardMemory(draft_.plan, WrittenTables(draft_), *load.seat);
  bytes = std::clamp(with_draft, bytes, bytes + set_aside_[*load.seat]);
  for (const uint32_t other : load.incoming) bytes += other == shard ? 0 : shares_[other];
  return bytes + shares_[*load.seat] + shares_[shard] <= report->usage.memory_limit_bytes;
}

bool ParkingRoom::LooksFull(const std::string& node, uint32_t shard) const {
  const Heartbeat* report = term_.fleet.LiveReport(node);
  if (report == nullptr || report->usage.memory_limit_bytes == 0) return false;
  const Manifest& manifest = draft_.candidate->manifest;
  return report->usage.memory_bytes + ShardMemory(manifest.plan, manifest.tables, shard) >
         report->usage.memory_limit_bytes;
}

}  // namespace sheaf
