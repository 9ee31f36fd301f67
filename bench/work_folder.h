#pragma once

#include <sys/types.h>

#include <cstdlib>
#include <filesystem>
#include <memory>

#include "base/file.h"
#include "sheaf/status.h"

namespace sheaf::bench {

// The folder for a run's cluster. A cluster's processes outlive whoever started them, so a small child
// process stands by to kill them and remove the folder once this object or this process is gone, however it
// went.
class WorkFolder {
 public:
  // Makes a new folder in `parent`. Call it before starting any thread.
  static Result<std::unique_ptr<WorkFolder>> Create(const std::filesystem::path& parent);
  WorkFolder(const WorkFolder&) = delete;
  WorkFolder& operator=(const WorkFolder&) = delete;
  ~WorkFolder();

  const std::filesystem::path& path() const { return path_; }

 private:
  WorkFolder() = default;

  std::filesystem::path path_;
  Fd lifeline_;
  pid_t janitor_ = 0;
};

inline std::string DefaultWorkParent() {
  const char* temporary = std::getenv("TMPDIR");
  return temporary != nullptr && *temporary != '\0' ? temporary : "/var/tmp";
}

// Where in a work folder the cluster lives.
inline std::filesystem::path ClusterDirIn(const std::filesystem::path& work_dir) {
  return work_dir / "cluster";
}

// Kills the cluster of a work folder, if there is one, and removes its files.
void RemoveCluster(const std::filesystem::path& work_dir);

}  // namespace sheaf::bench
