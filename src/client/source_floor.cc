#include "client/source_floor.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "base/text.h"

namespace sheaf {
namespace {

constexpr size_t kMaxFloorBytes = 256;

// By its name, its founding, or both, as `sheaf status` shows them.
bool Names(const std::string& text, const std::string& name, const Uid& founding) {
  return text == name || text == founding.ToString() || text == ClusterId{name, founding}.ToString();
}

std::vector<const Manifest*> OldestFirst(const View& view) {
  std::vector<const Manifest*> manifests;
  manifests.reserve(view.versions.size() + 1);
  for (const VersionView& version : view.versions) manifests.push_back(&version.manifest);
  if (view.coming) manifests.push_back(&view.coming->manifest);
  return manifests;
}

// The oldest version from which on all are as new as the source's `number`. 0 if there is none.
uint64_t FindCopy(const View& view, const std::string& cluster, uint64_t number) {
  const std::vector<const Manifest*> manifests = OldestFirst(view);
  uint64_t oldest = 0;
  for (const Manifest* manifest : manifests | std::views::reverse) {
    const std::optional<VersionSource>& source = manifest->source;
    if (!source || !Names(cluster, source->cluster, source->founding) || source->number < number) break;
    oldest = manifest->number;
  }
  return oldest;
}

}  // namespace

Status SourceFloor::Raise(std::string_view floor) {
  if (floor.size() > kMaxFloorBytes)
    return Error(Code::kInvalidArgument, "a floor has at most ", kMaxFloorBytes, " bytes");
  const size_t colon = floor.rfind(':');
  const std::optional<uint64_t> number = ParseNumber<uint64_t>(floor.substr(colon + 1));
  if (colon == 0 || colon == std::string_view::npos || !number)
    return Error(Code::kInvalidArgument, "a source's floor is CLUSTER:N, not \"", floor, "\"");
  if (*number == 0) return {};
  const std::lock_guard lock(mutex_);
  uint64_t& highest = unsettled_[std::string(floor.substr(0, colon))];
  highest = std::max(highest, *number);
  is_settled_ = false;
  return {};
}

Status SourceFloor::Settle(const View& view) {
  const std::lock_guard lock(mutex_);
  std::erase_if(unsettled_, [&](const auto& floor) {
    const auto& [cluster, number] = floor;
    const uint64_t found =
        Names(cluster, view.cluster_name, view.cluster) ? number : FindCopy(view, cluster, number);
    local_ = std::max(local_.load(), found);
    return found != 0;
  });
  is_settled_ = unsettled_.empty();
  if (unsettled_.empty()) return {};
  const auto& [cluster, number] = *unsettled_.begin();
  const VersionView* newest = view.Newest();
  const std::optional<VersionSource> source = newest != nullptr ? newest->manifest.source : std::nullopt;
  return Error(Code::kVersionUnavailable, "the floor is ", cluster, ':', number, ", and ",
               source ? Cat("the last version that was copied here is ", source->cluster, ':', source->number)
                      : "no mirror has copied the model here");
}

std::string SourceFloor::Name(uint64_t number, const View& view) {
  if (!Settle(view).ok()) {
    const std::lock_guard lock(mutex_);
    if (!unsettled_.empty()) return Cat(unsettled_.begin()->first, ':', unsettled_.begin()->second);
  }
  number = std::max(number, local());
  // If that version has retired, the next stands for it.
  for (const Manifest* manifest : OldestFirst(view)) {
    if (number == 0 || manifest->number < number) continue;
    if (const VersionSource* source = manifest->copied_from())
      return Cat(source->cluster, ':', source->number);
    break;
  }
  return Cat(view.cluster_name.empty() ? view.cluster.ToString() : view.cluster_name, ':', number);
}

}  // namespace sheaf
