#include "input/torch_archive.h"

#include <zlib.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "input/not_data.h"
#include "input/pickle.h"
#include "input/quantised.h"
#include "input/words.h"

namespace sheaf {
namespace {

using Kind = Pickled::Kind;
using Children = std::vector<std::pair<const Pickled*, const Pickled*>>;

constexpr int kMaxDepth = 32;
constexpr size_t kMaxSteps = size_t{16} << 20;
constexpr size_t kMaxNames = 200'000;
constexpr size_t kMaxTextBytes = 4096;
constexpr size_t kLongList = 64;
constexpr uint64_t kMaxRowStride = 1 << 18;
constexpr Scalar kPythonFloat{.kind = ScalarKind::kFloat, .bytes = 8};
constexpr std::string_view kPickleEntry = "/data.pkl";

struct TorchType {
  std::string_view dtype;
  std::string_view storage;
  Scalar scalar;
};

constexpr std::array<TorchType, 12> kTypes = {{
    {"float64", "DoubleStorage", {ScalarKind::kFloat, 8}},
    {"float32", "FloatStorage", {ScalarKind::kFloat, 4}},
    {"float16", "HalfStorage", {ScalarKind::kFloat, 2}},
    {"bfloat16", "BFloat16Storage", {ScalarKind::kBrainFloat, 2}},
    {"int64", "LongStorage", {ScalarKind::kSigned, 8}},
    {"int32", "IntStorage", {ScalarKind::kSigned, 4}},
    {"int16", "ShortStorage", {ScalarKind::kSigned, 2}},
    {"int8", "CharStorage", {ScalarKind::kSigned, 1}},
    {"uint64", "uint64", {ScalarKind::kUnsigned, 8}},
    {"uint32", "uint32", {ScalarKind::kUnsigned, 4}},
    {"uint16", "uint16", {ScalarKind::kUnsigned, 2}},
    {"uint8", "ByteStorage", {ScalarKind::kUnsigned, 1}},
}};

Status Invalid(const auto&... parts) { return Error(Code::kInvalidArgument, parts...); }

bool IsNameIn(const Pickled& value, std::string_view module) {
  return value.kind == Kind::kName && value.origin->text.starts_with(module);
}

// What a pickle has of a dense tensor.
struct PickledTensor {
  const Pickled* arguments =
      nullptr;  // (storage, offset, shape, strides, requires_grad, hooks, [dtype], [flags])
  bool has_dtype = false;
  const Pickled* attributes = nullptr;  // Those that Python code gave it, if any.
};

std::optional<PickledTensor> AsTensor(const Pickled& value) {
  const bool is_parameter = value.Called().starts_with("_rebuild_parameter");
  const Pickled& call = is_parameter ? value.Item(0) : value;
  if (call.Called().empty()) return std::nullopt;
  // A plain tensor with attributes is rebuilt from (function, class, arguments, attributes).
  const bool wrapped = call.Called() == "_rebuild_from_type_v2" && call.Item(1).kind == Kind::kName &&
                       call.Item(1).text == "Tensor" && call.Item(1).origin->text == "torch";
  const Pickled& function = wrapped ? call.Item(0) : *call.origin;
  if (!IsNameIn(function, "torch._utils") ||
      (function.text != "_rebuild_tensor_v2" && function.text != "_rebuild_tensor_v3"))
    return std::nullopt;
  return PickledTensor{.arguments = wrapped ? &call.Item(2) : &call,
                       .has_dtype = function.text.ends_with('3'),
                       .attributes = wrapped || is_parameter ? &value.Item(3) : nullptr};
}

// It is rebuilt from (storage, offset, shape, strides, (scheme, scales, zero points, axis), ...).
bool IsQuantised(const Pickled& value) { return value.Called() == "_rebuild_qtensor"; }

// The bytes inside TorchRec's wrapper of 4-bit codes.
std::optional<PickledTensor> InsideUInt4Tensor(const Pickled& value) {
  if (value.Called() != "_rebuild_from_type_v2" || !IsNameIn(value.Item(1), "torchrec.") ||
      value.Item(1).text != "UInt4Tensor")
    return std::nullopt;
  for (const auto& [key, attribute] : value.Item(3).entries) {
    if (key != nullptr && key->text == "elem") return AsTensor(*attribute);
  }
  return std::nullopt;
}

bool IsTensor(const Pickled& value) {
  return AsTensor(value) || IsQuantised(value) || InsideUInt4Tensor(value);
}

// A DTensor or a ShardedTensor.
bool IsSharded(const Pickled& value) {
  const auto is_distributed = [](const Pickled* name) { return IsNameIn(*name, "torch.distributed."); };
  return value.kind == Kind::kCall &&
         (is_distributed(value.origin) || std::ranges::any_of(value.items, is_distributed));
}

bool IsPlain(const Pickled& value) {
  const std::string_view called = value.Called();
  return value.kind <= Kind::kBytes || value.kind == Kind::kName || called == "scalar" ||
         called == "device" || called == "PosixPath";
}

// Of a list, a dict, or an object that is only its entries or attributes. Null for anything else.
std::optional<Children> ChildrenOf(const Pickled& value) {
  if (value.kind == Kind::kDict || value.Called() == "defaultdict") return value.entries;
  if (value.kind == Kind::kList) {
    Children children;
    for (const Pickled* item : value.items) children.emplace_back(nullptr, item);
    return children;
  }
  if (value.kind != Kind::kCall || !value.items.empty()) return std::nullopt;
  // A state dict's attribute _metadata has only the versions of its modules.
  if (!value.entries.empty() || value.state == nullptr || value.Called() == "OrderedDict")
    return value.entries;
  return value.state->kind == Kind::kDict ? std::optional(value.state->entries) : std::nullopt;
}

// Sets the order of a tensor of up to two dimensions. False if rows cannot be read in any that is supported.
bool SetOrder(const std::vector<uint64_t>& strides, ArrayLayout& layout) {
  if (strides.empty() || strides.size() > 2 || layout.rows() == 0 || layout.columns() == 0) return true;
  if (layout.columns() > 1 && strides[1] != 1) {
    layout.column_major = true;
    return strides[1] == layout.rows() && (strides[0] == 1 || layout.rows() == 1);
  }
  if (layout.rows() == 1 || strides[0] == layout.columns()) return true;
  layout.row_stride = strides[0];
  return strides[0] > layout.columns() && strides[0] <= kMaxRowStride;
}

// One past the last element that the tensor touches, if that is a number.
std::optional<uint64_t> EndOf(uint64_t first, const std::vector<uint64_t>& shape,
                              const std::vector<uint64_t>& strides) {
  if (std::ranges::count(shape, 0) > 0) return 0;
  uint64_t end = first + 1;
  for (size_t i = 0; i < shape.size(); ++i) {
    uint64_t span = 0;
    if (__builtin_mul_overflow(shape[i] - 1, strides[i], &span) || __builtin_add_overflow(end, span, &end))
      return std::nullopt;
  }
  return end;
}

// Of a container, at any depth.
struct Contents {
  bool tensor = false;
  bool opaque = false;
  uint64_t values = 0;
};

class TorchArchive {
 public:
  TorchArchive(uint64_t file_bytes, const ReadRange& read) : zip_(file_bytes, read), read_(read) {}

