#include "writer/table_diff.h"

#include <gmock/gmock.h>

#include <map>

#include "base/random.h"

namespace sheaf {
namespace {

using Rows = std::vector<std::pair<uint64_t, uint32_t>>;
using Table = std::map<uint64_t, uint32_t>;

class ListedRows final : public RowSource {
 public:
  explicit ListedRows(Rows rows) : rows_(std::move(rows)) {}

  Status VisitRows(const RowVisitor& visit, size_t /*chunk_bytes*/) const override {
    for (const auto& [id, row] : rows_) SHEAF_TRY(visit("list", {&id, 1}, std::as_bytes(std::span(&row, 1))));
    return {};
  }
  Status VisitDeletes(const IdVisitor& /*visit*/) const override { return {}; }

 private:
  Rows rows_;
};

Digest DigestOf(const Table& table) {
  Digest digest;
  for (const auto& [id, row] : table) digest.Add(id, &row, sizeof row);
  return digest;
}

// Applies the diff to `served`.
Result<TableDiff> Apply(const Rows& rows, Table& served, size_t rows_in_memory) {
  const InputTable table{.name = "t",
                         .shape = {1, ElementType::kFloat32},
                         .rows = rows.size(),
                         .source = std::make_shared<ListedRows>(rows)};
  const auto scan = [&](const auto& visit) {
    std::vector<uint64_t> ids;
    std::vector<uint64_t> checksums;
    for (const auto& entry : served) {
      ids.push_back(entry.first);
      checksums.push_back(DigestOf({entry}).checksum);
    }
    return visit({.ids = Bytes::Copy(std::as_bytes(std::span(ids))),
                  .rows = Bytes::Copy(std::as_bytes(std::span(checksums)))});
  };
  const auto write = [&](std::string_view, std::span<const uint64_t> ids, ByteSpan bytes) {
    for (size_t i = 0; i < ids.size(); ++i) served[ids[i]] = Load<uint32_t>(&bytes[i * sizeof(uint32_t)]);
    return Status();
  };
  const auto remove = [&](std::string_view, std::span<const uint64_t> ids) {
    for (const uint64_t id : ids) served.erase(id);
    return Status();
  };
  return DiffTable(table, {scan, write, remove, [](uint64_t) { return Status(); }}, rows_in_memory);
}

TEST(DiffTable, SendsExactlyTheChangesWhateverFitsInMemory) {
  for (const size_t rows_in_memory : {size_t{50}, size_t{1000}, kDiffRowsInMemory}) {
    Random random(rows_in_memory);
    Table served = {{0, 1}, {UINT64_MAX, 1}};
    Rows rows = {{0, 1}, {UINT64_MAX, 2}};
    uint64_t written = 1;
    uint64_t removed = 0;
    for (uint64_t id = 1; id < 20'000; ++id) {
      const uint32_t before = random.Below(3);  // 0 is no row
      const uint32_t after = random.Below(3);
      if (before != 0) served[id] = before;
      if (after != 0) rows.insert(rows.end(), 1 + random.Below(2), {id, after});
      written += after != 0 && after != before ? 1 : 0;
      removed += after == 0 && before != 0 ? 1 : 0;
    }
    const Result<TableDiff> diff = Apply(rows, served, rows_in_memory);
    ASSERT_TRUE(diff.ok()) << diff.status().message();
    EXPECT_EQ(served, Table(rows.begin(), rows.end()));
    EXPECT_EQ(diff->distinct, DigestOf(served));
    EXPECT_EQ(diff->read.rows, rows.size());
    EXPECT_EQ(diff->written, written);
    EXPECT_EQ(diff->removed, removed);
  }
}

TEST(DiffTable, RefusesADuplicateEvenIfOneOfItsRowsIsServed) {
  Table served = {{7, 1}};
  EXPECT_THAT(Apply({{7, 1}, {8, 1}, {7, 2}}, served, 100).status().message(),
              testing::HasSubstr("duplicate ID 7, with different vectors, in row 0 of list and row 2"));
}

}  // namespace
}  // namespace sheaf
