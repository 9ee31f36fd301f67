// IDs and rows as they appear on the command line and in output.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "sheaf/status.h"
#include "sheaf/table.h"

namespace sheaf {

// An ID, and which of its two spellings the user chose.
struct SpelledId {
  uint64_t bits = 0;
  bool negative = false;

  std::string ToString() const;
};

struct TableIds {
  std::string table;
  std::vector<SpelledId> ids;
};

// Each argument is TABLE=ID,ID..., TABLE=@FILE, or TABLE=@- for standard input. IDs are decimal, signed or
// unsigned, and are separated by commas or white space. A table named twice appears once, with its IDs in
// order.
Result<std::vector<TableIds>> ParseTableIds(const std::vector<std::string>& arguments);

// "found", "missing" or "unavailable".
std::string_view RowStatusName(RowStatus status);

std::string Hex(ByteSpan bytes);

// The row's first few values, such as "[0.5, -1, ...]".
std::string PreviewRow(ByteSpan row, TableShape shape);

}  // namespace sheaf
