#include "base/codec.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace sheaf {
namespace {

struct Old {
  uint64_t number = 0;
  SHEAF_FIELDS(number)
  bool operator==(const Old&) const = default;
};

struct New {
  uint64_t number = 0;
  std::string text = "default";
  std::map<std::string, std::vector<Old>> nested;
  std::set<Uid> identities;
  std::optional<TableShape> shape;
  std::vector<uint32_t> numbers;
  bool flag = false;
  SHEAF_FIELDS(number, text, nested, identities, shape, numbers, flag)
  bool operator==(const New&) const = default;
};

New Example() {
  return {7,      "seven", {{"a", {{1}, {2}}}, {"b", {}}}, {Uid{1, 2}}, TableShape{3, ElementType::kInt8},
          {4, 5}, true};
}

TEST(Codec, KeepsEveryKindOfField) { EXPECT_TRUE(*Decode<New>(Encode(Example())) == Example()); }

TEST(Codec, LetsFieldsBeAppended) {
  EXPECT_EQ(Decode<Old>(Encode(Example()))->number, 7);
  EXPECT_TRUE(*Decode<New>(Encode(Old{7})) == New{7});
}

TEST(Codec, RefusesEveryTruncation) {
  const Bytes bytes = Encode(Example());
  for (size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(Decode<New>(bytes.span().first(size)).ok());
}

TEST(Codec, RefusesACountThatTheInputCannotHold) {
  EXPECT_FALSE(Decode<std::vector<uint64_t>>(Encode(~uint32_t{0})).ok());
  EXPECT_FALSE(Decode<std::vector<Old>>(Encode(~uint32_t{0})).ok());
}

enum class Sparse : uint8_t { kLow = 1, kHigh2 = 200 };

TEST(Codec, RefusesANumberThatIsNoneOfItsEnumsValues) {
  for (int number = 0; number < 256; ++number) {
    const auto value = static_cast<Sparse>(number);
    EXPECT_EQ(Decode<Sparse>(Encode(value)).ok(), number == 1 || number == 200) << number;
    EXPECT_EQ(Decode<std::vector<Sparse>>(Encode(std::vector{value})).ok(), number == 1 || number == 200);
  }
  EXPECT_FALSE(Decode<Code>(Encode(static_cast<Code>(300))).ok());
}

struct Roomy {
  std::array<char, 500> unsent{};
  uint8_t sent = 0;
  SHEAF_FIELDS(sent)
};

TEST(Codec, RefusesInputThatWouldSwellInMemoryHoweverItIsNested) {
  using Lists = std::vector<std::vector<Roomy>>;
  EXPECT_TRUE(Decode<Lists>(Encode(Lists(10, std::vector<Roomy>(100)))).ok());
  EXPECT_FALSE(Decode<Lists>(Encode(Lists(1000, std::vector<Roomy>(100)))).ok());
  EXPECT_TRUE(Decode<std::vector<std::string>>(Encode(std::vector<std::string>(1'000'000))).ok());
}

}  // namespace
}  // namespace sheaf
