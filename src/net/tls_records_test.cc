#include "net/tls_records.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <set>
#include <thread>

#include "base/random.h"
#include "net/test_records.h"

namespace sheaf {
namespace {

using namespace std::string_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr char kAlert = 21, kHandshake = 22, kData = 23;
const std::string kKeyUpdate = "\x18\0\0\1\0"s;
const std::string kTicket = "\4\0\0\3abc"s;

RecordKey KeyOfThePeerOf(bool is_server) { return RecordKey(TestSettings(is_server).receiving); }

// HKDF-Expand-Label, by other calls than the product's.
std::string Derived(const TrafficSecret& secret, const std::string& label, char size) {
  const std::string info = "\0"s + size + static_cast<char>(6 + label.size()) + "tls13 " + label + "\0\1"s;
  std::string block(secret.bytes.size(), 0);
  HMAC(EVP_sha256(), secret.bytes.data(), static_cast<int>(secret.bytes.size()),
       reinterpret_cast<const uint8_t*>(info.data()), info.size(), reinterpret_cast<uint8_t*>(block.data()),
       nullptr);
  return block.substr(0, size);
}

TEST(RecordKey, LeavesNothingOfASecretAfterAnUpdateOrItsEnd) {
  const auto parts_of = [](const TrafficSecret& secret) {
    return testing::AnyOf(HasSubstr(std::string(AsText(secret.bytes))), HasSubstr(Derived(secret, "key", 16)),
                          HasSubstr(Derived(secret, "iv", 12)));
  };
  const TrafficSecret first = TestSettings(true).sending;
  TrafficSecret second;
  std::ranges::copy(AsBytes(Derived(first, "traffic upd", 32)), second.bytes.begin());

  alignas(RecordKey) std::array<char, sizeof(RecordKey)> room{};
  const auto contents = [&] {
    std::string bytes(room.size(), 0);
    std::copy_n(static_cast<const volatile char*>(room.data()), room.size(), bytes.begin());
    return bytes;
  };
  auto* const key = new (room.data()) RecordKey(first);
  EXPECT_THAT(contents(), HasSubstr(Derived(first, "iv", 12)));
  key->Update();
  EXPECT_THAT(contents(), HasSubstr(Derived(second, "iv", 12)));
  EXPECT_THAT(contents(), Not(parts_of(first)));
  std::destroy_at(key);
  EXPECT_THAT(contents(), Not(parts_of(second)));
}

TEST(RecordLayer, CarriesEveryFrameAcrossKeyUpdatesHoweverTheStreamIsCut) {
  RecordLayer::Settings settings = TestSettings(false);
  settings.records_per_key = 5;
  RecordLayer sender(settings);
  Random random(1);
  std::vector<std::string> payloads;
  std::string stream;
  for (int i = 0; i < 100; ++i) {
    payloads.emplace_back(random.Below(i % 10 == 0 ? 400'000 : 3000), static_cast<char>(i));
    payloads.emplace_back(RecordLayer::kMaxContentBytes - i, 0);
    stream += Seal(sender, Framed(payloads.end()[-2]) + Framed(payloads.back()));
  }
  for (const size_t largest_read : {7, 1448, 16'406, 1 << 22}) {
    TestReceiver receiver(true);
    EXPECT_TRUE(receiver.Receive(stream, largest_read).ok());
    EXPECT_TRUE(receiver.payloads() == payloads);
  }
}

TEST(RecordLayer, ChangesItsKeyAtTheLimit) {
  RecordLayer::Settings settings = TestSettings(false);
  settings.records_per_key = 3;
  RecordLayer sender(settings);
  RecordKey key = KeyOfThePeerOf(true);
  std::set<std::string> distinct;
  for (int i = 0; i < 10; ++i) {
    std::string expected;
    if (i > 0 && i % 3 == 0) {
      expected = SealAnything(key, kKeyUpdate + kHandshake);
      key.Update();
    }
    const std::string record = SealAnything(key, "same"s + kData);
    EXPECT_EQ(Seal(sender, "same"), expected + record);
    EXPECT_TRUE(distinct.insert(record).second);
  }
}

TEST(RecordLayer, TheCopyInAForkedChildSealsNothing) {
  RecordLayer sender(TestSettings(false));
  const std::string first = Seal(sender, Framed("1"));
  const pid_t child = fork();
  if (child == 0) {
    Buffer output;
    _exit(!sender.Seal(std::array{AsBytes("child")}, output) && output.size() == 0 ? 0 : 1);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  TestReceiver receiver(true);
  EXPECT_TRUE(receiver.Receive(first + Seal(sender, Framed("2"))).ok());
  EXPECT_THAT(receiver.payloads(), ElementsAre("1", "2"));
}

TEST(RecordLayer, AnswersManyRequestsForANewKeyWithOneUpdateBeforeItsNextData) {
  TestReceiver server(true);
  RecordKey key = KeyOfThePeerOf(true);
  for (int i = 0; i < 3; ++i) {
    ASSERT_TRUE(server.Receive(SealAnything(key, "\x18\0\0\1\1"s + kHandshake)).ok());
    key.Update();
  }
  RecordKey servers = KeyOfThePeerOf(false);
  const std::string update = SealAnything(servers, kKeyUpdate + kHandshake);
  servers.Update();
  EXPECT_EQ(Seal(server.records, "a"), update + SealAnything(servers, "a"s + kData));
  EXPECT_EQ(Seal(server.records, "b"), SealAnything(servers, "b"s + kData));
}

TEST(RecordLayer, OneThreadSendsWhileAnotherIsAskedForNewKeys) {
  constexpr size_t kFrames = 500;
  TestReceiver server(true);
  std::jthread receiving([&] {
    RecordKey key = KeyOfThePeerOf(true);
    for (size_t i = 0; i < kFrames; ++i) {
      const std::string request = SealAnything(key, "\x18\0\0\1\1"s + kHandshake);
      key.Update();
      EXPECT_TRUE(server.Receive(request + SealAnything(key, Framed("call") + kData)).ok());
    }
  });
  TestReceiver client(false);
  for (size_t i = 0; i < kFrames; ++i)
    EXPECT_TRUE(client.Receive(Seal(server.records, Framed("reply"))).ok());
  receiving.join();
  EXPECT_EQ(server.payloads(), std::vector(kFrames, "call"s));
  EXPECT_EQ(client.payloads(), std::vector(kFrames, "reply"s));
}

TEST(RecordLayer, RefusesALongRunOfRecordsWithoutData) {
  TestReceiver server(true);
  RecordKey key = KeyOfThePeerOf(true);
  for (int run = 0; run < 2; ++run) {
    ASSERT_TRUE(server.Receive(SealAnything(key, Framed("data") + kData)).ok());
    for (int i = 0; i < RecordLayer::kMaxRecordsWithoutData; ++i) {
      ASSERT_TRUE(server.Receive(SealAnything(key, kKeyUpdate + kHandshake)).ok());
      key.Update();
    }
  }
  EXPECT_FALSE(server.Receive(SealAnything(key, ""s + kData)).ok());
}

TEST(RecordLayer, AFlippedBitAnywhereIsFinalAndGivesTheFramesNothing) {
  RecordLayer sender(TestSettings(false));
  const std::string record = Seal(sender, Framed("sixteen bytes..."));
  const std::string more = Seal(sender, Framed(std::string(20'000, 'x')));  // fills a record made longer
  for (size_t bit = 0; bit < record.size() * 8; ++bit) {
    std::string damaged = record;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    TestReceiver receiver(true);
    EXPECT_THAT(receiver.Receive(damaged + more).message(), HasSubstr("damaged record")) << bit;
    EXPECT_EQ(receiver.Receive(record).code(), Code::kUnavailable);
    const auto header = receiver.frames.Peek();
    EXPECT_TRUE(receiver.held.empty() && header.ok() && !*header) << bit;
  }
}

TEST(RecordLayer, RefusesRecordsThatAreRepeatedDroppedOrReflected) {
  RecordLayer sender(TestSettings(false));
  const std::string first = Seal(sender, Framed("1"));
  Seal(sender, Framed("2"));
  const std::string third = Seal(sender, Framed("3"));
  for (const std::string& next : {first, third}) {
    TestReceiver receiver(true);
    EXPECT_FALSE(receiver.Receive(first + next).ok());
    EXPECT_THAT(receiver.payloads(), ElementsAre("1"));
  }
  EXPECT_FALSE(TestReceiver(false).Receive(first).ok());
}

TEST(RecordLayer, AStreamThatIsCutShortGivesNoFrame) {
  RecordLayer::Settings settings = TestSettings(false);
  settings.content_bytes = 40;
  RecordLayer sender(settings);
  const std::string stream = Seal(sender, Framed(std::string(100, 'x')));
  for (size_t size = 0; size <= stream.size(); ++size) {
    TestReceiver receiver(true);
    EXPECT_TRUE(receiver.Receive(stream.substr(0, size)).ok());
    EXPECT_EQ(receiver.held.size(), size == stream.size() ? 1 : 0);
  }
}

TEST(RecordLayer, AcceptsPaddingEmptyRecordsAndMessagesInPiecesWithinAFrame) {
  const std::string payload = "ends in zeros\0\0\0"s;
  const std::string frame = Framed(payload);
  RecordKey key = KeyOfThePeerOf(false);
  std::string stream;
  for (const std::string& inner :
       {frame.substr(0, 35) + kData + std::string(RecordLayer::kMaxContentBytes - 35, 0), ""s + kData,
        kData + "\0\0"s, kTicket + kTicket.substr(0, 2) + kHandshake,
        kTicket.substr(2) + kKeyUpdate.substr(0, 4) + kHandshake, kKeyUpdate.substr(4) + kHandshake + '\0'}) {
    stream += SealAnything(key, inner);
  }
  key.Update();
  stream += SealAnything(key, frame.substr(35) + kData + '\0');
  TestReceiver client(false);
  EXPECT_TRUE(client.Receive(stream).ok());
  EXPECT_THAT(client.payloads(), ElementsAre(payload));
}

TEST(RecordLayer, TellsThePeerWhichRuleItBroke) {
  struct Case {
    std::vector<std::string> records;
    char alert;
    bool to_server = false;
  };
  const std::vector<Case> cases = {
      {{""}, SSL_AD_BAD_RECORD_MAC},
      {{"\0\0\0"s}, SSL_AD_UNEXPECTED_MESSAGE},
      {{"\1\x14"}, SSL_AD_UNEXPECTED_MESSAGE},  // a change of cipher
      {{std::string(RecordLayer::kMaxContentBytes + 1, 'x') + kData}, SSL_AD_RECORD_OVERFLOW},
      {{""s + kAlert}, SSL_AD_UNEXPECTED_MESSAGE},
      {{"\2"s + kAlert}, SSL_AD_DECODE_ERROR},
      {{""s + kHandshake}, SSL_AD_UNEXPECTED_MESSAGE},
      {{"\x0d\0\0\0"s + kHandshake}, SSL_AD_UNEXPECTED_MESSAGE},  // a request for a certificate
      {{kTicket + kHandshake}, SSL_AD_UNEXPECTED_MESSAGE, true},
      {{"\4\xff\xff\xff"s + kHandshake}, SSL_AD_DECODE_ERROR},
      {{kTicket.substr(0, 5) + kHandshake, "x"s + kData}, SSL_AD_UNEXPECTED_MESSAGE},
      {{"\x18\0\0\2\0\0"s + kHandshake}, SSL_AD_DECODE_ERROR},
      {{"\x18\0\0\1\2"s + kHandshake}, SSL_AD_ILLEGAL_PARAMETER},
      {{kKeyUpdate + kKeyUpdate + kHandshake}, SSL_AD_UNEXPECTED_MESSAGE},
      {{kKeyUpdate + kHandshake, "under the old key"s + kData}, SSL_AD_BAD_RECORD_MAC}};
  for (const Case& bad : cases) {
    SCOPED_TRACE(&bad - cases.data());
    RecordKey key = KeyOfThePeerOf(bad.to_server);
    std::string stream;
    for (const std::string& inner : bad.records) stream += SealAnything(key, inner);
    TestReceiver receiver(bad.to_server);
    EXPECT_EQ(receiver.Receive(stream).code(), Code::kUnavailable);
    RecordKey own = KeyOfThePeerOf(!bad.to_server);
    EXPECT_EQ(AsText(receiver.records.SealAlert()), SealAnything(own, "\2"s + bad.alert + kAlert));
  }
}

TEST(RecordLayer, OnlyAnAlertAboutOurCertificateIsARefusalAndNothingAfterAnyIsRead) {
  for (const auto& [alert, code] : {std::pair<char, Code>{SSL_AD_CLOSE_NOTIFY, Code::kUnavailable},
                                    {SSL_AD_BAD_RECORD_MAC, Code::kUnavailable},
                                    {SSL_AD_UNKNOWN_CA, Code::kPermissionDenied},
                                    {SSL_AD_CERTIFICATE_EXPIRED, Code::kPermissionDenied}}) {
    RecordKey key = KeyOfThePeerOf(false);
    TestReceiver client(false);
    EXPECT_EQ(client.Receive(SealAnything(key, "\2"s + alert + kAlert)).code(), code);
    EXPECT_EQ(client.Receive(SealAnything(key, Framed("late") + kData)).code(), code);
    EXPECT_TRUE(client.held.empty() && client.records.SealAlert().empty());
  }
}

}  // namespace
}  // namespace sheaf
