// What lookups may ask of whoever keeps a reader's view up to date.
#pragma once

#include <string>

#include "view/currency.h"

namespace sheaf {

// Any thread may call, and no method waits or calls back.
class ViewSource {
 public:
  // Asks several servers, unless it just has.
  virtual void Refresh() = 0;
  // The server at `address` has a newer view, which a lookup awaits.
  virtual void FetchFrom(const std::string& address) = 0;
  // It has told of a version that readers switch to in about `grace`. Thousands of clients may have heard so
  // at once, and each fetches the view at its own moment.
  virtual void OnNewer(const std::string& address, Duration grace) = 0;
  // For a version that the view lacks; repeat it meanwhile. Like Refresh(), but if that keeps bringing no
  // news it goes through the shard nodes, since a leader that stalls may have told only a few.
  virtual void Seek() = 0;
  // Likewise for a lookup that names no version, where the view has none. Any node with a lease settles that.
  virtual void SeekAnyVersion() { Seek(); }
  // A shard has no replica in reach. Asks every seed, unless it lately has, in case one has moved.
  virtual void FindNodes() = 0;

  // Before the reader is given anything of a model. It fails if the reader has had another of that name.
  virtual Status KeepModel(uint32_t /*serial*/) { return {}; }

  virtual const Currency& currency() const = 0;

 protected:
  ~ViewSource() = default;
};

}  // namespace sheaf
