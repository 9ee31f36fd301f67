#include "calls/links.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <filesystem>
#include <set>
#include <thread>

namespace sheaf {
namespace {

class IdleOwner final : public Links::Owner {
  void OnCallerNews() override {}
};

template <class Condition>
void Await(Condition condition) {
  for (const Time give_up = Now() + 60s; !condition(); std::this_thread::sleep_for(1ms))
    ASSERT_LT(Now(), give_up);
}

// One peer hangs up on every dial, until the next is seconds away. The other is sound at first.
TEST(LinksTest, LosingAPeerEndsTheWaitForTheOthers) {
  constexpr int kManyDials = 10;
  EventLoop servers("servers");
  std::atomic<int> dials_of_first = 0;
  std::atomic<int> dials_of_second = 0;
  Fd last_dial;
  std::shared_ptr<Connection> sound;
  const auto first = *Listener::Open(servers, "127.0.0.1:0", [&](Fd socket) {
    shutdown(socket.get(), SHUT_WR);
    if (dials_of_first + 1 == kManyDials) last_dial = std::move(socket);
    ++dials_of_first;
  });
  const auto second = *Listener::Open(servers, "127.0.0.1:0", [&](Fd socket) {
    if (dials_of_second++ > 0) return;
    sound =
        *Connection::Accept(servers, std::move(socket), Security::Insecure({.role = Role::kShard}),
                            {.on_frame = [](Connection&, const Frame&) {}, .on_close = [](const Status&) {}});
  });

  EventLoop loop("links");
  IdleOwner owner;
  HedgedCaller::Counters counters;
  std::optional<Links> links;
  loop.Call([&] {
    links.emplace(loop, owner, Security::Insecure(), /*defences=*/true, counters);
    links->Keep({{{"first", first->address()}}, {{"second", second->address()}}}, {.all = {0, 1}});
  });
  Await([&] { return dials_of_first >= kManyDials; });
  // A link that is still dialling has no wait to end. It closes its socket as that wait begins.
  Await([&] {
    char byte = 0;
    const ssize_t read = recv(last_dial.get(), &byte, 1, MSG_DONTWAIT);
    return read == 0 || (read < 0 && errno != EAGAIN);
  });
  Await([&] {
    bool connected = false;
    loop.Call([&] { connected = links->any_connected(); });
    return connected;
  });
  servers.Call([&] { sound->Close(); });
  Await([&] { return dials_of_second >= 5; });
  EXPECT_GT(dials_of_first, kManyDials);
  loop.Call([&] { links.reset(); });
}

struct NotedCall final : HedgedCaller::Call {
  Status Accept(Frame /*reply*/, PeerId /*peer*/) override { return {}; }
  void OnEnd(const Status& /*outcome*/) override { ended = true; }

  bool ended = false;
};

// As when a rebalance has brought a new shard, whose node is slow to greet. The caller's clock stands still.
TEST(LinksTest, APeerThatWasFirstDialledJustNowHasNotLongBeenOutOfReach) {
  EventLoop servers("servers");
  std::vector<Fd> ungreeted;
  const auto listener =
      *Listener::Open(servers, "127.0.0.1:0", [&](Fd socket) { ungreeted.push_back(std::move(socket)); });

  EventLoop loop("links");
  IdleOwner owner;
  HedgedCaller::Counters counters;
  std::optional<Links> links;
  const Time dialled = Now();
  loop.Call([&] {
    links.emplace(loop, owner, Security::Insecure(), /*defences=*/true, counters);
    links->Keep({{{"new", listener->address()}}}, {.all = {0}});
  });
  const std::array<PeerId, 1> candidates = {0};
  NotedCall call;
  call.candidates = candidates;
  call.wanted_by = call.deadline = dialled + 3s;
  call.gives_way = true;
  Await([&] {
    bool is_slow = false;
    loop.Call([&] { is_slow = links->States(Now()).at(0).detail.find("silent") != std::string::npos; });
    return is_slow;
  });
  loop.Call([&] {
    links->caller().Start(call, dialled);
    links->caller().Tick(dialled + 1s);
    EXPECT_FALSE(call.ended);
    links->caller().Tick(dialled + 1500ms);
    EXPECT_TRUE(call.ended);
    links.reset();
  });
  servers.Call([&] { ungreeted.clear(); });
}

// A slow machine only raises the bound.
TEST(LinksTest, ADialThatAMachineHasTakenIsRepeatedOnlyAfterTheLongestSilence) {
  EventLoop loop("links");
  std::vector<Fd> ungreeted;
  std::atomic<int> dials = 0;
  const auto listener = *Listener::Open(loop, "127.0.0.1:0", [&](Fd socket) {
    ungreeted.push_back(std::move(socket));
    ++dials;
  });
  IdleOwner owner;
  HedgedCaller::Counters counters;
  std::optional<Links> links;
  const Time began = Now();
  loop.Call([&] {
    links.emplace(loop, owner, Security::Insecure(), /*defences=*/true, counters);
    links->Keep({{{"busy", listener->address()}}}, {.all = {0}});
  });
  Await([&] { return dials >= 2; });
  EXPECT_LE(dials, 1 + ((Now() - began) / Connection::kLongestSilence));
  loop.Call([&] { links.reset(); });
}

// A router and a hundred nodes, all of which greet.
class ManyLinksTest : public testing::Test {
 protected:
  static constexpr PeerId kNodes = 100;

