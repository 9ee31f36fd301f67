#include "store/table_builder.h"

#include <algorithm>
#include <cstring>
#include <limits>

#include "base/status.h"
#include "store/difference.h"
#include "store/id_share.h"
#include "store/snapshot_editor.h"

namespace sheaf {
namespace {

// What becomes of a record.
enum class Fate : uint8_t {
  kUpsert,
  kDelete,
  kRepeat,   // An earlier upsert of the same layer has this ID: the two rows must be equal.
  kIgnored,  // A newer layer has this ID, the delete is a repeat, or a relative has the row.
};

// A chunk, and where its records stand among all of them.
struct Run {
  const Layer* layer;
  SegmentReader* reader;
  const Chunk* chunk;
  size_t first;
};

Status Damaged() { return Error(Code::kCorrupt, "its relative is damaged in memory"); }

// Some of one version's rows.
class RowSet {
 public:
  explicit RowSet(const TableView& view) : view_(view), marks_(view.mask.extents()) {}

  // Adds the ID's row and returns it, or null if the version has none.
  Result<const std::byte*> Add(uint64_t id) {
    const Bucket::Entry entry = Locate(id);
    if (entry.damaged) return Damaged();
    if (entry.bucket == nullptr) return static_cast<const std::byte*>(nullptr);
    Mark(entry) = true;
    return RowIn(view_.Slot(entry));
  }

  bool Has(uint64_t id) {
    const Bucket::Entry entry = Locate(id);
    return entry.bucket != nullptr && Mark(entry);
  }

 private:
  Bucket::Entry Locate(uint64_t id) const { return view_.Locate(id, IndexKey(id, view_.seed)); }

  std::vector<bool>::reference Mark(Bucket::Entry entry) {
    const SlotNumber slot = entry.bucket->Slot(entry.number, view_.mask);
    std::vector<bool>& marks = marks_[slot / kExtentSlots];
    if (slot % kExtentSlots >= marks.size()) marks.resize(slot % kExtentSlots + 1);
    return marks[slot % kExtentSlots];
  }

  const TableView& view_;
  std::vector<std::vector<bool>> marks_;  // By extent, and then by slot.
};

// The records of some layers, newest layer first. The first record with an ID decides what happens to it.
// The IDs are held only until that is decided, and a share at a time. Rows go from the page cache straight to
// their slots.
class Records {
 public:
  Records(const std::optional<Digest>& tally, std::optional<Conflict>& conflict, uint64_t seed)
      : tally_(tally), conflict_(conflict), seed_(seed) {}

  // Returns the most upserts that one of them has.
  Result<uint64_t> AddLayers(SegmentShelf& shelf, std::span<const Layer> layers, uint32_t row_bytes) {
    uint64_t most_upserts = 0;
    for (auto layer = layers.rbegin(); layer != layers.rend(); ++layer) {
      SHEAF_ASSIGN(const SegmentShelf::OpenLayer opened, shelf.Open(*layer, row_bytes));
      shelf.Expect(opened);
      uint64_t upserts = 0;
      for (const Chunk& chunk : opened.part->chunks) {
        runs_.push_back({&*layer, opened.reader, &chunk, count_});
        count_ += chunk.ids();
        upserts += chunk.upserts;
      }
      most_upserts = std::max(most_upserts, upserts);
    }
    return most_upserts;
  }

  Status Decide(uint64_t scratch_bytes) {
    if (count_ > 2 * kMaxRowsPerTable) {
      return Error(Code::kTooLarge, "a node takes at most ", 2 * kMaxRowsPerTable, " records of one table");
    }
    fates_.assign(count_, Fate::kUpsert);
    IdShare share(count_ * kBytesPerId, scratch_bytes, seed_);
    for (bool more = true; more; more = share.Next()) SHEAF_TRY(DecideShare(share));
    ids_ = std::vector<uint64_t>();
    is_deleted_ = std::vector<bool>();
    firsts_ = std::vector<uint32_t>();
    return {};
  }

  // These three are for after Decide.
  size_t upserts() const { return std::ranges::count(fates_, Fate::kUpsert); }

