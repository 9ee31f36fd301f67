#include "sim/strange_disk.h"

#include "sim/publisher.h"

namespace sheaf::sim {
namespace {

constexpr Duration kAmpleTime = 30s;

uint64_t ChecksumFiles(const MemoryEnv& disk) {
  MemoryEnv image;  // free of any fault that the disk has been given
  image.CopyFrom(disk);
  const std::vector<std::string> names = *image.List();
  uint64_t checksum = 0;
  for (const std::string& name : names) {
    const std::unique_ptr<ReadableFile> file = *image.Open(name);
    std::string content(*file->Size(), '\0');
    SHEAF_CHECK(file->Read(0, content.size(), content.data()).ok());
    checksum += Checksum(name + content);
  }
  return checksum;
}

}  // namespace

StrangeDisk::StrangeDisk(uint64_t seed, const std::string& cluster_name) {
  World world(Mix(~seed), /*print=*/false, Shape{.shards = 1, .replicas = 3, .cluster_name = cluster_name});
  Publisher publisher(world, "stranger");
  publisher.Retire();
  publisher.PublishOnce();
  SimNode& node = *world.nodes.front();
  world.simulator.RunUntil(kAmpleTime,
                           [&] { return publisher.idle() && node.CatalogOnDisk().stamp.published > 0; });
  disk_.CopyFrom(node.disk());
  checksum_ = ChecksumFiles(disk_);
}

bool StrangeDisk::Matches(const MemoryEnv& other) const { return ChecksumFiles(other) == checksum_; }

}  // namespace sheaf::sim
