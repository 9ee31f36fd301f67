#include "model/view.h"

#include <algorithm>

namespace sheaf {
namespace {

uint64_t NumberOf(const VersionView& version) { return version.manifest.number; }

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
  const uint64_t awaited = NumberOf(later != versions.end() ? *later : *coming);
  const auto pass = [&](uint64_t number) { ready = number < awaited ? std::max(ready, number) : ready; };
  for (const uint64_t number : others) pass(number);
  for (const VersionView& version : held) pass(NumberOf(version));
  return ready;
}

void View::HoldAfter(uint64_t number) {
  if (published != 0) released = number;
  if (newest_number() <= number || versions.size() == 1) return;
  coming = versions.back();
  const uint64_t last = std::max(number, NumberOf(versions.front()));
  std::erase_if(versions, [&](const VersionView& version) { return NumberOf(version) > last; });
}

View View::OfAbsentModel(std::string name) const {
  View view = *this;
  view.model = std::move(name);
  view.model_serial = kDefaultModel;
  view.models.clear();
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
