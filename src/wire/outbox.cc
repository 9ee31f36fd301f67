#include "wire/outbox.h"

#include <arpa/inet.h>

namespace sheaf {
namespace {

// The kernel's limits.
constexpr size_t kMostDatagramsInTrain = 64;
constexpr size_t kMostTrainBytes = 65'000;

constexpr size_t kMostBytesKept = size_t{512} << 10;

}  // namespace

HostAddress HostOf(const SocketAddress& address) {
  if (address.storage.sin6_family == AF_INET6) return std::bit_cast<HostAddress>(address.storage.sin6_addr);
  HostAddress host{};
  host[10] = host[11] = std::byte{0xFF};
  Store(&host[12], Load<sockaddr_in>(reinterpret_cast<const std::byte*>(&address.storage)).sin_addr);
  return host;
}

bool IsIpv4(const HostAddress& host) {
  const auto address = std::bit_cast<in6_addr>(host);
  return IN6_IS_ADDR_V4MAPPED(&address);
}

std::string HostText(const HostAddress& host) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (IsIpv4(host)) return inet_ntop(AF_INET, &host[12], text.data(), text.size());
  return Cat('[', inet_ntop(AF_INET6, host.data(), text.data(), text.size()), ']');
}

void Outbox::Couple(const Way& way, size_t offset, size_t bytes) {
  if (std::exchange(may_couple_, true) && !trains_.empty()) {
    Train& last = trains_.back();
    if (bytes <= last.datagram_bytes && last.bytes % last.datagram_bytes == 0 &&
        last.offset + last.bytes == offset && last.bytes < kMostDatagramsInTrain * last.datagram_bytes &&
        last.bytes + bytes <= kMostTrainBytes && last.way == way) {
      last.bytes += bytes;
      return;
    }
  }
  trains_.push_back({way, offset, bytes, bytes});
}

void Outbox::Drop(size_t trains) {
  gone_ += trains;
  if (gone_ < trains_.size()) return;
  trains_.clear();
  gone_ = 0;
  bytes_.size() > kMostBytesKept ? void(bytes_ = Buffer()) : bytes_.Resize(0);
}

}  // namespace sheaf
