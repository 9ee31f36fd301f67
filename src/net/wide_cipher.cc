#include "net/wide_cipher.h"

#ifndef __x86_64__

ossl_lib_ctx_st* sheaf::WideCipherContext() { return nullptr; }

#else

#include <dlfcn.h>
#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <new>
#include <utility>

#include "base/cpu.h"

namespace sheaf {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;

// Loaded as the program runs, so that the system's updates reach it and a machine without it can still run
// Sheaf. The manager's layout may change with the minor version.
IMB_MGR* LoadManager() {
  void* library = dlopen("libIPSec_MB.so.1", RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) return nullptr;
  const auto version = reinterpret_cast<decltype(&imb_get_version)>(dlsym(library, "imb_get_version"));
  const auto allocate = reinterpret_cast<decltype(&alloc_mb_mgr)>(dlsym(library, "alloc_mb_mgr"));
  const auto set_up = reinterpret_cast<decltype(&init_mb_mgr_auto)>(dlsym(library, "init_mb_mgr_auto"));
  if (version == nullptr || allocate == nullptr || set_up == nullptr ||
      version() >> 8 != IMB_VERSION_NUM >> 8)
    return nullptr;
  IMB_MGR* loaded = allocate(0);
  if (loaded != nullptr) set_up(loaded, nullptr);
  return loaded;
}

// Only its table of functions is used, which any number of threads may do.
IMB_MGR* Manager() {
  static IMB_MGR* const kManager = LoadManager();
  return kManager;
}

// It does what TLS 1.3 asks of a cipher, in that order, and refuses the rest: for each record a new nonce,
// the header, the text, and the tag.
struct Cipher {
  enum class Expects : uint8_t { kNonce, kHeader, kText };

