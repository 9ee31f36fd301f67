#include "reply.h"

#include <array>
#include <span>
#include <utility>

#include "base/out_of_memory.h"
#include "batch/denial.h"
#include "batch/lookup.h"
#include "batch/pooler.h"
#include "numpy_api.h"

namespace sheaf::python {
namespace {

nb::object Checked(PyObject* made) {
  if (made == nullptr) throw nb::python_error();
  return nb::steal(made);
}

// The view is writable, since only its owner has these bytes.
nb::object View(nb::handle owner, const std::byte* data, std::span<const npy_intp> shape, int type) {
  nb::object view = Checked(PyArray_New(&PyArray_Type, static_cast<int>(shape.size()), shape.data(), type,
                                        nullptr, const_cast<std::byte*>(data), 0, NPY_ARRAY_CARRAY, nullptr));
  auto* array = reinterpret_cast<PyArrayObject*>(view.ptr());
  if (PyArray_SetBaseObject(array, owner.inc_ref().ptr()) != 0) throw nb::python_error();
  // It is misaligned if it follows an odd number of narrower elements.
  return PyArray_ISALIGNED(array) ? view : Checked(PyArray_NewCopy(array, NPY_CORDER));
}

// NumPy has no row-wise types, so an array of uint8 stands for one that has rows of its width.
std::vector<Destination> WithPackedRows(std::span<const Destination> out,
                                        std::span<const TableShape> shapes) {
  std::vector typed(out.begin(), out.end());
  for (size_t i = 0; i < typed.size(); ++i) {
    const TableShape bytes{static_cast<uint32_t>(shapes[i].row_bytes()), ElementType::kUint8};
    if (IsRowwise(shapes[i].type) && typed[i].shape == bytes) typed[i].shape = shapes[i];
  }
  return typed;
}

// `self[table]`: the entry of the dict `self._by_name`, or else `self._find(table)`. On another thread than
// `self._thread`, it first calls `self._adopt()`.
PyObject* Subscript(PyObject* self, PyObject* table) {
  static PyObject* const kByName = PyUnicode_InternFromString("_by_name");
  static PyObject* const kFind = PyUnicode_InternFromString("_find");
  static PyObject* const kThread = PyUnicode_InternFromString("_thread");
  static PyObject* const kAdopt = PyUnicode_InternFromString("_adopt");
  const nb::object thread = nb::steal(PyObject_GetAttr(self, kThread));
  if (!thread.is_valid()) return nullptr;
  if (PyLong_AsUnsignedLong(thread.ptr()) != PyThread_get_thread_ident() &&
      !nb::steal(PyObject_CallMethodObjArgs(self, kAdopt, nullptr)).is_valid())
    return nullptr;
  const nb::object by_name = nb::steal(PyObject_GetAttr(self, kByName));
  if (!by_name.is_valid()) return nullptr;
  if (PyObject* rows = PyDict_GetItemWithError(by_name.ptr(), table)) return Py_NewRef(rows);
  return PyErr_Occurred() != nullptr ? nullptr : PyObject_CallMethodObjArgs(self, kFind, table, nullptr);
}

// A base class with only that operator. Written in Python, it adds about 4% to a lookup of 40 tables.
nb::object MakeRowsByTable() {
  std::array<PyType_Slot, 2> slots{{{Py_mp_subscript, reinterpret_cast<void*>(Subscript)}, {}}};
  PyType_Spec spec{.name = "sheaf._native.RowsByTable",
                   .flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE,
                   .slots = slots.data()};
  return Checked(PyType_FromSpec(&spec));
}

}  // namespace

void Reply::Fill(const Query& query, const Answer& answer, std::span<const Destination> out) {
  status_ = UnlessOutOfMemory([&] {
    SHEAF_TRY(answer.status());
    version_ = answer.version();
    complete_ = answer.complete();
    in_doubt_ = answer.in_doubt();
    if (query.timing) timing_ = *answer.timing();
    return query.pooled ? Pool(query, answer) : Copy(query.request(), answer, out);
  });
}

void Reply::Stage(const Query& query, const Answer& answer, std::span<const Destination> out) {
  Fill(query, answer, {});
  if (!status_.ok() || out.empty()) return;
  status_ = UnlessOutOfMemory([&] {
    return Denial(CheckDestinations(query.request(), answer.shapes(), WithPackedRows(out, answer.shapes())),
                  answer.in_doubt());
  });
}

void Reply::WriteTo(std::span<const Destination> out) const {
  for (size_t i = 0; i < out.size(); ++i) {
    const Feature& from = features_[i];
    const size_t row_bytes = from.shape.row_bytes();
    const size_t stride = StrideOf(out[i]);
    const size_t run = stride == row_bytes ? from.ids : 1;
    for (size_t row = 0; row < from.ids; row += run)
      std::memcpy(&out[i].rows[row * stride], data_.data() + from.rows_at + (row * row_bytes),
                  run * row_bytes);
  }
}

Status Reply::Copy(const Request& request, const Answer& answer, std::span<const Destination> out) {
  const size_t row_bytes = out.empty() ? answer.row_bytes() : 0;
  features_.reserve(request.lengths.size());
  size_t rows_at = 0;
  size_t statuses_at = row_bytes;
  for (const uint32_t ids : request.lengths) {
    const TableShape shape = answer.shapes()[features_.size()];
    features_.push_back({shape, ids, rows_at, statuses_at, ids, statuses_at});
    rows_at += ids * shape.row_bytes();
    statuses_at += ids;
  }

  Buffer copy(row_bytes + request.ids.size());
  const std::span statuses(copy.as<RowStatus>(row_bytes), request.ids.size());
  SHEAF_ASSIGN(stats_, out.empty() ? answer.CopyTo(copy.span().first(row_bytes), statuses)
                                   : answer.ScatterTo(WithPackedRows(out, answer.shapes()), statuses));
  data_ = std::move(copy).Freeze();
  return {};
}

Status Reply::Pool(const Query& query, const Answer& answer) {
  Pooling pooling{.features = query.pooled_features, .lengths = query.bag_lengths, .weights = query.weights};
  SHEAF_ASSIGN(const size_t floats, PooledFloats(pooling, query.lengths, answer.shapes()));
  const size_t kept_bytes = UnpooledBytes(pooling, query.lengths, answer.shapes());
  size_t vectors_at = 0;
  size_t kept_at = floats * sizeof(float);
  size_t statuses_at = kept_at + kept_bytes;
  size_t bags_at = statuses_at + query.ids.size();
  Buffer copy(bags_at + query.bag_lengths.size());
  pooling.vectors = {copy.as<float>(), floats};
  pooling.rows = copy.span().subspan(kept_at, kept_bytes);
  pooling.bag_statuses = {copy.as<RowStatus>(bags_at), query.bag_lengths.size()};
  SHEAF_ASSIGN(stats_, answer.PoolTo(pooling, {copy.as<RowStatus>(statuses_at), query.ids.size()}));
  data_ = std::move(copy).Freeze();
  features_.reserve(query.lengths.size());
  for (size_t i = 0; i < query.lengths.size(); statuses_at += query.lengths[i++]) {
    const TableShape shape = answer.shapes()[i];
    const uint32_t ids = query.lengths[i];
    if (const auto [bags, mode] = query.pooled_features[i]; mode == PoolMode::kNone) {
      features_.push_back({shape, ids, kept_at, statuses_at, ids, statuses_at});
      kept_at += ids * shape.row_bytes();
    } else {
      features_.push_back({{shape.dim, ElementType::kFloat32}, ids, vectors_at, statuses_at, bags, bags_at});
      vectors_at += sizeof(float) * bags * shape.dim;
      bags_at += bags;
    }
  }
  return {};
}

nb::object Reply::Timing() const {
  if (!timing_) return nb::none();
  const auto ms = [](std::chrono::duration<double, std::milli> time) { return time.count(); };
  return nb::make_tuple(ms(timing_->total), ms(timing_->queued), ms(timing_->server_queued), timing_->hedges,
                        stats_.cached_ids, Text(timing_->slowest_peer));
}

nb::object Reply::Rows(nb::handle_t<Reply> self, size_t feature) {
  const Reply& reply = *nb::inst_ptr<Reply>(self);
  const Feature& at = reply.features_.at(feature);
  return View(self, reply.data_.data() + at.rows_at,
              std::array<npy_intp, 2>{at.rows, static_cast<npy_intp>(at.shape.columns())},
              kNumpyTypes.at(static_cast<size_t>(at.shape.type)));
}

nb::object Reply::Dequantized(size_t feature, const python::Rows& rows) const {
  const Feature& at = features_.at(feature);
  const std::array<npy_intp, 2> shape{at.rows, at.shape.dim};
  nb::object values = Checked(PyArray_SimpleNew(2, shape.data(), NPY_FLOAT32));
  auto* floats = static_cast<float*>(PyArray_DATA(reinterpret_cast<PyArrayObject*>(values.ptr())));
  // A pooled vector may be wider than any stored row.
  const TableShape unit{at.shape.type == ElementType::kFloat32 ? 1 : at.shape.dim, at.shape.type};
  RaiseIfFailed(Dequantize(unit, std::as_bytes(std::span(rows.data(), rows.size())),
                           {floats, size_t{at.rows} * at.shape.dim}));
  return values;
}

nb::object Reply::Statuses(nb::handle_t<Reply> self, size_t feature) {
  const Reply& reply = *nb::inst_ptr<Reply>(self);
  const Feature& at = reply.features_.at(feature);
  return View(self, reply.data_.data() + at.statuses_at, std::array<npy_intp, 1>{at.ids}, NPY_UINT8);
}

nb::object Reply::RowStatuses(nb::handle_t<Reply> self, size_t feature) {
  const Reply& reply = *nb::inst_ptr<Reply>(self);
  const Feature& at = reply.features_.at(feature);
  return View(self, reply.data_.data() + at.row_statuses_at, std::array<npy_intp, 1>{at.rows}, NPY_UINT8);
}

nb::dict Reply::RowsByName(nb::handle_t<Reply> self, const nb::tuple& names) {
  nb::dict rows;
  size_t feature = 0;
  for (const nb::handle name : names) {
    if (nb::inst_ptr<Reply>(self)->features_.at(feature).shape.type == ElementType::kBfloat16) return {};
    if (PyDict_SetItem(rows.ptr(), name.ptr(), Rows(self, feature++).ptr()) != 0) throw nb::python_error();
  }
  return rows.size() == feature ? rows : nb::dict();
}

void Reply::Bind(nb::module_& module) {
  module.attr("RowsByTable") = MakeRowsByTable();
  nb::class_<Reply>(module, "Reply")
      .def_ro("version", &Reply::version_)
      .def_ro("complete", &Reply::complete_)
      .def_ro("in_doubt", &Reply::in_doubt_)
      .def("timing", &Reply::Timing)
      .def("rows", Rows)
      .def("dequantized", &Reply::Dequantized)
      .def("statuses", Statuses)
      .def("row_statuses", RowStatuses)
      .def("rows_by_name", RowsByName)
      .def("element_type", [](const Reply& reply, size_t feature) {
        return static_cast<int>(reply.features_.at(feature).shape.type);
      });
}

}  // namespace sheaf::python
