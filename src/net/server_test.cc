#include "net/server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <future>
#include <latch>
#include <thread>

#include "base/metrics.h"
#include "base/random.h"
#include "net/held_port.h"
#include "net/rpc_client.h"
#include "pki/certificates.h"

namespace sheaf {
namespace {

using ::testing::HasSubstr;

constexpr uint16_t kEcho = 50;
constexpr uint16_t kAdminOnly = 51;
constexpr uint16_t kNeverAnswered = 52;
constexpr uint16_t kMegabyte = 53;
constexpr Duration kPatience = 60s;

Security SecurityOf(const TempDir& certificates, std::string_view name) {
  const CertificateFiles files = CertificateFilesOf(certificates.path(), name);
  return *Security::Load({.ca = files.ca, .cert = files.cert, .key = files.key});
}

Bytes RandomBytes(size_t size) {
  Random random(size);
  Buffer buffer(size);
  for (std::byte& byte : buffer.span()) byte = static_cast<std::byte>(random.Next());
  return std::move(buffer).Freeze();
}

class TestServer {
 public:
  explicit TestServer(const Security& security) : server_(own_loop_, security) {
    const auto echo = [](const Bytes& payload, const Responder& responder) { responder.Send(payload); };
    server_.Handle(kEcho, kReadRight, echo, {&other_loop_});
    server_.Handle(kAdminOnly, kAdminRight, echo);
    server_.Handle(kNeverAnswered, kReadRight, [](const Bytes&, const Responder&) {});
    server_.Handle(kMegabyte, kReadRight,
                   [this](const Bytes&, const Responder& responder) {
                     ++megabytes_sent;
                     responder.Send(megabyte_);
                   },
                   {&other_loop_});
    SHEAF_CHECK(server_.Listen("127.0.0.1:0").ok());
  }

  const std::string& address() const { return server_.address(); }

  std::atomic<int> megabytes_sent = 0;

 private:
  Payload megabyte_ = RandomBytes(1 << 20);
  EventLoop own_loop_{"own"};
  EventLoop other_loop_{"other"};
  Server server_;
};

class SecuredTest : public testing::Test {
 protected:
  SecuredTest() { SHEAF_CHECK(MakeClusterCertificates(certificates_.path()).ok()); }

  TempDir certificates_;
};

class TransportTest : public SecuredTest, public testing::WithParamInterface<bool> {
 protected:
  Security As(std::string_view name) const {
    return GetParam() ? SecurityOf(certificates_, name) : Security::Insecure();
  }

  TestServer server_{As("node")};
  BlockingRpc rpc_{As("reader")};
};
INSTANTIATE_TEST_SUITE_P(PlainAndTls, TransportTest, testing::Bool());

TEST_P(TransportTest, AnIdleConnectionIsClosedThoughNoOtherCallFollows) {
  const TestServer server(As("node"));
  EventLoop loop("client");
  RpcClient client(loop, As("reader"), {.idle_timeout = 20ms});
  const auto open_sockets = [] {
    return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"), [](const auto& file) {
      std::error_code closed;
      return file.is_socket(closed);
    });
  };
  const auto before = open_sockets();
  std::promise<bool> answered;
  client.Call(server.address(), kEcho, RandomBytes(8), kPatience,
              [&](const Result<Bytes>& reply) { answered.set_value(reply.ok()); });
  ASSERT_TRUE(answered.get_future().get());
  for (const Time give_up = Now() + kPatience; open_sockets() > before; std::this_thread::sleep_for(5ms))
    ASSERT_LT(Now(), give_up);
}

TEST(Server, AHandlerWithNoLoopsRunsOnTheServersOwnWhateverTheConnectionsPurpose) {
  EventLoop own("own");
  EventLoop other("other");
  Server server(own, Security::Insecure());
  const auto say_loop = [&](const Bytes&, const Responder& responder) {
    responder.Send(Bytes::Copy(AsBytes(EventLoop::Current() == &own ? "own" : "other")));
  };
  server.Handle(kEcho, kReadRight, say_loop, {&other});
  server.Handle(kAdminOnly, kAdminRight, say_loop);
  ASSERT_TRUE(server.Listen("127.0.0.1:0").ok());
  BlockingRpc rpc(Security::Insecure());
  EXPECT_EQ(AsText(*rpc.Call(server.address(), kEcho, {}, kPatience)), "other");
  EXPECT_EQ(AsText(*rpc.Call(server.address(), kAdminOnly, {}, kPatience)), "own");
}

