#include "cli/json.h"

#include <gtest/gtest.h>

#include <cstdint>
#include <limits>

namespace sheaf {
namespace {

TEST(JsonTest, NestsObjectsAndArraysInOrder) {
  const std::vector<std::string> names = {"a", "b"};
  Json value = Json::Object({{"z", 1}, {"names", names}, {"pid", std::optional<int>()}});
  value.Set("rest", Json::Array().Push(true).Push(Json::Object()));
  EXPECT_EQ(value.text(), R"({"z": 1, "names": ["a", "b"], "pid": null, "rest": [true, {}]})");
}

TEST(JsonTest, KeepsEveryDigitAndWritesInfinityAsNull) {
  EXPECT_EQ(Json(std::numeric_limits<uint64_t>::max()).text(), "18446744073709551615");
  EXPECT_EQ(Json(0.1).text(), "0.1");
  EXPECT_EQ(Json(std::numeric_limits<double>::infinity()).text(), "null");
}

TEST(JsonTest, AnyBytesMakeAValidString) {
  EXPECT_EQ(Json("a\"b\\c\n").text(), R"("a\"b\\c\u000a")");
  EXPECT_EQ(Json("é€😀").text(), "\"é€😀\"");
  EXPECT_EQ(Json("\xff \xe2\x82").text(), R"("\ufffd \ufffd\ufffd")");
  EXPECT_EQ(Json("\xed\xa0\x80").text(), R"("\ufffd\ufffd\ufffd")");
}

}  // namespace
}  // namespace sheaf
