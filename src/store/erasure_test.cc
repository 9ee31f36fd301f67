#include <gmock/gmock.h>

#include <numeric>

#include "store/test_util.h"

namespace sheaf::store_test {
namespace {

constexpr uint32_t kRowBytes = 256;
constexpr size_t kRows = 4000;

ErasedPageHandle PageOf(std::vector<uint64_t> ids) {
  return std::make_shared<ErasedPage>(ErasedPage{.ids = std::move(ids)});
}

Model Without(Model model, const std::vector<uint64_t>& ids) {
  for (const uint64_t id : ids) model["t"].rows.erase(id);
  return model;
}

class StoreErasure : public testing::Test {
 protected:
  // Opens a draft of the table "t", and gives the spec of its seal.
  SealSpec Write(uint64_t number, const Change& change) {
    const std::vector<RecordBatch> batches = {Batch("t", change)};
    SHEAF_CHECK(node_.store->BeginDraft(Key(number), 0, Announce({{"t", change}}, Key(1))).ok());
    SHEAF_CHECK(node_.store->Append(Key(number), "w", 0, batches).ok());
    return {Key(number),          number, Key(1), Key(number), {{"t", kRowBytes, change.action}},
            {Tally("w", batches)}};
  }

  Node node_{{.memory_limit_bytes = MemoryForRows(kRows, kRowBytes) * 3 / 2}};
  const Change whole_ = Fill(TableAction::kReplace, 1, kRows, kRowBytes);
  const Model all_ = Apply({}, {{"t", whole_}});
};

TEST_F(StoreErasure, ARebuildIsSealedAgainWithAnyListInTheMemoryOfOneCopy) {
  SealSpec spec = Write(1, whole_);
  std::map<uint64_t, std::vector<uint64_t>> lists = {{1, {5, 6}}, {2, {6, 7, kRows}}, {3, {}}};
  for (const auto& [number, ids] : lists) {
    spec.key = Key(number);
    spec.tables[0].erased = {PageOf(ids)};
    ASSERT_OK(node_.store->Seal(spec));
    EXPECT_EQ(node_.store->LeftOutOf(spec.key).at(0).erased, ids.empty() ? 0 : 2);
    node_.models[number] = Without(all_, ids);
  }
  EXPECT_TRUE(node_.ServesAll());
  node_.Crash(1);
  EXPECT_TRUE(node_.ServesAll());
}

TEST_F(StoreErasure, ADeltaLosesTheSameRowsWhetherItOrTheListIsShorter) {
  ASSERT_OK(node_.Publish(1, 0, {{"t", whole_}}));
  const Change delta = Fill(TableAction::kPatch, 2, 20, kRowBytes, kRows - 10);
  SealSpec spec = Write(2, delta);
  spec.tables[0].base_is_clean = true;
  for (const size_t length : {3, 1000}) {
    std::vector<uint64_t> ids(length);
    std::iota(ids.begin(), ids.end(), kRows + 2);
    spec.key = Key(length);
    spec.tables[0].erased = {PageOf(ids), PageOf({kRows + 2})};
    EXPECT_TRUE(Matches(*node_.store->Seal(spec), Without(Apply(all_, {{"t", delta}}), ids)));
  }
}

TEST_F(StoreErasure, TheBytesLeaveTheDiskWithTheLastCopyThatHasThem) {
  ASSERT_OK(node_.Publish(1, 0, {{"t", whole_}}));
  const SealTable table{.name = "t", .row_bytes = kRowBytes, .erased = {PageOf({5})}};
  ASSERT_OK(node_.store->Seal({.key = Key(2), .number = 2, .base = Key(1), .tables = {table}}));
  const auto is_on_disk = [&] {
    node_.store->Purge();
    SHEAF_CHECK(node_.Settle().ok());
    return std::ranges::any_of(std::vector(*node_.env.List()), [&](const std::string& name) {
      const auto file = *node_.env.Open(name);
      std::string content(*file->Size(), '\0');
      SHEAF_CHECK(file->Read(0, content.size(), content.data()).ok());
      return content.find(whole_.upserts.at(5)) != std::string::npos;
    });
  };
  EXPECT_TRUE(is_on_disk());
  node_.Drop(1);
  EXPECT_FALSE(is_on_disk());
  EXPECT_TRUE(Matches(node_.store->Find(Key(2)), Without(all_, {5})));
}

}  // namespace
}  // namespace sheaf::store_test
