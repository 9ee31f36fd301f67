#include "net/dialler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <future>

#include "net/backoff.h"
#include "net/held_port.h"
#include "net/rpc_client.h"
#include "net/server.h"
#include "pki/certificates.h"

namespace sheaf {
namespace {

using ::testing::HasSubstr;

constexpr Duration kPatience = 60s;

class DiallerTest : public testing::Test {
 protected:
  DiallerTest() { SHEAF_CHECK(server_.Listen("127.0.0.1:0").ok()); }

  static Security Resolving(Resolver::LookUp look_up) {
    Security security = Security::Insecure();
    security.set_resolver(std::make_shared<Resolver>(std::move(look_up)));
    return security;
  }
  static Status Call(const Security& security, const std::string& address = "name.test:1") {
    return BlockingRpc(security, {.expected = AnyOf(Role::kShard)})
        .Call(address, kGetMetrics, {}, kPatience)
        .status();
  }
  Status CallAfter(const SocketAddress& first) const {
    return Call(
        Resolving([first, good = good()](const std::string&) { return SocketAddresses{first, good}; }));
  }
  SocketAddress good() const { return *SocketAddress::Parse(server_.address()); }

  EventLoop loop_{"server"};
  Server server_{loop_, Security::Insecure({.role = Role::kShard})};
};

TEST_F(DiallerTest, TheSecondAddressIsTriedIfTheFirstRefuses) {
  EXPECT_TRUE(CallAfter(HeldPort().address()).ok());
}

// A listener whose queue is full drops further attempts without a word.
TEST_F(DiallerTest, TheSecondAddressIsTriedIfTheFirstIsSilent) {
  const HeldPort port;
  ASSERT_EQ(listen(port.socket().get(), 0), 0);
  const Fd filler = *StartConnecting(port.address());
  EXPECT_TRUE(CallAfter(port.address()).ok());
}

TEST_F(DiallerTest, TheSecondAddressIsTriedIfTheFirstHasTheWrongRole) {
  Server other(loop_, Security::Insecure({.role = Role::kController}));
  ASSERT_TRUE(other.Listen("127.0.0.1:0").ok());
  EXPECT_TRUE(CallAfter(*SocketAddress::Parse(other.address())).ok());
}

// A hello that announced it would go in plain text, in the midst of the handshake.
TEST_F(DiallerTest, LearningTheClustersIdDoesNotSpoilTheHandshakeWithTheSecondAddress) {
  const TempDir folder;
  ASSERT_TRUE(MakeClusterCertificates(folder.path()).ok());
  const auto credentials_of = [&](const char* name) {
    const CertificateFiles files = CertificateFilesOf(folder.path(), name);
    return Credentials{.ca = files.ca, .cert = files.cert, .key = files.key};
  };
  const Security node = *Security::LoadForServer(credentials_of("node"), Role::kShard, "node");
  Server first(loop_, *Security::LoadForServer(credentials_of("router"), Role::kRouter, "router"));
  ASSERT_TRUE(first.Listen("127.0.0.1:0").ok());
  std::promise<Fd> accepted;
  const auto second =
      *Listener::Open(loop_, "127.0.0.1:0", [&](Fd fd) { accepted.set_value(std::move(fd)); });
  Security reader = *Security::Load(credentials_of("reader"));
  reader.set_resolver(
      std::make_shared<Resolver>([both = SocketAddresses{*SocketAddress::Parse(first.address()),
                                                         *SocketAddress::Parse(second->address())}](
                                     const std::string&) { return both; }));

  std::promise<Status> outcome;
  std::shared_ptr<Connection> dialled;
  loop_.Call([&] {
    dialled = *Connection::Dial(loop_, "name.test:1", reader,
                                {.on_close = [&](const Status& why) { outcome.set_value(why); },
                                 .on_open =
                                     [&](Connection& opened) {
                                       opened.Close();
                                       outcome.set_value({});
                                     }},
                                {.expected = AnyOf(Role::kShard)});
  });
  Fd socket = accepted.get_future().get();
  pollfd first_flight{.fd = socket.get(), .events = POLLIN};
  ASSERT_EQ(poll(&first_flight, 1, kPatience / 1ms), 1);
  reader.identity().SetFounding(Uid::New(), {});
  loop_.Call([&] { EXPECT_TRUE(Connection::Accept(loop_, std::move(socket), node, {}).ok()); });
  const Status status = outcome.get_future().get();
  EXPECT_TRUE(status.ok()) << status.ToString();
  loop_.Call([] {});  // The handlers have returned.
}

TEST_F(DiallerTest, ALookUpThatHangsHoldsUpNeitherOtherCallsNorTheClientsEnd) {
  std::promise<void> release;
  {
    BlockingRpc rpc(
        Resolving([released = release.get_future().share(), good = good()](const std::string& name) {
          if (name == "slow.test:1") released.wait();
          return SocketAddresses{good};
        }));
    rpc.async().Call("slow.test:1", kGetMetrics, {}, kPatience, [](const Result<Bytes>&) { ADD_FAILURE(); });
    EXPECT_TRUE(rpc.Call("quick.test:1", kGetMetrics, {}, kPatience).ok());
  }
  release.set_value();
}

TEST_F(DiallerTest, AKnownNameSurvivesItsResolverFailingOrHanging) {
  std::promise<void> release;
  const Security security =
      Resolving([asked = std::make_shared<std::atomic<int>>(), good = good(),
                 released = release.get_future().share()](const std::string&) -> Result<SocketAddresses> {
        const int time = ++*asked;
        if (time == 1) return SocketAddresses{good};
        if (time > 2) released.wait();
        return Status(Code::kUnavailable, "down");
      });
  for (int call = 0; call < 3; ++call) EXPECT_TRUE(Call(security).ok()) << call;
  release.set_value();
}

TEST_F(DiallerTest, AnUnknownNameAndAMalformedAddressSayWhy) {
  const Security security =
      Resolving([](const std::string&) { return Status(Code::kUnavailable, "no such host"); });
  EXPECT_THAT(Call(security).message(), HasSubstr("no such host"));
  EXPECT_EQ(Call(security, "no-port").code(), Code::kInvalidArgument);
}

TEST_F(DiallerTest, MostCallsToAFailingAddressDoNotDial) {
  constexpr int kCalls = 200;
  std::atomic<int> dials = 0;
  const auto listener = *Listener::Open(loop_, "127.0.0.1:0", [&](Fd) { ++dials; });
  BlockingRpc rpc(Security::Insecure());
  for (int call = 0; call < kCalls; ++call) {
    EXPECT_EQ(rpc.Call(listener->address(), kGetMetrics, {}, kPatience).status().code(), Code::kUnavailable);
  }
  EXPECT_LT(dials, kCalls / 2);
}

TEST(BackoffTest, WaitsDoubleUpToTheLongestAndDiffer) {
  Random random(1);
  Backoff backoff;
  for (Duration range = Backoff::kFirst; range < 100 * Backoff::kLongest; range *= 2) {
    const Duration wait = backoff.Next(random);
    EXPECT_LE(wait, std::min(range, Backoff::kLongest));
    EXPECT_GE(wait, std::min(range, Backoff::kLongest) / 2);
  }
  EXPECT_NE(backoff.Next(random), backoff.Next(random));
  backoff.Reset();
  EXPECT_LE(backoff.Next(random), Backoff::kFirst);
}

}  // namespace
}  // namespace sheaf
