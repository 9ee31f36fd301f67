#include "control/input_rules.h"

#include "control/levels.h"
#include "control/renamings.h"
#include "control/test_cluster.h"

namespace sheaf {
namespace {

// A cluster that serves the table "a", of 100 rows with IDs, as version 1.
class InputRulesTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_THAT(cluster_.Publish(Replace()), IsVersion(1)); }

  BeginDraft Replace(const std::vector<std::string>& tables = {"a"}) {
    return TestCluster::Replace(Cat("key", ++keys_), tables);
  }

  BeginDraft Patch() {
    BeginDraft request = Replace();
    request.tables[0].change = ChangeKind::kPatch;
    return request;
  }

  // Publishes one part for each of `sent`.
  Result<uint64_t> PublishParts(BeginDraft request, const std::vector<Digest>& sent,
                                const std::vector<std::string>& numbered = {}) {
    request.parts = sent.size();
    SHEAF_ASSIGN(const DraftStatus draft, cluster_.Call<DraftStatus>(kBeginDraft, request));
    const DraftRef ref{draft.id, draft.key};
    for (uint32_t part = 0; part < sent.size(); ++part) {
      const FinishPart finish{ref, part, {.upload = {1, part}}, {{"a", sent[part], {}}}, numbered};
      SHEAF_TRY(cluster_.Call<DraftStatus>(kFinishPart, finish));
    }
    return cluster_.Commit(ref);
  }

  TestCluster cluster_;
  int keys_ = 0;
};

TEST_F(InputRulesTest, AChangeOfShapeNeedsAFlag) {
  BeginDraft request = Replace();
  for (const TableShape shape : {TableShape{8, ElementType::kFloat32}, {4, ElementType::kFloat16}}) {
    request.tables[0].shape = shape;
    for (const bool dry_run : {true, false}) {
      request.dry_run = dry_run;
      EXPECT_THAT(cluster_.Publish(request), FailsWith(Code::kInvalidArgument, "--allow-reshape"));
    }
  }
  request.allow_reshape = true;
  EXPECT_THAT(cluster_.Publish(request), IsVersion(2));
}

TEST_F(InputRulesTest, ATableLosesItsIdsOnlyWithAFlagAndThenNeedsNone) {
  BeginDraft request = Replace();
  request.tables[0].numbered = true;
  EXPECT_THAT(cluster_.Publish(request), FailsWith(Code::kInvalidArgument, "--allow-numbering"));
  EXPECT_THAT(PublishParts(Replace(), {{100, 1}}, {"a"}),
              FailsWith(Code::kInvalidArgument, "--allow-numbering"));
  request.allow_numbering = true;
  ASSERT_THAT(cluster_.Publish(request), IsVersion(2));
  ASSERT_THAT(cluster_.Publish(Patch()), IsVersion(3));
  EXPECT_THAT(PublishParts(Replace(), {{100, 1}}, {"a"}), IsVersion(4));
  EXPECT_THAT(PublishParts(Replace(), {{100, 1}}, {"a"}), IsVersion(5));
}

TEST_F(InputRulesTest, ThePartsThatCountSayWhetherATableHasIdsAndMustAgree) {
  BeginDraft request = Replace({"new"});
  request.parts = 2;
  const DraftRef ref = *cluster_.Write(request);
  const auto write = [&](uint32_t part, const std::vector<std::string>& numbered) {
    const FinishPart finish{ref, part, {.upload = {numbered.size(), part}}, {{"new", {50, 1}, {}}}, numbered};
    ASSERT_TRUE(cluster_.Call<DraftStatus>(kFinishPart, finish).ok());
  };
  write(0, {});
  write(1, {"new"});
  EXPECT_THAT(cluster_.Commit(ref), FailsWith(Code::kInvalidArgument, "part 1 has no IDs"));
  write(1, {});
  ASSERT_THAT(cluster_.Commit(ref), IsVersion(2));
  BeginDraft numbered = Replace({"new"});
  numbered.tables[0].numbered = true;
  EXPECT_THAT(cluster_.Publish(numbered), FailsWith(Code::kInvalidArgument, "--allow-numbering"));
}

TEST_F(InputRulesTest, ARollbackOfFormat1OutlastsTheHistory) {
  ASSERT_THAT(cluster_.Publish(Replace()), IsVersion(2));
  ASSERT_THAT(cluster_.Publish(TestCluster::Rollback("back", 1)), IsVersion(3));
  Catalog catalog = cluster_.Saved();
  catalog.versions.back().tables[0].rolled_back = false;
  UpgradeStored(catalog);
  catalog.history.clear();
  EXPECT_EQ(CheckIntent(catalog, Patch()).code(), Code::kConflict);
}

TEST_F(InputRulesTest, ATableOfFormat1MayHaveIds) {
  Catalog catalog = cluster_.Saved();
  catalog.versions.back().tables[0].ids = IdOrigin::kUnknown;
  BeginDraft request = Replace();
  EXPECT_TRUE(CheckIntent(catalog, request).ok());
  request.tables[0].numbered = true;
  EXPECT_EQ(CheckIntent(catalog, request).code(), Code::kInvalidArgument);
}

TEST_F(InputRulesTest, NoFlagLetsADeltaGoWithoutIds) {
  BeginDraft request = Patch();
  request.allow_numbering = true;
  EXPECT_THAT(PublishParts(request, {{3, 1}}, {"a"}), FailsWith(Code::kInvalidArgument, "has no IDs"));
  request.key = "early";
  request.tables[0].numbered = true;
  EXPECT_THAT(cluster_.Publish(request), FailsWith(Code::kInvalidArgument, "has no IDs"));
}

