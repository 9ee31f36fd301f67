#include "protocol/control_client.h"

#include <algorithm>
#include <mutex>
#include <set>
#include <thread>
#include <utility>

#include "config/cluster_config.h"
#include "net/resolver.h"
#include "net/rpc_client.h"
#include "protocol/erasure_messages.h"
#include "protocol/restored_catalog.h"

namespace sheaf {
namespace {

constexpr Duration kCallTimeout = kControlHold + 2s;
constexpr Duration kRetryPause = 50ms;
// The leader answers for a draft that cannot begin at once, and does not hold the call.
constexpr Duration kBeginPause = 100ms;

bool IsUnanswered(const Status& status) {
  return status.code() == Code::kNotLeader || status.code() == Code::kUnavailable ||
         status.code() == Code::kDeadlineExceeded;
}

bool HasEnded(const DraftStatus& status) { return status.idle_timeout == Duration(); }

Status UnknownOutcome(const DraftRef& draft, const Status& why) {
  return Error(Code::kUnknownOutcome, "the outcome is unknown (", why.message(), "); a retry with the key ",
               draft.key, " is safe");
}

std::string After(const std::string& controller, const std::vector<std::string>& all) {
  return all[(std::ranges::find(all, controller) - all.begin() + 1) % all.size()];
}

class Controllers {
 public:
  Controllers(Security security, std::vector<std::string> configured)
      : configured_(std::move(configured)),
        resolver_(security.resolver()),
        rpc_(std::move(security), {.expected = AnyOf(Role::kController),
                                   .on_refusal = [this](const std::string& address, const Refusal&) {
                                     const std::lock_guard lock(mutex_);
                                     refusing_.insert(address);
                                   }}) {}

  std::vector<std::string> Find() {
    addresses_ = WithoutRepeats(resolver_->FindServers(configured_, Resolver::kUsualPatience));
    return addresses_;
  }

  // Once every controller has refused the hello, no election will help.
  Result<Bytes> Call(const std::string& address, uint16_t type, Bytes payload, Duration timeout) {
    Result<Bytes> reply = rpc_.Call(address, type, std::move(payload), timeout);
    const std::lock_guard lock(mutex_);
    if (reply.status().code() != Code::kUnavailable) refusing_.erase(address);
    if (!std::ranges::all_of(addresses_, [&](const std::string& each) { return refusing_.contains(each); }))
      return reply;
    refusing_.clear();
    return Error(Code::kPermissionDenied, reply.status().message());
  }

