// sheaf cluster restart
#include <thread>

#include "test_cluster.h"

namespace sheaf {
namespace {

TEST(RollingRestartTest, EveryProcessIsReplacedAndEveryLookupSucceeds) {
  TestCluster cluster({.shards = 2, .routers = 2});
  ASSERT_OK(cluster->Up());
  ASSERT_THAT(cluster.Run("publish", {cluster.WriteVersion(0xa1)}), Succeeds());
  std::vector<std::optional<pid_t>> before;
  for (const LocalProcess& process : cluster->processes()) before.push_back(cluster->Pid(process.name));

  const std::jthread reader([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(50ms)) ASSERT_TRUE(cluster.Serves(1, 0xa1));
  });
  ASSERT_THAT(cluster.Control("restart"), Succeeds());
  for (size_t i = 0; i < before.size(); ++i)
    EXPECT_NE(cluster->Pid(cluster->processes()[i].name).value(), before[i]);
}

}  // namespace
}  // namespace sheaf
