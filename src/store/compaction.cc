#include "store/compaction.h"

#include <algorithm>

#include "base/status.h"
#include "store/difference.h"

namespace sheaf {
namespace {

// A chain is rewritten when its bytes exceed its content's by this factor, and a segment is emptied when its
// size exceeds the bytes still in use by it.
constexpr double kWasteFactor = 1.25;
// Unless that would free less than this share of the node's disk: small tables wait for large ones.
constexpr double kLeastGainShare = 0.15;
constexpr uint64_t kLeastGainBytes = uint64_t{64} << 10;
// Tiny deltas waste few bytes, but each is a file.
constexpr size_t kMaxLayers = 32;

constexpr size_t kStepBytes = size_t{4} << 20;
constexpr size_t kChunkBytes = size_t{256} << 10;

bool Wasteful(uint64_t bytes, uint64_t needed_bytes) {
  return static_cast<double>(bytes) > kWasteFactor * static_cast<double>(needed_bytes);
}

uint64_t ContentBytes(const Snapshot& content) {
  return content.digest().rows * (sizeof(uint64_t) + content.row_bytes());
}

// A distinct table content that some copy holds.
struct State {
  const Chain* chain;
  Snapshot::Handle content;
  const State* parent = nullptr;  // The state with the longest chain that this one extends.
  bool rewrite = false;

