// A client's way to the routers.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "routing/crew.h"
#include "routing/directory.h"
#include "routing/engine.h"
#include "routing/lookup.h"
#include "routing/peers.h"

namespace sheaf {

// Each client ranks the routers in an order of its own, those of its zone first, and each of its threads
// keeps connections to the first few that work. Lookups take those in turn, and are hedged to the others.
class RouterPool final : public LookupService {
 public:
  RouterPool(EngineOptions options, const Security& security);
  ~RouterPool() override;

  // Waits until each thread has a connection.
  Status WaitUntilReady(Duration timeout);

  void Submit(PendingLookup lookup) override;
  ClientCounters counters() const override;
  Directory& directory() override { return *directory_; }

 private:
  class Worker;

  void SetRouters(std::vector<NodeInfo> routers);
  void ResolveAgain(PeerId peer);

  const EngineOptions options_;
  const uint64_t seed_ = RandomSeed();
  HedgedCaller::Counters call_counters_;
  Counter refused_;
  std::mutex starting_;           // holds the first routers back until directory_ is set
  PeerTable peer_table_;          // the directory's thread only
  std::vector<NodeInfo> listed_;  // in the view; the same
  std::atomic<size_t> next_worker_ = 0;
  Crew crew_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::unique_ptr<Directory> directory_;
};

}  // namespace sheaf
