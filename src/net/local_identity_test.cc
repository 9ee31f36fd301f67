#include "net/local_identity.h"

#include <gtest/gtest.h>

#include "base/lease_clock.h"
#include "net/security.h"

namespace sheaf {
namespace {

class HealthTest : public testing::Test {
 protected:
  const Security security_ = Security::Insecure({.role = Role::kRouter});
  LocalIdentity& router_ = security_.identity();
  const Time now_ = Now();
};

TEST_F(HealthTest, OverloadHidesNoWorseWord) {
  for (const Health health : {Health::kCutOff, Health::kBehind, Health::kServing}) {
    router_.SetHealth(health);
    router_.NoteOverload();
    EXPECT_EQ(router_.health(now_), health == Health::kServing ? Health::kOverloaded : health);
  }
}

TEST_F(HealthTest, ALeaseEndsThoughNobodySaysSo) {
  router_.SetLeaseEnd(LeaseNow() + 24h);
  EXPECT_EQ(router_.health(), Health::kServing);
  router_.SetLeaseEnd(LeaseNow());
  EXPECT_EQ(router_.health(), Health::kCutOff);
}

TEST_F(HealthTest, ADoubtOutlastsWhatOtherThreadsSay) {
  router_.doubted_at() = now_;
  router_.SetHealth(Health::kServing);
  EXPECT_EQ(router_.health(now_), Health::kInDoubt);
  router_.NoteOverload();
  EXPECT_EQ(router_.health(now_), Health::kInDoubt);
  EXPECT_EQ(router_.health(now_ + 1s), Health::kOverloaded);
  router_.SetHealth(Health::kCutOff);
  EXPECT_EQ(router_.health(now_), Health::kCutOff);
}

}  // namespace
}  // namespace sheaf
