// Where a catalog stands in history, and which other catalogs led to it.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "base/codec.h"
#include "model/view.h"

namespace sheaf {

// Names one leader's attempt to lead.
struct Ballot {
  uint64_t epoch = 0;
  uint64_t term = 0;  // random; tells apart two leaders who took the same epoch from a restored etcd
  SHEAF_FIELDS(epoch, term)

  auto operator<=>(const Ballot&) const = default;
};

struct CatalogStamp {
  Uid cluster;             // the founding; empty until `sheaf init`
  Revision revision;       // the sequence keeps rising across epochs
  uint64_t term = 0;       // of the ballot
  uint64_t published = 0;  // the highest number published, in any model, even if that version is gone
  uint64_t proposed = 0;   // the highest number ever proposed
  // Set if a leader without proof has added a repair note. That makes the catalog no newer.
  Revision noted;
  bool unwitnessed = false;  // it was saved in format 1
  SHEAF_FIELDS(cluster, revision, term, published, proposed, noted, unwitnessed)

  Ballot ballot() const { return {revision.epoch, term}; }
  // What readers order views by.
  Revision view_revision() const { return std::max(revision, noted); }
  bool operator==(const CatalogStamp&) const = default;
};

// The order of one cluster's catalogs: by ballot, then by sequence.
bool IsNewer(const CatalogStamp& a, const CatalogStamp& b);

// Whether a node that has the catalog `held` should look at `offered`. This fences off an old leader, a
// restored etcd and another cluster; MayReplace (catalog.h) also fences off another history.
bool Supersedes(const CatalogStamp& offered, const CatalogStamp& held);

// Each draft takes the next serial number, which is the low half of its identity and of the identity of any
// version made from it. So one compact record can name all the data that may be deleted.
constexpr uint64_t SerialOf(const Uid& identity) { return identity.low; }

// What came before a catalog.
struct Lineage {
  // A founding, an upgrade from format 1, a restore or an accepted loss: a save that nothing proved to follow
  // the newest catalog. Whatever lies between `parent` and `ballot` is another history.
  struct Branch {
    CatalogStamp parent;
    Ballot ballot;
    uint64_t first_skipped = 0;  // the serials from here up to `first_serial` are the other history's
    uint64_t first_serial = 0;
    SHEAF_FIELDS(parent, ballot, first_skipped, first_serial)
  };

  static constexpr size_t kMostLeaders = 64;

  std::vector<Branch> branches;       // all, oldest first
  std::vector<CatalogStamp> leaders;  // the last catalog of each recent leader, oldest first
  // How many of the last of those led here with no cold start and no branch. Level 4 drops it, which is safe.
  uint32_t unbroken_leaders = 0;
  SHEAF_FIELDS(branches, leaders, unbroken_leaders)

  // A new leader goes on from `last`.
  void Succeed(const CatalogStamp& last);

  // Whether `earlier` is `own`, the stamp of this lineage's catalog, or led to it. What is older than every
  // remembered leader is taken to have.
  bool Includes(const CatalogStamp& own, const CatalogStamp& earlier) const;
  // The same, if each election since had most witnesses' promises from processes that had caught up. Copies
  // of disks give none, so this lineage is then no copy's, wherever its nodes have moved.
  bool IsUnbrokenSince(const CatalogStamp& own, const CatalogStamp& earlier) const;
  bool HasForgotten(const CatalogStamp& earlier) const {
    return leaders.empty() || IsNewer(leaders.front(), earlier);
  }

  // Whether an administrator chose to go on from here, after this and `other` had parted.
  bool HasBranchBeyond(const Lineage& other) const;

  // An identity for a version. Part of it is a mark of the branch, since two histories share serials.
  Uid NewIdentity(uint64_t serial, Random& random) const;
  // Whether NewIdentity of this lineage could have given it. Format 1's have no mark, and pass.
  bool Made(const Uid& identity) const;
  // Whether it bears the mark of any branch, as those of a history that was left at a later one do too.
  bool HasMarked(const Uid& identity) const;
};

// A shard node's disk, in its part as a witness.
struct WitnessId {
  std::string name;
  Uid disk;
  SHEAF_FIELDS(name, disk)

  auto operator<=>(const WitnessId&) const = default;
};

}  // namespace sheaf
