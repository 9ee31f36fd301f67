#include "shard/draft_inlets.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/test_memory_limit.h"
#include "store/memory_env.h"

namespace sheaf {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

// The container has 150 MiB to give, of which the catalog needs 50.
Status OpenBesideOthers(uint64_t mebibytes, uint64_t spare_mebibytes = 50) {
  const TestMemoryLimit container(160);
  MemoryEnv folder;
  const auto store = *ShardStore::Open(folder, {.memory_limit_bytes = 128 * kMebibyte}, nullptr);
  const DraftKey key{Uid{1, 1}, 0};
  SHEAF_TRY(store->BeginDraft(key, mebibytes * kMebibyte));
  DraftInlet inlet(*store, {}, {.limit_bytes = 100 * kMebibyte, .others_bytes = 20 * kMebibyte},
                   spare_mebibytes * kMebibyte);
  SHEAF_TRY(inlet.CheckRoom(key, mebibytes * kMebibyte));
  return inlet.CheckSpare(key);
}

TEST(DraftInlet, ADraftLeavesOtherModelsTheirRoomBesideTheCatalogs) {
  EXPECT_EQ(OpenBesideOthers(75).message(), "");
  EXPECT_THAT(OpenBesideOthers(90).message(), testing::HasSubstr("the other models need room"));
  EXPECT_EQ(OpenBesideOthers(90, /*spare_mebibytes=*/0).message(), "");
}

TEST(DraftInlet, TooManyPartsOfManyTablesAreRefusedAndGiveTheirRoomBack) {
  const TestMemoryLimit container(32);
  MemoryEnv folder;
  const auto store = *ShardStore::Open(folder, {}, nullptr);
  DraftRecord draft{.id = Uid{1, 1}};
  WriteRows message{.draft = draft.id};
  const Bytes id = Bytes::Copy(AsBytes("12345678"));
  for (int i = 1000; i < 1600; ++i) {
    draft.tables.push_back({{.name = Cat("table-", i)}, ChangeKind::kPatch});
    message.batches.push_back({.table = Cat("table-", i), .deleted = id});
  }
  const size_t room = MemoryRoom();
  ASSERT_TRUE(store->BeginDraft({draft.id, 0}, 0).ok());
  DraftInlet inlet(*store, draft, {}, 10 * kMebibyte);
  Status status;
  for (; status.ok() && message.upload.low < 512; ++message.upload.low) status = inlet.Write(message);
  EXPECT_EQ(status.code(), Code::kNoSpace);
  EXPECT_THAT(status.message(), testing::HasSubstr("write fewer parts"));
  EXPECT_GT(message.upload.low, 100);
  EXPECT_EQ(MemoryRoom(), room);
}

}  // namespace
}  // namespace sheaf
