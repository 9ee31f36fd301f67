// What one model does must cost no other its versions, its keys or its turn.
#include "control/retry_keys.h"
#include "control/test_cluster.h"

namespace sheaf {
namespace {

using testing::Contains;

BeginDraft InOther(BeginDraft request) {
  request.model = "other";
  return request;
}

class IsolationTest : public testing::Test, public TestCluster {
 protected:
  using TestCluster::Run;

  IsolationTest() : TestCluster(1) {}
};

TEST(Isolation, EachModelRemembersItsOwnKeysAndTries) {
  Catalog catalog;
  catalog.models["other"].serial = 5;
  const BeginDraft request = TestCluster::Replace("published");
  const DraftRecord tried{.key = "tried", .began_at = 1};
  RememberPublished(catalog, {.key = request.key, .fingerprint = Fingerprint(request)}, 1, 0);
  RememberTry(catalog, tried);
  for (uint64_t i = 0; i < kRememberedKeys + 10; ++i) {
    RememberPublished(catalog, {.key = Cat(i), .model = "other"}, i + 2, 0);
    RememberTry(catalog, {.key = Cat("try ", i), .model = Cat("never made ", i)});
  }
  EXPECT_TRUE(*IsRetry(catalog, request));
  EXPECT_EQ(BaseOfFirstTry(catalog, tried), 1);
  EXPECT_EQ(catalog.used_keys.size(), kRememberedKeys + 1);
  EXPECT_LT(catalog.tried_keys.size(), kRememberedKeys);
}

TEST(Isolation, ARebalanceLeavesTheShardCountOfAModelThatIsOnlyHeldOrOpen) {
  for (const bool is_held : {true, false}) {
    TestCluster cluster(2);
    ASSERT_THAT(cluster.Publish(TestCluster::Replace("1")), IsVersion(1));
    BeginDraft first = InOther(TestCluster::Replace("first"));
    first.hold = is_held;
    const DraftRef draft = *cluster.Write(first);
    ASSERT_TRUE(!is_held || cluster.Commit(draft).ok());
    ASSERT_TRUE(cluster.Publish(TestCluster::Rebalance("shrink", 1)).ok());
    ASSERT_TRUE(cluster.Commit(draft).ok());
    ASSERT_THAT(cluster.Publish(InOther(TestCluster::Replace("rebuild"))), IsVersion(4));
    EXPECT_EQ(cluster.Saved().Current("other")->manifest.plan.shards, 2);
  }
}

TEST(Isolation, OneModelsAdministratorDoesNotSetTheShardCountOfNewModels) {
  TestCluster cluster(2);
  for (const char* spare : {"x", "y", "z"}) cluster.AddNode(spare);
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("1")), IsVersion(1));
  ASSERT_THAT(cluster.Publish(InOther(TestCluster::Replace("2"))), IsVersion(2));
  const auto rebalance_other = [&](const std::string& key, uint32_t shards) -> Result<uint64_t> {
    const BeginDraft request = InOther(TestCluster::Rebalance(key, shards));
    SHEAF_TRY(cluster.CallOnce(kBeginRebalance, request, ModelScope{{"other"}}));
    return cluster.Commit({.key = key, .model = "other"});
  };
  for (const uint32_t shards : {1, 3})
    ASSERT_THAT(rebalance_other("new count", shards), FailsWith(Code::kPermissionDenied, "whole cluster"));
  ASSERT_THAT(cluster.Publish(TestCluster::Rebalance("grow", 3)), IsVersion(3));
  ASSERT_THAT(rebalance_other("in place", 0), IsVersion(4));
  EXPECT_EQ(cluster.Saved().shard_count, 3);
  EXPECT_THAT(rebalance_other("follow", 3), IsVersion(5));
}

TEST_F(IsolationTest, OpenDraftsAreCountedByModel) {
  int open = 0;
  while (Write(InOther(Replace(Cat(open)))).ok()) ++open;
  EXPECT_EQ(open, 64);
  EXPECT_THAT(Publish(Replace("one")), IsVersion(1));
}

