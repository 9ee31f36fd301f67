#include "input/seal.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include "base/clock.h"
#include "input/export_format.h"
#include "input/test_files.h"
#include "input/version_folder.h"

namespace sheaf::test {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::Not;

// A folder with the tables a and b.
class SealTest : public ::testing::Test {
 protected:
  SealTest() { out_.Put("a/vectors.npy", PairsNpy("ab")).Put("b/vectors.npy", PairsNpy("cd")); }

  fs::path Path(const std::string& name) const { return fs::path(out_.path()) / name; }
  std::string List() const { return *ReadFile(Path("SHA256SUMS")); }
  std::string Seal(const std::string& folder = "") const {
    return SealFolder(Path(folder)).status().message();
  }
  std::string Scan(const std::string& folder = "", const FolderOptions& options = {}) const {
    return ScanVersionFolder(Path(folder), options).status().message();
  }

  std::string SealAsIs() const { return SealFolder(Path(""), {}, /*as_is=*/true).status().message(); }
  void MakeOld(const std::string& name) const {
    fs::last_write_time(Path(name), fs::last_write_time(Path(name)) - std::chrono::hours(1));
  }
  // As most copies do, it gives all files one time.
  void LoseTimes() const {
    const auto now = fs::file_time_type::clock::now();
    for (const fs::path& file : fs::recursive_directory_iterator(Path(""))) fs::last_write_time(file, now);
  }

