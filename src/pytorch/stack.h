// The values on a PyTorch kernel's stack, each a word. A kernel owns its arguments, and gives its results
// away. PyTorch takes a failure only as an exception, so everything in this folder throws.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/text.h"
#include "pytorch/stable_abi.h"

namespace sheaf::pytorch {

template <class... Parts>
void Require(bool holds, const Parts&... why) {
  if (!holds) throw std::runtime_error(Cat("sheaf: ", why...));
}

// For what PyTorch's functions return.
inline void Must(int32_t failure) { Require(failure == 0, "a call to PyTorch failed"); }

struct TensorDeleter {
  void operator()(AtenTensorOpaque* tensor) const { aoti_torch_delete_tensor_object(tensor); }
};
using TensorPtr = std::unique_ptr<AtenTensorOpaque, TensorDeleter>;

TensorPtr TakeTensor(uint64_t word);
TensorPtr TakeOptionalTensor(uint64_t word);
std::string TakeString(uint64_t word);
std::vector<int64_t> TakeIntegers(uint64_t word);
std::optional<std::vector<int64_t>> TakeOptionalIntegers(uint64_t word);
uint64_t Give(std::vector<TensorPtr> tensors);

// Copies of a vector of int64 or int32, and of one of float32. `name` is for errors.
std::vector<int64_t> IntegersOf(const TensorPtr& tensor, const char* name);
std::vector<float> FloatsOf(const TensorPtr& tensor, const char* name);

// Contiguous and unset, with at most two axes.
TensorPtr NewTensor(int32_t dtype, std::initializer_list<int64_t> sizes);

template <class T>
T* DataOf(const TensorPtr& tensor) {
  void* data = nullptr;
  Must(torch_get_mutable_data_ptr(tensor.get(), &data));
  return static_cast<T*>(data);
}

}  // namespace sheaf::pytorch
