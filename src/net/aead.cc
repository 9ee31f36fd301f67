#include "net/aead.h"

#include <dlfcn.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>

#include "base/status.h"
#include "net/openssl_host.h"

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#endif

namespace sheaf {
namespace {

constexpr size_t kTagBytes = Aead::kTagBytes;

const uint8_t* Raw(const std::byte* bytes) { return reinterpret_cast<const uint8_t*>(bytes); }
uint8_t* Raw(std::byte* bytes) { return reinterpret_cast<uint8_t*>(bytes); }

// Each library's calls. Open() only says whether the text that it has written is authentic.

struct OpenSsl {
  // To name the cipher again would look it up again, under a lock that all threads share.
  bool SetKey(const Aead::Key& key, bool has_cipher) const {
    return !IsOpenSslGone() && (context != nullptr || (context = EVP_CIPHER_CTX_new()) != nullptr) &&
           EVP_EncryptInit_ex2(context, has_cipher ? nullptr : EVP_aes_128_gcm(), Raw(key.data()), nullptr,
                               nullptr) == 1;
  }

  bool Seal(const Aead::Nonce& nonce, ByteSpan associated, std::span<const ByteSpan> pieces,
            std::byte* to) const {
    if (!Start(nonce, associated, /*seals=*/true)) return false;
    for (const ByteSpan piece : pieces) {
      if (!Update(piece, std::exchange(to, to + piece.size()))) return false;
    }
    return Finish() && EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, to) == 1;
  }

  bool Open(const Aead::Nonce& nonce, ByteSpan associated, ByteSpan text, const std::byte* tag,
            std::byte* to) const {
    return Start(nonce, associated, /*seals=*/false) && Update(text, to) &&
           EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, const_cast<std::byte*>(tag)) == 1 &&
           Finish();
  }

  bool Start(const Aead::Nonce& nonce, ByteSpan associated, bool seals) const {
    return !IsOpenSslGone() &&
           EVP_CipherInit_ex2(context, nullptr, nullptr, Raw(nonce.data()), seals ? 1 : 0, nullptr) == 1 &&
           Update(associated, nullptr);
  }
  bool Update(ByteSpan from, std::byte* to) const {
    int size = static_cast<int>(from.size());
    return size == 0 || EVP_CipherUpdate(context, Raw(to), &size, Raw(from.data()), size) == 1;
  }
  bool Finish() const {
    uint8_t nothing = 0;
    int size = 0;
    return EVP_CipherFinal_ex(context, &nothing, &size) == 1;
  }

  EVP_CIPHER_CTX*& context;
};

#ifdef __x86_64__

// Only the manager's table of functions is used, which any number of threads may do.
struct IpsecMb {
  // Loaded as the program runs, so that the system's updates reach it and a machine without it can still run
  // Sheaf. The manager's layout may change with the minor version.
  static IMB_MGR* Load(const char* set_up_name, uint64_t features) {
    void* library = dlopen("libIPSec_MB.so.1", RTLD_NOW | RTLD_LOCAL);
    if (library == nullptr) return nullptr;
    const auto version = reinterpret_cast<decltype(&imb_get_version)>(dlsym(library, "imb_get_version"));
    const auto allocate = reinterpret_cast<decltype(&alloc_mb_mgr)>(dlsym(library, "alloc_mb_mgr"));
    const auto set_up = reinterpret_cast<init_mb_mgr_t>(dlsym(library, set_up_name));
    if (version == nullptr || allocate == nullptr || set_up == nullptr ||
        version() >> 8 != IMB_VERSION_NUM >> 8)
      return nullptr;
    IMB_MGR* manager = allocate(0);
    if (manager == nullptr || (manager->features & features) != features) return nullptr;
    set_up(manager);
    return manager;
  }

  // The compiler's tests also ask whether the kernel saves the wide registers, which the library's do not.
  static IMB_MGR* ManagerOf(Aead::Library library) {
    if (library == Aead::Library::kIpsecMbAvx512 && __builtin_cpu_supports("avx512f")) {
      static IMB_MGR* const kManager = Load("init_mb_mgr_avx512", IMB_CPUFLAGS_AVX512);
      return kManager;
    }
    if (library == Aead::Library::kIpsecMbAvx2 && __builtin_cpu_supports("avx2")) {
      static IMB_MGR* const kManager = Load("init_mb_mgr_avx2", IMB_CPUFLAGS_AVX2);
      return kManager;
    }
    return nullptr;
  }

  template <size_t kBytes>
  IpsecMb(IMB_MGR* table, std::array<std::byte, kBytes>& room)
      : manager(table), key(reinterpret_cast<gcm_key_data*>(room.data())) {
    static_assert(sizeof(gcm_key_data) <= kBytes && alignof(gcm_key_data) <= kCacheLineBytes);
  }

