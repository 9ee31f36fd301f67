// Where a trainer's output lies: on a file system, or under s3://. Readers reach it only through this header.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace sheaf {

inline constexpr std::string_view kS3Scheme = "s3://";

// Enough about a file to notice that it was replaced or written to.
struct FileStamp {
  std::string identity;  // Its inode, or an object's ETag.
  uint64_t bytes = 0;
  int64_t modified_ns = 0;
  int64_t created_ns = 0;  // 0 if the storage does not say.
  int64_t changed_ns = 0;  // Unlike `modified_ns`, no copy can set it back. 0 in S3.

  bool operator==(const FileStamp&) const = default;
  // A new link or mode also moves `changed_ns`, so readers leave that for their FileWatch to judge.
  bool SameButForChangeTime(FileStamp other) const {
    other.changed_ns = changed_ns;
    return *this == other;
  }
};

// Errors name the file. Not thread-safe.
class InputFile {
 public:
  InputFile(std::filesystem::path path, FileStamp stamp) : path_(std::move(path)), stamp_(std::move(stamp)) {}
  virtual ~InputFile() = default;

  const std::filesystem::path& path() const { return path_; }
  // As it was when opened.
  const FileStamp& stamp() const { return stamp_; }

  virtual Status Read(uint64_t offset, std::span<std::byte> out) = 0;
  Result<std::string> ReadText(uint64_t offset, size_t bytes);
  // Fails unless the file is still SameButForChangeTime.
  virtual Status CheckUnchanged() = 0;

 private:
  std::filesystem::path path_;
  FileStamp stamp_;
};

// Symbolic links are followed, and a broken one is a file that fails when it is read.
struct StoredEntry {
  std::filesystem::path path;
  bool is_folder = false;
};

// Errors name the path, and are kNotFound if nothing is there. Any thread may call.
class Storage {
 public:
  virtual ~Storage() = default;

  // Only a regular file.
  virtual Result<std::unique_ptr<InputFile>> Open(const std::filesystem::path& file) = 0;
  virtual Result<bool> IsFolder(const std::filesystem::path& path) = 0;
  virtual Result<int64_t> ModifiedNs(const std::filesystem::path& path) = 0;
  // kPermissionDenied if the folder is closed to the caller.
  virtual Result<std::vector<StoredEntry>> List(const std::filesystem::path& folder) = 0;
  // For a folder that is only searched, so that an odd name in it is no error.
  virtual Result<std::vector<std::filesystem::path>> ListFiles(const std::filesystem::path& folder);
  // Answers may come from an earlier listing, until this is called. It fails if the storage has been out of
  // reach, since a reader may have taken that for a file's absence.
  virtual Status Refresh() = 0;
};

bool IsInS3(const std::filesystem::path& path);
Storage& StorageOf(const std::filesystem::path& path);
// Until a program calls this, before it starts any thread, paths under s3:// are refused.
void MountS3(std::unique_ptr<Storage> storage);

inline Result<std::unique_ptr<InputFile>> OpenInputFile(const std::filesystem::path& file) {
  return StorageOf(file).Open(file);
}
// The same, but it refuses a Git LFS pointer that stands in for the file.
Result<std::unique_ptr<InputFile>> OpenDataFile(const std::filesystem::path& file);
// A whole file as UTF-8, without its byte-order mark. kTooLarge above `most_bytes`.
Result<std::string> ReadInputText(const std::filesystem::path& file, uint64_t most_bytes);

bool InputExists(const std::filesystem::path& path);
// Whether it is anything but a folder, a broken link included.
bool InputIsFile(const std::filesystem::path& path);
// The same place, absolute, with no dots and no final slash.
std::filesystem::path NormalPath(const std::filesystem::path& path);
// The same with every link followed, so that one file has one name.
std::filesystem::path RealPath(const std::filesystem::path& path);
// By their spelling alone. A folder is within itself.
bool IsWithin(const std::filesystem::path& path, const std::filesystem::path& folder);
Status ChangedWhileRead(const std::filesystem::path& path);

}  // namespace sheaf
