#include "pytorch/options.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <optional>
#include <vector>

#include "base/per_thread.h"
#include "pytorch/stack.h"

namespace sheaf::pytorch {
namespace {

constexpr uint64_t kLongestDeadlineMs = 3'600'000;

struct ModelOptions {
  std::optional<std::string> model;
  Options options;
};
using ThreadOptions = std::vector<ModelOptions>;

template <class Number>
Number FromEnvironment(const char* name, Number most) {
  const char* value = std::getenv(name);
  if (value == nullptr || *value == '\0') return 0;
  const std::optional<Number> number = ParseNumber<Number>(value);
  Require(number && *number >= Number{} && *number <= most, name, " must be a number from 0 to ",
          static_cast<uint64_t>(most), ", not '", value, "'");
  return *number;
}

Options ProcessOptions() {
  const double deadline_ms = FromEnvironment<double>("SHEAF_TORCH_DEADLINE_MS", kLongestDeadlineMs);
  return {.deadline_us = static_cast<uint64_t>(std::ceil(deadline_ms * 1000)),
          .min_version = FromEnvironment<uint64_t>("SHEAF_TORCH_MIN_VERSION", INT64_MAX),
          .version = FromEnvironment<uint64_t>("SHEAF_TORCH_VERSION", INT64_MAX)};
}

void Override(Options& options, const Options& by) {
  if (by.deadline_us != 0) options.deadline_us = by.deadline_us;
  if (by.version != 0) options.version = by.version;
  options.min_version = std::max(options.min_version, by.min_version);
}

}  // namespace

void SetThreadOptions(std::span<const sheaf_torch_options> options) {
  ThreadOptions copies;
  for (const sheaf_torch_options& each : options) {
    copies.push_back({each.model == nullptr ? std::nullopt : std::optional<std::string>(each.model),
                      {each.deadline_us, each.min_version, each.version}});
  }
  PerThread<ThreadOptions>().swap(copies);
}

Options OptionsFor(const std::string& model, uint64_t deadline_us) {
  static const Options kOfProcess = ProcessOptions();
  Options options{.deadline_us = deadline_us};
  Override(options, kOfProcess);
  for (const ModelOptions& each : PerThread<ThreadOptions>()) {
    if (!each.model || *each.model == model) Override(options, each.options);
  }
  Require(options.deadline_us <= kLongestDeadlineMs * 1000, "a deadline is at most an hour");
  return options;
}

}  // namespace sheaf::pytorch
