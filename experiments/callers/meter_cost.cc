// What counting a call by its caller costs: in the connection, as shipped, against a shared map of names.
// Calls visit the connections at random, on one thread.
// journal/who-is-asking.md has the command and the results.
#include <ctime>
#include <iostream>
#include <mutex>
#include <unordered_map>

#include "base/random.h"
#include "net/callers.h"

namespace sheaf {
namespace {

constexpr size_t kConnections = 2500;
constexpr size_t kCalls = 20'000'000;

struct FakeConnection {
  std::string name;
  std::array<std::byte, 900> other_fields{};
  std::atomic<size_t> borrowed_bytes = 0;  // every call already changes this
  CallerMeter meter;
};

template <class Count>
void Measure(const char* what, std::vector<FakeConnection>& connections, Count count) {
  Random random(1);
  const std::clock_t start = std::clock();
  for (size_t call = 0; call < kCalls; ++call) {
    FakeConnection& connection = connections[random.Below(kConnections)];
    connection.borrowed_bytes.fetch_add(1);
    count(connection);
  }
  std::cout << what << ": " << 1e9 * (std::clock() - start) / CLOCKS_PER_SEC / kCalls << " ns\n";
}

}  // namespace
}  // namespace sheaf

int main() {
  using namespace sheaf;
  const auto callers = std::make_shared<Callers>();
  std::vector<FakeConnection> connections(kConnections);
  std::map<std::string, uint64_t> limits;
  for (FakeConnection& connection : connections) {
    connection.name = Cat("ranker-", limits.size());
    callers->Join(connection.meter, {.name = connection.name});
    limits[connection.name] = uint64_t{1} << 60;
  }
  const Time now = Now();
  const auto admit = [&](FakeConnection& connection) { connection.meter.Admit(100, now); };
  std::mutex mutex;
  std::unordered_map<std::string, CallerCounts> by_name;
  Measure("no counting", connections, [](FakeConnection&) {});
  Measure("in the connection", connections, admit);
  Measure("in a locked map", connections, [&](FakeConnection& connection) {
    const std::lock_guard lock(mutex);
    by_name[connection.name] += {.calls = 1, .ids = 100};
  });
  callers->SetLimits(limits);
  Measure("in the connection, with a limit", connections, admit);
}
