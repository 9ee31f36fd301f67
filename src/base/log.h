// Timestamped lines on standard error. Any thread may log.
#pragma once

#include <string_view>

#include "base/text.h"

namespace sheaf {

// Control characters in `text` are replaced, so one call is always one line.
void WriteLogLine(std::string_view level, std::string_view text);

template <class... Parts>
void LogInfo(const Parts&... parts) {
  WriteLogLine("info", Cat(parts...));
}
template <class... Parts>
void LogWarning(const Parts&... parts) {
  WriteLogLine("warning", Cat(parts...));
}
template <class... Parts>
void LogError(const Parts&... parts) {
  WriteLogLine("error", Cat(parts...));
}

}  // namespace sheaf
