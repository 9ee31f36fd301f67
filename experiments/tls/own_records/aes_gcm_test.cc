#include "net/aes_gcm.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/random.h"

namespace sheaf {
namespace {

using enum AesGcm::Direction;

void Randomize(std::span<std::byte> bytes, Random& random) {
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random.Next());
}

void UpdateInPieces(AesGcm& cipher, ByteSpan from, std::byte* to, Random& random) {
  while (!from.empty()) {
    const size_t size = std::min<size_t>(from.size(), random.Below(random.Below(2) == 0 ? 40 : 20'000));
    cipher.Update(from.first(size), to);
    from = from.subspan(size);
    to += size;
  }
}

// The wide code has a path for each count of blocks up to 48, and for each length of the last.
TEST(AesGcm, BothLibrariesAgreeWithOnePassOfOpenSslAtEveryLengthHoweverItIsCut) {
  for (const AesGcm::Library library : {AesGcm::Library::kOpenSsl, AesGcm::Fastest()}) {
    Random random(1);
    AesGcm::Key key;
    Randomize(key, random);
    const auto reference = AesGcm::Create(key, kSeal, AesGcm::Library::kOpenSsl);
    const auto sealer = AesGcm::Create(key, kSeal, library);
    const auto opener = AesGcm::Create(key, kOpen, library);
    std::vector<std::byte> text(16'385);
    Randomize(text, random);
    for (size_t size = 0; size <= text.size(); ++size) {
      const ByteSpan message = std::span(text).last(size);
      const ByteSpan header = std::span(text).first(5);
      AesGcm::Nonce nonce;
      Randomize(nonce, random);
      std::vector<std::byte> expected(size + AesGcm::kTagBytes), sealed(expected.size()), opened(size);
      reference->Start(nonce, header);
      reference->Update(message, expected.data());
      reference->EndSealing(&expected[size]);

      sealer->Start(nonce, header);
      UpdateInPieces(*sealer, message, sealed.data(), random);
      sealer->EndSealing(&sealed[size]);
      ASSERT_TRUE(AsText(sealed) == AsText(expected)) << size;

      const auto open = [&] {
        opener->Start(nonce, header);
        UpdateInPieces(*opener, std::span(sealed).first(size), opened.data(), random);
        return opener->EndOpening(&sealed[size]);
      };
      ASSERT_TRUE(open() && AsText(opened) == AsText(message)) << size;
      sealed[random.Below(sealed.size())] ^= std::byte{1} << random.Below(8);
      ASSERT_FALSE(open()) << size;
    }
  }
}

}  // namespace
}  // namespace sheaf
