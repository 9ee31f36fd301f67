// Holds the store against plain maps over random histories. A failure replays from the seed that it prints.
// SHEAF_STORE_SEEDS=N runs more seeds.
#include <gtest/gtest.h>

#include <cstdlib>
#include <set>

#include "store/test_util.h"

namespace sheaf::store_test {
namespace {

constexpr uint32_t kIdRange = 400;
constexpr int kSteps = 60;

// A few hundred IDs, so that changes meet: dense, strided, negative, and the extremes.
uint64_t IdAt(uint64_t index) {
  const std::array<uint64_t, 4> kinds = {index / 4, index << 40, ~(index / 4), Mix(index)};
  return kinds[index % 4];
}

class History {
 public:
  explicit History(uint64_t seed) : random_(seed), node_({.index_seed = seed}) {
    for (uint32_t index = 0; index < kIdRange; index += 1 + index / 16) probes_.push_back(IdAt(index));
  }

  void Run() {
    for (int step = 0; step < kSteps && !testing::Test::HasFailure(); ++step) {
      SCOPED_TRACE(Cat("step ", step));
      Step();
      Check();
    }
    if (testing::Test::HasFailure()) return;
    held_ = nullptr;
    EXPECT_TRUE(node_.ScrubPass().findings.empty());
    while (!node_.models.empty()) node_.Drop(node_.models.begin()->first);
    ASSERT_OK(node_.Settle());
    EXPECT_EQ(node_.store->usage().memory_bytes, 0);
    EXPECT_EQ(node_.store->usage().disk_bytes, 0);
    EXPECT_TRUE(node_.Segments().empty());
  }

 private:
  bool Chance(uint32_t percent) { return random_.Below(100) < percent; }

  uint64_t AnyVersion() { return std::next(node_.models.begin(), random_.Below(node_.models.size()))->first; }
  uint64_t BaseVersion() {
    if (node_.models.empty()) return 0;
    return Chance(80) ? node_.models.rbegin()->first : AnyVersion();
  }

  void Step() {
    const uint32_t choice = node_.models.empty() ? 0 : random_.Below(100);
    if (choice < 40) {
      ASSERT_OK(Publish());
    } else if (choice < 46) {
      Rollback();
    } else if (choice < 54) {
      node_.Drop(AnyVersion());
    } else if (choice < 60) {
      SweepBesideCopiesThatAreSetAside();
    } else if (choice < 70) {
      if (choice % 2 == 0) node_.store->Purge();
      for (uint32_t steps = 1 + random_.Below(6); steps > 0; --steps) ASSERT_OK(node_.store->Maintain());
    } else if (choice < 78) {
      const Damage damage = Chance(50) ? node_.Restart() : node_.Crash(random_.Next());
      EXPECT_TRUE(damage.findings.empty() && damage.lost.empty());
    } else if (choice < 90) {
      WorkOnAFailingDisk();
    } else if (choice < 95) {
      RotAndHeal();
    } else {
      Repair();
    }
    while (node_.models.size() > 3) node_.Drop(node_.models.begin()->first);
  }

  void Check() {
    ASSERT_EQ(node_.store->List().size(), node_.models.size());
    for (const auto& [number, model] : node_.models) {
      ASSERT_TRUE(Matches(node_.store->Find(Key(number)), model, probes_)) << "version " << number;
    }
    CheckDisk();
    // A slow reader keeps one copy through whatever happens next.
    if (held_ != nullptr) {
      ASSERT_TRUE(Matches(held_, held_model_, probes_)) << "a held copy";
    }
    if (Chance(30)) held_ = nullptr;
    if (!node_.models.empty() && Chance(15)) {
      const uint64_t number = AnyVersion();
      held_ = node_.store->Find(Key(number));
      held_model_ = node_.models[number];
    }
  }

