#include "cluster/process_lock.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <thread>
#include <tuple>

#include "base/status.h"

namespace sheaf {
namespace {

struct flock WholeFile() { return {.l_type = F_WRLCK, .l_whence = SEEK_SET}; }

std::optional<pid_t> HolderOf(const Fd& file) {
  struct flock lock = WholeFile();
  if (fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

Fd OpenProcess(pid_t pid) { return Fd(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))); }

// A process's folder describes its main thread.
bool HasThreadStopped(const std::filesystem::path& thread) {
  const Result<std::string> status = ReadFile(thread / "status");
  return status.ok() && status->find("\nState:\tT") != std::string::npos;
}

bool HaveAllThreadsStopped(const std::filesystem::path& process) {
  std::error_code error;
  for (std::filesystem::directory_iterator thread(process / "task", error), end; !error && thread != end;
       thread.increment(error)) {
    if (!HasThreadStopped(thread->path())) return false;
  }
  return !error;
}

}  // namespace

Result<bool> HoldProcessLock(const std::string& path) {
  const int file = open(path.c_str(), O_RDWR | O_CREAT, 0644);  // Left open, and inherited across exec.
  if (file < 0) return ErrnoError(path);
  const struct flock lock = WholeFile();
  if (fcntl(file, F_SETLK, &lock) == 0) {
    const pid_t pid = getpid();  // Only for AwaitLast, so a full disk is no reason to fail.
    std::ignore = pwrite(file, &pid, sizeof pid, 0);
    return true;
  }
  if (errno == EACCES || errno == EAGAIN) return false;
  return ErrnoError(path);
}

std::optional<LockHolder> LockHolder::Find(const std::string& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const std::optional<pid_t> pid = HolderOf(file);
  if (!pid) return std::nullopt;
  Fd handle = OpenProcess(*pid);
  // If that id still holds the lock, the handle was opened on the holder and not on a successor to its id.
  if (HolderOf(file) != pid) return std::nullopt;
  return LockHolder(*pid, std::move(handle));
}

// The stored id may be another process's by now. That is harmless: it is awaited only if it is dying too.
void LockHolder::AwaitLast(const std::string& path, Time deadline) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  pid_t pid = 0;
  if (pread(file.get(), &pid, sizeof pid, 0) != sizeof pid) return;
  const LockHolder last(pid, OpenProcess(pid));
  if (last.handle_.valid() && last.IsDying()) std::ignore = last.AwaitExit(deadline);
}

Status LockHolder::Signal(int signal) const {
  return signal == SIGSTOP ? Stop(HaveAllThreadsStopped) : Send(signal);
}

Status LockHolder::Pause() const { return Stop(HasThreadStopped); }

Status LockHolder::Send(int signal) const {
  if (syscall(SYS_pidfd_send_signal, handle_.get(), signal, nullptr, 0) != 0 && errno != ESRCH)
    return ErrnoError(Cat("cannot signal process ", pid_));
  return {};
}

Status LockHolder::Stop(bool (*has_stopped)(const std::filesystem::path& process)) const {
  SHEAF_TRY(Send(SIGSTOP));
  const Time deadline = Now() + 60s;
  while (!has_stopped(Cat("/proc/", pid_)) && !AwaitExit(Now())) {
    if (Now() > deadline) return Error(Code::kDeadlineExceeded, "process ", pid_, " has not stopped");
    std::this_thread::sleep_for(100us);
  }
  return {};
}

bool LockHolder::IsDying() const {
  constexpr std::string_view kPendingSignals = "\nShdPnd:";
  const Result<std::string> status = ReadFile(Cat("/proc/", pid_, "/status"));
  if (!status.ok()) return AwaitExit(Now());
  const size_t field = status->find(kPendingSignals);
  if (field == std::string::npos) return false;
  const uint64_t pending = std::strtoull(status->c_str() + field + kPendingSignals.size(), nullptr, 16);
  return (pending >> (SIGKILL - 1) & 1) != 0;
}

bool LockHolder::AwaitExit(Time deadline) const {
  pollfd exited{.fd = handle_.get(), .events = POLLIN};
  for (;;) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(std::max(deadline - Now(), Duration(0)));
    const int ready = poll(&exited, 1, static_cast<int>(left.count()));
    if (ready >= 0 || errno != EINTR) return ready > 0;
  }
}

}  // namespace sheaf
