// Publishing. Every call releases the GIL, and takes it back a few times a second to notice Ctrl-C.
#include "sheaf/writer.h"

#include <nanobind/ndarray.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "base/status.h"
#include "bindings.h"

namespace sheaf::python {
namespace {

using Ids = nb::ndarray<const uint64_t, nb::ndim<1>, nb::c_contig, nb::device::cpu>;
using Rows = nb::ndarray<const uint8_t, nb::ndim<2>, nb::c_contig, nb::device::cpu>;
// Name, mode, dimension, element type and expected rows.
using TableFields = std::tuple<std::string, uint8_t, uint32_t, uint8_t, uint64_t>;

// Runs Python's signal handlers. An exception of theirs stays pending on this thread, for Serial::Run.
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

  // Returns what `work` does, or raises its failure.
  template <class Work>
  auto Run(Work work) {
    guard_.RaiseIfForked();
    auto result = WithoutGil([&] {
      const std::lock_guard lock(mutex_);
      return work(*object_);
    });
    if (PyErr_Occurred() != nullptr) throw nb::python_error();
    RaiseIfFailed(StatusOf(result));
    return result;
  }

 private:
  ProcessGuard guard_;
  std::mutex mutex_;
  std::unique_ptr<Object> object_;  // guarded by mutex_
};

using SharedPublisher = Serial<Publisher>;
using SharedPart = Serial<PartWriter>;

void Connect(SharedPublisher* self, std::string cluster, double patience_ms) {
  new (self) SharedPublisher(ValueOrRaise(Publisher::Connect(
      {.cluster = std::move(cluster),
       .patience = std::chrono::ceil<std::chrono::milliseconds>(FromMilliseconds(patience_ms)),
       .on_progress = LogNotice,
       .interrupted = Interrupted})));
}

nb::tuple Begin(SharedPublisher& self, const std::vector<TableFields>& tables, uint32_t parts,
                std::string key, std::string label, std::optional<uint64_t> base, bool allow_shrink) {
  DraftSpec spec{
      .parts = parts,
      .options = {
          .key = std::move(key), .label = std::move(label), .base = base, .allow_shrink = allow_shrink}};
  for (const auto& [name, mode, dim, type, rows] : tables) {
    spec.tables.push_back({name, TableMode{mode}, {dim, ElementType{type}}, rows});
  }
  const DraftInfo draft = *self.Run([&](Publisher& publisher) { return publisher.Begin(spec); });
  return nb::make_tuple(draft.key, draft.published);
}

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
  using nb::literals::operator""_a;

  nb::class_<SharedPublisher>(module, "Publisher")
      .def("__init__", Connect)
      .def("begin", Begin, "tables"_a, "parts"_a, "key"_a, "label"_a, "base"_a.none(), "allow_shrink"_a)
      .def("open_part", OpenPart, nb::rv_policy::take_ownership)
      .def("commit", Commit)
      .def("cancel", Cancel);

  nb::class_<SharedPart>(module, "Part").def("write", Write).def("delete", Delete).def("finish", Finish);
}

}  // namespace sheaf::python
