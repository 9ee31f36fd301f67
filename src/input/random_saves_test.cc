// The guards on input in combination, over layouts that are drawn from a seed.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <ranges>

#include "input/seal.h"
#include "input/test_files.h"
#include "input/version_folder.h"

namespace sheaf::test {
namespace {

namespace fs = std::filesystem;

// A sound save with the table "user", which is published from a random PATH.
class RandomSavesTest : public ::testing::TestWithParam<uint32_t> {
 protected:
  RandomSavesTest() {
    const std::string top = Draw(2) == 0 ? "" : "run/tables/";
    const uint32_t parts = 1 + Draw(3);
    const uint32_t layout = Draw(3);
    const bool has_ids = Draw(3) != 0;
    const std::string total = Draw(2) == 0 ? "" : Cat("-of-", parts);
    options_.delta = has_ids && Draw(2) == 0;
    for (uint32_t part = 0; part < parts; ++part) {
      const std::string folder = Cat(top, "user/", layout == 0 ? "" : Cat("part-", part, total, "/"));
      const std::string ending = layout == 0 ? Cat("-", part, total, ".npy") : ".npy";
      std::vector<TensorBytes> tensors = {{"vectors", "U8", "1,2", Cat(10 + part)}};
      if (has_ids) tensors.push_back({"ids", "I64", "1", Raw<int64_t>({100 + part})});
      if (layout == 2) {
        out_.Put(rows_.emplace_back(folder + "model.safetensors"), Safetensors(tensors));
      } else {
        out_.Put(rows_.emplace_back(Cat(folder, "vectors", ending)), PairsNpy(Cat(10 + part)));
        if (has_ids) out_.Put(Cat(folder, "ids", ending), IdsNpy({100 + part}));
      }
      if (layout != 0 && Draw(3) == 0) inner_seals_.push_back(folder);
    }
    if (options_.delta) out_.Put(top + "user/deleted.npy", IdsNpy({7}));
    if (Draw(3) == 0) inner_seals_.push_back(top + "user");
    // Namesakes of the parts' files, which are not read.
    if (Draw(2) == 0) out_.Put(top + "vectors.npy", PairsNpy("zzzzzzzz"));
    if (Draw(2) == 0) out_.Put(top + "model.safetensors", Safetensors({{"top.weight", "U8", "2,2", "zzzz"}}));
    if (total.empty() || Draw(2) == 0) out_.Put(top + "user/_SUCCESS", "");
    table_ = top + "user";
    path_ = Draw(2) == 0 ? top : table_;
    // However long the writing took here.
    const auto now = fs::file_time_type::clock::now();
    for (const std::string& name : Files()) fs::last_write_time(Path(name), now);
  }

  uint32_t Draw(uint32_t bound) { return random_() % bound; }
  fs::path Path(const std::string& name) const { return fs::path(out_.path()) / name; }

  std::set<std::string> Files() const {
    std::set<std::string> names;
    for (const fs::path& file : fs::recursive_directory_iterator(out_.path())) {
      if (fs::is_regular_file(file)) names.insert(file.lexically_relative(out_.path()));
    }
    return names;
  }

  bool Seal() const {
    for (const std::string& folder : inner_seals_) std::ignore = SealFolder(Path(folder));
    return SealFolder(Path("")).ok();
  }

  // All that a publish would send.
  Result<std::string> Read() const {
    SHEAF_ASSIGN(const Input input, ScanVersionFolder(Path(path_), options_));
    SHEAF_TRY(CheckInput(input));
    std::string sent;
    const auto note = [&](std::string_view, std::span<const uint64_t> ids, ByteSpan rows = {}) {
      sent += Cat(AsText(std::as_bytes(ids)), AsText(rows));
      return Status();
    };
    SHEAF_TRY(input.tables[0].VisitRows(note));
    SHEAF_TRY(input.tables[0].VisitDeletes(note));
    return sent;
  }

