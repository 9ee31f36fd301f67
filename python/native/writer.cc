// Publishing. Every call releases the GIL, and takes it back a few times a second to notice Ctrl-C.
#include "sheaf/writer.h"

#include <nanobind/ndarray.h>
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/set.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "bindings.h"
#include "input/version_folder.h"
#include "writer/begin_request.h"
#include "writer/control_link.h"
#include "writer/dry_run.h"

namespace sheaf::python {
namespace {

using Ids = nb::ndarray<const uint64_t, nb::ndim<1>, nb::c_contig, nb::device::cpu>;
using Rows = nb::ndarray<const uint8_t, nb::ndim<2>, nb::c_contig, nb::device::cpu>;
// Name, mode, dimension, element type and expected rows.
using TableFields = std::tuple<std::string, uint8_t, uint32_t, uint8_t, uint64_t>;
// Key, label, base, and whether a table may shrink.
using OptionFields = std::tuple<std::string, std::string, std::optional<uint64_t>, bool>;

constexpr Duration kProgressPeriod = 100ms;

// Runs Python's signal handlers. An exception of theirs stays pending on this thread, for RunWithoutGil.
bool Interrupted() {
  const nb::gil_scoped_acquire held;
  return PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0;
}

void LogNotice(const Progress& progress) {
  if (progress.stage != Progress::Stage::kNotice) return;
  const nb::gil_scoped_acquire held;
  const nb::error_scope pending;
  nb::module_::import_("logging").attr("getLogger")("sheaf").attr("warning")("%s", Text(progress.notice));
}

// Returns what `work` does, or raises its failure.
template <class Work>
auto RunWithoutGil(Work work) {
  auto result = WithoutGil(work);
  if (PyErr_Occurred() != nullptr) throw nb::python_error();
  RaiseIfFailed(StatusOf(result));
  return result;
}

// Lets Python's threads share an object that takes one caller at a time.
template <class Object>
class Serial {
 public:
  explicit Serial(std::unique_ptr<Object> object) : object_(std::move(object)) {}
  Serial(const Serial&) = delete;
  Serial& operator=(const Serial&) = delete;
  ~Serial() {
    // After a fork the object's threads are gone, and its destructor would wait for them for ever.
    if (guard_.forked()) std::ignore = object_.release();
  }

  template <class Work>
  auto Run(Work work) {
    guard_.RaiseIfForked();
    return RunWithoutGil([&] {
      const std::lock_guard lock(mutex_);
      return work(*object_);
    });
  }

 private:
  ProcessGuard guard_;
  std::mutex mutex_;
  std::unique_ptr<Object> object_;  // guarded by mutex_
};

using SharedPublisher = Serial<Publisher>;
using SharedPart = Serial<PartWriter>;

PublisherOptions OptionsFor(std::string cluster, double patience_ms) {
  return {.cluster = std::move(cluster),
          .patience = std::chrono::ceil<std::chrono::milliseconds>(FromMilliseconds(patience_ms)),
          .on_progress = LogNotice,
          .interrupted = Interrupted};
}

PublishOptions OptionsOf(const OptionFields& fields) {
  const auto& [key, label, base, allow_shrink] = fields;
  return {.key = key, .label = label, .base = base, .allow_shrink = allow_shrink};
}

DraftSpec SpecOf(const std::vector<TableFields>& tables, uint32_t parts, const OptionFields& options) {
  DraftSpec spec{.parts = parts, .options = OptionsOf(options)};
  for (const auto& [name, mode, dim, type, rows] : tables) {
    spec.tables.push_back({name, TableMode{mode}, {dim, ElementType{type}}, rows});
  }
  return spec;
}

void Connect(SharedPublisher* self, std::string cluster, double patience_ms) {
  new (self) SharedPublisher(ValueOrRaise(Publisher::Connect(OptionsFor(std::move(cluster), patience_ms))));
}

nb::tuple Begin(SharedPublisher& self, const std::vector<TableFields>& tables, uint32_t parts,
                const OptionFields& options) {
  const DraftSpec spec = SpecOf(tables, parts, options);
  const DraftInfo draft = *self.Run([&](Publisher& publisher) { return publisher.Begin(spec); });
  return nb::make_tuple(draft.key, draft.published);
}

// For each table: its name, the action, its shape, its rows now, the writes and the deletes.
nb::list DryRunOf(const PublisherOptions& options, const BeginDraft& request) {
  const DryRun planned = *RunWithoutGil([&]() -> Result<DryRun> {
    SHEAF_ASSIGN(const ClusterConfig cluster, ClusterConfig::Load(options.cluster));
    SHEAF_ASSIGN(const auto link, ControlLink::Connect(cluster, options));
    return TryWithoutPublishing(link->control(), request);
  });
  nb::list changes;
  for (const PlannedChange& change : planned.changes) {
    changes.append(nb::make_tuple(Text(change.table), Text(change.action), ShapeText(change.shape),
                                  change.rows_now, change.writes, change.deletes));
  }
  return changes;
}

nb::list DryRunOfDraft(std::string cluster, double patience_ms, const std::vector<TableFields>& tables,
                       std::map<std::string, uint64_t> deletes, const OptionFields& options) {
  BeginDraft request = MakeBeginRequest(SpecOf(tables, 1, options));
  for (TableChange& table : request.tables) table.deletes = deletes[table.name];
  return DryRunOf(OptionsFor(std::move(cluster), patience_ms), request);
}

// The name "" stands for all tables.
template <class To, class From>
PerTable<To> PerTableOf(const std::map<std::string, From>& values) {
  PerTable<To> settings;
  for (const auto& [table, value] : values) {
    if (table.empty()) {
      settings.all = To{value};
    } else {
      settings.named[table] = To{value};
    }
  }
  return settings;
}

// A trainer's files, and the tables to drop with their publish.
class Files {
 public:
  Files(std::string path, bool delta, const std::map<std::string, uint8_t>& types,
        const std::map<std::string, uint32_t>& dims, std::set<std::string> only,
        std::vector<std::string> drop)
      : path_(std::move(path)),
        folder_{delta, PerTableOf<ElementType>(types), PerTableOf<uint32_t>(dims), std::move(only)},
        drop_(std::move(drop)) {}

