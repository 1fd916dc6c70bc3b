#include <gtest/gtest.h>

#include "ledger/cluster.hpp"

namespace tieline::ledger {
namespace {

using namespace std::chrono_literals;

class Incumbent : public testing::Test {
 protected:
  void SetUp() override {
    cluster.start_all();
    ASSERT_TRUE(cluster.settle(5s));
    predecessor.seated_at = cluster.ledger(holder).seat_claim().seated_at;
    cluster.machine(holder).restart();
    ASSERT_EQ(cluster.ledger(holder).seat_claim().seated_at, predecessor.seated_at) << "the claim outlasts a process";
    ASSERT_TRUE(cluster.settle(5s));
  }

  Rivalry call(SeatClaim claim) {
    const Rivalry rivalry = cluster.ledger(replica(1, 1)).judge(holder, claim);
    cluster.world().run_for(500ms);
    return rivalry;
  }

  Cluster cluster{1, {3}};
  const ReplicaId holder = replica(1, 0);
  SeatClaim predecessor{.boot = 77};
};

TEST_F(Incumbent, ThatAnswersHasItsPredecessorTurnedAway) {
  EXPECT_EQ(call(predecessor), Rivalry::in_doubt);
  EXPECT_EQ(call(predecessor), Rivalry::replaced);
}

TEST_F(Incumbent, ThatIsSilentEndsNobodyAndOneThatIsGoneKeepsNobodyOut) {
  call({.boot = 55, .seated_at = predecessor.seated_at});
  cluster.machine(holder).pause();
  EXPECT_EQ(call(predecessor), Rivalry::in_doubt);
  EXPECT_EQ(call(predecessor), Rivalry::in_doubt);
  cluster.machine(holder).crash();
  EXPECT_EQ(call(predecessor), Rivalry::none);
}

TEST_F(Incumbent, TurnsAwayOneWhoseLaterSlotWasInAnotherHistoryButNotOneBeyondItsLedger) {
  cluster.machine(replica(1, 2)).restart();
  ASSERT_TRUE(cluster.settle(5s));
  const Slot position = cluster.ledger(replica(1, 1)).position();
  ASSERT_GT(position, cluster.ledger(holder).seat_claim().seated_at);
  EXPECT_EQ(call({.boot = 77, .seated_at = position + 1}), Rivalry::none);
  EXPECT_EQ(call({.boot = 77, .seated_at = position}), Rivalry::in_doubt);
  EXPECT_EQ(call({.boot = 77, .seated_at = position}), Rivalry::replaced);
}

TEST_F(Incumbent, TurnsAwayAMachineThatFilledItsSlotInAnotherHistory) {
  const SeatClaim own = cluster.ledger(holder).seat_claim();
  ASSERT_EQ(own.seated_boot, own.boot);
  EXPECT_EQ(call({.boot = 77, .seated_at = own.seated_at, .seated_boot = own.boot}), Rivalry::none);
  EXPECT_EQ(call({.boot = 77, .seated_at = own.seated_at, .seated_boot = 66}), Rivalry::in_doubt);
  EXPECT_EQ(call({.boot = 77, .seated_at = own.seated_at, .seated_boot = 66}), Rivalry::replaced);
}

TEST_F(Incumbent, DelaysNeitherItselfNorItsSuccessor) {
  const SeatClaim own = cluster.ledger(holder).seat_claim();
  EXPECT_EQ(call({.boot = own.boot, .seated_at = predecessor.seated_at}), Rivalry::none);
  EXPECT_EQ(call({.boot = 77, .seated_at = own.seated_at}), Rivalry::none);
  EXPECT_EQ(call({.boot = 77}), Rivalry::none);
}

}  // namespace
}  // namespace tieline::ledger
