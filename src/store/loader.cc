#include "store/loader.h"

#include <set>

#include "base/memory_ledger.h"
#include "base/status.h"
#include "store/table_builder.h"
#include "store/table_stream.h"

namespace sheaf {
namespace {

constexpr uint64_t kLeastBytesPerThread = uint64_t{16} << 20;
// For reading and indexing. The ledger learns of it only by measuring, which can be too late.
constexpr uint64_t kMemoryPerThread = uint64_t{16} << 20;

// One table of one copy.
struct Place {
  const CopyRecord* record;
  size_t position;
  Result<Snapshot::Handle> outcome = Snapshot::Handle();

  const Chain& chain() const { return record->chains[position]; }
  const CopyTable& table() const { return record->tables[position]; }
};

// The places whose chains begin with one layer, and so may share rows. Each family is loaded by itself.
using Family = std::vector<Place*>;

Layer RootOf(const Chain& chain) { return chain.empty() ? Layer() : chain.front(); }

// Loads each distinct table of one family once.
class TableLoader {
 public:
  TableLoader(SegmentShelf& shelf, PageHeap& heap, TableStreamer& streamer, LoadedTables loaded)
      : streamer_(streamer), builder_(shelf, heap), loaded_(std::move(loaded)) {}

  // A fork is quick to build on, but may have rows that none of its branches does. Returns whether it tried
  // one.
  bool LoadAll(Family& family, bool with_forks) {
    std::ranges::stable_sort(family, {}, &Place::chain);
    std::set<Chain> forks;
    for (size_t i = 0; with_forks && i + 1 < family.size(); ++i) {
      const Chain& chain = family[i]->chain();
      const size_t common = CommonLayers(chain, family[i + 1]->chain());
      if (common > 0 && common < chain.size() && !Has(chain)) forks.insert(chain.First(common));
    }
    const bool has_forks = !forks.empty();
    for (size_t i = 0; i < family.size(); ++i) {
      Place& place = *family[i];
      while (!forks.empty() && *forks.begin() < place.chain())
        LoadFork(forks.extract(forks.begin()).value(), place.table().row_bytes);
      place.outcome = Load(place.chain(), place.table());
      DropSpentForks(std::span(family).subspan(i + 1));
    }
    return has_forks;
  }

 private:
  // Each has an index of its own, so one stays only while it is the nearest to a chain that is yet to come.
  void DropSpentForks(std::span<Place* const> rest) {
    std::set<Chain> needed;
    for (const Place* place : rest) {
      const auto nearest = std::find_if(forks_.rbegin(), forks_.rend(),
                                        [&](const Chain& fork) { return Extends(place->chain(), fork); });
      if (nearest != forks_.rend()) needed.insert(*nearest);
    }
    for (const Chain& fork : std::exchange(forks_, needed)) {
      if (!needed.contains(fork)) loaded_.erase(fork);
    }
  }

  bool Has(const Chain& chain) const { return loaded_.contains(chain); }

  // Chains must come in sorted order, which puts each after those that it extends.
  Result<Snapshot::Handle> Load(const Chain& chain, const CopyTable& table) {
    Snapshot::Handle snapshot;
    if (const auto found = loaded_.find(chain); found != loaded_.end()) {
      snapshot = found->second;
    } else {
      SHEAF_ASSIGN(snapshot, Build(chain, table.row_bytes, &table));
    }
    if (snapshot->digest() != table.digest || snapshot->row_bytes() != table.row_bytes) {
      return Error(Code::kCorrupt, "the rows do not match their digest");
    }
    if (!chain.empty()) loaded_[chain] = snapshot;
    return snapshot;
  }

  // Loads what several chains begin with, so that each is built on that, though no copy is left that has it.
  // If it cannot be read, they fail by themselves.
  void LoadFork(const Chain& chain, uint32_t row_bytes) {
    if (Has(chain)) return;
    if (Result<Snapshot::Handle> snapshot = Build(chain, row_bytes, nullptr); snapshot.ok()) {
      loaded_[chain] = *std::move(snapshot);
      forks_.insert(chain);
    }
  }

