#include "read_log.h"

#include <chrono>

namespace sheaf::checker {
namespace {

constexpr uint32_t kFnvBasis = 2166136261;
constexpr uint32_t kFnvPrime = 16777619;
constexpr size_t kRememberedDetails = 4096;

template <typename T>
void Append(std::string& text, const T& value) {
  text.append(reinterpret_cast<const char*>(&value), sizeof value);
}

uint32_t Fingerprint(std::span<const std::byte> row) {
  uint32_t hash = kFnvBasis;
  for (const std::byte byte : row) hash = (hash ^ static_cast<uint32_t>(byte)) * kFnvPrime;
  return hash;
}

}  // namespace

std::string Summarise(const Request& request, std::span<const TableShape> shapes,
                      std::span<const std::byte> rows, std::span<const RowStatus> statuses) {
  std::string summary;
  for (const TableShape& shape : shapes) {
    Append(summary, shape.dim);
    Append(summary, static_cast<uint32_t>(shape.type));
  }
  for (size_t feature = 0; feature < shapes.size(); ++feature) {
    const size_t row_bytes = shapes[feature].row_bytes();
    for (uint32_t i = 0; i < request.lengths[feature]; ++i, rows = rows.subspan(row_bytes)) {
      Append(summary, Fingerprint(rows.first(row_bytes)));
    }
  }
  for (const RowStatus status : statuses.first(request.ids.size())) Append(summary, status);
  return summary;
}

ReadLog::ReadLog(const std::string& prefix)
    : reads_(prefix + ".reads", std::ios::binary), details_(prefix + ".details", std::ios::binary) {}

void ReadLog::Add(Read read, const std::string& detail) {
  read.end_ns = UnixNs();
  const std::lock_guard lock(mutex_);
  if (offsets_.size() > kRememberedDetails) offsets_.clear();
  const auto [entry, is_new] = offsets_.try_emplace(detail, details_bytes_);
  if (is_new) {
    std::string sized;
    Append(sized, static_cast<uint32_t>(detail.size()));
    details_ << sized << detail << std::flush;  // so that no read on disk points past the end
    details_bytes_ += sized.size() + detail.size();
  }
  read.detail = entry->second;
  reads_.write(reinterpret_cast<const char*>(&read), sizeof read);
}

bool ReadLog::Flush() {
  const std::lock_guard lock(mutex_);
  return reads_.flush() && details_.flush();
}

int64_t UnixNs() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace sheaf::checker
