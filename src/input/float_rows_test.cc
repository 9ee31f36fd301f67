#include "input/float_rows.h"

#include <gtest/gtest.h>

#include <bit>
#include <cfenv>
#include <cfloat>
#include <cmath>
#include <random>
#include <vector>

#include "base/bytes.h"

// tests/interfaces/test_cast.py compares every type with PyTorch itself.
namespace sheaf {
namespace {

using enum ElementType;

std::optional<std::vector<std::byte>> Rounded(const std::vector<float>& row, ElementType type) {
  const TableShape shape{static_cast<uint32_t>(row.size()), type};
  std::vector<std::byte> out(shape.row_bytes());
  return RoundRows(std::as_bytes(std::span(row)), shape, out) ? std::optional(out) : std::nullopt;
}

TEST(FloatRowsTest, Float16IsTheCompilersOwnOnBothSidesOfEveryTie) {
  std::vector<float> values;
  for (uint32_t top = 0; top < (1U << 20); ++top) {
    for (const uint32_t low : {0U, 1U, 0xfffU}) {
      const auto value = std::bit_cast<float>((top << 12) | low);
      if (std::abs(value) < 65520) values.push_back(value);
    }
  }
  const std::vector<std::byte> rounded = Rounded(values, kFloat16).value_or(std::vector<std::byte>());
  ASSERT_EQ(rounded.size(), 2 * values.size());
  for (size_t i = 0; i < values.size(); ++i)
    ASSERT_EQ(Load<uint16_t>(&rounded[2 * i]), std::bit_cast<uint16_t>(static_cast<_Float16>(values[i])))
        << i;
}

TEST(FloatRowsTest, OnlyAFiniteValueOverflowsAFloat) {
  EXPECT_TRUE(Rounded({std::nextafter(65520.0F, 0.0F), INFINITY, -INFINITY, NAN}, kFloat16));
  EXPECT_FALSE(Rounded({0, -65520}, kFloat16));
  EXPECT_TRUE(Rounded({0x1.fefffeP127F, INFINITY, NAN}, kBfloat16));
  EXPECT_FALSE(Rounded({0x1.ffP127F}, kBfloat16));
}

TEST(FloatRowsTest, ARowwiseRowNeedsAFiniteScaleAndBias) {
  for (const ElementType type : {kInt8Rowwise, kInt4Rowwise}) {
    for (size_t at = 0; at < 10; ++at) {
      std::vector<float> row(10);
      row[at] = at % 2 == 0 ? NAN : INFINITY;
      EXPECT_FALSE(Rounded(row, type)) << at;
    }
  }
  EXPECT_TRUE(Rounded({0, FLT_MAX}, kInt8Rowwise));
  EXPECT_FALSE(Rounded({-FLT_MAX, FLT_MAX}, kInt8Rowwise));
  EXPECT_TRUE(Rounded({-65504, 900'000}, kInt4Rowwise));
  EXPECT_FALSE(Rounded({-65520, 0}, kInt4Rowwise));
  EXPECT_FALSE(Rounded({0, 1e6}, kInt4Rowwise));
}

TEST(FloatRowsTest, RowwiseValuesComeBackWithinHalfAStepInAnyRoundingMode) {
  std::mt19937 random(1);
  for (const auto& [type, steps] : {std::pair(kInt8Rowwise, 255), std::pair(kInt4Rowwise, 15)}) {
    for (uint32_t dim = 2; dim < 40; dim += 2) {
      std::vector<float> row(dim);
      for (float& value : row) value = std::uniform_real_distribution<float>(-1, 1)(random);
      const std::vector<std::byte> packed = Rounded(row, type).value_or(std::vector<std::byte>());
      ASSERT_EQ(std::fesetround(FE_UPWARD), 0);
      EXPECT_EQ(Rounded(row, type), packed);
      ASSERT_EQ(std::fesetround(FE_TONEAREST), 0);
      std::vector<float> back(dim, NAN);
      ASSERT_TRUE(Dequantize({dim, type}, packed, back).ok());
      for (size_t i = 0; i < dim; ++i) EXPECT_NEAR(back[i], row[i], 1.02 / steps);
    }
  }
}

TEST(FloatRowsTest, CodesAndIntegersAreAlwaysFinite) {
  std::vector<std::byte> bytes(24, std::byte{0xff});
  for (const ElementType type : {kFloat32, kFloat16, kBfloat16}) EXPECT_FALSE(AreFinite(bytes, {2, type}));
  EXPECT_TRUE(AreFinite(bytes, {2, kInt8}));
  for (const TableShape shape : {TableShape{4, kInt8Rowwise}, TableShape{16, kInt4Rowwise}}) {
    const size_t codes = shape.type == kInt8Rowwise ? 4 : 8;
    for (size_t i = 0; i < bytes.size(); ++i) bytes[i] = i % 12 < codes ? std::byte{0xff} : std::byte{0};
    EXPECT_TRUE(AreFinite(bytes, shape));
    bytes[22] = bytes[23] = std::byte{0xff};
    EXPECT_FALSE(AreFinite(bytes, shape));
  }
}

}  // namespace
}  // namespace sheaf
