// What the catalog asks of one node, and how the node can go about it. Pure functions.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "protocol/catalog.h"
#include "store/seal_spec.h"

namespace sheaf {

// One shard of one version or candidate that lists the node as a holder. It points into the catalog.
struct Duty {
  CopyKey key;
  const VersionRecord* record = nullptr;
  const DraftRecord* draft = nullptr;  // if the record is its candidate

  // What ShardChecksum of the copy must be. A candidate has none until it is proposed.
  std::optional<uint64_t> checksum() const;
};

// The most urgent first: the current version, then candidates, then older versions, then held ones.
std::vector<Duty> ListDuties(const Catalog& catalog, std::string_view node);

// What a copy keeps of its version's manifest, so that it can be served without a catalog.
Bytes NoteFor(Manifest manifest);

// Any node can make a copy that has no rows. So such a copy shows that a disk has come through its version's
// publish only if that publish made it, or the copy that it was fetched from. Any other bears a note of its
// own.
Bytes NoteForRemade(Manifest manifest);
bool ShowsSurvival(const Copy& copy);

// Whether the names and the sizes of rows are those that the manifest lists.
bool AreTablesOf(std::span<const CopyTable> tables, const Manifest& manifest);

// How a candidate's copy is made from the records of `writers` and the draft's base. `erased` has all the
// pages that the draft needs.
SealSpec SealSpecFor(const Duty& duty, std::vector<WriterTally> writers, const ErasedPages& erased);

// How a published copy is made from nothing, if its checksum shows that it has no rows.
std::optional<SealSpec> SealSpecIfEmpty(const Duty& duty);

// The other nodes that take the shard's rows.
std::vector<std::string> DraftPeers(const DraftRecord& draft, uint32_t shard, std::string_view node);

// The other nodes that may have the copy.
std::vector<std::string> PeerNamesFor(const Catalog& catalog, const Duty& duty, std::string_view node);

// A node that may have a copy's rows, and the shard as which it has them.
struct CopyPeer {
  std::string address;
  uint32_t shard = 0;
};
// Those nodes. With whole lanes, also the holders of two twins, of which `random` picks one.
std::vector<CopyPeer> PeersFor(const Catalog& catalog, const Duty& duty, std::string_view node,
                               Random& random);

// The other retained versions, those likely to share the most rows with the duty's first.
std::vector<Uid> VersionsLike(const Catalog& catalog, const Duty& duty);

}  // namespace sheaf
