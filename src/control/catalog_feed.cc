#include "control/catalog_feed.h"

#include <algorithm>

namespace sheaf {

const BytePatch& CatalogFeed::Target::From(const Outline& base) {
  const auto [patch, is_new] = patches.try_emplace(base.checksum);
  if (is_new) patch->second = MakePatch(base, encoded);
  return patch->second;
}

void CatalogFeed::Follow(const std::shared_ptr<const Catalog>& in_force) {
  if (in_force == in_force_) return;
  const bool same_news = in_force && in_force_ && in_force->stamp == in_force_->stamp;
  in_force_ = in_force;
  if (same_news) return;
  checksums_.clear();
  if (!in_force) return;

  common_ = {EncodeOutlined(CommonPart(*in_force))};
  if (bases_.size() == kMostBases) bases_.pop_back();
  bases_.push_front(common_.encoded.outline);
  ForEachChecksummed(*in_force, [&](const VersionRecord& version) {
    for (uint32_t shard = 0; shard < version.holders.size(); ++shard) {
      for (const std::string& name : version.holders[shard])
        checksums_[name].push_back({version.manifest.identity, shard, version.shard_checksums[shard]});
    }
  });
}

// Those of the node's duties, and of any other copy that it reports.
std::vector<CopyChecksum> CatalogFeed::ChecksumsOf(const Heartbeat& report) const {
  const std::string& name = report.node.info.name;
  const auto duties = checksums_.find(name);
  std::vector<CopyChecksum> checksums;
  if (duties != checksums_.end()) checksums = duties->second;
  for (const CopyReport& copy : report.copies) {
    const VersionRecord* version = in_force_ ? in_force_->FindVersion(copy.identity) : nullptr;
    if (version != nullptr && copy.shard < version->holders.size() &&
        !Lists(version->holders[copy.shard], name))
      checksums.push_back({copy.identity, copy.shard, version->shard_checksums[copy.shard]});
  }
  return checksums;
}

void CatalogFeed::Shorten(const Heartbeat& report, const std::shared_ptr<const Catalog>& pending,
                          HeartbeatReply& reply) {
  reply.checksums = ChecksumsOf(report);
  if (reply.catalog.empty() && reply.to_witness.empty()) return;
  const auto base = std::ranges::find(bases_, report.patch_base, &Outline::checksum);
  if (base == bases_.end()) return;
  if (!reply.catalog.empty()) {
    reply.catalog = {};
    reply.catalog_patch = common_.From(*base);
  }
  if (!reply.to_witness.empty()) {
    if (std::exchange(pending_, pending) != pending) witnessed_ = {EncodeOutlined(*pending)};
    reply.to_witness = {};
    reply.to_witness_patch = witnessed_.From(*base);
  }
}

void CollectChecksums(Term& term) {
  for (const auto& [name, node] : term.fleet.nodes()) {
    if (node.report) AddChecksums(node.report->checksums, term.catalog);
  }
}

}  // namespace sheaf
