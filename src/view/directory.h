// Keeps a reader's view of the cluster up to date.
#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/random.h"
#include "config/cluster_config.h"
#include "model/caller_messages.h"
#include "model/encoded_view.h"
#include "model/read_messages.h"
#include "view/cluster_judge.h"
#include "view/directory_io.h"
#include "view/moved_seeds.h"
#include "view/sweep_pace.h"
#include "view/view_source.h"

namespace sheaf {

// It polls one source: a router if it is a client's that may use routers, and otherwise a shard node. It asks
// several at the start, after a failure and when told to, since any one of them may be behind. A router that
// reaches no node asks the controllers too, and so does a client that reaches no server, though seldom.
//
// The first views with a version bind it to their cluster, and from then on it takes only newer views of that
// one. If that cluster is gone, it follows one that was restored in its place. Failing that, a client says
// so, and a router joins the one that was made there. Of a router's
// directories, which share one identity, only the default model's chooses a cluster. All methods may be
// called from any thread.
class Directory final : public ViewSource {
 public:
  // Runs on the directory's own thread, before view() or outage() shows the change.
  class Listener {
   public:
    virtual void OnView(const View& view) = 0;
    // Ok if it has ended.
    virtual void OnOutage(const Status& outage) = 0;
    // After cut_overs() has changed.
    virtual void OnCutOvers() {}
    // What is to go to a server with this poll, if anything.
    virtual std::optional<LookupReport> TakeReport() { return std::nullopt; }

   protected:
    ~Listener() = default;
  };

  Directory(Listener& listener, std::unique_ptr<DirectoryIo> io, ClusterConfig config, Security security,
            bool in_router);
  Directory(const Directory&) = delete;
  Directory& operator=(const Directory&) = delete;
  ~Directory() { Stop(); }

  void Start();
  // No listener call runs afterwards.
  void Stop() { io_->Stop(); }

  // Asks several sources, and waits for them: for all of them, or briefly once one has given a view. Fails if
  // there is still no view at the timeout, or once the configured addresses have refused the reader.
  // `interrupted`, if set, is polled under no lock, and ends the wait with kCancelled. From the first of
  // these on, a client's model is the first of its name that is not in doubt, unless KeepModel() comes
  // sooner.
  Status Sync(Duration timeout, const std::function<bool()>& interrupted = {});
  // Goes through the nodes while it is in doubt since `moment`, for a second at most. It needs a view, and
  // fails only if `interrupted`.
  Status SeekSecondOpinion(Time moment, Time deadline, const std::function<bool()>& interrupted);

  void Refresh() override;
  void FetchFrom(const std::string& address) override;
  void OnNewer(const std::string& address, Duration grace) override;
  void Seek() override;
  void SeekAnyVersion() override;
  Status KeepModel(uint32_t serial) override;
  uint32_t kept_model() const { return model_serial_; }
  void FindNodes() override;
  const Currency& currency() const override { return currency_; }
  // It has a version's moment before view() shows the version.
  const CutOverPlan& cut_overs() const { return cut_overs_; }

  // Those that the configuration stands for. For the listener, which gets the view again when they change.
  const std::vector<std::string>& configured_routers() const { return servers_.routers; }

  // Null at first.
  std::shared_ptr<const View> view() const;
  // Not ok if the cluster is gone, or its model.
  Status outage() const;

 private:
  // Those that the configuration stands for.
  struct Servers {
    std::vector<std::string> seeds;
    std::vector<std::string> routers;
    std::vector<std::string> controllers;

    bool operator==(const Servers&) const = default;
  };

