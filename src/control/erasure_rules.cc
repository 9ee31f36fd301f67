#include "control/erasure_rules.h"

#include <algorithm>

#include "control/predecessor.h"
#include "protocol/erasure_messages.h"

namespace sheaf {
namespace {

constexpr const char* kLostAdvice =
    ": start a node that has it, or else run `sheaf erase --lift TABLE=all` and repeat all of that table's "
    "erasures";

Status Lost(Code code) { return Error(code, "no live node has the whole list of erased IDs", kLostAdvice); }

const ErasedList& ListFor(const Catalog& catalog, const DraftRecord& draft) {
  return draft.erasures.list ? *draft.erasures.list : catalog.Model(draft.model).erased;
}

bool HasHadVersion(const Catalog& catalog, const std::string& model) {
  if (model != kDefaultModelName) return catalog.HasModel(model);
  return VersionToInherit(catalog, model) != nullptr || !catalog.default_model.erased.empty();
}

// A model's first version takes on its predecessor's list.
bool Inherits(const Catalog& catalog, const DraftRecord& draft) {
  return !draft.terms.predecessor.empty() && draft.erasures.mode != ErasureMode::kSet &&
         !HasHadVersion(catalog, draft.model);
}

const ErasedList& ListBefore(const Catalog& catalog, const DraftRecord& draft) {
  return catalog.Model(Inherits(catalog, draft) ? draft.terms.predecessor : draft.model).erased;
}

bool HasHadTable(const Catalog& catalog, const std::string& model, const std::string& name) {
  const auto has_it = [&](const VersionRecord& version) {
    return version.manifest.model == model && version.manifest.FindTable(name);
  };
  const auto writes_it = [&](const DraftRecord& draft) {
    return draft.model == model && draft.FindTable(name) != nullptr;
  };
  const ModelRecord& record = catalog.Model(model);
  return record.erased.contains(name) || record.dropped_in.contains(name) ||
         std::ranges::any_of(catalog.versions, has_it) || std::ranges::any_of(catalog.drafts, writes_it);
}

Status TooMany(std::string_view where, uint64_t most, uint64_t count) {
  return Error(Code::kTooLarge, "a ", where, " can have ", most, " erased IDs, over all its tables, not ",
               count, ": lift those that no input has any more");
}

Status CheckFits(const Catalog& catalog, const ErasedList& list) {
  if (CountErased(list) > kMostErasedInModel) return TooMany("model", kMostErasedInModel, CountErased(list));
  if (list.size() > kMaxTables)
    return Error(Code::kTooLarge, "a model can have erased IDs in ", kMaxTables, " tables");
  std::map<uint64_t, uint32_t> pages;
  const auto add = [&](const ErasedList& each) {
    for (const auto& [name, table] : each) {
      for (const ErasedPageRef& page : table) pages[page.checksum] = page.ids;
    }
  };
  add(list);
  add(catalog.default_model.erased);
  for (const auto& [name, model] : catalog.models) add(model.erased);
  uint64_t ids = 0;
  for (const auto& [checksum, count] : pages) ids += count;
  return ids > kMostErasedInCluster ? TooMany("cluster", kMostErasedInCluster, ids) : Status();
}

// Makes the same change to `list`, page by page. A page that both replaced is then there in both forms.
void Follow(const ErasedList& before, const ErasedList& after, ErasedList& list) {
  const auto has = [](const ErasedList& in, const std::string& name, const ErasedPageRef& page) {
    const auto table = in.find(name);
    return table != in.end() && std::ranges::count(table->second, page) > 0;
  };
  for (auto& [name, table] : list) {
    std::erase_if(table, [&, &name = name](const ErasedPageRef& page) {
      return has(before, name, page) && !has(after, name, page);
    });
  }
  for (const auto& [name, table] : after) {
    for (const ErasedPageRef& page : table) {
      if (!has(before, name, page) && !has(list, name, page)) list[name].push_back(page);
    }
  }
  std::erase_if(list, [](const auto& table) { return table.second.empty(); });
}

const TableRecord& RecordOf(const VersionRecord& version, const std::string& name) {
  return version.tables[version.manifest.FindTable(name).value_or(0)];
}

std::optional<LeftOutRows> LeftOutOf(const Term& term, const VersionRecord& candidate, uint32_t table) {
  const Manifest& manifest = candidate.manifest;
  const Placement placement(manifest.plan, manifest.tables[table]);
  std::vector<std::optional<LeftOutRows>> shares(placement.width());
  for (uint32_t shard = 0; shard < manifest.plan.shards; ++shard) {
    const std::optional<uint32_t> lane = placement.CopyOn(shard);
    if (!lane) continue;
    for (const std::string& name : candidate.holders[shard]) {
      const CopyReport* copy = term.fleet.FindCopy(name, manifest.identity, shard);
      if (copy != nullptr && copy->left_out.size() == manifest.tables.size())
        shares[shard - placement.FirstShard(*lane)] = copy->left_out[table];
    }
  }
  LeftOutRows sum;
  for (const std::optional<LeftOutRows>& share : shares) {
    if (!share) return std::nullopt;
    sum.all += share->all;
    sum.erased += share->erased;
  }
  return sum;
}

}  // namespace

Status PlanErasures(const Catalog& catalog, const BeginDraft& request, DraftRecord& draft) {
  if (!request.erasures) return {};
  if (request.kind != DraftKind::kPublish)
    return Error(Code::kInvalidArgument, "only a publish can change which IDs are erased");
  if (request.tables.empty() && !request.copy && !HasHadVersion(catalog, request.model))
    return Error(Code::kNotFound, "model ", request.model,
                 " has no version, so nothing can be erased from it");
  uint64_t count = 0;
  for (const auto& [name, ids] : request.erasures->ids) {
    SHEAF_TRY(ValidateTableName(name));
    if (request.erasures->checks_names && !HasHadTable(catalog, request.model, name))
      return Error(Code::kUnknownTable, "unknown table ", name);
    if (std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end())
      return Error(Code::kInvalidArgument, "the erased IDs of table ", name, " are not in order");
    count += ids.size();
  }
  if (count > kMostErasedInModel) return TooMany("model", kMostErasedInModel, count);
  draft.erasures.mode = request.erasures->mode;
  return {};
}

std::optional<Obstacle> FindErasureObstacle(const Term& term, const BeginDraft& request,
                                            const DraftRecord& draft) {
  if (!request.erasures) return std::nullopt;
  for (const DraftRecord& other : term.catalog.drafts) {
    if (other.model != draft.model || !other.erasures.mode) continue;
    // Additions can be merged, so an erasure need not wait for the upload of an export.
    const bool both_add = draft.erasures.mode == ErasureMode::kAdd && other.erasures.lifted == 0;
    if (both_add && !other.IsErasure()) continue;
    return Obstacle{Cat("the publish with key ", other.key, " is changing which IDs are erased"), true};
  }
  const std::set<uint64_t> lacked =
      term.erasures.LackedFor(ListBefore(term.catalog, draft), *request.erasures);
  if (lacked.empty() || term.erasures.IsAnyLost(term, lacked)) return std::nullopt;
  return Obstacle{"the leader is reading the list of erased IDs from the nodes"};
}

Status EditErasures(Term& term, const BeginDraft& request, DraftRecord& draft) {
  const Catalog& catalog = term.catalog;
  DraftErasures& own = draft.erasures;
  const ErasedList& before = ListBefore(catalog, draft);
  if (Inherits(catalog, draft) && !before.empty()) own.list = before;
  if (!request.erasures) return {};
  // A caller would take kUnavailable for no answer, and ask again.
  if (!term.erasures.LackedFor(before, *request.erasures).empty()) return Lost(Code::kNotFound);
  EditedList edited = term.erasures.Edit(before, *request.erasures);
  own.added = edited.added;
  own.lifted = edited.lifted;
  if (own.added + own.lifted == 0) return {};
  if (!request.is_admins) {
    return Error(Code::kPermissionDenied, "the input brings a list of erased IDs that differs from model ",
                 draft.model, "'s, and changing that needs the admin right");
  }
  if (draft.hold && catalog.Current(draft.model) != nullptr) {
    return Error(Code::kInvalidArgument, "the input brings ", own.added, " erased IDs that model ",
                 draft.model, " lacks, and a held version cannot erase them: run sheaf erase first");
  }
  if (own.added > 0) SHEAF_TRY(CheckFits(catalog, edited.list));
  own.list = std::move(edited.list);
  return {};
}

void ApplyErasures(const Catalog& catalog, const DraftRecord& draft, Composition& composed) {
  const ErasedList& list = ListFor(catalog, draft);
  VersionRecord& version = composed.version;
  version.erasures = MarkOf(list);
  const VersionRecord* current = catalog.Current(draft.model);
  version.follows = draft.IsErasure() && current != nullptr ? LastBeforeErasures(*current) : 0;
  const VersionRecord* source = catalog.FindVersion(draft.source);
  for (size_t i = 0; i < version.tables.size(); ++i) {
    const std::string& name = version.manifest.tables[i].name;
    TableRecord& table = version.tables[i];
    TableFilter filter;
    // A diff sends no row that it has seen, so it is sealed on the rows that it saw.
    if (source != nullptr && draft.terms.wholes.contains(name)) {
      filter.is_on_source = RecordOf(*source, name).digest != table.digest;
      if (filter.is_on_source) table.erasures = RecordOf(*source, name).erasures;
    }
    if (const auto erased = list.find(name); erased != list.end()) filter.erased = erased->second;
    filter.base_is_clean = std::exchange(table.erasures, MarkOf(filter.erased)) == MarkOf(filter.erased);
    const bool is_written = draft.kind == DraftKind::kPublish && draft.FindTable(name) != nullptr;
    if (filter.is_on_source || (!filter.erased.empty() && (is_written || !filter.base_is_clean)))
      composed.filters[name] = std::move(filter);
  }
}

Status CheckErasuresExist(const Term& term, const DraftRecord& draft) {
  if (!term.erasures.IsAnyLost(term, ErasedPagesOf(draft))) return {};
  if (draft.erasures.added + draft.erasures.lifted > 0 &&
      term.erasures.IsAnyLost(term, NewPagesOf(term.catalog, draft)))
    return Error(Code::kUnavailable, "the leader changed before any live node had the erased IDs: try again");
  return draft.state == DraftState::kWriting && MakesNoVersion(term, draft) ? Status()
                                                                            : Lost(Code::kUnavailable);
}

bool MakesNoVersion(const Term& term, const DraftRecord& draft) {
  if (!draft.IsErasure() || draft.copy) return false;
  return term.catalog.Current(draft.model) == nullptr ||
         (draft.erasures.mode == ErasureMode::kLift &&
          term.erasures.IsAnyLost(term, ErasedPagesOf(term.catalog.Model(draft.model).erased)));
}

std::set<uint64_t> NewPagesOf(const Catalog& catalog, const DraftRecord& draft) {
  std::set<uint64_t> pages = ErasedPagesOf(ListFor(catalog, draft));
  for (const uint64_t page : ErasedPagesOf(catalog.Model(draft.model).erased)) pages.erase(page);
  return pages;
}

std::vector<std::string> DescribeLostErasures(const Term& term) {
  std::vector<std::string> warnings;
  const auto check = [&](const std::string& name, const ModelRecord& model) {
    for (const auto& [table, pages] : model.erased) {
      if (!term.erasures.IsAnyLost(term, ErasedPagesOf(ErasedList{{table, pages}}))) continue;
      warnings.push_back(Cat("no live node has the whole list of erased IDs of table ", table, " in model ",
                             name, ", so it cannot be published to", kLostAdvice));
    }
  };
  check(kDefaultModelName, term.catalog.default_model);
  for (const auto& [name, model] : term.catalog.models) check(name, model);
  return warnings;
}

LeftOut CollectLeftOut(const Term& term, const DraftRecord& draft) {
  LeftOut left_out;
  const VersionRecord& candidate = *draft.candidate;
  for (const auto& [name, filter] : draft.erasures.filters) {
    if (const std::optional<uint32_t> table = candidate.manifest.FindTable(name);
        table && (!filter.erased.empty() || filter.replays))
      left_out[name] = LeftOutOf(term, candidate, *table);
  }
  return left_out;
}

void PublishErasures(Catalog& catalog, const DraftRecord& draft) {
  const ErasedList before = catalog.Model(draft.model).erased;
  const ErasedList after = ListFor(catalog, draft);
  for (DraftRecord& other : catalog.drafts) {
    if (other.id == draft.id) continue;
    std::optional<ErasedList>& list = other.erasures.list;
    if (other.model == draft.model) {
      // What it had inherited is now for the model to say.
      if (other.erasures.added + other.erasures.lifted == 0) list.reset();
      if (list) Follow(before, after, *list);
    } else if (before != after && other.terms.predecessor == draft.model && Inherits(catalog, other)) {
      Follow(before, after, list ? *list : list.emplace());
    }
  }
  catalog.EditModel(draft.model).erased = after;
}

std::string DescribeErasures(const DraftRecord& draft) {
  const DraftErasures& own = draft.erasures;
  if (own.added + own.lifted == 0 && !draft.IsErasure()) return "";
  const std::string erased = Cat("erased ", own.added, " IDs");
  const std::string lifted = Cat("lifted the erasure of ", own.lifted, " IDs");
  if (own.added > 0 && own.lifted > 0) return Cat(erased, ", and ", lifted);
  return own.lifted > 0 || own.mode == ErasureMode::kLift ? lifted : erased;
}

}  // namespace sheaf
