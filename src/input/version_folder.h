// A trainer's output: a folder with a subfolder for each table, safetensors files of named tables, or both.
// docs/reference/input-files.md lists the layouts.
#pragma once

#include <filesystem>
#include <functional>

#include "base/status.h"
#include "input/input.h"
#include "sheaf/writer.h"

namespace sheaf {

// Whether a path stands for all that a trainer wrote, or for one writer's part of a draft.
enum class Extent : uint8_t { kWhole, kPart };

// Reads and checks every header under `path`, a folder or one file of tensors, and no rows. The tables are
// sorted by name, and there is at least one. Files that have checksums are read whole, and `interrupted` is
// asked meanwhile, if it is set.
Result<Input> ScanVersionFolder(const std::filesystem::path& path, const FolderOptions& options,
                                const std::function<bool()>& interrupted = {},
                                Extent extent = Extent::kWhole);

// The tables that a scan would find. It looks at no checksums or markers, so it is no basis for a publish.
Result<std::vector<InputTable>> TablesInFolder(const std::filesystem::path& path,
                                               const FolderOptions& options);

}  // namespace sheaf
