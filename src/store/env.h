// The file system as the store sees it, so that tests and the simulation can supply a faulty one.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "sheaf/status.h"

namespace sheaf {

// What bypasses the page cache has its memory, offset and size in multiples of this.
inline constexpr size_t kDiskBlockBytes = 4096;

// A new file, written from start to end. Destroying it closes it without a sync.
class WritableFile {
 public:
  virtual ~WritableFile() = default;

  // Before the first Append: the content will not be read soon, and need not pass through the page cache.
  virtual void BypassCache() = 0;

  // Appends the pieces in order. They start on their way to the disk, so that Sync has little left to do.
  // After a failure the tail is undefined.
  virtual Status Append(std::span<const ByteSpan> pieces) = 0;

  // Lets readers see all that was appended.
  virtual Status Flush() = 0;

  // Flushes, and makes the content durable; the name also needs Env::SyncFolder. After a failure the content
  // is lost for good, even if a later Sync succeeds.
  virtual Status Sync() = 0;
};

// Thread-safe.
class ReadableFile {
 public:
  virtual ~ReadableFile() = default;

  // Fills `out` with `size` bytes from `offset`. A file that is too short is kCorrupt.
  virtual Status Read(uint64_t offset, size_t size, void* out) = 0;

  // The same for bytes that need not pass through the page cache. Returns where in `room` they are. That
  // starts at a multiple of kDiskBlockBytes, and has two such blocks more than `size`.
  virtual Result<const std::byte*> ReadOnce(uint64_t offset, size_t size, std::byte* room) {
    const Status status = Read(offset, size, room);
    return status.ok() ? Result<const std::byte*>(room) : status;
  }

  virtual Result<uint64_t> Size() = 0;

  // Starts to read these bytes, as far as the file has them. Reading them then makes the system read no
  // others.
  virtual void Preload(uint64_t offset, uint64_t size) = 0;

  // Drops the file from the page cache, so that it uses no memory and the next Read tests the disk.
  virtual void DropCache() = 0;
};

// One flat folder. The store owns the names "copies*" and "segment-*" and ignores all others.
// Calls on different files may come from different threads.
//
// A failure of the disk is kIoError, or kNoSpace if it is full. It says nothing of what a file holds, and may
// pass. A shortage of descriptors or memory is kOverloaded, and says nothing of the disk.
class Env {
 public:
  virtual ~Env() = default;

  // Creates the file, or replaces it with an empty one.
  virtual Result<std::unique_ptr<WritableFile>> Create(const std::string& name) = 0;

  // Writes over the start of the file, creating or lengthening it if need be, and syncs it. It gives up no
  // space, so on most file systems it works though the disk is full. After a failure or a crash the content
  // is undefined.
  virtual Status Overwrite(const std::string& name, ByteSpan content) = 0;

  // Fails with kNotFound if there is no such file.
  virtual Result<std::unique_ptr<ReadableFile>> Open(const std::string& name) = 0;

  // Every file's name, sorted.
  virtual Result<std::vector<std::string>> List() = 0;

  // Replaces `to` atomically.
  virtual Status Rename(const std::string& from, const std::string& to) = 0;

  // Succeeds if there is no such file.
  virtual Status Remove(const std::string& name) = 0;

  // Makes earlier creations, renames and removals durable.
  virtual Status SyncFolder() = 0;
};

// The real folder at `path`, which is created if needed. It and its files are made durable, whoever made
// them. It stays locked while the Env lives: a second Env on the same folder is refused.
Result<std::unique_ptr<Env>> OpenDiskEnv(const std::string& path);

// Replaces the small file `name` with `content` under a format number and a checksum, atomically and durably.
// After a failure or a crash the file holds the old content or the new.
Status WriteCheckedFile(Env& env, const std::string& name, std::string_view content);

// Its two halves. Only the second can change what `name` holds.
Status StageCheckedFile(Env& env, const std::string& name, std::string_view content, uint64_t format = 1);
Status CommitCheckedFile(Env& env, const std::string& name);
// What a process that stops between them leaves, until the next write.
std::string StagedName(const std::string& name);

// Returns what WriteCheckedFile wrote. Fails with kNotFound if the file is absent, and with kCorrupt if it
// is damaged, and with kInvalidArgument if a newer release wrote it.
Result<std::string> ReadCheckedFile(Env& env, const std::string& name);

// The same for a file that has more than the one format.
struct CheckedContent {
  uint64_t format = 0;
  std::string content;
};
Result<CheckedContent> ReadCheckedFileUpTo(Env& env, const std::string& name, uint64_t highest_format);

// Whether ReadCheckedFile found the file absent or damaged.
inline bool IsLost(const Status& failure) {
  return failure.code() == Code::kNotFound || failure.code() == Code::kCorrupt;
}

// Whether ReadCheckedFile, having failed so, may yet give the content.
inline bool MayReadLater(const Status& failure) {
  return !failure.ok() && !IsLost(failure) && failure.code() != Code::kInvalidArgument;
}

}  // namespace sheaf
