#include "protocol/reachability.h"

#include <gmock/gmock.h>

#include <future>
#include <thread>

namespace sheaf {
namespace {

// A router that advertises the address of `front_`, and has one peer.
class ReachabilityTest : public testing::Test {
 protected:
  ReachabilityTest() {
    front_.Handle(kGetProcessToken, kAnyRight, [this](const Bytes&, const Responder& responder) {
      responder.Reply(ProcessToken{"router", seen_by_itself_});
    });
    peer_.Handle(kCallBack, kAnyRight, [this](const Bytes&, const Responder& responder) {
      responder.Reply(CalledBack{.answerer = {"router", seen_by_peer_}});
    });
    front_.AllowUnfounded({kGetProcessToken});
    SHEAF_CHECK(front_.Listen("127.0.0.1:0").ok() && peer_.Listen("127.0.0.1:0").ok() &&
                older_peer_.Listen("127.0.0.1:0").ok());
    reachability_.emplace(Security::Insecure(), Role::kRouter, NodeInfo{"router", front_.address()});
  }

  // An empty text stands for success.
  bool ComesToSay(const std::string& text) {
    for (const Time end = Now() + 1min; Now() < end; std::this_thread::sleep_for(1ms)) {
      const Status verdict = reachability_->Check();
      if (verdict.ok()) return text.empty();
      if (!text.empty() && verdict.message().find(text) != std::string::npos) return true;
    }
    return false;
  }

  std::atomic<uint64_t> seen_by_itself_ = 0;
  std::atomic<uint64_t> seen_by_peer_ = 0;
  EventLoop loop_{"routers"};
  const Security security_ = Security::Insecure({.role = Role::kRouter, .name = "any"});
  Server front_{loop_, security_};
  Server peer_{loop_, security_};
  Server older_peer_{loop_, security_};
  std::optional<Reachability> reachability_;
};

TEST_F(ReachabilityTest, APeersCallOutweighsTheServersOwn) {
  seen_by_itself_ = reachability_->token().draw;
  reachability_->NoteCalled();
  reachability_->SetPeers({{"peer", peer_.address()}, {"older", older_peer_.address()}});
  EXPECT_TRUE(ComesToSay("peer called"));
  seen_by_itself_ = 0;
  seen_by_peer_ = reachability_->token().draw;
  EXPECT_TRUE(ComesToSay(""));
}

TEST_F(ReachabilityTest, ItsCallsGetThroughAfterARestore) {
  const auto call = [&] {
    const auto answered = std::make_shared<std::promise<Status>>();
    std::future<Status> status = answered->get_future();
    reachability_->Call(front_.address(), [answered](const Result<ProcessToken>& answer) {
      answered->set_value(answer.status());
    });
    return status.get();
  };
  const auto gets_through = [&] {
    for (const Time end = Now() + 20s; Now() < end; std::this_thread::sleep_for(10ms)) {
      if (call().ok()) return true;
    }
    return false;
  };
  const Uid first = Uid::New();
  security_.identity().SetFounding(first);
  ASSERT_TRUE(gets_through());
  security_.identity().SetFounding(Uid::New(), {first});
  EXPECT_TRUE(gets_through());
}

TEST_F(ReachabilityTest, HoweverManyOthersAreSilent) {
  seen_by_itself_ = reachability_->token().draw;
  std::vector<NodeInfo> peers(1000, {"older", older_peer_.address()});
  peers.push_back({"peer", peer_.address()});
  reachability_->SetPeers(peers);
  EXPECT_TRUE(ComesToSay("peer called"));
}

TEST_F(ReachabilityTest, WithNoPeerThatCanTellItsOwnCallIsEnough) {
  reachability_->SetPeers({{"older", older_peer_.address()}});
  EXPECT_TRUE(ComesToSay("router called"));
  seen_by_itself_ = reachability_->token().draw;
  EXPECT_TRUE(ComesToSay(""));
}

TEST_F(ReachabilityTest, AndSoIsThatOfAnyOtherServer) {
  reachability_->SetPeers({});
  EXPECT_TRUE(ComesToSay("router called"));
  reachability_->NoteCalled();
  EXPECT_TRUE(ComesToSay(""));
}

}  // namespace
}  // namespace sheaf
