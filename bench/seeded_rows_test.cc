#include "bench/seeded_rows.h"

#include <gtest/gtest.h>

#include <map>
#include <string>

#include "base/file.h"
#include "bench/generate.h"

namespace sheaf::bench {
namespace {

using Rows = std::map<uint64_t, std::string>;
constexpr size_t kRowBytes = 10;

WorkloadSpec SeededSpec(double scale) {
  const TempDir dir;
  SHEAF_CHECK(
      Generate({.name = "kestrel", .scale = scale, .dim = kRowBytes / 2, .seeded = true}, dir.path()).ok());
  return Workload::Open(dir.path())->spec();
}

Rows Written(const SeededTable& table, size_t version, uint32_t from, uint32_t until, uint32_t parts) {
  Rows written;
  for (uint32_t part = from; part < until; ++part) {
    SHEAF_CHECK(
        table
            .VisitWritten(
                version, part, parts,
                [&](auto ids, auto rows) {
                  for (size_t i = 0; i < ids.size(); ++i)
                    EXPECT_TRUE(
                        written.emplace(ids[i], AsText(rows.subspan(i * kRowBytes, kRowBytes))).second);
                  return Status();
                })
            .ok());
  }
  return written;
}

std::optional<std::string> Read(const SeededTable& table, size_t version, uint64_t id) {
  std::string row(kRowBytes, 0);
  if (!table.Read(version, id, reinterpret_cast<std::byte*>(row.data()))) return {};
  return row;
}

TEST(SeededTableTest, ReadsWhatAMapOfTheWrittenRowsHolds) {
  const WorkloadSpec spec = SeededSpec(0.02);
  const StandardTable shape = StandardTraffic::Make(*spec.recipe)->tables()[7];
  const SeededTable table = (*SeededTable::AllOf(spec))[7];
  std::vector<Rows> states;
  for (size_t v = 0; v < spec.versions.size(); ++v) {
    Rows rows = Written(table, v, 0, 7, 7);
    EXPECT_EQ(rows.size(), table.RowsWritten(v));
    if (v > 0 && !spec.versions[v].back_to) {
      EXPECT_NEAR(1.0 * rows.size() / shape.rows(), 0.05, 0.005);
      EXPECT_NE(rows.at(shape.IdOfRank(shape.hot_rows - 1)),
                states[v - 1].at(shape.IdOfRank(shape.hot_rows - 1)));
    }
    if (v > 0) rows.merge(Rows(states[spec.versions[v].back_to.value_or(v - 1)]));
    for (uint64_t position = 0; position < uint64_t{2} * shape.rows(); ++position) {
      const auto found = rows.find(shape.IdAt(position));
      ASSERT_EQ(Read(table, v, shape.IdAt(position)),
                found == rows.end() ? std::nullopt : std::optional(found->second));
    }
    states.push_back(std::move(rows));
  }
  EXPECT_GT(states[1].size(), states[0].size());
  EXPECT_NE(states[2], states[1]);
  EXPECT_EQ(states[3], states[1]);
}

TEST(SeededTableTest, HasKestrelsRealSize) {
  const std::vector<SeededTable> tables = *SeededTable::AllOf(SeededSpec(120));
  uint64_t rows = 0;
  for (const SeededTable& table : tables) rows += table.RowsWritten(0);
  EXPECT_EQ(rows, 2'400'000'000);
  const Rows last_part = Written(tables[5], 1, 4095, 4096, 4096);
  EXPECT_FALSE(last_part.empty());
  for (const auto& [id, row] : last_part) {
    EXPECT_EQ(Read(tables[5], 1, id), row);
    EXPECT_NE(Read(tables[5], 0, id).value_or(row), row);
  }
}

}  // namespace
}  // namespace sheaf::bench
