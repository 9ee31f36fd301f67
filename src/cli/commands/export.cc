#include "writer/export.h"

#include <iostream>

#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/commands/node_probe.h"
#include "cli/commands/publishing.h"
#include "cli/json.h"
#include "client/describe.h"
#include "writer/fetch_rows.h"
#include "writer/reading.h"

namespace sheaf {
namespace {

struct ExportFlags : ClusterFlags {
  std::string out;
  std::optional<uint64_t> version;
  std::optional<uint64_t> since;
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

struct VersionBeingRead {
  HeldVersion held;
  std::unique_ptr<Reading> reading;
};

Result<VersionBeingRead> BeginReading(const ClusterConfig& config, NodeProbe& probe,
                                      std::optional<uint64_t> number) {
  VersionBeingRead version;
  const auto choose = [&]() -> Result<uint64_t> {
    SHEAF_ASSIGN(version.held, Locate(probe, number));
    return version.held.manifest.number;
  };
  const auto notice = [](const std::string& text) { std::cerr << text << '\n'; };
  SHEAF_ASSIGN(version.reading, Reading::Begin(config, choose, notice));
  return version;
}

// A view waits for every seed, so a new one is fetched only for a table that is in trouble.
TableScanner::Options ScanOf(const HeldVersion& held, NodeProbe& probe, const PublisherOptions& user) {
  const auto locate = [&, is_first = true]() mutable -> Result<HeldVersion> {
    if (std::exchange(is_first, false)) return held;
    SHEAF_ASSIGN(HeldVersion again, Locate(probe, held.manifest.number));
    if (again.manifest.identity == held.manifest.identity) return again;
    return Error(Code::kConflict, "the cluster now has another version ", held.manifest.number);
  };
  const auto poll = [&] { return user.interrupted() ? Error(Code::kCancelled, "interrupted") : Status(); };
  return {.locate = locate, .patience = user.patience, .poll = poll, .job = Uid::New()};
}

Result<Exported> ExportSince(const ExportFlags& flags, const HeldVersion& base, ScannedVersion version,
                             NodeProbe& probe, const Security& security, const PublisherOptions& user) {
  SHEAF_ASSIGN(const auto client, ConnectForFetching(flags.cluster, flags.model, user.interrupted));
  TableScanner scanner(security, ScanOf(base, probe, user));
  Result<Exported> exported = ExportChanges(flags.out, {base.manifest, scanner}, version,
                                            *client->Snapshot(version.manifest.number), user);
  scanner.EndJob();
  return exported;
}

Status RunExport(const ExportFlags& flags) {
  if (flags.out.find("://") != std::string::npos)
    return Error(Code::kInvalidArgument, "export writes to a local folder; copy that to ", flags.out);
  PublisherOptions user = StartPublishing(flags);
  user.on_progress = ReportOnStderr(flags.since ? "compared" : "exported");
  SHEAF_ASSIGN(const ClusterConfig config, ClusterConfig::Load(flags.cluster, flags.model));
  SHEAF_ASSIGN(const Security security, Security::Load(config.credentials));
  NodeProbe probe(config, security);
  VersionBeingRead base;
  if (flags.since) {
    SHEAF_ASSIGN(base, BeginReading(config, probe, flags.since));
  }
  SHEAF_ASSIGN(const VersionBeingRead version, BeginReading(config, probe, flags.version));
  const HeldVersion& held = version.held;
  const Manifest& manifest = held.manifest;
  const bool in_doubt = probe.in_doubt();
  if (in_doubt) std::cerr << DoubtNotice(manifest.number) << '\n';
  if (manifest.tables.empty()) return Error(Code::kNotFound, "version ", manifest.number, " has no tables");

  TableScanner scanner(security, ScanOf(held, probe, user));
  const Result<Exported> exported =
      flags.since ? ExportSince(flags, base.held, {manifest, scanner}, probe, security, user)
                  : ExportVersion(flags.out, {manifest, scanner}, user);
  scanner.EndJob();
  user.on_progress = nullptr;  // That ends its line.
  SHEAF_TRY(exported.status());
  if (flags.json) {
    Json json =
        Json::Object({{"version", manifest.number}, {"in_doubt", in_doubt}, {"rows", exported->rows}});
    if (flags.since) json.Set("since", flags.since).Set("deletes", exported->deletes);
    PrintJson(json);
  } else {
    std::cout << "Exported version " << manifest.number << ", " << exported->rows << " rows"
              << (flags.since ? Cat(" and ", exported->deletes, " deletes since version ", *flags.since) : "")
              << ", to " << flags.out << "\n";
  }
  return {};
}

}  // namespace

void AddExportCommand(Command& parent) {
  auto& flags = parent.MakeFlags<ExportFlags>();
  AddModelCommand(parent, "export", "Write a served version as a folder that publish takes", flags)
      .Required("OUT", &flags.out, "A new or empty folder")
      .Option("--version", &flags.version, "A retained version; by default the newest")
      .Option("--since", &flags.since,
              "Write only what differs from this retained version, for publish --delta")
      .OnRun([&flags] { return RunExport(flags); });
}

}  // namespace sheaf
