#include "reply.h"

#include <array>
#include <bit>
#include <mutex>
#include <span>
#include <utility>

#include "numpy_api.h"

namespace sheaf::python {
namespace {

// In the order of ElementType.
constexpr std::array kNumpyTypes = {NPY_FLOAT32, NPY_FLOAT16, NPY_INT16, NPY_INT8, NPY_UINT8};

// Answers are made on the client's threads and freed on Python's, so Buffer's own pools, which belong to one
// thread each, would never get them back. Nobody waits for the lock: after a fork its holder may be gone.
class SpareBuffers {
 public:
  static SpareBuffers& Shared() {
    static auto* const shared = new SpareBuffers();  // Clients' threads may outlive static destructors.
    return *shared;
  }

  // The last one given back comes first, while it is still in the processor's cache.
  Buffer Take(size_t size) {
    if (size > kLargestKept) return Buffer(size);
    size = std::bit_ceil(size);
    const std::unique_lock lock(mutex_, std::try_to_lock);
    std::vector<Buffer>& spares = by_size_[std::countr_zero(size)];
    if (!lock || spares.empty()) return Buffer(size);
    Buffer spare = std::move(spares.back());
    spares.pop_back();
    kept_bytes_ -= size;
    return spare;
  }

  void Give(Buffer buffer) {
    const size_t size = buffer.size();
    if (size == 0 || size > kLargestKept) return;
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock || kept_bytes_ + size > kMostKeptBytes) return;
    kept_bytes_ += size;
    by_size_[std::countr_zero(size)].push_back(std::move(buffer));
  }

 private:
  static constexpr size_t kLargestKept = size_t{16} << 20;
  static constexpr size_t kMostKeptBytes = size_t{64} << 20;

  std::mutex mutex_;
  std::array<std::vector<Buffer>, std::bit_width(kLargestKept)> by_size_;  // guarded by mutex_
  size_t kept_bytes_ = 0;                                                  // guarded by mutex_
};

nb::object Checked(PyObject* made) {
  if (made == nullptr) throw nb::python_error();
  return nb::steal(made);
}

nb::object View(nb::handle owner, std::byte* data, std::span<const npy_intp> shape, int type) {
  nb::object view = Checked(PyArray_New(&PyArray_Type, static_cast<int>(shape.size()), shape.data(), type,
                                        nullptr, data, 0, NPY_ARRAY_CARRAY, nullptr));
  auto* array = reinterpret_cast<PyArrayObject*>(view.ptr());
  if (PyArray_SetBaseObject(array, owner.inc_ref().ptr()) != 0) throw nb::python_error();
  // It is misaligned if it follows an odd number of narrower elements.
  return PyArray_ISALIGNED(array) ? view : Checked(PyArray_NewCopy(array, NPY_CORDER));
}

}  // namespace

Reply::~Reply() { SpareBuffers::Shared().Give(std::move(data_)); }

void Reply::Fill(const Request& request, const Answer& answer) {
  status_ = answer.status();
  if (!status_.ok()) return;
  version_ = answer.version();
  complete_ = answer.complete();
  const size_t row_bytes = answer.row_bytes();
  data_ = SpareBuffers::Shared().Take(RoundUp(row_bytes + request.ids.size() + 1, kCacheLineBytes));
  status_ = answer.CopyTo(data_.span().first(row_bytes), {data_.as<RowStatus>(row_bytes), request.ids.size()})
                .status();

  features_.reserve(request.lengths.size());
  size_t rows_at = 0;
  size_t statuses_at = row_bytes;
  for (const uint32_t ids : request.lengths) {
    const TableShape shape = answer.shapes()[features_.size()];
    features_.push_back({shape, ids, rows_at, statuses_at});
    rows_at += ids * shape.row_bytes();
    statuses_at += ids;
  }
}

nb::object Reply::Rows(nb::handle_t<Reply> self, size_t feature) {
  const Reply& reply = *nb::inst_ptr<Reply>(self);
  const Feature& at = reply.features_.at(feature);
  return View(self, reply.data_.data() + at.rows_at, std::array<npy_intp, 2>{at.ids, at.shape.dim},
              kNumpyTypes.at(static_cast<size_t>(at.shape.type)));
}

nb::object Reply::Statuses(nb::handle_t<Reply> self, size_t feature) {
  const Reply& reply = *nb::inst_ptr<Reply>(self);
  const Feature& at = reply.features_.at(feature);
  return View(self, reply.data_.data() + at.statuses_at, std::array<npy_intp, 1>{at.ids}, NPY_UINT8);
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
  nb::class_<Reply>(module, "Reply")
      .def_ro("version", &Reply::version_)
      .def_ro("complete", &Reply::complete_)
      .def("rows", Rows)
      .def("statuses", Statuses)
      .def("rows_by_name", RowsByName)
      .def("element_type", [](const Reply& reply, size_t feature) {
        return static_cast<int>(reply.features_.at(feature).shape.type);
      });
}

}  // namespace sheaf::python
