#include "bench/popularity.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

namespace sheaf::bench {
namespace {

constexpr int kBisections = 40;
constexpr double kSteepest = 1.9;  // No midpoint of [0, 1.9] is exactly 1.

// For each table, how many of its rows a request asks for at least `rate` times on average.
std::vector<uint32_t> RowsAbove(std::span<const TableLoad> tables, double exponent, double rate) {
  std::vector<uint32_t> counts;
  for (const TableLoad& table : tables) {
    const PowerLaw law(table.rows, exponent);
    const auto ranks = std::views::iota(0U, table.rows);
    const auto first_below = std::ranges::partition_point(ranks, [&](uint32_t rank) {
      return table.ids_per_request * (law.ShareOfFirst(rank + 1) - law.ShareOfFirst(rank)) >= rate;
    });
    counts.push_back(static_cast<uint32_t>(first_below - ranks.begin()));
  }
  return counts;
}

}  // namespace

std::vector<uint32_t> HottestRows(std::span<const TableLoad> tables, double exponent) {
  double wanted = 0;
  for (const TableLoad& table : tables) wanted += table.rows * kHotRowShare;
  double low = 1e-12, high = 1e6;
  for (int i = 0; i < kBisections; ++i) {
    const double rate = std::sqrt(low * high);
    const std::vector<uint32_t> counts = RowsAbove(tables, exponent, rate);
    (std::accumulate(counts.begin(), counts.end(), 0.0) > wanted ? low : high) = rate;
  }
  return RowsAbove(tables, exponent, high);
}

// Rank k gets the mass of the density x^-exponent between k + 1 and k + 2, which inverts in closed form.
PowerLaw::PowerLaw(uint32_t rows, double exponent)
    : rows_(rows), power_(1 - exponent), span_(std::pow(rows + 1.0, power_) - 1) {}

double PowerLaw::ShareOfFirst(uint32_t ranks) const { return (std::pow(ranks + 1.0, power_) - 1) / span_; }

uint32_t PowerLaw::Draw(double fraction) const {
  return std::min(static_cast<uint32_t>(std::pow(1 + fraction * span_, 1 / power_) - 1), rows_ - 1);
}

double FitExponent(std::span<const TableLoad> tables) {
  double low = 0, high = kSteepest, exponent = 0;
  for (int i = 0; i < kBisections / 2; ++i) {
    exponent = (low + high) / 2;
    const std::vector<uint32_t> hot_rows = HottestRows(tables, exponent);
    double hot = 0, all = 0;
    for (size_t t = 0; t < tables.size(); ++t) {
      hot += tables[t].ids_per_request * PowerLaw(tables[t].rows, exponent).ShareOfFirst(hot_rows[t]);
      all += tables[t].ids_per_request;
    }
    (hot / all * (1 - kAbsentLookupShare) < kHotLookupShare ? low : high) = exponent;
  }
  return exponent;
}

}  // namespace sheaf::bench
