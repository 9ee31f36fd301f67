#include "input/version_folder.h"

#include <algorithm>

#include "input/listing.h"
#include "input/table_choice.h"
#include "input/table_folder.h"
#include "input/tensor_tables.h"
#include "model/manifest.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

using PartsByTable = std::map<std::string, std::vector<PartFiles>>;

constexpr std::string_view kLayout = "the layout is PATH/<table>/ids.npy and PATH/<table>/vectors.npy";

Result<Listing> ListInput(const fs::path& path, Input& input) {
  std::error_code error;
  const fs::file_status status = fs::status(path, error);
  if (error) return Error(Code::kNotFound, "cannot read ", path, ": ", error.message());
  if (fs::is_directory(status)) return ListFolder(path, input.watch);
  return Listing{.files = {path}};
}

// PATH is a table's own folder or array, and not a version folder.
Result<PartsByTable> OneTable(const fs::path& path, const std::string& name, const FolderOptions& options,
                              Input& input) {
  PartsByTable tables;
  std::error_code ignored;
  const bool folder = fs::is_directory(path, ignored);
  if (!folder && path.extension() != ".npy") {
    return Error(Code::kInvalidArgument, path, " is only half of a table; give its folder");
  }
  SHEAF_ASSIGN(tables[name], folder ? FindParts(path, options.dims.For(name).value_or(0), false, input)
                                    : PartsOfOneArray(path));
  return tables;
}

Status NoTables(const fs::path& path, const Listing& listing) {
  for (const fs::path& file : listing.files) {
    if (std::optional<Status> refusal = ExplainUnreadable(file)) return *refusal;
  }
  return Error(Code::kInvalidArgument, path, " holds no tables; ", kLayout);
}

Result<PartsByTable> FindTables(const fs::path& path, const FolderOptions& options, Input& input) {
  SHEAF_ASSIGN(const Listing listing, ListInput(path, input));
  SHEAF_ASSIGN(const std::vector<Tensor> tensors, ReadTensors(TensorFilesIn(listing)));
  std::set<std::string> found = TablesAmong(tensors);
  for (const fs::path& folder : listing.folders) found.insert(folder.filename().string());

  // Skipping such a file would publish a version without its table.
  const auto loose = std::ranges::find_if(listing.files, IsTablesOwnFile);
  if (loose != listing.files.end() && (options.only.empty() || found.empty())) {
    if (options.only.size() == 1) return OneTable(path, *options.only.begin(), options, input);
    return Error(Code::kInvalidArgument, *loose, " is not inside a table's folder; ", kLayout,
                 found.empty() ? ". If PATH is one table, name it with --table" : "");
  }
  if (found.empty() && tensors.empty()) return NoTables(path, listing);

  const auto names = ChooseTables(options.only, found);
  if (!names.ok()) return names.status().Within(path.string());
  std::set<std::string> sources;
  for (const auto& [source, name] : *names) sources.insert(source);
  const auto name_of = [&](const std::string& source) {
    return sources.empty() ? source : names->at(source);
  };

  PartsByTable tables;
  SHEAF_ASSIGN(PartsByTable of_tensors, GroupTensors(tensors, sources));
  for (auto& [source, parts] : of_tensors) tables[name_of(source)] = std::move(parts);
  for (const fs::path& folder : listing.folders) {
    const std::string source = folder.filename().string();
    if (!sources.empty() && !sources.contains(source)) continue;
    if (of_tensors.contains(source)) {
      return Error(Code::kInvalidArgument, "table '", source, "' is both the folder ", folder,
                   " and a tensor beside it");
    }
    const std::string name = name_of(source);
    SHEAF_ASSIGN(tables[name],
                 FindParts(folder, options.dims.For(name).value_or(0), listing.marked_finished, input));
  }
  return tables;
}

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

}  // namespace

Result<Input> ScanVersionFolder(const fs::path& path, const FolderOptions& options) {
  Input input{.delta = options.delta};
  SHEAF_ASSIGN(PartsByTable found, FindTables(path, options, input));
  SHEAF_TRY(CheckNamedTablesExist(path, found, options));
  for (auto& [name, parts] : found) {
    SHEAF_TRY(ValidateTableName(name).Within(path.string()));
    SHEAF_TRY(CheckAndWatch(parts, input));
    SHEAF_ASSIGN(input.tables.emplace_back(), AssembleTable(name, std::move(parts), options.types.For(name)));
  }
  SHEAF_TRY(CheckDeclarations(input.tables, options));
  return input;
}

}  // namespace sheaf
