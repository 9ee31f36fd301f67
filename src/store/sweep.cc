#include "store/sweep.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/status.h"

namespace sheaf {
namespace {

// A sweep starts when the dead bytes are a quarter of the live ones, and aims at half of that.
constexpr uint64_t kLivePerDeadByte = 4;
constexpr uint64_t kLeastDeadBytes = uint64_t{64} << 10;
// Tiny deltas waste few bytes, but each is a file.
constexpr size_t kMostLayers = 32;
constexpr size_t kLeastMergedLayers = 8;

constexpr uint64_t kMostCachedBytes = uint64_t{32} << 20;
constexpr size_t kSurveyBytesPerId = 32;  // As a step's work is counted.

// Versions that have branched count their common rows twice, so this errs towards waiting.
bool SeemsWasteful(std::span<const TableState> states, const std::set<SegmentRef>& segments) {
  uint64_t live = 0;
  for (const TableState& state : states) {
    live +=
        std::min(BytesOf(state.own_layers()), state.content->digest().rows * state.content->view().stride());
  }
  uint64_t all = 0;
  for (const SegmentRef& segment : segments) all += segment.record_bytes();
  return all >= live + std::max(live / kLivePerDeadByte, kLeastDeadBytes);
}

// How many of the last layers to merge. A layer is merged only with later ones that are together as large, or
// with the last few, so a record is copied seldom.
size_t LayersToMerge(std::span<const Layer> layers) {
  for (size_t count = layers.size(); count > kLeastMergedLayers; --count) {
    if (layers.last(count).front().bytes <= BytesOf(layers.last(count - 1))) return count;
  }
  return kLeastMergedLayers;
}

}  // namespace

// Open-addressed. It grows by itself.
class Sweep::IdSet {
 public:
  explicit IdSet(uint64_t seed) : seed_(seed) {}

  void Reserve(size_t more) {
    const size_t most = count_ + more;
    if (most * 5 < places_.size() * 4) return;
    count_ = 0;
    const std::vector<uint64_t> old = std::exchange(places_, std::vector<uint64_t>(most * 3 / 2 + 1));
    for (const uint64_t key : old) {
      if (key != 0) InsertKey(key);
    }
  }

  [[gnu::always_inline]] void Expect(uint64_t id) const { Prefetch(&places_[HomeOf(Mix(id ^ seed_))]); }

  // Returns whether the ID is new. There is room for it.
  bool Insert(uint64_t id) {
    const uint64_t key = Mix(id ^ seed_);
    return key != 0 ? InsertKey(key) : !std::exchange(has_zero_, true);
  }

 private:
  size_t HomeOf(uint64_t key) const {
    return static_cast<size_t>(static_cast<__uint128_t>(key) * places_.size() >> 64);
  }

  bool InsertKey(uint64_t key) {
    size_t place = HomeOf(key);
    for (; places_[place] != 0; place = place + 1 < places_.size() ? place + 1 : 0) {
      if (places_[place] == key) return false;
    }
    places_[place] = key;
    ++count_;
    return true;
  }

