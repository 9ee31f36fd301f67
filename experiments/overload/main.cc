// Compares rules for overload and hedging. It needs nothing of Sheaf:
//
//   g++ -std=c++20 -O2 main.cc fleet.cc -o model
//   ./model 'spike4/.*' '' 'steer=0' 'steer=0 bound=3'
//
// The first argument picks cases, named TROUBLE/FLEET. Each later one changes settings.h, and gets a column.
// `./model peaks` measures the fleets' peaks again.
#include <atomic>
#include <functional>
#include <regex>
#include <thread>
#include <vector>

#include "fleet.h"

namespace overload {
namespace {

struct FleetKind {
  std::string name;
  std::string settings;
  double peak;  // the most lookups a millisecond that are on time, with no rules and an even load
};

const std::vector<FleetKind> kFleets = {
    {"own5", "", 24.2},
    {"own5-100", "deadline=100", 25.9},
    {"own30", "shards=30 fan_out=30 call_cost=0.3 rankers=100", 9},
    {"own1", "shards=2 fan_out=1 rankers=480", 47.9},
    {"all2500", "rankers=2500 call_cost=0.0115 length=2000", 260},
    {"sparse", "rankers=2500 call_cost=0.65 deadline=100 length=6000", 4.73},
    {"busy", "rankers=4", 24.2},
    {"shared", "shards=11 fan_out=11 cores=8 call_cost=0.035 wake_cost=0.065 rankers=160", 19},
    {"onecore", "shards=20 fan_out=11 cores=1 call_cost=0.025 wake_cost=0.04 rankers=200 deadline=100", 3.56},
    {"allshared",
     "shards=11 fan_out=11 cores=16 call_cost=0.035 wake_cost=0.04 ranker_cost=0.015 rankers=140", 19.4},
    {"link", "call_cost=0.04 link_cost=0.125", 23.3},
    {"link-100", "call_cost=0.04 link_cost=0.125 deadline=100", 24.5},
    {"hot", "shards=11 fan_out=11 call_cost=0.06 hot=4 rankers=120", 11.9},
    {"routed", "routers=1 call_cost=0.24 rankers=120", 11.7},
    {"router-bound", "routers=1 router_cost=0.35 rankers=90", 7.04},
    {"wide-bound", "routers=1 wide_cost=0.35 rankers=90", 7.49},
};

struct TroubleKind {
  std::string name;
  std::string settings;
  std::string (*show)(const Outcome&);
};

std::string Format(const char* format, double first, double second) {
  std::string text(40, 0);
  text.resize(std::snprintf(text.data(), text.size(), format, first, second));
  return text;
}
std::string Goodput(const Outcome& o) { return Format("%.0f r%.1f", o.goodput, o.recovery / 1000); }
std::string Hedges(const Outcome& o) { return Format("%.2f h%.1f", o.on_time, o.hedges); }
std::string Refused(const Outcome& o) { return Format("%.2f x%.2f", o.on_time, o.refused); }
std::string Patient(const Outcome& o) { return Format("%.0f p%.1f", o.goodput, o.patient_on_time); }
std::string Cost(const Outcome& o) { return Format("%.0fus %.1fms", o.node_us, o.p99); }

const std::vector<TroubleKind> kTroubles = {
    {"full", "load=0.95", Refused},
    {"spike1.2", "spike=1.2", Goodput},
    {"spike2", "spike=2", Goodput},
    {"spike4", "spike=4", Goodput},
    {"rough4", "spike=4 pauses=4 jitter=5", Goodput},
    {"patient", "spike=2 patient=0.1", Patient},
    {"pauses", "load=0.6 pauses=4", Hedges},
    {"pauses80", "load=0.8 pauses=4", Hedges},
    {"jitter", "load=0.5 pauses=4 jitter=20", Hedges},
    {"slow", "load=0.5 pauses=4 slow=5", Hedges},
    {"weak", "load=0.6 weak=3", Refused},
    {"zone", "load=0.6 dead_zone=1", Refused},
    {"silent", "load=0.5 dead_shard=1 shards=20 fan_out=5", Refused},
    {"gusts", "load=0.3 gusts=1 pauses=4", Refused},
    {"gales", "load=0.5 gusts=1", Refused},
    {"stalls", "load=0.5 stall=300", Refused},
    {"far", "load=0.5 one_way=3", Hedges},
    {"hosts", "load=0.5 one_way=1.2 jitter=10 ranker_stalls=15", Refused},
    {"lagging", "load=0.5 router_lag=6", Hedges},
    {"light", "load=0.1 pauses=4", Cost},
    {"half", "load=0.4 pauses=4", Cost},
};

void InParallel(size_t count, const std::function<void(size_t)>& work) {
  const char* jobs = std::getenv("JOBS");
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> threads(jobs != nullptr ? std::stoul(jobs) : 4);
  for (std::jthread& thread : threads)
    thread = std::jthread([&] {
      for (size_t i = next++; i < count; i = next++) work(i);
    });
}

void MeasurePeaks() {
  InParallel(kFleets.size(), [](size_t i) {
    Settings settings = Settings().With(kFleets[i].settings).With("steer=0 hedge=0 choice=1 length=1000");
    double peak = 0;
    for (settings.load = 0.88;; settings.load += 0.02) {
      const Outcome outcome = Simulate(settings, kFleets[i].peak);
      if (outcome.on_time < 99) break;
      peak = outcome.goodput * kFleets[i].peak / 100;
    }
    std::printf("%s %.3g\n", kFleets[i].name.c_str(), peak);
  });
}

// Recovery is the worst seed's.
Outcome MeanOfSeeds(Settings settings, double peak) {
  Outcome mean;
  for (int i = 0; i < settings.seeds; ++i, ++settings.seed) {
    const Outcome one = Simulate(settings, peak);
    for (double Outcome::* figure :
         {&Outcome::on_time, &Outcome::goodput, &Outcome::refused, &Outcome::patient_on_time,
          &Outcome::hedges, &Outcome::node_us, &Outcome::p99})
      mean.*figure += one.*figure / settings.seeds;
    mean.recovery = std::max(mean.recovery, one.recovery);
  }
  return mean;
}

void Compare(const std::regex& wanted, const std::vector<std::string>& variants) {
  std::vector<std::pair<const TroubleKind*, const FleetKind*>> cases;
  for (const TroubleKind& trouble : kTroubles)
    for (const FleetKind& fleet : kFleets)
      if (std::regex_match(trouble.name + "/" + fleet.name, wanted)) cases.emplace_back(&trouble, &fleet);
  std::vector<std::string> cells(cases.size() * variants.size());
  const char* common = std::getenv("COMMON");
  InParallel(cells.size(), [&](size_t i) {
    const auto [trouble, fleet] = cases[i / variants.size()];
    const Settings settings =
        Settings().With(fleet->settings).With(trouble->settings).With(common != nullptr ? common : "");
    cells[i] = trouble->show(MeanOfSeeds(settings.With(variants[i % variants.size()]), fleet->peak));
  });
  for (size_t i = 0; i < variants.size(); ++i) std::printf("[%zu] %s\n", i, variants[i].c_str());
  for (size_t i = 0; i < cells.size(); ++i) {
    const auto [trouble, fleet] = cases[i / variants.size()];
    if (i % variants.size() == 0) std::printf("%-20s", (trouble->name + "/" + fleet->name).c_str());
    std::printf("|%-12s%s", cells[i].c_str(), (i + 1) % variants.size() == 0 ? "\n" : "");
  }
}

}  // namespace
}  // namespace overload

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() == 1 && words[0] == "peaks") {
    overload::MeasurePeaks();
  } else if (words.size() >= 2) {
    overload::Compare(std::regex(words[0]), {words.begin() + 1, words.end()});
  } else {
    std::fputs("usage: model peaks | model CASES SETTINGS...\n", stderr);
    return 2;
  }
}
