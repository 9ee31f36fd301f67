// Lookups. The client's threads never touch a Python object or wait for the GIL: a request is copied before
// it is sent, and an answer is copied into a pooled buffer that NumPy then views.
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <cstring>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "bindings.h"
#include "sheaf/client.h"

namespace sheaf::python {
namespace {

// Appends `array` to `ids` if it is a contiguous vector of native 64-bit integers.
bool AppendIfPlain(nb::handle array, std::vector<uint64_t>& ids) {
  Py_buffer view;
  if (PyObject_GetBuffer(array.ptr(), &view, PyBUF_C_CONTIGUOUS | PyBUF_FORMAT) != 0) {
    PyErr_Clear();
    return false;
  }
  const std::unique_ptr<Py_buffer, decltype(&PyBuffer_Release)> release(&view, PyBuffer_Release);
  const std::string_view format = view.format;
  if (view.ndim != 1 || view.itemsize != sizeof(uint64_t) || format.size() != 1 ||
      std::string_view("lLqQ").find(format[0]) == std::string_view::npos) {
    return false;
  }
  const auto* first = static_cast<const uint64_t*>(view.buf);
  ids.insert(ids.end(), first, first + view.shape[0]);
  return true;
}

// A request that owns its arrays.
struct Query {
  std::vector<std::string> tables;
  std::vector<uint32_t> lengths;
  std::vector<uint64_t> ids;

  void AppendIds(nb::handle array) {
    if (AppendIfPlain(array, ids)) return;
    SHEAF_CHECK(AppendIfPlain(nb::module_::import_("sheaf._arrays").attr("as_ids")(array), ids));
  }
};

Query QueryOfArrays(std::vector<std::string> tables, const nb::iterable& arrays) {
  Query query{.tables = std::move(tables)};
  query.lengths.reserve(query.tables.size());
  for (const nb::handle array : arrays) {
    const size_t before = query.ids.size();
    query.AppendIds(array);
    query.lengths.push_back(static_cast<uint32_t>(query.ids.size() - before));
  }
  return query;
}

// `lengths` has the same number of entries for each table, as a batch of samples does.
Query QueryOfJagged(std::vector<std::string> tables, nb::handle values, nb::handle lengths) {
  Query query{.tables = std::move(tables)};
  query.AppendIds(lengths);
  const std::vector<uint64_t> bags = std::exchange(query.ids, {});
  query.AppendIds(values);

  const size_t features = query.tables.size();
  if (features == 0 ? !bags.empty() : bags.size() % features != 0) {
    RaiseIfFailed(
        Error(Code::kInvalidArgument, bags.size(), " lengths do not divide among ", features, " tables"));
  }
  query.lengths.resize(features);
  uint64_t left = query.ids.size();
  for (size_t feature = 0; feature < features; ++feature) {
    const size_t batch = bags.size() / features;
    for (const uint64_t bag : std::span(bags).subspan(feature * batch, batch)) {
      if (bag > left) {
        RaiseIfFailed(Error(Code::kInvalidArgument, "the lengths are negative or add up to more than the ",
                            query.ids.size(), " values"));
      }
      left -= bag;
      query.lengths[feature] += static_cast<uint32_t>(bag);
    }
  }
  if (left != 0) RaiseIfFailed(Error(Code::kInvalidArgument, "the lengths leave ", left, " values over"));
  return query;
}

// An answer: all rows, then one status for each ID.
struct Reply {
  struct Feature {
    TableShape shape;
    uint32_t ids;
    size_t rows_at;
    size_t statuses_at;
  };

  Status status;
  uint64_t version = 0;
  bool complete = false;
  Buffer data;
  std::vector<Feature> features;

  void Fill(const Query& query, const Answer& answer) {
    status = answer.status();
    if (!status.ok()) return;
    version = answer.version();
    complete = answer.complete();
    const size_t row_bytes = answer.row_bytes();
    data = Buffer(RoundUp(row_bytes + query.ids.size() + 1, kCacheLineBytes));
    status = answer.CopyTo(data.span().first(row_bytes), {data.as<RowStatus>(row_bytes), query.ids.size()})
                 .status();

    features.reserve(query.lengths.size());
    size_t rows_at = 0;
    size_t statuses_at = row_bytes;
    for (const uint32_t ids : query.lengths) {
      const TableShape shape = answer.shapes()[features.size()];
      features.push_back({shape, ids, rows_at, statuses_at});
      rows_at += ids * shape.row_bytes();
      statuses_at += ids;
    }
  }

