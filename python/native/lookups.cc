// Lookups. The client's threads never touch a Python object or wait for the GIL: they read the IDs from
// memory that the request keeps alive, and leave the answer in a pooled buffer that NumPy then views.
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <cmath>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/reserve.h"
#include "base/status.h"
#include "bindings.h"
#include "client/blocking_lookup.h"
#include "client/describe.h"
#include "destinations.h"
#include "log_queue.h"
#include "long_calls.h"
#include "query.h"
#include "reply.h"
#include "sheaf/client.h"
#include "sheaf/testing.h"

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
    const UseReserve reserve;
    const std::lock_guard lock(mutex_);
    if (replies_.empty()) eventfd_write(descriptor_, 1);
    replies_.emplace_back(ticket, std::move(reply));
  }

  // Appends (ticket, reply or exception), in the order that they finished. If Python raises meanwhile, as at
  // Ctrl-C, the rest are left for the next call.
  void Drain(nb::list out) {
    if (guard_.forked()) return;  // an inherited loop still watches it, but the signal is the parent's
    {
      const std::lock_guard lock(mutex_);
      eventfd_t count = 0;
      eventfd_read(descriptor_, &count);
      taken_.splice(taken_.end(), replies_);
    }
    for (; !taken_.empty(); taken_.pop_front()) {
      auto& [ticket, reply] = taken_.front();
      out.append(nb::make_tuple(
          ticket, reply.status().ok() ? nb::cast(std::move(reply)) : ExceptionFor(reply.status())));
    }
  }

 private:
  ProcessGuard guard_;
  const int descriptor_;
  std::mutex mutex_;
  std::list<std::pair<uint64_t, Reply>> replies_;  // guarded by mutex_
  std::list<std::pair<uint64_t, Reply>> taken_;    // only the loop's thread uses it
};

// Python's handle on a mailbox. Lookups in flight share the mailbox itself, and so need no GIL to let go.
struct MailboxHandle {
  std::shared_ptr<Mailbox> mailbox = std::make_shared<Mailbox>();
};

// An asynchronous lookup, shared by Python's handle and the client's thread.
struct Flight {
  Query query;
  std::vector<Destination> out;
  std::unique_ptr<Reader> snapshot;
  std::stop_source stop;
  std::shared_ptr<Mailbox> mailbox;
  uint64_t ticket = 0;
  Time began = Now();
  std::atomic<bool> wanted = false;  // until it has an answer, or is abandoned
};

// Keeps the arrays of `out` for as long as they may be written.
class FlightHandle {
 public:
  FlightHandle(std::shared_ptr<Flight> flight, nb::object arrays)
      : flight_(std::move(flight)), arrays_(std::move(arrays)) {}
  FlightHandle(const FlightHandle&) = delete;
  FlightHandle& operator=(const FlightHandle&) = delete;
  ~FlightHandle() { Abandon(); }

  // Cancels the lookup, unless it has ended.
  void Abandon() {
    if (!guard_.forked() && flight_->wanted.exchange(false)) flight_->stop.request_stop();
  }
  const std::shared_ptr<Flight>& flight() const { return flight_; }
  const nb::object& arrays() const { return arrays_; }

 private:
  ProcessGuard guard_;
  std::shared_ptr<Flight> flight_;
  nb::object arrays_;
};

class Connection {
 public:
  Connection(std::string cluster, bool direct, int threads, uint64_t min_version, double connect_timeout_ms,
             std::optional<uint8_t> path, std::optional<uint64_t> cache_bytes, std::string model) {
    const ClientOptions options{
        .cluster = std::move(cluster),
        .direct = direct,
        .threads = threads,
        .min_version = min_version,
        .connect_timeout = std::chrono::ceil<std::chrono::milliseconds>(FromMilliseconds(connect_timeout_ms)),
        .path = path ? std::optional(LookupPath{*path}) : std::nullopt,
        .cache_bytes = cache_bytes,
        .log = [log = log_](LogLevel level, std::string_view text) { log->Add(level, text); },
        .interrupted = Interrupted,
        .model = std::move(model)};
    client_ = *RunWithoutGil([&] { return Client::Connect(options); });
    log_->Deliver();
  }
  // To no cluster, but to the versions that Publish() gives it.
  Connection() : client_(InMemoryClient::Make()) {}
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { Release(); }

  void Close() {
    Release();
    if (!guard_.forked()) log_->Deliver();
  }

