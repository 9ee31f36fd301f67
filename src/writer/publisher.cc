#include <map>

#include "input/conflict.h"
#include "input/version_folder.h"
#include "writer/begin_request.h"
#include "writer/control_link.h"
#include "writer/erasure.h"
#include "writer/guarded_publisher.h"
#include "writer/part_upload.h"
#include "writer/publish.h"
#include "writer/verify.h"

namespace sheaf {
namespace {

// A draft that cannot be cancelled in this time is left to its idle timeout.
constexpr Duration kCleanupPatience = 3s;

Status CheckOptions(const Input& input, const PublishOptions& options) {
  if (!options.diff || !input.delta) return {};
  return Error(Code::kInvalidArgument, "a diff takes whole tables, so it cannot be a delta too");
}

Result<DraftRef> ParseRef(const DraftInfo& draft) {
  const std::optional<Uid> id = Uid::Parse(draft.id);
  if (!id || id->empty())
    return Error(Code::kInvalidArgument, "the attempt \"", draft.id,
                 "\" is not one that beginning a draft gave");
  return DraftRef{.id = *id, .key = draft.key};
}

class ClusterPublisher final : public Publisher {
 public:
  ClusterPublisher(std::shared_ptr<ControlLink> link, std::shared_ptr<SenderPool> pool)
      : link_(std::move(link)), pool_(std::move(pool)) {}

  Result<DraftInfo> Begin(const DraftSpec& spec) override {
    SHEAF_ASSIGN(const DraftStatus draft, link_->Begin(MakeBeginRequest(spec)));
    begun_[draft.key] = draft.id;
    DraftInfo info{.key = draft.key, .id = draft.id.ToString()};
    if (IsCommitted(draft.phase)) {
      SHEAF_ASSIGN(info.published, AwaitCommit(RefOf(draft)));
    }
    return info;
  }

  Result<std::unique_ptr<PartWriter>> OpenPart(const std::string& key, uint32_t part) override {
    SHEAF_ASSIGN(DraftStatus draft, link_->control().Get(RefOf(key), part));
    // A part has a link of its own, which may be that of an earlier part that is gone.
    std::shared_ptr<ControlLink> own_link = last_parts_link_;
    if (own_link.use_count() != 2 || own_link->TakeInterrupted()) {
      SHEAF_ASSIGN(own_link, ControlLink::Connect(link_->cluster(), link_->options()));
      last_parts_link_ = own_link;
    }
    SHEAF_ASSIGN(std::unique_ptr<PartWriter> writer,
                 PartUpload::Open(std::move(own_link), std::move(draft), part, pool_));
    return writer;
  }

  Result<Published> Commit(const std::string& key) override {
    // Fixing the draft's identity first keeps this commit off a later draft that takes the same key.
    SHEAF_ASSIGN(const DraftStatus draft, link_->control().GetToEnd(RefOf(key)));
    SHEAF_ASSIGN(const uint64_t version, AwaitCommit(RefOf(draft)));
    return Published{.version = version, .repeated = IsCommitted(draft.phase), .erased_rows = left_out_};
  }

  Status Cancel(const std::string& key) override { return End({.key = key}); }

  Status Discard(const DraftInfo& draft) override {
    SHEAF_ASSIGN(const DraftRef ref, ParseRef(draft));
    // Other ranks may still be waiting to join it, and would begin another.
    SHEAF_ASSIGN(const DraftStatus found, link_->control().GetToEnd(ref));
    return End(ref, found.ticket);
  }

  Status Join(const DraftInfo& draft) override {
    SHEAF_ASSIGN(const DraftRef ref, ParseRef(draft));
    SHEAF_ASSIGN(const DraftStatus found, link_->control().Get(ref));
    if (found.key != draft.key)
      return Error(Code::kInvalidArgument, "the attempt ", draft.id, " is of the key \"", found.key, "\"");
    begun_[draft.key] = ref.id;
    return {};
  }

  Result<Published> PublishFolder(const std::string& path, const FolderOptions& folder,
                                  const PublishOptions& options,
                                  const std::vector<std::string>& drop) override {
    Input input;
    if (!path.empty() || drop.empty()) {
      SHEAF_ASSIGN(input, ScanVersionFolder(path, folder, link_->options().interrupted));
    }
    input.drop = drop;
    return Publish(input, options);
  }

  Result<Published> Rollback(const RollbackOptions& options) override {
    SHEAF_ASSIGN(const uint64_t version, link_->control().BeginAndCommit({.key = options.key,
                                                                          .kind = DraftKind::kRollback,
                                                                          .base = options.base,
                                                                          .rollback_to = options.to,
                                                                          .restored = options.tables}));
    return Published{.version = version};
  }

