#include "batch/pooler.h"

#include <gtest/gtest.h>
#include <xmmintrin.h>

#include <array>
#include <bit>

namespace sheaf {
namespace {

// The bits of the sum of one bag, on a thread whose floating-point mode has these bits set.
uint32_t SumUnder(unsigned mode, const std::array<float, 2>& values) {
  const std::array features = {PooledFeature{.bags = 1}};
  const std::array shapes = {TableShape{1, ElementType::kFloat32}};
  const std::array<uint32_t, 1> lengths = {2};
  std::array<float, 1> sum{};
  std::array<RowStatus, 1> bags{};
  const Pooling pooling{.features = features, .lengths = lengths, .vectors = sum, .bag_statuses = bags};
  const std::byte* bytes = std::as_bytes(std::span(values)).data();
  const std::array rows = {bytes, bytes + sizeof(float)};
  const std::array statuses = {RowStatus::kFound, RowStatus::kFound};

  const unsigned before = _mm_getcsr();
  _mm_setcsr(before | mode);
  Pooler(pooling, shapes).Add(rows, statuses.data());
  EXPECT_EQ(_mm_getcsr(), before | mode);
  _mm_setcsr(before);
  return std::bit_cast<uint32_t>(sum[0]);
}

TEST(PoolerTest, TheThreadsFloatingPointModeChangesNoBitAndIsLeftAsItWas) {
  constexpr unsigned kDenormalsAreZero = 0x40;
  EXPECT_EQ(SumUnder(_MM_FLUSH_ZERO_ON | kDenormalsAreZero, {0x1p-149F, 0x1p-148F}), 3);
  EXPECT_EQ(SumUnder(_MM_ROUND_UP, {1, 0x1p-30F}), std::bit_cast<uint32_t>(1.0F));
}

}  // namespace
}  // namespace sheaf
