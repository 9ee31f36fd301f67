// Lookups. The client's threads never touch a Python object or wait for the GIL: they read the IDs from
// memory that the request keeps alive, and copy the answer into a pooled buffer that NumPy then views.
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "bindings.h"
#include "numpy_api.h"
#include "reply.h"
#include "sheaf/client.h"

namespace sheaf::python {
namespace {

// `object` as a NumPy array, if it is a contiguous vector in this machine's byte order.
PyArrayObject* AsVector(nb::handle object) {
  if (!PyArray_CheckExact(object.ptr())) return nullptr;
  auto* array = reinterpret_cast<PyArrayObject*>(object.ptr());
  return PyArray_NDIM(array) == 1 && PyArray_ISCARRAY_RO(array) ? array : nullptr;
}

// The caller's IDs as a vector of 64-bit integers, in the caller's own memory if they already are one.
class IdArray {
 public:
  IdArray() = default;
  // `what` names the IDs in errors.
  IdArray(nb::handle ids, std::string_view what) {
    if (Take(nb::borrow(ids)) || Take(QuickConversion(ids))) return;
    SHEAF_CHECK(Take(nb::module_::import_("sheaf._arrays").attr("as_ids")(ids, Text(what))));
  }

  std::span<const uint64_t> span() const { return ids_; }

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
                           : nb::steal(PyObject_CallMethodNoArgs(ids.ptr(), kToNumpy));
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

// A request. Unless it borrows its IDs, any thread may use and destroy it.
struct Query {
  std::vector<std::string> tables;
  std::vector<uint32_t> lengths;
  std::vector<uint64_t> own_ids;
  std::optional<IdArray> borrowed_ids;
  std::chrono::microseconds deadline{};
  uint64_t min_version = 0;
  bool allow_partial = false;

  Query(std::vector<std::string> names, double deadline_ms, uint64_t floor, bool partial)
      : tables(std::move(names)),
        deadline(FromMilliseconds(deadline_ms)),
        min_version(floor),
        allow_partial(partial) {}

  Request request() const {
    return {tables,   lengths,     borrowed_ids ? borrowed_ids->span() : own_ids,
            deadline, min_version, allow_partial};
  }

