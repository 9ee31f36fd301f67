// The binary encoding of messages and records off the request path.
//
//   struct Note { uint64_t number = 0; std::vector<std::string> lines; SHEAF_FIELDS(number, lines) };
//   Bytes bytes = Encode(note);
//   Result<Note> again = Decode<Note>(bytes);
//
// Numbers and enums are little-endian at their own width. Strings, Bytes, vectors, sets and maps have a
// 32-bit count first; optionals a flag. A struct is its length in bytes, then its fields, so fields may be
// appended in later releases: a reader skips those that it does not know, and leaves absent ones at their
// defaults. Decoding is safe on any input. It refuses a number that is none of its enum's values, and input
// that would take more than 16 times its own size in memory, beyond the first 4 MiB.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/random.h"
#include "base/status.h"
#include "sheaf/table.h"

// Lists a struct's fields in their encoded order.
#define SHEAF_FIELDS(...)                         \
  auto fields() { return std::tie(__VA_ARGS__); } \
  auto fields() const { return std::tie(__VA_ARGS__); }

namespace sheaf {

static_assert(std::endian::native == std::endian::little);

// A message with nothing to say.
struct Empty {
  SHEAF_FIELDS()
};

namespace codec {

// Types that are encoded as they lie in memory.
template <class T>
concept Plain = (std::is_arithmetic_v<T> && !std::is_same_v<T, bool>) || std::is_enum_v<T> ||
                std::is_same_v<T, Uid> || std::is_same_v<T, Duration>;
template <class T>
concept PlainSequence = Plain<typename T::value_type> && !std::is_enum_v<typename T::value_type> &&
                        requires(T sequence) { sequence.resize(0); };
template <class T>
concept Record = requires(T record) { record.fields(); };
template <class T>
concept Optional = std::is_same_v<T, std::optional<typename T::value_type>>;
template <class T>
concept Pair = requires(T pair) { pair.second; };

template <class T>
struct Element {
  using Type = typename T::value_type;
};
template <class T>
  requires requires { typename T::mapped_type; }
struct Element<T> {
  using Type = std::pair<typename T::key_type, typename T::mapped_type>;
};

// GCC and Clang print a value that has no enumerator as a cast, "(Type)7".
template <auto kValue>
consteval bool HasName() {
  const std::string_view text = __PRETTY_FUNCTION__;
  const char before_end = text[text.find_last_not_of("0123456789]")];
  return before_end != ')';
}

// Found by the compiler, so that no list can fall behind its enum. Values must be below 256.
template <class Enum>
bool IsEnumerator(Enum value) {
  static constexpr auto kNamed = []<size_t... kNumber>(std::index_sequence<kNumber...>) {
    return std::array{HasName<static_cast<Enum>(kNumber)>()...};
  }(std::make_index_sequence<256>());
  return static_cast<size_t>(value) < kNamed.size() && kNamed[static_cast<size_t>(value)];
}

class Writer {
 public:
  template <class T>
  void Put(const T& value) {
    if constexpr (Plain<T> || std::is_same_v<T, bool>) {
      Append(&value, sizeof value);
    } else if constexpr (Record<T>) {
      const size_t start = out_.size();
      Put(uint32_t{0});
      std::apply([&](const auto&... field) { (Put(field), ...); }, value.fields());
      Store(out_.data() + start, static_cast<uint32_t>(out_.size() - start - sizeof(uint32_t)));
    } else if constexpr (std::is_same_v<T, TableShape>) {
      Put(std::pair(value.dim, value.type));
    } else if constexpr (std::is_same_v<T, Status>) {
      Put(std::pair(value.code(), value.message()));
    } else if constexpr (Pair<T>) {
      Put(value.first);
      Put(value.second);
    } else if constexpr (Optional<T>) {
      Put(value.has_value());
      if (value) Put(*value);
    } else if constexpr (PlainSequence<T> || std::is_same_v<T, Bytes>) {
      Put(static_cast<uint32_t>(value.size()));
      Append(value.data(), value.size() * sizeof *value.data());
    } else {
      Put(static_cast<uint32_t>(value.size()));
      for (const auto& element : value) Put(element);
    }
  }

