#include "bench/work_folder.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>

#include "base/log.h"
#include "base/status.h"
#include "cluster/local_cluster.h"

namespace sheaf::bench {
namespace {

constexpr const char* kNeverStarted = "sheaf";  // The program of a handle that only kills.

[[noreturn]] void StandBy(const Fd& lifeline, const std::filesystem::path& dir) {
  setpgid(0, 0);  // Out of reach of a signal to the whole group.
  for (const int ignored : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) signal(ignored, SIG_IGN);
  char unused = 0;
  while (read(lifeline.get(), &unused, 1) < 0 && errno == EINTR) {
  }
  RemoveCluster(dir);
  std::error_code ignored;
  std::filesystem::remove_all(dir, ignored);
  _exit(0);
}

}  // namespace

void RemoveCluster(const std::filesystem::path& work_dir) {
  if (const Result<LocalCluster> cluster = LocalCluster::Open(ClusterDirIn(work_dir), kNeverStarted);
      cluster.ok()) {
    std::vector<std::string> names;
    for (const LocalProcess& process : cluster->processes()) names.push_back(process.name);
    if (const Status killed = cluster->Kill(names); !killed.ok()) LogError("stopping the cluster: ", killed);
  }
  std::error_code ignored;
  std::filesystem::remove_all(ClusterDirIn(work_dir), ignored);
}

Result<std::unique_ptr<WorkFolder>> WorkFolder::Create(const std::filesystem::path& parent) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return ErrnoError("make a pipe");
  const Fd janitors_end(ends[0]);
  std::unique_ptr<WorkFolder> folder(new WorkFolder());
  folder->lifeline_ = Fd(ends[1]);

  std::string name = std::filesystem::absolute(parent / "sheaf-bench-XXXXXX");
  if (mkdtemp(name.data()) == nullptr) return ErrnoError(Cat("make a folder in ", parent.string()));
  folder->path_ = name;
  if (struct statfs disk{}; statfs(name.c_str(), &disk) == 0 && disk.f_type == TMPFS_MAGIC) {
    LogWarning(parent.string(), " is in memory, which flatters publishing; name a real disk with --work-dir");
  }

  folder->janitor_ = fork();
  if (folder->janitor_ < 0) return ErrnoError("start a process");
  if (folder->janitor_ == 0) {
    folder->lifeline_ = Fd();
    StandBy(janitors_end, folder->path_);
  }
  return folder;
}

WorkFolder::~WorkFolder() {
  lifeline_ = Fd();
  if (janitor_ > 0) waitpid(janitor_, nullptr, 0);
}

}  // namespace sheaf::bench
