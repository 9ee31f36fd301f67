// AES-128-GCM from each library that Debian 12 has, on whole TLS records, out of place. See README.md.
#include <gcrypt.h>
#include <gnutls/crypto.h>
#include <intel-ipsec-mb.h>
#include <openssl/evp.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>

namespace {

constexpr uint8_t kKey[16] = {1}, kNonce[12] = {2}, kHeader[5] = {3};
constexpr size_t kRounds = 20, kBytesPerRound = 20 << 20;

// The best round, since the machine is noisy. Ciphertext starts 5 bytes into a record.
template <class Seal>
void Time(const char* name, Seal seal) {
  std::vector<uint8_t> in(1 << 15), out(1 << 15);
  std::printf("%-24s", name);
  for (const size_t size : {128, 1024, 5000, 16384}) {
    double best = 1e9;
    for (size_t round = 0; round < kRounds; ++round) {
      const auto start = std::chrono::steady_clock::now();
      for (size_t i = 0; i < kBytesPerRound / size; ++i) seal(in.data(), out.data() + 5, size + 1);
      best = std::min(best, std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
    }
    std::printf(" %5zu B: %5.0f ns %4.1f GB/s", size, best * 1e9 / (kBytesPerRound / size),
                kBytesPerRound / best / 1e9);
  }
  std::printf("\n");
}

void TimeAll() {
  uint8_t tag[16];
  EVP_CIPHER_CTX* evp = EVP_CIPHER_CTX_new();
  EVP_EncryptInit_ex2(evp, EVP_aes_128_gcm(), kKey, nullptr, nullptr);
  Time("OpenSSL", [&](uint8_t* in, uint8_t* out, size_t size) {
    int done;
    EVP_EncryptInit_ex2(evp, nullptr, nullptr, kNonce, nullptr);
    EVP_EncryptUpdate(evp, nullptr, &done, kHeader, 5);
    EVP_EncryptUpdate(evp, out, &done, in, size);
    EVP_EncryptFinal_ex(evp, out, &done);
    EVP_CIPHER_CTX_ctrl(evp, EVP_CTRL_AEAD_GET_TAG, 16, tag);
  });

  gcry_cipher_hd_t gcrypt;
  gcry_cipher_open(&gcrypt, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_GCM, 0);
  gcry_cipher_setkey(gcrypt, kKey, 16);
  Time("libgcrypt", [&](uint8_t* in, uint8_t* out, size_t size) {
    gcry_cipher_setiv(gcrypt, kNonce, 12);
    gcry_cipher_authenticate(gcrypt, kHeader, 5);
    gcry_cipher_encrypt(gcrypt, out, size, in, size);
    gcry_cipher_gettag(gcrypt, tag, 16);
  });

  gnutls_aead_cipher_hd_t gnutls;
  const gnutls_datum_t key{const_cast<uint8_t*>(kKey), 16};
  gnutls_aead_cipher_init(&gnutls, GNUTLS_CIPHER_AES_128_GCM, &key);
  Time("GnuTLS", [&](uint8_t* in, uint8_t* out, size_t size) {
    size_t room = size + 16;
    gnutls_aead_cipher_encrypt(gnutls, kNonce, 12, kHeader, 5, 16, in, size, out, &room);
  });

  for (const auto& [name, init] :
       {std::pair{"ipsec-mb, AVX2", &init_mb_mgr_avx2}, std::pair{"ipsec-mb, VAES", &init_mb_mgr_avx512}}) {
    IMB_MGR* manager = alloc_mb_mgr(0);
    init(manager);
    alignas(64) gcm_key_data keys;
    gcm_context_data context;
    IMB_AES128_GCM_PRE(manager, kKey, &keys);
    Time(name, [&](uint8_t* in, uint8_t* out, size_t size) {
      IMB_AES128_GCM_ENC(manager, &keys, &context, out, in, size, kNonce, kHeader, 5, tag, 16);
    });
    Time("  in two pieces", [&](uint8_t* in, uint8_t* out, size_t size) {
      IMB_AES128_GCM_INIT(manager, &keys, &context, kNonce, kHeader, 5);
      IMB_AES128_GCM_ENC_UPDATE(manager, &keys, &context, out, in, size - 1);
      IMB_AES128_GCM_ENC_UPDATE(manager, &keys, &context, out + size - 1, in, 1);
      IMB_AES128_GCM_ENC_FINALIZE(manager, &keys, &context, tag, 16);
    });
    Time("  opening", [&](uint8_t* in, uint8_t* out, size_t size) {
      IMB_AES128_GCM_DEC(manager, &keys, &context, in, out, size, kNonce, kHeader, 5, tag, 16);
    });
  }
}

}  // namespace

int main(int argc, char** argv) {
  gcry_check_version(nullptr);
  std::vector<std::jthread> threads(argc > 1 ? std::atoi(argv[1]) : 1);
  for (std::jthread& thread : threads) thread = std::jthread(TimeAll);
}
