// Whether a node has made good all that its restart cost the cluster, so that the next one may be restarted
// (journal/ready-for-the-next.md).
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "protocol/duty_origins.h"
#include "shard/copy_keeper.h"

namespace sheaf {

// It has caught up when it holds its copies of all retained versions, and has the rows of the drafts that
// were open when it returned. Only what no peer can supply is excused. A silent peer may be able to, until a
// leader says that it is absent.
class CatchUp {
 public:
  CatchUp(NodeContext& context, const CatalogKeeper& catalogs, const ControllerLink& link,
          const CopyKeeper& copies, DraftIntake& intake);

  // Its catalog is current, and others reach it. So it will miss no rows of a later draft.
  void OnReturned();
  bool has_returned() const { return has_returned_; }

  // After each Reconcile of the copies and the intake.
  void Review();

  // kUnavailable with what it still lacks.
  const Status& verdict() const { return verdict_; }
  const DutyOrigins& origins() const { return origins_; }

 private:
  // One shard of a draft that was open when the node returned.
  struct OldDraft {
    std::map<std::string, Uploads> peers_uploads;  // as each last said
    std::set<Uid> missed;                          // the uploads that a peer had begun before this node
  };
  // A copy, and whether it is published. A peer that lacked a candidate may have sealed it since.
  using Question = std::pair<CopyKey, bool>;
  struct Gap {
    Duty duty;
    CopyReport report;

    Question question() const { return {duty.key, duty.draft == nullptr}; }
  };

  std::vector<Gap> FindGaps() const;
  bool IsExcused(const Gap& gap) const;
  bool HasRegained(const DraftKey& key, const OldDraft& old, const std::vector<Gap>& gaps) const;
  Uploads LackedUploads(const DraftKey& key, const OldDraft& old, const std::string& peer) const;

  void KeepAsking();
  void AskForCopy(const Question& question, const std::string& peer);
  void AskForUploads(const DraftKey& key, const std::string& peer);
  void OnUploads(const DraftKey& key, const std::string& peer, const Uploads& uploads);
  void Ask(const std::string& peer, uint16_t type, const CopyKey& key, Bytes request, ReplyTask done);

  NodeContext& context_;
  const CatalogKeeper& catalogs_;
  const ControllerLink& link_;
  const CopyKeeper& copies_;
  DraftIntake& intake_;

  bool has_returned_ = false;
  DutyOrigins origins_;
  Status verdict_{Code::kUnavailable, "it is starting"};
  std::map<Question, std::set<std::string>> peers_without_;      // for each copy that it lacks
  std::map<DraftKey, OldDraft> old_drafts_;                      // until it has regained their rows
  std::set<std::tuple<std::string, uint16_t, CopyKey>> asking_;  // questions in flight
};

}  // namespace sheaf
