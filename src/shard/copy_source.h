// The sending side of a repair (peer_messages.h). Both functions work on memory alone, on any thread.
#pragma once

#include "shard/peer_messages.h"
#include "store/store.h"

namespace sheaf {

Result<CopyOffer> OfferCopy(const ShardStore& store, const FindCopy& request);
Result<ScanChunk> ScanForPeer(const ShardStore& store, const ScanCopy& request);

}  // namespace sheaf
