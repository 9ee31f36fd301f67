#include "shard/model_index.h"

#include <algorithm>

#include "model/refusals.h"
#include "protocol/served_lately.h"

namespace sheaf {
namespace {

uint64_t LastUpTo(const std::vector<uint64_t>& numbers, uint64_t most) {
  const auto after = std::ranges::upper_bound(numbers, most);
  return after == numbers.begin() ? 0 : *std::prev(after);
}

}  // namespace

void ModelIndex::Learn(const Catalog& catalog, std::span<const Manifest> others) {
  const Index& known = index_.current();
  const auto is_known = [&](const Manifest& manifest) { return known.owners.contains(manifest.identity); };
  if (known.stamp == catalog.stamp && std::ranges::all_of(others, is_known)) return index_.Reclaim();
  Index next{.stamp = catalog.stamp, .discarded = catalog.discarded};
  for (const Manifest& manifest : others) next.owners[manifest.identity] = manifest.model;
  for (const VersionRecord& version : catalog.versions) {
    const Manifest& manifest = version.manifest;
    next.owners[manifest.identity] = manifest.model;
    const auto [entry, is_new] = next.models.try_emplace(manifest.model_serial);
    std::vector<uint64_t>& numbers = entry->second.numbers;
    // One that has just retired may be the last that is required.
    if (is_new) numbers = ServedLately(catalog, manifest.model);
    if (!manifest.held) numbers.insert(std::ranges::lower_bound(numbers, manifest.number), manifest.number);
  }
  for (auto& [serial, model] : next.models) {
    const auto old = known.models.find(serial);
    model.reads = old != known.models.end() ? old->second.reads : std::make_shared<ReadMark>();
  }
  for (const DraftRecord& draft : catalog.drafts) {
    next.owners[draft.id] = draft.model;
    if (draft.candidate) next.owners[draft.candidate->manifest.identity] = draft.model;
  }
  index_.Publish(std::move(next));
}

std::set<uint32_t> ModelIndex::ReadInLastMinute(Time now) const {
  std::set<uint32_t> read;
  for (const auto& [serial, model] : index_.current().models) {
    if (serial != kDefaultModel && model.reads->InLastMinute(now)) read.insert(serial);
  }
  return read;
}

Status ModelIndex::Index::Admit(const Uid& identity, const ModelScope& scope) const {
  if (scope.all()) return {};
  const auto owner = owners.find(identity);
  if (owner != owners.end()) return scope.Check(owner->second);
  return Error(Code::kVersionUnavailable, "this node's catalog has no version ", identity);
}

Status ModelIndex::Admit(const Uid& identity, const ModelScope& scope) const {
  return index_.Read([&](const Index& index) { return index.Admit(identity, scope); });
}

Status ModelIndex::Admit(const ShardCallHeader& call, const ModelScope& scope, News& news) const {
  return index_.Read([&](const Index& index) {
    Status admitted = index.Admit(call.version, scope);
    const auto model = index.models.find(call.model);
    if (admitted.code() != Code::kPermissionDenied && index.discarded.Contains(SerialOf(call.version)) &&
        (model == index.models.end() || !std::ranges::binary_search(model->second.numbers, call.number)))
      admitted = RemovedError(call.number);
    if (model == index.models.end()) {
      news = {};
      return admitted;
    }
    news = {LastUpTo(model->second.numbers, news.newest), LastUpTo(model->second.numbers, news.required)};
    if (admitted.ok() && call.is_a_read()) model->second.reads->Note();
    return admitted;
  });
}

}  // namespace sheaf
