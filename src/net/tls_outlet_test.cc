// What a TlsStream hands straight to a socket, and what it keeps.
#include <gtest/gtest.h>

#include <future>

#include "base/file.h"
#include "base/random.h"
#include "base/status.h"
#include "net/keyring.h"
#include "net/rpc_client.h"
#include "net/server.h"
#include "net/tls_stream.h"
#include "pki/certificates.h"

namespace sheaf {
namespace {

constexpr size_t kRecordBytes = 16'384;
constexpr size_t kRecordOverhead = 22;

class TlsOutletTest : public testing::Test {
 protected:
  TlsOutletTest() {
    SHEAF_CHECK(MakeClusterCertificates(folder_.path()).ok());
    const CertificateFiles files = CertificateFilesOf(folder_.path(), "node");
    security_ = *Security::Load({.ca = files.ca, .cert = files.cert, .key = files.key});
    writer_ = *TlsStream::Start(security_.keys()->context.get(), /*is_server=*/false);
    reader_ = *TlsStream::Start(security_.keys()->context.get(), /*is_server=*/true);
    for (int flight = 0; flight < 4; ++flight, writer_.swap(reader_)) {
      SHEAF_CHECK(writer_->Handshake().ok());
      reader_->Feed(writer_->TakeOutput());
    }
  }

  std::string Open(std::string_view sealed) {
    reader_->Feed(Bytes::Copy(AsBytes(sealed)));
    std::string text;
    for (const Buffer record(kRecordBytes); reader_->readable();)
      text += AsText(record.span().first(*reader_->Read(record.span())));
    return text;
  }

  TempDir folder_;
  Security security_ = Security::Insecure();
  std::unique_ptr<TlsStream> writer_;
  std::unique_ptr<TlsStream> reader_;
};

TEST_F(TlsOutletTest, AFrameIsOfferedOnceInTheFewestRecordsAndItsLastIsFullAndNotCopied) {
  for (const size_t size : {1, 3000, 16'384, 16'385, 26'000, 100'000}) {
    const std::string text(size, 'x');
    const size_t sealed = size + (RoundUp(size, kRecordBytes) / kRecordBytes * kRecordOverhead);
    const size_t last = std::min(size, kRecordBytes) + kRecordOverhead;
    std::vector<size_t> offered;
    const TlsStream::Outlet outlet = [&](std::span<const ByteSpan> pieces) {
      for (const ByteSpan piece : pieces) offered.push_back(piece.size());
      return sealed;
    };
    ASSERT_TRUE(writer_->Write(std::array{AsBytes(text).first(1), AsBytes(text).subspan(1)}, outlet).ok());
    EXPECT_EQ(offered, (std::vector{sealed - last, last}));
    EXPECT_TRUE(writer_->TakeOutput().empty());
  }
}

TEST_F(TlsOutletTest, WhatTheOutletDoesNotTakeFollowsAsOutputHoweverTheTextIsCut) {
  Random random(1);
  const auto any_size = [&] {
    return random.Below(2) == 0 ? random.Below(3 * kRecordBytes)
                                : (random.Below(3) * kRecordBytes) + random.Below(2);
  };
  for (int round = 0; round < 500; ++round) {
    std::array<std::string, 3> texts;
    for (std::string& text : texts) {
      text.resize(any_size());
      for (char& letter : text) letter = static_cast<char>(random.Next());
    }
    std::string sent;
    const TlsStream::Outlet outlet = [&](std::span<const ByteSpan> pieces) {
      const std::string taken = Cat(AsText(pieces[0]), AsText(pieces[1])).substr(0, 2 * any_size());
      sent += taken;
      return taken.size();
    };
    ASSERT_TRUE(
        writer_->Write(std::array{AsBytes(texts[0]), AsBytes(texts[1]), AsBytes(texts[2])}, outlet).ok());
    sent += AsText(writer_->TakeOutput());
    ASSERT_TRUE(Open(sent) == texts[0] + texts[1] + texts[2]) << round;
  }
}

TEST_F(TlsOutletTest, AReplyIsFramedWhereItLies) {
  constexpr uint16_t kFetch = 50;
  const std::string rows(26'001, 'x');
  std::promise<FrameHeader> before_rows;
  EventLoop loop("test");
  Server server(loop, security_);
  server.Handle(kFetch, kAnyRight, [&](const Bytes&, const Responder& responder) {
    const Payload reply = Bytes::Copy(AsBytes(rows));
    responder.Send(reply);
    before_rows.set_value(Load<FrameHeader>(reply.bytes.data() - sizeof(FrameHeader)));
  });
  ASSERT_TRUE(server.Listen("127.0.0.1:0").ok());
  EXPECT_EQ(AsText(*BlockingRpc(security_).Call(server.address(), kFetch, {}, 60s)), rows);
  EXPECT_EQ(before_rows.get_future().get().payload_bytes, rows.size());
}

}  // namespace
}  // namespace sheaf