 private:
  const std::vector<std::string> configured_;
  const std::shared_ptr<Resolver> resolver_;
  std::vector<std::string> addresses_;
  std::mutex mutex_;
  std::set<std::string> refusing_;  // guarded by mutex_
  BlockingRpc rpc_;
};

void NameAttempt(BeginDraft& request) {
  if (request.key.empty()) request.key = Uid::New().ToString();
  if (request.attempt.empty()) request.attempt = Uid::New();
}

}  // namespace

Status CheckKnowsVersions(const ClusterStatus& status) {
  if (!status.cluster.empty()) return {};
  return {Code::kUnavailable, DescribeUnfounded(status.recovery.awaited_founding)};
}

Result<std::unique_ptr<ControlClient>> ControlClient::Connect(const ClusterConfig& cluster,
                                                              ControlClientOptions options) {
  if (cluster.controllers.empty())
    return Error(Code::kInvalidArgument, "the configuration lists no controllers");
  SHEAF_ASSIGN(Security security, Security::Load(cluster.credentials));
  options.model = cluster.model;
  const auto controllers = std::make_shared<Controllers>(std::move(security), cluster.controllers);
  return std::make_unique<ControlClient>(std::bind_front(&Controllers::Call, controllers),
                                         std::bind_front(&Controllers::Find, controllers),
                                         std::move(options));
}

ControlClient::ControlClient(Transport transport, Finder find, ControlClientOptions options)
    : transport_(std::move(transport)), find_(std::move(find)), options_(std::move(options)) {}

Result<Bytes> ControlClient::CallLeader(uint16_t type, const Bytes& payload) {
  const Time give_up = Now() + options_.patience;
  while (true) {
    std::string reasons;
    Status denial;
    std::string denier;
    bool accepted =
        false;  // by a standby, so a denial is the other controller's fault, such as a wrong clock
    const std::vector<std::string> controllers = find_();
    if (!Lists(controllers, leader_)) leader_ = controllers.front();
    for (size_t tried = 0; tried < controllers.size(); ++tried) {
      ++attempts_;
      Result<Bytes> reply = transport_(leader_, type, payload, kCallTimeout);
      const Code code = reply.status().code();
      if (code != Code::kPermissionDenied && !IsUnanswered(reply.status())) return reply;
      if (code == Code::kPermissionDenied) std::tie(denial, denier) = std::pair(reply.status(), leader_);
      accepted = accepted || code == Code::kNotLeader;
      reasons += Cat(tried == 0 ? "" : "; ", reply.status().message());
      leader_ = After(leader_, controllers);
      if (options_.interrupted && options_.interrupted())
        return Error(Code::kCancelled, "interrupted while waiting for a leader");
      if (code == Code::kDeadlineExceeded && Now() >= give_up) break;
    }
    if (!denial.ok() && !accepted) return denial;
    // Only a leader that takes the certificate gives a status, so it was this call that it refused.
    if (!denial.ok() && transport_(denier, kGetStatus, Encode(Empty()), kCallTimeout).ok()) return denial;
    if (Now() >= give_up)
      return Error(Code::kUnavailable, "no controller is leading, or able to act: ", reasons);
    std::this_thread::sleep_for(kRetryPause);
  }
}

template <class Reply, class Request>
Result<Reply> ControlClient::Call(uint16_t type, const Request& request) {
  SHEAF_ASSIGN(const Bytes reply, CallLeader(type, Encode(request)));
  return Decode<Reply>(reply);
}

// Each try follows a status. That finds the leader, so a dead standby leaves no doubt; it gives the ticket;
// and its roll call shows the leader the latest reads, and a node that has just stopped.
template <class Reply, class Request>
Result<Reply> ControlClient::Command(uint16_t type, Request request) {
  request.ticket.attempt = Uid::New();
  const Time give_up = Now() + options_.patience;
  bool may_have_acted = false;
  const auto fail = [&](const Status& why) {
    if (!may_have_acted)
      return why.code() == Code::kNotLeader ? Status(Code::kUnavailable, why.message()) : why;
    return Error(Code::kUnknownOutcome, "the outcome is unknown, and the change may yet be made (",
                 why.message(), ")");
  };
  while (true) {
    const Result<ClusterStatus> status = GetStatus();
    if (!status.ok()) return fail(status.status());
    request.ticket.after = status->command_count;
    const Result<Bytes> reply = transport_(leader_, type, Encode(request), kCallTimeout);
    if (reply.ok()) return Decode<Reply>(*reply);
    if (!IsUnanswered(reply.status())) return fail(reply.status());
    may_have_acted = may_have_acted || reply.status().code() != Code::kNotLeader;
    if (options_.interrupted && options_.interrupted())
      return fail(Error(Code::kCancelled, "interrupted while waiting for a leader"));
    if (Now() >= give_up) return fail(reply.status());
    if (reply.status().code() == Code::kDeadlineExceeded) leader_ = After(leader_, find_());
    std::this_thread::sleep_for(kRetryPause);
  }
}

Status ControlClient::Report(const DraftStatus& status) const {
  if (!options_.progress || options_.progress(status)) return {};
  return Error(Code::kCancelled, "interrupted while waiting");
}

Result<DraftStatus> ControlClient::Begin(BeginDraft request) {
  NameAttempt(request);
  request.model = options_.model;
  if (request.erasures && request.erasures->salt.empty()) request.erasures->salt = Uid::New();
  bool needs_admin = NeedsAdmin(request);
  const auto begin = [&] {
    Result<DraftStatus> status = Call<DraftStatus>(needs_admin ? kBeginRebalance : kBeginDraft, request);
    // Only the leader knows whether an input's erased IDs are news.
    if (status.status().code() != Code::kPermissionDenied || needs_admin || !request.erasures) return status;
    Result<DraftStatus> as_admin = Call<DraftStatus>(kBeginRebalance, request);
    needs_admin = as_admin.status().code() != Code::kPermissionDenied;
    return needs_admin ? as_admin : status;
  };
  Time give_up = Now() + options_.patience;
  Time report_at = Now() + kControlHold;
  DraftRef begun;
  while (true) {
    // Beginning again would replace a draft that was refused meanwhile, and hide the refusal.
    SHEAF_ASSIGN(DraftStatus status, begun.id.empty() ? begin() : Get(begun));
    if (status.phase == DraftPhase::kAborted) return status.error;
    if (const std::string_view option = OptionThatNeedsUpgrade(request);
        !option.empty() && !HasEnded(status) && status.level == 0) {
      std::ignore = Cancel({.key = request.key}, request.attempt);
      return Error(Code::kConflict, option, " must wait until every server runs this release");
    }
    if (status.phase != DraftPhase::kWaiting) return status;
    begun = {status.id, status.key};
    if (request.asked == Ticket() || status.ticket < request.asked) request.asked = status.ticket;
    if (status.queued) {
      give_up = Now() + options_.patience;
    } else if (Now() >= give_up) {
      return Error(Code::kUnavailable, "the ", DraftKindName(request.kind), " cannot begin: ", status.detail);
    }
    if (Now() >= report_at) {
      SHEAF_TRY(Report(status));
      report_at = Now() + kControlHold;
    }
    std::this_thread::sleep_for(kBeginPause);
  }
}

Result<DraftStatus> ControlClient::Get(const DraftRef& draft, std::optional<uint32_t> opens_part) {
  return Call<DraftStatus>(kGetDraft, GetDraft{InModel(draft), opens_part});
}

DraftRef ControlClient::InModel(DraftRef draft) const {
  draft.model = options_.model;
  return draft;
}

Result<DraftStatus> ControlClient::GetToEnd(const DraftRef& draft) {
  Result<DraftStatus> found = Get(draft);
  if (!found.ok() && IsUnanswered(found.status())) return UnknownOutcome(draft, found.status());
  return found;
}

Result<DraftStatus> ControlClient::Finish(const FinishPart& request) {
  FinishPart own = request;
  own.draft = InModel(request.draft);
  while (true) {
    SHEAF_ASSIGN(DraftStatus status, Call<DraftStatus>(kFinishPart, own));
    if (status.phase == DraftPhase::kAborted) return status.error;
    if (HasEnded(status)) {
      return Error(Code::kConflict, "draft \"", status.key, "\" was published before this attempt at part ",
                   own.number, " was confirmed, so another may have counted");
    }
    if (std::ranges::count(status.missing_parts, own.number) == 0) return status;
    own.leader = status.ticket.ballot;
  }
}

template <class Request>
Result<DraftStatus> ControlClient::AwaitPhase(uint16_t type, const Request& request, DraftPhase phase) {
  std::optional<Time> give_up;
  while (true) {
    SHEAF_ASSIGN(DraftStatus status, Call<DraftStatus>(type, request));
    if (status.phase >= phase) return status;
    SHEAF_TRY(Report(status));
    // The leader bounds the life of an open draft. One that has ended waits for nodes, which may never
    // return.
    if (!HasEnded(status) || status.phase != DraftPhase::kCommitting) continue;
    if (!give_up) give_up = Now() + options_.patience;
    if (Now() >= *give_up) return Error(Code::kUnavailable, status.detail);
  }
}

Result<uint64_t> ControlClient::Commit(const CommitDraft& request, DraftStatus* outcome) {
  // This finds the leader, and pins the draft: once it is aborted, its key may name another.
  const Result<DraftStatus> found = Get(request.draft);
  if (!found.ok()) {
    const bool refused = found.status().code() == Code::kPermissionDenied ||
                         (found.status().code() == Code::kNotFound && request.draft.id.empty());
    return refused ? found.status() : UnknownOutcome(request.draft, found.status());
  }
  const CommitDraft pinned{InModel({found->id, found->key}), request.wait_for_routers, request.input};
  const uint64_t attempts_before = attempts_;
  const Result<DraftStatus> ended = AwaitPhase(
      kCommitDraft, pinned, request.wait_for_routers ? DraftPhase::kPublished : DraftPhase::kWarming);
  if (ended.ok() && !ended->warning.empty() && options_.progress)
    options_.progress({.phase = ended->phase, .detail = ended->warning});
  if (ended.ok() && outcome != nullptr) {
    *outcome = *ended;
  } else if (ended.ok() && ended->left_out > 0 && options_.progress) {
    options_.progress({.phase = ended->phase, .detail = DescribeLeftOut(ended->number, ended->left_out)});
  }
  if (ended.ok())
    return ended->phase == DraftPhase::kAborted ? Result<uint64_t>(ended->error) : ended->number;
  // A refusal settles the matter only if no earlier attempt can have been accepted.
  // A conflict always does: the key belongs to other input.
  const Code code = ended.status().code();
  const bool refused =
      code == Code::kConflict || (attempts_ == attempts_before + 1 && code == Code::kInvalidArgument);
  return refused ? ended.status() : UnknownOutcome(pinned.draft, ended.status());
}

Result<DraftStatus> ControlClient::Cancel(const DraftRef& draft, Uid attempt, Ticket before) {
  CancelDraft request{InModel(draft), attempt, before};
  // Each new leader first gives a ticket.
  Result<DraftStatus> ended = Call<DraftStatus>(kCancelDraft, request);
  while (ended.ok() && ended->phase == DraftPhase::kWaiting) {
    request.before = ended->ticket;
    ended = Call<DraftStatus>(kCancelDraft, request);
  }
  if (ended.ok() && ended->phase < DraftPhase::kWarming) {
    request.draft.id = ended->id;
    ended = AwaitPhase(kCancelDraft, request, DraftPhase::kWarming);
  }
  if (!ended.ok()) {
    const Code code = ended.status().code();
    const bool refused =
        request.before == Ticket() && (code == Code::kNotFound || code == Code::kPermissionDenied);
    return refused ? ended.status() : UnknownOutcome(draft, ended.status());
  }
  if (ended->phase == DraftPhase::kWarming) ended->phase = DraftPhase::kPublished;
  return ended;
}

Result<uint64_t> ControlClient::BeginAndCommit(BeginDraft request, bool wait_for_routers,
                                               DraftStatus* outcome) {
  NameAttempt(request);
  const Result<DraftStatus> draft = Begin(request);
  if (options_.interrupted && options_.interrupted()) {
    // Left uncommitted, the draft would hold up its model until its idle timeout.
    SHEAF_ASSIGN(const DraftStatus ended, Cancel({.key = request.key}, request.attempt));
    return ended.phase == DraftPhase::kAborted ? Result<uint64_t>(ended.error) : ended.number;
  }
  SHEAF_TRY(draft.status());
  return Commit({{draft->id, draft->key}, wait_for_routers}, outcome);
}

Result<ClusterStatus> ControlClient::GetStatus() { return Call<ClusterStatus>(kGetStatus, Empty()); }

Result<ClusterStatus> ControlClient::GetStatusAfterChange() {
  Result<ClusterStatus> status = GetStatus();
  if (status.ok()) return status;
  return Error(Code::kUnknownOutcome, "the change was recorded, but how it went on is unknown (",
               status.status().message(), ")");
}

Result<StopVerdict> ControlClient::CanStop(std::vector<std::string> nodes, std::optional<StopTurn> turn) {
  return Call<StopVerdict>(kCheckStop, CheckStop{std::move(nodes), turn});
}

Result<KeepVersions> ControlClient::Keep(KeepVersions request) {
  request.model = options_.model;
  SHEAF_ASSIGN(KeepVersions kept, request.only_asks() ? Call<KeepVersions>(kKeepVersions, request)
                                                      : Command<KeepVersions>(kKeepVersions, request));
  if (!request.by_age || kept.by_age) return kept;
  return Error(Code::kConflict, "keeping versions by age must wait until every server runs this release");
}

Status ControlClient::Note(const NoteReading& request) { return Call<Empty>(kNoteReading, request).status(); }

Result<WatchedModel> ControlClient::Watch(WatchModel request) {
  request.model = options_.model;
  return Call<WatchedModel>(kWatchModel, request);
}

Result<ClaimedParts> ControlClient::Claim(const ClaimParts& request) {
  return Call<ClaimedParts>(kClaimParts, request);
}

Result<ErasuresReply> ControlClient::GetErased(std::optional<uint64_t> page) {
  return Call<ErasuresReply>(kGetErasures, GetErasures{.model = options_.model, .page = page});
}

Status ControlClient::Reserve(const ReserveStop& request) {
  return Command<Empty>(kReserveStop, request).status();
}

Status ControlClient::Limit(const LimitCaller& request) {
  return Command<Empty>(kLimitCaller, request).status();
}

Result<EventList> ControlClient::GetHistory() { return Call<EventList>(kGetHistory, Empty()); }

Status ControlClient::Found(const Init& request) { return Command<Empty>(kInit, request).status(); }

Status ControlClient::Decide(const Recover& request) { return Command<Empty>(kRecover, request).status(); }

Status ControlClient::Change(uint64_t version, VersionAction action) {
  return Command<Empty>(kChangeVersion, ChangeVersion{version, action}).status();
}

Status ControlClient::Drop(const std::string& model, bool force) {
  return Command<Empty>(kDropModel, DropModel{model, force}).status();
}

Status ControlClient::Change(const ChangeNode& request) {
  return Command<Empty>(kChangeNode, request).status();
}

}  // namespace sheaf
