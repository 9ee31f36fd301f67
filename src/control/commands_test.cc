#include "control/test_cluster.h"

namespace sheaf {
namespace {

class Commands : public ::testing::Test, protected TestCluster {
 protected:
  using TestCluster::Run;

  Commands() : TestCluster(1) {}

  void SetUp() override {
    ASSERT_THAT(Publish(Replace("one")), IsVersion(1));
    Run(1s);
  }

  CommandTicket NewTicket() { return {Uid::New(), GetStatus().command_count}; }
  ChangeVersion Change(VersionAction action) { return {1, action, NewTicket()}; }
  Code Ask(const ChangeVersion& request) { return CallOnce(kChangeVersion, request).status().code(); }
};

TEST_F(Commands, ALateCopyUndoesNothingWhetherOrNotItsRepeatArrived) {
  const ChangeVersion repeated = Change(VersionAction::kUnpin);
  const ChangeVersion abandoned = Change(VersionAction::kUnpin);
  ASSERT_EQ(Ask(repeated), Code::kOk);
  ASSERT_EQ(Ask(Change(VersionAction::kPin)), Code::kOk);
  EXPECT_EQ(Ask(repeated), Code::kOk);
  EXPECT_EQ(Ask(abandoned), Code::kNotLeader);

  for (int i = 0; i < 300; ++i)
    ASSERT_TRUE(CallOnce(kLimitCaller, LimitCaller{"ranker", i, NewTicket()}).ok());
  EXPECT_EQ(Ask(repeated), Code::kNotLeader) << "it is no longer remembered";
  Run(1s);
  EXPECT_TRUE(Saved().versions[0].pinned);
}

TEST_F(Commands, OnlyTheSameSubjectOvertakes) {
  const ChangeVersion pin = Change(VersionAction::kPin);
  const LimitCaller late{"ranker", 0, NewTicket()};
  ASSERT_TRUE(CallOnce(kLimitCaller, LimitCaller{"ranker", std::nullopt, NewTicket()}).ok());
  EXPECT_EQ(Ask(pin), Code::kOk);
  EXPECT_EQ(CallOnce(kLimitCaller, late).status().code(), Code::kNotLeader);
}

TEST_F(Commands, ADeposedLeaderConfirmsNothingThoughItSeesNoChange) {
  ASSERT_EQ(Ask(Change(VersionAction::kPin)), Code::kOk);
  const ChangeVersion again = Change(VersionAction::kPin);
  etcd.AdvanceTime(kLeaderLease + 1s);
  EXPECT_EQ(Ask(again), Code::kUnavailable);
}

TEST_F(Commands, OneThatMayYetBeSavedIsNotToldThatNothingHappened) {
  const ChangeVersion pin = Change(VersionAction::kPin);
  nodes["s0r0"].syncs_witness = nodes["s0r1"].syncs_witness = false;
  EXPECT_EQ(Ask(pin), Code::kUnavailable);
  nodes["s0r0"].syncs_witness = true;
  Run(2s);
  EXPECT_TRUE(Saved().versions[0].pinned);
}

TEST_F(Commands, ThoseOnTheWholeClusterNeedRightsToAllModels) {
  const auto ask = [&](uint16_t type, const auto& request) {
    return CallOnce(type, request, ModelScope{{"search-*", kDefaultModelName}}).status().code();
  };
  EXPECT_EQ(ask(kKeepVersions, KeepVersions{3}), Code::kPermissionDenied);
  EXPECT_EQ(ask(kLimitCaller, LimitCaller{"ranker", 0}), Code::kPermissionDenied);
  EXPECT_EQ(ask(kChangeNode, ChangeNode{"s0r0", NodeAction::kUndrain}), Code::kPermissionDenied);
  EXPECT_EQ(ask(kRecover, Recover{.next_version = 9}), Code::kPermissionDenied);
  EXPECT_EQ(ask(kKeepVersions, KeepVersions()), Code::kOk);
}

TEST_F(Commands, SafeToStopNamesNoOtherModelsKey) {
  ASSERT_TRUE(Write(Replace("secret")).ok());
  const auto reasons = [&](const ModelScope& scope) {
    return JoinNames(Decode<StopVerdict>(*CallOnce(kCheckStop, CheckStop{{"s0r0"}}, scope))->reasons);
  };
  EXPECT_THAT(reasons({}), ::testing::HasSubstr("key secret"));
  EXPECT_THAT(reasons({{"search"}}), ::testing::HasSubstr("open publish of another model"));
}

}  // namespace
}  // namespace sheaf
