// A production Directory, and what an engine's lookups would ask of it.
#pragma once

#include "view/directory.h"
#include "view_sim/network.h"

namespace sheaf::view_sim {

// Node n holds shard n / kReplicas.
inline constexpr size_t kReplicas = 3;

class Reader final : private Directory::Listener {
 public:
  Reader(Network& network, std::string on_machine, ClusterConfig with_config, bool is_router);

  // While it is set, the reader keeps looking rows up.
  void SetBusy(bool is_busy) { is_busy_ = is_busy; }
  // Why a lookup that needs every shard would fail, or ok.
  Status CheckServed() const;
  // The server that a call to the node would get an answer from, or null.
  const Server* Reached(const NodeInfo& node, Role role) const;

  Directory& directory() { return directory_; }
  const Directory& directory() const { return directory_; }
  Hello hello() const { return security_.identity().hello(); }
  // As the engine has it, with the addresses of nodes that were found to have moved.
  const View& shown() const { return shown_; }
  // Whether it has read another model of the name or, failing any read, has had a sound word of one.
  bool MayKeepAnotherModelThan(uint32_t serial) const;

  const std::string machine;
  const ClusterConfig config;
  const bool in_router;
  const sim::LifeHandle life = sim::NewLife(machine);

 private:
  void OnView(const View& view) override;
  void OnOutage(const Status& outage) override;
  void OnAnswer(Health health);
  std::vector<const Server*> ServersInReach() const;
  bool ReachesEveryShard() const;
  void LookUp();

  Network& network_;
  const Security security_;
  View shown_;
  std::optional<uint32_t> read_model_;
  std::set<uint32_t> confirmed_models_;
  bool has_sound_word_ = false;
  bool is_busy_ = false;
  Directory directory_;
};

}  // namespace sheaf::view_sim