  Result<std::vector<ArrayFile>> Parse(const std::string& name) {
    SHEAF_ASSIGN(entries_, zip_.Entries());
    const auto pickled = std::ranges::find_if(entries_, [](const auto& entry) {
      return entry.first.ends_with(kPickleEntry) && std::ranges::count(entry.first, '/') == 1;
    });
    if (pickled == entries_.end()) return Invalid("it is a ZIP archive, but torch.save did not write it");
    folder_ = pickled->first.substr(0, pickled->first.size() - kPickleEntry.size());
    has_crcs_ = pickled->second.crc != 0;  // PyTorch can be told to write none.
    if (entries_.contains(folder_ + "/constants.pkl"))
      return Invalid("it is TorchScript; save the model's state_dict()");
    SHEAF_ASSIGN(big_endian_, IsBigEndian());
    SHEAF_ASSIGN(const std::string bytes, ReadEntry("data.pkl"));
    SHEAF_ASSIGN(const Pickle pickle, Pickle::Parse(bytes));
    const Pickled& root = pickle.root();
    const bool has_keys = root.kind != Kind::kList && !IsTensor(root) && ContentsOf(root, 0).tensor;
    SHEAF_TRY(Add(has_keys ? "" : name, root, 0));
    return std::move(arrays_);
  }

 private:
  Result<bool> IsBigEndian() {
    if (entries_.contains(folder_ + "/byteorder")) {
      SHEAF_ASSIGN(const std::string order, ReadEntry("byteorder"));
      return order == "big";
    }
    // Older releases of PyTorch write no such entry, but it may also be here under a damaged name.
    for (const auto& [name, entry] : entries_) {
      if (!name.starts_with(folder_ + "/data")) SHEAF_TRY(zip_.Locate(entry));
    }
    return false;
  }

