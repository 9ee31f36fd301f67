#include "bench/faults/packet_queue.h"

#include <arpa/inet.h>
#include <endian.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_queue.h>
#include <linux/netfilter/xt_NFQUEUE.h>
#include <linux/netlink.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/status.h"

namespace sheaf {
namespace {

constexpr uint32_t kHeaderBytes = 80;  // The longest IP header, and TCP's fixed part.
constexpr uint32_t kMostPackets = 1 << 16;
constexpr int kSocketBufferBytes = 64 << 20;  // Room for the notices of that many.
constexpr size_t kNoticeBytes = 512;

template <class T>
std::string Raw(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// Zeros stand for what lies past the end.
template <class T>
T ReadAt(std::string_view bytes, size_t at) {
  T value{};
  if (at < bytes.size()) std::memcpy(&value, &bytes[at], std::min(sizeof value, bytes.size() - at));
  return value;
}

std::string Attribute(uint16_t type, const std::string& value) {
  std::string bytes = Raw(nlattr{static_cast<uint16_t>(NLA_HDRLEN + value.size()), type}) + value;
  bytes.resize(NLA_ALIGN(bytes.size()));
  return bytes;
}

std::string Message(int type, int flags, uint16_t resource, const std::string& attributes) {
  const nfgenmsg general{.nfgen_family = NFPROTO_IPV4, .version = NFNETLINK_V0, .res_id = htons(resource)};
  nlmsghdr header{};
  header.nlmsg_len = static_cast<uint32_t>(sizeof header + sizeof general + attributes.size());
  header.nlmsg_type = static_cast<uint16_t>(type);
  header.nlmsg_flags = static_cast<uint16_t>(NLM_F_REQUEST | flags);
  return Raw(header) + Raw(general) + attributes;
}

// Exactly one of the messages asks for an acknowledgement.
Status Request(const Fd& socket, const std::string& messages, const char* what) {
  std::string reply(kNoticeBytes, '\0');
  if (send(socket.get(), messages.data(), messages.size(), 0) < 0 ||
      recv(socket.get(), reply.data(), reply.size(), 0) < 0) {
    return ErrnoError(what);
  }
  errno = -ReadAt<nlmsgerr>(reply, NLMSG_HDRLEN).error;
  return errno == 0 ? Status() : ErrnoError(what);
}

std::string BindQueue(uint16_t number) {
  return Message(
      NFNL_SUBSYS_QUEUE << 8 | NFQNL_MSG_CONFIG, NLM_F_ACK, number,
      Attribute(NFQA_CFG_CMD, Raw(nfqnl_msg_config_cmd{NFQNL_CFG_CMD_BIND, 0, 0})) +
          Attribute(NFQA_CFG_PARAMS, Raw(nfqnl_msg_config_params{htonl(kHeaderBytes), NFQNL_COPY_PACKET})) +
          Attribute(NFQA_CFG_QUEUE_MAXLEN, Raw(htonl(kMostPackets))) +
          Attribute(NFQA_CFG_MASK, Raw(htonl(NFQA_CFG_F_GSO))) +  // Large segments are not cut up.
          Attribute(NFQA_CFG_FLAGS, Raw(htonl(NFQA_CFG_F_GSO))));
}

// The rule uses the NFQUEUE target of iptables, which `nft` cannot write, because some kernels lack the
// `queue` statement of nftables.
std::string AddQueueRule(uint16_t number, const std::string& table, const std::string& chain) {
  const auto text = [](uint16_t type, const std::string& value) { return Attribute(type, value + '\0'); };
  const auto nest = [](uint16_t type, const std::string& parts) {
    return Attribute(type | NLA_F_NESTED, parts);
  };
  const std::string target = text(NFTA_TARGET_NAME, "NFQUEUE") + Attribute(NFTA_TARGET_REV, Raw(htonl(0))) +
                             Attribute(NFTA_TARGET_INFO, Raw(xt_NFQ_info{number}));
  const std::string expression = text(NFTA_EXPR_NAME, "target") + nest(NFTA_EXPR_DATA, target);
  return Message(NFNL_MSG_BATCH_BEGIN, 0, NFNL_SUBSYS_NFTABLES, "") +
         Message(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_NEWRULE, NLM_F_CREATE | NLM_F_ACK, 0,
                 text(NFTA_RULE_TABLE, table) + text(NFTA_RULE_CHAIN, chain) +
                     nest(NFTA_RULE_EXPRESSIONS, nest(NFTA_LIST_ELEM, expression))) +
         Message(NFNL_MSG_BATCH_END, 0, NFNL_SUBSYS_NFTABLES, "");
}

PacketHeader ParseHeader(std::string_view packet) {
  const auto ip = ReadAt<iphdr>(packet, 0);
  const auto tcp = ReadAt<tcphdr>(packet, size_t{ip.ihl} * 4);  // UDP has its ports in the same place.
  const bool is_datagram = ip.protocol == IPPROTO_UDP;
  return {.source_address = ip.saddr,
          .target_address = ip.daddr,
          .ports = {ntohs(tcp.source), ntohs(tcp.dest)},
          .is_datagram = is_datagram,
          .opens_connection = !is_datagram && tcp.syn != 0 && tcp.ack == 0};
}

// The kernel stamps by the calendar's clock, which reads `calendar_now` at `now`, and cuts off nanoseconds.
QueuedPacket ParseNotice(std::string_view notice, Time now, Duration calendar_now) {
  QueuedPacket packet{.sent = now};
  for (size_t at = NLMSG_HDRLEN + sizeof(nfgenmsg); at < notice.size();) {
    const auto attribute = ReadAt<nlattr>(notice, at);
    const std::string_view value = notice.substr(at + NLA_HDRLEN, attribute.nla_len - NLA_HDRLEN);
    if (attribute.nla_type == NFQA_PACKET_HDR) packet.id = ReadAt<nfqnl_msg_packet_hdr>(value, 0).packet_id;
    if (attribute.nla_type == NFQA_PAYLOAD) packet.header = ParseHeader(value);
    if (attribute.nla_type == NFQA_TIMESTAMP) {
      const auto stamp = ReadAt<nfqnl_msg_packet_timestamp>(value, 0);
      const Duration sent =
          std::chrono::seconds(be64toh(stamp.sec)) + std::chrono::microseconds(be64toh(stamp.usec) + 1);
      packet.sent = now - std::max(calendar_now - sent, Duration());
    }
    at += NLA_ALIGN(attribute.nla_len);
  }
  return packet;
}

}  // namespace

Result<PacketQueue> PacketQueue::Open(uint16_t number, const std::string& table, const std::string& chain) {
  Fd fd(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_NETFILTER));
  const int on = 1;
  if (!fd.valid() ||
      setsockopt(fd.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kSocketBufferBytes, sizeof kSocketBufferBytes) != 0 ||
      setsockopt(fd.get(), SOL_NETLINK, NETLINK_NO_ENOBUFS, &on, sizeof on) != 0) {
    return ErrnoError("open a netfilter socket");
  }
  SHEAF_TRY(Request(fd, BindQueue(number), "bind a netfilter queue"));
  SHEAF_TRY(Request(fd, AddQueueRule(number, table, chain), "add an NFQUEUE rule"));
  return PacketQueue(std::move(fd), number);
}

std::span<const QueuedPacket> PacketQueue::Take() {
  std::array<std::array<char, kNoticeBytes>, kMostPerTake> notices;  // NOLINT(*-member-init)
  std::array<iovec, kMostPerTake> places{};
  std::array<mmsghdr, kMostPerTake> reads{};
  for (size_t i = 0; i < kMostPerTake; ++i) {
    places[i] = {notices[i].data(), kNoticeBytes};
    reads[i].msg_hdr.msg_iov = &places[i];
    reads[i].msg_hdr.msg_iovlen = 1;
  }
  const int count = recvmmsg(fd(), reads.data(), kMostPerTake, MSG_DONTWAIT, nullptr);
  taken_.clear();
  // In this order, a pause between the two readings can only make a packet seem younger.
  const Duration calendar_now = std::chrono::system_clock::now().time_since_epoch();
  const Time now = Now();
  for (size_t i = 0; std::cmp_less(i, count); ++i) {
    const std::string_view notice(notices[i].data(), reads[i].msg_len);
    // The others are complaints about verdicts on packets that the kernel has flushed.
    if (ReadAt<nlmsghdr>(notice, 0).nlmsg_type == (NFNL_SUBSYS_QUEUE << 8 | NFQNL_MSG_PACKET)) {
      QueuedPacket& packet = taken_.emplace_back(ParseNotice(notice, now, calendar_now));
      packet.sent = last_sent_ = std::max(packet.sent, last_sent_);
      packet.header.taken = now;
    }
  }
  return taken_;
}

void PacketQueue::Pass(uint32_t id) { Decide(id, NF_ACCEPT); }
void PacketQueue::Drop(uint32_t id) { Decide(id, NF_DROP); }

void PacketQueue::Decide(uint32_t id, uint32_t verdict) {
  verdicts_ += Message(NFNL_SUBSYS_QUEUE << 8 | NFQNL_MSG_VERDICT, 0, number_,
                       Attribute(NFQA_VERDICT_HDR, Raw(nfqnl_msg_verdict_hdr{htonl(verdict), id})));
}

void PacketQueue::Flush() {
  if (verdicts_.empty()) return;
  SHEAF_CHECK(send(fd(), verdicts_.data(), verdicts_.size(), 0) >= 0);
  verdicts_.clear();
}

}  // namespace sheaf
