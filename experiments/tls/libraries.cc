// What one library's records cost a call, both ends together, over pipes in memory. See libraries.sh.
// Peers are not verified, since handshakes are not timed.
#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <deque>
#include <fstream>
#include <string>
#include <vector>

struct Pipe {
  static inline char bytes[2][256 << 10];  // for each direction; one connection uses them at a time
  static inline size_t begin[2], end[2];
  bool is_server;

  static long Write(void* pipe, const void* from, size_t size) {
    const int way = static_cast<Pipe*>(pipe)->is_server;
    std::memcpy(bytes[way] + end[way], from, size);
    end[way] += size;
    return size;
  }
  static long Read(void* pipe, void* to, size_t size) {
    const int way = !static_cast<Pipe*>(pipe)->is_server;
    size = std::min(size, end[way] - begin[way]);
    if (size == 0) return errno = EAGAIN, -1;
    std::memcpy(to, bytes[way] + begin[way], size);
    if ((begin[way] += size) == end[way]) begin[way] = end[way] = 0;
    return size;
  }
};

const char* certificate_file;
const char* key_file;

#if defined(USE_NONE)

struct End : Pipe {
  explicit End(bool server) : Pipe{server} {}
  void Shake() {}
  long Send(const char* from, size_t size) { return Write(this, from, size); }
  long Receive(char* to, size_t size) { return Read(this, to, size); }
};

#elif defined(USE_GNUTLS)
#include <gnutls/gnutls.h>

struct End : Pipe {
  explicit End(bool server) : Pipe{server} {
    static const auto credentials = [] {
      gnutls_certificate_credentials_t made;
      gnutls_certificate_allocate_credentials(&made);
      gnutls_certificate_set_x509_key_file(made, certificate_file, key_file, GNUTLS_X509_FMT_PEM);
      return made;
    }();
    gnutls_init(&session, (server ? GNUTLS_SERVER : GNUTLS_CLIENT) | GNUTLS_NONBLOCK | GNUTLS_NO_TICKETS);
    gnutls_priority_set_direct(session, "NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+AES-128-GCM", nullptr);
    gnutls_credentials_set(session, GNUTLS_CRD_CERTIFICATE, credentials);
    gnutls_transport_set_ptr(session, this);
    gnutls_transport_set_push_function(session, Write);
    gnutls_transport_set_pull_function(session, Read);
  }
  void Shake() { open = open || gnutls_handshake(session) == 0; }
  long Send(const char* from, size_t size) { return gnutls_record_send(session, from, size); }
  long Receive(char* to, size_t size) { return gnutls_record_recv(session, to, size); }
  gnutls_session_t session;
  bool open = false;
};

#elif defined(USE_S2N)
#include <s2n.h>

struct End : Pipe {
  explicit End(bool server) : Pipe{server} {
    static s2n_config* const config = [] {
      const auto text = [](const char* path) {
        std::ifstream file(path);
        return std::string(std::istreambuf_iterator<char>(file), {});
      };
      s2n_init();
      s2n_config* made = s2n_config_new_minimal();
      s2n_cert_chain_and_key* chain = s2n_cert_chain_and_key_new();
      s2n_cert_chain_and_key_load_pem(chain, text(certificate_file).c_str(), text(key_file).c_str());
      s2n_config_add_cert_chain_and_key_to_store(made, chain);
      s2n_config_set_cipher_preferences(made, "default_tls13");  // AES-128-GCM comes first
      s2n_config_disable_x509_verification(made);
      return made;
    }();
    connection = s2n_connection_new(server ? S2N_SERVER : S2N_CLIENT);
    s2n_connection_set_config(connection, config);
    s2n_connection_prefer_throughput(connection);
    s2n_connection_set_send_ctx(connection, this);
    s2n_connection_set_recv_ctx(connection, this);
    s2n_connection_set_send_cb(connection,
                               [](void* p, const uint8_t* b, uint32_t n) -> int { return Write(p, b, n); });
    s2n_connection_set_recv_cb(connection,
                               [](void* p, uint8_t* b, uint32_t n) -> int { return Read(p, b, n); });
  }
  void Shake() { s2n_negotiate(connection, &blocked); }
  long Send(const char* from, size_t size) { return s2n_send(connection, from, size, &blocked); }
  long Receive(char* to, size_t size) { return s2n_recv(connection, to, size, &blocked); }
  s2n_connection* connection;
  s2n_blocked_status blocked;
};

#elif defined(USE_WOLFSSL)
#include <wolfssl/options.h>
#include <wolfssl/ssl.h>

