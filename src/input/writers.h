// What Linux shows of the writers of a file, beyond its size and time (journal/bug-killed-writer-memmap.md).
// An object in S3 has none: it appears whole.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "base/file.h"
#include "base/status.h"

namespace sheaf {

// Tells whether a process on this machine has a file open or mapped for writing. It remembers what it has
// read of the processes, so each round of questions takes a new one.
class WriterSearch {
 public:
  enum class Outcome : uint8_t { kNone, kWriter, kUnknown };

  Outcome Find(const std::filesystem::path& file);

 private:
  struct SharedMap {
    uint64_t inode = 0;
    std::filesystem::path path;  // Through the root of the process that has it.
  };

  bool IsMapped(const std::filesystem::path& file, uint64_t inode);

  std::optional<std::vector<SharedMap>> maps_;
};

// Whether a part of the file was never written, as when its writer sized it first and then died.
bool HasHole(const std::filesystem::path& file);

// On tmpfs, a write through a memory map leaves the file's time as it was. This notices such a writer once it
// has closed the file. Any thread may call.
class SilentWrites {
 public:
  // Does nothing for a file elsewhere.
  Status Watch(const std::filesystem::path& file);
  // Fails, from then on, if a file has been closed for writing since it was watched.
  Status Check();

 private:
  std::mutex mutex_;  // Guards the rest.
  Fd events_;
  std::map<int, std::filesystem::path> files_;
  Status state_;
};

}  // namespace sheaf
