// Every rule for a batch that is not simply answered. It owns no socket, thread or clock.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "engine/inquiry.h"
#include "engine/pending_batch.h"

namespace sheaf {

// A batch makes one at its first anomaly: a reply that is partial, doubted or tells of a newer version, a
// call that fails, a lookup that is refused or cancelled, or its timer.
//
// From then on each lookup is answered as soon as its own calls are, and Inquiry lets it. The batch starts
// again if its version is superseded, if its servers have moved, or if the nodes can give what the routers
// cannot.
class Recovery {
 public:
  using Call = PendingBatch::Call;

  struct StartAgain {
    uint64_t min_version = 0;  // which a server requires, if it is not 0
  };

  explicit Recovery(PendingBatch& batch) : batch_(batch), context_(batch.context()), inquiry_(batch) {}

  // These three are as for HedgedCaller::Call. The batch has taken the rows of a reply that is whole.
  Status OnReply(Call& call, const ShardReplyHeader& header, Frame& reply, PeerId peer);
  void OnRemoved(const Status& refusal, PeerId peer) { inquiry_.OnRemoved(refusal, peer); }
  void OnEnd(Call& call, const Status& ended);
  void OnRouterAwaitsASilentShard() {
    router_awaits_a_shard_ = true;
    batch_.NoteNews();
  }

  // Moves the lookups that have nothing more to wait for to `answered`. The rest wait for the batch's next
  // review, unless they are to start again.
  std::optional<StartAgain> Decide(Time now, Answers& answered);

 private:
  struct LostShard {
    uint32_t shard;
    bool refused;  // or else out of reach
  };
  // The fullest of a call's replies that lacked rows.
  struct Part {
    Bytes reply;
    size_t lacking = SIZE_MAX;
  };

  void KeepPart(uint32_t call, const ShardReplyHeader& header, Bytes reply);
  void UsePart(uint32_t call, Part& part);
  // For a batch that every router has let down: when it could call the shards instead.
  PathChooser::Reach WayRoundRouters(Time now);
  bool ShouldPlanAgain(Time now);
  void Settle(Time now, Answers& answered);
  // Null if it should wait.
  AnswerPtr AnswerOf(const PendingBatch::Entry& entry, Time now);

  // What a router tells its client.
  Status WhyUnrelayed(const Call& call, Time now) const;

  bool AwaitsARouter() const;
  // When routers that are on trial have failed it, or kNever.
  Time EndOfTrial() const;
  // Whether no router in reach had all the rows of some call, or it has failed because one had not.
  bool RoutersLackAShard(Time now) const;
  // Likewise for the version or its model, and of questions too.
  bool RoutersLackTheVersion() const;
  // One with no connected replica.
  bool CallsAShardOutOfReach() const;
  // None of the routers that it knew of is connected, and there are others now.
  bool CallsRoutersThatMoved() const;
  // Whether a call that has no answer has been refused so, by a router or else by a shard node.
  bool WasRefused(bool routed, Code code) const;

  PendingBatch& batch_;
  const BatchContext& context_;
  Inquiry inquiry_;
  std::map<uint32_t, Part> parts_;      // by call
  std::vector<LostShard> lost_shards_;  // since the last review
  bool router_awaits_a_shard_ = false;
  bool awaits_nodes_ = false;  // connections are being made that would let it start again
};

}  // namespace sheaf
