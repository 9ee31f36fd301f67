// Groups named tensors, as in a model's state dict, into tables.
#pragma once

#include <filesystem>
#include <functional>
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
  std::string module;             // The same before TorchRec's prefix was taken off.
  std::optional<ArrayRole> role;  // None for a tensor that cannot belong to a table, such as a bias.
};

// "user.ids", "user.deleted", and for vectors "user.vectors", "user.weight" or any matrix called "user".
// TorchRec's "sparse.ebc.embedding_bags.user.weight" is table "user" too, and its "weight_id" the IDs.
// So is a quantised module's "user._packed_params._packed_weight". The names in an export are kept whole.
TensorName ParseTensorName(const ArrayFile& tensor);

// If the tensor is TorchRec's map from IDs to a table's rows, as for managed collisions or pruning: the last
// step of that table's name.
std::optional<std::string> TableRemappedBy(std::string_view tensor);
std::string_view LastStepOf(std::string_view name);

struct Tensor {
  TensorName name;
  ArrayFile array;
  PartName file;
  bool has_namesake = false;  // Another module's table has the same short name, so both keep their long ones.
  bool named_after_file = false;
};

using IsChosenName = std::function<bool(const std::string&)>;

// Names the tensors of one folder. A file of just "vectors" or "weight", with or without "ids", is the table
// that the file is named after, unless it has no IDs and the caller chose the tensor by its own name.
std::vector<Tensor> NameTensors(const std::vector<ArrayFile>& arrays, const IsChosenName& is_chosen = {});

// For a caller who chose no tables. Fails for a lone "embeddings", which may as well be a table's name, and
// for any lone matrix of a numbered file.
Status CheckNamesAreClear(std::span<const Tensor> tensors);

// Fails if a file named like "model-1-of-4" lacks one of its fellows.
Status CheckAllFilesPresent(std::span<const std::filesystem::path> files, const std::set<std::string>& skip);

// The names of the tables that the tensors could make.
std::set<std::string> TablesAmong(std::span<const Tensor> tensors);

// Fails if `members` are named after their files, as in "user-1-of-4", and another file of that series among
// `all` is not part of their table.
Status CheckSeriesIsOneTable(std::span<const Tensor> members, std::span<const Tensor> all);

// Fails if `members` have no IDs, and their vectors are tied to those of a table among `all` that has.
Status CheckTiesKeepIds(std::span<const Tensor> members, std::span<const Tensor> all);

// The parts of the table that these tensors make. Each has a role.
Result<std::vector<PartFiles>> GroupIntoParts(std::span<const Tensor> tensors);

// Fails if the parts' vectors may be anything but different rows of one tensor. `declared` says that the
// caller put them into a table's folder as its parts.
Status CheckSplitByRow(std::span<const PartFiles> parts, bool declared);

}  // namespace sheaf
