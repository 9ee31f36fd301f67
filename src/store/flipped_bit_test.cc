// Bits flip in a node's memory. A lookup may then be refused, but is never answered wrongly.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <numeric>

#include "store/staged_table.h"
#include "store/test_util.h"

namespace sheaf::store_test {
namespace {

using testing::IsEmpty;
using testing::Not;

constexpr auto kReplace = TableAction::kReplace;
constexpr auto kPatch = TableAction::kPatch;
constexpr uint64_t kRows = 24;

void Flip(const std::byte* bytes, size_t bit = 0) {
  const_cast<std::byte*>(bytes)[bit / 8] ^= std::byte{1} << bit % 8;
}

// Every byte that a lookup of the table may read.
std::vector<const std::byte*> BytesOn(const TableView& view, const Rows& rows) {
  std::vector<const std::byte*> bytes;
  const auto add = [&](const void* first, const void* end) {
    for (const auto* byte = static_cast<const std::byte*>(first); byte != end; ++byte) bytes.push_back(byte);
  };
  add(&view, &view + 1);
  add(view.extents, view.directory + view.directory_size());
  for (const PageRef page : std::span(view.directory, view.directory_size()))
    add(page.data(), page.data() + page.buckets());
  for (const auto& [id, row] : rows) {
    const std::byte* slot = view.Find(id) - sizeof id;
    add(slot, slot + view.stride());
  }
  return bytes;
}

enum class Outcome : uint8_t { kRight, kRefused, kWrong };

// `source` is a Copy or a Gatherer.
Outcome Ask(const auto& source, const ModelTable& table, std::span<const uint64_t> ids) {
  std::string rows(ids.size() * table.row_bytes, '?');
  std::vector<RowStatus> statuses(ids.size());
  const CallSection section{0, static_cast<uint32_t>(ids.size())};
  if (!source.Gather({&section, 1}, ids, reinterpret_cast<std::byte*>(rows.data()), statuses.data()))
    return Outcome::kRefused;
  for (size_t i = 0; i < ids.size(); ++i) {
    const auto found = table.rows.find(ids[i]);
    const bool exists = found != table.rows.end();
    if (statuses[i] != (exists ? RowStatus::kFound : RowStatus::kMissing) ||
        (exists && rows.compare(i * table.row_bytes, table.row_bytes, found->second) != 0)) {
      return Outcome::kWrong;
    }
  }
  return Outcome::kRight;
}

std::vector<uint64_t> IdsBelow(uint64_t end) {
  std::vector<uint64_t> ids(end);
  std::iota(ids.begin(), ids.end(), 0);
  return ids;
}

// Version 2 replaces some rows of version 1, so an entry that strays may find an older row of its ID.
struct TwoVersions : Node {
  explicit TwoVersions(uint32_t row_bytes = 3, uint64_t seed = 1) : Node({.index_seed = seed}) {
    SHEAF_CHECK(Publish(1, 0, {{"t", Fill(kReplace, 1, kRows, row_bytes)}}).ok());
    SHEAF_CHECK(Publish(2, 1, {{"t", Fill(kPatch, 2, kRows / 3, row_bytes)}}).ok());
  }

