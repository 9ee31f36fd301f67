#pragma once

#include <concepts>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace sheaf {

// A JSON value for output, held as its text.
//
//   PrintJson(Json::Object({{"version", 7}, {"tables", names}, {"pid", std::optional<int>()}}));
//
// The conversions are implicit so that values can be written in place like this.
class Json {
 public:
  using Member = std::pair<std::string_view, Json>;

  Json() = default;  // null

  // NOLINTBEGIN(google-explicit-constructor)
  Json(bool value) : text_(value ? "true" : "false") {}
  Json(std::integral auto value) : text_(std::to_string(value)) {}
  Json(double value);            // null if not finite.
  Json(std::string_view value);  // Bytes that are not UTF-8 become U+FFFD.
  Json(const std::string& value) : Json(std::string_view(value)) {}
  Json(const char* value) : Json(std::string_view(value)) {}

  template <typename T>
  Json(const std::optional<T>& value) : Json(value ? Json(*value) : Json()) {}

  template <typename T>
  Json(const std::vector<T>& items) : text_("[]") {
    for (const T& item : items) Push(item);
  }
  // NOLINTEND(google-explicit-constructor)

  static Json Object(std::initializer_list<Member> members = {});
  static Json Array();

  // Appends a member to an object. The caller keeps the keys distinct.
  Json& Set(std::string_view key, const Json& value);
  // Appends an item to an array.
  Json& Push(const Json& item);

  const std::string& text() const { return text_; }

 private:
  void Append(char closer, std::string_view prefix, const Json& value);

  std::string text_ = "null";
};

// Writes the value to standard output as one line.
void PrintJson(const Json& value);

}  // namespace sheaf
