#pragma once

#include <sys/types.h>

#include <chrono>
#include <string>
#include <vector>

#include "sheaf/status.h"

namespace sheaf {

// Starts `argv` (searched for on PATH, with no shell) with its standard output and error on the given
// descriptors and `environment` ("NAME=value") added to ours. The child is killed if the calling *thread*
// ends first; otherwise the caller waits for it.
Result<pid_t> StartProgram(const std::vector<std::string>& argv, int output_fd, int error_fd,
                           const std::vector<std::string>& environment = {});

struct ProgramResult {
  std::string output;
  std::chrono::microseconds cpu{};
};

// Runs `argv` to its end. If it fails, the error quotes the end of its standard error.
Result<ProgramResult> RunProgram(const std::vector<std::string>& argv);

}  // namespace sheaf
