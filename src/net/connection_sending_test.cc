// Frames from several threads, through a full socket.
#include <gtest/gtest.h>

#include <condition_variable>
#include <future>
#include <thread>

#include "base/random.h"
#include "net/connection.h"
#include "net/server.h"
#include "pki/certificates.h"

namespace sheaf {
namespace {

constexpr uint16_t kNote = 50;
constexpr Duration kPatience = 60s;

Bytes Filled(size_t size, uint64_t call) {
  return Bytes::Copy(AsBytes(std::string(size, static_cast<char>(call))));
}

class SendingTest : public testing::TestWithParam<bool> {
 protected:
  SendingTest() {
    SHEAF_CHECK(MakeClusterCertificates(folder_.path()).ok());
    listener_ = *Listener::Open(receiving_, "127.0.0.1:0", [this, security = As("node")](Fd socket) {
      const auto note = [this](Connection&, Frame frame) {
        const std::lock_guard lock(mutex_);
        frames_.push_back(std::move(frame));
        arrival_.notify_all();
      };
      EXPECT_TRUE(Connection::Accept(receiving_, std::move(socket), security, {.on_frame = note}).ok());
    });
    sender_ = Dial();
  }

  Security As(std::string_view name) const {
    const CertificateFiles files = CertificateFilesOf(folder_.path(), name);
    return GetParam() ? *Security::Load({.ca = files.ca, .cert = files.cert, .key = files.key})
                      : Security::Insecure();
  }

  std::shared_ptr<Connection> Dial() {
    const auto opened = std::make_shared<std::promise<void>>();
    const Security security = As("reader");
    std::shared_ptr<Connection> connection;
    sending_.Call([&] {
      connection = *Connection::Dial(sending_, listener_->address(), security,
                                     {.on_open = [opened](Connection&) { opened->set_value(); }});
    });
    opened->get_future().get();
    return connection;
  }

  // Waits for so many frames in all.
  std::vector<Frame> Await(size_t count) {
    std::unique_lock lock(mutex_);
    EXPECT_TRUE(arrival_.wait_for(lock, kPatience, [&] { return frames_.size() >= count; }));
    return frames_;
  }

  TempDir folder_;
  std::mutex mutex_;
  std::condition_variable arrival_;
  std::vector<Frame> frames_;
  EventLoop receiving_{"receiving"};
  EventLoop sending_{"sending"};
  std::unique_ptr<Listener> listener_;
  std::shared_ptr<Connection> sender_;
};
INSTANTIATE_TEST_SUITE_P(PlainAndTls, SendingTest, testing::Bool());

// With TLS, a nonce out of turn would fail its record.
TEST_P(SendingTest, EachThreadsFramesArriveInOrderThroughAFullSocket) {
  constexpr uint64_t kThreads = 4;
  constexpr uint64_t kEach = 300;
  const auto size_of = [](uint64_t call) { return Random(call).Below(call % 7 == 0 ? 300'000 : 20'000); };
  const auto send = [&](uint64_t thread) {
    for (uint64_t call = thread * kEach; call < (thread + 1) * kEach; ++call)
      sender_->Send(kNote, call, Filled(size_of(call), call));
  };
  receiving_.Call([&] {  // it reads nothing meanwhile
    std::vector<std::jthread> threads;
    while (threads.size() < kThreads) threads.emplace_back(send, threads.size());
    threads.clear();
    EXPECT_GT(sender_->unsent_bytes(), 0);
  });

  std::array<uint64_t, kThreads> seen{};
  for (const Frame& frame : Await(kThreads * kEach)) {
    const uint64_t call = frame.header.call;
    ASSERT_EQ(call % kEach, seen.at(call / kEach)++);
    ASSERT_TRUE(AsText(frame.payload) == AsText(Filled(size_of(call), call))) << call;
  }
}

}  // namespace
}  // namespace sheaf
