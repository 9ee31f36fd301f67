#include "model/view.h"

#include <algorithm>

namespace sheaf {
namespace {

uint64_t NumberOf(const VersionView& version) { return version.manifest.number; }

// Whether it may lack some that came after `number`, or the last that did not.
bool MayHaveForgotten(const std::vector<uint64_t>& served, uint64_t number) {
  return served.size() >= View::kMostServed && number < served.front();
}

Status ValidateEntry(const View& view, const VersionView& version, uint64_t previous, bool held) {
  const Manifest& manifest = version.manifest;
  SHEAF_TRY(manifest.Validate());
  const auto names_known_nodes = [&](const std::vector<uint32_t>& holders) {
    return std::ranges::all_of(holders, [&](uint32_t node) { return node < view.nodes.size(); });
  };
  if (manifest.number <= previous || manifest.held != held || manifest.model != view.model ||
      version.holders.size() != manifest.plan.shards ||
      !std::ranges::all_of(version.holders, names_known_nodes)) {
    return Error(Code::kCorrupt, "the view's entry for version ", manifest.number, " is malformed");
  }
  return {};
}

}  // namespace

const VersionView* View::Find(uint64_t number) const {
  if (coming && NumberOf(*coming) == number) return &*coming;
  for (const auto* list : {&versions, &held}) {
    if (const auto found = std::ranges::find(*list, number, NumberOf); found != list->end()) return &*found;
  }
  return nullptr;
}

uint64_t View::ReadyThrough(uint64_t ready) const {
  const auto later = std::ranges::upper_bound(versions, ready, {}, NumberOf);
  if (later == versions.end() && !(coming && NumberOf(*coming) > ready)) return std::max(ready, published);
  uint64_t awaited = NumberOf(later != versions.end() ? *later : *coming);
  // A hold hides all but the last of the versions after it, and others may have retired.
  if (MayHaveForgotten(served, ready)) return ready;
  if (const auto next = std::ranges::upper_bound(served, ready); next != served.end())
    awaited = std::min(awaited, *next);
  const auto pass = [&](uint64_t number) { ready = number < awaited ? std::max(ready, number) : ready; };
  for (const uint64_t number : others) pass(number);
  for (const VersionView& version : held) pass(NumberOf(version));
  return ready;
}

void View::HoldAfter(uint64_t number) {
  if (published != 0) released = number;
  if (newest_number() <= number || MayHaveForgotten(served, number)) return;
  const auto after = std::ranges::upper_bound(served, number);
  const uint64_t was_current = after != served.begin() ? *std::prev(after) : 0;
  // What is retained from before that, such as a pinned version, has been replaced.
  const auto stand_in = std::ranges::lower_bound(versions, was_current, {}, NumberOf);
  if (std::distance(stand_in, versions.end()) <= 1) return;
  const uint64_t last = std::max(number, NumberOf(*stand_in));
  coming = versions.back();
  std::erase_if(versions, [&](const VersionView& version) { return NumberOf(version) > last; });
}

void View::HideOtherModels() {
  models.clear();
  serials_by_age.clear();
}

View View::OfAbsentModel(std::string name) const {
  View view = *this;
  view.model = std::move(name);
  view.model_serial = kDefaultModel;
  view.HideOtherModels();
  view.served.clear();
  view.first = 0;
  if (coming) view.others.push_back(NumberOf(*std::exchange(view.coming, std::nullopt)));
  for (auto* list : {&view.versions, &view.held}) {
    for (const VersionView& version : std::exchange(*list, {})) view.others.push_back(NumberOf(version));
  }
  std::ranges::sort(view.others);
  return view;
}

Status View::Validate() const {
  uint64_t previous = 0;
  for (const VersionView& version : versions)
    SHEAF_TRY(ValidateEntry(*this, version, std::exchange(previous, NumberOf(version)), /*held=*/false));
  if (coming) SHEAF_TRY(ValidateEntry(*this, *coming, previous, /*held=*/false));
  for (const VersionView& version : held) SHEAF_TRY(ValidateEntry(*this, version, 0, /*held=*/true));
  if (models.size() > kMaxModels) return Error(Code::kCorrupt, "the view has too many models");
  return {};
}

Status OfAnotherModel(uint64_t number, std::string_view model) {
  return Error(Code::kInvalidArgument, "version ", number, " belongs to another model than ", model);
}

Status NoSuchModel(std::string_view model) {
  return Error(Code::kNotFound, "there is no model ", model, ": sheaf models lists them");
}

}  // namespace sheaf