  // As a delta on a relative, if one is loaded. `table` is what the result should be, if that is known.
  Result<Snapshot::Handle> Build(const Chain& chain, uint32_t row_bytes, const CopyTable* table) {
    struct Relative {
      const Snapshot* snapshot = nullptr;
      size_t common_layers = 0;
      uint64_t distance = UINT64_MAX;  // The bytes of the layers that only one of the two has.
    };
    Relative parent;
    Relative other_kin;
    for (const auto& [other, snapshot] : loaded_) {
      const size_t common = snapshot->row_bytes() == row_bytes ? CommonLayers(chain, other) : 0;
      const uint64_t distance = chain.bytes() + other.bytes() - (2 * chain.First(common).bytes());
      Relative& nearest = common == other.size() ? parent : other_kin;
      if (common > 0 && distance <= nearest.distance) nearest = {snapshot.get(), common, distance};
    }
    if (other_kin.distance < parent.distance) {
      Result<Snapshot::Handle> built = builder_.BuildBeside(*other_kin.snapshot, chain.From(0));
      if (built.status().code() != Code::kCorrupt) return built;  // That may be the relative's fault.
    }
    if (parent.snapshot != nullptr)
      return builder_.Build(row_bytes, parent.snapshot, chain.From(parent.common_layers));
    if (table != nullptr) {
      SHEAF_ASSIGN(const Snapshot::Handle streamed, streamer_.Load(chain, *table));
      if (streamed != nullptr) return streamed;
    }
    return builder_.Build(row_bytes, nullptr, chain.From(0));
  }

