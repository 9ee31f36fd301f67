// Modelled shard nodes and a leader, and routers that keep their views with a production Directory.
#pragma once

#include <deque>

#include "view_sim/reader.h"

namespace sheaf::view_sim {

// A shard node or a controller. Its catalog is the default model's view, which lists the other.
class Keeper final : public Server {
 public:
  Hello Greeting() const override { return {.cluster = catalog.cluster_id(), .role = role, .name = name}; }
  Health health() const override { return has_lease ? Health::kServing : Health::kCutOff; }
  uint64_t version() const override { return catalog.mark(); }
  Result<GetViewReply> Answer(const GetViewRequest& request) const override;

  Role role = Role::kShard;
  View catalog;
  bool has_lease = false;
};

class Router final : public Server {
 public:
  explicit Router(const sim::Simulator& simulator) : simulator_(simulator) {}

  Hello Greeting() const override { return reader->hello(); }
  Health health() const override;
  uint64_t version() const override { return reader->shown().mark(); }
  Result<GetViewReply> Answer(const GetViewRequest& request) const override;
  bool Relays() const override { return reader->CheckServed().ok(); }

  std::unique_ptr<Reader> reader;

 private:
  const sim::Simulator& simulator_;
};

// The leader records where servers are, and catalogs spread among the nodes that reach each other.
class Cluster {
 public:
  // All is running, and version 1 is published.
  Cluster(Network& network, size_t shards, size_t router_count, size_t seeds, bool has_seed_name);

  void Start(Keeper& keeper);
  void Start(Router& router);
  // It must not be running.
  void Move(Server& server, std::string address);
  // The leader's catalog takes the change if it could be confirmed. Returns whether it did.
  bool Commit(const std::function<void(View&)>& change);
  // Nothing of another cluster, or with another authority's certificate, is ever committed.
  Keeper& AddStranger(const std::string& address);

  ClusterConfig config;  // with every kind of address
  Keeper leader;
  std::deque<Keeper> nodes;
  std::deque<Router> routers;
  std::deque<Keeper> strangers;

 private:
  void Listen(Server& server);
  bool Hears(const Keeper& keeper, const Keeper& other) const;
  void RecordAddresses();
  void Gossip();

  Network& network_;
  const sim::LifeHandle life_ = sim::NewLife("cluster");
};

}  // namespace sheaf::view_sim
