// What a reader's calls cost. The engine chooses its path by this, and the planner its plan.
#pragma once

#include "model/manifest.h"

namespace sheaf {

// One more call costs as much as carrying this many bytes of rows over a second hop.
inline constexpr double kBytesWorthACall = 6 << 10;

// Whether a reader that has a router should call a group of tables' shards itself. A split plan's wide tables
// are sparse by design, and never are.
inline bool DirectCallsPay(Plan plan, bool laned, double calls, double row_bytes) {
  return (laned || !plan.split()) && (calls - 1) * kBytesWorthACall <= row_bytes;
}

}  // namespace sheaf
