// The text of a list of checksums, and what a seal adds to it in comments.
#pragma once

#include <openssl/evp.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "input/storage.h"

namespace sheaf {

// The list of checksums of a sealed folder or an export, which `sha256sum -c` reads too.
inline constexpr std::string_view kSumsFile = "SHA256SUMS";
// Starts a line above the files, and is followed by their number. The first exports had no such line.
inline constexpr std::string_view kSumsCount = "# Sheaf files: ";
inline constexpr uint64_t kMaxListBytes = uint64_t{256} << 20;
inline constexpr const char* kHexDigits = "0123456789abcdefABCDEF";

// The name is empty if the line has only a digest.
struct SumsLine {
  std::string digest;
  std::filesystem::path name;
};

// "DIGEST  NAME", "DIGEST *NAME", "DIGEST", or "SHA256 (NAME) = DIGEST".
std::optional<SumsLine> ParseSumsLine(std::string line);

// What a name in a plain list may mean, if that was made further up: the name less none, one or more of its
// leading steps.
std::vector<std::filesystem::path> EndingsOf(const std::filesystem::path& name);

// By its length, since SHA*SUMS may be any of them. Null if it is no digest.
const EVP_MD* AlgorithmOf(std::string_view digest);

struct SealedFile {
  std::string digest;
  // Its times when it was sealed, which no copy can change. None if the sealer vouched for them.
  std::optional<FileStamp> times;
  // Each seal of a folder ends a save, and is known by its time. These name the save that gave the file these
  // bytes, and the last one that wrote them.
  int64_t changed_in = 0;
  int64_t written_in = 0;
};

// Names are relative to the list's folder.
struct SumsFile {
  bool is_seal = false;
  bool is_export = false;
  int64_t save = 0;        // When it was sealed, in nanoseconds. 0 if it does not say.
  size_t counted = 0;      // How many files it says that it has. 0 if it does not say.
  int64_t first_save = 0;  // That of the earliest seal from which it descends.
  // The time that its own file was given. With another, it is a copy that has lost its files' times too.
  int64_t modified_ns = 0;
  bool is_reused = false;  // In a list that was read: an earlier save was the last to write some file.
  std::map<std::string, SealedFile> files;
  std::set<std::string> empty_folders;
  // Files of earlier seals, each with the save that found it gone, while older files lie beside them.
  std::map<std::string, int64_t> gone;
};

// The folder's kSumsFile.
Result<SumsFile> ReadSumsFile(const std::filesystem::path& folder);

// For a list that names no save, as those of release 0.1.0: all its files are of one, which ended then.
void SetOnlySave(SumsFile& list, int64_t save);

// `title` is empty, or lines of comment.
std::string SumsText(const SumsFile& list, std::string_view title);

// The pattern by which the caller says that a list is meant to leave files out.
std::string NameToSkipRest(const std::filesystem::path& list);

}  // namespace sheaf
