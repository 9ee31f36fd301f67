// Stands in for Directory: brings a reader the catalogs of the servers that it can reach.
#pragma once

#include <map>

#include "read_sim/world.h"
#include "view/view_source.h"

namespace sheaf::read_sim {

// Without Scenario::leases, a reader that asks has the newest catalog after a round trip. It is
// called from a task of the process.
class Views final : public ViewSource {
 public:
  using Listener = std::function<void(const CatalogPtr&)>;

  // `listener` may be given a catalog that it has, or an older one.
  Views(World& world, const Process& process, bool in_router, bool polls_routers, Listener listener);

  void FetchFrom(const std::string& address) override;
  void OnNewer(const std::string& address, Duration grace) override;
  void Seek() override;
  void Refresh() override;
  void FindNodes() override {}

  const Currency& currency() const override { return currency_; }

 private:
  Time now() const { return process_.machine->now(); }
  void Poll();
  void AskSome(std::span<const PeerId> servers, size_t count);
  void Ask(PeerId id);

  World& world_;
  const Process& process_;
  const bool in_router_;
  const std::vector<PeerId> usual_;
  const Listener listener_;
  Currency currency_;
  std::optional<PeerId> favourite_;
  std::map<PeerId, Time> asked_at_;  // those that have yet to answer
  Time refreshed_at_;
  Time sought_at_;
  bool is_fetching_ = false;
};

}  // namespace sheaf::read_sim
