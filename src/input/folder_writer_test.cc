#include "input/folder_writer.h"

#include <gtest/gtest.h>

#include <set>

#include "input/test_files.h"

namespace sheaf::test {
namespace {

namespace fs = std::filesystem;

TEST(FolderWriterTest, AFailureRemovesOnlyWhatItWrote) {
  Folder out;
  Manifest version;
  version.tables = {{"a", {2, ElementType::kUint8}}, {"b", {2, ElementType::kUint8}}};
  version.meta = {{"step", "1"}};
  const auto fail_at_b = [&](const TableEntry& table, const TableSink& write) {
    if (table.name == "a") return write({.fill = [](const RowSink&) { return Status(); }});
    out.Put("dense.pt", "").Put("other/ids.npy", "").Put("a/notes", "");
    return Status(Code::kCancelled, "interrupted");
  };
  EXPECT_EQ(WriteVersionFolder(out.path(), version, fail_at_b).code(), Code::kCancelled);
  std::set<std::string> left;
  for (const fs::path& entry : fs::recursive_directory_iterator(out.path()))
    left.insert(entry.lexically_relative(out.path()));
  EXPECT_EQ(left, (std::set<std::string>{"a", "a/notes", "dense.pt", "other", "other/ids.npy"}));
}

}  // namespace
}  // namespace sheaf::test