  // Each table has a name, IDs, rows, a dimension and an element type.
  uint64_t Publish(const std::vector<std::tuple<std::string, Ids, Rows, uint32_t, uint8_t>>& tables) const {
    std::vector<InMemoryTable> converted;
    converted.reserve(tables.size());
    for (const auto& [name, ids, rows, dim, type] : tables) {
      converted.push_back({name,
                           {dim, ElementType{type}},
                           {ids.data(), ids.size()},
                           std::as_bytes(std::span(rows.data(), rows.size()))});
    }
    return ValueOrRaise(dynamic_cast<InMemoryClient&>(*Open()).Publish(converted));
  }

  void SetUnavailable(const std::string& table, bool unavailable) const {
    dynamic_cast<InMemoryClient&>(*Open()).SetUnavailable(table, unavailable);
  }

  void SetInDoubt(bool in_doubt) const { dynamic_cast<InMemoryClient&>(*Open()).SetInDoubt(in_doubt); }

  uint64_t Floor() { return given_ = Open()->floor(); }
  std::string SourceFloor() const { return ValueOrRaise(Open()->source_floor()); }
  void RequireSource(const std::string& floor) const { RaiseIfFailed(Open()->RequireSource(floor)); }

  // In the order of the fields of sheaf.ClientMetrics.
  nb::tuple Metrics() const {
    const auto client = Open();
    const ClientMetrics metrics = ValueOrRaise(WithoutGil([&] { return client->Metrics(); }));
    log_->Deliver();
    nb::dict outcomes;
    for (const auto& [code, count] : metrics.outcomes) outcomes[Text(CodeName(code))] = count;
    nb::dict latency;
    for (const auto& [bound, count] : metrics.latency)
      latency[nb::float_(bound == std::chrono::microseconds::max() ? INFINITY : Seconds(bound))] = count;
    nb::list peers;
    for (const PeerMetrics& peer : metrics.peers) {
      peers.append(nb::make_tuple(Text(peer.name), Text(peer.address), peer.is_router,
                                  static_cast<int>(peer.state), Text(peer.detail)));
    }
    const ClientCounters& counters = metrics.counters;
    return nb::make_tuple(nb::make_tuple(outcomes, metrics.partial, latency, Seconds(metrics.total_latency),
                                         metrics.ids, metrics.cached_ids, counters.calls, counters.hedges,
                                         counters.refused, counters.cache_fetched_bytes),
                          peers, metrics.in_doubt);
  }

  nb::tuple Describe(std::optional<uint64_t> version) {
    const auto client = Open();
    const auto ended = [this] { return Interrupted() || closing_.stop_requested(); };
    const VersionInfo info = *RunWithoutGil(
        [&] { return DescribeUnless(version ? *client->Snapshot(*version) : *client, ended); });
    if (!version) given_ = std::max(given_, info.version);
    nb::list tables;
    for (const TableInfo& table : info.tables) {
      tables.append(
          nb::make_tuple(Text(table.name), table.shape.dim, static_cast<int>(table.shape.type), table.rows));
    }
    return nb::make_tuple(info.version, tables, info.meta, info.in_doubt);
  }

  // The tables' names, the reply, and the arrays of `out`.
  nb::tuple Lookup(nb::handle request, nb::handle deadline_ms, nb::handle min_version,
                   nb::handle allow_partial, nb::handle timing, nb::handle out,
                   std::optional<uint64_t> version) {
    const ParsedQuery parsed = parser_.Parse(request, deadline_ms, min_version, allow_partial, timing);
    const Destinations to = ParseDestinations(out, parsed);
    std::stop_source stop;
    Request asked = parsed.query.request();
    asked.cancel = stop.get_token();
    const auto client = Open();
    Reply reply;
    WithoutGil([&] {
      const std::stop_callback on_close(closing_.get_token(), [&] { stop.request_stop(); });
      const auto snapshot = version ? client->Snapshot(*version) : nullptr;
      const auto finish = [&](const Answer& answer) { reply.Fill(parsed.query, answer, to.features); };
      LookupPolling(snapshot ? *snapshot : *client, asked, std::cref(finish), [&] {
        if (Interrupted()) stop.request_stop();
      });
    });
    if (PyErr_Occurred() != nullptr) throw nb::python_error();
    log_->Deliver();
    RaiseIfFailed(reply.status());
    if (!version) given_ = std::max(given_, reply.version());
    return nb::make_tuple(parsed.names, std::move(reply), to.arrays);
  }

