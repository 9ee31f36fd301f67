// What `sheaf export` writes besides the arrays of a version folder (journal/bugs/export-partial-copy.md).
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/status.h"
#include "model/erasures.h"
#include "model/model_name.h"

namespace sheaf {

// Starts its list of checksums (seal.h), in every release.
inline constexpr std::string_view kExportSumsTitle = "# Sheaf version ";
// Holds the version's metadata, if it has any.
inline constexpr std::string_view kExportMetadata = "sheaf-metadata.json";
// Holds the model's erased IDs, if it has any.
inline constexpr std::string_view kExportErasures = "sheaf-erased.json";
// Starts the padding of each array's header, so that any one file of a partial copy asks for the list. To
// other readers of .npy and safetensors it is only blank space.
inline constexpr std::string_view kExportMark = " \t \t\t \t\t\t ";
// A note in a safetensors header, with the row-wise type of the file's matrices of bytes. A release without
// those types refuses a note that speaks of scales, and so does not take the rows for uint8.
inline constexpr const char* kRowwiseNote = "sheaf_row_scales";

inline bool IsExportRecord(std::string_view name) {
  return name == kExportMetadata || name == kExportErasures;
}

inline bool HasExportMark(std::string_view header) {
  return header.find(kExportMark) != std::string_view::npos;
}

std::string ExportMetadataText(const Metadata& meta);
Result<Metadata> ReadExportMetadata(const std::filesystem::path& file);

std::string ExportErasuresText(const ErasedIds& ids);
Result<ErasedIds> ReadExportErasures(const std::filesystem::path& file);

}  // namespace sheaf
