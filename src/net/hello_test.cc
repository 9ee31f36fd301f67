#include "net/hello.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <future>

#include "model/read_messages.h"
#include "model/refusals.h"
#include "net/rpc_client.h"
#include "net/server.h"
#include "pki/certificates.h"

namespace sheaf {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

constexpr uint16_t kWork = 50;
constexpr uint16_t kLearn = 51;
constexpr Duration kPatience = 60s;
constexpr Uid kFirst{1, 1};
constexpr Uid kSecond{2, 2};

class HelloTest : public testing::Test {
 protected:
  HelloTest() {
    const auto answer = [this](const Bytes&, const Responder& responder) {
      ++served_;
      responder.Send({});
    };
    server_.Handle(kWork, kReadRight, answer, {&work_loop_});
    server_.Handle(kLearn, kReadRight, answer);
    server_.AllowUnfounded({kLearn});
    SHEAF_CHECK(server_.Listen("127.0.0.1:0").ok());
  }

  // The refusal that one call meets, which the server must not have served.
  Refusal RefusalOf(const Hello& caller, Roles expected = kAnyRole) {
    Refusal seen;
    BlockingRpc rpc(
        Security::Insecure(caller),
        {.expected = expected, .on_refusal = [&](const auto&, const Refusal& why) { seen = why; }});
    const Status status = rpc.Call(server_.address(), kWork, {}, kPatience).status();
    EXPECT_EQ(status.code(), Code::kUnavailable);
    EXPECT_THAT(status.message(), HasSubstr(seen.why));
    EXPECT_EQ(served_, 0);
    return seen;
  }

  std::shared_ptr<Connection> Dial(const Security& security, Connection::Handlers handlers) {
    std::shared_ptr<Connection> connection;
    caller_loop_.Call([&] {
      connection = *Connection::Dial(caller_loop_, server_.address(), security, std::move(handlers),
                                     {.purpose = kWork});
    });
    return connection;
  }

