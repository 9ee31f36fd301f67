// Writes a served version, or what has changed in it, as a folder that a publish takes.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>

#include "model/manifest.h"
#include "sheaf/client.h"
#include "sheaf/writer.h"
#include "writer/table_scan.h"

namespace sheaf {

struct ScannedVersion {
  const Manifest& manifest;
  TableScanner& scanner;
};

struct Exported {
  uint64_t rows = 0;
  uint64_t deletes = 0;
};

// Of `user`, both take only the progress and the interrupts. Both write the model's erased IDs too, so that
// not even an older version's rows bring one back.
Result<Exported> ExportVersion(const std::filesystem::path& folder, ScannedVersion version,
                               const PublisherOptions& user);

// The delta that turns `base` into `version`, which `snapshot` reads. The nodes send 16 bytes for each row of
// both, and only the changed rows whole. Fails if a table was added, dropped or reshaped.
Result<Exported> ExportChanges(const std::filesystem::path& folder, ScannedVersion base,
                               ScannedVersion version, Reader& snapshot, const PublisherOptions& user);

}  // namespace sheaf
