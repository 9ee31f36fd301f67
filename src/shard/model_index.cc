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
  std::map<uint32_t, std::vector<uint64_t>> served;
  for (const VersionRecord& version : catalog.versions) {
    const Manifest& manifest = version.manifest;
    next.owners[manifest.identity] = manifest.model;
    const auto [entry, is_new] = served.try_emplace(manifest.model_serial);
    std::vector<uint64_t>& numbers = entry->second;
    // One that has just retired may be the last that is required.
    if (is_new) numbers = ServedLately(catalog, manifest.model);
    if (!manifest.held) numbers.insert(std::ranges::lower_bound(numbers, manifest.number), manifest.number);
  }
  next.models.reserve(served.size());
  for (const auto& [serial, numbers] : served) {
    const Model* const old = known.Find(serial);
    next.models.push_back({serial, numbers, old != nullptr ? old->reads : std::make_shared<ReadMark>()});
  }
  for (const DraftRecord& draft : catalog.drafts) {
    next.owners[draft.id] = draft.model;
    if (draft.candidate) next.owners[draft.candidate->manifest.identity] = draft.model;
  }
  index_.Publish(std::move(next));
}

std::set<uint32_t> ModelIndex::ReadInLastMinute(Time now) const {
  std::set<uint32_t> read;
  for (const Model& model : index_.current().models) {
    if (model.serial != kDefaultModel && model.reads->InLastMinute(now)) read.insert(model.serial);
  }
  return read;
}

const ModelIndex::Model* ModelIndex::Index::Find(uint32_t serial) const {
  const auto found = std::ranges::lower_bound(models, serial, {}, &Model::serial);
  return found != models.end() && found->serial == serial ? &*found : nullptr;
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
    const Model* const model = index.Find(call.model);
    if (admitted.code() != Code::kPermissionDenied && index.discarded.Contains(SerialOf(call.version)) &&
        (model == nullptr || !std::ranges::binary_search(model->numbers, call.number)))
      admitted = RemovedError(call.number);
    if (model == nullptr) {
      news = {};
      return admitted;
    }
    news = {LastUpTo(model->numbers, news.newest), LastUpTo(model->numbers, news.required)};
    if (admitted.ok() && call.is_a_read() && call.model != kDefaultModel) model->reads->Note();
    return admitted;
  });
}

}  // namespace sheaf
