#include "store/table_stream.h"

#include "base/memory_ledger.h"
#include "base/status.h"
#include "store/id_set.h"
#include "store/staged_table.h"

namespace sheaf {
namespace {

// The IDs of the later layers may take this part of the table's memory. They go before the index comes.
constexpr uint64_t kTableBytesPerIdByte = 6;

}  // namespace

// Takes a table's layers, newest first, and stages each row that no newer layer has replaced or deleted.
class TableStreamer::Pass {
 public:
  Pass(TableStreamer& streamer, StagedTable& staged, size_t later_ids)
      : streamer_(streamer), staged_(staged), newer_(streamer.heap_.index_seed(), later_ids) {}

  // Fails with kConflict if there are too many rows.
  Status Run(std::span<const SegmentShelf::OpenLayer> layers) {
    for (size_t depth = layers.size(); depth-- > 0;) {
      const std::vector<Stretch> stretches = StretchesOf(*layers[depth].part);
      std::vector<std::vector<uint64_t>> ids(depth > 0 ? stretches.size() : 0);
      SHEAF_TRY(streamer_.crew_.ForEach(stretches.size(), [&](size_t i) {
        return Read(layers[depth], stretches[i], depth > 0 ? &ids[i] : nullptr);
      }));
      for (const std::vector<uint64_t>& some : ids) newer_.InsertAll(some);
    }
    return {};
  }

 private:
  Status Read(const SegmentShelf::OpenLayer& layer, const Stretch& stretch, std::vector<uint64_t>* all_ids) {
    const uint32_t row_bytes = layer.part->row_bytes;
    SHEAF_ASSIGN(HugeMemory room, streamer_.TakeRoom(stretch.bytes + 2 * kDiskBlockBytes));
    SHEAF_ASSIGN(const std::byte* const start,
                 layer.reader->file().ReadOnce(stretch.offset, stretch.bytes, room.data()));
    for (const Chunk& chunk : stretch.chunks) {
      const std::byte* const ids = start + (chunk.offset - stretch.offset);
      SHEAF_TRY(layer.reader->Verify(chunk, row_bytes, ids));
      SHEAF_TRY(Stage(chunk, ids, row_bytes));
      for (size_t i = 0; all_ids != nullptr && i < chunk.ids(); ++i) all_ids->push_back(IdAt(ids, i));
    }
    streamer_.GiveRoom(std::move(room));
    return {};
  }

  static uint64_t IdAt(const std::byte* ids, size_t i) {
    return sheaf::Load<uint64_t>(ids + i * sizeof(uint64_t));
  }

  Status Stage(const Chunk& chunk, const std::byte* ids, uint32_t row_bytes) {
    std::vector<bool> dead(chunk.upserts);
    size_t live = chunk.upserts;
    for (size_t i = 0; i < chunk.upserts && !newer_.empty(); ++i) {
      if (i + IdSet::kLookAhead < chunk.upserts) newer_.Expect(IdAt(ids, i + IdSet::kLookAhead));
      if (!newer_.Contains(IdAt(ids, i))) continue;
      dead[i] = true;
      --live;
    }
    std::unique_lock lock(mutex_);
    std::byte* slot = staged_.Claim(live);
    lock.unlock();
    if (slot == nullptr) return Error(Code::kConflict, "there are too many rows");
    const std::byte* row = ids + chunk.ids() * sizeof(uint64_t);
    for (size_t i = 0; i < chunk.upserts; ++i, row += row_bytes) {
      if (!dead[i])
        FillSlot(std::exchange(slot, slot + SlotBytes(row_bytes)), IdAt(ids, i), {row, row_bytes});
    }
    return {};
  }

  TableStreamer& streamer_;
  std::mutex mutex_;
  StagedTable& staged_;  // Guarded by mutex_.
  IdSet newer_;          // Changes only between layers.
};

Result<Snapshot::Handle> TableStreamer::Load(const Chain& chain, const CopyTable& table) {
  const uint64_t rows = table.digest.rows;
  if (chain.bytes() < SegmentShelf::kLargeLayerBytes || rows > kMaxRowsPerTable) return Snapshot::Handle();
  std::vector<SegmentShelf::OpenLayer> layers;
  uint64_t upserts = 0;
  uint64_t later_ids = 0;
  for (const Layer& layer : chain.From(0)) {
    SHEAF_ASSIGN(layers.emplace_back(), shelf_.Open(layer, table.row_bytes));
    for (const Chunk& chunk : layers.back().part->chunks) {
      upserts += chunk.upserts;
      if (layers.size() > 1) later_ids += chunk.ids();
    }
  }
  const uint64_t id_bytes = later_ids * (IdSet::kBytesPerId + sizeof(uint64_t));
  if (upserts < rows || id_bytes * kTableBytesPerIdByte > MemoryForRows(rows, table.row_bytes))
    return Snapshot::Handle();

  SHEAF_ASSIGN(StagedTable staged, StagedTable::Create(heap_, {table.name, table.row_bytes, rows, rows}));
  if (!heap_.Admit(id_bytes).ok()) return Snapshot::Handle();
  CountMemory(static_cast<ptrdiff_t>(id_bytes));
  const Status status = Pass(*this, staged, later_ids).Run(layers);
  CountMemory(-static_cast<ptrdiff_t>(id_bytes));
  if (status.code() == Code::kConflict) return Snapshot::Handle();
  SHEAF_TRY(status);
  return std::move(staged).Finish(heap_, table.digest, crew_);
}

Result<HugeMemory> TableStreamer::TakeRoom(size_t bytes) {
  HugeMemory room;
  if (const std::scoped_lock lock(mutex_); !rooms_.empty()) {
    room = std::move(rooms_.back());
    rooms_.pop_back();
  }
  if (room.size() >= bytes) return room;
  return HugeMemory::Allocate(RoundUp(bytes, kHugePageBytes));
}

void TableStreamer::GiveRoom(HugeMemory room) {
  const std::scoped_lock lock(mutex_);
  rooms_.push_back(std::move(room));
}

}  // namespace sheaf
