// sheaf-faults: network faults for tests that are written in other languages.

#include <unistd.h>

#include <chrono>
#include <iostream>
#include <iterator>
#include <sstream>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/status.h"
#include "bench/faults/network_faults.h"
#include "bench/faults/private_network.h"

namespace sheaf {
namespace {

constexpr uint32_t kThreads = 4;
constexpr double kMaxDelayMs = 60'000;
constexpr const char* kUsage = R"(usage:
  sheaf-faults enter COMMAND...   run COMMAND in a new network namespace (needs root)
  sheaf-faults serve              in such a namespace, obey the lines on standard input

Each line is answered with "ok" once it is in force, or with "error: " and the cause. NAME is any word, and
FROM and TO are process ids or "any". The end of the input lifts every fault. Faults hit TCP and UDP alike.

  isolate NAME PID                  lose all that the process sends or is sent
  drop NAME FROM TO [PERCENT]       lose what FROM sends to TO
  drop-udp NAME FROM TO [PERCENT]   the same, but TCP passes
  delay NAME FROM TO MS             delay what FROM sends to TO
  lift NAME                         end the faults with this name
  clear                             end every fault
  mtu BYTES [no-offloads]           for good; without offloads, a loss takes one packet and not a whole send
)";

template <typename Number>
Result<Number> ParsePositive(const std::string& word) {
  const std::optional<Number> value = ParseNumber<Number>(word);
  if (!(value > 0)) return Error(Code::kInvalidArgument, "'", word, "' is not a positive number");
  return *value;
}

Result<pid_t> ParseProcess(const std::string& word) {
  if (word == "any") return pid_t{PacketRule::kAnyProcess};
  return ParsePositive<pid_t>(word);
}

Status Obey(NetworkFaults& faults, const std::vector<std::string>& words) {
  const auto is = [&](std::string_view verb, size_t size) {
    return words.size() == size && words[0] == verb;
  };
  if (is("clear", 1)) return faults.LiftAll();
  if (is("lift", 2)) return faults.Lift(words[1]);
  if (is("isolate", 3)) {
    SHEAF_ASSIGN(const pid_t pid, ParsePositive<pid_t>(words[2]));
    return faults.Add(words[1], Isolation(pid));
  }
  if (is("mtu", 2) || (is("mtu", 3) && words[2] == "no-offloads")) {
    SHEAF_ASSIGN(const uint32_t mtu, ParsePositive<uint32_t>(words[1]));
    return SetLoopback(mtu, /*offloads=*/words.size() == 2);
  }
  const bool only_datagrams = is("drop-udp", 4) || is("drop-udp", 5);
  const bool drops = only_datagrams || is("drop", 4) || is("drop", 5);
  if (!drops && !is("delay", 5)) {
    return Error(Code::kInvalidArgument, "not a command; run sheaf-faults with no arguments for the list");
  }
  PacketRule rule{.only_datagrams = only_datagrams};
  SHEAF_ASSIGN(rule.from, ParseProcess(words[2]));
  SHEAF_ASSIGN(rule.to, ParseProcess(words[3]));
  SHEAF_ASSIGN(const double amount, ParsePositive<double>(words.size() == 5 ? words[4] : "100"));
  if (drops) {
    rule.drop_share = amount / 100;
  } else if (amount > kMaxDelayMs) {
    return Error(Code::kInvalidArgument, "a delay is at most ", kMaxDelayMs, " ms");
  } else {
    rule.delay = std::chrono::microseconds(static_cast<int64_t>(amount * 1000));
  }
  return faults.Add(words[1], {rule});
}

Status Serve() {
  SHEAF_ASSIGN(const auto faults, NetworkFaults::Start(NetworkFaults::Divert::kEverything, kThreads));
  for (std::string line; std::getline(std::cin, line);) {
    std::istringstream stream(line);
    const Status status = Obey(*faults, {std::istream_iterator<std::string>(stream), {}});
    std::cout << (status.ok() ? "ok" : "error: " + status.message().substr(0, status.message().find('\n')))
              << std::endl;
  }
  return {};
}

Status Enter(char** command) {
  SHEAF_TRY(EnterPrivateNetwork());
  execvp(command[0], command);
  return ErrnoError(Cat("run ", command[0]));
}

}  // namespace
}  // namespace sheaf

int main(int argc, char** argv) {
  const std::string_view verb = argc > 1 ? argv[1] : "";
  if (!(verb == "serve" && argc == 2) && !(verb == "enter" && argc > 2)) {
    std::cerr << sheaf::kUsage;
    return 2;
  }
  const sheaf::Status status = verb == "serve" ? sheaf::Serve() : sheaf::Enter(argv + 2);
  if (!status.ok()) std::cerr << "sheaf-faults: " << status.message() << '\n';
  return status.ok() ? 0 : 1;
}
