// sheaf-checker-reader: one ranker. It uses a client from several threads, in every way that the interface
// allows, until its standard input ends, and writes down what it asked and got.
#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <iostream>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "base/file.h"
#include "base/status.h"
#include "cli/command.h"
#include "read_log.h"
#include "sheaf/client.h"

namespace sheaf::checker {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

constexpr microseconds kPatientDeadline = 3s;
constexpr microseconds kSweepDeadline = 20s;
constexpr microseconds kRetryPause = 200ms;
constexpr int kSweepAttempts = 50;
constexpr uint32_t kMostInFlight = 64;
constexpr uint32_t kSnapshotReach = 3;  // versions below the newest seen
constexpr microseconds kPulse = 20ms;
constexpr microseconds kLeastStall = 400ms;
constexpr std::byte kPoison{0xA5};

struct Flags {
  std::string cluster;
  std::string model = "default";
  std::string requests;
  std::string log;
  std::string scoreboard;
  uint32_t slot = 0;
  std::string path = "auto";
  uint32_t threads = 1;
  uint32_t life_ms = 0;
  uint32_t pause_us = 20'000;
  uint32_t cache_bytes = 0;
  uint64_t sweep = 0;
  bool side = false;
};

// Shared by the readers of one machine and read by the nemesis; see Scoreboard in readers.py.
struct Scoreboard {
  std::atomic<uint64_t> newest;                    // a floor that passes from reader to reader
  std::array<std::atomic<uint64_t>, 63> answered;  // patient lookups, for each slot
};

struct Question {
  uint32_t index = 0;
  size_t room = 0;  // for its rows, in any version
  std::vector<std::string> tables;
  std::vector<uint32_t> lengths;
  std::vector<uint64_t> ids;
};

// Each line is: its kind, its room, the number of features, and for each its table, its length and its IDs.
std::vector<Question> LoadQuestions(const std::string& path, std::string_view wanted_kind) {
  std::ifstream file(path);
  std::vector<Question> questions;
  std::string kind;
  size_t room = 0;
  size_t features = 0;
  for (uint32_t index = 0; file >> kind >> room >> features; ++index) {
    Question question{.index = index, .room = room};
    while (question.tables.size() < features) {
      file >> question.tables.emplace_back() >> question.lengths.emplace_back();
      for (uint32_t i = 0; i < question.lengths.back(); ++i) file >> question.ids.emplace_back();
    }
    if (kind == wanted_kind) questions.push_back(std::move(question));
  }
  return questions;
}

void Raise(std::atomic<uint64_t>& value, uint64_t to) {
  for (uint64_t now = value; now < to && !value.compare_exchange_weak(now, to);) {
  }
}

uint32_t Below(uint32_t limit) {
  thread_local std::mt19937 random(std::random_device{}());
  return random() % limit;
}

LookupPath PathNamed(std::string_view name) {
  if (name == "routers") return LookupPath::kRouters;
  SHEAF_CHECK(name == "direct" || name == "auto");
  return name == "direct" ? LookupPath::kDirect : LookupPath::kAuto;
}

bool IsAnswered(Code code) { return code == Code::kOk || code == Code::kUnknownTable; }

// A lookup about to be sent.
struct Attempt {
  Request request;
  Read read;
  std::shared_ptr<const Question> borrowed;  // freed when the lookup ends, so that a later use shows
};

// Output memory whose every byte is known, so that a stray write shows.
class WatchedBuffer {
 public:
  Output Poison(const Question& question) {
    rows_.assign(question.room, kPoison);
    statuses_.assign(question.ids.size(), static_cast<RowStatus>(kPoison));
    return {rows_, statuses_};
  }

  bool IsUntouched() const {
    const auto poisoned = [](auto value) { return static_cast<std::byte>(value) == kPoison; };
    return std::ranges::all_of(rows_, poisoned) && std::ranges::all_of(statuses_, poisoned);
  }

 private:
  std::vector<std::byte> rows_;
  std::vector<RowStatus> statuses_;
};

class Ranker {
 public:
  Ranker(const Flags& flags, std::vector<Question> questions, Scoreboard& scoreboard)
      : flags_(flags), questions_(std::move(questions)), scoreboard_(scoreboard), log_(flags.log) {}

