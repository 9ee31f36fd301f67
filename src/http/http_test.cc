#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "base/status.h"
#include "http/endpoint.h"

namespace sheaf {
namespace {

using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::StartsWith;

constexpr size_t kPageBytes = 8 << 20;  // More than a socket takes in one write.

class HttpEndpointTest : public ::testing::Test {
 protected:
  Fd Connect() const {
    const SocketAddress address = *SocketAddress::Parse(endpoint_->address());
    Fd socket(::socket(AF_INET, SOCK_STREAM, 0));
    SHEAF_CHECK(connect(socket.get(), reinterpret_cast<const sockaddr*>(&address.storage), address.size) ==
                0);
    return socket;
  }

  static void Send(const Fd& socket, std::string_view text) {
    ASSERT_EQ(send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL), static_cast<ssize_t>(text.size()));
  }

  static std::string ReadToEnd(const Fd& socket) {
    std::string text;
    std::array<char, 65536> chunk{};
    for (ssize_t size = 0; (size = recv(socket.get(), chunk.data(), chunk.size(), 0)) > 0;) {
      text.append(chunk.data(), size);
    }
    return text;
  }

  std::string Ask(std::string_view request) const {
    const Fd socket = Connect();
    Send(socket, request);
    return ReadToEnd(socket);
  }

  std::atomic<bool> ready_ = false;
  EventLoop loop_{"http"};
  std::unique_ptr<HttpEndpoint> endpoint_ = *HttpEndpoint::Start(
      loop_, "127.0.0.1:0",
      {.ready = [this] { return ready_ ? Status() : Error(Code::kUnavailable, "loading"); },
       .status_page = [] { return std::string(kPageBytes, 'x') + "end"; }});
};

TEST_F(HttpEndpointTest, ServesMetrics) {
  GetGauge("sheaf_http_test_gauge", "A test's.").Set(7);
  EXPECT_THAT(Ask("GET /metrics?x=1 HTTP/1.1\r\nHost: a\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.1 200"), HasSubstr("\nsheaf_http_test_gauge 7\n")));
  EXPECT_THAT(Ask("HEAD /metrics HTTP/1.0\r\n\r\n"), AllOf(StartsWith("HTTP/1.1 200"), EndsWith("\r\n\r\n")));
}

TEST_F(HttpEndpointTest, SaysWhyItIsNotReady) {
  EXPECT_THAT(Ask("GET /ready HTTP/1.1\r\n\r\n"), AllOf(StartsWith("HTTP/1.1 503"), EndsWith("loading\n")));
  ready_ = true;
  EXPECT_THAT(Ask("GET /ready HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpEndpointTest, IsLiveWhileItIsNotReady) {
  EXPECT_THAT(Ask("GET /live HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpEndpointTest, RefusesWhatItDoesNotServe) {
  EXPECT_THAT(Ask("GET /other HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(Ask("POST / HTTP/1.1\r\n\r\n" + std::string(50'000, 'b')), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(Ask("nonsense\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(Ask(std::string(2 * kMaxHttpRequestBytes, 'a')), StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpEndpointTest, ASlowCallerHoldsNobodyUpAndGetsTheWholePage) {
  const Fd slow = Connect();
  Send(slow, "GET / HTTP/1.1\r\n\r");
  EXPECT_THAT(Ask("GET /metrics HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 200"));
  Send(slow, "\n");
  EXPECT_THAT(Ask("GET /metrics HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 200"));
  const std::string page = ReadToEnd(slow);
  EXPECT_GT(page.size(), kPageBytes);
  EXPECT_TRUE(page.ends_with("xend"));
}

TEST_F(HttpEndpointTest, SilentCallersMakeRoomAndAreClosedWithTheEndpoint) {
  std::vector<Fd> silent;
  for (size_t i = 0; i < HttpEndpoint::kMaxConnections; ++i) silent.push_back(Connect());
  EXPECT_THAT(Ask("GET /metrics HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(ReadToEnd(silent.front()), "");
  endpoint_.reset();
  EXPECT_EQ(ReadToEnd(silent.back()), "");
}

TEST_F(HttpEndpointTest, NoAddressMeansNoEndpointAndABusyOneIsAnError) {
  EXPECT_EQ(*HttpEndpoint::Start(loop_, "", {}), nullptr);
  EXPECT_THAT(HttpEndpoint::Start(loop_, endpoint_->address(), {}).status().message(),
              HasSubstr("http_listen"));
}

}  // namespace
}  // namespace sheaf
