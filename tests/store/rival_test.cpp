// Two contents for one ID. An answer that is final never changes.

#include <gmock/gmock.h>

#include "store/center.hpp"

namespace tieline::store {
namespace {

class Rivals : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(center.start_all());
    center.world.run_for(1s);
  }

  void send(std::uint32_t at, const Blob& content) {
    center.vault(at).submit(SnapshotId{1}, content, [](Saved) {});
  }

  /// Replica 2 is paused with its own vote for `first`. That of replica 0 is on its way to it. Replica 1 has `second`.
  void tie_beside_a_paused_writer() {
    center.world.cut(center.id(2), center.id(1));
    send(2, first);
    center.machine(2).pause();
    center.world.run_for(20ms);
    send(1, second);
    center.settle(1, std::nullopt);
    center.world.run_for(4s);
  }

  SimulatedCenter center{{}};
  const Blob first = submission_of(1);
  const Blob second = submission_of(1, 1);
};

TEST_F(Rivals, ThatAreTiedStaySoWhenTheThirdReplicaWakesAndVotes) {
  center.machine(2).pause();
  send(0, first);
  send(1, second);
  center.world.run_for(4s);
  for (const std::uint32_t index : {0, 1}) {
    center.vault(index).settle(SnapshotId{1}, std::nullopt);
  }
  for (int turn = 0; turn < 2; ++turn) {
    EXPECT_EQ(center.submit(0, 1, first), Saved::tied);
    EXPECT_EQ(center.submit(1, 1, second), Saved::tied);
    center.machine(2).resume();
    center.world.run_for(5s);
  }
}

TEST_F(Rivals, ThatAreTiedStaySoWhenAWriterWakesWithAMajority) {
  tie_beside_a_paused_writer();
  ASSERT_EQ(center.submit(0, 1, first), Saved::tied);
  center.machine(2).resume();
  center.world.run_for(1s);
  center.world.heal();
  center.world.run_for(5s);
  EXPECT_EQ(center.submit(0, 1, first), Saved::tied);
}

TEST_F(Rivals, AreNotCalledTiedWhileAnAbsentWriterCanConfirmOne) {
  center.world.cut(center.id(2), center.id(1));
  ASSERT_EQ(center.submit(2, 9, submission_of(9)), Saved::yes);
  tie_beside_a_paused_writer();
  EXPECT_EQ(center.submit(0, 1, first), Saved::unavailable);
  center.machine(2).resume();
  center.world.heal();
  center.world.run_for(5s);
  EXPECT_EQ(center.submit(0, 1, first), Saved::yes);
}

TEST_F(Rivals, NoneIsToldOfAConflictWithVotesThatMayYetBeLost) {
  center.ledger.cut_off = {0, 1, 2};
  center.machine(2).crash();
  ASSERT_EQ(center.submit(0, 1, first), Saved::unwitnessed);
  EXPECT_EQ(center.submit(1, 1, second), Saved::unavailable);
  center.ledger.cut_off.clear();
  EXPECT_EQ(center.submit(1, 1, second), Saved::conflict);
}

}  // namespace
}  // namespace tieline::store