  // Neighbouring features of one shape form a block, which NumPy can slice much faster than it makes arrays.
  // For each block: its offset, dimension, element type, and the row at which each of its features ends.
  nb::list Blocks() const {
    nb::list blocks;
    for (auto feature = features.begin(); feature != features.end();) {
      const Feature& first = *feature;
      nb::list ends;
      for (size_t rows = 0; feature != features.end() && feature->shape == first.shape; ++feature) {
        ends.append(rows += feature->ids);
      }
      blocks.append(nb::make_tuple(first.rows_at, first.shape.dim, static_cast<int>(first.shape.type), ends));
    }
    return blocks;
  }
};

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
      out.append(nb::make_tuple(ticket,
                                reply.status.ok() ? nb::cast(std::move(reply)) : ExceptionFor(reply.status)));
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

  Reply Lookup(const Query& query, std::optional<uint64_t> version, uint64_t min_version, double deadline_ms,
               bool allow_partial) const {
    const auto client = Open();
    const Request request{query.tables, query.lengths, query.ids, FromMilliseconds(deadline_ms),
                          min_version,  allow_partial};
    Reply reply;
    WithoutGil([&] {
      const auto snapshot = version ? client->Snapshot(*version) : nullptr;
      Reader& reader = snapshot ? *snapshot : *client;
      reader.Lookup(request, [&](const Answer& answer) { reply.Fill(query, answer); });
    });
    RaiseIfFailed(reply.status);
    return reply;
  }

  // Empties `query`.
  void Submit(Query& query, std::optional<uint64_t> version, uint64_t min_version, double deadline_ms,
              bool allow_partial, const MailboxHandle& to, uint64_t ticket) const {
    const auto client = Open();
    const auto owned = std::make_shared<Query>(std::move(query));
    const Request request{owned->tables, owned->lengths, owned->ids, FromMilliseconds(deadline_ms),
                          min_version,   allow_partial};
    const std::shared_ptr<Reader> snapshot = version ? client->Snapshot(*version) : nullptr;
    Reader& reader = snapshot ? *snapshot : *client;
    reader.LookupAsync(request, [owned, snapshot, mailbox = to.mailbox, ticket](const Answer& answer) {
      Reply reply;
      reply.Fill(*owned, answer);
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

// NumPy views a Reply's bytes through this, and keeps the Reply alive meanwhile.
int ExportReply(PyObject* self, Py_buffer* view, int flags) {
  const Buffer& data = nb::inst_ptr<Reply>(self)->data;
  return PyBuffer_FillInfo(view, self, data.data(), static_cast<Py_ssize_t>(data.size()), /*readonly=*/0,
                           flags);
}

}  // namespace

void BindLookups(nb::module_& module) {
  using nb::literals::operator""_a;

  nb::class_<Query>(module, "Query")
      .def_static("of_arrays", QueryOfArrays)
      .def_static("of_jagged", QueryOfJagged);

  static PyType_Slot reply_slots[] = {{Py_bf_getbuffer, reinterpret_cast<void*>(ExportReply)}, {0, nullptr}};
  nb::class_<Reply>(module, "Reply", nb::type_slots(reply_slots))
      .def_ro("version", &Reply::version)
      .def_ro("complete", &Reply::complete)
      .def("blocks", &Reply::Blocks)
      .def("feature", [](const Reply& reply, size_t index) {
        const Reply::Feature& feature = reply.features.at(index);
        return nb::make_tuple(feature.ids, static_cast<int>(feature.shape.type), feature.statuses_at);
      });

  nb::class_<MailboxHandle>(module, "Mailbox")
      .def(nb::init<>())
      .def("fileno", [](const MailboxHandle& handle) { return handle.mailbox->descriptor(); })
      .def("drain", [](const MailboxHandle& handle) { return handle.mailbox->Drain(); });

  nb::class_<Connection>(module, "Connection")
      .def(nb::init<std::string, bool, int, uint64_t, double>())
      .def("close", &Connection::Close)
      .def("floor", &Connection::Floor)
      .def("describe", &Connection::Describe, "version"_a.none())
      .def("lookup", &Connection::Lookup, "query"_a, "version"_a.none(), "min_version"_a, "deadline_ms"_a,
           "allow_partial"_a)
      .def("submit", &Connection::Submit, "query"_a, "version"_a.none(), "min_version"_a, "deadline_ms"_a,
           "allow_partial"_a, "mailbox"_a, "ticket"_a);
}

}  // namespace sheaf::python
