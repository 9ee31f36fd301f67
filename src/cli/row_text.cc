#include "cli/row_text.h"

#include <algorithm>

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

std::string PreviewRow(ByteSpan row, TableShape shape) {
  std::vector<float> values(shape.dim);
  if (const Status status = Dequantize(shape, row, values); !status.ok()) return status.message();
  std::string text = "[";
  for (size_t i = 0; i < std::min(values.size(), kPreviewValues); ++i)
    text += Cat(i == 0 ? "" : ", ", values[i]);
  return text + (values.size() > kPreviewValues ? ", ...]" : "]");
}

}  // namespace sheaf
