#include "base/codec.h"

#include <cstring>
#include <utility>

namespace sheaf::codec {
namespace {

// Most fields are numbers, for which a call of memmove takes several times as long as the copy.
[[gnu::always_inline]] inline void CopyField(const void* from, size_t size, void* to) {
  if (size == sizeof(uint64_t)) {
    std::memcpy(to, from, sizeof(uint64_t));
  } else if (size == sizeof(uint32_t)) {
    std::memcpy(to, from, sizeof(uint32_t));
  } else if (size == 1) {
    std::memcpy(to, from, 1);
  } else if (size > 0) {
    std::memcpy(to, from, size);
  }
}

}  // namespace

void Writer::Append(const void* data, size_t size) {
  const size_t start = out_.size();
  out_.Resize(start + size);
  CopyField(data, size, out_.data() + start);
}

ByteSpan Parser::Take(size_t size) {
  if (size > in_.size()) {
    failed_ = true;
    in_ = {};
    return {};
  }
  return std::exchange(in_, in_.subspan(size)).first(size);
}

Bytes Parser::TakeBytes(size_t size) {
  const ByteSpan bytes = Take(size);
  if (owner_ == nullptr || bytes.empty()) return Bytes::Copy(bytes);
  return owner_->Slice(bytes.data() - owner_->data(), bytes.size());
}

bool Parser::Spend(size_t memory) {
  failed_ = failed_ || memory > memory_left_;
  if (!failed_) memory_left_ -= memory;
  return !failed_;
}

void Parser::Read(void* to, size_t size) {
  const ByteSpan bytes = Take(size);
  CopyField(bytes.data(), bytes.size(), to);
}

}  // namespace sheaf::codec
