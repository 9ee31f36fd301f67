#include "net/frame.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "base/status.h"
#include "net/test_frames.h"

namespace sheaf {
namespace {

// The payloads in `stream`, when it arrives in pieces of random sizes. They are all held until the end.
Result<std::vector<std::string>> ReadAll(std::string_view stream, uint32_t largest_piece) {
  Random random(largest_piece);
  FrameReader reader;
  std::vector<Bytes> held;
  while (!stream.empty()) {
    const std::span<std::byte> space = reader.Space();
    const size_t size = std::min<size_t>({space.size(), stream.size(), 1 + random.Below(largest_piece)});
    std::memcpy(space.data(), stream.data(), size);
    stream.remove_prefix(size);
    reader.Received(size);
    for (;;) {
      SHEAF_ASSIGN(const auto header, reader.Peek());
      if (!header) break;
      SHEAF_ASSIGN(const auto frame, reader.Take(*header));
      if (!frame) break;
      held.push_back(frame->payload);
    }
  }
  std::vector<std::string> payloads;
  for (const Bytes& payload : held) payloads.emplace_back(AsText(payload));
  return payloads;
}

TEST(FrameReader, FindsEveryFrameHoweverTheStreamIsCut) {
  Random random(1);
  std::vector<std::string> payloads;
  std::string stream;
  for (int i = 0; i < 100; ++i) {
    payloads.emplace_back(random.Below(i % 10 == 0 ? 100'000 : 3000), static_cast<char>(i));
    stream += Framed(payloads.back());
  }
  for (const uint32_t largest_piece : {3, 40, 5000, 1 << 22})
    EXPECT_TRUE(*ReadAll(stream, largest_piece) == payloads);
}

TEST(FrameReader, NoticesAnyFlippedBit) {
  const std::string frame = Framed("sixteen bytes...");
  for (size_t bit = 0; bit < frame.size() * 8; ++bit) {
    std::string damaged = frame;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_EQ(ReadAll(damaged, 100).status().code(), Code::kCorrupt) << bit;
  }
}

}  // namespace
}  // namespace sheaf
