#include "view/moved_seeds.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

TEST(MovedSeeds, AMoveStandsOnlyWhileItsAddressIsASeedThatAnswers) {
  const View view{.nodes = {{"node", "recorded"}}};
  MovedSeeds seeds({"seed"});
  seeds.OnHello("seed", "node");
  seeds.OnFailure("recorded");
  EXPECT_EQ(seeds.MovesFrom(view).size(), 1);
  seeds.OnFailure("seed");
  EXPECT_EQ(seeds.MovesFrom(view).size(), 0);
  seeds.OnAnswer("seed");
  EXPECT_EQ(seeds.MovesFrom(view).size(), 1);
  seeds.SetSeeds({"other"});
  EXPECT_EQ(seeds.MovesFrom(view).size(), 0);
}

}  // namespace
}  // namespace sheaf
