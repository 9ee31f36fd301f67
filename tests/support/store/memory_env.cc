#include "store/memory_env.h"

#include <algorithm>

#include "base/random.h"
#include "base/status.h"

namespace sheaf {

class MemoryEnv::Writer final : public WritableFile {
 public:
  Writer(MemoryEnv& env, std::shared_ptr<Inode> inode) : env_(env), inode_(std::move(inode)) {}

  Status Append(std::span<const ByteSpan> pieces) override {
    const std::scoped_lock lock(env_.mutex_);
    SHEAF_TRY(env_.AdmitChangeLocked());
    for (const ByteSpan piece : pieces) {
      if (env_.capacity_bytes_ && env_.TotalBytesLocked() + piece.size() > *env_.capacity_bytes_) {
        return Error(Code::kNoSpace, "the simulated disk is full");
      }
      inode_->content += AsText(piece);
    }
    return {};
  }

  void BypassCache() override {}
  Status Flush() override { return {}; }

  Status Sync() override {
    const std::scoped_lock lock(env_.mutex_);
    SHEAF_TRY(env_.AdmitChangeLocked());
    if (env_.fail_syncs_) {
      inode_->sync_failed = true;
      return Error(Code::kIoError, "the simulated disk cannot sync");
    }
    // As on Linux, the failure is reported once, and the bytes are never written.
    if (!inode_->sync_failed) inode_->durable_bytes = inode_->content.size();
    return {};
  }

 private:
  MemoryEnv& env_;
  std::shared_ptr<Inode> inode_;
};

class MemoryEnv::Reader final : public ReadableFile {
 public:
  Reader(MemoryEnv& env, std::string name, std::shared_ptr<Inode> inode)
      : token(env.reader_token_), env_(env), name_(std::move(name)), inode_(std::move(inode)) {}

  const std::shared_ptr<bool> token;

  Status Read(uint64_t offset, size_t size, void* out) override {
    if (env_.on_read) env_.on_read();
    const std::scoped_lock lock(env_.mutex_);
    if (env_.reads_left_ == 0) return Error(env_.read_failure_, "cannot read ", name_);
    if (inode_->unreadable) return Error(Code::kIoError, "cannot read ", name_);
    if (env_.reads_left_) --*env_.reads_left_;
    const std::string& content = inode_->content;
    if (offset > content.size() || size > content.size() - offset) {
      return Error(Code::kCorrupt, name_, " is truncated");
    }
    content.copy(static_cast<char*>(out), size, offset);
    return {};
  }

  Result<uint64_t> Size() override {
    const std::scoped_lock lock(env_.mutex_);
    return inode_->content.size();
  }

  void Preload(uint64_t /*offset*/, uint64_t /*size*/) override {}
  void DropCache() override {}