  alignas(64) gcm_key_data key{};
  gcm_context_data message{};
  std::array<uint8_t, kNonceBytes> nonce{};
  std::array<uint8_t, kTagBytes> tag{};
  Expects expects = Expects::kNonce;
  bool has_key = false;
  bool has_tag = false;
  bool sealing = false;
};

void* New(void* /*provider*/) { return new (std::nothrow) Cipher(); }

void Free(void* state) {
  OPENSSL_cleanse(state, sizeof(Cipher));
  delete static_cast<Cipher*>(state);
}

int Set(void* state, const OSSL_PARAM* parameters) {
  Cipher& cipher = *static_cast<Cipher*>(state);
  for (const OSSL_PARAM* given = parameters; given != nullptr && given->key != nullptr; ++given) {
    if (std::strcmp(given->key, OSSL_CIPHER_PARAM_AEAD_TAG) == 0) {
      if (cipher.sealing || given->data == nullptr || given->data_size != kTagBytes) return 0;
      std::memcpy(cipher.tag.data(), given->data, kTagBytes);
      cipher.has_tag = true;
    } else if (size_t size = 0; std::strcmp(given->key, OSSL_CIPHER_PARAM_IVLEN) != 0 ||
                                OSSL_PARAM_get_size_t(given, &size) != 1 || size != kNonceBytes) {
      return 0;
    }
  }
  return 1;
}

template <bool kSealing>
int Init(void* state, const uint8_t* key, size_t key_bytes, const uint8_t* nonce, size_t nonce_bytes,
         const OSSL_PARAM* parameters) {
  Cipher& cipher = *static_cast<Cipher*>(state);
  PrefetchBytes(state, sizeof(Cipher));  // a quiet connection's keys are cold
  if ((key != nullptr && key_bytes != kKeyBytes) || (nonce != nullptr && nonce_bytes != kNonceBytes))
    return 0;
  cipher.sealing = kSealing;
  cipher.has_tag = false;
  cipher.expects = nonce != nullptr ? Cipher::Expects::kHeader : Cipher::Expects::kNonce;
  if (nonce != nullptr) std::memcpy(cipher.nonce.data(), nonce, kNonceBytes);
  if (key != nullptr) {
    IMB_AES128_GCM_PRE(Manager(), key, &cipher.key);
    cipher.has_key = true;
  }
  return Set(state, parameters);
}

// With no `to`, it is the record's header.
int Update(void* state, uint8_t* to, size_t* written, size_t room, const uint8_t* from, size_t size) {
  Cipher& cipher = *static_cast<Cipher*>(state);
  if (to == nullptr) {
    if (!cipher.has_key || cipher.expects != Cipher::Expects::kHeader) return 0;
    IMB_AES128_GCM_INIT(Manager(), &cipher.key, &cipher.message, cipher.nonce.data(), from, size);
    cipher.expects = Cipher::Expects::kText;
  } else if (cipher.expects != Cipher::Expects::kText || room < size) {
    return 0;
  } else if (cipher.sealing) {
    IMB_AES128_GCM_ENC_UPDATE(Manager(), &cipher.key, &cipher.message, to, from, size);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(Manager(), &cipher.key, &cipher.message, to, from, size);
  }
  *written = size;
  return 1;
}

int Final(void* state, uint8_t* /*to*/, size_t* written, size_t /*room*/) {
  Cipher& cipher = *static_cast<Cipher*>(state);
  *written = 0;
  if (std::exchange(cipher.expects, Cipher::Expects::kNonce) != Cipher::Expects::kText) return 0;
  if (cipher.sealing) {
    IMB_AES128_GCM_ENC_FINALIZE(Manager(), &cipher.key, &cipher.message, cipher.tag.data(), kTagBytes);
    cipher.has_tag = true;
    return 1;
  }
  std::array<uint8_t, kTagBytes> computed{};
  IMB_AES128_GCM_DEC_FINALIZE(Manager(), &cipher.key, &cipher.message, computed.data(), kTagBytes);
  return cipher.has_tag && CRYPTO_memcmp(computed.data(), cipher.tag.data(), kTagBytes) == 0 ? 1 : 0;
}

int Describe(OSSL_PARAM* parameters) {
  static constexpr std::array<std::pair<const char*, size_t>, 7> kFacts = {
      {{OSSL_CIPHER_PARAM_IVLEN, kNonceBytes},
       {OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
       {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagBytes},
       {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
       {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
       {OSSL_CIPHER_PARAM_AEAD, 1},
       {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}}};
  for (OSSL_PARAM* wanted = parameters; wanted->key != nullptr; ++wanted) {
    const auto* fact = std::ranges::find_if(
        kFacts, [&](const auto& known) { return std::strcmp(known.first, wanted->key) == 0; });
    if (fact != kFacts.end() && OSSL_PARAM_set_size_t(wanted, fact->second) != 1) return 0;
  }
  return 1;
}

int Get(void* state, OSSL_PARAM* parameters) {
  const Cipher& cipher = *static_cast<Cipher*>(state);
  OSSL_PARAM* tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) return Describe(parameters);
  return cipher.sealing && cipher.has_tag ? OSSL_PARAM_set_octet_string(tag, cipher.tag.data(), kTagBytes)
                                          : 0;
}

template <class Function>
OSSL_DISPATCH Entry(int number, Function* function) {
  return {number, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* Query(void* /*provider*/, int operation, int* no_cache) {
  static const std::array kCipher = {Entry(OSSL_FUNC_CIPHER_NEWCTX, New),
                                     Entry(OSSL_FUNC_CIPHER_FREECTX, Free),
                                     Entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, Init<true>),
                                     Entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, Init<false>),
                                     Entry(OSSL_FUNC_CIPHER_UPDATE, Update),
                                     Entry(OSSL_FUNC_CIPHER_FINAL, Final),
                                     Entry(OSSL_FUNC_CIPHER_GET_PARAMS, Describe),
                                     Entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, Get),
                                     Entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, Set),
                                     OSSL_DISPATCH{}};
  static const std::array kCiphers = {
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM", "provider=sheaf-wide", kCipher.data(), nullptr},
      OSSL_ALGORITHM{}};
  *no_cache = 0;
  return operation == OSSL_OP_CIPHER ? kCiphers.data() : nullptr;
}

int StartProvider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*in*/, const OSSL_DISPATCH** out,
                  void** /*provider*/) {
  static const std::array kProvider = {Entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, Query), OSSL_DISPATCH{}};
  *out = kProvider.data();
  return 1;
}

OSSL_LIB_CTX* MakeContext() {
  // From 3.1 on, OpenSSL has such code of its own.
  if (OPENSSL_version_major() != 3 || OPENSSL_version_minor() != 0 ||
      EVP_default_properties_is_fips_enabled(nullptr) == 1)
    return nullptr;
  constexpr uint64_t kNeeded = IMB_FEATURE_AVX512_SKX | IMB_FEATURE_VAES | IMB_FEATURE_VPCLMULQDQ;
  if (!__builtin_cpu_supports("avx512f") || Manager() == nullptr ||
      (Manager()->features & kNeeded) != kNeeded)
    return nullptr;
  OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
  if (context != nullptr && OSSL_PROVIDER_add_builtin(context, "sheaf-wide", StartProvider) == 1 &&
      OSSL_PROVIDER_load(context, "default") != nullptr &&
      OSSL_PROVIDER_load(context, "sheaf-wide") != nullptr) {
    return context;
  }
  OSSL_LIB_CTX_free(context);
  return nullptr;
}

}  // namespace

OSSL_LIB_CTX* WideCipherContext() {
  static OSSL_LIB_CTX* const kContext = MakeContext();
  return kContext;
}

}  // namespace sheaf

#endif
