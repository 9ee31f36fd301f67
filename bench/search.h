// The search for the highest rate that passes the gate.
#pragma once

#include <functional>

#include "sheaf/status.h"

namespace sheaf::bench {

inline constexpr double kLowestRate = 10;

enum class Verdict : uint8_t {
  kPassed,
  kNearMiss,  // A stall of the machine could explain it.
  kFailed,
  kBroken,  // No rate would excuse it, so the search ends.
};

// `brief` asks for the shortest probe, which is enough far from the limit.
using Probe = std::function<Result<Verdict>(double rate, bool brief)>;
using Confirmation = std::function<Result<Verdict>(double rate)>;

// Moves from `guess`, by 8% and then in growing steps, until the limit is bracketed, then bisects to 4%.
// Returns kLowestRate if nothing passes, and a broken probe's rate if there is one.
Result<double> ProbeForMaxRate(double guess, const Probe& probe);

// Confirms at `rate` and then lower, in growing steps, until a run passes; then bisects a step of over 10%.
// Stops at a broken run, or below kLowestRate. Each run that passes is at a higher rate than the last that
// did.
Status ConfirmMaxRate(double rate, const Confirmation& confirm);

}  // namespace sheaf::bench
