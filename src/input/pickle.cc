#include "input/pickle.h"

#include <algorithm>
#include <map>

namespace sheaf {
namespace {

using Kind = Pickled::Kind;

// A distributed checkpoint's metadata has a value for about eight of its bytes. Each takes over 100 here.
constexpr size_t kMaxValues = Pickle::kMaxBytes / 8;
constexpr size_t kReferencesPerValue = sizeof(Pickled) / sizeof(void*);
// Sizes and offsets repeat in each rank's entries. Only so many are shared, lest the map outgrow the values.
constexpr size_t kMostSharedInts = size_t{1} << 16;

// As Python's pickletools names them.
enum Opcode : uint8_t {
  kMark = '(',
  kEmptyTuple = ')',
  kStop = '.',
  kPop = '0',
  kPopMark = '1',
  kBinBytes = 'B',
  kShortBinBytes = 'C',
  kBinFloat = 'G',
  kBinInt = 'J',
  kBinInt1 = 'K',
  kBinInt2 = 'M',
  kNone = 'N',
  kBinPersId = 'Q',
  kReduce = 'R',
  kBinString = 'T',
  kShortBinString = 'U',
  kBinUnicode = 'X',
  kEmptyList = ']',
  kAppend = 'a',
  kBuild = 'b',
  kGlobal = 'c',
  kAppends = 'e',
  kBinGet = 'h',
  kLongBinGet = 'j',
  kBinPut = 'q',
  kLongBinPut = 'r',
  kSetItem = 's',
  kTuple = 't',
  kSetItems = 'u',
  kEmptyDict = '}',
  kProto = 0x80,
  kNewObj = 0x81,
  kTuple1 = 0x85,
  kTuple2 = 0x86,
  kTuple3 = 0x87,
  kNewTrue = 0x88,
  kNewFalse = 0x89,
  kLong1 = 0x8a,
  kLong4 = 0x8b,
  kShortBinUnicode = 0x8c,
  kBinUnicode8 = 0x8d,
  kBinBytes8 = 0x8e,
  kEmptySet = 0x8f,
  kAddItems = 0x90,
  kFrozenSet = 0x91,
  kNewObjEx = 0x92,
  kStackGlobal = 0x93,
  kMemoize = 0x94,
  kFrame = 0x95,
  kByteArray8 = 0x96,
};

const Pickled& None() {
  static const Pickled none;
  return none;
}

// After a mistake in the pickle, each step yields a harmless value, and Run stops before the next opcode.
class Parser {
 public:
  Parser(std::string_view bytes, std::deque<Pickled>& values) : rest_(bytes), values_(values) {}

  Result<const Pickled*> Run() {
    while (!malformed_) {
      if (values_.size() + ((stack_.size() + marks_.size() + memo_.size()) / kReferencesPerValue) >
          kMaxValues) {
        return Error(Code::kTooLarge, "its pickle holds too many values, over ", kMaxValues,
                     "; save long lists as tensors, and the tables apart from the rest");
      }
      const auto opcode = static_cast<uint8_t>(Number(1));
      if (opcode == kStop && stack_.size() == 1) return stack_[0];
      if (!PushPlain(opcode) && !Combine(opcode) && !Keep(opcode)) break;
    }
    return Error(Code::kInvalidArgument, "its pickle is malformed, or of a protocol before 2");
  }

