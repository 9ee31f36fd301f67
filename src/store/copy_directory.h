// How serving threads find copies while the store's thread changes them.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "store/copy.h"

namespace sheaf {

// The store's thread has low priority, so a serving thread must never wait for it, not even for a mutex.
//
// Invariants:
// - A list is immutable once it is published.
// - A reader counts itself in `readers_` before it loads the list, and out after it has copied a handle. So
//   once the count has been seen at zero after a change, no reader is on any older list.
// - A copy that has left every list gains no new owner. It stays in `leaving_` until it has no other, so its
//   memory is freed by the store's thread.
class CopyDirectory {
 public:
  CopyDirectory() { Publish({}); }

  // For any thread. Wait-free.
  CopyHandle Find(const CopyKey& key) const;

  // `copies` are sorted by key.
  void Publish(std::vector<CopyHandle> copies);

  // Frees the copies that were replaced and that readers have released.
  void Reclaim();

 private:
  using List = std::vector<CopyHandle>;

  std::atomic<const List*> current_ = nullptr;
  mutable std::atomic<uint32_t> readers_ = 0;
  std::vector<std::unique_ptr<const List>> lists_;  // The last is current.
  std::vector<CopyHandle> leaving_;
};

}  // namespace sheaf
