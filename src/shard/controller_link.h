// A node's side of the heartbeats in protocol/node_messages.h.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "protocol/node_messages.h"
#include "shard/catalog_keeper.h"
#include "shard/erased_shelf.h"
#include "shard/page_shelf.h"
#include "shard/witness.h"

namespace sheaf {

// Keeps one heartbeat outstanding with the leading controller, and passes on what its replies ask.
class ControllerLink {
 public:
  static constexpr Duration kContactTimeout = kHeartbeatTimeout + 500ms;

  // `describe` fills in a heartbeat's copies, drafts and usage.
  ControllerLink(NodeContext& context, CatalogKeeper& catalogs, Witness& witness, PageShelf& shelf,
                 ErasedShelf& erased, std::function<void(Heartbeat&)> describe);

  void Start();

  // Sends a heartbeat early if the node has anything new to say.
  void Nudge();
  // Sends one at once, if a leader is in contact. Returns the number of the first that is sent from now on.
  uint64_t SendNow();
  // Sends one likewise, and calls `done` once the leader has it, or no leader answers.
  void TellLeader(std::function<void()> done);
  // From now on, heartbeats say that the process has stopped serving.
  void NoteLeft() { has_left_ = true; }

  // Whether a leader has answered lately.
  bool in_contact() const;

  // Whether it has since tried each controller in vain.
  bool finds_no_leader() const { return failures_ >= controllers_.size(); }

  // Whether a leader has lately said that the witnesses have proved its catalog.
  bool vouched() const;
  // The same, though most of them may since have gone. No other leader of its etcd can know better.
  bool has_proven_leader() const;
  // By LeaseNow(): until when a leader's vouching lasts. It counts only if the node took the catalog that
  // came with it, and only for that cluster: a leader that finds etcd empty vouches for having none.
  Time lease_end() const;
  // Whether it should have been renewed by now.
  bool is_late() const;
  // The last that a leader has named (HeartbeatReply).
  uint64_t overdue() const { return overdue_; }
  const std::set<std::string>& absent_peers() const { return absent_peers_; }
  bool witnesses_lost() const { return witnesses_lost_; }
  // Why the last leader would not use this node: kOtherCluster or kOtherHistory. Otherwise ok.
  const Status& refusal() const { return refusal_; }
  // The process at this address would not connect, since it is of another cluster.
  // `is_heir` if that was restored from this node's.
  void OnOtherCluster(const std::string& address, bool is_heir, const std::string& why);
  // Whether an heir's leader has refused the node since one last vouched for it.
  bool refused_by_heir() const { return refused_by_heir_; }

  // Of the restore that is under way, by a leader's last word or by a blank catalog.
  const Uid& awaited_founding() const {
    return awaited_founding_.empty() ? catalogs_.known().awaited_founding : awaited_founding_;
  }

  const ErasedShelf& erased() const { return erased_; }
  const Uid& incarnation() const { return incarnation_; }

  // A leader that does not hear this node has said where it is.
  void OnLeaderAt(const std::string& address);

  // The address of the controller that is believed to lead.
  const std::string& leader() const { return target_; }

 private:
  struct Answer {
    uint64_t sequence;
    std::string target;
    Uid cluster;   // of the catalog that the heartbeat reported
    Time sent_at;  // this and the other times here are by LeaseNow()
    Result<HeartbeatReply> reply;
  };

  Heartbeat Compose() const;
  void Send();
  void SendAfter(Duration delay);
  void AwaitAnswer(uint64_t heartbeat, std::function<void()> done);
  void OnAnswer(Answer answer);
  void TakeAnswer();
  void OnReply(uint64_t sequence, const Uid& cluster, Time sent_at, const HeartbeatReply& reply);
  bool Obey(const HeartbeatReply& reply, const Uid& reported_cluster, Time given_at);
  bool IsRecent(std::optional<Time> time) const;
  void SetRefusal(const Status& refusal);
  void FindControllers();
  void OnFailure(const Status& error);

  NodeContext& context_;
  CatalogKeeper& catalogs_;
  Witness& witness_;
  PageShelf& shelf_;
  ErasedShelf& erased_;
  std::function<void(Heartbeat&)> describe_;
  Uid incarnation_;

  std::vector<std::string> configured_;   // the controllers that the configuration stands for
  std::vector<std::string> named_;        // by the last leader
  std::vector<std::string> controllers_;  // both
  std::string target_;
  std::optional<Answer> waiting_;  // for its catalog to be read
  size_t failures_ = 0;            // in a row
  uint64_t sequence_ = 0;          // of the last heartbeat sent; only its answer leads to the next
  uint64_t answered_ = 0;          // the highest sequence that was answered
  uint64_t session_ = 0;
  uint64_t overdue_ = 0;
  std::set<std::string> absent_peers_;
  bool witnesses_lost_ = false;
  Uid awaited_founding_;
  uint64_t news_sent_ = 0;  // NewsIn the last heartbeat
  bool send_catalog_ = false;
  bool send_witnessed_ = false;
  bool catching_up_ = true;
  bool has_left_ = false;
  bool nudged_ = false;
  uint64_t fruitless_ = 0;  // quick answers in a row
  bool backing_off_ = false;
  std::optional<Time> heard_at_;
  std::optional<Time> proven_at_;
  std::optional<Time> vouched_at_;
  std::optional<Time> leased_at_;
  Uid leased_cluster_;
  bool refused_by_heir_ = false;
  std::optional<int64_t> clock_offset_s_;  // of the wall clock from Now()
  int64_t leapt_unix_s_ = 0;
  Status refusal_;
};

}  // namespace sheaf