  // Ignores the upserts whose rows `relative` has already. Returns its rows of all the upserted IDs.
  Result<RowSet> LeaveOutRowsOf(const TableView& relative, std::vector<std::byte>& room) {
    RowSet matched(relative);
    std::vector<uint64_t> ids;
    for (const Run& run : runs_) {
      SHEAF_TRY(ReadIdsOf(run, ids));
      SHEAF_ASSIGN(const std::byte* row, run.reader->ReadRows(*run.chunk, relative.row_bytes, room));
      for (size_t i = 0; i < run.chunk->upserts; ++i, row += relative.row_bytes) {
        relative.LookAhead(ids, i);
        Fate& fate = fates_[run.first + i];
        if (fate != Fate::kUpsert) continue;
        SHEAF_ASSIGN(const std::byte* const old, matched.Add(ids[i]));
        if (old != nullptr && std::equal(row, row + relative.row_bytes, old)) fate = Fate::kIgnored;
      }
    }
    return matched;
  }

  Status ApplyTo(SnapshotEditor& editor, std::vector<std::byte>& room) {
    if (tally_) editor.digest() += *tally_;
    std::vector<uint64_t> ids;
    for (const Run& run : runs_) {
      SHEAF_TRY(ReadIdsOf(run, ids));
      for (size_t i = run.chunk->upserts; i < ids.size(); ++i) {
        editor.view().LookAhead(ids, i);
        if (fates_[run.first + i] == Fate::kDelete) SHEAF_TRY(editor.Erase(ids[i]));
      }
      SHEAF_TRY(PutRows(run, ids, editor, room));
    }
    return {};
  }

 private:
  static constexpr uint32_t kNone = std::numeric_limits<uint32_t>::max();
  static constexpr size_t kBytesPerId = 14;

  static Status ReadIdsOf(const Run& run, std::vector<uint64_t>& ids) {
    ids.resize(run.chunk->ids());
    return run.reader->ReadIds(*run.chunk, ids.data());
  }

  Status PutRows(const Run& run, std::span<const uint64_t> ids, SnapshotEditor& editor,
                 std::vector<std::byte>& room) {
    const uint32_t row_bytes = editor.view().row_bytes;
    SHEAF_ASSIGN(const std::byte* row, run.reader->ReadRows(*run.chunk, row_bytes, room));
    for (size_t i = 0; i < run.chunk->upserts; ++i, row += row_bytes) {
      editor.view().LookAhead(ids, i);
      const Fate fate = fates_[run.first + i];
      if (fate == Fate::kUpsert) {
        SHEAF_TRY(editor.Put(ids[i], row));
        if (!tally_) editor.digest().Add(ids[i], row, row_bytes);
        continue;
      }
      if (tally_) editor.digest().Remove(ids[i], row, row_bytes);
      if (fate == Fate::kRepeat && !std::equal(row, row + row_bytes, editor.view().Find(ids[i]))) {
        return Refuse(run, ids[i], "has two different rows");
      }
    }
    return {};
  }

  size_t HomeOf(uint64_t id) const {
    return Reduce(static_cast<uint32_t>(Mix(id ^ seed_)), static_cast<uint32_t>(firsts_.size()));
  }

  // The place in `firsts_` that has, or would have, this ID.
  size_t PlaceOf(uint64_t id) const {
    size_t place = HomeOf(id);
    while (firsts_[place] != kNone && ids_[firsts_[place]] != id) {
      if (++place == firsts_.size()) place = 0;
    }
    return place;
  }

  Status DecideShare(const IdShare& share) {
    const size_t most = share.MostOf(count_);
    ids_.clear();
    ids_.reserve(most);
    is_deleted_.clear();
    firsts_.assign(most + most / 2 + 1, kNone);
    const Layer* layer = nullptr;
    size_t layer_start = 0;
    std::vector<uint64_t> ids;
    for (const Run& run : runs_) {
      if (std::exchange(layer, run.layer) != run.layer) layer_start = ids_.size();
      SHEAF_TRY(ReadIdsOf(run, ids));
      for (size_t i = 0; i < ids.size(); ++i) {
        if (i + TableView::kLookAhead < ids.size())
          Prefetch(&firsts_[HomeOf(ids[i + TableView::kLookAhead])]);
        if (share.Has(ids[i]) && !DecideRecord(run, i, ids[i], layer_start))
          return Refuse(run, ids[i], "is both upserted and deleted");
      }
    }
    return {};
  }

