#include "faults/subprocess.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <ranges>

#include "base/file.h"
#include "base/status.h"

namespace sheaf {
namespace {

constexpr size_t kQuotedErrorBytes = 1500;

std::vector<char*> CStrings(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size());
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  return pointers;
}

Result<std::string> FindProgram(const std::string& name) {
  if (name.find('/') != std::string::npos) {
    if (access(name.c_str(), X_OK) != 0) return ErrnoError("run " + name);
    return name;
  }
  const char* variable = std::getenv("PATH");
  const std::string path = std::string(variable != nullptr ? variable : "/usr/bin") + ":/usr/sbin";
  for (const auto folder : std::views::split(path, ':')) {
    std::string candidate = std::string(folder.begin(), folder.end()) + "/" + name;
    if (access(candidate.c_str(), X_OK) == 0) return candidate;
  }
  return Error(Code::kNotFound, name + " is not on PATH");
}

std::string Contents(const Fd& file) {
  std::string text(static_cast<size_t>(std::max<off_t>(lseek(file.get(), 0, SEEK_END), 0)), '\0');
  text.resize(static_cast<size_t>(std::max<ssize_t>(pread(file.get(), text.data(), text.size(), 0), 0)));
  return text;
}

std::chrono::microseconds ToMicroseconds(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

}  // namespace

Result<pid_t> StartProgram(const std::vector<std::string>& argv, int output_fd, int error_fd,
                           const std::vector<std::string>& environment) {
  SHEAF_ASSIGN(const std::string program, FindProgram(argv.at(0)));
  std::vector<char*> arguments = CStrings(argv);
  arguments.push_back(nullptr);
  std::vector<char*> variables = CStrings(environment);
  for (char** inherited = environ; *inherited != nullptr; ++inherited) variables.push_back(*inherited);
  variables.push_back(nullptr);
  sigset_t none;
  sigemptyset(&none);

  // fork would write-protect all of a load generator's memory in mid-run, and posix_spawn cannot tie the
  // child's life to ours.
  const pid_t pid = vfork();
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    sigprocmask(SIG_SETMASK, &none, nullptr);
    dup2(output_fd, STDOUT_FILENO);
    dup2(error_fd, STDERR_FILENO);
    execve(program.c_str(), arguments.data(), variables.data());
    _exit(127);
  }
  if (pid < 0) return ErrnoError("start " + program);
  return pid;
}

Result<ProgramResult> RunProgram(const std::vector<std::string>& argv) {
  const Fd output(memfd_create("stdout", MFD_CLOEXEC));
  const Fd errors(memfd_create("stderr", MFD_CLOEXEC));
  if (!output.valid() || !errors.valid()) return ErrnoError("capture the output of " + argv.at(0));
  SHEAF_ASSIGN(const pid_t pid, StartProgram(argv, output.get(), errors.get()));

  int status = 0;
  rusage usage{};
  while (wait4(pid, &status, 0, &usage) < 0) {
    if (errno != EINTR) return ErrnoError("wait for " + argv[0]);
  }
  if (status != 0) {
    std::string text = Contents(errors);
    text.erase(0, text.size() - std::min(text.size(), kQuotedErrorBytes));
    text.erase(text.find_last_not_of('\n') + 1);
    return Error(Code::kUnavailable, argv[0] + " failed: " + text);
  }
  return ProgramResult{.output = Contents(output),
                       .cpu = ToMicroseconds(usage.ru_utime) + ToMicroseconds(usage.ru_stime)};
}

}  // namespace sheaf
