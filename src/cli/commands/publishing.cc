#include "cli/commands/publishing.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <iostream>

#include "base/status.h"
#include "base/thread.h"
#include "cli/json.h"

namespace sheaf {
namespace {

// The idle class would starve the publish on a saturated machine (journal/publisher-priority.md).
constexpr int kNiceness = 10;
constexpr Duration kQuietStart = 1s;
constexpr Duration kRedrawPeriod = 200ms;
constexpr Duration kLogPeriod = 5s;

std::atomic<bool> stop_requested = false;

Result<uint32_t> ParseDim(std::string_view text) {
  const std::optional<uint32_t> dim = ParseNumber<uint32_t>(text);
  if (dim.value_or(0) == 0) return Error(Code::kInvalidArgument, "\"", text, "\" is not a dimension");
  return *dim;
}

// Each value is "VALUE" or "TABLE=VALUE".
template <typename T>
Result<PerTable<T>> ParsePerTable(std::string_view flag, const std::vector<std::string>& values,
                                  Result<T> (*parse)(std::string_view)) {
  PerTable<T> settings;
  for (const std::string& text : values) {
    const size_t equals = text.find('=');
    const Result<T> value = parse(std::string_view(text).substr(equals + 1));
    if (!value.ok()) return value.status().Within(flag);
    const bool repeated = equals == std::string::npos
                              ? std::exchange(settings.all, *value).has_value()
                              : !settings.named.emplace(text.substr(0, equals), *value).second;
    if (repeated) return Error(Code::kInvalidArgument, flag, " ", text, " repeats an earlier ", flag);
  }
  return settings;
}

std::string_view TakeField(std::string_view& rest, char separator) {
  const std::string_view field = rest.substr(0, rest.find(separator));
  rest.remove_prefix(std::min(field.size() + 1, rest.size()));
  return field;
}

}  // namespace

Result<TableSpec> ParseTable(std::string_view text, bool delta) {
  std::string_view rest = text;
  TableSpec table{.name = std::string(TakeField(rest, '=')),
                  .mode = delta ? TableMode::kPatch : TableMode::kReplace};
  if (delta && rest.empty()) return table;
  table.shape.dim = ParseNumber<uint32_t>(TakeField(rest, ',')).value_or(0);
  const std::string_view type = TakeField(rest, ',');
  const std::optional<uint64_t> rows = rest.empty() ? 0 : ParseNumber<uint64_t>(rest);
  if (table.shape.dim == 0 || !rows) {
    return Error(Code::kInvalidArgument, "\"", text,
                 "\" is not NAME=DIM,TYPE[,ROWS], such as user=32,float16");
  }
  SHEAF_ASSIGN(table.shape.type, ParseElementType(type));
  table.expected_rows = *rows;
  return table;
}

void FolderFlags::AddTo(Command& command) {
  command
      .Option("--dtype", &types,
              "[TABLE=]TYPE: what untyped files hold, such as bfloat16 or int8_rowwise. Never converts")
      .Option("--cast", &casts,
              "[TABLE=]TYPE: convert floats to float32, float16, bfloat16, int8_rowwise or int4_rowwise, as "
              "PyTorch does")
      .Option("--check", &check, "finite: refuse a row with a NaN or an infinity")
      .Option("--dim", &dims, "[TABLE=]N: the dimension of HugeCTR's emb_vector files")
      .Option("--table", &tables,
              "NAME[=SOURCE]: read only this table from PATH, or rename it; may have a * or be repeated")
      .Option("--numbered", &numbered, "In each table without IDs, row i has ID i, whatever lies beside it")
      .Option("--skip", &skip, "PATTERN: pass over files, folders and tensors so named; may be repeated");
}

Result<FolderOptions> FolderFlags::Parse(bool delta) const {
  FolderOptions options{.delta = delta,
                        .only = {tables.begin(), tables.end()},
                        .skip = {skip.begin(), skip.end()},
                        .numbered = numbered};
  SHEAF_ASSIGN(options.types, ParsePerTable("--dtype", types, ParseElementType));
  SHEAF_ASSIGN(options.dims, ParsePerTable("--dim", dims, ParseDim));
  SHEAF_ASSIGN(options.casts, ParsePerTable("--cast", casts, ParseElementType));
  if (check && check != "finite")
    return Error(Code::kInvalidArgument, "--check takes finite, not \"", *check, "\"");
  options.check_finite = check.has_value();
  return options;
}

Result<Metadata> ParseMetadata(const std::vector<std::string>& pairs) {
  Metadata meta;
  for (const std::string& pair : pairs) {
    const size_t equals = pair.find('=');
    if (equals == std::string::npos)
      return Error(Code::kInvalidArgument, "--meta takes KEY=VALUE, not ", pair);
    if (!meta.emplace(pair.substr(0, equals), pair.substr(equals + 1)).second)
      return Error(Code::kInvalidArgument, "--meta ", pair, " repeats an earlier key");
  }
  return meta;
}

void AddPublishFlags(Command& command, PublishOptions& options, std::vector<std::string>& meta) {
  command.Option("--label", &options.label, "Free text, shown beside the version")
      .Option("--meta", &meta, "KEY=VALUE: metadata that readers of the version can see; may be repeated")
      .Option("--hold", &options.hold,
              "Do not make the version current: it is read by number until it is promoted")
      .Option("--base", &options.base, "Fail if a table that this touches has changed since version N")
      .Option("--replay-since", &options.replay_since,
              "Keep what deltas have changed since this retained version, on top of a rebuild")
      .Option("--writer", &options.writer,
              "Tells writers apart, each of which must give --base once after a rollback")
      .Option("--min-copies", &options.min_copies,
              "2: wait for no repair, and let the third copy follow. 3: fail rather than settle for two")
      .Option("--retire-early", &options.retire_early,
              "If the nodes lack room, first retire the version that the commit would")
      .Option("--lanes", &options.lanes, "Fix the lane count, when replacing every table; 0 for automatic")
      .Option("--shards", &options.shards,
              "Take this shard count, when replacing every table; spares fill new seats")
      .Option("--whole-lanes", &options.whole_lanes, kWholeLanesHelp)
      .Option("--like", &options.like,
              "The model whose input new tables are held to; by default the newest whose name differs only "
              "in digits")
      .Option("--allow-shrink", &options.allow_shrink,
              "Let a table lose more than half of its rows, or both files and rows")
      .Option("--allow-reshape", &options.allow_reshape, "Let a table change its dimension or element type")
      .Option("--allow-numbering", &options.allow_numbering,
              "Let rows numbered from 0 replace a table that has IDs")
      .Option("--allow-similar-names", &options.allow_similar_names,
              "Add a table that looks like a served one under another name");
}

ProgressMeter::ProgressMeter(std::string verb)
    : verb_(std::move(verb)), terminal_(isatty(STDERR_FILENO) != 0), next_(start_ + kQuietStart) {}

void ProgressMeter::Update(uint64_t done, uint64_t total) {
  const Time now = Now();
  if (total == 0 || (now < next_ && !(shown_ && done == total))) return;
  next_ = now + (terminal_ ? kRedrawPeriod : kLogPeriod);
  const auto rate = static_cast<uint64_t>(static_cast<double>(done) / Seconds(now - start_));
  std::cerr << Cat(terminal_ ? "\r\033[K" : "", verb_, " ", done, " of ", total, " rows (",
                   done * 100 / total, "%, ", rate, " rows/s)", terminal_ ? "" : "\n");
  shown_ = true;
  line_open_ = terminal_;
}

void ProgressMeter::Say(std::string_view text) {
  EndLine();
  std::cerr << Cat(text, "\n");
}

void ProgressMeter::EndLine() {
  if (std::exchange(line_open_, false)) std::cerr << "\n";
}

std::function<void(const Progress&)> ReportOnStderr(std::string verb) {
  return [meter = std::make_shared<ProgressMeter>(std::move(verb))](const Progress& progress) {
    if (progress.stage == Progress::Stage::kWriting) meter->Update(progress.done, progress.total);
    if (progress.stage == Progress::Stage::kNotice) meter->Say(progress.notice);
    if (progress.stage == Progress::Stage::kCommitting && meter->shown()) meter->Say("committing");
  };
}

PublisherOptions StartPublishing(const ClusterFlags& flags) {
  RunInShortTurns(kNiceness);
  CatchStopSignalsOnce();
  return {.cluster = flags.cluster,
          .on_progress = ReportOnStderr("sent"),
          .interrupted = StopRequested,
          .model = flags.model};
}

void CatchStopSignalsOnce() {
  struct sigaction action{};
  action.sa_handler = [](int) { stop_requested = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

bool StopRequested() { return stop_requested; }

void PrintPublished(const ClusterFlags& flags, const Published& published) {
  if (published.repeated)
    std::cerr << "an earlier attempt with this key made this version; nothing new was published\n";
  if (!flags.json || published.erased_rows == 0) return PrintVersion(flags, published.version);
  PrintJson(Json::Object({{"version", published.version}, {"erased_rows", published.erased_rows}}));
}

}  // namespace sheaf