  std::mt19937 random_{GetParam()};
  Folder out_;
  FolderOptions options_{.only = {"user"}};
  std::string table_;
  std::string path_;
  std::vector<std::string> rows_;  // The files that have vectors.
  std::vector<std::string> inner_seals_;
};

TEST_P(RandomSavesTest, WhateverHappensAfterTheSealIsRefusedOrChangesNoRow) {
  const Result<std::string> sound = Read();
  ASSERT_TRUE(sound.ok()) << sound.status().message();
  ASSERT_TRUE(Seal());
  const auto is_harmless = [&] {
    const Result<std::string> now = Read();
    return !now.ok() || *now == *sound;
  };
  const Folder away;
  for (const std::string& name : Files()) {
    const std::string bytes = *ReadFile(Path(name));
    for (const fs::path& lost : {Path(name), Path(name).parent_path()}) {
      if (lost == out_.path()) continue;
      fs::rename(lost, away.path() + "/lost");
      EXPECT_TRUE(is_harmless()) << lost << " is lost";
      fs::rename(away.path() + "/lost", lost);
    }
    for (const std::string& other : {std::string(), bytes.substr(0, bytes.size() - 1) + "?"}) {
      out_.Put(name, other);
      EXPECT_TRUE(is_harmless()) << name << " has " << other.size() << " bytes";
    }
    out_.Put(name, bytes);
    fs::last_write_time(Path(name), fs::last_write_time(Path(name)) - std::chrono::hours(Draw(3)));
  }
  // Its times are now those of a slow copy.
  ASSERT_TRUE(Read().ok()) << Read().status().message();
  EXPECT_EQ(*Read(), *sound);

  const std::string later = Cat(table_, "/part-", rows_.size());
  if (fs::path(rows_[0]).parent_path() == table_) {
    out_.Put(later + "/vectors.npy", PairsNpy("xy"));
  } else {
    fs::copy(Path(rows_[0]).parent_path(), Path(later));
  }
  ASSERT_TRUE(SealFolder(Path(later)).ok());
  EXPECT_FALSE(Read().ok());
}

TEST_P(RandomSavesTest, SealingHidesNothingThatShowsABrokenSave) {
  const std::set<std::string> files = Files();
  const std::string& name = *std::next(files.begin(), Draw(files.size()));
  if (name.ends_with("_SUCCESS") || Draw(3) != 0) {
    fs::last_write_time(Path(name), fs::last_write_time(Path(name)) - std::chrono::hours(1));
  } else {
    fs::remove(Path(name));
  }
  const Status unsealed = Read().status();
  EXPECT_EQ(Seal() && Read().ok(), unsealed.ok())
      << name << ": " << unsealed.message() << "; " << Read().status().message();
}

TEST_P(RandomSavesTest, AReusedFolderIsReadIfAndOnlyIfOneSaveWroteAllItsFiles) {
  for (const std::string& name : Files()) {
    const std::string file = fs::path(name).filename();
    if (file.starts_with("ids") || file == "deleted.npy") rows_.push_back(name);
  }
  // For each file, the saves that wrote the bytes that it has now, or came between two that did.
  std::vector<std::pair<int, int>> saves(rows_.size());
  auto moment = fs::last_write_time(Path(rows_[0]));
  ASSERT_TRUE(Seal());
  for (int save = 1; save < 8; ++save) {
    moment += std::chrono::milliseconds(10);
    const bool is_whole = Draw(3) == 0;
    for (size_t i = 0; i < rows_.size(); ++i) {
      if (!is_whole && Draw(2) == 0) continue;
      std::string bytes = *ReadFile(Path(rows_[i]));
      const bool changes = Draw(4) != 0;
      if (changes) ++bytes.back();  // Of a row or an ID.
      out_.Put(rows_[i], bytes);
      fs::last_write_time(Path(rows_[i]), moment);
      saves[i] = {changes ? save : saves[i].first, save};
    }
    if (Draw(2) == 0)
      out_.Put("dense.safetensors", Safetensors({{"head.weight", "U8", "2,2", Cat(1000 + save)}}));
    for (uint32_t seals = 1 + Draw(2); seals > 0; --seals) ASSERT_TRUE(Seal());
    const int last = options_.delta ? std::ranges::max(saves | std::views::values)
                                    : std::ranges::max(saves | std::views::keys);
    const bool is_one_save = last <= std::ranges::min(saves | std::views::values);
    const Status read = Read().status();
    ASSERT_EQ(read.ok(), is_one_save) << "save " << save << ": " << read.message();
    ASSERT_TRUE(read.ok() || read.message().find("previous seal") != std::string::npos) << read.message();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSavesTest, ::testing::Range(0U, 60U));

}  // namespace
}  // namespace sheaf::test
