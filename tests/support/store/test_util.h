// For the store's tests: a version as plain maps, and a node that publishes such versions.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "base/status.h"
#include "store/list_file.h"
#include "store/memory_env.h"
#include "store/store.h"

#define ASSERT_OK(expression) ASSERT_EQ(::sheaf::StatusOf(expression).ToString(), "ok")

namespace sheaf::store_test {

using Rows = std::map<uint64_t, std::string>;

struct ModelTable {
  uint32_t row_bytes = 0;
  Rows rows;
};
using Model = std::map<std::string, ModelTable>;

struct Change {
  TableAction action = TableAction::kReplace;
  uint32_t row_bytes = 0;
  Rows upserts;
  std::vector<uint64_t> deletes;
};
using Changes = std::map<std::string, Change>;

inline CopyKey Key(uint64_t number) { return {{1, number}, 0}; }

inline std::string RandomRow(Random& random, uint32_t row_bytes) {
  std::string row(RoundUp(row_bytes, sizeof(uint64_t)), '\0');
  for (size_t at = 0; at < row.size(); at += sizeof(uint64_t)) {
    Store(reinterpret_cast<std::byte*>(row.data() + at), random.Next());
  }
  row.resize(row_bytes);
  return row;
}

// Random rows for the IDs first, first + stride, ...
inline Change Fill(TableAction action, uint64_t seed, size_t count, uint32_t row_bytes, uint64_t first = 0,
                   uint64_t stride = 1) {
  Random random(seed);
  Change change{action, row_bytes};
  for (size_t i = 0; i < count; ++i) change.upserts[first + i * stride] = RandomRow(random, row_bytes);
  return change;
}

inline RecordBatch Batch(const std::string& table, const Change& change) {
  std::vector<uint64_t> ids;
  std::string rows;
  for (const auto& [id, row] : change.upserts) {
    ids.push_back(id);
    rows += row;
  }
  return {table, change.row_bytes, Bytes::Copy(std::as_bytes(std::span(ids))), Bytes::Copy(AsBytes(rows)),
          Bytes::Copy(std::as_bytes(std::span(change.deletes)))};
}

inline WriterTally Tally(const std::string& writer, std::span<const RecordBatch> batches) {
  std::vector<TableTally> tables;
  for (const RecordBatch& batch : batches) tables.emplace_back(TableTally{batch.table}).Add(batch);
  return {writer, PackedTallies(tables)};
}

inline Model Apply(Model model, const Changes& changes) {
  for (const auto& [name, change] : changes) {
    ModelTable& table = model[name];
    if (change.action == TableAction::kReplace) table = {change.row_bytes};
    for (const auto& [id, row] : change.upserts) table.rows[id] = row;
    for (const uint64_t id : change.deletes) table.rows.erase(id);
  }
  return model;
}

inline std::vector<SealTable> SealTables(const Model& outcome, const Changes& changes) {
  std::vector<SealTable> tables;
  for (const auto& [name, table] : outcome) {
    const auto change = changes.find(name);
    tables.push_back(
        {name, table.row_bytes, change != changes.end() ? change->second.action : TableAction::kCarry});
  }
  return tables;
}

// The tables, with their exact sizes.
inline std::vector<ExpectedTable> Announce(const Changes& changes, const CopyKey& base) {
  std::vector<ExpectedTable> expected;
  for (const auto& [name, change] : changes) {
    const size_t rows = change.upserts.size();
    expected.push_back({name, change.row_bytes, rows, rows, change.action == TableAction::kPatch, base});
  }
  return expected;
}

// Gathers every row of the model, their neighbours and the `probes`, in one call, and compares the digests.
inline testing::AssertionResult Matches(const CopyHandle& copy, const Model& model,
                                        std::span<const uint64_t> probes = {}) {
  if (copy == nullptr) return testing::AssertionFailure() << "the copy is absent";
  std::vector<CopyTable> tables;
  std::vector<CallSection> sections;
  std::vector<uint64_t> ids;
  std::string expected_rows;
  std::vector<RowStatus> expected_statuses;
  for (const auto& [name, table] : model) {
    std::vector<uint64_t> asked(probes.begin(), probes.end());
    Digest digest;
    for (const auto& [id, row] : table.rows) {
      asked.insert(asked.end(), {id, id + 1});
      digest.Add(id, row.data(), row.size());
    }
    for (const uint64_t id : asked) {
      const auto found = table.rows.find(id);
      expected_rows += found != table.rows.end() ? found->second : std::string(table.row_bytes, '\0');
      expected_statuses.push_back(found != table.rows.end() ? RowStatus::kFound : RowStatus::kMissing);
    }
    ids.insert(ids.end(), asked.begin(), asked.end());
    sections.push_back({static_cast<uint32_t>(tables.size()), static_cast<uint32_t>(asked.size())});
    tables.push_back({name, table.row_bytes, digest});
  }
  if (copy->tables() != tables) return testing::AssertionFailure() << "the tables or their digests differ";
  std::string rows(expected_rows.size(), '?');
  std::vector<RowStatus> statuses(ids.size(), RowStatus::kUnavailable);
  if (!copy->Gather(sections, ids, reinterpret_cast<std::byte*>(rows.data()), statuses.data()))
    return testing::AssertionFailure() << "it is refused";
  if (statuses != expected_statuses) return testing::AssertionFailure() << "a status differs";
  if (rows != expected_rows) return testing::AssertionFailure() << "a row differs";
  return testing::AssertionSuccess();
}

// Rewrites one record of a folder's list, in format 1.
template <class Edit>
Status EditRecord(Env& env, const CopyKey& key, Edit edit) {
  SHEAF_ASSIGN(const CopyList list, ReadCopyList(env));
  SpeltList spelt = SpeltList::Of(list);
  edit(*std::ranges::find(spelt.copies, key, &SpeltList::Record::key));
  return WriteCheckedFile(env, kCopyListFileName, AsText(Encode(spelt)));
}

// A store, with the model of each version that it should hold.
class Node {
 public:
  explicit Node(StoreOptions store_options = {}) : options(store_options) { Restart(); }

