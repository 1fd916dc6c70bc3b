// Replicas whose histories contradict each other, which only faults beyond the assumption can bring about.

#include <gmock/gmock.h>

#include "ledger/cluster.hpp"

namespace tieline::ledger {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

/// Two federations of the same shape, whose disks can be swapped. The parameter is how far the other gets.
class Fork : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    for (auto [each, snapshots] : {std::pair(&cluster, std::uint64_t{20}), std::pair(&other, GetParam())}) {
      each->start_all();
      for (std::uint64_t snapshot = 1; snapshot <= snapshots; ++snapshot) {
        ASSERT_TRUE(each->publish(replica(1, 0), snapshot));
      }
      ASSERT_TRUE(each->settle(1s));
      each->world().run_for(1s);
    }
  }

  void start_from_the_other_history(const std::vector<ReplicaId>& replicas) {
    for (const ReplicaId id : replicas) {
      cluster.swap_disk(id, other.machine(id).disk().image());
    }
    cluster.start_all();
    cluster.world().run_for(1s);
  }

  Cluster cluster{1, {3, 3, 3}};
  Cluster other{2, {3, 3, 3}};
};

TEST_P(Fork, AStrayDiskStopsOnlyItself) {
  const ReplicaId stray = replica(2, 1);
  start_from_the_other_history({stray});
  EXPECT_TRUE(cluster.ledger(stray).forked());
  EXPECT_FALSE(cluster.ledger(stray).enrolled());
  EXPECT_THAT(cluster.ledger(replica(2, 0)).other_histories(), ElementsAre(stray));
  EXPECT_TRUE(cluster.publish(replica(2, 0), 100));

  cluster.swap_disk(stray);
  cluster.start_all();
  ASSERT_TRUE(cluster.settle(2s));
  EXPECT_THAT(cluster.ledger(replica(2, 0)).other_histories(), IsEmpty());
  EXPECT_EQ(cluster.violation(), "");
}

TEST_P(Fork, ACenterWithAnotherHistoryStopsBothSidesUntilOneIsEmptied) {
  const std::vector<ReplicaId> center = cluster.membership().replicas_of(CenterId{3});
  start_from_the_other_history(center);
  for (const ReplicaId id : cluster.everyone()) {
    EXPECT_TRUE(cluster.ledger(id).forked() && !cluster.ledger(id).enrolled());
  }
  EXPECT_FALSE(cluster.publish(replica(1, 0), 100));

  for (const ReplicaId id : center) {
    cluster.swap_disk(id);
  }
  cluster.start_all();
  ASSERT_TRUE(cluster.settle(5s));
  EXPECT_TRUE(cluster.publish(replica(3, 0), 101));
  EXPECT_EQ(cluster.violation(), "");
}

TEST(Seat, AReplicaThatWasReplacedWhileItHungDoesNotTakeItsSeatBack) {
  Cluster cluster(1, {3, 3, 3});
  cluster.start_all();
  ASSERT_TRUE(cluster.settle(5s));
  const ReplicaId hung = replica(1, 0);
  const ReplicaId joiner = replica(2, 0);
  cluster.machine(hung).pause();
  cluster.world().run_for(1s);

  cluster.seat_replacement(hung, 77, joiner);
  const std::size_t slots = cluster.history().size();
  ASSERT_EQ(cluster.history().back().record.joined().boots(0).id(), 77);

  cluster.machine(hung).resume();
  cluster.world().run_for(5s);
  EXPECT_FALSE(cluster.ledger(hung).enrolled());
  EXPECT_EQ(cluster.history().size(), slots);
}

INSTANTIATE_TEST_SUITE_P(ShorterOrLonger, Fork, testing::Values(2, 20, 40));

}  // namespace
}  // namespace tieline::ledger