TEST_F(IsolationTest, QuickPublishesDoNotCutAnotherModelsGrace) {
  options.retire_after = 60s;
  Elect();
  for (int i = 1; i <= 3; ++i) ASSERT_THAT(Publish(Replace(Cat(i))), IsVersion(i));
  for (int i = 4; i < 20; ++i) ASSERT_THAT(Publish(InOther(Replace(Cat(i)))), IsVersion(i));
  Run(5s);
  EXPECT_THAT(Retained(), Contains(1));
  EXPECT_THAT(Retained(), testing::Not(Contains(4)));
}

TEST_F(IsolationTest, AFullCatalogCostsAnotherModelNeitherAVersionNorItsRollback) {
  options.max_catalog_bytes = size_t{1100} * 1024;
  Elect();
  std::vector<std::string> names;
  while (names.size() < 300) names.push_back(Cat(std::string(190, 'x'), names.size()));
  ASSERT_THAT(Publish(Replace("1", names)), IsVersion(1));
  ASSERT_THAT(Publish(Replace("2")), IsVersion(2));
  ASSERT_THAT(Publish(InOther(Replace("3", names))), IsVersion(3));
  ASSERT_TRUE(Call<Empty>(kChangeVersion, ChangeVersion{3, VersionAction::kPin}).ok());
  BeginDraft held = InOther(Replace("held"));
  held.hold = true;
  while (Publish(held).ok()) held.key += '+';

  for (size_t i = 0; i < 10; ++i) {
    const BeginDraft drop{
        .key = names[i], .tables = {{.name = names[i], .change = ChangeKind::kDrop}}, .parts = 0};
    EXPECT_TRUE(Publish(InOther(drop)).ok());
  }
  EXPECT_TRUE(Publish(Rollback("back", 1)).ok());
  EXPECT_THAT(Retained(), testing::IsSupersetOf({1, 2}));
}

TEST_F(IsolationTest, AModelThatFillsTheCatalogDoesNotStopASmallOnesPublishes) {
  options.max_catalog_bytes = size_t{1100} * 1024;
  Elect();
  std::vector<std::string> names;
  while (names.size() < 300) names.push_back(Cat(std::string(190, 'x'), names.size()));
  ASSERT_THAT(Publish(InOther(Replace("first", names))), IsVersion(1));
  BeginDraft held = InOther(Replace("held"));
  held.hold = true;
  while (Publish(held).ok()) held.key += '+';
  ASSERT_THAT(Publish(held), FailsWith(Code::kTooLarge, "catalog"));

  names.resize(100);
  EXPECT_TRUE(Publish(Replace("small", names)).ok());
  held.model = kDefaultModelName;
  while (Publish(held).ok()) held.key += '+';
  EXPECT_LT(Encode(Saved()).size(), options.max_catalog_bytes / 4 * 5);
}

TEST_F(IsolationTest, ASecondSealHoldsUpNeitherAnotherModelNorARollback) {
  ASSERT_THAT(Publish(Replace("1", {"a", "b"})), IsVersion(1));
  const DraftRef quick = *Write(Replace("quick", {"b"}));
  const DraftRef slow = *Write(Replace("slow"));
  Send(kCommitDraft, CommitDraft{quick});
  Send(kCommitDraft, CommitDraft{slow});
  RunUntil([&] { return Saved().FindDraft(slow.id)->state == DraftState::kProposed; });
  const Uid second_seal = Saved().FindDraft(slow.id)->candidate->manifest.identity;
  for (auto& [name, node] : nodes) node.lost.insert(second_seal);
  ASSERT_THAT(Commit(quick), IsVersion(2));

  EXPECT_THAT(Publish(InOther(Replace("1"))), IsVersion(3));
  ASSERT_THAT(Publish(Rollback("back", 1)), IsVersion(4));
  const Digest restored = Saved().Current()->tables[1].digest;
  for (auto& [name, node] : nodes) node.lost.clear();
  EXPECT_THAT(Commit(slow), IsVersion(5));
  EXPECT_EQ(Saved().Current()->tables[1].digest, restored);
}

}  // namespace
}  // namespace sheaf
