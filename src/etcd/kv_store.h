#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "sheaf/status.h"

namespace sheaf {

using LeaseId = int64_t;
inline constexpr LeaseId kNoLease = 0;

// etcd's limits on one transaction, at its default settings. FakeKvStore enforces them too.
inline constexpr size_t kMaxTransactionOperations = 128;
inline constexpr size_t kMaxTransactionBytes = size_t{1400} * 1024;

struct KvEntry {
  std::string key;
  std::string value;
  int64_t mod_revision = 0;  // The revision of the transaction that last wrote the key; never 0.
  LeaseId lease = kNoLease;
};

struct KvRange {
  int64_t revision = 0;          // The store's revision when the entries were read.
  std::vector<KvEntry> entries;  // In key order.
};

// Applies all writes at one new revision if every condition holds, and none otherwise. A key may be written
// or deleted only once in a transaction.
struct KvTransaction {
  struct Condition {
    std::string key;
    int64_t mod_revision = 0;  // 0 demands that the key is absent.
  };
  struct Put {
    std::string key;
    std::string value;
    LeaseId lease = kNoLease;  // The key is deleted when its lease ends.
  };

  std::vector<Condition> conditions;
  std::vector<Put> puts;
  std::vector<std::string> deletes;

  // Refuses an empty key, a key written twice, and a transaction above the limits.
  Status Validate() const;
};

enum class KvOutcome : uint8_t {
  kCommitted,  // Applied and durable.
  kConflict,   // A condition was false. Never applied.
  kFailed,     // Refused or never sent. Never applied.
  // Sent, with no answer. It may have been applied, and may STILL be applied later, even after a read that
  // does not show it. Only a committed write to one of its condition keys rules that out.
  kUnknown,
};

struct KvCommit {
  KvOutcome outcome = KvOutcome::kUnknown;
  int64_t revision = 0;  // kCommitted: the mod_revision of every key written.
  Status error;          // kFailed and kUnknown: the cause.
};

// The linearizable key-value store that holds the catalog: etcd in production, FakeKvStore in tests.
//
// Every call blocks, for a few seconds at most, and any thread may call. A read that returns an error has
// no effect and can be repeated.
class KvStore {
 public:
  KvStore() = default;
  KvStore(const KvStore&) = delete;
  KvStore& operator=(const KvStore&) = delete;
  virtual ~KvStore() = default;

  // The entry, or nullopt if the key is absent.
  virtual Result<std::optional<KvEntry>> Get(const std::string& key) = 0;

  // Every entry whose key starts with `prefix`, all at one revision. `prefix` must not be empty.
  virtual Result<KvRange> List(const std::string& prefix) = 0;

  // How many writes a transaction should have at most.
  virtual size_t max_writes() const { return kMaxTransactionOperations; }

  // Sends the transaction at most once.
  virtual KvCommit Commit(const KvTransaction& transaction) = 0;

  // A lease that ends unless it is renewed within `ttl`. etcd raises anything under 2 s to 2 s, and extends
  // leases when it changes leader: use a lease for liveness and a Condition for safety.
  virtual Result<LeaseId> GrantLease(std::chrono::seconds ttl) = 0;

  // True if the lease was renewed, false if it has ended.
  virtual Result<bool> RenewLease(LeaseId lease) = 0;

  // True if the lease has ended, or should have a second ago. etcd 3.4 ends leases by the wall clock, so one
  // outlives its time by as much as that clock is set back; but it answers this by a steady clock.
  virtual Result<bool> IsLeaseOverdue(LeaseId lease) = 0;

  // Ends the lease and deletes its keys. A lease that has already ended is not an error.
  virtual Status RevokeLease(LeaseId lease) = 0;

  // Lets the store forget overwritten values from before `revision`, so that its size levels off.
  // Compacting to a revision that is already forgotten is not an error.
  virtual Status Compact(int64_t revision) = 0;
};

}  // namespace sheaf
