// A folder in memory that loses unsynced writes and fails on demand, for tests and the simulation.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "store/env.h"

namespace sheaf {

// Deterministic: the same calls with the same seeds have the same outcome. Thread-safe. It must outlive its
// open files.
class MemoryEnv final : public Env {
 public:
  Result<std::unique_ptr<WritableFile>> Create(const std::string& name) override;
  Result<std::unique_ptr<ReadableFile>> Open(const std::string& name) override;
  Result<std::vector<std::string>> List() override;
  Status Overwrite(const std::string& name, ByteSpan content) override;
  Status Rename(const std::string& from, const std::string& to) override;
  Status Remove(const std::string& name) override;
  Status SyncFolder() override;

  // Cuts the power. `seed` decides which unsynced changes to the folder survive, in any combination, and how
  // much of each file's unsynced tail. Destroy the store first. Also undoes FailAfter and FailSyncs.
  void Crash(uint64_t seed);

  // Erases every file.
  void Wipe();

  // Becomes what a backup of `other` would hold now, to play an old disk later. Destroy the store first.
  void CopyFrom(const MemoryEnv& other);

  // Lets `changes` more creations, appends, syncs, renames and removals succeed, then fails them all with no
  // effect, as if the process had died there. No value ends the fault.
  void FailAfter(std::optional<uint64_t> changes);

  // The same, but only one change fails, with `code`.
  void FailOnceAfter(uint64_t changes, Code code = Code::kIoError);

  // While set, syncs of files and of the folder fail, and a file's unsynced bytes will not survive a crash.
  void FailSyncs(bool fail);

  // While set, no file can be opened for reading, as when a process is out of descriptors.
  void FailOpens(bool fail);

  // Lets `reads` more reads succeed, then fails them all with `code`. No value ends the fault.
  void FailReadsAfter(std::optional<uint64_t> reads, Code code = Code::kIoError);

  // While set, the file that has this name now cannot be read, under any name.
  void FailReadsOf(const std::string& name, bool fail);

  // Each read calls it first, with no lock held. Set it while no file is being read.
  std::function<void()> on_read;

  // Appends fail once all files together would exceed `bytes`. No value means no limit.
  void SetCapacity(std::optional<uint64_t> bytes);

  // No file is created beyond this many, as when inodes have run out.
  void SetMostFiles(size_t files);

  // Flips one bit, at `offset` modulo the size. Returns false if the file is absent or empty.
  bool Corrupt(const std::string& name, uint64_t offset);

  // Shortens a file to at most `size` bytes. Returns false if it is absent.
  bool Truncate(const std::string& name, uint64_t size);

  uint64_t TotalBytes() const;

  // The most files that have been open for reading at once.
  size_t MostOpenFiles() const;

 private:
  struct Inode {
    std::string content;
    size_t durable_bytes = 0;
    bool sync_failed = false;
    bool unreadable = false;
  };
  using Folder = std::map<std::string, std::shared_ptr<Inode>>;

  // An unsynced change to the folder: `removed` and `added` are names, and either may be empty.
  struct FolderChange {
    std::string removed;
    std::string added;
    std::shared_ptr<Inode> inode;

    void ApplyTo(Folder& folder) const;
  };

  class Writer;
  class Reader;

  Status AdmitChangeLocked();
  void ChangeFolderLocked(FolderChange change);
  uint64_t TotalBytesLocked() const;

  mutable std::mutex mutex_;  // Guards every field, and every Inode.
  Folder folder_;
  Folder durable_folder_;
  std::vector<FolderChange> unsynced_;
  std::optional<uint64_t> changes_left_;
  std::optional<uint64_t> capacity_bytes_;
  std::optional<uint64_t> reads_left_;
  Code read_failure_ = Code::kIoError;
  std::optional<Code> fail_once_;
  bool fail_syncs_ = false;
  bool fail_opens_ = false;
  std::shared_ptr<bool> reader_token_ = std::make_shared<bool>();  // Each reader shares it.
  size_t most_open_files_ = 0;
  size_t most_files_ = SIZE_MAX;
};

}  // namespace sheaf
