#include "query.h"

#include <nanobind/ndarray.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/string.h>

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "numpy_api.h"

namespace sheaf::python {
namespace {

[[noreturn]] void RaiseUsage() {
  throw nb::type_error(
      "a lookup takes a Jagged or a mapping from table name to IDs, with deadline_ms a number, "
      "min_version an integer from 0, and allow_partial and timing bools");
}

template <class T>
T Argument(nb::handle object) {
  T value{};
  if (!nb::try_cast(object, value)) RaiseUsage();
  return value;
}

// `object` as a NumPy array, if it is a contiguous vector in this machine's byte order.
PyArrayObject* AsVector(nb::handle object) {
  if (!PyArray_CheckExact(object.ptr())) return nullptr;
  auto* array = reinterpret_cast<PyArrayObject*>(object.ptr());
  return PyArray_NDIM(array) == 1 && PyArray_ISCARRAY_RO(array) ? array : nullptr;
}

void PrefetchArray(nb::handle object) {
  if (!PyArray_CheckExact(object.ptr())) return;
  auto* array = reinterpret_cast<PyArrayObject*>(object.ptr());
  __builtin_prefetch(PyArray_DIMS(array));
  __builtin_prefetch(PyArray_DATA(array));
}

// The caller's IDs as a vector of 64-bit integers, in the caller's own memory if they already are one.
class IdArray {
 public:
  // `what` names the IDs in errors.
  IdArray(nb::handle ids, nb::handle what) {
    if (Take(nb::borrow(ids)) || Take(QuickConversion(ids))) return;
    SHEAF_CHECK(Take(nb::module_::import_("sheaf._arrays").attr("as_ids")(ids, what)));
  }

  std::span<const uint64_t> span() const { return ids_; }
  const nb::object& owner() const { return owner_; }

 private:
  bool Take(nb::object object) {
    PyArrayObject* array = object.is_valid() ? AsVector(object) : nullptr;
    if (array == nullptr || !PyArray_ISINTEGER(array)) return false;
    if (PyArray_ITEMSIZE(array) != sizeof(uint64_t)) {
      // Signed IDs keep their sign.
      return Take(nb::steal(PyArray_Cast(array, NPY_INT64)));
    }
    ids_ = {static_cast<const uint64_t*>(PyArray_DATA(array)), static_cast<size_t>(PyArray_DIM(array, 0))};
    owner_ = std::move(object);
    return true;
  }

  // For a list of Python's own integers that fit in an int64, or a PyTorch tensor in main memory.
  static nb::object QuickConversion(nb::handle ids) {
    static PyObject* const kToNumpy = PyUnicode_InternFromString("numpy");
    nb::object array = PyList_CheckExact(ids.ptr())
                           ? ArrayOfList(nb::borrow<nb::list>(ids))
                           : nb::steal(PyObject_CallMethodObjArgs(ids.ptr(), kToNumpy, nullptr));
    PyErr_Clear();
    return array;
  }

  static nb::object ArrayOfList(const nb::list& list) {
    const auto size = static_cast<npy_intp>(list.size());
    nb::object array = nb::steal(PyArray_SimpleNew(1, &size, NPY_INT64));
    if (!array.is_valid()) return {};
    auto* next = static_cast<int64_t*>(PyArray_DATA(AsVector(array)));
    for (const nb::handle item : list) {
      if (!PyLong_CheckExact(item.ptr())) return {};
      int overflow = 0;
      *next++ = PyLong_AsLongLongAndOverflow(item.ptr(), &overflow);
      if (overflow != 0) return {};
    }
    return array;
  }

