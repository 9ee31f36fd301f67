// A reader's passes, which it fetches and renews in the background.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "model/view.h"
#include "net/rpc_client.h"
#include "wire/cluster_watch.h"
#include "wire/pass_messages.h"

namespace sheaf {

// All that it takes to send datagrams to one server.
struct DatagramTicket {
  SocketAddress address;
  Role role = Role::kShard;
  Permit permit;
  std::string pass;
  PassKey key{};
  CertificateMark server;
  CertificateMark issuer;  // as this reader saw it, since the issuer could forge replies

  bool operator==(const DatagramTicket&) const = default;
};

// All of a reader's threads share one. Any thread may call anything. It judges the server's and the issuer's
// certificates by the reader's own authorities, and drops a ticket when either ends or the cluster's ID
// changes.
class PassBook {
 public:
  struct Entry {
    std::shared_ptr<const DatagramTicket> ticket;
    bool is_pending = false;  // An issuer is being asked, for a first ticket or about a doubted one.
  };

  // The loop must outlive it. `model` is "*" for all of them.
  PassBook(EventLoop& loop, const Security& security, std::string model);
  PassBook(const PassBook&) = delete;
  PassBook& operator=(const PassBook&) = delete;
  ~PassBook();

  const Security& security() const { return security_; }

  // Fetches tickets to all of these, from one of the routers or else from one of a few nodes.
  void Follow(const std::vector<NodeInfo>& routers, const std::vector<NodeInfo>& nodes);
  // Routers or nodes, in order of preference. It stays with one until that fails. With none, nothing is
  // pending.
  void SetIssuers(std::vector<std::string> addresses);
  // The first time, it begins to fetch the server's ticket. So ask early for all, and they are fetched
  // together.
  Entry Find(const std::string& address);
  // Its ticket has stopped working, or there was none. Unless another has taken its place, an issuer is
  // asked.
  void Doubt(const std::string& address, const std::shared_ptr<const DatagramTicket>& ticket);

  // `on_change` runs after entries have changed. It must not block, or use the book.
  void Watch(const void* watcher, std::function<void()> on_change);
  // Afterwards it is not running either.
  void Unwatch(const void* watcher);

 private:
  struct Record {
    Entry entry;
    bool is_doubted = false;
    Time ask_at;
    uint32_t tries = 0;  // since it was last settled
  };

  // These need mutex_.
  void DropIfClusterChanged();
  void RunSoon();
  void Settle(const std::string& address, Record& record, const Passes& passes, size_t index, Time now);
  void ReviewCertificates(Time now);
  Time RenewalOf(const DatagramTicket& ticket, Time now) const;
  Trust::Term TermOf(const DatagramTicket& ticket) const;
  void Announce() const;

  // These are for the loop.
  void Reconnect();
  void Run();
  void OnReply(const GetPasses& request, uint64_t cluster, const Result<Passes>& reply);

  EventLoop& loop_;
  const Security security_;
  const std::string model_;
  const double lot_ = Random(RandomSeed()).Fraction();  // Tickets that came together are renewed together.
  const std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);  // the loop's
  EventLoop::Timer timer_;                                               // likewise
  Grant answerer_;                                                       // likewise
  bool is_asking_ = false;                                               // likewise

  // It guards all below.
  std::mutex mutex_;
  std::vector<std::string> issuers_;
  size_t failures_ = 0;  // which picks the issuer
  std::map<std::string, Record> records_;
  std::map<const void*, std::function<void()>> watchers_;
  Time runs_at_ = kNever;
  ClusterWatch watch_{security_};
  uint64_t cluster_;
  std::shared_ptr<const Keys> keys_;
  Trust trust_;
  std::optional<RpcClient> rpc_;
};

}  // namespace sheaf
