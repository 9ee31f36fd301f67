#include "pytorch/clients.h"

#include <pthread.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <future>
#include <map>
#include <mutex>
#include <utility>

#include "pytorch/stack.h"
#include "sheaf/status.h"

namespace sheaf::pytorch {
namespace {

namespace fs = std::filesystem;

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
  Clients* clients = new Clients;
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
                     registry.mutex.unlock();
                   });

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
void CloseClientsOfDroppedModels() {
  std::map<ClusterAndModel, std::shared_ptr<const Connecting>> idle;
  std::unique_lock lock(registry.mutex);
  for (auto& [key, entry] : *registry.clients) {
    if (entry.is_connected && !std::exchange(entry.is_used, false)) idle[key] = entry.client;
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

std::shared_ptr<sheaf_client> Connect(const ClusterAndModel& name) {
  CloseClientsOfDroppedModels();
  const sheaf_options options{.cluster = name.first.c_str(), .model = name.second.c_str()};
  sheaf_client* client = nullptr;
  sheaf_error error;
  ThrowIfFailed(sheaf_connect(&options, &client, &error), error);
  return {client, sheaf_close};
}

}  // namespace

void Bind(const std::string& source, const std::string& cluster) {
  const std::lock_guard lock(registry.mutex);
  registry.bound[source] = cluster;
}

std::shared_ptr<sheaf_client> ClientOf(const std::string& source, const std::string& model) {
  std::shared_ptr<const Connecting> connecting;  // It may close the client, so it outlasts the lock.
  std::unique_lock lock(registry.mutex);
  const std::string cluster = ClusterOf(source);
  const ClusterAndModel name(cluster, model);
  const ClusterAndModel key = KeyOf(name);
  if (const auto gone = registry.dropped.find(key); gone != registry.dropped.end())
    Require(false, CodeName(Code::kNotFound), ": ", +gone->second.message,
            ". If it is back, call sheaf.torch.disconnect(), or restart");
  Entry& entry = (*registry.clients)[key];
  if (!entry.client)
    entry.client = std::make_shared<const Connecting>(std::async(std::launch::deferred, Connect, name));
  entry.is_used = true;
  connecting = entry.client;
  if (!entry.is_connected) {
    lock.unlock();
    connecting->wait();
    lock.lock();
    const auto own =
        std::ranges::find(*registry.clients, connecting, [](const auto& each) { return each.second.client; });
    try {
      connecting->get();
    } catch (...) {
      if (own != registry.clients->end()) registry.clients->erase(own);
      throw;
    }
    if (own != registry.clients->end()) own->second.is_connected = true;
  }
  registry.keys.try_emplace(name, key);
  if (!source.empty()) registry.adopted.try_emplace(source, cluster);
  return connecting->get();
}

void Disconnect() {
  Clients closing;
  const std::lock_guard lock(registry.mutex);
  closing.swap(*registry.clients);
  registry.adopted.clear();
  registry.keys.clear();
  registry.dropped.clear();
}

void ThrowIfFailed(sheaf_code code, const sheaf_error& error) {
  Require(code == SHEAF_OK, CodeName(static_cast<Code>(code)), ": ", +error.message);
}

}  // namespace sheaf::pytorch
