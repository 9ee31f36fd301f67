// The process's metrics. Look one up once and keep the reference: it lives as long as the process, and any
// thread may update it.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"

namespace sheaf {

class Counter {
 public:
  Counter() = default;
  // One object's share of a counter: what is added here is added there too.
  explicit Counter(Counter* whole) : whole_(whole) {}

  void Add(uint64_t amount = 1) {
    value_.fetch_add(amount, std::memory_order_relaxed);
    if (whole_ != nullptr) whole_->value_.fetch_add(amount, std::memory_order_relaxed);
  }
  uint64_t value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
  Counter* whole_ = nullptr;
};

class Gauge {
 public:
  void Set(double value) { value_.store(value, std::memory_order_relaxed); }
  double value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<double> value_ = 0;
};

// Durations, exported in seconds.
class Histogram {
 public:
  static constexpr std::array<Duration, 14> kBounds = {250us, 500us, 1ms,  2ms,   3ms, 4ms, 6ms,
                                                       8ms,   12ms,  25ms, 100ms, 1s,  10s, 100s};
  // Of durations up to each bound and above the one before; the last has no bound.
  using Counts = std::array<uint64_t, kBounds.size() + 1>;

  void Observe(Duration duration);
  Counts counts() const;
  void Render(std::string_view name, std::string& out) const;

 private:
  std::array<Counter, kBounds.size() + 1> counts_;
  Counter total_ns_;
};

// A name may end in labels, as in `sheaf_lookups_total{result="ok"}`, except for a histogram. Names and help
// are the program's own text; a user's goes through Label().
Counter& GetCounter(std::string_view name, std::string_view help);
Gauge& GetGauge(std::string_view name, std::string_view help);
Histogram& GetHistogram(std::string_view name, std::string_view help);

// {name="value"}, for any value. Bytes that are not UTF-8 become U+FFFD, or a whole scrape would fail.
std::string Label(std::string_view name, std::string_view value);
// The same for a model's table.
std::string TableLabels(std::string_view model, std::string_view table);

// For gauges that come and go, by Label(). They take the place of all earlier ones of that name, which must
// not be given to GetGauge().
void ReplaceGauges(std::string_view name, std::string_view help, const std::map<std::string, double>& values);
// The same for counters, which their owner counts.
void ReplaceCounters(std::string_view name, std::string_view help,
                     const std::map<std::string, uint64_t>& values);

// All metrics, in Prometheus's text format.
std::string RenderMetrics();

// One sample of such a text, by its name and labels.
std::optional<double> FindMetric(std::string_view rendered, std::string_view name);

}  // namespace sheaf
