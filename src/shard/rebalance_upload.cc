#include "shard/rebalance_upload.h"

#include <algorithm>

#include "protocol/partitioner.h"
#include "protocol/write_messages.h"

namespace sheaf {
namespace {

// A busy disk may take long. A holder that is gone is found by the pings instead.
constexpr Duration kWriteTimeout = 20s;
constexpr Duration kPingInterval = 1s;
constexpr Duration kPingTimeout = 2s;
constexpr Duration kRefusalPause = 200ms;
constexpr uint32_t kMaxRefusals = 8;
// Every sender talks to every node. All at once, the TLS handshakes outlast their timeouts and start again.
constexpr size_t kMaxActiveTargets = 4;
constexpr Duration kFinishTimeout = 2 * kControlHold;
constexpr Duration kFinishPause = 500ms;

// The tables that this shard of the source sends: only one lane sends the laned ones.
Copy TablesToSend(const Copy& source, const Manifest& manifest) {
  std::vector<std::string> names;
  for (const TableEntry& table : manifest.tables) {
    if (Placement(manifest.plan, table).CopyOn(source.key().shard) == 0U) names.push_back(table.name);
  }
  return source.Select(names);
}

}  // namespace

// Turns the source's rows into messages for the shards of the new plan.
class RebalanceUpload::Splitter {
 public:
  Splitter(const DraftRecord& draft, Uid upload, CopyHandle source, const Manifest& manifest)
      : draft_(draft),
        source_(std::move(source)),
        tables_(TablesToSend(*source_, manifest)),
        partitioner_(
            draft.plan, draft.id, upload,
            [this](uint32_t shard, uint16_t type, Bytes payload) {
              step_.messages.push_back({shard, type, std::move(payload)});
              return Status();
            },
            source_->key().shard) {}

  Result<Step> Next(size_t max_bytes) {
    const ScanChunk chunk = tables_.Scan(cursor_, max_bytes);
    if (chunk.damaged) return Error(Code::kCorrupt, source_->key(), " is damaged in memory");
    cursor_ = chunk.next;
    for (const RecordBatch& batch : chunk.batches) {
      const DraftTable* table = draft_.FindTable(batch.table);
      if (table == nullptr || table->entry.shape.row_bytes() != batch.row_bytes) {
        return Error(Code::kInternal, "the rebalance does not list table ", batch.table, " as it is");
      }
      std::vector<uint64_t> ids(batch.upserts());
      std::ranges::copy(batch.ids.span(), reinterpret_cast<std::byte*>(ids.data()));
      SHEAF_TRY(partitioner_.Upsert(table->entry, ids, batch.rows));
      step_.rows += ids.size();
    }
    step_.last = chunk.done;
    if (chunk.done) SHEAF_TRY(partitioner_.Finish());
    return std::exchange(step_, {});
  }

