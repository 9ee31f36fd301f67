#include "hot/change_book.h"

#include <algorithm>
#include <map>

#include "base/out_of_memory.h"

namespace sheaf {
namespace {

constexpr size_t kMostPages = 128;
constexpr size_t kMostKeptKeys = 4 * ChangedKeys::kMost;
constexpr Duration kAskAnotherAfter = 30ms;

// A shard may have this many keys, by the luck of hashing, where its share is `keys`.
size_t WithLuck(size_t keys) { return keys + (keys / 8) + 256; }

Status Unknown(std::string_view why) { return Error(Code::kNotFound, "the changes are not known: ", why); }
Status TooMany() { return {Code::kTooLarge, "too many rows have changed"}; }

}  // namespace

struct ChangeBook::Step {
  struct Shard {
    std::vector<uint32_t> tables;
    size_t alike = 0;  // the shards that are asked about the same tables
    bool scouts = false;
    size_t first = 0;  // of its holders
    size_t asked = 0;
    size_t failed = 0;
    EventLoop::Timer timer;
  };

  bool is_open() const { return failure.ok() && !awaited.empty(); }

  Uid from;
  VersionPtr to;
  Time began = Now();
  Duration patience = kAskAnotherAfter;
  size_t scouts = 0;         // that have yet to answer
  size_t expected_keys = 0;  // by those that have
  std::map<uint32_t, Shard> awaited;
  ChangedKeys changes;
  Status failure;
};

void ChangeBook::Follow(const std::vector<VersionPtr>& versions,
                        std::shared_ptr<const std::vector<Peer>> peers) {
  peers_ = std::move(peers);
  for (const VersionPtr& version : versions) {
    if (version->manifest().held) continue;
    const auto known = std::ranges::find_if(
        pages_, [&](const Page& page) { return page.version->identity() == version->identity(); });
    if (known != pages_.end()) {
      known->version = version;
    } else if (pages_.empty() || version->number() > pages_.back().version->number()) {
      pages_.push_back({version});
    } else if (version == versions.back()) {
      pages_ = {{version}};  // of another history
    }
  }
  const auto keys_of = [](const Page& page) { return page.step ? page.step->changes.prints.size() : 0; };
  size_t keys = 0;
  for (const Page& page : pages_) keys += keys_of(page);
  for (; pages_.size() > kMostPages || keys > kMostKeptKeys; pages_.pop_front())
    keys -= keys_of(pages_.front());
  AnswerWaiters();
}

void ChangeBook::Get(const GetChanges& request, Done done) {
  Result<ChangesPtr> answer = UnlessOutOfMemory([&] { return TryAnswer(request); });
  if (!answer.ok() || *answer) return done(std::move(answer));
  const auto waiter = waiters_.insert(waiters_.end(), {request, std::move(done)});
  waiter->timer = loop_.After(GetChanges::kLongestHold, [this, waiter] {
    const Done waiting = std::move(waiter->done);
    waiters_.erase(waiter);
    waiting(ChangesPtr());
  });
}

void ChangeBook::AnswerWaiters() {
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    Result<ChangesPtr> answer = UnlessOutOfMemory([&] { return TryAnswer(waiter->request); });
    if (answer.ok() && !*answer) {
      ++waiter;
      continue;
    }
    loop_.Cancel(waiter->timer);
    loop_.Post([done = std::move(waiter->done), answer = std::move(answer)] { done(answer); });
    waiter = waiters_.erase(waiter);
  }
}

Result<ChangesPtr> ChangeBook::TryAnswer(const GetChanges& request) {
  const auto identity = [](const Page& page) { return page.version->identity(); };
  const auto from = std::ranges::find(pages_, request.from, identity);
  const auto to = std::ranges::find(pages_, request.to, identity);
  if (to == pages_.end()) return ChangesPtr();  // The client has heard of it first.
  if (from >= to) return Unknown("the router has not seen those versions in that order");
  size_t keys = 0;
  for (auto page = from + 1; page <= to; ++page) {
    if (!page->step) page->step = BeginStep(*page[-1].version, page->version);
    SHEAF_TRY(page->step->failure);
    if (page->step->is_open()) return ChangesPtr();
    keys += page->step->changes.prints.size();
    if (keys > std::min<uint64_t>(request.most, ChangedKeys::kMost)) return TooMany();
  }
  if (from + 1 == to) return ChangesPtr(to->step, &to->step->changes);
  auto all = std::make_shared<ChangedKeys>();
  for (auto page = from + 1; page <= to; ++page) all->Add(page->step->changes);
  return ChangesPtr(all);
}

