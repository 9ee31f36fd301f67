#include "net/lean_library.h"

#include <openssl/core_dispatch.h>
#include <openssl/crypto.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <vector>

namespace sheaf {
namespace {

// By their first names: all that TLS 1.3, and gRPC's TLS 1.2, may use here.
constexpr std::array<std::string_view, 5> kSigningKeys = {"EC", "RSA", "RSA-PSS", "ED25519", "ED448"};
constexpr std::array<std::string_view, 1> kOtherKeys = {"X25519"};
constexpr std::array<std::string_view, 3> kCiphers = {"AES-128-GCM", "AES-256-GCM", "ChaCha20-Poly1305"};

// They last as long as the process.
struct Offer {
  OSSL_PROVIDER* source = nullptr;
  std::vector<OSSL_ALGORITHM> decoders;
  std::vector<OSSL_ALGORITHM> keys;
  std::vector<OSSL_ALGORITHM> ciphers;
};
constinit Offer* offer = nullptr;

bool IsAmong(const OSSL_ALGORITHM& algorithm, const auto& names) {
  const std::string_view all = algorithm.algorithm_names;
  return std::ranges::count(names, all.substr(0, all.find(':'))) > 0;
}

bool IsNeededKey(const OSSL_ALGORITHM& key) { return IsAmong(key, kSigningKeys) || IsAmong(key, kOtherKeys); }

bool IsNeededCipher(const OSSL_ALGORITHM& cipher) { return IsAmong(cipher, kCiphers); }

bool IsNeededDecoder(const OSSL_ALGORITHM& decoder) {
  return IsAmong(decoder, kSigningKeys) &&
         std::string_view(decoder.property_definition).find("structure=SubjectPublicKeyInfo") !=
             std::string_view::npos;
}

std::vector<OSSL_ALGORITHM> Select(const OSSL_PROVIDER* source, int operation,
                                   bool (*is_needed)(const OSSL_ALGORITHM&)) {
  std::vector<OSSL_ALGORITHM> selected;
  int no_cache = 0;
  for (const OSSL_ALGORITHM* each = OSSL_PROVIDER_query_operation(source, operation, &no_cache);
       each != nullptr && each->algorithm_names != nullptr; ++each) {
    if (is_needed(*each)) selected.push_back(*each);
  }
  selected.emplace_back();
  return selected;
}

const OSSL_ALGORITHM* Query(void* /*context*/, int operation, int* no_cache) {
  *no_cache = 0;
  if (operation == OSSL_OP_DECODER) return offer->decoders.data();
  if (operation == OSSL_OP_KEYMGMT) return offer->keys.data();
  if (operation == OSSL_OP_CIPHER) return offer->ciphers.data();
  return OSSL_PROVIDER_query_operation(offer->source, operation, no_cache);
}

int GetCapabilities(void* /*context*/, const char* capability, OSSL_CALLBACK* callback, void* argument) {
  return OSSL_PROVIDER_get_capabilities(offer->source, capability, callback, argument);
}

int StartProvider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*in*/, const OSSL_DISPATCH** out,
                  void** context) {
  static const std::array kFunctions = {
      OSSL_DISPATCH{OSSL_FUNC_PROVIDER_QUERY_OPERATION, reinterpret_cast<void (*)()>(Query)},
      OSSL_DISPATCH{OSSL_FUNC_PROVIDER_GET_CAPABILITIES, reinterpret_cast<void (*)()>(GetCapabilities)},
      OSSL_DISPATCH{}};
  *out = kFunctions.data();
  *context = OSSL_PROVIDER_get0_provider_ctx(offer->source);
  return 1;
}

// The one provider that the process uses, if that is the default one.
OSSL_PROVIDER* FindSoleDefault() {
  std::vector<OSSL_PROVIDER*> all;
  all.reserve(2);
  const auto note = [](OSSL_PROVIDER* provider, void* found) {
    auto& providers = *static_cast<std::vector<OSSL_PROVIDER*>*>(found);
    if (providers.size() < 2) providers.push_back(provider);
    return 1;
  };
  if (OSSL_PROVIDER_do_all(nullptr, note, &all) != 1 || all.size() != 1) return nullptr;
  return std::string_view(OSSL_PROVIDER_get0_name(all[0])) == "default"
             ? OSSL_PROVIDER_try_load(nullptr, "default", 1)
             : nullptr;
}

OSSL_LIB_CTX* MakeLibrary() {
  if (OPENSSL_version_major() != 3 || OPENSSL_version_minor() != 0 ||
      EVP_default_properties_is_fips_enabled(nullptr) == 1)
    return nullptr;
  OSSL_PROVIDER* source = FindSoleDefault();
  if (source == nullptr) return nullptr;
  offer =
      new Offer{source, Select(source, OSSL_OP_DECODER, IsNeededDecoder),
                Select(source, OSSL_OP_KEYMGMT, IsNeededKey), Select(source, OSSL_OP_CIPHER, IsNeededCipher)};
  OSSL_LIB_CTX* library = OSSL_LIB_CTX_new();
  if (library != nullptr && OSSL_PROVIDER_add_builtin(library, "sheaf-lean", StartProvider) == 1 &&
      OSSL_PROVIDER_load(library, "sheaf-lean") != nullptr) {
    return library;
  }
  OSSL_LIB_CTX_free(library);
  ERR_clear_error();
  return nullptr;
}

}  // namespace

OSSL_LIB_CTX* LeanLibrary() {
  static OSSL_LIB_CTX* const kLibrary = MakeLibrary();
  return kLibrary;
}

}  // namespace sheaf
