// Reads a model's list of erased IDs.
#pragma once

#include <functional>

#include "protocol/control_client.h"
#include "protocol/erasure_messages.h"

namespace sheaf {

struct ErasureListing {
  ErasedIds ids;      // normalized
  uint64_t mark = 0;  // as in ModelStatus
};

// It keeps the pages of the last list, so that a later read moves only what is new.
class ErasureReader {
 public:
  using Ask = std::function<Result<ErasuresReply>(std::optional<uint64_t> page)>;

  // A server of a release that has no erasure gives an empty list.
  Result<ErasureListing> Read(const Ask& ask);
  // From the leader, for the client's model.
  Result<ErasureListing> Read(ControlClient& control);

 private:
  // Returns false if the list has changed meanwhile.
  Result<bool> FetchPages(const ErasedList& list, const Ask& ask);

  ErasedPages pages_;
};

}  // namespace sheaf
