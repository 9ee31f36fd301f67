// The messages between a client and a router.
//
//   call:   RouterCallHeader | ids: uint64[] | lengths: uint32[] | for each feature, a length byte and a
//   table's name reply:  RouterReplyHeader | rows | RowStatus[] | for each feature, dim: uint32 and type:
//   uint8
//
// Rows and statuses are laid out as Answer::CopyTo leaves them. An empty call is a probe, and gets an empty
// reply.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "routing/lookup.h"

namespace sheaf {

struct RouterCallHeader {
  uint64_t min_version = 0;
  uint64_t exact_version = 0;
  uint32_t remaining_us = 0;
  uint32_t id_count = 0;
  uint32_t feature_count = 0;
  uint32_t allow_partial = 0;
};
static_assert(sizeof(RouterCallHeader) == 32);

struct RouterReplyHeader {
  uint64_t version = 0;
  uint32_t id_count = 0;
  uint32_t feature_count = 0;
  uint32_t row_bytes = 0;
  uint32_t complete = 0;
  LookupStats stats;
};
static_assert(sizeof(RouterReplyHeader) == 32);

// The request must be valid.
Bytes EncodeRouterCall(const PendingLookup& lookup, Duration remaining);

class RouterCall {
 public:
  // `payload` must be 8-byte aligned. The request has yet to be validated.
  static Result<RouterCall> Parse(Bytes payload);

  // Borrows from this object.
  Request request() const;
  uint64_t exact_version() const { return header_.exact_version; }

 private:
  RouterCallHeader header_;
  Bytes payload_;
  std::vector<std::string> tables_;
};

// The answer must be a success.
Bytes EncodeRouterReply(const Answer& answer, size_t id_count);

// Checks that the reply fits the lookup: its version, its size, and that it is complete unless allowed not to
// be.
Result<AnswerPtr> ParseRouterReply(Bytes payload, const PendingLookup& lookup);

// What CopyTo() would write, the rows and then the statuses, where a router's reply has them. Empty for any
// other answer. Nothing else reads them once the lookup's callback has returned.
Bytes ShareRowsAndStatuses(const Answer& answer);

}  // namespace sheaf