  // The layers that it adds to its parent.
  std::span<const Layer> own_layers() const {
    return std::span(*chain).subspan(parent != nullptr ? parent->chain->size() : 0);
  }
  uint64_t own_bytes() const {
    uint64_t bytes = 0;
    for (const Layer& layer : own_layers()) bytes += layer.bytes;
    return bytes;
  }
  bool Uses(const std::set<uint64_t>& segments) const {
    return std::ranges::any_of(own_layers(),
                               [&](const Layer& layer) { return segments.contains(layer.segment.number); });
  }
};
using States = std::map<Chain, State>;  // Parents come first.

States FindStates(const HeldCopies& copies) {
  States states;
  for (const auto& [key, held] : copies) {
    for (size_t i = 0; i < held.record.chains.size(); ++i) {
      const Chain& chain = held.record.chains[i];
      if (!chain.empty()) states.try_emplace(chain, State{&chain, held.copy->snapshots()[i]});
    }
  }
  const State* previous = nullptr;
  for (auto& [chain, state] : states) {
    state.parent = previous;
    while (state.parent != nullptr && !Extends(chain, *state.parent->chain))
      state.parent = state.parent->parent;
    previous = &state;
  }
  return states;
}

// The segments that would remain after the rewrites, and the bytes in use in each.
std::map<SegmentRef, uint64_t> RemainingSegments(const States& states) {
  std::set<Layer> layers;
  for (const auto& [chain, state] : states) {
    if (!state.rewrite) layers.insert(state.own_layers().begin(), state.own_layers().end());
  }
  std::map<SegmentRef, uint64_t> used_bytes;
  for (const Layer& layer : layers) used_bytes[layer.segment] += layer.bytes;
  return used_bytes;
}

uint64_t DiskBytesAfter(const States& states) {
  uint64_t bytes = 0;
  for (const auto& [segment, used_bytes] : RemainingSegments(states)) bytes += segment.index_offset;
  for (const auto& [chain, state] : states) {
    if (state.rewrite) bytes += state.parent != nullptr ? state.own_bytes() : ContentBytes(*state.content);
  }
  return bytes;
}

// Marks the states that use any of `segments`, and returns whether one was not marked before.
bool MarkUsers(States& states, const std::set<uint64_t>& segments) {
  bool marked = false;
  for (auto& [chain, state] : states) {
    if (!state.rewrite && state.Uses(segments)) marked = state.rewrite = true;
  }
  return marked;
}

std::set<uint64_t> WastefulSegments(const States& states) {
  std::set<uint64_t> segments;
  for (const auto& [segment, used_bytes] : RemainingSegments(states)) {
    if (Wasteful(segment.index_offset, used_bytes)) segments.insert(segment.number);
  }
  return segments;
}

std::vector<Rewrite> MarkedRewrites(const States& states) {
  std::vector<Rewrite> plan;
  for (const auto& [chain, state] : states) {
    if (!state.rewrite) continue;
    Rewrite& rewrite = plan.emplace_back(Rewrite{.chain = chain, .content = state.content});
    if (state.parent == nullptr) continue;
    rewrite.parent_chain = *state.parent->chain;
    rewrite.parent = state.parent->content;
  }
  return plan;
}

}  // namespace

std::vector<Rewrite> PlanCompaction(const HeldCopies& copies, const std::set<uint64_t>& damaged) {
  States states = FindStates(copies);
  const uint64_t bytes_before = DiskBytesAfter(states);

  MarkUsers(states, damaged);
  for (auto& [chain, state] : states) state.rewrite |= state.own_layers().size() > kMaxLayers;
  std::vector<Rewrite> needed = MarkedRewrites(states);

  for (auto& [chain, state] : states) {
    state.rewrite |= Wasteful(state.own_bytes(), ContentBytes(*state.content)) && state.parent == nullptr;
  }
  // Rewriting some of a segment's parts may leave it wasteful in turn.
  while (MarkUsers(states, WastefulSegments(states))) {
  }
  const uint64_t gain = bytes_before - std::min(bytes_before, DiskBytesAfter(states));
  const bool worthwhile = gain >= kLeastGainBytes &&
                          static_cast<double>(gain) >= kLeastGainShare * static_cast<double>(bytes_before);
  return worthwhile ? MarkedRewrites(states) : needed;
}

Result<bool> Compaction::Step() {
  for (size_t bytes = 0; bytes < kStepBytes && next_ < plan_.size(); bytes += kChunkBytes) {
    SHEAF_TRY(WriteChunk());
  }
  if (next_ < plan_.size()) return false;
  SHEAF_TRY(Finish());
  return true;
}

Status Compaction::WriteChunk() {
  Rewrite& rewrite = plan_[next_];
  const uint32_t row_bytes = rewrite.content->row_bytes();
  if (position_ == 0) {
    digest_ = rewrite.parent != nullptr ? rewrite.parent->digest() : Digest();
    ids_ = DifferingIds(*rewrite.content, rewrite.parent.get());
  }
  RecordBatch batch;
  position_ += ReadRecords(*rewrite.content, std::span(ids_).subspan(position_), kChunkBytes, batch);
  if (batch.upserts() + batch.deletes() > 0) {
    SHEAF_ASSIGN(const std::vector<Chunk> chunks, segment_.Append(std::span(&batch, 1)));
    SegmentPart& part = index_.parts[Cat(next_)];
    part.row_bytes = row_bytes;
    part.chunks.push_back(chunks.front());
    AddToDigest(batch, rewrite.parent.get());
  }
  if (position_ < ids_.size()) return {};

  if (digest_ != rewrite.content->digest()) return Error(Code::kCorrupt, "rows in memory fail their digest");
  rewrite.content.reset();
  rewrite.parent.reset();
  ++next_;
  position_ = 0;
  return {};
}

void Compaction::AddToDigest(const RecordBatch& batch, const Snapshot* parent) {
  TableTally tally;
  tally.Add(batch);
  digest_ += tally.upserts;
  if (parent == nullptr) return;
  for (const Bytes* ids : {&batch.ids, &batch.deleted}) {
    for (size_t offset = 0; offset < ids->size(); offset += sizeof(uint64_t)) {
      const auto id = Load<uint64_t>(ids->data() + offset);
      if (const std::byte* row = parent->Find(id)) digest_.Remove(id, row, batch.row_bytes);
    }
  }
}

Status Compaction::Finish() {
  SHEAF_ASSIGN(const SegmentRef ref, segment_.Finish(index_));
  SHEAF_TRY(segment_.Sync());
  for (size_t i = 0; i < plan_.size(); ++i) {
    Chain chain = Translate(plan_[i].parent_chain);
    if (const auto part = index_.parts.find(Cat(i)); part != index_.parts.end()) {
      chain.push_back({ref, part->first, part->second.bytes()});
    }
    translations_[plan_[i].chain] = std::move(chain);
  }
  return {};
}

Chain Compaction::Translate(const Chain& chain) const {
  for (Chain start = chain; !start.empty(); start.pop_back()) {
    const auto found = translations_.find(start);
    if (found == translations_.end()) continue;
    Chain translated = found->second;
    translated.insert(translated.end(), chain.begin() + std::ssize(start), chain.end());
    return translated;
  }
  return chain;
}

}  // namespace sheaf
