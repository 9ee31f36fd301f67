// What Linux shows of the writers of a file, beyond its size and time (journal/bugs/killed-writer-memmap.md).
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
#include "input/storage.h"

namespace sheaf {

// Tells whether a process on this machine has a file open or mapped for writing. It remembers what it has
// read of the processes, so each round of questions takes a new one.
class WriterSearch {
 public:
  enum class Outcome : uint8_t { kNone, kWriter, kUnknown };

  // Reads nothing of the processes, which is slow, and so may miss a map.
  static WriterSearch ByLeaseAlone();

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
bool HasHole(const std::filesystem::path& file, uint64_t from = 0, uint64_t to = UINT64_MAX);

// What the kernel reports of writes, where a file's times say too little or too much. On tmpfs, a write
// through a memory map moves neither time. And a new link or mode moves the change time just as a write does
// that then sets the other time back. A map shows only once it is closed. Any thread may call.
class WriteEvents {
 public:
  enum class Verdict : uint8_t { kUnwritten, kWritten, kTimesDecide };

  // Fails if the file is no longer as `stamp` says, or lies on tmpfs and cannot be watched. A renaming counts
  // as a write, unless the file `may_move`.
  Status Watch(const std::filesystem::path& file, const FileStamp& stamp, bool may_move = false);
  // For the time since it was watched.
  Verdict About(const std::filesystem::path& file);

 private:
  struct Watched {
    int watch = 0;
    bool hides_writes = false;
    uint64_t since = 0;  // Events up to this one are about an earlier watch on the same file.
  };

  void ReadEvents();

  std::mutex mutex_;  // Guards the rest.
  Fd events_;
  std::map<std::filesystem::path, Watched> files_;
  uint64_t events_read_ = 0;
  std::map<int, uint64_t> last_event_;  // By watch.
};

}  // namespace sheaf