  Status KeepVersions(std::chrono::seconds every, std::chrono::seconds span) override {
    return link_->control().Keep({.by_age = KeepByAge{every.count(), span.count()}}).status();
  }

  Result<Erased> Erase(const EraseOptions& options) override { return EraseIds(*link_, options); }

  Result<Published> Publish(const Input& input, const PublishOptions& options) {
    SHEAF_TRY(CheckOptions(input, options));
    SHEAF_TRY(link_->Admit(input));
    BeginDraft request = MakeBeginRequest(input, options);
    request.attempt = Uid::New();
    begun_.erase(request.key);
    const Result<DraftStatus> draft = link_->Begin(request);
    if (!draft.ok()) {
      if (link_->TakeInterrupted()) (void)Withdraw({.key = request.key}, request.attempt);
      return draft.status();
    }
    const DraftRef ref = RefOf(*draft);
    bool repeated = IsCommitted(draft->phase);
    std::optional<uint64_t> checksum;
    if (!repeated && !input.tables.empty()) {
      const Result<uint64_t> written = UnlessShort(Code::kNoSpace, [&] { return Upload(ref, input); });
      // A conflict is another attempt with the same key that got to the commit first, or a cancel that the
      // nodes were still recording. Waiting for the outcome tells which. If the draft is still open, it is a
      // later attempt's now.
      const bool conflicts = written.status().code() == Code::kConflict;
      if (conflicts) {
        const Result<DraftStatus> now = link_->control().Get(ref);
        if (now.ok() && now->phase == DraftPhase::kAborted) return now->error;
        repeated = now.ok() && IsCommitted(now->phase);
      }
      if (written.ok()) {
        checksum = *written;
      } else if (!repeated) {
        if (!conflicts) (void)Withdraw(ref);
        return written.status();
      }
    }
    if (repeated && !input.tables.empty() && !IsDeltaServed(*draft, input)) {
      SHEAF_ASSIGN(checksum, ChecksumWithoutSending(input));
    }
    const Result<uint64_t> version =
        UnlessShort(Code::kUnknownOutcome, [&] { return CommitOrWithdraw(ref, checksum); });
    if (!version.ok()) return ExplainConflict(version.status(), input.tables);
    return Published{.version = *version, .repeated = repeated, .erased_rows = left_out_};
  }

 private:
  static DraftRef RefOf(const DraftStatus& draft) { return {.id = draft.id, .key = draft.key}; }

  DraftRef RefOf(const std::string& key) const {
    const auto begun = begun_.find(key);
    return {.id = begun == begun_.end() ? Uid() : begun->second, .key = key};
  }

  Status End(const DraftRef& ref, Ticket before = {}) {
    SHEAF_ASSIGN(const DraftStatus draft, link_->control().Cancel(ref, /*attempt=*/{}, before));
    if (draft.phase == DraftPhase::kAborted) return {};
    return Error(Code::kConflict, "too late: \"", ref.key, "\" was published as version ", draft.number);
  }

  // Returns the InputChecksum of what it sent.
  Result<uint64_t> Upload(const DraftRef& ref, const Input& input) {
    SHEAF_ASSIGN(DraftStatus draft, link_->control().Get(ref, /*opens_part=*/0));
    SHEAF_ASSIGN(const std::unique_ptr<PartUpload> part, PartUpload::Open(link_, std::move(draft), 0, pool_));
    SHEAF_TRY(part->WriteInput(input));
    SHEAF_TRY(part->Finish());
    return InputChecksum(part->sent());
  }

  // A key that already made a version succeeds again only for the same rows.
  Result<uint64_t> ChecksumWithoutSending(const Input& input) {
    std::vector<TableTally> tallies;
    for (const InputTable& table : input.tables) {
      TableTally& tally = tallies.emplace_back(TableTally{.table = table.name});
      const size_t row_bytes = table.shape.row_bytes();
      SHEAF_TRY(table.VisitRows([&](std::string_view, std::span<const uint64_t> ids, ByteSpan rows) {
        for (size_t i = 0; i < ids.size(); ++i) tally.upserts.Add(ids[i], &rows[i * row_bytes], row_bytes);
        return link_->CheckInterrupt();
      }));
      SHEAF_TRY(table.VisitDeletes([&](std::string_view, std::span<const uint64_t> ids) {
        for (const uint64_t id : ids) tally.deletes.Add(id, nullptr, 0);
        return link_->CheckInterrupt();
      }));
    }
    SHEAF_TRY(input.watch.Check());
    return InputChecksum(tallies);
  }

