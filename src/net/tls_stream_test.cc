// Our connections against a peer that uses OpenSSL in the ordinary way, on a socket.
#include <gtest/gtest.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <csignal>
#include <deque>
#include <future>
#include <thread>

#include "base/random.h"
#include "net/rpc_client.h"
#include "net/server.h"
#include "net/test_frames.h"
#include "pki/certificates.h"

namespace sheaf {
namespace {

constexpr uint16_t kEcho = 50;
constexpr Duration kPatience = 60s;
constexpr std::array<size_t, 8> kSizes = {0, 5, 16'352, 16'353, 300'001, 8, 5 << 20, 100};

std::string RandomText(size_t size) {
  Random random(size);
  std::string text(size, 0);
  for (char& letter : text) letter = static_cast<char>(random.Next());
  return text;
}

// A blocking socket with OpenSSL's defaults, session tickets among them.
class StockPeer {
 public:
  StockPeer(const CertificateFiles& files, Fd socket) : socket_(std::move(socket)) {
    const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
    SSL_CTX_load_verify_file(context.get(), files.ca.c_str());
    if (!files.cert.empty()) {
      SSL_CTX_use_certificate_chain_file(context.get(), files.cert.c_str());
      SSL_CTX_use_PrivateKey_file(context.get(), files.key.c_str(), SSL_FILETYPE_PEM);
    }
    SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    SSL_CTX_set_session_id_context(context.get(), reinterpret_cast<const uint8_t*>("test"), 4);
    ssl_.reset(SSL_new(context.get()));
    int non_blocking = 0;
    ioctl(socket_.get(), FIONBIO, &non_blocking);
    SSL_set_fd(ssl(), socket_.get());
    SSL_set_msg_callback_arg(ssl(), this);
    SSL_set_msg_callback(ssl(), [](int sent, int, int type, const void* message, size_t, SSL*, void* self) {
      static_cast<StockPeer*>(self)->key_updates_heard +=
          sent == 0 && type == SSL3_RT_HANDSHAKE &&
          *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE;
    });
  }

  SSL* ssl() const { return ssl_.get(); }
  int socket() const { return socket_.get(); }

  void Write(std::string_view text) const {
    EXPECT_EQ(SSL_write(ssl(), text.data(), static_cast<int>(text.size())), text.size());
  }
  // Shorter if the connection fails.
  std::string Read(size_t size) const {
    std::string text(size, 0);
    size_t done = 0;
    for (size_t more = 0; done < size && SSL_read_ex(ssl(), &text[done], size - done, &more) == 1;)
      done += more;
    return text.substr(0, done);
  }
  std::string ReadFrame() const {
    const std::string header = Read(sizeof(FrameHeader));
    SHEAF_CHECK(header.size() == sizeof(FrameHeader));
    return header + Read(Load<FrameHeader>(AsBytes(header).data()).frame_bytes() - header.size());
  }
  // In either role: the hellos may cross.
  void Greet(Role role) const {
    Write(Framed(std::string(AsText(Encode(Hello{.role = role}))), kHello));
    EXPECT_EQ(Load<FrameHeader>(AsBytes(ReadFrame()).data()).type, kHello);
  }
  int ReadAlert() const {
    ERR_clear_error();
    EXPECT_EQ(Read(1), "");
    return ERR_GET_REASON(ERR_get_error()) - SSL_AD_REASON_OFFSET;
  }

  size_t key_updates_heard = 0;

 private:
  Fd socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_{nullptr, SSL_free};
};

class StockTlsTest : public testing::Test {
 protected:
  StockTlsTest() {
    server_.Handle(kEcho, kReadRight, [](const Bytes& payload, const Responder& to) { to.Send(payload); });
    SHEAF_CHECK(server_.Listen("127.0.0.1:0").ok());
  }
  ~StockTlsTest() override { std::signal(SIGPIPE, on_sigpipe_); }

  CertificateFiles FilesOf(std::string_view name) const {
    SHEAF_CHECK(MakeClusterCertificates(folder_.path()).ok());
    return CertificateFilesOf(folder_.path(), name);
  }
  Security As(std::string_view name) const {
    const CertificateFiles files = FilesOf(name);
    return *Security::Load({.ca = files.ca, .cert = files.cert, .key = files.key});
  }
  Fd Dial() const { return *StartConnecting(*SocketAddress::Parse(server_.address())); }

  // Runs `serve` as a stock server for one connection, while `call` calls it.
  void WithStockServer(const std::function<void(StockPeer&)>& serve,
                       const std::function<void(BlockingRpc&, const std::string&)>& call) {
    std::promise<Fd> accepted;
    const auto listener =
        *Listener::Open(loop_, "127.0.0.1:0", [&](Fd fd) { accepted.set_value(std::move(fd)); });
    BlockingRpc rpc(As("reader"));
    const std::jthread caller([&] { call(rpc, listener->address()); });
    StockPeer server(FilesOf("node"), accepted.get_future().get());
    ASSERT_EQ(SSL_accept(server.ssl()), 1);
    server.Greet(Role::kShard);
    serve(server);
  }

  sighandler_t on_sigpipe_ = std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes without MSG_NOSIGNAL
  TempDir folder_;
  EventLoop loop_{"ours"};
  Server server_{loop_, As("node")};
};

TEST_F(StockTlsTest, AClientThatPadsItsRecordsAndChangesKeysWithinFramesIsServed) {
  StockPeer client(FilesOf("reader"), Dial());
  SSL_set_block_padding(client.ssl(), 1000);
  ASSERT_EQ(SSL_connect(client.ssl()), 1);
  client.Greet(Role::kClient);
  for (const size_t size : kSizes) {
    const std::string frame = Framed(RandomText(size), kEcho);
    client.Write(frame.substr(0, frame.size() / 2));
    SSL_key_update(client.ssl(), SSL_KEY_UPDATE_REQUESTED);
    client.Write(frame.substr(frame.size() / 2));
    EXPECT_TRUE(client.ReadFrame() == frame) << size;
  }
  EXPECT_EQ(client.key_updates_heard, kSizes.size());
}

TEST_F(StockTlsTest, AClientThatAsksForShortRecordsGetsThem) {
  StockPeer client(FilesOf("reader"), Dial());
  SSL_set_tlsext_max_fragment_length(client.ssl(), TLSEXT_max_fragment_length_1024);
  ASSERT_EQ(SSL_connect(client.ssl()), 1);
  client.Greet(Role::kClient);
  const std::string frames = Framed(RandomText(5000), kEcho) + Framed(RandomText(7), kEcho);
  client.Write(frames);
  EXPECT_TRUE(client.Read(frames.size()) == frames);
}

// The larger call goes beyond the handshake's last read, which thus ends within a record.
TEST_F(StockTlsTest, WhatComesWithTheHandshakesLastFlightIsServed) {
  static constexpr auto kCork = [](const SSL* ssl, int on) {
    EXPECT_EQ(setsockopt(SSL_get_fd(ssl), IPPROTO_TCP, TCP_CORK, &on, sizeof on), 0);
  };
  for (const size_t size : {5, 20'000}) {
    StockPeer client(FilesOf("reader"), Dial());
    SSL_set_info_callback(client.ssl(), [](const SSL* ssl, int, int) {
      if (SSL_get_state(ssl) == TLS_ST_CR_FINISHED) kCork(ssl, 1);
    });
    const std::string frame = Framed(RandomText(size), kEcho);
    ASSERT_EQ(SSL_connect(client.ssl()), 1);
    client.Write(Framed(std::string(AsText(Encode(Hello()))), kHello) + frame);
    kCork(client.ssl(), 0);
    EXPECT_EQ(Load<FrameHeader>(AsBytes(client.ReadFrame()).data()).type, kHello);
    EXPECT_TRUE(client.ReadFrame() == frame) << size;
  }
}

// We do not take X448, so that client is asked to begin again.
TEST_F(StockTlsTest, AClientThatPrefersAnotherKeyExchangeIsServed) {
  for (const char* groups : {"P-256", "P-384", "P-521", "X448:X25519"}) {
    StockPeer client(FilesOf("reader"), Dial());
    ASSERT_EQ(SSL_set1_groups_list(client.ssl(), groups), 1);
    ASSERT_EQ(SSL_connect(client.ssl()), 1) << groups;
    client.Greet(Role::kClient);
    client.Write(Framed(groups, kEcho));
    EXPECT_EQ(client.ReadFrame(), Framed(groups, kEcho));
  }
}

TEST_F(StockTlsTest, AClientWithoutACertificateIsToldSo) {
  StockPeer client({.ca = FilesOf("reader").ca}, Dial());
  ASSERT_EQ(SSL_connect(client.ssl()), 1);
  EXPECT_EQ(client.ReadAlert(), SSL_AD_CERTIFICATE_REQUIRED);
}

TEST_F(StockTlsTest, PlainTextAfterTheHandshakeIsAnsweredOnlyWithAnAlert) {
  StockPeer client(FilesOf("reader"), Dial());
  ASSERT_EQ(SSL_connect(client.ssl()), 1);
  const std::string frame = Framed("plain", kEcho);
  ASSERT_EQ(send(client.socket(), frame.data(), frame.size(), 0), frame.size());
  EXPECT_EQ(client.ReadAlert(), SSL_AD_PROTOCOL_VERSION);
}

TEST_F(StockTlsTest, AClientThatOnlyChangesKeysIsDropped) {
  StockPeer client(FilesOf("reader"), Dial());
  ASSERT_EQ(SSL_connect(client.ssl()), 1);
  client.Greet(Role::kClient);
  for (int update = 0; update < 100; ++update) {
    SSL_key_update(client.ssl(), SSL_KEY_UPDATE_NOT_REQUESTED);
    SSL_do_handshake(client.ssl());
  }
  EXPECT_EQ(client.Read(1), "");
}

std::string HeaderOf(size_t payload_bytes, uint16_t type) {
  return Framed(std::string(payload_bytes, 0), type).substr(0, sizeof(FrameHeader));
}

TEST_F(StockTlsTest, AFrameBeyondTheCallersLimitEndsTheConnectionAtItsHeader) {
  for (const bool greeted : {false, true}) {
    StockPeer client(FilesOf("reader"), Dial());
    ASSERT_EQ(SSL_connect(client.ssl()), 1);
    if (greeted) client.Greet(Role::kClient);
    client.Write(greeted ? HeaderOf(Connection::kMaxReaderPayloadBytes + 1, kEcho) : HeaderOf(5000, kHello));
    EXPECT_EQ(client.Read(1), "");
  }
}

TEST_F(StockTlsTest, UnfinishedFramesOfManyReadersShareOneBudgetAndSmallCallsGoOn) {
  const std::string header = HeaderOf(Connection::kMaxReaderPayloadBytes, kEcho);
  const std::string small = Framed("small", kEcho);
  std::deque<StockPeer> clients;
  // All shake hands first. That can take seconds, in which stalled callers would be dropped to make room.
  while (clients.size() < (Server::kReadersBudget.bytes() / Connection::kMaxReaderPayloadBytes) + 2) {
    const StockPeer& client = clients.emplace_back(FilesOf("reader"), Dial());
    ASSERT_EQ(SSL_connect(client.ssl()), 1);
    client.Greet(Role::kClient);
  }
  for (const StockPeer& client : clients) {
    client.Write(small + header);
    EXPECT_EQ(client.ReadFrame(), small);
  }
  pollfd last{.fd = clients.back().socket(), .events = POLLRDHUP};
  ASSERT_EQ(poll(&last, 1, kPatience / 1ms), 1);
  EXPECT_EQ(clients.back().Read(1), "");

  clients.clear();
  const Bytes large = Bytes::Copy(AsBytes(RandomText(1 << 20)));
  EXPECT_TRUE(BlockingRpc(As("reader")).Call(server_.address(), kEcho, large, kPatience).ok());
}

TEST_F(StockTlsTest, AServerThatSendsTicketsAndChangesKeysIsUnderstood) {
  WithStockServer(
      [](StockPeer& server) {
        for (size_t i = 0; i < kSizes.size(); ++i) {
          const std::string frame = server.ReadFrame();
          SSL_key_update(server.ssl(), i % 2 == 0 ? SSL_KEY_UPDATE_REQUESTED : SSL_KEY_UPDATE_NOT_REQUESTED);
          server.Write(frame);
        }
        EXPECT_EQ(server.key_updates_heard, kSizes.size() / 2);
      },
      [](BlockingRpc& rpc, const std::string& address) {
        for (const size_t size : kSizes) {
          const std::string text = RandomText(size);
          const Result<Bytes> reply = rpc.Call(address, kEcho, Bytes::Copy(AsBytes(text)), kPatience);
          EXPECT_TRUE(reply.ok() && AsText(*reply) == text) << reply.status().ToString();
        }
      });
}

TEST_F(StockTlsTest, AServerThatClosesWithinAReplyIsUnavailable) {
  WithStockServer(
      [](StockPeer& server) {
        server.Write(server.ReadFrame().substr(0, 20'000));
        SSL_shutdown(server.ssl());
      },
      [](BlockingRpc& rpc, const std::string& address) {
        const Bytes call = Bytes::Copy(AsBytes(RandomText(30'000)));
        EXPECT_EQ(rpc.Call(address, kEcho, call, kPatience).status().code(), Code::kUnavailable);
      });
}

}  // namespace
}  // namespace sheaf
