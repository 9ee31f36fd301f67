// Usage: host CLUSTER N. It exits with 7 while another thread is stalled in the Nth allocation of a connect.
// Its last exit handler lets that thread go on, waits for it, and prints a line.
#include <pthread.h>
#include <semaphore.h>
#include <sheaf/sheaf.h>
#include <stdio.h>
#include <stdlib.h>

void* __libc_malloc(size_t size);

static sem_t stalled;
static sem_t resumed;
static pthread_t thread;
static _Thread_local long calls_left;

void* malloc(size_t size) {
  if (--calls_left == 0) {
    sem_post(&stalled);
    sem_wait(&resumed);
  }
  return __libc_malloc(size);
}

static void Connect(const char* cluster) {
  sheaf_client* client = NULL;
  sheaf_connect(&(sheaf_options){.cluster = cluster, .connect_timeout_ms = 300}, &client, NULL);
  sheaf_close(client);
}

static void* ConnectAndStall(void* arguments) {
  char** argv = arguments;
  calls_left = atol(argv[2]);
  while (calls_left > 0) Connect(argv[1]);
  return NULL;
}

static void Resume(void) {
  sem_post(&resumed);
  pthread_join(thread, NULL);
  puts("flushed");
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  sem_init(&stalled, 0, 0);
  sem_init(&resumed, 0, 0);
  atexit(Resume);
  Connect(argv[1]);
  pthread_create(&thread, NULL, ConnectAndStall, argv);
  sem_wait(&stalled);
  return 7;
}
