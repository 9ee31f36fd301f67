// For tests: makes streams of frames and of TLS records, and receives them.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/status.h"
#include "net/tls_records.h"

namespace sheaf {

inline RecordLayer::Settings TestSettings(bool is_server) {
  RecordLayer::Settings settings{.is_server = is_server};
  (is_server ? settings.sending : settings.receiving).bytes.fill(std::byte{1});
  (is_server ? settings.receiving : settings.sending).bytes.fill(std::byte{2});
  return settings;
}

inline std::string Framed(std::string_view payload, uint16_t type = 7) {
  const FrameHeader header = MakeFrameHeader(type, 9, Code::kOk, Bytes::Copy(AsBytes(payload)));
  std::string frame = Cat(AsText(std::as_bytes(std::span(&header, 1))), payload);
  frame.resize(header.frame_bytes());
  return frame;
}

// `inner` is the content, its type and the padding.
inline std::string SealAnything(RecordKey& key, std::string_view inner) {
  const size_t length = inner.size() + AesGcm::kTagBytes;
  std::string record = {23, 3, 3, static_cast<char>(length >> 8), static_cast<char>(length)};
  record.resize(RecordKey::kHeaderBytes + length);
  std::byte* header = reinterpret_cast<std::byte*>(record.data());
  AesGcm& cipher = key.StartRecord(header);
  cipher.Update(AsBytes(inner), header + RecordKey::kHeaderBytes);
  cipher.EndSealing(header + RecordKey::kHeaderBytes + inner.size());
  return record;
}

// Receives as a connection does.
struct TestReceiver {
  explicit TestReceiver(bool is_server) : records(TestSettings(is_server)) {}

  Status Receive(std::string_view stream, size_t largest_read = SIZE_MAX) {
    while (!stream.empty()) {
      const std::span<std::byte> space = records.Space();
      const size_t size = std::min({space.size(), stream.size(), largest_read});
      std::memcpy(space.data(), stream.data(), size);
      stream.remove_prefix(size);
      records.Received(size);
      SHEAF_TRY(Deliver());
    }
    return {};
  }

  Status Deliver() {
    for (bool more = true; more;) {
      SHEAF_ASSIGN(const auto header, frames.Peek());
      SHEAF_ASSIGN(const auto frame, header ? frames.Take(*header) : std::optional<Frame>());
      if (frame) {
        held.push_back(frame->payload);
      } else {
        SHEAF_ASSIGN(more, records.Open(frames));
      }
    }
    return {};
  }

  // Read late, so that a frame that later records overwrote is noticed.
  std::vector<std::string> payloads() const {
    std::vector<std::string> texts;
    for (const Bytes& payload : held) texts.emplace_back(AsText(payload));
    return texts;
  }

  RecordLayer records;
  FrameReader frames;
  std::vector<Bytes> held;
};

}  // namespace sheaf
