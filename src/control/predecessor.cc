#include "control/predecessor.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace sheaf {
namespace {

std::string FamilyOf(std::string model) {
  std::erase_if(model, [](char c) { return c >= '0' && c <= '9'; });
  return model;
}

bool AddsTable(const Catalog& catalog, const BeginDraft& request) {
  const VersionRecord* current = catalog.Current(request.model);
  return std::ranges::any_of(request.tables, [&](const TableChange& table) {
    return table.change == ChangeKind::kReplace &&
           (current == nullptr || !current->manifest.FindTable(table.name));
  });
}

// By its first version, since an older model may still be getting deltas.
std::string NewestRelative(const Catalog& catalog, const std::string& model, const ModelScope& scope) {
  const std::string family = FamilyOf(model);
  std::string newest;
  std::pair<uint64_t, uint64_t> its_numbers;
  for (const VersionRecord& version : catalog.versions) {
    const std::string& other = version.manifest.model;
    if (other == model || FamilyOf(other) != family || !scope.Covers(other)) continue;
    const std::pair numbers(catalog.Model(other).first, version.manifest.number);
    if (numbers < its_numbers) continue;
    newest = other;
    its_numbers = numbers;
  }
  return newest;
}

// A model that is published table by table keeps the one that it first took after, while that exists.
std::string DefaultPredecessor(const Catalog& catalog, const std::string& model, const ModelScope& scope) {
  const std::optional<uint32_t> recorded =
      catalog.HasModel(model) ? catalog.Model(model).predecessor : std::nullopt;
  for (const VersionRecord& version : catalog.versions) {
    const std::string& other = version.manifest.model;
    if (other != model && catalog.Model(other).serial == recorded && scope.Covers(other)) return other;
  }
  return NewestRelative(catalog, model, scope);
}

}  // namespace

Result<std::string> ChoosePredecessor(const Term& term, const BeginDraft& request, const ModelScope& scope) {
  const Catalog& catalog = term.catalog;
  const bool is_needed = request.kind == DraftKind::kPublish && AddsTable(catalog, request);
  if (request.like.empty())
    return is_needed ? DefaultPredecessor(catalog, request.model, scope) : std::string();
  SHEAF_TRY(ValidateModelName(request.like).Within("the predecessor"));
  SHEAF_TRY(scope.Check(request.like).Within(Cat("the predecessor, ", request.like)));
  if (!is_needed) return std::string();
  if (VersionToInherit(catalog, request.like) == nullptr)
    return Error(Code::kNotFound, "the predecessor, ", request.like, ", is not a model with a version");
  return request.like;
}

const VersionRecord* VersionToInherit(const Catalog& catalog, std::string_view model) {
  if (const VersionRecord* current = catalog.Current(model)) return current;
  for (const VersionRecord& version : catalog.versions | std::views::reverse) {
    if (version.manifest.model == model) return &version;
  }
  return nullptr;
}

}  // namespace sheaf
