// Blocking calls to the control plane, for publishers and operators.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "protocol/admin_messages.h"
#include "protocol/draft_messages.h"
#include "protocol/mirror_messages.h"

namespace sheaf {

struct ClusterConfig;
struct ErasuresReply;

struct ControlClientOptions {
  // How long a call keeps looking for a leader, and how long Begin waits for a draft that is not queued.
  Duration patience = 20s;
  // Told each status that is not the last, about once a second. Returning false ends the wait with
  // kCancelled; the draft is left as it is.
  std::function<bool(const DraftStatus&)> progress;
  // Polled while no leader answers. Returning true ends the wait in the same way.
  std::function<bool()> interrupted;
  // Of every draft that it begins or names. Connect() takes the configuration's.
  std::string model = kDefaultModelName;
};

// kUnavailable if the status is a leader's that has no catalog. It then lists no model or
// version, though there may be some.
Status CheckKnowsVersions(const ClusterStatus& status);

// Finds the leader, and repeats a call across timeouts and changes of leader. One thread may call at a time.
class ControlClient {
 public:
  // Sends one message to the controller at this address, and waits for its reply.
  using Transport = std::function<Result<Bytes>(const std::string& controller, uint16_t type, Bytes payload,
                                                Duration timeout)>;
  // The controllers' addresses as they are now: at least one.
  using Finder = std::function<std::vector<std::string>()>;

  // Fails only on a bad configuration: no controller need be up yet.
  static Result<std::unique_ptr<ControlClient>> Connect(const ClusterConfig& cluster,
                                                        ControlClientOptions options = {});
  ControlClient(Transport transport, Finder find, ControlClientOptions options);

  // Waits until the draft is past kWaiting. An empty key or attempt is replaced by a random one. A retry may
  // find any later phase; from kCommitting on, skip the rows and call Commit. An aborted draft is returned as
  // its error.
  Result<DraftStatus> Begin(BeginDraft request);

  // The draft's status, whatever it is. A writer calls this well within the idle timeout.
  Result<DraftStatus> Get(const DraftRef& draft, std::optional<uint32_t> opens_part = std::nullopt);

  // The same, before a commit or a cancel: an earlier one may have been accepted, so no answer is
  // kUnknownOutcome.
  Result<DraftStatus> GetToEnd(const DraftRef& draft);

  // An aborted draft is returned as its error, and a published one as kConflict.
  Result<DraftStatus> Finish(const FinishPart& request);

  // Waits for the outcome and returns the version's number. kUnknownOutcome means that the control plane
  // could not say, and a retry with the same key is safe. After any other error the draft was not published.
  // `outcome` gets the last status. Without it, `progress` is told of any rows that were left out.
  Result<uint64_t> Commit(const CommitDraft& request, DraftStatus* outcome = nullptr);

  // Waits for the outcome: kAborted, or kPublished if it was too late. Without an id, it ends every attempt
  // with the key that has reached the leader, or else only the call to Begin that had this `attempt`.
  Result<DraftStatus> Cancel(const DraftRef& draft, Uid attempt = {}, Ticket before = {});

  // Begin, then Commit, for a draft that needs no rows from the caller: any but a publish of rows.
  Result<uint64_t> BeginAndCommit(BeginDraft request, bool wait_for_routers = true,
                                  DraftStatus* outcome = nullptr);

  Result<ClusterStatus> GetStatus();
  // For a command that has been confirmed. It fails only with kUnknownOutcome, since other codes would say
  // that nothing has changed.
  Result<ClusterStatus> GetStatusAfterChange();
  Result<StopVerdict> CanStop(std::vector<std::string> nodes, std::optional<StopTurn> turn = {});
  Result<EventList> GetHistory();
  Status Note(const NoteReading& request);
  Result<WatchedModel> Watch(WatchModel request);
  Result<ClaimedParts> Claim(const ClaimParts& request);
  // For an ErasureReader.
  Result<ErasuresReply> GetErased(std::optional<uint64_t> page);

  // Commands. After kUnknownOutcome one may take effect, until a later one on the same subject has. After any
  // other error it never will.
  Status Found(const Init& request);
  Status Change(const ChangeNode& request);
  Status Change(uint64_t version, VersionAction action);
  Status Drop(const std::string& model, bool force);
  Status Decide(const Recover& request);
  Result<KeepVersions> Keep(KeepVersions request);
  Status Reserve(const ReserveStop& request);
  Status Limit(const LimitCaller& request);

 private:
  Result<Bytes> CallLeader(uint16_t type, const Bytes& payload);
  template <class Reply, class Request>
  Result<Reply> Call(uint16_t type, const Request& request);
  template <class Reply, class Request>
  Result<Reply> Command(uint16_t type, Request request);
  // Repeats a commit or a cancel until the draft has reached `phase` or a later one.
  template <class Request>
  Result<DraftStatus> AwaitPhase(uint16_t type, const Request& request, DraftPhase phase);
  DraftRef InModel(DraftRef draft) const;
  Status Report(const DraftStatus& status) const;

  Transport transport_;
  Finder find_;
  ControlClientOptions options_;
  std::string leader_;     // the controller to try first
  uint64_t attempts_ = 0;  // messages sent so far
};

}  // namespace sheaf