  std::vector<const std::byte*> BytesOfSecond() {
    return BytesOn(store->Find(Key(2))->snapshots()[0]->view(), models[2]["t"].rows);
  }
  Outcome AskFor(uint64_t number, std::span<const uint64_t> ids) {
    const CopyHandle copy = store->Find(Key(number));
    return copy != nullptr ? Ask(*copy, models[number]["t"], ids) : Outcome::kRefused;
  }
};

TEST(FlippedBit, AnywhereOnALookupsPathIsNoticedByEveryLoop) {
  const std::vector<uint64_t> ids = IdsBelow(2 * kRows);
  for (const uint32_t row_bytes : {3, 32, 47}) {
    TwoVersions node(row_bytes);
    const ModelTable& table = node.models[2]["t"];
    for (const GatherLoop loop :
         {GatherLoop::kPortable, GatherLoop::kSse2, GatherLoop::kAvx2, GatherLoop::kAvx512}) {
      if (loop > BestGatherLoop()) break;
      const Gatherer gatherer({&node.store->Find(Key(2))->snapshots()[0]->view(), 1}, loop);
      const std::vector<const std::byte*> bytes = BytesOn(gatherer.table(0), table.rows);
      for (size_t bit = 0; bit < bytes.size() * 8; ++bit) {
        Flip(bytes[bit / 8], bit % 8);
        const Outcome outcome = Ask(gatherer, table, ids);
        Flip(bytes[bit / 8], bit % 8);
        ASSERT_EQ(outcome, Outcome::kRefused) << "bit " << bit;
      }
      EXPECT_EQ(Ask(gatherer, table, ids), Outcome::kRight);
    }
  }
}

// Some of so many rows have passed a full bucket, or share their tag.
TEST(FlippedBit, IsNoticedWhereverTheIndexHasPutTheRow) {
  Node node({.index_seed = 1});
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 5000, 8)}}));
  const CopyHandle copy = node.store->Find(Key(1));
  const TableView& view = copy->snapshots()[0]->view();
  for (const uint64_t id : IdsBelow(5000)) {
    const Bucket::Entry entry = view.Locate(id, IndexKey(id, view.seed));
    const auto* label = reinterpret_cast<const std::byte*>(&entry.bucket->labels[entry.number]);
    for (const std::byte* byte : {label + 1, view.Slot(entry), RowIn(view.Slot(entry))}) {
      Flip(byte);
      ASSERT_EQ(Ask(*copy, node.models[1]["t"], {&id, 1}), Outcome::kRefused) << id;
      Flip(byte);
    }
  }
}

// Buckets are checked several at a time. Their parity word is read for nothing else.
TEST(FlippedBit, InABucketIsNoticedWhereverItsIdStandsInTheCall) {
  Node node({.index_seed = 1});
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 5000, 8)}}));
  const CopyHandle copy = node.store->Find(Key(1));
  const TableView& view = copy->snapshots()[0]->view();
  const std::vector<uint64_t> ids = IdsBelow(70);
  for (const uint64_t id : ids) {
    const uint64_t key = IndexKey(id, view.seed);
    const auto* parity = reinterpret_cast<const std::byte*>(&view.Page(key).Home(key)->labels.back());
    Flip(parity, id % 16);
    ASSERT_EQ(Ask(*copy, node.models[1]["t"], ids), Outcome::kRefused) << id;
    Flip(parity, id % 16);
  }
}

TEST(FlippedBit, IsMendedByACheckOfMemory) {
  TwoVersions node;
  for (size_t byte = 0; byte < node.BytesOfSecond().size(); ++byte) {
    Flip(node.BytesOfSecond()[byte], byte % 8);
    ASSERT_THAT(node.store->CheckMemory(std::array{Key(2)}).findings, Not(IsEmpty())) << byte;
    ASSERT_TRUE(node.ServesAll());
  }
}

TEST(FlippedBit, EndsAScanBeforeItSendsAnything) {
  TwoVersions node;
  const CopyHandle copy = node.store->Find(Key(2));
  const std::vector<const std::byte*> bytes = node.BytesOfSecond();
  for (size_t byte = 0; byte < bytes.size(); ++byte) {
    Flip(bytes[byte], byte % 8);
    ASSERT_TRUE(copy->Scan({}, 1).damaged) << byte;
    Flip(bytes[byte], byte % 8);
  }
  const ScanChunk first = copy->Scan({}, 1);
  ASSERT_FALSE(first.damaged);
  Flip(copy->Find(0, kRows - 1));
  EXPECT_TRUE(copy->Scan(first.next, 1000).damaged);
}

