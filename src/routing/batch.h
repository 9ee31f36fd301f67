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

// Add() the lookups, Plan(), then Accept() each shard's reply. Replies stay in the buffers that they arrived
// in. A caller's memory is written only by its answer's CopyTo(), in one pass, so neither a late reply nor an
// attempt at another version can ever touch it.
class Batch : public std::enable_shared_from_this<Batch> {
 public:
  struct Call {
    uint32_t shard;
    Bytes payload;
  };

  // The cache may be null; otherwise it is of this version.
  Batch(std::shared_ptr<const VersionRoutes> version, std::shared_ptr<const HotCache> cache);
  ~Batch();

  // The request must be valid. Members are numbered from 0, and a refused request does not become one.
  Status Add(const Request& request, bool counts_in_metrics);
  // Whether any further request would still fit in a call.
  bool has_room() const;
  // Reads the requests' IDs, for the last time.
  std::vector<Call> Plan(uint32_t lane, Duration remaining, RowFinder& finder);

  // Checks that it is the whole reply to that shard's call, and keeps it.
  Result<ShardReplyHeader> Accept(uint32_t shard, Bytes reply);

  // Calls `visit` with each shard that the member still lacks, perhaps repeatedly, until it returns true.
  template <class Visit>
  bool AnyUnanswered(size_t member, Visit visit) const;
  // Rows of unanswered shards are marked unavailable. The answer keeps the batch alive.
  AnswerPtr AnswerOf(size_t member) const;

  const VersionRoutes& version() const { return *version_; }

 private:
  struct Feature {
    uint32_t slot;  // in tables_
    uint32_t count;
    uint32_t first;  // among the batch's IDs of that table
    const uint64_t* ids;
  };
  struct Table {
    uint32_t index;  // in the manifest
    uint32_t row_bytes;
    uint32_t id_count = 0;
    uint32_t first_ref = 0;
    std::vector<uint32_t> features;
  };
  struct Shard {
    Buffer call;
    std::vector<CallSection> sections;
    uint32_t id_count = 0;
    size_t row_bytes = 0;
    Bytes reply;
  };
  class Member;

  void PrefetchTable(uint32_t slot) const;
  void PlanTable(uint32_t slot, uint32_t lane, RowFinder& finder, std::vector<uint64_t*>& lists);
  Bytes FinishCall(uint32_t shard, Duration remaining);
  std::span<const Feature> FeaturesOf(size_t member) const;
  std::span<const RowRef> RefsOf(const Feature& feature) const;
  RowSource* SourcesOf(uint32_t slot) const {
    return sources_.as<RowSource>() + (slot * (shards_.size() + 1));
  }
  uint32_t cache_source() const { return shards_.size(); }
  bool Answered(uint32_t source) const { return source == cache_source() || !shards_[source].reply.empty(); }
  LookupStats Assemble(size_t member, std::byte* rows, RowStatus* statuses) const;

  std::shared_ptr<const VersionRoutes> version_;
  std::shared_ptr<const HotCache> cache_;
  std::vector<std::unique_ptr<Member>> members_;
  std::vector<Feature> features_;
  std::vector<Table> tables_;            // those in use
  std::vector<uint32_t> slot_of_table_;  // by position in the manifest
  std::vector<Shard> shards_;
  Buffer refs_;     // a RowRef for each ID, by table, then by feature
  Buffer sources_;  // by table, then by source; set as replies arrive
  size_t id_count_ = 0;
  size_t row_bytes_ = 0;
  size_t unanswered_ = 0;
};

template <class Visit>
bool Batch::AnyUnanswered(size_t member, Visit visit) const {
  if (unanswered_ == 0) return false;
  for (const Feature& feature : FeaturesOf(member)) {
    for (const RowRef ref : RefsOf(feature)) {
      if (!Answered(SourceOf(ref)) && visit(SourceOf(ref))) return true;
    }
  }
  return false;
}

}  // namespace sheaf
