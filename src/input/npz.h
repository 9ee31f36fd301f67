// The directory of a .npz file: a ZIP archive of .npy files, as np.savez writes it.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/status.h"
#include "input/zip.h"

namespace sheaf {

// The arrays by name, each of them inside the file, or else why it cannot be read, as with Python objects.
// Compressed ones fail the whole, since rows are read in place. Errors do not name the file.
Result<std::map<std::string, Result<ArrayLayout>>> ParseNpz(uint64_t file_bytes, const ReadRange& read);

}  // namespace sheaf
