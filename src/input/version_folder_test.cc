#include "input/version_folder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "input/conflict.h"
#include "input/test_files.h"

namespace sheaf::test {
namespace {

using ::testing::AllOf;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::Not;

// Everything that would be published, as "table: id=row -deleted", or else the error.
std::string Contents(const std::string& path, const FolderOptions& options = {}) {
  const Result<Input> input = ScanVersionFolder(path, options);
  if (!input.ok()) return input.status().message();
  std::string text;
  for (const InputTable& table : input->tables) {
    text += Cat(text.empty() ? "" : "; ", table.name, ":");
    const size_t row_bytes = table.shape.row_bytes();
    const Status rows = table.VisitRows([&](std::string_view, std::span<const uint64_t> ids, ByteSpan bytes) {
      for (size_t i = 0; i < ids.size(); ++i)
        text += Cat(" ", ids[i], "=", AsText(bytes.subspan(i * row_bytes, row_bytes)));
      return Status();
    });
    const Status deletes = table.VisitDeletes([&](std::string_view, std::span<const uint64_t> ids) {
      for (const uint64_t id : ids) text += Cat(" -", id);
      return Status();
    });
    EXPECT_TRUE(rows.ok() && deletes.ok());
  }
  return text;
}

std::string Contents(const Folder& folder, const FolderOptions& options = {}) {
  return Contents(folder.path(), options);
}

// What becomes of a table whose parts have these names.
std::string WithParts(const std::vector<std::string>& suffixes, bool marked_finished = false) {
  Folder folder;
  for (const std::string& suffix : suffixes) folder.Put(Cat("t/vectors", suffix, ".npy"), PairsNpy("ab"));
  if (marked_finished) folder.Put("_SUCCESS", "");
  return Contents(folder);
}

TEST(VersionFolderTest, ReadsTablesWithAndWithoutIdsAmongStrayFiles) {
  Folder folder;
  folder.Put("a/ids.npy", IdsNpy({7, -1}))
      .Put("a/vectors.npy", PairsNpy("abcd"))
      .Put("b/vectors.npy", PairsNpy("efgh"));
  for (const char* stray :
       {"_temporary/0/x", ".DS_Store", "README.md", "a/._ids.npy", "a/.vectors.npy.crc", "LICENSE.txt",
        "__MACOSX/a/x", ".ipynb_checkpoints/x", "b/loss.png", "_SUCCESS"}) {
    folder.Put(stray, "junk");
  }
  EXPECT_EQ(Contents(folder), "a: 7=ab 18446744073709551615=cd; b: 0=ef 1=gh");
}

TEST(VersionFolderTest, AByProductNeedsSkippingOnlyBesideATableThatLacksSomething) {
  for (const char* name :
       {"config.json", "hparams.yaml", "map.py", "map.md", "optimizer.pt", "slot_id", "_logs/x"}) {
    SCOPED_TRACE(name);
    const std::string entry = std::filesystem::path(name).begin()->string();
    const std::string flag = Cat("give --skip ", entry);
    Folder folder;
    folder.Put(name, R"({"devices": [901]})").Put("t/vectors.npy", Npy("<f2", "1, 1", "ab"));
    EXPECT_THAT(Contents(folder), AllOf(HasSubstr("may hold the IDs"), EndsWith("give --numbered")));
    EXPECT_EQ(Contents(folder, {.skip = {entry}}), "t: 0=ab");
    EXPECT_EQ(Contents(folder, {.numbered = true}), "t: 0=ab");
    EXPECT_EQ(Contents(folder.Put("t/ids.npy", IdsNpy({7}))), "t: 7=ab");
    EXPECT_THAT(Contents(folder, {.delta = true}), AllOf(HasSubstr("may hold deletes"), EndsWith(flag)));
    EXPECT_THAT(Contents(folder.Put("t/vectors.npy", PairsNpy("ab"))),
                AllOf(HasSubstr("may hold the scales"), EndsWith(flag)));
  }
}

TEST(VersionFolderTest, ALogIsNeverSuspected) {
  Folder folder;
  for (const char* log : {"train.log", "t/train.log", "metrics.json", "history.csv", "events.out.tfevents.1"})
    folder.Put(log, "7");
  EXPECT_EQ(Contents(folder.Put("t/vectors.npy", PairsNpy("ab"))), "t: 0=ab");
  EXPECT_EQ(Contents(folder.Put("t/ids.npy", IdsNpy({7})), {.delta = true}), "t: 7=ab");
}

TEST(VersionFolderTest, NumberingIsDeclaredOnlyForTablesWithoutIdsAndExcusesNoScales) {
  Folder folder;
  folder.Put("a/vectors.npy", Npy("<f2", "1, 1", "ab")).Put("a/ids.npy", IdsNpy({7}));
  EXPECT_THAT(Contents(folder, {.numbered = true}), HasSubstr("each of these has its own"));
  EXPECT_EQ(Contents(folder.Put("b/vectors.npy", PairsNpy("cd")), {.numbered = true}), "a: 7=ab; b: 0=cd");
  EXPECT_THAT(Contents(folder.Put("config.json", "{}"), {.numbered = true}), HasSubstr("the scales"));
}

TEST(VersionFolderTest, AmongManyTablesSettingsConcernOnlyTheirOwn) {
  Folder folder;
  for (int i = 0; i < 500; ++i) {
    folder.Put(Cat("t", i, "/vectors.npy"), Npy("<f2", "1, 1", "ab"))
        .Put(Cat("t", i, "/ids.npy"), IdsNpy({7}))
        .Put(Cat("t", i, "/meta.json"), "[7, 9]");
  }
  folder.Put("z/vectors.npy", PairsNpy("abcd"));
  EXPECT_THAT(Contents(folder), HasSubstr("z: 0=ab 1=cd"));
  EXPECT_THAT(Contents(folder.Put("z/meta.json", "[7, 9]")), HasSubstr("of table 'z'"));
}

TEST(VersionFolderTest, ARefusalHasFlagsThatSkipNothingElse) {
  Folder folder;
  const std::string one = Raw<int64_t>({1});
  folder.Put("it's [1].csv", "")
      .Put("m.safetensors", Safetensors({{"a.user.weight", "F16", "2,1", "abcd"},
                                         {"a.user.ids", "U8", "2", "\x07\x09"},
                                         {"a.step", "I64", "1", one},
                                         {"a.user.count", "I64", "1", one},
                                         {"epoch", "I64", "", one},
                                         {"opt.0", "I64", "1", one},
                                         {"opt.1", "I64", "1", one}}));
  EXPECT_THAT(Contents(folder, {.delta = true, .only = {"user"}}),
              EndsWith(R"(give --skip a.step --skip a.user.count --skip 'it'\''s \[1].csv' --skip 'opt.*')"));
  EXPECT_EQ(Contents(folder, {.delta = true,
                              .only = {"user"},
                              .skip = {"a.step", "a.user.count", R"(it's \[1].csv)", "opt.*"}}),
            "user: 7=ab 9=cd");
}

TEST(VersionFolderTest, NoFlagIsOfferedThatWouldSkipATablesOwnFile) {
  Folder folder;
  folder.Put("t/deleted.npy", IdsNpy({1})).Put("deleted.npy", IdsNpy({2}));
  EXPECT_THAT(Contents(folder, {.delta = true, .only = {"t"}}), HasSubstr("rename or remove it"));
}

TEST(VersionFolderTest, ScalesMayLieInAFolderOfTheirOwn) {
  Folder folder;
  folder.Put("t/ids.npy", IdsNpy({1}))
      .Put("t/vectors.npy", PairsNpy("ab"))
      .Put("more/t.lows.npy", Npy("<f2", "2,", "abcd"));
  EXPECT_THAT(Contents(folder, {.only = {"t"}}), AllOf(HasSubstr("the scales"), EndsWith("--skip more")));
}

TEST(VersionFolderTest, ATraceOfLostIdsStopsTheNumbering) {
  for (const char* trace : {"._ids.npy", "ids.done", ".ids.npy.crc"}) {
    Folder folder;
    folder.Put("t/vectors.npy", PairsNpy("ab")).Put(Cat("t/", trace), "");
    EXPECT_THAT(Contents(folder), EndsWith(Cat("--skip ", trace)));
    EXPECT_EQ(Contents(folder, {.skip = {trace}}), "t: 0=ab");
  }
}

TEST(VersionFolderTest, ATraceOfLostDeletesStopsTheDelta) {
  Folder folder;
  folder.Put("t/ids.npy", IdsNpy({1})).Put("t/vectors.npy", PairsNpy("ab")).Put("t/deleted.done", "");
  EXPECT_THAT(Contents(folder, {.delta = true}), EndsWith("--skip deleted.done"));
  EXPECT_EQ(Contents(folder.Put("t/deleted.npy", IdsNpy({2})), {.delta = true}), "t: 1=ab -2");
}

TEST(VersionFolderTest, ATablesNameMayStartWithAnUnderscore) {
  EXPECT_EQ(Contents(Folder().Put("_t/vectors.npy", PairsNpy("ab")).Put("__pycache__/x", "")), "_t: 0=ab");
}

TEST(VersionFolderTest, DeletesBelongOnlyInADelta) {
  Folder folder;
  folder.Put("a/deleted.npy", IdsNpy({4})).Put("b/deleted.npy", Npy("<f8", "0,", ""));
  EXPECT_EQ(Contents(folder, {.delta = true}), "a: -4; b:");
  EXPECT_THAT(Contents(folder), AllOf(HasSubstr("a/deleted.npy"), HasSubstr("--delta")));
}

TEST(VersionFolderTest, RefusesATableThatWouldBeServedWrongly) {
  const auto with = [](const std::string& name, const std::string& contents) {
    Folder folder;
    return Contents(folder.Put("t/vectors.npy", PairsNpy("ab")).Put("t/" + name, contents));
  };
  EXPECT_THAT(with("id.npy", IdsNpy({5})), HasSubstr("t/id.npy is none of"));
  EXPECT_THAT(with("ids.npy", IdsNpy({5, 6})), AllOf(HasSubstr("ids.npy has 2 IDs"), HasSubstr("1 vectors")));
  EXPECT_THAT(with("ids.npy", Npy("<U1", "1,", "abcd")), HasSubstr("ids.npy holds strings"));
  EXPECT_THAT(with("ids.npy", Npy("<f4", "1,", "abcd")), HasSubstr("floating-point IDs"));
  EXPECT_THAT(with("IDs.npy.gz", ""), HasSubstr("would not be read"));
  for (const char* ids : {"keys.csv", "user_ids.txt", "id2idx.json", "vocab.txt"}) {
    EXPECT_THAT(with(ids, "5"), HasSubstr(Cat("--skip ", ids)));
  }
  EXPECT_THAT(with("ids.npy.tmp", ""), HasSubstr("unfinished"));
  EXPECT_THAT(with("_temporary/0/x", ""), HasSubstr("unfinished"));
  EXPECT_THAT(with("vectors.npy", Npy("<f8", "1, 1", "12345678")),
              AllOf(HasSubstr("float64"), HasSubstr("--cast")));
  EXPECT_THAT(with("vectors.npy", Npy("|u1", "2,", "ab")), HasSubstr("[rows, dim]"));
  EXPECT_THAT(with("vectors.npy", Npy("<f4", "0, 4294967297", "")), HasSubstr("at most 65536 bytes"));
  EXPECT_THAT(with("vectors-0-of-1.npy", PairsNpy("cd")), HasSubstr("stale"));
}

TEST(VersionFolderTest, PointsTheWayForWhatItCannotRead) {
  EXPECT_THAT(Contents(Folder().Put("t/part-00000-c000.snappy.parquet", "PAR1")), HasSubstr("Python"));
  EXPECT_THAT(Contents(Folder().Put("t/day=1/part-0.parquet", "PAR1")), HasSubstr("Python"));
  EXPECT_THAT(Contents(Folder().Put("model.pkl", "PK")), HasSubstr("pickle"));
  EXPECT_THAT(Contents(Folder().Put("vectors.npy", PairsNpy("ab"))), HasSubstr("PATH/<table>/"));
  EXPECT_THAT(Contents(Folder().Put("t/ids.npy", IdsNpy({1}))), HasSubstr("no vectors"));
  EXPECT_THAT(Contents(Folder()), HasSubstr("no tables"));
  EXPECT_THAT(Contents("/no/such/folder"), HasSubstr("No such file"));
}

TEST(VersionFolderTest, UntypedVectorsNeedADeclarationThatNeverConverts) {
  Folder folder;
  folder.Put("brain/vectors.npy", Npy("|V2", "1, 1", "ab"))
      .Put("float/vectors.npy", Npy("<f4", "1, 1", "cdef"));
  EXPECT_THAT(Contents(folder), HasSubstr("--dtype bfloat16"));
  EXPECT_EQ(Contents(folder, {.types = {.all = ElementType::kBfloat16}}), "brain: 0=ab; float: 0=cdef");
  EXPECT_THAT(Contents(folder, {.types = {.all = ElementType::kFloat32}}), HasSubstr("sizes differ"));
  EXPECT_THAT(
      Contents(folder, {.types = {.all = ElementType::kFloat16}, .only = {"float"}, .skip = {"brain"}}),
      HasSubstr("never converts"));
  EXPECT_THAT(Contents(folder, {.types = {.named = {{"brian", ElementType::kBfloat16}}}}),
              HasSubstr("no table 'brian'"));
}

TEST(VersionFolderTest, PartsWithoutIdsAreNumberedInTheOrderOfTheirNumbers) {
  Folder folder;
  for (int part = 0; part <= 10; ++part) {
    folder.Put(Cat("t/vectors_", part, "-of-11.npy"), PairsNpy(part == 2 ? "ab" : part == 10 ? "cd" : ""));
  }
  EXPECT_EQ(Contents(folder), "t: 0=ab 1=cd");
}

TEST(VersionFolderTest, NamesTheMissingPart) {
  EXPECT_EQ(WithParts({"-00001-of-00002", "-00002-of-00002"}), "t: 0=ab 1=ab");
  EXPECT_EQ(WithParts({".part0", ".part1"}, /*marked_finished=*/true), "t: 0=ab 1=ab");
  EXPECT_THAT(WithParts({"-0-of-3", "-2-of-3"}), HasSubstr("lacks part 1 of 3"));
  EXPECT_THAT(WithParts({"-0-of-3", "-1-of-3"}), HasSubstr("lacks part 2 of 3"));
  EXPECT_THAT(WithParts({"-1-of-3", "-2-of-3"}), HasSubstr("lacks part 0 (or part 3) of 3"));
  EXPECT_THAT(WithParts({"-2-of-3", "-3-of-3"}), HasSubstr("lacks part 1 of 3"));
  EXPECT_THAT(WithParts({"-0-of-2", "-1-of-2", "-2-of-2"}), HasSubstr("there are 2 parts"));
  EXPECT_THAT(WithParts({"-0-of-1", "-1-of-2"}), HasSubstr("disagree"));
  EXPECT_THAT(WithParts({"-0", "-2"}, /*marked_finished=*/true), HasSubstr("lacks part 1"));
  EXPECT_THAT(WithParts({"-0", "-1"}), HasSubstr("_SUCCESS"));
}

TEST(VersionFolderTest, PartsMayBeFoldersAndMustAgree) {
  Folder folder;
  folder.Put("t/part-0-of-2/ids.npy", IdsNpy({5})).Put("t/part-0-of-2/vectors.npy", PairsNpy("ab"));
  EXPECT_THAT(Contents(folder), HasSubstr("lacks part 1 of 2"));
  EXPECT_THAT(Contents(folder.Put("t/part-1-of-2/vectors.npy", PairsNpy("cd"))),
              HasSubstr("has no IDs beside it"));
  EXPECT_EQ(Contents(folder.Put("t/part-1-of-2/ids.npy", IdsNpy({9}))), "t: 5=ab 9=cd");
  EXPECT_THAT(Contents(folder.Put("t/part-1-of-2/vectors.npy", Npy("|i1", "1, 2", "cd"))),
              HasSubstr("2 x int8"));
}

TEST(VersionFolderTest, AStateDictGivesItsTablesOnlyWhenTheyAreChosen) {
  Folder folder;
  folder.Put("model.safetensors",
             Safetensors({{"sparse.ebc.embedding_bags.user.weight", "F16", "2,1", "abcd"},
                          {"item.weight", "BF16", "1,1", "ef"},
                          {"item.ids", "I32", "1", Raw<int32_t>({9})},
                          {"mlp.weight", "F32", "1,1", "ghij"},
                          {"mlp.bias", "F32", "1", "klmn"}}));
  EXPECT_THAT(Contents(folder), AllOf(HasSubstr("mlp.bias"), HasSubstr("--table")));
  EXPECT_EQ(Contents(folder.path() + "/model.safetensors", {.only = {"item", "user"}}),
            "item: 9=ef; user: 0=ab 1=cd");
}

TEST(VersionFolderTest, NoFlagNumbersATableWhoseIdsTorchRecMaps) {
  const std::string nine = Raw<int64_t>({9});
  const auto refusal = AllOf(HasSubstr("row i is not ID i"), Not(HasSubstr("--")));
  for (const char* map :
       {"mc._managed_collision_collection._managed_collision_modules.user._mch_sorted_raw_ids",
        "_managed_collision_modules.user._hash_zch_identities", "mc.user._mch_sorted_raw_ids",
        "ebc._itep_module.user_itp_address_lookup"}) {
    for (const std::string weight : {"m.embedding_bags.user.weight", "m.embeddings.user.weight"}) {
      Folder folder;
      folder.Put("m.safetensors", Safetensors({{weight, "F16", "1,2", "abcd"},
                                               {"item", "F16", "1,1", "cd"},
                                               {map, "I64", "1", nine}}));
      EXPECT_THAT(Contents(folder, {.only = {"user"}}), refusal) << map;
      EXPECT_THAT(Contents(folder, {.only = {"renamed=user"}, .skip = {map}}), refusal) << map;
      EXPECT_THAT(Contents(folder, {.only = {"user"}, .numbered = true}), refusal) << map;
      EXPECT_EQ(Contents(folder, {.only = {"item"}, .skip = {map}}), "item: 0=cd") << map;

      folder.Put("m.safetensors", Safetensors({{weight, "F16", "1,2", "abcd"}}));
      folder.Put("maps.safetensors", Safetensors({{map, "I64", "1", nine}}));
      EXPECT_THAT(Contents(folder.path() + "/m.safetensors", {.only = {"user"}, .skip = {map}}), refusal)
          << map;
    }
    Folder folder;
    folder.Put(
        "m.safetensors",
        Safetensors({{"user", "F16", "1,1", "ab"}, {"user.ids", "I64", "1", nine}, {map, "I64", "1", nine}}));
    EXPECT_EQ(Contents(folder, {.only = {"user"}}), "user: 9=ab") << map;
  }
}

TEST(VersionFolderTest, AnyListThatMayBeTheIdsOfAChosenTableIsUsedOrRefused) {
  const auto beside_user = [](const std::string& name, const std::string& shape, std::string data) {
    Folder folder;
    folder.Put("m.safetensors",
               Safetensors({{"user.weight", "U8", "1,2", "ab"}, {name, "I64", shape, std::move(data)}}));
    return Contents(folder, {.only = {"user"}});
  };
  const std::string nine = Raw<int64_t>({9});
  EXPECT_EQ(beside_user("user.weight_id", "1,1", nine), "user: 9=ab");
  EXPECT_THAT(beside_user("ids", "1", nine), HasSubstr("may hold the IDs"));
  EXPECT_THAT(beside_user("raw_keys", "1,1", nine), HasSubstr("may hold the IDs"));
  EXPECT_EQ(beside_user("position_ids", "2", nine + nine), "user: 0=ab");
  EXPECT_EQ(beside_user("epoch", "", nine), "user: 0=ab");
  // The name says what the length does not, as with a row for padding.
  EXPECT_THAT(beside_user("user_ids", "2", nine + nine), HasSubstr("may hold the IDs"));
  EXPECT_THAT(beside_user("vocab", "2", nine + nine), HasSubstr("may hold the IDs"));
  EXPECT_THAT(beside_user("row_offset", "", nine), HasSubstr("may hold the IDs"));
}

TEST(VersionFolderTest, AFileOfBareIdsAndVectorsIsTheTableThatItIsNamedAfter) {
  Folder folder;
  folder.Put("user.safetensors",
             Safetensors({{"embeddings", "U8", "1,2", "ab"}, {"ids", "U8", "1", "\x09"}}));
  EXPECT_EQ(Contents(folder), "user: 9=ab");
  EXPECT_THAT(Contents(folder, {.only = {"embeddings"}}), HasSubstr("it has 'user'"));
}

TEST(VersionFolderTest, TablesAreChosenByTheEndsOfTheirNamesAndRenamed) {
  Folder folder;
  folder.Put("m.safetensors", Safetensors({{"module.a.user.weight", "U8", "1,2", "ab"},
                                           {"module.b.user.weight", "U8", "1,2", "cd"},
                                           {"module.item.weight", "U8", "1,2", "ef"}}));
  folder.Put("0_sparse.model/key", Raw<int64_t>({8})).Put("0_sparse.model/emb_vector", "ghij");
  EXPECT_EQ(Contents(folder,
                     {.dims = {.named = {{"ad", 1}}}, .only = {"item", "user=b.user", "ad=0_sparse.model"}}),
            "ad: 8=ghij; item: 0=ef; user: 0=cd");
  EXPECT_THAT(Contents(folder, {.only = {"user"}}), HasSubstr("any of 'module.a.user', 'module.b.user'"));
  EXPECT_THAT(Contents(folder, {.only = {"x=item", "x=a.user"}}), HasSubstr("repeats"));
}

TEST(VersionFolderTest, APatternStandsForTheNamesThatItMatches) {
  Folder folder;
  folder.Put("t_2/vectors.npy", Npy("<f2", "1, 1", "ab"));
  EXPECT_EQ(Contents(folder, {.only = {"*"}}), "t_2: 0=ab");
  folder.Put("m.safetensors", Safetensors({{"ebc.embedding_bags.t_0.weight", "F16", "1,1", "cd"},
                                           {"module.t_1.weight", "F16", "1,1", "ef"},
                                           {"optim.t_1.weight.exp_avg", "F16", "1,1", "gh"}}));
  const auto chosen = [&](const std::set<std::string>& only) {
    return Contents(folder, {.only = only, .numbered = true});
  };
  EXPECT_EQ(chosen({"t_*"}), "t_0: 0=cd; t_1: 0=ef; t_2: 0=ab");
  EXPECT_EQ(chosen({"*_0", "module.*", "t_0", "x=t_2"}), "module.t_1: 0=ef; t_0: 0=cd; x: 0=ab");
  EXPECT_THAT(chosen({"t_*", "u*"}), HasSubstr("no table matches 'u*'"));
  EXPECT_THAT(chosen({"x=t_*"}), HasSubstr("cannot rename"));
  folder.Put("ema.safetensors", Safetensors({{"ema.t_1.weight", "F16", "1,1", "ij"}}));
  EXPECT_THAT(chosen({"t_*"}), HasSubstr("could be any of 'ema.t_1', 'module.t_1'"));
}

TEST(VersionFolderTest, ATablesOwnFolderOrArrayIsPublishedUnderAGivenName) {
  Folder folder;
  const std::string array = folder.Put("vectors.npy", PairsNpy("ab")).path() + "/vectors.npy";
  EXPECT_THAT(Contents(folder), HasSubstr("--table"));
  EXPECT_EQ(Contents(array, {.only = {"t"}}), "t: 0=ab");
  EXPECT_THAT(Contents(folder, {.only = {"t*"}}), HasSubstr("not inside a table's folder"));
  EXPECT_EQ(Contents(folder.Put("ids.npy", IdsNpy({9})), {.only = {"t"}}), "t: 9=ab");
  EXPECT_THAT(Contents(array, {.only = {"t"}}), HasSubstr("may hold the IDs"));
}

TEST(VersionFolderTest, TablesWithNumbersForNamesAreNotPartsOfAnUnknownOne) {
  Folder folder;
  folder.Put("0/vectors.npy", PairsNpy("ab")).Put("1/vectors.npy", PairsNpy("cd")).Put("_SUCCESS", "");
  EXPECT_THAT(Contents(folder, {.only = {"2"}}), HasSubstr("there is no table '2'"));
}

TEST(VersionFolderTest, ATokenizerMayHoldTheIds) {
  Folder folder;
  folder.Put("model.safetensors", Safetensors({{"wte.weight", "F16", "2,1", "abcd"}}))
      .Put("tokenizer_config.json", "{}")
      .Put("vocab.txt", "ann\nbo\n");
  EXPECT_THAT(Contents(folder, {.only = {"wte"}}), EndsWith("give --numbered"));
  EXPECT_EQ(Contents(folder, {.only = {"wte"}, .skip = {"tokenizer*", "vocab.txt"}}), "wte: 0=ab 1=cd");
}

TEST(VersionFolderTest, ATableHasOneSeriesOfParts) {
  const auto with = [](const std::vector<std::string>& names) {
    Folder folder;
    for (const std::string& name : names) {
      folder.Put("t/" + name,
                 name.ends_with(".npy") ? PairsNpy("ab") : Safetensors({{"vectors", "U8", "1,2", "ab"}}));
    }
    return Contents(folder.Put("_SUCCESS", ""));
  };
  EXPECT_THAT(with({"vectors-0-of-1.npy", "part-0-of-2/vectors.npy", "part-1-of-2/vectors.npy"}),
              HasSubstr("disagree"));
  EXPECT_THAT(with({"a-0-of-1.safetensors", "b-1-of-1.safetensors"}), HasSubstr("there are 1 parts"));
  EXPECT_THAT(with({"vectors-0.npy", "a-0-of-1.safetensors"}), HasSubstr("disagree"));
  for (const char* whole : {"step-1000", "rows_fp32", "v2", "2027-01-07", "20270107_epoch3.bf16"})
    EXPECT_EQ(with({Cat(whole, ".safetensors")}), "t: 0=ab");
  for (const char* part :
       {"rows-part-3", "rank3", "shard_1", "vectors-3", "3", "rows-00003", "rows-2-of-2", "rows-3", "rows-01",
        "worker-1", "model-00001-of-00004.fp16", "rank1-step1000", "part-00001-v2", "2027-01-07-1"})
    EXPECT_THAT(with({Cat(part, ".safetensors")}), HasSubstr("lacks part"));
  EXPECT_THAT(with({"rows-1.safetensors", "rows-2.safetensors"}), HasSubstr("lacks part 0"));
  const auto with_two = [&](const char* stem) {
    return with({Cat(stem, "0.safetensors"), Cat(stem, "1.safetensors")});
  };
  for (const char* saves : {"checkpoint-", "model_ckpt_", "Snapshot", "word2vec-epoch=", "rank0-step-"})
    EXPECT_THAT(with_two(saves), HasSubstr("numbers no part")) << saves;
  for (const char* parts : {"rows-", "checkpoint-rank", "checkpoint-500-", "step-500-shard-"})
    EXPECT_EQ(with_two(parts), "t: 0=ab 1=ab") << parts;
}

TEST(VersionFolderTest, ShardedSafetensorsMustAllBeThere) {
  Folder folder;
  folder.Put("model-00001-of-00002.safetensors",
             Safetensors({{"a", "U8", "1,2", "ab"}, {"b", "U8", "1,2", "cd"}}));
  EXPECT_THAT(Contents(folder), HasSubstr("lacks part"));
  folder.Put("model-00002-of-00002.safetensors",
             Safetensors({{"a.ids", "U8", "1", "\x05"}, {"b", "U8", "2,2", "efgh"}}));
  EXPECT_EQ(Contents(folder), "a: 5=ab; b: 0=cd 1=ef 2=gh");
}

TEST(VersionFolderTest, HugeCtrFilesNeedTheirDimension) {
  Folder folder;
  folder.Put("t/key", Raw<int64_t>({8, 3}))
      .Put("t/emb_vector", "abcdefghijklmnop")
      .Put("t/slot_id", "ignored");
  EXPECT_THAT(Contents(folder), HasSubstr("--dim"));
  EXPECT_EQ(Contents(folder, {.dims = {.all = 2}}), "t: 8=abcdefgh 3=ijklmnop");
  EXPECT_THAT(Contents(folder.Put("t/emb_vector", "abcdefgh"), {.dims = {.all = 2}}), HasSubstr("has 2 IDs"));
  EXPECT_THAT(Contents(folder.Put("t/emb_vector", "abcdefghi"), {.dims = {.all = 2}}),
              HasSubstr("truncated"));
}

TEST(ConflictTest, NamesBothFilesAndSkipsHarmlessRepeats) {
  Folder folder;
  folder.Put("t/ids-0-of-2.npy", IdsNpy({1, 7, 7})).Put("t/vectors-0-of-2.npy", PairsNpy("aabbbb"));
  folder.Put("t/ids-1-of-2.npy", IdsNpy({7}))
      .Put("t/vectors-1-of-2.npy", PairsNpy("cc"))
      .Put("t/deleted.npy", IdsNpy({1}));
  const auto explain =
      [tables = ScanVersionFolder(folder.path(), {.delta = true})->tables](const std::string& refusal) {
        return ExplainConflict(Status(Code::kInvalidArgument, refusal), tables).message();
      };
  EXPECT_THAT(explain("table t: ID 7"),
              AllOf(HasSubstr(Cat("row 1 of ", folder.path(), "/t/vectors-0-of-2.npy")),
                    HasSubstr(Cat("row 0 of ", folder.path(), "/t/vectors-1-of-2.npy"))));
  EXPECT_THAT(explain("table t: ID 1"), HasSubstr("deleted.npy"));
  EXPECT_EQ(explain("table t: ID 2"), "table t: ID 2");
}

}  // namespace
}  // namespace sheaf::test
