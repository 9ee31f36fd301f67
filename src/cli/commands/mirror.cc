#include "mirror/mirror.h"

#include <iostream>

#include "base/metrics.h"
#include "cli/commands/commands.h"
#include "cli/commands/publishing.h"
#include "cli/json.h"
#include "http/endpoint.h"

namespace sheaf {
namespace {

constexpr Duration kMetricsPeriod = 100ms;

struct MirrorFlags : ClusterFlags {
  MirrorOptions options;
  std::string http;
};

void ExportMetrics(EventLoop& loop, const Mirror& mirror, const std::string& model) {
  const std::string label = Label("model", model);
  const auto gauge = [&](std::string_view name, std::string_view help, auto value) {
    ReplaceGauges(name, help, {{label, static_cast<double>(value)}});
  };
  gauge("sheaf_mirror_lag_seconds",
        "How long ago the copy's version was last known to be the source's current one.",
        Seconds(mirror.source().lag()));
  gauge("sheaf_mirror_source_version", "The source's newest version.", mirror.source().newest());
  gauge("sheaf_mirror_copied_version", "The source's version that the copy has.", mirror.copied_version());
  ReplaceCounters("sheaf_mirror_bytes_total", "IDs, rows and checksums that came from the source.",
                  {{label, mirror.moved().bytes}});
  ReplaceCounters("sheaf_mirror_failures_total", "Attempts that failed.", {{label, mirror.failures()}});
  loop.After(kMetricsPeriod, [&] { ExportMetrics(loop, mirror, model); });
}

Status RunMirror(const MirrorFlags& flags) {
  MirrorOptions options = flags.options;
  options.source = flags.cluster;
  options.model = flags.model;
  options.interrupted = StartPublishing(flags).interrupted;
  options.notice = [](const std::string& text) { std::cerr << Cat(text, '\n'); };
  SHEAF_ASSIGN(const std::unique_ptr<Mirror> mirror, Mirror::Connect(std::move(options)));
  EventLoop loop("http");
  loop.Call([&] { ExportMetrics(loop, *mirror, flags.model); });
  SHEAF_ASSIGN(const std::unique_ptr<HttpEndpoint> endpoint, HttpEndpoint::Start(loop, flags.http, {}));
  if (endpoint) std::cerr << Cat("metrics are at http://", endpoint->address(), "/metrics\n");

  SHEAF_ASSIGN(const Mirrored mirrored, mirror->Run());
  const Moved& moved = mirror->moved();
  if (flags.json) {
    const Json source =
        Json::Object({{"cluster", mirrored.source_cluster}, {"version", mirrored.source_version}});
    PrintJson(Json::Object({{"version", mirrored.version},
                            {"source", mirrored.version != 0 ? source : Json()},
                            {"rows", moved.rows.load()},
                            {"deletes", moved.deletes.load()},
                            {"bytes", moved.bytes.load()}}));
  } else if (mirrored.version != 0) {
    std::cout << "Version " << mirrored.version << " is a copy of " << mirrored.source_cluster << ':'
              << mirrored.source_version << ". Moved " << moved.rows << " rows and " << moved.deletes
              << " deletes.\n";
  }
  return {};
}

}  // namespace

void AddMirrorCommand(Command& parent) {
  auto& flags = parent.MakeFlags<MirrorFlags>();
  MirrorOptions& options = flags.options;
  AddModelCommand(parent, "mirror", "Copy a model to another cluster; run it beside that one", flags)
      .Required("--to", &options.copy, "The copy's client configuration, or its local folder")
      .Option("--follow", &options.follows, "Keep the copy current, until it is stopped")
      .Option("--overwrite", &options.overwrites, "Replace what others have published to the copy")
      .Option("--streams", &options.streams, "How many parts of a large version to carry at once")
      .Option("--min-copies", &options.min_copies, "For the copy's versions, as in publish")
      .Option("--http", &flags.http, "HOST:PORT: serve /metrics, with the lag")
      .OnRun([&flags] { return RunMirror(flags); });
}

}  // namespace sheaf
