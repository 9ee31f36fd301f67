#include "input/version_folder.h"

#include <algorithm>

#include "input/bystanders.h"
#include "input/checkpoint.h"
#include "input/conversion.h"
#include "input/export_format.h"
#include "input/listing.h"
#include "input/markers.h"
#include "input/not_data.h"
#include "input/part_names.h"
#include "input/partial_paths.h"
#include "input/quantised.h"
#include "input/recorded_sums.h"
#include "input/seal.h"
#include "input/source_survey.h"
#include "input/table_choice.h"
#include "input/table_folder.h"
#include "input/tensor_tables.h"
#include "model/manifest.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

struct FoundTable {
  std::string source;  // Its name in the files.
  fs::path folder;     // Its own, if it has one.
  std::vector<PartFiles> parts;
};
using PartsByTable = std::map<std::string, FoundTable>;

constexpr std::string_view kLayout = "the layout is PATH/<table>/ids.npy and PATH/<table>/vectors.npy";

// Sorts everything under one path into tables and bystanders.
class TableFinder {
 public:
  TableFinder(const fs::path& path, const FolderOptions& options, FileWatch& watch, Bystanders& bystanders)
      : path_(path), options_(options), watch_(watch), bystanders_(bystanders) {}

  Result<PartsByTable> Find() {
    SHEAF_TRY(List());
    if (options_.only.size() == 1 && !IsPattern(*options_.only.begin()) && IsOneTable(*options_.only.begin()))
      return OneTable(*options_.only.begin());
    SHEAF_TRY(TakeMetadata());
    SHEAF_TRY(TakeErasures());
    TakeSkipped();
    SHEAF_TRY(CheckAllFilesPresent(listing_.files, options_.skip));
    const auto is_read = ReadsTorch() ? IsTorchCheckpointFile : IsCheckpointFile;
    std::vector<fs::path> files;
    std::ranges::copy_if(listing_.files, std::back_inserter(files), is_read);
    SHEAF_ASSIGN(Checkpoint checkpoint, ReadCheckpoint(files, options_.skip, watch_));
    SHEAF_TRY(bystanders_.AddNotes(checkpoint.notes));
    std::erase_if(checkpoint.arrays, [&](const ArrayFile& array) { return bystanders_.Skips(array); });
    const std::vector<Tensor> tensors = NameTensors(checkpoint.arrays, [this](const std::string& name) {
      return std::ranges::any_of(options_.only, [&](const std::string& choice) {
        return !IsPattern(choice) && AnswersTo(choice, name);
      });
    });
    if (options_.only.empty()) SHEAF_TRY(CheckNamesAreClear(tensors));
    for (const Tensor& tensor : tensors) {
      if (tensor.name.role && !tensor.array.needs_skip)
        bystanders_.Protect(tensor.array.path, tensor.array.tensor);
    }
    for (const fs::path& folder : listing_.folders)
      bystanders_.Protect(folder.parent_path(), folder.filename());
    SHEAF_TRY(CheckNoneIsUnreadable(tensors));
    std::set<std::string> found = TablesAmong(tensors);
    for (const fs::path& folder : listing_.folders) found.insert(folder.filename().string());
    if (options_.only.empty() || found.empty()) SHEAF_TRY(CheckNoneLoose(found.empty()));
    if (found.empty() && tensors.empty()) return NoTables();

    auto names = ChooseTables(options_.only, found);
    if (!names.ok()) return names.status().Within(path_.string());
    names_ = *std::move(names);
    SHEAF_TRY(AddTensors(tensors));
    for (const fs::path& folder : listing_.folders) SHEAF_TRY(AddFolder(folder));
    for (const fs::path& file : listing_.files) {
      if (is_read(file)) continue;
      if (names_.empty()) return bystanders_.Refuse(file);
      bystanders_.AddFile(file);
    }
    return std::move(tables_);
  }

  const Metadata& meta() const { return meta_; }
  const ErasedIds& erased() const { return erased_; }

