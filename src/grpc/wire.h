// gRPC's conventions on top of HTTP/2: how messages are framed, and how deadlines and outcomes are written.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/clock.h"
#include "sheaf/status.h"

namespace google::protobuf {
class MessageLite;
}

namespace sheaf {

// The numbers travel on the wire.
enum class GrpcCode : uint8_t {
  kOk = 0,
  kInvalidArgument = 3,
  kDeadlineExceeded = 4,
  kNotFound = 5,
  kPermissionDenied = 7,
  kResourceExhausted = 8,
  kFailedPrecondition = 9,
  kUnimplemented = 12,
  kInternal = 13,
  kUnavailable = 14,
};

GrpcCode GrpcCodeOf(Code code);
// For the grpc-message trailer. A long text is cut, since callers limit the size of trailers.
std::string EscapeGrpcMessage(std::string_view text);
// Of the grpc-timeout header, and at most an hour. Nothing if it is malformed.
std::optional<Duration> ParseGrpcTimeout(std::string_view text);

inline constexpr size_t kGrpcPrefixBytes = 5;  // whether a message is compressed, then its size
void WriteGrpcPrefix(std::byte* to, size_t message_bytes);
Bytes FrameGrpcMessage(const google::protobuf::MessageLite& message);

// Cuts a call's bytes into messages. It never holds, or unpacks, more than the limit.
class GrpcMessageReader {
 public:
  // `hold` is told what the message is about to take in memory, and may refuse it.
  explicit GrpcMessageReader(size_t max_bytes, std::function<Status(size_t)> hold = nullptr)
      : max_bytes_(max_bytes), hold_(std::move(hold)) {}

  // Consumes `input` as far as the next message's end, and gives that message if it is complete. kTooLarge
  // as soon as its size is known. A failure is final.
  Result<std::optional<std::string>> Read(std::string_view& input);
  size_t buffered() const { return prefix_.size() + body_.size(); }
  // How many it has unpacked since it was last asked, also for a message that it refused.
  size_t TakeUnpackedBytes() { return std::exchange(unpacked_bytes_, 0); }

 private:
  Status MakeRoom(std::string& text, size_t needed, size_t most, size_t beside) const;
  Status TooLarge() const;
  Result<std::string> Unpack(std::string packed);

  size_t max_bytes_;
  std::function<Status(size_t)> hold_;
  std::string prefix_;
  std::string body_;
  size_t unpacked_bytes_ = 0;
};

}  // namespace sheaf
