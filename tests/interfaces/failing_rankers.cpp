// Four threads make requests whose lookups fail. Prints how many of them have ended within the time.
//
// Usage: rankers LIBRARY PACKAGE own|runners|shared SECONDS
#include <ATen/ops/tensor.h>
#include <dlfcn.h>
#include <torch/csrc/inductor/aoti_package/model_package_loader.h>

#include <atomic>
#include <cstdlib>
#include <iostream>
#include <latch>
#include <thread>

int main(int argc, char** argv) {
  using Loader = torch::inductor::AOTIModelPackageLoader;
  constexpr int kThreads = 4;
  if (argc != 5 || dlopen(argv[1], RTLD_NOW) == nullptr) return 2;
  const std::vector<at::Tensor> too_few_ids = {at::tensor({1, 2}, at::kLong),
                                               at::tensor({1, 1, 1, 1, 1, 1}, at::kLong)};
  const std::string_view way = argv[3];
  std::shared_ptr<Loader> loader;
  std::latch start(kThreads);
  std::atomic<int> ended = 0;
  for (int i = 0; i < kThreads; ++i) {
    if (!loader || way == "own")
      loader = std::make_shared<Loader>(argv[2], "model", false, way == "runners" ? kThreads : 1);
    std::thread([&, loader] {
      start.arrive_and_wait();
      for (int request = 0; request < 100; ++request) {
        try {
          loader->run(too_few_ids);
          std::_Exit(1);
        } catch (const std::exception&) {
        }
      }
      ++ended;
    }).detach();
  }
  for (int left = 10 * std::stoi(argv[4]); left > 0 && ended < kThreads; --left)
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  std::cout << ended << std::endl;
  std::_Exit(0);
}
