// Times AES-128-GCM as each library has it, on one core. Usage: libraries FOLDER SWEEP_MIB...
// FOLDER is what fetch.sh has filled. So many MiB are read before each message: 0 leaves all warm.
// Each message takes the next of 150 keys. What it reads is warm, as after a gather or a recv().
#include <dlfcn.h>
#include <sys/mman.h>
#include <x86intrin.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <functional>
#include <numeric>
#include <random>
#include <span>
#include <string>
#include <vector>

using Piece = std::span<const uint8_t>;
constexpr int kKeys = 150;
uint8_t nonce[16], associated[5], key_bytes[16] = {1, 2, 3};

struct Cipher {
  std::string name;
  std::function<void*()> make_key;
  std::function<void(void* key, std::span<const Piece>, uint8_t* to)> seal;
  std::function<void(void* key, Piece text, uint8_t* to)> open;
  std::vector<void*> keys;
};
std::vector<Cipher> ciphers;

using Function = long (*)(...);
Function Find(void* library, const std::string& name) {
  void* found = library ? dlsym(library, name.c_str()) : nullptr;
  if (!found) fprintf(stderr, "no %s: %s\n", name.c_str(), dlerror()), exit(1);
  return reinterpret_cast<Function>(found);
}
void* Load(const std::string& path) { return dlopen(path.c_str(), RTLD_NOW | RTLD_DEEPBIND); }

// By the names that the library exports, so that any of its variants can be timed on any processor that can
// run it.
void AddIpsec(const std::string& name, const std::string& path, const std::string& kind) {
  void* library = Load(path);
  const auto f = [&](const char* stem) { return Find(library, std::string("aes_gcm_") + stem + "_" + kind); };
  const auto pre = f("pre_128"), enc = f("enc_128"), dec = f("dec_128"), init = f("init_128"),
             update = f("enc_128_update"), finish = f("enc_128_finalize");
  ciphers.push_back({name + " " + kind,
                     [=] {
                       void* key = aligned_alloc(64, 4096);
                       return pre(key_bytes, key), key;
                     },
                     [=](void* key, std::span<const Piece> pieces, uint8_t* to) {
                       uint8_t context[128];
                       if (const Piece p = pieces[0]; pieces.size() == 1)
                         return (void)enc(key, context, to, p.data(), p.size(), nonce, associated, 5L,
                                          to + p.size(), 16L);
                       init(key, context, nonce, associated, 5L);
                       for (const Piece p : pieces)
                         update(key, context, to, p.data(), p.size()), to += p.size();
                       finish(key, context, to, 16L);
                     },
                     [=](void* key, Piece text, uint8_t* to) {
                       uint8_t context[128], tag[16];
                       dec(key, context, to, text.data(), text.size(), nonce, associated, 5L, tag, 16L);
                     }});
}

void AddGcrypt(const std::string& name, const std::string& path) {
  void* library = Load(path);
  const auto f = [&](const char* stem) { return Find(library, std::string("gcry_") + stem); };
  if (getenv("NO_AVX512")) f("control")(63, "intel-avx512", nullptr);  // GCRYCTL_DISABLE_HWF
  f("check_version")(nullptr);
  const auto open = f("cipher_open"), set_key = f("cipher_setkey"), set_iv = f("cipher_setiv"),
             add = f("cipher_authenticate"), enc = f("cipher_encrypt"), dec = f("cipher_decrypt"),
             get_tag = f("cipher_gettag");
  ciphers.push_back({name,
                     [=] {
                       void* key;
                       return open(&key, 7, 9, 0), set_key(key, key_bytes, 16L), key;
                     },
                     [=](void* key, std::span<const Piece> pieces, uint8_t* to) {
                       set_iv(key, nonce, 12L), add(key, associated, 5L);
                       for (const Piece p : pieces)
                         enc(key, to, p.size(), p.data(), p.size()), to += p.size();
                       get_tag(key, to, 16L);
                     },
                     [=](void* key, Piece text, uint8_t* to) {
                       uint8_t tag[16];
                       set_iv(key, nonce, 12L), add(key, associated, 5L);
                       dec(key, to, text.size(), text.data(), text.size()), get_tag(key, tag, 16L);
                     }});
}

