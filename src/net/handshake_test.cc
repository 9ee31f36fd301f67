#include "net/handshake.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <future>
#include <set>
#include <thread>

#include "base/thread.h"
#include "net/keyring.h"
#include "net/rpc_client.h"
#include "net/server.h"
#include "net/tls_stream.h"
#include "pki/certificates.h"

namespace sheaf {
namespace {

using testing::ElementsAre;

constexpr Duration kPatience = 60s;
constexpr uint16_t kEcho = 50;

size_t CountHandshakeThreads() {
  return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/task"), [](const auto& task) {
    const Result<std::string> name = ReadFile(task.path() / "comm");
    return name.ok() && *name == "sheaf-handshake\n";
  });
}

class HandshakeTest : public testing::Test {
 protected:
  HandshakeTest() { SHEAF_CHECK(MakeClusterCertificates(folder_.path()).ok()); }

  Credentials FilesOf(const std::string& name) const {
    const CertificateFiles files = CertificateFilesOf(folder_.path(), name);
    return {.ca = files.ca, .cert = files.cert, .key = files.key};
  }
  Security As(const std::string& name) const { return *Security::Load(FilesOf(name)); }

  std::unique_ptr<Server> Serve(const Security& security) {
    auto server = std::make_unique<Server>(loop_, security);
    server->Handle(kEcho, kAnyRight,
                   [](const Bytes& text, const Responder& responder) { responder.Send(text); });
    SHEAF_CHECK(server->Listen("127.0.0.1:0").ok());
    return server;
  }
  static std::string Echo(BlockingRpc& rpc, const std::string& address) {
    return rpc.Call(address, kEcho, {}, kPatience).status().ToString();
  }

  // `watcher` runs wherever OpenSSL works on a handshake of `security`, and must outlive those.
  static void Watch(const Security& security, std::function<void()>& watcher) {
    SSL_CTX* context = security.keys()->context.get();
    SSL_CTX_set_app_data(context, &watcher);
    SSL_CTX_set_info_callback(context, [](const SSL* ssl, int, int) {
      (*static_cast<std::function<void()>*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl))))();
    });
  }

  // The thread stops within a step until Resume(), as if it had lost its processor.
  void Stall() {
    std::future<void> stalled = stalled_.get_future();
    Watch(staller_.emplace(As("reader")), stall_);
    loop_.Call([&] { Begin(*staller_, /*is_server=*/false)->Advance({}, [](const Handshake::Step&) {}); });
    stalled.wait();
  }
  void Resume() { resumed_.set_value(); }

  std::shared_ptr<Handshake> Begin(const Security& security, bool is_server) {
    return *security.handshakes().Begin(loop_, security.keys(),
                                        is_server ? HandshakeSide::kServer : HandshakeSide::kClient);
  }
  static Bytes FirstFlight(const Security& security) {
    const std::unique_ptr<TlsStream> tls =
        *TlsStream::Start(security.keys()->context.get(), /*is_server=*/false);
    SHEAF_CHECK(tls->Handshake().ok());
    return tls->TakeOutput();
  }

  TempDir folder_;
  std::promise<void> stalled_;
  std::promise<void> resumed_;
  std::function<void()> stall_ = [this, is_first = true]() mutable {
    if (!std::exchange(is_first, false)) return;
    stalled_.set_value();
    resumed_.get_future().wait();
  };
  std::optional<Security> staller_;
  EventLoop loop_{"test"};
};

TEST_F(HandshakeTest, InAServerOneThreadOfLowPriorityWorksForAllWhoDialOrAccept) {
  std::mutex mutex;
  std::set<std::tuple<std::thread::id, int>> workers;
  std::function<void()> note = [&] {
    const std::lock_guard lock(mutex);
    EXPECT_NE(EventLoop::Current(), &loop_);
    EXPECT_NE(sched_getscheduler(0), SCHED_IDLE);  // which starves
    workers.emplace(std::this_thread::get_id(), SchedulingRank());
  };
  const std::array all = {*Security::LoadForServer(FilesOf("node"), Role::kShard, "one"), As("reader"),
                          As("publisher")};
  for (const Security& security : all) Watch(security, note);
  const std::unique_ptr<Server> server = Serve(all[0]);
  BlockingRpc reader(all[1]);
  BlockingRpc publisher(all[2]);
  EXPECT_EQ(Echo(reader, server->address()), "ok");
  EXPECT_EQ(Echo(publisher, server->address()), "ok");
  const std::lock_guard lock(mutex);
  EXPECT_THAT(workers, ElementsAre(testing::FieldsAre(testing::_, std::max(10, SchedulingRank()))));
}

TEST_F(HandshakeTest, AClientsKeepsItsPriority) {
  std::atomic<int> rank = INT_MAX;
  std::function<void()> note = [&] { rank = SchedulingRank(); };
  const Security reader = As("reader");
  Watch(reader, note);
  const std::unique_ptr<Server> server = Serve(As("node"));
  BlockingRpc rpc(reader);
  EXPECT_EQ(Echo(rpc, server->address()), "ok");
  EXPECT_EQ(rank, std::max(0, SchedulingRank()));
}

TEST_F(HandshakeTest, AClientThatIsConnectingDoesNotWaitForIt) {
  const Security reader = As("reader");
  const Security node = As("node");
  const std::unique_ptr<Server> server = Serve(node);
  Stall();
  const HandshakeThread::Bypass connecting(reader);
  const HandshakeThread::Bypass accepting(node);  // It shares the process's thread.
  BlockingRpc rpc(reader);
  EXPECT_EQ(Echo(rpc, server->address()), "ok");
  Resume();
}