  nb::list Try(std::string cluster, double patience_ms, const OptionFields& options) const {
    auto input = RunWithoutGil([&] { return ScanVersionFolder(path_, folder_); });
    input->drop = drop_;
    return DryRunOf(OptionsFor(std::move(cluster), patience_ms),
                    MakeBeginRequest(*input, OptionsOf(options)));
  }

  uint64_t Publish(std::string cluster, double patience_ms, const OptionFields& options,
                   nb::handle on_progress) const {
    PublisherOptions reporting = OptionsFor(std::move(cluster), patience_ms);
    reporting.on_progress = [on_progress, next = Time()](const Progress& progress) mutable {
      LogNotice(progress);
      if (progress.stage != Progress::Stage::kWriting || (Now() < next && progress.done < progress.total))
        return;
      next = Now() + kProgressPeriod;
      const nb::gil_scoped_acquire held;
      if (PyErr_Occurred() != nullptr) return;
      try {
        on_progress(progress.done, progress.total);
      } catch (nb::python_error& error) {
        error.restore();  // It stops the publish, as Ctrl-C does.
      }
    };
    return RunWithoutGil([&]() -> Result<Published> {
             SHEAF_ASSIGN(const auto publisher, Publisher::Connect(reporting));
             return publisher->PublishFolder(path_, folder_, OptionsOf(options), drop_);
           })
        ->version;
  }

 private:
  std::string path_;
  FolderOptions folder_;
  std::vector<std::string> drop_;
};

SharedPart* OpenPart(SharedPublisher& self, const std::string& key, uint32_t part) {
  return new SharedPart(*self.Run([&](Publisher& publisher) { return publisher.OpenPart(key, part); }));
}

uint64_t Commit(SharedPublisher& self, const std::string& key) {
  return self.Run([&](Publisher& publisher) { return publisher.Commit(key); })->version;
}

void Cancel(SharedPublisher& self, const std::string& key) {
  std::ignore = self.Run([&](Publisher& publisher) { return publisher.Cancel(key); });
}

// The bytes alone cannot tell float16 from bfloat16, or 4 x 8 values from 2 x 16.
void Write(SharedPart& self, const std::string& table, const Ids& ids, const Rows& rows, uint32_t dim,
           uint8_t type) {
  const TableShape given{dim, ElementType{type}};
  std::ignore = self.Run([&](PartWriter& part) {
    SHEAF_ASSIGN(const TableShape shape, part.ShapeOf(table));
    if (shape != given) {
      return Error(Code::kInvalidArgument, "table '", table, "' has rows of ", shape.dim, " x ",
                   ElementTypeName(shape.type), ", not ", given.dim, " x ", ElementTypeName(given.type));
    }
    return part.Write(table, {ids.data(), ids.size()}, std::as_bytes(std::span(rows.data(), rows.size())));
  });
}

void Delete(SharedPart& self, const std::string& table, const Ids& ids) {
  std::ignore = self.Run([&](PartWriter& part) { return part.Delete(table, {ids.data(), ids.size()}); });
}

void Finish(SharedPart& self) {
  std::ignore = self.Run([](PartWriter& part) { return part.Finish(); });
}

}  // namespace

void BindWriter(nb::module_& module) {
  module.def("dry_run", DryRunOfDraft);

  nb::class_<Files>(module, "Files")
      .def(
          nb::init<std::string, bool, const std::map<std::string, uint8_t>&,
                   const std::map<std::string, uint32_t>&, std::set<std::string>, std::vector<std::string>>())
      .def("dry_run", &Files::Try)
      .def("publish", &Files::Publish);

  nb::class_<SharedPublisher>(module, "Publisher")
      .def("__init__", Connect)
      .def("begin", Begin)
      .def("open_part", OpenPart, nb::rv_policy::take_ownership)
      .def("commit", Commit)
      .def("cancel", Cancel);

  nb::class_<SharedPart>(module, "Part").def("write", Write).def("delete", Delete).def("finish", Finish);
}

}  // namespace sheaf::python