  TableStreamer& streamer_;
  TableBuilder builder_;
  LoadedTables loaded_;
  std::set<Chain> forks_;  // Those of `loaded_` that no copy has.
};

// By copy, and then by table.
std::vector<std::vector<Place>> PlacesOf(const CopyList& list) {
  std::vector<std::vector<Place>> places;
  for (const RecordHandle& record : list.copies) {
    places.emplace_back();
    for (size_t i = 0; i < record->tables.size(); ++i) places.back().push_back({record.get(), i});
  }
  return places;
}

std::map<Layer, Family> FamiliesOf(std::vector<std::vector<Place>>& places) {
  std::map<Layer, Family> families;
  for (std::vector<Place>& of_copy : places) {
    for (Place& place : of_copy) families[RootOf(place.chain())].push_back(&place);
  }
  return families;
}

void LoadFamilies(Env& env, PageHeap& heap, size_t threads, std::map<Layer, Family> families,
                  const LoadedTables& loaded) {
  std::map<Layer, LoadedTables> relatives;
  for (const auto& entry : loaded) relatives[RootOf(entry.first)].insert(entry);
  struct Job {
    uint64_t bytes;
    Family family;
    LoadedTables loaded;
    bool has_forks = false;
  };
  std::vector<Job> jobs;
  uint64_t all_bytes = 0;
  uint64_t room = MemoryRoom();  // That the tables will leave.
  for (auto& [root, family] : families) {
    const CopyTable& table = family.back()->table();
    if (relatives[root].empty()) room -= std::min(room, MemoryForRows(table.digest.rows, table.row_bytes));
    jobs.push_back({family.back()->chain().bytes(), std::move(family), std::move(relatives[root])});
    all_bytes += jobs.back().bytes;
  }
  // The small ones then keep the disk busy while the large ones are indexed.
  std::ranges::stable_sort(jobs, std::greater(), &Job::bytes);

  const auto load_with = [&](size_t crew_size, bool with_forks, const auto& is_chosen) {
    std::vector<Job*> chosen;
    for (Job& job : jobs) {
      if (!is_chosen(job)) continue;
      chosen.push_back(&job);
      for (Place* place : job.family) place->outcome = Snapshot::Handle();
    }
    Crew crew(crew_size);
    SegmentShelf shelf(env, /*cold=*/true);
    TableStreamer streamer(shelf, heap, crew);
    std::ignore = crew.ForEach(chosen.size(), [&](size_t i) {
      Job& job = *chosen[i];
      job.has_forks = TableLoader(shelf, heap, streamer, job.loaded).LoadAll(job.family, with_forks);
      return Status();
    });
  };
  const size_t crew_size =
      std::min<uint64_t>({threads, all_bytes / kLeastBytesPerThread + 1, room / kMemoryPerThread + 1});
  load_with(crew_size, /*with_forks=*/true, [](const Job&) { return true; });

  // What is quick takes more room: first the threads, and then the forks.
  const auto lacked_room = [](const Job& job) {
    return std::ranges::any_of(
        job.family, [](const Place* place) { return place->outcome.status().code() == Code::kNoSpace; });
  };
  if (crew_size > 1) load_with(1, /*with_forks=*/true, lacked_room);
  if (std::ranges::any_of(jobs, lacked_room) && std::ranges::any_of(jobs, &Job::has_forks))
    load_with(1, /*with_forks=*/false, [&](const Job& job) { return job.has_forks || lacked_room(job); });
}

Result<HeldCopy> Assemble(const RecordHandle& record, std::span<const Place> places) {
  std::vector<Snapshot::Handle> snapshots;
  for (const Place& place : places) {
    if (!place.outcome.ok()) return place.outcome.status().Within(Cat("table '", place.table().name, "'"));
    snapshots.push_back(*place.outcome);
  }
  return HeldCopy::Of(record, std::move(snapshots));
}

}  // namespace

void LoadCopies(Env& env, PageHeap& heap, size_t threads, const CopyList& list, HeldCopies& copies,
                Damage& damage, LoadedTables spared) {
  for (const auto& [key, held] : copies) {
    for (size_t i = 0; i < held.record->chains.size(); ++i) {
      if (!held.record->chains[i].empty()) spared[held.record->chains[i]] = held.copy->snapshots()[i];
    }
  }
  std::vector<std::vector<Place>> places = PlacesOf(list);
  LoadFamilies(env, heap, threads, FamiliesOf(places), spared);
  for (size_t i = 0; i < list.copies.size(); ++i) {
    const RecordHandle& record = list.copies[i];
    if (Result<HeldCopy> held = Assemble(record, places[i]); held.ok()) {
      copies[record->key] = *std::move(held);
    } else {
      damage.findings.push_back(held.status().message());
      damage.lost.push_back(record->key);
    }
  }
}

LoadedTables LoadFirstCopies(Env& env, PageHeap& heap, size_t threads, const CopyList& list,
                             std::span<const CopyKey> first, HeldCopies& copies) {
  const auto is_first = [&](const CopyRecord* record) { return std::ranges::count(first, record->key) > 0; };
  std::vector<std::vector<Place>> places = PlacesOf(list);
  std::map<Layer, Family> families = FamiliesOf(places);
  std::erase_if(families, [&](const auto& entry) {
    return std::ranges::none_of(entry.second, is_first, &Place::record);
  });
  LoadFamilies(env, heap, threads, families, {});
  for (size_t i = 0; i < list.copies.size(); ++i) {
    if (!is_first(list.copies[i].get())) continue;
    if (Result<HeldCopy> held = Assemble(list.copies[i], places[i]); held.ok())
      copies[list.copies[i]->key] = *std::move(held);
  }
  LoadedTables loaded;
  for (const auto& [root, family] : families) {
    for (const Place* place : family) {
      if (place->outcome.ok() && !place->chain().empty()) loaded[place->chain()] = *place->outcome;
    }
  }
  return loaded;
}

}  // namespace sheaf
