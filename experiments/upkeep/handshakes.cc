// The CPU of each step of a handshake, in microseconds, in one thread and with no socket.
// Link with libsheaf_{net,pki,model,base}.a and OpenSSL. The argument is how many to make.
#include <time.h>

#include <cstdio>

#include "base/file.h"
#include "net/keyring.h"
#include "net/tls_stream.h"
#include "pki/certificates.h"
using namespace sheaf;
static double Cpu() {
  timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}
int main(int c, char** v) {
  TempDir f;
  SHEAF_CHECK(MakeClusterCertificates(f.path()).ok());
  auto load = [&](const char* n) {
    auto x = CertificateFilesOf(f.path(), n);
    return *Security::Load({.ca = x.ca, .cert = x.cert, .key = x.key});
  };
  auto s = load("node"), cl = load("reader");
  int n = atoi(v[1]);
  double t[6] = {};
  for (int i = -20; i < n; ++i) {
    if (i == 0)
      for (auto& x : t) x = 0;
    double a = Cpu();
    auto lap = [&](int k) {
      double b = Cpu();
      t[k] += b - a;
      a = b;
    };
    auto C = *TlsStream::Start(cl.keys()->context.get(), false);
    C->Handshake().ok();
    lap(0);
    auto S = *TlsStream::Start(s.keys()->context.get(), true);
    S->Feed(C->TakeOutput());
    S->Handshake().ok();
    lap(1);
    C->Feed(S->TakeOutput());
    SHEAF_CHECK(*C->Handshake());
    C->peer();
    C->TakeRecords();
    lap(2);
    S->Feed(C->TakeOutput());
    SHEAF_CHECK(*S->Handshake());
    S->peer();
    S->TakeRecords();
    lap(3);
    C.reset();
    S.reset();
    lap(4);
  }
  printf("c1 %.0f s1 %.0f c2 %.0f s2 %.0f free %.0f total %.0f\n", t[0] / n, t[1] / n, t[2] / n, t[3] / n,
         t[4] / n, (t[0] + t[1] + t[2] + t[3] + t[4]) / n);
}
