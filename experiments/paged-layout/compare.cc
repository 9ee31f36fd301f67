// Times the gathers of the released layout and of today's in one process, in shuffled turns. Each turn is
// divided by that of the released layout's fresh table in the same round.
//
//   compare dense|one ROW_BYTES SHARDS CALL_IDS...
#include <algorithm>
#include <cstdio>
#include <numeric>
#include <random>

#include "side.h"

int main(int argc, char** argv) {
  constexpr size_t kRounds = 31;
  const std::vector<std::string> words(argv + 1, argv + argc);
  const auto number = [&](size_t i) { return static_cast<uint32_t>(std::stoul(words.at(i))); };
  const Shape shape{words.at(0) == "one", number(1), number(2)};
  std::vector<Contender> contenders = ReleasedContenders(shape);
  std::ranges::move(PagedContenders(shape), std::back_inserter(contenders));

  std::vector<size_t> order(contenders.size());
  std::iota(order.begin(), order.end(), 0);
  std::mt19937 random(1);
  for (size_t word = 3; word < words.size(); ++word) {
    std::vector<std::vector<double>> times(contenders.size());
    for (size_t round = 0; round < kRounds; ++round) {
      std::ranges::shuffle(order, random);
      for (const size_t i : order) times[i].push_back(contenders[i].turn(number(word)));
    }
    std::printf("Calls of %u IDs: median ns an ID, median ratio (quartiles)\n", number(word));
    for (size_t i = 0; i < contenders.size(); ++i) {
      std::vector<double> own = times[i];
      std::vector<double> ratios(kRounds);
      std::ranges::transform(own, times[0], ratios.begin(), std::divides());
      std::ranges::sort(own);
      std::ranges::sort(ratios);
      std::printf("%-32s %5.1f  %.2f (%.2f-%.2f)\n", contenders[i].name.c_str(), own[kRounds / 2],
                  ratios[kRounds / 2], ratios[kRounds / 4], ratios[kRounds * 3 / 4]);
    }
  }
}
