#include "grpc/service.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <malloc.h>
#include <zlib.h>

#include <array>
#include <condition_variable>
#include <deque>
#include <set>
#include <thread>

#include "base/test_memory_limit.h"
#include "grpc/test_caller.h"
#include "lookup.pb.h"

namespace sheaf {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr const char* kLookup = "/sheaf.v1.Sheaf/Lookup";
constexpr const char* kListModels = "/sheaf.v1.Sheaf/ListModels";
constexpr uint32_t kRowBytes = 64 << 10;
constexpr size_t kRowsInAMebibyte = 16;

std::string Framed(const google::protobuf::MessageLite& message) {
  return std::string(AsText(FrameGrpcMessage(message)));
}

std::string FrameOf(uint8_t type, uint8_t flags, uint32_t stream, std::string_view payload) {
  const std::array<uint8_t, 5> start = {0, 0, static_cast<uint8_t>(payload.size()), type, flags};
  const uint32_t id = htonl(stream);
  return Cat(AsText(std::as_bytes(std::span(start))), AsText(std::as_bytes(std::span(&id, 1))), payload);
}

std::string LookupOf(size_t ids, uint64_t min_version = 0) {
  v1::LookupRequest request;
  request.set_min_version(min_version);
  request.add_tables()->mutable_ids()->Resize(static_cast<int>(ids), 7);
  return Framed(request);
}

uint64_t VersionOf(const TestCaller::Call& call) {
  v1::LookupResponse response;
  return call.code == GrpcCode::kOk && response.ParseFromString(call.reply.substr(5)) ? response.version()
                                                                                      : 0;
}

class FakeAnswer final : public Answer {
 public:
  FakeAnswer(Status status, uint64_t version, size_t ids, bool in_doubt = false)
      : status_(std::move(status)), version_(version), ids_(ids), in_doubt_(in_doubt) {}

  const Status& status() const override { return status_; }
  uint64_t version() const override { return version_; }
  bool complete() const override { return true; }
  bool in_doubt() const override { return in_doubt_; }
  std::span<const TableShape> shapes() const override { return {&shape_, 1}; }
  size_t row_bytes() const override { return ids_ * kRowBytes; }
  Result<LookupStats> CopyTo(std::span<std::byte> rows, std::span<RowStatus> statuses) const override {
    std::memset(rows.data(), 1, rows.size());
    std::ranges::fill(statuses, RowStatus::kFound);
    return LookupStats();
  }

 private:
  Status status_;
  uint64_t version_;
  size_t ids_;
  bool in_doubt_;
  TableShape shape_{kRowBytes, ElementType::kUint8};
};

// Lookups wait until the test answers them.
class GrpcServiceTest : public testing::Test {
 protected:
  struct Asked {
    size_t ids = 0;
    uint64_t min_version = 0;
    AnswerCallback done;
    AnswerMemory* memory = nullptr;
    Time turn;

    void Answer(uint64_t version) const { done(FakeAnswer({}, version, ids)); }
  };

  GrpcServiceTest() {
    Start({.memory = {.connection = {4 << 20}, .total = {16 << 20}}, .notice = 0s, .last_calls = 1s});
  }

  void Start(const GrpcLimits& limits) {
    service_ = *GrpcService::Start("127.0.0.1:0", security_, 2,
                                   {.callers = callers_,
                                    .lookup = std::bind_front(&GrpcServiceTest::OnLookup, this),
                                    .list = [](Time, const GrpcService::OnListed& done) { done({}, false); },
                                    .ready = [] { return Status(); },
                                    .peer_started_at = [this] { return peer_started_at_.load(); }},
                                   limits);
  }
  Asked Next() {
    std::unique_lock lock(mutex_);
    SHEAF_CHECK(arrived_.wait_for(lock, 2min, [&] { return !asked_.empty(); }));
    Asked next = std::move(asked_.front());
    asked_.pop_front();
    return next;
  }
  const std::string& address() const { return service_->address(); }
  void Refound() { security_.identity().SetFounding(Uid::New()); }
  void SetHealth(Health health) { security_.identity().SetHealth(health); }
  void StartPeerAfter(TestCaller& caller) {
    caller.CatchUp();
    peer_started_at_ = Now();
    caller.CatchUp();  // so that the next call comes in a later turn
  }
  void ExpectConnectionStaysAfterPeerStarts(Duration settling, const std::string& lookup) {
    Start({.redial = {.within = 2ns, .settling = settling, .longest_pause = 1h}});
    TestCaller caller(address());
    StartPeerAfter(caller);
    const int32_t id = caller.Start(kLookup, lookup);
    Next().Answer(1);
    EXPECT_EQ(VersionOf(caller.Await(id)), 1U);
    caller.CatchUp();
    EXPECT_THAT(caller.go_aways, ElementsAre());
  }
  void Stop() { service_.reset(); }
  LocalIdentity& identity() const { return security_.identity(); }
  // The service's thread stands still in its next lookup, until the lock goes.
  std::unique_lock<std::mutex> HoldLookups() { return std::unique_lock(mutex_); }

