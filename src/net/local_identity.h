// Who one server process, or one client object, says that it is.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/number_set.h"
#include "net/hello.h"

namespace sheaf {

// Shared by all of its owner's connections. Any thread may call anything.
class LocalIdentity {
 public:
  static constexpr size_t kMaxRefusalsKept = 16;

  class Observer {
   public:
    virtual ~Observer() = default;
    // On the thread that changed it, with no lock held.
    virtual void OnClusterChanged() = 0;
  };

  explicit LocalIdentity(Hello self);

  Hello hello() const;
  ClusterId cluster() const { return hello().cluster; }
  Uid origin() const;  // of cluster()
  bool founded() const { return founded_.load(std::memory_order_relaxed); }
  // Connections whose peer contradicts the new value end: once this returns, none of them sends a frame or
  // begins to hand one over. The other peers are told before any later frame.
  void SetCluster(const ClusterId& cluster);
  void SetFounding(Uid founding, std::vector<Uid> ancestors = {});

  // A shard node's. It refuses controllers below that, so that one which cannot read its catalog makes way.
  void SetCatalogLevel(uint32_t level);
  uint32_t catalog_level() const { return catalog_level_; }

  // Whether the first server that knows what this side does not, the name or the founding, settles it. So it
  // is for clients and routers, unless they turn it off to decide for themselves.
  void BindToFirstAnswer(bool bind);

  // What every reply on an accepted connection says from now on. It costs one store.
  void SetHealth(Health health) { health_.store(health, std::memory_order_release); }
  // Until the next SetHealth(). It never hides a worse word, since callers believe an overloaded server.
  void NoteOverload();
  // When a router last had only the word of nodes that are cut off. Its replies say so for a while after.
  std::atomic<Time>& doubted_at() { return doubted_at_; }
  Health health(Time now = Now()) const;
  // A shard node's, by LeaseNow(). From then on it says that it is cut off, whichever of its threads have
  // run.
  void SetLeaseEnd(Time end) { lease_end_ = end; }

  // A caller has had a view with this founding and version. Only those with this side's present founding
  // count as seen. With an empty founding, it was only named.
  void NoteSeen(const Uid& founding, uint64_t version);
  // Of those that came with no founding. They may be of any cluster, or of none.
  uint64_t highest_named() const { return highest_named_.load(std::memory_order_relaxed); }
  uint64_t highest_seen() const { return highest_seen_.load(std::memory_order_relaxed); }
  // The same, with the founding that it belongs to.
  std::pair<Uid, uint64_t> Seen() const;
  // Which numbers the cluster has skipped.
  void SetSkipped(NumberSet skipped);
  // The highest of those that a caller has since seen or named, so that no higher claim hides it.
  uint64_t NamedSkipped() const;

  // The peers that were refused at the hello in the last few minutes, oldest first, each once.
  std::vector<Refusal> RecentRefusals() const;

  // For connections.
  uint64_t changes() const { return changes_.load(std::memory_order_acquire); }
  void Observe(std::weak_ptr<Observer> observer);
  void NoteAnswer(const ClusterId& answer);
  // Whether it is news.
  bool NoteRefusal(const Refusal& refusal);

 private:
  template <class Edit>
  void Change(Edit edit);

  mutable std::mutex mutex_;
  Hello self_;                                      // guarded by mutex_
  NumberSet skipped_;                               // guarded by mutex_
  uint64_t named_skipped_ = 0;                      // guarded by mutex_
  bool binds_;                                      // guarded by mutex_
  std::deque<std::pair<Time, Refusal>> refusals_;   // guarded by mutex_
  std::vector<std::weak_ptr<Observer>> observers_;  // guarded by mutex_; the dead are swept out now and then
  size_t sweep_at_ = 0;                             // guarded by mutex_
  std::atomic<uint64_t> changes_ = 0;
  std::atomic<uint64_t> highest_named_ = 0;  // written under mutex_
  std::atomic<uint64_t> highest_seen_ = 0;   // written under mutex_
  std::atomic<uint32_t> catalog_level_ = kLowestLevel;
  std::atomic<bool> founded_;
  std::atomic<Health> health_ = Health::kServing;
  std::atomic<Time> doubted_at_ = Time::min();
  std::atomic<Time> lease_end_ = kNever;
};

}  // namespace sheaf
