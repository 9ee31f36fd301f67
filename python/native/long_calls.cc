#include "long_calls.h"

#include "base/clock.h"

namespace sheaf::python {
namespace {

constexpr Duration kProgressPeriod = 100ms;

void LogNotice(const Progress& progress) {
  if (progress.stage != Progress::Stage::kNotice) return;
  const WithGil held;
  if (PyErr_Occurred() != nullptr) return;
  try {
    nb::module_::import_("logging").attr("getLogger")("sheaf").attr("warning")("%s", Text(progress.notice));
  } catch (nb::python_error& error) {
    error.restore();
  }
}

}  // namespace

void RaisePending(const Status& status, uint64_t version_made) {
  // Before Python 3.12, one that was raised from C, as Ctrl-C's is, has no instance yet.
  PyObject* type = nullptr;
  PyObject* value = nullptr;
  PyObject* traceback = nullptr;
  PyErr_Fetch(&type, &value, &traceback);
  PyErr_NormalizeException(&type, &value, &traceback);
  PyErr_Restore(type, value, traceback);
  nb::python_error pending;
  if (version_made != 0 || status.code() == Code::kUnknownOutcome) {
    const std::string note = status.ok() ? Cat("version ", version_made, " was published") : status.message();
    pending.value().attr("add_note")(Text(note));
  }
  throw nb::python_error(std::move(pending));
}

std::function<void(const Progress&)> ReportTo(nb::handle on_progress) {
  return [on_progress, next = Time()](const Progress& progress) mutable {
    LogNotice(progress);
    if (progress.stage != Progress::Stage::kWriting || (Now() < next && progress.done < progress.total))
      return;
    next = Now() + kProgressPeriod;
    const WithGil held;
    if (PyErr_Occurred() != nullptr) return;
    try {
      on_progress(progress.done, progress.total);
    } catch (nb::python_error& error) {
      error.restore();
    }
  };
}

PublisherOptions OptionsFor(const Target& target) {
  const auto& [cluster, model, patience_ms] = target;
  return {.cluster = cluster,
          .patience = std::chrono::ceil<std::chrono::milliseconds>(FromMilliseconds(patience_ms)),
          .on_progress = LogNotice,
          .interrupted = Interrupted,
          .model = model};
}

PublishOptions OptionsOf(const OptionFields& fields) {
  const auto& [key, label, base, shrink, reshape, numbering, similar_names, hold, meta, like, writer,
               min_copies, retire_early, lanes, whole_lanes, shards, replay_since] = fields;
  return {.key = key,
          .label = label,
          .base = base,
          .lanes = lanes,
          .allow_shrink = shrink,
          .allow_reshape = reshape,
          .allow_numbering = numbering,
          .allow_similar_names = similar_names,
          .hold = hold,
          .meta = meta,
          .like = like,
          .writer = writer,
          .min_copies = min_copies,
          .retire_early = retire_early,
          .whole_lanes = whole_lanes,
          .shards = shards,
          .replay_since = replay_since};
}

}  // namespace sheaf::python
