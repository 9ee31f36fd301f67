// Lookups. The client's threads never touch a Python object or wait for the GIL: they read the IDs from
// memory that the request keeps alive, and leave the answer in a pooled buffer that NumPy then views.
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "bindings.h"
#include "query.h"
#include "reply.h"
#include "sheaf/client.h"

namespace sheaf::python {
namespace {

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
  Connection(std::string cluster, bool direct, int threads, uint64_t min_version, double connect_timeout_ms,
             std::optional<uint8_t> path, std::optional<uint64_t> cache_bytes) {
    const ClientOptions options{
        .cluster = std::move(cluster),
        .direct = direct,
        .threads = threads,
        .min_version = min_version,
        .connect_timeout = std::chrono::ceil<std::chrono::milliseconds>(FromMilliseconds(connect_timeout_ms)),
        .path = path ? std::optional(LookupPath{*path}) : std::nullopt,
        .cache_bytes = cache_bytes};
    client_ = ValueOrRaise(WithoutGil([&] { return Client::Connect(options); }));
  }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { Close(); }

  // A blocking lookup in another thread keeps the client until it has finished.
  void Close() {
    // After a fork the client's threads are gone, and its destructor would wait for them for ever.
    if (guard_.forked()) new std::shared_ptr<Client>(std::move(client_));
    std::shared_ptr<Client> closing = std::move(client_);
    // It may wait a moment for a router to take its sample.
    if (closing) WithoutGil([&] { closing.reset(); });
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

  // The tables' names, and the reply.
  nb::tuple Lookup(nb::handle request, nb::handle deadline_ms, nb::handle min_version,
                   nb::handle allow_partial, std::optional<uint64_t> version) {
    const ParsedQuery parsed = parser_.Parse(request, deadline_ms, min_version, allow_partial);
    const Request asked = parsed.query.request();
    const auto client = Open();
    Reply reply;
    WithoutGil([&] {
      const auto snapshot = version ? client->Snapshot(*version) : nullptr;
      Reader& reader = snapshot ? *snapshot : *client;
      reader.Lookup(asked, [&](const Answer& answer) { reply.Fill(asked, answer); });
    });
    RaiseIfFailed(reply.status());
    return nb::make_tuple(parsed.names, std::move(reply));
  }

  // Returns the tables' names.
  nb::tuple Submit(nb::handle request, nb::handle deadline_ms, nb::handle min_version,
                   nb::handle allow_partial, std::optional<uint64_t> version, const MailboxHandle& to,
                   uint64_t ticket) {
    ParsedQuery parsed = parser_.Parse(request, deadline_ms, min_version, allow_partial);
    const auto client = Open();
    const auto owned = std::make_shared<Query>(parsed.Detach());
    const std::shared_ptr<Reader> snapshot = version ? client->Snapshot(*version) : nullptr;
    Reader& reader = snapshot ? *snapshot : *client;
    reader.LookupAsync(owned->request(),
                       [owned, snapshot, mailbox = to.mailbox, ticket](const Answer& answer) {
                         Reply reply;
                         reply.Fill(owned->request(), answer);
                         mailbox->Post(ticket, std::move(reply));
                       });
    return parsed.names;
  }

 private:
  std::shared_ptr<Client> Open() const {
    guard_.RaiseIfForked();
    if (!client_) RaiseIfFailed({Code::kCancelled, "the client is closed"});
    return client_;
  }

  ProcessGuard guard_;
  QueryParser parser_;
  std::shared_ptr<Client> client_;  // guarded by the GIL
};

}  // namespace

void BindLookups(nb::module_& module) {
  using nb::literals::operator""_a;

  Reply::Bind(module);

  nb::class_<MailboxHandle>(module, "Mailbox")
      .def(nb::init<>())
      .def("fileno", [](const MailboxHandle& handle) { return handle.mailbox->descriptor(); })
      .def("drain", [](const MailboxHandle& handle) { return handle.mailbox->Drain(); });

  nb::class_<Connection>(module, "Connection")
      .def(nb::init<std::string, bool, int, uint64_t, double, std::optional<uint8_t>,
                    std::optional<uint64_t>>())
      .def("close", &Connection::Close)
      .def("floor", &Connection::Floor)
      .def("describe", &Connection::Describe, "version"_a.none())
      .def("lookup", &Connection::Lookup, nb::arg().none(), nb::arg().none(), nb::arg().none(),
           nb::arg().none(), nb::arg().none())
      .def("submit", &Connection::Submit, nb::arg().none(), nb::arg().none(), nb::arg().none(),
           nb::arg().none(), nb::arg().none(), nb::arg(), nb::arg());
}

}  // namespace sheaf::python
