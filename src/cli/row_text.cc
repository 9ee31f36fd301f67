#include "cli/row_text.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "base/file.h"
#include "base/status.h"

namespace sheaf {
namespace {

constexpr std::string_view kSeparators = ", \t\r\n";
constexpr size_t kMaxQuotedBytes = 40;
constexpr size_t kPreviewValues = 6;

Result<SpelledId> ParseId(std::string_view text) {
  if (const auto value = ParseNumber<uint64_t>(text)) return SpelledId{*value, false};
  if (const auto value = ParseNumber<int64_t>(text)) return SpelledId{static_cast<uint64_t>(*value), true};
  return Error(Code::kInvalidArgument, "'", text.substr(0, kMaxQuotedBytes), "' is not a decimal 64-bit ID");
}

Status AppendIds(std::string_view list, std::vector<SpelledId>& ids) {
  for (size_t start = 0; (start = list.find_first_not_of(kSeparators, start)) != std::string_view::npos;) {
    const size_t end = std::min(list.find_first_of(kSeparators, start), list.size());
    SHEAF_ASSIGN(const SpelledId id, ParseId(list.substr(start, end - start)));
    ids.push_back(id);
    start = end;
  }
  return {};
}

float HalfToFloat(uint16_t half) {
  const int exponent = half >> 10 & 0x1f;
  const int fraction = half & 0x3ff;
  float magnitude =
      std::ldexp(static_cast<float>(exponent == 0 ? fraction : fraction | 0x400), std::max(exponent, 1) - 25);
  if (exponent == 0x1f) magnitude = fraction == 0 ? std::numeric_limits<float>::infinity() : std::nanf("");
  return (half & 0x8000) != 0 ? -magnitude : magnitude;
}

float ValueAt(const std::byte* element, ElementType type) {
  switch (type) {
    case ElementType::kFloat32:
      return Load<float>(element);
    case ElementType::kFloat16:
      return HalfToFloat(Load<uint16_t>(element));
    case ElementType::kBfloat16:
      return std::bit_cast<float>(uint32_t{Load<uint16_t>(element)} << 16);
    case ElementType::kInt8:
      return Load<int8_t>(element);
    case ElementType::kUint8:
      return Load<uint8_t>(element);
  }
  return 0;
}

}  // namespace

std::string SpelledId::ToString() const { return negative ? Cat(static_cast<int64_t>(bits)) : Cat(bits); }

Result<std::vector<TableIds>> ParseTableIds(const std::vector<std::string>& arguments) {
  std::vector<TableIds> tables;
  for (const std::string& argument : arguments) {
    const size_t equals = argument.find('=');
    if (equals == std::string::npos || equals == 0) {
      return Error(Code::kInvalidArgument, "'", argument.substr(0, kMaxQuotedBytes),
                   "' is not TABLE=ID,ID...");
    }
    const std::string name = argument.substr(0, equals);
    std::string list = argument.substr(equals + 1);
    if (list.starts_with('@')) {
      SHEAF_ASSIGN(list, ReadFile(list == "@-" ? "/dev/stdin" : list.substr(1)));
    }
    auto table = std::ranges::find(tables, name, &TableIds::table);
    if (table == tables.end()) table = tables.insert(table, {.table = name});
    if (const Status parsed = AppendIds(list, table->ids); !parsed.ok()) return parsed.Within(name);
  }
  return tables;
}

std::string_view RowStatusName(RowStatus status) {
  return status == RowStatus::kFound ? "found" : status == RowStatus::kMissing ? "missing" : "unavailable";
}

std::string Hex(ByteSpan bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text;
  text.reserve(2 * bytes.size());
  for (const std::byte byte : bytes) {
    text += kDigits[std::to_integer<size_t>(byte) >> 4];
    text += kDigits[std::to_integer<size_t>(byte) & 0xf];
  }
  return text;
}

std::string PreviewRow(ByteSpan row, ElementType type) {
  const size_t count = row.size() / ElementBytes(type);
  std::string text = "[";
  for (size_t i = 0; i < std::min(count, kPreviewValues); ++i) {
    text += Cat(i == 0 ? "" : ", ", ValueAt(&row[i * ElementBytes(type)], type));
  }
  return text + (count > kPreviewValues ? ", ...]" : "]");
}

}  // namespace sheaf
