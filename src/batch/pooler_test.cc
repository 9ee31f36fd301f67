#include "batch/pooler.h"

#include <gtest/gtest.h>
#include <xmmintrin.h>

#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <random>
#include <vector>

#include "base/bytes.h"
#include "batch/dequantize.h"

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

float Half(const std::byte* at) {
  const auto bits = Load<uint16_t>(at);
  const int exponent = (bits >> 10) & 31;
  const float size =
      std::ldexp(static_cast<float>((bits & 1023) + (exponent > 0 ? 1024 : 0)), std::max(exponent, 1) - 25);
  return (bits & 0x8000) != 0 ? -size : size;
}

// One value of a row, read in the plainest way.
struct Element {
  float code;
  float scale = 1;
  float bias = 0;
};

Element ElementOf(TableShape shape, const std::byte* row, size_t i) {
  const auto byte = [&](size_t at) { return std::to_integer<int>(row[at]); };
  const std::byte* const end = row + shape.row_bytes();
  switch (shape.type) {
    case ElementType::kFloat32:
      return {Load<float>(row + (4 * i))};
    case ElementType::kFloat16:
      return {Half(row + (2 * i))};
    case ElementType::kBfloat16:
      return {std::bit_cast<float>(uint32_t{Load<uint16_t>(row + (2 * i))} << 16)};
    case ElementType::kInt8:
      return {static_cast<float>(Load<int8_t>(row + i))};
    case ElementType::kUint8:
      return {static_cast<float>(byte(i))};
    case ElementType::kInt8Rowwise:
      return {static_cast<float>(byte(i)), Load<float>(end - 8), Load<float>(end - 4)};
    case ElementType::kInt4Rowwise:
      return {static_cast<float>(i % 2 == 0 ? byte(i / 2) & 15 : byte(i / 2) >> 4), Half(end - 4),
              Half(end - 2)};
  }
  return {};
}

std::vector<uint32_t> BitsOf(std::span<const float> values) {
  std::vector<uint32_t> bits;
  for (const float value : values) bits.push_back(std::bit_cast<uint32_t>(value));
  return bits;
}

// Each row has an allocation of its own, so that a sanitizer sees a read past its end. Every float is finite.
std::vector<std::byte> RandomRow(TableShape shape, std::mt19937& random) {
  std::vector<std::byte> row(shape.row_bytes());
  for (std::byte& byte : row) byte = static_cast<std::byte>(random());
  const size_t float_bytes = shape.type == ElementType::kInt8Rowwise   ? 8
                             : shape.type == ElementType::kInt4Rowwise ? 4
                             : ElementBytes(shape.type) > 1            ? row.size()
                                                                       : 0;
  for (size_t back = 1; back < float_bytes; back += 2) row[row.size() - back] &= std::byte{0xbf};
  return row;
}

// With every set of instructions that this processor has, every type, and dimensions that need every block.
void ForEachDecoder(const std::function<void(lanes::Isa, TableShape, std::mt19937&)>& check) {
  for (const lanes::Isa isa : {lanes::Isa::kAny, lanes::Isa::kAvx2, lanes::Isa::kAvx512}) {
    if (isa > lanes::BestIsa()) break;
    for (uint8_t type = 0; ElementType{type} <= ElementType::kInt4Rowwise; ++type) {
      for (const uint32_t dim : {1, 2, 7, 8, 16, 30, 32, 64, 128, 255, 510}) {
        if (ElementType{type} == ElementType::kInt4Rowwise && dim % 2 != 0) continue;
        SCOPED_TRACE(testing::Message() << dim << " x " << ElementTypeName(ElementType{type}) << " with set "
                                        << static_cast<int>(isa));
        std::mt19937 random(dim);
        check(isa, {dim, ElementType{type}}, random);
      }
    }
  }
}