  ManyLinksTest() {
    for (PeerId node = 1; node <= kNodes; ++node) {
      peers_.push_back({{std::to_string(node), nodes_->address()}});
      wanted_.all.push_back(node);
    }
    loop_.Call([&] { links_.emplace(loop_, owner_, Security::Insecure(), /*defences=*/true, counters_); });
  }
  ~ManyLinksTest() override {
    loop_.Call([&] { links_.reset(); });
  }

  std::unique_ptr<Listener> Greeter(Role role) {
    return *Listener::Open(servers_, "127.0.0.1:0", [this, role](Fd socket) {
      std::ignore = Connection::Accept(
          servers_, std::move(socket), Security::Insecure({.role = role}),
          {.on_frame = [](Connection&, const Frame&) {}, .on_close = [](const Status&) {}});
    });
  }
  // On the loop.
  std::set<std::string> NodesDialled() {
    std::set<std::string> names;
    for (const PeerMetrics& peer : links_->States(Now())) {
      if (!peer.is_router) names.insert(peer.name);
    }
    return names;
  }
  // On the loop, which alone opens and closes them. It asks the kernel.
  size_t SocketsToNodes() const {
    size_t count = 0;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      sockaddr_in peer{};
      socklen_t size = sizeof(peer);
      if (getpeername(std::stoi(entry.path().filename()), reinterpret_cast<sockaddr*>(&peer), &size) != 0)
        continue;
      count += nodes_->address() == Cat("127.0.0.1:", ntohs(peer.sin_port)) ? 1 : 0;
    }
    return count;
  }
  // On the loop.
  void Start(NotedCall& call, std::span<const PeerId> candidates) {
    call.candidates = candidates;
    call.wanted_by = call.deadline = Now() + 1h;
    links_->caller().Start(call, Now());
  }
  // On the loop. Under a ration of one, it dials the first of `nodes` for `call`.
  void SpendRation(NotedCall& call, const std::vector<PeerId>& nodes) {
    links_->Keep(peers_, {.all = nodes, .ration = 1});
    Start(call, std::span(nodes).first(1));
    links_->DialNext();
  }
  template <class Condition>
  void AwaitOnLoop(Condition condition) {
    Await([&] {
      bool holds = false;
      loop_.Call([&] { holds = condition(); });
      return holds;
    });
  }

