// sheaf restore
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <iostream>

#include "cli/commands/commands.h"
#include "cli/json.h"
#include "shard/catalog_files.h"
#include "shard/restored_folder.h"

namespace sheaf {
namespace {

struct RestoreFlags {
  std::string id;
  std::string folder;
  bool rehearsal = false;
  bool if_needed = false;
  bool json = false;
};

Result<std::optional<Catalog>> Stamp(const std::filesystem::path& folder, const Uid& founding,
                                     RestoreKind kind) {
  if (std::error_code error; !std::filesystem::is_directory(folder, error))
    return Error(Code::kNotFound, error ? error.message() : "it is not a folder");
  // The node could not read files that another user has written.
  if (struct stat file{};
      stat((folder / kCatalogSnapshotFile).c_str(), &file) == 0 && file.st_uid != geteuid())
    return Error(Code::kPermissionDenied, "its files belong to user ", file.st_uid,
                 ": run this as that user");
  SHEAF_ASSIGN(const std::unique_ptr<Env> env, OpenDiskEnv(folder));
  return StampFolder(*env, founding, kind);
}

Result<bool> FolderNeedsStamp(const std::filesystem::path& folder, const Uid& founding) {
  if (std::error_code error; !std::filesystem::exists(folder, error) && !error) return false;
  SHEAF_ASSIGN(const std::unique_ptr<Env> env, OpenDiskEnv(folder));
  return NeedsStamp(*env, founding);
}

Status RunRestore(const RestoreFlags& flags) {
  const Uid founding = Uid::Parse(flags.id).value_or(Uid());
  if (founding.empty())
    return Error(Code::kInvalidArgument,
                 "--id takes the 32 hexadecimal digits that sheaf init --restore prints");
  const Result<bool> needed = flags.if_needed ? FolderNeedsStamp(flags.folder, founding) : true;
  if (!needed.ok()) return needed.status().Within(Cat("cannot stamp ", flags.folder));
  if (!*needed) {
    if (flags.json) {
      PrintJson(Json::Object({{"id", founding.ToString()}}));
    } else {
      std::cout << Cat(flags.folder, " needs no stamp\n");
    }
    return {};
  }
  const Result<std::optional<Catalog>> stamped =
      Stamp(flags.folder, founding, flags.rehearsal ? RestoreKind::kRehearsal : RestoreKind::kReplacement);
  if (!stamped.ok()) return stamped.status().Within(Cat("cannot stamp ", flags.folder));
  const std::optional<Catalog>& catalog = *stamped;
  const uint64_t version =
      catalog && !catalog->versions.empty() ? catalog->versions.back().manifest.number : 0;
  std::cerr << "note: IDs that were erased after the snapshot are served again: repeat those erasures\n";
  if (flags.json) {
    PrintJson(Json::Object({{"id", founding.ToString()}, {"version", version}}));
  } else {
    std::cout << Cat(flags.folder, " now belongs to cluster ", founding, "; ",
                     catalog ? Cat("its newest version is ", version) : "it will fetch its catalog again",
                     "\n");
  }
  return {};
}

}  // namespace

void AddRestoreCommand(Command& parent) {
  auto& flags = parent.MakeFlags<RestoreFlags>();
  parent.Add("restore", "Stamp a stopped shard node's restored folder for the cluster that will serve it")
      .Required("--id", &flags.id, "What sheaf init --restore printed")
      .Required("DATA_DIR", &flags.folder, "The node's data folder")
      .Option("--rehearsal", &flags.rehearsal,
              "The original lives on, so its readers must never follow this copy")
      .Option("--if-needed", &flags.if_needed,
              "Succeed, and change nothing, if the folder has no data or has already run as that cluster")
      .Option("--json", &flags.json, "Print JSON")
      .OnRun([&flags] { return RunRestore(flags); });
}

}  // namespace sheaf
