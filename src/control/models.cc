#include "control/models.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "control/history.h"
#include "control/publication.h"
#include "control/retention.h"
#include "control/retry_keys.h"

namespace sheaf {
namespace {

constexpr Duration kReadWindow = 60s;  // over which servers report reads

template <class Predicate>
void Remove(Catalog& catalog, const Uid& attempt, Predicate is_removed) {
  std::erase_if(catalog.versions, [&](const VersionRecord& version) {
    if (!is_removed(version)) return false;
    catalog.discarded.Add(SerialOf(version.manifest.identity));
    return true;
  });
  catalog.removals = {attempt};
}

Status CheckNotPinned(const VersionRecord& version) {
  if (!version.pinned) return {};
  return Error(Code::kConflict, "version ", version.manifest.number, " is pinned: unpin it first");
}

Status Discard(Term& term, const VersionRecord& version, const Uid& attempt) {
  const uint64_t number = version.manifest.number;
  if (!version.manifest.held)
    return Error(Code::kInvalidArgument, "version ", number,
                 " is not held, and only a held one can be discarded");
  SHEAF_TRY(CheckNotPinned(version));
  if (std::ranges::count(term.catalog.drafts, version.manifest.identity, &DraftRecord::source) > 0)
    return Error(Code::kConflict, "version ", number, " is being promoted");
  RecordEvent(term, term.catalog,
              {.action = "discard", .detail = Cat("version ", number), .model = version.manifest.model});
  Remove(term.catalog, attempt, [&](const VersionRecord& each) { return each.manifest.number == number; });
  return {};
}

// The servers that may have answered for the model lately, and could not say so.
std::vector<std::string> ListUnsure(const Term& term, const std::string& model, Duration age) {
  const auto has_watched = [&](const Vitals& vitals, Duration since_report) {
    return vitals.uptime.value_or(kReadWindow) + since_report >= std::min(age, kReadWindow);
  };
  std::set<std::string> unsure;
  for (const VersionRecord& version : term.catalog.versions) {
    if (version.manifest.model != model) continue;
    for (const std::string& name : version.holders | std::views::join) {
      const Heartbeat* report = term.fleet.LiveReport(name);
      if (report == nullptr || !has_watched(report->vitals, term.fleet.SilentFor(name))) unsure.insert(name);
    }
  }
  for (const NodeInfo& router : term.catalog.routers) {
    if (!term.fleet.IsRouterUp(router.name) || !has_watched(term.fleet.routers().at(router.name).last.vitals,
                                                            term.fleet.RouterSilentFor(router.name)))
      unsure.insert(router.name);
  }
  return {unsure.begin(), unsure.end()};
}

Status CheckUnread(const Term& term, const std::string& model, Duration age) {
  const std::string_view advice = ": to drop it anyway, pass --force";
  if (term.fleet.WasRead(term.catalog.Model(model).serial))
    return Error(Code::kConflict, "the model ", model, " was read in the last minute", advice);
  const std::vector<std::string> unsure = ListUnsure(term, model, age);
  if (unsure.empty()) return {};
  return Error(Code::kConflict, "the model ", model, " may have been read in the last minute, from ",
               unsure.front(), unsure.size() > 1 ? " or another server that is" : ", which is",
               " silent or has just started", advice);
}

Status CheckErasuresOutlive(const Catalog& catalog, const std::string& name) {
  const ModelRecord& model = catalog.Model(name);
  const auto is_successor = [&](const auto& other) { return other.second.predecessor == model.serial; };
  if (model.erased.empty() || std::ranges::any_of(catalog.models, is_successor)) return {};
  return Error(Code::kConflict, "the model ", name, " has ", CountErased(model.erased),
               " erased IDs, which no successor has taken on, so a later model would serve them again: "
               "publish its successor first, or pass --force");
}

}  // namespace

Status ApplyVersionChange(Term& term, const ChangeVersion& request, const ModelScope& scope) {
  Catalog& catalog = term.catalog;
  SHEAF_ASSIGN(VersionRecord* const version, FindRetained(catalog, request.number));
  SHEAF_TRY(scope.Check(version->manifest.model));
  if (request.action == VersionAction::kDiscard) return Discard(term, *version, request.ticket.attempt);
  const bool pins = request.action == VersionAction::kPin;
  if (std::exchange(version->pinned, pins) == pins) return {};
  RecordEvent(term, catalog,
              {.action = pins ? "pin" : "unpin",
               .detail = Cat("version ", request.number),
               .model = version->manifest.model});
  return {};
}

Status ApplyDrop(Term& term, const DropModel& request, Duration age) {
  Catalog& catalog = term.catalog;
  const std::string& name = request.model;
  SHEAF_TRY(ValidateModelName(name));
  if (name == kDefaultModelName)
    return Error(Code::kInvalidArgument,
                 "the default model stays: remove its tables with sheaf publish --drop");
  if (catalog.FindModel(name) == nullptr) return NoSuchModel(name);
  const auto is_its = [&](const VersionRecord& version) { return version.manifest.model == name; };
  for (const VersionRecord& version : catalog.versions) {
    if (is_its(version)) SHEAF_TRY(CheckNotPinned(version));
  }
  if (!request.force) SHEAF_TRY(CheckErasuresOutlive(catalog, name));
  if (!request.force) SHEAF_TRY(CheckUnread(term, name, age));

  // Their outcomes stay, for publishers that wait to hear them, but a new model must not find its keys there.
  for (size_t i = catalog.drafts.size(); i-- > 0;) {
    if (catalog.drafts[i].model == name)
      AbortDraft(term, catalog, catalog.drafts[i],
                 Error(Code::kCancelled, "the model ", name, " was dropped"));
  }
  for (DraftOutcome& outcome : catalog.history) {
    if (outcome.model == name) outcome.model_dropped = true;
  }
  Remove(catalog, request.ticket.attempt, is_its);
  ForgetKeys(catalog, name);
  // An erasure in its predecessor must still reach its successors.
  const ModelRecord dropped = catalog.models.at(name);
  for (auto& [other, model] : catalog.models) {
    if (catalog.HasModel(name) && model.predecessor == dropped.serial)
      model.predecessor = dropped.predecessor;
  }
  catalog.models.erase(name);
  RecordEvent(term, catalog, {.action = "drop-model", .detail = "with all its versions", .model = name});
  return {};
}

void ForgetUnmadeModels(Catalog& catalog) {
  std::erase_if(catalog.models, [&](const auto& model) {
    return model.second.serial == kDefaultModel &&
           std::ranges::count(catalog.drafts, model.first, &DraftRecord::model) == 0;
  });
}

std::string ModelOfDraft(const Catalog& catalog, const DraftRef& ref) {
  if (const DraftRecord* open = catalog.FindDraft(ref.id)) return open->model;
  const auto ended = std::ranges::find(catalog.history, ref.id, &DraftOutcome::draft);
  return ended != catalog.history.end() ? ended->model : ref.model;
}

std::vector<ModelStatus> ListModels(const Catalog& catalog) {
  std::set<std::string> names;
  for (const VersionRecord& version : catalog.versions) names.insert(version.manifest.model);
  for (const auto& [name, model] : catalog.models) {
    if (catalog.HasModel(name)) names.insert(name);
  }
  std::vector<ModelStatus> models;
  for (const std::string& name : names) {
    const VersionRecord* current = catalog.Current(name);
    models.push_back(current == nullptr ? ModelStatus{name}
                                        : ModelStatus{name, current->manifest.number, current->manifest.meta,
                                                      current->published_unix_s});
    const ModelRecord& record = catalog.Model(name);
    models.back().erasures = MarkOf(record.erased);
    models.back().erased_ids = CountErased(record.erased);
    for (const std::string& other : names) {
      if (catalog.Model(other).serial == record.predecessor) models.back().predecessor = other;
    }
  }
  return models;
}

void Restrict(ClusterStatus& status, const ModelScope& scope) {
  if (!scope.Covers(kDefaultModelName)) status.version = 0;
  std::erase_if(status.models, [&](const ModelStatus& model) { return !scope.Covers(model.name); });
  for (ModelStatus& model : status.models) {
    if (!scope.Covers(model.predecessor)) model.predecessor.clear();
  }
  std::erase_if(status.versions,
                [&](const VersionStatus& version) { return !scope.Covers(version.manifest.model); });
  std::erase_if(status.drafts, [&](const DraftStatus& draft) { return !scope.Covers(draft.model); });
  std::erase_if(status.history, [&](const DraftOutcome& outcome) { return !scope.Covers(outcome.model); });
}

}  // namespace sheaf
