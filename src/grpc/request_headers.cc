#include "grpc/request_headers.h"

#include <algorithm>

#include "base/status.h"

namespace sheaf {
namespace {

constexpr size_t kLongestPath = 256;
constexpr size_t kLongestToken = 32;

// Without its parameters, and in lower case.
std::string TokenOf(std::string_view value) {
  std::string token(value.substr(0, std::min(value.find_first_of("; "), kLongestToken)));
  for (char& letter : token) {
    if (letter >= 'A' && letter <= 'Z') letter += 'a' - 'A';
  }
  return token;
}

bool IsProtobufOverGrpc(std::string_view type) {
  return type == "application/grpc" || type == "application/grpc+proto";
}

}  // namespace

void RequestHeaders::Add(std::string_view name, std::string_view value) {
  if (name == ":path") {
    path_ = value.substr(0, kLongestPath);
  } else if (name == ":method") {
    is_post_ = value == "POST";
  } else if (name == "content-type") {
    is_grpc_ = IsProtobufOverGrpc(value) || IsProtobufOverGrpc(TokenOf(value));
  } else if (name == "grpc-encoding") {
    encoding_ = TokenOf(value);
  } else if (name == "grpc-timeout") {
    timeout_ = ParseGrpcTimeout(value);
    has_bad_timeout_ = !timeout_;
  }
}

std::optional<GrpcRefusal> RequestHeaders::Judge() const {
  if (!is_grpc_)
    return GrpcRefusal{GrpcCode::kInternal, "this port serves only the content-type application/grpc", 415};
  if (!is_post_) return GrpcRefusal{GrpcCode::kInternal, "a gRPC call's method must be POST", 405};
  if (has_bad_timeout_) return GrpcRefusal{GrpcCode::kInternal, "grpc-timeout is malformed", 400};
  return std::nullopt;
}

std::optional<GrpcRefusal> RequestHeaders::JudgeCompression(char flag) const {
  if (flag == 0) return std::nullopt;
  if (flag != 1) return GrpcRefusal{GrpcCode::kInternal, "a message's first byte must be 0 or 1"};
  if (encoding_ == "gzip" || encoding_ == "deflate") return std::nullopt;
  if (encoding_.empty() || encoding_ == "identity")
    return GrpcRefusal{GrpcCode::kInternal,
                       "the message is compressed, but grpc-encoding names no compression"};
  return GrpcRefusal{GrpcCode::kUnimplemented,
                     Cat("the compression ", encoding_, " is not supported; gzip and deflate are")};
}

}  // namespace sheaf