 private:
  DraftRecord draft_;
  CopyHandle source_;
  Copy tables_;
  ScanCursor cursor_;
  Step step_;
  Partitioner partitioner_;
};

RebalanceUpload::RebalanceUpload(NodeContext& context, const CatalogKeeper& catalogs,
                                 const ControllerLink& link, const DraftRecord& draft, Uid upload,
                                 CopyHandle source)
    : context_(context),
      catalogs_(catalogs),
      link_(link),
      finish_{.draft = {draft.id, draft.key}, .number = source->key().shard, .part = {.upload = upload}},
      splitter_(std::make_shared<Splitter>(draft, finish_.part.upload, std::move(source),
                                           catalogs.known().FindVersion(draft.source)->manifest)) {
  for (const auto& names : draft.holders) {
    auto& targets = targets_.emplace_back();
    for (const std::string& name : names) targets.push_back({.node = name});
  }
}

void RebalanceUpload::Start(uint32_t fewest_holders, std::function<void(const Status&)> on_failure) {
  fewest_holders_ = fewest_holders;
  on_failure_ = std::move(on_failure);
  Scan();
  PingSlowTargets();
}

void RebalanceUpload::Scan() {
  context_.host.Compute(
      Lane::kMemory,
      [splitter = splitter_, bytes = context_.options.scan_bytes] { return splitter->Next(bytes); },
      [self = shared_from_this()](const Result<Step>& step) { self->OnScanned(step); });
}

void RebalanceUpload::OnScanned(const Result<Step>& step) {
  if (stopped_) return;
  if (!step.ok()) return Fail(step.status());
  finish_.part.upserts += step->rows;
  scanned_all_ = step->last;
  uint64_t bytes = 0;
  ++busy_targets_;  // stands for this step, in case it has no messages
  for (const Message& message : step->messages) {
    for (Target& target : targets_[message.shard]) {
      if (!target.failure.ok()) continue;
      target.queue.push_back(message);
      bytes += message.payload.size();
      if (target.queue.size() == 1) waiting_.push_back(&target);
    }
  }
  next_scan_at_ = context_.host.Now() + context_.options.BulkTime(bytes);
  OnTargetIdle();
}

std::string RebalanceUpload::AddressOf(const Target& target) const {
  const auto& members = catalogs_.known().members;
  const auto member = members.find(target.node);
  return member == members.end() ? "" : member->second.node.info.address;
}

void RebalanceUpload::Send(Target& target) {
  if (stopped_ || !target.failure.ok()) return;
  const Message& message = target.queue.front();
  target.sent_at = context_.host.Now();
  context_.host.Call(AddressOf(target), message.type, message.payload, kWriteTimeout,
                     [self = shared_from_this(), &target](const Result<Bytes>& reply) {
                       self->OnAnswer(target, reply.status());
                     });
}

void RebalanceUpload::OnAnswer(Target& target, const Status& status) {
  if (stopped_ || !target.failure.ok()) return;
  if (status.ok()) {
    target.refusals = 0;
    target.queue.pop_front();
    if (!target.queue.empty()) return Send(target);
    target.sent_at = kNever;
    OnTargetIdle();
  } else if (status.code() == Code::kOverloaded ||
             (status.code() == Code::kUnavailable && ++target.refusals <= kMaxRefusals)) {
    context_.host.After(kRefusalPause, [self = shared_from_this(), &target] { self->Send(target); });
  } else {
    GiveUp(target, status);
  }
}

void RebalanceUpload::GiveUp(Target& target, const Status& failure) {
  if (stopped_ || target.sent_at == kNever) return;
  target.sent_at = kNever;
  const uint32_t shard = target.queue.front().shard;
  target.queue.clear();
  target.failure = failure.Within(target.node);
  const auto left =
      std::ranges::count_if(targets_[shard], [](const Target& other) { return other.failure.ok(); });
  if (left == 0) return Fail(target.failure.Within(Cat("no holder of shard ", shard, " takes rows")));
  if (left < fewest_holders_)
    return Fail(target.failure.Within(Cat("too few holders of shard ", shard, " take rows")));
  OnTargetIdle();
}

void RebalanceUpload::OnTargetIdle() {
  --busy_targets_;
  while (busy_targets_ < kMaxActiveTargets && !waiting_.empty()) {
    std::swap(waiting_[context_.random.Below(waiting_.size())], waiting_.back());  // senders spread out
    Target& next = *waiting_.back();
    waiting_.pop_back();
    ++busy_targets_;
    Send(next);
  }
  if (busy_targets_ > 0) return;
  if (!scanned_all_) {
    return context_.host.After(std::max(next_scan_at_ - context_.host.Now(), Duration()),
                               [self = shared_from_this()] { self->Scan(); });
  }
  splitter_.reset();
  TellController();
}

void RebalanceUpload::PingSlowTargets() {
  if (stopped_ || splitter_ == nullptr) return;
  for (auto& targets : targets_) {
    for (Target& target : targets) {
      if (target.sent_at > context_.host.Now() - kPingInterval) continue;
      context_.host.Call(AddressOf(target), kWriterPing, Encode(Empty()), kPingTimeout,
                         [self = shared_from_this(), &target](const Result<Bytes>& reply) {
                           if (!reply.ok()) self->GiveUp(target, reply.status());
                         });
    }
  }
  context_.host.After(kPingInterval, [self = shared_from_this()] { self->PingSlowTargets(); });
}

void RebalanceUpload::TellController() {
  if (stopped_) return;
  context_.host.Call(link_.leader(), kFinishPart, Encode(finish_), kFinishTimeout,
                     [self = shared_from_this()](const Result<Bytes>&) {
                       self->context_.host.After(kFinishPause, [self] { self->TellController(); });
                     });
}

void RebalanceUpload::Fail(const Status& failure) {
  stopped_ = true;
  on_failure_(failure);
}

}  // namespace sheaf
