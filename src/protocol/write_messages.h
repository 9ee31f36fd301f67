// From a writer (a publisher, or a shard node in a rebalance) to the shard nodes that hold a draft.
//
// An upload is one attempt at one part, under a fresh Uid. For each shard of the draft's plan, the writer
// sends the same messages to every holder: any number of WriteRows, then one FinishUpload, even if the shard
// got no rows. It may give up on a holder that fails or falls silent, which then fetches the sealed copy from
// a peer. Once at least one holder of every shard has answered FinishUpload, it tells the controller
// (kFinishPart). Nodes seal only the uploads that the catalog lists, so a dead attempt leaves no trace.
//
// Both messages are idempotent, need the publish or the node right, and promise nothing about the disk: what
// makes rows durable is the seal. A node answers kUnavailable if it has not heard of the draft yet, kNotFound
// if it is not a holder of the shard, and kCancelled if the draft takes no more rows.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/codec.h"
#include "model/records.h"
#include "protocol/catalog.h"

namespace sheaf {

inline constexpr uint16_t kWriteRows = 200;     // WriteRows -> Empty
inline constexpr uint16_t kFinishUpload = 201;  // FinishUpload -> Empty
inline constexpr uint16_t kWriterPing = 202;    // Empty -> Empty; answered without waiting for the disk

struct WriteRows {
  Uid draft;
  uint32_t shard = 0;
  Uid upload;
  uint64_t sequence = 0;  // from 0, for each shard of an upload
  std::vector<RecordBatch> batches;
  std::optional<uint32_t> part;  // so that a node counts the memory of a part that is written again only once
  std::optional<Ticket> opened;  // as in a Part, so that a node can tell an attempt that can no longer count
  SHEAF_FIELDS(draft, shard, upload, sequence, batches, part, opened)
};

// The writer's own account of what it sent. The seal fails unless what arrived matches it.
struct FinishUpload {
  Uid draft;
  uint32_t shard = 0;
  Uid upload;
  std::vector<TableTally> tables;
  SHEAF_FIELDS(draft, shard, upload, tables)
};

}  // namespace sheaf