  // Memory can hide for long that the files no longer hold a version.
  void CheckDisk() {
    Node restarted;
    restarted.store.reset();
    restarted.env.CopyFrom(node_.env);
    const Damage damage = restarted.Restart();
    for (const auto& [number, model] : node_.models)
      ASSERT_NE(restarted.store->Find(Key(number)), nullptr) << testing::PrintToString(damage.findings);
  }

  // They return with the layers that the sweep has replaced for the others.
  void SweepBesideCopiesThatAreSetAside() {
    std::vector<CopyKey> keys = node_.store->List();
    keys.erase(std::ranges::find(keys, Key(BaseVersion())));
    for (const CopyKey& key : keys) node_.store->Unload(key);
    node_.store->Purge();
    for (uint32_t steps = 1 + random_.Below(2); steps > 0; --steps) ASSERT_OK(node_.store->Maintain());
    ASSERT_EQ(node_.store->Reload(keys).size(), keys.size());
    node_.store->Purge();
    ASSERT_OK(node_.Settle());
    EXPECT_EQ(node_.store->CheckMemory({}).findings, std::vector<std::string>());
  }

  Change RandomChange(const ModelTable* old) {
    constexpr std::array<uint32_t, 9> kRowSizes = {1, 7, 16, 32, 64, 100, 128, 256, 1000};
    const bool patch = old != nullptr && Chance(85);
    Change change{patch ? TableAction::kPatch : TableAction::kReplace,
                  patch ? old->row_bytes : kRowSizes[random_.Below(kRowSizes.size())]};
    const uint32_t most = Chance(patch ? 30 : 90) ? kIdRange : 4;
    const bool keeps_ids = patch && Chance(50);
    const bool only_deletes = patch && !keeps_ids && Chance(30);
    for (uint32_t count = only_deletes ? 0 : random_.Below(most); count > 0; --count) {
      const uint64_t id = IdAt(random_.Below(kIdRange));
      if (keeps_ids && !old->rows.contains(id)) continue;
      const bool unchanged = patch && old->rows.contains(id) && Chance(10);
      change.upserts[id] = unchanged ? old->rows.at(id) : RandomRow(random_, change.row_bytes);
    }
    for (uint32_t count = !keeps_ids && Chance(50) ? random_.Below(most) : 0; count > 0; --count) {
      const uint64_t id = IdAt(random_.Below(kIdRange));
      if (!change.upserts.contains(id)) change.deletes.push_back(id);
    }
    return change;
  }

  // Two writers share the records, perhaps with some overlap. A third, which died, sent other rows. The
  // tables' sizes are announced with room for both.
  Status Send(const DraftKey& draft, const Changes& changes, SealSpec& spec) {
    std::vector<ExpectedTable> expected = Announce(changes, spec.base.value_or(CopyKey()));
    for (ExpectedTable& table : expected) table.most_rows += random_.Below(3 * kIdRange);
    SHEAF_TRY(node_.store->BeginDraft(draft, 0, expected));
    const uint64_t classes = Chance(50) ? 3 : 2;
    for (const std::string writer : {"even", "odd", "dead"}) {
      std::vector<RecordBatch> batches;
      for (const auto& [name, whole] : changes) {
        Change part = writer == "dead" ? RandomChange(nullptr) : whole;
        std::erase_if(part.upserts,
                      [&](const auto& row) { return row.first % classes == (writer == "even" ? 1 : 0); });
        batches.push_back(Batch(name, part));
      }
      if (writer == "dead" && Chance(70)) continue;
      for (size_t i = 0; i < batches.size(); i += Chance(80) ? 1 : 0) {
        SHEAF_TRY(node_.store->Append(draft, writer, i, std::span(&batches[i], 1)));
      }
      if (writer != "dead") spec.writers.push_back(Tally(writer, batches));
    }
    return {};
  }

