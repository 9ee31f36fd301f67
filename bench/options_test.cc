#include "bench/options.h"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "bench/replica_names.h"

namespace sheaf::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

CoreList TenCores() { return {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}; }

TEST(Layout, ADelayGetsCoresThatNothingElseUses) {
  const Layout layout = *MakeLayout({.routed = true, .delay_ms = 1}, TenCores());
  EXPECT_THAT(layout.cores.clients, ElementsAre(0, 1));
  EXPECT_THAT(layout.cores.routers, ElementsAre(2, 3, 4));
  EXPECT_THAT(layout.cores.servers, ElementsAre(5, 6, 7));
  EXPECT_THAT(layout.network_cores, ElementsAre(8, 9));
}

TEST(Layout, NoCoreIsSetAsideWithoutADelayOrWithoutASplit) {
  EXPECT_THAT(MakeLayout({}, TenCores())->network_cores, IsEmpty());
  EXPECT_THAT(MakeLayout({.client_cores = 0, .delay_ms = 1}, TenCores())->network_cores, IsEmpty());
  EXPECT_THAT(MakeLayout({.delay_ms = 1}, {0, 1, 2, 3})->network_cores, IsEmpty());
}

TEST(Layout, ProcessesShareEveryCoreAndKeepThePeersServerCount) {
  const Layout pinned = *MakeLayout({.backend = "valkey", .rankers = 9}, TenCores());
  const Layout free = *MakeLayout({.backend = "valkey", .rankers = 9, .processes = true}, TenCores());
  EXPECT_TRUE(pinned.pin);
  EXPECT_FALSE(free.pin);
  EXPECT_EQ(free.cores.clients, TenCores());
  EXPECT_EQ(free.cores.servers, TenCores());
  EXPECT_EQ(free.shards, pinned.shards);
}

TEST(Layout, OnlyAQuietRankerHasTheSmallCache) {
  EXPECT_EQ(MakeLayout({}, TenCores())->client_cache_share, 0.001);
  EXPECT_EQ(MakeLayout({.rankers = 9}, TenCores())->client_cache_share, 0.00005);
  EXPECT_EQ(MakeLayout({.rankers = 9}, TenCores())->router_cache_share, 0.001);
}

TEST(Layout, NodesAreDealtOverAllCoresAndNoTwoReplicasOfAShardShareOne) {
  for (size_t replicas = 1; replicas <= 5; ++replicas) {
    for (CoreList cores(replicas); cores.size() <= 32; cores.push_back(0)) {
      std::iota(cores.begin(), cores.end(), 100);
      for (size_t shards = 1; shards <= 180; shards += shards < 40 ? 1 : 20) {
        std::set<int> all;
        for (size_t shard = 0; shard < shards; ++shard) {
          std::set<int> used;
          for (size_t replica = 0; replica < replicas; ++replica)
            used.insert(CoreOfReplica(cores, shard, shards, replica, replicas));
          ASSERT_EQ(used.size(), replicas) << "shard " << shard << " on " << cores.size() << " cores";
          all.merge(used);
        }
        ASSERT_EQ(all.size(), std::min(cores.size(), shards * replicas)) << shards << " x " << replicas;
      }
    }
  }
}

TEST(Layout, FewNodesGetAThreadForEachOfTheirCores) {
  EXPECT_EQ(MakeLayout({.shards = 1, .client_cores = 3, .router_cores = 1}, TenCores())->threads_per_node, 2);
  EXPECT_EQ(MakeLayout({.shards = 2, .client_cores = 3, .router_cores = 1}, TenCores())->threads_per_node, 1);
  EXPECT_EQ(MakeLayout({}, TenCores())->threads_per_node, 1);
}

TEST(Layout, CoresGoToTheRoleThatLacksThem) {
  CoreList cores(24);
  std::iota(cores.begin(), cores.end(), 0);
  const CoreSplit sheaf = *CoreSplit::Make(cores, 11, 2), peer = *CoreSplit::Make(cores, 5, 0);
  EXPECT_EQ(sheaf.BetterFor({4, 1.4, 6}, 2), CoreCounts(8, 4));
  EXPECT_EQ(sheaf.BetterFor({4, 0, 7.5}, 2), CoreCounts(8, 1));
  EXPECT_EQ(sheaf.BetterFor({8, 0.3, 5}, 2, 12), CoreCounts(11, 1));
  EXPECT_EQ(sheaf.BetterFor({10, 0.3, 4}, 2, 3), CoreCounts(14, 1));
  EXPECT_EQ(sheaf.BetterFor({7, 0.8, 8}, 2), std::nullopt);
  EXPECT_EQ(sheaf.BetterFor({0.1, 0.3, 1}, 2), std::nullopt);
  EXPECT_EQ(peer.BetterFor({4.5, 0, 9}, 0), CoreCounts(8, 0));
}

TEST(ReplicaNames, FaultsAreAimedAtTheBusiestReplicasAndNeverAtOneTwice) {
  ReplicaNames names(3);
  names.Aim(7, 3, std::array{0.0, 5.0, 90.0});
  EXPECT_EQ(names.Find(7, 0), 2);
  names.Aim(7, 0, std::array{90.0, 5.0, 0.0});  // The restart must find the one that was killed.
  EXPECT_EQ(names.Find(7, 0), 2);
  names.Aim(7, 2, std::array{0.0, 5.0, 90.0});
  EXPECT_EQ(names.Find(7, 2), 1);
  EXPECT_EQ(names.Find(7, 1), 0);
  EXPECT_EQ(names.Find(8, 0), 0);
}

TEST(LayoutOfOneLane, QuietRankersGetTheSplitOfTheRoutedPath) {
  CoreList cores(24);
  std::iota(cores.begin(), cores.end(), 0);
  SystemOptions options;
  options.rankers = 100;
  EXPECT_EQ(MakeLayout(options, cores)->cores.routers.size(), 2);
  EXPECT_EQ(MakeLayout(options, cores, RouterWork::kEverything)->cores.routers.size(), 10);
  EXPECT_EQ(MakeLayout(options, cores, RouterWork::kSmallLookups)->cores.routers.size(), 6);
}

}  // namespace
}  // namespace sheaf::bench
