// Where S3 is and who is asking, from the variables that AWS's own tools read.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"

namespace sheaf {

struct S3Settings {
  std::string key_id;
  std::string secret;
  std::string session_token;
  std::string region;
  std::string endpoint;  // Empty for AWS itself.
  std::string ca_bundle;
  std::optional<uint32_t> attempts;

  // `variable` is as getenv. Nothing else is consulted, so without a key it fails.
  static Result<S3Settings> From(const std::function<const char*(const char*)>& variable);

  std::string UrlOf(std::string_view bucket, std::string_view key) const;
};

// As a signature needs it: all but letters, digits, "-._~" and `kept`.
std::string PercentEncode(std::string_view text, std::string_view kept = "");

}  // namespace sheaf