 private:
  MemoryEnv& env_;
  std::string name_;
  std::shared_ptr<Inode> inode_;
};

void MemoryEnv::FolderChange::ApplyTo(Folder& folder) const {
  if (!removed.empty()) folder.erase(removed);
  if (!added.empty()) folder[added] = inode;
}

Status MemoryEnv::AdmitChangeLocked() {
  if (changes_left_ == 0) {
    if (fail_once_) changes_left_.reset();
    return Error(fail_once_.value_or(Code::kIoError), "the simulated disk has failed");
  }
  if (changes_left_) --*changes_left_;
  return {};
}

void MemoryEnv::ChangeFolderLocked(FolderChange change) {
  change.ApplyTo(folder_);
  unsynced_.push_back(std::move(change));
}

uint64_t MemoryEnv::TotalBytesLocked() const {
  uint64_t total = 0;
  for (const auto& [name, inode] : folder_) total += inode->content.size();
  return total;
}

Result<std::unique_ptr<WritableFile>> MemoryEnv::Create(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  SHEAF_TRY(AdmitChangeLocked());
  if (folder_.size() >= most_files_ && !folder_.contains(name))
    return Error(Code::kNoSpace, "the simulated disk has no inode left");
  auto inode = std::make_shared<Inode>();
  ChangeFolderLocked({"", name, inode});
  return {std::make_unique<Writer>(*this, std::move(inode))};
}

void MemoryEnv::SetMostFiles(size_t files) {
  const std::scoped_lock lock(mutex_);
  most_files_ = files;
}

Result<std::unique_ptr<ReadableFile>> MemoryEnv::Open(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  if (fail_opens_) return Error(Code::kOverloaded, "cannot open ", name);
  const auto found = folder_.find(name);
  if (found == folder_.end()) return Error(Code::kNotFound, "there is no file ", name);
  most_open_files_ = std::max<size_t>(most_open_files_, reader_token_.use_count());
  return {std::make_unique<Reader>(*this, name, found->second)};
}

size_t MemoryEnv::MostOpenFiles() const {
  const std::scoped_lock lock(mutex_);
  return most_open_files_;
}

Result<std::vector<std::string>> MemoryEnv::List() {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> names;
  for (const auto& [name, inode] : folder_) names.push_back(name);
  return names;
}

Status MemoryEnv::Overwrite(const std::string& name, ByteSpan content) {
  const std::scoped_lock lock(mutex_);
  SHEAF_TRY(AdmitChangeLocked());
  if (!folder_.contains(name)) ChangeFolderLocked({"", name, std::make_shared<Inode>()});
  Inode& inode = *folder_.at(name);
  const size_t growth = content.size() - std::min(content.size(), inode.content.size());
  if (growth > 0 && capacity_bytes_ && TotalBytesLocked() + growth > *capacity_bytes_)
    return Error(Code::kNoSpace, "the simulated disk is full");
  inode.content.replace(0, content.size(), AsText(content));
  inode.durable_bytes = fail_syncs_ ? 0 : inode.content.size();
  return fail_syncs_ ? Error(Code::kIoError, "the simulated disk cannot sync") : Status();
}

Status MemoryEnv::Rename(const std::string& from, const std::string& to) {
  const std::scoped_lock lock(mutex_);
  SHEAF_TRY(AdmitChangeLocked());
  const auto found = folder_.find(from);
  if (found == folder_.end()) return Error(Code::kNotFound, "there is no file ", from);
  ChangeFolderLocked({from, to, found->second});
  return {};
}

Status MemoryEnv::Remove(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  SHEAF_TRY(AdmitChangeLocked());
  ChangeFolderLocked({name, "", nullptr});
  return {};
}

Status MemoryEnv::SyncFolder() {
  const std::scoped_lock lock(mutex_);
  SHEAF_TRY(AdmitChangeLocked());
  if (fail_syncs_) return Error(Code::kIoError, "the simulated disk cannot sync");
  durable_folder_ = folder_;
  unsynced_.clear();
  return {};
}

void MemoryEnv::Crash(uint64_t seed) {
  const std::scoped_lock lock(mutex_);
  Random random(seed);
  for (const FolderChange& change : unsynced_) {
    if (random.Below(2) == 0) change.ApplyTo(durable_folder_);
  }
  unsynced_.clear();
  folder_ = durable_folder_;
  for (const auto& [name, inode] : folder_) {
    const size_t unsynced_bytes = inode->sync_failed ? 0 : inode->content.size() - inode->durable_bytes;
    inode->durable_bytes += random.Next() % (unsynced_bytes + 1);
    inode->content.resize(inode->durable_bytes);
    inode->sync_failed = false;
  }
  changes_left_.reset();
  fail_syncs_ = false;
}

void MemoryEnv::Wipe() {
  const std::scoped_lock lock(mutex_);
  folder_.clear();
  durable_folder_.clear();
  unsynced_.clear();
}

void MemoryEnv::CopyFrom(const MemoryEnv& other) {
  const std::scoped_lock lock(mutex_, other.mutex_);
  folder_.clear();
  for (const auto& [name, inode] : other.folder_) {
    folder_[name] = std::make_shared<Inode>(Inode{inode->content, inode->content.size()});
  }
  durable_folder_ = folder_;
  unsynced_.clear();
}

void MemoryEnv::FailAfter(std::optional<uint64_t> changes) {
  const std::scoped_lock lock(mutex_);
  changes_left_ = changes;
  fail_once_.reset();
}

void MemoryEnv::FailOnceAfter(uint64_t changes, Code code) {
  const std::scoped_lock lock(mutex_);
  changes_left_ = changes;
  fail_once_ = code;
}

void MemoryEnv::FailOpens(bool fail) {
  const std::scoped_lock lock(mutex_);
  fail_opens_ = fail;
}

void MemoryEnv::FailReadsAfter(std::optional<uint64_t> reads, Code code) {
  const std::scoped_lock lock(mutex_);
  reads_left_ = reads;
  read_failure_ = code;
}

void MemoryEnv::FailReadsOf(const std::string& name, bool fail) {
  const std::scoped_lock lock(mutex_);
  folder_.at(name)->unreadable = fail;
}

void MemoryEnv::FailSyncs(bool fail) {
  const std::scoped_lock lock(mutex_);
  fail_syncs_ = fail;
}

void MemoryEnv::SetCapacity(std::optional<uint64_t> bytes) {
  const std::scoped_lock lock(mutex_);
  capacity_bytes_ = bytes;
}

bool MemoryEnv::Corrupt(const std::string& name, uint64_t offset) {
  const std::scoped_lock lock(mutex_);
  const auto found = folder_.find(name);
  if (found == folder_.end() || found->second->content.empty()) return false;
  std::string& content = found->second->content;
  content[offset % content.size()] ^= 1;
  return true;
}

bool MemoryEnv::Truncate(const std::string& name, uint64_t size) {
  const std::scoped_lock lock(mutex_);
  const auto found = folder_.find(name);
  if (found == folder_.end()) return false;
  Inode& inode = *found->second;
  inode.content.resize(std::min(size, inode.content.size()));
  inode.durable_bytes = std::min(size, inode.durable_bytes);
  return true;
}

uint64_t MemoryEnv::TotalBytes() const {
  const std::scoped_lock lock(mutex_);
  return TotalBytesLocked();
}

}  // namespace sheaf
