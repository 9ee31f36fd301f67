// The life of drafts, from begin to published or aborted. Each step is an edit to the catalog, so a new
// leader carries on where the last one stopped.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/cache_warming.h"
#include "control/durability.h"
#include "control/grace.h"
#include "control/lane_change.h"
#include "control/term.h"
#include "protocol/draft_messages.h"

namespace sheaf {

// Ends one of the catalog's drafts. Its number, if it has taken one, is never given again.
void AbortDraft(const Term& term, Catalog& catalog, const DraftRecord& draft, const Status& why);

class Publication {
 public:
  explicit Publication(Term& term) : term_(term) {}

  // Each request edits the catalog. Once that is saved, Describe gives the answer.
  //
  // Begin returns a status instead if there is no draft to describe: for a dry run, or while it has to wait.
  Result<std::optional<DraftStatus>> Begin(const BeginDraft& request, const ModelScope& scope);
  void Touch(const DraftRef& ref, std::optional<uint32_t> opens_part = std::nullopt);
  Status Finish(const FinishPart& request);
  Status Commit(const CommitDraft& request);
  // It too returns a status if there is no draft to describe.
  Result<std::optional<DraftStatus>> Cancel(const CancelDraft& request);

  void Tick();
  // After each change of term.saved.
  void OnSaved();

  // These go by the saved catalog. kNotFound if it knows of no such draft.
  Result<DraftStatus> Describe(const DraftRef& ref) const;
  DraftStatus Summarize(const DraftRecord& draft) const;
  // The routers that some command still waits for.
  std::vector<NodeInfo> LaggingRouters() const;
  // None if commands would not wait for that router.
  std::optional<LeaseTerms> TermsFor(const std::string& router) const;
  // A caller is being told that every reader has the version.
  void OnConfirmed(uint64_t number);
  // No router gets a lease from now on without a view of the saved catalog. Returns when the older ones end.
  Time RequireView();
  bool RoutersLackView() const;
  // For HeartbeatReply. 0 if there is none yet.
  uint64_t overdue() const { return overdue_; }
  uint64_t hold_after() const { return warming_.hold_after(); }
  CutOverTimes cut_overs() const { return cut_overs_.Tell(term_.now()); }

 private:
  // What this leader knows of an open draft beyond the catalog.
  struct Progress {
    Time began;
    Time touched;
    // The holders have yet to have their say on memory. An earlier leader's draft may already have writers.
    bool reserving = false;
    // How often each part has been opened. Unknown for an earlier leader's draft.
    std::optional<std::vector<uint32_t>> opens;
    std::optional<Time> senderless_since;
    std::optional<DurabilityWatch> watch;
    StragglerWait for_reservations;
    std::optional<Time> room_made_at;  // unless the holders have tried again since
    bool is_last_wait_for_room = false;
    std::optional<LaneTurns> turns;  // for a lane change
    Time sealing_since;              // of its candidate, if this leader made that
  };

  Progress& ProgressOf(const DraftRecord& draft);
  DraftRecord* FindOpen(const DraftRef& ref);
  void NoteWaiter(const DraftRecord& waiter);

  // Each returns why the draft must be aborted, or else ok. Publish ends the draft.
  Status Advance(DraftRecord& draft);
  Status AdvanceWriting(DraftRecord& draft);
  Status EraseWithoutVersion(DraftRecord& draft);
  Status CheckReservations(DraftRecord& draft);
  bool AwaitsRoom(DraftRecord& draft);
  Status AssignSenders(DraftRecord& draft);
  bool WaitsInLine(const DraftRecord& draft);
  Status StartSealing(DraftRecord& draft);
  Status AdvanceCandidate(DraftRecord& draft);
  Status AdvanceLaneChange(DraftRecord& draft, bool is_durable);
  void SpreadLanes(const VersionRecord& published);
  bool HasTurn(const DraftRecord& draft) const;
  Status Propose(DraftRecord& draft);
  void Publish(DraftRecord& draft);

  Result<DraftStatus> DescribeEnded(const DraftRef& ref) const;
  DraftStatus DescribeOutcome(const DraftOutcome& outcome) const;
  std::optional<std::string> AwaitRecord(uint64_t number, bool patient) const;
  std::optional<std::string> AwaitRequirement(uint64_t number, Time decided) const;
  void NoteRetirements();
  void NoteDecisions();
  void NoteCurrent();
  void NoteOverdue();

  Term& term_;
  std::map<Uid, Progress> progress_;
  // By model and key: when a request was last told to wait.
  std::map<std::pair<std::string, std::string>, Time> waiting_;
  // By model: when a rebalance last had to wait for deltas, which may come without a gap unless they wait
  // too.
  std::map<std::string, Time> rebalances_;
  // When this leader first saved a catalog with each newest number. That also dates any that it had not seen.
  std::map<uint64_t, Time> decided_at_;
  Time decisions_noted_at_;
  uint64_t long_decided_ = 0;               // numbers up to this are no longer in there
  std::map<uint64_t, Time> current_since_;  // of the versions that are not overdue yet
  uint64_t overdue_ = 0;
  std::set<uint64_t> retained_;
  Time retired_at_ = Time::min();  // when one of those last went
  std::set<uint64_t>
      fully_copied_;  // the retained versions that this leader published with the copies asked for
  LeaseTerms terms_;
  Time older_terms_end_;
  LaneTrimmer trimmer_;
  CacheWarming warming_;
  Graces graces_;
  CutOverPlan cut_overs_;
};

}  // namespace sheaf
