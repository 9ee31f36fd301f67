// Leader election and the catalog's home in etcd.
//
// The catalog is a tree of small records (base/record_tree.h): the head, at /sheaf/catalog, and the others at
// /sheaf/catalog/NAME. A save writes the head and the records that are new, and deletes those that it has
// left, in one transaction. If that is too much for etcd, the new records go first and the deletions last.
// The head alone decides which catalog etcd holds, and the next save clears away what an interrupted one has
// left.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "etcd/kv_store.h"
#include "protocol/catalog.h"

namespace sheaf {

inline constexpr std::chrono::seconds kLeaderLease{2};
// A leader vouches for its nodes for this long after its lease may have ended, since etcd may only be slow.
inline constexpr Duration kDeposedLeaderLingers = 3500ms;

// What etcd holds, or a write to it.
struct EtcdRecord {
  uint64_t epoch = 0;                      // the highest that a leader has taken
  std::shared_ptr<const Catalog> catalog;  // null if etcd has none; in a write, to leave it as it is
};

// One controller's right to write the catalog. The lease only decides when another may try: what keeps an old
// leader harmless is that each write demands its own leader key and its own previous write.
//
// Every method blocks on the KvStore, which must outlive this. Renew, Confirm, HasGoneBack and Resign may run
// beside the rest.
class CatalogStore {
 public:
  // Becomes the leader and reads the catalog. kConflict if another controller leads. It stays out of the
  // election if the catalog needs a newer release, or names another cluster.
  static Result<CatalogStore> Campaign(KvStore& kv, const std::string& controller,
                                       const std::string& cluster_name = "");

  // Campaign's two halves. The first takes a lease, which a caller can renew throughout the second. That
  // resigns if it fails.
  static Result<CatalogStore> Stand(KvStore& kv, const std::string& cluster_name);
  Status Win(const std::string& controller, const std::string& cluster_name);

  // The catalog that `kv` holds now, or null.
  static Result<std::shared_ptr<const Catalog>> Peek(KvStore& kv);

  // What etcd held at the election; nothing if it is new or was lost.
  const EtcdRecord& found() const { return found_; }

  // After a failure the write may still take effect, until the next election. The caller must stop leading.
  Status Save(const EtcdRecord& record);

  // Lets etcd forget old catalogs, if enough have piled up. Call it after a Save.
  void Compact();

  // kNotLeader if the lease has ended. Another error says nothing about the lease. Success proves
  // little alone: etcd's leader renews from memory, even after the other members have replaced it.
  Status Renew() const;
  // Ok if a quorum of etcd has this controller as the leader, and kNotLeader if it has not.
  Status Confirm() const;

  // etcd's revision of the last catalog that was found or saved. It does not block.
  int64_t catalog_revision() const { return catalog_revision_; }
  // Whether etcd answers with a catalog from before that revision. A restore may leave the lease alive.
  bool HasGoneBack(int64_t catalog_revision) const;

  // Lets another controller lead at once, if etcd can be reached.
  void Resign() const;

 private:
  CatalogStore(KvStore& kv, LeaseId lease) : kv_(&kv), lease_(lease) {}

  Status Claim(const std::string& controller);
  Status Read(const std::string& cluster_name);
  Status SaveCatalog(const Catalog& catalog, KvTransaction::Put epoch);
  Status Commit(KvTransaction write);

  KvStore* kv_;
  LeaseId lease_;
  int64_t leader_revision_ = 0;  // until it has won, that of a key which no lease will remove
  int64_t catalog_revision_ = 0;
  int64_t last_revision_ = 0;
  std::map<uint64_t, std::string> records_;  // all that etcd has
  size_t uncompacted_bytes_ = 0;
  EtcdRecord found_;
  Status damage_;  // of the catalog that it did not find
};

}  // namespace sheaf
