#include "base/thread_times.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <ctime>

#include "base/file.h"
#include "base/text.h"

namespace sheaf {

ThreadTimes TimesOfThisThread() {
  timespec worked{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &worked);
  // Its second number is the wait, in ns. The first lacks the turn that is under way.
  thread_local const Fd kStatistics(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  std::array<char, 64> buffer{};
  pread(kStatistics.get(), buffer.data(), buffer.size() - 1, 0);
  std::string_view text(buffer.data());
  text.remove_prefix(text.find(' ') + 1);
  return {.worked = (worked.tv_sec * 1s) + (worked.tv_nsec * 1ns),
          .kept_waiting = ParseNumber<int64_t>(text.substr(0, text.find(' '))).value_or(0) * 1ns};
}

}  // namespace sheaf
