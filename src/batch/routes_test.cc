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

TEST(Routes, AComingVersionIsReadOnlyByLookupsThatNameOrNeedIt) {
  const auto version = [](uint64_t number) {
    return std::make_shared<VersionRoutes>(
        VersionView{.manifest = {.number = number, .identity = {1, number}}}, std::vector<PeerId>());
  };
  Routes routes{.versions = {version(1)}, .coming = version(2)};
  routes.warm = routes.coming->manifest().id();
  EXPECT_EQ(routes.Pin(0), routes.versions[0]);
  EXPECT_EQ(routes.Pin(2), routes.coming);
  EXPECT_EQ(routes.Pin(3), nullptr);
  EXPECT_EQ(routes.Find(routes.warm), routes.coming);
}

}  // namespace
}  // namespace sheaf
