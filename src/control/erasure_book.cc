#include "control/erasure_book.h"

#include <algorithm>

#include "control/term.h"
#include "protocol/erasure_messages.h"

namespace sheaf {
namespace {

constexpr Duration kAskAgainAfter = 300ms;
// Every node wants a new list at once. This keeps the leader to 200 MB/s, and to 20 MB in a burst.
constexpr Duration kTimePerSentId = 40ns;
constexpr Duration kBurst = 100ms;

// Only a report that follows the saved catalog speaks of all its pages.
const ErasedPagesReport* CurrentReport(const Term& term, const Heartbeat* report) {
  return report != nullptr && report->erased && term.saved && !IsNewer(term.saved->stamp, report->known)
             ? &*report->erased
             : nullptr;
}

bool Lacks(const ErasedPagesReport& report, uint64_t page) {
  return std::ranges::count(report.lacked, page) > 0;
}

std::vector<uint64_t> Select(std::span<const uint64_t> ids, const std::vector<bool>& marks, bool marked) {
  std::vector<uint64_t> chosen;
  for (size_t i = 0; i < ids.size(); ++i) {
    if (marks[i] == marked) chosen.push_back(ids[i]);
  }
  return chosen;
}

// Its pages go unread, so this is the way out if they are lost.
bool ClearsTable(const ErasureEdit& edit, const std::string& name) {
  const auto given = edit.ids.find(name);
  if (given == edit.ids.end()) return edit.mode == ErasureMode::kSet;
  return given->second.empty() && edit.mode != ErasureMode::kAdd;
}

}  // namespace

void ErasureBook::Tend(const Term& term) {
  std::set<uint64_t> named = ErasedPagesOf(term.catalog);
  if (term.saved) named.merge(ErasedPagesOf(*term.saved));
  const auto is_unnamed = [&](const auto& page) { return !named.contains(page.first); };
  std::erase_if(pages_, is_unnamed);
  std::erase_if(lacked_, is_unnamed);
  for (const uint64_t page : named) {
    if (!pages_.contains(page)) lacked_.try_emplace(page);
  }
}

void ErasureBook::Take(Heartbeat& heartbeat) {
  if (!heartbeat.erased) return;
  for (ErasedPage& page : std::exchange(heartbeat.erased->pages, {})) {
    const uint64_t checksum = page.checksum();
    if (lacked_.erase(checksum) > 0) pages_[checksum] = std::make_shared<ErasedPage>(std::move(page));
  }
}

bool ErasureBook::Instruct(const Term& term, const Heartbeat& report, HeartbeatReply& reply) {
  if (!report.erased) return false;
  const Time now = term.now();
  sends_from_ = std::max(sends_from_, now - kBurst);
  for (const uint64_t checksum : report.erased->lacked) {
    const auto page = pages_.find(checksum);
    if (!report.erased->takes_more || sends_from_ > now ||
        reply.erased_pages.size() == kMostErasedPagesAtOnce)
      break;
    // One that was damaged in memory is read again.
    if (page == pages_.end() || (page->second->checksum() != checksum && pages_.erase(checksum) > 0))
      continue;
    sends_from_ += kTimePerSentId * std::ssize(reply.erased_pages.emplace_back(*page->second).ids);
  }
  for (auto& [checksum, ask_at] : lacked_) {
    if (CurrentReport(term, &report) == nullptr || reply.wanted_erased.size() == kMostErasedPagesAtOnce)
      break;
    if (now < ask_at || Lacks(*report.erased, checksum)) continue;
    ask_at = now + kAskAgainAfter;
    reply.wanted_erased.push_back(checksum);
  }
  return !reply.erased_pages.empty() || !reply.wanted_erased.empty();
}

bool ErasureBook::IsAnyLost(const Term& term, const std::set<uint64_t>& pages) const {
  const auto is_lost = [&](uint64_t page) {
    return !pages_.contains(page) && std::ranges::none_of(term.catalog.members, [&](const auto& member) {
      const ErasedPagesReport* report = CurrentReport(term, term.fleet.LiveReport(member.first));
      return report != nullptr ? !Lacks(*report, page) : term.fleet.IsExpected(member.first);
    });
  };
  return std::ranges::any_of(pages, is_lost);
}

bool ErasureBook::AreDurable(const Term& term, const std::set<uint64_t>& pages) const {
  if (pages.empty()) return true;
  const auto has_all = [&](const std::string& name) {
    const ErasedPagesReport* report = CurrentReport(term, term.fleet.LiveReport(name));
    return report != nullptr &&
           std::ranges::none_of(report->lacked, [&](uint64_t page) { return pages.contains(page); });
  };
  const auto is_durable = [&](const std::vector<std::string>& replicas) {
    return CountNodes(replicas, has_all) >= Quorum(term.catalog);
  };
  return std::ranges::includes(ErasedPagesOf(*term.saved), pages) &&
         std::ranges::all_of(std::span(term.catalog.replicas).first(term.catalog.shard_count), is_durable);
}

std::set<uint64_t> ErasureBook::LackedFor(const ErasedList& list, const ErasureEdit& edit) const {
  std::set<uint64_t> lacked;
  for (const auto& [name, table] : list) {
    if (!edit.ids.contains(name) || ClearsTable(edit, name)) continue;
    for (const ErasedPageRef& page : table) {
      if (!pages_.contains(page.checksum)) lacked.insert(page.checksum);
    }
  }
  return lacked;
}

EditedList ErasureBook::Edit(ErasedList list, const ErasureEdit& edit) {
  EditedList edited;
  for (auto& [name, table] : list) {
    if (ClearsTable(edit, name)) edited.lifted += CountErased(std::exchange(table, {}));
  }
  for (const auto& [name, ids] : edit.ids) {
    if (ids.empty()) continue;
    if (edit.mode != ErasureMode::kAdd)
      edited.lifted += Remove(list[name], ids, edit.mode == ErasureMode::kSet, edit.salt);
    if (edit.mode != ErasureMode::kLift) edited.added += Add(list[name], ids, edit.salt);
  }
  std::erase_if(list, [](const auto& table) { return table.second.empty(); });
  edited.list = std::move(list);
  return edited;
}

// New IDs take in the last pages while those are not much longer. So a table has few short pages, and an ID
// is sent to the nodes only a few times.
uint64_t ErasureBook::Add(ErasedTable& table, std::span<const uint64_t> ids, const Uid& salt) {
  std::vector<bool> is_listed(ids.size());
  for (const ErasedPageRef& page : table)
    ForEachCommon(ids, pages_.at(page.checksum)->ids, [&](size_t i) { is_listed[i] = true; });
  std::vector<uint64_t> fresh = Select(ids, is_listed, false);
  const uint64_t added = fresh.size();
  while (!table.empty() && table.back().ids < kIdsPerPage && table.back().ids <= 2 * fresh.size()) {
    std::vector<uint64_t> merged;
    std::ranges::set_union(fresh, pages_.at(table.back().checksum)->ids, std::back_inserter(merged));
    fresh = std::move(merged);
    table.pop_back();
  }
  for (size_t first = 0; first < fresh.size(); first += kIdsPerPage)
    table.push_back(
        Shelve(std::span(fresh).subspan(first, std::min(kIdsPerPage, fresh.size() - first)), salt));
  return added;
}

uint64_t ErasureBook::Remove(ErasedTable& table, std::span<const uint64_t> ids, bool keeps_only_those,
                             const Uid& salt) {
  const uint64_t before = CountErased(table);
  ErasedTable shortened;
  std::erase_if(table, [&](const ErasedPageRef& ref) {
    const ErasedPageHandle page = pages_.at(ref.checksum);
    std::vector<bool> is_given(page->ids.size());
    ForEachCommon(page->ids, ids, [&](size_t i) { is_given[i] = true; });
    const std::vector<uint64_t> kept = Select(page->ids, is_given, keeps_only_those);
    if (kept.size() == page->ids.size()) return false;
    if (!kept.empty()) shortened.push_back(Shelve(kept, salt));
    return true;
  });
  table.insert(table.end(), shortened.begin(), shortened.end());
  std::ranges::stable_sort(table, std::greater(), &ErasedPageRef::ids);
  return before - CountErased(table);
}

ErasedPageRef ErasureBook::Shelve(std::span<const uint64_t> ids, const Uid& salt) {
  auto page = std::make_shared<ErasedPage>(ErasedPage{salt, {ids.begin(), ids.end()}});
  const ErasedPageRef ref{page->checksum(), static_cast<uint32_t>(ids.size())};
  pages_[ref.checksum] = std::move(page);
  lacked_.erase(ref.checksum);
  return ref;
}

}  // namespace sheaf
