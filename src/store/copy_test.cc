#include "store/copy.h"

#include <gtest/gtest.h>

#include "base/test_memory_limit.h"
#include "store/test_util.h"

namespace sheaf::store_test {
namespace {

// Version 2 changes 50 of the 1,000 rows of "t" and deletes one. It carries "u".
class CopyTest : public testing::Test {
 protected:
  CopyTest() {
    Change delta = Fill(TableAction::kPatch, 3, 50, 16);
    delta.deletes = {999};
    const Changes first = {{"t", Fill(TableAction::kReplace, 1, 1000, 16)},
                           {"u", Fill(TableAction::kReplace, 2, 10, 3)}};
    SHEAF_CHECK(node_.Publish(1, 0, first).ok());
    SHEAF_CHECK(node_.Publish(2, 1, {{"t", delta}}).ok());
  }

  CopyHandle Version(uint64_t number) const { return node_.store->Find(Key(number)); }

  static TableTally ScanAll(const Copy& copy, const Copy* base) {
    TableTally tally;
    for (ScanChunk chunk; !chunk.done;) {
      chunk = copy.Scan(chunk.next, 500, base);
      for (const RecordBatch& batch : chunk.batches) tally.Add(batch);
    }
    return tally;
  }

  Node node_;
};

TEST_F(CopyTest, GatherTakesSectionsInAnyOrderWithRepeatsAndEmptyOnes) {
  const std::vector<CallSection> sections = {{0, 0}, {1, 2}, {1, 0}, {0, 3}, {1, 1}, {0, 0}};
  const std::vector<uint64_t> ids = {4, 4, 7, 999, 500, 10};
  std::string rows(3 * 3 + 3 * 16, '?');
  std::vector<RowStatus> statuses(ids.size());
  ASSERT_TRUE(Version(2)->Gather(sections, ids, reinterpret_cast<std::byte*>(rows.data()), statuses.data()));

  Rows& t = node_.models[2]["t"].rows;
  Rows& u = node_.models[2]["u"].rows;
  EXPECT_EQ(rows, u[4] + u[4] + t[7] + std::string(16, '\0') + t[500] + std::string(3, '\0'));
  using enum RowStatus;
  EXPECT_EQ(statuses, (std::vector{kFound, kFound, kFound, kMissing, kFound, kMissing}));
}

TEST_F(CopyTest, AScanYieldsEachRowOnce) {
  Digest all = Version(2)->tables()[0].digest;
  all += Version(2)->tables()[1].digest;
  EXPECT_EQ(ScanAll(*Version(2), nullptr).upserts, all);
  EXPECT_EQ(ScanAll(Version(2)->Select(std::vector<std::string>{"u"}), nullptr).upserts.rows, 10);
}

TEST_F(CopyTest, AScanFromABaseYieldsOnlyTheDelta) {
  const TableTally delta = ScanAll(*Version(2), Version(1).get());
  EXPECT_EQ(delta.upserts.rows, 50);
  EXPECT_EQ(delta.deletes.rows, 1);
}

TEST_F(CopyTest, AScanGoesOnWhereItWasUnderAnotherSeed) {
  ScanChunk chunk = Version(2)->Scan({}, 5000);
  ++node_.options.index_seed;
  node_.Restart();
  ASSERT_GT(Version(2)->Scan(chunk.next, 5000).next.position, chunk.next.position);

  Node peer;
  ASSERT_OK(peer.store->BeginDraft(Key(2), 0));
  for (uint64_t sequence = 0;; ++sequence) {
    ASSERT_OK(peer.store->Append(Key(2), "peer", sequence, chunk.batches));
    if (chunk.done) break;
    chunk = Version(2)->Scan(chunk.next, 5000);
  }
  SealSpec spec{.key = Key(2), .draft = Key(2)};
  for (const CopyTable& table : Version(2)->tables()) {
    spec.tables.push_back({table.name, table.row_bytes, TableAction::kReplace, table.digest});
  }
  EXPECT_TRUE(Matches(*peer.store->Seal(spec), node_.models[2]));
}

TEST_F(CopyTest, APeerThatIsShortOfMemorySendsTheSameChunks) {
  const auto chunks = [&](const Copy* base) {
    std::string all;
    for (ScanChunk chunk; !chunk.done; all += AsText(Encode(chunk)))
      chunk = Version(2)->Scan(chunk.next, 100, base);
    return all;
  };
  const std::string whole = chunks(nullptr);
  const std::string difference = chunks(Version(1).get());
  const TestMemoryLimit full(16, 16);
  EXPECT_EQ(chunks(nullptr), whole);
  EXPECT_EQ(chunks(Version(1).get()), difference);
}

TEST_F(CopyTest, AScanThatIsGivenUpGivesItsMemoryBackAndCanStillGoOn) {
  for (const Duration patience : {Duration(24h), Duration()}) {
    node_.options.scan_patience = patience;
    node_.Restart();
    const size_t room = MemoryRoom();
    const ScanCursor next = Version(2)->Scan({}, 100).next;
    const std::string second(AsText(Encode(Version(2)->Scan(next, 100))));
    node_.store->Scrub(1);
    EXPECT_EQ(room - MemoryRoom(), patience == 0s ? 0 : 999 * sizeof(uint64_t));
    EXPECT_EQ(AsText(Encode(Version(2)->Scan(next, 100))), second);
  }
}

TEST(Scan, LeavesTheStoreAllThatItsLimitAllows) {
  constexpr uint64_t kRows = 100'000;
  const TestMemoryLimit container(4);
  Node node({.memory_limit_bytes = 3'400'000});
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(TableAction::kReplace, 1, kRows, 1)}}));
  ASSERT_GT(MemoryRoom(), kRows * 9);  // The whole order would fit.
  ASSERT_FALSE(node.store->Find(Key(1))->Scan({}, 100).done);
  ASSERT_OK(
      node.store->BeginDraft(Key(2), node.options.memory_limit_bytes - node.store->usage().memory_bytes));
}

