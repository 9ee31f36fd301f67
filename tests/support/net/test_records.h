// For tests: makes streams of TLS records, and receives them.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/status.h"
#include "net/test_frames.h"
#include "net/tls_records.h"

namespace sheaf {

inline RecordLayer::Settings TestSettings(bool is_server) {
  RecordLayer::Settings settings{.is_server = is_server};
  (is_server ? settings.sending : settings.receiving).bytes.fill(std::byte{1});
  (is_server ? settings.receiving : settings.sending).bytes.fill(std::byte{2});
  return settings;
}

// `inner` is the content, its type and the padding.
inline std::string SealAnything(RecordKey& key, std::string_view inner) {
  std::string record(RecordKey::kHeaderBytes + inner.size() + Aead::kTagBytes, 0);
  SHEAF_CHECK(key.Seal(std::array{AsBytes(inner)}, reinterpret_cast<std::byte*>(record.data())));
  return record;
}

// In pieces, as a frame is.
inline std::string Seal(RecordLayer& sender, std::string_view text) {
  const ByteSpan bytes = AsBytes(text);
  const size_t cut = std::min<size_t>(bytes.size(), 13);
  Buffer output;
  SHEAF_CHECK(sender.Seal(std::array{bytes.first(cut), ByteSpan(), bytes.subspan(cut)}, output));
  return std::string(AsText(output.span()));
}

// Receives as a connection does.
struct TestReceiver {
  explicit TestReceiver(bool is_server) : records(TestSettings(is_server)) {}

  Status Receive(std::string_view stream, size_t largest_read = SIZE_MAX) {
    while (!stream.empty()) {
      const std::span<std::byte> space = records.Space(std::min(largest_read, size_t{64} << 10));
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
      } else if (const size_t room = records.RoomToOpen(); room > 0) {
        SHEAF_ASSIGN(const size_t size, records.Open(frames.Space(room, records.unopened_bytes())));
        frames.Received(size);
      } else {
        more = false;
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
