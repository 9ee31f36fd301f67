#include "pytorch/clients.h"

#include <pthread.h>

#include <cstdlib>
#include <filesystem>
#include <future>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

#include "base/thread.h"
#include "pytorch/stack.h"
#include "sheaf/status.h"

namespace sheaf::pytorch {
namespace {

namespace fs = std::filesystem;

using Promise = std::promise<std::shared_ptr<sheaf_client>>;
using Connecting = std::shared_future<std::shared_ptr<sheaf_client>>;
using ClusterAndModel = std::pair<std::string, std::string>;

struct Entry {
  std::shared_ptr<const Connecting> client;
  bool is_connected = false;
  bool is_used = false;  // since the last search for dropped models
};
using Clients = std::map<ClusterAndModel, Entry>;

struct ClientRegistry {
  std::mutex mutex;                            // guards the rest, and is never held while waiting
  std::map<std::string, std::string> bound;    // by source
  std::map<std::string, std::string> adopted;  // for other sources, the $SHEAF_CLUSTER that first served each
  std::map<ClusterAndModel, ClusterAndModel> keys;  // for each such text and model, its client's
  std::map<ClusterAndModel, sheaf_error> dropped;   // what their closed clients would go on saying
  std::map<ClusterAndModel, std::string> failures;  // why the last connect failed, if it did
  Clients* clients = new Clients;

  std::mutex log_mutex;  // guards these two, and is held while the hook runs
  sheaf_log_hook log = nullptr;
  void* log_context = nullptr;
};

// Never destroyed, since lookups may be in flight at exit().
ClientRegistry& registry = *new ClientRegistry;

// A child has none of the threads that its parent's clients, or a connect, would wait for.
[[maybe_unused]] const int kForkHandlers =
    pthread_atfork([] { registry.mutex.lock(); }, [] { registry.mutex.unlock(); },
                   [] {
                     registry.clients = new Clients;
                     registry.keys.clear();
                     registry.dropped.clear();
                     registry.failures.clear();
                     registry.mutex.unlock();
                     std::construct_at(&registry.log_mutex);
                   });

void Log(void* /*context*/, sheaf_log_level level, const char* text) {
  const std::lock_guard lock(registry.log_mutex);
  if (registry.log != nullptr) registry.log(registry.log_context, level, text);
}

// Needs the mutex.
std::string ClusterOf(const std::string& source) {
  for (const auto* known : {&registry.bound, &registry.adopted}) {
    if (const auto found = known->find(source); found != known->end()) return found->second;
  }
  const char* cluster = std::getenv("SHEAF_CLUSTER");
  Require(cluster != nullptr && *cluster != '\0',
          "set SHEAF_CLUSTER to a client configuration file, or to the folder of a local cluster");
  return cluster;
}

// Needs the mutex. A name stays with the file that it led to when its client was found.
ClusterAndModel KeyOf(const ClusterAndModel& name) {
  if (const auto known = registry.keys.find(name); known != registry.keys.end()) return known->second;
  std::error_code error;
  fs::path file = name.first;
  if (fs::is_directory(file, error)) file /= "client.toml";
  file = fs::canonical(file, error);
  return error ? name : ClusterAndModel(file, name.second);
}

// A ranker that moves to a new model each day must not keep the threads and connections of the old ones.
void CloseClientsOfDroppedModels(const ClusterAndModel& newest) {
  std::map<ClusterAndModel, std::shared_ptr<const Connecting>> idle;
  std::unique_lock lock(registry.mutex);
  for (auto& [key, entry] : *registry.clients) {
    if (key != newest && entry.is_connected && !std::exchange(entry.is_used, false)) idle[key] = entry.client;
  }
  for (const auto& [key, connected] : idle) {
    lock.unlock();
    uint64_t version = 0;
    bool in_doubt = false;
    sheaf_error error;
    const sheaf_code code = sheaf_describe_version(connected->get().get(), &version, &in_doubt, &error);
    lock.lock();
    const auto entry = registry.clients->find(key);
    if (code != SHEAF_NOT_FOUND || entry == registry.clients->end() || entry->second.client != connected)
      continue;
    // One that has never been read may be yet to come.
    if (sheaf_floor(connected->get().get()) != 0) registry.dropped[key] = error;
    registry.clients->erase(entry);
  }
}

// Keeps the promise, or throws. A failure leaves no entry by the time that callers hear of it.
void Connect(const ClusterAndModel& name, const ClusterAndModel& key, Promise& promise,
             const std::shared_ptr<const Connecting>& connecting) {
  const sheaf_options options{.cluster = name.first.c_str(), .log = Log, .model = name.second.c_str()};
  sheaf_client* connected = nullptr;
  sheaf_error error{};
  const sheaf_code code = sheaf_connect(&options, &connected, &error);
  std::unique_ptr<sheaf_client, decltype(&sheaf_close)> client(connected, sheaf_close);
  std::unique_lock lock(registry.mutex);
  const auto own = registry.clients->find(key);
  const bool is_wanted = own != registry.clients->end() && own->second.client == connecting;
  if (code == SHEAF_OK) {
    promise.set_value(std::move(client));
    if (is_wanted) own->second.is_connected = true;
    registry.failures.erase(key);
    return;
  }
  if (is_wanted) registry.clients->erase(own);
  const bool is_news = std::exchange(registry.failures[key], +error.message) != +error.message;
  lock.unlock();
  if (is_news) Log(nullptr, SHEAF_LOG_WARNING, Cat("cannot connect: ", +error.message).c_str());
  ThrowIfFailed(code, error);
}

// Needs the mutex.
std::shared_ptr<const Connecting> StartConnecting(const ClusterAndModel& name, const ClusterAndModel& key) {
  Promise promise;
  auto connecting = std::make_shared<const Connecting>(promise.get_future());
  const BlockSignals for_the_host;
  std::thread([=, promise = std::move(promise)]() mutable {
    NameThread("sheaf-connect");
    try {
      Connect(name, key, promise, connecting);
    } catch (...) {
      promise.set_exception(std::current_exception());
      return;
    }
    try {
      CloseClientsOfDroppedModels(key);
    } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the next connect tries again
    }
  }).detach();
  return connecting;
}

}  // namespace