 private:
  Status List() {
    SHEAF_ASSIGN(is_folder_, StorageOf(path_).IsFolder(path_));
    if (is_folder_) {
      SHEAF_ASSIGN(listing_, ListFolder(path_, watch_));
      listing_.marked_finished = listing_.marked_finished || seals_.HasSeal(path_);
      return {};
    }
    listing_.files = {path_};
    return bystanders_.AddNeighbours(path_);
  }

  bool AnswersToChoice(const std::string& source) const {
    return std::ranges::any_of(options_.only,
                               [&](const std::string& choice) { return AnswersTo(choice, source); });
  }

  // Beside an export of the tables, a PyTorch file is the trainer's own copy of them.
  bool ReadsTorch() const {
    const auto is_chosen = [&](const fs::path& folder) {
      return options_.only.empty() || AnswersToChoice(folder.filename());
    };
    return std::ranges::none_of(listing_.files, IsCheckpointFile) &&
           std::ranges::none_of(listing_.folders, is_chosen);
  }

  // An export's metadata goes with all of its tables, and so not with a choice among them.
  Status TakeMetadata() {
    const fs::path file = path_ / kExportMetadata;
    if (std::erase(listing_.by_products, file) == 0 || bystanders_.Skips(file)) return {};
    SHEAF_TRY(watch_.AddFile(file));
    if (options_.only.empty()) {
      SHEAF_ASSIGN(meta_, ReadExportMetadata(file));
    } else {
      listing_.not_data.push_back(file);
    }
    return {};
  }

  Status TakeErasures() {
    const fs::path file = path_ / kExportErasures;
    if (std::erase(listing_.by_products, file) == 0 || bystanders_.Skips(file)) return {};
    SHEAF_TRY(watch_.AddFile(file));
    SHEAF_ASSIGN(erased_, ReadExportErasures(file));
    return {};
  }

  void TakeSkipped() {
    bystanders_.AddSetAside(listing_);
    const auto skips = [&](const fs::path& entry) { return is_folder_ && bystanders_.Skips(entry); };
    std::erase_if(listing_.files, skips);
    std::erase_if(listing_.folders, skips);
  }

  // Whether the path is a table's own folder or array, and not a version folder.
  bool IsOneTable(const std::string& name) const {
    if (listing_.folders.empty()) {
      const auto counts = [&](const fs::path& file) {
        return IsTablesOwnFile(file) && !(is_folder_ && MatchesAny(options_.skip, file.filename()));
      };
      return std::ranges::any_of(listing_.files, counts) &&
             std::ranges::none_of(listing_.files, [](const fs::path& file) {
               return file.extension() == ".safetensors" &&
                      !RoleNamed(ParsePartName(file.stem().string()).stem);
             });
    }
    // Files of named tensors in the folders of ranks could be of any table, and folders "0" and "1" two
    // tables.
    const bool has_its_name = NormalPath(path_).filename() == name;
    return name.find('=') == std::string::npos && std::ranges::none_of(listing_.files, IsCheckpointFile) &&
           std::ranges::all_of(listing_.folders, [&](const fs::path& folder) {
             if (!IsPartsFolder(folder) || folder.filename() == name) return false;
             if (has_its_name) return true;
             const Result<Listing> inside = ListAsItIs(folder);
             return (ParsePartName(folder.filename().string()).says_part && inside.ok() &&
                     std::ranges::any_of(inside->files, IsTablesOwnFile));
           });
  }

  Result<PartsByTable> OneTable(const std::string& choice) {
    const size_t equals = choice.find('=');
    const std::string name = choice.substr(0, equals);
    if (equals != std::string::npos)
      SHEAF_TRY(ChooseTables({choice}, {is_folder_ ? NormalPath(path_).filename() : path_.stem()})
                    .status()
                    .Within(path_.string()));
    if (!is_folder_ && path_.extension() != ".npy") {
      return Error(Code::kInvalidArgument, path_, " is only half of a table; give its folder");
    }
    tables_[name] = {.source = choice.substr(equals + 1), .folder = path_};
    SHEAF_ASSIGN(tables_[name].parts,
                 is_folder_ ? PartsIn(path_, name) : PartsOfOneArray(path_, options_.skip));
    return std::move(tables_);
  }

