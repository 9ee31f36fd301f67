#include "store/set_aside.h"

#include "base/status.h"

namespace sheaf {
namespace {

constexpr char kRejectedFileName[] = "copies.rejected";
constexpr std::string_view kLostListPrefix = "copies.lost-";

}  // namespace

void SetAside::Recover(std::span<const std::string> names) {
  for (const std::string_view name : names) {
    if (!name.starts_with(kLostListPrefix)) continue;
    if (const auto number = ParseNumber<uint64_t>(name.substr(kLostListPrefix.size())))
      lists_.insert(*number);
  }
  unread_lists_ = lists_;
  // If this is lost, the owner rejects the same copies again.
  if (const Result<CopyList> rejected = ReadCopyList(env_, kRejectedFileName); rejected.ok()) {
    for (const RecordHandle& record : rejected->copies) rejected_[record->key] = record->tables;
  }
}

bool SetAside::IsRejected(const CopyRecord& record) const {
  const auto found = rejected_.find(record.key);
  return found != rejected_.end() && found->second == record.tables;
}

void SetAside::Reject(const RecordHandle& record) {
  Add(record);
  rejected_[record->key] = record->tables;
  WriteRejected();
}

bool SetAside::Remove(const CopyKey& key) {
  const bool removed = copies_.erase(key) > 0;
  if (rejected_.erase(key) > 0) WriteRejected();
  return removed;
}

void SetAside::WriteRejected() {
  SpeltList list;
  for (const auto& [key, record] : copies_) {
    if (!IsRejected(*record)) continue;
    list.copies.push_back({.key = key, .tables = record->tables});
    list.copies.back().chains.resize(record->tables.size());
  }
  std::ignore = list.copies.empty() ? env_.Remove(kRejectedFileName)
                                    : WriteCheckedFile(env_, kRejectedFileName, AsText(Encode(list)));
}

Status SetAside::AddList(uint64_t number, bool unread) {
  const std::string name = Cat(kLostListPrefix, number);
  const Status renamed = env_.Rename(kCopyListFileName, name);
  SHEAF_TRY(renamed.code() == Code::kNotFound ? env_.Create(name).status() : renamed);
  lists_.insert(number);
  if (unread) unread_lists_.insert(number);
  return env_.SyncFolder();
}

std::map<uint64_t, CopyList> SetAside::ReadLists() {
  std::map<uint64_t, CopyList> readable;
  for (const uint64_t number : lists_) {
    Result<CopyList> list = ReadCopyList(env_, Cat(kLostListPrefix, number));
    if (list.status().code() == Code::kCorrupt) unread_lists_.erase(number);
    if (list.status().code() == Code::kNotFound) readable[number] = {};  // Its removal is not yet durable.
    if (list.ok()) readable[number] = *std::move(list);
  }
  return readable;
}

void SetAside::RemoveList(uint64_t number) {
  // Its segments may go next, and a list that came back would then hide sound records behind its own.
  if (!env_.Remove(Cat(kLostListPrefix, number)).ok() || !env_.SyncFolder().ok()) return;
  lists_.erase(number);
  unread_lists_.erase(number);
}

}  // namespace sheaf