Failure::Failure(sheaf_code code, std::string_view message)
    : std::runtime_error(Cat("sheaf: ", CodeName(static_cast<Code>(code)), ": ", message)), error_{code, {}} {
  message.copy(+error_.message, sizeof error_.message - 1);
}

void ThrowIfFailed(sheaf_code code, const sheaf_error& error) {
  if (code != SHEAF_OK) throw Failure(code, +error.message);
}

void Bind(const std::string& source, const std::string& cluster) {
  const std::lock_guard lock(registry.mutex);
  registry.bound[source] = cluster;
}

std::shared_ptr<sheaf_client> ClientOf(const std::string& source, const std::string& model, Moment give_up) {
  std::shared_ptr<const Connecting> connecting;  // It may close the client, so it outlasts the lock.
  std::unique_lock lock(registry.mutex);
  const std::string cluster = ClusterOf(source);
  const ClusterAndModel name(cluster, model);
  const ClusterAndModel key = KeyOf(name);
  if (const auto gone = registry.dropped.find(key); gone != registry.dropped.end()) {
    throw Failure(SHEAF_NOT_FOUND,
                  Cat(+gone->second.message, ". If it is back, call sheaf.torch.disconnect(), or restart"));
  }
  Entry& entry = (*registry.clients)[key];
  if (!entry.client) entry.client = StartConnecting(name, key);
  entry.is_used = true;
  connecting = entry.client;
  if (!entry.is_connected) {
    lock.unlock();
    const bool has_ended = connecting->wait_until(give_up) == std::future_status::ready;
    lock.lock();
    if (!has_ended) {
      const std::string& before = registry.failures[key];
      throw Failure(SHEAF_UNAVAILABLE, Cat("the client is still connecting",
                                           before.empty() ? "" : ", and last failed: ", before));
    }
  }
  std::shared_ptr<sheaf_client> client = connecting->get();
  registry.keys.try_emplace(name, key);
  if (!source.empty()) registry.adopted.try_emplace(source, cluster);
  return client;
}

void Disconnect() {
  Clients closing;
  const std::lock_guard lock(registry.mutex);
  closing.swap(*registry.clients);
  registry.adopted.clear();
  registry.keys.clear();
  registry.dropped.clear();
  registry.failures.clear();
}

void SetLog(sheaf_log_hook hook, void* context) {
  const std::lock_guard lock(registry.log_mutex);
  registry.log = hook;
  registry.log_context = context;
}

}  // namespace sheaf::pytorch