  Result<std::vector<PartFiles>> PartsIn(const fs::path& folder, const std::string& name) {
    return FindParts(folder, name, options_.dims.For(name).value_or(0),
                     listing_.marked_finished || seals_.HasSeal(folder), watch_, bystanders_);
  }

  Status CheckNoneLoose(bool alone) const {
    const auto loose = std::ranges::find_if(listing_.files, IsTablesOwnFile);
    if (loose == listing_.files.end()) return {};
    return Error(Code::kInvalidArgument, *loose, " is not inside a table's folder; ", kLayout,
                 alone ? ". If PATH is one table, name it with --table" : "");
  }

  Status NoTables() const {
    for (const fs::path& file : listing_.files) {
      if (std::optional<Status> refusal = ExplainFormat(file)) return *refusal;
    }
    return Error(Code::kInvalidArgument, path_, " holds no tables; ", kLayout);
  }

  bool IsChosen(const std::string& source) const { return names_.empty() || names_.contains(source); }
  std::set<std::string> NamesOf(const std::string& source) const {
    return names_.empty() ? std::set{source} : names_.at(source);
  }

  // What Sheaf cannot look into has no shape that would rule it out as a chosen table's rows.
  Status CheckNoneIsUnreadable(const std::vector<Tensor>& tensors) const {
    for (const Tensor& tensor : tensors) {
      const ArrayFile& array = tensor.array;
      if (!array.needs_skip && !(array.opaque && !tensor.name.role && AnswersToChoice(tensor.name.module)))
        continue;
      return Error(Code::kInvalidArgument, array.Name(), " ", array.objection,
                   ". To publish without it, give ", bystanders_.FlagToSkip(array.path, array.tensor));
    }
    return {};
  }

  Status AddTensors(const std::vector<Tensor>& tensors) {
    const std::set<std::string> possible = TablesAmong(tensors);
    std::map<std::string, std::vector<Tensor>> by_table;
    std::vector<Tensor> others;
    for (const Tensor& tensor : tensors) {
      const ArrayFile& array = tensor.array;
      if (names_.empty() && (!tensor.name.role || tensor.has_namesake)) {
        return Error(Code::kInvalidArgument, array.Name(), " ",
                     tensor.has_namesake       ? "is one of several tables with the same short name"
                     : array.objection.empty() ? "is not a table's vectors, .ids or .deleted"
                                               : array.objection,
                     "; choose the tables with --table, from ", ListOfTables(possible));
      }
      (tensor.name.role && IsChosen(tensor.name.table) ? by_table[tensor.name.table] : others)
          .push_back(tensor);
    }
    bystanders_.AddTensors(others);
    for (const auto& [source, members] : by_table) {
      SHEAF_TRY(CheckSeriesIsOneTable(members, tensors));
      SHEAF_TRY(CheckTiesKeepIds(members, tensors));
      SHEAF_ASSIGN(const std::vector<PartFiles> parts, GroupIntoParts(members));
      for (const std::string& name : NamesOf(source)) tables_[name] = {.source = source, .parts = parts};
    }
    return {};
  }

  Status AddFolder(const fs::path& folder) {
    const std::string source = folder.filename().string();
    if (!IsChosen(source)) {
      bystanders_.AddFolder(folder);
      return {};
    }
    if (source.starts_with('.')) return bystanders_.Refuse(folder);
    SHEAF_TRY(CheckIsNoPart(folder, options_.skip, "if PATH is one table, name it with --table"));
    for (const std::string& name : NamesOf(source)) {
      const auto [table, is_new] = tables_.emplace(name, FoundTable{.source = source, .folder = folder});
      if (!is_new) {
        return Error(Code::kInvalidArgument, "table '", source, "' is both the folder ", folder,
                     " and a tensor beside it");
      }
      SHEAF_ASSIGN(table->second.parts, PartsIn(folder, name));
    }
    return {};
  }

