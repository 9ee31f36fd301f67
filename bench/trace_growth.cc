#include "bench/trace_growth.h"

#include <algorithm>
#include <cmath>

#include "base/log.h"

namespace sheaf::bench {
namespace {

constexpr double kSpareDeviations = 6;  // Of the count of Poisson arrivals.

}  // namespace

Result<TraceGrowth> TraceGrowth::For(Workload& workload, uint64_t seed) {
  TraceGrowth growth(workload);
  const WorkloadSpec& spec = workload.spec();
  if (!spec.recipe) return growth;
  SHEAF_ASSIGN(growth.traffic_, StandardTraffic::Make(*spec.recipe));
  if (spec.seeded()) {
    std::vector<uint32_t> phases(kFewestRequests);
    for (uint32_t i = 0; i < phases.size(); ++i) phases[i] = i % workload.phases().size();
    SHEAF_ASSIGN(const RequestFiles files, growth.Draw(Mix(seed), phases));
    SHEAF_TRY(workload.AddRequests(files, phases));
    return growth;
  }
  SHEAF_ASSIGN(const RequestFiles first, growth.Draw(spec.recipe->seed, std::array{0U}));
  SHEAF_ASSIGN(const NpyArray ids, NpyArray::Open(first.ids, 1));
  const bool is_standard = growth.traffic_->tables().size() == spec.tables.size() &&
                           growth.traffic_->jumps_s() == spec.jumps_s && !workload.phases().empty() &&
                           std::ranges::equal(ids.as<uint64_t>(), workload.ids(0));
  if (!is_standard) growth.traffic_.reset();
  return growth;
}

Result<RequestFiles> TraceGrowth::Draw(uint64_t seed, std::span<const uint32_t> phases) {
  RequestFiles files;
  for (std::string* path : {&files.lengths, &files.ids}) {
    SHEAF_ASSIGN(files_.emplace_back(), MemoryFile::Create());
    *path = files_.back().path;
  }
  SHEAF_TRY(traffic_->WriteRequests(seed, phases, files));
  return files;
}

Status TraceGrowth::GrowFor(const LoadShape& shape) {
  if (!traffic_) return {};
  const WorkloadSpec& spec = workload_->spec();
  const double repeat_s = std::max(spec.seeded() ? kStandardRequests / shape.rate : 0, kShortestRepeatS);
  std::vector<uint32_t> phases;
  for (uint32_t phase = 0; phase < workload_->phases().size(); ++phase) {
    const double from_s = phase == 0 ? 0 : spec.jumps_s[phase - 1];
    const double until_s = phase == spec.jumps_s.size() ? spec.duration_s : spec.jumps_s[phase];
    const double span_s = std::min((until_s - from_s) * shape.duration_s / spec.duration_s, repeat_s);
    const double mean =
        shape.rate * shape.spike_factor * (spec.bursts ? spec.bursts->MostIn(span_s) : span_s);
    const auto wanted = static_cast<size_t>(mean + (kSpareDeviations * std::sqrt(mean)));
    phases.insert(phases.end(), wanted - std::min(wanted, workload_->phases()[phase].size()), phase);
  }
  if (phases.empty()) return {};
  LogInfo("adding ", phases.size(), " requests to the trace");
  SHEAF_ASSIGN(const RequestFiles files, Draw(Mix(shape.seed) + workload_->requests(), phases));
  return workload_->AddRequests(files, phases);
}

}  // namespace sheaf::bench
