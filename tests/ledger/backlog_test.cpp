// What waits for the ledger, or for a slow link, must not hold up what is urgent.

#include <gtest/gtest.h>

#include "ledger/cluster.hpp"

namespace tieline::ledger {
namespace {

using namespace std::chrono_literals;

class Backlogged : public testing::Test {
 protected:
  Backlogged() {
    cluster.start_all();
    EXPECT_TRUE(cluster.settle(1s));
    cluster.world().run_for(100ms);
  }
  ~Backlogged() override { EXPECT_EQ(cluster.violation(), ""); }

  void spread_out() { cluster.world().conditions().between_centers = {50ms, 50ms + 200us}; }
  void refuse_many(ReplicaId at, std::uint64_t count) {
    for (std::uint64_t snapshot = 1; snapshot <= count; ++snapshot) {
      cluster.ledger(at).propose(incomplete(snapshot));
    }
  }

  Cluster cluster{1, {3, 3, 3}};
};

TEST_F(Backlogged, SolutionsPassTheRefusalsOfEveryReplica) {
  spread_out();
  for (const ReplicaId id : cluster.everyone()) {
    refuse_many(id, 500);
  }
  std::uint64_t snapshot = 1000;
  for (const ReplicaId id : cluster.everyone()) {
    cluster.world().run_for(2s);
    EXPECT_TRUE(cluster.publish(id, ++snapshot, 1500ms)) << snapshot;
  }
  EXPECT_TRUE(cluster.world().run_until(
      [&] { return cluster.ledger(replica(1, 0)).outcome(SnapshotId{500}).has_value(); }, 200s));
}

TEST_F(Backlogged, AReplicaThatStartsIsSeatedBeforeTheRefusalsEnd) {
  spread_out();
  refuse_many(replica(3, 2), 500);
  cluster.world().run_for(2s);
  cluster.machine(replica(1, 0)).restart();
  EXPECT_TRUE(cluster.world().run_until([&] { return cluster.ledger(replica(1, 0)).enrolled(); }, 3s));
}

TEST_F(Backlogged, ManyRefusalsShareABallotAndAreHandedOutTogether) {
  spread_out();
  const ReplicaId away = replica(1, 0);
  cluster.machine(away).crash();
  refuse_many(replica(3, 2), 1000);
  cluster.world().run_for(2s);
  EXPECT_TRUE(cluster.ledger(replica(2, 0)).outcome(SnapshotId{1000}));
  cluster.network().tap([](ReplicaId, ReplicaId, const peer::LedgerMessage& message) {
    EXPECT_FALSE(!message.entries().records().empty() && message.entries().records().rbegin()->continues());
  });
  cluster.machine(away).start();
  ASSERT_TRUE(cluster.settle(3s));
  cluster.audit(away);
}

TEST_F(Backlogged, AnUrgentProposerThatCannotSucceedDoesNotStopTheRefusals) {
  spread_out();
  const ReplicaId deaf = replica(1, 0);
  cluster.network().drop_if(
      [&](ReplicaId, ReplicaId to, const auto& message) { return to == deaf && message.has_promised(); });
  cluster.ledger(deaf).propose(published(1000));
  refuse_many(replica(3, 2), 20);
  EXPECT_TRUE(cluster.world().run_until(
      [&] { return cluster.ledger(replica(3, 2)).outcome(SnapshotId{20}).has_value(); }, 60s));
}

TEST_F(Backlogged, ASolutionThatWasSealedAgainTakesThePlaceOfTheWaitingOne) {
  const ReplicaId combiner = replica(1, 0);
  cluster.ledger(combiner).propose(published(1));
  cluster.ledger(combiner).propose(published(2, "voided"));
  cluster.ledger(combiner).propose(published(2, "sealed again"));
  cluster.world().run_for(1s);
  EXPECT_EQ(cluster.ledger(combiner).outcome(SnapshotId{2}).value().record.published().pin(), "sealed again");
}

TEST_F(Backlogged, AnEmptyDiskOnASlowLinkGetsMostEntriesOnlyOnce) {
  constexpr std::uint64_t entries = 1500;
  const std::string filler(1000, 'x');
  for (std::uint64_t snapshot = 1; snapshot <= entries; ++snapshot) {
    cluster.ledger(replica(2, 0)).propose(published(snapshot, filler));
  }
  ASSERT_TRUE(cluster.world().run_until([&] { return cluster.history().size() > entries; }, 60s));
  cluster.world().run_for(1s);
  const ReplicaId emptied = replica(1, 0);
  for (const ReplicaId id : cluster.everyone()) {
    cluster.network().throttle(id, 100'000);
  }
  std::uint64_t sent = 0;
  cluster.network().tap([&](ReplicaId, ReplicaId to, const peer::LedgerMessage& message) {
    sent += to == emptied ? message.entries().records_size() : 0;
  });
  cluster.swap_disk(emptied);
  cluster.machine(emptied).start();
  EXPECT_TRUE(cluster.settle(40s));
  EXPECT_LT(sent, 5 * entries / 2);
}

}  // namespace
}  // namespace tieline::ledger
