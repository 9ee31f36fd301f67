// The design that lost: OpenSSL keeps its records, and this provider gives it intel-ipsec-mb's AES-128-GCM.
// It does only what TLS 1.3 asks of a cipher, which is enough for timing. See README.md.
#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>

#include <cstring>
#include <utility>

namespace {

IMB_MGR* manager;

struct Cipher {
  alignas(64) gcm_key_data key;
  gcm_context_data message;
  uint8_t nonce[12];
  uint8_t tag[16];
  bool sealing;
};

void* New(void*) { return new Cipher(); }
void Free(Cipher* cipher) { delete cipher; }

template <bool kSealing>
int Init(Cipher* cipher, const uint8_t* key, size_t, const uint8_t* nonce, size_t, const OSSL_PARAM*) {
  cipher->sealing = kSealing;
  if (key != nullptr) IMB_AES128_GCM_PRE(manager, key, &cipher->key);
  if (nonce != nullptr) std::memcpy(cipher->nonce, nonce, sizeof cipher->nonce);
  return 1;
}

// With no `to`, it is the record's header.
int Update(Cipher* cipher, uint8_t* to, size_t* written, size_t, const uint8_t* from, size_t size) {
  if (to == nullptr) {
    IMB_AES128_GCM_INIT(manager, &cipher->key, &cipher->message, cipher->nonce, from, size);
  } else if (cipher->sealing) {
    IMB_AES128_GCM_ENC_UPDATE(manager, &cipher->key, &cipher->message, to, from, size);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(manager, &cipher->key, &cipher->message, to, from, size);
  }
  *written = size;
  return 1;
}

int Final(Cipher* cipher, uint8_t*, size_t* written, size_t) {
  *written = 0;
  if (cipher->sealing) {
    IMB_AES128_GCM_ENC_FINALIZE(manager, &cipher->key, &cipher->message, cipher->tag, sizeof cipher->tag);
    return 1;
  }
  uint8_t expected[16];
  IMB_AES128_GCM_DEC_FINALIZE(manager, &cipher->key, &cipher->message, expected, sizeof expected);
  return CRYPTO_memcmp(expected, cipher->tag, sizeof expected) == 0;
}

int Describe(OSSL_PARAM* parameters) {
  for (const auto& [name, value] : {std::pair<const char*, size_t>{OSSL_CIPHER_PARAM_KEYLEN, 16},
                                    {OSSL_CIPHER_PARAM_IVLEN, 12},
                                    {OSSL_CIPHER_PARAM_AEAD_TAGLEN, 16},
                                    {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
                                    {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
                                    {OSSL_CIPHER_PARAM_AEAD, 1},
                                    {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}}) {
    if (OSSL_PARAM* wanted = OSSL_PARAM_locate(parameters, name)) OSSL_PARAM_set_size_t(wanted, value);
  }
  return 1;
}

int Get(Cipher* cipher, OSSL_PARAM* parameters) {
  OSSL_PARAM* tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  return tag != nullptr ? OSSL_PARAM_set_octet_string(tag, cipher->tag, sizeof cipher->tag)
                        : Describe(parameters);
}

int Set(Cipher* cipher, const OSSL_PARAM* parameters) {
  const OSSL_PARAM* tag = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag != nullptr && tag->data != nullptr) std::memcpy(cipher->tag, tag->data, sizeof cipher->tag);
  return 1;
}

template <class Function>
OSSL_DISPATCH Entry(int number, Function* function) {
  return {number, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* Query(void*, int operation, int* no_cache) {
  static const OSSL_DISPATCH kCipher[] = {Entry(OSSL_FUNC_CIPHER_NEWCTX, New),
                                          Entry(OSSL_FUNC_CIPHER_FREECTX, Free),
                                          Entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, Init<true>),
                                          Entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, Init<false>),
                                          Entry(OSSL_FUNC_CIPHER_UPDATE, Update),
                                          Entry(OSSL_FUNC_CIPHER_FINAL, Final),
                                          Entry(OSSL_FUNC_CIPHER_GET_PARAMS, Describe),
                                          Entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, Get),
                                          Entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, Set),
                                          {}};
  static const OSSL_ALGORITHM kCiphers[] = {{"AES-128-GCM:id-aes128-GCM", "provider=wide", kCipher}, {}};
  *no_cache = 0;
  return operation == OSSL_OP_CIPHER ? kCiphers : nullptr;
}

}  // namespace

extern "C" int OSSL_provider_init(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** out,
                                  void**) {
  static const OSSL_DISPATCH kProvider[] = {Entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, Query), {}};
  manager = alloc_mb_mgr(0);
  init_mb_mgr_auto(manager, nullptr);
  *out = kProvider;
  return 1;
}
