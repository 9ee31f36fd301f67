// Running another program to its end, with no shell in between.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sheaf/status.h"

namespace sheaf {

struct ProgramOutput {
  int exit_code = 0;  // 128 plus the signal's number if one ended it
  std::string out;
  std::string err;
};

// arguments[0] is looked up in PATH unless it has a slash. Fails only if the program cannot be started.
// The caller's memory is not copied, so this is cheap in a large process.
Result<ProgramOutput> RunAndCapture(const std::vector<std::string>& arguments, std::string_view input = {});

// Replaces this process with the program. Returns only on failure.
Status ExecProgram(const std::vector<std::string>& arguments);

// The path of the running executable.
std::string OwnProgramPath();

}  // namespace sheaf
