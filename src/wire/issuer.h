// Hands readers passes to the cluster's servers, under permits that it fetches from them.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "net/rpc_client.h"
#include "net/server.h"
#include "wire/cluster_watch.h"
#include "wire/pass_messages.h"

namespace sheaf {

// For the loop's thread only. It holds no request: a reader that asks for what it lacks is told to ask again.
class Issuer {
 public:
  // The addresses of the cluster's nodes and routers. It calls no other, whatever a reader names.
  using Members = std::function<std::vector<std::string>()>;

  // If `is_eager`, it fetches each member's permit before any reader asks.
  Issuer(EventLoop& loop, const Security& security, Members members, bool is_eager);

  // For a request on a connection with the read right.
  Result<Passes> Issue(const GetPasses& request, const Connection& reader);
  // About once a second.
  void Tick();

 private:
  struct Member {
    bool is_wanted = false;
    bool is_fetching = false;
    bool is_doubted = false;
    std::optional<PermitReply> granted;
    CertificateMark mark;
    std::optional<Time> tried;  // when the last fetch ended
    Time renew_at;
  };

  void Reconnect();
  void Review();
  Passes::ForServer IssueOne(const GetPasses::Server& asked, ByteSpan pass, Time now);
  void FetchSome();
  void OnFetched(const std::string& address, uint64_t cluster, const Result<PermitReply>& reply);

  EventLoop& loop_;
  const Security security_;
  const Members list_members_;
  const bool is_eager_;
  std::map<std::string, Member> members_;
  Time listed_;
  std::shared_ptr<const Keys> keys_;
  ClusterWatch watch_{security_};
  uint64_t cluster_ = 0;
  size_t fetching_ = 0;
  Grant answerer_;
  std::optional<RpcClient> rpc_;  // Last, so that no callback outlives the rest.
};

}  // namespace sheaf
