// The first delay line, which copied each packet out of a TUN device and back. It built as
// src/faults/delay_line.cc at the tag `baseline`. See journal/network-faults.md.

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <span>
#include <tuple>

#include "base/status.h"
#include "faults/delay_line.h"

namespace sheaf {
namespace {

using Clock = std::chrono::steady_clock;

// Each packet comes behind a virtio header, which is handed back unread: it carries the segmentation and
// checksum state, so that neither has to be done.
constexpr size_t kOffloadHeaderBytes = 10;
constexpr size_t kMaxPacketBytes = kOffloadHeaderBytes + (64 << 10);
constexpr int kPacketsPerTurn = 32;

std::optional<PacketHeader> Parse(std::span<const char> packet) {
  iphdr ip{};
  tcphdr tcp{};
  if (packet.size() < kOffloadHeaderBytes + sizeof ip) return {};
  std::memcpy(&ip, &packet[kOffloadHeaderBytes], sizeof ip);
  const size_t tcp_at = kOffloadHeaderBytes + size_t{ip.ihl} * 4;
  if (ip.version != 4 || ip.protocol != IPPROTO_TCP || packet.size() < tcp_at + sizeof tcp) return {};
  std::memcpy(&tcp, &packet[tcp_at], sizeof tcp);
  return PacketHeader{.source_address = ip.saddr,
                      .target_address = ip.daddr,
                      .ports = {ntohs(tcp.source), ntohs(tcp.dest)},
                      .opens_connection = tcp.syn != 0 && tcp.ack == 0};
}

Result<Fd> OpenQueue() {
  Fd fd(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!fd.valid()) return ErrnoError("open /dev/net/tun");
  ifreq request{};
  std::string_view(DelayLine::kDevice).copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE;
  if (ioctl(fd.get(), TUNSETIFF, &request) != 0 ||
      ioctl(fd.get(), TUNSETOFFLOAD, static_cast<unsigned long>(TUN_F_CSUM | TUN_F_TSO4)) != 0) {
    return ErrnoError("create a TUN device");
  }
  return fd;
}

// A packet that the kernel refuses is lost, as on any network.
void Deliver(int queue, std::span<const char> packet) {
  std::ignore = write(queue, packet.data(), packet.size());
}

}  // namespace

DelayLine::DelayLine(Judge judge) : judge_(std::move(judge)), stop_(eventfd(0, EFD_CLOEXEC)) {}

Result<std::unique_ptr<DelayLine>> DelayLine::Create(uint32_t threads, Judge judge) {
  std::unique_ptr<DelayLine> line(new DelayLine(std::move(judge)));
  for (uint32_t i = 0; i < threads; ++i) {
    SHEAF_ASSIGN(Fd queue, OpenQueue());
    line->threads_.emplace_back(&DelayLine::Serve, line.get(), queue.get());
    line->queues_.push_back(std::move(queue));
  }
  return line;
}

DelayLine::~DelayLine() {
  eventfd_write(stop_.get(), 1);
  for (std::thread& thread : threads_) thread.join();
}

void DelayLine::Serve(int queue) const {
  prctl(PR_SET_TIMERSLACK, 1);
  std::multimap<Clock::time_point, std::vector<char>> held;
  std::vector<char> buffer(kMaxPacketBytes);
  std::array<pollfd, 2> watched{{{queue, POLLIN, 0}, {stop_.get(), POLLIN, 0}}};
  while (watched[1].revents == 0) {
    for (int i = 0; i < kPacketsPerTurn; ++i) {
      const ssize_t size = read(queue, buffer.data(), buffer.size());
      if (size <= 0) break;
      const std::span<const char> packet(buffer.data(), static_cast<size_t>(size));
      const std::optional<PacketHeader> header = Parse(packet);
      const auto delay = header ? judge_(*header) : std::nullopt;
      if (!delay) continue;
      if (delay->count() == 0) {
        Deliver(queue, packet);
      } else {
        held.emplace(Clock::now() + *delay, std::vector<char>(packet.begin(), packet.end()));
      }
    }
    for (; !held.empty() && held.begin()->first <= Clock::now(); held.erase(held.begin())) {
      Deliver(queue, held.begin()->second);
    }
    timespec wait{};
    if (!held.empty()) {
      const int64_t ns = std::max<int64_t>((held.begin()->first - Clock::now()).count(), 0);
      wait = {ns / std::nano::den, ns % std::nano::den};
    }
    ppoll(watched.data(), watched.size(), held.empty() ? nullptr : &wait, nullptr);
    // The queue reports an error until the device is up.
    if ((watched[0].revents & POLLERR) != 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace sheaf
