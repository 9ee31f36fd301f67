#include "net/aead.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <optional>
#include <vector>

#include "base/random.h"

namespace sheaf {
namespace {

using Text = std::vector<std::byte>;

constexpr Aead::Key kKey = {std::byte{1}, std::byte{2}, std::byte{3}};
constexpr Aead::Nonce kNonce = {std::byte{4}, std::byte{5}};

std::vector<Aead::Library> LibrariesHere() {
  std::vector<Aead::Library> all = {Aead::Library::kOpenSsl, Aead::Library::kIpsecMbAvx2,
                                    Aead::Library::kIpsecMbAvx512};
  std::erase_if(all, [](Aead::Library library) { return library > Aead::Quickest(); });
  return all;
}

Text Seal(Aead& aead, ByteSpan associated, const std::vector<ByteSpan>& pieces) {
  size_t size = 0;
  for (const ByteSpan piece : pieces) size += piece.size();
  Text sealed(size + Aead::kTagBytes);
  EXPECT_TRUE(aead.Seal(kNonce, associated, pieces, sealed.data()));
  return sealed;
}

std::optional<Text> Open(Aead& aead, ByteSpan associated, ByteSpan sealed,
                         const Aead::Nonce& nonce = kNonce) {
  Text text(sealed.size() - Aead::kTagBytes, std::byte{1});
  if (aead.Open(nonce, associated, sealed, text.data())) return text;
  EXPECT_THAT(text, testing::Each(std::byte{0}));
  return std::nullopt;
}

class AeadTest : public testing::TestWithParam<Aead::Library> {
 protected:
  void SetUp() override { ASSERT_TRUE(aead_.SetKey(kKey)); }

  Aead aead_{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(EachLibrary, AeadTest, testing::ValuesIn(LibrariesHere()),
                         [](const auto& each) { return std::to_string(each.index); });

TEST_P(AeadTest, AgreesWithOpenSslAtEveryLengthOfARecordWholeInPiecesAndInPlace) {
  Aead stock(Aead::Library::kOpenSsl);
  ASSERT_TRUE(stock.SetKey(kKey));
  Random random(1);
  for (Text text; text.size() <= 16'385; text.push_back(static_cast<std::byte>(random.Next()))) {
    const ByteSpan all = text;
    const ByteSpan associated = all.first(text.size() % 70);
    const Text sealed = Seal(stock, associated, {all});
    const size_t cut = random.Below(text.size() + 1);
    const size_t head = std::min<size_t>(cut, random.Below(40));
    ASSERT_TRUE(Seal(aead_, associated,
                     {all.first(head), {}, all.subspan(head, cut - head), all.subspan(cut)}) == sealed)
        << text.size();
    ASSERT_TRUE(Open(aead_, associated, sealed) == text) << text.size();

    Text place = text;
    place.resize(sealed.size());
    ASSERT_TRUE(aead_.Seal(kNonce, associated, std::array{ByteSpan(place).first(text.size())}, place.data()));
    ASSERT_TRUE(place == sealed && aead_.Open(kNonce, associated, place, place.data())) << text.size();
    place.resize(text.size());
    ASSERT_TRUE(place == text) << text.size();
  }
}

// A sanitizer cannot see into the libraries, and a payload may end with its mapping.
TEST_P(AeadTest, TouchesNoByteBeforeOrAfterItsArguments) {
  const auto page = static_cast<size_t>(getpagesize());
  void* const mapping = mmap(nullptr, 7 * page, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(mapping, MAP_FAILED);
  const auto fenced = [&](size_t index) {
    return std::span(static_cast<std::byte*>(mapping) + (((2 * index) + 1) * page), page);
  };
  for (const size_t index : {0, 1, 2})
    ASSERT_EQ(mprotect(fenced(index).data(), page, PROT_READ | PROT_WRITE), 0);

  for (const bool at_end : {false, true}) {
    const auto place = [&](size_t index, size_t size) {
      return at_end ? fenced(index).last(size) : fenced(index).first(size);
    };
    for (size_t size = 0; size < 2000; ++size) {
      const ByteSpan associated = place(0, size % 70);
      const ByteSpan head = place(0, size % 37);
      for (const std::vector<ByteSpan>& pieces :
           {std::vector<ByteSpan>{place(0, head.size() + size)}, {head, place(0, size)}}) {
        const std::span<std::byte> sealed = place(1, head.size() + size + Aead::kTagBytes);
        ASSERT_TRUE(aead_.Seal(kNonce, associated, pieces, sealed.data()));
        ASSERT_TRUE(aead_.Open(kNonce, associated, sealed, place(2, head.size() + size).data())) << size;
      }
    }
  }
  munmap(mapping, 7 * page);
}

TEST_P(AeadTest, RefusesAnyChangeToTheTextTagNonceKeyOrAssociatedData) {
  const Text sealed = Seal(aead_, AsBytes("head"), {Text(300, std::byte{7})});
  for (size_t bit = 0; bit < 8 * sealed.size(); ++bit) {
    Text damaged = sealed;
    damaged[bit / 8] ^= std::byte{1} << (bit % 8);
    ASSERT_FALSE(Open(aead_, AsBytes("head"), damaged)) << bit;
  }
  EXPECT_FALSE(Open(aead_, AsBytes("head"), sealed, {}));
  EXPECT_FALSE(Open(aead_, AsBytes("heap"), sealed));
  EXPECT_FALSE(aead_.Open(kNonce, {}, Text(Aead::kTagBytes - 1), nullptr));
  EXPECT_TRUE(Open(aead_, AsBytes("head"), sealed));
  ASSERT_TRUE(aead_.SetKey({}));
  EXPECT_FALSE(Open(aead_, AsBytes("head"), sealed));
}

TEST_P(AeadTest, DoesNothingWithoutAKey) {
  Aead keyless(GetParam());
  Text tag(Aead::kTagBytes);
  EXPECT_FALSE(keyless.Seal(kNonce, {}, {}, tag.data()));
  EXPECT_FALSE(keyless.Open(kNonce, {}, tag, tag.data()));
}

}  // namespace
}  // namespace sheaf
