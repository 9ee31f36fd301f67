#include "shard/disk_traces.h"

#include <algorithm>

#include "shard/catalog_files.h"
#include "shard/folder_mark.h"
#include "shard/witness.h"
#include "store/list_file.h"

namespace sheaf {
namespace {

Result<Catalog> ReadWitnessedCatalog(Env& env) {
  SHEAF_ASSIGN(const Witness::Record record, Witness::ReadRecord(env));
  return ReadCatalog(record.catalog.span());
}

bool IsSegment(const std::string& file) { return file.starts_with("segment-"); }

}  // namespace

bool HasNothingToLose(Env& env) {
  const Result<std::vector<std::string>> files = env.List();
  if (!files.ok() || std::ranges::any_of(*files, IsSegment) ||
      std::ranges::count(*files, kSpareCatalogFile) > 0)
    return false;
  const Result<CopyList> list = ReadCopyList(env);
  const Result<Witness::Record> record = Witness::ReadRecord(env);
  return (list.ok() ? list->copies.empty() : list.status().code() == Code::kNotFound) &&
         (record.ok() ? record->state.stored.published == 0 : record.status().code() == Code::kNotFound);
}

DiskTraces DiskTraces::Read(Env& env) {
  DiskTraces traces;
  if (const Result<Catalog> catalog = ReadWitnessedCatalog(env); catalog.ok()) {
    traces.owner = catalog->cluster();
    traces.is_bound = catalog->stamp.published > 0;
  } else if (MayReadLater(catalog.status())) {
    traces.unread = catalog.status();
  }
  if (const Result<Uid> mark = ReadFolderMark(env); !mark.ok()) {
    traces.unread = mark.status();
  } else if (!mark->empty()) {
    if (!traces.owner || traces.owner->founding != *mark)
      traces.owner = {traces.owner.value_or(ClusterId()).name, *mark};
    traces.is_bound = true;
    return traces;
  }
  if (const Result<CopyList> list = ReadCopyList(env); list.ok()) {
    for (const RecordHandle& copy : list->copies) traces.versions.push_back(copy->key.version);
  } else if (MayReadLater(list.status())) {
    traces.unread = list.status();
  } else if (const Result<std::vector<std::string>> files = env.List();
             files.ok() && list.status().code() == Code::kCorrupt) {
    traces.has_unknown_rows = std::ranges::any_of(*files, IsSegment);
  }
  return traces;
}

bool DiskTraces::RuleOut(const Catalog& catalog) const {
  if (owner && is_bound)
    return owner->founding != catalog.stamp.cluster || owner->Contradicts(catalog.cluster());
  if (has_unknown_rows) return true;
  const auto may_be_its_own = [&](const Uid& version) {
    return catalog.FindVersion(version) != nullptr || catalog.lineage.Made(version) ||
           catalog.lineage.HasMarked(version);
  };
  return !versions.empty() && std::ranges::none_of(versions, may_be_its_own);
}

}  // namespace sheaf
