#include "control/reruns.h"

#include "control/retry_keys.h"
#include "control/test_cluster.h"

namespace sheaf {
namespace {

constexpr int64_t kSecondNs = 1'000'000'000;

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
    SHEAF_ASSIGN(const DraftStatus open, cluster_.Call<DraftStatus>(kBeginDraft, request));
    const FinishPart part{.draft = {open.id, open.key},
                          .part = {.upload = Uid::New(), .upserts = 1, .saved_ns = delta.saved_ns},
                          .sent = {{.table = delta.table, .upserts = {1, delta.rows}}}};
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