  const std::shared_ptr<Callers> callers_ = std::make_shared<Callers>();

 private:
  void OnLookup(const Request& request, uint64_t /*exact*/, AnswerCallback done, const std::string& /*model*/,
                AnswerMemory* memory) {
    const std::lock_guard lock(mutex_);
    asked_.push_back({request.ids.size(), request.min_version, std::move(done), memory,
                      EventLoop::Current()->turn_began()});
    arrived_.notify_one();
  }

  std::mutex mutex_;
  std::condition_variable arrived_;
  std::deque<Asked> asked_;
  std::atomic<Time> peer_started_at_ = Time::min();
  const Security security_ = Security::Insecure({.role = Role::kRouter});
  std::unique_ptr<GrpcService> service_;
};

TEST_F(GrpcServiceTest, ARequestAboveTheLimitIsRefusedByItsFirstFiveBytes) {
  TestCaller caller(address());
  const auto& call = caller.Await(caller.Start(kLookup, std::string("\0\x30\0\0\0", 5), /*ends=*/false));
  EXPECT_EQ(call.code, GrpcCode::kInvalidArgument);
  EXPECT_THAT(call.error, HasSubstr("above the limit"));
  EXPECT_EQ(caller.Await(caller.Start(kListModels, Framed(v1::ListModelsRequest()))).code, GrpcCode::kOk);
}

TEST_F(GrpcServiceTest, ACallThatIsNotOneGetsAnError) {
  TestCaller caller(address());
  EXPECT_EQ(caller.Await(caller.Start("/no.Such/Method", LookupOf(1))).code, GrpcCode::kUnimplemented);
  EXPECT_EQ(caller.Await(caller.Start(kLookup, "")).code, GrpcCode::kInvalidArgument);
  EXPECT_EQ(caller.Await(caller.Start(kLookup, LookupOf(9).substr(0, 20))).code, GrpcCode::kInvalidArgument);
}

TEST_F(GrpcServiceTest, TheMarkIsTheAnswersWhateverTheRoutersHealthHasBecome) {
  TestCaller caller(address());
  for (const bool in_doubt : {true, false}) {
    SetHealth(in_doubt ? Health::kServing : Health::kInDoubt);
    const int32_t id = caller.Start(kLookup, LookupOf(1));
    Next().done(FakeAnswer({}, 1, 1, in_doubt));
    v1::LookupResponse response;
    ASSERT_TRUE(response.ParseFromString(caller.Await(id).reply.substr(5)));
    EXPECT_EQ(response.in_doubt(), in_doubt);
  }
}

TEST_F(GrpcServiceTest, WaitingLookupsKeepNoOtherCallerOut) {
  TestCaller patient(address());
  std::vector<Asked> waiting;
  for (int connection = 0; connection < 6; ++connection) {
    TestCaller more(address());
    for (int call = 0; call < 90; ++call) {
      more.Start(kLookup, LookupOf(1));
      waiting.push_back(Next());
    }
  }
  const int32_t id = patient.Start(kLookup, LookupOf(1));
  Next().Answer(3);
  EXPECT_EQ(VersionOf(patient.Await(id)), 3U);
  for (const Asked& abandoned : waiting) abandoned.Answer(3);
}

TEST_F(GrpcServiceTest, UnreadRepliesAreBoundedAndCostOnlyTheirCaller) {
  TestCaller stalled(address());
  std::vector<int32_t> ids;
  std::vector<Asked> asked;
  for (int call = 0; call < 4; ++call) {
    ids.push_back(stalled.Start(kLookup, LookupOf(3 * kRowsInAMebibyte)));
    asked.push_back(Next());
  }
  for (const Asked& each : asked) each.Answer(1);
  TestCaller other(address());
  const int32_t id = other.Start(kLookup, LookupOf(kRowsInAMebibyte));
  Next().Answer(1);
  EXPECT_EQ(VersionOf(other.Await(id)), 1U);
  EXPECT_EQ(stalled.Await(ids[2]).code, GrpcCode::kResourceExhausted);
  EXPECT_EQ(stalled.Await(ids[3]).code, GrpcCode::kResourceExhausted);
}

TEST(Holdings, TwoConnectionsWithTheLargestAnswersLeaveRoomForAThird) {
  const GrpcMemoryLimits limits;
  const auto budget = std::make_shared<MemoryBudget>(limits.total);
  const auto connect = [&] {
    return std::make_shared<Holdings>(budget, limits.connection, "reader", "host");
  };
  Holdings::Charge first(connect());
  Holdings::Charge second(connect());
  const auto small_answer = [&] { return Holdings::Charge(connect()).Set(4 << 20).code(); };
  ASSERT_TRUE(first.Set(kMaxAnswerBytes + (4 << 20)).ok());
  EXPECT_EQ(small_answer(), Code::kOk);
  ASSERT_TRUE(second.Set(kMaxAnswerBytes + (4 << 20)).ok());
  EXPECT_EQ(small_answer(), Code::kOk);
}

TEST_F(GrpcServiceTest, ACallerThatStallsInARequestOrAReplyLosesItsConnection) {
  TestCaller silent(address());
  silent.Start(kLookup, LookupOf(100).substr(0, 50), /*ends=*/false);
  TestCaller deaf(address());
  const int32_t id = deaf.Start(kLookup, LookupOf(kRowsInAMebibyte));
  Next().Answer(1);
  silent.AwaitHangUp();
  deaf.AwaitHangUp();
  EXPECT_FALSE(deaf.calls[id].code);
}

TEST_F(GrpcServiceTest, ASmallNewerAnswerDoesNotOvertakeALargeOlderOne) {
  TestCaller caller(address());
  const int32_t large = caller.Start(kLookup, LookupOf(kRowsInAMebibyte));
  Next().Answer(1);
  const int32_t small = caller.Start(kLookup, LookupOf(1));
  Next().Answer(2);
  EXPECT_EQ(VersionOf(caller.Await(small)), 2U);
  EXPECT_THAT(caller.ended, ElementsAre(large, small));
}

TEST_F(GrpcServiceTest, ACancelledOlderAnswerHoldsNothingUp) {
  TestCaller caller(address());
  const int32_t large = caller.Start(kLookup, LookupOf(kRowsInAMebibyte));
  Next().Answer(1);
  const int32_t small = caller.Start(kLookup, LookupOf(1));
  Next().Answer(2);
  caller.Cancel(large);
  EXPECT_EQ(VersionOf(caller.Await(small)), 2U);
}

TEST_F(GrpcServiceTest, NorDoesOneThatIsNotRead) {
  TestCaller caller(address());
  const int32_t large = caller.Start(kLookup, LookupOf(kRowsInAMebibyte));
  Next().Answer(1);
  v1::LookupRequest nothing;
  nothing.set_min_version(0);
  nothing.add_tables();
  const int32_t small = caller.Start(kLookup, Framed(nothing));
  Next().Answer(2);
  EXPECT_EQ(VersionOf(caller.AwaitBesideUnreadCalls(small)), 2U);
  EXPECT_FALSE(caller.calls[large].code);
}

// The caller has paused as a whole, or the answer's first bytes are still on a slow link.
TEST_F(GrpcServiceTest, AnOlderAnswerThatHasNotReachedItsCallerIsNotReset) {
  TestCaller caller(address());
  caller.WidenConnection();
  const int32_t large = caller.Start(kLookup, LookupOf(kRowsInAMebibyte));
  Next().Answer(1);
  const int32_t small = caller.Start(kLookup, LookupOf(1));
  Next().Answer(2);
  std::this_thread::sleep_for(1500ms);
  EXPECT_EQ(VersionOf(caller.Await(small)), 2U);
  EXPECT_EQ(VersionOf(caller.calls[large]), 1U);
}

TEST_F(GrpcServiceTest, ANumberThatAConnectionHasReadIsNotMetByAnotherCluster) {
  TestCaller caller(address());
  const auto ask = [&](uint64_t min_version, uint64_t exact_version = 0) {
    v1::LookupRequest request;
    exact_version != 0 ? request.set_exact_version(exact_version) : request.set_min_version(min_version);
    request.add_tables()->add_ids(7);
    const int32_t id = caller.Start(kLookup, Framed(request));
    Next().Answer(1);
    return caller.Await(id).code;
  };
  Refound();
  EXPECT_EQ(ask(1), GrpcCode::kOk);
  Refound();
  EXPECT_EQ(ask(1), GrpcCode::kFailedPrecondition);
  EXPECT_EQ(ask(0, 1), GrpcCode::kFailedPrecondition);
  EXPECT_EQ(ask(0), GrpcCode::kOk);
  EXPECT_EQ(ask(1), GrpcCode::kOk);
}

TEST_F(GrpcServiceTest, ALookupThatEndsAfterANewerOneIsRepeated) {
  TestCaller caller(address());
  const int32_t slow = caller.Start(kLookup, LookupOf(1));
  const Asked first = Next();
  const int32_t quick = caller.Start(kLookup, LookupOf(1));
  Next().Answer(2);
  EXPECT_EQ(VersionOf(caller.Await(quick)), 2U);
  first.Answer(1);
  const Asked again = Next();
  EXPECT_EQ(again.min_version, 2U);
  again.Answer(2);
  EXPECT_EQ(VersionOf(caller.Await(slow)), 2U);
}

TEST_F(GrpcServiceTest, AConnectionsFloorGivesWayOnceTheClusterHasLostThatVersion) {
  TestCaller caller(address());
  const int32_t before = caller.Start(kLookup, LookupOf(1));
  Next().Answer(9);
  EXPECT_EQ(VersionOf(caller.Await(before)), 9U);
  const int32_t refused = caller.Start(kLookup, LookupOf(1));
  Next().Answer(1);
  Next().done(FakeAnswer({Code::kVersionUnavailable, "not published"}, 0, 0));
  EXPECT_EQ(caller.Await(refused).code, GrpcCode::kFailedPrecondition);
  const int32_t after = caller.Start(kLookup, LookupOf(1));
  Next().Answer(1);
  EXPECT_EQ(VersionOf(caller.Await(after)), 1U);
}

TEST_F(GrpcServiceTest, AConnectionsFloorDoesNotOutliveItsCluster) {
  TestCaller caller(address());
  for (const uint64_t version : {9, 1}) {
    Refound();
    const int32_t id = caller.Start(kLookup, LookupOf(1));
    Next().Answer(version);
    EXPECT_EQ(VersionOf(caller.Await(id)), version);
  }
}

// The router refuses a floor that is another model's, so it must see the caller's own.
TEST_F(GrpcServiceTest, AConnectionsFloorDoesNotHideTheCallers) {
  TestCaller caller(address());
  const int32_t first = caller.Start(kLookup, LookupOf(1));
  Next().Answer(9);
  EXPECT_EQ(VersionOf(caller.Await(first)), 9U);
  caller.Start(kLookup, LookupOf(1));
  EXPECT_EQ(Next().min_version, 0U);
}

TEST_F(GrpcServiceTest, ACallerMayCancelAsOftenAsItLikes) {
  TestCaller caller(address());
  for (int hedge = 0; hedge < 3000; ++hedge) caller.Cancel(caller.Start(kLookup, "", /*ends=*/false));
  EXPECT_EQ(caller.Await(caller.Start(kListModels, Framed(v1::ListModelsRequest()))).code, GrpcCode::kOk);
}

// A reset would discard the replies that are still on their way.
TEST_F(GrpcServiceTest, AConnectionThatEndsIsNotResetByTheCallersLastFrames) {
  TestCaller caller(address());
  caller.SayGoodbye();
  caller.AwaitHangUp();
  for (int frame = 0; frame < 20; ++frame) {
    ASSERT_TRUE(caller.SendRaw(FrameOf(NGHTTP2_PING, NGHTTP2_FLAG_NONE, 0, "8 bytes.")));
    std::this_thread::sleep_for(1ms);
  }
}

TEST_F(GrpcServiceTest, RefusalsThatAreNeverReadDoNotPileUp) {
  TestCaller caller(address());
  uint32_t id = 1;
  for (bool open = true; open;) {
    ASSERT_LT(id, 8'000'000U) << "far more than the kernel's buffers hold";
    std::string calls;
    for (int call = 0; call < 1000; ++call, id += 2)
      calls +=
          FrameOf(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS, id, "\x83\x86\x84\x01\x01r");  // POST http://r/
    open = caller.SendRaw(calls);
  }
}

TEST_F(GrpcServiceTest, WhatIsNotGrpcGetsNoHttpSuccess) {
  for (const auto& [name, value, status] : {std::tuple("content-type", "text/plain", 415),
                                            {"content-type", "application/grpc+json", 415},
                                            {"content-type", "application/grpc-web", 415},
                                            {"content-type", "Application/grpc+proto; a=b", 200},
                                            {":method", "PUT", 405},
                                            {"grpc-timeout", "soon", 400}}) {
    TestCaller caller(address());
    caller.headers[name] = value;
    const auto& call = caller.Await(caller.Start(kListModels, Framed(v1::ListModelsRequest())));
    EXPECT_EQ(call.http_status, status) << value;
    EXPECT_EQ(call.code == GrpcCode::kOk, status == 200) << value;
  }
}

TEST_F(GrpcServiceTest, ACompressedMessageMustNameACompressionThatIsKnown) {
  TestCaller caller(address());
  const std::string packed("\1\0\0\0\1x", 6);
  EXPECT_EQ(caller.Await(caller.Start(kLookup, packed)).code, GrpcCode::kInternal);
  caller.headers["grpc-encoding"] = "snappy";
  EXPECT_EQ(caller.Await(caller.Start(kLookup, packed)).code, GrpcCode::kUnimplemented);
}

TEST_F(GrpcServiceTest, AnswersAreReservedWithinTheLimitOfTheMoment) {
  TestCaller caller(address());
  caller.Start(kLookup, LookupOf(1));
  const Asked first = Next();
  const int32_t id = caller.Start(kLookup, LookupOf(1));
  const Asked second = Next();
  ASSERT_TRUE(first.memory->Reserve(100 << 20).ok());
  const TestMemoryLimit limit(512);
  second.done(FakeAnswer(second.memory->Reserve(100 << 20), 1, 1));
  EXPECT_EQ(caller.Await(id).code, GrpcCode::kResourceExhausted);
  EXPECT_THAT(caller.Await(id).error, HasSubstr("limit of 512 MiB"));
  EXPECT_EQ(caller.Await(caller.Start(kListModels, Framed(v1::ListModelsRequest()))).code, GrpcCode::kOk);
}

TEST_F(GrpcServiceTest, AfterARouterStartsAConnectionGetsNoticeOnlyBehindItsLastAnswerAndLosesNoCall) {
  Start({.redial = {.within = 2ns, .settling = 0s, .longest_pause = 1h}});
  TestCaller caller(address());
  StartPeerAfter(caller);
  caller.Start("/grpc.health.v1.Health/Watch", std::string(5, 0));
  const int32_t first = caller.Start(kLookup, LookupOf(1));
  const Asked slow = Next();
  const int32_t second = caller.Start(kLookup, LookupOf(1));
  Next().Answer(1);
  EXPECT_EQ(VersionOf(caller.Await(second)), 1U);
  caller.CatchUp();
  EXPECT_EQ(caller.allowed_calls(), 0U);
  EXPECT_THAT(caller.go_aways, ElementsAre());
  slow.Answer(1);
  caller.AwaitGoAways(2);
  EXPECT_EQ(VersionOf(caller.calls[first]), 1U);
  EXPECT_THAT(caller.go_aways, ElementsAre(INT32_MAX, second));
  EXPECT_NE(caller.allowed_calls(), 0U) << "calls that wait in the caller's HTTP/2 layer would wait for ever";
}

TEST_F(GrpcServiceTest, AfterARouterStartsAConnectionTakesCallsAgainIfALookupIsSlow) {
  Start({.redial = {.within = 2ns, .settling = 0s, .longest_pause = 1ms}});
  TestCaller caller(address());
  StartPeerAfter(caller);
  const int32_t id = caller.Start(kLookup, LookupOf(1));
  const Asked slow = Next();
  caller.CatchUp();
  EXPECT_EQ(caller.Await(caller.Start(kListModels, Framed(v1::ListModelsRequest()))).code, GrpcCode::kOk);
  EXPECT_THAT(caller.go_aways, ElementsAre());
  slow.Answer(1);
  EXPECT_EQ(VersionOf(caller.Await(id)), 1U);
}

TEST_F(GrpcServiceTest, AfterARouterStartsAConnectionStaysWhileItsVersionIsNew) {
  ExpectConnectionStaysAfterPeerStarts(/*settling=*/1h, LookupOf(1));
}

TEST_F(GrpcServiceTest, AfterARouterStartsAConnectionStaysIfItAloneKnowsWhichClusterItsCallerMeans) {
  ExpectConnectionStaysAfterPeerStarts(/*settling=*/0s, LookupOf(1, /*min_version=*/1));
}

TEST_F(GrpcServiceTest, AConnectionStaysIfNoRouterHasStartedSinceItBegan) {
  Start({.redial = {.within = 2ns, .settling = 0s, .longest_pause = 1h}});
  TestCaller earlier(address());
  StartPeerAfter(earlier);
  TestCaller caller(address());
  EXPECT_EQ(caller.Await(caller.Start(kListModels, Framed(v1::ListModelsRequest()))).code, GrpcCode::kOk);
  caller.CatchUp();
  EXPECT_THAT(caller.go_aways, ElementsAre());
}

TEST_F(GrpcServiceTest, AServiceThatStopsGivesNoticeEndsWatchesAndFinishesItsCalls) {
  Start({.notice = 1min, .last_calls = 1min});
  std::jthread stopper;
  TestCaller caller(address());
  const int32_t watch = caller.Start("/grpc.health.v1.Health/Watch", std::string(5, 0));
  const int32_t id = caller.Start(kLookup, LookupOf(1));
  const Asked slow = Next();
  stopper = std::jthread([this] { Stop(); });
  EXPECT_EQ(caller.Await(watch).code, GrpcCode::kUnavailable);
  EXPECT_THAT(caller.calls[watch].reply, testing::EndsWith("\x08\x02"));  // NOT_SERVING
  caller.AwaitGoAways(2);
  EXPECT_THAT(caller.go_aways, ElementsAre(INT32_MAX, id));
  slow.Answer(1);
  EXPECT_EQ(VersionOf(caller.Await(id)), 1U);
}

TEST_F(GrpcServiceTest, ALookupMayEndAfterTheServiceHas) {
  TestCaller caller(address());
  const int32_t id = caller.Start(kLookup, LookupOf(1));
  const Asked late = Next();
  Stop();
  late.Answer(1);
  EXPECT_FALSE(caller.Await(id).code);
}

TEST_F(GrpcServiceTest, AStalledCallIsResetThoughOthersOnItsConnectionGoOn) {
  TestCaller caller(address());
  const int32_t half_sent = caller.Start(kLookup, LookupOf(100).substr(0, 50), /*ends=*/false);
  const int32_t unread = caller.Start(kLookup, LookupOf(5 * kRowsInAMebibyte));
  Next().Answer(1);
  for (const Time give_up = Now() + 1min;
       !caller.calls[half_sent].was_reset || !caller.calls[unread].was_reset;
       std::this_thread::sleep_for(50ms)) {
    ASSERT_LT(Now(), give_up);
    const int32_t other = caller.Start(kListModels, Framed(v1::ListModelsRequest()));
    ASSERT_TRUE(caller.AwaitBesideUnreadCalls(other).code);
  }
  EXPECT_FALSE(caller.calls[unread].code);
  EXPECT_EQ(caller.Await(caller.Start(kListModels, Framed(v1::ListModelsRequest()))).code, GrpcCode::kOk);
}

TEST_F(GrpcServiceTest, AnAnswerThatWaitsItsTurnOnASlowLinkIsNotReset) {
  Start({});
  TestCaller caller(address());
  caller.CatchUp();  // Until it has the server's settings, it begins only 100 calls.
  std::vector<int32_t> ids;
  while (ids.size() < 200) {
    ids.push_back(caller.Start(kLookup, LookupOf(1)));
    Next().Answer(1);
  }
  for (const Time end = Now() + GrpcConnection::kLongestStall + 3s; Now() < end;
       std::this_thread::sleep_for(500ms))
    caller.ReadOnce();
  for (const int32_t id : ids) {
    while (!caller.calls[id].code && !caller.calls[id].was_reset) caller.ReadOnce();
    ASSERT_EQ(VersionOf(caller.calls[id]), 1U);
  }
}

// The answer is larger than the whole budget, and would take two minutes at this pace.
TEST_F(GrpcServiceTest, AnAnswerThatIsReadAtATrickleIsGivenUpWhileMemoryIsShort) {
  TestCaller caller(address());
  const int32_t id = caller.Start(kLookup, LookupOf(80 * kRowsInAMebibyte));
  Next().Answer(1);
  for (bool open = true; open && !caller.calls[id].code && !caller.calls[id].was_reset;
       std::this_thread::sleep_for(100ms))
    open = caller.ReadOnce();
  EXPECT_FALSE(caller.calls[id].code);
}

TEST_F(GrpcServiceTest, ALimitCountsEmptyBags) {
  callers_->SetLimits({{"127.0.0.1", 100}});
  v1::LookupRequest request;
  request.set_min_version(0);
  request.add_tables()->set_pool(v1::POOL_MODE_SUM);
  request.mutable_tables(0)->mutable_bag_lengths()->Resize(1000, 0);
  TestCaller caller(address());
  const int32_t id = caller.Start(kLookup, Framed(request));
  caller.CatchUp();
  EXPECT_EQ(caller.calls[id].code, GrpcCode::kResourceExhausted);
}

TEST_F(GrpcServiceTest, ABarredCallerIsRefusedAtItsHeaders) {
  callers_->SetLimits({{"127.0.0.1", 0}});
  TestCaller caller(address());
  for (const char* method : {kLookup, kListModels}) {
    const int32_t id = caller.Start(method, "", /*ends=*/false);
    caller.CatchUp();
    EXPECT_EQ(caller.calls[id].code, GrpcCode::kResourceExhausted) << method;
  }
}

TEST_F(GrpcServiceTest, RequestsThatUnpackToMebibytesTakeATurnOfTheLoopEach) {
  constexpr size_t kCalls = 6;
  Start({});
  const std::string plain = LookupOf(200'000).substr(kGrpcPrefixBytes);
  uLongf size = compressBound(plain.size());
  std::string packed(kGrpcPrefixBytes + size, 0);
  ASSERT_EQ(compress(reinterpret_cast<Bytef*>(&packed[kGrpcPrefixBytes]), &size,
                     reinterpret_cast<const Bytef*>(plain.data()), plain.size()),
            Z_OK);
  WriteGrpcPrefix(reinterpret_cast<std::byte*>(packed.data()), size);
  packed[0] = 1;
  packed.resize(kGrpcPrefixBytes + size);

  TestCaller caller(address());
  caller.headers["grpc-encoding"] = "deflate";
  {
    const auto hold = HoldLookups();
    for (size_t call = 0; call < kCalls; ++call) caller.Start(kLookup, packed);
  }
  std::set<Time> turns;
  for (size_t call = 0; call < kCalls; ++call) turns.insert(Next().turn);
  EXPECT_EQ(turns.size(), kCalls);
}

TEST_F(GrpcServiceTest, AConnectionKeepsNothingOfItsPastCalls) {
  TestCaller caller(address());
  const auto heap_after = [&](int calls) {
    while (calls-- > 0) caller.Await(caller.Start(kListModels, Framed(v1::ListModelsRequest())));
    caller.CatchUp();
    caller.calls.clear();
    return mallinfo2().uordblks;
  };
  const size_t before = heap_after(10);
  EXPECT_LT(heap_after(1100), before + (100 << 10));
}

TEST_F(GrpcServiceTest, ANameThatIsNotUtf8IsRefusedWithoutAWriteToStandardError) {
  TestCaller caller(address());
  testing::internal::CaptureStderr();
  const auto code = caller.Await(caller.Start(kLookup, std::string("\0\0\0\0\3\x2a\1\xe9", 8))).code;
  EXPECT_EQ(testing::internal::GetCapturedStderr(), "");
  EXPECT_EQ(code, GrpcCode::kInvalidArgument);
}

TEST_F(GrpcServiceTest, AnotherClustersNumberIsRefusedBeforeItHasAnyEffect) {
  Refound();
  TestCaller caller(address());
  v1::LookupRequest request;
  request.set_min_version(77);
  request.set_cluster(Uid::New().ToString());
  const int32_t id = caller.Start(kLookup, Framed(request));
  caller.CatchUp();
  EXPECT_EQ(caller.calls[id].code, GrpcCode::kFailedPrecondition);
  EXPECT_EQ(identity().highest_named(), 0U);
}

TEST_F(GrpcServiceTest, AFloorAndASnapshotsNumberAreNotedAsVersionsThatACallerHasSeen) {
  Refound();
  TestCaller caller(address());
  caller.Start(kLookup, LookupOf(1, /*min_version=*/5));
  Next();
  EXPECT_EQ(identity().highest_named(), 5U);
  v1::LookupRequest snapshot;
  snapshot.set_exact_version(77);
  caller.Start(kLookup, Framed(snapshot));
  Next();
  EXPECT_EQ(identity().highest_named(), 77U);
}

// The router cannot tell the second connection from a new caller's, whom it must serve even in doubt.
TEST_F(GrpcServiceTest, KnownGapACallerThatNamesNoFloorGoesBackWhenItReconnects) {
  const auto version_on_new_connection = [&](uint64_t held, bool in_doubt) {
    Start({});
    TestCaller caller(address());
    const int32_t id = caller.Start(kLookup, LookupOf(1));
    Next().done(FakeAnswer({}, held, 1, in_doubt));
    return VersionOf(caller.Await(id));
  };
  ASSERT_EQ(version_on_new_connection(2, /*in_doubt=*/false), 2U);
  const uint64_t next = version_on_new_connection(1, /*in_doubt=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(next, 1U), "next");
}

// Until the window opens, the router has had the same bytes as in NorDoesOneThatIsNotRead.
TEST_F(GrpcServiceTest, KnownGapASlowCallerBehindAProxyLosesItsAnswerAtACutOver) {
  TestCaller proxy(address());
  const int32_t slow = proxy.Start(kLookup, LookupOf(kRowsInAMebibyte));
  Next().Answer(1);
  const int32_t other = proxy.Start(kLookup, LookupOf(0));
  Next().Answer(2);
  ASSERT_EQ(VersionOf(proxy.AwaitBesideUnreadCalls(other)), 2U);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(proxy.calls[slow].was_reset), "was_reset");
}

TEST_F(GrpcServiceTest, ANewerAnswerWaitsUntilTheCallerHasAcknowledgedTheOlderOnes) {
  TestCaller caller(address());
  const int32_t older = caller.Start(kLookup, LookupOf(0));
  Next().Answer(1);
  const int32_t newer = caller.Start(kLookup, LookupOf(0));
  Next().Answer(2);
  caller.AwaitPingOr(newer);
  EXPECT_THAT(caller.ended, ElementsAre(older));
  caller.CatchUp();
  EXPECT_EQ(VersionOf(caller.Await(newer)), 2U);
}

}  // namespace
}  // namespace sheaf
