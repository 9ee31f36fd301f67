// What 1, 8 and 24 cores get from memory, in GB/s; `chase` in millions of loads a second, and `random` and
// `aes` in billions. Build it with -O2 -march=native on a processor with AVX-512.
#include <immintrin.h>
#include <sched.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <random>
#include <thread>
#include <vector>
using namespace std;
double now() { return chrono::duration<double>(chrono::steady_clock::now().time_since_epoch()).count(); }
char* mem[24];
const size_t N = 256 << 20;
template <class F>
void run(const char* name, int n, F f) {
  vector<thread> t;
  vector<double> r(n);
  double e = now() + 0.15;
  for (int i = 0; i < n; i++)
    t.emplace_back([&, i] {
      cpu_set_t s;
      CPU_ZERO(&s);
      CPU_SET(i, &s);
      sched_setaffinity(0, sizeof s, &s);
      double a = now(), u = 0;
      size_t k = 0;
      while (now() < e) u += f(mem[i], k);
      r[i] = u / (now() - a);
    });
  for (auto& x : t) x.join();
  double s = 0;
  for (auto x : r) s += x;
  printf("%s n=%d total %.2f each %.3f\n", name, n, s / 1e9, s / n / 1e9);
}
int main() {
  {
    vector<thread> t;
    for (auto& m : mem)
      t.emplace_back([&m] {
        m = (char*)aligned_alloc(2 << 20, N);
        madvise(m, N, MADV_HUGEPAGE);
        memset(m, 0, N);
      });
    for (auto& x : t) x.join();
  }
  for (int n : {1, 8, 24}) {
    run("aes", n, [](char* m, size_t&) {
      __m512i a[12];
      for (int j = 0; j < 12; j++) a[j] = _mm512_set1_epi32(j);
      for (int i = 0; i < 10000; i++) {
#pragma GCC unroll 12
        for (int j = 0; j < 12; j++) a[j] = _mm512_aesenc_epi128(a[j], a[0]);
      }
      for (int j = 0; j < 12; j++) asm volatile("" ::"v"(a[j]));
      return 120000.;
    });
    run("read", n, [](char* m, size_t& k) {
      auto p = m + (k++ % 256 << 20);
      __m512i a = {};
      for (size_t i = 0; i < 1 << 20; i += 64) a ^= _mm512_load_si512(p + i);
      asm volatile("" ::"v"(a));
      return 1048576.;
    });
    run("write", n, [](char* m, size_t& k) {
      auto p = m + (k++ % 256 << 20);
      for (size_t i = 0; i < 1 << 20; i += 64) {
        _mm512_store_si512(p + i, __m512i{});
        asm volatile("");
      }
      return 1048576.;
    });
    run("ntwrite", n, [](char* m, size_t& k) {
      auto p = m + (k++ % 256 << 20);
      for (size_t i = 0; i < 1 << 20; i += 64) _mm512_stream_si512((__m512i*)(p + i), __m512i{});
      return 1048576.;
    });
    for (size_t sz : {512 << 10, 2 << 20, 4 << 20, 8 << 20}) {
      printf("%zuK ", sz >> 10);
      run("reread", n, [sz](char* m, size_t& k) {
        __m512i a = {};
        for (size_t i = 0; i < sz; i += 64) a ^= _mm512_load_si512(m + i);
        asm volatile("" ::"v"(a));
        return 1. * sz;
      });
    }
    run("chase", n, [](char* m, size_t& k) {
      for (int i = 0; i < 1000; i++) {
        k = (k + *(volatile size_t*)(m + (k >> 20) % (N / 64) * 64)) * 6364136223846793005 +
            1442695040888963407;
      }
      return 1e6;
    });
    run("random", n, [](char* m, size_t& k) {
      for (int i = 0; i < 1000; i++) {
        k = k * 6364136223846793005 + 1442695040888963407;
        (void)*(volatile size_t*)(m + (k >> 20) % (N / 64) * 64);
      }
      return 1000.;
    });
  }
}
