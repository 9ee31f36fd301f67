// A trainer's output: a folder with a subfolder for each table, safetensors files of named tables, or both.
// docs/publishing.md lists the layouts.
#pragma once

#include <filesystem>
#include <vector>

#include "base/status.h"
#include "ingest/table_files.h"
#include "sheaf/writer.h"

namespace sheaf {

// Reads and checks every header under `path`, a folder or one safetensors file, and no rows. The tables are
// sorted by name, and there is at least one.
Result<std::vector<TableFiles>> ScanVersionFolder(const std::filesystem::path& path,
                                                  const FolderOptions& options);

}  // namespace sheaf