void CheckPooling(lanes::Isa isa, TableShape shape, std::mt19937& random, bool weighted) {
  const std::array<uint32_t, 5> lengths = {0, 1, 9, 0, 20};
  std::vector<std::vector<std::byte>> owners;
  std::vector<const std::byte*> rows;
  std::vector<RowStatus> statuses;
  std::vector<float> weights;
  std::vector<float> expected(lengths.size() * shape.dim);
  for (size_t bag = 0; bag < lengths.size(); ++bag) {
    for (uint32_t n = 0; n < lengths[bag]; ++n) {
      const float weight =
          weighted ? weights.emplace_back(std::uniform_real_distribution(-2.0F, 2.0F)(random)) : 1;
      const bool found = n % 5 != 3;
      statuses.push_back(found ? RowStatus::kFound : RowStatus::kMissing);
      rows.push_back(found ? owners.emplace_back(RandomRow(shape, random)).data() : nullptr);
      for (size_t i = 0; found && i < shape.dim; ++i) {
        const auto [code, scale, bias] = ElementOf(shape, rows.back(), i);
        float& sum = expected[(bag * shape.dim) + i];
        sum = IsRowwise(shape.type) ? std::fma(code, scale * weight, sum + (bias * weight))
                                    : sum + (code * weight);
      }
    }
  }
  const std::array features = {PooledFeature{.bags = lengths.size()}};
  std::vector<float> sums(expected.size(), 7);
  std::array<RowStatus, lengths.size()> bags{};
  const Pooling pooling{
      .features = features, .lengths = lengths, .weights = weights, .vectors = sums, .bag_statuses = bags};
  Pooler pooler(pooling, {&shape, 1}, isa);
  for (size_t first = 0; first < rows.size(); first += 6)
    pooler.Add(std::span(rows).subspan(first, 6), &statuses[first]);
  EXPECT_EQ(BitsOf(sums), BitsOf(expected));
}

TEST(PoolerTest, EveryDecoderGivesTheBitsOfAPlainLoopThoughBagsComeInPieces) {
  ForEachDecoder([](lanes::Isa isa, TableShape shape, std::mt19937& random) {
    CheckPooling(isa, shape, random, /*weighted=*/false);
    CheckPooling(isa, shape, random, /*weighted=*/true);
  });
}

TEST(DequantizeTest, EveryDecoderGivesTheBitsOfAPlainLoop) {
  ForEachDecoder([](lanes::Isa isa, TableShape shape, std::mt19937& random) {
    std::vector<std::byte> rows;
    std::vector<float> expected;
    for (int n = 0; n < 5; ++n) {
      const std::vector<std::byte> row = RandomRow(shape, random);
      rows.insert(rows.end(), row.begin(), row.end());
      for (size_t i = 0; i < shape.dim; ++i) {
        const auto [code, scale, bias] = ElementOf(shape, row.data(), i);
        expected.push_back(IsRowwise(shape.type) ? std::fma(code, scale, bias) : code);
      }
    }
    std::vector<float> values(expected.size());
    ASSERT_TRUE(DecodeRows(isa, shape, rows, values).ok());
    EXPECT_EQ(BitsOf(values), BitsOf(expected));
  });
}

TEST(DequantizeTest, WhatDoesNotFitIsRefusedAndNothingIsWritten) {
  const std::vector<std::byte> rows(24);
  std::vector<float> values(7, 5);
  const auto refusal = [&](TableShape shape) { return Dequantize(shape, rows, values).message(); };
  EXPECT_EQ(refusal({4, ElementType::kInt8Rowwise}), "the rows need 8 floats, but there is room for 7");
  EXPECT_EQ(refusal({2, ElementType::kInt8Rowwise}), "24 bytes are not whole rows of 10");
  EXPECT_EQ(refusal({5, ElementType::kInt4Rowwise}), "int4_rowwise has an even dimension, not 5");
  EXPECT_EQ(refusal({0, ElementType::kInt8Rowwise}), "a row has no values");
  EXPECT_EQ(values, std::vector<float>(7, 5));
}

}  // namespace
}  // namespace sheaf