 private:
  bool PushPlain(uint8_t opcode) {
    switch (opcode) {
      case kNone:
        return Push({});
      case kNewTrue:
      case kNewFalse:
        return Push({.kind = Kind::kBool, .integer = opcode == kNewTrue ? 1 : 0});
      case kBinInt1:
        return PushInt(static_cast<int64_t>(Number(1)));
      case kBinInt2:
        return PushInt(static_cast<int64_t>(Number(2)));
      case kBinInt:
        return PushInt(static_cast<int32_t>(Number(4)));
      case kLong1:
        return PushLong(Number(1));
      case kLong4:
        return PushLong(Number(4));
      case kBinFloat:
        return Push({.kind = Kind::kFloat, .text = Take(sizeof(double))});
      case kShortBinString:
      case kShortBinUnicode:
        return PushSized(Kind::kText, 1);
      case kBinString:
      case kBinUnicode:
        return PushSized(Kind::kText, 4);
      case kBinUnicode8:
        return PushSized(Kind::kText, 8);
      case kShortBinBytes:
        return PushSized(Kind::kBytes, 1);
      case kBinBytes:
        return PushSized(Kind::kBytes, 4);
      case kBinBytes8:
      case kByteArray8:
        return PushSized(Kind::kBytes, 8);
      case kEmptyTuple:
        return PushShared(empty_tuple_, {.kind = Kind::kList});
      case kEmptyList:
      case kEmptySet:
        return Push({.kind = Kind::kList});
      case kEmptyDict:
        return Push({.kind = Kind::kDict});
      case kGlobal:
        Push({.kind = Kind::kText, .text = Line()});
        return Push({.kind = Kind::kName, .text = Line(), .origin = Pop()});
      default:
        return false;
    }
  }

  bool Combine(uint8_t opcode) {
    switch (opcode) {
      case kTuple1:
      case kTuple2:
      case kTuple3:
        return Push({.kind = Kind::kList, .items = PopSome(opcode - kTuple1 + 1)});
      case kTuple:
      case kFrozenSet:
        return Push({.kind = Kind::kList, .items = PopToMark()});
      case kStackGlobal:
        return Push({.kind = Kind::kName, .text = Pop()->text, .origin = Pop()});
      case kBinPersId:
        return Push({.kind = Kind::kStored, .origin = Pop()});
      case kReduce:
      case kNewObj:
        return PushCall(PopSome(2));
      case kNewObjEx:
        return PushCall(PopSome(3));
      case kAppend:
        return Append(PopSome(1));
      case kAppends:
      case kAddItems:
        return Append(PopToMark());
      case kSetItem:
        return SetItems(PopSome(2));
      case kSetItems:
        return SetItems(PopToMark());
      case kBuild: {
        const Pickled* state = Pop();
        Top()->state = state;
        return true;
      }
      default:
        return false;
    }
  }

  bool Keep(uint8_t opcode) {
    switch (opcode) {
      case kProto:
        Take(1);
        break;
      case kFrame:
        Take(8);
        break;
      case kMark:
        marks_.push_back(stack_.size());
        break;
      case kPop:
        Pop();
        break;
      case kPopMark:
        PopToMark();
        break;
      case kMemoize:
        memo_.push_back(Top());
        break;
      case kBinPut:
      case kLongBinPut: {
        // Python numbers them in order, so they cannot leave long gaps.
        const uint64_t number = Number(opcode == kBinPut ? 1 : 4);
        if (number > memo_.size() + 1) return false;
        if (number >= memo_.size()) memo_.resize(number + 1);
        memo_[number] = Top();
        break;
      }
      case kBinGet:
      case kLongBinGet: {
        const uint64_t number = Number(opcode == kBinGet ? 1 : 4);
        if (number >= memo_.size() || memo_[number] == nullptr) return false;
        stack_.push_back(memo_[number]);
        break;
      }
      default:
        return false;
    }
    return true;
  }

