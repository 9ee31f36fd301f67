#include "bench/schedule.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <span>

#include "base/random.h"

namespace sheaf::bench {
namespace {

constexpr uint32_t kLongestLagDivisor = 100;
constexpr double kOvertimeRatePerClient = 20;

// The trace's requests in order of arrival.
std::vector<uint32_t> TraceOrder(const Workload& workload) {
  std::vector<uint32_t> order(workload.requests());
  std::iota(order.begin(), order.end(), 0);
  const std::span<const double> at = workload.arrivals();
  if (!at.empty()) std::ranges::stable_sort(order, {}, [&](uint32_t request) { return at[request]; });
  return order;
}

size_t CountBefore(const Workload& workload, double time_s) {
  const double fraction = time_s / workload.spec().duration_s;
  return static_cast<size_t>(
      std::ranges::count_if(workload.arrivals(), [&](double at) { return at < fraction; }));
}

// Starts at a random place, so that load generators with different seeds do not move in step.
void AddPoisson(std::span<const uint32_t> requests, double rate, double from_s, double until_s,
                Random& random, std::vector<Attempt>& schedule) {
  if (requests.empty()) return;
  size_t next = random.Below(static_cast<uint32_t>(requests.size()));
  for (double at = from_s; (at -= std::log(1 - random.Fraction()) / rate) < until_s;) {
    schedule.push_back({.due = FromSeconds(at), .request = requests[next++ % requests.size()]});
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
  const WorkloadSpec& spec = workload.spec();
  const std::vector<uint32_t> order = TraceOrder(workload);
  std::vector<Attempt> schedule;
  schedule.reserve(static_cast<size_t>(rate * duration_s * 1.02));
  if (!workload.arrivals().empty() && spec.jumps_s.empty()) {
    AddCopies(workload, order, rate, duration_s, random, schedule);
    return schedule;
  }
  size_t first = 0;
  double from_s = 0;
  for (const double jump_s : spec.jumps_s) {
    const size_t end = CountBefore(workload, jump_s);
    const double until_s = std::clamp(jump_s / spec.duration_s, 0.0, 1.0) * duration_s;
    AddPoisson(std::span(order).subspan(first, end - first), rate, from_s, until_s, random, schedule);
    first = end;
    from_s = until_s;
  }
  AddPoisson(std::span(order).subspan(first), rate, from_s, duration_s, random, schedule);
  return schedule;
}

void DealToClients(uint32_t clients, Random& random, std::vector<Attempt>& schedule) {
  for (Attempt& attempt : schedule) attempt.client = static_cast<uint16_t>(random.Below(clients));
}

}  // namespace

std::string_view FateName(Fate fate) {
  constexpr std::array<std::string_view, kFates> kNames = {
      "unanswered",      "on_time",  "late",      "partial", "wrong_bytes", "backward_version",
      "unknown_version", "not_sent", "timed_out", "refused", "unavailable", "other_error"};
  return kNames.at(static_cast<size_t>(fate));
}

std::vector<Attempt> MakeSchedule(const Workload& workload, const LoadShape& shape) {
  Random random(shape.seed);
  std::vector<Attempt> schedule = MakeArrivals(workload, shape.rate, shape.duration_s, random);
  if (shape.spike_factor > 1) {
    const auto steady = static_cast<ptrdiff_t>(schedule.size());
    const double extra_rate = shape.rate * (shape.spike_factor - 1);
    for (const Attempt& attempt : MakeArrivals(workload, extra_rate, shape.duration_s, random)) {
      const double fraction = Seconds(attempt.due) / shape.duration_s;
      if (fraction >= kSpikeFrom && fraction < kSpikeUntil) schedule.push_back(attempt);
    }
    std::ranges::inplace_merge(schedule, schedule.begin() + steady, {}, &Attempt::due);
  }
  DealToClients(shape.clients, random, schedule);
  return schedule;
}

std::vector<Attempt> MakeWarmUp(const Workload& workload, const LoadShape& shape) {
  std::vector<uint32_t> order = TraceOrder(workload);
  auto count = static_cast<size_t>(workload.requests() * kWarmUpShare);
  if (!workload.spec().jumps_s.empty())
    count = std::min(count, CountBefore(workload, workload.spec().jumps_s[0]));
  order.resize(std::max<size_t>(count, 1));
  Random random(shape.seed);
  std::vector<Attempt> schedule;
  AddPoisson(order, shape.rate, 0, shape.duration_s, random, schedule);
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