TEST_F(HandshakeTest, AControllersKeepsItsPriority) {
  std::atomic<int> rank = INT_MAX;
  std::function<void()> note = [&] { rank = SchedulingRank(); };
  const Security controller = *Security::LoadForServer(FilesOf("controller"), Role::kController, "one");
  Watch(controller, note);
  const std::unique_ptr<Server> server = Serve(controller);
  BlockingRpc rpc(As("admin"));
  EXPECT_EQ(Echo(rpc, server->address()), "ok");
  EXPECT_EQ(rank, std::max(0, SchedulingRank()));
}

TEST_F(HandshakeTest, TheThreadStartsOnNeedAndEndsWithItsLastUser) {
  {
    const std::unique_ptr<Server> server = Serve(As("node"));
    BlockingRpc rpc(As("reader"));
    EXPECT_EQ(CountHandshakeThreads(), 0);
    EXPECT_EQ(Echo(rpc, server->address()), "ok");
    EXPECT_EQ(CountHandshakeThreads(), 1);
  }
  // A thread stays listed for a moment after it has been joined.
  for (const Time end = Now() + kPatience; CountHandshakeThreads() > 0 && Now() < end;)
    std::this_thread::yield();
  EXPECT_EQ(CountHandshakeThreads(), 0);
}

TEST_F(HandshakeTest, WhileTheThreadHasNoProcessorCallsAreAnsweredAndDialsCanBeGivenUp) {
  const std::unique_ptr<Server> server = Serve(As("node"));
  BlockingRpc connected(As("reader"));
  EXPECT_EQ(Echo(connected, server->address()), "ok");
  Stall();
  {
    BlockingRpc impatient(As("reader"));
    EXPECT_EQ(impatient.Call(server->address(), kEcho, {}, 50ms).status().code(), Code::kDeadlineExceeded);
  }
  BlockingRpc patient(As("reader"));
  std::future<std::string> answer = std::async([&] { return Echo(patient, server->address()); });
  EXPECT_EQ(Echo(connected, server->address()), "ok");
  Resume();
  EXPECT_EQ(answer.get(), "ok");
}

TEST_F(HandshakeTest, AHandshakeEndsThoughOtherThreadsWantItsProcessorWhole) {
  const std::vector<int> allowed = AllowedCpus();
  ASSERT_TRUE(PinThread(std::span(allowed).first(1)).ok());
  loop_.Call([&] { ASSERT_TRUE(PinThread(std::span(allowed).first(1)).ok()); });
  {
    std::array<std::jthread, 4> spinners;
    for (std::jthread& spinner : spinners) {
      spinner = std::jthread([](const std::stop_token& stop) {
        while (!stop.stop_requested()) continue;
      });
    }
    const std::unique_ptr<Server> server = Serve(As("node"));
    BlockingRpc rpc(As("reader"));
    EXPECT_EQ(Echo(rpc, server->address()), "ok");
  }
  EXPECT_TRUE(PinThread(allowed).ok());
}

TEST_F(HandshakeTest, DialsWaitForOnlyOneOfACrowdOfCallersWhoAreGreetedNewestFirst) {
  const Security node = As("node");
  Stall();
  std::vector<std::string> order;
  std::promise<void> ended;
  loop_.Call([&] {
    for (const std::string name : {"dial 1", "oldest", "middle", "dial 2", "newest", "gone"}) {
      const bool is_server = !name.starts_with("dial");
      const std::shared_ptr<Handshake> handshake = Begin(node, is_server);
      handshake->Advance(is_server ? FirstFlight(node) : Bytes(), [&, name](const Handshake::Step& step) {
        EXPECT_FALSE(step.output.empty());
        order.push_back(name);
        if (order.size() == 5) ended.set_value();
      });
      if (name == "gone") handshake->Abandon();
    }
  });
  Resume();
  ended.get_future().wait();
  loop_.Call([&] { EXPECT_THAT(order, ElementsAre("newest", "dial 1", "dial 2", "middle", "oldest")); });
}

TEST_F(HandshakeTest, OneThatIsDisplacedWhileItWaitsItsTurnEndsAtOnce) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const Fd caller(ends[1]);
  ASSERT_EQ(write(caller.get(), "\x16", 1), 1);
  std::promise<void> closed;
  std::weak_ptr<EventLoop::Watcher> waiting;
  Stall();
  loop_.Call([&] {
    const std::shared_ptr<EventLoop::Watcher> accepted = *Connection::Accept(
        loop_, Fd(ends[0]), As("node"), {.on_close = [&](const Status&) { closed.set_value(); }});
    accepted->OnEvents(EPOLLIN);
    waiting = accepted;
    shutdown(ends[0], SHUT_RDWR);
  });
  EXPECT_EQ(closed.get_future().wait_for(20s), std::future_status::ready);  // less than a handshake may take
  loop_.Call([] {});  // The loop lets go at the end of its turn.
  loop_.Call([&] { EXPECT_TRUE(waiting.expired()); });
  Resume();
}

#ifndef SHEAF_TSAN  // which lets no child of a process with threads start one
TEST_F(HandshakeTest, AChildOfForkStartsAThreadOfItsOwn) {
  const std::unique_ptr<Server> server = Serve(As("node"));
  BlockingRpc parents(As("reader"));
  EXPECT_EQ(Echo(parents, server->address()), "ok");
  const pid_t child = fork();
  if (child == 0) {
    BlockingRpc own(As("reader"));
    _exit(Echo(own, server->address()) == "ok" ? 0 : 1);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}
#endif

}  // namespace
}  // namespace sheaf
