// The PyTorch operators behind sheaf.torch.Embeddings. Exported models name them, so their schemas never
// change.
//
// Compilers take sheaf::lookup for a pure function, which they may fold or merge. So it takes a *moment*, a
// new tensor that sheaf::now has written to. No compiler folds or merges a write (journal/torch-operator.md).
#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <utility>

#include "base/bytes.h"
#include "pytorch/clients.h"
#include "pytorch/stack.h"
#include "sheaf/lookup.h"

namespace sheaf::pytorch {
namespace {

constexpr uint64_t kTorchAbi = (uint64_t{2} << 56) | (uint64_t{10} << 48);
constexpr uint64_t kShapesDeadlineUs = 10'000'000;

thread_local bool is_being_frozen = false;

// They are joined by '/', which no name has. The result points into `joined`.
std::vector<const char*> SplitTables(std::string& joined) {
  std::vector<const char*> tables = {joined.c_str()};
  for (char& letter : joined) {
    if (letter != '/') continue;
    letter = '\0';
    tables.push_back(&letter + 1);
  }
  return tables;
}

// In the current version, by a lookup of no IDs.
std::vector<sheaf_shape> ShapesOf(sheaf_client* client, std::span<const char* const> tables,
                                  uint64_t deadline_us) {
  const std::vector<uint32_t> lengths(tables.size());
  std::vector<sheaf_shape> shapes(tables.size());
  const sheaf_request request{.feature_count = tables.size(),
                              .tables = tables.data(),
                              .lengths = lengths.data(),
                              .deadline_us = deadline_us};
  const sheaf_output output{.shapes = shapes.data()};
  sheaf_outcome outcome;
  sheaf_error error;
  ThrowIfFailed(sheaf_lookup(client, &request, &output, &outcome, &error), error);
  return shapes;
}

// One call of sheaf::lookup.
class JaggedLookup {
 public:
  static constexpr const char* kSchema =
      "lookup(Tensor moment, Tensor values, Tensor lengths, Tensor? weights, str source, str model, "
      "str tables, int[] modes, int[] dims, int deadline_us) -> Tensor[]";

  // `modes` has one for each feature, and then a pair for each feature that has padding: its position and the
  // ID. The results are the version, `in_doubt`, and then each feature's embeddings and statuses. AOTInductor
  // cannot take them as several lists.
  static void Kernel(uint64_t* stack, uint64_t /*inputs*/, uint64_t /*outputs*/) {
    JaggedLookup lookup(stack);
    Require(!is_being_frozen,
            "torch.fx cannot record a lookup of fixed IDs here, and would keep its rows for ever: "
            "trace the model before scripting its Embeddings, and export it before folding constants");
    lookup.ReadInputs();
    lookup.Fetch();
    stack[0] = Give(lookup.Results());
  }

 private:
  explicit JaggedLookup(const uint64_t* stack)
      : moment_(TakeTensor(stack[0])),
        values_(TakeTensor(stack[1])),
        lengths_(TakeTensor(stack[2])),
        given_weights_(TakeOptionalTensor(stack[3])),
        source_(TakeString(stack[4])),
        model_(TakeString(stack[5])),
        names_(TakeString(stack[6])),
        modes_(TakeIntegers(stack[7])),
        dims_(TakeIntegers(stack[8])),
        deadline_us_(stack[9]) {}

  void ReadInputs() {
    const size_t features = tables_.size();
    Require(modes_.size() >= features && (modes_.size() - features) % 2 == 0 && dims_.size() == features,
            "each table needs a mode and a dimension");
    ids_ = IntegersOf(values_, "values");
    if (given_weights_) {
      weights_ = FloatsOf(given_weights_, "weights");
      Require(weights_.size() == ids_.size(), "there are ", weights_.size(), " weights for ", ids_.size(),
              " values");
    }
    const std::vector<int64_t> lengths = IntegersOf(lengths_, "lengths");
    Require(lengths.size() % features == 0, lengths.size(), " lengths do not divide among ", features,
            " features");
    const size_t batch = lengths.size() / features;
    int64_t left = std::ssize(ids_);
    for (size_t i = 0; i < features; ++i) {
      const std::span own = std::span(lengths).subspan(i * batch, batch);
      const int64_t before = left;
      for (const int64_t length : own) {
        Require(length >= 0 && length <= left, "the lengths are negative or add up to more than the ",
                ids_.size(), " values");
        left -= length;
      }
      AddFeature(modes_[i], dims_[i], own, before - left);
    }
    Require(left == 0, "the lengths leave ", left, " values over");
    given_counts_ = id_counts_;
    if (modes_.size() > features) LeaveOutPadding();
  }