  const fs::path& path_;
  const FolderOptions& options_;
  FileWatch& watch_;
  Bystanders& bystanders_;
  bool is_folder_ = false;
  SealFinder seals_{options_.skip};
  Listing listing_;
  std::map<std::string, std::set<std::string>> names_;  // By source; empty if every table is chosen.
  PartsByTable tables_;
  Metadata meta_;
  ErasedIds erased_;
};

Status CheckNamedTablesExist(const fs::path& path, const PartsByTable& found, const FolderOptions& options) {
  std::set<std::string> named;
  for (const auto& [name, type] : options.types.named) named.insert(name);
  for (const auto& [name, dim] : options.dims.named) named.insert(name);
  for (const std::string& name : named) {
    if (!found.contains(name)) return Error(Code::kInvalidArgument, path, " has no table '", name, "'");
  }
  return {};
}

// Someone who declares float16 for files of float32 expects a conversion, and must not get silence. A
// declaration for all tables is meant for those that need it, so one table that agrees is enough.
template <typename T>
const InputTable* FindContradiction(const std::vector<InputTable>& tables, const PerTable<T>& declared,
                                    T TableShape::* actual) {
  const InputTable* differs_from_all = nullptr;
  bool agrees_with_all = false;
  for (const InputTable& table : tables) {
    const std::optional<T> wanted = declared.For(table.name);
    if (!wanted || table.shape.dim == 0) continue;
    if (declared.named.contains(table.name)) {
      if (table.shape.*actual != *wanted) return &table;
    } else if (table.shape.*actual == *wanted) {
      agrees_with_all = true;
    } else {
      differs_from_all = &table;
    }
  }
  return agrees_with_all ? nullptr : differs_from_all;
}

Status CheckDeclarations(const std::vector<InputTable>& tables, const FolderOptions& options) {
  if (const InputTable* table = FindContradiction(tables, options.types, &TableShape::type)) {
    return Error(Code::kInvalidArgument, table->origin, " holds ", ElementTypeName(table->shape.type),
                 ", not ", ElementTypeName(*options.types.For(table->name)),
                 "; --dtype declares what untyped files hold, and never converts: --cast does");
  }
  if (const InputTable* table = FindContradiction(tables, options.dims, &TableShape::dim)) {
    return Error(Code::kInvalidArgument, table->origin, " has dimension ", table->shape.dim,
                 ", not the declared ", *options.dims.For(table->name));
  }
  if (options.numbered && std::ranges::none_of(tables, &InputTable::numbered))
    return Error(Code::kInvalidArgument,
                 "--numbered is for tables without IDs, but each of these has its own");
  return {};
}

Status CheckAndWatch(const std::vector<PartFiles>& parts, Input& input) {
  for (const PartFiles& part : parts) {
    if (part.deleted && !input.delta)
      return Error(Code::kInvalidArgument, part.deleted->Name(),
                   " belongs in a delta only; did you mean --delta?");
    for (const ArrayRole role : {&PartFiles::ids, &PartFiles::vectors, &PartFiles::deleted}) {
      if (const std::optional<ArrayFile>& array = part.*role)
        SHEAF_TRY(input.watch.AddFile(array->path, array->stamp));
    }
  }
  return {};
}

