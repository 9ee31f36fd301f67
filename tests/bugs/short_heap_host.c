// Usage: host CLUSTER N [later|shared]. malloc fails from the Nth call on during its first connect, or a
// later one, and then works again. It exits 0 if it then connects. With "shared", it has begun to use OpenSSL
// itself. With "offer", it does not connect again, but exits 0 if OpenSSL refuses an allocator.
// "room" is as "later", but N counts from when a new thread frees the room that was set aside for it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <sheaf/sheaf.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

void* __libc_malloc(size_t size);
void* __libc_calloc(size_t count, size_t size);
void* __libc_realloc(void* old, size_t size);

static const long kNever = 1L << 60;
static atomic_long calls;
static atomic_long full_from = 1L << 60;

static int IsFull(void) {
  if (++calls <= full_from) return 0;
  errno = ENOMEM;
  return 1;
}

void* malloc(size_t size) { return IsFull() ? NULL : __libc_malloc(size); }
void* calloc(size_t count, size_t size) { return IsFull() ? NULL : __libc_calloc(count, size); }
void* realloc(void* old, size_t size) { return size != 0 && IsFull() ? NULL : __libc_realloc(old, size); }

atomic_long calls_after_room = -1;

// As if another thread took that room at once.
int munmap(void* start, size_t size) {
  if (size == 2 << 20 && calls_after_room >= 0) full_from = calls + atomic_exchange(&calls_after_room, -1);
  return (int)syscall(SYS_munmap, start, size);
}

static int Connects(const char* cluster, uint32_t patience_ms) {
  static sheaf_error error;
  const sheaf_options options = {.cluster = cluster, .connect_timeout_ms = patience_ms};
  sheaf_client* client = NULL;
  if (sheaf_connect(&options, &client, &error) != SHEAF_OK) return 0;
  sheaf_close(client);
  return 1;
}

static void* Allocate(size_t size, const char* file, int line) { return malloc(size); }

static int TakesAllocatorLate(void) {
  typedef void* (*Function)(size_t, const char*, int);
  return ((int (*)(Function, void*, void*))dlsym(RTLD_DEFAULT, "CRYPTO_set_mem_functions"))(Allocate, NULL,
                                                                                            NULL);
}

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  alarm(60);
  const char* before = argc > 3 ? argv[3] : "";
  const int takes_room = strcmp(before, "room") == 0;
  if ((takes_room || strcmp(before, "later") == 0) && !Connects(argv[1], 30000)) return 2;
  if (strcmp(before, "shared") == 0) ((void* (*)(void))dlsym(RTLD_DEFAULT, "BN_new"))();
  if (takes_room) {
    calls_after_room = atol(argv[2]);
  } else {
    full_from = calls + atol(argv[2]);
  }
  Connects(argv[1], 300);
  full_from = kNever;
  if (strcmp(before, "offer") == 0) _exit(TakesAllocatorLate());
  _exit(Connects(argv[1], 30000) ? 0 : 1);
}
