#include "bench/trainers.h"

#include <algorithm>
#include <iostream>
#include <iterator>
#include <thread>

#include "base/status.h"
#include "base/subprocess.h"
#include "base/thread.h"
#include "bench/schedule.h"
#include "bench/stream_rows.h"
#include "sheaf/writer.h"

namespace sheaf::bench {
namespace {

Status Publish(Publisher& publisher, const WorkloadSpec& spec, const StreamRows& stream, Time start,
               StreamedDelta& delta) {
  DraftSpec draft{.options = {.allow_shrink = true}};
  draft.options.min_copies = spec.stream->min_copies;
  std::vector<StreamRows::Changes> tables;
  for (size_t table = 0; table < spec.tables.size(); ++table) {
    StreamRows::Changes changes = stream.ChangesOf(delta.number, table);
    if (changes.ids.empty() && changes.deleted.empty()) continue;
    draft.tables.push_back({spec.tables[table].name, TableMode::kPatch, {}, changes.ids.size()});
    delta.rows += changes.ids.size() + changes.deleted.size();
    delta.bytes += changes.rows.size();
    tables.push_back(std::move(changes));
  }
  std::this_thread::sleep_until(start + FromSeconds(delta.due_s));

  delta.began_s = Seconds(Now() - start);
  SHEAF_ASSIGN(const DraftInfo info, publisher.Begin(draft));
  SHEAF_ASSIGN(const std::unique_ptr<PartWriter> part, publisher.OpenPart(info.key, 0));
  delta.opened_s = Seconds(Now() - start);
  for (size_t table = 0; table < tables.size(); ++table) {
    SHEAF_TRY(part->Write(draft.tables[table].name, tables[table].ids, tables[table].rows));
    SHEAF_TRY(part->Delete(draft.tables[table].name, tables[table].deleted));
  }
  SHEAF_TRY(part->Finish());
  delta.uploaded_s = Seconds(Now() - start);
  SHEAF_ASSIGN(const sheaf::Published published, publisher.Commit(info.key));
  delta.returned_s = Seconds(Now() - start);
  delta.version = published.version;
  return {};
}

}  // namespace

// Each writer has its own moment in the period, so some are close together.
std::vector<StreamedDelta> DeltasDue(const WorkloadSpec& spec, Duration length) {
  const StreamSpec& stream = *spec.stream;
  const double periods = Seconds(length) * 1000 / stream.every_ms;
  std::vector<StreamedDelta> deltas;
  for (uint64_t number = 0;; ++number) {
    const uint64_t period = number / stream.writers;
    if (static_cast<double>(period + 1) >= periods) return deltas;
    const double moment = Seeded(spec.recipe->seed, Stream::kDelta, number % stream.writers).Fraction();
    deltas.push_back({.number = number, .due_s = (period + moment) * stream.every_ms / 1000});
  }
}

Result<Training> RunTrainers(const TrainerOrders& orders) {
  const Bytes input = Encode(orders);
  SHEAF_ASSIGN(const ProgramOutput output,
               RunAndCapture({OwnProgramPath(), kTrainersCommand}, AsText(input)));
  Result<std::vector<StreamedDelta>> deltas = Decode<std::vector<StreamedDelta>>(AsBytes(output.out));
  if (!deltas.ok()) return Error(Code::kInternal, "the trainers failed: ", output.err);
  std::ranges::sort(*deltas, {}, &StreamedDelta::version);
  return Training{*std::move(deltas), Seconds(output.cpu)};
}

Status Train() {
  RaiseOpenFileLimit();
  const std::string input(std::istreambuf_iterator<char>(std::cin), {});
  SHEAF_ASSIGN(const TrainerOrders orders, Decode<TrainerOrders>(AsBytes(input)));
  SHEAF_ASSIGN(Workload workload, Workload::Open(orders.workload));
  SHEAF_TRY(workload.SetStream(orders.stream));
  const WorkloadSpec& spec = workload.spec();
  SHEAF_ASSIGN(const StreamRows stream, StreamRows::Of(spec));

  const uint32_t writers = orders.stream.writers;
  std::vector<StreamedDelta> deltas = DeltasDue(spec, orders.length);
  std::vector<std::unique_ptr<Publisher>> publishers(writers);
  for (std::unique_ptr<Publisher>& publisher : publishers) {
    SHEAF_ASSIGN(publisher, Publisher::Connect({.cluster = orders.cluster}));
  }
  const Time start(orders.start);
  std::vector<std::jthread> threads;
  threads.reserve(writers);
  for (uint32_t writer = 0; writer < writers; ++writer) {
    threads.emplace_back([&, writer] {
      for (size_t i = writer; i < deltas.size(); i += writers) {
        deltas[i].failure = i < writers || Now() < start + orders.length
                                ? Publish(*publishers[writer], spec, stream, start, deltas[i])
                                : Status(Code::kDeadlineExceeded, "its writer was still behind at the end");
      }
    });
  }
  threads.clear();
  std::cout << AsText(Encode(deltas)) << std::flush;
  return {};
}

}  // namespace sheaf::bench