  void LeaveOutPadding() {
    std::map<size_t, std::optional<int64_t>> padding;
    for (size_t i = features_.size(); i < modes_.size(); i += 2) padding[modes_[i]] = modes_[i + 1];
    is_padding_.resize(ids_.size());
    size_t start = 0;
    uint32_t* bag = bags_.data();
    for (size_t i = 0; i < features_.size(); start += given_counts_[i++]) {
      const std::optional<int64_t> own = padding[i];
      size_t next = start;
      for (uint32_t& length : std::span(std::exchange(bag, bag + features_[i].bags), features_[i].bags)) {
        for (const size_t end = next + length; next < end; ++next) {
          if (ids_[next] != own) continue;
          is_padding_[next] = true;
          --length;
          --id_counts_[i];
        }
      }
    }
    const auto remove = [this](auto& values) {
      size_t kept = 0;
      for (size_t i = 0; i < values.size(); ++i) {
        if (!is_padding_[i]) values[kept++] = values[i];
      }
      values.resize(kept);
    };
    remove(ids_);
    remove(weights_);
  }

  void AddFeature(uint64_t mode, size_t dim, std::span<const int64_t> lengths, size_t ids) {
    Require(mode <= SHEAF_POOL_NONE && dim <= 2 * kMaxRowBytes, "a mode or a dimension is out of range");
    id_counts_.push_back(ids);
    if (mode == SHEAF_POOL_NONE) {
      features_.push_back({0, SHEAF_POOL_NONE});
      // Any version may change the element type.
      row_bytes_ +=
          ids * std::max(dim * sizeof(float),
                         TableShape{static_cast<uint32_t>(dim), ElementType::kInt8Rowwise}.row_bytes());
    } else {
      features_.push_back({static_cast<uint32_t>(lengths.size()), static_cast<uint8_t>(mode)});
      bags_.insert(bags_.end(), lengths.begin(), lengths.end());
      floats_ += lengths.size() * dim;
    }
  }

  void Fetch() {
    const std::shared_ptr<sheaf_client> client = ClientOf(source_, model_);
    vectors_ = Buffer(floats_ * sizeof(float));
    rows_ = Buffer(row_bytes_);
    statuses_.resize(ids_.size() + bags_.size());
    shapes_.resize(tables_.size());
    const sheaf_request request{.feature_count = tables_.size(),
                                .tables = tables_.data(),
                                .lengths = id_counts_.data(),
                                .id_count = ids_.size(),
                                .ids = reinterpret_cast<const uint64_t*>(ids_.data()),
                                .deadline_us = deadline_us_};
    const sheaf_pooling pooling{.features = features_.data(),
                                .bag_count = bags_.size(),
                                .lengths = bags_.data(),
                                .weights = weights_.empty() ? nullptr : weights_.data(),
                                .vectors = vectors_.as<float>(),
                                .capacity = floats_,
                                .bag_statuses = statuses_.data() + ids_.size()};
    const sheaf_output output{.rows = rows_.as<std::byte>(),
                              .rows_capacity = row_bytes_,
                              .statuses = statuses_.data(),
                              .shapes = shapes_.data(),
                              .pooling = &pooling};
    sheaf_error error;
    const sheaf_code code = sheaf_lookup(client.get(), &request, &output, &outcome_, &error);
    // Wider rows do not fit the buffers, which would mean nothing to the caller.
    if (code == SHEAF_INVALID_ARGUMENT) CheckDims(ShapesOf(client.get(), tables_, deadline_us_));
    ThrowIfFailed(code, error);
    CheckDims(shapes_);
  }

  void CheckDims(std::span<const sheaf_shape> shapes) const {
    for (size_t i = 0; i < shapes.size(); ++i) {
      Require(shapes[i].dim == dims_[i], "the table '", tables_[i], "' has ", shapes[i].dim,
              " dimensions, but the model was made for ", dims_[i]);
    }
  }

