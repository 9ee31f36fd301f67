#include <iostream>

#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/commands/node_probe.h"
#include "cli/commands/publishing.h"
#include "cli/json.h"
#include "client/describe.h"
#include "input/folder_writer.h"
#include "writer/table_scan.h"

namespace sheaf {
namespace {

struct ExportFlags : ClusterFlags {
  std::string out;
  std::optional<uint64_t> version;
};

Result<HeldVersion> Locate(NodeProbe& probe, std::optional<uint64_t> number) {
  SHEAF_ASSIGN(const View view, probe.FetchView());
  SHEAF_ASSIGN(const VersionView* version, ChooseVersion(view, number));
  HeldVersion held{.manifest = version->manifest};
  for (const std::vector<uint32_t>& nodes : version->holders) {
    std::vector<NodeInfo>& holders = held.holders.emplace_back();
    for (const uint32_t node : nodes) holders.push_back(view.nodes[node]);
  }
  return held;
}

Status RunExport(const ExportFlags& flags) {
  if (flags.out.find("://") != std::string::npos)
    return Error(Code::kInvalidArgument, "export writes to a local folder; copy that to ", flags.out);
  const PublisherOptions user = StartPublishing(flags);
  SHEAF_ASSIGN(const ClusterConfig config, ClusterConfig::Load(flags.cluster, flags.model));
  SHEAF_ASSIGN(Security security, Security::Load(config.credentials));
  NodeProbe probe(config, security);
  SHEAF_ASSIGN(HeldVersion held, Locate(probe, flags.version));
  const Manifest manifest = held.manifest;
  const bool in_doubt = probe.in_doubt();
  if (in_doubt) std::cerr << DoubtNotice(manifest.number) << '\n';
  if (manifest.tables.empty()) return Error(Code::kNotFound, "version ", manifest.number, " has no tables");

  // A view waits for every seed, so a new one is fetched only for a table that is in trouble.
  bool located = false;
  const auto locate = [&]() -> Result<HeldVersion> {
    if (!std::exchange(located, true)) return held;
    SHEAF_ASSIGN(held, Locate(probe, manifest.number));
    if (held.manifest.identity == manifest.identity) return held;
    return Error(Code::kConflict, "the cluster now has another version ", manifest.number);
  };
  const auto poll = [&] { return user.interrupted() ? Error(Code::kCancelled, "interrupted") : Status(); };
  TableScanner scanner(std::move(security),
                       {.locate = locate, .patience = user.patience, .poll = poll, .job = Uid::New()});

  uint64_t done = 0;
  uint64_t total = 0;
  for (const TableEntry& table : manifest.tables) total += table.rows;
  ProgressMeter meter("exported");
  const auto fill = [&](const TableEntry& table, const RowSink& sink) {
    located = false;
    return scanner.Scan(table.name, TableScanner::Content::kRows, [&](const RecordBatch& batch) {
      meter.Update(done += batch.upserts(), total);
      return sink(batch.ids, batch.rows);
    });
  };
  const Status written = WriteVersionFolder(flags.out, manifest, fill);
  scanner.EndJob();
  SHEAF_TRY(written);
  meter.EndLine();
  if (flags.json) {
    PrintJson(Json::Object({{"version", manifest.number}, {"in_doubt", in_doubt}, {"rows", total}}));
  } else {
    std::cout << "Exported version " << manifest.number << ", " << total << " rows, to " << flags.out << "\n";
  }
  return {};
}

}  // namespace

void AddExportCommand(Command& parent) {
  auto& flags = parent.MakeFlags<ExportFlags>();
  AddModelCommand(parent, "export", "Write a served version as a folder that publish takes", flags)
      .Required("OUT", &flags.out, "A new or empty folder")
      .Option("--version", &flags.version, "A retained version; by default the newest")
      .OnRun([&flags] { return RunExport(flags); });
}

}  // namespace sheaf
