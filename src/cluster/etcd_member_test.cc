#include "cluster/etcd_member.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

using enum EtcdDisk;

TEST(EtcdMemberTest, AnErasedMemberNeverFoundsAClusterWhileAnotherHasData) {
  EXPECT_EQ(ChooseEtcdStart({kErased, kHasData, kHasData}, 0), EtcdStart::kRejoin);
  EXPECT_EQ(ChooseEtcdStart({kErased, kErased, kHasData}, 0), EtcdStart::kRejoin);
  EXPECT_EQ(ChooseEtcdStart({kErased, kErased, kErased}, 0), EtcdStart::kFound);
}

TEST(EtcdMemberTest, AMemberDropsTheOthersOnlyIfNeitherCanComeBack) {
  EXPECT_EQ(ChooseEtcdStart({kHasData, kErased, kErased}, 0), EtcdStart::kResumeAlone);
  EXPECT_EQ(ChooseEtcdStart({kHasData, kErased, kHasData}, 0), EtcdStart::kResume);
  EXPECT_EQ(ChooseEtcdStart({kHasData, kErased, kInvited}, 0), EtcdStart::kResume);
}

TEST(EtcdMemberTest, MembersStartedOneByOneJoinTheSameNewCluster) {
  EXPECT_EQ(ChooseEtcdStart({kHasData, kInvited, kInvited}, 1), EtcdStart::kAccept);
}

}  // namespace
}  // namespace sheaf
