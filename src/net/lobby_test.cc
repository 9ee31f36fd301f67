#include "net/lobby.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/resource.h>

#include <vector>

#include "net/server.h"

namespace sheaf {
namespace {

struct FakeConnection {
  bool open() const { return opened; }
  void Close() { closed = true; }

  bool opened = false;
  bool closed = false;
};

TEST(Lobby, ClosesTheOldestThatHaveNotOpenedAndNoOthers) {
  constexpr size_t kRoom = 10;
  Lobby<FakeConnection> lobby(OpenFileLimit() / kRoom);
  std::vector<std::shared_ptr<FakeConnection>> connections;
  for (size_t i = 0; i < 3 * kRoom; ++i) {
    lobby.Add(connections.emplace_back(std::make_shared<FakeConnection>()));
    connections.back()->opened = i % 3 == 1;
  }
  for (size_t i = 0; i < connections.size(); ++i)
    EXPECT_EQ(connections[i]->closed, i < 2 * kRoom && !connections[i]->opened) << i;
}

TEST(Lobby, AServerHangsUpOnASilentCallerOnceManyMoreHaveCome) {
  constexpr rlim_t kFiles = 256;
  constexpr int kPatienceMs = 20'000;  // less than a handshake may take
  EventLoop loop("server");
  Server server(loop, Security::Insecure());
  ASSERT_TRUE(server.Listen("127.0.0.1:0").ok());
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit few{kFiles, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &few), 0);

  std::vector<Result<Fd>> callers;
  while (callers.size() <= kFiles / 4)
    callers.push_back(StartConnecting(*SocketAddress::Parse(server.address())));
  pollfd first{.fd = callers.front().ok() ? callers.front()->get() : -1, .events = POLLRDHUP};
  EXPECT_EQ(poll(&first, 1, kPatienceMs), 1);
  EXPECT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
}

}  // namespace
}  // namespace sheaf
