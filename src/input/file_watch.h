// Holds a publish to one unchanging state of its files (journal/input-rule.md).
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/status.h"
#include "input/storage.h"
#include "input/writers.h"

namespace sheaf {

class FileWatch {
 public:
  // A user may have only a few inotify instances. Call it before adding a file.
  void ShareEventsOf(const FileWatch& other) { events_ = other.events_; }
  // Call it before the file is first read. Fails if the file has changed since an earlier call.
  Status AddFile(const std::filesystem::path& path);
  // The same for a file that was found to be in this state.
  Status AddFile(const std::filesystem::path& path, const FileStamp& stamp);
  // The same for the file that `path` leads to now, which is read through a map, and so may be renamed,
  // replaced or removed. Messages call it `name`. Returns a path that leads to it while the watch lives.
  Result<std::filesystem::path> AddMappedFile(const std::filesystem::path& path,
                                              const std::filesystem::path& name);
  // The folder must go on having these `entries`, apart from what cannot be data. ListFolder calls it.
  void AddFolder(const std::filesystem::path& path, std::vector<std::filesystem::path> entries);
  // For a file that no checksum vouches for: every block of it must have been written.
  void RequireNoHole(const std::filesystem::path& path) { without_holes_.insert(path); }

  // Fails, naming the file, if anything has changed, or if a process on this machine has one of the files
  // open or mapped for writing.
  Status Check(WriterSearch writers = {}) const;
  // The files of which Check cannot tell the latter.
  std::vector<std::filesystem::path> FilesOfUnseenWriters() const;

  std::vector<std::filesystem::path> files() const;
  std::vector<std::filesystem::path> folders() const;

 private:
  struct Mapped {
    std::shared_ptr<Fd> descriptor;  // Its path in /proc stands for the file.
    std::filesystem::path name;
    std::filesystem::path first_place;
  };

  Status CheckFile(const std::filesystem::path& path, const FileStamp& stamp, WriterSearch& writers) const;
  const std::filesystem::path& NameOf(const std::filesystem::path& path) const;

  std::map<std::filesystem::path, Mapped> mapped_;
  std::map<std::filesystem::path, FileStamp> files_;
  std::map<std::filesystem::path, std::vector<std::filesystem::path>> folders_;
  std::set<std::filesystem::path> without_holes_;
  std::shared_ptr<WriteEvents> events_ = std::make_shared<WriteEvents>();
};

}  // namespace sheaf
