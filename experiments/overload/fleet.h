// A discrete-event model of rankers, routers and shard nodes. It has no rows and no versions.
#pragma once

#include "settings.h"

namespace overload {

// A run is a second of warming up and then `length`. A spike fills `length`, and two more seconds follow.
struct Outcome {
  double on_time = 0;  // of the lookups that could be answered, in %
  double goodput = 0;  // over the peak, in %
  double refused = 0;
  double patient_on_time = 0;
  double hedges = 0;    // over calls, in %
  double recovery = 0;  // from a spike's end until every later tenth of a second has 97% on time
  double node_us = 0;   // for each lookup
  double p99 = 0;
};

// `peak` is in lookups a millisecond.
Outcome Simulate(const Settings& settings, double peak);

}  // namespace overload
