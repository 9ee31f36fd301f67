#include "shard/erased_shelf.h"

#include <algorithm>
#include <array>

namespace sheaf {
namespace {

constexpr Duration kPauseAfterFailure = 1s;
constexpr uint64_t kLargestFileBytes = uint64_t{64} << 20;

std::string FileOf(uint64_t checksum) { return Cat(kErasedFilePrefix, checksum); }

// Its name is its checksum, so a torn file shows itself.
Status WritePage(Env& env, const ErasedPage& page) {
  SHEAF_ASSIGN(const auto file, env.Create(FileOf(page.checksum())));
  const Bytes content = Encode(page);
  SHEAF_TRY(file->Append(std::array{content.span()}));
  SHEAF_TRY(file->Sync());
  return env.SyncFolder();
}

Result<ErasedPage> ReadPage(Env& env, uint64_t checksum) {
  SHEAF_ASSIGN(const auto file, env.Open(FileOf(checksum)));
  SHEAF_ASSIGN(const uint64_t size, file->Size());
  std::string content(std::min(size, kLargestFileBytes), '\0');
  file->DropCache();
  SHEAF_TRY(file->Read(0, content.size(), content.data()));
  Result<ErasedPage> page = Decode<ErasedPage>(AsBytes(content));
  if (page.ok() && page->checksum() == checksum) return page;
  return Error(Code::kCorrupt, FileOf(checksum), " is damaged");
}

}  // namespace

bool ErasedShelf::HasAllFor(const DraftRecord& draft) const {
  return std::ranges::all_of(ErasedPagesOf(draft), [&](uint64_t page) { return pages_.contains(page); });
}

Status ErasedShelf::FailureFor(const DraftRecord& draft) const {
  for (const uint64_t page : ErasedPagesOf(draft)) {
    if (unwritten_.contains(page) && !pages_.contains(page)) return unwritten_.at(page);
  }
  return {};
}

Result<ErasuresReply> ErasedShelf::Answer(const GetErasures& request) const {
  const Catalog& catalog = catalogs_.known();
  const VersionRecord* version = catalog.FindVersion(request.version);
  if (version == nullptr) return Error(Code::kNotFound, "its catalog has no version ", request.version);
  return AnswerFor(catalog.Model(version->manifest.model).erased, pages_, request.page);
}

std::optional<ErasedPagesReport> ErasedShelf::Describe() const {
  const std::set<uint64_t> wanted = ErasedPagesOf(catalogs_.known());
  if (wanted.empty() || !files_) return std::nullopt;
  ErasedPagesReport report;
  for (const uint64_t page : wanted) {
    if (!pages_.contains(page) && (reads_fail_ || !files_->contains(page))) report.lacked.push_back(page);
  }
  report.takes_more = !busy_ && !report.lacked.empty();
  return report;
}

void ErasedShelf::Obey(const HeartbeatReply& reply, bool is_vouched_for) {
  for (const uint64_t checksum : reply.wanted_erased) {
    const auto page = pages_.find(checksum);
    if (page != pages_.end() && asked_.size() < kMostErasedPagesAtOnce) asked_.push_back(*page->second);
  }
  const std::set<uint64_t> wanted = ErasedPagesOf(catalogs_.known());
  Work work;
  for (const ErasedPage& page : reply.erased_pages) {
    const uint64_t checksum = page.checksum();
    if (wanted.contains(checksum) && !pages_.contains(checksum))
      work.to_write.push_back(std::make_shared<ErasedPage>(page));
  }
  const auto is_held = [&](uint64_t page) { return pages_.contains(page); };
  if (is_vouched_for && files_ && files_->size() > wanted.size() && std::ranges::all_of(wanted, is_held)) {
    const std::set<uint64_t> after_restart = ErasedPagesOf(catalogs_.stored());
    for (const uint64_t file : *files_) {
      if (!wanted.contains(file) && !after_restart.contains(file)) work.to_remove.push_back(file);
    }
  }
  Step(std::move(work));
}

void ErasedShelf::Scrub() {
  for (const auto& [checksum, page] : pages_) to_check_.insert(checksum);
  Load();
}

void ErasedShelf::Step(Work work) {
  if (busy_) return;
  for (const uint64_t page : ErasedPagesOf(catalogs_.known())) {
    const bool is_due = pages_.contains(page) ? to_check_.contains(page) : files_ && files_->contains(page);
    if (is_due && work.to_write.empty() && work.to_read.size() < kMostErasedPagesAtOnce)
      work.to_read.push_back(page);
  }
  if (files_ && work.to_write.empty() && work.to_read.empty() && work.to_remove.empty()) return;
  busy_ = true;
  context_.host.Compute(
      Lane::kCatalog, [&env = env_, work] { return Perform(env, work); },
      [this, work](Outcome outcome) { Absorb(work, std::move(outcome)); });
}

ErasedShelf::Outcome ErasedShelf::Perform(Env& env, const Work& work) {
  Outcome outcome;
  for (const ErasedPageHandle& page : work.to_write) {
    if (const Status written = WritePage(env, *page); written.ok()) {
      outcome.stored[page->checksum()] = page;
    } else {
      // It may be readable, and yet not durable.
      std::ignore = env.Remove(FileOf(page->checksum()));
      outcome.unwritten[page->checksum()] = written;
      outcome.failed = true;
    }
  }
  for (const uint64_t checksum : work.to_read) {
    Result<ErasedPage> page = ReadPage(env, checksum);
    if (page.ok()) {
      outcome.stored[checksum] = std::make_shared<ErasedPage>(*std::move(page));
    } else if (IsLost(page.status())) {
      outcome.damaged.insert(checksum);
      outcome.failed |= !env.Remove(FileOf(checksum)).ok();
    } else {
      outcome.failed = true;
    }
  }
  for (const uint64_t checksum : work.to_remove) outcome.failed |= !env.Remove(FileOf(checksum)).ok();
  const Result<std::vector<std::string>> files = env.List();
  outcome.failed |= !files.ok();
  if (!files.ok()) return outcome;
  outcome.files.emplace();
  for (const std::string_view file : *files) {
    if (!file.starts_with(kErasedFilePrefix)) continue;
    if (const auto checksum = ParseNumber<uint64_t>(file.substr(kErasedFilePrefix.size())))
      outcome.files->insert(*checksum);
  }
  return outcome;
}

void ErasedShelf::Absorb(const Work& work, Outcome outcome) {
  if (outcome.files) files_ = std::move(outcome.files);
  if (!work.to_write.empty()) unwritten_ = std::move(outcome.unwritten);
  if (!work.to_read.empty()) reads_fail_ = outcome.failed;
  for (const uint64_t checksum : work.to_read) to_check_.erase(checksum);
  for (const uint64_t checksum : work.to_remove) pages_.erase(checksum);
  for (auto& [checksum, page] : outcome.stored) pages_[checksum] = std::move(page);
  Work mending;
  for (const uint64_t checksum : outcome.damaged) {
    context_.host.Warn(Cat("damage: ", FileOf(checksum), " is damaged or gone, and will be written again"));
    const auto held = pages_.extract(checksum);
    if (!held.empty() && held.mapped()->checksum() == checksum) mending.to_write.push_back(held.mapped());
  }
  busy_ = outcome.failed;
  if (busy_) {
    context_.host.After(kPauseAfterFailure, [this] {
      busy_ = false;
      on_change_();
    });
  }
  Step(std::move(mending));
  if (!ErasedPagesOf(catalogs_.known()).empty()) on_change_();
}

}  // namespace sheaf
