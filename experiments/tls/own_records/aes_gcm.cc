#include "net/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "base/status.h"

#ifdef __x86_64__
#define NO_COMPAT_IMB_API_053  // or the header defines macros with names like GCM and DES
#include <intel-ipsec-mb.h>

// The library exports these, but its header declares only their narrower twins. The other way to them is its
// manager, which links every cipher that it has (8 MB more) and allocates 200 KB.
extern "C" {
decltype(aes_gcm_pre_128_sse) aes_gcm_pre_128_vaes_avx512;
decltype(aes_gcm_init_128_sse) aes_gcm_init_128_vaes_avx512;
decltype(aes_gcm_enc_128_update_sse) aes_gcm_enc_128_update_vaes_avx512;
decltype(aes_gcm_dec_128_update_sse) aes_gcm_dec_128_update_vaes_avx512;
decltype(aes_gcm_enc_128_finalize_sse) aes_gcm_enc_128_finalize_vaes_avx512;
decltype(aes_gcm_dec_128_finalize_sse) aes_gcm_dec_128_finalize_vaes_avx512;
}
#endif

namespace sheaf {
namespace {

const uint8_t* Raw(const std::byte* bytes) { return reinterpret_cast<const uint8_t*>(bytes); }
uint8_t* Raw(std::byte* bytes) { return reinterpret_cast<uint8_t*>(bytes); }

class OpenSslGcm final : public AesGcm {
 public:
  OpenSslGcm(const Key& key, Direction direction) {
    SHEAF_CHECK(context_ && EVP_CipherInit_ex2(context_.get(), EVP_aes_128_gcm(), Raw(key.data()), nullptr,
                                               direction == Direction::kSeal, nullptr) == 1);
  }

  void Start(const Nonce& nonce, ByteSpan associated_data) override {
    constexpr int kSameDirection = -1;
    SHEAF_CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, Raw(nonce.data()), kSameDirection,
                                   nullptr) == 1);
    Update(associated_data, nullptr);
  }

  void Update(ByteSpan from, std::byte* to) override {
    if (from.empty()) return;
    int size = static_cast<int>(from.size());
    SHEAF_CHECK(EVP_CipherUpdate(context_.get(), Raw(to), &size, Raw(from.data()), size) == 1);
  }

  void EndSealing(std::byte* tag) override {
    SHEAF_CHECK(Finish() && EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
  }

  bool EndOpening(const std::byte* tag) override {
    SHEAF_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes,
                                    const_cast<std::byte*>(tag)) == 1);
    return Finish();
  }

 private:
  bool Finish() {
    uint8_t nothing = 0;
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), &nothing, &size) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

#ifdef __x86_64__
class IpsecMbGcm final : public AesGcm {
 public:
  IpsecMbGcm(const Key& key, Direction direction)
      : update_(direction == Direction::kSeal ? aes_gcm_enc_128_update_vaes_avx512
                                              : aes_gcm_dec_128_update_vaes_avx512) {
    aes_gcm_pre_128_vaes_avx512(key.data(), &key_);
  }
  ~IpsecMbGcm() override {
    OPENSSL_cleanse(&key_, sizeof key_);
    OPENSSL_cleanse(&message_, sizeof message_);
  }

  void Start(const Nonce& nonce, ByteSpan associated_data) override {
    aes_gcm_init_128_vaes_avx512(&key_, &message_, Raw(nonce.data()), Raw(associated_data.data()),
                                 associated_data.size());
  }

  void Update(ByteSpan from, std::byte* to) override {
    if (!from.empty()) update_(&key_, &message_, Raw(to), Raw(from.data()), from.size());
  }

  void EndSealing(std::byte* tag) override {
    aes_gcm_enc_128_finalize_vaes_avx512(&key_, &message_, Raw(tag), kTagBytes);
  }

  bool EndOpening(const std::byte* tag) override {
    std::array<uint8_t, kTagBytes> expected{};
    aes_gcm_dec_128_finalize_vaes_avx512(&key_, &message_, expected.data(), kTagBytes);
    return CRYPTO_memcmp(expected.data(), tag, kTagBytes) == 0;
  }

 private:
  aes_gcm_enc_dec_update_t update_;
  gcm_context_data message_{};
  alignas(kCacheLineBytes) gcm_key_data key_{};
};
#endif

}  // namespace

AesGcm::Library AesGcm::Fastest() {
#ifdef __x86_64__
  // The compiler's test also asks whether the kernel saves the wide registers, which the library's does not.
  static const bool kWide = __builtin_cpu_supports("avx512f") &&
                            (imb_get_feature_flags() & IMB_CPUFLAGS_AVX512_T2) == IMB_CPUFLAGS_AVX512_T2;
  if (kWide) return Library::kIpsecMb;
#endif
  return Library::kOpenSsl;
}

std::unique_ptr<AesGcm> AesGcm::Create(const Key& key, Direction direction, Library library) {
  SHEAF_CHECK(library == Library::kOpenSsl || library == Fastest());
#ifdef __x86_64__
  if (library == Library::kIpsecMb) return std::make_unique<IpsecMbGcm>(key, direction);
#endif
  return std::make_unique<OpenSslGcm>(key, direction);
}

}  // namespace sheaf
