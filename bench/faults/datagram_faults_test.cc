#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <netinet/udp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <string>

#include "base/clock.h"
#include "base/status.h"
#include "bench/faults/network_faults.h"
#include "bench/faults/private_network.h"

namespace sheaf {
namespace {

// What should arrive is awaited for long, and what should not only briefly, so a slow machine fails nothing.
constexpr int kArrivesMs = 20'000;
constexpr int kSilentMs = 150;
constexpr int kSegmentBytes = 1000;
constexpr uint16_t kItsPort = 7001, kOurPort = 7002, kOtherPort = 7003;

struct Loopback {
  explicit Loopback(uint16_t port) : address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}} {}
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address); }

  sockaddr_in address;
};

// Port 0 leaves the choice to the first send, as a client does.
Fd Open(uint16_t port) {
  Fd fd(socket(AF_INET, SOCK_DGRAM, 0));
  SHEAF_CHECK(setsockopt(fd.get(), SOL_UDP, UDP_SEGMENT, &kSegmentBytes, sizeof kSegmentBytes) == 0);
  SHEAF_CHECK(port == 0 || bind(fd.get(), Loopback(port).get(), sizeof(sockaddr_in)) == 0);
  return fd;
}

// In one send.
void Send(const Fd& fd, uint16_t port, size_t datagrams = 1) {
  const std::string bytes(datagrams * kSegmentBytes, '.');
  SHEAF_CHECK(sendto(fd.get(), bytes.data(), bytes.size(), 0, Loopback(port).get(), sizeof(sockaddr_in)) > 0);
}

bool Receives(const Fd& fd, int wait_ms) {
  pollfd watched{fd.get(), POLLIN, 0};
  char byte = 0;
  return poll(&watched, 1, wait_ms) == 1 && read(fd.get(), &byte, 1) == 1;
}

// A child process with a UDP port. Told through a Unix socket, which no fault touches, it sends to ours. It
// reports each datagram that it gets.
class Victim {
 public:
  static constexpr char kSendOne = '1', kSendFive = '5', kSendFromNewSocket = 'n';

  Victim() {
    std::array<int, 2> pair{};
    SHEAF_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data()) == 0);
    control_ = Fd(pair[0]);
    const Fd orders(pair[1]);
    const Fd own = Open(kItsPort);
    pid_ = fork();
    if (pid_ == 0) Live(orders, own);
  }
  ~Victim() {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  pid_t pid() const { return pid_; }
  void Order(char order) const { SHEAF_CHECK(write(control_.get(), &order, 1) == 1); }
  bool Hears(int wait_ms) const { return Receives(control_, wait_ms); }

 private:
  [[noreturn]] static void Live(const Fd& orders, const Fd& own) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (Fd fresh;;) {
      if (Receives(own, 1)) SHEAF_CHECK(write(orders.get(), "!", 1) == 1);
      char order = 0;
      if (recv(orders.get(), &order, 1, MSG_DONTWAIT) != 1) continue;
      if (order == kSendFromNewSocket) fresh = Open(0);
      Send(order == kSendFromNewSocket ? fresh : own, kOurPort, order == kSendFive ? 5 : 1);
    }
  }

  pid_t pid_ = 0;
  Fd control_;
};

class DatagramFaultsTest : public testing::TestWithParam<NetworkFaults::Divert> {
 protected:
  void SetUp() override {
    if (const Status entered = EnterPrivateNetwork(); !entered.ok()) {
      GTEST_SKIP() << "NEEDS ROOT: " << entered.ToString();
    }
    victim_ = std::make_unique<Victim>();
    ours_ = Open(kOurPort);
    auto started = NetworkFaults::Start(GetParam(), 2);
    ASSERT_TRUE(started.ok()) << started.status().ToString();
    faults_ = *std::move(started);
  }

  void Add(const std::vector<PacketRule>& rules) {
    const Status added = faults_->Add("test", rules);
    ASSERT_TRUE(added.ok()) << added.ToString();
  }

  std::unique_ptr<Victim> victim_;
  Fd ours_;
  std::unique_ptr<NetworkFaults> faults_;
};