  // Reads until Stop(), with a new client for each life, which takes over the floor of the last.
  Status Run() {
    const std::jthread pulse([this] { NoteStalls(); });
    uint64_t floor = 0;
    while (!stopped_) {
      if (flags_.side) floor = newest_ = 0;  // It may be another model by now.
      std::unique_ptr<Client> client = Connect(floor);
      if (!client) continue;
      Live(*client);
      floor = client->floor();
      client.reset();
      if (in_flight_.exchange(0) != 0) {
        log_.Add({.start_ns = UnixNs(), .style = Style::kConnect, .flags = kNotCalledOnce}, "");
      }
    }
    return Flush();
  }

  void Stop() { stopped_ = true; }

  // Reads every table of one version.
  Status Sweep() {
    const std::unique_ptr<Client> client = Connect(0);
    if (!client) return Error(Code::kUnavailable, "cannot connect");
    const std::unique_ptr<Reader> snapshot = client->Snapshot(flags_.sweep);
    for (const Question& question : questions_) {
      for (int attempts = 1;; ++attempts, std::this_thread::sleep_for(kRetryPause)) {
        const Status status =
            AskExact(*snapshot, flags_.sweep, Prepare(question, Style::kSweep, kSweepDeadline));
        if (IsAnswered(status.code())) break;
        const bool is_final =
            status.code() == Code::kVersionUnavailable || status.code() == Code::kInvalidArgument;
        if (is_final || attempts == kSweepAttempts) return status;
      }
    }
    return Flush();
  }

 private:
  Status Flush() { return log_.Flush() ? Status() : Error(Code::kIoError, "cannot write ", flags_.log); }

  // It uses nothing of the service, so no bug there can pass for a busy machine.
  void NoteStalls() {
    for (int64_t last = UnixNs(); !stopped_;) {
      std::this_thread::sleep_for(kPulse);
      log_.Flush();
      const int64_t before = std::exchange(last, UnixNs());
      if (std::chrono::nanoseconds(last - before) > kLeastStall)
        log_.Add({.start_ns = before, .style = Style::kStall}, "");
    }
  }

  // The newest version that the readers of this model have had.
  std::atomic<uint64_t>& Seen() { return flags_.side ? newest_ : scoreboard_.newest; }

  void CountIfAnswered(Code code) {
    const bool may_lack_model = code == Code::kNotFound || (code == Code::kUnavailable && newest_ == 0);
    if (IsAnswered(code) || (flags_.side && may_lack_model)) ++scoreboard_.answered.at(flags_.slot);
  }

  std::unique_ptr<Client> Connect(uint64_t floor) {
    Read read{.start_ns = UnixNs(), .style = Style::kConnect};
    ClientOptions options{.cluster = flags_.cluster,
                          .threads = static_cast<int>(flags_.threads),
                          .min_version = floor,
                          .path = PathNamed(flags_.path),
                          .model = flags_.model};
    if (flags_.cache_bytes != 0) options.cache_bytes = flags_.cache_bytes;
    auto client = Client::Connect(options);
    read.code = static_cast<uint16_t>(client.status().code());
    log_.Add(read, client.status().message());
    if (client.ok()) return *std::move(client);
    CountIfAnswered(client.status().code());
    std::this_thread::sleep_for(kRetryPause);
    return nullptr;
  }

  // Returns with asynchronous lookups still in flight.
  void Live(Client& client) {
    const auto end = std::chrono::steady_clock::now() + std::chrono::milliseconds(flags_.life_ms);
    const auto repeat = [&](uint32_t mean_pauses, auto step) {
      return std::jthread([&, mean_pauses, step]() mutable {
        do {
          std::this_thread::sleep_for(microseconds(Below(2 * mean_pauses * flags_.pause_us)));
          step();
        } while (!stopped_ && (flags_.life_ms == 0 || std::chrono::steady_clock::now() < end));
      });
    };
    const std::array threads = {
        repeat(1, [&, buffer = WatchedBuffer()]() mutable { AskPatiently(client, buffer); }),
        repeat(1, [&, buffer = WatchedBuffer()]() mutable { AskHastily(client, buffer); }),
        repeat(2, [&] { AskAnOlderVersion(client); }), repeat(2, [&] { AskInABurst(client); })};
  }

