// Runs a packaged Embeddings of three features once, as sheaf/torch.h is told to, and says how that went.
//
// Usage: steered_ranker PACKAGE DEADLINE_US VERSION
#include <ATen/ops/tensor.h>
#include <sheaf/torch.h>
#include <torch/csrc/inductor/aoti_package/model_package_loader.h>

#include <cstdio>
#include <string>

int main(int /*argc*/, char** argv) {
  sheaf_torch_set_log(
      [](void* /*context*/, sheaf_log_level /*level*/, const char* text) {
        if (std::string(text).starts_with("cannot connect")) std::puts(text);
      },
      nullptr);
  const sheaf_torch_options options{.deadline_us = std::stoull(argv[2]), .version = std::stoull(argv[3])};
  if (sheaf_torch_set_options(&options, 1, nullptr) != SHEAF_OK) return 1;
  torch::inductor::AOTIModelPackageLoader model(argv[1]);
  try {
    const auto out =
        model.run({at::tensor({1, 2, 3, 4, 5, 6, 7}, at::kLong), at::tensor({2, 0, 1, 2, 1, 1}, at::kLong)});
    const sheaf_metrics* metrics = nullptr;
    if (sheaf_torch_read_metrics(nullptr, "default", &metrics, nullptr) != SHEAF_OK) return 1;
    std::printf("version %ld, %lu IDs\n", out[6].item<int64_t>(), metrics->ids);
    sheaf_torch_metrics_free(metrics);
  } catch (const std::exception&) {
    std::puts("failed");
  }
  sheaf_torch_set_log(nullptr, nullptr);
}
