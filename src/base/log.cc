#include "base/log.h"

#include <algorithm>
#include <array>
#include <cstdio>
#include <ctime>
#include <string>

#include "base/log_hook.h"
#include "base/log_queue.h"

namespace sheaf {

void WriteLogLine(std::string_view level, std::string_view text) {
  if (thread_log_hook != nullptr) return (*thread_log_hook)(level, text);
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  tm calendar{};
  gmtime_r(&now.tv_sec, &calendar);
  std::array<char, 32> seconds{};
  (void)std::strftime(seconds.data(), seconds.size(), "%FT%T", &calendar);

  std::string line = Cat(level, " ", text);
  std::ranges::replace_if(line, [](unsigned char c) { return c < ' '; }, '?');
  line = Cat(seconds.data(), ".", Cat(1000 + (now.tv_nsec / 1'000'000)).substr(1), "Z ", line, "\n");
  LogQueue* queue = StandardLogQueue();
  if (queue == nullptr) return (void)std::fputs(line.c_str(), stderr);
  queue->Add(line);
  if (level == "error") queue->Drain(1s);  // the process may be about to abort
}

}  // namespace sheaf
