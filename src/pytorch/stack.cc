#include "pytorch/stack.h"

#include <array>
#include <bit>

namespace sheaf::pytorch {
namespace {

int32_t TypeOf(const TensorPtr& tensor) {
  int32_t dtype = 0;
  Must(aoti_torch_get_dtype(tensor.get(), &dtype));
  return dtype;
}

template <class From, class To>
std::vector<To> Copy(const TensorPtr& tensor, const char* name) {
  int64_t rank = 0;
  Must(aoti_torch_get_dim(tensor.get(), &rank));
  Require(rank == 1, name, " must have one axis, not ", rank);
  int64_t size = 0;
  int64_t stride = 0;
  const void* data = nullptr;
  Must(aoti_torch_get_size(tensor.get(), 0, &size));
  Must(aoti_torch_get_stride(tensor.get(), 0, &stride));
  Must(torch_get_const_data_ptr(tensor.get(), &data));
  std::vector<To> copy(size);
  for (int64_t i = 0; i < size; ++i) copy[i] = static_cast<const From*>(data)[i * stride];
  return copy;
}

}  // namespace

TensorPtr TakeTensor(uint64_t word) { return TensorPtr(std::bit_cast<AtenTensorOpaque*>(word)); }

TensorPtr TakeOptionalTensor(uint64_t word) {
  const std::unique_ptr<uint64_t> present(std::bit_cast<uint64_t*>(word));
  return present ? TakeTensor(*present) : nullptr;
}

std::string TakeString(uint64_t word) {
  const std::unique_ptr<StringOpaque, decltype(&torch_delete_string)> text(std::bit_cast<StringOpaque*>(word),
                                                                           torch_delete_string);
  const char* data = nullptr;
  Must(torch_string_c_str(text.get(), &data));
  return data;
}

std::vector<int64_t> TakeIntegers(uint64_t word) {
  const std::unique_ptr<StableListOpaque, decltype(&torch_delete_list)> list(
      std::bit_cast<StableListOpaque*>(word), torch_delete_list);
  size_t size = 0;
  Must(torch_list_size(list.get(), &size));
  std::vector<int64_t> integers(size);
  for (size_t i = 0; i < size; ++i)
    Must(torch_list_get_item(list.get(), i, reinterpret_cast<uint64_t*>(&integers[i])));
  return integers;
}

std::optional<std::vector<int64_t>> TakeOptionalIntegers(uint64_t word) {
  const std::unique_ptr<uint64_t> present(std::bit_cast<uint64_t*>(word));
  return present ? std::optional(TakeIntegers(*present)) : std::nullopt;
}

uint64_t Give(std::vector<TensorPtr> tensors) {
  StableListOpaque* list = nullptr;
  Must(torch_new_list_reserve_size(tensors.size(), &list));
  for (TensorPtr& tensor : tensors)
    Must(torch_list_push_back(list, std::bit_cast<uint64_t>(tensor.release())));
  return std::bit_cast<uint64_t>(list);
}

std::vector<int64_t> IntegersOf(const TensorPtr& tensor, const char* name) {
  if (TypeOf(tensor) == aoti_torch_dtype_int32()) return Copy<int32_t, int64_t>(tensor, name);
  Require(TypeOf(tensor) == aoti_torch_dtype_int64(), name, " must be int64 or int32");
  return Copy<int64_t, int64_t>(tensor, name);
}

std::vector<float> FloatsOf(const TensorPtr& tensor, const char* name) {
  Require(TypeOf(tensor) == aoti_torch_dtype_float32(), name, " must be float32");
  return Copy<float, float>(tensor, name);
}

TensorPtr NewTensor(int32_t dtype, std::initializer_list<int64_t> sizes) {
  const std::array<int64_t, 2> strides = {sizes.size() == 2 ? sizes.begin()[1] : 1, 1};
  AtenTensorOpaque* tensor = nullptr;
  Must(aoti_torch_empty_strided(std::ssize(sizes), sizes.begin(), strides.data(), dtype,
                                aoti_torch_device_type_cpu(), 0, &tensor));
  return TensorPtr(tensor);
}

}  // namespace sheaf::pytorch
