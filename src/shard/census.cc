#include "shard/census.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <utility>

namespace sheaf {
namespace {

// A word counts only until the catalog changes, so the first rounds under each are quick.
constexpr Duration kShortestGap = 2ms;
constexpr Duration kLongestGap = 100ms;
// Each leaves its asker the time to pass on what the others have said.
constexpr Duration kHolderTimeout = 1s;
constexpr Duration kGroupTimeout = 1500ms;
static_assert(kHolderTimeout + kLongestGap < kGroupTimeout &&
              kGroupTimeout + kLongestGap < Census::kLongestWait);

// A gatherer that finds only some shards is still trying their other holders. But in the end it may be the
// one that cannot reach them.
constexpr size_t kTriesInATurn = 8;

uint32_t ShardCount(const VersionRecord& version) { return static_cast<uint32_t>(version.holders.size()); }

uint32_t GroupSize(const VersionRecord& version) {
  return static_cast<uint32_t>(std::ceil(std::sqrt(ShardCount(version))));
}

uint32_t EndOfGroup(const VersionRecord& version, uint32_t first_shard) {
  return std::min(first_shard + GroupSize(version), ShardCount(version));
}

}  // namespace

Census::Census(NodeContext& context, const CatalogKeeper& catalogs,
               std::function<NodeCopies(NodeCopies)> confirm)
    : context_(context), catalogs_(catalogs), confirm_(std::move(confirm)) {}

void Census::Take(const VersionRecord& version, uint32_t own_shard, Done done) {
  const uint32_t shard = own_shard % ShardCount(version);
  AskHolder(version, shard - (shard % GroupSize(version)), Scope::kAll, std::move(done));
}

void Census::OnAsked(const CensusQuestion& question, Done done) {
  const Catalog& catalog = catalogs_.known();
  std::erase_if(rounds_, [&](const auto& entry) {
    return !entry.second.is_due && entry.second.stamp != catalog.stamp;
  });
  Rounds& rounds = rounds_[question];
  rounds.stamp = catalog.stamp;
  rounds.waiting.push_back(std::move(done));
  if (std::exchange(rounds.is_due, true)) return;
  context_.host.After(std::max<Duration>(rounds.began + rounds.gap - context_.host.Now(), 0ms),
                      [this, question] { BeginRound(question); });
}

void Census::BeginRound(const CensusQuestion& question) {
  struct Round {
    std::vector<Done> waiting;
    size_t pending = 0;
    ExistingShards found;
  };
  Rounds& rounds = rounds_.at(question);
  const auto round = std::make_shared<Round>(Round{.waiting = std::exchange(rounds.waiting, {})});
  rounds.is_due = false;
  rounds.began = context_.host.Now();
  rounds.gap = std::clamp(2 * rounds.gap, kShortestGap, kLongestGap);
  const Done collect = [round](const ExistingShards& more) {
    round->found.shards.insert(more.shards.begin(), more.shards.end());
    if (--round->pending > 0) return;
    for (const Done& done : round->waiting) done(round->found);
  };

  ++round->pending;
  const VersionRecord* version = catalogs_.known().FindVersion(question.version);
  if (const uint32_t first = question.group.value_or(0); version != nullptr && first < ShardCount(*version)) {
    const uint32_t end = question.group ? EndOfGroup(*version, first) : ShardCount(*version);
    for (uint32_t shard = first; shard < end; shard += question.group ? 1 : GroupSize(*version)) {
      ++round->pending;
      AskHolder(*version, shard, question.group ? Scope::kItsShard : Scope::kItsGroup, collect);
    }
  } else {
    rounds_.erase(question);
  }
  collect({});
}

void Census::AskHolder(const VersionRecord& version, uint32_t shard, Scope scope, Done done) {
  const Catalog& catalog = catalogs_.known();
  std::erase_if(
      tries_, [&](const auto& entry) { return catalog.FindVersion(std::get<Uid>(entry.first)) == nullptr; });
  std::vector<std::string> holders = version.holders[shard];
  std::erase_if(holders, [&](const std::string& name) { return !catalog.members.contains(name); });
  if (holders.empty()) return context_.host.After(0ms, std::bind_front(std::move(done), ExistingShards()));
  if (scope != Scope::kAll)
    std::ranges::stable_partition(holders, [&](const std::string& name) { return name == context_.name(); });

  const Uid& identity = version.manifest.identity;
  const std::tuple subject(identity, shard, scope);
  const size_t tries = tries_.contains(subject) ? tries_.at(subject) : 0;
  const size_t turn = tries / kTriesInATurn;
  const size_t complete = scope == Scope::kAll        ? ShardCount(version)
                          : scope == Scope::kItsGroup ? EndOfGroup(version, shard) - shard
                                                      : 1;
  Done judge = [this, subject, tries, turn, complete, done = std::move(done)](const ExistingShards& found) {
    if (found.shards.size() < complete) {
      size_t& latest = tries_[subject];
      latest = std::max(latest, found.shards.empty() ? (turn + 1) * kTriesInATurn : tries + 1);
    }
    done(found);
  };
  const std::string& name = holders[turn % holders.size()];
  if (scope == Scope::kItsShard) return Ask(name, CopyKey{identity, shard}, std::move(judge));
  Ask(name, CensusQuestion{identity, scope == Scope::kAll ? std::nullopt : std::optional(shard)},
      std::move(judge));
}

void Census::Ask(const std::string& name, const CopyKey& key, Done done) {
  const NodeCopies question{name, {key}};
  const auto on_reply = [name, key, done = std::move(done)](const Result<NodeCopies>& held) {
    const bool exists =
        held.ok() && held->node == name && held->keys == std::vector{key} && !held->remade.contains(key);
    done(exists ? ExistingShards{{key.shard}} : ExistingShards());
  };
  if (name == context_.name()) return on_reply(confirm_(question));
  context_.host.CallMessage<NodeCopies>(AddressOf(name), kConfirmCopies, question, kHolderTimeout, on_reply);
}

void Census::Ask(const std::string& name, const CensusQuestion& question, Done done) {
  if (name == context_.name()) return OnAsked(question, std::move(done));
  context_.host.CallMessage<ExistingShards>(AddressOf(name), kTakeCensus, question,
                                            question.group ? kGroupTimeout : kLongestWait,
                                            [done = std::move(done)](const Result<ExistingShards>& found) {
                                              done(found.ok() ? *found : ExistingShards());
                                            });
}

const std::string& Census::AddressOf(const std::string& name) const {
  return catalogs_.known().members.at(name).node.info.address;
}

}  // namespace sheaf
