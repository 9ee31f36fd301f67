// Gets one shard's rows of a draft from its twins in other whole lanes, while the writers still send them.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/number_set.h"
#include "protocol/write_messages.h"
#include "shard/catalog_keeper.h"
#include "shard/peer_messages.h"
#include "store/seal_spec.h"

namespace sheaf {

// Writers send only to the first lane. Lane l follows lane (l - 1) / 2, so no node sends a row more than
// about twice, and a row makes a few hops. A node asks its source what has come, and then for those messages,
// under the writer's own numbers. So any holder of any twin can take over at any message, no node waits for a
// slower follower, and the seal checks the writer's tally as ever. See journal/one-upload-for-all-lanes.md.
class DraftFollower : public std::enable_shared_from_this<DraftFollower> {
 public:
  struct Intake {
    std::function<void(WriteRows, ReplyTask)> write;
    std::function<void(FinishUpload)> finish;
    std::function<bool(const Uid& upload)> has_finished;
    std::function<void()> on_change;  // of is_advancing()
  };

  static bool IsNeeded(const DraftRecord& draft, uint32_t shard) {
    return draft.part_count > 0 && shard >= draft.plan.written_shards();
  }

  DraftFollower(NodeContext& context, const CatalogKeeper& catalogs, DraftKey key, Intake intake)
      : context_(context), catalogs_(catalogs), key_(key), intake_(std::move(intake)) {}

  void Start() { BeginRound(round_); }
  // None of the intake's functions is called afterwards.
  void Stop() { stopped_ = true; }
  // The draft takes no more rows from writers, so whatever is missing is there to be had.
  void OnSealing();

  // Until it has all parts of a sealing draft, or has got nothing for one for a while.
  bool is_advancing() const { return is_advancing_; }

 private:
  struct Source {
    std::string address;
    uint32_t shard = 0;
  };
  struct Progress {
    NumberSet written;
    std::optional<uint64_t> end;  // and the tally that a source gave for it
    std::vector<TableTally> tally;

    uint64_t FirstMissing() const { return written.Contains(0) ? *written.EndOfRun(0) + 1 : 0; }
  };

  std::optional<Source> ChooseSource(const DraftRecord& draft);
  void TryAnotherSourceAfter(Duration wait);
  void TakeTurn(uint64_t turn);
  void BeginRound(uint64_t round);
  void OnListed(uint64_t round, Result<FollowedDraft> listed);
  void AskForMore();
  void OnRows(uint64_t round, const Uid& upload, const UploadProgress& listed, uint64_t sequence,
              Result<ReplayedRows> rows);
  void OnDone(uint64_t round, bool is_ok);
  void EndRound();
  void ReviewAdvance(const DraftRecord* draft);

  NodeContext& context_;
  const CatalogKeeper& catalogs_;
  const DraftKey key_;
  const Intake intake_;
  bool stopped_ = false;
  bool is_sealing_ = false;
  bool is_advancing_ = true;
  Time advanced_at_;
  std::map<Uid, Progress> uploads_;  // the unfinished ones

  // Even turns go to its usual source, and odd ones to each of the others. A turn lasts while it brings rows.
  uint64_t turn_ = 0;
  Duration wait_{};
  uint64_t finished_there_ = 0;                   // as the usual source last said
  std::set<std::pair<Uid, uint64_t>> under_way_;  // messages that some source owes
  uint64_t trials_ = 0;
  uint64_t fetched_bytes_ = 0;  // since a trial of another began or ended

  // Of one round.
  uint64_t round_ = 0;
  Source source_;
  Uploads wanted_;
  std::optional<uint64_t> next_;  // of the first of those
  size_t in_flight_ = 0;
  bool has_gained_ = false;
  bool has_failed_ = false;
};

}  // namespace sheaf
