// Concurrent lookups of one version, merged so that each shard gets one call for all of them.
#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"
#include "model/shard_call.h"
#include "routing/lookup.h"
#include "routing/routes.h"
#include "routing/row_copier.h"

namespace sheaf {

//   Add() each lookup -> Close() -> Plan() each part -> CallTo() and Accept() each shard -> AnswerOf() each
//
// The parts may be planned on different threads at once, and likewise the shards called and the answers
// copied. Replies stay in the buffers that they arrived in. A caller's memory is written only by its answer's
// CopyTo(), in one pass, so neither a late reply nor an attempt at another version can ever touch it.
class Batch : public std::enable_shared_from_this<Batch> {
 public:
  // The cache may be null; otherwise it is of this version.
  Batch(std::shared_ptr<const VersionRoutes> version, std::shared_ptr<const HotCache> cache);
  ~Batch();

  // The request must be valid. Members are numbered from 0, and a refused request does not become one.
  Status Add(const Request& request, bool counts_in_metrics);
  // Whether any further request would still fit in a call.
  bool has_room() const;
  void Close(uint32_t lane);

  // A part is some of one table's IDs.
  size_t part_count() const { return parts_.size(); }
  // Reads those IDs from the requests, for the last time.
  void Plan(size_t part);

  // The shards that must be called, in rising order.
  std::vector<uint32_t> ShardsNeeded() const;
  Bytes CallTo(uint32_t shard, Duration remaining);
  // Checks that it is the whole reply to that shard's call, and keeps it.
  Result<ShardReplyHeader> Accept(uint32_t shard, Bytes reply);

  // Calls `visit` with each shard that the member needs, perhaps repeatedly, until it returns true.
  template <class Visit>
  bool AnyShardOf(size_t member, Visit visit) const;
  // Once for each member. `lacking` is empty if every shard that it needs has been accepted. Otherwise it
  // says for each shard whether to mark its rows unavailable. The answer keeps the batch alive.
  AnswerPtr AnswerOf(size_t member, std::vector<bool> lacking);

  const VersionRoutes& version() const { return *version_; }

 private:
  // What a list of table names means in this version. Lookups that follow each other usually share one.
  struct Schema {
    std::span<const std::string> names;
    std::vector<uint32_t> tables;  // positions in the manifest
    std::vector<TableShape> shapes;
  };
  struct Feature {
    uint32_t part;
    uint32_t count;
    uint32_t first;  // among the part's IDs
    uint32_t next;   // the part's next feature
    const uint64_t* ids;
  };
  struct Part {
    uint32_t table;
    uint32_t row_bytes;
    uint32_t first_feature;
    uint32_t last_feature;
    uint32_t id_count = 0;
    uint32_t first = 0;  // in refs_ and lists_
  };
  struct alignas(kCacheLineBytes) Shard {
    uint32_t id_count = 0;
    size_t row_bytes = 0;
    Bytes reply;
  };
  class Member;

  Result<std::shared_ptr<const Schema>> SchemaOf(const Request& request) const;
  void AddFeature(uint32_t table, size_t row_bytes, std::span<const uint64_t> ids);
  Buffer GatherIds(const Part& part) const;
  // Where each shard's list of the part's IDs begins in lists_, and where the last ends.
  uint32_t* BoundsOf(size_t part) const { return bounds_.as<uint32_t>() + (part * (shards_.size() + 1)); }
  std::span<const uint64_t> ListOf(size_t part, uint32_t shard) const;
  void SetSource(uint32_t source, size_t part, const std::byte* rows, const RowStatus* statuses);
  uint32_t cache_source() const { return shards_.size(); }

  std::span<const Feature> FeaturesOf(size_t member) const;
  std::span<const RowRef> RefsOf(const Feature& feature) const;
  // Sets used[source] for each source that it reads, and returns how many rows the cache has.
  size_t Locate(const Member& asker, const Feature& feature, const std::byte** rows, uint8_t* used) const;
  LookupStats Assemble(size_t member, std::byte* rows, RowStatus* statuses) const;

  std::shared_ptr<const VersionRoutes> version_;
  std::shared_ptr<const HotCache> cache_;
  std::vector<std::unique_ptr<Member>> members_;
  std::vector<Feature> features_;
  std::vector<Part> parts_;
  std::vector<uint32_t> newest_part_;  // by position in the manifest
  std::vector<Shard> shards_;
  uint32_t lane_ = 0;
  Buffer refs_;    // a RowRef for each ID, by part, then by feature
  Buffer lists_;   // the IDs to fetch, by part, then by shard
  Buffer bounds_;  // by part, then by shard
  // Pointers by source, then by part, set as replies arrive. No two sources share a cache line.
  Buffer row_starts_;
  Buffer status_starts_;
  size_t source_stride_ = 0;
  size_t id_count_ = 0;
  size_t row_bytes_ = 0;
};

template <class Visit>
bool Batch::AnyShardOf(size_t member, Visit visit) const {
  for (const Feature& feature : FeaturesOf(member)) {
    for (const RowRef ref : RefsOf(feature)) {
      if (SourceOf(ref) != cache_source() && visit(SourceOf(ref))) return true;
    }
  }
  return false;
}

}  // namespace sheaf