// Were the rows that they share read too, the smallest repair would take as long as a pass over the table.
TEST(FlippedBit, InEitherVersionEndsAScanOfTheirDifferenceUnlessTheyShareTheRow) {
  TwoVersions node;
  const CopyHandle base = node.store->Find(Key(1));
  const CopyHandle copy = node.store->Find(Key(2));
  const std::string sound(AsText(Encode(copy->Scan({}, 1000, base.get()))));
  const auto is_shared = [&](const std::byte* byte) {
    return std::ranges::any_of(IdsBelow(kRows), [&](uint64_t id) {
      const std::byte* slot = base->Find(0, id) - sizeof id;
      return base->Find(0, id) == copy->Find(0, id) && byte >= slot &&
             byte < slot + SlotBytes(base->row_bytes(0));
    });
  };
  for (const auto& bytes :
       {node.BytesOfSecond(), BytesOn(base->snapshots()[0]->view(), node.models[1]["t"].rows)}) {
    for (size_t byte = 0; byte < bytes.size(); ++byte) {
      Flip(bytes[byte], byte % 8);
      const ScanChunk chunk = copy->Scan({}, 1000, base.get());
      const bool ends_whole_scans = copy->Scan({}, 1000).damaged && base->Scan({}, 1000).damaged;
      Flip(bytes[byte], byte % 8);
      ASSERT_EQ(chunk.damaged, !is_shared(bytes[byte])) << byte;
      ASSERT_TRUE(chunk.damaged || (AsText(Encode(chunk)) == sound && ends_whole_scans)) << byte;
      copy->EndScan(chunk.next);
    }
  }
  EXPECT_FALSE(copy->Scan({}, 1000, base.get()).damaged);
}

TEST(FlippedBit, InEitherVersionOnlyLowersTheShareInAPeersOffer) {
  TwoVersions node;
  const CopyHandle base = node.store->Find(Key(1));
  const CopyHandle copy = node.store->Find(Key(2));
  const double share = copy->ShareIn(*base, 0);
  ASSERT_GT(share, 0);
  for (const auto& bytes :
       {node.BytesOfSecond(), BytesOn(base->snapshots()[0]->view(), node.models[1]["t"].rows)}) {
    for (size_t bit = 0; bit < bytes.size() * 8; ++bit) {
      Flip(bytes[bit / 8], bit % 8);
      const double damaged_share = copy->ShareIn(*base, 0);
      Flip(bytes[bit / 8], bit % 8);
      ASSERT_LE(damaged_share, share) << bit;
    }
  }
}

TEST(FlippedBit, InASlotIsHiddenByNoOther) {
  for (const uint32_t row_bytes : {3, 64, 256}) {
    TwoVersions node(row_bytes);
    const CopyHandle copy = node.store->Find(Key(2));
    const ModelTable& table = node.models[2]["t"];
    const uint64_t id = 0;
    const std::byte* slot = copy->Find(0, id) - sizeof id;
    const size_t bits = SlotBytes(row_bytes) * 8;
    for (size_t one = 0; one < bits; one += row_bytes / 4 + 1) {
      for (size_t other = one + 1; other < bits; ++other) {
        for (const size_t bit : {one, other}) Flip(slot, bit);
        const Outcome outcome = Ask(*copy, table, {&id, 1});
        for (const size_t bit : {one, other}) Flip(slot, bit);
        ASSERT_EQ(outcome, Outcome::kRefused) << "bits " << one << " and " << other;
      }
    }
  }
}

TEST(FlippedBit, InABucketIsHiddenByNoneOfItsNeighbours) {
  TwoVersions node;
  const TableView& view = node.store->Find(Key(2))->snapshots()[0]->view();
  const auto* bucket = reinterpret_cast<const std::byte*>(view.Locate(0, IndexKey(0, view.seed)).bucket);
  for (size_t one = 0; one < sizeof(Bucket) * 8; ++one) {
    for (size_t other = one + 1; other < std::min(one + 16, sizeof(Bucket) * 8); ++other) {
      for (const size_t bit : {one, other}) Flip(bucket, bit);
      const Outcome outcome = node.AskFor(2, IdsBelow(1));
      for (const size_t bit : {one, other}) Flip(bucket, bit);
      ASSERT_EQ(outcome, Outcome::kRefused) << "bits " << one << " and " << other;
    }
  }
}

