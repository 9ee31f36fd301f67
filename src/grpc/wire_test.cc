#include "grpc/wire.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <zlib.h>

#include "base/status.h"
#include "grpc/lookup_messages.h"

namespace sheaf {
namespace {

using namespace std::string_literals;

std::string Framed(bool packed, const std::string& body) {
  const uint32_t size = htonl(body.size());
  return Cat(packed ? '\1' : '\0', AsText(std::as_bytes(std::span(&size, 1))), body);
}

std::string Deflated(const std::string& text) {
  uLongf size = compressBound(text.size());
  std::string packed(size, '\0');
  compress(reinterpret_cast<Bytef*>(packed.data()), &size, reinterpret_cast<const Bytef*>(text.data()),
           text.size());
  return packed.substr(0, size);
}

Result<std::optional<std::string>> ReadOne(std::string_view input) {
  return GrpcMessageReader(100'000).Read(input);
}

TEST(GrpcWire, MessagesComeWholeHoweverTheyAreCut) {
  const std::string stream = Framed(false, "one") + Framed(false, "") + Framed(true, Deflated("three"));
  for (size_t piece = 1; piece <= stream.size(); ++piece) {
    GrpcMessageReader reader(100);
    std::vector<std::string> messages;
    for (size_t at = 0; at < stream.size(); at += piece) {
      for (std::string_view input = std::string_view(stream).substr(at, piece); !input.empty();) {
        if (const std::optional<std::string> message = *reader.Read(input)) messages.push_back(*message);
      }
    }
    EXPECT_EQ(messages, (std::vector<std::string>{"one", "", "three"}));
  }
}

TEST(GrpcWire, UnpackingStopsAtTheLimitAndNeedsTheWholeStream) {
  EXPECT_EQ(*ReadOne(Framed(true, Deflated(std::string(100'000, 'x')))), std::string(100'000, 'x'));
  EXPECT_EQ(ReadOne(Framed(true, Deflated(std::string(100'001, 'x')))).status().code(), Code::kTooLarge);
  const std::string packed = Deflated("a request whose end is lost");
  for (size_t size = 0; size < packed.size(); ++size)
    EXPECT_EQ(ReadOne(Framed(true, packed.substr(0, size))).status().code(), Code::kInvalidArgument) << size;
}

TEST(GrpcWire, TimeoutsAndErrorsFollowTheConventions) {
  EXPECT_EQ(ParseGrpcTimeout("12m"), 12ms);
  EXPECT_EQ(ParseGrpcTimeout("99999999H"), 1h);
  for (const char* malformed : {"", "S", "12", "-1S", "1.5S"}) EXPECT_FALSE(ParseGrpcTimeout(malformed));
  EXPECT_EQ(EscapeGrpcMessage(" 5% of ü\n "), "%205%25 of %C3%BC%0A%20");
}

TEST(GrpcWire, ARequestOfManyEmptyFieldsIsRefusedBeforeItIsParsed) {
  const auto repeated = [](const std::string& field) {
    std::string all;
    for (int i = 0; i < 100'000; ++i) all += field;
    return all;
  };
  EXPECT_EQ(ParseLookup(repeated("\x1a\0"s)).status().code(), Code::kTooLarge);
  // One table, of 200,000 bytes of unknown fields.
  EXPECT_EQ(ParseLookup("\x1a\xc0\x9a\x0c" + repeated("\x7a\0"s)).status().code(), Code::kTooLarge);
  EXPECT_EQ(ParseLookup(repeated("\x7b\x7c")).status().code(), Code::kInvalidArgument);  // groups
  // IDs that are not packed are legal.
  EXPECT_EQ(ParseLookup("\x1a\xa0\xf7\x36" + repeated("\x11"
                                                      "12345678"))
                ->ids.size(),
            100'000U);
}

}  // namespace
}  // namespace sheaf
