#include "grpc/pipe.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/status.h"
#include "net/keyring.h"
#include "net/socket.h"

namespace sheaf {
namespace {

constexpr size_t kReadBytes = size_t{256} << 10;
constexpr size_t kRecordBytes = size_t{16} << 10;

}  // namespace

Status GrpcPipe::Receive(const std::function<Status(std::string_view)>& take) {
  const Buffer input = records_ ? Buffer() : Buffer(open() ? kReadBytes : kRecordBytes);
  const std::span<std::byte> space = records_ ? records_->Space(kReadBytes) : input.span();
  const ssize_t size = recv(socket_.get(), space.data(), space.size(), 0);
  const int error = errno;
  if (records_) records_->Received(std::max<ssize_t>(size, 0));
  errno = error;
  if (size == 0) return Error(Code::kUnavailable, "the caller closed the connection");
  if (size < 0) return errno == EAGAIN || errno == EINTR ? Status() : SocketError();
  if (!peer_) return take(AsText(input.Share(0, size)));
  if (tls_) tls_->Feed(input.Share(0, size));
  return DecryptAndAnswer(take);
}

Status GrpcPipe::OnStep(Handshake::Step step, const std::function<Status(std::string_view)>& take) {
  Queue(std::move(step.output));
  const Status flushed = Flush();  // also an alert, which tells the caller why it is refused
  SHEAF_TRY(step.status);
  SHEAF_TRY(flushed);
  if (!step.tls) return {};
  certificate_ = step.tls->PeerCertificate();
  peer_ = std::move(step.peer);
  records_ = std::move(step.records);
  // OpenSSL's copy of the first secrets would outlast every key update.
  if (!records_) tls_ = std::move(step.tls);
  return DecryptAndAnswer(take);
}

Status GrpcPipe::DecryptAndAnswer(const std::function<Status(std::string_view)>& take) {
  const Status decrypted = Decrypt(take);
  Queue(records_ ? records_->SealAlert() : tls_->TakeOutput());
  const Status flushed = Flush();
  return decrypted.ok() ? flushed : decrypted;
}

Status GrpcPipe::Decrypt(const std::function<Status(std::string_view)>& take) {
  const Buffer record(kRecordBytes + 1);
  while (records_ ? records_->RoomToOpen() > 0 : tls_->readable()) {
    SHEAF_ASSIGN(const size_t size, records_ ? records_->Open(record.span()) : tls_->Read(record.span()));
    if (size > 0) SHEAF_TRY(take(AsText(record.span().first(size))));
  }
  return {};
}

void GrpcPipe::Queue(Bytes output) {
  if (output.empty()) return;
  unsent_ = unsent_.empty() ? std::move(output) : Bytes::Copy(AsBytes(Cat(AsText(unsent_), AsText(output))));
}

Status GrpcPipe::Write(std::string_view text) {
  if (records_) {
    Buffer output(records_->SealedSize(text.size()));
    output.Resize(0);
    if (!records_->Seal(std::array{AsBytes(text)}, output))
      return {Code::kUnavailable, "TLS: cannot seal a record"};
    Queue(std::move(output).Freeze());
  } else if (tls_) {
    SHEAF_TRY(tls_->Write(AsBytes(text)));
    Queue(tls_->TakeOutput());
  } else {
    unsent_ = Bytes::Copy(AsBytes(text));
  }
  return Flush();
}

Status GrpcPipe::Flush() {
  if (unsent_.empty()) return {};
  const ssize_t size = send(socket_.get(), unsent_.data(), unsent_.size(), MSG_NOSIGNAL);
  if (size < 0) return errno == EAGAIN || errno == EINTR ? Status() : SocketError();
  unsent_ = std::cmp_equal(size, unsent_.size()) ? Bytes() : unsent_.Slice(size, unsent_.size() - size);
  return {};
}

}  // namespace sheaf
