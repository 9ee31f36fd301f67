#include "cli/command.h"

#include <CLI/CLI.hpp>
#include <cmath>
#include <csignal>
#include <cstdio>
#include <iostream>
#include <limits>
#include <system_error>
#include <type_traits>

#include "base/text.h"

namespace sheaf {
namespace {

constexpr int kFailureExitCode = 1;
constexpr int kUsageExitCode = 2;
constexpr int kOutputLostExitCode = 3;

// A closed pipe must not end a command between its work and its exit code. Unlike ignoring the signal, a
// handler does not pass to child programs.
void OutliveClosedPipes() {
  (void)std::signal(SIGPIPE, [](int) {});
}

// CLI11's own conversion reads "010" as octal and lets "-1" wrap round, so numbers are parsed here.
template <typename T>
T ParseValue(const std::string& name, const std::string& text) {
  if constexpr (std::is_same_v<T, std::string>) {
    return text;
  } else {
    const std::optional<T> value = ParseNumber<T>(text);
    if (value && std::isfinite(*value)) return *value;
    throw CLI::ValidationError(
        name, std::is_integral_v<T>
                  ? Cat("'", text, "' is not a whole number from 0 to ", std::numeric_limits<T>::max())
                  : Cat("'", text, "' is not a number"));
  }
}

// Declares one parameter to CLI11, whatever the type of its target.
struct Declare {
  CLI::App& app;
  const std::string& name;
  const std::string& help;

  CLI::Option* operator()(bool* target) const { return app.add_flag(name, *target, help); }

  CLI::Option* operator()(std::vector<std::string>* target) const {
    const auto store = [target](const CLI::results_t& values) {
      *target = values;
      return true;
    };
    CLI::Option* option = app.add_option(name, store, help)->type_name("TEXT");
    // A repeated option takes one value each time, so that it cannot swallow a positional argument.
    if (name.starts_with('-')) return option->take_all();
    return option->expected(1, -1)->allow_extra_args();
  }

  template <typename T>
  CLI::Option* operator()(std::optional<T>* target) const {
    return Scalar<T>(target);
  }

  template <typename T>
  CLI::Option* operator()(T* target) const {
    CLI::Option* option = Scalar<T>(target);
    return *target == T{} ? option : option->default_str(Cat(*target));
  }

  template <typename T, typename Target>
  CLI::Option* Scalar(Target* target) const {
    const auto store = [target, name = name](const CLI::results_t& values) {
      *target = ParseValue<T>(name, values.front());
      return true;
    };
    return app.add_option(name, store, help)->type_name(std::is_arithmetic_v<T> ? "N" : "TEXT");
  }
};

}  // namespace

class CommandParser {
 public:
  int Run(const Command& root, int argc, const char* const* argv) {
    CLI::App app(root.description_, root.name_);
    Build(root, app);
    try {
      app.parse(argc, argv);
    } catch (const CLI::ParseError& error) {
      return app.exit(error) == 0 ? 0 : kUsageExitCode;
    }
    if (!chosen_->action_) {
      std::cerr << app.help();
      return kUsageExitCode;
    }
    OutliveClosedPipes();
    const Status status = RunAction();
    const bool written = std::fflush(stdout) == 0 && std::ferror(stdout) == 0;
    if (status.ok() && written) return 0;
    std::cerr << Cat(root.name_, ": ",
                     status.ok() ? "done, but the output could not be written" : status.ToString(), "\n");
    return status.ok() ? kOutputLostExitCode : kFailureExitCode;
  }

 private:
  Status RunAction() const try { return chosen_->action_(); } catch (const std::system_error& error) {
    return {Code::kIoError, error.what()};
  } catch (const std::bad_alloc&) {
    return {Code::kNoSpace, "out of memory"};
  }

  void Build(const Command& command, CLI::App& app) {
    app.preparse_callback([this, &command](size_t) { chosen_ = &command; });
    app.require_subcommand(0, 1);
    if (!command.version_.empty()) app.set_version_flag("--version", command.version_);
    if (command.hidden_) app.group("");
    for (const Command::Parameter& parameter : command.parameters_) {
      std::visit(Declare{app, parameter.name, parameter.help}, parameter.target)
          ->required(parameter.required);
    }
    for (const auto& child : command.children_) {
      Build(*child, *app.add_subcommand(child->name_, child->description_));
    }
  }

  const Command* chosen_ = nullptr;  // The innermost command named on the command line.
};

Command::Command(std::string name, std::string description)
    : name_(std::move(name)), description_(std::move(description)) {}

Command& Command::Add(std::string name, std::string description) {
  return *children_.emplace_back(std::make_unique<Command>(std::move(name), std::move(description)));
}

Command& Command::Option(std::string name, Target target, std::string help) {
  parameters_.push_back({std::move(name), target, std::move(help), false});
  return *this;
}

Command& Command::Required(std::string name, Target target, std::string help) {
  parameters_.push_back({std::move(name), target, std::move(help), true});
  return *this;
}

Command& Command::OnRun(std::function<Status()> action) {
  action_ = std::move(action);
  return *this;
}

Command& Command::Version(std::string text) {
  version_ = std::move(text);
  return *this;
}

Command& Command::Hide() {
  hidden_ = true;
  return *this;
}

int Command::Main(int argc, const char* const* argv) const { return CommandParser().Run(*this, argc, argv); }

}  // namespace sheaf
