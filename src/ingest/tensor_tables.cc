#include "ingest/tensor_tables.h"

#include <algorithm>

#include "ingest/part_names.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTorchRecPrefix = "embedding_bags.";

struct Tensor {
  ArrayRole role;
  ArrayFile array;
  std::optional<PartNumber> file_number;
};

// A writer that spreads a model over files keeps each tensor whole, but may part a table's IDs from its
// vectors. Ranks that each write a file repeat the names instead.
Result<std::vector<PartFiles>> GroupIntoParts(std::vector<Tensor> tensors) {
  const bool repeats = std::ranges::any_of(tensors, [&](const Tensor& tensor) {
    return std::ranges::count(tensors, tensor.role, &Tensor::role) > 1;
  });
  std::map<std::optional<PartNumber>, PartFiles> numbered;
  for (Tensor& tensor : tensors) {
    PartFiles& part = numbered[repeats ? tensor.file_number : std::nullopt];
    SHEAF_TRY(AddToPart(part, tensor.role, std::move(tensor.array)));
  }
  std::vector<PartFiles> parts;
  for (auto& [number, part] : numbered) parts.push_back(std::move(part));
  return parts;
}

// Skipping a list of integers that belongs to a chosen table would give its rows the wrong IDs.
Status CheckMaySkip(const ArrayFile& tensor, const std::set<std::string>& only) {
  if (only.empty()) {
    return Error(Code::kInvalidArgument, tensor.Name(),
                 " is not a table's vectors, .ids or .deleted; choose the tables with --table");
  }
  if (!tensor.layout.scalar.is_integer() || tensor.layout.shape.size() != 1) return {};
  for (const std::string& table : only) {
    if (tensor.tensor.find(table) == std::string::npos) continue;
    return Error(Code::kInvalidArgument, tensor.Name(), " may hold the IDs of table '", table, "'; name it '",
                 table, ".ids', or remove it");
  }
  return {};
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
  std::optional<ArrayRole> role = RoleNamed(last);
  if ((role || last == "weight") && dot != std::string_view::npos) table = table.substr(0, dot);
  if (!role && tensor.layout.shape.size() == 2) role = &PartFiles::vectors;
  if (const size_t at = table.rfind(kTorchRecPrefix); at != std::string_view::npos) {
    table.remove_prefix(at + kTorchRecPrefix.size());
  }
  return {.table = std::string(table), .role = role};
}

Result<std::map<std::string, std::vector<PartFiles>>> FindTensorTables(std::span<const fs::path> files,
                                                                       const std::set<std::string>& only) {
  std::map<std::string, std::vector<Tensor>> by_table;
  std::map<std::string, std::vector<PartNumber>> series;
  for (const fs::path& file : files) {
    // Only "3-of-8" marks a part here: "model-2" may as well be a model's own name.
    PartName name = ParsePartName(file.stem().string());
    if (name.number && name.number->count == 0) name.number.reset();
    if (name.number) series[name.stem].push_back(*name.number);

    SHEAF_ASSIGN(std::vector<ArrayFile> tensors, DescribeSafetensors(file));
    for (ArrayFile& tensor : tensors) {
      const TensorName parsed = ParseTensorName(tensor);
      if (!parsed.role) {
        SHEAF_TRY(CheckMaySkip(tensor, only));
      } else if (only.empty() || only.contains(parsed.table)) {
        by_table[parsed.table].push_back({*parsed.role, std::move(tensor), name.number});
      }
    }
  }
  for (const auto& [stem, numbers] : series) {
    SHEAF_TRY(CheckAllPartsPresent(files[0].parent_path() / stem, numbers, false));
  }
  std::map<std::string, std::vector<PartFiles>> tables;
  for (auto& [name, tensors] : by_table) {
    SHEAF_ASSIGN(tables[name], GroupIntoParts(std::move(tensors)));
  }
  return tables;
}

}  // namespace sheaf
