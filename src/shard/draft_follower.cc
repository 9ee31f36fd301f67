#include "shard/draft_follower.h"

#include <algorithm>

#include "shard/shard_metrics.h"
#include "shard/store_values.h"

namespace sheaf {
namespace {

constexpr size_t kMessagesInFlight = 8;
// A source holds a question for so long, or until an upload ends. The wait grows while nothing comes.
constexpr Duration kShortestWait = 10ms;
constexpr Duration kLongestWait = 250ms;
constexpr Duration kListTimeout = 1s;
constexpr Duration kRowsTimeout = 3s;
constexpr Duration kStall = 3s;
constexpr Duration kTrial = 500ms;

}  // namespace

// The usual source is in the node's zone if it can be, and siblings have different ones.
std::optional<DraftFollower::Source> DraftFollower::ChooseSource(const DraftRecord& draft) {
  const Catalog& catalog = catalogs_.known();
  const uint32_t width = draft.plan.lane_size();
  const uint32_t first = key_.shard % width;
  const uint32_t parent = (((key_.shard / width) - 1) / 2 * width) + first;
  std::vector<std::pair<const NodeInfo*, uint32_t>> nodes;
  const auto add = [&](uint32_t shard) {
    for (const std::string& name : draft.holders[shard]) {
      if (name != context_.name()) nodes.emplace_back(&catalog.members.at(name).node.info, shard);
    }
  };
  add(parent);
  if (!nodes.empty()) {
    const std::vector<std::string>& siblings = draft.holders[key_.shard];
    const auto place = std::ranges::find(siblings, context_.name()) - siblings.begin();
    std::ranges::rotate(nodes, nodes.begin() + (place % std::ssize(nodes)));
    std::ranges::stable_partition(
        nodes, [&](const auto& node) { return node.first->zone == context_.options.self.info.zone; });
  }
  if (parent != first) add(first);
  add(key_.shard);
  if (nodes.empty()) return std::nullopt;
  const auto [node, shard] =
      nodes[turn_ % 2 == 0 || nodes.size() == 1 ? 0 : 1 + (turn_ / 2 % (nodes.size() - 1))];
  return Source{node->address, shard};
}

void DraftFollower::OnSealing() {
  if (std::exchange(is_sealing_, true)) return;
  advanced_at_ = context_.host.Now();
  wait_ = {};
  TryAnotherSourceAfter(kTrial);
}

// The publish now waits for its slowest follower, whose source or path may be at fault. So it tries the next
// source, and stays with one that is twice as fast. Trials that gain nothing grow rarer.
void DraftFollower::TryAnotherSourceAfter(Duration wait) {
  fetched_bytes_ = 0;
  context_.host.After(wait, [this, self = shared_from_this(), wait] {
    if (stopped_) return;
    if (in_flight_ == 0) return TryAnotherSourceAfter(wait);
    const double before = static_cast<double>(std::exchange(fetched_bytes_, 0)) / Seconds(wait);
    const uint64_t kept = turn_;
    TakeTurn((2 * trials_++) + 1);
    context_.host.After(kTrial, [this, self, wait, before, kept] {
      const bool is_faster = static_cast<double>(fetched_bytes_) / Seconds(kTrial) > 2 * before;
      if (is_faster) under_way_.clear();
      TakeTurn(is_faster ? turn_ : kept);
      TryAnotherSourceAfter(is_faster ? kTrial : 2 * wait);
    });
  });
}

// Rows that the last source owes are still written when they come. They are not asked for again unless the
// next has proved faster, since the slow part may be this node's own link.
void DraftFollower::TakeTurn(uint64_t turn) {
  turn_ = turn;
  BeginRound(++round_);
}

void DraftFollower::ReviewAdvance(const DraftRecord* draft) {
  const auto is_there = [&](const auto& part) { return intake_.has_finished(part.second.upload); };
  stopped_ = draft == nullptr || key_.shard >= draft->holders.size() ||
             (draft->state != DraftState::kWriting && std::ranges::all_of(draft->parts, is_there));
  const bool is_advancing = !stopped_ && (!is_sealing_ || context_.host.Now() < advanced_at_ + kStall);
  if (std::exchange(is_advancing_, is_advancing) != is_advancing) intake_.on_change();
}

void DraftFollower::BeginRound(uint64_t round) {
  if (stopped_ || round != round_) return;
  const DraftRecord* draft = catalogs_.known().FindDraft(key_.version);
  ReviewAdvance(draft);
  if (stopped_) return;
  wanted_.clear();
  next_.reset();
  in_flight_ = 0;
  has_gained_ = has_failed_ = false;
  const std::optional<Source> source = ChooseSource(*draft);
  if (!source) return OnListed(round, Status(Code::kNotFound, "no node takes the rows"));
  source_ = *source;
  const FollowDraft request{.draft = {key_.version, source_.shard},
                            .wait = turn_ % 2 == 0 ? wait_ : Duration(),
                            .finished = finished_there_};
  context_.host.CallMessage<FollowedDraft>(
      source_.address, kFollowDraft, request, request.wait + kListTimeout,
      std::bind_front(&DraftFollower::OnListed, shared_from_this(), round));
}

void DraftFollower::OnListed(uint64_t round, Result<FollowedDraft> listed) {
  if (stopped_ || round != round_) return;
  has_failed_ = !listed.ok();
  if (listed.ok()) {
    if (turn_ % 2 == 0) finished_there_ = listed->finished;
    wanted_ = std::move(listed->uploads);
    std::erase_if(wanted_, [&](const auto& upload) { return intake_.has_finished(upload.first); });
  }
  AskForMore();
}

// A finished upload has one more message, which is its tally.
void DraftFollower::AskForMore() {
  // While an earlier source owes many, one more is enough to try this one.
  while (!has_failed_ && !wanted_.empty() &&
         (in_flight_ == 0 || std::max(in_flight_, under_way_.size()) < kMessagesInFlight)) {
    const auto& [upload, listed] = *wanted_.begin();
    const uint64_t sequence = next_.value_or(uploads_[upload].FirstMissing());
    if (sequence >= listed.messages + (listed.finished ? 1 : 0)) {
      wanted_.erase(wanted_.begin());
      next_.reset();
      continue;
    }
    next_ = sequence + 1;
    if (uploads_[upload].written.Contains(sequence) || !under_way_.emplace(upload, sequence).second) continue;
    ++in_flight_;
    context_.host.CallMessage<ReplayedRows>(
        source_.address, kReplayUpload, ReplayUpload{{key_.version, source_.shard}, upload, sequence},
        kRowsTimeout,
        std::bind_front(&DraftFollower::OnRows, shared_from_this(), round_, upload, listed, sequence));
  }
  if (in_flight_ == 0) EndRound();
}

void DraftFollower::OnRows(uint64_t round, const Uid& upload, const UploadProgress& listed, uint64_t sequence,
                           Result<ReplayedRows> rows) {
  under_way_.erase({upload, sequence});
  if (stopped_ || (round != round_ && intake_.has_finished(upload))) return;
  if (!rows.ok()) return OnDone(round, /*is_ok=*/false);
  if (rows->tally) {
    // Any earlier, the source has a gap.
    const bool is_end = listed.finished && sequence == listed.messages;
    if (is_end)
      std::tie(uploads_[upload].end, uploads_[upload].tally) = std::pair(sequence, *std::move(rows->tally));
    return OnDone(round, is_end);
  }
  uint64_t bytes = 0;
  for (const RecordBatch& batch : rows->batches) bytes += SizeOf(batch);
  ShardMetrics::Get().followed_bytes.Add(bytes);
  if (round == round_) fetched_bytes_ += bytes;
  intake_.write(
      {key_.version, key_.shard, upload, sequence, std::move(rows->batches), listed.part, listed.opened},
      [this, self = shared_from_this(), round, upload, sequence](const Result<Bytes>& written) {
        if (stopped_) return;
        if (written.ok()) {
          uploads_[upload].written.Add(sequence);
          has_gained_ = true;
          advanced_at_ = context_.host.Now();
        }
        // The intake may have refused within the call.
        context_.host.After(0ms, std::bind_front(&DraftFollower::OnDone, self, round, written.ok()));
      });
}

void DraftFollower::OnDone(uint64_t round, bool is_ok) {
  if (stopped_ || round != round_) return;
  --in_flight_;
  has_failed_ |= !is_ok;
  ReviewAdvance(catalogs_.known().FindDraft(key_.version));
  if (!stopped_) AskForMore();
}

void DraftFollower::EndRound() {
  std::erase_if(uploads_, [&](auto& entry) {
    auto& [upload, progress] = entry;
    if (!progress.end || progress.FirstMissing() < *progress.end) return false;
    intake_.finish({key_.version, key_.shard, upload, progress.tally});
    has_gained_ = true;
    return true;
  });
  const bool was_usual = turn_ % 2 == 0;
  if (has_gained_) {
    wait_ = kShortestWait;
  } else if (was_usual) {
    wait_ = std::clamp(2 * wait_, kShortestWait, kLongestWait);
  }
  // The usual source may only be a moment behind the others, so they are not asked at once.
  if (has_failed_ || (!has_gained_ && (!was_usual || wait_ == kLongestWait))) ++turn_;
  const Duration pause = has_failed_ && was_usual && !has_gained_ ? wait_ / 2 : Duration();
  context_.host.After(pause, std::bind_front(&DraftFollower::BeginRound, shared_from_this(), ++round_));
}

}  // namespace sheaf
