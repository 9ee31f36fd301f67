// What torch.distributed.checkpoint writes: .distcp files of pieces, and a pickle .metadata that places them.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/status.h"
#include "input/array_file.h"
#include "input/file_watch.h"

namespace sheaf {

bool IsDistributedCheckpointFile(const std::filesystem::path& file);

// Everything in the checkpoint whose files are among `files`, which may be nothing. A tensor that its pieces
// do not cover exactly gets an objection. Fails if a file is missing, short, or left from another checkpoint.
Result<std::vector<ArrayFile>> ReadDistributedCheckpoint(std::span<const std::filesystem::path> files,
                                                         FileWatch& watch);

}  // namespace sheaf