struct End : Pipe {
  static WOLFSSL_CTX* NewContext(bool server) {
    wolfSSL_Init();
    WOLFSSL_CTX* made = wolfSSL_CTX_new(server ? wolfTLSv1_3_server_method() : wolfTLSv1_3_client_method());
    wolfSSL_CTX_use_certificate_chain_file(made, certificate_file);
    wolfSSL_CTX_use_PrivateKey_file(made, key_file, WOLFSSL_FILETYPE_PEM);
    wolfSSL_CTX_set_cipher_list(made, "TLS13-AES128-GCM-SHA256");
    wolfSSL_CTX_set_verify(made, WOLFSSL_VERIFY_NONE, nullptr);
    wolfSSL_CTX_SetIOSend(made, [](WOLFSSL*, char* b, int n, void* p) -> int { return Write(p, b, n); });
    wolfSSL_CTX_SetIORecv(made, [](WOLFSSL*, char* b, int n, void* p) -> int {
      const int size = Read(p, b, n);
      return size < 0 ? WOLFSSL_CBIO_ERR_WANT_READ : size;
    });
    return made;
  }
  explicit End(bool server) : Pipe{server} {
    static WOLFSSL_CTX* const contexts[] = {NewContext(false), NewContext(true)};
    ssl = wolfSSL_new(contexts[server]);
    wolfSSL_SetIOReadCtx(ssl, this);
    wolfSSL_SetIOWriteCtx(ssl, this);
  }
  void Shake() { open = open || wolfSSL_negotiate(ssl) == WOLFSSL_SUCCESS; }
  long Send(const char* from, size_t size) { return wolfSSL_write(ssl, from, size); }
  long Receive(char* to, size_t size) { return wolfSSL_read(ssl, to, size); }
  WOLFSSL* ssl;
  bool open = false;
};

#else  // OpenSSL or BoringSSL
#include <openssl/ssl.h>

#include "net/wide_cipher.h"

struct End : Pipe {
  explicit End(bool server) : Pipe{server} {
    static SSL_CTX* const context = [] {
#ifdef USE_WIDE_CIPHER
      SSL_CTX* made = SSL_CTX_new_ex(sheaf::WideCipherContext(), sheaf::kPreferWideCipher, TLS_method());
#else
      SSL_CTX* made = SSL_CTX_new(TLS_method());
#endif
#ifndef OPENSSL_IS_BORINGSSL  // which prefers it anyway
      SSL_CTX_set_ciphersuites(made, "TLS_AES_128_GCM_SHA256");
#endif
      SSL_CTX_set_min_proto_version(made, TLS1_3_VERSION);
      SSL_CTX_use_certificate_chain_file(made, certificate_file);
      SSL_CTX_use_PrivateKey_file(made, key_file, SSL_FILETYPE_PEM);
      SSL_CTX_set_mode(made, SSL_MODE_RELEASE_BUFFERS);
      return made;
    }();
    static BIO_METHOD* const method = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "pipe");
      BIO_meth_set_write(
          made, [](BIO* bio, const char* b, int n) -> int { return Write(BIO_get_data(bio), b, n); });
      BIO_meth_set_read(made, [](BIO* bio, char* b, int n) -> int {
        BIO_set_retry_read(bio);
        return Read(BIO_get_data(bio), b, n);
      });
      BIO_meth_set_ctrl(made,
                        [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
      return made;
    }();
    ssl = SSL_new(context);
    BIO* bio = BIO_new(method);
    BIO_set_data(bio, this);
    BIO_set_init(bio, 1);
    SSL_set_bio(ssl, bio, bio);
    server ? SSL_set_accept_state(ssl) : SSL_set_connect_state(ssl);
  }
  void Shake() { SSL_do_handshake(ssl); }
  long Send(const char* from, size_t size) { return SSL_write(ssl, from, size); }
  long Receive(char* to, size_t size) { return SSL_read(ssl, to, size); }
  SSL* ssl;
};

#endif

void Transfer(End& from, End& to, long size) {
  static char sent[128 << 10], received[128 << 10];
  ++sent[size - 1];
  for (long done = 0, more; done < size; done += more) {
    if ((more = from.Send(sent + done, size - done)) <= 0) std::abort();
  }
  for (long done = 0, more; done < size; done += more) {
    if ((more = to.Receive(received + done, size - done)) <= 0) std::abort();
  }
  if (received[size - 1] != sent[size - 1]) std::abort();
}

double CpuMicroseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return (time.tv_sec * 1e6) + (time.tv_nsec / 1e3);
}

int main(int, char** arguments) {
  constexpr int kCalls = 11;
  certificate_file = arguments[1];
  key_file = arguments[2];
  const int rounds = std::stoi(arguments[3]);
  std::deque<std::pair<End, End>> pairs;
  while (pairs.size() < kCalls) {
    auto& [client, server] = pairs.emplace_back(false, true);
    for (int step = 0; step < 4; ++step) client.Shake(), server.Shake();
    Transfer(client, server, 1);
    Transfer(server, client, 1);
  }
  std::vector<char> other_work(96 << 20);
  for (const bool cold : {false, true}) {
    for (const long reply_bytes : {24'000, 94'000}) {
      std::vector<double> times;
      for (int round = 0; round < rounds; ++round) {
        for (size_t at = 0; cold && at < other_work.size(); at += 64) ++other_work[at];
        const double start = CpuMicroseconds();
        for (auto& [client, server] : pairs) Transfer(client, server, 3000);
        for (auto& [client, server] : pairs) Transfer(server, client, reply_bytes);
        times.push_back((CpuMicroseconds() - start) / kCalls);
      }
      std::ranges::sort(times);
      std::printf(" %6.1f", times[times.size() / 2]);
    }
  }
  std::puts("");
}
