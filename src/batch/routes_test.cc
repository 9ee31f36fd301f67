#include "batch/routes.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

TEST(VersionRoutes, AParkedCopyIsAskedLastAndLeavesTheFirstChoiceAlone) {
  const VersionRoutes version({.holders = {{0, 1, 2, 3}, {3, 4, 5}}, .replicas = 3}, {0, 1, 2, 3, 4, 5});
  const std::vector<Peer> peers(6);
  for (uint64_t turn = 0; turn < 12; ++turn) {
    const auto preferences = version.Preferences(peers, "", turn, 0);
    EXPECT_EQ(preferences[0].front(), turn % 3);
    EXPECT_EQ(preferences[0].back(), 3);
    EXPECT_EQ(preferences[1].front(), 3 + ((turn + 1) % 3));
  }
}

}  // namespace
}  // namespace sheaf
