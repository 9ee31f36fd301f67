// Checksum() as compiled for wider vectors. xxHash picks its vector width when it is compiled, so each
// variant is a source file with its own compiler flags.
#pragma once

#include <cstddef>
#include <cstdint>

namespace sheaf {

uint64_t ChecksumAvx2(const void* data, size_t size, uint64_t seed);
uint64_t ChecksumAvx512(const void* data, size_t size, uint64_t seed);

}  // namespace sheaf
