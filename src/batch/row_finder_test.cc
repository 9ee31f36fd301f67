#include "batch/row_finder.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <set>

namespace sheaf {
namespace {

TEST(RowFinder, ACachedRowWithAnyFlippedBitIsAMissAndIsNotCarriedOver) {
  const TableEntry table{.name = "t", .shape = {4, ElementType::kUint8}};
  const std::array<uint64_t, 3> ids = {1, 2, 1};
  const auto rows = *CachedRows::Reserve(table, std::span(ids).first(2));
  for (const uint64_t id : ids) rows->Put(id, {RowStatus::kFound, AsBytes("abcd")});
  const CachedRows::Index& index = rows->index();
  const uint32_t slot = index.hash.Slot(KeyOf(1, TableSalt("t")));
  const auto cached = [&](const HotCache::Table& cache) {
    constexpr uint32_t kCall = 3;
    RowRef cursor = MakeRowRef(kCall, 0, 0);
    std::array<RowRef, ids.size()> refs{};
    RowFinder().Find({TableSalt("t"), 4, {&cursor, 1}, true, &cache, 1}, ids, refs.data());
    std::string text;
    for (const RowRef ref : refs) text += SourceOf(ref) == kCall ? 'n' : 'y';
    return text;
  };
  ASSERT_EQ(cached({.large = index}), "yyy");
  for (const std::span<std::byte> field : std::initializer_list<std::span<std::byte>>{
           {index.rows + (size_t{slot} * 4), 4},
           std::as_writable_bytes(std::span(index.statuses + slot, 1)),
           std::as_writable_bytes(std::span(index.keys + slot, 1))}) {
    for (size_t bit = 0; bit < field.size() * 8; ++bit) {
      field[bit / 8] ^= std::byte{1} << bit % 8;
      EXPECT_EQ(cached({.large = index}), "nyn");
      EXPECT_EQ(cached({.small = index}), "nyn");
      EXPECT_FALSE(rows->Find(1));
      field[bit / 8] ^= std::byte{1} << bit % 8;
    }
  }
}

TEST(RowFinder, NearlyEveryRepeatSharesItsRowAndNoOtherIdDoes) {
  Random random(1);
  RowFinder finder;
  finder.Reseed(1);
  size_t distinct = 0, fetched = 0;
  for (int run = 0; run < 200; ++run) {
    std::vector<uint64_t> ids(1 + random.Below(2000));
    for (uint64_t& id : ids) id = random.Below(1 + (ids.size() / 2));
    std::array cursors = {MakeRowRef(1, 0, 0), MakeRowRef(2, 0, 0)};
    std::vector<RowRef> refs(ids.size());
    finder.Find({7, 64, cursors, true, nullptr, 0}, ids, refs.data());
    std::map<RowRef, uint64_t> id_at;
    for (size_t i = 0; i < ids.size(); ++i) ASSERT_EQ(id_at.emplace(refs[i], ids[i]).first->second, ids[i]);
    ASSERT_EQ(id_at.size(), IndexOf(cursors[0]) + IndexOf(cursors[1]));
    fetched += id_at.size();
    distinct += std::set(ids.begin(), ids.end()).size();
  }
  EXPECT_LT(fetched, distinct * 103 / 100);
}

TEST(RowFinder, ShortListsAreSearchedForRepeatsOnlyWhileThatPays) {
  Random random(1);
  RowFinder finder;
  finder.Reseed(1);
  RepeatShare share;
  // Of a thousand lists.
  const auto searched = [&](size_t size, size_t repeats) {
    int lists = 0;
    for (int run = 0; run < 1000; ++run) {
      std::vector<uint64_t> ids(size);
      for (uint64_t& id : std::span(ids).subspan(repeats + 1)) id = random.Next();
      RowRef cursor = MakeRowRef(1, 0, 0);
      std::vector<RowRef> refs(size);
      finder.Find({7, 64, {&cursor, 1}, true, nullptr, 0, &share}, ids, refs.data());
      lists += IndexOf(cursor) < size ? 1 : 0;
    }
    return lists;
  };
  searched(150, 3);
  EXPECT_LT(searched(150, 3), 100);
  EXPECT_EQ(searched(1500, 3), 1000);
  searched(150, 50);
  EXPECT_EQ(searched(150, 50), 1000);
}

}  // namespace
}  // namespace sheaf