  Status Publish() {
    const uint64_t base = BaseVersion();
    const uint64_t number = ++last_number_;
    Model outcome = base != 0 ? node_.models.at(base) : Model();
    Changes changes;
    for (const std::string name : {"a", "b", "c"}) {
      if (Chance(4)) outcome.erase(name);
      if (Chance(60)) changes[name] = RandomChange(outcome.contains(name) ? &outcome[name] : nullptr);
    }
    outcome = Apply(std::move(outcome), changes);
    SealSpec spec{Key(number), number, Key(base), Key(number), SealTables(outcome, changes)};
    Status status = Send(Key(number), changes, spec);
    if (status.ok()) status = node_.store->Seal(spec).status();
    node_.store->CloseDraft(Key(number));
    (status.ok() ? node_.models : unsure_)[number] = std::move(outcome);
    return status;
  }

  void Rollback() {
    const uint64_t old = AnyVersion();
    const uint64_t number = ++last_number_;
    ASSERT_OK(node_.store->Seal({Key(number), number, Key(old), {}, SealTables(node_.models[old], {})}));
    node_.models[number] = node_.models[old];
  }

  // What was confirmed must survive. What was refused or dropped may return after a crash, but only whole.
  void WorkOnAFailingDisk() {
    unsure_.clear();
    const uint32_t fault = random_.Below(4);
    if (fault == 0) node_.env.FailSyncs(true);
    if (fault == 1) node_.env.SetCapacity(node_.env.TotalBytes() + random_.Below(50'000));
    if (fault == 2) node_.env.FailAfter(random_.Below(25));
    if (fault == 3) node_.env.FailOnceAfter(random_.Below(25));
    for (int round = 0; round < 2; ++round) {
      std::ignore = Publish();
      if (node_.models.size() > 1 && Chance(70)) {
        unsure_.insert(*node_.models.begin());
        node_.Drop(node_.models.begin()->first);
      }
      std::ignore = node_.Settle();
      if (Chance(20)) NoteRestart(node_.Restart());
    }
    node_.env.SetCapacity(std::nullopt);
    NoteRestart(node_.Crash(random_.Next()));
    ASSERT_OK(node_.Settle());
  }

  void NoteRestart(const Damage& damage) {
    for (const CopyKey& key : damage.lost) {
      EXPECT_TRUE(unsure_.contains(key.version.low));
      node_.store->Drop(key);
    }
    for (const CopyKey& key : node_.store->List()) {
      if (node_.models.contains(key.version.low)) continue;
      EXPECT_TRUE(Matches(node_.store->Find(key), unsure_.at(key.version.low), probes_));
      node_.store->Drop(key);
    }
  }

  void RotAndHeal() {
    const std::vector<std::string> names = *node_.env.List();
    node_.env.Corrupt(names[random_.Below(names.size())], random_.Next());
    EXPECT_TRUE(node_.ScrubPass().lost.empty());
    ASSERT_OK(node_.Settle());
    const Damage damage = node_.Crash(random_.Next());
    EXPECT_TRUE(damage.findings.empty() && damage.lost.empty());
  }

  void Repair() {
    Node peer;
    uint64_t base = 0;
    for (const auto& [number, model] : node_.models) {
      ASSERT_OK(Fetch(node_, peer, number, base, 1 + random_.Below(20'000)));
      base = number;
    }
    peer.Restart();
    EXPECT_TRUE(peer.ServesAll());
  }

  Random random_;
  Node node_;
  std::vector<uint64_t> probes_;
  std::map<uint64_t, Model> unsure_;
  CopyHandle held_;
  Model held_model_;
  uint64_t last_number_ = 0;
};

TEST(StoreHistory, AgreesWithAPlainMap) {
  const char* asked = std::getenv("SHEAF_STORE_SEEDS");
  const uint64_t seeds = ParseNumber<uint64_t>(asked != nullptr ? asked : "").value_or(25);
  for (uint64_t seed = 0; seed < seeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(Cat("seed ", seed));
    History(seed).Run();
  }
}

}  // namespace
}  // namespace sheaf::store_test
