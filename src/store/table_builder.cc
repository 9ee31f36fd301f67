#include "store/table_builder.h"

#include <algorithm>
#include <cstring>
#include <iterator>
#include <limits>

#include "base/status.h"

namespace sheaf {
namespace {

// What becomes of a record.
enum class Fate : uint8_t {
  kUpsert,
  kDelete,
  kRepeat,   // An earlier upsert of the same layer has this ID: the two rows must be equal.
  kIgnored,  // A newer layer has this ID, or the delete is a repeat.
};

// A chunk, and where its records stand among all of them.
struct Run {
  const Layer* layer;
  SegmentReader* reader;
  const Chunk* chunk;
  size_t first;
};

// The records of some layers, newest layer first. The first record with an ID decides what happens to it.
// Only IDs are held: rows go from the page cache straight to their slots.
class Records {
 public:
  Records(const std::optional<Digest>& tally, std::optional<Conflict>& conflict, uint64_t seed)
      : tally_(tally), conflict_(conflict), seed_(seed) {}

  Status AddLayer(const Layer& layer, SegmentReader& reader, uint32_t row_bytes) {
    const auto part = reader.index().parts.find(layer.part);
    if (part == reader.index().parts.end() || part->second.row_bytes != row_bytes) {
      return Error(Code::kCorrupt, SegmentFileName(layer.segment.number), " lacks its part '", layer.part,
                   "'");
    }
    for (const Chunk& chunk : part->second.chunks) {
      runs_.push_back({&layer, &reader, &chunk, count_});
      count_ += chunk.ids();
    }
    return {};
  }

  // Until Decide, every record counts as a kUpsert.
  Status ReadIds() {
    if (count_ > 2 * kMaxRowsPerTable) {
      return Error(Code::kTooLarge, "a node takes at most ", 2 * kMaxRowsPerTable, " records of one table");
    }
    ids_.resize(count_);
    fates_.assign(count_, Fate::kUpsert);
    for (const Run& run : runs_) SHEAF_TRY(run.reader->ReadIds(*run.chunk, ids_.data() + run.first));
    return {};
  }

  // Whether it is likely that Decide would change nothing, as it is for most full tables.
  bool LookPlain() const {
    return count_ <= kMaxRowsPerTable && std::ranges::all_of(runs_, [&](const Run& run) {
             return run.chunk->deletes == 0 && run.layer == runs_.front().layer;
           });
  }

  std::span<const uint64_t> ids() const { return ids_; }

  Status Decide() {
    firsts_.assign(count_ + count_ / 2 + 1, kNone);
    const Layer* layer = nullptr;
    size_t layer_start = 0;
    for (const Run& run : runs_) {
      if (std::exchange(layer, run.layer) != run.layer) layer_start = run.first;
      SHEAF_TRY(DecideRun(run, layer_start));
    }
    return {};
  }

  // After Decide.
  bool Mentions(uint64_t id) const { return firsts_[PlaceOf(id)] != kNone; }

  std::vector<uint64_t> IdsWith(Fate fate) const {
    std::vector<uint64_t> ids;
    ids.reserve(std::ranges::count(fates_, fate));
    for (size_t i = 0; i < count_; ++i) {
      if (fates_[i] == fate) ids.push_back(ids_[i]);
    }
    return ids;
  }

  // Puts the row of every kUpsert in `table`, and adds it to `digest`.
  Status PutRows(FlatTable& table, Digest& digest) {
    const uint32_t row_bytes = table.row_bytes();
    if (tally_) digest += *tally_;
    for (const Run& run : runs_) {
      SHEAF_ASSIGN(const std::byte* row, run.reader->ReadRows(*run.chunk, row_bytes));
      for (size_t i = run.first; i < run.first + run.chunk->upserts; ++i, row += row_bytes) {
        table.LookAhead(ids_, i);
        if (fates_[i] == Fate::kUpsert) {
          table.Put(ids_[i], row);
          if (!tally_) digest.Add(ids_[i], row, row_bytes);
          continue;
        }
        if (tally_) digest.Remove(ids_[i], row, row_bytes);
        if (fates_[i] == Fate::kRepeat && table.Differs(ids_[i], row)) {
          return Refuse(i, "has two different rows");
        }
      }
    }
    return {};
  }

 private:
  static constexpr uint32_t kNone = std::numeric_limits<uint32_t>::max();

  // The place in `firsts_` that has, or would have, this ID.
  size_t PlaceOf(uint64_t id) const {
    size_t place = Reduce(static_cast<uint32_t>(Mix(id ^ seed_)), static_cast<uint32_t>(firsts_.size()));
    while (firsts_[place] != kNone && ids_[firsts_[place]] != id) {
      if (++place == firsts_.size()) place = 0;
    }
    return place;
  }

  Status DecideRun(const Run& run, size_t layer_start) {
    for (size_t i = run.first; i < run.first + run.chunk->ids(); ++i) {
      const Fate kind = i - run.first < run.chunk->upserts ? Fate::kUpsert : Fate::kDelete;
      uint32_t& first = firsts_[PlaceOf(ids_[i])];
      if (first == kNone) {
        first = static_cast<uint32_t>(i);
        fates_[i] = kind;
      } else if (first < layer_start) {
        fates_[i] = Fate::kIgnored;
      } else if (fates_[first] != kind) {
        return Refuse(i, "is both upserted and deleted");
      } else {
        fates_[i] = kind == Fate::kUpsert ? Fate::kRepeat : Fate::kIgnored;
      }
    }
    return {};
  }

