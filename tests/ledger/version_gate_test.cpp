#include <gmock/gmock.h>

#include "ledger/cluster.hpp"

namespace tieline::ledger {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr Protocol next_protocol = next_release.speaks;

class Upgrade : public testing::Test {
 protected:
  void SetUp() override {
    cluster.start_all();
    ASSERT_TRUE(cluster.settle(5s));
  }
  void TearDown() override {
    EXPECT_EQ(cluster.violation(), "");
    EXPECT_EQ(cluster.world().counted("ledger_message_refused"), 0);
  }

  void install(ReplicaId id, Release release) {
    cluster.release(id) = release;
    cluster.machine(id).restart();
    cluster.world().run_for(3s);
  }
  void install_everywhere(Release release) {
    std::ranges::for_each(cluster.everyone(), [&](ReplicaId id) { install(id, release); });
  }
  Protocol active_after_a_solution() {
    EXPECT_TRUE(cluster.publish(first, ++snapshot));
    EXPECT_TRUE(cluster.settle(5s));
    return cluster.protocol();
  }
  std::vector<ReplicaId> holding_back() { return cluster.ledger(first).protocol_status().held_back_by; }

  Cluster cluster{1, {3, 3, 3}};
  const ReplicaId first = replica(1, 0);
  const ReplicaId last = replica(3, 2);
  std::uint64_t snapshot = 0;
};

TEST(Founding, TheLastFounderShutsOutNoRollback) {
  Cluster cluster(1, {3, 3, 3, 3});
  const ReplicaId stopped = replica(1, 1);
  const ReplicaId last = replica(4, 2);
  const auto install = [&](ReplicaId id, Release release) {
    cluster.release(id) = release;
    cluster.machine(id).restart();
    EXPECT_TRUE(cluster.settle(2 * Cluster::grace));
  };
  const std::vector<ReplicaId> early(cluster.everyone().begin(), std::prev(cluster.everyone().end()));
  std::ranges::for_each(early, [&](ReplicaId id) { cluster.machine(id).start(); });
  ASSERT_TRUE(cluster.settle(5s));
  std::ranges::for_each(early, [&](ReplicaId id) { install(id, next_release); });
  cluster.machine(stopped).crash();
  install(last, next_release);
  EXPECT_EQ(cluster.protocol(), first_protocol);
  install(stopped, todays_release);
  EXPECT_EQ(cluster.violation(), "");
}

TEST_F(Upgrade, TakesEffectWithTheFirstSolutionAfterTheLastReplica) {
  EXPECT_EQ(cluster.ledger(first).protocol_status().next, std::nullopt);
  for (std::vector<ReplicaId> left = cluster.everyone(); !left.empty();) {
    EXPECT_EQ(active_after_a_solution(), first_protocol);
    install(left.back(), next_release);
    left.pop_back();
    EXPECT_EQ(holding_back(), left);
    EXPECT_EQ(cluster.ledger(first).protocol_status().next, next_protocol);
  }
  EXPECT_EQ(cluster.protocol(), first_protocol);
  EXPECT_EQ(active_after_a_solution(), next_protocol);
  EXPECT_EQ(cluster.ledger(first).protocol_status().next, std::nullopt);
}

TEST_F(Upgrade, WaitsForAReplicaThatIsDownSoThatItCanBeRolledBack) {
  install_everywhere(next_release);
  cluster.machine(last).crash();
  EXPECT_EQ(active_after_a_solution(), first_protocol);
  EXPECT_THAT(holding_back(), ElementsAre(last));
  // It runs, and has no seat yet.
  cluster.network().drop_if(
      [&](ReplicaId from, ReplicaId, const auto& sent) { return from == last && sent.has_prepare(); });
  install(last, todays_release);
  ASSERT_TRUE(cluster.publish(first, ++snapshot));
  cluster.network().drop_if({});
  EXPECT_EQ(active_after_a_solution(), first_protocol);
  EXPECT_TRUE(cluster.ledger(last).enrolled());
}

TEST_F(Upgrade, WaitsForAReplicaThatOnlySeemsToBeInReachAndDelaysOneSolutionForIt) {
  install_everywhere(next_release);
  cluster.machine(last).pause();
  ASSERT_TRUE(cluster.publish(first, ++snapshot));
  const Duration began = cluster.world().elapsed();
  ASSERT_TRUE(cluster.publish(first, ++snapshot));
  EXPECT_LT(cluster.world().elapsed() - began, 100ms);
  EXPECT_EQ(cluster.protocol(), first_protocol);
  install(last, todays_release);
  EXPECT_TRUE(cluster.ledger(last).enrolled());
  install(last, next_release);
  EXPECT_EQ(active_after_a_solution(), next_protocol);
}

TEST_F(Upgrade, EveryReplicaNamesAFrozenOneThatHoldsItBack) {
  install_everywhere(next_release);
  cluster.machine(last).pause();
  ASSERT_TRUE(cluster.publish(first, ++snapshot));
  cluster.world().run_for(2s);
  EXPECT_THAT(holding_back(), ElementsAre(last));
  EXPECT_THAT(cluster.ledger(replica(2, 1)).protocol_status().held_back_by, ElementsAre(last));
  cluster.machine(last).resume();
  cluster.world().run_for(1s);
  EXPECT_THAT(holding_back(), ElementsAre());
  EXPECT_EQ(active_after_a_solution(), next_protocol);
}

TEST_F(Upgrade, AnOldProgramStopsOnAnyDiskAndTheNewOneThenRuns) {
  const auto backup = cluster.machine(last).disk().image();
  install_everywhere(next_release);
  ASSERT_EQ(active_after_a_solution(), next_protocol);
  active_after_a_solution();
  cluster.world().run_for(1s);
  for (const auto& disk : {cluster.machine(last).disk().image(), backup, simulation::SimulatedDisk::Image()}) {
    const std::size_t before = cluster.history().size();
    cluster.swap_disk(last, disk);
    install(last, todays_release);
    EXPECT_THAT(cluster.objection(last),
                HasSubstr("uses protocol version 9, and this replica supports only protocol version 8"));
    EXPECT_EQ(cluster.history().size(), before);
    install(last, next_release);
    cluster.audit(last);
  }
}

TEST_F(Upgrade, ANewcomerWithAnOldProgramHoldsItBackOrIsTooLate) {
  const auto admit = [this](std::uint32_t center) {
    std::vector<Center> centers = cluster.membership().centers;
    centers.push_back({CenterId{center}, "newcomer", 1});
    const peer::Amendment amendment = cluster.draft(centers);
    cluster.start_all();
    for (const std::uint32_t approver : amendment.approvers()) {
      cluster.ledger(replica(approver, 0)).propose(approval(CenterId{approver}, amendment));
    }
    cluster.world().run_for(10s);
  };
  install_everywhere(next_release);
  admit(4);
  EXPECT_EQ(active_after_a_solution(), first_protocol);
  EXPECT_THAT(holding_back(), ElementsAre(replica(4, 0)));
  install(replica(4, 0), next_release);
  EXPECT_EQ(active_after_a_solution(), next_protocol);
  admit(5);
  EXPECT_THAT(cluster.objection(replica(5, 0)), HasSubstr("uses protocol version 9"));
  EXPECT_EQ(active_after_a_solution(), next_protocol);
}

TEST_F(Upgrade, WaitsForAReplicaWhoseLaterProgramCouldNotTakeOver) {
  install_everywhere(next_release);
  for (const ReplicaId id : {last, first}) {
    cluster.ledger(id).withhold_offer(true);
    EXPECT_EQ(active_after_a_solution(), first_protocol);
    cluster.world().run_for(1s);
    EXPECT_THAT(cluster.ledger(replica(2, 1)).protocol_status().held_back_by, ElementsAre(id));
    cluster.ledger(id).withhold_offer(false);
  }
  EXPECT_EQ(active_after_a_solution(), next_protocol);
}

TEST_F(Upgrade, NeedsNoColdStartIfAMachineOfEachCenterDiesAtTheActivation) {
  install_everywhere(next_release);
  const std::uint64_t cold_ballots = cluster.world().counted("ledger_cold_ballot");
  ASSERT_TRUE(cluster.publish(first, ++snapshot));
  ASSERT_EQ(cluster.protocol(), next_protocol);
  for (const std::uint32_t center : {1, 2, 3}) {
    cluster.machine(replica(center, 2)).crash();
  }
  EXPECT_TRUE(cluster.settle(2s));
  EXPECT_EQ(cluster.spoken(first), next_protocol);
  EXPECT_EQ(cluster.world().counted("ledger_cold_ballot"), cold_ballots);
}

TEST_F(Upgrade, ThoseThatMissTheDecisionKeepTheirSeatsForTheQuorum) {
  install_everywhere(next_release);
  const std::uint64_t cold_ballots = cluster.world().counted("ledger_cold_ballot");
  cluster.network().drop_if([](ReplicaId, ReplicaId to, const peer::LedgerMessage& sent) {
    return to.index > 0 && sent.has_entries() && sent.protocol() == first_protocol;
  });
  ASSERT_TRUE(cluster.publish(first, ++snapshot));
  for (const std::uint32_t center : {1, 2, 3}) {
    cluster.machine(replica(center, 2)).crash();
  }
  EXPECT_TRUE(cluster.settle(5s));
  EXPECT_GE(cluster.world().counted("handed back on a hint"), 3);
  EXPECT_EQ(cluster.world().counted("ledger_cold_ballot"), cold_ballots);
}

TEST_F(Upgrade, WithoutThePreviousProgramAllWaitForTheLastAndMaySkipARelease) {
  const Release alone{next_protocol + 1, false};
  for (const ReplicaId id : cluster.everyone()) {
    EXPECT_EQ(cluster.protocol(), first_protocol);
    install(id, alone);
    cluster.world().run_for(Cluster::grace);
    EXPECT_EQ(cluster.ledger(id).enrolled(), id == last);
  }
  EXPECT_EQ(active_after_a_solution(), alone.speaks);
}

TEST_F(Upgrade, AfterAStopOfAllThePreviousProgramServesWhileOneStaysAway) {
  cluster.crash_all();
  for (const ReplicaId id : cluster.everyone()) {
    cluster.release(id) = next_release;
    if (id != last) {
      cluster.machine(id).start();
    }
  }
  ASSERT_TRUE(cluster.settle(2 * Cluster::grace));
  EXPECT_EQ(active_after_a_solution(), first_protocol);
  install(last, next_release);
  EXPECT_EQ(active_after_a_solution(), next_protocol);
}

}  // namespace
}  // namespace tieline::ledger
