// The directory of a ZIP archive, in which np.savez and torch.save store their arrays.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "base/status.h"
#include "input/array.h"

namespace sheaf {

// Gives exactly `bytes` bytes of the file. It is asked only for ranges inside the file.
using ReadRange = std::function<Result<std::string>(uint64_t offset, size_t bytes)>;

struct ZipEntry {
  std::string name;
  uint64_t header_at = 0;
  uint64_t bytes = 0;
  uint32_t crc = 0;
  bool compressed = false;
};

// Errors do not name the file.
class ZipArchive {
 public:
  // `read` must outlive the archive.
  ZipArchive(uint64_t file_bytes, const ReadRange& read) : file_bytes_(file_bytes), read_(read) {}

  // By name.
  Result<std::map<std::string, ZipEntry>> Entries() const;
  // Where its bytes lie, inside the file. No checksum covers a name, so its two copies must agree.
  Result<RecordedCrc> Locate(const ZipEntry& entry) const;

 private:
  struct Directory {
    std::string bytes;
    uint64_t least_entries = 0;  // Some writers let a 16-bit count wrap around.
  };

  // An offset before the file's start has wrapped around, and fails too.
  bool Holds(uint64_t at, uint64_t bytes) const { return at <= file_bytes_ && bytes <= file_bytes_ - at; }
  Result<std::string> Read(uint64_t at, std::string_view signature, size_t bytes) const;
  Result<Directory> ReadDirectory() const;

  uint64_t file_bytes_;
  const ReadRange& read_;
};

}  // namespace sheaf
