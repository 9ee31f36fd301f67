// Turns one shard of a rebalance's source into messages for the shards of the new plan.
#pragma once

#include <optional>
#include <vector>

#include "protocol/catalog.h"
#include "protocol/partitioner.h"
#include "store/copy.h"

namespace sheaf {

// It goes over the source in passes, each for a few shards, so that the sender needs connections to those
// alone (journal/rebalancing-in-passes.md). A shard's messages do not depend on the order of the passes.
// For one thread at a time.
class RebalanceSplitter {
 public:
  struct Message {
    uint32_t shard = 0;
    uint16_t type = 0;
    Bytes payload;
  };

  struct Step {
    std::vector<Message> messages;
    bool ends_pass = false;  // its shards get no more messages
    bool last = false;
  };

  // `passes` must cover each of the draft's shards once.
  RebalanceSplitter(DraftRecord draft, Uid upload, CopyHandle source, const Manifest& manifest,
                    std::vector<ShardRange> passes);

  // That it sends in all, however many lanes get each.
  uint64_t rows() const { return rows_; }
  Result<Step> Next(size_t max_bytes);

 private:
  Status BeginPass();

  const DraftRecord draft_;
  const Uid upload_;
  const CopyHandle source_;
  std::vector<CopyTable> sent_tables_;
  uint64_t rows_ = 0;
  std::vector<ShardRange> passes_;  // the last is the present one

  // Of the present pass.
  std::optional<Copy> tables_;
  ScanFilter filter_;
  ScanCursor cursor_;
  std::optional<Partitioner> partitioner_;
  Step step_;
};

}  // namespace sheaf