  const Question& AnyQuestion() const { return questions_[Below(questions_.size())]; }

  static Attempt Prepare(const Question& question, Style style, microseconds deadline) {
    const auto copy = std::make_shared<const Question>(question);
    return {{.tables = copy->tables, .lengths = copy->lengths, .ids = copy->ids, .deadline = deadline},
            {.start_ns = UnixNs(),
             .deadline_us = static_cast<uint32_t>(deadline.count()),
             .request = question.index,
             .style = style},
            copy};
  }

  // A lookup of the newest version. Some pass on another reader's floor, and some take a partial result.
  Attempt PrepareNewest(Style style, microseconds deadline) {
    Attempt attempt = Prepare(AnyQuestion(), style, deadline);
    const uint64_t passed = flags_.slot % 2 == 0 && Below(8) == 0 ? Seen().load() : 0;
    attempt.request.min_version = passed;
    attempt.read.wanted = std::max(passed, newest_.load());
    attempt.request.allow_partial = Below(style == Style::kPatient ? 4 : 2) == 0;
    if (attempt.request.allow_partial) attempt.read.flags |= kAllowedPartial;
    return attempt;
  }

  void AskPatiently(Client& client, WatchedBuffer& buffer) {
    CountIfAnswered(AskInto(client, buffer, PrepareNewest(Style::kPatient, kPatientDeadline)));
  }

  void AskHastily(Client& client, WatchedBuffer& buffer) {
    AskInto(client, buffer, PrepareNewest(Style::kHasty, microseconds(200 << Below(9))));
  }

  Code AskInto(Client& client, WatchedBuffer& buffer, Attempt attempt) {
    const Request& request = attempt.request;
    Read& read = attempt.read;
    if (!buffer.IsUntouched()) read.flags |= kBufferTouched;
    const Output output = buffer.Poison(*attempt.borrowed);
    const Result<Outcome> outcome = client.Lookup(request, output);
    if (outcome.ok()) {
      NoteSuccess(read, *outcome);
      log_.Add(read, Summarise(request, outcome->shapes, output.rows, output.statuses));
    } else {
      if (!buffer.IsUntouched()) read.flags |= kBufferTouched;
      LogFailure(read, outcome.status());
    }
    buffer.Poison(*attempt.borrowed);
    return outcome.status().code();
  }

  void AskAnOlderVersion(Client& client) {
    const uint64_t newest = Seen();
    if (newest == 0) return;
    const uint64_t version =
        newest - Below(static_cast<uint32_t>(std::min<uint64_t>(newest, kSnapshotReach + 1)));
    (void)AskExact(*client.Snapshot(version), version,
                   Prepare(AnyQuestion(), Style::kSnapshot, kPatientDeadline));
  }

  Status AskExact(Reader& snapshot, uint64_t version, Attempt attempt) {
    attempt.read.wanted = version;
    Status status;
    snapshot.Lookup(attempt.request, [&](const Answer& answer) {
      status = answer.status();
      Receive(attempt, answer);
    });
    return status;
  }

