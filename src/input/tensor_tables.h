// Groups named tensors, as in a model's state dict, into tables.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "input/part_names.h"
#include "input/table_files.h"

namespace sheaf {

// For "ids", "vectors" and "deleted".
std::optional<ArrayRole> RoleNamed(std::string_view name);

// Fails, naming both, if the part already has an array in that role.
Status AddToPart(PartFiles& part, ArrayRole role, ArrayFile array);

struct TensorName {
  std::string table;
  std::optional<ArrayRole> role;  // None for a tensor that cannot belong to a table, such as a bias.
};

// "user.ids", "user.deleted", and for vectors "user.vectors", "user.weight" or any matrix called "user".
// TorchRec's "sparse.ebc.embedding_bags.user.weight" is table "user" too, and its "weight_id" the IDs.
TensorName ParseTensorName(const ArrayFile& tensor);

struct Tensor {
  TensorName name;
  ArrayFile array;
  std::optional<PartNumber> file_number;
};

// The tensors in these files of one folder. A file of just "ids" and "vectors" is the table that
// the file is named after.
Result<std::vector<Tensor>> ReadTensors(std::span<const std::filesystem::path> files);

// The names of the tables that the tensors could make.
std::set<std::string> TablesAmong(std::span<const Tensor> tensors);

// If `only` is empty, every tensor must belong to a table. Otherwise the other tables and the dense layers
// are skipped, but nothing that may hold a chosen table's IDs.
Result<std::map<std::string, std::vector<PartFiles>>> GroupTensors(std::span<const Tensor> tensors,
                                                                   const std::set<std::string>& only);

}  // namespace sheaf
