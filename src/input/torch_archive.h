// What torch.save writes: a ZIP archive with a pickle, which places tensors in the archive's other entries.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "input/array_file.h"
#include "input/zip.h"

namespace sheaf {

// For a dtype such as "float32", or a class such as "FloatStorage".
Scalar TorchScalar(std::string_view name);

// Every tensor, named by the keys that lead to it, joined with dots. Whatever else was saved could be a
// table's IDs, so it is listed too, with its length and an objection. If the whole has no keys, or no tensor,
// it is called `name`. The results have no path or stamp, and errors do not name the file.
Result<std::vector<ArrayFile>> ParseTorchArchive(uint64_t file_bytes, const ReadRange& read,
                                                 const std::string& name);

}  // namespace sheaf
