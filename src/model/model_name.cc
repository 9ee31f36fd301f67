#include "model/model_name.h"

#include <algorithm>

#include "base/status.h"
#include "base/utf8.h"

namespace sheaf {
namespace {

bool IsLetterOrDigit(char c) {
  return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9');
}

bool IsText(std::string_view text) {
  while (!text.empty()) {
    const size_t length = static_cast<uint8_t>(text[0]) < 0x80 ? 1 : Utf8SequenceLength(text);
    if (length == 0 || text[0] == '\0') return false;
    text.remove_prefix(length);
  }
  return true;
}

}  // namespace

Status ValidateModelName(std::string_view name) {
  const auto allowed = [](char c) { return IsLetterOrDigit(c) || c == '-' || c == '_' || c == '.'; };
  if (!name.empty() && name.size() <= kMaxModelNameBytes && IsLetterOrDigit(name[0]) &&
      std::ranges::all_of(name, allowed)) {
    return {};
  }
  return Error(Code::kInvalidArgument, "\"", name.substr(0, kMaxModelNameBytes + 1),
               "\" cannot name a model: use 1 to ", kMaxModelNameBytes,
               " letters, digits, '-', '_' or '.', beginning with a letter or a digit");
}

Status ValidateModelPattern(std::string_view pattern) {
  if (pattern == "*") return {};
  if (pattern.ends_with('*')) pattern.remove_suffix(1);
  return ValidateModelName(pattern);
}

bool ModelScope::Covers(std::string_view model) const {
  return all() || std::ranges::any_of(patterns, [&](std::string_view pattern) {
           return pattern.ends_with('*') ? model.starts_with(pattern.substr(0, pattern.size() - 1))
                                         : model == pattern;
         });
}

Status ModelScope::Check(std::string_view model) const {
  if (Covers(model)) return {};
  std::string covered;
  for (const std::string& pattern : patterns) covered += Cat(covered.empty() ? "" : ", ", pattern);
  return Error(Code::kPermissionDenied, "the caller's certificate does not cover this model, only ", covered);
}

Status ValidateMetadata(const Metadata& meta) {
  size_t bytes = 0;
  for (const auto& [key, value] : meta) {
    bytes += key.size() + value.size();
    if (key.empty() || key.find('=') != std::string::npos || !IsText(key) || !IsText(value)) {
      return Error(Code::kInvalidArgument,
                   "metadata is UTF-8 text, and each key is not empty and has no '='");
    }
  }
  if (bytes <= kMaxMetadataBytes) return {};
  return Error(Code::kTooLarge, "a version's metadata has at most ", kMaxMetadataBytes, " bytes, not ",
               bytes);
}

}  // namespace sheaf
