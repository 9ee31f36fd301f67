// A node's copy of every page of erased IDs that the catalog names, on its disk and in memory. Pages come
// and go in heartbeats (control/erasure_book.h).
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/erasure_messages.h"
#include "protocol/node_messages.h"
#include "shard/catalog_keeper.h"
#include "store/env.h"

namespace sheaf {

inline constexpr std::string_view kErasedFilePrefix = "erased-";

class ErasedShelf {
 public:
  // `on_change` is called when there is more to report, or to seal with.
  ErasedShelf(NodeContext& context, Env& env, const CatalogKeeper& catalogs, std::function<void()> on_change)
      : context_(context), env_(env), catalogs_(catalogs), on_change_(std::move(on_change)) {}

  // Each is synced to the disk.
  const ErasedPages& pages() const { return pages_; }
  bool HasAllFor(const DraftRecord& draft) const;
  // Why the last try to write one of its pages failed, or ok.
  Status FailureFor(const DraftRecord& draft) const;
  Result<ErasuresReply> Answer(const GetErasures& request) const;

  // Without the pages, which TakeAsked gives. Nothing while the catalog names none, or the folder is unread.
  std::optional<ErasedPagesReport> Describe() const;
  std::vector<ErasedPage> TakeAsked() { return std::exchange(asked_, {}); }
  bool was_asked() const { return !asked_.empty(); }

  // Stores what the leader has sent. If a leader with proof has just given the known catalog, and the node
  // has all of its pages, the others go.
  void Obey(const HeartbeatReply& reply, bool is_vouched_for);
  // Reads the files that the known catalog needs.
  void Load() { Step({}); }
  // Has them read again, to find damage.
  void Scrub();

 private:
  struct Work {
    std::vector<ErasedPageHandle> to_write;
    std::vector<uint64_t> to_read;
    std::vector<uint64_t> to_remove;
  };
  struct Outcome {
    std::optional<std::set<uint64_t>> files;
    ErasedPages stored;
    std::set<uint64_t> damaged;
    std::map<uint64_t, Status> unwritten;
    bool failed = false;
  };

  void Step(Work work);
  static Outcome Perform(Env& env, const Work& work);
  void Absorb(const Work& work, Outcome outcome);

  NodeContext& context_;
  Env& env_;
  const CatalogKeeper& catalogs_;
  std::function<void()> on_change_;
  std::optional<std::set<uint64_t>> files_;  // their checksums; unknown until they have been listed
  ErasedPages pages_;
  std::map<uint64_t, Status> unwritten_;  // of the last pages that it tried to write
  std::set<uint64_t> to_check_;
  std::vector<ErasedPage> asked_;
  bool busy_ = false;
  bool reads_fail_ = false;
};

}  // namespace sheaf