  Bytes Finish() && { return std::move(out_).Freeze(); }

 private:
  void Append(const void* data, size_t size);

  Buffer out_;
};

class Parser {
 public:
  // If `in` lies within `owner`, fields of type Bytes share it rather than copy.
  explicit Parser(ByteSpan in, const Bytes* owner = nullptr)
      : in_(in), owner_(owner), memory_left_(kFreeMemory + (kMostGrowth * in.size())) {}

  template <class T>
  void Get(T& value) {
    if constexpr (Plain<T>) {
      Read(&value, sizeof value);
      if constexpr (std::is_enum_v<T>) failed_ = failed_ || !IsEnumerator(value);
    } else if constexpr (std::is_same_v<T, bool>) {
      value = Next<uint8_t>() != 0;
    } else if constexpr (Record<T>) {
      Parser inner(Take(Next<uint32_t>()), owner_);
      inner.memory_left_ = memory_left_;
      std::apply([&](auto&... field) { ((inner.done() ? void() : inner.Get(field)), ...); }, value.fields());
      failed_ = failed_ || inner.failed_;
      memory_left_ = inner.memory_left_;
    } else if constexpr (std::is_same_v<T, TableShape>) {
      Get(value.dim);
      Get(value.type);
    } else if constexpr (std::is_same_v<T, Status>) {
      auto [code, message] = Next<std::pair<Code, std::string>>();
      value = Status(code, std::move(message));
    } else if constexpr (std::is_same_v<T, Bytes>) {
      value = TakeBytes(Next<uint32_t>());
    } else if constexpr (Pair<T>) {
      Get(value.first);
      Get(value.second);
    } else if constexpr (Optional<T>) {
      value.reset();
      if (Next<bool>()) Get(value.emplace());
    } else if constexpr (PlainSequence<T>) {
      const ByteSpan bytes = Take(Next<uint32_t>() * sizeof(typename T::value_type));
      value.resize(bytes.size() / sizeof(typename T::value_type));
      Parser(bytes).Read(value.data(), bytes.size());
    } else {
      value.clear();
      for (auto count = Next<uint32_t>(); count > 0 && Spend(sizeof(typename T::value_type)); --count) {
        value.insert(value.end(), Next<typename Element<T>::Type>());
      }
    }
  }

  bool done() const { return in_.empty(); }
  bool failed() const { return failed_; }

 private:
  static constexpr size_t kFreeMemory = size_t{4} << 20;
  static constexpr size_t kMostGrowth = 16;

  template <class T>
  T Next() {
    T value{};
    Get(value);
    return value;
  }
  // Past the end, these fail the parse and give nothing.
  ByteSpan Take(size_t size);
  Bytes TakeBytes(size_t size);
  void Read(void* to, size_t size);
  // For one more element. False once the parse has failed.
  bool Spend(size_t memory);

  ByteSpan in_;
  const Bytes* owner_;
  size_t memory_left_;
  bool failed_ = false;
};

}  // namespace codec

template <class T>
Bytes Encode(const T& value) {
  codec::Writer writer;
  writer.Put(value);
  return std::move(writer).Finish();
}

// kCorrupt unless `bytes` is exactly one T.
template <class T>
Result<T> Decode(ByteSpan bytes, const Bytes* owner = nullptr) {
  T value{};
  codec::Parser parser(bytes, owner);
  parser.Get(value);
  if (parser.failed() || !parser.done()) return Status(Code::kCorrupt, "malformed message or record");
  return value;
}

// Fields of type Bytes share `bytes`, at whatever alignment they have there.
template <class T>
Result<T> Decode(const Bytes& bytes) {
  return Decode<T>(bytes.span(), &bytes);
}

}  // namespace sheaf
