#include "sheaf/table.h"

#include <algorithm>
#include <array>

#include "base/status.h"

namespace sheaf {
namespace {

constexpr std::array<std::string_view, 7> kTypeNames = {"float32", "float16",      "bfloat16",    "int8",
                                                        "uint8",   "int8_rowwise", "int4_rowwise"};

}  // namespace

std::string_view ElementTypeName(ElementType type) {
  const auto index = static_cast<size_t>(type);
  return index < kTypeNames.size() ? kTypeNames[index] : "unknown";
}

Result<ElementType> ParseElementType(std::string_view name) {
  const auto* found = std::ranges::find(kTypeNames, name);
  if (found == kTypeNames.end()) {
    return Error(Code::kInvalidArgument, "unknown element type \"", name,
                 "\": use float32, float16, bfloat16, int8, uint8, int8_rowwise or int4_rowwise");
  }
  return static_cast<ElementType>(found - kTypeNames.begin());
}

}  // namespace sheaf
