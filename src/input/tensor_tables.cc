#include "input/tensor_tables.h"

#include <algorithm>
#include <numeric>

#include "input/checkpoint.h"
#include "input/not_data.h"
#include "input/words.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTorchRecPrefix = "embedding_bags.";
constexpr std::string_view kPackedWeight = "._packed_params._packed_weight";
constexpr std::string_view kCollisionModules = "_managed_collision_modules.";
constexpr std::string_view kPruningMap = "_itp_address_lookup";

bool HasRole(const Tensor& tensor, ArrayRole role) { return tensor.name.role == role; }

bool IsListOfIntegers(const ArrayLayout& layout) {
  const bool wide = layout.shape.size() == 2 && layout.scalar.bytes > 2;
  return layout.scalar.is_integer() && (layout.shape.size() == 1 || wide);
}

PartName NameOfFile(const fs::path& file) { return ParseCountedName(file.stem().string()); }

bool IsBareList(const ArrayFile& one) { return one.tensor == "ids" || one.tensor == "deleted"; }

bool IsBare(const ArrayFile& one) {
  return IsBareList(one) || one.tensor == "vectors" || one.tensor == "weight" || one.tensor == "embeddings" ||
         one.tensor == kPackedWeight.substr(1);
}

// The files whose tensors are named only for what they are, with no table's name. The files of a distributed
// or indexed checkpoint are named by its writer.
std::set<fs::path> FilesOfOneUnnamedTable(const std::vector<ArrayFile>& arrays,
                                          const IsChosenName& is_chosen) {
  std::set<fs::path> files;
  for (const ArrayFile& one : arrays) {
    const bool keeps_name = one.pieces || one.indexed || (is_chosen && is_chosen(one.tensor));
    if (IsBareList(one) || !keeps_name) files.insert(one.path);
  }
  for (const ArrayFile& one : arrays) {
    if (!IsBare(one)) files.erase(one.path);
  }
  return files;
}

// "ema.embedding_bags.user" and "model.embedding_bags.user" are two tables.
void SeparateNamesakes(std::vector<Tensor>& tensors) {
  std::map<std::string, std::set<std::string>> modules;
  for (const Tensor& tensor : tensors) {
    if (HasRole(tensor, &PartFiles::vectors)) modules[tensor.name.table].insert(tensor.name.module);
  }
  for (Tensor& tensor : tensors) {
    tensor.has_namesake = modules[tensor.name.table].size() > 1;
    if (tensor.has_namesake) tensor.name.table = tensor.name.module;
  }
}

}  // namespace

std::optional<ArrayRole> RoleNamed(std::string_view name) {
  if (name == "ids") return &PartFiles::ids;
  if (name == "vectors") return &PartFiles::vectors;
  if (name == "deleted") return &PartFiles::deleted;
  return std::nullopt;
}

Status AddToPart(PartFiles& part, ArrayRole role, ArrayFile array) {
  std::optional<ArrayFile>& slot = part.*role;
  if (slot)
    return Error(Code::kInvalidArgument, slot->Name(), " and ", array.Name(),
                 " are both the same part of one table");
  slot = std::move(array);
  return {};
}

TensorName ParseTensorName(const ArrayFile& tensor) {
  std::string_view table = tensor.tensor;
  const size_t dot = table.rfind('.');
  const std::string_view last = table.substr(dot + 1);
  std::optional<ArrayRole> role = RoleNamed(last == "weight_id" ? "ids" : last);
  if ((role || last == "weight") && dot != std::string_view::npos) table = table.substr(0, dot);
  if (table.ends_with(kPackedWeight)) table.remove_suffix(kPackedWeight.size());
  if (!role && tensor.layout.shape.size() == 2) role = &PartFiles::vectors;
  const std::string_view module = table;
  if (const size_t at = table.rfind(kTorchRecPrefix); at != std::string_view::npos && !tensor.exported) {
    table.remove_prefix(at + kTorchRecPrefix.size());
  }
  return {.table = std::string(table), .module = std::string(module), .role = role};
}

std::string_view LastStepOf(std::string_view name) { return name.substr(name.rfind('.') + 1); }

