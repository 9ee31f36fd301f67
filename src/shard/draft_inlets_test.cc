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

}  // namespace
}  // namespace sheaf
