#include "writer/erasure.h"

#include <algorithm>

#include "protocol/erasure_reader.h"
#include "writer/fetch_rows.h"

namespace sheaf {
namespace {

// The draft has no rows, so a short silence means that its caller has died. The next erasure waits for it.
constexpr Duration kIdleTimeout = 10s;
constexpr int kMostTries = 5;
constexpr size_t kFirstLookupIds = 256;

// Repeating an erasure does no harm. So one that a change of plan has overtaken is tried again, and so is one
// whose IDs were lost with a leader.
Result<Erased> EraseInOneModel(ControlLink& link, const BeginDraft& request) {
  for (int tries = 1;; ++tries) {
    DraftStatus outcome;
    const Result<uint64_t> version = link.control().BeginAndCommit(request, true, &outcome);
    const Code code = version.status().code();
    const bool may_pass = code == Code::kConflict ||
                          (code == Code::kUnavailable && version.status().message().ends_with("try again"));
    if (may_pass && tries < kMostTries) continue;
    SHEAF_TRY(version.status());
    return Erased{
        .model = link.options().model, .version = outcome.hold ? 0 : *version, .rows = outcome.left_out};
  }
}

Result<bool> HasAnyRow(Reader& snapshot, const TableEntry& table, std::span<const uint64_t> ids,
                       const std::function<bool()>& interrupted) {
  FetchedRows fetched;
  for (size_t step = kFirstLookupIds; !ids.empty(); step *= 2) {
    const std::span<const uint64_t> some =
        ids.first(std::min({ids.size(), step, MostRowsToFetch(table.shape)}));
    ids = ids.subspan(some.size());
    step = some.size();
    SHEAF_TRY(FetchRows(snapshot, table.name, table.shape, some, interrupted, fetched));
    if (std::ranges::count(fetched.statuses, RowStatus::kFound) > 0) return true;
  }
  return false;
}

// A version that cannot be read counts as having the rows.
std::vector<uint64_t> FindVersionsWithRows(const PublisherOptions& options, const ClusterStatus& status,
                                           const ErasedIds& ids, uint64_t erased_in) {
  const Result<std::unique_ptr<Client>> client = Client::Connect({.cluster = options.cluster,
                                                                  .path = LookupPath::kDirect,
                                                                  .reports_traffic = false,
                                                                  .interrupted = options.interrupted,
                                                                  .model = options.model});
  std::vector<uint64_t> versions;
  // Most tables are the same in many versions.
  std::map<std::pair<std::string, uint64_t>, bool> known;
  for (const VersionStatus& version : status.versions) {
    const Manifest& manifest = version.manifest;
    if (manifest.model != options.model || (erased_in != 0 && manifest.number >= erased_in)) continue;
    for (const auto& [name, own] : ids) {
      const std::optional<uint32_t> table = manifest.FindTable(name);
      if (!table) continue;
      const std::pair content(name, version.tables[*table].digest.checksum);
      Result<bool> has_row = true;
      if (const auto seen = known.find(content); seen != known.end()) {
        has_row = seen->second;
      } else if (client.ok()) {
        has_row = HasAnyRow(*(*client)->Snapshot(manifest.number), manifest.tables[*table], own,
                            options.interrupted);
        if (has_row.ok()) known[content] = *has_row;
      }
      if (has_row.ok() && !*has_row) continue;
      versions.push_back(manifest.number);
      break;
    }
  }
  return versions;
}

// A lift passes on only the IDs that its own model had erased, and not a successor's other ones.
ErasedIds LiftsToPassOn(ControlLink& link, const ErasedIds& lifted) {
  const Result<ClusterStatus> status = link.control().GetStatus();
  if (status.ok() && std::ranges::count(status->models, link.options().model, &ModelStatus::predecessor) == 0)
    return {};
  Result<ErasureListing> listing = ErasureReader().Read(link.control());
  if (!listing.ok()) {
    link.Notice(Cat("the lift does not reach the model's successors: ", listing.status().message()));
    return {};
  }
  ErasedIds passed;
  for (const auto& [name, ids] : lifted) {
    const std::vector<uint64_t>& listed = listing->ids[name];
    ForEachCommon(listed, ids.empty() ? listed : ids,
                  [&, &name = name](size_t i) { passed[name].push_back(listed[i]); });
  }
  return passed;
}

// Empty unless the model is a copy.
std::string SourceOf(const ClusterStatus& status, const std::string& model) {
  const auto listed = std::ranges::find(status.models, model, &ModelStatus::name);
  for (const VersionStatus& version : status.versions) {
    const VersionSource* source = version.manifest.copied_from();
    if (source != nullptr && listed != status.models.end() && version.manifest.number == listed->version)
      return source->cluster;
  }
  return "";
}

bool HasErased(ControlLink& link, const ErasedIds& ids) {
  Result<ErasureListing> listing = ErasureReader().Read(link.control());
  return listing.ok() && std::ranges::all_of(ids, [&](const auto& table) {
           return std::ranges::includes(listing->ids[table.first], table.second);
         });
}

}  // namespace

Result<Erased> EraseIds(ControlLink& link, EraseOptions options) {
  if (options.ids.empty()) return Error(Code::kInvalidArgument, "name a table and its IDs");
  for (const auto& [name, ids] : options.ids) {
    if (ids.empty() && !options.lift_all) return Error(Code::kInvalidArgument, "table ", name, " has no IDs");
  }
  if (options.lift_all && !options.lift)
    return Error(Code::kInvalidArgument, "only a lift can be of all IDs");
  Normalize(options.ids);
  BeginDraft request{.label = options.label, .parts = 0, .idle_timeout = kIdleTimeout};
  request.min_copies = options.min_copies;
  ErasureEdit& edit = request.erasures.emplace(ErasureEdit{
      .ids = std::move(options.ids), .mode = options.lift ? ErasureMode::kLift : ErasureMode::kAdd});
  edit.checks_names = true;
  edit.salt = Uid::New();  // One for all models, so that those with the same list go on sharing its pages.

  const ErasedIds passed_on = options.lift ? LiftsToPassOn(link, edit.ids) : ErasedIds();
  std::vector<Erased> done;
  Result<ClusterStatus> status = ClusterStatus();
  std::string copies;  // successors that still have the IDs, and take erasures only from their source
  std::vector<std::string> models = {link.options().model};
  for (size_t next = 0; next < models.size(); ++next) {
    PublisherOptions own = link.options();
    own.model = models[next];
    std::unique_ptr<ControlLink> successors_link;
    if (!done.empty()) {
      SHEAF_ASSIGN(successors_link, ControlLink::Connect(own));
    }
    if (const std::string source = SourceOf(*status, own.model); source.empty()) {
      Result<Erased> erased = EraseInOneModel(done.empty() ? link : *successors_link, request);
      // Asked afterwards, so that a model which is missing here has inherited the change.
      status = erased.ok() ? link.control().GetStatusAfterChange() : erased.status();
      if (!status.ok() && done.empty()) return status.status();
      if (!status.ok()) {
        return Error(Code::kUnknownOutcome, "it is done in model ", models.front(),
                     ", but perhaps not in its ", "successor ", own.model,
                     ", so repeat it there and in any other (", status.status().message(), ")");
      }
      if (!options.lift) erased->retained = FindVersionsWithRows(own, *status, edit.ids, erased->version);
      done.push_back(*std::move(erased));
    } else if (options.lift) {
      link.Notice(Cat("its successor ", own.model, " is a copy, and keeps the erasures of ", source));
    } else if (!HasErased(*successors_link, edit.ids)) {
      copies += Cat(copies.empty() ? "" : ", ", own.model, " (from ", source, ")");
    }
    if (options.lift) edit.ids = passed_on;
    for (const ModelStatus& model : status->models) {
      if (model.name == own.model && !model.predecessor.empty() && next == 0 && !options.lift)
        link.Notice(Cat("its predecessor, ", model.predecessor, ", is left as it is"));
      if (model.predecessor == own.model && !edit.ids.empty() && !Lists(models, model.name))
        models.push_back(model.name);
    }
    edit.checks_names = false;
  }
  if (!copies.empty()) {
    return Error(Code::kConflict, "it is done in model ", models.front(),
                 " and its successors, except for those that are copies: ", copies,
                 ". Erase on their source, and the mirror follows. After a fail-over, publish to each first");
  }
  Erased first = std::move(done.front());
  first.successors.assign(done.begin() + 1, done.end());
  return first;
}

}  // namespace sheaf