std::shared_ptr<ChangeBook::Step> ChangeBook::BeginStep(const VersionRoutes& from, const VersionPtr& to) {
  auto step = std::make_shared<Step>(Step{.from = from.identity(), .to = to});
  if (!from.HasTablesOf(*to)) step->failure = Unknown("the versions have different tables");
  for (uint32_t table = 0; step->failure.ok() && table < to->manifest().tables.size(); ++table) {
    if (from.content(table) == to->content(table)) continue;
    const Placement& placement = to->placement(table);
    if (placement != from.placement(table)) step->failure = Unknown("the rows have moved");
    for (uint32_t offset = 0; offset < placement.width(); ++offset)
      step->awaited[placement.FirstShard(turn_ % placement.copies()) + offset].tables.push_back(table);
  }
  if (!step->is_open()) return step;
  // Shards with the same tables have about as many changes. One of each kind goes first, so that a large
  // delta costs the others nothing.
  std::map<std::vector<uint32_t>, std::vector<uint32_t>> kinds;
  for (const auto& [shard, asking] : step->awaited) kinds[asking.tables].push_back(shard);
  step->scouts = kinds.size();
  for (const auto& [tables, shards] : kinds) {
    for (const uint32_t shard : shards) step->awaited[shard].alike = shards.size();
    const uint32_t scout = shards[turn_ % shards.size()];
    step->awaited[scout].scouts = true;
    AskNextHolder(step, scout);
  }
  return step;
}

// Nodes compare at low priority. Where that is slow, asking others as well would only make it slower.
void ChangeBook::AskTheRest(const std::shared_ptr<Step>& step) {
  if (step->expected_keys > WithLuck(ChangedKeys::kMost)) step->failure = TooMany();
  step->patience = std::max(step->patience, 2 * (Now() - step->began));
  for (const auto& [shard, asking] : step->awaited) AskNextHolder(step, shard);
}

void ChangeBook::AskNextHolder(const std::shared_ptr<Step>& step, uint32_t shard) {
  if (!step->is_open()) return;
  Step::Shard& asking = step->awaited.at(shard);
  const std::vector<PeerId>& holders = step->to->holders()[shard];
  loop_.Cancel(asking.timer);
  if (asking.failed == holders.size()) step->failure = Unknown("no node of some shard has both versions");
  if (asking.asked == holders.size()) return;
  if (favourites_.size() <= shard) favourites_.resize(shard + 1, turn_);
  if (asking.asked == 0) asking.first = favourites_[shard];
  const size_t holder = (asking.first + asking.asked++) % holders.size();
  asking.timer = loop_.After(step->patience, [this, step, shard] { AskNextHolder(step, shard); });
  ask_node_((*peers_)[holders[holder]].info.address,
            {.from = step->from,
             .to = step->to->identity(),
             .shard = shard,
             .tables = asking.tables,
             .most = WithLuck(ChangedKeys::kMost / asking.alike)},
            std::bind_front(&ChangeBook::OnReply, this, step, shard, holder));
}

void ChangeBook::OnReply(const std::shared_ptr<Step>& step, uint32_t shard, size_t holder,
                         Result<ChangedKeys> reply) {
  const auto asking = step->awaited.find(shard);
  if (!step->is_open() || asking == step->awaited.end()) return;
  if (reply.ok() ? step->changes.prints.size() + reply->prints.size() > ChangedKeys::kMost
                 : reply.status().code() == Code::kTooLarge) {
    step->failure = TooMany();
  } else if (!reply.ok()) {
    ++asking->second.failed;
    AskNextHolder(step, shard);
  } else if (!RunsWithinMemory([&] { step->changes.Add(*reply); })) {
    step->failure = Error(Code::kNoSpace, "out of memory");
  } else {
    favourites_[shard] = holder;
    loop_.Cancel(asking->second.timer);
    const Step::Shard answered = std::move(step->awaited.extract(asking).mapped());
    if (answered.scouts) {
      step->expected_keys += reply->prints.size() * answered.alike;
      if (--step->scouts == 0) AskTheRest(step);
    }
  }
  if (!step->failure.ok()) step->changes = {};
  if (!step->is_open()) AnswerWaiters();
}

}  // namespace sheaf
