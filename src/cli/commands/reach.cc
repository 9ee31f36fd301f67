#include "cli/commands/reach.h"

#include <condition_variable>
#include <mutex>
#include <utility>
#include <vector>

#include "net/connection.h"

namespace sheaf {
namespace {

constexpr Duration kPatience = 2s;
constexpr Duration kPatiencePerServer = 2ms;  // one thread makes all the handshakes
constexpr size_t kMostNamed = 10;

// For each server, why it was not reached, or OK.
std::vector<Status> GreetAll(const std::vector<NodeInfo>& servers, const Security& security) {
  std::mutex mutex;
  std::condition_variable finished;
  size_t pending = servers.size();
  std::vector<Status> outcomes(servers.size(), Error(Code::kDeadlineExceeded, "no answer in time"));
  const auto settle = [&](size_t i, Status outcome) {
    const std::lock_guard lock(mutex);
    outcomes[i] = std::move(outcome);
    if (--pending == 0) finished.notify_one();
  };

  EventLoop loop("reach");
  std::vector<std::shared_ptr<Connection>> connections;
  loop.Call([&] {
    for (size_t i = 0; i < servers.size(); ++i) {
      const auto on_open = [&, i](Connection& connection) {
        const Hello& peer = connection.peer();
        settle(i, peer.name == servers[i].name ? Status()
                                               : Error(Code::kUnavailable, peer.Who(), " answers there"));
        connection.Close();
      };
      const auto dialled = Connection::Dial(loop, servers[i].address, security,
                                            {.on_frame = [](Connection&, const Frame&) {},
                                             .on_close = [&, i](const Status& why) { settle(i, why); },
                                             .on_open = on_open});
      dialled.ok() ? connections.push_back(*dialled) : settle(i, dialled.status());
    }
  });
  {
    std::unique_lock lock(mutex);
    finished.wait_for(lock, kPatience + kPatiencePerServer * static_cast<int64_t>(servers.size()),
                      [&] { return pending == 0; });
  }
  loop.Call([&] {
    for (const auto& connection : std::exchange(connections, {})) connection->Close();
  });
  return outcomes;
}

}  // namespace

std::optional<std::string> CheckReach(const ClusterStatus& status, const Security& security) {
  std::vector<NodeInfo> servers;
  for (const RouterStatus& router : status.routers) {
    if (router.up) servers.push_back(router.last.router);
  }
  for (const NodeStatus& node : status.nodes) {
    if (node.up) servers.push_back(node.node.info);
  }
  const std::vector<Status> outcomes = GreetAll(servers, security);

  size_t missed = 0;
  std::string names;
  for (size_t i = 0; i < servers.size(); ++i) {
    if (outcomes[i].ok() || ++missed > kMostNamed) continue;
    names += missed == 1 ? Cat(servers[i].name, " at ", servers[i].address, " (", outcomes[i].message(), ")")
                         : Cat(", ", servers[i].name, " at ", servers[i].address);
  }
  if (missed == 0) return std::nullopt;
  if (missed > kMostNamed) names += Cat(" and ", missed - kMostNamed, " more");
  return Cat("this host cannot reach ", missed, " of the ", servers.size(), " servers that are up: ", names,
             ". Unless a firewall keeps this host from them, check their `advertise` setting");
}

}  // namespace sheaf
