// What keeps TLS cheap for a quiet connection.
#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <future>

#include "base/file.h"
#include "base/status.h"
#include "net/keyring.h"
#include "net/rpc_client.h"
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
    security_ = *Security::Load({.ca = files.ca, .cert = files.cert, .key = files.key});
  }

  TempDir folder_;
  Security security_ = Security::Insecure();
};

// If an update of OpenSSL 3.0 fails this, the offsets in tls_footprint.cc have gone stale.
TEST_F(TlsCostTest, TheFootprintHasTheCipherOfEachDirectionWhereTheLayoutIsKnown) {
  auto one = *TlsStream::Start(security_.keys()->context.get(), /*is_server=*/false);
  auto other = *TlsStream::Start(security_.keys()->context.get(), /*is_server=*/true);
  for (int flight = 0; flight < 4; ++flight, one.swap(other)) {
    ASSERT_TRUE(one->Handshake().ok());
    other->Feed(one->TakeOutput());
  }
  for (const bool sealing : {false, true}) {
    const auto* cipher = static_cast<const EVP_CIPHER_CTX*>(one->footprint().cipher_context(sealing));
    ASSERT_EQ(cipher != nullptr, OPENSSL_version_major() == 3 && OPENSSL_version_minor() == 0);
    if (cipher == nullptr) continue;
    EXPECT_TRUE(EVP_CIPHER_is_a(EVP_CIPHER_CTX_get0_cipher(cipher), "AES-128-GCM"));
    EXPECT_EQ(EVP_CIPHER_CTX_is_encrypting(cipher) == 1, sealing);
  }
}

TEST_F(TlsCostTest, AReplyIsFramedWhereItLies) {
  constexpr uint16_t kFetch = 50;
  const std::string rows(26'001, 'x');
  std::promise<FrameHeader> before_rows;
  EventLoop loop("test");
  Server server(loop, security_);
  server.Handle(kFetch, kAnyRight, [&](const Bytes&, const Responder& responder) {
    // Under AddressSanitizer a block has no room for the padding unless it is asked for.
    const Payload reply = Bytes::Copy(AsBytes(rows + "padding")).Slice(0, rows.size());
    responder.Send(reply);
    before_rows.set_value(Load<FrameHeader>(reply.bytes.data() - sizeof(FrameHeader)));
  });
  ASSERT_TRUE(server.Listen("127.0.0.1:0").ok());
  EXPECT_EQ(AsText(*BlockingRpc(security_).Call(server.address(), kFetch, {}, 60s)), rows);
  EXPECT_EQ(before_rows.get_future().get().payload_bytes, rows.size());
}

}  // namespace
}  // namespace sheaf