TEST(FlippedBit, InABucketIsNotHiddenByTheSameBitOfAnotherWord) {
  TwoVersions node;
  const TableView& view = node.store->Find(Key(2))->snapshots()[0]->view();
  const Bucket::Entry entry = view.Locate(0, IndexKey(0, view.seed));
  const auto* bucket = reinterpret_cast<const std::byte*>(entry.bucket);
  const size_t top_of_tag = entry.number * 16 + 15;
  for (size_t one = 0; one < sizeof(Bucket) * 8; ++one) {
    for (size_t other = one % 16; other < sizeof(Bucket) * 8; other += 16) {
      if (other == one) continue;
      for (const size_t bit : {one, other}) Flip(bucket, bit);
      EXPECT_FALSE(entry.bucket->IsSound()) << "bits " << one << " and " << other;
      EXPECT_TRUE(one != top_of_tag || node.AskFor(2, IdsBelow(1)) == Outcome::kRefused) << "bit " << other;
      for (const size_t bit : {one, other}) Flip(bucket, bit);
    }
  }
}

// The next free slot becomes that of the row which the delta replaces.
TEST(FlippedBitDeathTest, InTheListOfFreeSlotsStopsTheNodeBeforeALiveRowIsOverwritten) {
  TwoVersions node;
  node.Drop(1);
  ASSERT_OK(node.Settle());
  const Arena& arena = node.store->Find(Key(2))->snapshots()[0]->arena();
  ASSERT_EQ(arena.free_slots().size(), kRows / 3);
  const auto flip_and_publish = [&] {
    Flip(reinterpret_cast<const std::byte*>(&arena.free_slots().unchecked().back()), 4);
    std::ignore = node.Publish(3, 2, {{"t", Fill(kPatch, 3, 1, 3, kRows - 1)}});
    std::cerr << (node.AskFor(2, IdsBelow(kRows)) == Outcome::kWrong ? "answered wrongly" : "no harm");
  };
  EXPECT_DEATH(flip_and_publish(), "free_list_is_undamaged");
}

// Its frame's checksum has been verified, and it is still an ID. Replies and a caller's own arrays are the
// same: some copy always follows the last check.
TEST(FlippedBit, KnownGapInACallThatWaitsToBeServedGivesAnotherIdsRow) {
  TwoVersions node;
  uint64_t id = 2;
  const std::string wanted = node.models[2]["t"].rows[id];
  Flip(reinterpret_cast<const std::byte*>(&id));
  std::string row(wanted.size(), '?');
  RowStatus status{};
  const CallSection section{0, 1};
  const bool is_refused = !node.store->Find(Key(2))->Gather(
      {&section, 1}, {&id, 1}, reinterpret_cast<std::byte*>(row.data()), &status);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused || row == wanted), "is_refused");
}

// One delta replaces or deletes every row. The other only adds, until the index is built anew.
TEST(FlippedBit, FailsNoDeltaAndIsNotHiddenByOne) {
  Change replacing = Fill(kPatch, 3, kRows / 2, 3);
  for (uint64_t id = kRows / 2; id < kRows; ++id) replacing.deletes.push_back(id);
  const size_t bytes = TwoVersions().BytesOfSecond().size();
  for (const Change& delta : {replacing, Fill(kPatch, 3, 2 * kRows, 3, kRows)}) {
    for (size_t byte = 0; byte < bytes; ++byte) {
      TwoVersions node;
      Flip(node.BytesOfSecond()[byte], byte % 8);
      ASSERT_OK(node.Publish(3, 2, {{"t", delta}})) << byte;
      ASSERT_TRUE(node.ServesAll()) << byte;
      ASSERT_TRUE(node.store->usage().check_due);
      ASSERT_THAT(node.store->CheckMemory({}).findings, Not(IsEmpty()));
    }
  }
}

