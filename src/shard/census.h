// Finds out which shards of a version exist, for many nodes at once and over few connections.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "shard/catalog_keeper.h"
#include "shard/peer_messages.h"

namespace sheaf {

// After a change of plan, every node needs the word of a holder of every shard. So the shards form groups,
// about as many as each has shards, and a holder of a group's first shard gathers for it:
//
//   a node -> its group's gatherer -> each group's gatherer -> a holder of each shard in that group
//
// Nothing is answered from memory. A question waits for a round that begins after it came, and shares that
// round with the others that wait. So each holder's word is younger than the first node's question, just as
// if that node had asked the holder.
class Census {
 public:
  using Done = std::function<void(const ExistingShards&)>;

  static constexpr Duration kLongestWait = 2s;

  // `confirm` answers kConfirmCopies for this node.
  Census(NodeContext& context, const CatalogKeeper& catalogs, std::function<NodeCopies(NodeCopies)> confirm);

  // For a node that has, or had, `own_shard`. `done` runs once, never inside this call, and gets the shards
  // that some node has confirmed since, with copies that are not remade.
  void Take(const VersionRecord& version, uint32_t own_shard, Done done);

  // Answers kTakeCensus.
  void OnAsked(const CensusQuestion& question, Done done);

 private:
  // What a holder of some shard is asked about.
  enum class Scope : uint8_t { kItsShard, kItsGroup, kAll };

  struct Rounds {
    std::vector<Done> waiting;
    bool is_due = false;  // the next has been scheduled
    Time began;           // the last
    Duration gap{};       // before the next. It grows while the catalog stays the same.
    CatalogStamp stamp;
  };

  void BeginRound(const CensusQuestion& question);
  void AskHolder(const VersionRecord& version, uint32_t shard, Scope scope, Done done);
  void Ask(const std::string& name, const CopyKey& key, Done done);
  void Ask(const std::string& name, const CensusQuestion& question, Done done);
  const std::string& AddressOf(const std::string& name) const;

  NodeContext& context_;
  const CatalogKeeper& catalogs_;
  std::function<NodeCopies(NodeCopies)> confirm_;

  std::map<CensusQuestion, Rounds> rounds_;
  // Incomplete answers so far, which say whose turn it is among the shard's holders.
  std::map<std::tuple<Uid, uint32_t, Scope>, size_t> tries_;
};

}  // namespace sheaf
