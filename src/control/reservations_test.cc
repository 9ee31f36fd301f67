#include "control/test_cluster.h"

namespace sheaf {
namespace {

class Reserving : public ::testing::Test, protected TestCluster {
 protected:
  using TestCluster::Run;

  void SetUp() override {
    ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
    Run(1s);
  }

  Result<Empty> Reserve(const std::string& holder, const std::vector<std::string>& names) {
    return Call<Empty>(kReserveStop, ReserveStop{holder, names, 60s});
  }
  bool IsSafe(const std::string& name) { return Call<StopVerdict>(kCheckStop, CheckStop{{name}})->safe; }
};

TEST_F(Reserving, OfTwoWhoAskAtOnceForReplicasOfOneShardOnlyTheFirstGetsLeave) {
  Send(kReserveStop, ReserveStop{"kernel", {"s0r0"}, 60s});
  EXPECT_THAT(Reserve("upgrade", {"s0r1"}), FailsWith(Code::kConflict, "kernel has reserved s0r0"));
  EXPECT_THAT(Reserve("upgrade", {"s0r0"}), FailsWith(Code::kConflict, "kernel has reserved s0r0"));
  EXPECT_FALSE(IsSafe("s0r2"));
  EXPECT_TRUE(Reserve("kernel", {"s0r0"}).ok());

  ASSERT_TRUE(Reserve("upgrade", {}).ok());
  EXPECT_FALSE(IsSafe("s0r1"));
  ASSERT_TRUE(Reserve("kernel", {}).ok());
  EXPECT_TRUE(IsSafe("s0r1"));
  EXPECT_TRUE(Reserve("upgrade", {"s0r1"}).ok());
}

TEST_F(Reserving, ItOutlastsARestartAndAnElectionButNotItsTime) {
  ASSERT_TRUE(Reserve("kernel", {"s0r0"}).ok());
  Restart("s0r0");
  Run(10s);
  Elect();
  Run(50s);
  EXPECT_THAT(Reserve("upgrade", {"s0r1"}), FailsWith(Code::kConflict, "kernel"));
  Run(20s);
  EXPECT_TRUE(Reserve("upgrade", {"s0r1"}).ok());
}

TEST_F(Reserving, ANodeThatStoppedJustBeforeItsReleaseDoesNotCountAsUp) {
  ASSERT_TRUE(Reserve("kernel", {"s0r0"}).ok());
  nodes.at("s0r0").running = false;
  ASSERT_TRUE(Reserve("kernel", {}).ok());
  for (const char* holder : {"upgrade", "kernel"})
    EXPECT_THAT(Reserve(holder, {"s0r1"}), FailsWith(Code::kConflict, "shard 0"));
}

TEST_F(Reserving, ALateCopyOfAReleaseEndsNoLaterReservation) {
  const ReserveStop late{.holder = "kernel", .ticket = {Uid::New(), GetStatus().command_count}};
  ASSERT_TRUE(Reserve("kernel", {"s0r0"}).ok());
  EXPECT_FALSE(CallOnce(kReserveStop, late).ok());
  EXPECT_FALSE(IsSafe("s0r1"));
}

TEST_F(Reserving, OneWhoWaitsIsHeldUpOnlyByTheDraftsThatCameBefore) {
  const DraftRef earlier = *Write(Replace("earlier"));
  const StopVerdict first = *Call<StopVerdict>(kCheckStop, CheckStop{{"s0r0"}});
  ASSERT_TRUE(Write(Replace("later")).ok());
  const ReserveStop request{.holder = "kernel", .nodes = {"s0r0"}, .lasts = 60s, .turn = first.turn};
  EXPECT_THAT(Call<Empty>(kReserveStop, request), FailsWith(Code::kConflict, "key earlier"));
  ASSERT_TRUE(Call<DraftStatus>(kCancelDraft, CancelDraft{earlier}).ok());
  EXPECT_FALSE(IsSafe("s0r0"));
  EXPECT_TRUE(Call<Empty>(kReserveStop, request).ok());
}

TEST_F(Reserving, ATurnIsLostWhenAReplicaThatWouldStayRestarts) {
  const StopVerdict first = *Call<StopVerdict>(kCheckStop, CheckStop{{"s0r0"}});
  ASSERT_TRUE(Write(Replace("later")).ok());
  const auto ask = [&] { return *Call<StopVerdict>(kCheckStop, CheckStop{{"s0r0"}, first.turn}); };
  Restart("s1r1");
  Run(5s);
  EXPECT_TRUE(ask().safe);
  Restart("s0r1");
  Run(5s);
  EXPECT_THAT(ask().reasons, ::testing::ElementsAre(::testing::HasSubstr("key later")));
  nodes.at("s0r1").running = false;
  EXPECT_FALSE(ask().turn.has_value());
}

TEST_F(Reserving, ABadRequestChangesNothing) {
  ASSERT_TRUE(Reserve("kernel", {"s0r0"}).ok());
  EXPECT_THAT(Reserve("kernel", {"nobody"}), FailsWith(Code::kNotFound, "nobody"));
  EXPECT_THAT(Reserve("", {"s1r0"}), FailsWith(Code::kInvalidArgument, "name"));
  EXPECT_THAT(CallOnce(kReserveStop, ReserveStop{"kernel", {"s1r0"}, 25h}),
              FailsWith(Code::kInvalidArgument, "lasts"));
  EXPECT_THAT(CallOnce(kReserveStop, ReserveStop{"kernel"}, ModelScope{{"ads"}}),
              FailsWith(Code::kPermissionDenied, "whole cluster"));
  EXPECT_THAT(Saved().reservations, ::testing::ElementsAre(::testing::Key("s0r0")));
}

TEST(Reservations, HoldersInDifferentShardsLeaveMostWitnessesUp) {
  TestCluster cluster(9);
  // No zone has most witnesses, so this puts them in five shards.
  for (auto& [name, node] : cluster.nodes) node.description.info.zone = name.ends_with("r0") ? name : "";
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1));
  cluster.Run(5s);
  const std::vector<WitnessId> witnesses = cluster.Saved().witnesses;
  size_t granted = 0;
  for (const WitnessId& witness : witnesses)
    granted += cluster.Call<Empty>(kReserveStop, ReserveStop{witness.name, {witness.name}, 60s}).ok() ? 1 : 0;
  EXPECT_EQ(granted, witnesses.size() / 2);
}

TEST(Reservations, AThirdOf540NodesCanBeReservedAndRestartedAtATime) {
  constexpr uint32_t kShards = 180;
  TestCluster cluster(kShards);
  for (auto& [name, node] : cluster.nodes) node.description.info.zone = name.substr(name.size() - 1);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1));
  std::map<std::string, std::vector<std::string>> zones;
  for (const auto& [name, node] : cluster.nodes) zones[node.description.info.zone].push_back(name);
  for (const auto& [zone, names] : zones) {
    cluster.Run(200ms);
    ASSERT_EQ(cluster.Call<Empty>(kReserveStop, ReserveStop{"roll", names, 60s}).status().message(), "");
    const std::string& other = zones.at(zone == "0" ? "1" : "0").back();
    EXPECT_FALSE(cluster.Call<Empty>(kReserveStop, ReserveStop{"other", {other}, 60s}).ok());
    for (const std::string& name : names) cluster.Restart(name);
    ASSERT_TRUE(cluster.Call<Empty>(kReserveStop, ReserveStop{"roll"}).ok());
  }
}

}  // namespace
}  // namespace sheaf
