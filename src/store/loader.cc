#include "store/loader.h"

#include "base/status.h"
#include "store/table_builder.h"

namespace sheaf {
namespace {

using Snapshots = std::map<Chain, Snapshot::Handle>;

// Loads a chain, as an overlay on a relative in `loaded` if there is one.
Result<Snapshot::Handle> LoadChain(TableBuilder& builder, PageHeap& heap, const Chain& chain,
                                   uint32_t row_bytes, const Snapshots& loaded) {
  const Snapshots::value_type* parent = nullptr;
  const Snapshot* sibling = nullptr;
  for (auto other = loaded.lower_bound({chain.front()});
       other != loaded.end() && other->first.front() == chain.front(); ++other) {
    if (Extends(chain, other->first)) parent = &*other;  // The longest comes last.
    if (other->second->overlay_ids() == 0) sibling = other->second.get();
  }
  if (parent != nullptr) {
    return builder.Build(row_bytes, parent->second.get(), std::span(chain).subspan(parent->first.size()));
  }
  SHEAF_ASSIGN(Snapshot::Handle flat, builder.Build(row_bytes, nullptr, chain));
  if (sibling == nullptr) return flat;
  return flat->Rebase(heap, sibling->flat(), *sibling);
}

}  // namespace

Result<HeldCopies> LoadCopies(Env& env, PageHeap& heap, const CopyList& list, Damage& damage) {
  // In this order, a chain comes after those that it extends.
  std::map<Chain, const CopyTable*> wanted;
  for (const CopyRecord& record : list.copies) {
    for (size_t i = 0; i < record.tables.size(); ++i) {
      if (!record.chains[i].empty()) wanted.emplace(record.chains[i], &record.tables[i]);
    }
  }

  TableBuilder builder(env, heap, /*cold=*/true);
  Snapshots loaded;
  for (const auto& [chain, table] : wanted) {
    Result<Snapshot::Handle> snapshot = LoadChain(builder, heap, chain, table->row_bytes, loaded);
    if (snapshot.ok() && (*snapshot)->digest() != table->digest) {
      snapshot = Error(Code::kCorrupt, "the rows do not match their digest");
    }
    if (snapshot.ok()) {
      loaded[chain] = *std::move(snapshot);
    } else if (snapshot.status().code() == Code::kCorrupt) {
      damage.findings.push_back(Cat("table '", table->name, "': ", snapshot.status().message()));
    } else {
      return snapshot.status();
    }
  }

  HeldCopies copies;
  for (const CopyRecord& record : list.copies) {
    std::vector<Snapshot::Handle> snapshots;
    for (size_t i = 0; i < record.tables.size(); ++i) {
      if (record.chains[i].empty()) {
        SHEAF_ASSIGN(snapshots.emplace_back(), builder.Build(record.tables[i].row_bytes, nullptr, {}));
      } else if (const auto found = loaded.find(record.chains[i]); found != loaded.end()) {
        snapshots.push_back(found->second);
      }
    }
    if (snapshots.size() == record.tables.size()) {
      copies[record.key] = {record, std::make_shared<Copy>(record.key, record.tables, std::move(snapshots))};
    } else {
      damage.lost.push_back(record.key);
    }
  }
  return copies;
}

}  // namespace sheaf
