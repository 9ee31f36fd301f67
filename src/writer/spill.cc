#include "writer/spill.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <filesystem>

namespace sheaf {
namespace {

constexpr std::string_view kWhat = "a temporary file under $TMPDIR";

Result<Fd> OpenNameless() {
  std::error_code error;
  const std::filesystem::path folder = std::filesystem::temp_directory_path(error);
  if (error) return Error(Code::kIoError, "cannot make ", kWhat, ": ", error.message());
  std::string path = folder / "sheaf-XXXXXX";
  Fd file(mkostemp(path.data(), O_CLOEXEC));
  if (!file.valid() || unlink(path.c_str()) != 0) return ErrnoError(Cat("cannot make ", kWhat));
  return file;
}

}  // namespace

Status SpillFile::Append(ByteSpan block, uint64_t& last) {
  if (!file_.valid()) {
    SHEAF_ASSIGN(file_, OpenNameless());
  }
  SHEAF_TRY(WriteAll(file_, std::as_bytes(std::span(&last, 1)), kWhat));
  SHEAF_TRY(WriteAll(file_, block, kWhat));
  last = std::exchange(bytes_, bytes_ + sizeof last + block.size());
  return {};
}

Status SpillFile::Read(std::span<std::byte> block, uint64_t& last) const {
  const std::array<iovec, 2> parts = {{{&last, sizeof last}, {block.data(), block.size()}}};
  const ssize_t got = preadv(file_.get(), parts.data(), parts.size(), static_cast<off_t>(last));
  return std::cmp_equal(got, sizeof last + block.size()) ? Status() : ErrnoError(Cat("cannot read ", kWhat));
}

}  // namespace sheaf
