// What a router tells monitoring and the controllers about its lookups.
#pragma once

#include "base/metrics.h"
#include "model/read_messages.h"
#include "sheaf/client.h"

namespace sheaf {

class RouterMetrics {
 public:
  RouterMetrics();

  // Any thread.
  void Record(const Answer& answer, Duration latency);
  // One thread. Brings the gauges up to date, and describes the time since the last call.
  RouterHeartbeat Summarise(uint64_t version, Time now);

 private:
  Counter& CounterFor(const Answer& answer);

  Counter& ok_;
  Counter& partial_;
  Counter& overloaded_;
  Counter& deadline_;
  Counter& unavailable_;
  Counter& invalid_;
  Histogram& latency_;
  Histogram::Counts last_counts_{};
  Time last_time_;
};

}  // namespace sheaf