// A declaration for all tables is meant for those that need it. Among several, tables of 16-bit integers may
// be just that, so it covers them only if they are all uint16.
Status CheckNoneIsRetyped(const PartsByTable& found, const FolderOptions& options) {
  if (!options.types.all) return {};
  std::map<std::string, const ArrayFile*> untyped;
  for (const auto& [name, table] : found) {
    for (const PartFiles& part : table.parts) {
      if (part.vectors && !options.types.named.contains(name) &&
          NeedsDeclaration(part.vectors->layout.scalar))
        untyped.emplace(name, &*part.vectors);
    }
  }
  const bool all_unsigned = std::ranges::all_of(
      untyped, [](const auto& each) { return each.second->layout.scalar.kind == ScalarKind::kUnsigned; });
  for (const auto& [name, vectors] : untyped) {
    // Only NumPy lacks a type for bfloat16. Elsewhere, integers are meant as integers.
    const bool meant =
        vectors->path.extension().string().starts_with(".np") && (untyped.size() == 1 || all_unsigned);
    if (meant || !vectors->layout.scalar.is_integer()) continue;
    const std::string_view type = ElementTypeName(*options.types.all);
    return Error(Code::kInvalidArgument, vectors->Name(), " holds ", vectors->layout.scalar.Name(),
                 ", which Sheaf does not store; if these are the bits of ", type,
                 ", say so by name: --dtype ", name, "=", type);
  }
  return {};
}

// Nothing tells packed rows from plain bytes, or 8 bits from 4, so a row-wise type for all tables covers only
// a lone one.
Status CheckPackedRowsAreNamed(const PartsByTable& found, const PerTable<ElementType>& types) {
  if (!types.all || !IsRowwise(*types.all)) return {};
  std::set<std::string> sources;
  std::map<std::string, const ArrayFile*> untyped;
  for (const auto& [name, table] : found) {
    for (const PartFiles& part : table.parts) {
      if (!part.vectors || !HoldsBytes(part.vectors->layout) || types.named.contains(name)) continue;
      sources.insert(table.source);
      if (!part.vectors->stated_type) untyped.emplace(name, &*part.vectors);
    }
  }
  for (const auto& [name, vectors] : untyped) {
    if (sources.size() == 1 && !vectors->exported) continue;
    return Error(
        Code::kInvalidArgument, vectors->Name(),
        vectors->exported
            ? " was exported as plain uint8"
            : " is one of several tables of uint8, which may be plain bytes or packed in different ways",
        "; name each table that has packed rows, as in --dtype ", name, "=", ElementTypeName(*types.all));
  }
  return {};
}

// "user.weight_scale" has a row for each of "user", under the same IDs.
Status CheckScalesHaveIds(const std::vector<InputTable>& tables) {
  for (const InputTable& scales : tables) {
    if (!scales.numbered) continue;
    for (const InputTable& table : tables) {
      if (table.numbered || table.rows != scales.rows || !scales.name.starts_with(table.name)) continue;
      if (scales.name[table.name.size()] != '.' && !SpeaksOfScales(WordsOf(scales.name))) continue;
      return Error(Code::kInvalidArgument, scales.origin, " has a row for each of table '", table.name,
                   "', but not its IDs; save them for '", scales.name, "' too");
    }
  }
  return {};
}

bool ShowsItsScales(const FoundTable& table) {
  return std::ranges::all_of(table.parts, [](const PartFiles& part) {
    return !part.vectors || part.vectors->stated_type || part.vectors->scaling;
  });
}

template <class Visit>
void ForEachArray(const FoundTable& table, Visit visit) {
  for (const PartFiles& part : table.parts) {
    for (const ArrayRole role : {&PartFiles::ids, &PartFiles::vectors, &PartFiles::deleted}) {
      if (const std::optional<ArrayFile>& array = part.*role) visit(*array);
    }
    if (!part.vectors || !part.vectors->scaling) continue;
    visit(part.vectors->scaling->scales);
    visit(part.vectors->scaling->biases);
  }
}

template <class Visit>
void ForEachArray(const PartsByTable& found, Visit visit) {
  for (const auto& [name, table] : found) ForEachArray(table, visit);
}

