#include "base/subprocess.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <ranges>

#include "base/file.h"
#include "base/status.h"

namespace sheaf {
namespace {

constexpr size_t kQuotedErrorBytes = 1500;
constexpr int kSignalExitBase = 128;
constexpr int kCannotRunExit = 127;

// The descriptors that become a child's standard input, output and error.
using Streams = std::array<int, 3>;

// `strings`, then those of `more`, then a null pointer.
std::vector<char*> CStrings(const std::vector<std::string>& strings, char* const* more = nullptr) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  for (; more != nullptr && *more != nullptr; ++more) pointers.push_back(*more);
  pointers.push_back(nullptr);
  return pointers;
}

Result<std::string> FindProgram(const std::string& name) {
  if (name.find('/') != std::string::npos) {
    if (access(name.c_str(), X_OK) != 0) return ErrnoError("cannot run " + name);
    return name;
  }
  const char* variable = std::getenv("PATH");
  const std::string path = Cat(variable != nullptr ? variable : "/usr/bin", ":/usr/sbin");
  for (const auto folder : std::views::split(path, ':')) {
    std::string candidate = Cat(std::string_view(folder.begin(), folder.end()), "/", name);
    std::error_code ignored;
    if (access(candidate.c_str(), X_OK) == 0 && std::filesystem::is_regular_file(candidate, ignored)) {
      return candidate;
    }
  }
  return Error(Code::kNotFound, "cannot run ", name, ": it is not on PATH");
}

Result<pid_t> Spawn(const std::vector<std::string>& arguments, const Streams& streams,
                    const std::vector<std::string>& environment) {
  SHEAF_ASSIGN(const std::string program, FindProgram(arguments.at(0)));
  const std::vector<char*> argv = CStrings(arguments);
  const std::vector<char*> variables = CStrings(environment, environ);
  sigset_t none;
  sigemptyset(&none);

  // fork would write-protect all of a load generator's memory in mid-run, and posix_spawn cannot tie the
  // child's life to ours.
  const pid_t pid = vfork();
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    sigprocmask(SIG_SETMASK, &none, nullptr);
    for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(streams[stream], stream);
    execve(program.c_str(), argv.data(), variables.data());
    _exit(kCannotRunExit);
  }
  if (pid < 0) return ErrnoError("cannot start " + program);
  return pid;
}

Result<std::string> ReadBack(const Fd& file) { return ReadFile(Cat("/proc/self/fd/", file.get())); }

std::chrono::microseconds ToMicroseconds(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

}  // namespace

Result<pid_t> StartProgram(const std::vector<std::string>& arguments, int output_fd, int error_fd,
                           const std::vector<std::string>& environment) {
  return Spawn(arguments, {STDIN_FILENO, output_fd, error_fd}, environment);
}

Result<ProgramOutput> RunAndCapture(const std::vector<std::string>& arguments, std::string_view input) {
  // Files in memory, unlike pipes, never fill up and need no end-of-file from the program's own children.
  const Fd in(memfd_create("stdin", MFD_CLOEXEC));
  const Fd out(memfd_create("stdout", MFD_CLOEXEC));
  const Fd err(memfd_create("stderr", MFD_CLOEXEC));
  if (!in.valid() || !out.valid() || !err.valid()) return ErrnoError("memfd_create");
  if (!input.empty() && pwrite(in.get(), input.data(), input.size(), 0) != std::ssize(input)) {
    return ErrnoError("writing a program's input");
  }
  SHEAF_ASSIGN(const pid_t pid, Spawn(arguments, {in.get(), out.get(), err.get()}, {}));

  int status = 0;
  rusage usage{};
  while (wait4(pid, &status, 0, &usage) < 0) {
    if (errno != EINTR) return ErrnoError("waiting for " + arguments[0]);
  }
  ProgramOutput output{
      .exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : kSignalExitBase + WTERMSIG(status),
      .cpu = ToMicroseconds(usage.ru_utime) + ToMicroseconds(usage.ru_stime)};
  SHEAF_ASSIGN(output.out, ReadBack(out));
  SHEAF_ASSIGN(output.err, ReadBack(err));
  return output;
}

Result<ProgramOutput> RunProgram(const std::vector<std::string>& arguments) {
  SHEAF_ASSIGN(ProgramOutput output, RunAndCapture(arguments));
  if (output.exit_code == 0) return output;
  std::string& text = output.err;
  text.erase(0, text.size() - std::min(text.size(), kQuotedErrorBytes));
  text.erase(text.find_last_not_of('\n') + 1);
  return Error(Code::kUnavailable, arguments[0], " failed: ", text);
}

Status ExecProgram(const std::vector<std::string>& arguments) {
  SHEAF_ASSIGN(const std::string program, FindProgram(arguments.at(0)));
  execv(program.c_str(), CStrings(arguments).data());
  return ErrnoError("cannot run " + program);
}

std::string OwnProgramPath() { return std::filesystem::read_symlink("/proc/self/exe"); }

}  // namespace sheaf
