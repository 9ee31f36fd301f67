#include "store/loader.h"

#include <set>

#include "base/status.h"
#include "store/difference.h"
#include "store/table_builder.h"

namespace sheaf {
namespace {

// Loads each distinct table once.
class TableLoader {
 public:
  TableLoader(Env& env, PageHeap& heap, const HeldCopies& copies, LoadedTables spared)
      : heap_(heap), builder_(env, heap, /*cold=*/true), loaded_(std::move(spared)) {
    for (const auto& [key, held] : copies) {
      for (size_t i = 0; i < held.record.chains.size(); ++i) {
        if (!held.record.chains[i].empty()) loaded_[held.record.chains[i]] = held.copy->snapshots()[i];
      }
    }
  }

  bool Has(const Chain& chain) const { return loaded_.contains(chain); }

  // Chains must come in sorted order, which puts each after those that it extends.
  Result<Snapshot::Handle> Load(const Chain& chain, const CopyTable& table) {
    Snapshot::Handle snapshot;
    if (const auto found = loaded_.find(chain); found != loaded_.end()) {
      snapshot = found->second;
    } else {
      SHEAF_ASSIGN(snapshot, Build(chain, table.row_bytes));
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
    if (Result<Snapshot::Handle> snapshot = Build(chain, row_bytes); snapshot.ok())
      loaded_[chain] = *std::move(snapshot);
  }

 private:
  // As a delta on a relative, if one is loaded.
  Result<Snapshot::Handle> Build(const Chain& chain, uint32_t row_bytes) {
    const Snapshot* parent = nullptr;
    size_t parent_layers = 0;
    const Snapshot* sibling = nullptr;
    for (auto entry = std::reverse_iterator(loaded_.lower_bound(chain));
         entry != loaded_.rend() && parent == nullptr; ++entry) {
      const auto& [other, snapshot] = *entry;
      if (chain.empty() || other.front() != chain.front() || snapshot->row_bytes() != row_bytes) break;
      if (sibling == nullptr) sibling = snapshot.get();
      if (!Extends(chain, other)) continue;
      parent = snapshot.get();
      parent_layers = other.size();
    }
    SHEAF_ASSIGN(Snapshot::Handle built,
                 builder_.Build(row_bytes, parent, std::span(chain).subspan(parent_layers)));
    if (parent != nullptr || sibling == nullptr) return built;
    return Transplant(heap_, *built, sibling, sibling);
  }

  PageHeap& heap_;
  TableBuilder builder_;
  LoadedTables loaded_;
};

}  // namespace

void LoadCopies(Env& env, PageHeap& heap, const CopyList& list, HeldCopies& copies, Damage& damage,
                LoadedTables spared) {
  struct Place {
    size_t copy;
    size_t table;
  };
  std::multimap<Chain, Place> places;
  std::vector<std::vector<Snapshot::Handle>> snapshots;
  for (const CopyRecord& record : list.copies) {
    for (size_t i = 0; i < record.tables.size(); ++i)
      places.emplace(record.chains[i], Place{snapshots.size(), i});
    snapshots.emplace_back(record.tables.size());
  }

  TableLoader loader(env, heap, copies, std::move(spared));
  std::set<Chain> forks;
  for (auto place = places.begin(); place != places.end() && std::next(place) != places.end(); ++place) {
    const Chain& chain = place->first;
    const size_t common = CommonLayers(chain, std::next(place)->first);
    if (common > 0 && common < chain.size() && !loader.Has(chain))
      forks.emplace(chain.begin(), chain.begin() + static_cast<ptrdiff_t>(common));
  }

  std::set<size_t> lost;
  for (const auto& [chain, place] : places) {
    const CopyTable& table = list.copies[place.copy].tables[place.table];
    while (!forks.empty() && *forks.begin() < chain)
      loader.LoadFork(forks.extract(forks.begin()).value(), table.row_bytes);
    if (lost.contains(place.copy)) continue;
    Result<Snapshot::Handle> snapshot = loader.Load(chain, table);
    if (!snapshot.ok()) {
      damage.findings.push_back(Cat("table '", table.name, "': ", snapshot.status().message()));
      lost.insert(place.copy);
    } else {
      snapshots[place.copy][place.table] = *std::move(snapshot);
    }
  }

  for (size_t i = 0; i < list.copies.size(); ++i) {
    const CopyRecord& record = list.copies[i];
    if (lost.contains(i)) {
      damage.lost.push_back(record.key);
    } else {
      copies[record.key] = HeldCopy::Of(record, std::move(snapshots[i]));
    }
  }
}

}  // namespace sheaf
