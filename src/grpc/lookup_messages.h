// Between the messages of lookup.proto and the engine's requests and answers.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "batch/pooler.h"
#include "sheaf/lookup.h"

namespace sheaf {

// A request's pooling, which has no features if there is none.
struct Bags {
  std::vector<PooledFeature> features;
  std::vector<uint32_t> lengths;
  std::vector<float> weights;
};

struct GrpcLookup {
  std::string model;
  std::string cluster;
  std::optional<uint64_t> min_version;
  std::optional<uint64_t> exact_version;
  bool allow_partial = false;
  std::vector<std::string> tables;
  std::vector<uint32_t> lengths;
  std::vector<uint64_t> ids;
  Bags bags;

  // About what it takes in memory.
  size_t bytes() const;
};

// It takes at most this many times the message's size, plus a few MiB.
inline constexpr size_t kParsedBytesPerByte = 16;
Result<GrpcLookup> ParseLookup(const std::string& message);

// An answer, taken out of the routing engine's buffers.
struct CopiedAnswer {
  uint64_t version = 0;
  bool complete = false;
  bool in_doubt = false;
  std::vector<TableShape> shapes;
  Buffer rows;
  Buffer statuses;
  Buffer bag_statuses;
};

// What CopyAnswer would take, and so about the size of the reply.
Result<size_t> AnswerBytes(const GrpcLookup& lookup, const Answer& answer);
// Pools the rows, if the lookup says so.
Result<CopiedAnswer> CopyAnswer(const GrpcLookup& lookup, const Answer& answer);
// The framed LookupResponse, in pieces. Long ones share the answer's memory.
std::vector<Bytes> FrameAnswer(const GrpcLookup& lookup, const CopiedAnswer& answer,
                               const std::string& cluster);

}  // namespace sheaf
