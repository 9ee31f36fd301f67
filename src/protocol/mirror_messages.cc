#include "protocol/mirror_messages.h"

#include "base/hash.h"

namespace sheaf {

uint64_t ContentChecksum(const Manifest& manifest, std::span<const Digest> digests) {
  uint64_t checksum = 0;
  for (size_t i = 0; i < manifest.tables.size(); ++i) {
    const TableEntry& table = manifest.tables[i];
    checksum = Checksum(Cat(table.name, '/', table.shape.dim, '/', static_cast<int>(table.shape.type), '/',
                            digests[i].rows, '/', digests[i].checksum),
                        checksum);
  }
  return checksum;
}

}  // namespace sheaf
