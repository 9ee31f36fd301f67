#include "net/wide_cipher.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "base/random.h"

namespace sheaf {
namespace {

using Text = std::vector<uint8_t>;
constexpr int kTagBytes = 16;

// One direction of a connection, called as TLS calls it. Where there is no wide cipher, both are OpenSSL's.
class Direction {
 public:
  Direction(bool wide, bool sealing)
      : cipher_(EVP_CIPHER_fetch(wide ? WideCipherContext() : nullptr, "AES-128-GCM", kPreferWideCipher),
                EVP_CIPHER_free),
        sealing_(sealing ? 1 : 0) {
    const std::array<uint8_t, 16> key = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16};
    EXPECT_EQ(EVP_CipherInit_ex(state_.get(), cipher_.get(), nullptr, key.data(), nullptr, sealing_), 1);
  }

  std::string provider() const { return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_.get())); }

  // In place. A sealed text ends with its tag.
  std::optional<Text> Run(Text text, uint8_t record, bool new_nonce = true, uint8_t type = 23) const {
    const std::array<uint8_t, 12> nonce = {record};
    const std::array<uint8_t, 5> header = {type, 3, 3};
    const int size = static_cast<int>(text.size()) - (sealing_ == 1 ? 0 : kTagBytes);
    text.resize(size + kTagBytes);
    EVP_CIPHER_CTX* state = state_.get();
    int written = 0;
    if ((new_nonce && EVP_CipherInit_ex(state, nullptr, nullptr, nullptr, nonce.data(), sealing_) != 1) ||
        (sealing_ == 0 && EVP_CIPHER_CTX_ctrl(state, EVP_CTRL_AEAD_SET_TAG, kTagBytes, &text[size]) != 1) ||
        EVP_CipherUpdate(state, nullptr, &written, header.data(), header.size()) != 1 ||
        EVP_CipherUpdate(state, text.data(), &written, text.data(), size) != 1 ||
        EVP_CipherFinal_ex(state, &text[size], &written) != 1 ||
        (sealing_ == 1 && EVP_CIPHER_CTX_ctrl(state, EVP_CTRL_AEAD_GET_TAG, kTagBytes, &text[size]) != 1)) {
      return std::nullopt;
    }
    if (sealing_ == 0) text.resize(size);
    return text;
  }

 private:
  std::unique_ptr<EVP_CIPHER, decltype(&EVP_CIPHER_free)> cipher_;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> state_{EVP_CIPHER_CTX_new(),
                                                                         EVP_CIPHER_CTX_free};
  int sealing_;
};

TEST(WideCipherTest, IsUsedWhereThereIsOneAndNeverByTheHostProgram) {
  EXPECT_EQ(Direction(true, true).provider() == "sheaf-wide", WideCipherContext() != nullptr);
  EXPECT_NE(Direction(false, true).provider(), "sheaf-wide");
}

TEST(WideCipherTest, AgreesWithOpenSslsOwnAtEveryLengthOfARecord) {
  const Direction stock(false, true);
  const Direction seal(true, true);
  const Direction open(true, false);
  Random random(1);
  Text text;
  for (int size = 1; size <= 16'385; ++size) {
    text.push_back(static_cast<uint8_t>(random.Next()));
    const auto record = static_cast<uint8_t>(size);
    const Text sealed = stock.Run(text, record).value_or(Text());
    ASSERT_TRUE(seal.Run(text, record) == sealed) << size;
    ASSERT_TRUE(open.Run(sealed, record) == text) << size;
  }
}

TEST(WideCipherTest, RefusesAnyChangeToTheTextTagNonceOrHeader) {
  const Direction open(true, false);
  const Text sealed = Direction(true, true).Run(Text(300, 7), 1).value_or(Text());
  for (size_t bit = 0; bit < 8 * sealed.size(); ++bit) {
    Text damaged = sealed;
    damaged[bit / 8] ^= 1 << (bit % 8);
    ASSERT_FALSE(open.Run(damaged, 1)) << bit;
  }
  EXPECT_FALSE(open.Run(sealed, 2));
  EXPECT_FALSE(open.Run(sealed, 1, true, 22));
  EXPECT_TRUE(open.Run(sealed, 1));
}

TEST(WideCipherTest, SealsNothingMoreUnderANonceThatItHasUsed) {
  const Direction seal(true, true);
  EXPECT_TRUE(seal.Run(Text(10), 1));
  EXPECT_FALSE(seal.Run(Text(10), 1, /*new_nonce=*/false));
}

}  // namespace
}  // namespace sheaf
