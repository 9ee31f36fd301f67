// TLS 1.3 after the handshake (RFC 8446, sections 4.6, 5, 6 and 7.2 to 7.3), for TLS_AES_128_GCM_SHA256.
//
// OpenSSL's own record layer copies every byte twice in each direction. This one's cipher reads the frame and
// writes what the socket is given, and the other way round.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "net/aes_gcm.h"
#include "net/frame.h"

namespace sheaf {

// What the handshake agreed on for one direction. Each copy erases itself.
struct TrafficSecret {
  ~TrafficSecret();

  std::array<std::byte, 32> bytes{};
};

// The key of one direction, and the count of its records from which each nonce is made.
class RecordKey {
 public:
  static constexpr size_t kHeaderBytes = 5;

  RecordKey(const TrafficSecret& secret, AesGcm::Direction direction);

  // The cipher, started for the next record. This is the only way to it, so no nonce is used twice.
  AesGcm& StartRecord(const std::byte* header);
  // Moves on to the next secret, as a KeyUpdate message says.
  void Update();
  uint64_t records() const { return records_; }

 private:
  void Derive();

  TrafficSecret secret_;
  AesGcm::Direction direction_;
  std::unique_ptr<AesGcm> cipher_;
  AesGcm::Nonce iv_{};
  uint64_t records_ = 0;
};

// One thread at a time may receive while one at a time sends. It holds no buffer between records.
class RecordLayer {
 public:
  static constexpr size_t kMaxRecordBytes = size_t{16} << 10;
  // The standard allows 2^24.5.
  static constexpr uint64_t kMaxRecordsPerKey = uint64_t{1} << 23;
  // In a row. A key update costs the peer 27 bytes and us as much as a call, but meets no back-pressure.
  static constexpr int kMaxRecordsWithoutData = 32;

  struct Settings {
    // No record has been sent under either.
    TrafficSecret sending;
    TrafficSecret receiving;
    bool is_server = false;
    size_t record_bytes = kMaxRecordBytes;  // of those sent; a peer can ask for less
    uint64_t records_per_key = kMaxRecordsPerKey;
  };

  explicit RecordLayer(const Settings& settings);

  // Sending. The results must reach the peer in the order in which they were made.

  // The pieces, joined, as records.
  Bytes Seal(std::span<const ByteSpan> pieces);
  // On the receiving thread, after Open() has failed: the alert that tells the peer why, if one is due.
  Bytes SealAlert();

  // Receiving

  // Where to put the peer's next bytes; at least kMaxRecordBytes. Then call Received().
  std::span<std::byte> Space();
  void Received(size_t size);
  // Opens the next record, and gives its data to `frames` if it is authentic. False if it has not all
  // arrived. A failure is final: kPermissionDenied if the peer refuses our certificate, else kUnavailable.
  Result<bool> Open(FrameReader& frames);

 private:
  enum class ContentType : uint8_t { kAlert = 21, kHandshake = 22, kData = 23 };

  class Gather;

  void SealRecord(ContentType type, Gather& content, size_t size, Buffer& output);
  void SealMessage(ContentType type, std::span<const uint8_t> message, Buffer& output);

  Status OpenRecord(ByteSpan record, FrameReader& frames);
  Status OnAlert(ByteSpan content);
  Status OnHandshake(ByteSpan content);
  Status Reject(uint8_t alert);
  void Consume(size_t size);

  const bool is_server_;
  const size_t record_bytes_;
  const uint64_t records_per_key_;
  RecordKey sending_;
  std::atomic<bool> update_requested_ = false;  // all that the two sides share

  RecordKey receiving_;
  Buffer input_;
  size_t start_ = 0;  // of the first record not yet opened
  size_t end_ = 0;
  std::vector<std::byte> message_;  // the beginning of a handshake message
  int records_without_data_ = 0;
  Status failure_;
  std::optional<uint8_t> alert_due_;
};

}  // namespace sheaf
