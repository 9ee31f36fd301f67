#include "bench/faults/sockets.h"

#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <charconv>
#include <cstring>
#include <filesystem>
#include <functional>
#include <string>

#include "base/file.h"
#include "base/status.h"

namespace sheaf {
namespace {

constexpr size_t kReplyBytes = 32 << 10;

inet_diag_req_v2 Query(uint8_t protocol, int family) {
  inet_diag_req_v2 query{};
  query.sdiag_family = static_cast<uint8_t>(family);
  query.sdiag_protocol = protocol;
  query.idiag_states = ~0U;
  query.id.idiag_cookie[0] = query.id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;
  return query;
}

// Asks the kernel (sock_diag(7)) for the one socket that `query` names or, with `dump`, for all of them.
Status Ask(const inet_diag_req_v2& query, bool dump, const std::function<void(const inet_diag_msg&)>& visit) {
  const Fd fd(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  struct {
    nlmsghdr header;
    inet_diag_req_v2 query;
  } request{{}, query};
  request.header.nlmsg_len = sizeof request;
  request.header.nlmsg_type = SOCK_DIAG_BY_FAMILY;
  request.header.nlmsg_flags = dump ? NLM_F_REQUEST | NLM_F_DUMP : NLM_F_REQUEST;
  if (send(fd.get(), &request, sizeof request, 0) < 0) return ErrnoError("list sockets");

  std::vector<char> reply(kReplyBytes);
  do {
    const ssize_t size = recv(fd.get(), reply.data(), reply.size(), 0);
    if (size <= 0) return ErrnoError("list sockets");
    nlmsghdr header{};
    for (size_t at = 0; at < static_cast<size_t>(size); at += NLMSG_ALIGN(header.nlmsg_len)) {
      std::memcpy(&header, &reply[at], sizeof header);
      if (header.nlmsg_type == NLMSG_DONE) return {};
      if (header.nlmsg_type == NLMSG_ERROR) return Error(Code::kNotFound, "the kernel lists no such sockets");
      inet_diag_msg found{};
      std::memcpy(&found, &reply[at + sizeof header], sizeof found);
      visit(found);
    }
  } while (dump);
  return {};
}

}  // namespace

std::unordered_set<uint64_t> SocketInodesOf(pid_t pid) {
  constexpr std::string_view kPrefix = "socket:[";
  std::unordered_set<uint64_t> inodes;
  std::error_code error;
  std::filesystem::directory_iterator entry("/proc/" + std::to_string(pid) + "/fd", error);
  for (; !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    std::error_code closed_meanwhile;
    const std::string target = std::filesystem::read_symlink(*entry, closed_meanwhile);
    if (!target.starts_with(kPrefix)) continue;
    uint64_t inode = 0;
    std::from_chars(target.data() + kPrefix.size(), target.data() + target.size(), inode);
    inodes.insert(inode);
  }
  return inodes;
}

std::unordered_map<uint64_t, pid_t> SocketOwners(const std::set<pid_t>& processes) {
  std::unordered_map<uint64_t, pid_t> owners;
  for (const pid_t pid : processes) {
    for (const uint64_t inode : SocketInodesOf(pid)) owners[inode] = pid;
  }
  return owners;
}

Result<std::vector<PortPair>> TcpSocketsOf(pid_t pid) {
  const std::unordered_set<uint64_t> inodes = SocketInodesOf(pid);
  std::vector<PortPair> sockets;
  for (const int family : {AF_INET, AF_INET6}) {
    SHEAF_TRY(Ask(Query(IPPROTO_TCP, family), true, [&](const inet_diag_msg& found) {
      if (inodes.contains(found.idiag_inode)) {
        sockets.push_back({ntohs(found.id.idiag_sport), ntohs(found.id.idiag_dport)});
      }
    }));
  }
  return sockets;
}

std::optional<uint64_t> TcpSocketInode(uint32_t local_address, uint32_t remote_address, PortPair ports) {
  inet_diag_req_v2 query = Query(IPPROTO_TCP, AF_INET);
  query.id.idiag_src[0] = local_address;
  query.id.idiag_dst[0] = remote_address;
  query.id.idiag_sport = htons(ports.local);
  query.id.idiag_dport = htons(ports.remote);
  uint64_t inode = 0;
  if (!Ask(query, false, [&](const inet_diag_msg& found) { inode = found.idiag_inode; }).ok()) return {};
  return inode;
}

Result<std::map<uint16_t, uint64_t>> UdpSocketInodes() {
  std::map<uint16_t, uint64_t> inodes;
  for (const int family : {AF_INET, AF_INET6}) {
    SHEAF_TRY(Ask(Query(IPPROTO_UDP, family), true, [&](const inet_diag_msg& found) {
      inodes[ntohs(found.id.idiag_sport)] = found.idiag_inode;
    }));
  }
  return inodes;
}

}  // namespace sheaf
