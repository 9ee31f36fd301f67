#include "input/tensor_tables.h"

#include <algorithm>

#include "input/listing.h"
#include "input/table_choice.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTorchRecPrefix = "embedding_bags.";

bool HasRole(const Tensor& tensor, ArrayRole role) { return tensor.name.role == role; }

// A writer that spreads a model over files keeps each tensor whole, but may part a table's IDs from its
// vectors. Ranks that each write a file repeat the names instead.
Result<std::vector<PartFiles>> GroupIntoParts(const std::vector<const Tensor*>& tensors) {
  const bool repeats = std::ranges::any_of(tensors, [&](const Tensor* tensor) {
    return std::ranges::count_if(
               tensors, [&](const Tensor* other) { return HasRole(*other, *tensor->name.role); }) > 1;
  });
  std::map<std::optional<PartNumber>, PartFiles> numbered;
  for (const Tensor* tensor : tensors) {
    PartFiles& part = numbered[repeats ? tensor->file_number : std::nullopt];
    SHEAF_TRY(AddToPart(part, *tensor->name.role, tensor->array));
  }
  std::vector<PartFiles> parts;
  for (auto& [number, part] : numbered) parts.push_back(std::move(part));
  return parts;
}

bool IsListOfIntegers(const ArrayLayout& layout) {
  const bool column = layout.shape.size() == 2 && layout.columns() == 1 && layout.scalar.bytes > 2;
  return layout.scalar.is_integer() && (layout.shape.size() == 1 || column);
}

// Skipping the IDs of a table would number its rows from 0, and nothing later could notice.
Status CheckMaySkip(const ArrayFile& skipped, const std::string& table, const PartFiles& part) {
  if (part.ids || !part.vectors || !IsListOfIntegers(skipped.layout)) return {};
  const bool fits = skipped.layout.rows() == part.vectors->layout.rows() && SuggestsIds(skipped.tensor);
  if (!fits && skipped.tensor.find(table) == std::string::npos) return {};
  if (skipped.tensor.find("_mch_") != std::string::npos) {
    return Error(Code::kInvalidArgument, skipped.Name(), " may hold the IDs of table '", table,
                 "', which has managed collisions; save the raw IDs as '", table,
                 ".ids' and their rows, in the same order, as '", table, ".weight'");
  }
  return Error(Code::kInvalidArgument, skipped.Name(), " may hold the IDs of table '", table, "'; name it '",
               table, ".ids', or remove it");
}

// Whether the tensors are named only for what they are, with no table's name.
bool AreOneUnnamedTable(std::span<const ArrayFile> tensors) {
  const auto is_list = [](const ArrayFile& one) { return one.tensor == "ids" || one.tensor == "deleted"; };
  return std::ranges::any_of(tensors, is_list) && std::ranges::all_of(tensors, [&](const ArrayFile& one) {
           return is_list(one) || one.tensor == "vectors" || one.tensor == "weight" ||
                  one.tensor == "embeddings";
         });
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
  if (!role && tensor.layout.shape.size() == 2) role = &PartFiles::vectors;
  if (const size_t at = table.rfind(kTorchRecPrefix); at != std::string_view::npos) {
    table.remove_prefix(at + kTorchRecPrefix.size());
  }
  return {.table = std::string(table), .role = role};
}

Result<std::vector<Tensor>> ReadTensors(std::span<const fs::path> files) {
  std::vector<Tensor> tensors;
  std::map<std::string, std::vector<PartNumber>> series;
  for (const fs::path& file : files) {
    // Only "3-of-8" marks a part here: "model-2" may as well be a model's own name.
    PartName file_name = ParsePartName(file.stem().string());
    if (file_name.number && file_name.number->count == 0) file_name = {.stem = file.stem().string()};
    if (file_name.number) series[file_name.stem].push_back(*file_name.number);

    SHEAF_ASSIGN(std::vector<ArrayFile> arrays, DescribeTensors(file));
    const bool unnamed = AreOneUnnamedTable(arrays);
    for (ArrayFile& array : arrays) {
      TensorName name = ParseTensorName(array);
      if (unnamed) name.table = file_name.stem;
      tensors.push_back({std::move(name), std::move(array), file_name.number});
    }
  }
  for (const auto& [stem, numbers] : series) {
    SHEAF_TRY(CheckAllPartsPresent(files[0].parent_path() / stem, numbers, false));
  }
  return tensors;
}

std::set<std::string> TablesAmong(std::span<const Tensor> tensors) {
  std::set<std::string> tables;
  for (const Tensor& tensor : tensors) {
    const bool has_rows = HasRole(tensor, &PartFiles::vectors) && !IsListOfIntegers(tensor.array.layout);
    if (has_rows || HasRole(tensor, &PartFiles::deleted)) tables.insert(tensor.name.table);
  }
  return tables;
}

Result<std::map<std::string, std::vector<PartFiles>>> GroupTensors(std::span<const Tensor> tensors,
                                                                   const std::set<std::string>& only) {
  const std::set<std::string> possible = TablesAmong(tensors);
  std::map<std::string, std::vector<const Tensor*>> by_table;
  std::vector<const ArrayFile*> strays;
  for (const Tensor& tensor : tensors) {
    if (tensor.name.role && (only.empty() || only.contains(tensor.name.table))) {
      by_table[tensor.name.table].push_back(&tensor);
    } else if (only.empty()) {
      return Error(Code::kInvalidArgument, tensor.array.Name(),
                   " is not a table's vectors, .ids or .deleted; choose the tables with --table, from ",
                   ListOfTables(possible));
    } else if (!tensor.name.role || !possible.contains(tensor.name.table)) {
      strays.push_back(&tensor.array);
    }
  }
  std::map<std::string, std::vector<PartFiles>> tables;
  for (const auto& [name, members] : by_table) {
    SHEAF_ASSIGN(tables[name], GroupIntoParts(members));
    for (const PartFiles& part : tables[name]) {
      for (const ArrayFile* stray : strays) SHEAF_TRY(CheckMaySkip(*stray, name, part));
    }
  }
  return tables;
}

}  // namespace sheaf
