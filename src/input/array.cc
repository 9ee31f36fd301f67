#include "input/array.h"

#include <algorithm>

namespace sheaf {
namespace {

constexpr uint64_t kMaxArrayBytes = uint64_t{1} << 62;

}  // namespace

std::string Scalar::Name() const {
  switch (kind) {
    case ScalarKind::kSigned:
      return Cat("int", bytes * 8);
    case ScalarKind::kUnsigned:
      return Cat("uint", bytes * 8);
    case ScalarKind::kFloat:
      return Cat("float", bytes * 8);
    case ScalarKind::kBrainFloat:
      return "bfloat16";
    case ScalarKind::kUntyped:
      return Cat("untyped ", bytes, "-byte values");
    case ScalarKind::kText:
      return "strings";
    case ScalarKind::kOther:
      break;
  }
  return "booleans, complex numbers, dates or 8-bit floats";
}

Result<uint64_t> ArrayLayout::DataBytes() const {
  if (std::ranges::find(shape, 0) != shape.end()) return uint64_t{0};
  uint64_t total = scalar.bytes;
  for (const uint64_t extent : shape) {
    if (__builtin_mul_overflow(total, extent, &total) || total > kMaxArrayBytes) {
      return Error(Code::kInvalidArgument, "the shape ", ShapeText(), " is too large for any file");
    }
  }
  return total;
}

std::string ArrayLayout::ShapeText() const {
  std::string text;
  for (const uint64_t extent : shape) text += Cat(text.empty() ? "" : ", ", extent);
  return Cat("[", text, "]");
}

}  // namespace sheaf