  // Compilers assume that no two results share memory.
  std::vector<TensorPtr> Results() const {
    std::vector<TensorPtr> results;
    const auto add = [&](int32_t dtype, std::initializer_list<int64_t> sizes) -> const TensorPtr& {
      return results.emplace_back(NewTensor(dtype, sizes));
    };
    *DataOf<uint64_t>(add(aoti_torch_dtype_int64(), {})) = outcome_.version;
    *DataOf<bool>(add(aoti_torch_dtype_bool(), {})) = outcome_.in_doubt;
    const float* vector = vectors_.as<float>();
    const std::byte* row = rows_.as<std::byte>();
    const uint8_t* status = statuses_.data();
    std::vector<uint8_t> with_padding(is_padding_.size(), SHEAF_ROW_MISSING);
    for (size_t i = 0; i < is_padding_.size(); ++i) {
      if (!is_padding_[i]) with_padding[i] = *status++;
    }
    if (!with_padding.empty()) status = with_padding.data();
    for (size_t i = 0; i < tables_.size(); ++i) {
      const uint32_t ids = given_counts_[i];
      const bool is_pooled = features_[i].mode != SHEAF_POOL_NONE;
      const uint32_t count = is_pooled ? features_[i].bags : ids;
      const size_t floats = count * dims_[i];
      auto* out = DataOf<float>(add(aoti_torch_dtype_float32(), {count, dims_[i]}));
      if (is_pooled) {
        std::copy_n(std::exchange(vector, vector + floats), floats, out);
      } else {
        const size_t bytes = size_t{ids} * shapes_[i].row_bytes;
        sheaf_error error;
        ThrowIfFailed(
            sheaf_dequantize(&shapes_[i], std::exchange(row, row + bytes), bytes, out, floats, &error),
            error);
      }
      std::copy_n(std::exchange(status, status + ids), ids,
                  DataOf<uint8_t>(add(aoti_torch_dtype_uint8(), {ids})));
    }
    return results;
  }

  // The arguments.
  const TensorPtr moment_;
  const TensorPtr values_;
  const TensorPtr lengths_;
  const TensorPtr given_weights_;
  const std::string source_;
  const std::string model_;
  std::string names_;
  const std::vector<int64_t> modes_;
  const std::vector<int64_t> dims_;
  const uint64_t deadline_us_;
  // The request.
  const std::vector<const char*> tables_ = SplitTables(names_);
  std::vector<int64_t> ids_;
  std::vector<float> weights_;
  std::vector<uint32_t> id_counts_;
  std::vector<uint32_t> given_counts_;  // with the padding
  std::vector<bool> is_padding_;        // for each given ID, if any feature has padding
  std::vector<sheaf_pooled_feature> features_;
  std::vector<uint32_t> bags_;
  size_t floats_ = 0;
  size_t row_bytes_ = 0;
  // The answer.
  Buffer vectors_;
  Buffer rows_;
  std::vector<uint8_t> statuses_;  // the IDs', then the bags'
  std::vector<sheaf_shape> shapes_;
  sheaf_outcome outcome_{};
};

void NowKernel(uint64_t* stack, uint64_t /*inputs*/, uint64_t /*outputs*/) {
  const TensorPtr moment = TakeTensor(stack[0]);
  Require(FloatsOf(moment, "a moment").size() == 1, "a moment is one number");
  *DataOf<float>(moment) = 0;
}

[[gnu::constructor]] void Register() {
  TorchLibraryOpaque* schemas = nullptr;
  // It fails if another copy of this library has been loaded, which then serves.
  if (aoti_torch_library_init_def("sheaf", "libsheaf_torch.so", 0, &schemas) != 0) return;
  Must(aoti_torch_library_def(schemas, "now(Tensor(a!) moment) -> ()"));
  Must(aoti_torch_library_def(schemas, JaggedLookup::kSchema));
  TorchLibraryOpaque* kernels = nullptr;
  Must(aoti_torch_library_init_impl("sheaf", "CPU", "libsheaf_torch.so", 0, &kernels));
  Must(torch_library_impl(kernels, "now", NowKernel, kTorchAbi));
  Must(torch_library_impl(kernels, "lookup", JaggedLookup::Kernel, kTorchAbi));
}

}  // namespace

// For sheaf/torch.py, which must reach them past any tracer.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {

void sheaf_torch_bind(const char* source, const char* cluster) { Bind(source, cluster); }

// Says whether a tracer would take this thread's lookups for constants. Gives the previous setting.
int sheaf_torch_set_freezing(int is_on) {
  return static_cast<int>(std::exchange(is_being_frozen, is_on != 0));
}

void sheaf_torch_disconnect() { Disconnect(); }

// Sets one of `dims` for each table, or else `failure`, which is empty and has `capacity` bytes.
void sheaf_torch_dims(const char* source, const char* model, const char* tables, int64_t* dims, char* failure,
                      int capacity) {
  try {
    std::string names = tables;
    std::ranges::transform(ShapesOf(ClientOf(source, model).get(), SplitTables(names), kShapesDeadlineUs),
                           dims, &sheaf_shape::dim);
  } catch (const std::exception& error) {
    std::string_view(error.what()).copy(failure, capacity - 1);
  }
}
}
// NOLINTEND(readability-identifier-naming)

}  // namespace sheaf::pytorch
