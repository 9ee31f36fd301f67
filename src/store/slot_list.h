// Slots that wait to be used again.
#pragma once

#include <bit>
#include <cstddef>
#include <span>
#include <vector>

#include "base/status.h"
#include "store/table_view.h"

namespace sheaf {

// A number may lie here for days. If a bit of it flipped, a new row would overwrite a live one, with a sound
// CRC. If the two had one ID, no lookup could tell. So each has a parity bit. Damage stops the process, which
// then loads its rows from the disk.
class SlotList {
 public:
  void Push(SlotNumber slot) {
    slots_.push_back(slot);
    parities_.push_back(ParityOf(slot));
  }
  SlotNumber Pop() {
    const SlotNumber slot = At(size() - 1);
    slots_.pop_back();
    parities_.pop_back();
    return slot;
  }
  SlotNumber At(size_t position) const {
    const bool free_list_is_undamaged = ParityOf(slots_[position]) == parities_[position];
    SHEAF_CHECK(free_list_is_undamaged);
    return slots_[position];
  }

  size_t size() const { return slots_.size(); }
  std::span<const SlotNumber> unchecked() const { return slots_; }

 private:
  static bool ParityOf(SlotNumber slot) { return std::popcount(slot) % 2 != 0; }

  std::vector<SlotNumber> slots_;
  std::vector<bool> parities_;
};

}  // namespace sheaf