  Result<RecordedCrc> Locate(const std::string& name) {
    if (const auto known = located_.find(name); known != located_.end()) return known->second;
    const auto entry = entries_.find(Cat(folder_, "/", name));
    if (entry == entries_.end()) return Invalid("it lacks the entry ", name);
    if (entry->second.compressed) return Invalid("it has been compressed; save it again with torch.save");
    SHEAF_ASSIGN(RecordedCrc place, zip_.Locate(entry->second));
    place.checked = std::make_shared<std::atomic<bool>>(!has_crcs_);
    return located_[name] = place;
  }

  Result<std::string> ReadEntry(const std::string& name) {
    SHEAF_ASSIGN(const RecordedCrc place, Locate(name));
    if (place.end - place.begin > Pickle::kMaxBytes)
      return Error(Code::kTooLarge, "its pickle is too large; save long lists and arrays as tensors");
    SHEAF_ASSIGN(std::string bytes, read_(place.begin, place.end - place.begin));
    if (*place.checked ||
        crc32_z(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size()) == place.value)
      return bytes;
    return Invalid("it is damaged: ", name, " does not match the archive's CRC-32 checksum");
  }

  Contents ContentsOf(const Pickled& value, int depth) {
    // What is too deep to tell is left for Add to refuse.
    if (IsTensor(value) || IsSharded(value) || depth > kMaxDepth || ++steps_ > kMaxSteps)
      return {.tensor = true};
    if (IsPlain(value)) return {.opaque = SaysMoreThanItself("", value), .values = 1};
    const auto [known, is_new] = contents_.emplace(&value, Contents());
    if (!is_new) return known->second;
    const std::optional<Children> children = ChildrenOf(value);
    if (!children) return known->second = {.opaque = true};
    Contents all;
    for (const auto& [key, child] : *children) {
      const Contents one = ContentsOf(*child, depth + 1);
      all = {all.tensor || one.tensor, all.opaque || one.opaque,
             std::min<uint64_t>(all.values + one.values, UINT32_MAX)};
    }
    return known->second = all;
  }

  Status Add(const std::string& name, const Pickled& value, int depth) {
    if (++steps_ > kMaxSteps || arrays_.size() > kMaxNames || name.size() > kMaxTextBytes)
      return Error(Code::kTooLarge,
                   "it holds too much besides tensors; save the model's state_dict() by itself");
    if (const std::optional<PickledTensor> tensor = AsTensor(value)) {
      SHEAF_TRY(AddTensor(name, Describe(name, *tensor)));
      return tensor->attributes != nullptr ? AddAttributes(name, *tensor->attributes, depth) : Status();
    }
    if (IsQuantised(value)) return AddTensor(name, DescribeQuantised(name, value));
    if (const std::optional<PickledTensor> codes = InsideUInt4Tensor(value)) {
      Result<ArrayFile> array = Describe(name, *codes);
      if (array.ok()) array->stated_type = ElementType::kInt4Rowwise;
      return AddTensor(name, std::move(array));
    }
    // A quantised module's tensor says the same.
    if (value.kind == Kind::kName && name.ends_with("_packed_params.dtype")) return {};
    if (IsSharded(value))
      return AddUnreadable(name,
                           "is one rank's piece of a tensor; save it with torch.distributed.checkpoint");
    if (value.Attribute("_modules").kind != Kind::kNone) {
      constexpr const char* kModel =
          "holds a pickled model, which only its code can load; save its state_dict()";
      return depth == 0 ? Invalid("it ", kModel) : AddUnreadable(name, kModel);
    }
    if (value.kind == Kind::kNone) return {};
    if (value.kind == Kind::kFloat) return AddOther(name, {.scalar = kPythonFloat});
    if (IsPlain(value)) return AddOther(name, {}, SaysMoreThanItself(name, value));

    const std::optional<Children> children = depth < kMaxDepth ? ChildrenOf(value) : std::nullopt;
    if (!children) return AddOther(name, {}, /*opaque=*/true);
    steps_ += children->size();
    const Contents contents = ContentsOf(value, depth);
    // Whatever plain values a container has, it could be a list of IDs or of scales.
    if (!contents.tensor && children->size() >= kLongList) return AddList(name, children->size(), contents);
    const size_t first = arrays_.size();
    for (size_t i = 0; i < children->size(); ++i) {
      const auto [key, child] = (*children)[i];
      const std::string step = key == nullptr || key->kind == Kind::kNone ? Cat(i)
                               : key->kind == Kind::kInt                  ? Cat(key->integer)
                               : key->kind == Kind::kText                 ? std::string(key->text)
                                                                          : Cat(i);
      SHEAF_TRY(Add(name.empty() ? step : Cat(name, ".", step), *child, depth + 1));
    }
    // What the keys are, or the order, is lost in the names.
    const bool is_record = std::ranges::all_of(*children, [](const auto& child) {
      return child.first != nullptr && child.first->kind == Kind::kText && !IsInteger(child.first->text);
    });
    const bool has_only_keys = !children->empty() && std::ranges::all_of(*children, [](const auto& child) {
      return child.second->kind == Kind::kNone;
    });
    // Iterating over a tensor gives such a list.
    const bool has_only_scalars = std::ranges::all_of(*children, [](const auto& child) {
      const std::optional<PickledTensor> tensor = AsTensor(*child.second);
      return tensor && tensor->arguments->Item(2).items.empty();
    });
    if (has_only_scalars && !is_record) NoteAsPieces(first, children->size());
    if (!contents.tensor && contents.values > children->size()) NoteAsPieces(first, contents.values);
    if (contents.tensor || (is_record && !has_only_keys)) return {};
    return AddList(name, children->size(), contents);
  }

