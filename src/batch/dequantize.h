#pragma once

#include "batch/lanes.h"
#include "sheaf/table.h"

namespace sheaf {

// Dequantize() of sheaf/table.h, with these instructions.
Status DecodeRows(lanes::Isa isa, TableShape shape, std::span<const std::byte> rows, std::span<float> values);

}  // namespace sheaf
