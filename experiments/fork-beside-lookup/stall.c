// Stalls a thread that keeps looking "localhost" up at a random point, forks, and counts the children whose
// own lookup hangs. With -DARES it uses c-ares in place of getaddrinfo, and with -DBY_NAME gethostbyname2_r.
//   cc -O2 stall.c -pthread && ./a.out;  cc -O2 -DARES stall.c -pthread -lcares && ./a.out
#include <netdb.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

// -DFLAGS=AI_ADDRCONFIG makes getaddrinfo list the interfaces, as it does to sort any name with several
// addresses.
#ifndef FLAGS
#define FLAGS 0
#endif

#ifdef ARES
#include <ares.h>
static void Done(void* unused, int status, int timeouts, struct ares_addrinfo* found) {
  ares_freeaddrinfo(found);
}
static void LookUp(void) {
  ares_channel channel;
  ares_init_options(&channel, &(struct ares_options){.lookups = "f"}, ARES_OPT_LOOKUPS);
  ares_getaddrinfo(channel, "localhost", NULL, NULL, Done, NULL);
  ares_destroy(channel);
}
#elif defined(BY_NAME)
static void LookUp(void) {
  struct hostent host, *found;
  char buffer[4096];
  int error;
  gethostbyname2_r("localhost", AF_INET, &host, buffer, sizeof buffer, &found, &error);
  gethostbyname2_r("localhost", AF_INET6, &host, buffer, sizeof buffer, &found, &error);
}
#else
static void LookUp(void) {
  struct addrinfo* found = NULL;
  if (getaddrinfo("localhost", NULL, &(struct addrinfo){.ai_flags = FLAGS, .ai_socktype = SOCK_STREAM},
                  &found) == 0)
    freeaddrinfo(found);
}
#endif

static atomic_int stalled, forked;

// fork() itself waits for the allocator's locks, so the stall has an end.
static void Stall(int signal) {
  stalled = 1;
  for (int waits = 0; waits < 200 && !forked; ++waits) usleep(100);
  stalled = 0;
}

static void* Loop(void* unused) {
  for (;;) LookUp();
}

int main(void) {
  enum { kForks = 200 };
  LookUp();
  signal(SIGUSR1, Stall);
  pthread_t thread;
  pthread_create(&thread, NULL, Loop, NULL);
  int hung = 0;
  for (int i = 0; i < kForks; ++i) {
    usleep(200 + rand() % 200);
    forked = 0;
    pthread_kill(thread, SIGUSR1);
    for (int waits = 0; waits < 200 && !stalled; ++waits) usleep(20);
    if (fork() == 0) {
      setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 200000}, NULL);
      LookUp();
      _exit(0);
    }
    forked = 1;
    int status = 0;
    wait(&status);
    hung += WIFSIGNALED(status);
    while (stalled) usleep(20);
  }
  printf("%d of %d children hung\n", hung, kForks);
}
