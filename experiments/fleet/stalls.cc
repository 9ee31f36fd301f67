// How long paced transfers take between two hosts that stall, over a link that is never full.
//   g++ -std=c++20 -O2 -Isrc experiments/fleet/stalls.cc src/net/send_pace.cc -o stalls
//   unshare -n ./stalls TRANSFERS MTU STALLED_SHARE MEAN_STALL_MS PACED [TRACE_OVER_S]
// Packets cross a tunnel in user space, which carries none while either host stalls.
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <linux/tcp.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <deque>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "net/send_pace.h"

using namespace sheaf;
using Steady = std::chrono::steady_clock;

constexpr int64_t kBytes = 14 << 20, kMessage = 256 << 10, kInFlight = 8;
constexpr double kLinkBytesPerS = 300e6;
std::atomic<bool> stalled[2];

double Since(Steady::time_point then) { return std::chrono::duration<double>(Steady::now() - then).count(); }

int OpenTunnel(int host, int mtu) {
  const int fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  std::strcpy(request.ifr_name, "t");
  char command[99];
  std::sprintf(command, "ip addr add 10.9.0.%d/24 dev t && ip link set dev t mtu %d qlen 999 up", host + 1,
               mtu);
  if (ioctl(fd, TUNSETIFF, &request) != 0 || std::system(command) != 0) std::abort();
  return fd;
}

void Stall(int host, double share, double mean_ms) {
  std::mt19937 random(host);
  std::exponential_distribution<double> draw;
  for (;; stalled[host] = !stalled[host])
    usleep(1000 * mean_ms * draw(random) * (stalled[host] ? 1 : (1 - share) / share));
}

void Carry(int from, int to) {
  std::deque<std::pair<Steady::time_point, std::string>> packets;
  Steady::time_point free_at;
  for (char packet[65536];;) {
    pollfd readable{from, POLLIN};
    const timespec wait{0, packets.empty() ? 100'000'000 : 200'000};
    ppoll(&readable, 1, &wait, nullptr);
    for (ssize_t size; (size = read(from, packet, sizeof packet)) > 0;) {
      free_at = std::max(free_at, Steady::now()) + int64_t(1e9 * size / kLinkBytesPerS) * 1ns;
      packets.emplace_back(free_at + 1ms, std::string(packet, size));
    }
    for (; !stalled[0] && !stalled[1] && !packets.empty() && packets[0].first <= Steady::now();
         packets.pop_front())
      std::ignore = write(to, packets[0].second.data(), packets[0].second.size());
  }
}

// As a follower does, it asks for another message whenever one has come.
void Receive(int listener) {
  std::vector<char> message(kMessage);
  for (;;) {
    const int fd = accept(listener, nullptr, nullptr), on = 1;
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    while (recv(fd, message.data(), kMessage, MSG_WAITALL) == kMessage) send(fd, "x", 1, MSG_NOSIGNAL);
    close(fd);
  }
}

double Transfer(const sockaddr_in& to, bool paced, std::string& trace) {
  const int fd = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  if (connect(fd, reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0) std::abort();
  static char bytes[kMessage];
  SendPace pace;
  const auto began = Steady::now();
  auto stepped = began;
  for (int64_t sent = 0, answered = 0; answered * kMessage < kBytes;) {
    while (stalled[0]) usleep(500);
    const int64_t room = std::min({kMessage, kBytes - sent, (answered + kInFlight) * kMessage - sent});
    pollfd ready{fd, short(room > 0 ? POLLIN | POLLOUT : POLLIN)};
    poll(&ready, 1, 1);
    sent += std::max<ssize_t>(send(fd, bytes, room, MSG_DONTWAIT), 0);
    answered += std::max<ssize_t>(recv(fd, bytes, kInFlight, MSG_DONTWAIT), 0);
    if (!paced || Steady::now() < stepped + SendPace::kPeriod) continue;
    tcp_info info{};
    socklen_t size = sizeof info;
    getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size);
    const SendProgress progress{.sent_bytes = info.tcpi_bytes_sent - info.tcpi_bytes_retrans,
                                .acknowledged_bytes = info.tcpi_bytes_acked - 1,
                                .queue_delay = (info.tcpi_rtt - info.tcpi_min_rtt) * 1us};
    const auto elapsed = Steady::now() - std::exchange(stepped, Steady::now());
    const auto limit = pace.Next(elapsed, std::chrono::system_clock::now().time_since_epoch(), progress);
    const uint32_t rate = limit.value_or(UINT32_MAX);
    setsockopt(fd, SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
    char line[99];
    std::sprintf(line, "%.3f s: sent %lu kB, unacknowledged %lu kB, delay %ld ms, limit %.0f kB/s\n",
                 Since(began), progress.sent_bytes / 1000,
                 (progress.sent_bytes - progress.acknowledged_bytes) / 1000, progress.queue_delay / 1ms,
                 limit.value_or(0) / 1000);
    trace += line;
  }
  close(fd);
  return Since(began);
}

int main(int argc, char** argv) {
  const int mtu = std::atoi(argv[2]), far = OpenTunnel(1, mtu), listener = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{AF_INET, htons(7000), {inet_addr("10.9.0.2")}};
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      listen(listener, 9) != 0 || unshare(CLONE_NEWNET) != 0)
    return 1;
  const int near = OpenTunnel(0, mtu);
  std::thread(Carry, near, far).detach();
  std::thread(Carry, far, near).detach();
  std::thread(Receive, listener).detach();
  for (const int host : {0, 1}) std::thread(Stall, host, std::atof(argv[3]), std::atof(argv[4])).detach();
  std::vector<double> times;
  while (std::ssize(times) < std::atoi(argv[1])) {
    std::string trace;
    times.push_back(Transfer(address, std::atoi(argv[5]) != 0, trace));
    if (argc > 6 && times.back() > std::atof(argv[6])) std::puts(trace.c_str());
  }
  std::ranges::sort(times);
  std::printf("half %.2f s, 90%% %.2f, the last %.2f\n", times[times.size() / 2],
              times[times.size() * 9 / 10], times.back());
  std::fflush(stdout);
  _exit(0);
}
