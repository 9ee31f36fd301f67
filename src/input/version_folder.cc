#include "input/version_folder.h"

#include <algorithm>
#include <numeric>

#include "input/bystanders.h"
#include "input/checkpoint.h"
#include "input/listing.h"
#include "input/table_choice.h"
#include "input/table_folder.h"
#include "input/tensor_tables.h"
#include "model/manifest.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

struct FoundTable {
  std::string source;  // Its name in the files.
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
    if (options_.only.size() == 1 && listing_.folders.empty() &&
        std::ranges::any_of(listing_.files, IsTablesOwnFile) &&
        std::ranges::none_of(listing_.files,
                             [](const fs::path& file) { return file.extension() == ".safetensors"; })) {
      return OneTable(*options_.only.begin());
    }
    TakeSkipped();
    SHEAF_TRY(CheckAllFilesPresent(listing_.files));
    const auto is_read = ReadsTorch() ? IsTorchCheckpointFile : IsCheckpointFile;
    std::vector<fs::path> checkpoint;
    std::ranges::copy_if(listing_.files, std::back_inserter(checkpoint), is_read);
    SHEAF_ASSIGN(std::vector<ArrayFile> arrays, ReadCheckpoint(checkpoint, watch_));
    std::erase_if(arrays, [&](const ArrayFile& array) { return bystanders_.Skips(array); });
    const std::vector<Tensor> tensors = NameTensors(arrays);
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

 private:
  Status List() {
    SHEAF_ASSIGN(is_folder_, StorageOf(path_).IsFolder(path_));
    if (is_folder_) {
      SHEAF_ASSIGN(listing_, ListFolder(path_, watch_));
      return {};
    }
    listing_.files = {path_};
    return bystanders_.AddNeighbours(path_);
  }

  // Beside an export of the tables, a PyTorch file is the trainer's own copy of them.
  bool ReadsTorch() const {
    const auto is_chosen = [&](const fs::path& folder) {
      const std::string name = Cat(".", folder.filename());
      return options_.only.empty() || std::ranges::any_of(options_.only, [&](const std::string& choice) {
               return name.ends_with(Cat(".", choice.substr(choice.find('=') + 1)));
             });
    };
    return std::ranges::none_of(listing_.files, IsCheckpointFile) &&
           std::ranges::none_of(listing_.folders, is_chosen);
  }

  void TakeSkipped() {
    bystanders_.AddNotData(listing_.not_data);
    const auto skips = [&](const fs::path& entry) { return is_folder_ && bystanders_.Skips(entry); };
    std::erase_if(listing_.files, skips);
    std::erase_if(listing_.folders, skips);
  }

  // The path is a table's own folder or array, and not a version folder.
  Result<PartsByTable> OneTable(const std::string& name) {
    if (!is_folder_ && path_.extension() != ".npy") {
      return Error(Code::kInvalidArgument, path_, " is only half of a table; give its folder");
    }
    tables_[name].source = name;
    SHEAF_ASSIGN(tables_[name].parts, is_folder_ ? PartsIn(path_, name) : PartsOfOneArray(path_));
    return std::move(tables_);
  }