  Damage Restart() {
    store.reset();
    Damage damage;
    auto opened = ShardStore::Open(env, options, &damage);
    SHEAF_CHECK(opened.ok());
    store = *std::move(opened);
    return damage;
  }

  Damage Crash(uint64_t seed) {
    store.reset();
    env.Crash(seed);
    return Restart();
  }

  // Makes version `number` from version `base`, which is 0 for none.
  Status Publish(uint64_t number, uint64_t base, const Changes& changes) {
    Model outcome = Apply(base != 0 ? models.at(base) : Model(), changes);
    std::vector<RecordBatch> batches;
    for (const auto& [name, change] : changes) batches.push_back(Batch(name, change));
    const SealSpec spec{Key(number),
                        number,
                        Key(base),
                        Key(number),
                        SealTables(outcome, changes),
                        {Tally("writer", batches)}};
    Status status = store->BeginDraft(Key(number), 0, Announce(changes, Key(base)));
    if (status.ok()) status = store->Append(Key(number), "writer", 0, batches);
    if (status.ok()) status = store->Seal(spec).status();
    store->CloseDraft(Key(number));
    if (status.ok()) models[number] = std::move(outcome);
    return status;
  }

  void Drop(uint64_t number) {
    store->Drop(Key(number));
    models.erase(number);
  }

  Status Settle() {
    for (bool more = true; more;) {
      SHEAF_ASSIGN(more, store->Maintain());
    }
    return {};
  }

  Damage ScrubPass(uint64_t step_bytes = 4096) {
    Damage damage;
    for (bool complete = false; !complete;) {
      const ScrubProgress step = store->Scrub(step_bytes);
      damage.findings.insert(damage.findings.end(), step.damage.findings.begin(), step.damage.findings.end());
      damage.lost.insert(damage.lost.end(), step.damage.lost.begin(), step.damage.lost.end());
      complete = step.pass_complete;
    }
    return damage;
  }

  testing::AssertionResult ServesAll() const {
    for (const auto& [number, model] : models) {
      if (auto result = Matches(store->Find(Key(number)), model); !result)
        return result << " in version " << number;
    }
    return testing::AssertionSuccess();
  }

  std::vector<std::string> Segments() {
    std::vector<std::string> names = *env.List();
    std::erase_if(names, [](const std::string& name) { return !name.starts_with("segment-"); });
    return names;
  }

  MemoryEnv env;
  StoreOptions options;
  std::unique_ptr<ShardStore> store;
  std::map<uint64_t, Model> models;
};

// Repairs as a peer would: copies version `number`, as a difference from `base` unless that is 0.
inline Status Fetch(Node& from, Node& to, uint64_t number, uint64_t base, size_t chunk_bytes) {
  const CopyHandle source = from.store->Find(Key(number));
  const CopyHandle source_base = from.store->Find(Key(base));
  SealSpec spec{Key(number), number, Key(base), Key(number)};
  for (const CopyTable& table : source->tables()) {
    const bool patch = source_base != nullptr && source_base->HasTable(table.name, table.row_bytes);
    spec.tables.push_back(
        {table.name, table.row_bytes, patch ? TableAction::kPatch : TableAction::kReplace, table.digest});
  }
  SHEAF_TRY(to.store->BeginDraft(Key(number), 0));
  ScanChunk chunk;
  for (uint64_t sequence = 0; !chunk.done; ++sequence) {
    chunk = source->Scan(chunk.next, chunk_bytes, source_base.get());
    SHEAF_TRY(to.store->Append(Key(number), "peer", sequence, chunk.batches));
  }
  SHEAF_TRY(to.store->Seal(spec));
  to.store->CloseDraft(Key(number));
  to.models[number] = from.models.at(number);
  return {};
}

}  // namespace sheaf::store_test
