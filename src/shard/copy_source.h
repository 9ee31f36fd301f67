// The sending side of a repair (peer_messages.h) and of a table's scan, and of a list of changes.
#pragma once

#include <map>
#include <mutex>

#include "model/changed_keys.h"
#include "protocol/scan_messages.h"
#include "shard/peer_messages.h"
#include "shard/read_path.h"
#include "store/store.h"

namespace sheaf {

// Offers the store's copies, and those that peers have asked it to keep. Lookups never see the latter.
// Thread-safe, and works on memory alone.
class CopySource {
 public:
  // `reads` is told of damage that a scan meets.
  explicit CopySource(const ReadPath& reads) : reads_(reads) {}

  Result<CopyOffer> Offer(const ShardStore& store, const FindCopy& request) const;
  Result<ScanChunk> Scan(const ShardStore& store, const ScanCopy& request) const;
  Result<ScannedRows> ScanForWriter(const ShardStore& store, const ScanTable& request) const;
  Result<ChangedKeys> Diff(const ShardStore& store, const DiffCopies& request) const;
  Status Keep(const ShardStore& store, const KeepCopies& request, Time now);

  // Lets go of the copies whose time is up by then, and returns whether there were any.
  bool Release(Time now);

 private:
  Result<ScannedRows> ScanForMirror(const ShardStore& store, const Copy& copy, const ScanTable& request,
                                    const ScanCursor& cursor) const;
  struct Kept {
    CopyHandle copy;
    Time until;
  };

  Result<CopyHandle> Find(const ShardStore& store, const CopyKey& key) const;

  const ReadPath& reads_;
  mutable std::mutex mutex_;
  std::map<CopyKey, Kept> kept_;  // guarded by mutex_
  // The same. Every router asks the same question at once.
  mutable std::optional<std::pair<DiffCopies, Result<ChangedKeys>>> last_diff_;
};

}  // namespace sheaf
