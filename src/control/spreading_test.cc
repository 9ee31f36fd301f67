// Each way in which seats are given, against trying every seating.
#include <array>
#include <bit>
#include <ranges>

#include "control/placement.h"
#include "control/test_cluster.h"

namespace sheaf {
namespace {

using ::testing::ElementsAre;
using ::testing::UnorderedElementsAre;

using Tiers = std::map<std::string, int>;  // of the nodes that may have a seat

// What is wrong with a seating, the worst first.
enum Fault : uint8_t { kVacant, kUneven, kTiers, kSharedMachines, kFourInAZone, kThreeInAZone, kTwoInAZone };
using Faults = std::array<int, kTwoInAZone + 1>;

Faults Sum(Faults faults, const Faults& more) {
  std::ranges::transform(faults, more, faults.begin(), std::plus());
  return faults;
}

// A seat whose node has no tier counts as vacant.
Faults FaultsOf(const Catalog& catalog, const Tiers& tiers, const std::vector<std::string>& replicas) {
  Faults faults{};
  std::map<std::string, int> in_zone;
  std::map<std::string, int> on_machine;
  for (const std::string& name : replicas) {
    if (!tiers.contains(name)) {
      faults[kUneven] += faults[kVacant]++;
      continue;
    }
    const NodeDescription& node = catalog.members.at(name).node;
    faults[kTiers] += tiers.at(name);
    faults[kSharedMachines] += on_machine[node.machine]++;
    if (const int count = ++in_zone[node.info.zone]; count > 1) ++faults.at(kTwoInAZone + 2 - count);
  }
  return faults;
}

Faults FaultsOf(const Catalog& catalog, const Tiers& tiers) {
  Faults faults{};
  for (const auto& replicas : catalog.replicas) faults = Sum(faults, FaultsOf(catalog, tiers, replicas));
  return faults;
}

// Of all ways to fill the vacancies, with a shard's replicas on different machines. Each shard tries every
// set of nodes beside every set that the shards before it may have taken.
Faults FewestFaults(const Catalog& catalog, const Tiers& tiers) {
  const Nodes free = Spares(catalog, [&](const std::string& name) { return tiers.contains(name); });
  std::map<uint32_t, Faults> by_taken = {{0, {}}};
  for (const auto& seated : catalog.replicas) {
    std::map<uint32_t, Faults> next;
    for (uint32_t set = 0; set < 1U << free.size(); ++set) {
      if (std::popcount(set) > std::ranges::count(seated, "")) continue;
      std::vector<std::string> replicas = seated;
      for (size_t node = 0; node < free.size(); ++node) {
        if ((set >> node & 1) != 0) *std::ranges::find(replicas, "") = free[node]->info.name;
      }
      const Faults own = FaultsOf(catalog, tiers, replicas);
      for (const auto& [taken, before] : by_taken) {
        if ((taken & set) != 0 || own[kSharedMachines] > 0) continue;
        Faults& fewest = next.try_emplace(taken | set, Sum(before, own)).first->second;
        fewest = std::min(fewest, Sum(before, own));
      }
    }
    by_taken = std::move(next);
  }
  return std::ranges::min(by_taken | std::views::values);
}

// With every seat vacant, and about as many nodes as seats.
Catalog RandomCluster(Random& random, uint32_t spares = 0) {
  Catalog catalog;
  catalog.replica_count = 2 + random.Below(3);
  const uint32_t shards = 2 + random.Below(catalog.replica_count == 4 ? 2 : 3);
  catalog.replicas.assign(shards, std::vector<std::string>(catalog.replica_count));
  const uint32_t nodes = std::min((shards * catalog.replica_count) - 1 + random.Below(4), 12U) + spares;
  const uint32_t zones = 1 + random.Below(4);
  std::vector<std::string> zone_of(catalog.replica_count + random.Below(2 * nodes));
  for (std::string& zone : zone_of) zone = Cat(random.Below(3) == 0 ? 0 : random.Below(zones));
  for (uint32_t node = 0; node < nodes; ++node) {
    const uint32_t machine = random.Below(static_cast<uint32_t>(zone_of.size()));
    catalog.members[Cat('n', node)].node = {{Cat('n', node), "", zone_of[machine]}, Cat(machine)};
  }
  return catalog;
}

TEST(Deal, NoSeatingOfVacanciesIsBetter) {
  Random random(1);
  for (int round = 0; round < 450; ++round) {
    Catalog catalog = RandomCluster(random);
    Tiers tiers;
    for (const auto& [name, member] : catalog.members)
      tiers[name] = round % 3 == 1 ? static_cast<int>(random.Below(3)) : 0;
    // Some seats are taken already.
    if (round % 3 == 2) FillVacancies(catalog, [](const std::string& name) { return name < "n4"; });
    const Faults fewest = FewestFaults(catalog, tiers);
    const auto up_to = [&](int tier) -> NodeFilter {
      return [&tiers, tier](const std::string& name) { return tiers.at(name) <= tier; };
    };
    const uint32_t vacant = FillVacanciesInTiers(catalog, {up_to(0), up_to(1), up_to(2)});
    EXPECT_EQ(FaultsOf(catalog, tiers), fewest) << round;
    EXPECT_EQ(vacant, fewest[kVacant]) << round;
  }
}

TEST(Deal, ContainersWithTheSameHostNamesOnEachHostAreSeated) {
  Catalog catalog;
  catalog.replica_count = 3;
  catalog.replicas = {{"", "", ""}};
  for (int node = 0; node < 9; ++node)
    catalog.members[Cat(node)].node = {
        .info = {Cat(node)}, .machine = Cat(node % 3), .boot = Cat('k', node / 3)};
  EXPECT_EQ(FillVacancies(catalog, [](const std::string&) { return true; }), 0U);
}

TEST(Deal, LeavesSparesInEveryZone) {
  Catalog catalog;
  catalog.replica_count = 3;
  catalog.replicas.assign(4, {"", "", ""});
  for (int node = 10; node < 26; ++node)
    catalog.members[Cat(node)].node = {{Cat(node), "", Cat((node - 10) / 4)}, Cat(node)};
  const NodeFilter any = [](const std::string&) { return true; };
  FillVacancies(catalog, any);
  std::vector<std::string> zones;
  for (const NodeDescription* spare : Spares(catalog, any)) zones.push_back(spare->info.zone);
  EXPECT_THAT(zones, UnorderedElementsAre("0", "1", "2", "3"));
}

// A cluster with a version, whose seats were given without regard to zones.
class Seated : public TestCluster {
 public:
  // One letter for the zone of each replica.
  explicit Seated(const std::vector<std::string>& zones)
      : TestCluster(static_cast<uint32_t>(zones.size()), static_cast<uint32_t>(zones.front().size())) {
    options.replace_after = 2s;
    Elect();
    for (auto& [name, node] : nodes)
      node.description.info.zone = zones[node.description.wish->shard][node.description.wish->replica];
    Run(1s);
    SHEAF_CHECK(Publish(Replace("one")).ok());
  }

