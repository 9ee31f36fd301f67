// For tests that write the wire by hand.
#pragma once

#include <string>
#include <string_view>

#include "base/text.h"
#include "net/frame.h"

namespace sheaf {

inline std::string Framed(std::string_view payload, uint16_t type = 7) {
  const FrameHeader header = MakeFrameHeader(type, 9, Code::kOk, Bytes::Copy(AsBytes(payload)));
  std::string frame = Cat(AsText(std::as_bytes(std::span(&header, 1))), payload);
  frame.resize(header.frame_bytes());
  return frame;
}

}  // namespace sheaf
