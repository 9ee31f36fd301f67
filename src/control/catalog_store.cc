#include "control/catalog_store.h"

#include <utility>

namespace sheaf {
namespace {

const char kLeaderKey[] = "/sheaf/leader";
const char kCatalogKey[] = "/sheaf/catalog";
const char kEpochKey[] = "/sheaf/epoch";
// etcd keeps every old value until it is told otherwise.
constexpr size_t kCompactAfterBytes = size_t{1} << 20;

Status StatusOfCommit(const KvCommit& commit, std::string_view conflict) {
  if (commit.outcome == KvOutcome::kCommitted) return {};
  return commit.outcome == KvOutcome::kConflict ? Error(Code::kConflict, conflict) : commit.error;
}

}  // namespace

Result<CatalogStore> CatalogStore::Campaign(KvStore& kv, const std::string& controller,
                                            const std::string& cluster_name) {
  SHEAF_ASSIGN(const std::optional<KvEntry> leader, kv.Get(kLeaderKey));
  if (leader) {
    SHEAF_ASSIGN(const bool overdue, kv.IsLeaseOverdue(leader->lease));
    if (!overdue) return Error(Code::kConflict, leader->value, " leads");
    SHEAF_TRY(kv.RevokeLease(leader->lease));
  }
  SHEAF_TRY(CatalogStore(kv, kNoLease).Read(cluster_name));
  SHEAF_ASSIGN(const LeaseId lease, kv.GrantLease(kLeaderLease));
  CatalogStore store(kv, lease);
  Status claimed = store.Claim(controller);
  // From here on, no earlier leader's write can land.
  if (claimed.ok()) claimed = store.Read(cluster_name);
  if (!claimed.ok()) {
    store.Resign();
    return claimed;
  }
  return store;
}

Status CatalogStore::Claim(const std::string& controller) {
  KvTransaction claim;
  claim.conditions = {{kLeaderKey, 0}};
  claim.puts = {{kLeaderKey, controller, lease_}};
  const KvCommit commit = kv_->Commit(claim);
  SHEAF_TRY(StatusOfCommit(commit, "another controller won the election"));
  leader_revision_ = commit.revision;
  return {};
}

Status CatalogStore::Read(const std::string& cluster_name) {
  SHEAF_ASSIGN(const std::optional<KvEntry> epoch, kv_->Get(kEpochKey));
  if (epoch) {
    SHEAF_ASSIGN(found_.epoch, Decode<uint64_t>(AsBytes(epoch->value)));
  }
  SHEAF_ASSIGN(const std::optional<KvEntry> stored, kv_->Get(kCatalogKey));
  if (!stored) return {};
  catalog_revision_ = stored->mod_revision;
  SHEAF_ASSIGN(Catalog catalog, ReadCatalog(AsBytes(stored->value)));
  if (catalog.cluster().Contradicts({cluster_name, {}})) {
    return Error(Code::kInvalidArgument, "etcd holds the catalog of cluster ", catalog.cluster_name,
                 ", and this controller is configured for ", cluster_name);
  }
  found_.catalog = std::make_shared<const Catalog>(std::move(catalog));
  return {};
}

Status CatalogStore::Save(const EtcdRecord& record) {
  KvTransaction write;
  write.conditions = {{kLeaderKey, leader_revision_}, {kCatalogKey, catalog_revision_}};
  write.puts = {{kEpochKey, std::string(AsText(Encode(record.epoch)))}};
  if (record.catalog) write.puts.push_back({kCatalogKey, std::string(AsText(Encode(*record.catalog)))});
  const KvCommit commit = kv_->Commit(write);
  SHEAF_TRY(StatusOfCommit(commit, "the lease has ended, or etcd was restored"));
  if (record.catalog) catalog_revision_ = commit.revision;
  uncompacted_bytes_ += write.puts.back().value.size();
  return {};
}

void CatalogStore::Compact() {
  if (uncompacted_bytes_ >= kCompactAfterBytes && kv_->Compact(catalog_revision_).ok())
    uncompacted_bytes_ = 0;
}

Status CatalogStore::Renew() const {
  SHEAF_ASSIGN(const bool renewed, kv_->RenewLease(lease_));
  return renewed ? Status() : Error(Code::kNotLeader, "the lease has ended");
}

void CatalogStore::Resign() const { std::ignore = kv_->RevokeLease(lease_); }

}  // namespace sheaf