std::optional<std::string> TableRemappedBy(std::string_view tensor) {
  if (const size_t at = tensor.rfind(kCollisionModules); at != std::string_view::npos) {
    tensor.remove_prefix(at + kCollisionModules.size());
    return std::string(tensor.substr(0, tensor.find('.')));
  }
  const std::string_view last = LastStepOf(tensor);
  if (last.ends_with(kPruningMap)) return std::string(last.substr(0, last.size() - kPruningMap.size()));
  if (!last.starts_with("_mch_") && !last.starts_with("_hash_zch_")) return std::nullopt;
  return std::string(LastStepOf(tensor.substr(0, tensor.rfind('.'))));
}

std::vector<Tensor> NameTensors(const std::vector<ArrayFile>& arrays, const IsChosenName& is_chosen) {
  const std::set<fs::path> unnamed = FilesOfOneUnnamedTable(arrays, is_chosen);
  std::vector<Tensor> tensors;
  for (const ArrayFile& array : arrays) {
    Tensor& tensor = tensors.emplace_back(Tensor{ParseTensorName(array), array, NameOfFile(array.path)});
    tensor.named_after_file = unnamed.contains(array.path);
    if (tensor.named_after_file) tensor.name.table = tensor.name.module = tensor.file.stem;
  }
  SeparateNamesakes(tensors);
  return tensors;
}

Status CheckNamesAreClear(std::span<const Tensor> tensors) {
  for (const Tensor& tensor : tensors) {
    const std::string& own = tensor.array.tensor;
    // A number in a file's name may be a step's or a rank's, and would make a new table each time.
    const bool is_clear = own != "embeddings" && tensor.name.table == WithoutDigits(tensor.name.table);
    if (!tensor.named_after_file || is_clear || tensor.name.table == own) continue;
    const auto is_its_list = [&](const Tensor& other) {
      return other.name.table == tensor.name.table && IsBareList(other.array);
    };
    if (std::ranges::any_of(tensors, is_its_list)) continue;
    return Error(Code::kInvalidArgument, tensor.array.Name(),
                 " has no IDs beside it, and could be the table '", tensor.name.table, "' or the table '",
                 own, "'; choose with --table");
  }
  return {};
}

Status CheckAllFilesPresent(std::span<const fs::path> files, const std::set<std::string>& skip) {
  // A PyTorch file cannot stand in for one of another format, since only one of the two kinds is read.
  std::map<std::pair<fs::path, bool>, std::set<PartNumber>> series;
  std::map<fs::path, std::string> ways_on;
  for (const fs::path& file : files) {
    const PartName name = NameOfFile(file);
    if (!name.number || !(IsTensorFile(file) || IsTorchFile(file))) continue;
    if (const std::optional<std::string> pattern = NameToSkipCount(file)) {
      if (NamesRecord(skip, *pattern)) continue;
      ways_on[file.parent_path() / name.stem] = Cat(". If no file is missing, give ", SkipFlag(*pattern));
    }
    series[{file.parent_path() / name.stem, IsTorchFile(file)}].insert(*name.number);
  }
  for (const auto& [kind, numbers] : series) {
    const Status whole = CheckAllPartsPresent(kind.first, std::vector(numbers.begin(), numbers.end()), false);
    if (!whole.ok()) return Error(whole.code(), whole.message(), ways_on[kind.first]);
  }
  return {};
}

std::set<std::string> TablesAmong(std::span<const Tensor> tensors) {
  std::set<std::string> tables;
  for (const Tensor& tensor : tensors) {
    const bool has_rows = HasRole(tensor, &PartFiles::vectors) && !IsListOfIntegers(tensor.array.layout);
    if (has_rows || HasRole(tensor, &PartFiles::deleted)) tables.insert(tensor.name.table);
  }
  return tables;
}

Status CheckSeriesIsOneTable(std::span<const Tensor> members, std::span<const Tensor> all) {
  const auto first = std::ranges::find_if(members, &Tensor::named_after_file);
  if (first == members.end() || !first->file.number) return {};
  const ArrayFile* odd = nullptr;
  for (const Tensor& other : all) {
    if (other.named_after_file || !other.file.number || other.file.stem != first->file.stem) continue;
    if (odd == nullptr || IsBare(*odd)) odd = &other.array;
  }
  if (odd == nullptr) return {};
  return Error(Code::kInvalidArgument, odd->Name(), " lies in a part of table '", first->name.table,
               "', and ",
               IsBare(*odd) ? "has no IDs beside it, though other parts do"
                            : Cat("is neither vectors nor named ids or deleted. To publish without it, give ",
                                  SkipFlag(odd->tensor)));
}

