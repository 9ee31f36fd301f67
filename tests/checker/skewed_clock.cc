// Preloaded into a server, it adds to the wall clock the seconds in the file beside the server's
// configuration: NAME.clock for NAME.toml. The checker rewrites that file, one int64, while the server runs.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <ctime>
#include <span>
#include <string>
#include <string_view>

namespace {

const std::atomic<int64_t>* skew_s = nullptr;

[[gnu::constructor]] void MapSkew(int count, char** arguments) {
  constexpr std::string_view kSuffix = ".toml";
  for (const std::string_view argument : std::span(arguments, count)) {
    if (!argument.ends_with(kSuffix)) continue;
    const std::string path = std::string(argument.substr(0, argument.size() - kSuffix.size())) + ".clock";
    const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (file < 0) continue;
    void* const mapped = mmap(nullptr, sizeof *skew_s, PROT_READ, MAP_SHARED, file, 0);
    close(file);
    if (mapped != MAP_FAILED) skew_s = static_cast<const std::atomic<int64_t>*>(mapped);
  }
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)

extern "C" int clock_gettime(clockid_t clock, timespec* now) noexcept {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = real(clock, now);
  if (skew_s != nullptr && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
    now->tv_sec += *skew_s;
  return result;
}

extern "C" int gettimeofday(timeval* now, void* /*zone*/) noexcept {
  timespec exact{};
  const int result = clock_gettime(CLOCK_REALTIME, &exact);
  TIMESPEC_TO_TIMEVAL(now, &exact);
  return result;
}

extern "C" time_t time(time_t* now) noexcept {
  timespec exact{};
  clock_gettime(CLOCK_REALTIME, &exact);
  if (now != nullptr) *now = exact.tv_sec;
  return exact.tv_sec;
}

#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