  std::string_view Take(uint64_t bytes) {
    malformed_ = malformed_ || bytes > rest_.size();
    const std::string_view taken = rest_.substr(0, bytes);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  std::string_view Line() {
    const std::string_view line = Take(rest_.find('\n'));
    Take(1);
    return line;
  }

  uint64_t Number(size_t bytes) {
    uint64_t value = 0;
    std::ranges::copy(Take(bytes), reinterpret_cast<char*>(&value));
    return value;
  }

  bool Push(Pickled value) {
    stack_.push_back(&values_.emplace_back(std::move(value)));
    return true;
  }
  // For what no sound pickle changes afterwards.
  bool PushShared(Pickled*& shared, Pickled value) {
    if (shared == nullptr) shared = &values_.emplace_back(std::move(value));
    stack_.push_back(shared);
    return true;
  }
  bool PushInt(int64_t value) {
    if (ints_.size() == kMostSharedInts) ints_.clear();
    return PushShared(ints_[value], {.kind = Kind::kInt, .integer = value});
  }
  bool PushSized(Kind kind, size_t length_bytes) {
    return Push({.kind = kind, .text = Take(Number(length_bytes))});
  }

  bool PushLong(uint64_t bytes) {
    if (bytes == 0 || bytes > sizeof(int64_t)) return PushInt(Take(bytes).empty() ? 0 : -1);
    const uint64_t unused = 64 - 8 * bytes;
    return PushInt(static_cast<int64_t>(Number(bytes) << unused) >> unused);
  }

  bool PushCall(const std::vector<const Pickled*>& parts) {
    constexpr size_t kMaxArguments = 16;  // They are copied, and many calls could share one long list.
    if (parts.size() < 2) return false;
    const std::vector<const Pickled*>& arguments = parts[1]->items;
    if (arguments.size() > kMaxArguments)
      return Push({.kind = Kind::kCall, .origin = parts[0], .items = {parts[1]}});
    return Push({.kind = Kind::kCall, .origin = parts[0], .items = arguments});
  }

  bool Append(const std::vector<const Pickled*>& items) {
    Pickled& target = *Top();
    for (const Pickled* item : items) {
      if (target.kind == Kind::kList) {
        target.items.push_back(item);
      } else {
        target.entries.emplace_back(&None(), item);
      }
    }
    return true;
  }

  bool SetItems(const std::vector<const Pickled*>& items) {
    Pickled& target = *Top();
    for (size_t i = 0; i + 1 < items.size(); i += 2) target.entries.emplace_back(items[i], items[i + 1]);
    return items.size() % 2 == 0;
  }

  Pickled* Top() {
    if (stack_.empty()) malformed_ = Push({});
    return stack_.back();
  }

  const Pickled* Pop() {
    const Pickled* top = Top();
    stack_.pop_back();
    return top;
  }

  std::vector<const Pickled*> PopSome(size_t count) {
    malformed_ = malformed_ || count > stack_.size();
    const size_t first = stack_.size() - std::min(count, stack_.size());
    std::vector<const Pickled*> items(stack_.begin() + static_cast<ptrdiff_t>(first), stack_.end());
    stack_.resize(first);
    return items;
  }

  std::vector<const Pickled*> PopToMark() {
    if (marks_.empty()) return PopSome(SIZE_MAX);
    const size_t mark = marks_.back();
    marks_.pop_back();
    return PopSome(stack_.size() - mark);
  }

  std::string_view rest_;
  std::deque<Pickled>& values_;
  std::vector<Pickled*> stack_;
  std::vector<size_t> marks_;
  std::deque<Pickled*> memo_;
  std::map<int64_t, Pickled*> ints_;
  Pickled* empty_tuple_ = nullptr;
  bool malformed_ = false;
};

}  // namespace

std::string_view Pickled::Called() const {
  return kind == Kind::kCall && origin->kind == Kind::kName ? origin->text : std::string_view();
}

const Pickled& Pickled::Item(size_t position) const {
  return position < items.size() ? *items[position] : None();
}

const Pickled& Pickled::State() const { return state != nullptr ? *state : None(); }

const Pickled& Pickled::Attribute(std::string_view name) const {
  for (const auto& [key, value] : State().entries) {
    if (key->text == name) return *value;
  }
  return None();
}

std::optional<uint64_t> Pickled::Count() const {
  return kind == Kind::kInt && integer >= 0 ? std::optional<uint64_t>(integer) : std::nullopt;
}

std::optional<std::vector<uint64_t>> Pickled::Counts() const {
  constexpr size_t kMaxDimensions = 64;
  const Pickled& list = Called() == "Size" ? Item(0) : *this;
  if (list.kind != Kind::kList || list.items.size() > kMaxDimensions) return std::nullopt;
  std::vector<uint64_t> counts;
  for (const Pickled* item : list.items) {
    const std::optional<uint64_t> count = item->Count();
    if (!count) return std::nullopt;
    counts.push_back(*count);
  }
  return counts;
}

Result<Pickle> Pickle::Parse(std::string_view bytes) {
  Pickle pickle;
  SHEAF_ASSIGN(pickle.root_, Parser(bytes, *pickle.values_).Run());
  return pickle;
}

}  // namespace sheaf
