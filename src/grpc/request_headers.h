// What a request's headers say, and what gRPC's specification answers to those that it cannot serve.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "grpc/wire.h"

namespace sheaf {

struct GrpcRefusal {
  GrpcCode code = GrpcCode::kInternal;
  std::string why;
  // A caller that does not speak gRPC, such as a load balancer's probe, would take 200 for success.
  int http_status = 200;
};

class RequestHeaders {
 public:
  // It keeps little, however long the field is.
  void Add(std::string_view name, std::string_view value);

  // Once all are added.
  std::optional<GrpcRefusal> Judge() const;
  // For a message that begins with this byte.
  std::optional<GrpcRefusal> JudgeCompression(char flag) const;
  const std::string& path() const { return path_; }
  std::optional<Duration> timeout() const { return timeout_; }

 private:
  std::string path_;
  std::string encoding_;
  std::optional<Duration> timeout_;
  bool has_bad_timeout_ = false;
  bool is_post_ = false;
  bool is_grpc_ = false;
};

}  // namespace sheaf