TEST_F(InputRulesTest, ADeltaForRolledBackRowsNeedsABaseUntilTheTableIsPublished) {
  ASSERT_THAT(cluster_.Publish(Replace()), IsVersion(2));
  ASSERT_THAT(cluster_.Publish(TestCluster::Rollback("back", 1)), IsVersion(3));
  for (int version = 4; version < 60; ++version)  // Until the history has forgotten the rollback.
    ASSERT_THAT(cluster_.Publish(Replace({"b"})), IsVersion(version));
  BeginDraft delta = Patch();
  EXPECT_THAT(cluster_.Publish(delta), FailsWith(Code::kConflict, "--base 59"));
  delta.base = 2;
  EXPECT_THAT(cluster_.Publish(delta), FailsWith(Code::kConflict, "changed by version 3"));
  delta.base = 59;
  EXPECT_THAT(cluster_.Publish(delta), IsVersion(60));
  EXPECT_THAT(cluster_.Publish(Patch()), IsVersion(61));
}

TEST_F(InputRulesTest, ARollbackOfOtherTablesAsksNoBase) {
  ASSERT_THAT(cluster_.Publish(Replace({"b"})), IsVersion(2));
  ASSERT_THAT(cluster_.Publish(TestCluster::Rollback("back", 1)), IsVersion(3));
  EXPECT_THAT(cluster_.Publish(Patch()), IsVersion(4));
}

TEST_F(InputRulesTest, AReplacedTableHasExactlyTheDeclaredRows) {
  BeginDraft request = Replace();
  request.tables[0].exact = true;
  for (const uint64_t declared : {99, 101}) {
    request.tables[0].upserts = declared;
    EXPECT_THAT(cluster_.Publish(request), FailsWith(Code::kInvalidArgument, "hold 100"));
  }
  request.tables[0].upserts = 100;
  EXPECT_THAT(cluster_.Publish(request), IsVersion(2));
  BeginDraft estimate = Replace();
  estimate.tables[0].upserts = 150;
  EXPECT_THAT(cluster_.Publish(estimate), IsVersion(3));
}

TEST_F(InputRulesTest, ADeltaHasExactlyTheDeclaredRows) {
  BeginDraft request = Patch();
  request.tables[0].exact = true;
  request.tables[0].upserts = 10;
  const std::vector<Digest> sent = {{5, 1}, {5, 2}};
  EXPECT_THAT(PublishParts(request, sent), FailsWith(Code::kUnavailable, "has counted"));
  cluster_.rows_in_next_patch = 4;  // on each of two shards: the parts overlap
  EXPECT_THAT(PublishParts(request, sent), FailsWith(Code::kInvalidArgument, "hold 8"));
  cluster_.rows_in_next_patch = 5;
  EXPECT_THAT(PublishParts(request, {{7, 1}, {5, 2}}), IsVersion(2));
}

TEST_F(InputRulesTest, ARenamingMayNotLeaveTheOldNameStale) {
  BeginDraft request = Replace({"module.a"});
  EXPECT_THAT(cluster_.Publish(request), FailsWith(Code::kInvalidArgument, "--allow-similar-names"));
  request.allow_similar_names = true;
  EXPECT_THAT(cluster_.Publish(request), IsVersion(2));
  EXPECT_THAT(cluster_.Publish(Replace({"module.a"})), IsVersion(3));

  BeginDraft move = Replace({"net.a", "a", "module.a"});
  move.tables[1].change = ChangeKind::kDrop;
  EXPECT_THAT(cluster_.Publish(move), IsVersion(4));
}

TEST_F(InputRulesTest, NorMayItsPartsBecomeTables) {
  EXPECT_THAT(cluster_.Publish(Replace({"a-0", "a-1"})), FailsWith(Code::kInvalidArgument, "parts of a"));
  EXPECT_THAT(cluster_.Publish(Replace({"a_2", "z_0", "z_1"})), IsVersion(2));
}

TEST(CheckIntent, ComparesThousandsOfNamesOrRefusesButNeverGrindsOn) {
  const auto check = [](const auto& name) {
    Catalog catalog;
    VersionRecord& current = catalog.versions.emplace_back();
    BeginDraft request;
    for (int i = 0; i < 2000; ++i) {
      current.manifest.tables.push_back({.name = name(10000 + i)});
      current.tables.emplace_back();
      request.tables.push_back({.name = name(20000 + i)});
    }
    return CheckIntent(catalog, request);
  };
  EXPECT_TRUE(check([](int i) { return Cat("sparse.embedding_bags.table_", i, ".weight"); }).ok());
  EXPECT_TRUE(check([](int i) { return Cat("tower_", i, ".emb"); }).ok());
  const Status alike = check([](int i) {
    std::string name = Cat(i);
    while (name.size() < 190) name += ".a";
    return name;
  });
  EXPECT_THAT(alike.message(), testing::HasSubstr("too many"));
}

bool LooksRenamed(std::string_view a, std::string_view b) { return !CheckNewNames({&a, 1}, {&b, 1}).ok(); }

TEST(LooksRenamed, SeesThroughWrappers) {
  for (const auto& [a, b] : {std::pair("user", "net.user"),
                             {"module.user", "_orig_mod.user"},
                             {"tower.user", "tower._fsdp_wrapped_module.user"},
                             {"user", "User.weight"},
                             {"model", "module.model"}}) {
    EXPECT_TRUE(LooksRenamed(a, b) && LooksRenamed(b, a)) << a << ' ' << b;
  }
  for (const auto& [a, b] :
       {std::pair("user", "user_2"), {"user", "user.bias"}, {"left.emb", "right.emb"}, {"_a", "_b"}}) {
    EXPECT_FALSE(LooksRenamed(a, b) || LooksRenamed(b, a)) << a << ' ' << b;
  }
}

}  // namespace
}  // namespace sheaf
