// Keeps a reader's view of the cluster up to date, by asking shard nodes or routers; never a controller.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/random.h"
#include "config/cluster_config.h"
#include "model/read_messages.h"
#include "net/rpc_client.h"

namespace sheaf {

// It polls one source, and asks several at once at the start, after a failure and when told to refresh, since
// any one of them may be behind. A view is taken only if it is of the same cluster, and newer. All methods
// may be called from any thread.
class Directory {
 public:
  enum class Sources : uint8_t {
    kShardNodes,
    kRouters,  // and shard nodes only while no router answers
  };
  // Runs on the directory's own thread, before view() shows the change.
  using Listener = std::function<void(const View&)>;

  Directory(const ClusterConfig& config, Security security, Sources sources, Listener listener);
  ~Directory() { Stop(); }

  // Asks several sources, and waits for them: for all of them, or briefly once one has given a view. Fails if
  // there is still no view at the timeout.
  Status Sync(Duration timeout);
  // Asks again soon: `address` if it is not empty, and otherwise several sources.
  void Refresh(const std::string& address = "");
  // For a version that the view lacks; repeat it meanwhile. Like Refresh(), but if that keeps bringing no
  // news it goes through all the shard nodes, since a leader that stalls may have told only a few.
  void Seek();
  // Runs `task` on the listener's thread, unless the directory has stopped.
  void Post(EventLoop::Task task) { loop_.Post(std::move(task)); }
  // No listener call runs afterwards.
  void Stop() { loop_.Stop(); }

  // Null at first.
  std::shared_ptr<const View> view() const;

 private:
  bool HasVersions() const { return view_ && !view_->versions.empty(); }
  void Poll();
  void AskSeveral();
  void AskNextNodes();
  void Ask(const std::string& address);
  void OnReply(const std::string& address, Result<GetViewReply> reply);
  bool IsSecondHand(const std::string& address) const;
  Status Adopt(View view);
  std::vector<std::string> Candidates(bool widely) const;

  const ClusterConfig config_;
  const Sources sources_;
  const Listener listener_;
  std::atomic<bool> refresh_wanted_ = false;
  std::atomic<bool> seek_wanted_ = false;

  // The loop's thread only.
  Random random_{RandomSeed()};
  std::string favourite_;           // empty after it failed
  std::vector<std::string> panel_;  // asked together; kept while they answer, to keep their connections
  int polls_ = 0;
  size_t seeks_without_news_ = 0;
  size_t next_node_ = random_.Next();

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::shared_ptr<const View> view_;  // guarded by mutex_; written by the loop's thread
  std::set<std::string> asking_;      // the same
  uint64_t answers_ = 0;              // the same
  Status last_error_;                 // the same

  EventLoop loop_{"sheaf-view"};
  RpcClient rpc_;
};

}  // namespace sheaf
