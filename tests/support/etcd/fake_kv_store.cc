#include "etcd/fake_kv_store.h"

#include <utility>

#include "base/status.h"

namespace sheaf {
namespace {

Status Down() { return Error(Code::kUnavailable, "the store is unavailable"); }

}  // namespace

Result<std::optional<KvEntry>> FakeKvStore::Get(const std::string& key) {
  const std::lock_guard lock(mutex_);
  if (!available_) return Down();
  const auto found = entries_.find(key);
  return found == entries_.end() ? std::nullopt : std::optional(found->second);
}

Result<KvRange> FakeKvStore::List(const std::string& prefix) {
  const std::lock_guard lock(mutex_);
  if (!available_) return Down();
  KvRange range{.revision = revision_};
  for (auto it = entries_.lower_bound(prefix); it != entries_.end() && it->first.starts_with(prefix); ++it) {
    range.entries.push_back(it->second);
  }
  return range;
}

KvCommit FakeKvStore::Commit(const KvTransaction& transaction) {
  const std::lock_guard lock(mutex_);
  if (Status valid = transaction.Validate(); !valid.ok()) return {KvOutcome::kFailed, 0, std::move(valid)};
  if (!available_) return {KvOutcome::kFailed, 0, Down()};
  if (faults_.empty()) return ApplyLocked(transaction);

  const std::optional<CommitFault> fault = faults_.front();
  faults_.pop_front();
  if (!fault) return ApplyLocked(transaction);
  if (fault == CommitFault::kRefuse) return {KvOutcome::kFailed, 0, Down()};
  if (fault == CommitFault::kLoseReply) ApplyLocked(transaction);
  if (fault == CommitFault::kDelay) delayed_.push_back(transaction);
  return {KvOutcome::kUnknown, 0, Error(Code::kUnknownOutcome, "the store did not answer")};
}

KvCommit FakeKvStore::ApplyLocked(const KvTransaction& transaction) {
  for (const KvTransaction::Condition& condition : transaction.conditions) {
    const auto found = entries_.find(condition.key);
    const int64_t mod_revision = found == entries_.end() ? 0 : found->second.mod_revision;
    if (mod_revision != condition.mod_revision) return {KvOutcome::kConflict};
  }
  for (const KvTransaction::Put& put : transaction.puts) {
    if (put.lease != kNoLease && !leases_.contains(put.lease)) {
      return {KvOutcome::kFailed, 0, Error(Code::kNotFound, "the lease has ended")};
    }
  }
  size_t changes = transaction.puts.size();
  for (const std::string& key : transaction.deletes) changes += entries_.erase(key);
  if (changes > 0) ++revision_;
  for (const KvTransaction::Put& put : transaction.puts) {
    entries_[put.key] = {put.key, put.value, revision_, put.lease};
    written_bytes_ += put.key.size() + put.value.size();
  }
  return {KvOutcome::kCommitted, revision_};
}

Result<LeaseId> FakeKvStore::GrantLease(std::chrono::seconds ttl) {
  const std::lock_guard lock(mutex_);
  if (!available_) return Down();
  leases_[++last_lease_] = {ttl, now_ + ttl};
  return last_lease_;
}

Result<bool> FakeKvStore::RenewLease(LeaseId lease) {
  const std::lock_guard lock(mutex_);
  if (!available_) return Down();
  const auto found = leases_.find(lease);
  if (found == leases_.end()) return false;
  found->second.expiry = now_ + found->second.ttl;
  return true;
}

Result<bool> FakeKvStore::IsLeaseOverdue(LeaseId lease) {
  const std::lock_guard lock(mutex_);
  if (!available_) return Down();
  const auto found = leases_.find(lease);
  return found == leases_.end() || found->second.expiry + std::chrono::seconds(1) <= now_;
}

Status FakeKvStore::RevokeLease(LeaseId lease) {
  const std::lock_guard lock(mutex_);
  if (!available_) return Down();
  EndLeaseLocked(lease);
  return {};
}

void FakeKvStore::EndLeaseLocked(LeaseId lease) {
  if (leases_.erase(lease) == 0) return;
  if (std::erase_if(entries_, [lease](const auto& entry) { return entry.second.lease == lease; }) > 0)
    ++revision_;
}

Status FakeKvStore::Compact(int64_t revision) {
  const std::lock_guard lock(mutex_);
  if (!available_) return Down();
  if (revision > revision_) return Error(Code::kInvalidArgument, "revision ", revision, " is in the future");
  return {};
}

void FakeKvStore::AdvanceTime(std::chrono::nanoseconds elapsed) {
  const std::lock_guard lock(mutex_);
  now_ += elapsed;
  std::vector<LeaseId> expired;
  for (const auto& [id, lease] : leases_) {
    if (lease.expiry + wall_clock_lag_ <= now_) expired.push_back(id);
  }
  for (const LeaseId id : expired) EndLeaseLocked(id);
}

void FakeKvStore::SetWallClockBack(std::chrono::nanoseconds by) {
  const std::lock_guard lock(mutex_);
  wall_clock_lag_ += by;
}

void FakeKvStore::SetAvailable(bool available) {
  const std::lock_guard lock(mutex_);
  available_ = available;
}

size_t FakeKvStore::written_bytes() {
  const std::lock_guard lock(mutex_);
  return written_bytes_;
}

void FakeKvStore::InjectCommitFault(CommitFault fault, size_t spared) {
  const std::lock_guard lock(mutex_);
  faults_.resize(faults_.size() + spared);
  faults_.emplace_back(fault);
}

void FakeKvStore::DeliverDelayed() {
  const std::lock_guard lock(mutex_);
  for (const KvTransaction& transaction : std::exchange(delayed_, {})) ApplyLocked(transaction);
}

KvRange FakeKvStore::Backup() {
  const std::lock_guard lock(mutex_);
  KvRange backup{.revision = revision_};
  for (const auto& [key, entry] : entries_) backup.entries.push_back(entry);
  return backup;
}

void FakeKvStore::Restore(const KvRange& backup) {
  const std::lock_guard lock(mutex_);
  entries_.clear();
  leases_.clear();
  delayed_.clear();
  revision_ = std::max<int64_t>(backup.revision, 1);
  for (const KvEntry& entry : backup.entries) {
    if (entry.lease == kNoLease) entries_[entry.key] = entry;
  }
}

}  // namespace sheaf
