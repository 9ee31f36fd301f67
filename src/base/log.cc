#include "base/log.h"

#include <algorithm>
#include <array>
#include <cstdio>
#include <ctime>
#include <string>

namespace sheaf {

void WriteLogLine(std::string_view level, std::string_view text) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  tm calendar{};
  gmtime_r(&now.tv_sec, &calendar);
  std::array<char, 32> seconds{};
  (void)std::strftime(seconds.data(), seconds.size(), "%FT%T", &calendar);

  std::string line = Cat(level, " ", text);
  std::ranges::replace_if(line, [](unsigned char c) { return c < ' '; }, '?');
  (void)std::fprintf(stderr, "%s.%03ldZ %s\n", seconds.data(), now.tv_nsec / 1'000'000, line.c_str());
}

}  // namespace sheaf