  uint64_t seed_;
  std::vector<uint64_t> places_;
  size_t count_ = 0;
  bool has_zero_ = false;
};

Sweep::Plan Sweep::MakePlan(const HeldCopies& copies, const SweepGoal& goal) {
  const std::vector<TableState> states = FindStates(copies);
  std::map<Layer, size_t> users;
  for (const TableState& state : states) {
    for (const Layer& layer : state.own_layers()) ++users[layer];
  }
  Plan plan{.merges_all = true, .goal = goal};
  uint64_t merged_bytes = 0;
  for (const TableState& state : states) {
    // A layer that other chains have too stays apart.
    std::span<const Layer> layers = state.own_layers();
    const auto shared =
        std::find_if(layers.rbegin(), layers.rend(), [&](const Layer& layer) { return users[layer] > 1; });
    layers = layers.last(shared - layers.rbegin());
    if (layers.size() <= kMostLayers) continue;
    layers = layers.last(LayersToMerge(layers));
    if (merged_bytes + BytesOf(layers) > goal.most_bytes) continue;
    merged_bytes += BytesOf(layers);
    plan.walks.push_back({state.chain, state.chain.size() - layers.size()});
  }
  if (!plan.walks.empty()) return plan;

  plan.merges_all = false;
  const std::set<SegmentRef> segments = SegmentsOf(copies);
  if (segments.empty() || (segments.begin()->number > goal.purge_through && !SeemsWasteful(states, segments)))
    return plan;
  for (const TableState& state : states) plan.walks.push_back({state.chain, state.parent_layers});
  return plan;
}

Sweep::Sweep(Env& env, uint64_t segment_number, Plan plan, uint64_t seed)
    : Compaction(env, segment_number),
      plan_(std::move(plan)),
      seed_(seed),
      rows_(kChunkBytes + kMaxRowBytes) {
  for (const Plan::Walk& walk : plan_.walks) {
    for (const Layer& layer : std::span(walk.chain).subspan(walk.first)) ++surveys_[layer].walks;
  }
}

Sweep::~Sweep() {
  if (reader_) reader_->file().DropCache();
}

bool Sweep::ReadsOnly(const std::set<SegmentRef>& segments) const {
  return std::ranges::all_of(surveys_,
                             [&](const auto& survey) { return segments.contains(survey.first.segment); });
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
  for (size_t work = 0; work < kStepBytes;) {
    if (!runs_ && at_.group == plan_.walks.size()) MakeRuns();
    if (runs_ && at_.group == runs_->size()) {
      SHEAF_TRY(FinishSegment());
      ReplaceChains();
      return true;
    }
    SHEAF_ASSIGN(const size_t more, runs_ ? CopyChunk() : SurveyChunk());
    work += more;
  }
  return false;
}

Result<const SegmentPart*> Sweep::Open(const Layer& layer) {
  const bool is_open = reader_ && source_ == layer.segment.number;
  if (reader_ && (!is_open || cached_bytes_ > kMostCachedBytes)) {
    reader_->file().DropCache();
    cached_bytes_ = 0;
  }
  if (!is_open) {
    source_ = layer.segment.number;
    SHEAF_ASSIGN(reader_, SegmentReader::Open(env(), layer.segment));
  }
  const auto part = reader_->index().parts.find(layer.part);
  if (part == reader_->index().parts.end() || part->second.chunks.empty()) {
    return Error(Code::kCorrupt, SegmentFileName(source_), " lacks its part '", layer.part, "'");
  }
  return &part->second;
}

Result<std::span<const uint64_t>> Sweep::ReadIds(const Chunk& chunk) {
  ids_.resize(chunk.ids());
  SHEAF_TRY(reader_->ReadIds(chunk, ids_.data()));
  return std::span<const uint64_t>(ids_);
}

// Moves past a chunk, in a group of this many layers. Returns whether that ends the group.
bool Sweep::Advance(const SegmentPart& part, size_t layers) {
  const Chunk& chunk = part.chunks[at_.chunk++];
  at_.record += chunk.ids();
  cached_bytes_ += chunk.bytes(part.row_bytes);
  if (at_.chunk < part.chunks.size()) return false;
  at_ = {at_.group, at_.layer + 1};
  if (at_.layer < layers) return false;
  at_ = {at_.group + 1};
  return true;
}

// A walk goes from the newest layer to the oldest, so the first record that it meets for an ID is the live
// one.
Result<size_t> Sweep::SurveyChunk() {
  const Plan::Walk& walk = plan_.walks[at_.group];
  const size_t depth = walk.chain.size() - 1 - at_.layer;
  SHEAF_ASSIGN(const SegmentPart* const part, Open(walk.chain[depth]));
  Survey& survey = surveys_.at(walk.chain[depth]);
  if (seen_ == nullptr) seen_ = std::make_unique<IdSet>(seed_);
  if (at_.chunk == 0) {
    size_t records = 0;
    for (const Chunk& chunk : part->chunks) records += chunk.ids();
    survey.live.resize(records);
    seen_->Reserve(records);
  }
  const Chunk& chunk = part->chunks[at_.chunk];
  SHEAF_ASSIGN(const std::span<const uint64_t> ids, ReadIds(chunk));
  for (size_t i = 0; i < ids.size(); ++i) {
    if (i + 2 * TableView::kLookAhead < ids.size()) seen_->Expect(ids[i + 2 * TableView::kLookAhead]);
    const bool is_upsert = i < chunk.upserts;
    if (!seen_->Insert(ids[i]) || (!is_upsert && depth == 0) || survey.live[at_.record + i]) continue;
    survey.live[at_.record + i] = true;
    survey.live_bytes += sizeof(uint64_t) + (is_upsert ? part->row_bytes : 0);
  }
  if (Advance(*part, walk.chain.size() - walk.first)) seen_.reset();
  return ids.size() * kSurveyBytesPerId;
}

std::set<SegmentRef> Sweep::ChooseSegments() const {
  std::map<SegmentRef, uint64_t> live_bytes;
  for (const auto& [layer, survey] : surveys_) live_bytes[layer.segment] += survey.live_bytes;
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
    const bool wanted =
        segment.number <= plan_.goal.purge_through || dead_left > all_live / kLivePerDeadByte / 2;
    // Until the sweep ends, the disk holds what is live, what is dead, and the copies. So only one segment by
    // itself may take it beyond 1.75 times what is live.
    const bool fits = copied + live <= plan_.goal.most_bytes &&
                      (chosen.empty() || (copied + live + all_dead) * 4 <= all_live * 3);
    if (!plan_.merges_all && (dead == 0 || !wanted || !fits)) continue;
    chosen.insert(segment);
    copied += live;
    dead_left -= dead;
  }
  return chosen;
}

void Sweep::MakeRuns() {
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

Result<size_t> Sweep::CopyChunk() {
  const size_t number = at_.group;
  const Run& run = (*runs_)[number];
  const Layer& layer = run.layers[at_.layer];
  SHEAF_ASSIGN(const SegmentPart* const part, Open(layer));
  const Chunk& chunk = part->chunks[at_.chunk];
  const uint32_t row_bytes = part->row_bytes;
  SHEAF_ASSIGN(const std::span<const uint64_t> ids, ReadIds(chunk));
  SHEAF_ASSIGN(const std::byte* const rows, reader_->ReadRows(chunk, row_bytes));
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
  return chunk.bytes(row_bytes);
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
  std::map<Layer, size_t> run_of;
  for (size_t number = 0; number < runs_->size(); ++number) {
    for (const Layer& layer : (*runs_)[number].layers) run_of[layer] = number;
  }
  for (const Plan::Walk& walk : plan_.walks) {
    const std::span<const Layer> surveyed = std::span(walk.chain).subspan(walk.first);
    if (std::ranges::none_of(surveyed, [&](const Layer& layer) { return run_of.contains(layer); })) continue;
    Chain chain = Translate({walk.chain.begin(), walk.chain.end() - std::ssize(surveyed)});
    for (const Layer& layer : surveyed) {
      const auto run = run_of.find(layer);
      if (run == run_of.end()) {
        chain.push_back(layer);
      } else if ((*runs_)[run->second].layers.front() == layer) {
        AddLayer(run->second, chain);
      }
    }
    Replace(walk.chain, std::move(chain));
  }
}

}  // namespace sheaf
