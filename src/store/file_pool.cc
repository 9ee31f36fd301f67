#include "store/file_pool.h"

#include <algorithm>

#include "base/status.h"

namespace sheaf {
namespace {

constexpr size_t kMostOpenFiles = 8;

}  // namespace

class FilePool::File final : public ReadableFile {
 public:
  File(FilePool& pool, std::string name) : pool_(pool), name_(std::move(name)) {}

  Status Read(uint64_t offset, size_t size, void* out) override {
    SHEAF_ASSIGN(const auto file, pool_.Open(name_));
    return file->Read(offset, size, out);
  }
  Result<const std::byte*> ReadOnce(uint64_t offset, size_t size, std::byte* room) override {
    SHEAF_ASSIGN(const auto file, pool_.Open(name_));
    return file->ReadOnce(offset, size, room);
  }
  Result<uint64_t> Size() override {
    SHEAF_ASSIGN(const auto file, pool_.Open(name_));
    return file->Size();
  }
  void Preload(uint64_t offset, uint64_t size) override {
    if (const auto file = pool_.Open(name_); file.ok()) (*file)->Preload(offset, size);
  }
  void DropCache() override {
    if (const auto file = pool_.Open(name_); file.ok()) (*file)->DropCache();
  }

 private:
  FilePool& pool_;
  std::string name_;
};

std::unique_ptr<ReadableFile> FilePool::Add(std::string name) {
  return std::make_unique<File>(*this, std::move(name));
}

void FilePool::CloseAll() {
  const std::scoped_lock lock(mutex_);
  open_.clear();
}

Result<std::shared_ptr<ReadableFile>> FilePool::Open(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::find_if(open_, [&](const auto& entry) { return entry.first == name; });
  if (found != open_.end()) {
    open_.splice(open_.begin(), open_, found);
    return found->second;
  }
  if (open_.size() == kMostOpenFiles) open_.pop_back();
  auto file = env_.Open(name);
  if (file.status().code() == Code::kNotFound) return Error(Code::kCorrupt, name, " is gone");
  SHEAF_TRY(file);
  return open_.emplace_front(name, *std::move(file)).second;
}

}  // namespace sheaf
