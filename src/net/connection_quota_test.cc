#include "net/connection_quota.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <array>
#include <deque>
#include <vector>

#include "base/test_memory_limit.h"
#include "net/rpc_client.h"
#include "net/server.h"

namespace sheaf {
namespace {

constexpr size_t kTotal = 6;
constexpr size_t kPlenty = 100;
constexpr uint16_t kAsk = 1000;

class ConnectionQuotaTest : public testing::Test {
 protected:
  struct Link {
    bool is_shut() const {
      char byte = 0;
      return recv(far.get(), &byte, 1, MSG_DONTWAIT) == 0;
    }

    Fd near;
    Fd far;
    ConnectionQuota::Place place;
  };

  Link& NewLink() {
    std::array<int, 2> ends{};
    SHEAF_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0);
    return links.emplace_back(Fd(ends[0]), Fd(ends[1]));
  }
  Link& Arrive() {
    Link& link = NewLink();
    quota.Await(link.place, link.near, means);
    return link;
  }

  // How many more the caller gets.
  size_t OpenAll(std::string_view name, std::string_view host) {
    for (size_t opened = 0; opened < kPlenty; ++opened) {
      Link& link = NewLink();
      if (!quota.Admit(link.place, link.near, name, host, means).ok()) return opened;
    }
    return kPlenty;
  }

  ConnectionQuota::Means means{.open_files = 8, .memory_bytes = uint64_t{1} << 30};
  ConnectionQuota quota;
  std::deque<Link> links;
};

TEST_F(ConnectionQuotaTest, OneCallerMayHaveAllUntilOthersComeAndThenLosesItsOldest) {
  EXPECT_EQ(OpenAll("ranker", "a"), kTotal);
  EXPECT_EQ(OpenAll("ranker", "b"), kTotal / 2);
  for (size_t i = 0; i < links.size(); ++i) EXPECT_EQ(links[i].is_shut(), i < kTotal / 2) << i;
  EXPECT_EQ(OpenAll("trainer", "a"), kTotal / 3);
  EXPECT_EQ(OpenAll("ranker", "a"), 0);
}

TEST_F(ConnectionQuotaTest, WithItsMemoryFullAServerTakesOnlyAFewAndSharesThose) {
  const TestMemoryLimit limit(/*mebibytes=*/160, /*used_mebibytes=*/155);
  means = ConnectionQuota::Means::OfProcess();
  EXPECT_EQ(OpenAll("ranker", "a"), 80);
  EXPECT_EQ(OpenAll("ranker", "b"), 40);
  TestMemoryLimit::Set(/*mebibytes=*/160, /*used_mebibytes=*/100);
  means = ConnectionQuota::Means::OfProcess();
  EXPECT_EQ(OpenAll("ranker", "a"), kPlenty);
}

TEST_F(ConnectionQuotaTest, ANodeWhoseMemoryIsFullTurnsRoutersAwayButNotOtherNodes) {
  EventLoop loop("node");
  Server node(loop, Security::Insecure({.role = Role::kShard, .name = "node"}));
  node.Handle(kAsk, kAnyRight, [](const Bytes&, const Responder& responder) { responder.Send({}); });
  node.AllowUnfounded({kAsk});
  ASSERT_TRUE(node.Listen("127.0.0.1:0").ok());
  const auto lets_in = [&](Role role) {
    BlockingRpc rpc(Security::Insecure({.role = role, .name = "other"}));
    return rpc.Call(node.address(), kAsk, Bytes(), 60s).ok();
  };
  std::array<ConnectionQuota::Place, 80> others;
  for (ConnectionQuota::Place& other : others) ConnectionQuota::OfProcess().Exempt(other);
  EXPECT_TRUE(lets_in(Role::kRouter));
  const TestMemoryLimit limit(/*mebibytes=*/160, /*used_mebibytes=*/150);  // as publishes may leave it
  EXPECT_TRUE(lets_in(Role::kRouter));
  TestMemoryLimit::Set(/*mebibytes=*/160, /*used_mebibytes=*/153);
  EXPECT_FALSE(lets_in(Role::kRouter));
  EXPECT_TRUE(lets_in(Role::kShard));
}

// Open, so this is expected to fail: journal/bugs/full-node-refuses-restarted-router.md.
TEST_F(ConnectionQuotaTest, KnownGapARouterTakesAClientsPlaceOnAFullNode) {
  std::array<ConnectionQuota::Place, 80> others;
  for (ConnectionQuota::Place& other : others) quota.Exempt(other);
  means.open_files = 1024;
  ASSERT_EQ(OpenAll("ranker", "a"), kPlenty);
  const TestMemoryLimit limit(/*mebibytes=*/160, /*used_mebibytes=*/153);
  const bool is_let_in = quota.CheckRoomForRouter().ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_let_in), "is_let_in");
}

TEST_F(ConnectionQuotaTest, EachPlaceComesBackOnce) {
  OpenAll("ranker", "a");
  OpenAll("ranker", "b");
  links.clear();
  EXPECT_EQ(OpenAll("ranker", "a"), kTotal);
}

TEST_F(ConnectionQuotaTest, ConnectionsBetweenServersLeaveClientsLessWhileTheyLast) {
  std::array<ConnectionQuota::Place, 4> peers;
  for (ConnectionQuota::Place& peer : peers) quota.Exempt(peer);
  EXPECT_EQ(OpenAll("ranker", "a"), kTotal / 2);
  for (ConnectionQuota::Place& peer : peers) peer.Release();
  EXPECT_EQ(OpenAll("ranker", "a"), kTotal / 2);
}

TEST_F(ConnectionQuotaTest, MemoryBoundsThemWhereFilesDoNot) {
  means = {.open_files = 1 << 20, .memory_bytes = 1 << 20};
  EXPECT_EQ(OpenAll("ranker", "a"), 16);
}

TEST_F(ConnectionQuotaTest, AWholeFleetMayShareOneNameAndAddress) {
  means = {.open_files = 1 << 20, .memory_bytes = uint64_t{16} << 30};
  std::vector<ConnectionQuota::Place> fleet(size_t{2500} * 64);
  for (ConnectionQuota::Place& place : fleet)
    ASSERT_TRUE(quota.Admit(place, Fd(), "ranker", "a", means).ok());
}

TEST_F(ConnectionQuotaTest, TheOldestUnfinishedHandshakesGiveWayAndNoOthers) {
  constexpr size_t kRoom = 20;
  means.open_files = 4 * kRoom;
  for (size_t i = 0; i < (3 * kRoom) - 1; ++i) {
    Link& link = Arrive();
    ASSERT_TRUE(i % 2 == 0 || quota.Admit(link.place, link.near, "r", "a", means).ok());
  }
  for (size_t i = 0; i < links.size(); ++i) EXPECT_EQ(links[i].is_shut(), i < kRoom && i % 2 == 0) << i;
}

TEST_F(ConnectionQuotaTest, HandshakesAndOpenConnectionsLeaveAnEighthWhicheverCameFirst) {
  means.open_files = 80;
  const auto in_use = [&] { return links.size() - std::ranges::count_if(links, &Link::is_shut); };
  for (int i = 0; i < 30; ++i) Arrive();
  EXPECT_EQ(OpenAll("ranker", "a"), 60);
  links.pop_back();  // which was refused
  EXPECT_EQ(in_use(), 70);
  for (int i = 0; i < 30; ++i) Arrive();
  EXPECT_EQ(in_use(), 70);
  EXPECT_FALSE(links.back().is_shut());
}

TEST(ConnectionQuota, AServerHangsUpOnASilentCallerOnceManyMoreHaveCome) {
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