  Security node_ = Security::Insecure({.cluster = {"east", kFirst}, .role = Role::kShard, .name = "node-7"});
  std::atomic<int> served_ = 0;
  EventLoop loop_{"server"};
  EventLoop work_loop_{"work"};
  Server server_{loop_, node_};
  EventLoop caller_loop_{"caller"};
};

TEST_F(HelloTest, AnotherNameIsRefusedAndBothSidesKnowWhy) {
  const Refusal refusal = RefusalOf({.cluster = {.name = "west"}});
  EXPECT_EQ(refusal.kind, Refusal::Kind::kAnotherCluster);
  EXPECT_EQ(refusal.peer.cluster, node_.identity().cluster());
  EXPECT_THAT(refusal.why, AllOf(HasSubstr("east"), HasSubstr("west"), HasSubstr("node-7")));
  loop_.Call([] {});
  ASSERT_EQ(node_.identity().RecentRefusals().size(), 1);
  EXPECT_EQ(node_.identity().RecentRefusals()[0].peer.cluster.name, "west");
}

TEST_F(HelloTest, AnotherFoundingIsRefused) {
  EXPECT_THAT(RefusalOf({.cluster = {"east", kSecond}}).why,
              AllOf(HasSubstr(kFirst.ToString()), HasSubstr(kSecond.ToString())));
}

TEST_F(HelloTest, WhatCallersHaveSeenCountsOnlyWithinOneFounding) {
  LocalIdentity& identity = node_.identity();
  identity.SetSkipped({{{2, 5}}});
  identity.NoteSeen(kSecond, 4);
  identity.NoteSeen(kFirst, 7);
  identity.NoteSeen(kFirst, 3);
  identity.NoteSeen({}, 9);
  EXPECT_EQ(identity.highest_seen(), 7);
  EXPECT_EQ(identity.NamedSkipped(), 3);
  EXPECT_EQ(identity.highest_named(), 9);
  identity.SetFounding(kSecond);
  EXPECT_EQ(identity.highest_seen(), 0);
  EXPECT_EQ(identity.NamedSkipped(), 0);
}

TEST_F(HelloTest, AnAbsurdFloorHidesNoSkippedNumberThatIsNamedBeforeOrAfterIt) {
  LocalIdentity& identity = node_.identity();
  identity.SetSkipped({{{2, 99}}});
  identity.NoteSeen({}, 4);
  identity.NoteSeen({}, UINT64_MAX);
  EXPECT_EQ(identity.NamedSkipped(), 4);
  for (const uint64_t floor : {1, 5, 100}) identity.NoteSeen({}, floor);
  EXPECT_EQ(identity.NamedSkipped(), 5);
}

TEST_F(HelloTest, AnUnexpectedRoleIsRefused) {
  const Refusal refusal = RefusalOf({}, AnyOf(Role::kRouter, Role::kController));
  EXPECT_EQ(refusal.kind, Refusal::Kind::kWrongRole);
  EXPECT_THAT(refusal.why, AllOf(HasSubstr("router or controller"), HasSubstr("shard node node-7")));
}

TEST_F(HelloTest, LevelsMustOverlap) {
  const Refusal refusal = RefusalOf({.lowest_level = 90, .highest_level = 91});
  EXPECT_EQ(refusal.kind, Refusal::Kind::kOtherLevel);
  EXPECT_THAT(refusal.why, AllOf(HasSubstr("90 to 91"), HasSubstr(Cat(kLowestLevel, " to "))));
  EXPECT_TRUE(BlockingRpc(Security::Insecure({.highest_level = 91}))
                  .Call(server_.address(), kWork, {}, kPatience)
                  .ok());
}

TEST_F(HelloTest, TheListOfRefusalsIsBounded) {
  for (size_t i = 0; i < 2 * LocalIdentity::kMaxRefusalsKept; ++i)
    RefusalOf({.cluster = {.name = Cat("c", i)}});
  EXPECT_EQ(node_.identity().RecentRefusals().size(), LocalIdentity::kMaxRefusalsKept);
}

TEST_F(HelloTest, TheFirstAnswerBindsAClient) {
  const Security client = Security::Insecure();
  EXPECT_TRUE(BlockingRpc(client).Call(server_.address(), kWork, {}, kPatience).ok());
  EXPECT_EQ(client.identity().cluster(), node_.identity().cluster());
}

TEST_F(HelloTest, ACallerWithNoFoundingMayOnlyLearnItAndThenKeepsItsConnection) {
  const Security spare = Security::Insecure({.role = Role::kShard});
  BlockingRpc rpc(spare);
  EXPECT_TRUE(rpc.Call(server_.address(), kLearn, {}, kPatience).ok());
  EXPECT_THAT(rpc.Call(server_.address(), kWork, {}, kPatience).status().message(),
              HasSubstr("yet to learn"));
  spare.identity().SetFounding(kFirst);
  EXPECT_TRUE(rpc.Call(server_.address(), kWork, {}, kPatience).ok());
}

TEST_F(HelloTest, AnIdleConnectionEndsWhenEitherSideJoinsAnotherCluster) {
  for (const bool server_changes : {false, true}) {
    const Security client = Security::Insecure();
    std::promise<std::string> opened;
    std::promise<Status> closed;
    Dial(client, {.on_close = [&](const Status& why) { closed.set_value(why); },
                  .on_open = [&](Connection& connection) { opened.set_value(connection.peer().name); }});
    EXPECT_EQ(opened.get_future().get(), "node-7");
    work_loop_.Call([] {});
    (server_changes ? node_ : client).identity().SetFounding(kSecond);
    EXPECT_THAT(closed.get_future().get().message(), HasSubstr("another cluster"));
    caller_loop_.Call([] {});
  }
}

TEST_F(HelloTest, AnswersAndErrorsCarryHealth) {
  node_.identity().SetHealth(Health::kBehind);
  for (const auto& [type, code] :
       {std::pair(kWork, Code::kOk), std::pair(uint16_t{99}, Code::kInvalidArgument)}) {
    std::promise<Frame> reply;
    Dial(Security::Insecure(),
         {.on_frame = [&](Connection&, Frame frame) { reply.set_value(std::move(frame)); }})
        ->Send(type, 1, {});
    const Frame frame = reply.get_future().get();
    EXPECT_EQ(frame.health, Health::kBehind);
    EXPECT_EQ(frame.header.code, code);
    caller_loop_.Call([] {});
  }
}

TEST_F(HelloTest, AServerThatHealsDuringALookupDoesNotVouchForIt) {
  for (const Status& outcome : {Status(), Status(Code::kNotFound, "no such table")}) {
    Server server(work_loop_, node_);
    server.Handle(kShardCall, kAnyRight, [&](const Bytes&, const Responder& responder) {
      node_.identity().SetHealth(Health::kServing);
      responder.Reply(outcome);
    });
    server.AllowUnfounded({kShardCall});
    ASSERT_TRUE(server.Listen("127.0.0.1:0").ok());
    node_.identity().SetHealth(Health::kCutOff);
    std::array<std::promise<Frame>, 2> replies;
    std::shared_ptr<Connection> connection;
    const auto keep = [&](Connection&, const Frame& frame) {
      replies.at(frame.header.call - 1).set_value(frame);
    };
    caller_loop_.Call([&] {
      connection =
          *Connection::Dial(caller_loop_, server.address(), Security::Insecure(),
                            {.on_frame = keep, .on_close = [](const Status&) {}}, {kAnyRole, kShardCall});
    });
    for (const uint64_t call : {1, 2}) connection->Send(kShardCall, call, {});
    const Frame first = replies[0].get_future().get();
    EXPECT_EQ(first.header.code, outcome.code());
    EXPECT_EQ(first.health, Health::kCutOff);
    EXPECT_EQ(replies[1].get_future().get().health, Health::kServing);
    caller_loop_.Call([&] { connection->Close(); });
  }
}

void SendHeader(const Fd& socket, uint16_t type, Code code) {
  const FrameHeader header = MakeFrameHeader(type, 0, code, {});
  ASSERT_EQ(send(socket.get(), &header, sizeof header, MSG_NOSIGNAL), sizeof header);
}

// A caller of format 1 begins with a call, and shows the text of a kRefusal frame.
TEST_F(HelloTest, ACallerWithNoHelloIsToldWhyItIsRefused) {
  const SocketAddress address = *SocketAddress::Parse(server_.address());
  const Fd old(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(connect(old.get(), reinterpret_cast<const sockaddr*>(&address.storage), address.size), 0);
  SendHeader(old, kWork, Code::kOk);
  std::array<std::byte, 1024> reply{};
  ASSERT_GT(recv(old.get(), reply.data(), reply.size(), MSG_WAITALL), sizeof(FrameHeader));
  EXPECT_EQ(Load<FrameHeader>(reply.data()).type, kRefusal);
  EXPECT_EQ(Load<FrameHeader>(reply.data()).code, Code::kPermissionDenied);
  EXPECT_THAT(std::string(AsText(reply)), HasSubstr("another version of the protocol"));
  EXPECT_EQ(served_, 0);
}

TEST_F(HelloTest, TheLastReleaseIsAdmittedAndNoLevelBeforeIt) {
  constexpr std::array kRoles{Role::kClient, Role::kShard, Role::kRouter, Role::kController};
  for (const Role role : kRoles) {
    const Hello old{.lowest_level = 2, .highest_level = 3, .role = role, .name = "old"};
    EXPECT_THAT(RefusalOf(old).why, HasSubstr("upgrade the older one"));
    Server server(loop_, Security::Insecure(old));
    ASSERT_TRUE(server.Listen("127.0.0.1:0").ok());
    EXPECT_THAT(BlockingRpc(node_).Call(server.address(), kWork, {}, kPatience).status().message(),
                HasSubstr("upgrade the older one"));
  }
  for (const Role role : kRoles) {
    const Hello last{.lowest_level = 2, .highest_level = 4, .role = role, .name = "last"};
    EXPECT_TRUE(BlockingRpc(Security::Insecure(last)).Call(server_.address(), kLearn, {}, kPatience).ok());
  }
}

TEST_F(HelloTest, AControllerBelowTheCatalogsLevelIsRefusedEvenOnAnOpenConnection) {
  BlockingRpc controller(Security::Insecure({.highest_level = kLowestLevel, .role = Role::kController}));
  BlockingRpc router(Security::Insecure({.highest_level = kLowestLevel, .role = Role::kRouter}));
  const auto is_served = [&](BlockingRpc& rpc) {
    return rpc.Call(server_.address(), kLearn, {}, kPatience).ok();
  };
  EXPECT_TRUE(is_served(controller));
  EXPECT_TRUE(is_served(router));
  node_.identity().SetCatalogLevel(kHighestLevel);
  EXPECT_FALSE(is_served(controller));
  EXPECT_TRUE(is_served(router));
}

TEST_F(HelloTest, ARefusalHasItsReasonWhateverItsText) {
  const auto relay = [&](const Status& refusal) {
    Server server(loop_, Security::Insecure({.role = Role::kShard}));
    server.Handle(kWork, kAnyRight,
                  [&](const Bytes&, const Responder& responder) { responder.Fail(refusal); });
    EXPECT_TRUE(server.Listen("127.0.0.1:0").ok());
    return BlockingRpc(Security::Insecure({})).Call(server.address(), kWork, {}, kPatience).status().reason();
  };
  for (const Status& refusal :
       {RemovedError(7), RetiredError(7, 9), UnservedModelError(), OverLimitError("a", 5)}) {
    ASSERT_NE(refusal.reason(), Reason::kNone);
    const Status only_text(refusal.code(), refusal.message());
    EXPECT_EQ(relay(Reworded(refusal, "no")), refusal.reason());
    EXPECT_EQ(relay(only_text), Reason::kNone);
  }
}

TEST(ClusterNameTest, ACertificateNamesItsClusterAndOpensNoOther) {
  const TempDir dir;
  ASSERT_TRUE(MakeClusterCertificates(dir.path(), {}, "east").ok());
  const CertificateFiles node = CertificateFilesOf(dir.path(), "node");
  EXPECT_THAT(Security::Load({false, node.ca, node.cert, node.key, "west"}).status().message(),
              AllOf(HasSubstr("east"), HasSubstr("west")));

  EventLoop loop("server");
  Server server(loop, *Security::LoadForServer({false, node.ca, node.cert, node.key}, Role::kShard, "n"));
  ASSERT_TRUE(server.Listen("127.0.0.1:0").ok());
  const CertificateFiles other =
      *IssueCertificate(dir.path(), {.name = "o", .rights = {"read"}, .cluster = "west"});
  const Security stranger = *Security::Load({false, other.ca, other.cert, other.key});
  EXPECT_EQ(stranger.identity().cluster().name, "west");
  stranger.identity().SetCluster({.name = "east"});
  EXPECT_THAT(BlockingRpc(stranger).Call(server.address(), kGetMetrics, {}, kPatience).status().message(),
              HasSubstr("is for the cluster west"));
}

}  // namespace
}  // namespace sheaf
