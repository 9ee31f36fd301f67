#include "bench/schedule.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <span>
#include <utility>

#include "base/random.h"

namespace sheaf::bench {
namespace {

constexpr uint32_t kLongestLagDivisor = 100;
constexpr double kOvertimeRatePerClient = 20;

// The requests of a trace with arrival times, in that order.
std::vector<uint32_t> TraceOrder(const Workload& workload) {
  const std::span<const double> at = workload.arrivals();
  std::vector<uint32_t> order(at.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](uint32_t request) { return at[request]; });
  return order;
}

// Times only.
std::vector<Attempt> MakePoisson(const std::optional<Bursts>& bursts, double rate, double duration_s,
                                 Random& random) {
  std::vector<Attempt> schedule;
  schedule.reserve(static_cast<size_t>(rate * duration_s * 1.02));
  for (double steady_s = 0;;) {
    steady_s -= std::log(1 - random.Fraction()) / rate;
    const double at_s = bursts ? bursts->Warp(steady_s) : steady_s;
    if (at_s >= duration_s) return schedule;
    schedule.push_back({.due = FromSeconds(at_s)});
  }
}

// Starts at a random place, so that load generators with different seeds do not move in step.
void Loop(std::span<const uint32_t> requests, Random& random, std::span<Attempt> schedule) {
  size_t next = random.Below(static_cast<uint32_t>(requests.size()));
  for (Attempt& attempt : schedule) attempt.request = requests[next++ % requests.size()];
}

// A phase that has no requests is a silence.
void LoopEachPhase(const Workload& workload, double duration_s, Random& random,
                   std::vector<Attempt>& schedule) {
  const auto phase_of = [&](const Attempt& attempt) {
    return workload.spec().PhaseAt(Seconds(attempt.due) / duration_s * workload.spec().duration_s);
  };
  for (uint32_t phase = 0; phase < workload.phases().size(); ++phase) {
    const auto own = std::ranges::equal_range(schedule, phase, {}, phase_of);
    if (workload.phases()[phase].empty()) {
      schedule.erase(own.begin(), own.end());
    } else {
      Loop(workload.phases()[phase], random, own);
    }
  }
}

// A copy is shifted in time by less than the mean gap, which keeps the trace's bursts. It also runs some
// places behind in the trace: otherwise all copies of a request would arrive together, and share their rows.
void AddCopies(const Workload& workload, std::span<const uint32_t> order, double rate, double duration_s,
               Random& random, std::vector<Attempt>& schedule) {
  const double size = static_cast<double>(order.size());
  const double copies = rate * duration_s / size;
  const size_t longest_lag = order.size() / kLongestLagDivisor;
  for (size_t i = 0; i < order.size(); ++i) {
    const auto count = static_cast<size_t>(std::round((i + 1.0) * copies) - std::round(1.0 * i * copies));
    for (size_t copy = 0; copy < count; ++copy) {
      const double shift = copy == 0 ? 0 : random.Fraction() / size;
      const double fraction = std::min(workload.arrivals()[order[i]] + shift, 1 - 1e-9);
      schedule.push_back({.due = FromSeconds(fraction * duration_s),
                          .request = order[i - copy % (std::min(i, longest_lag) + 1)]});
    }
  }
  std::ranges::sort(schedule, {}, &Attempt::due);
}

std::vector<Attempt> MakeArrivals(const Workload& workload, double rate, double duration_s, Random& random) {
  if (!workload.phases().empty()) return MakePoisson(workload.spec().bursts, rate, duration_s, random);
  std::vector<Attempt> schedule;
  AddCopies(workload, TraceOrder(workload), rate, duration_s, random, schedule);
  return schedule;
}

void DealToClients(uint32_t clients, Random& random, std::vector<Attempt>& schedule) {
  for (Attempt& attempt : schedule) attempt.client = static_cast<uint16_t>(random.Below(clients));
}

}  // namespace

std::string_view FateName(Fate fate) {
  constexpr std::array<std::string_view, kFates> kNames = {
      "unanswered",       "on_time",         "late",     "partial",   "wrong_bytes",
      "backward_version", "unknown_version", "not_sent", "timed_out", "refused",
      "unavailable",      "other_error",     "in_doubt"};
  return kNames.at(static_cast<size_t>(fate));
}

std::vector<Attempt> MakeSchedule(const Workload& workload, const LoadShape& shape) {
  Random random(shape.seed);
  std::vector<Attempt> schedule = shape.skips_bursts && workload.spec().bursts && !workload.phases().empty()
                                      ? MakePoisson(std::nullopt, shape.rate, shape.duration_s, random)
                                      : MakeArrivals(workload, shape.rate, shape.duration_s, random);
  if (shape.spike_factor > 1) {
    const auto steady = static_cast<ptrdiff_t>(schedule.size());
    const double extra_rate = shape.rate * (shape.spike_factor - 1);
    for (const Attempt& attempt : MakeArrivals(workload, extra_rate, shape.duration_s, random)) {
      const double fraction = Seconds(attempt.due) / shape.duration_s;
      if (fraction >= kSpikeFrom && fraction < kSpikeUntil) schedule.push_back(attempt);
    }
    std::ranges::inplace_merge(schedule, schedule.begin() + steady, {}, &Attempt::due);
  }
  LoopEachPhase(workload, shape.duration_s, random, schedule);
  DealToClients(shape.clients, random, schedule);
  return schedule;
}

double ShortestRepeatS(const Workload& workload, std::span<const Attempt> schedule) {
  std::vector<double> last_s(workload.requests(), -INFINITY);
  double shortest_s = INFINITY;
  for (const Attempt& attempt : schedule) {
    const double at_s = Seconds(attempt.due);
    shortest_s = std::min(shortest_s, at_s - std::exchange(last_s[attempt.request], at_s));
  }
  return shortest_s;
}

std::vector<Attempt> MakeWarmUp(const Workload& workload, const LoadShape& shape) {
  std::vector<uint32_t> order = workload.phases().empty() ? TraceOrder(workload) : workload.phases()[0];
  const auto tenth = static_cast<size_t>(workload.requests() * kWarmUpShare);
  order.resize(std::max<size_t>(std::min(order.size(), tenth), 1));
  Random random(shape.seed);
  std::vector<Attempt> schedule = MakePoisson(std::nullopt, shape.rate, shape.duration_s, random);
  Loop(order, random, schedule);
  DealToClients(shape.clients, random, schedule);
  return schedule;
}

void AddOvertime(const LoadShape& shape, double overtime_s, std::vector<Attempt>& schedule) {
  const uint32_t request = schedule.empty() ? 0 : schedule.back().request;
  const double rate =
      std::max(std::min(shape.rate, kOvertimeRatePerClient * shape.clients), 1.0 * shape.clients);
  for (uint32_t i = 0; i < overtime_s * rate; ++i) {
    schedule.push_back({.due = FromSeconds(shape.duration_s + (i + 1) / rate),
                        .request = request,
                        .client = static_cast<uint16_t>(i % shape.clients)});
  }
}

}  // namespace sheaf::bench