std::vector<std::map<fs::path, FileStamp>> FilesOfEach(const PartsByTable& found) {
  std::vector<std::map<fs::path, FileStamp>> tables;
  for (const auto& [name, table] : found) {
    auto& files = tables.emplace_back();
    ForEachArray(table, [&](const ArrayFile& array) { files[NormalPath(array.path)] = array.stamp; });
  }
  return tables;
}

// One for each table. A rank's own delta, with IDs, is right without the others'.
std::set<fs::path> FilesThatMustBeWhole(const PartsByTable& found, const Input& input) {
  std::set<fs::path> files;
  for (const InputTable& table : input.tables) {
    const std::optional<ArrayFile>& vectors = found.at(table.name).parts.back().vectors;
    if (vectors && (!input.delta || table.numbered)) files.insert(NormalPath(vectors->path));
  }
  return files;
}

Status CheckBystanders(const fs::path& path, const Bystanders& bystanders, const PartsByTable& found,
                       const Input& input, bool declared_numbered) {
  std::vector<ChosenTable> chosen;
  std::set<std::string> read;
  for (const InputTable& table : input.tables) {
    const auto& [source, folder, parts] = found.at(table.name);
    chosen.push_back({&table,
                      source,
                      folder,
                      {table.rows},
                      ShowsItsScales(found.at(table.name)),
                      table.numbered && !declared_numbered});
    for (const PartFiles& part : parts) {
      if (!part.vectors) continue;
      chosen.back().lengths.insert(part.vectors->layout.rows());
      if (!table.numbered) continue;
      SHEAF_TRY(bystanders.CheckIsNotRemapped(source));
      SHEAF_TRY(bystanders.CheckIsNotRemapped(ParseTensorName(*part.vectors).table));
    }
  }
  ForEachArray(found, [&](const ArrayFile& array) { read.insert(array.tensor); });
  for (const auto& paths : {input.watch.files(), input.watch.folders()}) {
    for (const fs::path& each : paths) {
      if (each != path) read.insert(each.filename());  // No pattern skips PATH itself.
    }
  }
  return bystanders.CheckNoneBelongsTo(chosen, input.delta, read);
}

// A file that has no checksum must show by itself that it is whole.
Status CheckFilesWithoutSums(const PartsByTable& found, const RecordedSums& sums,
                             const FolderOptions& options, FileWatch& watch) {
  const ArrayFile* of_partial_export = nullptr;
  ForEachArray(found, [&](const ArrayFile& array) {
    if (sums.matched.contains(array.path)) return;
    if (array.exported && of_partial_export == nullptr) of_partial_export = &array;
    if (!array.layout.has_crc() && !array.pieces) watch.RequireNoHole(array.path);
  });
  if (of_partial_export == nullptr || NamesRecord(options.skip, std::string(kSumsFile))) return {};
  return Error(Code::kInvalidArgument, of_partial_export->path, " is of an export, but no ", kSumsFile,
               " lists it, so the copy may lack files or tables. To publish it all the same, give ",
               SkipFlag(kSumsFile));
}

// An export always has them, whatever list a copy of it was given later.
Status CheckExportsHaveIds(const PartsByTable& found, const std::set<std::string>& skip) {
  if (NamesRecord(skip, std::string(kSumsFile))) return {};
  for (const auto& [name, table] : found) {
    const PartFiles& part = table.parts.front();
    if (!part.vectors || !part.vectors->exported || part.ids || MatchesAny(skip, "ids.npy")) continue;
    return Error(Code::kInvalidArgument, part.vectors->Name(),
                 " is of an export, whose ids.npy is missing. To number its rows, give ",
                 SkipFlag("ids.npy"));
  }
  return {};
}

// A trainer's tables may lie beside an export's. And a trainer may keep an export's IDs.
bool IsExported(const FoundTable& table, const RecordedSums& sums) {
  return std::ranges::any_of(table.parts, [&](const PartFiles& part) {
    return part.vectors &&
           (part.vectors->exported || (sums.of_export && sums.matched.contains(part.vectors->path)));
  });
}

