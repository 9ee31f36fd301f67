// Measures what the delay line adds to a frame, under bursts. Needs root. After a release build:
//
//   g++ -std=c++20 -O2 -Isrc -Iinclude experiments/delay-line/measure.cc \
//       build/release/src/{faults/libsheaf_faults,base/libsheaf_base}.a -lfmt -lxxhash -o measure
//   ./measure DELAY_US CONNECTIONS FRAME_BYTES BURSTS_PER_SECOND
//
// One thread writes a frame to every connection, at Poisson times. A thread for each connection reads it and
// answers with 64 bytes. A frame's time runs from just before its write until its last byte is read.

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <random>
#include <thread>

#include "base/clock.h"
#include "base/file.h"
#include "base/status.h"
#include "faults/network_faults.h"
#include "faults/private_network.h"

using namespace sheaf;

int main(int argc, char** argv) {
  SHEAF_CHECK(argc == 5);
  const int delay_us = atoi(argv[1]), connections = atoi(argv[2]), bytes = atoi(argv[3]);
  SHEAF_CHECK(EnterPrivateNetwork().ok());
  auto faults = NetworkFaults::Start(NetworkFaults::Divert::kNamedProcesses, 8);
  if (!faults.ok()) return puts(faults.status().ToString().c_str());
  if (delay_us > 0) SHEAF_CHECK((*faults)->Add("all", {{.delay = std::chrono::microseconds(delay_us)}}).ok());

  sockaddr_in address{AF_INET, htons(7000), {htonl(INADDR_LOOPBACK)}, {}};
  const int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  SHEAF_CHECK(bind(listener, (sockaddr*)&address, sizeof address) == 0 && listen(listener, 99) == 0);
  std::vector<int> senders;
  std::vector<std::vector<Duration>> times(connections);
  std::vector<std::thread> readers;
  const Time from = Now() + 700ms, until = from + 2s;
  for (auto& mine : times) {
    const int fd = senders.emplace_back(socket(AF_INET, SOCK_STREAM, 0));
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    SHEAF_CHECK(connect(fd, (sockaddr*)&address, sizeof address) == 0);
    readers.emplace_back([&, in = accept(listener, nullptr, nullptr)] {
      std::vector<char> frame(bytes);
      while (recv(in, frame.data(), bytes, MSG_WAITALL) == bytes) {
        Time sent;
        std::memcpy(&sent, frame.data(), sizeof sent);
        if (sent >= from) mine.push_back(Now() - sent);
        send(in, frame.data(), 64, MSG_NOSIGNAL);
      }
    });
  }

  std::mt19937_64 random(1);
  std::exponential_distribution<> gap(atof(argv[4]) / 1e9);
  std::vector<char> frame(bytes);
  const Time began = Now();
  for (Time next = began; next < until; next += Duration(int64_t(gap(random)))) {
    std::this_thread::sleep_until(next);
    for (const int fd : senders) {
      const Time now = Now();
      std::memcpy(frame.data(), &now, sizeof now);
      send(fd, frame.data(), bytes, 0);
    }
    for (const int fd : senders) recv(fd, frame.data(), bytes, MSG_DONTWAIT);
  }
  const double cores = 1.0 * clock() / CLOCKS_PER_SEC / Seconds(Now() - began);
  for (const int fd : senders) shutdown(fd, SHUT_WR);
  for (std::thread& reader : readers) reader.join();

  std::vector<Duration> all;
  for (const auto& mine : times) all.insert(all.end(), mine.begin(), mine.end());
  std::ranges::sort(all);
  const auto us = [&](double quantile) { return all[size_t(quantile * (all.size() - 1))] / 1us; };
  printf("least %ld, p50 %ld, p99 %ld, p99.9 %ld us; %.2f cores in all\n", us(0), us(0.5), us(0.99),
         us(0.999), cores);
}
