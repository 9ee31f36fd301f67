#include "base/codec.h"

#include <algorithm>

namespace sheaf::codec {

void Writer::Append(const void* data, size_t size) {
  const size_t start = out_.size();
  out_.Resize(start + size);
  std::copy_n(static_cast<const std::byte*>(data), size, out_.data() + start);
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

void Parser::Read(void* to, size_t size) { std::ranges::copy(Take(size), static_cast<std::byte*>(to)); }

}  // namespace sheaf::codec
