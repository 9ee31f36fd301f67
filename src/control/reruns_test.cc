#include "control/reruns.h"

#include <ranges>

#include "control/retry_keys.h"
#include "control/test_cluster.h"
#include "protocol/mirror_messages.h"

namespace sheaf {
namespace {

constexpr int64_t kSecondNs = 1'000'000'000;
constexpr const char* kWide = "wide";

struct Delta {
  uint64_t rows = 0;     // stands for their content
  int64_t saved_ns = 0;  // 0 for arrays
  std::string table = "a";
};

class RerunsTest : public testing::Test {
 protected:
  RerunsTest() { Rebuild(); }

  void Rebuild() { ASSERT_TRUE(cluster_.Publish(TestCluster::Replace(NewKey(), {"a", "b"})).ok()); }

  Status Send(const Delta& delta, std::optional<uint64_t> base = std::nullopt) {
    BeginDraft request = TestCluster::Replace(NewKey(), {delta.table});
    request.tables[0].change = ChangeKind::kPatch;
    request.base = base;
    return Publish(request, {.part = {.saved_ns = delta.saved_ns},
                             .sent = {{.table = delta.table, .upserts = {1, delta.rows}}}});
  }

  // `rows` has each table's. Odd ones are upserts, and even ones deletes.
  Code SendTables(const std::map<std::string, uint64_t>& rows, int64_t saved_ns, bool is_sealed = true,
                  const std::string& key = Uid::New().ToString()) {
    const auto names = std::views::keys(rows);
    BeginDraft request = TestCluster::Replace(key, {names.begin(), names.end()});
    for (TableChange& table : request.tables) table.change = ChangeKind::kPatch;
    FinishPart part{.part = {.made_ns = is_sealed ? saved_ns : kSecondNs, .saved_ns = saved_ns}};
    for (const auto& [table, content] : rows) {
      part.files.emplace_back(table, SourceFiles{.saved_ns = saved_ns - earlier_by_ns_[table]});
      TableTally& tally = part.sent.emplace_back(TableTally{.table = table});
      (content % 2 == 1 ? tally.upserts : tally.deletes) = {1, content};
    }
    return Publish(request, part).code();
  }

  // Six, 10 ns apart, with more tables than the catalog keeps checksums for.
  void SendWideDeltas(bool is_sealed) {
    std::map<std::string, uint64_t> rows = {{kWide, 1}};
    for (int table = 1; table < 1000; ++table) rows[Cat(kWide, Mix(table))] = 1;
    const auto names = std::views::keys(rows);
    ASSERT_TRUE(cluster_.Publish(TestCluster::Replace(NewKey(), {names.begin(), names.end()})).ok());
    for (int64_t saved_ns = 10; saved_ns <= 60; saved_ns += 10) {
      ASSERT_EQ(SendTables(rows, saved_ns, is_sealed), Code::kOk);
      for (uint64_t& content : std::views::values(rows)) content += 2;
    }
  }

  void RebuildFrom(uint64_t rows, int64_t saved_ns) {
    cluster_.checksum_of_next_table = rows;
    EXPECT_TRUE(Publish(TestCluster::Replace(NewKey(), {"a"}), {.part = {.saved_ns = saved_ns}}).ok());
    cluster_.checksum_of_next_table.reset();
  }

  Status Publish(const BeginDraft& request, FinishPart part) {
    SHEAF_ASSIGN(const DraftStatus open, cluster_.Call<DraftStatus>(kBeginDraft, request));
    part.draft = {open.id, open.key};
    part.part.upload = Uid::New();
    part.part.upserts = 1;
    SHEAF_TRY(cluster_.Call<DraftStatus>(kFinishPart, part));
    return cluster_.Commit(part.draft).status();
  }

  void ExpectSent(std::initializer_list<Delta> deltas) {
    for (const Delta& delta : deltas) EXPECT_EQ(Send(delta).message(), "") << delta.rows;
  }

  void ExpectRefused(const Delta& delta, std::optional<uint64_t> base = std::nullopt) {
    const uint64_t before = Current();
    const Status refusal = Send(delta, base);
    EXPECT_EQ(refusal.code(), Code::kConflict) << delta.rows;
    EXPECT_THAT(refusal.message(), testing::HasSubstr("would undo"));
    EXPECT_EQ(Current(), before);
  }

