// Opening a folder, and setting copies aside or taking them back.
#include <algorithm>

#include "store/local_store.h"
#include "store/repack.h"

namespace sheaf {

Result<std::unique_ptr<ShardStore>> ShardStore::OpenFirst(Env& env, const StoreOptions& options,
                                                          std::span<const CopyKey> first) {
  auto store = std::make_unique<LocalStore>(env, options);
  SHEAF_TRY(store->Recover(first));
  return {std::move(store)};
}

Result<std::unique_ptr<ShardStore>> ShardStore::Open(Env& env, const StoreOptions& options, Damage* damage) {
  SHEAF_ASSIGN(std::unique_ptr<ShardStore> store, OpenFirst(env, options, {}));
  Damage found = store->LoadRest();
  store->ShowRest();
  if (damage != nullptr) *damage = std::move(found);
  return {std::move(store)};
}

Status LocalStore::Recover(std::span<const CopyKey> first) {
  SHEAF_ASSIGN(const std::vector<std::string> names, env_.List());
  for (const std::string& name : names) {
    if (const auto number = ParseSegmentFileName(name)) segments_.insert(*number);
    if (name.starts_with(kCopyListFileName) && name.ends_with(StagedName("")))
      std::ignore = env_.Remove(name);
  }
  aside_.Recover(names);
  last_segment_number_ =
      std::max(segments_.empty() ? 0 : *segments_.rbegin(), aside_.last_unlisted_segment());

  const Result<CopyList> list = list_file_.Read();
  const bool absent = list.status().code() == Code::kNotFound;
  const bool unread = list.status().code() == Code::kIoError;
  if (list.status().code() == Code::kCorrupt || unread ||
      (absent && last_segment_number_ > aside_.last_unlisted_segment())) {
    unreported_.findings.push_back(Cat("the list of copies is lost: ", list.status().message()));
    SHEAF_TRY(aside_.AddList(++last_segment_number_, unread));
  } else if (absent) {
    // So that the segment of a first draft is not taken for that of a lost list.
    std::ignore = WriteList({});
  } else {
    SHEAF_TRY(list);
    for (const RecordHandle& record : list->copies) {
      for (const SegmentRef& ref : record->segments) {
        last_segment_number_ = std::max(last_segment_number_, ref.number);
      }
      aside_.IsRejected(*record) ? aside_.Add(record) : unloaded_.copies.push_back(record);
    }
    heap_->set_limit_bytes(PageHeap::kLoadingLimit);
    loaded_early_ = LoadFirstCopies(env_, *heap_, options_.threads, unloaded_, first, copies_);
    Publish();
  }

  for (const uint64_t number : segments_) {
    if (number > aside_.last_unlisted_segment()) break;
    const auto file = env_.Open(SegmentFileName(number));
    const Result<uint64_t> size = file.ok() ? (*file)->Size() : file.status();
    if (size.ok()) unlisted_bytes_[number] = *size;
  }

  // The last process may have died between renaming the list and syncing the folder.
  if (!names.empty() && !env_.SyncFolder().ok()) {
    list_stale_ = true;
    doubtful_segments_ = segments_;
  }
  return {};
}

Damage LocalStore::LoadRest() {
  Load(std::exchange(unloaded_, {}), unreported_, std::exchange(loaded_early_, {}));
  Tidy();
  return std::exchange(unreported_, {});
}

// The store's limit holds only beside a draft, which may be fetching the same rows.
void LocalStore::Load(const CopyList& list, Damage& damage, LoadedTables spared) {
  if (drafts_.empty()) heap_->set_limit_bytes(PageHeap::kLoadingLimit);
  LoadCopies(env_, *heap_, options_.threads, list, copies_, damage, std::move(spared));
  ReleaseSpareMemory(copies_);
  heap_->set_limit_bytes(options_.memory_limit_bytes);
  for (const RecordHandle& record : list.copies) {
    if (copies_.contains(record->key)) {
      aside_.Remove(record->key);
    } else {
      aside_.Add(record);
    }
  }
}

Unserved LocalStore::ListUnserved() const {
  Unserved unserved{.unlisted = !aside_.lists().empty(), .unread = aside_.has_unread_list()};
  for (const auto& [key, record] : aside_.copies())
    unserved.copies[key] = {record->tables, aside_.IsRejected(*record)};
  return unserved;
}

void LocalStore::Reject(const CopyKey& key) {
  if (!copies_.contains(key)) return;
  Unload(key);
  aside_.Reject(aside_.copies().at(key));
}

void LocalStore::Unload(const CopyKey& key) {
  const auto held = copies_.find(key);
  if (held == copies_.end()) return;
  aside_.Add(held->second.record);
  copies_.erase(held);
  Publish();
  Tidy();
}

std::vector<CopyHandle> LocalStore::Reload(std::span<const CopyKey> keys) {
  CopyList list;
  for (const auto& [key, record] : aside_.copies()) {
    if (std::ranges::find(keys, key) != keys.end()) list.copies.push_back(record);
  }
  Damage known_already;
  Load(list, known_already);
  Publish();
  RecoverLostLists();
  Tidy();
  std::vector<CopyHandle> loaded;
  for (const RecordHandle& record : list.copies) {
    if (CopyHandle copy = Find(record->key)) loaded.push_back(std::move(copy));
  }
  return loaded;
}

void LocalStore::RecoverLostLists() {
  for (const auto& [number, list] : aside_.ReadLists()) {
    for (const RecordHandle& record : list.copies) {
      if (!copies_.contains(record->key) && !aside_.copies().contains(record->key)) aside_.Add(record);
    }
    if (WriteList(CurrentList()).ok()) aside_.RemoveList(number);
  }
}

void LocalStore::DropUnlisted() {
  for (const uint64_t number : std::set(aside_.lists())) aside_.RemoveList(number);
  Tidy();
}

}  // namespace sheaf
