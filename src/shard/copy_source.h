// The sending side of a repair (peer_messages.h) and of a table's scan. These functions work on memory alone,
// on any thread.
#pragma once

#include "protocol/scan_messages.h"
#include "shard/peer_messages.h"
#include "store/store.h"

namespace sheaf {

Result<CopyOffer> OfferCopy(const ShardStore& store, const FindCopy& request);
Result<ScanChunk> ScanForPeer(const ShardStore& store, const ScanCopy& request);
Result<ScannedRows> ScanForWriter(const ShardStore& store, const ScanTable& request);

}  // namespace sheaf
