#include "destinations.h"

#include <nanobind/stl/pair.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "numpy_api.h"

namespace sheaf::python {
namespace {

struct Matrix {
  nb::object array;
  ElementType type;

  PyArrayObject* get() const { return reinterpret_cast<PyArrayObject*>(array.ptr()); }
};

template <class... Parts>
void Require(bool holds, const Parts&... complaint) {
  if (!holds) RaiseIfFailed(Error(Code::kInvalidArgument, "out: ", complaint...));
}

Matrix AsMatrix(nb::handle object) {
  if (PyArray_CheckExact(object.ptr())) {
    const int type = PyArray_TYPE(reinterpret_cast<PyArrayObject*>(object.ptr()));
    if (const auto* known = std::ranges::find(kNumpyTypes, type);
        known != kNumpyTypes.end() && type != NPY_INT16)
      return {nb::borrow(object), static_cast<ElementType>(known - kNumpyTypes.begin())};
  }
  auto [array, type] = nb::cast<std::pair<nb::object, uint8_t>>(
      nb::module_::import_("sheaf._arrays").attr("as_destination")(object));
  SHEAF_CHECK(PyArray_Check(array.ptr()));
  return {std::move(array), ElementType{type}};
}

// Adds `count` of the matrix's rows, from `first` on.
void Add(const Matrix& matrix, size_t first, size_t count, Destinations& to) {
  PyArrayObject* array = matrix.get();
  Require(PyArray_NDIM(array) == 2, "an array must have the shape [ids, dim]");
  Require(PyArray_ISWRITEABLE(array) && PyArray_ISNOTSWAPPED(array),
          "an array must be writable, and in this machine's byte order");
  const auto rows = static_cast<size_t>(PyArray_DIM(array, 0));
  Require(first + count <= rows, "an array has ", rows, " rows, but there are at least ", first + count,
          " IDs for it");
  Require(std::cmp_less_equal(PyArray_DIM(array, 1), kMaxRowBytes), "no table has such long rows");
  const TableShape shape{static_cast<uint32_t>(PyArray_DIM(array, 1)), matrix.type};
  const auto row_bytes = static_cast<npy_intp>(shape.row_bytes());
  // NumPy gives any stride to an axis of one element, and to an empty array.
  const npy_intp stride = rows > 1 ? PyArray_STRIDE(array, 0) : row_bytes;
  Require(rows == 0 || (stride >= row_bytes &&
                        (shape.dim <= 1 || PyArray_STRIDE(array, 1) == PyArray_ITEMSIZE(array))),
          "each row must be contiguous, and come after the one before it");
  std::span<std::byte> memory;
  if (count > 0)
    memory = {static_cast<std::byte*>(PyArray_DATA(array)) + (first * stride),
              ((count - 1) * stride) + row_bytes};
  to.features.push_back({.rows = memory, .shape = shape, .stride = static_cast<size_t>(stride)});
  nb::borrow<nb::list>(to.arrays).append(
      count == rows ? matrix.array : nb::object(matrix.array[nb::slice(first, first + count)]));
}

}  // namespace

Destinations ParseDestinations(nb::handle out, const ParsedQuery& parsed) {
  if (out.is_none()) return {};
  Require(!parsed.query.pooled, "a pooled lookup takes none");
  const std::vector<uint32_t>& lengths = parsed.query.lengths;
  Destinations to{.arrays = nb::list()};
  to.features.reserve(lengths.size());
  if (PyList_Check(out.ptr()) || PyTuple_Check(out.ptr())) {
    Require(nb::len(out) == lengths.size(), "there are ", nb::len(out), " arrays for ", lengths.size(),
            " features");
    for (size_t i = 0; i < lengths.size(); ++i) Add(AsMatrix(nb::object(out[i])), 0, lengths[i], to);
  } else if (PyDict_Check(out.ptr()) || nb::hasattr(out, "keys")) {
    Require(nb::set(parsed.names).size() == lengths.size(),
            "the request names a table more than once, so give a list");
    for (size_t i = 0; i < lengths.size(); ++i) {
      const nb::object name = parsed.names[i];
      Require(PySequence_Contains(out.ptr(), name.ptr()) > 0, "there is no array for '",
              (*parsed.query.tables)[i], "'");
      Add(AsMatrix(nb::object(out[name])), 0, lengths[i], to);
    }
  } else {
    const Matrix matrix = AsMatrix(out);
    size_t first = 0;
    for (const uint32_t count : lengths) Add(matrix, std::exchange(first, first + count), count, to);
  }
  return to;
}

}  // namespace sheaf::python