  void AskInABurst(Client& client) {
    for (uint32_t count = 1 + Below(8); count > 0 && in_flight_ < kMostInFlight; --count) {
      Attempt attempt = PrepareNewest(Style::kAsync, microseconds(10'000 << Below(7)));
      ++in_flight_;
      const auto calls = std::make_shared<std::atomic<int>>(0);
      client.LookupAsync(attempt.request, [this, attempt, calls](const Answer& answer) mutable {
        if (++*calls > 1) attempt.read.flags |= kNotCalledOnce;
        Receive(attempt, answer);
        attempt.borrowed.reset();
        --in_flight_;
      });
    }
  }

  void Receive(const Attempt& attempt, const Answer& answer) {
    Read read = attempt.read;
    if (!answer.status().ok()) return LogFailure(read, answer.status());
    read.entered = ++ticks_;
    std::vector<std::byte> rows(answer.row_bytes(), kPoison);
    std::vector<RowStatus> statuses(attempt.request.ids.size(), static_cast<RowStatus>(kPoison));
    const Result<LookupStats> stats = answer.CopyTo(rows, statuses);
    if (!stats.ok()) return LogFailure(read, stats.status());
    NoteSuccess(read, {.version = answer.version(),
                       .complete = answer.complete(),
                       .stats = *stats,
                       .in_doubt = answer.in_doubt()});
    const std::string summary = Summarise(attempt.request, answer.shapes(), rows, statuses);
    read.left = ++ticks_;
    log_.Add(read, summary);
  }

  void NoteSuccess(Read& read, const Outcome& outcome) {
    read.version = outcome.version;
    read.cached_ids = outcome.stats.cached_ids;
    if (outcome.complete) read.flags |= kSaidComplete;
    if (outcome.in_doubt) read.flags |= kInDoubt;
    if (read.style == Style::kSnapshot || read.style == Style::kSweep) return;
    Raise(newest_, read.version);
    Raise(Seen(), read.version);
  }

  void LogFailure(Read read, const Status& status) {
    read.code = static_cast<uint16_t>(status.code());
    log_.Add(read, status.message());
  }

  const Flags& flags_;
  const std::vector<Question> questions_;
  Scoreboard& scoreboard_;
  ReadLog log_;
  std::atomic<bool> stopped_ = false;
  std::atomic<uint64_t> newest_ = 0;  // that any client of this process has handed over
  std::atomic<uint32_t> ticks_ = 0;
  std::atomic<uint32_t> in_flight_ = 0;
};

Status Run(const Flags& flags) {
  const std::string_view kind = flags.side ? "side" : "mix";
  std::vector<Question> questions = LoadQuestions(flags.requests, flags.sweep != 0 ? "sweep" : kind);
  if (questions.empty()) return Error(Code::kInvalidArgument, "no requests in ", flags.requests);
  const Fd file(open(flags.scoreboard.c_str(), O_RDWR | O_CLOEXEC));
  void* shared = mmap(nullptr, sizeof(Scoreboard), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (shared == MAP_FAILED) return ErrnoError(flags.scoreboard);

  Ranker ranker(flags, std::move(questions), *static_cast<Scoreboard*>(shared));
  if (flags.sweep != 0) return ranker.Sweep();
  const std::jthread watcher([&ranker] {
    std::cin.ignore(std::numeric_limits<std::streamsize>::max());
    ranker.Stop();
  });
  return ranker.Run();
}

}  // namespace
}  // namespace sheaf::checker

int main(int argc, char** argv) {
  sheaf::checker::Flags flags;
  return sheaf::Command("sheaf-checker-reader", "Look rows up until standard input ends, and record it")
      .Required("--cluster", &flags.cluster, "A local cluster's folder, or a client configuration file")
      .Required("--requests", &flags.requests, "The file of requests to choose from")
      .Required("--log", &flags.log, "The record's files begin with this")
      .Required("--scoreboard", &flags.scoreboard, "A file shared with the other readers")
      .Option("--slot", &flags.slot, "This reader's place on the scoreboard; even ones take others' floors")
      .Option("--path", &flags.path, "auto, routers or direct")
      .Option("--model", &flags.model, "The model to read")
      .Option("--side", &flags.side, "The model has tables of its own, and is dropped and made again")
      .Option("--cache-bytes", &flags.cache_bytes, "The client's cache; 0 for the default")
      .Option("--threads", &flags.threads, "The client's threads")
      .Option("--life-ms", &flags.life_ms, "Make a new client this often; 0 for never")
      .Option("--pause-us", &flags.pause_us, "The mean pause between a thread's lookups")
      .Option("--sweep", &flags.sweep, "Instead, read every table of this version once")
      .OnRun([&flags] { return sheaf::checker::Run(flags); })
      .Main(argc, argv);
}