  void SetKey(const Aead::Key& bytes) const { IMB_AES128_GCM_PRE(manager, bytes.data(), key); }

  void Seal(const Aead::Nonce& nonce, ByteSpan associated, std::span<const ByteSpan> pieces,
            std::byte* to) const {
    gcm_context_data message{};
    if (pieces.size() == 1) {
      const ByteSpan text = pieces.front();
      return IMB_AES128_GCM_ENC(manager, key, &message, Raw(to), Raw(text.data()), text.size(),
                                Raw(nonce.data()), Raw(associated.data()), associated.size(),
                                Raw(to + text.size()), kTagBytes);
    }
    IMB_AES128_GCM_INIT(manager, key, &message, Raw(nonce.data()), Raw(associated.data()), associated.size());
    for (const ByteSpan piece : pieces) {
      if (piece.empty()) continue;
      IMB_AES128_GCM_ENC_UPDATE(manager, key, &message, Raw(to), Raw(piece.data()), piece.size());
      to += piece.size();
    }
    IMB_AES128_GCM_ENC_FINALIZE(manager, key, &message, Raw(to), kTagBytes);
  }

  bool Open(const Aead::Nonce& nonce, ByteSpan associated, ByteSpan text, const std::byte* tag,
            std::byte* to) const {
    gcm_context_data message{};
    // The library writes no tag if it refuses an argument, and that must not pass.
    std::array<std::byte, kTagBytes> computed{};
    std::transform(tag, tag + kTagBytes, computed.begin(), std::bit_not());
    IMB_AES128_GCM_DEC(manager, key, &message, Raw(to), Raw(text.data()), text.size(), Raw(nonce.data()),
                       Raw(associated.data()), associated.size(), Raw(computed.data()), kTagBytes);
    return CRYPTO_memcmp(computed.data(), tag, kTagBytes) == 0;
  }

  IMB_MGR* manager;
  gcm_key_data* key;
};

IMB_MGR* ManagerOf(Aead::Library library) { return IpsecMb::ManagerOf(library); }

#else

IMB_MGR* ManagerOf(Aead::Library /*library*/) { return nullptr; }

#endif

}  // namespace

Aead::Library Aead::Quickest() {
  static const Library kQuickest = [] {
    if (EVP_default_properties_is_fips_enabled(nullptr) == 1) return Library::kOpenSsl;
    for (const Library library : {Library::kIpsecMbAvx512, Library::kIpsecMbAvx2}) {
      if (ManagerOf(library) != nullptr) return library;
    }
    return Library::kOpenSsl;
  }();
  return kQuickest;
}

// NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): SetKey() fills it
Aead::Aead(Library library) : manager_(ManagerOf(library)) {
  SHEAF_CHECK(manager_ != nullptr || library == Library::kOpenSsl);
}

Aead::~Aead() {
  explicit_bzero(expanded_.data(), expanded_.size());
  if (context_ != nullptr && !IsOpenSslGone()) EVP_CIPHER_CTX_free(context_);
}

bool Aead::SetKey(const Key& key) {
#ifdef __x86_64__
  if (manager_ != nullptr) {
    IpsecMb(manager_, expanded_).SetKey(key);
    return has_key_ = true;
  }
#endif
  return has_key_ = OpenSsl{context_}.SetKey(key, has_key_);
}

bool Aead::Seal(const Nonce& nonce, ByteSpan associated, std::span<const ByteSpan> pieces, std::byte* to) {
  size_t size = 0;
  for (const ByteSpan piece : pieces) size += piece.size();
  SHEAF_CHECK(size <= kMaxBytes && associated.size() <= kMaxBytes);
  if (!has_key_) return false;
#ifdef __x86_64__
  if (manager_ != nullptr) {
    IpsecMb(manager_, expanded_).Seal(nonce, associated, pieces, to);
    return true;
  }
#endif
  return OpenSsl{context_}.Seal(nonce, associated, pieces, to);
}

bool Aead::Open(const Nonce& nonce, ByteSpan associated, ByteSpan sealed, std::byte* to) {
  SHEAF_CHECK(sealed.size() <= kMaxBytes + kTagBytes && associated.size() <= kMaxBytes);
  if (!has_key_ || sealed.size() < kTagBytes) return false;
  const ByteSpan text = sealed.first(sealed.size() - kTagBytes);
  const std::byte* tag = text.data() + text.size();
#ifdef __x86_64__
  if (manager_ != nullptr && IpsecMb(manager_, expanded_).Open(nonce, associated, text, tag, to)) return true;
#endif
  if (manager_ == nullptr && OpenSsl{context_}.Open(nonce, associated, text, tag, to)) return true;
  std::fill_n(to, text.size(), std::byte{0});
  return false;
}

}  // namespace sheaf