// Its rows are news, as a trainer's are, and not those of an earlier moment.
bool IsExportOfChanges(const PartsByTable& found) {
  return std::ranges::all_of(found, [](const auto& table) {
    const std::optional<ArrayFile>& deleted = table.second.parts.front().deleted;
    return deleted && deleted->exported;
  });
}

// An index or a total inside one part's folder, or after a rank's number, says nothing of the other parts.
TableSource SourceOf(const fs::path& path, const FoundTable& table, const std::set<std::string>& skip) {
  TableSource source{.name = table.source,
                     .path = path,
                     .home = table.folder.empty() ? path : table.folder,
                     .counted = !InputIsFile(path),
                     .has_own_folder = !table.folder.empty()};
  ForEachArray(table, [&](const ArrayFile& array) {
    const fs::path below = NormalPath(array.path).lexically_relative(NormalPath(source.home));
    const bool is_indexed = (array.indexed || array.pieces) && !below.has_parent_path();
    const PartName part = ParseCountedName(below.begin()->native());
    const bool has_total =
        part.number && !CouldNumberPart(part.stem) && !NamesRecord(skip, Cat(*below.begin(), ":count"));
    source.counted = source.counted && (is_indexed || has_total);
    if (!array.pieces) {
      source.files.insert(array.path);
      return;
    }
    for (const ArrayPiece& piece : *array.pieces) source.files.insert(piece.path);
  });
  return source;
}

// Beside a lone file or a choice of tables, checkpoints come and go.
Status CheckLostNothing(const fs::path& path, const PartsByTable& found, const RecordedSums& sums,
                        const FolderOptions& options) {
  if (sums.seals.empty()) return {};
  std::set<fs::path> all;
  for (const auto& [name, table] : found) {
    TableSource source = SourceOf(path, table, options.skip);
    if (source.has_own_folder)
      SHEAF_TRY(CheckNoneHasGone(source.files, source.home, sums.seals, options.skip));
    all.merge(source.files);
  }
  return options.only.empty() ? CheckNoneHasGone(all, path, sums.seals, options.skip) : Status();
}

// A choice of an export's tables brings only their erased IDs, under the names that it gives them.
std::optional<ErasureEdit> ErasuresFor(const PartsByTable& found, const ErasedIds& exported,
                                       const FolderOptions& options) {
  ErasedIds ids = options.only.empty() ? exported : ErasedIds();
  for (const auto& [name, table] : found) {
    if (const auto own = exported.find(table.source); own != exported.end())
      ids.try_emplace(name, own->second);
  }
  return ids.empty() ? std::nullopt : std::optional(ErasureEdit{.ids = std::move(ids)});
}

Result<PartsByTable> ReadHeaders(const fs::path& path, const FolderOptions& options, Bystanders& bystanders,
                                 Input& input) {
  TableFinder finder(path, options, input.watch, bystanders);
  SHEAF_ASSIGN(PartsByTable found, finder.Find());
  SHEAF_TRY(CheckNamedTablesExist(path, found, options));
  SHEAF_TRY(CheckNoneIsRetyped(found, options));
  for (const auto& [name, table] : found) {
    SHEAF_TRY(ValidateTableName(name).Within(path.string()));
    SHEAF_TRY(CheckAndWatch(table.parts, input));
    SHEAF_ASSIGN(input.tables.emplace_back(),
                 AssembleTable(name, table.parts, options.types.For(name), IsCast(options.casts, name)));
  }
  for (const auto& files : FilesOfEach(found)) SHEAF_TRY(bystanders.CheckNotesAgree(files));
  SHEAF_TRY(CheckBystanders(path, bystanders, found, input, options.numbered));
  SHEAF_TRY(CheckDeclarations(input.tables, options));
  for (const InputTable& table : input.tables) {
    if (!ShowsItsScales(found.at(table.name))) SHEAF_TRY(CheckHasNoOtherScales(table, input.tables));
  }
  SHEAF_TRY(CheckScalesHaveIds(input.tables));
  SHEAF_TRY(ConvertInput(options.casts, options.check_finite, Sources::kOnAnyThread, input));
  if (!options.delta || IsExportOfChanges(found)) input.meta = finder.meta();
  input.erasures = ErasuresFor(found, finder.erased(), options);
  for (const auto& [name, table] : found) input.is_export |= IsExported(table, {});
  return found;
}

}  // namespace