  // Returns the tables' names, and a FlightHandle.
  nb::tuple Submit(nb::handle request, nb::handle deadline_ms, nb::handle min_version,
                   nb::handle allow_partial, nb::handle timing, nb::handle out,
                   std::optional<uint64_t> version, const MailboxHandle& to, uint64_t ticket) {
    ParsedQuery parsed = parser_.Parse(request, deadline_ms, min_version, allow_partial, timing);
    Destinations destinations = ParseDestinations(out, parsed);
    const auto client = Open();
    log_->Deliver();
    const auto flight = std::make_shared<Flight>();
    flight->query = parsed.Detach();
    flight->out = std::move(destinations.features);
    if (version) flight->snapshot = client->Snapshot(*version);
    const nb::object handle =
        nb::cast(new FlightHandle(flight, destinations.arrays), nb::rv_policy::take_ownership);
    flight->mailbox = to.mailbox;
    flight->ticket = ticket;
    Send(*client, flight, flight->query.deadline);
    return nb::make_tuple(parsed.names, handle);
  }

  // The task is about to return the reply. While that waited for the loop, a blocking call or another loop
  // may have returned a newer version. Then the lookup is sent again, with the same ticket, and this is
  // false.
  bool Accept(const FlightHandle& handle, const Reply& reply) {
    const std::shared_ptr<Flight>& flight = handle.flight();
    if (!flight->snapshot && reply.version() < given_) {
      const auto spent = std::chrono::ceil<std::chrono::microseconds>(Now() - flight->began);
      Send(*Open(), flight, std::max(flight->query.deadline - spent, 1us));
      return false;
    }
    if (!flight->snapshot) given_ = reply.version();
    reply.WriteTo(flight->out);
    return true;
  }

 private:
  static void Send(Client& client, const std::shared_ptr<Flight>& flight, std::chrono::microseconds allowed) {
    Request asked = flight->query.request();
    asked.deadline = allowed;
    asked.cancel = flight->stop.get_token();
    flight->wanted = true;
    (flight->snapshot ? *flight->snapshot : client).LookupAsync(asked, [flight](const Answer& answer) {
      if (!flight->wanted.exchange(false)) return;
      Reply reply;
      reply.Stage(flight->query, answer, flight->out);
      flight->mailbox->Post(flight->ticket, std::move(reply));
    });
  }

  // A blocking lookup or Describe() in another thread keeps the client until it has been cancelled.
  void Release() {
    if (!guard_.forked()) closing_.request_stop();
    std::shared_ptr<Client> closing = std::move(client_);
    // It may wait a moment for a router to take its sample.
    if (closing) WithoutGil([&] { closing.reset(); });
  }

  std::shared_ptr<Client> Open() const {
    RaiseIfFailed(guard_.Check());
    if (!client_) RaiseIfFailed({Code::kCancelled, "the client is closed"});
    return client_;
  }

  ProcessGuard guard_;
  std::stop_source closing_;
  QueryParser parser_;
  std::shared_ptr<LogQueue> log_ = std::make_shared<LogQueue>();
  std::shared_ptr<Client> client_;  // guarded by the GIL
  uint64_t given_ = 0;              // likewise; the newest version that the program has seen
};

}  // namespace

void BindLookups(nb::module_& module) {
  using nb::literals::operator""_a;

  Reply::Bind(module);

  nb::class_<MailboxHandle>(module, "Mailbox")
      .def(nb::init<>())
      .def("fileno", [](const MailboxHandle& handle) { return handle.mailbox->descriptor(); })
      .def("drain", [](const MailboxHandle& handle, nb::list out) { handle.mailbox->Drain(std::move(out)); });

  nb::class_<FlightHandle>(module, "Flight")
      .def("abandon", &FlightHandle::Abandon)
      .def_prop_ro("arrays", &FlightHandle::arrays);

  nb::class_<Connection>(module, "Connection")
      .def(nb::init<>())
      .def("publish", &Connection::Publish)
      .def("set_unavailable", &Connection::SetUnavailable)
      .def("set_in_doubt", &Connection::SetInDoubt)
      .def(nb::init<std::string, bool, int, uint64_t, double, std::optional<uint8_t>, std::optional<uint64_t>,
                    std::string>())
      .def("close", &Connection::Close)
      .def("floor", &Connection::Floor)
      .def("source_floor", &Connection::SourceFloor)
      .def("require_source", &Connection::RequireSource)
      .def("accept", &Connection::Accept)
      .def("metrics", &Connection::Metrics)
      .def("describe", &Connection::Describe, "version"_a.none())
      .def("lookup", &Connection::Lookup, nb::arg().none(), nb::arg().none(), nb::arg().none(),
           nb::arg().none(), nb::arg().none(), nb::arg().none(), nb::arg().none())
      .def("submit", &Connection::Submit, nb::arg().none(), nb::arg().none(), nb::arg().none(),
           nb::arg().none(), nb::arg().none(), nb::arg().none(), nb::arg().none(), nb::arg(), nb::arg());
}

}  // namespace sheaf::python