  // Returns false if the layer, whose IDs begin at `layer_start` in `ids_`, disagrees with itself.
  bool DecideRecord(const Run& run, size_t position, uint64_t id, size_t layer_start) {
    const bool is_delete = position >= run.chunk->upserts;
    Fate& fate = fates_[run.first + position];
    uint32_t& first = firsts_[PlaceOf(id)];
    if (first != kNone) {
      fate = first < layer_start || is_delete ? Fate::kIgnored : Fate::kRepeat;
      return first < layer_start || is_deleted_[first] == is_delete;
    }
    first = static_cast<uint32_t>(ids_.size());
    ids_.push_back(id);
    is_deleted_.push_back(is_delete);
    SHEAF_CHECK(ids_.size() < firsts_.size());
    fate = is_delete ? Fate::kDelete : Fate::kUpsert;
    return true;
  }

  static const std::string& WriterOf(const Run& run) {
    return run.reader->index().writers[run.chunk->writer];
  }

  // `second` has a record of the ID that disagrees with the first.
  Status Refuse(const Run& second, uint64_t id, std::string_view problem) {
    const Run* first = runs_.data();
    for (std::vector<uint64_t> ids; first != &second; ++first) {
      SHEAF_TRY(ReadIdsOf(*first, ids));
      if (std::ranges::find(ids, id) != ids.end()) break;
    }
    const Conflict& conflict =
        conflict_.emplace(Conflict{second.layer->part, id, WriterOf(*first), WriterOf(second)});
    return Error(Code::kInvalidArgument, "ID ", id, " ", problem, ", from writers '", conflict.first_writer,
                 "' and '", conflict.second_writer, "'");
  }

  std::optional<Digest> tally_;
  std::optional<Conflict>& conflict_;
  uint64_t seed_;
  std::vector<Run> runs_;
  size_t count_ = 0;
  std::vector<Fate> fates_;
  std::vector<uint64_t> ids_;     // The share's, each once, in the order of their first records.
  std::vector<bool> is_deleted_;  // By those records.
  std::vector<uint32_t> firsts_;  // An open-addressed set of positions in `ids_`.
};

}  // namespace

Result<Snapshot::Handle> TableBuilder::Build(uint32_t row_bytes, const Snapshot* base,
                                             std::span<const Layer> layers,
                                             const std::optional<Digest>& tally, const Snapshot* host) {
  Records records(tally, conflict_, heap_.index_seed());
  SHEAF_ASSIGN(const uint64_t most_upserts, records.AddLayers(shelf_, layers, row_bytes));
  // Until a new arena takes its memory, the IDs can have that.
  const uint64_t idle_bytes = base == nullptr && host == nullptr ? MemoryForRows(most_upserts, row_bytes) : 0;
  SHEAF_TRY(records.Decide(heap_.scratch_bytes(idle_bytes)));
  upserts_ = records.upserts();
  SHEAF_ASSIGN(SnapshotEditor editor, SnapshotEditor::Start(heap_, row_bytes, base, upserts_, host));
  SHEAF_TRY(records.ApplyTo(editor, room_));
  return std::move(editor).Finish();
}

Result<Snapshot::Handle> TableBuilder::BuildBeside(const Snapshot& relative, std::span<const Layer> layers) {
  if (!relative.view().HasSoundDirectory()) return Damaged();
  const uint32_t row_bytes = relative.row_bytes();
  Records records(std::nullopt, conflict_, heap_.index_seed());
  SHEAF_TRY(records.AddLayers(shelf_, layers, row_bytes));
  SHEAF_TRY(records.Decide(heap_.scratch_bytes()));
  SHEAF_ASSIGN(RowSet staying, records.LeaveOutRowsOf(relative.view(), room_));
  SHEAF_ASSIGN(SnapshotEditor editor, SnapshotEditor::Start(heap_, row_bytes, &relative, records.upserts()));
  Status erased;
  const auto erase_unless_staying = [&](uint64_t id) {
    if (erased.ok() && !staying.Has(id)) erased = editor.Erase(id);
  };
  if (!DifferenceOf(relative, nullptr).list(erase_unless_staying)) return Damaged();
  SHEAF_TRY(erased);
  SHEAF_TRY(records.ApplyTo(editor, room_));
  return std::move(editor).Finish();
}

}  // namespace sheaf
