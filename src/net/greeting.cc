#include "net/greeting.h"

#include <condition_variable>
#include <mutex>
#include <utility>

#include "net/connection.h"

namespace sheaf {
namespace {

constexpr Duration kPatiencePerServer = 2ms;  // one thread makes all the handshakes

}  // namespace

std::vector<Result<Hello>> GreetAll(const std::vector<std::string>& servers, const Security& security,
                                    Duration patience) {
  std::mutex mutex;
  std::condition_variable finished;
  size_t pending = servers.size();
  std::vector<Result<Hello>> outcomes(servers.size(), Status(Code::kDeadlineExceeded, "no answer in time"));
  const auto settle = [&](size_t i, Result<Hello> outcome) {
    const std::lock_guard lock(mutex);
    outcomes[i] = std::move(outcome);
    if (--pending == 0) finished.notify_one();
  };

  EventLoop loop("reach");
  std::vector<std::shared_ptr<Connection>> connections;
  loop.Call([&] {
    for (size_t i = 0; i < servers.size(); ++i) {
      const auto on_open = [&, i](Connection& connection) {
        settle(i, connection.peer());
        connection.Close();
      };
      const auto dialled = Connection::Dial(loop, servers[i], security,
                                            {.on_frame = [](Connection&, const Frame&) {},
                                             .on_close = [&, i](const Status& why) { settle(i, why); },
                                             .on_open = on_open});
      dialled.ok() ? connections.push_back(*dialled) : settle(i, dialled.status());
    }
  });
  {
    std::unique_lock lock(mutex);
    finished.wait_for(lock, patience + kPatiencePerServer * static_cast<int64_t>(servers.size()),
                      [&] { return pending == 0; });
  }
  loop.Call([&] {
    for (const auto& connection : std::exchange(connections, {})) connection->Close();
  });
  return outcomes;
}

}  // namespace sheaf
