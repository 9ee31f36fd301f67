#include "store/env.h"

#include <array>

#include "base/hash.h"
#include "base/status.h"

namespace sheaf {
namespace {

struct CheckedFileHeader {
  std::array<char, 8> magic = {'S', 'H', 'E', 'A', 'F', 'R', 'E', 'C'};
  uint64_t format = 0;
  uint64_t checksum = 0;  // Of the content, seeded with the format.
};
static_assert(sizeof(CheckedFileHeader) == 24);

}  // namespace

std::string StagedName(const std::string& name) { return name + ".new"; }

Status WriteCheckedFile(Env& env, const std::string& name, std::string_view content) {
  SHEAF_TRY(StageCheckedFile(env, name, content));
  return CommitCheckedFile(env, name);
}

Status StageCheckedFile(Env& env, const std::string& name, std::string_view content, uint64_t format) {
  const CheckedFileHeader header{.format = format, .checksum = Checksum(content, format)};
  SHEAF_ASSIGN(const auto file, env.Create(StagedName(name)));
  SHEAF_TRY(file->Append(std::array<ByteSpan, 2>{std::as_bytes(std::span(&header, 1)), AsBytes(content)}));
  return file->Sync();
}

Status CommitCheckedFile(Env& env, const std::string& name) {
  SHEAF_TRY(env.Rename(StagedName(name), name));
  return env.SyncFolder();
}

Result<std::string> ReadCheckedFile(Env& env, const std::string& name) {
  SHEAF_ASSIGN(CheckedContent file, ReadCheckedFileUpTo(env, name, 1));
  return std::move(file.content);
}

Result<CheckedContent> ReadCheckedFileUpTo(Env& env, const std::string& name, uint64_t highest_format) {
  SHEAF_ASSIGN(const auto file, env.Open(name));
  SHEAF_ASSIGN(const uint64_t size, file->Size());
  CheckedFileHeader header;
  file->DropCache();
  SHEAF_TRY(file->Read(0, sizeof header, &header));
  std::string content(size - sizeof header, '\0');
  SHEAF_TRY(file->Read(sizeof header, content.size(), content.data()));
  if (header.magic != CheckedFileHeader().magic || header.checksum != Checksum(content, header.format)) {
    return Error(Code::kCorrupt, name, " fails its checksum");
  }
  if (header.format == 0 || header.format > highest_format) {
    return Error(Code::kInvalidArgument, name, " has format ", header.format,
                 "; this release reads up to format ", highest_format);
  }
  return CheckedContent{header.format, std::move(content)};
}

}  // namespace sheaf
