// How long calls have been taking lately, by their size.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>

#include "base/clock.h"

namespace sheaf {

// A line, fitted to the samples by least squares. Its averages are plain at first, so that the initial guess
// is soon forgotten, and then moving ones.
class LatencyEstimate {
 public:
  void Add(size_t bytes, Duration sample) {
    samples_ = std::min(samples_ + 1, kMemory);
    largest_bytes_ = std::max(static_cast<double>(bytes), largest_bytes_ * (1 - (1.0 / kMemory)));
    const double share = 1.0 / std::min(samples_ + kWeightOfGuess, kMemory);
    const auto sample_ns = static_cast<double>(sample.count());
    mean_bytes_ += (static_cast<double>(bytes) - mean_bytes_) / samples_;
    const double more_bytes = static_cast<double>(bytes) - mean_bytes_;
    deviation_ns_ += share * (std::abs(sample_ns - ExpectedNs(bytes)) - deviation_ns_);
    mean_ns_ += share * (sample_ns - mean_ns_);
    variance_ += share * ((more_bytes * more_bytes) - variance_);
    covariance_ += share * ((more_bytes * (sample_ns - mean_ns_)) - covariance_);
    // Calls that hardly differ in size say nothing of the slope.
    const double doubt = 1 + (mean_bytes_ * mean_bytes_ / 16);
    ns_per_byte_ = std::max(0.0, (covariance_ + (doubt * kGuessedNsPerByte)) / (variance_ + doubt));
  }

  Duration MeanOf(size_t bytes) const { return ToDuration(ExpectedNs(bytes)); }
  // A small call meets the same queues as the others.
  Duration DeviationOf(size_t bytes) const {
    return ToDuration(deviation_ns_ * std::max(1.0, ExpectedNs(bytes) / (mean_ns_ + 1)));
  }
  // How much longer it takes than a call of the usual size.
  Duration ExcessOf(size_t bytes) const { return ToDuration(std::max(0.0, ExpectedNs(bytes) - mean_ns_)); }

 private:
  static constexpr int kMemory = 256;  // samples
  static constexpr int kWeightOfGuess = 8;
  static constexpr double kGuessedNsPerByte = 4;
  static constexpr double kSteepestNsPerByte = 16;
  static constexpr double kReach = 4;

  static Duration ToDuration(double ns) { return Duration(static_cast<int64_t>(ns)); }
  double ExpectedNs(size_t bytes) const {
    // Among tiny calls, a cache miss passes for microseconds a byte. So the slope holds only near what was
    // measured.
    const double near = std::min(static_cast<double>(bytes), kReach * largest_bytes_);
    const double beyond_ns = std::min(ns_per_byte_, kSteepestNsPerByte) * (static_cast<double>(bytes) - near);
    return std::max(0.0, mean_ns_ + (ns_per_byte_ * (near - mean_bytes_)) + beyond_ns);
  }

  int samples_ = 0;
  double mean_ns_ = 1e6;
  double deviation_ns_ = 5e5;  // from the line
  double mean_bytes_ = 0;
  double largest_bytes_ = 0;  // lately
  double variance_ = 0;       // of the sizes
  double covariance_ = 0;
  double ns_per_byte_ = kGuessedNsPerByte;
};

}  // namespace sheaf
