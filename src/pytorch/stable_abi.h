// The functions of PyTorch's stable C interface that the operator uses. PyTorch keeps them in every release
// from 2.10 on, and tests/interfaces/test_torch.py holds these declarations against its own.
#pragma once

#include <cstddef>
#include <cstdint>

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {

struct AtenTensorOpaque;
struct StableListOpaque;
struct StringOpaque;
struct TorchLibraryOpaque;

int32_t aoti_torch_device_type_cpu();
int32_t aoti_torch_dtype_bool();
int32_t aoti_torch_dtype_float32();
int32_t aoti_torch_dtype_int32();
int32_t aoti_torch_dtype_int64();
int32_t aoti_torch_dtype_uint8();

// The rest return 0 on success.
int32_t aoti_torch_empty_strided(int64_t rank, const int64_t* sizes, const int64_t* strides, int32_t dtype,
                                 int32_t device_type, int32_t device_index, AtenTensorOpaque** tensor);
int32_t aoti_torch_get_dim(AtenTensorOpaque* tensor, int64_t* rank);
int32_t aoti_torch_get_dtype(AtenTensorOpaque* tensor, int32_t* dtype);
int32_t aoti_torch_get_size(AtenTensorOpaque* tensor, int64_t axis, int64_t* size);
int32_t aoti_torch_get_stride(AtenTensorOpaque* tensor, int64_t axis, int64_t* stride);
int32_t torch_get_const_data_ptr(AtenTensorOpaque* tensor, const void** data);
int32_t torch_get_mutable_data_ptr(AtenTensorOpaque* tensor, void** data);
int32_t aoti_torch_delete_tensor_object(AtenTensorOpaque* tensor);

int32_t torch_new_list_reserve_size(size_t size, StableListOpaque** list);
int32_t torch_list_push_back(StableListOpaque* list, uint64_t item);
int32_t torch_list_size(StableListOpaque* list, size_t* size);
int32_t torch_list_get_item(StableListOpaque* list, size_t index, uint64_t* item);
int32_t torch_delete_list(StableListOpaque* list);

int32_t torch_string_c_str(StringOpaque* text, const char** data);
int32_t torch_delete_string(StringOpaque* text);

int32_t aoti_torch_library_init_def(const char* name, const char* file, uint32_t line,
                                    TorchLibraryOpaque** library);
int32_t aoti_torch_library_init_impl(const char* name, const char* key, const char* file, uint32_t line,
                                     TorchLibraryOpaque** library);
int32_t aoti_torch_library_def(TorchLibraryOpaque* library, const char* schema);
int32_t torch_library_impl(TorchLibraryOpaque* library, const char* name,
                           void (*kernel)(uint64_t* stack, uint64_t inputs, uint64_t outputs),
                           uint64_t abi_version);
}
// NOLINTEND(readability-identifier-naming)
