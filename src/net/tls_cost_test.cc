// What keeps TLS cheap for a quiet connection.
#include <gtest/gtest.h>

#include <future>

#include "base/file.h"
#include "base/status.h"
#include "net/keyring.h"
#include "net/rpc_client.h"
#include "net/server.h"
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
