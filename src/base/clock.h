// Monotonic time. State machines take a Time as an argument; only their shells call Now().
#pragma once

#include <chrono>

namespace sheaf {

using Time = std::chrono::steady_clock::time_point;
using Duration = std::chrono::nanoseconds;
using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

inline constexpr Time kNever = Time::max();

inline Time Now() { return std::chrono::steady_clock::now(); }
inline double Seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace sheaf
