#include "grpc/arrival.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <future>

#include "base/thread.h"
#include "net/keyring.h"
#include "pki/certificates.h"

namespace sheaf {
namespace {

constinit std::atomic<int> best_rank = INT_MAX;
constinit std::atomic<int> states_freed = 0;

class GrpcArrivalTest : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(EachTls, GrpcArrivalTest, testing::Values(TLS1_2_VERSION, TLS1_3_VERSION));

TEST_P(GrpcArrivalTest, ItsHandshakeYieldsToLookupsAndOpenSslKeepsNoSecretThatItDoesNotUse) {
  const TempDir folder;
  ASSERT_TRUE(MakeClusterCertificates(folder.path()).ok());
  const auto load = [&](const char* name, Role role = Role::kClient) {
    const CertificateFiles files = CertificateFilesOf(folder.path(), name);
    return *Security::LoadForServer({.ca = files.ca, .cert = files.cert, .key = files.key}, role, name);
  };
  const GrpcSetting setting{.security = load("router", Role::kRouter)};
  SSL_CTX_set_info_callback(setting.security.keys()->context.get(), [](const SSL*, int, int) {
    best_rank = std::min(best_rank.load(), SchedulingRank());
  });
  static const int kCounter =
      SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, [](auto... /*unused*/) { ++states_freed; });
  ASSERT_GE(kCounter, 0);
  states_freed = 0;
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const Fd socket(ends[1]);
  std::promise<std::pair<GrpcPipe, std::string>> opened;
  EventLoop loop("test");
  loop.Call([&] {
    ASSERT_TRUE(GrpcArrival::Accept(loop, Fd(ends[0]), setting, [&](GrpcPipe pipe, const std::string& bytes) {
                  opened.set_value({std::move(pipe), bytes});
                }).ok());
  });

  const Security reader = load("reader");
  SSL_CTX_set_keylog_callback(reader.keys()->context.get(), nullptr);  // It has no TlsStream to tell.
  const std::unique_ptr<SSL, decltype(&SSL_free)> caller(SSL_new(reader.keys()->context.get()), SSL_free);
  SSL_set_fd(caller.get(), socket.get());
  SSL_set_min_proto_version(caller.get(), GetParam());
  SSL_set_max_proto_version(caller.get(), GetParam());
  ASSERT_EQ(SSL_connect(caller.get()), 1);
  ASSERT_EQ(SSL_write(caller.get(), "hello", 5), 5);
  auto [pipe, first_bytes] = opened.get_future().get();
  EXPECT_EQ(Cat(pipe.peer().value_or(Grant()).holder, ": ", first_bytes), "reader: hello");
  EXPECT_TRUE(pipe.PeerCertificate().starts_with("-----BEGIN CERTIFICATE-----"));
  EXPECT_GE(best_rank, 10);
  EXPECT_EQ(states_freed, GetParam() == TLS1_3_VERSION ? 1 : 0);

  ASSERT_TRUE(pipe.Write("reply").ok());
  std::string reply(5, 0);
  EXPECT_EQ(SSL_read(caller.get(), reply.data(), 5), 5);
  EXPECT_EQ(reply, "reply");
}

}  // namespace
}  // namespace sheaf