TEST_P(DatagramFaultsTest, IsolationStopsThemInBothDirectionsUntilLifted) {
  Add(Isolation(victim_->pid()));
  Send(ours_, kItsPort);
  Send(ours_, kItsPort, 5);
  const Fd fresh = Open(0);
  Send(fresh, kItsPort);
  for (const char order : {Victim::kSendOne, Victim::kSendFive, Victim::kSendFromNewSocket})
    victim_->Order(order);
  EXPECT_FALSE(victim_->Hears(kSilentMs));
  EXPECT_FALSE(Receives(ours_, kSilentMs));

  ASSERT_TRUE(faults_->Lift("test").ok());
  Send(ours_, kItsPort);
  EXPECT_TRUE(victim_->Hears(kArrivesMs));
  victim_->Order(Victim::kSendFive);
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(Receives(ours_, kArrivesMs));
}

TEST_P(DatagramFaultsTest, BystandersOldAndNewAreSpared) {
  const Fd old = Open(kOtherPort);
  Add(Isolation(victim_->pid()));
  const Fd fresh = Open(0);
  for (const Fd* bystander : {&old, &fresh}) {
    Send(*bystander, kOurPort);
    EXPECT_TRUE(Receives(ours_, kArrivesMs));
  }
}

TEST_P(DatagramFaultsTest, AOneWayCutLetsTheOtherDirectionThrough) {
  Add({{.from = victim_->pid(), .to = getpid(), .drop_share = 1}});
  Send(ours_, kItsPort);
  EXPECT_TRUE(victim_->Hears(kArrivesMs));
  victim_->Order(Victim::kSendOne);
  victim_->Order(Victim::kSendFromNewSocket);
  EXPECT_FALSE(Receives(ours_, kSilentMs));
}

TEST_P(DatagramFaultsTest, APortThatIsOpenedLaterIsCutToo) {
  Add({{.to = getpid(), .drop_share = 1}});
  const Fd late = Open(kOtherPort);
  Send(ours_, kOtherPort);
  EXPECT_FALSE(Receives(late, kSilentMs));
}

TEST_P(DatagramFaultsTest, ADelayHoldsASegmentedSendAndLosesNoneOfIt) {
  for (const pid_t from : {victim_->pid(), PacketRule::kAnyProcess}) {
    Add({{.from = from, .delay = 40ms}});
    const Time sent = Now();
    victim_->Order(Victim::kSendFive);
    EXPECT_TRUE(Receives(ours_, kArrivesMs));
    EXPECT_GE(Now() - sent, 40ms);
    for (int i = 1; i < 5; ++i) EXPECT_TRUE(Receives(ours_, kArrivesMs));
    ASSERT_TRUE(faults_->LiftAll().ok());
  }
}

TEST_P(DatagramFaultsTest, BlockingThemLetsTcpPass) {
  const Fd listener(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(bind(listener.get(), Loopback(kOurPort).get(), sizeof(sockaddr_in)), 0);
  ASSERT_EQ(listen(listener.get(), 2), 0);
  for (const pid_t to : {getpid(), PacketRule::kAnyProcess}) {
    Add({{.to = to, .drop_share = 1, .only_datagrams = true}});
    Send(ours_, kOurPort, 5);
    EXPECT_FALSE(Receives(ours_, kSilentMs));
    const Fd caller(socket(AF_INET, SOCK_STREAM, 0));
    EXPECT_EQ(connect(caller.get(), Loopback(kOurPort).get(), sizeof(sockaddr_in)), 0);
    ASSERT_TRUE(faults_->LiftAll().ok());
  }
}

// All 60 sharing one fate would be a chance of 2^-59.
TEST_P(DatagramFaultsTest, WithoutOffloadsALossTakesSomeOfASegmentedSend) {
  constexpr int kDatagrams = 60;
  ASSERT_TRUE(SetLoopback(1500, /*offloads=*/false).ok());
  for (const pid_t to : {getpid(), PacketRule::kAnyProcess}) {
    Add({{.to = to, .drop_share = 0.5}});
    Send(ours_, kOurPort, kDatagrams);
    ASSERT_TRUE(Receives(ours_, kArrivesMs));
    int received = 1;
    while (Receives(ours_, kSilentMs)) ++received;
    EXPECT_LT(received, kDatagrams);
    ASSERT_TRUE(faults_->LiftAll().ok());
  }
}

INSTANTIATE_TEST_SUITE_P(BothWays, DatagramFaultsTest,
                         testing::Values(NetworkFaults::Divert::kNamedProcesses,
                                         NetworkFaults::Divert::kEverything));

}  // namespace
}  // namespace sheaf
