#include "cluster/subprocess.h"

#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <filesystem>

#include "base/file.h"
#include "base/status.h"

namespace sheaf {
namespace {

constexpr int kSignalExitBase = 128;

std::vector<char*> MakeArgv(const std::vector<std::string>& arguments) {
  std::vector<char*> argv;
  argv.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) argv.push_back(const_cast<char*>(argument.c_str()));
  argv.push_back(nullptr);
  return argv;
}

Result<std::string> ReadBack(const Fd& file) { return ReadFile(Cat("/proc/self/fd/", file.get())); }

}  // namespace

Result<ProgramOutput> RunAndCapture(const std::vector<std::string>& arguments, std::string_view input) {
  // Files in memory, unlike pipes, never fill up and need no end-of-file from the program's own children.
  std::array<Fd, 3> streams;
  for (Fd& stream : streams) {
    stream = Fd(memfd_create("stream", MFD_CLOEXEC));
    if (!stream.valid()) return ErrnoError("memfd_create");
  }
  if (!input.empty() && pwrite(streams[0].get(), input.data(), input.size(), 0) != std::ssize(input)) {
    return ErrnoError("writing a program's input");
  }

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (int i = 0; i < std::ssize(streams); ++i)
    posix_spawn_file_actions_adddup2(&actions, streams[i].get(), i);
  pid_t pid = 0;
  const std::vector<char*> argv = MakeArgv(arguments);
  const int error = posix_spawnp(&pid, argv[0], &actions, nullptr, argv.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  if (error != 0) return ErrnoError(Cat("cannot run ", arguments[0]));

  int status = 0;
  while (waitpid(pid, &status, 0) < 0) {
    if (errno != EINTR) return ErrnoError(Cat("waiting for ", arguments[0]));
  }
  ProgramOutput output{.exit_code =
                           WIFEXITED(status) ? WEXITSTATUS(status) : kSignalExitBase + WTERMSIG(status)};
  SHEAF_ASSIGN(output.out, ReadBack(streams[STDOUT_FILENO]));
  SHEAF_ASSIGN(output.err, ReadBack(streams[STDERR_FILENO]));
  return output;
}

Status ExecProgram(const std::vector<std::string>& arguments) {
  const std::vector<char*> argv = MakeArgv(arguments);
  execvp(argv[0], argv.data());
  return ErrnoError(Cat("cannot run ", arguments[0]));
}

std::string OwnProgramPath() { return std::filesystem::read_symlink("/proc/self/exe"); }

}  // namespace sheaf