Status CheckTiesKeepIds(std::span<const Tensor> members, std::span<const Tensor> all) {
  if (std::ranges::any_of(members, [](const Tensor& tensor) { return HasRole(tensor, &PartFiles::ids); }))
    return {};
  const auto shares_bytes = [&](const Tensor& other) {
    return std::ranges::any_of(members, [&](const Tensor& member) {
      return member.array.tied_to == other.array.tensor || other.array.tied_to == member.array.tensor;
    });
  };
  for (const Tensor& other : all) {
    if (!HasRole(other, &PartFiles::vectors) || !shares_bytes(other)) continue;
    for (const Tensor& ids : all) {
      if (!HasRole(ids, &PartFiles::ids) || ids.name.table != other.name.table) continue;
      return Error(Code::kInvalidArgument, members[0].array.Name(), " is tied to table '", other.name.table,
                   "', which has IDs; save them as '", members[0].name.table, ".ids' too");
    }
  }
  return {};
}

// A writer that spreads a model over files keeps each tensor whole, but may part a table's IDs from its
// vectors. Ranks that each write a file repeat the names instead.
Result<std::vector<PartFiles>> GroupIntoParts(std::span<const Tensor> tensors) {
  const auto count = [&](ArrayRole role) {
    return std::ranges::count_if(tensors, [&](const Tensor& tensor) { return HasRole(tensor, role); });
  };
  const bool repeats =
      std::max({count(&PartFiles::ids), count(&PartFiles::vectors), count(&PartFiles::deleted)}) > 1;
  std::map<std::optional<PartNumber>, PartFiles> numbered;
  const Tensor* first = nullptr;
  for (const Tensor& tensor : tensors) {
    if (HasRole(tensor, &PartFiles::vectors)) {
      if (first == nullptr) first = &tensor;
      if (tensor.file.stem != first->file.stem || !tensor.file.number != !first->file.number ||
          tensor.array.tensor != first->array.tensor) {
        return Error(Code::kInvalidArgument, first->array.Name(), " and ", tensor.array.Name(),
                     " are both table '", tensor.name.table,
                     "', and not parts of one export; remove whichever is stale");
      }
    }
    SHEAF_TRY(
        AddToPart(numbered[repeats ? tensor.file.number : std::nullopt], *tensor.name.role, tensor.array));
  }
  std::vector<PartFiles> parts;
  for (auto& [number, part] : numbered) parts.push_back(std::move(part));
  SHEAF_TRY(CheckSplitByRow(parts, /*declared=*/false));
  return parts;
}

Status CheckSplitByRow(std::span<const PartFiles> parts, bool declared) {
  const ArrayFile* first = nullptr;
  std::map<uint64_t, size_t> parts_by_rows;
  for (const PartFiles& part : parts) {
    if (!part.vectors || part.vectors->tensor.empty()) continue;
    if (first == nullptr) first = &*part.vectors;
    if (WithoutDigits(part.vectors->tensor) != WithoutDigits(first->tensor)) {
      return Error(Code::kInvalidArgument, first->Name(), " and ", part.vectors->Name(),
                   " are different tensors, and so not parts of one table");
    }
    // With IDs, pieces of one row are found as duplicates.
    if (!part.ids && part.vectors->layout.rows() > 0) ++parts_by_rows[part.vectors->layout.rows()];
  }
  // Split into k groups of columns, or copied k times, a tensor has each count of rows in a multiple of k
  // parts.
  size_t groups = 0;
  for (const auto& [rows, count] : parts_by_rows) groups = std::gcd(groups, count);
  if (groups < 2 || first->tensor.ends_with("vectors") || (declared && !first->tensor.ends_with("weight")))
    return {};
  return Error(
      Code::kInvalidArgument, first->Name(),
      " has as many rows in another file, and no IDs, so it may be split by column or copied, and not "
      "split by row. Join the pieces, save each with its .ids, or, if they are consecutive rows, name them "
      ".vectors");
}

}  // namespace sheaf