  const Run& RunOf(size_t record) const {
    return *std::prev(std::ranges::upper_bound(runs_, record, {}, &Run::first));
  }

  const std::string& WriterOf(size_t record) const {
    const Run& run = RunOf(record);
    return run.reader->index().writers[run.chunk->writer];
  }

  Status Refuse(size_t record, std::string_view problem) {
    const uint64_t id = ids_[record];
    const Conflict& conflict = conflict_.emplace(
        Conflict{RunOf(record).layer->part, id, WriterOf(firsts_[PlaceOf(id)]), WriterOf(record)});
    return Error(Code::kInvalidArgument, "ID ", id, " ", problem, ", from writers '", conflict.first_writer,
                 "' and '", conflict.second_writer, "'");
  }

  std::optional<Digest> tally_;
  std::optional<Conflict>& conflict_;
  uint64_t seed_;
  std::vector<Run> runs_;
  size_t count_ = 0;
  std::vector<uint64_t> ids_;
  std::vector<Fate> fates_;
  std::vector<uint32_t> firsts_;  // An open-addressed set of the first record with each ID.
};

Result<FlatTable> LayOut(PageHeap& heap, Records& records, uint32_t row_bytes, const FlatTable* like) {
  // Building the perfect hash reveals a repeated ID at no extra cost.
  if (records.LookPlain()) {
    Result<FlatTable> flat = FlatTable::Create(heap, PageHeap::Use::kTable, records.ids(), row_bytes, like);
    if (flat.status().code() != Code::kConflict) return flat;
  }
  SHEAF_TRY(records.Decide());
  return FlatTable::Create(heap, PageHeap::Use::kTable, records.IdsWith(Fate::kUpsert), row_bytes, like);
}

Result<Snapshot::Handle> BuildFlat(PageHeap& heap, Records& records, uint32_t row_bytes,
                                   const FlatTable* like) {
  SHEAF_ASSIGN(FlatTable flat, LayOut(heap, records, row_bytes, like));
  Digest digest;
  SHEAF_TRY(records.PutRows(flat, digest));
  SHEAF_CHECK(digest.rows == flat.rows());
  return Snapshot::Flat(std::move(flat), digest);
}

Result<Snapshot::Handle> BuildOverlay(PageHeap& heap, Records& records, const Snapshot& base) {
  SHEAF_TRY(records.Decide());
  std::vector<uint64_t> upserts = records.IdsWith(Fate::kUpsert);
  std::vector<uint64_t> deletes = records.IdsWith(Fate::kDelete);
  Digest digest = base.digest();
  for (const auto* ids : {&upserts, &deletes}) {
    for (size_t i = 0; i < ids->size(); ++i) {
      base.flat()->LookAhead(*ids, i);
      const uint64_t id = (*ids)[i];
      if (const std::byte* row = base.Find(id)) digest.Remove(id, row, base.row_bytes());
    }
  }
  std::erase_if(deletes, [&](uint64_t id) { return base.flat()->Find(id) == nullptr; });

  const size_t new_upserts = upserts.size();
  if (base.overlay_ids() > 0) {
    const auto is_kept = [&](uint64_t id) { return !records.Mentions(id); };
    std::ranges::copy_if(base.upserts()->Ids(), std::back_inserter(upserts), is_kept);
    std::ranges::copy_if(base.deletes()->Ids(), std::back_inserter(deletes), is_kept);
  }
  SHEAF_ASSIGN(FlatTable table, FlatTable::Create(heap, PageHeap::Use::kOverlay, upserts, base.row_bytes()));
  for (const uint64_t id : std::span(upserts).subspan(new_upserts)) {
    const std::byte* row = base.upserts()->Find(id);
    SHEAF_CHECK(row != nullptr);
    table.Put(id, row);
  }
  SHEAF_TRY(records.PutRows(table, digest));
  return Snapshot::Overlaid(heap, base.flat(), std::move(table), deletes, digest);
}

}  // namespace

TableBuilder::~TableBuilder() {
  for (auto& [ref, reader] : readers_) reader.file().DropCache();
}

Result<SegmentReader*> TableBuilder::Reader(const SegmentRef& ref) {
  auto found = readers_.find(ref);
  if (found == readers_.end()) {
    SHEAF_ASSIGN(SegmentReader reader, SegmentReader::Open(env_, ref));
    if (cold_) reader.file().Preload();
    found = readers_.emplace(ref, std::move(reader)).first;
  }
  return &found->second;
}

Result<Snapshot::Handle> TableBuilder::Build(uint32_t row_bytes, const Snapshot* base,
                                             std::span<const Layer> layers, const BuildHints& hints) {
  Records records(hints.tally, conflict_, heap_.index_seed());
  for (auto layer = layers.rbegin(); layer != layers.rend(); ++layer) {
    SHEAF_ASSIGN(SegmentReader * reader, Reader(layer->segment));
    SHEAF_TRY(records.AddLayer(*layer, *reader, row_bytes));
  }
  SHEAF_TRY(records.ReadIds());
  return base == nullptr ? BuildFlat(heap_, records, row_bytes, hints.like)
                         : BuildOverlay(heap_, records, *base);
}

}  // namespace sheaf
