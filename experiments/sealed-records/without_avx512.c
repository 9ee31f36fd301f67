// Stands in for libIPSec_MB.so.1, and reports a processor without AVX-512. See README.md.
#include <dlfcn.h>
#include <intel-ipsec-mb.h>

static void* Real(const char* name) {
  return dlsym(dlopen("/usr/lib/x86_64-linux-gnu/libIPSec_MB.so.1", RTLD_NOW | RTLD_LOCAL), name);
}

unsigned imb_get_version(void) { return ((unsigned (*)(void))Real("imb_get_version"))(); }

IMB_MGR* alloc_mb_mgr(uint64_t flags) {
  IMB_MGR* manager = ((IMB_MGR * (*)(uint64_t)) Real("alloc_mb_mgr"))(flags);
  manager->features &= ~IMB_FEATURE_AVX512_SKX;
  return manager;
}

void init_mb_mgr_avx2(IMB_MGR* manager) {
  ((init_mb_mgr_t)Real("init_mb_mgr_avx2"))(manager);
  manager->features &= ~IMB_FEATURE_AVX512_SKX;
}

void init_mb_mgr_auto(IMB_MGR* manager, IMB_ARCH* arch) { init_mb_mgr_avx2(manager); }
