// Follows the source's current version from a thread of its own, and keeps the versions that the mirror reads
// from retiring.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <thread>

#include "protocol/control_client.h"

namespace sheaf {

// Any thread may call.
class SourceWatch {
 public:
  // Each answer has so many, which spares a mirror that keeps up a round trip.
  static constexpr uint32_t kKeys = 16;

  // Unless it `follows`, it asks only once a second, and so stops without waiting for a held call.
  static Result<std::unique_ptr<SourceWatch>> Start(const ClusterConfig& source, bool follows);
  SourceWatch(const SourceWatch&) = delete;
  SourceWatch& operator=(const SourceWatch&) = delete;
  ~SourceWatch() { Stop(); }

  // The leader's last answer that had a version, which is kept with `base` until the next call. If the last
  // call to it has failed, that failure. With `asked_after`, the answer is to a call that left later.
  Result<std::shared_ptr<const WatchedModel>> Take(uint64_t base, Time asked_after,
                                                   const std::function<bool()>& interrupted);
  // This too is kept until then. The leader hears of both when the version is replaced, within its grace.
  void Keep(uint64_t number);
  // Returns once the current version is another, or after about a second.
  void AwaitOtherThan(const Uid& identity);
  // Lets the source's versions go at once, and not after kReadingLasts. Nothing else may be called
  // afterwards.
  void Release();

  // The copy has this version. 0 is none.
  void NoteCopied(uint64_t number);
  // For how long the copy's version has not been known to be the source's current one.
  Duration lag() const;
  uint64_t newest() const;

 private:
  SourceWatch() = default;
  void Follow(bool follows);
  void Stop();

  const Uid job_ = Uid::New();
  std::unique_ptr<ControlClient> control_;
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  // These are guarded by mutex_.
  bool stops_ = false;
  std::set<uint64_t> keeps_;
  std::shared_ptr<const WatchedModel> latest_;
  Status failure_;
  Time asked_at_ = Time::min();  // of the last call that has ended
  bool hurries_ = false;         // someone waits for the next
  uint64_t copied_ = 0;
  std::map<uint64_t, Time> current_until_{{0, Now()}};  // by number, from the copy's on
  std::thread thread_;
};

}  // namespace sheaf
