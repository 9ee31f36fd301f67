#include "store/table_builder.h"

#include <algorithm>
#include <cstring>
#include <limits>

#include "base/cpu_pace.h"
#include "base/status.h"
#include "store/snapshot_editor.h"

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
// The IDs are held only until that is decided, and take less memory than the slots and the index will. Rows
// go from the page cache straight to their slots.
class Records {
 public:
  Records(const std::optional<Digest>& tally, std::optional<Conflict>& conflict, uint64_t seed)
      : tally_(tally), conflict_(conflict), seed_(seed) {}

  void AddLayer(const Layer& layer, const SegmentShelf::OpenLayer& opened) {
    for (const Chunk& chunk : opened.part->chunks) {
      runs_.push_back({&layer, opened.reader, &chunk, count_});
      count_ += chunk.ids();
    }
  }

  Status ReadIds() {
    if (count_ > 2 * kMaxRowsPerTable) {
      return Error(Code::kTooLarge, "a node takes at most ", 2 * kMaxRowsPerTable, " records of one table");
    }
    ids_.resize(count_);
    fates_.assign(count_, Fate::kUpsert);
    for (const Run& run : runs_) SHEAF_TRY(run.reader->ReadIds(*run.chunk, ids_.data() + run.first));
    return {};
  }

  Status Decide() {
    firsts_.assign(count_ + count_ / 2 + 1, kNone);
    const Layer* layer = nullptr;
    size_t layer_start = 0;
    for (const Run& run : runs_) {
      if (std::exchange(layer, run.layer) != run.layer) layer_start = run.first;
      PaceBackgroundWork();
      SHEAF_TRY(DecideRun(run, layer_start));
    }
    ids_ = std::vector<uint64_t>();
    firsts_ = std::vector<uint32_t>();
    return {};
  }

  // These two are for after Decide.
  size_t upserts() const { return std::ranges::count(fates_, Fate::kUpsert); }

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

  Status DecideRun(const Run& run, size_t layer_start) {
    for (size_t i = run.first; i < run.first + run.chunk->ids(); ++i) {
      if (i + TableView::kLookAhead < count_) Prefetch(&firsts_[HomeOf(ids_[i + TableView::kLookAhead])]);
      const Fate kind = i - run.first < run.chunk->upserts ? Fate::kUpsert : Fate::kDelete;
      uint32_t& first = firsts_[PlaceOf(ids_[i])];
      if (first == kNone) {
        first = static_cast<uint32_t>(i);
        fates_[i] = kind;
      } else if (first < layer_start) {
        fates_[i] = Fate::kIgnored;
      } else if (fates_[first] != kind) {
        return Refuse(run, ids_[i], "is both upserted and deleted");
      } else {
        fates_[i] = kind == Fate::kUpsert ? Fate::kRepeat : Fate::kIgnored;
      }
    }
    return {};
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
  std::vector<uint64_t> ids_;
  std::vector<Fate> fates_;
  std::vector<uint32_t> firsts_;  // An open-addressed set of the first record with each ID.
};

}  // namespace

Result<Snapshot::Handle> TableBuilder::Build(uint32_t row_bytes, const Snapshot* base,
                                             std::span<const Layer> layers,
                                             const std::optional<Digest>& tally, const Snapshot* host) {
  Records records(tally, conflict_, heap_.index_seed());
  for (auto layer = layers.rbegin(); layer != layers.rend(); ++layer) {
    SHEAF_ASSIGN(const SegmentShelf::OpenLayer opened, shelf_.Open(*layer, row_bytes));
    shelf_.Expect(opened);
    records.AddLayer(*layer, opened);
  }
  SHEAF_TRY(records.ReadIds());
  SHEAF_TRY(records.Decide());
  upserts_ = records.upserts();
  SHEAF_ASSIGN(SnapshotEditor editor, SnapshotEditor::Start(heap_, row_bytes, base, upserts_, host));
  SHEAF_TRY(records.ApplyTo(editor, room_));
  return std::move(editor).Finish();
}

}  // namespace sheaf
