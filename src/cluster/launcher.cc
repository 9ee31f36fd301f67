#include "cluster/launcher.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>

#include "base/file.h"
#include "base/log.h"
#include "base/status.h"
#include "base/subprocess.h"
#include "cluster/etcd_member.h"
#include "cluster/process_lock.h"

namespace sheaf {
namespace {

// Cuts the ties to the caller's terminal and pipes.
//
// The process gets a group of its own, but stays in the caller's session. Linux shares processors equally
// between sessions ("autogroup") before it looks at priorities, so in separate sessions one node's background
// work would compete with another's lookups as an equal.
Status Detach(const std::string& log_path) {
  const Fd input(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const Fd log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  sigset_t none;
  sigemptyset(&none);
  const bool detached = input.valid() && log.valid() && dup2(input.get(), STDIN_FILENO) >= 0 &&
                        dup2(log.get(), STDOUT_FILENO) >= 0 && dup2(log.get(), STDERR_FILENO) >= 0 &&
                        setpgid(0, 0) == 0 && sigprocmask(SIG_SETMASK, &none, nullptr) == 0;
  return detached ? Status() : ErrnoError(log_path);
}

// Runs in the child. Closes `pending` once the lock is decided. Returns only if the process does not start.
Status Become(const LocalCluster& cluster, const LocalProcess& process, Fd pending) {
  SHEAF_ASSIGN(const bool locked, HoldProcessLock(cluster.LockPath(process.name)));
  if (!locked) return {};
  SHEAF_TRY(Detach(cluster.LogPath(process.name)));
  pending = Fd();

  SHEAF_TRY(MakeFolders(cluster.DataDir(process.name)));
  if (process.role != ProcessRole::kEtcd) {
    return ExecProgram({cluster.program(), std::string(ProcessRoleName(process.role)), "--config",
                        cluster.ConfigPath(process.name)});
  }
  SHEAF_ASSIGN(const std::vector<std::string> arguments, PrepareEtcdMember(cluster, process));
  // It has little to do, and Go's idle threads spin on processors that lookups want.
  setenv("GOMAXPROCS", "2", /*overwrite=*/0);  // NOLINT(concurrency-mt-unsafe): the child has one thread
  return ExecProgram(arguments).Within("etcd comes in Debian's etcd-server package");
}

}  // namespace

Status LaunchProcesses(const LocalCluster& cluster, const std::vector<std::string>& names) {
  closefrom(STDERR_FILENO + 1);
  SHEAF_TRY(MakeFolders(cluster.RunDir()));
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return ErrnoError("pipe");
  const Fd decided(ends[0]);
  Fd pending(ends[1]);

  for (const std::string& name : names) {
    SHEAF_ASSIGN(const LocalProcess process, cluster.Find(name));
    SHEAF_TRY(MakeFolders(cluster.LogPath(name).parent_path()));
    const pid_t child = fork();
    if (child < 0) return ErrnoError(Cat("cannot start ", name));
    if (child == 0) {
      const Status status = Become(cluster, process, std::exchange(pending, Fd()));
      if (!status.ok()) LogError(status);
      _exit(status.ok() ? 0 : 1);
    }
  }
  pending = Fd();
  char unused = 0;
  return read(decided.get(), &unused, 1) == 0 ? Status() : ErrnoError("waiting for the processes to start");
}

}  // namespace sheaf
