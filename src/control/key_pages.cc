#include "control/key_pages.h"

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "control/reruns.h"
#include "control/term.h"
#include "control/witnesses.h"

namespace sheaf {
namespace {

// For a witness that says that it has a page, and does not send it.
constexpr Duration kLoadingPatience = 5s;
constexpr Duration kLongestGap = 1s;

// A page is an array of these, sorted by the first field.
struct Entry {
  uint64_t key_hash = 0;
  uint64_t number = 0;  // 0 if its model had been dropped
  uint64_t input = 0;
  uint32_t fingerprint = 0;
  uint32_t saved = 0;  // for a delta from files: HashOfTime
};
static_assert(sizeof(Entry) == 32);

uint32_t HashOfTime(int64_t saved_ns) { return static_cast<uint32_t>(Mix(saved_ns)) | 1U; }

auto EntriesOf(const Bytes& page) {
  return std::views::iota(size_t{0}, page.size() / sizeof(Entry)) |
         std::views::transform([&page](size_t i) { return Load<Entry>(page.data() + (i * sizeof(Entry))); });
}

bool Lacks(const PageReport& report, const KeyPage& page) {
  return std::ranges::count(report.lacked, page.checksum) > 0;
}

// Only a report that follows the saved catalog speaks of all its pages.
const PageReport* CurrentReport(const Term& term, const std::string& name) {
  const Heartbeat* report = term.fleet.LiveReport(name);
  return report != nullptr && report->key_pages && !IsNewer(term.saved->stamp, report->known)
             ? &*report->key_pages
             : nullptr;
}

bool IsStored(const Term& term, const KeyPage& page) {
  return std::ranges::count(term.saved->paged_keys.pages, page.checksum, &KeyPage::checksum) > 0 &&
         HasMajority(*term.saved, [&](const WitnessId& witness) {
           const PageReport* report = CurrentReport(term, witness.name);
           return report != nullptr && !Lacks(*report, page);
         });
}

}  // namespace

void KeyPages::Tend(Term& term) {
  PagedKeys& paged = term.catalog.paged_keys;
  std::vector<KeyPage>& listed = paged.pages;
  const bool had_no_proof = term.now() - std::exchange(tended_at_, term.now()) > kLongestGap;
  if (const size_t missing = CountMissing(term.catalog);
      std::exchange(missing_, missing) != missing || had_no_proof)
    awaited_since_ = term.now();
  for (auto page = listed.begin(); page != listed.end(); ++page) {
    if (page->last <= paged.stored_to) continue;
    if (IsStored(term, *page)) {
      paged.stored_to = page->last;
      continue;
    }
    // An earlier leader made it, and its keys are still in the catalog.
    if (!pages_.contains(page->checksum)) listed.erase(page, listed.end());
    break;
  }
  const size_t per_page = term.options.keys_per_page;
  if (listed.size() > 1 + (kPagedKeys / per_page)) {
    paged.dropped_to = listed.front().last;
    paged.unpaged_ns = std::max(paged.unpaged_ns, listed.front().saved_ns);
    listed.erase(listed.begin());
  }
  if (!term.catalog.spent_keys.empty()) {
    const auto is_later = [&](const KeyPage& page) {
      return page.last > paged.spent_in && page.last <= paged.stored_to;
    };
    // The first of those may begin earlier, and the catalog still has the last keys.
    if (std::ranges::count_if(listed, is_later) * per_page > per_page + kRememberedKeys + kSpentKeys)
      term.catalog.spent_keys.clear();
  }
  if (term.catalog.IsUpgraded()) Cut(term);
  if (pages_.size() + CountMissing(term.catalog) == listed.size()) return;
  std::erase_if(pages_, [&](const auto& page) {
    return std::ranges::count(listed, page.first, &KeyPage::checksum) == 0;
  });
}

void KeyPages::Cut(Term& term) {
  PagedKeys& paged = term.catalog.paged_keys;
  const std::vector<UsedKey>& keys = term.catalog.used_keys;
  const uint64_t after = paged.pages.empty() ? paged.stored_to : paged.pages.back().last;
  const auto first = std::ranges::upper_bound(keys, after, {}, &UsedKey::number);
  if (static_cast<size_t>(keys.end() - first) < term.options.keys_per_page) return;
  KeyPage page;
  std::vector<Entry> entries;
  // A copy's version has several keys.
  const uint64_t last = std::span(first, term.options.keys_per_page).back().number;
  for (const UsedKey& key : std::span(first, std::ranges::upper_bound(keys, last, {}, &UsedKey::number))) {
    entries.push_back({key.key_hash, key.model_dropped ? 0 : key.number, key.input.value_or(0),
                       key.fingerprint, key.delta ? HashOfTime(key.delta->saved_ns) : 0});
    page.last = key.number;
    if (key.delta) page.saved_ns = std::max(page.saved_ns, SavedByNs(*key.delta));
  }
  std::ranges::sort(entries, {}, &Entry::key_hash);
  Bytes bytes = Bytes::Copy(std::as_bytes(std::span(entries)));
  page.checksum = Checksum(bytes.span());
  pages_[page.checksum] = std::move(bytes);
  paged.pages.push_back(page);
}

void KeyPages::Take(const Term& term, Heartbeat& heartbeat) {
  if (!heartbeat.key_pages) return;
  for (const Bytes& bytes : std::exchange(heartbeat.key_pages->pages, {})) {
    const uint64_t checksum = Checksum(bytes.span());
    if (std::ranges::count(term.catalog.paged_keys.pages, checksum, &KeyPage::checksum) > 0)
      pages_.try_emplace(checksum, Bytes::Copy(bytes.span()));
  }
}

bool KeyPages::Instruct(const Term& term, const Heartbeat& report, HeartbeatReply& reply) const {
  const std::optional<PageReport>& shelf = report.key_pages;
  const std::vector<KeyPage>& listed = term.catalog.paged_keys.pages;
  if (!shelf || !shelf->takes_more || !term.saved) return false;
  for (const uint64_t checksum : shelf->lacked) {
    const auto page = pages_.find(checksum);
    if (page != pages_.end() && reply.key_pages.size() < kMostPagesAtOnce)
      reply.key_pages.push_back(page->second);
  }
  // Each witness begins at a place of its own, so that they share the work.
  const size_t start = Checksum(report.node.info.name);
  for (size_t i = 0; pages_.size() < listed.size() && i < listed.size(); ++i) {
    const KeyPage& page = listed[((start % listed.size()) + i) % listed.size()];
    if (reply.wanted_pages.size() < kMostPagesAtOnce && !pages_.contains(page.checksum) &&
        page.last <= report.known.published && !Lacks(*shelf, page)) {
      reply.wanted_pages.push_back(page.checksum);
    }
  }
  return !reply.key_pages.empty() || !reply.wanted_pages.empty();
}

size_t KeyPages::CountMissing(const Catalog& catalog) const {
  return std::ranges::count_if(catalog.paged_keys.pages,
                               [&](const KeyPage& page) { return !pages_.contains(page.checksum); });
}

bool KeyPages::IsLoading(const Term& term) const {
  const std::vector<KeyPage>& listed = term.catalog.paged_keys.pages;
  const size_t missing = CountMissing(term.catalog);
  if (missing == 0) return false;
  const auto may_give_one = [&](const WitnessId& witness) {
    const Heartbeat* report = term.fleet.LiveReport(witness.name);
    if (report == nullptr || !report->key_pages) return term.fleet.IsExpected(witness.name);
    return std::ranges::any_of(listed, [&](const KeyPage& page) {
      return !pages_.contains(page.checksum) && !Lacks(*report->key_pages, page);
    });
  };
  const bool is_patient = missing != missing_ || term.now() - tended_at_ > kLongestGap ||
                          term.now() - awaited_since_ < kLoadingPatience;
  return is_patient && std::ranges::any_of(term.catalog.witnesses, may_give_one);
}

std::optional<std::string> KeyPages::DescribeMissing(const Term& term) const {
  const size_t missing = CountMissing(term.catalog);
  if (missing == 0 || IsLoading(term)) return std::nullopt;
  return Cat("no live witness has the retry keys of ", missing * term.options.keys_per_page,
             " earlier versions, so a repeat of one would be applied again");
}

std::optional<UsedKey> KeyPages::Find(const Catalog& catalog, const std::string& model,
                                      uint64_t key_hash) const {
  for (const Bytes& page : std::views::values(pages_)) {
    const auto entries = EntriesOf(page);
    const auto found =
        std::ranges::lower_bound(entries, key_hash, {}, [](Entry each) { return each.key_hash; });
    if (found == entries.end() || (*found).key_hash != key_hash) continue;
    const Entry entry = *found;
    return UsedKey{.key_hash = key_hash,
                   .number = entry.number,
                   .fingerprint = entry.fingerprint,
                   .input = entry.input,
                   .model_dropped = !catalog.HasModel(model) ||
                                    entry.number < std::max<uint64_t>(catalog.Model(model).first, 1)};
  }
  return std::nullopt;
}

bool KeyPages::MayHaveSent(const Catalog& catalog, uint64_t input, int64_t saved_ns) const {
  const auto is_it = [&, saved = HashOfTime(saved_ns)](Entry entry) {
    return entry.saved != 0 && (entry.input == input || entry.saved == saved);
  };
  return saved_ns <= catalog.paged_keys.unpaged_ns ||
         std::ranges::any_of(catalog.paged_keys.pages, [&](const KeyPage& listed) {
           if (saved_ns > listed.saved_ns) return false;
           const auto page = pages_.find(listed.checksum);
           return page == pages_.end() || std::ranges::any_of(EntriesOf(page->second), is_it);
         });
}

bool KeyPages::HasOriginal(const Catalog& catalog, uint64_t input, int64_t saved_ns, uint64_t number) const {
  const auto is_it = [&](Entry entry) {
    return entry.input == input && entry.saved != 0 && entry.number != 0 && entry.number < number;
  };
  return std::ranges::any_of(catalog.paged_keys.pages, [&](const KeyPage& listed) {
    const auto page = pages_.find(listed.checksum);
    return saved_ns > listed.saved_ns && page != pages_.end() &&
           std::ranges::any_of(EntriesOf(page->second), is_it);
  });
}

}  // namespace sheaf
