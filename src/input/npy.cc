#include "input/npy.h"

#include <charconv>
#include <optional>

namespace sheaf {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";
constexpr size_t kMaxRank = 32;
constexpr uint32_t kUnicodeCharBytes = 4;

Status Malformed() { return Error(Code::kInvalidArgument, "the .npy header is malformed"); }

// The subset of Python's literal syntax that headers use.
class LiteralParser {
 public:
  explicit LiteralParser(std::string_view text) : rest_(text) {}

  bool Take(std::string_view token) {
    SkipBlanks();
    if (!rest_.starts_with(token)) return false;
    rest_.remove_prefix(token.size());
    return true;
  }

  bool AtEnd() {
    SkipBlanks();
    return rest_.empty();
  }

  std::optional<std::string_view> String() {
    SkipBlanks();
    if (rest_.empty() || (rest_[0] != '\'' && rest_[0] != '"')) return std::nullopt;
    const size_t end = rest_.find(rest_[0], 1);
    if (end == std::string_view::npos) return std::nullopt;
    const std::string_view text = rest_.substr(1, end - 1);
    rest_.remove_prefix(end + 1);
    return text;
  }

  std::optional<bool> Boolean() {
    if (Take("True")) return true;
    if (Take("False")) return false;
    return std::nullopt;
  }

  std::optional<std::vector<uint64_t>> Tuple() {
    if (!Take("(")) return std::nullopt;
    std::vector<uint64_t> values;
    while (!Take(")")) {
      uint64_t value = 0;
      const auto [end, error] = std::from_chars(rest_.data(), rest_.data() + rest_.size(), value);
      if (error != std::errc() || values.size() == kMaxRank) return std::nullopt;
      rest_.remove_prefix(static_cast<size_t>(end - rest_.data()));
      values.push_back(value);
      Take("L");  // Python 2 marked long integers so.
      if (Take(")")) break;
      if (!Take(",")) return std::nullopt;
    }
    return values;
  }

 private:
  void SkipBlanks() { rest_.remove_prefix(std::min(rest_.find_first_not_of(" \t\r\n"), rest_.size())); }