TEST(Server, AMessageTooLargeForAFrameFailsItsCallAlone) {
  const Payload huge = Buffer(kMaxPayloadBytes + 1).Freeze();  // never written, so it takes no memory
  EventLoop loop("server");
  Server server(loop, Security::Insecure());
  server.Handle(kMegabyte, kReadRight,
                [&](const Bytes&, const Responder& responder) { responder.Send(huge); });
  ASSERT_TRUE(server.Listen("127.0.0.1:0").ok());
  BlockingRpc rpc(Security::Insecure());
  EXPECT_EQ(rpc.Call(server.address(), kMegabyte, {}, kPatience).status().code(), Code::kTooLarge);
  EXPECT_EQ(rpc.Call(server.address(), kGetMetrics, huge, kPatience).status().code(), Code::kTooLarge);
  EXPECT_TRUE(rpc.Call(server.address(), kGetMetrics, {}, kPatience).ok());
}

TEST_P(TransportTest, PipelinedPayloadsOfAnySizeComeBackIntactAndInOrder) {
  const std::vector<size_t> sizes = {0, 1, 7, 8, 16352, 16384, 16385, 100'003, 15 << 20, 3, 9 << 20, 5000, 0};
  std::latch finished(static_cast<ptrdiff_t>(sizes.size()));
  std::vector<size_t> order;
  for (const size_t size : sizes) {
    const Bytes sent = RandomBytes(size);
    rpc_.async().Call(server_.address(), kEcho, sent, kPatience, [&, sent](const Result<Bytes>& reply) {
      EXPECT_TRUE(reply.ok() && AsText(*reply) == AsText(sent)) << reply.status().ToString();
      order.push_back(sent.size());
      finished.count_down();
    });
  }
  finished.wait();
  EXPECT_EQ(order, sizes);
}

TEST_P(TransportTest, AnAdministratorsPayloadMayBeLongerThanAReaders) {
  const Bytes sent = RandomBytes(Connection::kMaxReaderPayloadBytes + (4 << 20));
  const Result<Bytes> reply = BlockingRpc(As("admin")).Call(server_.address(), kAdminOnly, sent, kPatience);
  EXPECT_TRUE(reply.ok() && AsText(*reply) == AsText(sent)) << reply.status().ToString();
}

TEST_P(TransportTest, TimeInTheSocketCountsAsWaiting) {
  constexpr Duration kStall = 50ms;
  EventLoop loop("stalling");
  Server server(loop, As("node"));
  server.Handle(kEcho, kReadRight, [](const Bytes&, const Responder& responder) {
    responder.Send(Bytes::Copy(AsBytes(Cat(responder.waited() / 1ms))));
  });
  ASSERT_TRUE(server.Listen("127.0.0.1:0").ok());
  ASSERT_TRUE(rpc_.Call(server.address(), kEcho, {}, kPatience).ok());

  std::promise<Result<Bytes>> reply;
  loop.Call([&] {
    rpc_.async().Call(server.address(), kEcho, {}, kPatience,
                      [&](Result<Bytes> got) { reply.set_value(got); });
    EXPECT_TRUE(rpc_.Call(server_.address(), kEcho, {}, kPatience).ok());  // so the first has been sent
    std::this_thread::sleep_for(kStall);
  });
  EXPECT_GE(ParseNumber<int>(AsText(*reply.get_future().get())), kStall / 1ms);
}

TEST_P(TransportTest, ACallAfterATimeoutIsAnswered) {
  EXPECT_EQ(rpc_.Call(server_.address(), kNeverAnswered, {}, 20ms).status().code(), Code::kDeadlineExceeded);
  EXPECT_TRUE(rpc_.Call(server_.address(), kEcho, {}, kPatience).ok());
}

// The peer's kernel takes the bytes, but its process is too busy to read them or to shake hands.
TEST_P(TransportTest, APeerThatIsOnlySlowIsNotDialledAgain) {
  constexpr Duration kPastADelayedAcknowledgement = 300ms;
  EventLoop loop("slow");
  std::vector<Fd> accepted;
  const auto listener =
      *Listener::Open(loop, "127.0.0.1:0", [&](Fd fd) { accepted.push_back(std::move(fd)); });
  for (int call = 0; call < 3; ++call) {
    EXPECT_EQ(rpc_.Call(listener->address(), kEcho, {}, kPastADelayedAcknowledgement).status().code(),
              Code::kDeadlineExceeded);
  }
  loop.Call([&] { EXPECT_LE(accepted.size(), 1); });
}

TEST_P(TransportTest, AMessageThatAnyoneMaySendMustBeShort) {
  EXPECT_EQ(
      rpc_.Call(server_.address(), kGetMetrics, RandomBytes(Server::kMaxOpenMessageBytes + 1), kPatience)
          .status()
          .code(),
      Code::kTooLarge);
}

TEST_P(TransportTest, AnUnknownTypeIsRefused) {
  EXPECT_EQ(rpc_.Call(server_.address(), 99, {}, kPatience).status().code(), Code::kInvalidArgument);
}

TEST_P(TransportTest, AServerThatHasGoneIsUnavailable) {
  const HeldPort gone;
  EXPECT_EQ(rpc_.Call(gone.address().ToString(), kEcho, {}, kPatience).status().code(), Code::kUnavailable);
}

TEST_P(TransportTest, MetricsAreServed) {
  GetCounter("test_total", "A test.").Add();
  const Result<Bytes> text = rpc_.Call(server_.address(), kGetMetrics, {}, kPatience);
  ASSERT_TRUE(text.ok());
  EXPECT_GE(FindMetric(AsText(*text), "test_total"), 1);
}

TEST_F(SecuredTest, TheMetricsOfTablesNeedRightsToAllModels) {
  GetGauge("test_rows" + Label("table", "ads/secret"), "A test.").Set(1);
  const TestServer server(SecurityOf(certificates_, "node"));
  for (const std::string name : {"reader", "admin"}) {
    const Result<Bytes> text =
        BlockingRpc(SecurityOf(certificates_, name)).Call(server.address(), kGetMetrics, {}, kPatience);
    ASSERT_TRUE(text.ok());
    EXPECT_EQ(AsText(*text).find("ads/secret") != std::string::npos, name == "admin");
  }
}

// The stalled caller asks for a gigabyte and reads nothing until it is released.
TEST_P(TransportTest, ACallerThatStopsReadingHoldsLittleAndStallsNobody) {
  constexpr int kCalls = 1000;
  EventLoop loop("stalled");
  RpcClient stalled(loop, As("reader"));
  std::promise<void> release;
  std::latch first_reply(1);
  std::latch finished(kCalls);
  for (int i = 0; i < kCalls; ++i) {
    stalled.Call(server_.address(), kMegabyte, {}, 10 * kPatience, [&, i](const Result<Bytes>& reply) {
      EXPECT_TRUE(reply.ok());
      if (i == 0) {
        first_reply.count_down();
        release.get_future().wait();
      }
      finished.count_down();
    });
  }
  first_reply.wait();
  for (int i = 0; i < 100; ++i) EXPECT_TRUE(rpc_.Call(server_.address(), kEcho, {}, kPatience).ok());
  EXPECT_LT(server_.megabytes_sent, 100);
  release.set_value();
  finished.wait();
}

TEST_F(SecuredTest, ACallerThatHoldsTheReadersBudgetAndReadsNothingIsDropped) {
  EventLoop serving("serving");
  EventLoop stalled("stalled");
  std::promise<void> release;
  std::promise<Status> dropped;
  const Connection::Handlers handlers{.on_frame =
                                          [&](Connection& connection, const Frame& call) {
                                            std::promise<void> stopped;
                                            stalled.Post([&] {
                                              stopped.set_value();
                                              release.get_future().wait();
                                            });
                                            stopped.get_future().wait();
                                            connection.Send(call.header.type, call.header.call,
                                                            RandomBytes(32 << 20));
                                          },
                                      .on_close = [&](const Status& why) { dropped.set_value(why); },
                                      .budget = std::make_shared<MemoryBudget>(MemoryPart{1 << 20})};
  const auto listener = *Listener::Open(serving, "127.0.0.1:0", [&](Fd socket) {
    EXPECT_TRUE(
        Connection::Accept(serving, std::move(socket), SecurityOf(certificates_, "node"), handlers).ok());
  });
  RpcClient client(stalled, SecurityOf(certificates_, "reader"));
  client.Call(listener->address(), kMegabyte, {}, 10 * kPatience, [](const Result<Bytes>&) {});

  std::future<Status> why = dropped.get_future();
  EXPECT_EQ(why.wait_for(kPatience), std::future_status::ready);
  release.set_value();
  if (!HasFailure()) {
    EXPECT_THAT(why.get().message(), HasSubstr("read nothing"));
  }
}

TEST_F(SecuredTest, TheWrongRightIsRefusedByName) {
  const TestServer server(SecurityOf(certificates_, "node"));
  const Status refusal = BlockingRpc(SecurityOf(certificates_, "publisher"))
                             .Call(server.address(), kAdminOnly, {}, kPatience)
                             .status();
  EXPECT_EQ(refusal.code(), Code::kPermissionDenied);
  EXPECT_THAT(refusal.message(), HasSubstr("admin"));
  EXPECT_TRUE(
      BlockingRpc(SecurityOf(certificates_, "admin")).Call(server.address(), kAdminOnly, {}, kPatience).ok());
}

TEST_F(SecuredTest, AnotherClustersCertificateIsRefused) {
  const TestServer server(SecurityOf(certificates_, "node"));
  const TempDir other;
  ASSERT_TRUE(MakeClusterCertificates(other.path()).ok());
  const CertificateFiles stranger = CertificateFilesOf(other.path(), "admin");
  const Credentials trusting_ours{
      .ca = CertificateFilesOf(certificates_.path(), "admin").ca, .cert = stranger.cert, .key = stranger.key};
  EXPECT_EQ(BlockingRpc(*Security::Load(trusting_ours))
                .Call(server.address(), kEcho, {}, kPatience)
                .status()
                .code(),
            Code::kPermissionDenied);
}

TEST_F(SecuredTest, TlsOnOneSideOnlyIsRefusedWithTheCause) {
  const TestServer secured(SecurityOf(certificates_, "node"));
  const TestServer plain(Security::Insecure());
  for (const Status& refusal :
       {BlockingRpc(Security::Insecure()).Call(secured.address(), kEcho, {}, kPatience).status(),
        BlockingRpc(SecurityOf(certificates_, "reader"))
            .Call(plain.address(), kEcho, {}, kPatience)
            .status()}) {
    EXPECT_EQ(refusal.code(), Code::kPermissionDenied);
    EXPECT_THAT(refusal.message(), HasSubstr("insecure"));
  }
}

TEST_F(SecuredTest, AServerDoesNotStartWithACertificateThatItsPeersWouldRefuse) {
  const CertificateFiles node = CertificateFilesOf(certificates_.path(), "node");
  const CertificateFiles reader = CertificateFilesOf(certificates_.path(), "reader");
  const CertificateFiles other = CertificateFilesOf(certificates_.path() + "/etcd", "member");
  EXPECT_TRUE(Security::LoadForServer({false, node.ca, node.cert, node.key}, Role::kShard, "n").ok());
  EXPECT_THAT(Security::LoadForServer({false, node.ca, reader.cert, reader.key}, Role::kShard, "n")
                  .status()
                  .message(),
              HasSubstr("node right"));
  EXPECT_THAT(
      Security::LoadForServer({false, other.ca, node.cert, node.key}, Role::kShard, "n").status().message(),
      HasSubstr("not valid"));
}

TEST_F(SecuredTest, AReaderCannotPoseAsAServer) {
  const TestServer impostor(SecurityOf(certificates_, "reader"));
  EXPECT_EQ(BlockingRpc(SecurityOf(certificates_, "reader"))
                .Call(impostor.address(), kEcho, {}, kPatience)
                .status()
                .code(),
            Code::kPermissionDenied);
}

}  // namespace
}  // namespace sheaf
