#include "shard/copy_source.h"

#include <algorithm>

namespace sheaf {
namespace {

constexpr uint32_t kMaxScanBytes = uint32_t{8} << 20;

Result<CopyHandle> Require(const ShardStore& store, const CopyKey& key) {
  if (CopyHandle copy = store.Find(key)) return copy;
  return Error(Code::kNotFound, "the peer does not hold shard ", key.shard, " of version ", key.version);
}

}  // namespace

Result<CopyOffer> OfferCopy(const ShardStore& store, const FindCopy& request) {
  SHEAF_ASSIGN(const CopyHandle copy, Require(store, request.key));
  CopyOffer offer{.tables = copy->tables()};
  for (const Uid& version : request.bases) {
    const CopyHandle base = store.Find({version, request.key.shard});
    if (base == nullptr) continue;
    offer.base = version;
    for (const CopyTable& table : offer.tables) {
      if (copy->MostlyShares(*base, table.name)) offer.similar.push_back(table.name);
    }
    break;
  }
  return offer;
}

Result<ScanChunk> ScanForPeer(const ShardStore& store, const ScanCopy& request) {
  SHEAF_ASSIGN(const CopyHandle copy, Require(store, request.key));
  const Copy wanted = copy->Select(request.tables);
  const size_t max_bytes = std::clamp(request.max_bytes, uint32_t{1}, kMaxScanBytes);
  if (request.patched.empty()) return wanted.Scan(request.cursor, max_bytes);

  SHEAF_ASSIGN(const CopyHandle base, Require(store, {request.base, request.key.shard}));
  const Copy patched = base->Select(request.patched);
  return wanted.Scan(request.cursor, max_bytes, &patched);
}

}  // namespace sheaf
