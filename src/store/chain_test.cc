#include "store/chain.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"

namespace sheaf {
namespace {

Layer LayerOf(uint64_t segment) { return {{.number = segment}, "t", segment}; }

TEST(Chain, BehavesAsAListOfItsLayers) {
  Random random(1);
  std::vector<std::pair<Chain, std::vector<Layer>>> made(1);
  for (int step = 0; step < 200; ++step) {
    auto [chain, layers] = made[random.Below(made.size())];
    layers.resize(random.Below(2) == 0 ? layers.size() : random.Below(layers.size() + 1));
    chain = chain.First(layers.size());
    chain.push_back(layers.emplace_back(LayerOf(random.Below(2))));
    ASSERT_EQ(chain.From(0), layers);
    ASSERT_EQ(chain.bytes(), BytesOf(layers));
    for (const auto& [other, others_layers] : made) {
      ASSERT_EQ(chain <=> other, layers <=> others_layers);
      ASSERT_EQ(chain == other, layers == others_layers);
      ASSERT_EQ(CommonLayers(chain, other),
                std::ranges::mismatch(layers, others_layers).in1 - layers.begin());
    }
    made.emplace_back(chain, layers);
  }
}

TEST(Chain, APoolMakesEqualStartsOne) {
  ChainPool pool;
  const Chain first = pool.Share({LayerOf(1), LayerOf(2), LayerOf(3)});
  const Chain second = pool.Share({LayerOf(1), LayerOf(2), LayerOf(4)});
  EXPECT_EQ(&first[1], &second[1]);
  EXPECT_EQ(second, Chain({LayerOf(1), LayerOf(2), LayerOf(4)}));
}

TEST(Chain, AVeryLongOneCanBeDestroyed) {
  Chain chain;
  for (uint64_t i = 0; i < 500'000; ++i) chain.push_back(LayerOf(i));
  const Chain start = chain.First(2);
  chain = {};
  EXPECT_EQ(start, Chain({LayerOf(0), LayerOf(1)}));
}

}  // namespace
}  // namespace sheaf
