#include "writer/verify.h"

#include <iostream>

#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/commands/publishing.h"
#include "cli/json.h"
#include "input/version_folder.h"

namespace sheaf {
namespace {

struct VerifyFlags : ClusterFlags {
  std::string path;
  FolderFlags folder;
  std::optional<uint64_t> version;
  bool delta = false;
  bool through_routers = false;
};

void PrintVerdicts(const Verification& result, bool json) {
  const bool matches = result.Verdict().ok();
  Json tables = Json::Array();
  for (const TableVerdict& verdict : result.tables) {
    tables.Push(Json::Object({{"name", verdict.table},
                              {"checked", verdict.checked},
                              {"different", verdict.different},
                              {"missing", verdict.missing},
                              {"erased", verdict.erased},
                              {"not_deleted", verdict.not_deleted},
                              {"extra", verdict.extra},
                              {"problems", verdict.problems}}));
    if (json) continue;
    const uint64_t wrong = verdict.different + verdict.missing + verdict.not_deleted;
    std::cout << verdict.table << ": " << verdict.checked << " rows checked, " << wrong << " wrong"
              << (verdict.erased > 0 ? Cat(", ", verdict.erased, " erased") : "") << "\n";
    for (const std::string& problem : verdict.problems) std::cout << "  " << problem << "\n";
  }
  if (json) {
    PrintJson(Json::Object({{"version", result.version},
                            {"in_doubt", result.in_doubt},
                            {"matches", matches},
                            {"tables", tables}}));
  } else if (matches) {
    std::cout << "Version " << result.version << " matches the files\n";
  }
}

Status RunVerify(const VerifyFlags& flags) {
  SHEAF_ASSIGN(const FolderOptions folder, flags.folder.Parse(flags.delta));
  SHEAF_ASSIGN(const Input input, ScanVersionFolder(flags.path, folder));
  SHEAF_ASSIGN(const Verification result,
               VerifyInput({flags.cluster, flags.version, flags.through_routers, flags.model}, input,
                           {.on_progress = ReportOnStderr("checked")}));
  PrintVerdicts(result, flags.json);
  return result.Verdict();
}

}  // namespace

void AddVerifyCommand(Command& parent) {
  auto& flags = parent.MakeFlags<VerifyFlags>();
  Command& command =
      AddModelCommand(parent, "verify", "Compare a served version with a trainer's files, row by row", flags);
  command.Required("PATH", &flags.path, "A version folder or a checkpoint, here or under s3://")
      .Option("--version", &flags.version, "A retained version; by default the newest")
      .Option("--delta", &flags.delta, "The files are a delta, so the tables may hold other rows too")
      .Option("--through-routers", &flags.through_routers, "Read through routers and their caches")
      .OnRun([&flags] { return RunVerify(flags); });
  flags.folder.AddTo(command);
}

}  // namespace sheaf
