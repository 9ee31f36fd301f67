// Scores a request with an exported ranker, over and over, until it has seen two versions.
//
// Usage: SHEAF_CLUSTER=CLUSTER score FOLDER/ranker.pt2     (or ranker.pt)
#include <ATen/ops/tensor.h>
#include <torch/csrc/inductor/aoti_package/model_package_loader.h>
#include <torch/csrc/jit/serialization/import.h>

#include <iostream>
#include <string>
#include <thread>
#include <vector>

using Tensors = std::vector<at::Tensor>;

void ScoreThroughACutOver(const auto& rank) {
  const Tensors request = {at::tensor({2, 4, 7, 8, 8}, at::kLong), at::tensor({2, 1, 1, 1}, at::kLong)};
  int64_t last = 0;
  for (int seen = 0; seen < 2; std::this_thread::sleep_for(std::chrono::milliseconds(5))) {
    const Tensors out = rank(request);  // It throws if the lookup fails.
    if (const auto version = out[1].item<int64_t>(); version != last) {
      std::cout << "version " << version << ": " << out[0][0].item<float>() << ' ' << out[0][1].item<float>()
                << std::endl;
      last = version;
      ++seen;
    }
  }
}

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("usage: SHEAF_CLUSTER=CLUSTER score RANKER");
  const std::string file = argv[1];
  const c10::InferenceMode no_gradients;
  if (file.ends_with(".pt2")) {
    ScoreThroughACutOver([&](const Tensors& in) {
      // One for each thread: after a failed run, PyTorch does not wake the threads that wait for a shared
      // one.
      thread_local torch::inductor::AOTIModelPackageLoader ranker(file);
      return ranker.run(in);
    });
  } else {
    torch::jit::Module ranker = torch::jit::load(file);
    ScoreThroughACutOver([&](const Tensors& in) {
      const auto out = ranker.forward({in[0], in[1]}).toTuple();
      return Tensors{out->elements()[0].toTensor(), out->elements()[1].toTensor()};
    });
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
