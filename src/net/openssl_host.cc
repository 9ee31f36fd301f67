#include "net/openssl_host.h"

#include <dlfcn.h>
#include <malloc.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <optional>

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

// Until EndOpenSslLoan(), what the heap refuses OpenSSL comes from the reserve.
enum class Loan : uint8_t { kNotOffered, kOffered, kDrawn, kEnded };
constinit std::mutex loan_mutex;
constinit std::atomic<Loan> loan = Loan::kNotOffered;  // written under loan_mutex

void* Borrow(size_t size) {
  const std::scoped_lock lock(loan_mutex);
  if (loan == Loan::kEnded) return nullptr;
  const UseReserve reserve;
  void* memory = TakeFromReserve(size);
  if (memory != nullptr) loan = Loan::kDrawn;
  return memory;
}

// NOLINTBEGIN(cppcoreguidelines-no-malloc): they stand in for OpenSSL's own, and share its memory.
void* Allocate(size_t size, const char* /*file*/, int /*line*/) {
  void* memory = std::malloc(size);
  return memory != nullptr || size == 0 ? memory : Borrow(size);
}

void Free(void* memory, const char* /*file*/, int /*line*/) {
  if (!GiveBackToReserve(memory)) std::free(memory);
}

void* Reallocate(void* old, size_t size, const char* file, int line) {
  if (old == nullptr) return Allocate(size, file, line);
  size_t capacity = CapacityInReserve(old);
  if (size > 0 && capacity == 0) {
    if (void* memory = std::realloc(old, size)) return memory;
    capacity = malloc_usable_size(old);
  }
  void* memory = size > 0 ? Allocate(size, file, line) : nullptr;
  if (memory != nullptr) std::memcpy(memory, old, std::min(size, capacity));
  if (memory != nullptr || size == 0) Free(old, file, line);
  return memory;
}
// NOLINTEND(cppcoreguidelines-no-malloc)

struct Allocator {
  static Allocator InUse() {
    Allocator found;
    CRYPTO_get_mem_functions(&found.allocate, &found.reallocate, &found.release);
    return found;
  }
  bool Install() const { return CRYPTO_set_mem_functions(allocate, reallocate, release) == 1; }

  CRYPTO_malloc_fn allocate = nullptr;
  CRYPTO_realloc_fn reallocate = nullptr;
  CRYPTO_free_fn release = nullptr;
};

constexpr Allocator kLender{Allocate, Reallocate, Free};
constinit Allocator before_loan;  // guarded by loan_mutex

// OpenSSL takes an allocator only before its first allocation, and one of the host's is left alone.
void OfferLoan() {
  const std::scoped_lock lock(loan_mutex);
  if (loan != Loan::kNotOffered) return;
  before_loan = Allocator::InUse();
  loan = before_loan.allocate == CRYPTO_malloc && kLender.Install() ? Loan::kOffered : Loan::kEnded;
}

constinit std::atomic<bool> registered = false;
constinit thread_local std::optional<int> exit_status;  // once this thread is in exit()

// OpenSSL frees everything when this returns, so it must not while a thread is stalled in the library. That
// thread may never run again. So an exit goes on from here, and the C library runs its remaining handlers.
void OnCleanup() {
  gone = true;
  while (!AwaitLoopTurns()) {
    if (exit_status) std::exit(*exit_status);  // NOLINT(concurrency-mt-unsafe)
  }
}

// OpenSSL registers its exit handler as it begins to set itself up. Ours comes later, and so runs first.
bool WatchCleanup() {
  return OPENSSL_init_crypto(OPENSSL_INIT_ADD_ALL_DIGESTS, nullptr) == 1 &&
         on_exit([](int status, void*) { exit_status = status; }, nullptr) == 0 &&
         OPENSSL_atexit(OnCleanup) == 1;
}

}  // namespace

Status PrepareOpenSsl() {
  if (IsOpenSslGone()) return OpenSslGoneError();
  SHEAF_TRY(CheckNames());
  if (!registered && IsHeapFull(kRoomToSetUp)) return Error(Code::kNoSpace, "out of memory");
  OfferLoan();
  if (!registered.exchange(true) && !WatchCleanup()) {
    registered = false;
    return Error(Code::kNoSpace, "out of memory");
  }
  return {};
}

void EndOpenSslLoan() {
  if (loan == Loan::kEnded) return;
  const std::scoped_lock lock(loan_mutex);
  const bool drawn = loan.exchange(Loan::kEnded) == Loan::kDrawn;
  if (Allocator::InUse().allocate != Allocate) return;
  // Only ours can free what was drawn.
  (drawn ? Allocator{before_loan.allocate, Reallocate, Free} : before_loan).Install();
  // Once OpenSSL has allocated by itself it refuses another allocator, as it would have without ours.
  OPENSSL_free(OPENSSL_malloc(1));
}

void MakeOpenSslThreadState() {
  if (registered && !gone) ERR_clear_error();
}

void FreeOpenSslThreadState() {
  if (!gone && CheckNames().ok()) OPENSSL_thread_stop();
}

bool IsOpenSslGone() { return gone; }

Status OpenSslGoneError() { return {Code::kUnavailable, "the process is exiting"}; }

}  // namespace sheaf