  Status AddList(const std::string& name, size_t items, const Contents& contents) {
    SHEAF_TRY(AddOther(name, {}, /*opaque=*/true));
    if (!contents.opaque) arrays_.back().lengths = {items, contents.values};
    return {};
  }

  // The arrays from `first` on could be one list together.
  void NoteAsPieces(size_t first, uint64_t length) {
    for (ArrayFile& piece : std::span(arrays_).subspan(first)) {
      if (!piece.opaque || !piece.lengths.empty()) piece.lengths.insert(length);
    }
  }

  // Flags, such as those of an nn.Buffer, say nothing of any row.
  Status AddAttributes(const std::string& name, const Pickled& attributes, int depth) {
    if (attributes.kind == Kind::kNone) return {};
    if (attributes.kind != Kind::kDict || depth >= kMaxDepth)
      return AddOther(name + ".__dict__", {}, /*opaque=*/true);
    for (const auto& [key, value] : attributes.entries) {
      if (value->kind != Kind::kBool)
        SHEAF_TRY(Add(Cat(name, ".", key != nullptr ? key->text : ""), *value, depth + 1));
    }
    return {};
  }

  // An offset of rows, or text that may have a list in it.
  static bool SaysMoreThanItself(const std::string& name, const Pickled& value) {
    if (value.kind == Kind::kInt || value.kind == Kind::kCall)
      return (value.kind == Kind::kCall || value.integer != 0) && SpeaksOfOffsets(WordsOf(name));
    return value.text.size() > kMaxTextBytes || (value.kind == Kind::kText && ListsIntegers(value.text));
  }

  Status AddOther(const std::string& name, ArrayLayout layout, bool opaque = false) {
    return Keep({.tensor = name,
                 .layout = std::move(layout),
                 .objection = "is a Python value; save it as a dense tensor",
                 .opaque = opaque});
  }

  Status AddUnreadable(const std::string& name, const char* objection) {
    return Keep({.tensor = name, .objection = objection, .opaque = true, .needs_skip = true});
  }

  Status AddTensor(const std::string& name, Result<ArrayFile> array) {
    return array.ok() ? Keep(*std::move(array)) : array.status().Within(Cat("tensor '", name, "'"));
  }

  Result<ArrayFile> DescribeQuantised(const std::string& name, const Pickled& call) {
    const Pickled& scheme = call.Item(4);
    const std::optional<PickledTensor> scales = AsTensor(scheme.Item(1));
    const std::optional<PickledTensor> zero_points = AsTensor(scheme.Item(2));
    const std::string_view storage =
        call.Item(0).kind == Kind::kStored ? call.Item(0).origin->Item(1).text : "";
    const bool is_int4 = storage == "QUInt4x2Storage";
    const ArrayFile refused{
        .tensor = name,
        .objection =
            "is quantised, but not as embeddings are: quint8 or quint4x2, with a float32 scale and "
            "zero point for each row. Use float_qparams_weight_only_qconfig, or save its dequantize()",
        .opaque = true};
    if (!scales || !zero_points || scheme.Item(3).Count() != 0 || call.Item(2).items.size() != 2 ||
        (!is_int4 && storage != "QUInt8Storage"))
      return refused;
    RowScaling scaling{.are_zero_points = true};
    SHEAF_ASSIGN(scaling.scales, Describe(name + ".scales", *scales));
    SHEAF_ASSIGN(scaling.biases, Describe(name + ".zero_points", *zero_points));
    if (scaling.biases.layout.scalar.kind != ScalarKind::kFloat) return refused;
    SHEAF_ASSIGN(ArrayFile codes,
                 Describe(name, {&call}, is_int4 ? ElementType::kInt4Rowwise : ElementType::kInt8Rowwise));
    AttachScaling(codes, std::move(scaling));
    return codes;
  }

