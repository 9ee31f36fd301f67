// Sets OpenSSL up before main(), as the library could as it loads. Link it into tests/bugs/short_heap_host.c:
//   cc -Iinclude tests/bugs/short_heap_host.c experiments/openssl-set-up/at_load.c -Lbuild/release -lsheaf
//   -lssl -lcrypto
// Then run `a.out CLUSTER/client.toml N shared` for many N. With -DCONTEXT it also makes a TLS context.
#include <openssl/ssl.h>

__attribute__((constructor)) static void SetUp(void) {
  OPENSSL_init_ssl(0, NULL);
#ifdef CONTEXT
  SSL_CTX_free(SSL_CTX_new(TLS_method()));
#endif
}
