// Finding damage, and mending memory from the disk.
#include <algorithm>
#include <iterator>

#include "store/local_store.h"

namespace sheaf {

ScrubProgress LocalStore::Scrub(uint64_t max_bytes) {
  const Time given_up = Now() - options_.scan_patience;
  for (const auto& [key, held] : copies_) {
    for (const Snapshot::Handle& table : held.copy->snapshots())
      table->scan_orders().ForgetUnusedSince(given_up);
  }
  ScrubProgress progress;
  if (!scrubber_) {
    scrubber_.emplace(env_, copies_);
    const Status read = list_file_.Verify();
    // A lost list is set aside, and no other need be written until there is a copy.
    const bool needs_none = read.code() == Code::kNotFound && copies_.empty();
    if (!read.ok() && read.code() != Code::kOverloaded && !needs_none) {
      unreported_.findings.push_back(Cat("the list of copies is damaged: ", read.message()));
      list_stale_ = true;
    }
  }
  const Scrubber::Findings findings = scrubber_->Step(max_bytes, copies_);
  progress.checked_bytes = findings.checked_bytes;
  progress.pass_bytes = scrubber_->pass_bytes();
  progress.pass_complete = scrubber_->done();
  if (progress.pass_complete) scrubber_.reset();
  for (const uint64_t segment : findings.damaged_segments) NoteDamaged(segment);
  ReloadFromDisk(findings);
  progress.damage = CheckMemory({});
  return progress;
}

Damage LocalStore::CheckMemory(std::span<const CopyKey> keys) {
  if (std::exchange(memory_suspect_, false)) {
    unreported_.findings.emplace_back("a compaction found damaged rows in memory");
    MendMemory(List());
  } else {
    MendMemory(keys);
  }
  check_due_ = false;
  // One may have been loaded or sealed again since.
  std::erase_if(unreported_.lost, [&](const CopyKey& key) { return copies_.contains(key); });
  return std::exchange(unreported_, {});
}

// Returns whether it had to reload a table.
bool LocalStore::MendMemory(std::span<const CopyKey> keys) {
  if (keys.empty()) return false;
  Scrubber::Findings findings;
  {
    HeldCopies chosen;
    for (const CopyKey& key : keys) {
      if (copies_.contains(key)) chosen[key] = copies_.at(key);
    }
    Scrubber scrubber(env_, chosen);
    scrubber.SkipFiles();
    findings = scrubber.Step(scrubber.pass_bytes() + 1, chosen);
  }
  ReloadFromDisk(findings);
  for (const CopyKey& key : keys) {
    const auto held = copies_.find(key);
    if (held == copies_.end() || held->second.copy->HasSoundViews()) continue;
    unreported_.findings.push_back(Cat("a directory of ", key, " is damaged in memory"));
    held->second = HeldCopy::Of(held->second.record, held->second.copy->snapshots());
    Publish();
  }
  return !findings.damaged_tables.empty();
}

// Each copy with a damaged table goes on serving while that is read again, if lookups notice the damage and
// there is room for both. Otherwise it is withdrawn meanwhile. Its other tables stay in memory, which may be
// the only place where they are sound.
void LocalStore::ReloadFromDisk(const Scrubber::Findings& findings) {
  std::ranges::copy(findings.lines, std::back_inserter(unreported_.findings));
  const std::set<std::string>& tables = findings.damaged_tables;
  if (tables.empty()) return;
  restoration_.reset();
  if (scrubber_) scrubber_->RestartTable();
  const auto is_damaged = [&](const CopyTable& table) { return tables.contains(table.name); };
  CopyList list;
  LoadedTables spared;
  for (const auto& [key, held] : copies_) {
    const CopyRecord& record = *held.record;
    if (std::ranges::none_of(record.tables, is_damaged)) continue;
    list.copies.push_back(held.record);
    for (size_t i = 0; i < record.tables.size(); ++i) {
      if (!is_damaged(record.tables[i]) && !record.chains[i].empty())
        spared[record.chains[i]] = held.copy->snapshots()[i];
    }
  }
  if (findings.passes_checks || !LoadBeside(list, spared)) {
    for (const RecordHandle& record : list.copies) copies_.erase(record->key);
    Publish();
    directory_.Reclaim();
    Load(list, unreported_, std::move(spared));
    Publish();
  }
  Tidy();
}

// Replaces all of these copies in one step, or none.
bool LocalStore::LoadBeside(const CopyList& list, LoadedTables spared) {
  HeldCopies next = copies_;
  for (const RecordHandle& record : list.copies) next.erase(record->key);
  Damage failures;
  LoadCopies(env_, *heap_, options_.threads, list, next, failures, std::move(spared));
  if (!failures.lost.empty()) return false;
  copies_ = std::move(next);
  Publish();
  return true;
}

}  // namespace sheaf
