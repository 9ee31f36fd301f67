// A publisher that works through one intent after another, and sometimes dies, cancels or writes a part
// twice.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "sim/world.h"

namespace sheaf::sim {

class Publisher {
 public:
  Publisher(World& world, std::string name, bool rolls_out = false)
      : world_(world), simulator_(world.simulator), name_(std::move(name)), rolls_out_(rolls_out) {}

  enum class Habit : uint8_t {
    kErratic,  // any count of copies, and now and then a rollback of one table
    kSteady,   // a delta each second, with two copies and no mischief
    kEraser,   // erases IDs, and lifts that
  };
  // Before Start: its intents are an online trainer's.
  void Train(Habit habit) { habit_ = habit; }
  // Told how each intent ended, and how long it took.
  std::function<void(const Status&, Duration)> on_end;

  // Publishes random intents until Retire.
  void Start();
  // Sees the intent in hand through, without mischief, and begins no other.
  void Retire() { retired_ = true; }
  // After Retire: one plain publish.
  void PublishOnce();
  // These too are for after Retire.
  void RebuildOnce();
  void HoldOnce();
  void BuildOn(uint64_t base);  // changes a table that those two do not
  void RepeatRows();            // that it last published, with other metadata
  void RollBack(uint64_t number);
  void Rebalance(uint32_t lanes);
  void LiftAll();

  bool idle() const { return !intent_; }
  // How the last intent ended.
  const Status& outcome() const { return outcome_; }

 private:
  struct Stream;
  struct Upload;
  using StatusTask = std::function<void(const DraftStatus&)>;

  Intent BlankIntent();
  Intent Replacement(const std::string& table);
  Intent NewIntent();
  Intent TrainersIntent();
  Intent ErasersIntent();
  ErasureEdit RandomErasures(bool lifts);
  // In runs with erasures: makes it a diff, a replay, a successor, or the publish of an export.
  void AddErasures(Intent& intent);
  // True if that makes the whole intent.
  bool ChooseRollout(BeginDraft& request);
  void AskForWholeLanes(BeginDraft& request);
  void AddRandomChanges(Intent& intent);
  void AddChange(Intent& intent, const std::string& table, ChangeKind change);
  void Take(Intent intent);

  // Starts a new life, which knows only the intent's key.
  void Attempt();
  void Begin();
  void WritePart(const DraftStatus& draft, uint32_t part);
  void Finish(const FinishPart& request, const DraftStatus& draft, uint32_t next_part);
  void Pump(const std::shared_ptr<Upload>& upload, Stream& stream);
  void OnUploaded(const Upload& upload);
  void AwaitOutcome(uint16_t type, const DraftRef& draft);
  // Passes on the status of a draft that is still undecided, and deals with everything else.
  void Ask(uint16_t type, const Bytes& request, const StatusTask& undecided);
  void Remember(uint64_t number);
  void End(const Status& outcome);
  bool Mischief(double chance) { return !retired_ && !is_steady() && simulator_.Chance(chance); }
  bool is_steady() const { return habit_ == Habit::kSteady; }

  World& world_;
  Simulator& simulator_;
  std::string name_;
  bool rolls_out_;  // it uses several models, metadata, holds and promotions
  std::optional<Habit> habit_;
  Time taken_at_;
  LifeHandle life_;
  uint64_t intents_made_ = 0;
  bool retired_ = false;
  std::optional<Intent> intent_;
  std::vector<Intent> published_;
  std::optional<Intent> last_rebuild_;  // that was published
  uint64_t last_rebuild_number_ = 0;
  uint64_t repeated_ = 0;     // that number, once its rows have been published again
  bool commit_sent_ = false;  // by any attempt at the intent
  Status outcome_;
};

}  // namespace sheaf::sim
