// A request on its way through Sheaf, and the things that can serve one.
#pragma once

#include <functional>
#include <memory>

#include "base/clock.h"
#include "sheaf/client.h"

namespace sheaf {

// May be kept, but is used only on the thread that it was delivered on.
using AnswerPtr = std::shared_ptr<const Answer>;

struct PendingLookup {
  // Takes its times from `now` and the request's deadline.
  PendingLookup(const Request& asked, Time now, std::function<void(AnswerPtr)> on_answer);

  void Fail(Status failure) const;
  // For when the client or the router is being destroyed.
  void Cancel() const { Fail({Code::kCancelled, "shutting down"}); }

  Request request;
  Time arrived;
  Time deadline;
  // Called exactly once. A successful answer always comes on an event loop's thread.
  std::function<void(AnswerPtr)> done;
  uint64_t exact_version = 0;  // if not 0, this version and no other
  bool fills_cache = false;    // skips the queue, and is left out of samples and metrics
};

// The checks that need no manifest.
Status ValidateRequest(const Request& request);

// kInvalidArgument unless the caller's spans can hold the answer.
Status CheckRoom(size_t row_bytes, size_t id_count, std::span<std::byte> rows, std::span<RowStatus> statuses);

AnswerPtr FailedAnswer(Status failure);

class Directory;

// The routing engine, or a client's connections to routers. Destroying one cancels its lookups.
class LookupService {
 public:
  virtual ~LookupService() = default;

  // Any thread.
  virtual void Submit(PendingLookup lookup) = 0;
  virtual ClientCounters counters() const = 0;
  virtual Directory& directory() = 0;
};

}  // namespace sheaf