  Time now() const { return io_->now(); }
  // Returns whether it holds.
  bool WaitUntil(std::unique_lock<std::mutex>& lock, Time until, const std::function<bool()>& holds);
  // Returns whether they have changed.
  bool FindServers();
  void AskSome(std::vector<std::string> candidates, size_t count);
  void AskSeeds();
  void Fetch(const std::string& teller, const std::shared_ptr<const View>& known);
  void SeekNow();
  void Sweep(bool widely);
  void Report();
  bool is_bound() const { return view_ && view_->mark() > 0; }
  bool has_lost_cluster() const { return !chooses_cluster_ && has_left_view(); }
  // Whether the identity has moved to another cluster than the view's.
  bool has_left_view() const {
    return is_bound() && view_->cluster != security_.identity().cluster().founding;
  }
  Status BindToModel(Time deadline, const std::function<bool()>& interrupted);
  // These need mutex_.
  bool AllHaveRefused() const;
  bool IsDenied(bool is_out_of_time) const;
  std::vector<std::string> Candidates(bool widely) const;
  void Poll();
  void AskSeveral();
  size_t TakeFurtherSources(Time unanswered_since);
  bool TakeTurnAtControllers(Time unanswered_since, bool all_failed);
  size_t NodesAtATime() const;
  void AskNextNodes(size_t count);
  void Ask(const std::string& address);
  void OnReply(const std::string& address, Time asked_at, Result<GetViewReply> reply);
  void Remember(const std::string& address, Time asked_at, bool answered, bool is_outranked);
  Status Consider(const std::string& address, View view);
  void AwaitFirstViews();
  bool WaitsForASlowSeed();
  void DecideFirstViews();
  void Adopt(View view);
  void Show(View view);
  void OnHello(const std::string& address, const Hello& hello);
  void OnRefusal(const std::string& address, const Refusal& refusal);
  void OnStranger(const Hello& stranger);
  void FinishRollCall();
  void Join(const ClusterId& cluster);
  // Of the cluster.
  void SetOutage(const Status& outage);
  Status Dropped(bool has_successor) const;
  void ReviewOutage(const View* view);

  Listener& listener_;
  const std::unique_ptr<DirectoryIo> io_;
  const ClusterConfig config_;
  const Security security_;
  const bool in_router_;
  const bool chooses_cluster_;
  const Source usual_source_;
  std::atomic<bool> refresh_wanted_ = false;
  std::atomic<int> seeks_wanted_ = 0;  // the one under way, and those that have come since
  std::atomic<bool> seeks_a_number_ = false;
  std::atomic<bool> fetch_wanted_ = false;
  std::atomic<bool> find_wanted_ = false;
  CutOverPlan cut_overs_;
  Currency currency_{in_router_};
  std::atomic<bool> has_synced_ = false;
  std::atomic<bool> lost_in_restore_ = false;
  std::atomic<uint32_t> model_serial_ = kDefaultModel;  // once it keeps a named one, for good

  // The loop's thread only.
  Random random_{io_->Seed()};
  std::string favourite_;           // empty after it failed
  std::vector<std::string> panel_;  // asked together; kept while they answer, to keep their connections
  std::string stand_in_;            // a node that has answered soundly, to ask while routers do not
  Time widened_at_ = Time::min();
  bool wants_better_favourite_ = false;
  bool polls_in_turn_ = false;
  bool keeps_model_ = in_router_;          // the next that a view has
  Health last_health_ = Health::kServing;  // of the reply in hand
  Status gone_;                            // why the cluster cannot be read
  std::string last_to_answer_;             // node or router, unless it has failed since
  const double turn_ = random_.Fraction();
  Time asked_controllers_at_ = Time::min();
  int polls_ = 0;
  size_t seeks_without_news_ = 0;
  SweepPace sweep_pace_;
  size_t next_node_ = random_.Next();
  FirstViews first_views_;
  std::shared_ptr<const EncodedView> encoded_view_;  // view_, once it is bound
  EventLoop::Timer first_views_timer_;
  Time slow_seed_by_ = kNever;
  Time second_opinion_by_ = kNever;  // once it has asked the seeds
  bool sought_leaders_opinion_ = false;
  std::optional<RollCall> roll_call_;
  Time next_roll_call_;
  bool has_met_kin_ = false;  // a stranger of the same origin, since the last roll call began
  std::map<std::string, std::pair<Source, std::string>> greeted_;  // each address's kind of server, and name
  MovedSeeds moved_seeds_;
  MovedSeeds::Moves moves_;  // as the listener knows them

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::shared_ptr<const View> view_;  // guarded by mutex_; written by the loop's thread
  Servers servers_{config_.seeds, config_.routers, config_.controllers};  // the same
  Status outage_;                                                         // the same
  std::set<std::string> asking_;                                          // the same
  uint64_t answers_ = 0;                                                  // the same
  Status last_error_;                                                     // the same
  // The same. Why each address refused its hello, before the first view.
  std::map<std::string, std::string> refusals_;
  std::map<std::string, Code> first_failures_;  // the same; likewise, how each has last failed
  Status denial_;                               // the same; the last of those that was one
};

}  // namespace sheaf
