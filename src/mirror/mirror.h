// Copies a model to another cluster, as a client of both (journal/mirror.md). All that it must remember is in
// the copy's catalog, so any number may run at once, and any may die.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "mirror/part_copier.h"
#include "mirror/source_watch.h"
#include "protocol/erasure_reader.h"

namespace sheaf {

inline constexpr uint32_t kMostMirrorStreams = 64;

struct MirrorOptions {
  // Client configurations, or local clusters' folders. Both need the read and the publish right.
  std::string source;
  std::string copy;
  std::string model = kDefaultModelName;
  bool follows = false;
  bool overwrites = false;
  uint32_t streams = 8;     // how many parts it carries at once
  uint32_t min_copies = 0;  // as in PublishOptions
  // Both are called on any thread.
  std::function<void(const std::string&)> notice = [](const std::string&) {};
  std::function<bool()> interrupted = [] { return false; };
};

struct Mirrored {
  uint64_t version = 0;  // the copy's; 0 if it was interrupted before it knew
  std::string source_cluster;
  uint64_t source_version = 0;
};

class Mirror {
 public:
  // Reads the configurations.
  static Result<std::unique_ptr<Mirror>> Connect(MirrorOptions options);

  // Returns once the copy has the version that was current when it began, or a later one. If it follows, it
  // outwaits every failure but a refusal, and returns when it is interrupted.
  Result<Mirrored> Run();

  // For any thread.
  const SourceWatch& source() const { return *watch_; }
  const Moved& moved() const { return moved_; }
  uint64_t copied_version() const { return copied_; }  // the source's number
  uint64_t failures() const { return failures_; }

 private:
  explicit Mirror(MirrorOptions options) : options_(std::move(options)) {}

  PublisherOptions OptionsFor(const std::string& cluster);
  // Gives true if the copy needs nothing more for now. A refusal goes to `refusal_` too.
  Result<bool> Step();
  Result<CopyJob> Begin(const WatchedModel& source, const WatchedModel& copy, CopyStanding standing);
  Result<std::optional<ErasureEdit>> ReadErasures(const WatchedModel& source, const WatchedModel& copy,
                                                  CopyStanding standing);
  Result<CopyJob> Join(const WatchedModel& source, const WatchedModel& copy);
  // Whether another mirror or publisher has got in first, which is no failure.
  bool WasOvertaken(const WatchedModel& copy);
  Result<WatchedVersion> FindInSource(const WatchedModel& source, const VersionId& id);
  Status WriteParts(const CopyJob& job);
  Result<PartCopier*> CopierOf(size_t stream);
  void GiveUp(const DraftRef& draft);

  const MirrorOptions options_;
  const Uid job_ = Uid::New();
  const std::shared_ptr<SenderPool> pool_ = std::make_shared<SenderPool>();
  Moved moved_;
  std::atomic<uint64_t> copied_ = 0;
  std::atomic<uint64_t> failures_ = 0;
  std::atomic<bool> abandons_parts_ = false;
  std::unique_ptr<SourceWatch> watch_;
  std::unique_ptr<ControlLink> source_;
  std::unique_ptr<ControlLink> copy_;
  std::vector<std::unique_ptr<PartCopier>> copiers_;
  ErasureReader erasures_;
  Mirrored mirrored_;
  uint64_t goal_ = 0;  // the source's version when it was first heard
  Status refusal_;
  std::optional<WatchedVersion> last_target_;  // usually the next base, which saves a round trip
  Uid troubled_draft_;
  int troubles_ = 0;  // of that draft
};

}  // namespace sheaf
