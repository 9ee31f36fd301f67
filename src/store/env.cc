#include "store/env.h"

#include <array>

#include "base/hash.h"
#include "base/status.h"

namespace sheaf {
namespace {

constexpr uint64_t kCheckedFileFormat = 1;

struct CheckedFileHeader {
  std::array<char, 8> magic = {'S', 'H', 'E', 'A', 'F', 'R', 'E', 'C'};
  uint64_t format = kCheckedFileFormat;
  uint64_t checksum = 0;  // Of the content, seeded with the format.
};
static_assert(sizeof(CheckedFileHeader) == 24);

Status WriteAndSync(Env& env, const std::string& name, std::string_view content) {
  const CheckedFileHeader header{.checksum = Checksum(content, kCheckedFileFormat)};
  SHEAF_ASSIGN(const auto file, env.Create(name));
  SHEAF_TRY(file->Append(std::array<ByteSpan, 2>{std::as_bytes(std::span(&header, 1)), AsBytes(content)}));
  return file->Sync();
}

}  // namespace

std::string StagedName(const std::string& name) { return name + ".new"; }

Status WriteCheckedFile(Env& env, const std::string& name, std::string_view content) {
  SHEAF_TRY(StageCheckedFile(env, name, content));
  return CommitCheckedFile(env, name);
}

Status StageCheckedFile(Env& env, const std::string& name, std::string_view content) {
  return WriteAndSync(env, StagedName(name), content);
}

Status CommitCheckedFile(Env& env, const std::string& name) {
  SHEAF_TRY(env.Rename(StagedName(name), name));
  return env.SyncFolder();
}

Result<std::string> ReadCheckedFile(Env& env, const std::string& name) {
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
  if (header.format != kCheckedFileFormat) {
    return Error(Code::kInvalidArgument, name, " has format ", header.format, "; this release reads format ",
                 kCheckedFileFormat);
  }
  return content;
}

}  // namespace sheaf
