#include "cli/json.h"

#include <cmath>
#include <cstdint>
#include <cstdio>

#include "base/status.h"
#include "base/text.h"
#include "base/utf8.h"

namespace sheaf {

Json::Json(double value) : text_(std::isfinite(value) ? Cat(value) : "null") {}

Json::Json(std::string_view value) : text_("\"") {
  while (!value.empty()) {
    const auto byte = static_cast<uint8_t>(value[0]);
    size_t length = 1;
    if (byte == '"' || byte == '\\') {
      text_ += '\\';
      text_ += value[0];
    } else if (byte < 0x20) {
      text_ += Cat("\\u00", byte >> 4, "0123456789abcdef"[byte & 0xf]);
    } else if (byte < 0x80) {
      text_ += value[0];
    } else if (const size_t sequence = Utf8SequenceLength(value); sequence > 0) {
      length = sequence;
      text_ += value.substr(0, length);
    } else {
      text_ += "\\ufffd";
    }
    value.remove_prefix(length);
  }
  text_ += '"';
}

Json Json::Object(std::initializer_list<Member> members) {
  Json object;
  object.text_ = "{}";
  for (const auto& [key, value] : members) object.Set(key, value);
  return object;
}

Json Json::Array() {
  Json array;
  array.text_ = "[]";
  return array;
}

Json& Json::Set(std::string_view key, const Json& value) {
  Append('}', Json(key).text_ + ": ", value);
  return *this;
}

Json& Json::Push(const Json& item) {
  Append(']', "", item);
  return *this;
}

void Json::Append(char closer, std::string_view prefix, const Json& value) {
  SHEAF_CHECK(text_.back() == closer);
  text_.pop_back();
  if (text_.size() > 1) text_ += ", ";
  text_ += prefix;
  text_ += value.text_;
  text_ += closer;
}

void PrintJson(const Json& value) { std::puts(value.text().c_str()); }

}  // namespace sheaf