  // With `quantised`, the tensor is a matrix of such codes, and is described as its bytes.
  Result<ArrayFile> Describe(const std::string& name, const PickledTensor& tensor,
                             std::optional<ElementType> quantised = std::nullopt) {
    const Pickled& call = *tensor.arguments;
    const bool has_dtype = tensor.has_dtype;
    const std::optional<uint64_t> first = call.Item(1).Count();
    auto shape = call.Item(2).Counts();
    auto strides = call.Item(3).Counts();
    if (call.Item(0).kind != Kind::kStored || !first || !shape || !strides ||
        shape->size() != strides->size())
      return Invalid("its description is malformed");
    if (quantised == ElementType::kInt4Rowwise) {
      if (shape->size() != 2 || shape->back() % 2 != 0 || *first != 0 ||
          *strides != std::vector<uint64_t>{shape->back(), 1}) {
        return ArrayFile{.tensor = name,
                         .objection = "is of quint4x2, and so must be contiguous and have an even dimension",
                         .opaque = true};
      }
      strides->front() = shape->back() /= 2;
    }
    const Pickled& storage = *call.Item(0).origin;  // ("storage", class, key, device, size)
    SHEAF_ASSIGN(const RecordedCrc place, Locate(Cat("data/", storage.Item(2).text)));

    ArrayFile array{.tensor = name,
                    .layout = {.scalar = TorchScalar(
                                   quantised ? "uint8" : (has_dtype ? call.Item(6) : storage.Item(1)).text),
                               .shape = *shape,
                               .crc = place},
                    .stated_type = quantised};
    ArrayLayout& layout = array.layout;
    layout.scalar.big_endian = big_endian_;
    layout.offset = place.begin + (std::ranges::count(*shape, 0) > 0 ? 0 : *first * layout.scalar.bytes);
    const std::optional<uint64_t> end = EndOf(*first, *shape, *strides);
    if (!end || *end > (place.end - place.begin) / layout.scalar.bytes)
      return Invalid("it reaches beyond its stored bytes");
    if (!SetOrder(*strides, layout) || !call.Item(has_dtype ? 7 : 6).entries.empty())
      array.objection = "is a view that Sheaf cannot read; save its clone().contiguous()";

    const auto [same, is_new] = views_.emplace(std::tuple(layout.offset, *shape, *strides), name);
    if (!is_new && *end > 0) array.tied_to = same->second;
    return array;
  }

  Status Keep(ArrayFile array) {
    if (!names_.insert(array.tensor).second) {
      array.objection = "is one of two values of that name";
      array.opaque = array.needs_skip = true;
    }
    arrays_.push_back(std::move(array));
    return {};
  }

  ZipArchive zip_;
  const ReadRange& read_;
  std::map<std::string, ZipEntry> entries_;
  std::string folder_;
  bool has_crcs_ = true;
  bool big_endian_ = false;
  std::map<std::string, RecordedCrc> located_;
  std::map<const Pickled*, Contents> contents_;
  size_t steps_ = 0;
  std::map<std::tuple<uint64_t, std::vector<uint64_t>, std::vector<uint64_t>>, std::string> views_;
  std::set<std::string> names_;
  std::vector<ArrayFile> arrays_;
};

}  // namespace

Scalar TorchScalar(std::string_view name) {
  const auto* known = std::ranges::find_if(
      kTypes, [&](const TorchType& type) { return name == type.dtype || name == type.storage; });
  return known == kTypes.end() ? Scalar{} : known->scalar;
}

Result<std::vector<ArrayFile>> ParseTorchArchive(uint64_t file_bytes, const ReadRange& read,
                                                 const std::string& name) {
  SHEAF_ASSIGN(const std::string start, read(0, std::min<uint64_t>(file_bytes, 2)));
  if (start != "PK") {
    return Invalid(
        "it is not an archive as torch.save has written since PyTorch 1.6, and Sheaf loads no other pickle");
  }
  return TorchArchive(file_bytes, read).Parse(name);
}

}  // namespace sheaf