Result<std::vector<InputTable>> TablesInFolder(const fs::path& path, const FolderOptions& options) {
  Input input{.delta = options.delta};
  Bystanders bystanders(options.skip);
  SHEAF_TRY(ReadHeaders(path, options, bystanders, input).status());
  return std::move(input.tables);
}

Result<Input> ScanVersionFolder(const fs::path& path, const FolderOptions& options,
                                const std::function<bool()>& interrupted, Extent extent) {
  Input input{.delta = options.delta};
  Bystanders bystanders(options.skip);
  SHEAF_ASSIGN(const PartsByTable found, ReadHeaders(path, options, bystanders, input));
  if (extent == Extent::kWhole) {
    // A delta or a part must have the shapes that the cluster already knows.
    if (!options.delta) SHEAF_TRY(CheckPackedRowsAreNamed(found, options.types));
    SHEAF_TRY(CheckIsWhole(path, input.watch, options.skip));
    SHEAF_TRY(CheckNoRankIsLost(path, input.watch, options.skip));
    const bool may_be_one_ranks = input.delta && std::ranges::none_of(input.tables, &InputTable::numbered);
    SHEAF_TRY(CheckOuterTotals(input.watch, options.skip, may_be_one_ranks));
    if (!input.is_export)
      SHEAF_TRY(CheckNoOtherRankHas(FilesThatMustBeWhole(found, input), path, options.skip));
  }
  SHEAF_ASSIGN(const RecordedSums sums,
               CheckRecordedSums(input.watch.files(), input.watch.folders(), options.skip, interrupted));
  bystanders.MarkUsed(sums.records);
  input.passed_over = sums.notices;
  input.is_export |= sums.of_export;
  // Otherwise the names are known to be tables'.
  const bool are_named = !options.only.empty() && std::ranges::none_of(options.only, IsPattern);
  if (extent == Extent::kWhole && !are_named && !input.is_export) {
    for (const auto& [name, table] : found) SHEAF_TRY(CheckNameHasNoTotal(table.folder, options.skip));
  }
  SHEAF_TRY(CheckFilesWithoutSums(found, sums, options, input.watch));
  SHEAF_TRY(CheckExportsHaveIds(found, options.skip));
  SHEAF_TRY(CheckMarkersAreLast(input.watch.files(), input.watch.folders(), sums, options.skip));
  const auto tables = FilesOfEach(found);
  // A rank sends its part before its job renews the marker.
  if (extent == Extent::kWhole) SHEAF_TRY(CheckMarkersBeside(path, tables, input.watch, sums, options.skip));
  if (options.delta) SHEAF_TRY(CheckDeltaHasNoLeftovers(tables, sums, options.skip));
  for (const auto& [name, table] : found) {
    SHEAF_TRY(input.one_save.AddTable(SourceOf(path, table, options.skip).files, sums.seals, options.skip,
                                      options.delta));
  }
  SHEAF_TRY(CheckLostNothing(path, found, sums, options));
  SHEAF_TRY(CheckUnmarkedTables(tables, input.watch, sums, options.skip));
  std::ranges::move(bystanders.Notices(), std::back_inserter(input.passed_over));
  if (IsExportOfChanges(found)) input.is_export = false;
  for (InputTable& table : input.tables) {
    const FoundTable& own = found.at(table.name);
    if (input.is_export && IsExported(own, sums)) continue;
    SHEAF_ASSIGN(table.files,
                 SurveySource(SourceOf(path, own, options.skip), sums, options.skip, options.delta));
  }
  return input;
}

}  // namespace sheaf
