// Finding and signalling detached processes without trusting a stored pid.
//
// Each process holds a POSIX lock on a file of its own for as long as it lives. The kernel says who holds a
// lock, and drops it at exit, so the answer is never stale, and two starts of one process cannot both win.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

#include "base/clock.h"
#include "base/file.h"
#include "sheaf/status.h"

namespace sheaf {

// Takes the lock for the rest of this process's life, across exec. False if another process has it.
// The holder must not open the file again: closing any descriptor of it drops the lock.
Result<bool> HoldProcessLock(const std::string& path);

// The process that held a lock when it was found. It refers to that process even if its id is reused.
class LockHolder {
 public:
  // Nullopt if nobody holds the lock.
  static std::optional<LockHolder> Find(const std::string& path);

  // A killed process drops the lock before it lets go of its folder and its ports. If the last holder is
  // between the two, this waits until it has exited, or until `deadline`.
  static void AwaitLast(const std::string& path, Time deadline);

  pid_t pid() const { return pid_; }
  // Signalling a process that has exited meanwhile is not an error. SIGSTOP returns once every thread has
  // stopped: they run on until one is scheduled to take it.
  Status Signal(int signal) const;
  // Sends SIGSTOP, and returns once the main thread has stopped. No thread runs the program's code after
  // that, though one may still be in a system call, or wait long for the processor on which to stop.
  Status Pause() const;
  // True if SIGKILL has been sent. A large process takes a while to die, and keeps its sockets until then.
  bool IsDying() const;
  // True once the process has exited and closed its files; false if it has not by `deadline`.
  bool AwaitExit(Time deadline) const;

 private:
  LockHolder(pid_t pid, Fd handle) : pid_(pid), handle_(std::move(handle)) {}

  Status Send(int signal) const;
  Status Stop(bool (*has_stopped)(const std::filesystem::path& process)) const;

  pid_t pid_;
  Fd handle_;  // a pidfd
};

}  // namespace sheaf