  nb::object owner_;
  std::span<const uint64_t> ids_;
};

// How many of a request's `lengths` each feature has.
class BatchSizes {
 public:
  BatchSizes(nb::handle request, size_t features, size_t lengths) {
    static PyObject* const kField = PyUnicode_InternFromString("batch_sizes");
    const nb::object given = nb::getattr(request, kField);
    if (given.is_none()) {
      equal_ = features == 0 ? 0 : lengths / features;
      if (equal_ * features == lengths) return;
      RaiseIfFailed(
          Error(Code::kInvalidArgument, lengths, " lengths do not divide among ", features, " tables"));
    }
    const IdArray sizes(given, kField);
    each_.assign(sizes.span().begin(), sizes.span().end());
    uint64_t total = 0;
    for (const uint64_t size : each_) total += std::min<uint64_t>(size, lengths + 1);
    if (each_.size() == features && total == lengths) return;
    RaiseIfFailed(Error(Code::kInvalidArgument, "batch_sizes must share the ", lengths, " lengths among the ",
                        features, " tables"));
  }

  size_t Of(size_t feature) const { return each_.empty() ? equal_ : each_[feature]; }

 private:
  size_t equal_ = 0;
  std::vector<uint64_t> each_;
};

void SetLengths(Query& query, std::span<const uint64_t> bags, const BatchSizes& batches) {
  const size_t id_count = query.ids.size();
  const size_t features = query.tables->size();
  query.lengths.resize(features);
  uint64_t left = id_count;
  for (size_t feature = 0; feature < features; bags = bags.subspan(batches.Of(feature++))) {
    for (const uint64_t bag : bags.first(batches.Of(feature))) {
      if (bag > left) {
        RaiseIfFailed(Error(Code::kInvalidArgument, "the lengths are negative or add up to more than the ",
                            id_count, " values"));
      }
      left -= bag;
      query.lengths[feature] += static_cast<uint32_t>(bag);
    }
  }
  if (left != 0) RaiseIfFailed(Error(Code::kInvalidArgument, "the lengths leave ", left, " values over"));
}

// After SetLengths(), with the same `bags`.
void SetPooling(Query& query, std::span<const uint64_t> bags, const BatchSizes& batches, nb::handle request) {
  static PyObject* const kFields = PyUnicode_InternFromString("_pooling");
  const auto [modes, weights] =
      nb::cast<std::pair<nb::bytes, std::optional<nb::ndarray<const float, nb::ndim<1>, nb::c_contig>>>>(
          nb::getattr(request, kFields)());
  const size_t features = query.lengths.size();
  if (modes.size() != features)
    RaiseIfFailed(
        Error(Code::kInvalidArgument, "there are ", modes.size(), " modes for ", features, " tables"));
  if (weights && weights->size() != query.ids.size()) {
    RaiseIfFailed(Error(Code::kInvalidArgument, "there are ", weights->size(), " weights for ",
                        query.ids.size(), " values"));
  }
  query.pooled = true;
  query.pooled_features.reserve(features);
  query.bag_lengths.reserve(bags.size());
  for (size_t feature = 0; feature < features; bags = bags.subspan(batches.Of(feature++))) {
    const auto mode = static_cast<PoolMode>(modes.c_str()[feature]);
    const std::span own = bags.first(mode == PoolMode::kNone ? 0 : batches.Of(feature));
    query.pooled_features.push_back({static_cast<uint32_t>(own.size()), mode});
    query.bag_lengths.insert(query.bag_lengths.end(), own.begin(), own.end());
  }
  if (weights) query.weights.assign(weights->data(), weights->data() + weights->size());
}

}  // namespace

void Query::Append(std::span<const uint64_t> more, size_t expected) {
  if (more.empty()) return;
  const size_t size = ids.size() + more.size();
  if (size * sizeof(uint64_t) > own_ids.size())
    own_ids.Resize(std::max({size, 2 * ids.size(), expected}) * sizeof(uint64_t));
  std::ranges::copy(more, own_ids.as<uint64_t>() + ids.size());
  ids = {own_ids.as<uint64_t>(), size};
}

Query ParsedQuery::Detach() {
  if (lender.is_valid()) query.Append(std::exchange(query.ids, {}), 0);
  return std::move(query);
}

ParsedQuery QueryParser::Parse(nb::handle request, nb::handle deadline_ms, nb::handle min_version,
                               nb::handle allow_partial, nb::handle timing) {
  ParsedQuery parsed{.query = {.deadline = FromMilliseconds(Argument<double>(deadline_ms)),
                               .min_version = Argument<uint64_t>(min_version),
                               .allow_partial = Argument<bool>(allow_partial),
                               .timing = Argument<bool>(timing)}};
  if (PyDict_CheckExact(request.ptr())) {
    ParseDict(request, parsed);
  } else if (nb::isinstance(request, jagged_type_)) {
    ParseJagged(request, parsed);
  } else {
    if (!nb::hasattr(request, "keys")) RaiseUsage();
    nb::dict copy;
    copy.update(request);
    ParseDict(copy, parsed);
  }
  return parsed;
}

// Converting IDs can run Python code, which may change the dict, so its items are taken first. The arrays
// have usually left the processor's cache, and separate passes let their misses overlap.
void QueryParser::ParseDict(nb::handle request, ParsedQuery& parsed) {
  const auto tables = static_cast<size_t>(PyDict_Size(request.ptr()));
  std::vector<nb::object> items(2 * tables);
  const std::span names = std::span(items).first(tables);
  const std::span values = std::span(items).last(tables);
  PyObject* name = nullptr;
  PyObject* ids = nullptr;
  Py_ssize_t at = 0;
  for (size_t table = 0; PyDict_Next(request.ptr(), &at, &name, &ids) != 0; ++table) {
    names[table] = nb::borrow(name);
    values[table] = nb::borrow(ids);
  }
  for (const nb::object& value : values) PrefetchArray(value);
  SetNames(names, parsed);

  Query& query = parsed.query;
  query.lengths.resize(tables);
  for (size_t table = 0; table < tables; ++table) {
    const IdArray array(values[table], names[table]);
    // Tables mostly get similar numbers of IDs.
    query.Append(array.span(), std::min(array.span().size() * tables, kMaxRequestIds));
    query.lengths[table] = static_cast<uint32_t>(array.span().size());
  }
}

void QueryParser::ParseJagged(nb::handle request, ParsedQuery& parsed) {
  static PyObject* const kTables = PyUnicode_InternFromString("tables");
  static PyObject* const kValues = PyUnicode_InternFromString("values");
  static PyObject* const kLengths = PyUnicode_InternFromString("lengths");
  const nb::object tables = nb::getattr(request, kTables);
  if (!nb::isinstance<nb::iterable>(tables)) RaiseUsage();
  std::vector<nb::object> names;
  names.reserve(nb::len_hint(tables));
  for (const nb::handle name : tables) names.push_back(nb::borrow(name));
  SetNames(names, parsed);

  const IdArray lengths(nb::getattr(request, kLengths), kLengths);
  const IdArray values(nb::getattr(request, kValues), kValues);
  parsed.lender = values.owner();
  parsed.query.ids = values.span();
  const BatchSizes batches(request, names.size(), lengths.span().size());
  SetLengths(parsed.query, lengths.span(), batches);
  if (!request.type().is(jagged_type_) && nb::isinstance(request, pooled_type_))
    SetPooling(parsed.query, lengths.span(), batches, request);
}

void QueryParser::SetNames(std::span<const nb::object> names, ParsedQuery& parsed) {
  bool is_same = names.size() == names_.size();
  for (size_t i = 0; is_same && i < names.size(); ++i) is_same = names[i].is(names_[i]);
  if (is_same) {
    parsed.names = names_;
    parsed.query.tables = tables_;
    return;
  }
  auto tables = std::make_shared<std::vector<std::string>>();
  tables->reserve(names.size());
  nb::list list;
  for (const nb::object& name : names) {
    tables->push_back(Argument<std::string>(name));
    list.append(name);
  }
  parsed.names = nb::tuple(list);
  parsed.query.tables = tables_ = std::move(tables);
  names_ = parsed.names;
}

}  // namespace sheaf::python
