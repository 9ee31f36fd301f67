// sheaf cluster
#include <csignal>
#include <set>
#include <thread>

#include "cluster/ports.h"
#include "test_cluster.h"

namespace sheaf {
namespace {

struct FirstLayout {
  uint32_t format = 1;
  LocalClusterOptions options;
  std::vector<LocalProcess> processes;
  SHEAF_FIELDS(format, options, processes)
};

TEST(ClusterCommandsTest, AFolderOfTheFirstReleaseIsNamedOnlyOnceItIsDown) {
  TestCluster cluster({.shards = 1, .routers = 2, .insecure = true});
  ASSERT_OK(cluster->Start({"shard-0-0"}));
  ASSERT_OK(WriteFile(cluster->dir() / "layout",
                      AsText(Encode(FirstLayout{1, cluster->options(), cluster->processes()}))));
  std::string client = *ReadFile(cluster->ClientConfigPath());
  ASSERT_OK(WriteFile(cluster->ClientConfigPath(), client.erase(0, client.find("controllers"))));

  EXPECT_THAT(cluster.Control("up"), FailsWith("older release"));
  EXPECT_THAT(cluster.Control("restart"), FailsWith("older release"));
  EXPECT_THAT(cluster.Control("start", {"router-0"}), FailsWith("older release"));
  EXPECT_EQ(*ReadFile(cluster->ClientConfigPath()), client);

  ASSERT_THAT(cluster.Control("down"), Succeeds());
  ASSERT_THAT(cluster.Control("start", {"shard-0-0"}), Succeeds());
  EXPECT_TRUE(ReadFile(cluster->ClientConfigPath())->starts_with("cluster = "));
}

TEST(ClusterCommandsTest, APublisherForAnotherClusterIsRefusedForGood) {
  TestCluster cluster({.shards = 1, .routers = 1, .insecure = true});
  ASSERT_OK(cluster->Up());
  std::string client = *ReadFile(cluster->ClientConfigPath());
  ASSERT_OK(
      WriteFile(cluster->ClientConfigPath(), client.replace(0, client.find('\n'), "cluster = 'elsewhere'")));
  const ProgramOutput refused = cluster.Run("publish", {cluster.WriteVersion(0xa1)});
  EXPECT_THAT(refused, FailsWith("permission_denied"));
  EXPECT_THAT(refused, FailsWith("elsewhere"));
}

TEST(ClusterCommandsTest, UpStartsOnlyWhatIsNotRunningAndDownStopsEvenPausedProcesses) {
  TestCluster cluster({.shards = 1, .routers = 1});
  EXPECT_THAT(
      cluster.Control("ps", {"--json"}),
      Prints(R"({"name": "shard-0-2", "role": "shard", "shard": 0, "replica": 2, "pid": null, "address")"));
  ASSERT_THAT(cluster.Control("up"), Succeeds());
  const std::optional<pid_t> untouched = cluster->Pid("shard-0-0");
  const std::optional<pid_t> killed = cluster->Pid("shard-0-1");
  EXPECT_THAT(cluster.Control("ps", {"--json"}),
              Prints(Cat(R"("replica": 0, "pid": )", untouched.value(), ",")));

  // No pause after the signal: the process may still be dying.
  ASSERT_OK(cluster->Signal("shard-0-1", SIGKILL));
  ASSERT_THAT(cluster.Control("up", {"--shards", "1"}), Succeeds());
  EXPECT_EQ(cluster->Pid("shard-0-0"), untouched);
  EXPECT_NE(cluster->Pid("shard-0-1").value(), killed);
  EXPECT_THAT(cluster.Control("up", {"--shards", "2"}), FailsWith("other options"));

  ASSERT_OK(cluster->Signal("router-0", SIGSTOP));
  ASSERT_OK(cluster->Signal("etcd-0", SIGSTOP));
  ASSERT_THAT(cluster.Control("down"), Succeeds());
  for (const LocalProcess& process : cluster->processes())
    EXPECT_EQ(cluster->Pid(process.name), std::nullopt);

  ASSERT_THAT(cluster.Control("start", {"shard-0-2"}), Succeeds());
  for (const LocalProcess& process : cluster->processes()) {
    EXPECT_EQ(cluster->Pid(process.name).has_value(), process.name == "shard-0-2") << process.name;
  }
}

TEST(ClusterCommandsTest, AStartedRouterHasOpenedAllItsPorts) {
  TestCluster cluster({.shards = 1, .routers = 1, .insecure = true});
  ASSERT_OK(cluster->Start({"shard-0-0", "router-0"}));
  const LocalProcess router = *cluster->Find("router-0");
  for (const uint16_t port : {router.http_port, router.extra_port, router.port})
    EXPECT_TRUE(IsListening(port));
}

TEST(ClusterCommandsTest, MistakesAreNamed) {
  TestCluster cluster({.shards = 1});
  EXPECT_THAT(cluster.Control("start", {"router-0", "shard-9-9"}), FailsWith("no process named 'shard-9-9'"));
  EXPECT_EQ(cluster->Pid("router-0"), std::nullopt);
  EXPECT_THAT(Sheaf({"cluster", "ps", "--dir", cluster.dir() + "/none"}), FailsWith("sheaf cluster up"));
  EXPECT_THAT(Sheaf({"cluster", "up", "--dir", cluster.dir() + "/new", "--shards", "0"}),
              FailsWith("at least one shard"));

  const std::string config = cluster->ConfigPath("router-0");
  ASSERT_OK(WriteFile(config, *ReadFile(config) + "theads = 2\n"));
  EXPECT_THAT(cluster.Control("start", {"router-0"}), FailsWith("unknown setting theads"));
}

TEST(ClusterCommandsTest, ClustersMadeAtOnceShareNoPort) {
  std::vector<std::unique_ptr<TestCluster>> clusters(8);
  {
    std::vector<std::jthread> makers;
    for (auto& cluster : clusters) {
      makers.emplace_back([&] {
        cluster = std::make_unique<TestCluster>(LocalClusterOptions{.shards = 60, .insecure = true});
      });
    }
  }
  std::set<uint16_t> ports;
  for (const auto& cluster : clusters) {
    for (const LocalProcess& process : (*cluster)->processes()) {
      for (const uint16_t port : {process.port, process.http_port, process.extra_port}) {
        EXPECT_TRUE(port == 0 || ports.insert(port).second) << port;
      }
    }
  }
}

}  // namespace
}  // namespace sheaf
