#include "s3/settings.h"

#include <algorithm>
#include <cctype>

namespace sheaf {

Result<S3Settings> S3Settings::From(const std::function<const char*(const char*)>& variable) {
  const auto first_of = [&](std::initializer_list<const char*> names) -> std::string {
    for (const char* name : names) {
      if (const char* value = variable(name); value != nullptr && *value != '\0') return value;
    }
    return "";
  };
  S3Settings settings{.key_id = first_of({"AWS_ACCESS_KEY_ID"}),
                      .secret = first_of({"AWS_SECRET_ACCESS_KEY"}),
                      .session_token = first_of({"AWS_SESSION_TOKEN"}),
                      .region = first_of({"AWS_REGION", "AWS_DEFAULT_REGION"}),
                      .endpoint = first_of({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}),
                      .ca_bundle = first_of({"AWS_CA_BUNDLE"})};
  if (settings.key_id.empty() || settings.secret.empty()) {
    return Error(Code::kPermissionDenied,
                 "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY; for a profile or a role, "
                 "`aws configure export-credentials --format env` prints them");
  }
  if (std::ranges::any_of(settings.key_id + settings.secret + settings.session_token + settings.region,
                          [](unsigned char c) { return std::isgraph(c) == 0; })) {
    return Error(Code::kInvalidArgument, "an AWS_* variable for the key or the region has white space in it");
  }
  if (settings.region.empty()) settings.region = "us-east-1";
  settings.endpoint.erase(settings.endpoint.find_last_not_of('/') + 1);
  if (!settings.endpoint.empty() && !settings.endpoint.starts_with("http://") &&
      !settings.endpoint.starts_with("https://")) {
    return Error(Code::kInvalidArgument, "AWS_ENDPOINT_URL must start with https:// or http://");
  }
  if (const std::string attempts = first_of({"AWS_MAX_ATTEMPTS"}); !attempts.empty()) {
    settings.attempts = ParseNumber<uint32_t>(attempts);
    if (settings.attempts.value_or(0) == 0)
      return Error(Code::kInvalidArgument, "AWS_MAX_ATTEMPTS must be a number from 1");
  }
  return settings;
}

std::string S3Settings::UrlOf(std::string_view bucket, std::string_view key) const {
  const std::string name = PercentEncode(bucket);
  const std::string in_path = Cat("/", name, key.empty() ? "" : "/", PercentEncode(key, "/"));
  if (!endpoint.empty()) return endpoint + in_path;
  const std::string host =
      Cat("s3.", PercentEncode(region), ".amazonaws.com", region.starts_with("cn-") ? ".cn" : "");
  // AWS's certificates do not cover a name with dots.
  if (name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") != std::string::npos)
    return Cat("https://", host, in_path);
  return Cat("https://", name, ".", host, "/", PercentEncode(key, "/"));
}

std::string PercentEncode(std::string_view text, std::string_view kept) {
  constexpr std::string_view kDigits = "0123456789ABCDEF";
  constexpr std::string_view kUnreserved = "-._~";
  std::string encoded;
  for (const char c : text) {
    const auto byte = static_cast<unsigned char>(c);
    if (std::isalnum(byte) != 0 || kUnreserved.find(c) != std::string_view::npos ||
        kept.find(c) != std::string_view::npos) {
      encoded += c;
    } else {
      encoded += {'%', kDigits[byte >> 4], kDigits[byte & 15]};
    }
  }
  return encoded;
}

}  // namespace sheaf