  // All at one moment.
  void WithdrawWishes() {
    for (auto& [name, node] : nodes) {
      node.description.wish.reset();
      node.waiting = false;
    }
  }

  void SetMemory(uint64_t used, uint64_t limit) {
    for (auto& [name, node] : nodes) {
      node.memory_bytes = used << 20;
      node.memory_limit_bytes = limit << 20;
    }
  }

  std::vector<std::string> Zones() {
    std::vector<std::string> zones;
    for (const auto& names : Saved().replicas) {
      std::string& letters = zones.emplace_back();
      for (const std::string& name : names) letters += nodes.at(name).description.info.zone;
      std::ranges::sort(letters);
    }
    return zones;
  }

  // Returns the most shards that any node had at once.
  size_t RunWithAllCopies(Duration duration) {
    size_t most = 0;
    for (const Time end = now + duration; now < end; Step()) {
      std::vector<uint32_t> copies(options.shards);
      for (const auto& [name, node] : nodes) {
        most = std::max(most, node.copies.size());
        for (const auto& [version, shard] : node.copies) ++copies[shard];
      }
      EXPECT_GE(std::ranges::min(copies), options.replicas);
    }
    return most;
  }

  int64_t CountMoves() {
    const Catalog catalog = Saved();
    return std::ranges::count(catalog.events, "move", &Event::action);
  }
};

// On the machines of a RandomCluster.
std::unique_ptr<Seated> RandomlySeated(Random& random, uint32_t spares) {
  Catalog shape;
  while (shape.members.size() < std::max<size_t>(1, shape.replicas.size() * shape.replica_count))
    shape = RandomCluster(random, spares);
  auto cluster =
      std::make_unique<Seated>(std::vector(shape.replicas.size(), std::string(shape.replica_count, 'a')));
  while (cluster->nodes.size() < shape.members.size()) cluster->AddNode(Cat("spare", cluster->nodes.size()));
  auto place = shape.members.begin();
  for (auto& [name, node] : cluster->nodes) {
    node.description.machine = place->second.node.machine;
    node.description.info.zone = (place++)->second.node.info.zone;
  }
  cluster->Run(2s);
  return cluster;
}

TEST(Spreading, NoChoiceOfSuccessorsForReplicasThatDieTogetherIsBetter) {
  Random random(2);
  for (int round = 0; round < 80;) {
    const auto cluster = RandomlySeated(random, 3);
    Tiers alive;
    for (const auto& [name, node] : cluster->nodes) alive[name] = 0;
    if (FaultsOf(cluster->Saved(), alive)[kSharedMachines] > 0) continue;
    ++round;
    Catalog left = cluster->Saved();
    size_t spared_witnesses = (left.witnesses.size() - 1) / 2;
    for (auto& names : left.replicas) {
      std::string& name = names[random.Below(left.replica_count)];
      if (std::ranges::count(left.witnesses, name, &WitnessId::name) > 0) {
        if (spared_witnesses == 0) continue;
        --spared_witnesses;
      }
      cluster->nodes[name].running = false;
      alive.erase(std::exchange(name, ""));
    }
    cluster->Run(12s);
    EXPECT_EQ(FaultsOf(cluster->Saved(), alive), FewestFaults(left, alive)) << round;
  }
}

TEST(Spreading, AnySeatingBecomesTheBestWithNoCopyFewerAndThenStays) {
  Random random(3);
  for (int round = 0; round < 50;) {
    const auto cluster = RandomlySeated(random, 0);
    Tiers all;
    for (const auto& [name, node] : cluster->nodes) all[name] = 0;
    Catalog empty = cluster->Saved();
    for (auto& names : empty.replicas) std::ranges::fill(names, "");
    const Faults fewest = FewestFaults(empty, all);
    cluster->WithdrawWishes();
    cluster->RunWithAllCopies(10s);
    const int writes = cluster->writes;
    cluster->Run(5s);
    EXPECT_EQ(cluster->writes, writes) << round;
    if (fewest[kVacant] > 0) continue;  // Some replicas must share a machine.
    EXPECT_EQ(FaultsOf(cluster->Saved(), all), fewest) << round;
    ++round;
  }
}

// Here a deal is not exact: replicas must share machines, kernels share names, or a machine has two zones.
TEST(Spreading, MovesEndOnAnyMachines) {
  Random random(4);
  for (int round = 0; round < 60; ++round) {
    const auto cluster = RandomlySeated(random, 1);
    for (auto& [name, node] : cluster->nodes) {
      node.description.machine = Cat(random.Below(3));
      if (round % 3 != 0) node.description.info.zone = node.description.machine;
      if (round % 3 == 1) node.description.boot = Cat(random.Below(8));
    }
    cluster->SetMemory(10, round % 2 == 0 ? 15 : 25);
    cluster->WithdrawWishes();
    cluster->RunWithAllCopies(10s);
    const int writes = cluster->writes;
    cluster->Run(5s);
    EXPECT_EQ(cluster->writes, writes) << round;
  }
}

TEST(Spreading, WithNoSpareTwoNodesExchangeSeats) {
  Seated cluster({"aaa", "abc", "abc", "abc"});
  cluster.SetMemory(10, 25);
  cluster.WithdrawWishes();
  cluster.RunWithAllCopies(10s);
  for (const std::string& zones : cluster.Zones()) EXPECT_NE(zones, "aaa");
  EXPECT_EQ(cluster.CountMoves(), 2);
}

TEST(Spreading, NodesWithoutRoomForTwoShardsWaitForASpareOfAnyZone) {
  for (const char* zone : {"a", "b", "c"}) {
    Seated cluster({"aab", "bcc"});
    cluster.SetMemory(10, 15);
    cluster.WithdrawWishes();
    cluster.Run(10s);
    EXPECT_EQ(cluster.CountMoves(), 0);
    cluster.AddNode("spare", zone);
    cluster.SetMemory(10, 15);
    EXPECT_EQ(cluster.RunWithAllCopies(10s), 1U);
    EXPECT_THAT(cluster.Zones(), ElementsAre("abc", "abc")) << zone;
    EXPECT_LE(cluster.CountMoves(), 3);
  }
}

TEST(Spreading, ANewLeaderGoesOnWithAChain) {
  Seated cluster({"aaa", "abc"});
  cluster.AddNode("spare", "a").stalled = true;
  cluster.SetMemory(10, 15);
  cluster.WithdrawWishes();
  cluster.Run(10s);
  EXPECT_EQ(cluster.CountMoves(), 1);
  cluster.Elect();
  cluster.nodes["spare"].stalled = false;
  cluster.RunWithAllCopies(10s);
  EXPECT_THAT(cluster.Zones(), UnorderedElementsAre("aab", "aac"));
  EXPECT_EQ(cluster.CountMoves(), 2);
}

TEST(Spreading, AChainFillsADeadReplicasSeatThoughNoShardIsCrowded) {
  Seated cluster({"aaa", "aaa"});
  cluster.AddNode("spare", "a").description.machine = "s0r0";
  cluster.WithdrawWishes();
  cluster.Run(3s);
  cluster.nodes["s0r2"].running = false;
  cluster.RunWithAllCopies(15s);
  EXPECT_FALSE(SeatsByNode(cluster.Saved()).contains("s0r2"));
  EXPECT_EQ(cluster.CountMoves(), 2);
}

TEST(Spreading, LeavesAloneSeatsThatWereAskedForAndShardsThatLackAReplica) {
  Seated cluster({"aaa", "bbc"});
  cluster.Run(10s);
  cluster.nodes["s1r2"].running = false;
  cluster.Run(3s);
  cluster.WithdrawWishes();
  cluster.Run(10s);
  EXPECT_EQ(cluster.CountMoves(), 0);
}

}  // namespace
}  // namespace sheaf
