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

TEST(GrpcArrivalTest, ItsHandshakeYieldsToLookups) {
  const TempDir folder;
  ASSERT_TRUE(MakeClusterCertificates(folder.path()).ok());
  const auto load = [&](const char* name) {
    const CertificateFiles files = CertificateFilesOf(folder.path(), name);
    return *Security::Load({.ca = files.ca, .cert = files.cert, .key = files.key});
  };
  const GrpcSetting setting{.security = load("router")};
  SSL_CTX_set_info_callback(setting.security.keys()->context.get(), [](const SSL*, int, int) {
    best_rank = std::min(best_rank.load(), SchedulingRank());
  });
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const Fd socket(ends[1]);
  std::promise<std::string> opened;
  EventLoop loop("test");
  loop.Call([&] {
    ASSERT_TRUE(
        GrpcArrival::Accept(loop, Fd(ends[0]), setting, [&](const GrpcPipe& pipe, const std::string& bytes) {
          opened.set_value(Cat(pipe.peer().value_or(Grant()).holder, ": ", bytes));
        }).ok());
  });

  const Security reader = load("reader");
  SSL_CTX_set_keylog_callback(reader.keys()->context.get(), nullptr);  // It has no TlsStream to tell.
  const std::unique_ptr<SSL, decltype(&SSL_free)> caller(SSL_new(reader.keys()->context.get()), SSL_free);
  SSL_set_fd(caller.get(), socket.get());
  ASSERT_EQ(SSL_connect(caller.get()), 1);
  ASSERT_EQ(SSL_write(caller.get(), "hello", 5), 5);
  EXPECT_EQ(opened.get_future().get(), "reader: hello");
  EXPECT_GE(best_rank, 10);
}

}  // namespace
}  // namespace sheaf
