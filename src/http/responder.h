// What the HTTP endpoint answers, apart from any socket.
#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "sheaf/status.h"

namespace sheaf {

inline constexpr size_t kMaxHttpRequestBytes = 16384;

// Called on the endpoint's loop, so they must not block.
struct HttpHandlers {
  // For /ready: why the process cannot do its job yet. If empty, it always can.
  std::function<Status()> ready;
  // For /: a whole HTML document. May be empty.
  std::function<std::string()> status_page;
};

// The whole response to the request that `received` begins with, or nothing if more bytes are needed.
// There is always a response once `received` is longer than kMaxHttpRequestBytes.
std::optional<std::string> RespondTo(std::string_view received, const HttpHandlers& handlers);

}  // namespace sheaf
