// How permits and passes (wire/pass.h) are asked for. A server that serves neither takes no datagrams.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "net/hello.h"
#include "wire/pass.h"

namespace sheaf {

inline constexpr uint16_t kGetPermit = 30;  // issuer -> shard node or router: Empty -> PermitReply
inline constexpr uint16_t kGetPasses = 31;  // reader -> issuer: GetPasses -> Passes

struct PermitReply {
  Permit permit;
  std::string key;  // a PassKey
  Role role = Role::kShard;
  SHEAF_FIELDS(permit, key, role)
};

struct GetPasses {
  static constexpr size_t kMostServers = 256;

  struct Server {
    std::string address;            // as the view has it
    std::optional<Permit> doubted;  // It has stopped working, so the issuer should ask the server again.
    SHEAF_FIELDS(address, doubted)
  };

  std::string model;  // "*" for all
  std::vector<Server> servers;
  SHEAF_FIELDS(model, servers)
};

struct Passes {
  struct ForServer {
    bool is_pending = false;             // The issuer is asking the server, so ask again soon.
    std::optional<PermitReply> granted;  // with the pass's key, and not the issuer's
    CertificateMark server;
    SHEAF_FIELDS(is_pending, granted, server)
  };

  std::string pass;
  std::vector<ForServer> servers;  // in the request's order
  SHEAF_FIELDS(pass, servers)
};

inline std::optional<PassKey> KeyIn(const PermitReply& reply) {
  return reply.key.size() == sizeof(PassKey) ? std::optional(Load<PassKey>(AsBytes(reply.key).data()))
                                             : std::nullopt;
}

}  // namespace sheaf
