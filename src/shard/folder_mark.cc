#include "shard/folder_mark.h"

#include <string_view>

#include "base/status.h"

namespace sheaf {
namespace {

std::string FileOf(const Uid& founding) { return Cat(kFolderMarkPrefix, founding); }

Result<std::vector<Uid>> ListMarks(Env& env) {
  SHEAF_ASSIGN(const std::vector<std::string> names, env.List());
  std::vector<Uid> marks;
  for (const std::string_view name : names) {
    if (!name.starts_with(kFolderMarkPrefix)) continue;
    if (const std::optional<Uid> mark = Uid::Parse(name.substr(kFolderMarkPrefix.size())))
      marks.push_back(*mark);
  }
  return marks;
}

}  // namespace

Status MarkFolder(Env& env, const Uid& founding) {
  SHEAF_ASSIGN(const std::vector<Uid> marks, ListMarks(env));
  if (marks == std::vector{founding}) return {};
  if (marks.empty()) SHEAF_TRY(env.Create(FileOf(founding)));
  for (const Uid& mark : marks) {
    if (mark != founding) SHEAF_TRY(env.Rename(FileOf(mark), FileOf(founding)));
  }
  return env.SyncFolder();
}

Result<Uid> ReadFolderMark(Env& env) {
  SHEAF_ASSIGN(const std::vector<Uid> marks, ListMarks(env));
  return marks.size() == 1 ? marks.front() : Uid();
}

}  // namespace sheaf