  Result<std::vector<PartFiles>> PartsIn(const fs::path& folder, const std::string& name) {
    return FindParts(folder, options_.dims.For(name).value_or(0), listing_.marked_finished, watch_,
                     bystanders_);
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
  const std::string& NameOf(const std::string& source) const {
    return names_.empty() ? source : names_.at(source);
  }

  Status AddTensors(const std::vector<Tensor>& tensors) {
    const std::set<std::string> possible = TablesAmong(tensors);
    std::map<std::string, std::vector<Tensor>> by_table;
    for (const Tensor& tensor : tensors) {
      if (names_.empty() && (!tensor.name.role || tensor.has_namesake)) {
        return Error(Code::kInvalidArgument, tensor.array.Name(),
                     tensor.has_namesake ? " is one of several tables with the same short name"
                                         : " is not a table's vectors, .ids or .deleted",
                     "; choose the tables with --table, from ", ListOfTables(possible));
      }
      if (tensor.name.role && IsChosen(tensor.name.table)) {
        by_table[tensor.name.table].push_back(tensor);
      } else {
        bystanders_.AddTensor(tensor.array, tensor.name.role && possible.contains(tensor.name.table));
      }
    }
    for (const std::string& table : possible) {
      if (!IsChosen(table)) bystanders_.AddTable(table);
    }
    for (const auto& [source, members] : by_table) {
      SHEAF_TRY(CheckTiesKeepIds(members, tensors));
      tables_[NameOf(source)].source = source;
      SHEAF_ASSIGN(tables_[NameOf(source)].parts, GroupIntoParts(members));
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
    const auto [table, is_new] = tables_.emplace(NameOf(source), FoundTable{.source = source});
    if (!is_new) {
      return Error(Code::kInvalidArgument, "table '", source, "' is both the folder ", folder,
                   " and a tensor beside it");
    }
    SHEAF_ASSIGN(table->second.parts, PartsIn(folder, table->first));
    return {};
  }

  const fs::path& path_;
  const FolderOptions& options_;
  FileWatch& watch_;
  Bystanders& bystanders_;
  bool is_folder_ = false;
  Listing listing_;
  std::map<std::string, std::string> names_;  // From source to name; empty if every table is chosen.
  PartsByTable tables_;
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
                 "; --dtype declares what untyped files hold, and never converts");
  }
  if (const InputTable* table = FindContradiction(tables, options.dims, &TableShape::dim)) {
    return Error(Code::kInvalidArgument, table->origin, " has dimension ", table->shape.dim,
                 ", not the declared ", *options.dims.For(table->name));
  }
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

// Settings in a table's folder are that table's alone.
Status CheckSettings(const fs::path& path, const PartsByTable& found, bool delta,
                     const Bystanders& bystanders) {
  std::set<fs::path> common_folders = bystanders.FoldersWithSettings();
  for (const auto& [name, table] : found) common_folders.erase(path / table.source);
  for (const auto& [name, table] : found) {
    std::vector<uint64_t> numbered;
    for (const PartFiles& part : table.parts) {
      if (part.vectors && !part.ids && !part.vectors->layout.shape.empty())
        numbered.push_back(part.vectors->layout.shape[0]);
    }
    if (numbered.size() > 1) numbered.push_back(std::reduce(numbered.begin(), numbered.end()));
    SHEAF_TRY(bystanders.CheckSettings(name, numbered, delta, path / table.source));
    for (const fs::path& folder : common_folders)
      SHEAF_TRY(bystanders.CheckSettings(name, numbered, delta, folder));
  }
  return {};
}

}  // namespace

Result<Input> ScanVersionFolder(const fs::path& path, const FolderOptions& options) {
  Input input{.delta = options.delta};
  Bystanders bystanders(options.skip);
  SHEAF_ASSIGN(PartsByTable found, TableFinder(path, options, input.watch, bystanders).Find());
  SHEAF_TRY(CheckNamedTablesExist(path, found, options));
  SHEAF_TRY(CheckNoneIsRetyped(found, options));
  SHEAF_TRY(CheckSettings(path, found, options.delta, bystanders));
  for (auto& [name, table] : found) {
    SHEAF_TRY(ValidateTableName(name).Within(path.string()));
    SHEAF_TRY(CheckAndWatch(table.parts, input));
    SHEAF_ASSIGN(input.tables.emplace_back(),
                 AssembleTable(name, std::move(table.parts), options.types.For(name)));
    SHEAF_TRY(bystanders.CheckNoneBelongsTo(input.tables.back(), table.source, options.delta));
  }
  SHEAF_TRY(CheckDeclarations(input.tables, options));
  SHEAF_TRY(CheckScalesHaveIds(input.tables));
  SHEAF_TRY(bystanders.CheckSums(input.watch));
  input.passed_over = bystanders.Notices();
  return input;
}

}  // namespace sheaf
