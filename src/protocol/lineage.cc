#include "protocol/lineage.h"

#include <algorithm>
#include <ranges>
#include <tuple>

namespace sheaf {
namespace {

// The mark is in these bits of an identity's high half. The other 40 are random.
constexpr uint64_t kMarkMask = (uint64_t{1} << 24) - 1;

auto PlaceOf(const CatalogStamp& stamp) {
  // Format 1 could give a later leader a lower epoch, so its catalogs go by their versions first.
  const auto versions = stamp.unwitnessed ? std::pair(stamp.published, stamp.proposed) : std::pair(0UL, 0UL);
  return std::tuple(!stamp.unwitnessed, versions, stamp.ballot(), stamp.revision.sequence);
}

Uid MarkedBy(const Lineage::Branch& branch, Uid identity) {
  const uint64_t chance = identity.high & ~kMarkMask;
  identity.high = chance | (Mix(chance ^ branch.ballot.term) & kMarkMask);
  return identity;
}

Uid Marked(const std::vector<Lineage::Branch>& branches, Uid identity) {
  const auto made_it = [&](const Lineage::Branch& branch) {
    return branch.first_serial <= SerialOf(identity);
  };
  const auto branch = std::find_if(branches.rbegin(), branches.rend(), made_it);
  return branch == branches.rend() ? identity : MarkedBy(*branch, identity);
}

}  // namespace

bool IsNewer(const CatalogStamp& a, const CatalogStamp& b) { return PlaceOf(a) > PlaceOf(b); }

bool Supersedes(const CatalogStamp& offered, const CatalogStamp& held) {
  if (offered.cluster != held.cluster) return held.cluster.empty();
  return std::pair(PlaceOf(offered), offered.noted) > std::pair(PlaceOf(held), held.noted);
}

void Lineage::Succeed(const CatalogStamp& last) {
  if (last.cluster.empty() || last.unwitnessed) return;
  if (leaders.size() == kMostLeaders) leaders.erase(leaders.begin());
  leaders.push_back(last);
  unbroken_leaders = std::min<uint32_t>(unbroken_leaders + 1, leaders.size());
}

bool Lineage::Includes(const CatalogStamp& own, const CatalogStamp& earlier) const {
  if (earlier.cluster != own.cluster || IsNewer(earlier, own)) return false;
  if (earlier.unwitnessed) {
    // Format 1 kept no lineage. The versions are all that can be compared.
    return earlier.published <= (branches.empty() ? own : branches.front().parent).published;
  }
  if (earlier.ballot() == own.ballot()) return true;
  for (const Branch& branch : branches) {
    if (IsNewer(earlier, branch.parent) && earlier.ballot() < branch.ballot) return false;
  }
  const auto leader = std::ranges::find(leaders, earlier.ballot(), &CatalogStamp::ballot);
  if (leader != leaders.end()) return !IsNewer(earlier, *leader);
  return HasForgotten(earlier);
}

bool Lineage::IsUnbrokenSince(const CatalogStamp& own, const CatalogStamp& earlier) const {
  auto unbroken = leaders | std::views::reverse | std::views::take(unbroken_leaders);
  return Includes(own, earlier) &&
         (earlier.ballot() == own.ballot() ||
          std::ranges::count(unbroken, earlier.ballot(), &CatalogStamp::ballot) > 0);
}

bool Lineage::HasBranchBeyond(const Lineage& other) const {
  const auto is_last = [&](const Branch& branch) {
    return branch.ballot == branches.back().ballot && branch.first_serial == branches.back().first_serial;
  };
  return !branches.empty() && std::ranges::none_of(other.branches, is_last);
}

Uid Lineage::NewIdentity(uint64_t serial, Random& random) const {
  return Marked(branches, {random.Next(), serial});
}

bool Lineage::Made(const Uid& identity) const {
  const auto skips_it = [serial = SerialOf(identity)](const Branch& branch) {
    return branch.first_skipped <= serial && serial < branch.first_serial;
  };
  return Marked(branches, identity) == identity && std::ranges::none_of(branches, skips_it);
}

bool Lineage::HasMarked(const Uid& identity) const {
  return std::ranges::any_of(branches,
                             [&](const Branch& branch) { return MarkedBy(branch, identity) == identity; });
}

}  // namespace sheaf
