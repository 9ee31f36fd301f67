#include "router/served_models.h"

#include <gtest/gtest.h>

#include "base/test_memory_limit.h"
#include "router/fake_cluster.h"

namespace sheaf {
namespace {

// A thread's links to the 30 nodes take 840 KiB. Half of the memory holds seven threads', and three quarters
// ten.
TEST(ServedModels, LaterModelsGetOneThreadAndThenNoneAsTheirLinksFillTheMemory) {
  FakeCluster cluster;
  for (uint32_t serial = 1; serial <= 8; ++serial) cluster.ListModel(Cat("m", serial), serial);
  const auto models = *ServedModels::Start(
      {.cluster = {.seeds = {cluster.nodes[0]->address()}}, .router_name = "router", .threads = 2},
      Security::Insecure({.role = Role::kRouter}));
  ASSERT_TRUE(models->default_model().engine.WaitUntilReady(60s).ok());
  const TestMemoryLimit limit(12);
  EXPECT_EQ(models->Follow().version, 0);
  std::vector<size_t> threads;
  models->ForEach([&](ServedModel& model) { threads.push_back(model.engine.loops().size()); });
  EXPECT_EQ(threads, (std::vector<size_t>{2, 2, 2, 1, 1, 1, 1}));
}

TEST(EngineRoom, CachesGiveWayToLinks) {
  const TestMemoryLimit limit(2048);
  EXPECT_EQ(EngineRoom(2, 540).cache_bytes(), 1024 << 20);
  EXPECT_EQ(EngineRoom(64, 540).cache_bytes(), 335 << 20);
  EXPECT_EQ(EngineRoom(100, 540).cache_bytes(), 0);
}

}  // namespace
}  // namespace sheaf
