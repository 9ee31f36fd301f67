// Sees, while a run goes on, that it can no longer pass the gate, so that a search need not wait for its end.
#pragma once

#include <cstdint>
#include <optional>

namespace sheaf::bench {

// Owns no clock. Times count from the start of the run.
class EarlyStop {
 public:
  EarlyStop(double rate, double duration_s) : rate_(rate), duration_s_(duration_s) {}

  // Call this often, with the misses so far, and whether a version is on its way to some client. Cut-overs
  // that overlap are judged as one, which cannot fail unless one of them is close to it.
  bool IsLost(double time_s, uint64_t misses, bool is_switching);

 private:
  struct CutOver {
    double from_s;
    uint64_t misses_before;
    double last_switching_s = 0;
  };

  const double rate_;
  const double duration_s_;
  std::optional<CutOver> cut_over_;
};

}  // namespace sheaf::bench
