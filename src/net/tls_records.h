// TLS 1.3 after the handshake (RFC 8446, sections 4.6, 5, 6, 7.2 and 7.3), for TLS_AES_128_GCM_SHA256.
//
// OpenSSL's records copy every byte twice in each direction, through code that a quiet connection finds cold.
// Here the cipher reads a frame and writes what the socket is given, and the other way round.
// journal/sealed-records.md has the figures.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/cpu.h"
#include "base/fork_gate.h"
#include "net/aead.h"
#include "sheaf/status.h"

namespace sheaf {

// What the handshake agreed on for one direction. Each copy erases itself.
struct TrafficSecret {  // NOLINT(cppcoreguidelines-special-member-functions)
  ~TrafficSecret();

  std::array<std::byte, 32> bytes{};
};

// The key of one direction. No nonce repeats under it:
// - Each is made from a count, which every use raises, and which starts again only with the next key.
// - It cannot be copied, and the copy that fork() makes refuses to seal.
// - If it fails to derive a key, it refuses everything from then on.
class RecordKey {
 public:
  static constexpr size_t kHeaderBytes = 5;

  explicit RecordKey(const TrafficSecret& secret);
  RecordKey(const RecordKey&) = delete;
  RecordKey& operator=(const RecordKey&) = delete;
  ~RecordKey();

  // `inner` is the content, its type and any padding. Writes the record, which is longer by a header and a
  // tag.
  [[nodiscard]] bool Seal(std::span<const ByteSpan> inner, std::byte* record);
  // The reverse. See Aead::Open().
  [[nodiscard]] bool Open(ByteSpan record, std::byte* inner);
  // Moves on to the next secret, as a KeyUpdate message says.
  void Update();

  bool usable() const { return usable_; }
  uint64_t records() const { return records_; }

 private:
  bool Derive();
  Aead::Nonce NextNonce();

  Aead cipher_;
  Aead::Nonce iv_{};
  bool usable_ = false;
  uint64_t records_ = 0;
  ProcessGuard process_;
  TrafficSecret secret_;
};

// It owns no socket, and holds no buffer between records. One thread at a time may send while one at a time
// receives. Any failure is final.
class RecordLayer {
 public:
  static constexpr size_t kMaxContentBytes = size_t{16} << 10;
  // The standard allows 2^24.5.
  static constexpr uint64_t kMaxRecordsPerKey = uint64_t{1} << 23;
  // In a row. A key update costs the peer 27 bytes and us as much as a call, but meets no back-pressure.
  static constexpr int kMaxRecordsWithoutData = 32;

  struct Settings {
    // No record has been sealed under either, and no other layer gets them.
    TrafficSecret sending;
    TrafficSecret receiving;
    bool is_server = false;
    size_t content_bytes = kMaxContentBytes;  // of the records sent; a peer can ask for less
    uint64_t records_per_key = kMaxRecordsPerKey;
  };

  explicit RecordLayer(const Settings& settings);

  // False if its keys could not be derived.
  bool usable() const { return sending_.usable() && receiving_.usable(); }

  // Sending. The records must reach the peer in the order in which they were sealed. What a socket does not
  // take is sent later as it is.

  static constexpr size_t kMaxPieces = 3;
  // Appends the pieces, joined, as records.
  [[nodiscard]] bool Seal(std::span<const ByteSpan> pieces, Buffer& output);
  // What Seal() needs for so many bytes, unless the key changes.
  size_t SealedSize(size_t bytes) const;
  // Both sending and receiving, after Open() has failed: the alert that tells the peer why, if one is due.
  Bytes SealAlert();

  // Receiving

  // Where to put the peer's next bytes: after what is unopened, in a block of that size, or of more if they
  // would fill half. Then call Received().
  std::span<std::byte> Space(size_t size);
  void Received(size_t size);
  // All that has been received and not opened.
  size_t unopened_bytes() const { return end_ - start_; }
  // The room that Open() needs, at most kMaxContentBytes + 1. Zero until the next record has all arrived.
  size_t RoomToOpen() const;
  // Opens the next record into that room, and says how much of it is then authentic data, which may be none.
  // Fails with kPermissionDenied if the peer refuses our certificate, and otherwise with kUnavailable.
  Result<size_t> Open(std::span<std::byte> room);

  // A quiet connection's state is cold, and its lines would otherwise be missed one after another.
  [[gnu::always_inline]] void PrefetchForSealing() const { PrefetchWith(sending_); }
  [[gnu::always_inline]] void PrefetchForOpening() const { PrefetchWith(receiving_); }

 private:
  enum class ContentType : uint8_t { kAlert = 21, kHandshake = 22, kData = 23 };

  [[gnu::always_inline]] void PrefetchWith(const RecordKey& key) const {
    PrefetchBytes(this, sizeof *this - (2 * sizeof key));
    PrefetchBytes(&key, sizeof key);
  }

  bool SealRecord(std::span<const ByteSpan> inner, size_t content_bytes, Buffer& output);
  bool SealMessage(ContentType type, std::span<const uint8_t> message, Buffer& output);

  ByteSpan unopened() const { return input_.span().subspan(start_, end_ - start_); }
  void Consume(size_t size);
  Status OnAlert(ByteSpan content);
  Status OnHandshake(ByteSpan content);
  Status Reject(uint8_t alert, std::string_view why = "a damaged record");

  const bool is_server_;
  std::atomic<bool> update_requested_ = false;  // all that sending and receiving share
  const uint32_t content_bytes_;
  const uint64_t records_per_key_;

  Buffer input_;
  size_t start_ = 0;  // of the first record not yet opened
  size_t end_ = 0;
  int records_without_data_ = 0;
  std::optional<uint8_t> alert_due_;
  std::vector<std::byte> message_;  // the beginning of a handshake message
  Status failure_;

  RecordKey sending_;
  RecordKey receiving_;
};

}  // namespace sheaf