void AddIpp(const std::string& name, const std::string& path) {
  void* library = Load(path);
  const auto f = [&](const char* stem) { return Find(library, std::string("ippsAES_GCM") + stem); };
  Find(library, "ippcpInit")();
  int size = 0;
  f("GetSize")(&size);
  const auto init = f("Init"), start = f("Start"), enc = f("Encrypt"), dec = f("Decrypt"),
             get_tag = f("GetTag");
  ciphers.push_back({name,
                     [=] {
                       void* key = aligned_alloc(64, (size + 63) / 64 * 64);
                       return init(key_bytes, 16, key, size), key;
                     },
                     [=](void* key, std::span<const Piece> pieces, uint8_t* to) {
                       start(nonce, 12, associated, 5, key);
                       for (const Piece p : pieces) enc(p.data(), to, (int)p.size(), key), to += p.size();
                       get_tag(to, 16, key);
                     },
                     [=](void* key, Piece text, uint8_t* to) {
                       uint8_t tag[16];
                       start(nonce, 12, associated, 5, key);
                       dec(text.data(), to, (int)text.size(), key), get_tag(tag, 16, key);
                     }});
}

void AddOpenSsl(const std::string& name, const std::string& path) {
  void* library = Load(path);
  const auto f = [&](const char* stem) { return Find(library, std::string("EVP_") + stem); };
  const auto make = f("CIPHER_CTX_new"), gcm = f("aes_128_gcm"), init = f("CipherInit_ex2"),
             update = f("CipherUpdate"), finish = f("CipherFinal_ex"), control = f("CIPHER_CTX_ctrl");
  ciphers.push_back({name,
                     [=] {
                       void* key = reinterpret_cast<void*>(make());
                       return init(key, gcm(), key_bytes, nullptr, 1, nullptr), key;
                     },
                     [=](void* key, std::span<const Piece> pieces, uint8_t* to) {
                       int n;
                       init(key, nullptr, nullptr, nonce, 1, nullptr),
                           update(key, nullptr, &n, associated, 5);
                       for (const Piece p : pieces)
                         update(key, to, &n, p.data(), (int)p.size()), to += p.size();
                       finish(key, to, &n), control(key, 0x10, 16, to);
                     },
                     [=](void* key, Piece text, uint8_t* to) {
                       int n;
                       init(key, nullptr, nullptr, nonce, 0, nullptr),
                           update(key, nullptr, &n, associated, 5);
                       update(key, to, &n, text.data(), (int)text.size());
                       control(key, 0x11, 16, nonce), finish(key, to, &n);
                     }});
}

// How a frame is handed to the cipher. A number is what each record is padded to a multiple of.
struct Way {
  const char* name;
  enum {
    kPieces,
    kWhole,
    kCopy,
    kEnds,
    kOpen
  } how;  // kWhole is a bound: the frame lies ready, with its type.
  size_t multiple;
};
constexpr Way kAllWays[] = {
    {"pieces", Way::kPieces, 1}, {"whole", Way::kWhole, 1},   {"wh256", Way::kWhole, 256},
    {"copy", Way::kCopy, 1},     {"cp16", Way::kCopy, 16},    {"cp256", Way::kCopy, 256},
    {"cp512", Way::kCopy, 512},  {"end256", Way::kEnds, 256}, {"open", Way::kOpen, 1},
    {"op16", Way::kOpen, 16},    {"op256", Way::kOpen, 256},  {"op512", Way::kOpen, 512}};
constexpr size_t kWays = std::size(kAllWays);

void Run(const Cipher& cipher, void* key, Way way, const uint8_t* payload, size_t bytes, uint8_t* to) {
  static const uint8_t kHeader[32] = {}, kType = 23;
  const size_t most = way.multiple == 1 ? 16384 : 16383;
  for (size_t done = 0, record = 5; done < bytes; done += most, record += most + 22) {
    const size_t size = std::min(most, bytes - done), head = done == 0 ? 32 : 0;
    const size_t inner = (size + way.multiple) & -way.multiple;
    const uint8_t* from = payload + done + head - 32;
    uint8_t* const out = to + record;
    const auto stage = [&](size_t begin, size_t end) {
      if (begin < head) memcpy(out, kHeader, 32), begin = head;
      memcpy(out + begin, from + begin - head, std::min(end, size) - begin);
      if (end > size) memset(out + size, 0, end - size), out[size] = kType;
    };
    if (way.how == Way::kOpen) {
      cipher.open(key, {payload + record, inner}, to + done);
    } else if (way.how == Way::kWhole) {
      cipher.seal(key, {{Piece(from, inner)}}, out);
    } else if (way.how == Way::kCopy) {
      stage(0, inner);
      cipher.seal(key, {{Piece(out, inner)}}, out);
    } else if (way.how == Way::kEnds) {
      stage(0, 256), stage(inner - 256, inner);
      cipher.seal(key,
                  {{Piece(out, 256), Piece(from + 256 - head, inner - 512), Piece(out + inner - 256, 256)}},
                  out);
    } else if (head > 0) {
      cipher.seal(key, {{Piece(kHeader), Piece(from, size - head), Piece(&kType, 1)}}, out);
    } else {
      cipher.seal(key, {{Piece(from, size), Piece(&kType, 1)}}, out);
    }
  }
}

