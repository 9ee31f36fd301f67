// The files of named tensors in one folder, with what their headers and their index record about them.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/status.h"
#include "input/array_file.h"
#include "input/file_watch.h"

namespace sheaf {

// A safetensors or .npz file.
bool IsTensorFile(const std::filesystem::path& file);
// That, or an index such as model.safetensors.index.json.
bool IsCheckpointFile(const std::filesystem::path& file);
// A file of torch.save or torch.distributed.checkpoint, or pytorch_model.bin.index.json.
bool IsTorchCheckpointFile(const std::filesystem::path& file);

// Every tensor of `files`, which are of those two kinds, and one more for each name that is recorded as tied
// to one. Fails if the files are not as an index says. Adds them all to `watch`.
Result<std::vector<ArrayFile>> ReadCheckpoint(std::span<const std::filesystem::path> files, FileWatch& watch);

}  // namespace sheaf
