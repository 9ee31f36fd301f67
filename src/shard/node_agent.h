// All that a shard node decides. It owns no socket, thread or clock, so the simulation runs it unchanged.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/read_mostly.h"
#include "shard/catalog_keeper.h"
#include "shard/controller_link.h"
#include "shard/copy_source.h"
#include "shard/disk_owner.h"
#include "shard/disk_watch.h"
#include "shard/draft_inlets.h"
#include "shard/gossip.h"
#include "shard/read_path.h"
#include "shard/running_exports.h"
#include "shard/witness.h"

namespace sheaf {

// Every method is for the agent's thread (node_host.h); the read path is for any. The host must have stopped
// running callbacks and lanes before the agent is destroyed.
class NodeAgent {
 public:
  // The host and the folder must outlive the agent. `seed` must differ at each start.
  NodeAgent(NodeHost& host, Env& env, NodeOptions options, uint64_t seed);
  NodeAgent(const NodeAgent&) = delete;
  NodeAgent& operator=(const NodeAgent&) = delete;
  ~NodeAgent();

  // Reads the stored catalog, then starts to load the copies and to send heartbeats. Call it first.
  Status Start();

  // Answers kGetView, and the messages of protocol/write_messages.h and peer_messages.h. `reply` is called
  // once, perhaps before this returns.
  void Handle(uint16_t type, const Bytes& request, const ReplyTask& reply);

  const ReadPath& read_path() const { return read_path_; }

  // For any thread: the reply to a kGetView, unless it has to wait or be refused. Then it is for Handle.
  std::optional<Bytes> TryView(const Bytes& request) const;

  // For Lane::kStore. The host may offer it a kWriteRows first, which saves two changes of thread.
  DraftInlets& inlets() { return inlets_; }

  // Ok once the next node may be restarted: a leader or most witnesses have borne out this one's catalog,
  // others reach it, and it has caught up (catch_up.h). It stays so if it is left alone. A node that is not
  // ready still serves what it has.
  Status Ready() const;

  // The host has closed its sockets to readers and peers, for good. Tells the leader, so that no publish
  // waits for this node's lease, and then calls `done`.
  void Leave(std::function<void()> done);

  // The process at this address would not connect, since it is of another cluster.
  void OnOtherCluster(const std::string& address, const ClusterId& theirs, const std::string& why);

  // The one that readers are shown.
  const Catalog& catalog() const { return catalogs_.shown(); }
  const CatalogKeeper& catalogs() const { return catalogs_; }

 private:
  struct Holdings;

  bool MayHaveForeignDisk() const;
  void GuardDisk();
  void LoadWhenDue();
  void Load();
  void LoadRest();
  void ServeWhileLoading();
  // Or nothing, if it is null.
  void Serve(const ShardStore* store);
  void TendUnreadRecords();
  Status DiskRefusal() const;
  bool IsHeldCandidate(const CopyReport& copy) const;
  std::set<Uid> HeldCandidates() const;
  NodeCopies Confirm(NodeCopies asked) const;
  void OnScrubbed(const ScrubProgress& step);
  void CheckMemoryAfterDisagreement();
  void MendMemory();
  void CheckMemory(std::vector<CopyKey> keys);
  void OnDamage(const Damage& damage);
  void OnCatalogChanged();
  void Reconcile();
  Status Belongs() const;
  Status MayShowView() const;
  Status KnowsItsDuties() const;
  void NoteListing();
  Status CheckReturned() const;
  bool HoldsCurrent() const;
  void Declare();
  void Tell(uint64_t newest, uint64_t overdue);
  void KeepDeclaring();
  void AwaitReturn();
  void KeepWatchingDisk();
  void UpdateMetrics() const;
  void Describe(Heartbeat& heartbeat) const;
  Status Dispatch(uint16_t type, const Bytes& request, const ReplyTask& reply);
  Status DispatchToHoldings(uint16_t type, const Bytes& request, const ReplyTask& reply);

  NodeContext context_;
  GuardedDisk env_;
  DiskWatch disk_watch_{context_, env_};
  CatalogKeeper catalogs_;
  DiskOwner owner_{context_, env_, catalogs_};
  Witness witness_;
  CatalogStamp joined_;  // the last catalog that the witness was told of
  PageShelf shelf_{context_, env_, [this] { link_.Nudge(); }};
  ErasedShelf erased_{context_, env_, catalogs_, [this] { Reconcile(); }};
  ControllerLink link_;
  Gossip gossip_;
  ReadPath read_path_{Random(Checksum(context_.name())).Fraction()};
  ReadMostly<std::shared_ptr<const ShownView>> view_;
  std::atomic<uint32_t> stored_level_ = 0;  // the stored catalog's, for the store's lane
  DraftInlets inlets_;
  CopySource source_{read_path_};
  RunningExports exports_{context_.host, link_};
  Time started_at_;
  Time found_by_readers_at_;
  Time probe_works_since_;
  bool witness_postponed_ = false;
  std::optional<Revision> first_vouched_;  // of the catalogs that it has known since
  uint64_t known_without_leader_ = 0;      // the newest version, when it last had none
  bool was_leased_ = false;
  bool load_begun_ = false;
  Status load_failure_;
  std::unique_ptr<ShardStore> half_loaded_;  // it has the current versions, and is loading the others
  const ShardStore* servable_ = nullptr;
  bool serves_while_loading_ = false;   // every current version that it should
  std::unique_ptr<Holdings> holdings_;  // null until the store is loaded
};

}  // namespace sheaf