  std::string_view rest_;
};

ScalarKind KindOf(char code, uint32_t bytes) {
  const bool machine_width = bytes == 1 || bytes == 2 || bytes == 4 || bytes == 8;
  switch (code) {
    case 'i':
      return machine_width ? ScalarKind::kSigned : ScalarKind::kOther;
    case 'u':
      return machine_width ? ScalarKind::kUnsigned : ScalarKind::kOther;
    case 'f':
      return ScalarKind::kFloat;
    case 'V':
      return ScalarKind::kUntyped;
    case 'S':
    case 'U':
      return ScalarKind::kText;
    default:
      return ScalarKind::kOther;
  }
}

// `descr` is a byte order, a kind and a size, as in "<f4".
Result<Scalar> ParseDescr(std::string_view descr) {
  Scalar scalar;
  if (!descr.empty() && std::string_view("<>|=").find(descr[0]) != std::string_view::npos) {
    scalar.big_endian = descr[0] == '>';
    descr.remove_prefix(1);
  }
  if (descr.empty()) return Malformed();
  const char code = descr[0];
  if (code == 'O') {
    return Error(Code::kInvalidArgument,
                 "it holds pickled Python objects (dtype=object), as NumPy saves ragged vectors, None or "
                 "mixed values; Sheaf never unpickles: save a rectangular numeric array");
  }
  uint16_t size = 0;
  const auto [end, error] = std::from_chars(descr.data() + 1, descr.data() + descr.size(), size);
  if (error != std::errc() || size == 0) return Malformed();
  scalar.kind = KindOf(code, size);
  if (end != descr.data() + descr.size() && scalar.kind != ScalarKind::kOther) return Malformed();
  scalar.bytes = code == 'U' ? size * kUnicodeCharBytes : size;
  return scalar;
}

Result<ArrayLayout> ParseDictionary(std::string_view text) {
  LiteralParser parser(text);
  std::optional<std::string_view> descr;
  std::optional<bool> fortran_order;
  std::optional<std::vector<uint64_t>> shape;
  if (!parser.Take("{")) return Malformed();
  while (!parser.Take("}")) {
    const std::optional<std::string_view> key = parser.String();
    if (!key || !parser.Take(":")) return Malformed();
    bool parsed = false;
    if (*key == "descr" && !descr) {
      if (parser.Take("[")) {
        return Error(Code::kInvalidArgument,
                     "it holds a structured array; save IDs and vectors as two plain arrays");
      }
      descr = parser.String();
      parsed = descr.has_value();
    } else if (*key == "fortran_order" && !fortran_order) {
      fortran_order = parser.Boolean();
      parsed = fortran_order.has_value();
    } else if (*key == "shape" && !shape) {
      shape = parser.Tuple();
      parsed = shape.has_value();
    }
    if (!parsed) return Malformed();
    if (parser.Take("}")) break;
    if (!parser.Take(",")) return Malformed();
  }
  if (!descr || !fortran_order || !shape || !parser.AtEnd()) return Malformed();
  SHEAF_ASSIGN(const Scalar scalar, ParseDescr(*descr));
  return ArrayLayout{.scalar = scalar, .shape = std::move(*shape), .column_major = *fortran_order};
}

Status ExplainWrongMagic(std::string_view start) {
  if (start.empty())
    return Error(Code::kInvalidArgument, "the file is empty (truncated, or still being written)");
  if (kMagic.starts_with(start))
    return Error(Code::kInvalidArgument, "the file is truncated inside its header");
  if (start.starts_with("PK")) {
    return Error(
        Code::kInvalidArgument,
        "it is a ZIP archive (np.savez or torch.save), not a .npy file; name it .npz, or use np.save");
  }
  if (start.starts_with("\x80"))
    return Error(Code::kInvalidArgument, "it is a pickle, not a .npy file; use np.save");
  return Error(Code::kInvalidArgument, "it is not a .npy file: it does not start with NumPy's magic bytes");
}

}  // namespace

Result<ArrayLayout> ParseNpyHeader(std::string_view start, uint64_t file_bytes) {
  if (!start.starts_with(kMagic)) return ExplainWrongMagic(start);
  const Status cut = Error(Code::kInvalidArgument, "the file is truncated inside its header");
  const size_t length_at = kMagic.size() + 2;
  if (start.size() < length_at) return cut;
  const auto major = static_cast<uint8_t>(start[kMagic.size()]);
  if (major < 1 || major > 3)
    return Error(Code::kInvalidArgument, "version ", major, " of the .npy format is unknown");

  const size_t text_at = length_at + (major == 1 ? 2 : 4);
  if (start.size() < text_at) return cut;
  uint64_t text_bytes = 0;
  for (size_t i = text_at; i > length_at; --i)
    text_bytes = text_bytes << 8U | static_cast<uint8_t>(start[i - 1]);
  const uint64_t data_at = text_at + text_bytes;
  if (data_at > file_bytes) return cut;
  if (data_at > start.size())
    return Error(Code::kInvalidArgument, "the header is longer than ", kMaxNpyHeaderBytes, " bytes");

  SHEAF_ASSIGN(ArrayLayout layout, ParseDictionary(start.substr(text_at, text_bytes)));
  layout.offset = data_at;
  SHEAF_ASSIGN(const uint64_t needed, layout.DataBytes());
  const uint64_t present = file_bytes - data_at;
  if (present < needed) {
    return Error(Code::kInvalidArgument, "the file is truncated: its shape ", layout.ShapeText(), " needs ",
                 needed, " bytes of data, and it has ", present);
  }
  if (present > needed) {
    return Error(Code::kInvalidArgument, present - needed, " bytes follow the array of shape ",
                 layout.ShapeText(), "; were several arrays saved to one file?");
  }
  return layout;
}

}  // namespace sheaf