TEST(FlippedBit, LetsNoSlotBeUsedAgainThatAVersionStillHas) {
  const size_t bytes = TwoVersions().BytesOfSecond().size();
  for (size_t byte = 0; byte < bytes; ++byte) {
    TwoVersions node;
    const std::byte* const place = node.BytesOfSecond()[byte];
    const Snapshot::Handle first = node.store->Find(Key(1))->snapshots()[0];
    const size_t used = first->arena().UsedSlots();
    Flip(place, byte % 8);
    node.Drop(2);
    ASSERT_GE(first->arena().UsedSlots(), used - kRows / 3) << byte;
    ASSERT_OK(node.Publish(3, 1, {{"t", Fill(kPatch, 3, kRows / 3, 3, kRows)}}));
    for (const uint64_t id : IdsBelow(2 * kRows))
      ASSERT_NE(node.AskFor(1, {&id, 1}), Outcome::kWrong) << byte;
  }
}

TEST(FlippedBit, InAStagedRowLeavesTheTableToBeReadFromItsSegment) {
  const auto heap = std::make_shared<PageHeap>(0);
  const RecordBatch sent = Batch("t", Fill(kReplace, 1, 1, 4));
  for (const bool damaged : {false, true}) {
    StagedTable staged = *StagedTable::Create(*heap, {"t", 4, 1, 1});
    const RecordBatch kept = Batch("t", Fill(kReplace, 1, 1, 4, /*first=*/damaged ? 1 : 0));
    StagedTable::Fill(staged.ClaimFor(kept), kept);
    Crew crew(1);
    EXPECT_EQ(
        std::move(staged).Finish(*heap, Tally("w", {&sent, 1}).tables.Unpack()[0].upserts, crew) == nullptr,
        damaged);
  }
}

TEST(FlippedBit, IsNotHiddenByMovingTheTable) {
  Node node;
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 8, 30'000)}}));
  ASSERT_OK(node.Publish(2, 1, {{"t", {kPatch, 30'000, {}, {0, 1, 2, 4, 5, 6}}}}));
  node.Drop(1);
  Flip(node.store->Find(Key(2))->Find(0, 3));
  ASSERT_OK(node.Settle());
  EXPECT_EQ(Ask(*node.store->Find(Key(2)), node.models[2]["t"], IdsBelow(8)), Outcome::kRefused);
  EXPECT_TRUE(node.store->usage().check_due);
  node.store->CheckMemory({});
  EXPECT_TRUE(node.ServesAll());
}

TEST(FlippedBit, LeavesTheOtherRowsServedWhileTheTableIsLoadedAgain) {
  TwoVersions node;
  Flip(node.store->Find(Key(2))->Find(0, 0));
  size_t reads = 0;
  node.env.on_read = [&] {
    ++reads;
    EXPECT_EQ(node.AskFor(2, std::array<uint64_t, 1>{0}), Outcome::kRefused);
    EXPECT_EQ(node.AskFor(2, std::array<uint64_t, 2>{1, kRows}), Outcome::kRight);
  };
  node.store->CheckMemory(std::array{Key(2)});
  EXPECT_GT(reads, 0);
  EXPECT_TRUE(node.ServesAll());
}

TEST(FlippedBit, IsMendedAlsoWithNoRoomForTheTableTwice) {
  Node node({.memory_limit_bytes = MemoryForRows(1000, 64) * 3 / 2});
  ASSERT_OK(node.Publish(1, 0, {{"t", Fill(kReplace, 1, 1000, 64)}}));
  Flip(node.store->Find(Key(1))->Find(0, 0));
  EXPECT_THAT(node.store->CheckMemory(std::array{Key(1)}).lost, IsEmpty());
  EXPECT_TRUE(node.ServesAll());
}

TEST(FlippedBit, ThatItsCheckMissesWithdrawsTheCopyOnceTheScrubFindsIt) {
  TwoVersions node;
  FillSlot(const_cast<std::byte*>(node.store->Find(Key(2))->Find(0, 0)) - sizeof(uint64_t), 0,
           AsBytes("bad"));
  node.env.on_read = [&] { EXPECT_EQ(node.store->Find(Key(2)), nullptr); };
  node.store->CheckMemory(std::array{Key(2)});
  EXPECT_TRUE(node.ServesAll());
}

}  // namespace
}  // namespace sheaf::store_test
