// gRPC's threads are still running, or just ending, when a program exits. OpenSSL's exit handler would free
// what they use, so every program that links gRPC turns it off. Only OpenSSL's first call can do that.
#include <openssl/crypto.h>

extern "C" [[gnu::constructor]] void SheafKeepOpenSslAtExit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}
