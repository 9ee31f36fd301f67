#include "model/encoded_view.h"

#include <gtest/gtest.h>

#include <iostream>

namespace sheaf {
namespace {

// 40 tables on three replicas of each shard.
View ViewOf(uint32_t shards, uint64_t oldest, uint64_t newest) {
  View view{.cluster = {1, 1}, .revision = {1, newest}};
  VersionView version{.manifest = {.plan = {.shards = shards}}};
  for (uint32_t node = 0; node < 3 * shards; ++node) {
    view.nodes.push_back({Cat("shard-", node), Cat("shard-", node, ".sheaf.internal:7100"), "zone"});
    if (node % 3 == 0) version.holders.push_back({node, node + 1, node + 2});
  }
  for (uint64_t number = oldest; number <= newest; ++number) {
    version.manifest.number = number;
    version.manifest.tables.clear();
    version.contents.clear();
    for (uint64_t table = 0; table < 40; ++table) {
      version.manifest.tables.push_back({Cat("table", table), {4, ElementType::kFloat32}, number});
      version.contents.push_back(Mix(number) + table);
    }
    view.versions.push_back(version);
  }
  return view;
}

TEST(EncodedView, ANewVersionCostsAReaderTheSameInAnyCluster) {
  for (const uint32_t shards : {60, 180, 720}) {
    const EncodedView known(ViewOf(shards, 1, 4));
    const View next = ViewOf(shards, 2, 5);
    const Bytes reply = *EncodedView(next).Answer(known.request());
    EXPECT_EQ(known.Complete(*Decode<GetViewReply>(reply))->view, next);
    EXPECT_LT(reply.size(), 2500);
    std::cout << shards << " x 3: " << reply.size() << " B in place of " << Encode(next).size() << "\n";
  }
}

TEST(EncodedView, AReaderWithNoViewGetsAWholeOneAndAPatchFitsOnlyItsBase) {
  const View next = ViewOf(60, 2, 5);
  EXPECT_EQ(Decode<GetViewReply>(*EncodedView(next).Answer({}))->view, next);
  const Bytes reply = *EncodedView(next).Answer(EncodedView(ViewOf(60, 1, 4)).request());
  EXPECT_FALSE(EncodedView(ViewOf(60, 1, 3)).Complete(*Decode<GetViewReply>(reply)).ok());
}

}  // namespace
}  // namespace sheaf