int main(int argc, char** argv) {
  const std::string at = argv[1], system = "/usr/lib/x86_64-linux-gnu/", sid = at + "/sid" + system;
  const bool wide = __builtin_cpu_supports("avx512f") && !getenv("NO_AVX512");
  AddIpsec("imb1.3", system + "libIPSec_MB.so.1", wide ? "vaes_avx512" : "avx_gen4");
  if (!wide) AddIpsec("imb2.0", sid + "libIPSec_MB.so.2", "avx_gen4");
  AddIpsec("imb2.0", sid + "libIPSec_MB.so.2", "vaes_avx2");
  if (wide) AddIpsec("imb2.0", sid + "libIPSec_MB.so.2", "vaes_avx512");
  Load(at + "/conda/lib/libgpg-error.so.0");
  AddGcrypt("gcrypt1.10", system + "libgcrypt.so.20");
  AddGcrypt("gcrypt1.12", at + "/conda/lib/libgcrypt.so.20");
  AddIpp("ipp2021.12", at + "/trixie" + system + "libippcp.so.11");
  AddIpp("ipp2.3", sid + "libippcp.so.13");
  AddOpenSsl("openssl3.0", system + "libcrypto.so.3");
  AddOpenSsl("openssl4.0", at + "/conda/lib/libcrypto.so.4");
  alignas(64) static uint8_t from[32768], to[32768], first[32768];
  for (Cipher& cipher : ciphers) {
    for (int i = 0; i < kKeys; ++i) cipher.keys.push_back(cipher.make_key());
    Run(cipher, cipher.keys[0], kAllWays[0], from, 26000, to);
    if (&cipher == &ciphers[0]) memcpy(first, to, sizeof to);
    if (memcmp(first, to, sizeof to) != 0) return printf("%s disagrees\n", cipher.name.c_str()), 1;
  }
  constexpr size_t kOther = size_t{256} << 20;
  auto* other = static_cast<uint8_t*>(mmap(nullptr, kOther, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  memset(other, 1, kOther);
  // A chain of short jumps, which takes the place of the kernel's code in the caches and the branch
  // predictor.
  constexpr size_t kCode = 512 << 10;
  auto* code = static_cast<uint8_t*>(mmap(nullptr, kCode + 1, 7, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  for (size_t i = 0; i < kCode; i += 16) code[i] = 0xEB, code[i + 1] = 14;
  code[kCode] = 0xC3;
  std::mt19937 random;
  for (int arg = 2; arg < argc; ++arg) {
    const size_t sweep = size_t(atoi(argv[arg])) << 20;
    const int rounds = sweep == 0 ? 1000 : sweep < 8 << 20 ? 150 : 41;
    for (const size_t bytes : {3000, 26000}) {
      std::vector<std::vector<double>> us(ciphers.size() * kWays);
      std::vector<size_t> order(us.size());
      std::iota(order.begin(), order.end(), 0);
      for (int round = 0; round < rounds; ++round) {
        std::ranges::shuffle(order, random);
        for (const size_t i : order) {
          const size_t size = (bytes + (random() % (bytes / 8)) - (bytes / 16)) / 8 * 8;
          if (sweep > 0) reinterpret_cast<void (*)()>(code)();
          uint8_t sum = 0;
          for (size_t line = 0; line < sweep; line += 64) sum += other[line];
          memset(from, sum, sizeof from);
          const Cipher& cipher = ciphers[i / kWays];
          (void)std::chrono::steady_clock::now();
          const auto start = std::chrono::steady_clock::now();
          Run(cipher, cipher.keys[(round * kWays + i) % kKeys], kAllWays[i % kWays], from, size, to);
          us[i].push_back((std::chrono::steady_clock::now() - start).count() / 1e3);
        }
      }
      printf("%2s MiB %5zu B    ", argv[arg], bytes);
      for (const Way& way : kAllWays) printf(" %6s", way.name);
      for (size_t i = 0; i < us.size(); ++i) {
        std::ranges::sort(us[i]);
        if (i % kWays == 0) printf("\n%-18s", ciphers[i / kWays].name.c_str());
        printf(" %6.2f", us[i][rounds / 2]);
      }
      printf("\n");
    }
  }
}
