#include "flight/parked_lookups.h"

#include <algorithm>

#include "base/memory_ledger.h"
#include "batch/denial.h"
#include "model/refusals.h"

namespace sheaf {
namespace {

constexpr Duration kAskForViewInterval = 20ms;
constexpr Duration kLongestWaitForVersion = 1s;
constexpr Duration kMostWaitPerAnswer = 100ms;
constexpr MemoryPart kParkedIds{.most_bytes = size_t{64} << 20, .one_in = 32};
constexpr size_t kParkedOverheadIds = 100;

bool NamesANumber(const PendingLookup& lookup) {
  return lookup.exact.number != 0 || lookup.request.min_version != 0;
}

// A server has vouched for the version of a lookup that was superseded.
Time StopWaitingAt(const PendingLookup& lookup) {
  return lookup.superseded ? lookup.deadline
                           : std::min(lookup.deadline, lookup.sought_since + kLongestWaitForVersion);
}

Status NoSuchVersion(const Routes& routes, const PendingLookup& lookup) {
  if (!routes.has_model) return NoSuchModel(routes.model);
  if (routes.versions.empty()) {
    return {Code::kVersionUnavailable, routes.held.empty()
                                           ? "no version has been published"
                                           : "the model has only held versions, and they are read by number"};
  }
  const uint64_t newest = routes.versions.back()->number();
  const uint64_t wanted =
      lookup.exact.number != 0 ? lookup.exact.number : std::max(lookup.request.min_version, newest);
  if (lookup.superseded && wanted > newest)
    return Error(Code::kDeadlineExceeded, "version ", wanted,
                 " is new, and its tables were not learned in time");
  if (std::ranges::count(routes.reused, wanted) > 0) {
    return Error(Code::kVersionUnavailable, "the number ", wanted,
                 " has been given to two different versions, as happens when a cluster is restored; see "
                 "sheaf recover --next-version");
  }
  if (lookup.exact.number == 0 && std::ranges::count(routes.held, wanted, &VersionRoutes::number) > 0)
    return Error(Code::kVersionUnavailable, "version ", wanted,
                 " is held, so it meets no floor; the newest is ", newest);
  if (wanted <= std::max(newest, routes.released)) return RetiredError(wanted, newest);
  return Error(Code::kVersionUnavailable, "version ", wanted, " is not published; the newest is ", newest);
}

// A client retries a floor that is not published. Its snapshots, and gRPC's callers, do not.
bool IsFinalThoughItMayExist(const Status& why, const Routes& routes, const PendingLookup& lookup) {
  const VersionPtr newest = routes.Newest();
  const uint64_t known = std::max(routes.released, newest ? newest->number() : 0);
  const bool is_final = lookup.names_model || (lookup.exact.number != 0 && !lookup.relayed);
  return is_final && why.code() == Code::kVersionUnavailable &&
         (lookup.exact.number == 0 || lookup.exact.number > known);
}

}  // namespace

void ParkedLookups::Park(PendingLookup lookup, const Routes& routes, Time now, Answers& answered) {
  const VersionPtr newest = routes.Newest();
  const bool hopeless =
      (newest && std::max(lookup.exact.number, lookup.request.min_version) <= newest->number()) ||
      (lookup.exact.number != 0 && lookup.exact.number <= routes.released);
  if (hopeless || parked_ids_ * sizeof(uint64_t) > kParkedIds.bytes()) {
    AnswerPtr answer =
        FailedAnswer(hopeless ? NoSuchVersion(routes, lookup)
                              : Status(Code::kOverloaded, "too many lookups wait for a version"));
    return answered.push_back({std::move(lookup), std::move(answer)});
  }
  if (lookup.sought_since == Time()) lookup.sought_since = now;
  if (parked_.empty()) {
    heard_at_ = now;
    counts_until_ = now + kMostWaitPerAnswer;
  }
  review_at_ = parked_.empty() ? now : std::min(review_at_, StopWaitingAt(lookup));
  parked_ids_ += lookup.request.ids.size() + kParkedOverheadIds;
  parked_.push_back(std::move(lookup));
}

void ParkedLookups::Review(const Routes& routes, Time now, Answers& answered) {
  if (parked_.empty()) return;
  const Currency& currency = views_.currency();
  const bool is_unanswered = currency.IsUnanswered(now);
  const Duration stall = TakeStall(now);
  Seek(now);
  review_at_ = now + kAskForViewInterval;
  for (auto next = parked_.begin(); next != parked_.end();) {
    PendingLookup& lookup = *next;
    if (NamesANumber(lookup) && !lookup.superseded)
      lookup.sought_since = std::min(now, lookup.sought_since + stall);
    if (is_unanswered) lookup.sought_since = now;
    if (now < StopWaitingAt(lookup) && !lookup.cancelled()) {
      review_at_ = std::min(review_at_, StopWaitingAt(lookup));
      ++next;
      continue;
    }
    parked_ids_ -= lookup.request.ids.size() + kParkedOverheadIds;
    const bool is_unheard = is_unanswered || (!lookup.superseded && !currency.HasHeardSince(lookup.arrived));
    Status why = NoSuchVersion(routes, lookup);
    if (is_unheard) why = Error(Code::kUnavailable, "no server answers; when one last did, ", why.message());
    if (why.code() == Code::kNotFound || IsFinalThoughItMayExist(why, routes, lookup))
      why = Denial(why, currency.IsInDoubtSince(lookup.arrived));
    AnswerPtr answer = lookup.cancelled() ? CancelledAnswer(lookup) : FailedAnswer(why);
    answered.push_back({std::move(lookup), std::move(answer)});
    next = parked_.erase(next);
  }
}

// A pause of this process, or of its directory's thread, shows nothing about the version. A round trip
// counts, unless it lasts until the reader IsUnanswered().
Duration ParkedLookups::TakeStall(Time now) {
  const Duration stall = std::max<Duration>(now - counts_until_, 0ns);
  counts_until_ += stall;
  const bool has_heard = views_.currency().HasHeardSince(heard_at_);
  if (has_heard) heard_at_ = now;
  if (has_heard || views_.currency().unanswered_since() != kNever) counts_until_ = now + kMostWaitPerAnswer;
  return stall;
}

void ParkedLookups::Seek(Time now) {
  const Currency& currency = views_.currency();
  bool lacks_a_word = false;
  bool only_hopes = false;
  for (const PendingLookup& lookup : parked_) {
    if (!NamesANumber(lookup)) {
      (currency.IsVouchedSince(lookup.arrived) ? only_hopes : lacks_a_word) = true;
      continue;
    }
    // Whoever superseded a lookup has been asked already.
    if (!lookup.superseded || now - lookup.sought_since >= kAskForViewInterval || currency.IsUnanswered(now))
      return views_.Seek();
  }
  if (lacks_a_word) return views_.SeekAnyVersion();
  if (only_hopes) views_.Refresh();
}

Lookups ParkedLookups::TakeAll() {
  parked_ids_ = 0;
  return std::exchange(parked_, {});
}

}  // namespace sheaf
