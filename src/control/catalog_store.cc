#include "control/catalog_store.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/log.h"
#include "base/record_tree.h"

namespace sheaf {
namespace {

const char kLeaderKey[] = "/sheaf/leader";
const char kCatalogKey[] = "/sheaf/catalog";
const char kEpochKey[] = "/sheaf/epoch";
const char kTermIsOver[] = "the lease has ended, or etcd was restored";
// etcd keeps every old value until it is told otherwise.
constexpr size_t kCompactAfterBytes = size_t{1} << 20;
constexpr size_t kBytesPerOperation = 64;  // more than any key
// Well within etcd's limit, so that a renewal of the lease never waits long behind a write.
constexpr size_t kBytesPerTransaction = size_t{512} << 10;
// Before this format, the head's key held the whole catalog.
constexpr uint32_t kFirstFormatWithRecords = 3;

// It begins as a catalog does, so that an older release can tell why it cannot read it.
struct Head {
  uint32_t format = 0;
  uint32_t level = 0;
  uint64_t checksum = 0;
  TreeRecord root;
  SHEAF_FIELDS(format, level, checksum, root)
};

// Revisions start again in an erased etcd, so the leader key's alone could be a later leader's too. The value
// is the leader's level.
std::string KeyOfTerm(LeaseId lease) { return Cat("/sheaf/term/", lease); }

std::string KeyOfRecord(uint64_t name) { return Cat(kCatalogKey, '/', name); }

std::optional<uint64_t> NameInKey(std::string_view key) {
  const std::string_view digits = key.substr(key.rfind('/') + 1);
  uint64_t name = 0;
  std::from_chars(digits.begin(), digits.end(), name);
  return key == KeyOfRecord(name) ? std::optional(name) : std::nullopt;
}

Result<Catalog> ReadRecords(const std::string& head_value, const std::map<uint64_t, std::string>& records) {
  SHEAF_ASSIGN(const uint32_t format, ReadCatalogFormat(AsBytes(head_value)));
  if (format < kFirstFormatWithRecords) return ReadCatalog(AsBytes(head_value));
  SHEAF_ASSIGN(Head head, Decode<Head>(AsBytes(head_value)));
  const Result<Bytes> whole = JoinRecords({head.checksum, std::move(head.root), records});
  return whole.ok() ? ReadCatalog(whole->span()) : whole.status().Within("the catalog in etcd");
}

Status StatusOfCommit(const KvCommit& commit, std::string_view conflict) {
  if (commit.outcome == KvOutcome::kCommitted) return {};
  return commit.outcome == KvOutcome::kConflict ? Error(Code::kConflict, conflict) : commit.error;
}

}  // namespace

Result<CatalogStore> CatalogStore::Campaign(KvStore& kv, const std::string& controller,
                                            const std::string& cluster_name) {
  SHEAF_ASSIGN(CatalogStore store, Stand(kv, cluster_name));
  SHEAF_TRY(store.Win(controller, cluster_name));
  return store;
}

Result<CatalogStore> CatalogStore::Stand(KvStore& kv, const std::string& cluster_name) {
  SHEAF_ASSIGN(const std::optional<KvEntry> leader, kv.Get(kLeaderKey));
  // A copy of etcd's keys, such as a mirror, has no leases.
  const bool is_leftover = leader && leader->lease == kNoLease;
  if (leader && !is_leftover) {
    SHEAF_ASSIGN(const bool overdue, kv.IsLeaseOverdue(leader->lease));
    if (!overdue) return Error(Code::kConflict, leader->value, " leads");
    SHEAF_TRY(kv.RevokeLease(leader->lease));
  }
  SHEAF_TRY(CatalogStore(kv, kNoLease).Read(cluster_name));
  SHEAF_ASSIGN(const LeaseId lease, kv.GrantLease(kLeaderLease));
  CatalogStore store(kv, lease);
  if (is_leftover) store.leader_revision_ = leader->mod_revision;
  return store;
}

Status CatalogStore::Win(const std::string& controller, const std::string& cluster_name) {
  Status claimed = Claim(controller);
  // From here on, no earlier leader's write can land.
  if (claimed.ok()) claimed = Read(cluster_name);
  if (!claimed.ok()) Resign();
  if (!damage_.ok()) LogWarning("the catalog will be rebuilt from the shard nodes: ", damage_);
  return claimed;
}

Status CatalogStore::Claim(const std::string& controller) {
  KvTransaction claim;
  claim.conditions = {{kLeaderKey, leader_revision_}};
  claim.puts = {{kLeaderKey, controller, lease_}, {KeyOfTerm(lease_), Cat(kHighestLevel), lease_}};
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
  SHEAF_ASSIGN(KvRange stored, kv_->List(kCatalogKey));
  const KvEntry* head = nullptr;
  for (KvEntry& entry : stored.entries) {
    if (entry.key == kCatalogKey) head = &entry;
    if (const std::optional<uint64_t> name = NameInKey(entry.key)) records_[*name] = std::move(entry.value);
  }
  if (head == nullptr) return {};
  catalog_revision_ = head->mod_revision;
  Result<Catalog> read = ReadRecords(head->value, records_);
  // The witnesses have all that it held, so it counts as erased.
  if (read.status().code() == Code::kCorrupt) {
    damage_ = read.status();
    return {};
  }
  SHEAF_ASSIGN(Catalog catalog, std::move(read));
  if (catalog.cluster().Contradicts({cluster_name, {}})) {
    return Error(Code::kInvalidArgument, "etcd holds the catalog of cluster ", catalog.cluster_name,
                 ", and this controller is configured for ", cluster_name);
  }
  found_.catalog = std::make_shared<const Catalog>(std::move(catalog));
  return {};
}

Result<std::shared_ptr<const Catalog>> CatalogStore::Peek(KvStore& kv) {
  CatalogStore store(kv, kNoLease);
  SHEAF_TRY(store.Read(""));
  SHEAF_TRY(store.damage_);
  return store.found_.catalog;
}

Status CatalogStore::Save(const EtcdRecord& record) {
  KvTransaction::Put epoch{kEpochKey, std::string(AsText(Encode(record.epoch)))};
  return record.catalog ? SaveCatalog(*record.catalog, std::move(epoch))
                        : Commit({.puts = {std::move(epoch)}});
}

Status CatalogStore::SaveCatalog(const Catalog& catalog, KvTransaction::Put epoch) {
  RecordTree tree = SplitIntoRecords(EncodeOutlined(catalog));
  KvTransaction write;
  size_t bytes = 0;
  // Commits what has been gathered, unless this much more fits beside it.
  const auto make_room = [&](size_t operations, size_t size) -> Status {
    bytes += size + (operations * kBytesPerOperation);
    if (write.puts.size() + write.deletes.size() + operations <= kv_->max_writes() &&
        bytes <= kBytesPerTransaction) {
      return {};
    }
    bytes = size + (operations * kBytesPerOperation);
    return Commit(std::exchange(write, {}));
  };

  for (const auto& [name, value] : tree.records) {
    if (const auto old = records_.find(name); old != records_.end() && old->second == value) continue;
    SHEAF_TRY(make_room(1, value.size()));
    write.puts.push_back({KeyOfRecord(name), value});
  }
  const uint32_t level = std::max(catalog.level, kLowestLevel);
  const Bytes head = Encode(Head{catalog.format, level, tree.checksum, std::move(tree.root)});
  SHEAF_TRY(make_room(2, head.size()));
  write.puts.push_back(std::move(epoch));
  write.puts.push_back({kCatalogKey, std::string(AsText(head))});
  for (const auto& [name, value] : records_) {
    if (tree.records.contains(name)) continue;
    SHEAF_TRY(make_room(1, 0));
    write.deletes.push_back(KeyOfRecord(name));
  }
  records_ = std::move(tree.records);
  return Commit(std::move(write));
}

Status CatalogStore::Commit(KvTransaction write) {
  write.conditions = {{kLeaderKey, leader_revision_},
                      {KeyOfTerm(lease_), leader_revision_},
                      {kCatalogKey, catalog_revision_}};
  const KvCommit commit = kv_->Commit(write);
  SHEAF_TRY(StatusOfCommit(commit, kTermIsOver));
  last_revision_ = commit.revision;
  for (const KvTransaction::Put& put : write.puts) {
    if (put.key == kCatalogKey) catalog_revision_ = commit.revision;
    uncompacted_bytes_ += put.value.size() + kBytesPerOperation;
  }
  return {};
}

void CatalogStore::Compact() {
  if (uncompacted_bytes_ >= kCompactAfterBytes && kv_->Compact(last_revision_).ok()) uncompacted_bytes_ = 0;
}

Status CatalogStore::Renew() const {
  SHEAF_ASSIGN(const bool renewed, kv_->RenewLease(lease_));
  return renewed ? Status() : Error(Code::kNotLeader, "the lease has ended");
}

Status CatalogStore::Confirm() const {
  SHEAF_ASSIGN(const std::optional<KvEntry> leader, kv_->Get(kLeaderKey));
  return leader && leader->lease == lease_ ? Status() : Error(Code::kNotLeader, kTermIsOver);
}

bool CatalogStore::HasGoneBack(int64_t catalog_revision) const {
  const Result<std::optional<KvEntry>> head = kv_->Get(kCatalogKey);
  return head.ok() && head->value_or(KvEntry()).mod_revision < catalog_revision;
}

void CatalogStore::Resign() const { std::ignore = kv_->RevokeLease(lease_); }

}  // namespace sheaf
