#include "net/openssl_host.h"

#include <dlfcn.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <atomic>

#include "base/fork_gate.h"
#include "base/reserve.h"
#include "base/status.h"

namespace sheaf {
namespace {

// OpenSSL crashes, or fails for good, if memory runs out as it first sets itself up.
constexpr size_t kRoomToSetUp = size_t{4} << 20;

constinit std::atomic<bool> gone = false;

template <class Function>
Dl_info HomeOf(Function* function) {
  Dl_info info{};
  dladdr(reinterpret_cast<void*>(function), &info);
  return info;
}

// Each pair is a function that every fork of OpenSSL has, and one that only OpenSSL 3 has.
Status CheckNames() {
  for (const auto& [common, own] : {std::pair(HomeOf(TLS_method), HomeOf(SSL_CTX_new_ex)),
                                    std::pair(HomeOf(ERR_clear_error), HomeOf(OSSL_LIB_CTX_new))}) {
    if (common.dli_fbase == own.dli_fbase) continue;
    return Error(Code::kInvalidArgument,
                 "link libsheaf-bundled.so: this process has another TLS library under OpenSSL's names, in ",
                 common.dli_fname);
  }
  return {};
}

void OnCleanup() {
  gone = true;
  AwaitLoopTurns();
}

}  // namespace

Status PrepareOpenSsl() {
  if (IsOpenSslGone()) return OpenSslGoneError();
  SHEAF_TRY(CheckNames());
  static constinit std::atomic<bool> registered = false;
  if (!registered && IsHeapFull(kRoomToSetUp)) return Error(Code::kNoSpace, "out of memory");
  if (!registered.exchange(true) && OPENSSL_atexit(OnCleanup) != 1) {
    registered = false;
    return Error(Code::kNoSpace, "out of memory");
  }
  return {};
}

bool IsOpenSslGone() { return gone; }

Status OpenSslGoneError() { return {Code::kUnavailable, "the process is exiting"}; }

}  // namespace sheaf