TEST_F(CopyTest, AnyCursorAndAnySizeAreSafe) {
  constexpr uint64_t kHuge = ~uint64_t{0};
  EXPECT_TRUE(Version(2)->Scan({.table = 77}, 100).done);
  ScanCursor cursor = Version(2)->Scan({}, 0).next;
  cursor.position = kHuge;
  EXPECT_TRUE(Version(2)->Scan(cursor, kHuge).done);
}

TEST_F(CopyTest, ListsEvenAShortDifferenceOnlyOnceForAllTheTriesOfAScan) {
  const std::vector<std::string> names = {"t"};
  const Copy copy = Version(2)->Select(names);
  size_t listed = 0;
  const ScanFilter counter{1, [&](uint32_t, uint64_t) { return ++listed > 0; }};
  const ScanChunk chunk = copy.ScanPiece({}, 1 << 20, Version(1).get(), counter);
  ASSERT_TRUE(chunk.done);
  ASSERT_GT(std::exchange(listed, 0), 0);
  copy.ScanPiece({}, 1 << 20, Version(1).get(), counter);
  EXPECT_EQ(listed, 0);
  copy.EndScan(chunk.next);
  copy.ScanPiece({}, 1 << 20, Version(1).get(), counter);
  EXPECT_GT(listed, 0);
}

TEST_F(CopyTest, TellsADeltaFromARebuild) {
  ASSERT_OK(node_.Publish(3, 2, {{"t", Fill(TableAction::kReplace, 9, 1000, 16)}}));
  const auto t = static_cast<uint32_t>(std::ranges::find(Version(2)->tables(), "t", &CopyTable::name) -
                                       Version(2)->tables().begin());
  EXPECT_GT(Version(2)->ShareIn(*Version(1), t), Copy::kLeastUsefulShare);
  EXPECT_EQ(Version(3)->ShareIn(*Version(2), t), 0);
  EXPECT_EQ(Version(3)->ShareIn(Version(3)->Select({}), t), 0);
}

}  // namespace
}  // namespace sheaf::store_test