  Folder out_;
};

TEST_F(SealTest, ShowsAFileThatIsChangedAddedOrLost) {
  ASSERT_EQ(Seal(), "");
  EXPECT_EQ(Scan(), "");
  out_.Put("a/vectors.npy", PairsNpy("xy"));
  EXPECT_THAT(Scan(), HasSubstr("does not match"));
  ASSERT_EQ(Seal(), "");
  EXPECT_EQ(Scan(), "");
  out_.Put("c/vectors.npy", PairsNpy("xy"));
  EXPECT_THAT(Scan("", {.only = {"c"}}), HasSubstr("does not list"));
  fs::remove_all(Path("c"));
  fs::remove_all(Path("b"));
  EXPECT_THAT(Scan(), HasSubstr("is missing"));
}

TEST_F(SealTest, ShowsATableThatIsLostWithTheEndOfTheList) {
  ASSERT_EQ(Seal(), "");
  const std::string list = List();
  fs::remove_all(Path("b"));
  for (size_t length = 0; length <= list.size(); ++length) {
    out_.Put("SHA256SUMS", list.substr(0, length));
    EXPECT_NE(Scan(), "") << length;
  }
}

TEST_F(SealTest, HoldsAtAnyDepthAndForAFolderThatCameLaterUnlessThatHasItsOwn) {
  out_.Put("run/model/tables/t/vectors.npy", PairsNpy("ab"));
  ASSERT_EQ(Seal(), "");
  EXPECT_TRUE(ScanVersionFolder(Path("run/model/tables"), {})->tables[0].files->listed);
  out_.Put("run/model/tables/t/vectors.npy", PairsNpy("xy"))
      .Put("run/model/later/a/vectors.npy", PairsNpy("xy"));
  EXPECT_THAT(Scan("run/model/tables"), HasSubstr("does not match"));
  EXPECT_EQ(Scan("run/model/tables", {.skip = {"SHA256SUMS"}}), "");
  for (const char* path : {"run/model/later", "run/model/later/a", "run/model/later/a/vectors.npy"})
    EXPECT_THAT(Scan(path, {.only = {"a"}}), HasSubstr("does not list")) << path;
  ASSERT_EQ(Seal("run/model/later"), "");
  EXPECT_EQ(Scan("run/model/later"), "");
}

TEST_F(SealTest, StandsInForAMarker) {
  out_.Put("c/vectors-0.npy", PairsNpy("ab")).Put("c/vectors-1.npy", PairsNpy("cd"));
  EXPECT_THAT(Scan(), HasSubstr("seal the folder"));
  ASSERT_EQ(Seal(), "");
  EXPECT_EQ(Scan(), "");
}

TEST_F(SealTest, NoOtherListStandsInForAMarkerNorOneThatIsSkipped) {
  out_.Put("c/vectors-0.npy", PairsNpy("ab")).Put("c/vectors-1.npy", PairsNpy("cd"));
  for (const std::string folder : {"", "c/"}) {
    ASSERT_EQ(Seal(folder), "");
    EXPECT_EQ(Scan(), "");
    for (const char* skipped : {"SHA256SUMS", "SHA256SUMS:rest"})
      EXPECT_THAT(Scan("", {.skip = {skipped}}), HasSubstr("nothing shows")) << skipped;
    // As when each rank adds a line for its own file.
    const std::string list = *ReadFile(Path(folder + "SHA256SUMS"));
    out_.Put(folder + "SHA256SUMS", list.substr(list.find('\n') + 1));
    EXPECT_THAT(Scan(), HasSubstr("nothing shows"));
    fs::remove(Path(folder + "SHA256SUMS"));
  }
}

TEST_F(SealTest, ShowsAFileThatIsAddedBehindALink) {
  fs::create_directory(Path("linked"));
  fs::create_directory_symlink("../a", Path("linked/a"));
  ASSERT_EQ(Seal("linked"), "");
  EXPECT_EQ(Scan("linked"), "");
  out_.Put("a/ids.npy", IdsNpy({7}));
  EXPECT_THAT(Scan("linked"), HasSubstr("does not list"));
}

TEST_F(SealTest, HoldsAfterAnEditorHasSavedTheList) {
  out_.Put("run/model/t/vectors.npy", PairsNpy("ab"));
  ASSERT_EQ(Seal(), "");
  const std::string list = List();
  for (const std::string& saved : {list.substr(0, list.size() - 1), "\xEF\xBB\xBF" + list}) {
    out_.Put("SHA256SUMS", saved).Put("run/model/t/vectors.npy", PairsNpy("ab"));
    EXPECT_EQ(Scan("run/model"), "");
    out_.Put("run/model/t/vectors.npy", PairsNpy("xy"));
    EXPECT_THAT(Scan("run/model"), HasSubstr("does not match"));
  }
}

TEST_F(SealTest, AFailureLeavesTheEarlierList) {
  ASSERT_EQ(Seal(), "");
  const std::string earlier = List();
  out_.Put("a/vectors.npy", PairsNpy("xy"));
  for (const auto& [name, cause] : {std::pair("a/ids.npy.tmp", "unfinished"),
                                    {"two\nlines", "line break"},
                                    {"space ", "ends in a space"}}) {
    out_.Put(name, "");
    EXPECT_THAT(Seal(), HasSubstr(cause));
    fs::remove(Path(name));
  }
  EXPECT_EQ(SealFolder(Path(""), [] { return true; }).status().code(), Code::kCancelled);
  const Fd writer(open(Path("b/vectors.npy").c_str(), O_WRONLY | O_CLOEXEC));
  EXPECT_THAT(Seal(), HasSubstr("still open for writing"));
  EXPECT_EQ(List(), earlier);
}

TEST_F(SealTest, RefusesWhatIsNoLocalFolderWithData) {
  out_.Put("empty/README", "").Put("quiet/_SUCCESS", "");
  EXPECT_EQ(Seal("quiet"), "");
  EXPECT_THAT(Seal("empty"), HasSubstr("nothing to seal"));
  EXPECT_THAT(Seal("a/vectors.npy"), HasSubstr("not a folder"));
  EXPECT_THAT(Seal("absent"), HasSubstr("No such file"));
  EXPECT_THAT(SealFolder("s3://bucket/day1").status().message(), HasSubstr("only a local folder"));
}

TEST_F(SealTest, LeavesOutOpenLogsToolsFoldersAndWhatACrashLeft) {
  out_.Put("open.log", "").Put("closed.log", "").Put(".git/HEAD", "").Put("._SHA256SUMS.1", "cut sho");
  fs::create_directory_symlink(".", Path("latest"));
  const Fd writer(open(Path("open.log").c_str(), O_WRONLY | O_CLOEXEC));
  EXPECT_EQ(SealFolder(Path(""))->files, 3);
  EXPECT_THAT(List(), Not(HasSubstr("open.log")));
  EXPECT_EQ(Scan("", {.skip = {"*.log", "latest"}}), "");
}

TEST_F(SealTest, RefusesAFileThatWasOnlyPartlyWritten) {
  const std::string header = Npy("|u1", "1000000, 2", "");
  out_.Put("a/vectors.npy", header);
  fs::resize_file(Path("a/vectors.npy"), header.size() + 2'000'000);
  EXPECT_THAT(Seal(), HasSubstr("never written"));
  ASSERT_EQ(SealAsIs(), "");
  EXPECT_EQ(Scan(), "");
}

TEST_F(SealTest, KeepsWhatTheTimesShowedThroughACopy) {
  out_.Put("c/vectors-0-of-2.npy", PairsNpy("ab")).Put("c/vectors-1-of-2.npy", PairsNpy("cd"));
  MakeOld("c/vectors-1-of-2.npy");
  ASSERT_EQ(Seal(), "");
  LoseTimes();
  EXPECT_THAT(Scan(), HasSubstr("long before other files"));
  out_.Put("_SUCCESS", "");
  MakeOld("_SUCCESS");
  ASSERT_EQ(Seal(), "");
  LoseTimes();
  EXPECT_THAT(Scan(), HasSubstr("was written after"));
  MakeOld("_SUCCESS");
  ASSERT_EQ(SealAsIs(), "");
  EXPECT_EQ(Scan(), "");
}

TEST_F(SealTest, ASlowCopyOfASealedSaveIsSound) {
  out_.Put("c/vectors-0.npy", PairsNpy("ab")).Put("c/vectors-1.npy", PairsNpy("cd")).Put("_SUCCESS", "");
  ASSERT_EQ(Seal(), "");
  for (const char* name : {"_SUCCESS", "c/vectors-0.npy"}) MakeOld(name);
  EXPECT_EQ(Scan(), "");
}

TEST_F(SealTest, ShowsWhatAReusedFolderKeptFromItsLastSave) {
  out_.Put("c/vectors-0.npy", PairsNpy("ab")).Put("c/vectors-1.npy", PairsNpy("cd"));
  ASSERT_EQ(Seal(), "");
  out_.Put("c/vectors-0.npy", PairsNpy("ef"));
  for (int again = 0; again < 2; ++again) {
    ASSERT_EQ(Seal(), "");
    EXPECT_THAT(Scan(), HasSubstr("vectors-1.npy was in the folder's previous seal"));
  }
  // The ranks fail in turn.
  out_.Put("c/vectors-1.npy", PairsNpy("gh"));
  ASSERT_EQ(Seal(), "");
  EXPECT_THAT(Scan(), HasSubstr("vectors-0.npy was in the folder's previous seal"));
  out_.Put("c/vectors-0.npy", PairsNpy("ij")).Put("c/vectors-1.npy", PairsNpy("kl"));
  ASSERT_EQ(Seal(), "");
  EXPECT_EQ(Scan(), "");  // The tables a and b are frozen, which a delta's cannot be.
  EXPECT_THAT(Scan("", {.delta = true}), HasSubstr("a/vectors.npy was in the folder's previous seal"));
}

TEST_F(SealTest, ExcusesNoPauseAfterATableOfThePreviousSeal) {
  MakeOld("a/vectors.npy");
  ASSERT_EQ(Seal(), "");
  EXPECT_EQ(Scan("", {.delta = true}), "");
  out_.Put("c/vectors.npy", PairsNpy("ef"));
  for (int again = 0; again < 2; ++again) {
    ASSERT_EQ(Seal(), "");
    EXPECT_THAT(Scan("", {.delta = true}), HasSubstr("a/vectors.npy was in the folder's previous seal"));
  }
}

TEST_F(SealTest, APartWithANewNameIsOfAnotherSaveHoweverSoonItComes) {
  out_.Put("c/vectors-0.npy", PairsNpy("ab"));
  ASSERT_EQ(Seal(), "");
  out_.Put("c/vectors-1.npy", PairsNpy("cd"));
  ASSERT_EQ(Seal(), "");
  EXPECT_THAT(Scan(), HasSubstr("vectors-0.npy was in the folder's previous seal"));
  EXPECT_EQ(Scan("", {.skip = {"*:time"}}), "");
  ASSERT_EQ(SealAsIs(), "");
  EXPECT_EQ(Scan(), "");
}

TEST_F(SealTest, SealingACopyMendsNoMixedSave) {
  out_.Put("a/ids.npy", IdsNpy({7}));
  MakeOld("a/ids.npy");
  ASSERT_EQ(Seal(), "");
  out_.Put("a/vectors.npy", PairsNpy("xy"));
  ASSERT_EQ(Seal(), "");
  LoseTimes();
  ASSERT_EQ(Seal(), "");
  EXPECT_THAT(Scan(), HasSubstr("ids.npy was in the folder's previous seal"));
  EXPECT_EQ(Scan("", {.skip = {"ids.npy:time"}}), "");
}

TEST_F(SealTest, TellsTheControllerWhichSavesMadeAPartsTables) {
  const auto saves_of = [this](const char* rank, size_t table) {
    return ScanVersionFolder(Path(rank), {}, {}, Extent::kPart)->tables[table].files->saves.at(0);
  };
  const Folder disk;
  fs::create_directory_symlink(disk.path(), Path("job1"));
  for (const char* name : {"job0/t0", "job0/t1", "job1/t0", "job1/t1"})
    out_.Put(Cat(name, "/vectors.npy"), PairsNpy("ab"));
  ASSERT_EQ(Seal(), "");
  const int64_t first = ReadSumsFile(Path(""))->save;
  EXPECT_EQ(saves_of("job1", 1), (SaveSpan{first, first, first, false, first}));
  out_.Put("job0/t1/vectors.npy", PairsNpy("ef"));
  ASSERT_EQ(Seal(), "");
  const int64_t second = ReadSumsFile(Path(""))->save;
  EXPECT_EQ(saves_of("job0", 0), (SaveSpan{second, first, first, true, first}));
  EXPECT_EQ(saves_of("job0", 1), (SaveSpan{second, second, second, true, first}));
  EXPECT_EQ(saves_of("job1", 1), (SaveSpan{second, first, first, true, first}));
}

TEST_F(SealTest, AnExportsListShowsWhatWasKeptToo) {
  out_.Put("a/ids.npy", IdsNpy({7}));
  MakeOld("a/vectors.npy");
  ASSERT_EQ(SealAsIs(), "");
  SumsFile list = *ReadSumsFile(Path(""));
  for (auto& [name, file] : list.files) file = {.digest = file.digest};
  ASSERT_TRUE(WriteSums(Path(""), {.files = list.files}, Cat(kExportSumsTitle, "1\n")).ok());
  out_.Put("a/ids.npy", IdsNpy({8}));
  ASSERT_EQ(Seal(), "");
  EXPECT_THAT(Scan(), HasSubstr("a/vectors.npy was in the folder's previous seal"));
}

TEST_F(SealTest, DoesNotReplaceAnotherToolsListThatAFileContradicts) {
  ASSERT_EQ(SealAsIs(), "");
  const std::string plain = List().substr(List().find('\n', List().find("save:")) + 1);
  out_.Put("SHA256SUMS", plain).Put("a/vectors.npy", PairsNpy("xy"));
  MakeOld("SHA256SUMS");
  EXPECT_THAT(Seal(), HasSubstr("a/vectors.npy does not match"));
  EXPECT_EQ(List(), plain);
  out_.Put("a/vectors.npy", PairsNpy("ab"));
  EXPECT_EQ(Seal(), "");
}

TEST_F(SealTest, NorItsOwnIfAFileHasOtherBytesThoughNobodyWroteIt) {
  MakeOld("a/vectors.npy");
  ASSERT_EQ(Seal(), "");
  const auto time = fs::last_write_time(Path("a/vectors.npy"));
  out_.Put("a/vectors.npy", PairsNpy("xy"));
  fs::last_write_time(Path("a/vectors.npy"), time);
  EXPECT_THAT(Seal(), HasSubstr("may be damaged"));
  EXPECT_EQ(SealAsIs(), "");
}

TEST_F(SealTest, AFileThatIsRestoredWithItsTimeWasNotWritten) {
  for (const bool keeps_ids : {false, true}) {
    out_.Put("a/vectors.npy", PairsNpy("ab")).Put("a/ids.npy", IdsNpy({7}));
    ASSERT_EQ(SealFolder(Path("")).status().message(), "");
    const std::string kept = keeps_ids ? "a/ids.npy" : "a/vectors.npy";
    const auto time = fs::last_write_time(Path(kept));
    fs::remove_all(Path("a"));
    out_.Put("a/vectors.npy", PairsNpy(keeps_ids ? "xy" : "ab"))
        .Put("a/ids.npy", IdsNpy({keeps_ids ? 7 : 8}));
    fs::last_write_time(Path(kept), time);
    ASSERT_EQ(Seal(), "");
    EXPECT_THAT(Scan(), HasSubstr(kept + " was in the folder's previous seal"));
    fs::remove(Path("SHA256SUMS"));
  }
}

TEST_F(SealTest, ADeltasOldRowsDoNotPassUnderTheSameIds) {
  out_.Put("a/ids.npy", IdsNpy({7}));
  fs::last_write_time(Path("a/ids.npy"), fs::last_write_time(Path("a/ids.npy")) - std::chrono::seconds(1));
  ASSERT_EQ(Seal(), "");
  out_.Put("a/ids.npy", IdsNpy({7})).Put("b/vectors.npy", PairsNpy("xy"));
  ASSERT_EQ(Seal(), "");
  EXPECT_THAT(Scan("a", {.delta = true, .only = {"a"}}),
              HasSubstr("vectors.npy was in the folder's previous seal"));
}

TEST_F(SealTest, HoldsForAPathThatLeavesALinkUpwards) {
  out_.Put("save/tables/t/vectors.npy", PairsNpy("ab")).Put("save/tables/t/ids.npy", IdsNpy({7}));
  ASSERT_EQ(Seal("save"), "");
  const Folder away;
  fs::create_directory_symlink(Path("a"), away.path() + "/link");
  const std::string path = away.path() + "/link/../save/tables/t";
  EXPECT_EQ(Scan(path, {.only = {"t"}}), "");
  fs::remove(Path("save/tables/t/ids.npy"));
  EXPECT_THAT(Scan(path, {.only = {"t"}}), HasSubstr("ids.npy is missing"));
}

TEST_F(SealTest, OnlyWhatIsPublishedTogetherMustBeOfOneSave) {
  for (const char* dense : {"ef", "gh"}) {
    out_.Put("dense/vectors.npy", PairsNpy(dense));
    ASSERT_EQ(Seal(), "");
    EXPECT_EQ(Scan("", {.delta = true, .only = {"a", "b"}}), "");
  }
}

TEST_F(SealTest, ALoneFileDoesNotSayHowMuchItsSealSpeaksFor) {
  ASSERT_EQ(Seal("a"), "");
  const SourceFiles files = *ScanVersionFolder(Path("a/vectors.npy"), {.only = {"a"}})->tables[0].files;
  EXPECT_TRUE(files.listed);
  EXPECT_EQ(files.reach, std::nullopt);
}

TEST_F(SealTest, DoesNotReplaceAListThatShowsALoss) {
  ASSERT_EQ(Seal(), "");
  fs::remove_all(Path("b"));
  EXPECT_THAT(Seal(), HasSubstr("b/vectors.npy is missing"));
  EXPECT_EQ(SealAsIs(), "");
}

TEST_F(SealTest, NewsElsewhereHidesNoLossFromATableThatWasNotWritten) {
  out_.Put("a/ids.npy", IdsNpy({7}));
  ASSERT_EQ(Seal(), "");
  fs::remove(Path("a/ids.npy"));
  for (const char* rows : {"ef", "gh"}) {
    out_.Put("b/vectors.npy", PairsNpy(rows));
    ASSERT_EQ(Seal(), "");
    for (const char* path : {"", "a"})
      EXPECT_THAT(Scan(path, {.only = {"a"}}), HasSubstr("a/ids.npy was in an earlier seal")) << path;
    EXPECT_THAT(Scan(), HasSubstr("a/ids.npy was in an earlier seal"));
    EXPECT_THAT(Scan(), Not(HasSubstr("--skip")));  // It would pass over other tables' files of that name.
    EXPECT_EQ(Scan("", {.only = {"b"}}), "");
    EXPECT_EQ(Scan("", {.skip = {"ids.npy"}}), "");
  }
  out_.Put("a/vectors.npy", PairsNpy("ij"));
  ASSERT_EQ(Seal(), "");
  EXPECT_EQ(Scan(), "");
  EXPECT_THAT(List(), Not(HasSubstr("ids.npy")));
}

TEST_F(SealTest, ALostTableStopsOnlyAPublishOfAllTablesOfWhichNoneWasWritten) {
  out_.Put("tables/t/vectors.npy", PairsNpy("ab")).Put("tables/u/vectors.npy", PairsNpy("cd"));
  ASSERT_EQ(Seal(), "");
  fs::remove_all(Path("tables/u"));
  out_.Put("a/vectors.npy", PairsNpy("ef"));
  ASSERT_EQ(Seal(), "");
  for (const bool delta : {false, true})
    EXPECT_THAT(Scan("tables", {.delta = delta}), HasSubstr("u/vectors.npy was in an earlier seal"));
  EXPECT_EQ(Scan("tables", {.only = {"t"}}), "");
  out_.Put("tables/v/vectors.npy", PairsNpy("gh"));
  ASSERT_EQ(Seal(), "");
  EXPECT_EQ(Scan("tables"), "");
}

TEST_F(SealTest, CheckpointsThatComeAndGoStopNoFrozenTableAndDoNotPileUp) {
  for (int step = 0; step < 4; ++step) {
    fs::remove_all(Path(Cat("step", step - 1)));
    fs::remove(Path(Cat("dense", step - 1, ".npy")));
    out_.Put(Cat("step", step, "/dense.npy"), PairsNpy("ab")).Put(Cat("dense", step, ".npy"), PairsNpy("ab"));
    ASSERT_EQ(Seal(), "");
    EXPECT_EQ(Scan("", {.only = {"a"}, .skip = {"dense*", "step*"}}), "");
    EXPECT_EQ(Scan("", {.skip = {"dense*", "step*"}}), "");
  }
  EXPECT_THAT(List(), Not(HasSubstr("step1")));
}

TEST_F(SealTest, NorOneThatIsChosenFromAmongThem) {
  const auto save = [this](const char* name) {
    out_.Put(name, Safetensors({{"emb.weight", "F32", "1,2", Raw<float>({1, 2})}}));
    ASSERT_EQ(Seal(), "");
  };
  save("run/best.safetensors");
  save("run/last.safetensors");
  fs::remove(Path("run/last.safetensors"));
  out_.Put("a/vectors.npy", PairsNpy("ef"));
  ASSERT_EQ(Seal(), "");
  for (const char* path : {"run", "run/best.safetensors"})
    EXPECT_EQ(Scan(path, {.only = {"emb"}}), "") << path;
}

TEST_F(SealTest, AnArchiveFromAnotherTimeZoneWritesNothing) {
  out_.Put("a/ids.npy", IdsNpy({7}));
  ASSERT_EQ(Seal(), "");
  MakeOld("a/vectors.npy");
  out_.Put("a/ids.npy", IdsNpy({8}));
  ASSERT_EQ(Seal(), "");
  EXPECT_THAT(Scan(), HasSubstr("vectors.npy was in the folder's previous seal"));
}

TEST_F(SealTest, AnArchiveThatRoundsTimesWritesNothingAndHidesNoDamage) {
  out_.Put("a/ids.npy", IdsNpy({7}));
  const auto second = floor<std::chrono::seconds>(fs::last_write_time(Path("a/ids.npy"))) - 5s;
  const auto restore = [&](const char* rows, std::chrono::nanoseconds time) {
    out_.Put("a/vectors.npy", PairsNpy(rows));
    fs::last_write_time(Path("a/vectors.npy"), second + time);
  };
  restore("ab", 5ms);
  ASSERT_EQ(Seal(), "");
  for (const std::chrono::nanoseconds time : {0ns, 5ms - 120ns, 5ms + 120ns}) {
    restore("xy", time);
    EXPECT_THAT(Seal(), HasSubstr("may be damaged")) << time.count();
  }
  restore("ab", 5ms + 120ns);
  out_.Put("a/ids.npy", IdsNpy({8}));
  ASSERT_EQ(Seal(), "");
  EXPECT_THAT(Scan(), HasSubstr("vectors.npy was in the folder's previous seal"));
}

TEST_F(SealTest, ReadsAListThatWasMadeFurtherUpAsAPublishDoes) {
  out_.Put("a/ids.npy", IdsNpy({7})).Put("ids.npy", IdsNpy({8}));
  ASSERT_EQ(SealAsIs(), "");
  const SumsFile sealed = *ReadSumsFile(Path(""));
  for (const char* above : {"/elsewhere/out/", "out/", "../"}) {
    std::string plain;
    for (const auto& [name, file] : sealed.files) plain += Cat(file.digest, "  ", above, name, "\n");
    out_.Put("SHA256SUMS", plain).Put("a/vectors.npy", PairsNpy("xy"));
    EXPECT_THAT(Seal(), HasSubstr("a/vectors.npy does not match")) << above;
    out_.Put("SHA256SUMS", plain).Put("a/vectors.npy", PairsNpy("ab"));
    fs::remove(Path("a/ids.npy"));
    EXPECT_THAT(Seal(), HasSubstr("ids.npy is missing")) << above;
    out_.Put("SHA256SUMS", plain).Put("a/ids.npy", IdsNpy({7}));
    EXPECT_EQ(Seal(), "") << above;
  }
}

TEST_F(SealTest, NoUnreadNamesakeStandsInForALostFileInAnyList) {
  out_.Put("a/ids.npy", IdsNpy({7})).Put("ids.npy", IdsNpy({8, 9}));
  ASSERT_EQ(Seal(), "");
  fs::remove(Path("a/ids.npy"));
  for (const std::string& list : {List(), List().substr(List().find('\n') + 1)}) {
    out_.Put("SHA256SUMS", list).Put("vectors.npy", PairsNpy("zzzz"));
    fs::remove_all(Path("b"));
    EXPECT_THAT(Scan("", {.only = {"a"}, .skip = {"ids.npy"}}), HasSubstr("b/vectors.npy is missing"));
  }
}

TEST_F(SealTest, ShowsTheLostIdsOfALoneArray) {
  out_.Put("a/ids.npy", IdsNpy({7}));
  ASSERT_EQ(Seal(), "");
  fs::remove(Path("a/ids.npy"));
  EXPECT_THAT(Scan("a/vectors.npy", {.only = {"a"}}), HasSubstr("ids.npy is missing"));
}

TEST_F(SealTest, RefusesALaterPartThatIsALinkOrHasItsOwnSeal) {
  out_.Put("c/part-0/vectors.npy", PairsNpy("ab"));
  ASSERT_EQ(Seal(), "");
  fs::create_directory_symlink("part-0", Path("c/part-1"));
  EXPECT_THAT(Scan(), HasSubstr("does not list"));
  fs::remove(Path("c/part-1"));
  out_.Put("c/part-1/vectors.npy", PairsNpy("cd"));
  ASSERT_EQ(Seal("c/part-1"), "");
  EXPECT_THAT(Scan(), HasSubstr("does not list"));
}

TEST_F(SealTest, SaysHowMuchOfTheSaveItSpeaksFor) {
  out_.Put("c/part-0-of-1/vectors.npy", PairsNpy("ab"));
  for (const auto& [folder, reach] : {std::pair("c/part-0-of-1", ListReach::kParts),
                                      {"c", ListReach::kTablesSeal},
                                      {"", ListReach::kSavesSeal}}) {
    ASSERT_EQ(Seal(folder), "");
    for (const char* path : {"", "c"})
      EXPECT_EQ(ScanVersionFolder(Path(path), {.only = {"c"}})->tables[0].files->reach, reach) << folder;
  }
}

TEST_F(SealTest, EveryRankMaySealAtOnce) {
  for (int part = 0; part < 100; ++part)
    out_.Put(Cat("c/vectors-", part, ".npy"), PairsNpy(Cat(1000 + part)));
  std::vector<std::future<std::string>> ranks(4);
  for (auto& rank : ranks) rank = std::async(std::launch::async, [this] { return Seal(); });
  for (auto& rank : ranks) EXPECT_EQ(rank.get(), "");
  EXPECT_THAT(List(), HasSubstr("files: 102\n"));
  EXPECT_EQ(Scan(), "");
}

}  // namespace
}  // namespace sheaf::test