  EventLoop servers_{"servers"};
  const std::unique_ptr<Listener> router_ = Greeter(Role::kRouter);
  const std::unique_ptr<Listener> nodes_ = Greeter(Role::kShard);
  std::vector<Peer> peers_ = {{{"router", router_->address()}, PeerKind::kRouter}};
  Links::Wanted wanted_{.some = {0}, .enough = 1};
  EventLoop loop_{"links"};
  IdleOwner owner_;
  HedgedCaller::Counters counters_;
  std::optional<Links> links_;
};

TEST_F(ManyLinksTest, NodesAreDialledInTurn) {
  loop_.Call([&] {
    links_->Keep(peers_, wanted_);
    EXPECT_EQ(NodesDialled().size(), 1);
  });
  AwaitOnLoop([&] { return NodesDialled().size() >= 10; });
}

TEST_F(ManyLinksTest, WithNoRouterToServeMeanwhileAllAreDialledAtOnce) {
  loop_.Call([&] {
    links_->Keep(peers_, {.all = wanted_.all});
    EXPECT_EQ(NodesDialled().size(), kNodes);
  });
}

TEST_F(ManyLinksTest, WhileARouterServesAFallbackIsDialledOnlyForACallThatWaitsForIt) {
  loop_.Call([&] { links_->Keep(peers_, {.some = {0}, .enough = 1}); });
  AwaitOnLoop([&] { return links_->any_connected(); });
  loop_.Call([&] {
    wanted_.fallbacks = wanted_.all;
    links_->Keep(peers_, wanted_);
    EXPECT_EQ(NodesDialled().size(), 0);

    const std::array<PeerId, 3> candidates = {70, 20, 90};
    NotedCall call;
    Start(call, candidates);
    EXPECT_TRUE(links_->caller().IsEarly(call));
    links_->DialNext();
    EXPECT_EQ(NodesDialled(), std::set<std::string>{"70"});
    links_->caller().Cancel(call);
  });
}

TEST_F(ManyLinksTest, UnderARationNodesAreDialledOnlyForCallsAndTakeThePlacesOfSilentOnes) {
  std::array<NotedCall, 10> calls;
  const std::vector<PeerId> nodes = wanted_.all;
  loop_.Call([&] {
    links_->Keep(peers_, {.all = nodes, .ration = 6});
    EXPECT_TRUE(links_->settled());
  });
  for (size_t i = 0; i < calls.size(); ++i) {
    loop_.Call([&] {
      Start(calls[i], std::span(nodes).subspan(i, 1));
      links_->DialNext();
    });
    const auto is_in_reach = [&](const NotedCall& call) { return !links_->caller().IsOutOfReach(call); };
    AwaitOnLoop([&] { return is_in_reach(calls[i]); });
    loop_.Call([&] {
      links_->caller().Cancel(calls[i]);
      EXPECT_LE(NodesDialled().size(), i + 1);
      EXPECT_LE(SocketsToNodes(), 6);
      EXPECT_GE(SocketsToNodes(), std::ranges::count_if(calls, is_in_reach));
    });
  }
  loop_.Call([&] { links_.reset(); });
}

TEST_F(ManyLinksTest, UnderARationThatIsSpentAnIdleThreadGivesItsPlaceBack) {
  NotedCall call;
  const std::vector<PeerId> nodes = {1};
  loop_.Call([&] {
    SpendRation(call, nodes);
    links_->caller().Cancel(call);
    EXPECT_EQ(NodesDialled().size(), 1);
  });
  // If it was too slow to greet, it has failed instead.
  AwaitOnLoop([&] {
    const std::vector<PeerMetrics> states = links_->States(Now());
    return states.empty() || states.front().detail.find("went silent") != std::string::npos;
  });
}

// A slow machine only lets the rule be met.
TEST_F(ManyLinksTest, UnderARationANodeThatHasJustBeenCalledKeepsItsPlaceHoweverLongItWasIdle) {
  std::array<NotedCall, 3> calls;
  const std::vector<PeerId> nodes = wanted_.all;
  loop_.Call([&] {
    SpendRation(calls[0], nodes);
    links_->caller().Cancel(calls[0]);
  });
  AwaitOnLoop([&] { return links_->any_connected(); });
  std::this_thread::sleep_for(2 * HedgedCaller::kSilence);
  loop_.Call([&] {
    const Time called_at = Now();
    const bool was_connected = links_->any_connected();
    Start(calls[1], std::span(nodes).subspan(0, 1));
    Start(calls[2], std::span(nodes).subspan(1, 1));
    links_->DialNext();
    EXPECT_TRUE(links_->any_connected() || !was_connected || Now() - called_at >= HedgedCaller::kSilence);
    links_.reset();
  });
}

// Likewise.
TEST_F(ManyLinksTest, UnderARationANodeWhoseReplyIsArrivingKeepsItsPlace) {
  Fd nodes_end;
  const auto node = *Listener::Open(loop_, "127.0.0.1:0", [&](Fd socket) {
    nodes_end = Fd(dup(socket.get()));
    std::ignore =
        Connection::Accept(loop_, std::move(socket), Security::Insecure({.role = Role::kShard}),
                           {.on_frame = [](Connection&, const Frame&) {}, .on_close = [](const Status&) {}});
  });
  peers_[1].info.address = node->address();
  const std::vector<PeerId> nodes = {1};
  NotedCall call;
  loop_.Call([&] { SpendRation(call, nodes); });
  AwaitOnLoop([&] { return links_->any_connected(); });
  loop_.Call([&] { links_->caller().Cancel(call); });  // or it would be dialled again
  std::this_thread::sleep_for(500ms);
  const Time sent = Now();
  loop_.Call([&] { send(nodes_end.get(), "x", 1, MSG_NOSIGNAL); });
  bool has_read_it = false;
  AwaitOnLoop([&] { return AllAcknowledged(nodes_end) || Now() - sent >= 1s; });
  for (int turn = 0; turn < 3; ++turn) loop_.Call([&] { has_read_it = links_->any_connected(); });
  std::this_thread::sleep_until(sent + 800ms);
  loop_.Call([&] {
    EXPECT_TRUE(links_->any_connected() || !has_read_it || Now() - sent >= 1s);
    links_.reset();
  });
}

}  // namespace
}  // namespace sheaf
