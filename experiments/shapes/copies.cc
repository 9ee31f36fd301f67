// RowCopier with switches, on 20 threads: 1 prefetches the output (8: further), 2 has more sizes, 4 streams.
#include <immintrin.h>

#include <algorithm>
#include <cstring>

#include "base/cpu.h"
#include "batch/row_copier.h"
int V;
namespace sheaf {
namespace {

constexpr size_t kMostBytesPrefetched = 512;  // the processor follows a longer row by itself

}  // namespace

RowCopier::RowCopier(const RowRef* refs, const RefSource* sources, uint8_t* used)
    : refs_(refs), sources_(sources), used_(used) {
  for (size_t i = 0; i < kRowsAhead; ++i) {
    coming_[i] = sources[SourceOf(refs[i])].RowAt(refs[i]);
    Prefetch(coming_[i]);
  }
}

// With a constant `row_bytes`, a copy is a few vector moves.
[[gnu::always_inline]] inline uint32_t* RowCopier::CopySized(size_t count, size_t row_bytes, size_t stride,
                                                             std::byte* __restrict out, uint32_t first,
                                                             uint32_t* __restrict blanks) {
  const size_t ahead =
      std::max<size_t>(kRowsAhead * kCacheLineBytes / std::max(row_bytes, kCacheLineBytes), 2);
  const size_t fetched_bytes = std::min(row_bytes, kMostBytesPrefetched);
  const RowRef* __restrict refs = refs_;
  const RefSource* __restrict sources = sources_;
  uint8_t* __restrict used = used_;
  const std::byte** __restrict coming = coming_.data();
  const int v = V;
  const size_t start = std::exchange(next_, next_ + count);
  for (size_t i = start; i < start + count; ++i) {
    const RowRef later = refs[i + kRowsAhead];
    const std::byte* row = std::exchange(coming[i % kRowsAhead], sources[SourceOf(later)].RowAt(later));
    PrefetchBytes(coming[(i + ahead) % kRowsAhead], fetched_bytes);
    PrefetchBytes<Cache::kFirst>(coming[(i + (ahead / 2)) % kRowsAhead], fetched_bytes);
    used[SourceOf(refs[i])] = 1;
    if (v & 1)
      for (size_t o = 0; o < row_bytes; o += 64) __builtin_prefetch(out + o + (v & 8 ? 8192 : 2048), 1, 3);
    if ((v & 4) && row_bytes % 64 == 0 && (uintptr_t)out % 64 == 0)
      for (size_t o = 0; o < row_bytes; o += 64)
        _mm512_stream_si512((__m512i*)(out + o), _mm512_loadu_si512(row + o));
    else
      std::memcpy(out, row, row_bytes);
    out += stride;
    *blanks = first++;
    blanks += (row_bytes >= sizeof(uint64_t) ? Load<uint64_t>(row) : Load<uint8_t>(row)) == 0 ? 1 : 0;
  }
  return blanks;
}

uint32_t* RowCopier::Copy(size_t count, size_t row_bytes, size_t stride, std::byte* out, uint32_t first,
                          uint32_t* blanks) {
  if ((V & 2) && row_bytes == 192) return CopySized(count, 192, stride, out, first, blanks);
  if ((V & 2) && row_bytes == 384) return CopySized(count, 384, stride, out, first, blanks);
  if ((V & 2) && row_bytes == 512) return CopySized(count, 512, stride, out, first, blanks);
  switch (row_bytes) {
    case 16:
      return CopySized(count, 16, stride, out, first, blanks);
    case 32:
      return CopySized(count, 32, stride, out, first, blanks);
    case 64:
      return CopySized(count, 64, stride, out, first, blanks);
    case 128:
      return CopySized(count, 128, stride, out, first, blanks);
    case 256:
      return CopySized(count, 256, stride, out, first, blanks);
    default:
      return CopySized(count, row_bytes, stride, out, first, blanks);
  }
}

size_t CountBelow(std::span<const RowRef> refs, uint32_t source) {
  size_t count = 0;
  for (const RowRef ref : refs) count += SourceOf(ref) < source ? 1 : 0;
  return count;
}

}  // namespace sheaf

#include <atomic>
#include <cstdio>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/random.h"
using namespace sheaf;
int main() {
  for (auto dims : {std::vector<size_t>{16, 32, 64, 128, 192, 256, 384, 512}, {64}, {256}}) {
    struct R {
      std::vector<RowRef> refs;
      std::vector<std::byte> in, out, k;
    };
    size_t B = 0;
    std::vector<R> rs(120);
    for (auto& r : rs) {
      Random g(1);
      B = 0;
      std::vector<RowRef> c;
      for (int s = 0; s < 10; ++s) c.push_back(MakeRowRef(s, 0, 0));
      for (int t = 0; t < 40; ++t)
        for (int i = 0; i < 100; ++i) {
          size_t b = dims[t % dims.size()];
          B += b;
          auto& x = c[g.Below(10)];
          r.refs.push_back(x);
          x += RefStep(b);
        }
      r.refs.resize(4200);
      r.in.resize(2 * B);
      r.k.resize(B);
      r.out.resize(B + 64);
    }
    std::vector<int> vs{0, 2, 3, 11, 6};
    std::vector<std::vector<double>> res(16), cp(16);
    for (int round = 0; round < 7; ++round)
      for (int v : vs) {
        V = v;
        std::atomic<long> ns = 0, cn = 0;
        {
          std::vector<std::jthread> ts;
          for (int t = 0; t < 20; ++t)
            ts.emplace_back([&, t] {
              for (int n = 0; n < 120; ++n) {
                R& r = rs[t * 6 + n % 6];
                memcpy(r.in.data(), r.k.data(), B);
                RefSource s[10];
                for (int i = 0; i < 10; ++i) s[i].rows = r.in.data() + i * (B / 640 * 64);
                uint8_t u[10];
                uint32_t bl[200];
                auto *o0 = r.out.data() + (-(uintptr_t)r.out.data() % 64), *o = o0;
                auto t0 = Now();
                RowCopier c(r.refs.data(), s, u);
                for (int t = 0; t < 40; ++t) {
                  size_t b = dims[t % dims.size()];
                  c.Copy(100, b, b, o, 0, bl);
                  o += 100 * b;
                }
                cn += (Now() - t0).count();
                Checksum({o0, B});
                ns += (Now() - t0).count();
              }
            });
        }
        res[v].push_back(ns / 2.4e6);
        cp[v].push_back(cn / 2.4e6);
      }
    printf("%zu KB:", B / 1000);
    for (int v : vs) {
      std::ranges::sort(res[v]);
      std::ranges::sort(cp[v]);
      printf(" v%d %.0f/%.0f", v, cp[v][3], res[v][3]);
    }
    puts("");
  }
}
