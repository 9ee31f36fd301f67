#include "shard/rebalancer.h"

#include <tuple>

namespace sheaf {
namespace {

constexpr Duration kRestartPause = 1s;
constexpr uint32_t kFailuresBeforeReport = 3;
// For the leader to name another sender. It ends a rebalance that has had none for 10 s.
constexpr Duration kHandOverPause = 4s;

}  // namespace

bool Rebalancer::IsDue(const PartKey& key) const {
  const DraftRecord* draft = catalogs_.known().FindDraft(key.first);
  return draft != nullptr && draft->kind == DraftKind::kRebalance && draft->state == DraftState::kWriting &&
         key.second < draft->senders.size() && draft->senders[key.second] == context_.name() &&
         !draft->parts.contains(key.second);
}

void Rebalancer::Reconcile() {
  std::erase_if(uploads_, [&](const auto& entry) {
    const auto& [key, upload] = entry;
    if (upload == nullptr || IsDue(key)) return false;
    upload->Cancel();
    return true;
  });
  std::erase_if(attempts_,
                [&](const auto& entry) { return catalogs_.known().FindDraft(entry.first.first) == nullptr; });
  for (const DraftRecord& draft : catalogs_.known().drafts) {
    for (uint32_t part = 0; part < draft.senders.size(); ++part) {
      if (IsDue({draft.id, part}) && !uploads_.contains({draft.id, part})) Begin(draft, part);
    }
  }
}

std::vector<DraftReport> Rebalancer::Failures() const {
  std::vector<DraftReport> reports;
  for (const auto& [key, attempt] : attempts_) {
    if (attempt.is_reported) reports.push_back({key.first, key.second, attempt.last_failure});
  }
  return reports;
}

void Rebalancer::Begin(const DraftRecord& draft, uint32_t part) {
  CopyHandle source = copies_.FindHeld({draft.source, part});
  if (source == nullptr) return;
  const PartKey key{draft.id, part};
  Attempt& attempt = attempts_[key];
  if (attempt.source.lock() != source) attempt = {Uid::New(context_.random), source};
  const auto upload =
      std::make_shared<RebalanceUpload>(context_, catalogs_, link_, draft, attempt.upload, std::move(source));
  uploads_[key] = upload;
  const bool needs_two = attempt.failures < kFailuresBeforeReport && catalogs_.known().replica_count > 1;
  upload->Start(needs_two ? 2 : 1, [this, key, copy = CopyKey{draft.source, part}](const Status& failure) {
    if (failure.code() == Code::kCorrupt) std::ignore = reads_.NoteDamaged(copy);
    context_.host.Warn(Cat("starting part ", key.second, " of the rebalance again: ", failure));
    uploads_.at(key).reset();
    Attempt& failed = attempts_.at(key);
    ++failed.failures;
    failed.last_failure = failure;
    failed.is_reported = failed.failures >= kFailuresBeforeReport;
    context_.host.After(failed.failures == kFailuresBeforeReport ? kHandOverPause : kRestartPause,
                        [this, key] { EndPause(key); });
  });
}

void Rebalancer::EndPause(const PartKey& key) {
  // A report is withdrawn only once, so that a rebalance that no node can send ends.
  const auto attempt = attempts_.find(key);
  if (attempt != attempts_.end() && attempt->second.failures == kFailuresBeforeReport)
    attempt->second.is_reported = false;
  uploads_.erase(key);
  Reconcile();
}

}  // namespace sheaf