  uint64_t Current() { return cluster_.Saved().CurrentNumber(kDefaultModelName); }
  std::string NewKey() { return Cat("key", ++keys_); }

  TestCluster cluster_;
  int keys_ = 0;
  std::map<std::string, int64_t> earlier_by_ns_;  // than the time that SendTables is given
};

TEST_F(RerunsTest, OnlyTheLastDeltaMayBeSentAgain) {
  ExpectSent({{1, 10}, {2, 20}, {2, 20}, {2, 20}});
  ExpectRefused({1, 10});
  for (int64_t later = 3; later < 12; ++later) ExpectSent({{static_cast<uint64_t>(later), later * 10}});
  cluster_.Elect();
  ExpectRefused({1, 10});
  ExpectRefused({1, 9});  // An archive has rounded its time.
  ExpectRefused({1, 10}, Current());
}

TEST_F(RerunsTest, NorDoesARebuildThatKeepsTheDeltasLetThemBeReplayed) {
  BeginDraft rebuild = TestCluster::Replace(NewKey(), {"a"});
  rebuild.replay_since = Current();
  ExpectSent({{1, 10}, {2, 20}});
  ASSERT_EQ(Publish(rebuild, {.part = {.saved_ns = 5}}).message(), "");
  ExpectRefused({1, 10});
  ExpectSent({{2, 20}, {3, 30}});
}

// Its own cluster is the copy, of which table "a" is copied whole.
class CopysRerunsTest : public RerunsTest {
 protected:
  static constexpr Digest kRows{100, 7};

