#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sheaf/status.h"

namespace sheaf {

// One command or group of commands, described as plain data so that only command.cc compiles the parser.
//
//   void AddRollbackCommand(Command& parent) {
//     Command& command = parent.Add("rollback", "Publish an earlier version's content again");
//     auto& flags = command.MakeFlags<RollbackFlags>();
//     command.Required("--to", &flags.to, "The version to go back to")
//         .Option("--json", &flags.json, "Print JSON")
//         .OnRun([&flags] { return RunRollback(flags); });
//   }
class Command {
 public:
  // Where a parsed value goes. A bool is a switch. Whatever the target holds beforehand is the default.
  // Integers are decimal, and one that does not fit its type is refused. A vector option can be repeated;
  // a vector positional takes all the remaining arguments.
  using Target = std::variant<bool*, std::string*, uint32_t*, uint64_t*, double*, std::optional<std::string>*,
                              std::optional<uint32_t>*, std::optional<uint64_t>*, std::optional<double>*,
                              std::vector<std::string>*>;

  Command(std::string name, std::string description);

  // A subcommand, owned by this one.
  Command& Add(std::string name, std::string description);

  // A default-constructed `Flags` that lives as long as this command.
  template <typename Flags>
  Flags& MakeFlags() {
    auto flags = std::make_shared<Flags>();
    flags_.push_back(flags);
    return *flags;
  }

  // `name` is "--like-this" for an option, and "LIKE_THIS" for a positional argument.
  Command& Option(std::string name, Target target, std::string help);
  Command& Required(std::string name, Target target, std::string help);

  Command& OnRun(std::function<Status()> action);

  // Adds a --version flag that prints `text`.
  Command& Version(std::string text);

  // Leaves the command out of its parent's help.
  Command& Hide();

  // Parses the arguments and runs the chosen action. Returns the exit code: 0 on success, 1 if the action
  // failed, 2 for bad usage, 3 if the action succeeded and its output was lost. Failures are printed to
  // standard error.
  int Main(int argc, const char* const* argv) const;

 private:
  friend class CommandParser;

  struct Parameter {
    std::string name;
    Target target;
    std::string help;
    bool required = false;
  };

  std::string name_;
  std::string description_;
  std::string version_;
  std::vector<Parameter> parameters_;
  std::vector<std::unique_ptr<Command>> children_;
  std::vector<std::shared_ptr<void>> flags_;
  std::function<Status()> action_;
  bool hidden_ = false;
};

}  // namespace sheaf
