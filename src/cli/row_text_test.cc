#include "cli/row_text.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>

#include "base/file.h"

namespace sheaf {
namespace {

using ::testing::HasSubstr;

TEST(RowTextTest, SignedAndUnsignedSpellTheSameBitsAndKeepTheirSpelling) {
  const auto tables = ParseTableIds({"t=-1,18446744073709551615,-9223372036854775808"});
  ASSERT_TRUE(tables.ok());
  const std::vector<SpelledId>& ids = tables->front().ids;
  EXPECT_EQ(ids[0].bits, ids[1].bits);
  EXPECT_EQ(ids[0].ToString(), "-1");
  EXPECT_EQ(ids[1].ToString(), "18446744073709551615");
  EXPECT_EQ(ids[2].bits, uint64_t{1} << 63);
}

TEST(RowTextTest, ATableNamedTwiceKeepsItsIdsInOrder) {
  const TempDir dir;
  ASSERT_TRUE(WriteFile(dir.path() + "/ids", "3\n4, 3\r\n").ok());
  const auto tables = ParseTableIds({"b=9", "a=", "b=@" + dir.path() + "/ids"});
  ASSERT_TRUE(tables.ok());
  ASSERT_EQ(tables->size(), 2U);
  std::vector<uint64_t> bits;
  for (const SpelledId id : tables->front().ids) bits.push_back(id.bits);
  EXPECT_THAT(bits, ::testing::ElementsAre(9, 3, 4, 3));
  EXPECT_TRUE(tables->back().ids.empty());
}

TEST(RowTextTest, WhatIsNotAnIdIsRefusedByName) {
  for (const std::string bad : {"18446744073709551616", "-9223372036854775809", "0x10", "1.0", "1e3", "-"}) {
    EXPECT_THAT(ParseTableIds({"t=1," + bad}).status().message(), HasSubstr("'" + bad + "'"));
  }
  EXPECT_FALSE(ParseTableIds({"7"}).ok());
  EXPECT_FALSE(ParseTableIds({"=7"}).ok());
}

TEST(RowTextTest, RowsAreShownAsBytesAndAsValues) {
  const std::array<uint16_t, 4> halves = {0x3800, 0xc000, 0x0001, 0x7c00};
  const ByteSpan row = std::as_bytes(std::span(halves));
  EXPECT_EQ(Hex(row), "003800c00100007c");
  EXPECT_EQ(PreviewRow(row, {4, ElementType::kFloat16}), "[0.5, -2, 5.9604645e-08, inf]");
  EXPECT_EQ(PreviewRow(row.subspan(2, 2), {1, ElementType::kBfloat16}), "[-2]");
  EXPECT_EQ(PreviewRow(row, {8, ElementType::kInt8}), "[0, 56, 0, -64, 1, 0, ...]");
}

}  // namespace
}  // namespace sheaf
