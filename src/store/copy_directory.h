// How serving threads find copies while the store's thread changes them.
#pragma once

#include <vector>

#include "base/read_mostly.h"
#include "store/copy.h"

namespace sheaf {

// A copy that has left every list gains no new owner. It stays in `leaving_` until it has no other, so its
// memory is freed by the store's thread.
class CopyDirectory {
 public:
  // For any thread. Wait-free.
  CopyHandle Find(const CopyKey& key) const;

  // `copies` are sorted by key.
  void Publish(const std::vector<CopyHandle>& copies);

  // Frees the copies that were replaced and that readers have released.
  void Reclaim();
  bool awaits_readers() const { return !leaving_.empty(); }

 private:
  // With its key beside it, a search reads no other copy.
  struct Entry {
    CopyKey key;
    CopyHandle copy;
  };

  ReadMostly<std::vector<Entry>> copies_;
  std::vector<CopyHandle> leaving_;
};

}  // namespace sheaf
