#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <array>

#include "input/file_digest.h"
#include "input/test_files.h"
#include "input/version_folder.h"

namespace sheaf::test {
namespace {

using ::testing::HasSubstr;

// The times lie before the files were made, as in a copy that has kept them.
std::string ScanAt(const Folder& folder, const std::map<std::string, time_t>& seconds,
                   const FolderOptions& options = {}) {
  for (const auto& [name, at] : seconds) {
    const std::array<timespec, 2> times = {timespec{.tv_sec = at}, timespec{.tv_sec = at}};
    SHEAF_CHECK(utimensat(AT_FDCWD, Cat(folder.path(), "/", name).c_str(), times.data(), 0) == 0);
  }
  return ScanVersionFolder(folder.path(), options).status().message();
}

// In place, as a writer makes it.
void Touch(const Folder& folder, std::string_view name) {
  SHEAF_CHECK(Fd(creat(Cat(folder.path(), "/", name).c_str(), 0644)).valid());
}

TEST(MarkersTest, AnEarlierRunsMarkerVouchesForNothing) {
  for (const char* marker : {"_SUCCESS", "t/_SUCCESS"}) {
    Folder folder;
    const char* first = "t/vectors-0.npy";
    const char* second = "t/vectors-1.npy";
    folder.Put(first, PairsNpy("ab")).Put(second, PairsNpy("cd")).Put(marker, "");
    EXPECT_EQ(ScanAt(folder, {{first, 10}, {second, 500}, {marker, 500}}), "");
    EXPECT_THAT(ScanAt(folder, {{first, 900}}), HasSubstr("vectors-0.npy was written after"));
    EXPECT_THAT(ScanAt(folder, {{second, 901}}), HasSubstr("vectors-0.npy was written after"));
    EXPECT_EQ(ScanAt(folder, {}, {.skip = {"_SUCCESS"}}), "");
    // A copy that began with the marker.
    EXPECT_EQ(ScanAt(folder, {{first, 502}, {second, 504}}), "");
  }
}

TEST(MarkersTest, AMarkerOfAnotherNameCountsToo) {
  Folder folder;
  folder.Put("t/vectors.npy", PairsNpy("ab")).Put("_DONE", "");
  EXPECT_THAT(ScanAt(folder, {{"_DONE", 10}, {"t/vectors.npy", 900}}), HasSubstr("give --skip _DONE"));
}

TEST(MarkersTest, ACopiedMarkerDoesNotVouchForAFileOfAnEarlierSave) {
  constexpr time_t kToday = 90'000;
  Folder folder;
  folder.Put("t/ids.npy", IdsNpy({7})).Put("t/vectors.npy", PairsNpy("ab")).Put("_SUCCESS", "");
  folder.Put("u/vectors.npy", PairsNpy("ab"));
  EXPECT_EQ(
      ScanAt(folder,
             {{"_SUCCESS", kToday}, {"t/vectors.npy", kToday}, {"t/ids.npy", 10}, {"u/vectors.npy", kToday}}),
      "");
  EXPECT_THAT(ScanAt(folder, {{"u/vectors.npy", 10}}), HasSubstr("u/vectors.npy was written long before"));
  EXPECT_THAT(
      ScanAt(folder, {{"t/ids.npy", kToday}, {"u/vectors.npy", kToday}, {"t/vectors.npy", kToday - 3600}}),
      HasSubstr("t/vectors.npy was written long before"));
  EXPECT_EQ(ScanAt(folder, {}, {.skip = {"_SUCCESS"}}), "");
  // The writer's own, or one that was touched.
  ASSERT_EQ(utimensat(AT_FDCWD, Cat(folder.path(), "/_SUCCESS").c_str(), nullptr, 0), 0);
  EXPECT_EQ(ScanAt(folder, {}), "");
}

TEST(MarkersTest, WithNoMarkerEachTableMustBeOfOneSave) {
  constexpr time_t kToday = 90'000;
  Folder folder;
  folder.Put("t/ids.npy", IdsNpy({7}))
      .Put("t/vectors.npy", PairsNpy("ab"))
      .Put("u/vectors.npy", PairsNpy("ab"));
  EXPECT_EQ(ScanAt(folder, {{"t/ids.npy", 10}, {"t/vectors.npy", kToday}, {"u/vectors.npy", 10}}), "");
  EXPECT_THAT(ScanAt(folder, {{"t/ids.npy", kToday}, {"t/vectors.npy", 10}}),
              HasSubstr("--skip 'vectors.npy:time'"));
  EXPECT_EQ(ScanAt(folder, {}, {.skip = {"vectors.npy:time"}}), "");
  Touch(folder, "_SUCCESS");
  EXPECT_EQ(ScanAt(folder, {}), "");
}

TEST(MarkersTest, AFreshMarkerDoesNotVouchForLeftOverDeletes) {
  Folder folder;
  folder.Put("t/ids.npy", IdsNpy({7})).Put("t/vectors.npy", PairsNpy("ab")).Put("t/deleted.npy", IdsNpy({8}));
  Touch(folder, "_SUCCESS");
  EXPECT_THAT(ScanAt(folder, {{"t/deleted.npy", 10}}, {.delta = true}),
              HasSubstr("--skip 'deleted.npy:time'"));
  EXPECT_EQ(ScanAt(folder, {}, {.delta = true, .skip = {"deleted.npy:time"}}), "");
}

TEST(MarkersTest, OldIdsDoNotHideTheOldVectorsBeforeThem) {
  Folder folder;
  folder.Put("t/vectors-0-of-2.npy", PairsNpy("ab")).Put("t/ids-0-of-2.npy", IdsNpy({7}));
  folder.Put("t/vectors-1-of-2.npy", PairsNpy("cd")).Put("t/ids-1-of-2.npy", IdsNpy({8}));
  EXPECT_EQ(ScanAt(folder, {{"t/ids-0-of-2.npy", 9}, {"t/ids-1-of-2.npy", 11}}), "");
  EXPECT_THAT(ScanAt(folder, {{"t/vectors-1-of-2.npy", 10}}), HasSubstr("--skip 'vectors-1-of-2.npy:time'"));
  EXPECT_EQ(ScanAt(folder, {}, {.skip = {"vectors-1-of-2.npy:time"}}), "");
  Touch(folder, "_SUCCESS");
  EXPECT_EQ(ScanAt(folder, {}), "");
  EXPECT_THAT(ScanAt(folder, {{"_SUCCESS", 90'000}, {"t/vectors-0-of-2.npy", 90'000}}),
              HasSubstr("vectors-1-of-2.npy was written long before"));
}

TEST(MarkersTest, AllTheFilesOfADeltaMustBeOfOneSave) {
  Folder folder;
  folder.Put("t/vectors-0.npy", PairsNpy("ab")).Put("t/ids-0.npy", IdsNpy({7}));
  folder.Put("t/vectors-1.npy", PairsNpy("cd")).Put("t/ids-1.npy", IdsNpy({8}));
  Touch(folder.Put("u/deleted.npy", IdsNpy({9})), "_SUCCESS");
  // A slow save with fixed IDs.
  const std::map<std::string, time_t> sound = {{"t/ids-0.npy", 10},
                                               {"t/ids-1.npy", 10},
                                               {"t/vectors-0.npy", 91'500},
                                               {"t/vectors-1.npy", 90'000},
                                               {"u/deleted.npy", 93'000}};
  for (const std::string old : {"u/deleted.npy", "t/vectors-1.npy"}) {
    const std::string way_on = Cat(old.substr(2), ":time");
    EXPECT_EQ(ScanAt(folder, sound, {.delta = true}), "");
    EXPECT_THAT(ScanAt(folder, {{old, 9}}, {.delta = true}), HasSubstr(Cat("whole, give --skip '", way_on)));
    EXPECT_EQ(ScanAt(folder, {}, {.delta = true, .skip = {way_on}}), "");
  }
  EXPECT_THAT(ScanAt(folder, {{"u/deleted.npy", 9}}, {.delta = true}), HasSubstr("--skip '*:time'"));
  EXPECT_EQ(ScanAt(folder, {}, {.delta = true, .skip = {"*:time"}}), "");
}

TEST(MarkersTest, AMarkerBesideThePathMustNotComeBetweenATablesFiles) {
  Folder folder;
  folder.Put("t/ids.npy", IdsNpy({7})).Put("t/vectors.npy", PairsNpy("ab")).Put("_SUCCESS", "");
  const auto scan = [&](time_t ids, time_t vectors, const std::set<std::string>& skip = {},
                        Extent extent = Extent::kWhole) -> std::string {
    ScanAt(folder, {{"t/ids.npy", ids}, {"t/vectors.npy", vectors}, {"_SUCCESS", 100}});
    return ScanVersionFolder(Cat(folder.path(), "/t/"), {.only = {"t"}, .skip = skip}, {}, extent)
        .status()
        .message();
  };
  EXPECT_EQ(scan(10, 100), "");
  // The marker is not renewed until after the publish, or is another job's.
  EXPECT_EQ(scan(200, 300), "");
  EXPECT_THAT(scan(100, 200), HasSubstr("vectors.npy was written after"));
  EXPECT_EQ(scan(100, 200, {"_SUCCESS"}), "");
  // A rank sends its part before the whole job is finished.
  EXPECT_EQ(scan(100, 200, {}, Extent::kPart), "");
  Touch(folder, "t/_SUCCESS");
  EXPECT_EQ(scan(100, 200), "");
}

TEST(MarkersTest, NorMayOneThatIsTwoLevelsAboveATablesOwnFolder) {
  Folder folder;
  folder.Put("all/t/ids.npy", IdsNpy({7})).Put("all/t/vectors.npy", PairsNpy("ab")).Put("_SUCCESS", "");
  const auto scan = [&](time_t ids, time_t vectors, const std::set<std::string>& skip = {}) -> std::string {
    ScanAt(folder, {{"all/t/ids.npy", ids}, {"all/t/vectors.npy", vectors}, {"_SUCCESS", 100}});
    return ScanVersionFolder(Cat(folder.path(), "/all/t"), {.only = {"t"}, .skip = skip}).status().message();
  };
  EXPECT_EQ(scan(10, 100), "");
  EXPECT_EQ(scan(200, 300), "");
  EXPECT_THAT(scan(100, 200), HasSubstr("vectors.npy was written after"));
  EXPECT_EQ(scan(100, 200, {"_SUCCESS"}), "");
}

TEST(MarkersTest, OnlyTheNearerMarkerIsTheJobs) {
  Folder folder;
  folder.Put("all/t/ids.npy", IdsNpy({7})).Put("all/t/vectors.npy", PairsNpy("ab"));
  folder.Put("_SUCCESS", "").Put("all/_SUCCESS", "");
  const auto scan = [&](time_t near, time_t far) -> std::string {
    ScanAt(folder,
           {{"all/t/ids.npy", 100}, {"all/t/vectors.npy", 200}, {"all/_SUCCESS", near}, {"_SUCCESS", far}});
    return ScanVersionFolder(Cat(folder.path(), "/all/t"), {.only = {"t"}}).status().message();
  };
  EXPECT_EQ(scan(300, 150), "");
  EXPECT_THAT(scan(150, 300), HasSubstr("vectors.npy was written after"));
}

TEST(MarkersTest, ANewNameOrModeDoesNotMakeAMarkerACopy) {
  Folder folder;
  Touch(folder.Put("t/vectors.npy", PairsNpy("ab")).Put("u/vectors.npy", PairsNpy("ab")), "_SUCCESS");
  const std::string marker = Cat(folder.path(), "/_SUCCESS");
  const auto stamp = [&] { return (*OpenInputFile(marker))->stamp(); };
  while (stamp().changed_ns == stamp().modified_ns) ASSERT_EQ(chmod(marker.c_str(), 0640), 0);
  // Only its birth tells it from one.
  EXPECT_EQ(ScanAt(folder, {{"t/vectors.npy", 10}}).empty(), stamp().created_ns != 0);
  // `cp -a` over the marker of the day before keeps that one's birth.
  EXPECT_THAT(ScanAt(folder, {{"_SUCCESS", time(nullptr) + 86'400}}), HasSubstr("long before"));
}

TEST(MarkersTest, APatternForSettingsDoesNotSkipAnIndex) {
  Folder folder;
  folder.Put("a.safetensors", Safetensors({{"a", "U8", "1,2", "ab"}}))
      .Put("model.safetensors.index.json", R"({"weight_map": {"a": "a.safetensors", "b": "b.safetensors"}})");
  for (const char* pattern : {"*.json", "?*.json", "[a-z]*.json", "model.*", "model*"})
    EXPECT_THAT(ScanAt(folder, {}, {.skip = {pattern}}), HasSubstr("b.safetensors")) << pattern;
  for (const char* meant : {"model.safetensors.index.json", "*.index.json"})
    EXPECT_EQ(ScanAt(folder, {}, {.skip = {meant}}), "");
}

TEST(MarkersTest, ATablesMarkerSaysNothingOfOtherTables) {
  Folder folder;
  folder.Put("t/vectors.npy", PairsNpy("ab")).Put("t/_SUCCESS", "").Put("t2/vectors.npy", PairsNpy("ab"));
  EXPECT_EQ(ScanAt(folder, {{"t/vectors.npy", 10}, {"t/_SUCCESS", 10}, {"t2/vectors.npy", 900}}), "");
}

TEST(MarkersTest, TheFilesOfAnIndexMustBeOfOneRun) {
  Folder folder;
  const char* index = "model.safetensors.index.json";
  folder.Put("a.safetensors", Safetensors({{"a", "U8", "1,2", "ab"}}))
      .Put("b.safetensors", Safetensors({{"b", "U8", "1,2", "cd"}}))
      .Put(index, R"({"weight_map": {"a": "a.safetensors", "b": "b.safetensors"}})");
  EXPECT_THAT(ScanAt(folder, {{"a.safetensors", 900}, {"b.safetensors", 10}, {index, 10}}),
              HasSubstr("a.safetensors was written after"));
  EXPECT_THAT(ScanAt(folder, {{"b.safetensors", 990}}), HasSubstr(Cat(index, ":time")));
  EXPECT_EQ(ScanAt(folder, {}, {.skip = {Cat(index, ":time")}}), "");
  EXPECT_EQ(ScanAt(folder, {{"b.safetensors", 901}}), "");
}

TEST(MarkersTest, ALargeFileIsGivenNoMoreTime) {
  Folder folder;
  folder.Put("t/vectors.npy", PairsNpy(std::string(size_t{40} << 20, 'a'))).Put("_SUCCESS", "");
  EXPECT_THAT(ScanAt(folder, {{"_SUCCESS", 10}, {"t/vectors.npy", 15}}), HasSubstr("give --skip _SUCCESS"));
}

TEST(MarkersTest, OnlyOneListOfAllTheFilesOutweighsTheirTimes) {
  FileDigest digest(EVP_sha256());
  digest.Add(PairsNpy("ab"));
  const std::string hex = digest.Hex();
  Folder folder;
  folder.Put("_SUCCESS", "");
  for (const char* file : {"t/vectors-0.npy", "t/vectors-1.npy"})
    folder.Put(file, PairsNpy("ab")).Put(Cat(file, ".sha256"), hex);
  EXPECT_THAT(ScanAt(folder, {{"_SUCCESS", 10}, {"t/vectors-0.npy", 900}, {"t/vectors-1.npy", 10}}),
              HasSubstr("written after"));
  const std::string first = Cat(hex, "  t/vectors-0.npy\n");
  EXPECT_THAT(ScanAt(folder.Put("SHA256SUMS", first), {}), HasSubstr("written after"));
  EXPECT_EQ(ScanAt(folder.Put("SHA256SUMS", Cat(first, hex, "  t/vectors-1.npy\n")), {}), "");
}

}  // namespace
}  // namespace sheaf::test
