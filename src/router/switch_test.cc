// When a reader that has heard of a version starts to read it.
#include <gtest/gtest.h>

#include <future>

#include "engine/directory.h"
#include "router/fake_cluster.h"

namespace sheaf {
namespace {

// Not the fixture itself, whose destructor would change its vtable while the directory's thread calls it.
class IdleListener final : public Directory::Listener {
  void OnView(const View& /*view*/) override {}
  void OnOutage(const Status& /*outage*/) override {}
};

class SwitchTest : public testing::Test {
 protected:
  ~SwitchTest() override { directory_->Stop(); }

  void Start(bool in_router) {
    auto loop = std::make_unique<EventLoop>("view");
    loop_ = loop.get();
    directory_.emplace(listener_, std::move(loop), ClusterConfig{.seeds = {node_.address()}},
                       Security::Insecure(), in_router);
  }

  void Hear(int times) {
    for (int i = 0; i < times; ++i) directory_->OnNewer(node_.address(), /*awaited=*/false);
    loop_->Call([] {});
  }

  // Returns once it has switched.
  bool SwitchesAtOnce() {
    std::promise<void> switched;
    const std::future<void> done = switched.get_future();
    bool at_once = false;
    loop_->Call([&] {
      directory_->AtSwitch([&] { switched.set_value(); });
      at_once = done.wait_for(0s) == std::future_status::ready;
    });
    done.wait();
    loop_->Call([] {});
    return at_once;
  }

 private:
  IdleListener listener_;
  FakeNode node_;
  EventLoop* loop_ = nullptr;
  std::optional<Directory> directory_;
};

TEST_F(SwitchTest, AQuietClientWaitsForTheOthers) {
  Start(/*in_router=*/false);
  EXPECT_TRUE(SwitchesAtOnce());
  Hear(1);
  EXPECT_FALSE(SwitchesAtOnce());
  EXPECT_TRUE(SwitchesAtOnce());
}

TEST_F(SwitchTest, ABusyClientDoesNot) {
  Start(/*in_router=*/false);
  Hear(1);
  Hear(500);
  EXPECT_TRUE(SwitchesAtOnce());
}

TEST_F(SwitchTest, NorDoesARouter) {
  Start(/*in_router=*/true);
  Hear(1);
  EXPECT_TRUE(SwitchesAtOnce());
}

}  // namespace
}  // namespace sheaf
