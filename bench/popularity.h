// How the standard workloads choose rows. A row's rank is its place in its table by popularity, from 0.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace sheaf::bench {

inline constexpr double kHotRowShare = 0.001;    // The hottest rows,
inline constexpr double kHotLookupShare = 0.30;  // and the lookups that they draw.
inline constexpr double kAbsentLookupShare = 0.02;

struct TableLoad {
  uint32_t rows = 0;
  uint32_t ids_per_request = 0;
};

// Ranks whose probability falls as rank^-exponent. The exponent must not be 1.
class PowerLaw {
 public:
  PowerLaw(uint32_t rows, double exponent);

  // The share of draws that fall on the first `ranks` ranks.
  double ShareOfFirst(uint32_t ranks) const;
  // `fraction` is uniform in [0, 1).
  uint32_t Draw(double fraction) const;

 private:
  uint32_t rows_;
  double power_;
  double span_;
};

// For each table: how many of its rows are among the hottest of all tables.
std::vector<uint32_t> HottestRows(std::span<const TableLoad> tables, double exponent);

// The one exponent at which the hottest rows, over all tables together, draw their share of all lookups.
double FitExponent(std::span<const TableLoad> tables);

}  // namespace sheaf::bench
