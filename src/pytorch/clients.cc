#include "pytorch/clients.h"

#include <pthread.h>

#include <cstdlib>
#include <future>
#include <map>
#include <mutex>

#include "pytorch/stack.h"
#include "sheaf/status.h"

namespace sheaf::pytorch {
namespace {

using Connecting = std::shared_future<std::shared_ptr<sheaf_client>>;
using ByClusterAndModel = std::map<std::pair<std::string, std::string>, std::shared_ptr<const Connecting>>;

struct ClientRegistry {
  std::mutex mutex;                             // guards the rest, and is never held while waiting
  std::map<std::string, std::string> clusters;  // by source
  ByClusterAndModel* clients = new ByClusterAndModel;
};

// Never destroyed, since lookups may be in flight at exit().
ClientRegistry& registry = *new ClientRegistry;

// A child has none of the threads that its parent's clients, or a connect, would wait for.
[[maybe_unused]] const int kForkHandlers =
    pthread_atfork([] { registry.mutex.lock(); }, [] { registry.mutex.unlock(); },
                   [] {
                     registry.clients = new ByClusterAndModel;
                     registry.mutex.unlock();
                   });

// Needs the mutex.
std::string ClusterOf(const std::string& source) {
  if (const auto bound = registry.clusters.find(source); bound != registry.clusters.end())
    return bound->second;
  const char* cluster = std::getenv("SHEAF_CLUSTER");
  Require(cluster != nullptr && *cluster != '\0',
          "set SHEAF_CLUSTER to a client configuration file, or to the folder of a local cluster");
  return cluster;
}

std::shared_ptr<sheaf_client> Connect(const std::string& cluster, const std::string& model) {
  const sheaf_options options{.cluster = cluster.c_str(), .model = model.c_str()};
  sheaf_client* client = nullptr;
  sheaf_error error;
  ThrowIfFailed(sheaf_connect(&options, &client, &error), error);
  return {client, sheaf_close};
}

}  // namespace

void Bind(const std::string& source, const std::string& cluster) {
  const std::lock_guard lock(registry.mutex);
  registry.clusters[source] = cluster;
}

std::shared_ptr<sheaf_client> ClientOf(const std::string& source, const std::string& model) {
  std::unique_lock lock(registry.mutex);
  const std::pair key(ClusterOf(source), model);
  auto& entry = (*registry.clients)[key];
  if (!entry)
    entry = std::make_shared<const Connecting>(std::async(std::launch::deferred, Connect, key.first, model));
  const std::shared_ptr<const Connecting> connecting = entry;
  lock.unlock();
  try {
    return connecting->get();
  } catch (...) {
    lock.lock();
    std::erase_if(*registry.clients, [&](const auto& other) { return other.second == connecting; });
    throw;
  }
}

void Disconnect() {
  ByClusterAndModel closing;
  const std::lock_guard lock(registry.mutex);
  closing.swap(*registry.clients);
}

void ThrowIfFailed(sheaf_code code, const sheaf_error& error) {
  Require(code == SHEAF_OK, CodeName(static_cast<Code>(code)), ": ", +error.message);
}

}  // namespace sheaf::pytorch
