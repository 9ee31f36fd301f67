#include "ingest/verify.h"

#include <algorithm>
#include <iostream>

#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/commands/publishing.h"
#include "cli/json.h"
#include "ingest/version_folder.h"

namespace sheaf {
namespace {

struct VerifyFlags : ClusterFlags {
  std::string path;
  FolderFlags folder;
  std::optional<uint64_t> version;
  bool delta = false;
  bool through_routers = false;
};

void PrintVerdicts(uint64_t version, bool matches, const std::vector<TableVerdict>& verdicts, bool json) {
  Json tables = Json::Array();
  for (const TableVerdict& verdict : verdicts) {
    tables.Push(Json::Object({{"name", verdict.table},
                              {"checked", verdict.checked},
                              {"different", verdict.different},
                              {"missing", verdict.missing},
                              {"not_deleted", verdict.not_deleted},
                              {"extra", verdict.extra},
                              {"problems", verdict.problems}}));
    if (json) continue;
    const uint64_t wrong = verdict.different + verdict.missing + verdict.not_deleted;
    std::cout << verdict.table << ": " << verdict.checked << " rows checked, " << wrong << " wrong\n";
    for (const std::string& problem : verdict.problems) std::cout << "  " << problem << "\n";
  }
  if (json) {
    PrintJson(Json::Object({{"version", version}, {"matches", matches}, {"tables", tables}}));
  } else if (matches) {
    std::cout << "Version " << version << " matches the files\n";
  }
}

Status RunVerify(const VerifyFlags& flags) {
  SHEAF_ASSIGN(const FolderOptions folder, flags.folder.Parse(flags.delta));
  SHEAF_ASSIGN(const std::vector<TableFiles> tables, ScanVersionFolder(flags.path, folder));
  // Routers' samples steer the planner, and a scan of every row is no ranker's traffic.
  SHEAF_ASSIGN(const auto client,
               Client::Connect({.cluster = flags.cluster, .direct = !flags.through_routers, .cache = false}));
  uint64_t version = flags.version.value_or(0);
  if (!flags.version) {
    SHEAF_ASSIGN(const VersionInfo newest, client->Describe());
    version = newest.version;
  }

  Progress progress;
  for (const TableFiles& table : tables) progress.total += table.rows + table.deletes;
  ProgressMeter meter("checked");
  const VerifyOptions options{.delta = flags.delta, .on_checked = [&](uint64_t records) {
                                meter.Update(progress.done += records, progress.total);
                              }};
  SHEAF_ASSIGN(const std::vector<TableVerdict> verdicts,
               VerifyTables(*client->Snapshot(version), tables, options));
  meter.EndLine();

  const auto wrong =
      std::ranges::find_if(verdicts, [](const TableVerdict& table) { return !table.problems.empty(); });
  PrintVerdicts(version, wrong == verdicts.end(), verdicts, flags.json);
  if (wrong == verdicts.end()) return {};
  return Error(Code::kConflict, "version ", version, " differs from the files: table ", wrong->table, ": ",
               wrong->problems[0]);
}

}  // namespace

void AddVerifyCommand(Command& parent) {
  auto& flags = parent.MakeFlags<VerifyFlags>();
  Command& command = AddClusterCommand(parent, "verify",
                                       "Compare a served version with a trainer's files, row by row", flags);
  command.Required("PATH", &flags.path, "A version folder, or a safetensors file")
      .Option("--version", &flags.version, "A retained version; by default the newest")
      .Option("--delta", &flags.delta, "The files are a delta, so the tables may hold other rows too")
      .Option("--through-routers", &flags.through_routers, "Read through routers and their caches")
      .OnRun([&flags] { return RunVerify(flags); });
  flags.folder.AddTo(command);
}

}  // namespace sheaf