  // For a key that has no checksum of its input. It needs the read right.
  bool IsDeltaServed(const DraftStatus& draft, const Input& input) const {
    if (!input.delta || !draft.rows_kept_in) return false;
    const PublisherOptions& options = link_->options();
    const Result<Verification> found =
        VerifyInput({.cluster = options.cluster, .version = draft.rows_kept_in, .model = options.model},
                    input, {.interrupted = options.interrupted});
    if (!found.ok()) link_->Notice(Cat("cannot read the key's version: ", found.status().message()));
    return found.ok() && found->Verdict().ok();
  }

  Result<uint64_t> AwaitCommit(const DraftRef& ref, std::optional<uint64_t> input = std::nullopt) {
    link_->Report({.stage = Progress::Stage::kCommitting});
    DraftStatus outcome;
    SHEAF_ASSIGN(const uint64_t version, link_->control().Commit({.draft = ref, .input = input}, &outcome));
    left_out_ = outcome.left_out;
    if (left_out_ > 0) link_->Notice(DescribeLeftOut(version, left_out_));
    return version;
  }

  // An interrupt races a cancel against the commit, and reports whichever won.
  Result<uint64_t> CommitOrWithdraw(const DraftRef& ref, std::optional<uint64_t> input) {
    Result<uint64_t> version = AwaitCommit(ref, input);
    if (version.status().code() != Code::kUnknownOutcome || link_->CheckInterrupt().ok()) return version;
    const Result<DraftStatus> ended = Withdraw(ref);
    if (!ended.ok()) return version;
    if (ended->phase == DraftPhase::kAborted)
      return Error(Code::kCancelled, "interrupted; nothing was published");
    // Success says that every reader has moved, so it takes that wait, or else stays unknown.
    const Time give_up = Now() + kCleanupPatience;
    const auto is_patient = [give_up](const DraftStatus&) { return Now() < give_up; };
    const auto control =
        ControlClient::Connect(link_->cluster(), {.patience = kCleanupPatience, .progress = is_patient});
    return control.ok() && (*control)->Commit({.draft = ref, .input = input}).ok() ? ended->number : version;
  }

  // Uses a client of its own, which an interrupt does not stop.
  Result<DraftStatus> Withdraw(const DraftRef& ref, Uid attempt = {}) {
    SHEAF_ASSIGN(const auto control,
                 ControlClient::Connect(link_->cluster(), {.patience = kCleanupPatience}));
    return control->Cancel(ref, attempt);
  }

  std::shared_ptr<ControlLink> link_;
  std::shared_ptr<ControlLink> last_parts_link_;
  const std::shared_ptr<SenderPool> pool_;
  std::map<std::string, Uid> begun_;  // the draft that Begin last gave for each key
  uint64_t left_out_ = 0;             // by the last commit
};

}  // namespace

Result<std::unique_ptr<Publisher>> Publisher::Connect(const PublisherOptions& options) {
  return ConnectPublisher(options, nullptr);
}

Result<std::unique_ptr<Publisher>> ConnectPublisher(const PublisherOptions& options,
                                                    std::shared_ptr<SenderPool> pool) {
  return Guarded([&]() -> Result<std::unique_ptr<Publisher>> {
    SHEAF_ASSIGN(std::shared_ptr<ControlLink> link, ControlLink::Connect(options));
    if (!pool) pool = std::make_shared<SenderPool>();
    return std::unique_ptr<Publisher>(std::make_unique<ClusterPublisher>(std::move(link), std::move(pool)));
  });
}

Result<Published> PublishInput(const PublisherOptions& publisher, const Input& input,
                               const PublishOptions& options) {
  return UnlessShort(Code::kNoSpace, [&]() -> Result<Published> {
    SHEAF_ASSIGN(std::shared_ptr<ControlLink> link, ControlLink::Connect(publisher));
    return ClusterPublisher(std::move(link), SenderPool::OfThisProcess()).Publish(input, options);
  });
}

Result<DryRun> DryRunInput(const PublisherOptions& publisher, const Input& input,
                           const PublishOptions& options) {
  return UnlessShort(Code::kNoSpace, [&]() -> Result<DryRun> {
    SHEAF_ASSIGN(const auto link, ControlLink::Connect(publisher));
    SHEAF_TRY(CheckOptions(input, options));
    SHEAF_TRY(link->Admit(input));
    SHEAF_ASSIGN(DryRun planned, TryWithoutPublishing(*link, MakeBeginRequest(input, options)));
    if (!input.checks_values) return planned;
    for (const InputTable& table : input.tables)
      SHEAF_TRY(table.VisitRows([&](auto, auto, auto) { return link->CheckInterrupt(); }));
    return planned;
  });
}

}  // namespace sheaf