  void Copy(CarriedKeys carried) {
    BeginDraft request = TestCluster::Replace(NewKey(), {"a", "b"});
    const TableShape shape = request.tables[0].shape.value_or(TableShape());
    const std::vector digests = {kRows, kRows};
    request.base = Current();
    request.copy = {.checksum = ContentChecksum({.tables = {{"a", shape}, {"b", shape}}}, digests),
                    .carried = std::move(carried)};
    cluster_.checksum_of_next_table = kRows.checksum;
    ASSERT_EQ(cluster_.Publish(request).status().message(), "");
    cluster_.checksum_of_next_table.reset();
  }
  static UsedKey Sent(const Delta& delta) {
    const TableTally tally{.table = delta.table, .upserts = {1, delta.rows}};
    return {.key_hash = delta.rows, .input = InputChecksum({&tally, 1}), .delta = SentDelta{delta.saved_ns}};
  }
  CarriedKeys Carried(uint32_t count) {
    return cluster_.Call<WatchedModel>(kWatchModel, WatchModel{.keys = count})
        ->version.value_or(WatchedVersion())
        .carried;
  }
};

TEST_F(CopysRerunsTest, WhatTheSourceTookIsNoNewDeltaAfterAFailOver) {
  Copy({.keys = {Sent({1, 20}), Sent({2, 30})}, .forgotten_ns = 10});
  ExpectRefused({1, 20}, Current());
  EXPECT_EQ(Send({3, 15}, Current()).message(), "") << "another writer's, which the source never got";
  cluster_.Elect();
  for (const Delta& old : {Delta{1, 20}, Delta{2, 30}, Delta{9, 10}}) ExpectRefused(old);
  ExpectSent({{4, 25}, {5, 40}});
}

TEST_F(CopysRerunsTest, TheSourcesLastDeltaMayBeSentAgain) {
  Copy({.keys = {Sent({1, 20}), Sent({2, 30})}});
  EXPECT_EQ(Send({2, 30}, Current()).message(), "");
}

TEST_F(CopysRerunsTest, OnlyKeysThatBroughtRowsIntoServiceAreCarried) {
  ExpectSent({{1, 10}, {2, 20}});
  const uint64_t last = Current();
  BeginDraft held = TestCluster::Replace(NewKey(), {"a"});
  held.hold = true;
  ASSERT_TRUE(Publish(held, {.sent = {{.table = "a", .upserts = {1, 3}}}}).ok());
  ASSERT_TRUE(cluster_.Publish(TestCluster::Rollback(NewKey(), last - 1)).ok());
  const auto number_is = [](uint64_t number) { return testing::Field(&UsedKey::number, number); };
  EXPECT_THAT(Carried(2).keys, testing::ElementsAre(number_is(last - 1), number_is(last)));

  BeginDraft promotion = TestCluster::Rollback(NewKey(), last + 1);
  promotion.kind = DraftKind::kPromotion;
  promotion.base = Current();
  ASSERT_TRUE(cluster_.Publish(promotion).ok());
  EXPECT_THAT(Carried(2).keys, testing::ElementsAre(number_is(last), number_is(Current())));
}

TEST_F(RerunsTest, TheSameRowsMayBeSavedAgainOrComeFromMemory) {
  ExpectSent({{1, 10}, {2, 20}, {1, 30}, {2, 0}, {1, 0}, {2, 0}});
  ExpectRefused({1, 30});
}

TEST_F(RerunsTest, WritersMayOvertakeEachOtherAndShareASeal) {
  ExpectSent({{1, 30}, {2, 10}, {3, 20}, {4, 20}, {4, 20}});
  ExpectRefused({1, 30});
  ExpectRefused({3, 20});
}

TEST_F(RerunsTest, AnotherTablesDeltaIsNotUndone) { ExpectSent({{1, 10}, {2, 20, "b"}, {1, 10}}); }

TEST_F(RerunsTest, DeltasAreReplayedInOrderAfterARebuild) {
  ExpectSent({{1, 10}, {2, 20}});
  Rebuild();
  ExpectSent({{1, 10}, {2, 20}});
  ExpectRefused({1, 10});
}

TEST_F(RerunsTest, SoAreThoseThatOvertookEachOtherOrShareASeal) {
  ExpectSent({{1, 30}, {2, 10}, {3, 20}, {4, 20}, {5, 20}, {6, 20}});
  Rebuild();
  ExpectSent({{1, 30}, {2, 10}, {3, 20}, {5, 20}});
  for (const Delta& earlier : {Delta{1, 30}, {3, 20}, {4, 20}}) ExpectRefused(earlier);
  ExpectSent({{6, 20}});
  ExpectRefused({5, 20});
}

TEST_F(RerunsTest, OldRowsThatAreSavedAnewBeginNoReplay) {
  ExpectSent({{1, 10}, {2, 20}});
  Rebuild();
  ExpectSent({{1, 30}});
  ExpectRefused({2, 20});
}

TEST_F(RerunsTest, ARollbackFreesOnlyTheDeltasThatItWithdraws) {
  ExpectSent({{1, 10}, {2, 20}});
  const uint64_t kept = Current();
  ExpectSent({{3, 30}});
  ASSERT_TRUE(cluster_.Publish(TestCluster::Rollback(NewKey(), kept)).ok());
  ExpectRefused({1, 10}, Current());
  EXPECT_EQ(Send({3, 30}, Current()).message(), "");
}

TEST_F(RerunsTest, ARerunIsKnownByAnyOfItsTables) {
  ASSERT_EQ(SendTables({{"a", 1}, {"b", 2}}, 10), Code::kOk);
  ASSERT_EQ(SendTables({{"a", 3}}, 20), Code::kOk);
  ASSERT_EQ(SendTables({{"a", 5}, {"b", 5}}, 30), Code::kOk);
  EXPECT_EQ(SendTables({{"a", 1}}, 10), Code::kConflict);
  EXPECT_EQ(SendTables({{"b", 2}}, 9), Code::kConflict);
  EXPECT_EQ(SendTables({{"a", 3}, {"b", 3}}, 20), Code::kConflict);
  EXPECT_EQ(SendTables({{"b", 3}}, 20), Code::kOk);  // It was never sent.
  EXPECT_EQ(SendTables({{"a", 5}}, 30), Code::kOk);
  EXPECT_EQ(SendTables({{"a", 5}}, 30), Code::kOk);
}

TEST_F(RerunsTest, AndByThoseThatWereSentAheadOfTheRest) {
  int64_t now_ns = 0;
  for (const bool is_sealed : {false, true}) {
    for (const uint64_t rows : {1, 2}) {
      now_ns += 100;
      earlier_by_ns_.clear();
      ASSERT_EQ(SendTables({{"a", now_ns + rows}}, now_ns, is_sealed), Code::kOk);
      ASSERT_EQ(SendTables({{"a", now_ns + 5}}, now_ns + 5, is_sealed), Code::kOk);
      earlier_by_ns_["a"] = 10;
      EXPECT_EQ(SendTables({{"a", now_ns + rows}, {"b", now_ns + 7}}, now_ns + 10, is_sealed),
                Code::kConflict);
    }
  }
}

TEST_F(RerunsTest, DeltasUnderOneSealMayRepeatATableThatHasNotChangedOrTheDeletesOfOne) {
  for (const auto& [a, b] : {std::pair(1, 2), {3, 7}, {5, 7}, {7, 7}, {9, 2}})
    EXPECT_EQ(SendTables({{"a", a}, {"b", b}}, 10), Code::kOk) << a;
  EXPECT_EQ(SendTables({{"a", 11}}, 10), Code::kOk);
}

TEST_F(RerunsTest, ADeltaThatHasLostItsTablesChecksumsIsKnownByItsSeal) {
  SendWideDeltas(/*is_sealed=*/true);
  EXPECT_LT(Encode(cluster_.Saved().used_keys).size(), 34'000);
  EXPECT_EQ(SendTables({{kWide, 1}}, 10), Code::kConflict);
  EXPECT_EQ(SendTables({{kWide, 99}}, 11), Code::kOk);
}

TEST_F(RerunsTest, OrByTheTimeThatItsSaveTook) {
  earlier_by_ns_[kWide] = 3;
  SendWideDeltas(/*is_sealed=*/false);
  earlier_by_ns_.clear();
  EXPECT_EQ(SendTables({{kWide, 1}}, 7, false), Code::kConflict);
  EXPECT_EQ(SendTables({{kWide, 99}}, 6, false), Code::kOk);
  EXPECT_EQ(SendTables({{kWide, 101}}, 8, false, "chosen"), Code::kOk);
}

TEST_F(RerunsTest, AnUnsealedCopyIsKnownWithFewerTablesOrMore) {
  ASSERT_EQ(SendTables({{"a", 1}, {"b", 3}}, 10, false), Code::kOk);
  ASSERT_EQ(SendTables({{"a", 5}}, 20, false), Code::kOk);
  ASSERT_EQ(SendTables({{"a", 7}, {"b", 7}}, 30, false), Code::kOk);
  EXPECT_EQ(SendTables({{"b", 3}}, 100, false), Code::kConflict);
  EXPECT_EQ(SendTables({{"a", 5}, {"b", 9}}, 100, false), Code::kConflict);
  EXPECT_EQ(SendTables({{"b", 7}}, 100, false), Code::kOk);
  EXPECT_EQ(SendTables({{"a", 11}, {"b", 3}}, 110, false), Code::kOk);  // A new one may go back in one table.
}

TEST_F(RerunsTest, AnUnsealedCopyHasItsOriginalsTime) {
  const auto send = [&](uint64_t rows, int64_t saved_ns) {
    return SendTables({{"a", rows}}, saved_ns, false);
  };
  for (const int rows : {1, 2, 3, 3, 2}) ASSERT_EQ(send(rows, Current() + 10), Code::kOk) << rows;
  EXPECT_EQ(send(1, 100), Code::kConflict);
  Rebuild();
  for (const int rows : {1, 3}) EXPECT_EQ(send(rows, 100 + rows), Code::kOk) << rows;
  EXPECT_EQ(send(1, 200), Code::kConflict);
  EXPECT_EQ(SendTables({{"a", 1}}, 300, false, "chosen"), Code::kOk);
  EXPECT_EQ(SendTables({{"a", 3}}, 400), Code::kOk);
}

TEST_F(RerunsTest, ARerunUndoesNoRebuildFromALaterSave) {
  RebuildFrom(100, 5);
  ExpectSent({{1, 10}, {2, 20}});
  for (int tries = 0; tries < 2; ++tries) {
    RebuildFrom(101, 30);
    ExpectRefused({1, 10});
    ExpectRefused({2, 20});
  }
  EXPECT_THAT(Send({1, 10}).message(), testing::EndsWith(Cat("--base ", Current())));
  EXPECT_EQ(Send({1, 10}, Current()).message(), "");
  ExpectSent({{2, 20}});
}

TEST_F(RerunsTest, ButFollowsOneFromAnEarlierSave) {
  ExpectSent({{1, 10}, {2, 20}});
  RebuildFrom(100, 15);
  ExpectRefused({1, 10});
  ExpectSent({{2, 20}});
}

TEST_F(RerunsTest, TheLastRebuildsRowsSavedAgainTakeOnlyCopiesOfTheDeltasThatFollowedThem) {
  const auto send = [&](uint64_t rows, int64_t saved_ns) {
    return SendTables({{"a", rows}}, saved_ns, false);
  };
  ASSERT_EQ(send(1, 5), Code::kOk);
  RebuildFrom(100, 10);
  for (const int rows : {3, 5}) ASSERT_EQ(send(rows, 10 + rows), Code::kOk);
  RebuildFrom(100, 30);
  EXPECT_EQ(send(3, 13), Code::kConflict);
  EXPECT_EQ(send(1, 29), Code::kConflict);
  for (const int rows : {3, 5}) EXPECT_EQ(send(rows, 26 + rows), Code::kOk);
}

// The catalog alone, so that there can be many versions.
class LongHistory {
 public:
  explicit LongHistory(std::string model) : model_(std::move(model)) {
    current_.manifest.tables = {{.name = "a"}, {.name = "b"}};
    current_.tables.resize(2);
    catalog_.EditModel(model_);
  }

  Status Send(const Delta& delta, int64_t unix_s) {
    DraftRecord draft{.key = Cat("key", ++number_),
                      .tables = {{{.name = delta.table}, ChangeKind::kPatch}},
                      .part_count = 1,
                      .parts = {{0, Part{.input = delta.rows, .saved_ns = delta.saved_ns}}},
                      .model = model_,
                      .commit_requested = true};
    SHEAF_TRY(CheckIsNoRerun(catalog_, current_, draft));
    TableRecord& table = current_.tables[delta.table == "a" ? 0 : 1];
    table.input.patched_ns = PatchedNsAfter(draft, draft.tables[0], table.input.patched_ns);
    table.changed_in = number_;
    RememberPublished(catalog_, draft, number_, unix_s);
    return {};
  }

  void Reload() { catalog_ = *Decode<Catalog>(Encode(catalog_)); }
  size_t CatalogBytes() const { return Encode(catalog_).size(); }

 private:
  std::string model_;
  Catalog catalog_;
  VersionRecord current_;
  uint64_t number_ = 0;
};

TEST(Reruns, TheirTimesTakeNoMoreRoomOnceTheWindowIsFull) {
  constexpr size_t kSpentKeyBytes = 6;
  constexpr size_t kLater = 500;
  LongHistory history("ads");
  int64_t now_s = 1'000'000;
  const auto bytes_after = [&](size_t deltas) {
    for (size_t i = 0; i < deltas; ++i, ++now_s)
      EXPECT_EQ(history.Send({static_cast<uint64_t>(now_s), now_s * kSecondNs}, now_s).message(), "");
    return history.CatalogBytes();
  };
  const size_t full = bytes_after(kRememberedKeys + 1);
  EXPECT_LE(bytes_after(kLater), full + (kLater * kSpentKeyBytes));  // SpentKeys bounds those.
}

TEST(Reruns, NoneIsEverForgottenAndWritersWithWrongClocksStopNobody) {
  for (const char* model : {"default", "ctr"}) {
    LongHistory history(model);
    std::vector<Delta> sent;
    int64_t now_s = 1'000'000;
    const Delta hourly{.rows = UINT64_MAX, .saved_ns = now_s * kSecondNs, .table = "b"};
    // Each second, eight writers send what they saved up to 70 s before. One's clock is an hour ahead.
    for (; sent.size() < kRememberedKeys + 1000; ++now_s) {
      for (int64_t writer = 0; writer < 8; ++writer) {
        const int64_t saved_s = writer == 0 ? now_s + 3600 : now_s - 10 * writer;
        sent.push_back({sent.size(), saved_s * kSecondNs});
        ASSERT_EQ(history.Send(sent.back(), now_s).message(), "") << sent.size();
      }
    }
    history.Reload();
    for (size_t old = 0; old + 1 < sent.size(); ++old) {
      if (old % 8 == 0) continue;
      ASSERT_EQ(history.Send(sent[old], now_s).code(), Code::kConflict) << old;
    }
    EXPECT_EQ(history.Send(hourly, now_s).message(), "");
  }
}

}  // namespace
}  // namespace sheaf
