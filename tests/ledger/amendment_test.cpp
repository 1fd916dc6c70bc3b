#include <gtest/gtest.h>

#include "ledger/cluster.hpp"

namespace tieline::ledger {
namespace {

using namespace std::chrono_literals;

class Amendment : public testing::Test {
 protected:
  void SetUp() override {
    cluster.start_all();
    ASSERT_TRUE(cluster.settle(1s));
    ASSERT_TRUE(cluster.publish(replica(1, 0), 1));
  }
  void TearDown() override { EXPECT_EQ(cluster.violation(), ""); }

  void approve(const peer::Amendment& amendment, std::initializer_list<std::uint32_t> approvers) {
    for (const std::uint32_t center : approvers) {
      cluster.ledger(replica(center, 0)).propose(approval(CenterId{center}, amendment));
      cluster.world().run_for(1s);
    }
  }

  Cluster cluster{1, {3, 3, 3}};
  std::vector<Center> centers = cluster.membership().centers;
};

TEST_F(Amendment, TakesEffectWithTheLastApprovalAndKeepsTheHistory) {
  centers.push_back({CenterId{4}, "center4", 3});
  centers[0].replicas = 5;
  const peer::Amendment amendment = cluster.draft(centers);
  cluster.start_all();
  approve(amendment, {1, 2, 2});
  EXPECT_EQ(cluster.ledger(replica(3, 1)).awaited(amendment), std::vector{CenterId{3}});
  EXPECT_FALSE(cluster.ledger(replica(3, 1)).amendment());
  EXPECT_FALSE(cluster.ledger(replica(4, 0)).enrolled());
  ASSERT_TRUE(cluster.publish(replica(2, 0), 2));

  approve(amendment, {3});
  ASSERT_TRUE(cluster.settle(1s));
  ASSERT_TRUE(cluster.publish(replica(4, 2), 3));
  cluster.audit(replica(4, 2));
}

TEST_F(Amendment, NeedsNoMoreThanAMajorityOfEachCenter) {
  for (const Center& center : centers) {
    cluster.machine({center.id, 2}).crash();
  }
  approve(cluster.draft(centers), {1, 2, 3});
  ASSERT_EQ(cluster.membership().revision, 1);
  ASSERT_TRUE(cluster.settle(1s));
  ASSERT_TRUE(cluster.publish(replica(1, 0), 2));
}

TEST_F(Amendment, AReplicaThatRestartsAfterItInheritsNoSeat) {
  for (const Center& center : centers) {
    cluster.machine({center.id, 2}).crash();
  }
  cluster.network().drop_if([&](ReplicaId, ReplicaId, const peer::LedgerMessage& message) {
    return message.has_prepare() && cluster.membership().revision == 1;
  });
  approve(cluster.draft(centers), {1, 2, 3});
  cluster.machine(replica(1, 1)).restart();
  cluster.machine(replica(2, 1)).restart();
  cluster.network().drop_if({});
  EXPECT_FALSE(cluster.publish(replica(1, 0), 2, 2 * Cluster::grace));
  cluster.start_all();
  EXPECT_TRUE(cluster.settle(5s));
}

TEST_F(Amendment, AReplicaThatHungThroughItLeavesTheSeatToItsReplacement) {
  const ReplicaId hung = replica(1, 1);
  const ReplicaId joiner = replica(2, 1);
  cluster.machine(hung).pause();
  cluster.network().drop_if([&](ReplicaId, ReplicaId to, const auto&) { return to == hung; });
  approve(cluster.draft(centers), {1, 2, 3});
  const std::size_t amended = cluster.history().size();
  for (std::uint64_t snapshot = 2; snapshot < 600; ++snapshot) {  // More than one fetch brings.
    ASSERT_TRUE(cluster.publish(replica(1, 0), snapshot));
  }
  cluster.seat_replacement(hung, 77, joiner);
  const std::size_t slots = cluster.history().size();
  ASSERT_EQ(cluster.history().back().record.joined().boots(0).id(), 77);

  // It begins its next run before it hears of the replacement.
  cluster.network().drop_if([&, life = cluster.machine(hung).life()](ReplicaId, ReplicaId to, const auto& message) {
    return to == hung && cluster.machine(hung).life() == life && message.entries().first_slot() > amended;
  });
  cluster.machine(hung).resume();
  cluster.world().run_for(10s);
  ASSERT_EQ(cluster.charter_file(hung).revision, 1);
  EXPECT_FALSE(cluster.ledger(hung).enrolled());
  EXPECT_EQ(cluster.history().size(), slots);
}

TEST_F(Amendment, ANextRunThatHasLostItsDiskTakesNoEarlierProcessForItsSuccessor) {
  const ReplicaId damaged = replica(1, 1);
  cluster.machine(damaged).restart();
  ASSERT_TRUE(cluster.settle(5s));
  const Lineage lineage = cluster.ledger(damaged).lineage();
  ASSERT_EQ(lineage.boots.size(), 1);
  cluster.swap_disk(damaged);
  cluster.machine(damaged).restart();
  cluster.ledger(damaged).descend_from(lineage);
  cluster.world().run_for(10s);
  EXPECT_TRUE(cluster.ledger(damaged).enrolled());
}

TEST_F(Amendment, ApprovalsOfRivalsDoNotAddUpAndTheLoserLapses) {
  const peer::Amendment one = cluster.draft(centers);
  const peer::Amendment other = cluster.draft(centers);
  approve(one, {1, 2});
  approve(other, {2, 3});
  EXPECT_EQ(cluster.membership().revision, 0);
  approve(other, {1});
  approve(one, {3});
  EXPECT_EQ(cluster.ledger(replica(3, 0)).amendment().value().charter(), other.charter());
}

TEST_F(Amendment, ACenterThatHasLeftCountsInNoQuorum) {
  centers.pop_back();
  approve(cluster.draft(centers), {1, 2});
  ASSERT_TRUE(cluster.settle(1s));
  EXPECT_FALSE(cluster.ledger(replica(3, 0)).enrolled());
  cluster.machine(replica(2, 0)).crash();
  cluster.machine(replica(2, 1)).crash();
  EXPECT_FALSE(cluster.publish(replica(1, 0), 2));
}

TEST_F(Amendment, AReplicaUnderACharterThatIsNotYetAdoptedProposesNothingAndDelaysNobody) {
  const ReplicaId early = replica(1, 2);
  cluster.charter_file(early).revision = 1;
  cluster.network().tap([&](ReplicaId from, ReplicaId, const peer::LedgerMessage& message) {
    EXPECT_FALSE(from == early && (message.has_prepare() || message.has_accept()));
  });
  cluster.crash_all();
  cluster.start_all();
  cluster.ledger(early).propose(published(3));
  EXPECT_TRUE(cluster.publish(replica(1, 0), 2));
  EXPECT_FALSE(cluster.ledger(early).enrolled());
  cluster.network().tap({});
}

// Its own center is a quorum under that charter, and none under the slot's.
TEST_F(Amendment, AReplicaUnderACharterThatIsNotYetAdoptedLearnsNothingFromVotes) {
  const ReplicaId early = replica(1, 2);
  cluster.world().run_for(100ms);
  std::map<ReplicaId, peer::LedgerMessage> votes;
  cluster.network().drop_if([&](ReplicaId from, ReplicaId to, const peer::LedgerMessage& message) {
    if (message.has_accepted()) {
      votes[from] = message;
    }
    return message.has_accept() && to.center != early.center;
  });
  ASSERT_FALSE(cluster.publish(replica(1, 0), 2, 500ms));
  ASSERT_EQ(votes.size(), 3);
  cluster.network().drop_if({});
  cluster.crash_all();
  cluster.charter_file(early).centers.resize(1);
  cluster.charter_file(early).revision = 1;
  cluster.machine(early).start();
  for (const auto& [from, vote] : votes) {
    cluster.ledger(early).receive(from, vote);
  }
  EXPECT_FALSE(cluster.ledger(early).outcome(SnapshotId{2}));
}

TEST_F(Amendment, AReplicaThatMissedItCatchesUpFromItsOldCharter) {
  cluster.machine(replica(3, 2)).crash();
  centers[2].replicas = 5;
  const peer::Amendment amendment = cluster.draft(centers);
  cluster.machine(replica(3, 3)).start();
  cluster.machine(replica(3, 4)).start();
  approve(amendment, {1, 2, 3});
  ASSERT_TRUE(cluster.settle(Cluster::grace + 5s));
  cluster.machine(replica(3, 2)).start();
  ASSERT_TRUE(cluster.settle(2s));
  cluster.audit(replica(3, 2));
}

}  // namespace
}  // namespace tieline::ledger
