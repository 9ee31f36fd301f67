// What keeps TLS cheap in a crowd of new connections.
#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>

#include <semaphore>

#include "base/file.h"
#include "base/status.h"
#include "net/keyring.h"
#include "net/server.h"
#include "net/tls_stream.h"
#include "pki/certificates.h"

namespace sheaf {
namespace {

class TlsCostTest : public testing::Test {
 protected:
  TlsCostTest() {
    SHEAF_CHECK(MakeClusterCertificates(folder_.path()).ok());
    const CertificateFiles files = CertificateFilesOf(folder_.path(), "node");
    security_ = *Security::LoadForServer({.ca = files.ca, .cert = files.cert, .key = files.key}, Role::kShard,
                                         "node");
  }

  TempDir folder_;
  Security security_ = Security::Insecure();
};

// Callers that have all sent their first flight before the server looks at any.
class CrowdTest : public TlsCostTest {
 protected:
  static constexpr size_t kCallers = 48;

  CrowdTest() { SHEAF_CHECK(server_.Listen("127.0.0.1:0").ok()); }

  static bool Has(const Fd& caller, int16_t event, Duration patience) {
    pollfd asked{.fd = caller.get(), .events = event};
    return poll(&asked, 1, static_cast<int>(patience / 1ms)) == 1;
  }
  // On the loop.
  void Gather() {
    while (callers_.size() < kCallers) {
      const Fd& caller = callers_.emplace_back(*StartConnecting(*SocketAddress::Parse(server_.address())));
      const std::unique_ptr<TlsStream> tls =
          *TlsStream::Start(security_.keys()->context.get(), /*is_server=*/false);
      ASSERT_TRUE(tls->Handshake().ok() && Has(caller, POLLOUT, 60s));
      const Bytes flight = tls->TakeOutput();
      ASSERT_EQ(send(caller.get(), flight.data(), flight.size(), 0), flight.size());
    }
  }

  using Permits = std::counting_semaphore<>;

  Permits permits_{0};
  std::vector<Fd> callers_;
  EventLoop loop_{"test"};
  Server server_{loop_, security_};
};

TEST_F(CrowdTest, ThoseWhoHaveGivenUpCostNoHandshake) {
  loop_.Call([&] {
    Gather();
    for (const Fd& caller : callers_) shutdown(caller.get(), SHUT_WR);
  });
  const auto is_greeted = [](const Fd& caller) {
    char byte = 0;
    return Has(caller, POLLIN, 60s) && recv(caller.get(), &byte, 1, 0) == 1;
  };
  EXPECT_EQ(std::ranges::count_if(callers_, is_greeted), 0);
}

TEST_F(CrowdTest, TheNewestDoesNotWaitForTheRest) {
  // Each greeting takes a permit, so the crowd queues however the threads are scheduled.
  const auto take_permit = [](SSL*, int*, void* permits) {
    static_cast<Permits*>(permits)->acquire();
    return SSL_CLIENT_HELLO_SUCCESS;
  };
  SSL_CTX_set_client_hello_cb(security_.keys()->context.get(), take_permit, &permits_);
  loop_.Call([&] { Gather(); });
  for (size_t turn = 0; turn < 2 * kCallers; ++turn) loop_.Call([] {});

  permits_.release((kCallers / 2) - 1);
  EXPECT_TRUE(Has(callers_.back(), POLLIN, 60s));
  const auto is_greeted = [](const Fd& caller) { return Has(caller, POLLIN, 0s); };
  EXPECT_LT(std::ranges::count_if(callers_, is_greeted), kCallers / 2);
  permits_.release(kCallers);
  for (const Fd& caller : callers_) EXPECT_TRUE(Has(caller, POLLIN, 60s));
}

}  // namespace
}  // namespace sheaf
