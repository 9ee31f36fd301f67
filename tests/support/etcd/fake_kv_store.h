#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "etcd/kv_store.h"

namespace sheaf {

// An in-memory KvStore for tests and simulation. It owns no thread and reads no clock, so it is
// deterministic. The same contract tests run against it and against etcd.
class FakeKvStore : public KvStore {
 public:
  enum class CommitFault : uint8_t {
    kRefuse,       // Not applied; reported as kFailed.
    kLoseRequest,  // Not applied; reported as kUnknown.
    kLoseReply,    // Applied if its conditions hold; reported as kUnknown.
    kDelay,        // Reported as kUnknown; applied by DeliverDelayed() if its conditions hold then.
  };

  Result<std::optional<KvEntry>> Get(const std::string& key) override;
  Result<KvRange> List(const std::string& prefix) override;
  size_t max_writes() const override { return max_writes_; }
  KvCommit Commit(const KvTransaction& transaction) override;
  Result<LeaseId> GrantLease(std::chrono::seconds ttl) override;
  Result<bool> RenewLease(LeaseId lease) override;
  Result<bool> IsLeaseOverdue(LeaseId lease) override;
  Status RevokeLease(LeaseId lease) override;
  Status Compact(int64_t revision) override;

  // Moves the store's own time forward, ending the leases that were not renewed.
  void AdvanceTime(std::chrono::nanoseconds elapsed);

  // Leases then end this much later than they are due, as in etcd 3.4.
  void SetWallClockBack(std::chrono::nanoseconds by);

  // While unavailable, every call fails and has no effect.
  void SetAvailable(bool available);

  // Makes small catalogs need several transactions. Call it before any other thread uses the store.
  void set_max_writes(size_t writes) { max_writes_ = writes; }
  // The bytes of keys and values in all committed puts.
  size_t written_bytes();

  // Queues a fault, behind `spared` commits that succeed; each later Commit takes one from the queue.
  void InjectCommitFault(CommitFault fault, size_t spared = 0);
  void DeliverDelayed();

  // A backup, and restoring one. Restoring moves the revision back and ends all leases; restoring an
  // empty KvRange is the loss of the whole store.
  KvRange Backup();
  void Restore(const KvRange& backup);

 private:
  struct Lease {
    std::chrono::nanoseconds ttl;
    std::chrono::nanoseconds expiry;
  };

  KvCommit ApplyLocked(const KvTransaction& transaction);
  void EndLeaseLocked(LeaseId lease);

  size_t max_writes_ = kMaxTransactionOperations;
  std::mutex mutex_;  // Guards every field below.
  std::map<std::string, KvEntry> entries_;
  std::map<LeaseId, Lease> leases_;
  std::deque<std::optional<CommitFault>> faults_;
  std::vector<KvTransaction> delayed_;
  std::chrono::nanoseconds now_{0};
  std::chrono::nanoseconds wall_clock_lag_{0};
  int64_t revision_ = 1;
  size_t written_bytes_ = 0;
  LeaseId last_lease_ = kNoLease;
  bool available_ = true;
};

}  // namespace sheaf
