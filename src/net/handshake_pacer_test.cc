#include "net/handshake_pacer.h"

#include <gtest/gtest.h>

#include <future>
#include <optional>
#include <thread>

namespace sheaf {
namespace {

class HandshakePacerTest : public testing::Test {
 protected:
  void SetUp() override { pacer_.emplace(loop_); }
  void TearDown() override {
    loop_.Call([this] { pacer_.reset(); });
  }

  EventLoop loop_{"paced"};
  std::optional<HandshakePacer> pacer_;
  std::promise<void> done_;
};

TEST_F(HandshakePacerTest, FinishesOneHandshakeBeforeBeginningTheNext) {
  std::string order;
  loop_.Call([&] {
    pacer_->Add([&] {
      order += "a";
      done_.set_value();
    });
    pacer_->Add([&] {
      order += "b";
      pacer_->Add([&] { order += "B"; });
    });
    EXPECT_EQ(order, "");
  });
  done_.get_future().wait();
  EXPECT_EQ(order, "bBa");
}

TEST_F(HandshakePacerTest, ABusyLoopRestsAndDoesItsOtherWorkBetweenSteps) {
  Time first_ended;
  bool worked = false;
  loop_.Call([&] {
    pacer_->NoteWork(Now() + 1h);
    pacer_->Add([&] {
      EXPECT_TRUE(worked);
      EXPECT_GE(Now() - first_ended, 4ms);
      done_.set_value();
    });
    pacer_->Add([&] {
      loop_.Post([&] { worked = true; });
      std::this_thread::sleep_for(1ms);
      first_ended = Now();
    });
  });
  done_.get_future().wait();
}

TEST_F(HandshakePacerTest, StepsWhoseOwnersHaveGoneDoNotPileUp) {
  const auto held = std::make_shared<int>();
  loop_.Call([&] {
    pacer_->Add([&] { done_.set_value(); }, held);
    for (int i = 0; i < 1000; ++i) pacer_->Add([held] {}, std::make_shared<int>());
    EXPECT_LT(held.use_count(), 5);
  });
  done_.get_future().wait();
}

TEST_F(HandshakePacerTest, DropsWaitingStepsWhenDestroyed) {
  loop_.Call([&] {
    pacer_->Add([] { ADD_FAILURE(); });
    pacer_.reset();
    loop_.After(1ms, [&] { done_.set_value(); });
  });
  done_.get_future().wait();
}

}  // namespace
}  // namespace sheaf
