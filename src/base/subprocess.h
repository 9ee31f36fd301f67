// Running other programs, with no shell in between.
//
// arguments[0] is looked up on PATH and then in /usr/sbin, unless it has a slash. The caller's memory is not
// copied, so starting a child is cheap in a large process. The child is killed if the calling *thread* ends
// first; its own children are not.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <string>
#include <string_view>
#include <vector>

#include "sheaf/status.h"

namespace sheaf {

// Starts a child with its standard output and error on the given descriptors, and `environment`
// ("NAME=value") added to ours. The caller waits for it.
Result<pid_t> StartProgram(const std::vector<std::string>& arguments, int output_fd, int error_fd,
                           const std::vector<std::string>& environment = {});

struct ProgramOutput {
  int exit_code = 0;  // 128 plus the signal's number if one ended it
  std::string out;
  std::string err;
  std::chrono::microseconds cpu{};
};

// Runs a child to its end. Fails only if it cannot be started.
Result<ProgramOutput> RunAndCapture(const std::vector<std::string>& arguments, std::string_view input = {});

// The same, but an exit code other than 0 is a failure, which quotes the end of the child's standard error.
Result<ProgramOutput> RunProgram(const std::vector<std::string>& arguments);

// Replaces this process with the program. Returns only on failure.
Status ExecProgram(const std::vector<std::string>& arguments);

// The path of the running executable.
std::string OwnProgramPath();

}  // namespace sheaf
