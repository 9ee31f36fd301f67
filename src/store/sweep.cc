#include "store/sweep.h"

#include <algorithm>
#include <cstring>
#include <iterator>
#include <utility>

#include "base/status.h"

namespace sheaf {
namespace {

constexpr double kOverdueDeadShare = 1.0 / 3;  // Of the live bytes.
constexpr uint64_t kLeastDeadBytes = uint64_t{64} << 10;
// Tiny deltas waste few bytes, but each is a file.
constexpr size_t kMostLayers = 32;
constexpr size_t kLeastMergedLayers = 8;
// Each takes memory too, so where many tables change their chains are merged sooner.
constexpr size_t kMostLayersOfAll = 16'384;

// An index is decoded beside its bytes. A layer also has a survey and a run, and is this long there at least.
constexpr uint64_t kMemoryPerIndexByte = 3;
constexpr uint64_t kMemoryPerLayer = 400;
constexpr uint64_t kLeastIndexBytesPerLayer = 57;

// A chain's deletes are checked against its parent's rows only if those take at most this many times the
// bytes.
constexpr uint64_t kParentPerDeleteByte = 256;

uint64_t ShareOf(uint64_t bytes, double share) {
  return static_cast<uint64_t>(static_cast<double>(bytes) * share);
}

// The chains count twice the rows that versions have in common, and the arenas count those of versions that
// readers still hold. So each errs towards waiting.
bool SeemsWasteful(std::span<const TableState> states, const std::set<SegmentRef>& segments,
                   double dead_share) {
  uint64_t live = 0;
  std::map<Arena*, uint64_t> arenas;  // With the bytes of a record.
  const Arena* last = nullptr;
  for (const TableState& state : states) {
    const uint64_t record_bytes = sizeof(uint64_t) + state.content->row_bytes();
    if (Arena* const arena = &state.content->arena(); std::exchange(last, arena) != arena)
      arenas[arena] = record_bytes;
    live += std::min(state.own_bytes(), state.content->digest().rows * record_bytes);
  }
  uint64_t in_memory = 0;
  for (const auto& [arena, record_bytes] : arenas) {
    const std::scoped_lock lock(arena->mutex());
    in_memory += arena->UsedSlots() * record_bytes;
  }
  live = std::min(live, in_memory);
  uint64_t all = 0;
  for (const SegmentRef& segment : segments) all += segment.record_bytes();
  return all >= live + std::max(ShareOf(live, dead_share), kLeastDeadBytes);
}

// How many of the last layers to merge. A layer is merged only with later ones that are together as large, or
// with the last few, so a record is copied seldom.
size_t LayersToMerge(std::span<const Layer> layers) {
  for (size_t count = layers.size(); count > kLeastMergedLayers; --count) {
    if (layers.last(count).front().bytes <= BytesOf(layers.last(count - 1))) return count;
  }
  return kLeastMergedLayers;
}

// A chain with more mergeable layers than this is merged.
size_t MostLayers(std::span<const size_t> mergeable) {
  const auto is_long = [](size_t count) { return count > kLeastMergedLayers; };
  const size_t long_chains = std::max<size_t>(std::ranges::count_if(mergeable, is_long), 1);
  return std::clamp(kMostLayersOfAll / long_chains, kLeastMergedLayers, kMostLayers);
}

// Of the layers that each state adds, as many of the last as may be merged. One that other chains have too
// stays apart. The counts may be too high if no chain is to be merged even so.
std::vector<size_t> CountMergeable(std::span<const TableState> states) {
  std::vector<size_t> counts;
  for (const TableState& state : states) counts.push_back(state.chain.size() - state.parent_layers);
  if (counts.empty() || std::ranges::max(counts) <= MostLayers(counts)) return counts;
  const auto by_value = [](const Layer* a, const Layer* b) { return *a < *b; };
  std::map<const Layer*, size_t, decltype(by_value)> users;
  for (const TableState& state : states) {
    for (size_t depth = state.parent_layers; depth < state.chain.size(); ++depth)
      ++users[&state.chain[depth]];
  }
  for (size_t i = 0; i < states.size(); ++i) {
    const Chain& chain = states[i].chain;
    size_t own = 0;
    while (own < counts[i] && users[&chain[chain.size() - 1 - own]] == 1) ++own;
    counts[i] = own;
  }
  return counts;
}

}  // namespace

Sweep::Plan Sweep::MakePlan(const HeldCopies& copies, const SweepGoal& goal) {
  const std::vector<TableState> states = FindStates(copies);
  const std::vector<size_t> mergeable = CountMergeable(states);
  const size_t most_layers = MostLayers(mergeable);
  Plan plan{.merges_all = true, .goal = goal};
  uint64_t merged_bytes = 0;
  for (size_t i = 0; i < states.size(); ++i) {
    if (mergeable[i] <= most_layers) continue;
    const TableState& state = states[i];
    const std::vector<Layer> own = state.chain.From(state.chain.size() - mergeable[i]);
    const std::span<const Layer> layers = std::span(own).last(LayersToMerge(own));
    if (merged_bytes + BytesOf(layers) > goal.most_bytes) continue;
    merged_bytes += BytesOf(layers);
    plan.walks.push_back({state.chain, state.chain.size() - layers.size(), state.content->digest()});
  }
  if (!plan.walks.empty()) return plan;

  plan.merges_all = false;
  const std::set<SegmentRef> segments = SegmentsOf(copies);
  if (segments.empty() ||
      (segments.begin()->number > goal.purge_through && !SeemsWasteful(states, segments, goal.dead_share)))
    return plan;
  for (const TableState& state : states)
    plan.walks.push_back({state.chain, state.parent_layers, state.content->digest()});
  return plan;
}

bool Sweep::IsOverdue(const HeldCopies& copies) {
  const std::vector<TableState> states = FindStates(copies);
  std::vector<size_t> own_layers;
  own_layers.reserve(states.size());
  for (const TableState& state : states) own_layers.push_back(state.chain.size() - state.parent_layers);
  const auto is_too_long = [most = MostLayers(own_layers) * 3 / 2](size_t count) { return count > most; };
  return std::ranges::any_of(own_layers, is_too_long) ||
         SeemsWasteful(states, SegmentsOf(copies), kOverdueDeadShare);
}

uint64_t Sweep::MemoryFor(const std::set<SegmentRef>& segments) {
  uint64_t bytes = 0;
  for (const SegmentRef& segment : segments) {
    const uint64_t layers = std::min<uint64_t>(segment.index_bytes() / kLeastIndexBytesPerLayer, kMaxTables);
    bytes += (segment.index_bytes() * kMemoryPerIndexByte) + (layers * kMemoryPerLayer);
  }
  return bytes;
}

Sweep::Sweep(Env& env, uint64_t segment_number, Plan plan, uint64_t scratch_bytes, uint64_t seed)
    : Compaction(env, segment_number),
      plan_(std::move(plan)),
      scratch_bytes_(scratch_bytes),
      seed_(seed),
      reader_(env),
      rows_(kChunkBytes + kMaxRowBytes) {
  for (const Plan::Walk& walk : plan_.walks) {
    walk.chain.ForEach([&](const Layer& layer) { sources_.insert(layer.segment); });
    for (size_t depth = walk.first; depth < walk.chain.size(); ++depth) {
      Survey& survey = surveys_[walk.chain[depth]];
      const Chain base = walk.chain.First(depth);
      if (survey.walks++ == 0) survey.base = base;
      survey.has_one_base = survey.has_one_base && base == survey.base;
    }
  }
}

std::set<uint64_t> Sweep::damaged_sources() const {
  std::set<uint64_t> segments;
  wrong_chain_.ForEach([&](const Layer& layer) { segments.insert(layer.segment.number); });
  if (const std::optional<uint64_t> segment = reader_.damaged_segment()) segments.insert(*segment);
  return segments;
}

void Sweep::KeepTo(const std::set<SegmentRef>& segments) {
  const size_t known = gone_.size();
  std::ranges::set_difference(sources_, segments, std::inserter(gone_, gone_.end()));
  if (gone_.size() > known) reader_.Close();
}

bool Sweep::HasGone(std::span<const Layer> layers) const {
  return std::ranges::any_of(layers, [&](const Layer& layer) { return gone_.contains(layer.segment); });
}

void Sweep::SkipGroup() {
  at_ = {at_.group + 1};
  share_.reset();
  seen_.reset();
  upserts_.clear();
  deletes_.clear();
}

// What was written says little if it is less than a few chunks.
uint64_t Sweep::RoomFound() const {
  uint64_t planned = 0;
  for (const Run& run : runs_.value_or(std::vector<Run>())) {
    for (const Layer& layer : run.layers) planned += surveys_.at(layer).live_bytes;
  }
  return std::max(bytes() * 3 / 4, std::min<uint64_t>(planned / 2, kStepBytes));
}

Result<bool> Sweep::Step() {
  for (size_t work = 0; work < kStepBytes; work += kLeastBytesPerChunk + reader_.TakeWork()) {
    if (!runs_ && at_.group == plan_.walks.size()) MakeRuns();
    if (claims_) {
      if (claims_->empty()) return true;
      SHEAF_ASSIGN(const bool is_checked, CheckChunk());
      if (!is_checked) continue;
      check_.reset();
      claims_->erase(claims_->begin());
    } else if (runs_ && at_.group == runs_->size()) {
      SHEAF_TRY(FinishSegment());
      ReplaceChains();
    } else if (runs_ ? HasGone((*runs_)[at_.group].layers) : HasGone(plan_.walks[at_.group].chain)) {
      SkipGroup();
    } else {
      SHEAF_TRY(runs_ ? CopyChunk() : SurveyChunk());
    }
  }
  return false;
}

// Moves past a chunk, in a group of this many layers. Returns whether that ends the group.
bool Sweep::Advance(const SegmentPart& part, size_t layers) {
  const Chunk& chunk = part.chunks[at_.chunk++];
  at_.record += chunk.ids();
  if (at_.chunk < part.chunks.size()) return false;
  at_ = {at_.group, at_.layer + 1};
  if (at_.layer < layers) return false;
  at_ = {at_.group + 1};
  return true;
}

// A walk goes from the newest layer to the oldest, so the first record that it meets for an ID is the live
// one. If some of those are deletes, it then goes up the whole chain to see which of them hide anything.
Status Sweep::SurveyChunk() {
  const Plan::Walk& walk = plan_.walks[at_.group];
  const size_t down = walk.chain.size() - walk.first;
  const bool descends = at_.layer < down;
  const size_t depth = descends ? walk.chain.size() - 1 - at_.layer : at_.layer - down;
  if (!share_) {
    SHEAF_ASSIGN(const uint64_t ids, reader_.CountIds(walk.chain));
    share_.emplace(ids * IdSet::kBytesPerId, scratch_bytes_, seed_);
  }
  if (at_.chunk == 0 && (at_.layer == 0 || at_.layer == down)) {
    if (descends) delete_bytes_ = 0;
    SHEAF_ASSIGN(const uint64_t ids, reader_.CountIds(walk.chain, descends ? walk.first : 0));
    seen_.emplace(seed_, share_->MostOf(ids));
  }
  SHEAF_ASSIGN(const SegmentPart* const part, reader_.Open(walk.chain[depth]));
  if (at_.chunk == 0 && descends) surveys_.at(walk.chain[depth]).live.resize(part->ids());
  SHEAF_ASSIGN(const std::span<const uint64_t> ids,
               reader_.ReadIds(part->chunks[at_.chunk], /*rows_follow=*/false));
  descends ? FindLive(*part, depth, ids) : FindIdleDeletes(*part, depth, ids);
  const bool turns = delete_bytes_ * kParentPerDeleteByte > walk.chain.First(walk.first).bytes();
  if (!Advance(*part, turns ? down + walk.chain.size() : down)) return {};
  seen_.reset();
  if (share_->Next()) {
    --at_.group;
  } else {
    share_.reset();
  }
  return {};
}

void Sweep::FindLive(const SegmentPart& part, size_t depth, std::span<const uint64_t> ids) {
  Survey& survey = surveys_.at(plan_.walks[at_.group].chain[depth]);
  const size_t upserts = part.chunks[at_.chunk].upserts;
  for (size_t i = 0; i < ids.size(); ++i) {
    if (i + IdSet::kLookAhead < ids.size()) seen_->Expect(ids[i + IdSet::kLookAhead]);
    if (!share_->Has(ids[i])) continue;
    const bool is_upsert = i < upserts;
    if (!seen_->Insert(ids[i]) || (!is_upsert && depth == 0) || survey.live[at_.record + i]) continue;
    survey.live[at_.record + i] = true;
    survey.live_bytes += sizeof(uint64_t) + (is_upsert ? part.row_bytes : 0);
    if (!is_upsert) delete_bytes_ += sizeof(uint64_t) * share_->count();
  }
}

// A dead row still counts, since its segment may stay. Its delete goes in a later sweep.
void Sweep::FindIdleDeletes(const SegmentPart& part, size_t depth, std::span<const uint64_t> ids) {
  const Plan::Walk& walk = plan_.walks[at_.group];
  const size_t upserts = part.chunks[at_.chunk].upserts;
  for (size_t i = 0; i < upserts; ++i) {
    if (i + IdSet::kLookAhead < upserts) seen_->Expect(ids[i + IdSet::kLookAhead]);
    if (share_->Has(ids[i])) seen_->Insert(ids[i]);
  }
  if (depth < walk.first) return;
  Survey& survey = surveys_.at(walk.chain[depth]);
  if (!survey.has_one_base) return;  // What hides nothing here may in another chain.
  for (size_t i = upserts; i < ids.size(); ++i) {
    if (!share_->Has(ids[i]) || !survey.live[at_.record + i] || seen_->Contains(ids[i])) continue;
    survey.live[at_.record + i] = false;
    survey.live_bytes -= sizeof(uint64_t);
  }
}

std::set<SegmentRef> Sweep::ChooseSegments() const {
  std::map<SegmentRef, uint64_t> live_bytes;
  for (const auto& [layer, survey] : surveys_) {
    if (!gone_.contains(layer.segment)) live_bytes[layer.segment] += survey.live_bytes;
  }
  uint64_t all_live = 0;
  uint64_t all_dead = 0;
  std::multimap<double, SegmentRef> by_live_share;
  for (const auto& [segment, live] : live_bytes) {
    all_live += live;
    all_dead += segment.record_bytes() - live;
    by_live_share.emplace(static_cast<double>(live) / static_cast<double>(segment.record_bytes()), segment);
  }

  std::set<SegmentRef> chosen;
  uint64_t copied = 0;
  uint64_t dead_left = all_dead;
  for (const auto& [share, segment] : by_live_share) {
    const uint64_t live = live_bytes[segment];
    const uint64_t dead = segment.record_bytes() - live;
    const bool wanted = segment.number <= plan_.goal.purge_through ||
                        dead_left > ShareOf(all_live, plan_.goal.dead_share / 2);
    // Until the sweep ends, the disk holds what is live, what is dead, and the copies. So only one segment by
    // itself, or beside far smaller ones, may take it beyond 1.75 times what is live.
    const bool fits = copied + live <= plan_.goal.most_bytes &&
                      (copied <= live / 16 || (copied + live + all_dead) * 4 <= all_live * 3);
    if (!plan_.merges_all && (dead == 0 || !wanted || !fits)) continue;
    chosen.insert(segment);
    copied += live;
    dead_left -= dead;
  }
  return chosen;
}

void Sweep::MakeRuns() {
  std::erase_if(plan_.walks, [&](const Plan::Walk& walk) { return HasGone(walk.chain); });
  const std::set<SegmentRef> chosen = ChooseSegments();
  std::vector<Run>& runs = runs_.emplace();
  std::set<Layer> taken;
  for (const Plan::Walk& walk : plan_.walks) {
    bool may_join = false;
    for (size_t depth = walk.first; depth < walk.chain.size(); ++depth) {
      const Layer& layer = walk.chain[depth];
      const bool is_copied = chosen.contains(layer.segment) && taken.insert(layer).second;
      const bool is_own = surveys_.at(layer).walks == 1;
      if (is_copied && !(may_join && is_own)) runs.push_back({.starts_chain = depth == 0 && is_own});
      if (is_copied) runs.back().layers.push_back(layer);
      may_join = is_copied && is_own;
    }
  }
  at_ = {};
}

Status Sweep::CopyChunk() {
  const size_t number = at_.group;
  const Run& run = (*runs_)[number];
  const Layer& layer = run.layers[at_.layer];
  SHEAF_ASSIGN(const SegmentPart* const part, reader_.Open(layer));
  const Chunk& chunk = part->chunks[at_.chunk];
  const uint32_t row_bytes = part->row_bytes;
  if (surveys_.at(layer).live_bytes == 0)
    return Advance(*part, run.layers.size()) ? Flush(number, row_bytes) : Status();
  SHEAF_ASSIGN(const std::span<const uint64_t> ids, reader_.ReadIds(chunk, /*rows_follow=*/true));
  SHEAF_ASSIGN(const std::byte* const rows, reader_.ReadRows(chunk));
  const std::vector<bool>& live = surveys_.at(layer).live;
  for (size_t i = 0; i < ids.size(); ++i) {
    if (!live[at_.record + i]) continue;
    if (i < chunk.upserts) {
      std::memcpy(rows_.data() + upserts_.size() * row_bytes, rows + i * row_bytes, row_bytes);
      upserts_.push_back(ids[i]);
    } else if (!run.starts_chain) {
      deletes_.push_back(ids[i]);
    }
    if (upserts_.size() * row_bytes + (upserts_.size() + deletes_.size()) * sizeof(uint64_t) >= kChunkBytes) {
      SHEAF_TRY(Flush(number, row_bytes));
    }
  }
  if (Advance(*part, run.layers.size())) SHEAF_TRY(Flush(number, row_bytes));
  return {};
}

Status Sweep::Flush(size_t part, uint32_t row_bytes) {
  const RecordBatch batch{
      .row_bytes = row_bytes,
      .ids = Bytes::Copy(std::as_bytes(std::span(upserts_))),
      .rows = std::exchange(rows_, Buffer(rows_.size())).Freeze().Slice(0, upserts_.size() * row_bytes),
      .deleted = Bytes::Copy(std::as_bytes(std::span(deletes_)))};
  upserts_.clear();
  deletes_.clear();
  return Append(part, batch);
}

void Sweep::ReplaceChains() {
  claims_.emplace();
  std::map<Layer, size_t> run_of;
  for (size_t number = 0; number < runs_->size(); ++number) {
    for (const Layer& layer : (*runs_)[number].layers) run_of[layer] = number;
  }
  for (const Plan::Walk& walk : plan_.walks) {
    if (HasGone(walk.chain)) continue;
    const std::vector<Layer> surveyed = walk.chain.From(walk.first);
    if (std::ranges::none_of(surveyed, [&](const Layer& layer) { return run_of.contains(layer); })) continue;
    Chain chain = Translate(walk.chain.First(walk.first));
    const size_t inherited = chain.size();
    for (const Layer& layer : surveyed) {
      const auto run = run_of.find(layer);
      if (run == run_of.end()) {
        chain.push_back(layer);
      } else if ((*runs_)[run->second].layers.front() == layer) {
        AddLayer(run->second, chain);
      }
    }
    const std::vector<Layer> replacing = chain.From(inherited);
    const auto [removed, added] = std::ranges::mismatch(surveyed, replacing);
    (*claims_)[walk.chain] = {chain, walk.digest, Chain(std::span(removed, surveyed.end())),
                              Chain(std::span(added, replacing.end()))};
    Replace(walk.chain, std::move(chain));
  }
}

// Returns whether the first claim is settled.
Result<bool> Sweep::CheckChunk() {
  const auto& [old_chain, claim] = *claims_->begin();
  if (HasGone(old_chain)) {
    Forget(old_chain);
    return true;
  }
  if (!check_) check_.emplace(reader_, claim, scratch_bytes_, seed_);
  SHEAF_ASSIGN(const ChainCheck::Verdict verdict, check_->Step());
  if (verdict != ChainCheck::Verdict::kWrong) return verdict == ChainCheck::Verdict::kRight;
  wrong_chain_ = old_chain;
  return Error(Code::kCorrupt, "a compaction's rows did not match their digest, so it was discarded");
}

}  // namespace sheaf
