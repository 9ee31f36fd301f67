#include "shard/witness.h"

#include <utility>

#include "shard/shard_metrics.h"

namespace sheaf {
namespace {

constexpr Duration kWriteRetryDelay = 500ms;

}  // namespace

Witness::Witness(NodeContext& context, Env& env, std::function<void()> on_change)
    : context_(context), env_(env), on_change_(std::move(on_change)) {}

Status Witness::Load() {
  const Result<std::string> content = ReadCheckedFile(env_, kFileName);
  const Result<Record> record = content.ok() ? Decode<Record>(AsBytes(*content)) : content.status();
  if (record.ok()) {
    taken_ = synced_ = *record;
    return {};
  }
  if (record.status().code() == Code::kCorrupt) {
    ShardMetrics::Get().corruptions.Add();
    context_.host.Warn(Cat("the witness record is damaged, so this counts as a new disk: ", record.status()));
  } else if (record.status().code() != Code::kNotFound) {
    return record.status();
  }
  BeginAgain();
  return {};
}

// Nothing is written until a leader asks for a promise.
void Witness::BeginAgain() {
  taken_ = {.state = {.disk = Uid::New(context_.random)}};
  synced_ = {};
}

bool Witness::Promise(Ballot ballot) {
  if (!taken_.state.Promise(ballot)) return false;
  Write();
  return true;
}

bool Witness::Store(const Bytes& encoded, const CatalogStamp& in_force) {
  const Result<Catalog> catalog = ReadCatalog(encoded.span());
  if (!catalog.ok() || !taken_.state.Store(*catalog, context_.name(), in_force)) return false;
  taken_.catalog = encoded;
  Write();
  return true;
}

void Witness::Join(const Uid& cluster) {
  const Uid& witnessed = taken_.state.stored.cluster;
  if (!cluster.empty() && !witnessed.empty() && witnessed != cluster) BeginAgain();
}

void Witness::Write() {
  if (std::exchange(writing_, true)) return;
  context_.host.Compute(
      Lane::kCatalog,
      [&env = env_, record = Encode(taken_)] { return WriteCheckedFile(env, kFileName, AsText(record)); },
      [this, record = taken_](const Status& status) { OnWritten(record, status); });
}

void Witness::OnWritten(const Record& record, const Status& status) {
  if (!std::exchange(failing_, !status.ok()) && failing_)
    context_.host.Warn(Cat("cannot store the witness record: ", status));
  const auto go_on = [this] {
    writing_ = false;
    if (failing_ || synced_.state != taken_.state) Write();
  };
  if (failing_) {
    context_.host.After(kWriteRetryDelay, go_on);
  } else {
    synced_ = record;
    go_on();
  }
  on_change_();
}

}  // namespace sheaf
