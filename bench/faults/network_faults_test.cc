#include "bench/faults/network_faults.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <numeric>
#include <string>
#include <thread>

#include "base/clock.h"
#include "base/status.h"
#include "bench/faults/private_network.h"

namespace sheaf {
namespace {

// What should arrive is awaited for long, and what should not only briefly, so a slow machine fails nothing.
constexpr int kArrivesMs = 20'000;
constexpr int kSilentMs = 150;

sockaddr_in Loopback(uint16_t port) { return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}}; }

Fd Listen(uint16_t port) {
  Fd fd(socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in address = Loopback(port);
  SHEAF_CHECK(bind(fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  SHEAF_CHECK(listen(fd.get(), 8) == 0);
  return fd;
}

Fd StartConnecting(uint16_t port) {
  Fd fd(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  const sockaddr_in address = Loopback(port);
  std::ignore = connect(fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
  return fd;
}

bool Ready(const Fd& fd, short event, int wait_ms) {
  pollfd watched{fd.get(), event, 0};
  return poll(&watched, 1, wait_ms) == 1;
}

void Send(const Fd& fd, char byte) {
  SHEAF_CHECK(Ready(fd, POLLOUT, kArrivesMs) && write(fd.get(), &byte, 1) == 1);
}

bool Receives(const Fd& fd, int wait_ms) {
  char byte = 0;
  return Ready(fd, POLLIN, wait_ms) && read(fd.get(), &byte, 1) == 1;
}

// A child process with one connection that it accepted and one that it opened. Told through a Unix socket,
// which no fault touches, it writes to either or opens another. It reports each byte that it gets.
class Victim {
 public:
  static constexpr char kWriteAccepted = 'a', kWriteOpened = 'o', kOpenAnother = 'n';

  Victim(uint16_t its_port, uint16_t our_port) : listener(Listen(our_port)) {
    std::array<int, 2> pair{};
    SHEAF_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data()) == 0);
    control = Fd(pair[0]);
    const Fd its_control(pair[1]);
    const Fd its_listener = Listen(its_port);
    pid = fork();
    if (pid == 0) {
      listener = Fd();
      Live(its_control, its_listener, our_port);
    }
    accepted = StartConnecting(its_port);
    opened = Accept();
  }
  ~Victim() {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }

  Fd Accept() const { return Fd(accept(listener.get(), nullptr, nullptr)); }

  pid_t pid = 0;
  Fd listener, control, accepted, opened;  // Our ends, named for how the child got its own.

 private:
  [[noreturn]] static void Live(const Fd& orders, const Fd& own_listener, uint16_t our_port) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    const Fd in(accept(own_listener.get(), nullptr, nullptr));
    Fd out = StartConnecting(our_port);
    for (;;) {
      if (Receives(in, 1) || Receives(out, 0)) Send(orders, '!');
      char order = 0;
      if (!Ready(orders, POLLIN, 0) || read(orders.get(), &order, 1) != 1) continue;
      if (order == kOpenAnother) out = StartConnecting(our_port);
      if (order != kOpenAnother) Send(order == kWriteAccepted ? in : out, '.');
    }
  }
};

class NetworkFaultsTest : public testing::TestWithParam<NetworkFaults::Divert> {
 protected:
  void SetUp() override {
    if (const Status entered = EnterPrivateNetwork(); !entered.ok()) {
      GTEST_SKIP() << "NEEDS ROOT: " << entered.ToString();
    }
    victim_ = std::make_unique<Victim>(7001, 7002);
    auto started = NetworkFaults::Start(GetParam(), 2);
    ASSERT_TRUE(started.ok()) << started.status().ToString();
    faults_ = *std::move(started);
  }

  void Add(const std::vector<PacketRule>& rules) {
    const Status added = faults_->Add("test", rules);
    ASSERT_TRUE(added.ok()) << added.ToString();
  }

  std::unique_ptr<Victim> victim_;
  std::unique_ptr<NetworkFaults> faults_;
};

// The namespace here is the test's own; without the marker it looks like the machine's.
TEST_P(NetworkFaultsTest, RefusesANamespaceThatIsNotMarkedPrivate) {
  faults_.reset();
  unsetenv("SHEAF_PRIVATE_NETWORK");
  EXPECT_EQ(NetworkFaults::Start(GetParam(), 1).status().code(), Code::kPermissionDenied);
}

TEST_P(NetworkFaultsTest, IsolationSilencesBothKindsOfConnectionUntilLifted) {
  Add(Isolation(victim_->pid));
  Send(victim_->accepted, '.');
  Send(victim_->opened, '.');
  Send(victim_->control, Victim::kWriteAccepted);
  Send(victim_->control, Victim::kWriteOpened);
  EXPECT_FALSE(Receives(victim_->control, kSilentMs));
  EXPECT_FALSE(Receives(victim_->accepted, kSilentMs));
  EXPECT_FALSE(Receives(victim_->opened, kSilentMs));

  ASSERT_TRUE(faults_->Lift("test").ok());
  EXPECT_TRUE(Receives(victim_->control, kArrivesMs));
  EXPECT_TRUE(Receives(victim_->accepted, kArrivesMs));
  EXPECT_TRUE(Receives(victim_->opened, kArrivesMs));
}

TEST_P(NetworkFaultsTest, AnIsolatedProcessCannotConnectButOthersCan) {
  Add(Isolation(victim_->pid));
  Send(victim_->control, Victim::kOpenAnother);
  EXPECT_FALSE(Ready(victim_->listener, POLLIN, kSilentMs));
  EXPECT_FALSE(Ready(StartConnecting(7001), POLLOUT, kSilentMs));

  const Fd bystander = StartConnecting(7002);
  Send(bystander, '.');
  EXPECT_TRUE(Receives(victim_->Accept(), kArrivesMs));
}

TEST_P(NetworkFaultsTest, AOneWayCutLetsTheOtherDirectionThrough) {
  Add({{.from = victim_->pid, .drop_share = 1}});
  Send(victim_->opened, '.');
  EXPECT_TRUE(Receives(victim_->control, kArrivesMs));
  Send(victim_->control, Victim::kWriteAccepted);
  EXPECT_FALSE(Receives(victim_->accepted, kSilentMs));
}

TEST_P(NetworkFaultsTest, ADelayReachesConnectionsOpenedLater) {
  Add({{.from = victim_->pid, .delay = 40ms}});
  Send(victim_->control, Victim::kOpenAnother);
  const Fd fresh = victim_->Accept();
  const Time sent = Now();
  Send(victim_->control, Victim::kWriteOpened);
  EXPECT_TRUE(Receives(fresh, kArrivesMs));
  EXPECT_GE(Now() - sent, 40ms);
}

TEST_P(NetworkFaultsTest, DelayedBulkDataArrivesWhole) {
  Add({{.delay = 1ms}});
  const Fd sender = StartConnecting(7002);
  const Fd receiver = victim_->Accept();
  std::string sent(size_t{4} << 20, '\0');
  for (size_t i = 0; i < sent.size(); ++i) sent[i] = static_cast<char>(i * i >> 7);
  std::string received(sent.size(), '\0');
  std::thread reader([&] {
    for (size_t at = 0; at < received.size();) {
      const ssize_t size = recv(receiver.get(), &received[at], received.size() - at, 0);
      if (size == 0 || (size < 0 && errno != EINTR)) return;
      at += static_cast<size_t>(std::max<ssize_t>(size, 0));
    }
  });
  for (size_t at = 0; at < sent.size() && Ready(sender, POLLOUT, kArrivesMs);) {
    at += static_cast<size_t>(std::max<ssize_t>(write(sender.get(), &sent[at], sent.size() - at), 0));
  }
  reader.join();
  EXPECT_TRUE(received == sent);
}

TEST_P(NetworkFaultsTest, NoPacketIsEarlyInEitherDirectionWhileOtherFaultsComeAndGo) {
  const Fd caller = StartConnecting(7002);
  const Fd callee = victim_->Accept();
  const int on = 1;
  for (const Fd* fd : {&caller, &callee}) setsockopt(fd->get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  Add({{.delay = 2ms}});
  std::jthread others([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      EXPECT_TRUE(faults_->Add("other", Isolation(victim_->pid)).ok());
      EXPECT_TRUE(faults_->Lift("other").ok());
    }
  });
  for (int i = 0; i < 100; ++i) {
    const Time sent = Now();
    Send(i % 2 == 0 ? caller : callee, '.');
    ASSERT_TRUE(Receives(i % 2 == 0 ? callee : caller, kArrivesMs));
    EXPECT_GE(Now() - sent, 2ms);
  }
  const std::vector<uint64_t> lateness = faults_->TakeLateness();
  EXPECT_GE(std::reduce(lateness.begin(), lateness.end()), 99U);  // The last may not be counted yet.
}

TEST_P(NetworkFaultsTest, PacketsThatAreHeldSurviveTheEndOfTheirRule) {
  Fd caller = StartConnecting(7002);
  const Fd callee = victim_->Accept();
  Add({{.delay = 500ms}});
  Send(caller, '.');
  const int on = 1;  // Closing in repair mode sends nothing more, so the byte is not repeated.
  ASSERT_EQ(setsockopt(caller.get(), IPPROTO_TCP, TCP_REPAIR, &on, sizeof on), 0);
  caller = Fd();
  ASSERT_TRUE(faults_->LiftAll().ok());
  EXPECT_TRUE(Receives(callee, kArrivesMs));
}

TEST_P(NetworkFaultsTest, RefusesRulesThatMakeNoSense) {
  EXPECT_EQ(faults_->Add("test", Isolation(-1)).code(), Code::kNotFound);
  EXPECT_EQ(faults_->Add("test", {{.drop_share = 2}}).code(), Code::kInvalidArgument);
}

TEST_P(NetworkFaultsTest, APortThatIsOpenedLaterIsCutToo) {
  Add({{.to = getpid(), .drop_share = 1}});
  const Fd late = Listen(7003);
  const Fd caller = StartConnecting(7003);
  EXPECT_FALSE(Ready(late, POLLIN, kSilentMs));
  ASSERT_TRUE(faults_->LiftAll().ok());
  EXPECT_TRUE(Ready(late, POLLIN, kArrivesMs));
}

INSTANTIATE_TEST_SUITE_P(BothWays, NetworkFaultsTest,
                         testing::Values(NetworkFaults::Divert::kNamedProcesses,
                                         NetworkFaults::Divert::kEverything));

}  // namespace
}  // namespace sheaf