  void StopBorrowing() {
    if (borrowed_ids) own_ids.assign(borrowed_ids->span().begin(), borrowed_ids->span().end());
    borrowed_ids.reset();
  }
};

void SetArrays(Query& query, const nb::iterable& arrays) {
  query.lengths.reserve(query.tables.size());
  for (const nb::handle object : arrays) {
    const IdArray array(object, query.tables.at(query.lengths.size()));
    const std::span ids = array.span();
    // Tables mostly get similar numbers of IDs.
    if (query.own_ids.empty())
      query.own_ids.reserve(std::min(ids.size() * query.tables.size(), kMaxRequestIds));
    query.own_ids.insert(query.own_ids.end(), ids.begin(), ids.end());
    query.lengths.push_back(static_cast<uint32_t>(ids.size()));
  }
}

// `lengths` has the same number of entries for each table, as a batch of samples does.
void SetJagged(Query& query, nb::handle values, nb::handle lengths) {
  const IdArray counts(lengths, "lengths");
  const std::span bags = counts.span();
  const size_t id_count = query.borrowed_ids.emplace(values, "values").span().size();

  const size_t features = query.tables.size();
  if (features == 0 ? !bags.empty() : bags.size() % features != 0) {
    RaiseIfFailed(
        Error(Code::kInvalidArgument, bags.size(), " lengths do not divide among ", features, " tables"));
  }
  query.lengths.resize(features);
  uint64_t left = id_count;
  for (size_t feature = 0; feature < features; ++feature) {
    const size_t batch = bags.size() / features;
    for (const uint64_t bag : bags.subspan(feature * batch, batch)) {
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

// Carries finished lookups to an asyncio loop, which watches the descriptor.
class Mailbox {
 public:
  Mailbox() : descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
    if (descriptor_ < 0) RaiseIfFailed(ErrnoError("eventfd"));
  }
  Mailbox(const Mailbox&) = delete;
  Mailbox& operator=(const Mailbox&) = delete;
  ~Mailbox() { close(descriptor_); }

  int descriptor() const { return descriptor_; }

  void Post(uint64_t ticket, Reply reply) {
    const std::lock_guard lock(mutex_);
    if (replies_.empty()) eventfd_write(descriptor_, 1);
    replies_.emplace_back(ticket, std::move(reply));
  }

  // (ticket, reply or exception), in the order that they finished.
  nb::list Drain() {
    std::vector<std::pair<uint64_t, Reply>> taken;
    {
      const std::lock_guard lock(mutex_);
      eventfd_t count = 0;
      eventfd_read(descriptor_, &count);
      taken.swap(replies_);
    }
    nb::list out;
    for (auto& [ticket, reply] : taken) {
      out.append(nb::make_tuple(
          ticket, reply.status().ok() ? nb::cast(std::move(reply)) : ExceptionFor(reply.status())));
    }
    return out;
  }

 private:
  const int descriptor_;
  std::mutex mutex_;
  std::vector<std::pair<uint64_t, Reply>> replies_;  // guarded by mutex_
};

// Python's handle on a mailbox. Lookups in flight share the mailbox itself, and so need no GIL to let go.
struct MailboxHandle {
  std::shared_ptr<Mailbox> mailbox = std::make_shared<Mailbox>();
};

class Connection {
 public:
  Connection(std::string cluster, bool direct, int threads, uint64_t min_version, double connect_timeout_ms) {
    const ClientOptions options{.cluster = std::move(cluster),
                                .direct = direct,
                                .threads = threads,
                                .min_version = min_version,
                                .connect_timeout = std::chrono::ceil<std::chrono::milliseconds>(
                                    FromMilliseconds(connect_timeout_ms))};
    client_ = ValueOrRaise(WithoutGil([&] { return Client::Connect(options); }));
  }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { Close(); }

  // A blocking lookup in another thread keeps the client until it has finished.
  void Close() {
    // After a fork the client's threads are gone, and its destructor would wait for them for ever.
    if (guard_.forked()) new std::shared_ptr<Client>(std::move(client_));
    client_.reset();
  }

  uint64_t Floor() const { return Open()->floor(); }

  nb::tuple Describe(std::optional<uint64_t> version) const {
    const auto client = Open();
    const VersionInfo info = ValueOrRaise(
        WithoutGil([&] { return version ? client->Snapshot(*version)->Describe() : client->Describe(); }));
    nb::list tables;
    for (const TableInfo& table : info.tables) {
      tables.append(
          nb::make_tuple(table.name, table.shape.dim, static_cast<int>(table.shape.type), table.rows));
    }
    return nb::make_tuple(info.version, tables);
  }

  Reply Lookup(const Query& query, std::optional<uint64_t> version) const {
    const auto client = Open();
    Reply reply;
    WithoutGil([&] {
      const auto snapshot = version ? client->Snapshot(*version) : nullptr;
      Reader& reader = snapshot ? *snapshot : *client;
      reader.Lookup(query.request(), [&](const Answer& answer) { reply.Fill(query.request(), answer); });
    });
    RaiseIfFailed(reply.status());
    return reply;
  }

  // Empties `query`.
  void Submit(Query& query, std::optional<uint64_t> version, const MailboxHandle& to, uint64_t ticket) const {
    const auto client = Open();
    query.StopBorrowing();
    const auto owned = std::make_shared<Query>(std::move(query));
    const std::shared_ptr<Reader> snapshot = version ? client->Snapshot(*version) : nullptr;
    Reader& reader = snapshot ? *snapshot : *client;
    reader.LookupAsync(owned->request(),
                       [owned, snapshot, mailbox = to.mailbox, ticket](const Answer& answer) {
                         Reply reply;
                         reply.Fill(owned->request(), answer);
                         mailbox->Post(ticket, std::move(reply));
                       });
  }

 private:
  std::shared_ptr<Client> Open() const {
    guard_.RaiseIfForked();
    if (!client_) RaiseIfFailed({Code::kCancelled, "the client is closed"});
    return client_;
  }

  ProcessGuard guard_;
  std::shared_ptr<Client> client_;  // guarded by the GIL
};

}  // namespace

void BindLookups(nb::module_& module) {
  using nb::literals::operator""_a;

  nb::class_<Query>(module, "Query")
      .def(nb::init<std::vector<std::string>, double, uint64_t, bool>())
      .def("set_arrays", SetArrays)
      .def("set_jagged", SetJagged, "values"_a.none(), "lengths"_a.none());

  Reply::Bind(module);

  nb::class_<MailboxHandle>(module, "Mailbox")
      .def(nb::init<>())
      .def("fileno", [](const MailboxHandle& handle) { return handle.mailbox->descriptor(); })
      .def("drain", [](const MailboxHandle& handle) { return handle.mailbox->Drain(); });

  nb::class_<Connection>(module, "Connection")
      .def(nb::init<std::string, bool, int, uint64_t, double>())
      .def("close", &Connection::Close)
      .def("floor", &Connection::Floor)
      .def("describe", &Connection::Describe, "version"_a.none())
      .def("lookup", &Connection::Lookup, "query"_a, "version"_a.none())
      .def("submit", &Connection::Submit, "query"_a, "version"_a.none(), "mailbox"_a, "ticket"_a);
}

}  // namespace sheaf::python
