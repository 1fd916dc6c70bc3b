#include <gmock/gmock.h>

#include "ledger/cluster.hpp"

namespace tieline::ledger {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr Protocol next_protocol = next_program.newest;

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

  void install(ReplicaId id, ProtocolRange program) {
    cluster.program(id) = program;
    cluster.machine(id).restart();
    cluster.world().run_for(3s);
  }
  void install_everywhere(ProtocolRange program) {
    std::ranges::for_each(cluster.everyone(), [&](ReplicaId id) { install(id, program); });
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

TEST(Founding, TakesTheVersionOfAllOnceTheLastFounderHasStarted) {
  for (const ProtocolRange last_program : {next_program, todays_program}) {
    Cluster cluster(1, {3, 3, 3, 3});
    const ReplicaId last = replica(4, 2);
    for (const ReplicaId id : cluster.everyone()) {
      cluster.program(id) = id == last ? last_program : next_program;
      if (id != last) {
        cluster.machine(id).start();
      }
    }
    cluster.world().run_for(5s);
    ASSERT_EQ(cluster.protocol(), first_protocol);
    cluster.machine(last).start();
    ASSERT_TRUE(cluster.settle(5s));
    EXPECT_EQ(cluster.protocol(), last_program.newest);
    EXPECT_EQ(cluster.violation(), "");
  }
}

TEST_F(Upgrade, TakesEffectWithTheFirstSolutionAfterTheLastReplica) {
  EXPECT_EQ(cluster.ledger(first).protocol_status().next, std::nullopt);
  for (std::vector<ReplicaId> left = cluster.everyone(); !left.empty();) {
    EXPECT_EQ(active_after_a_solution(), first_protocol);
    install(left.back(), next_program);
    left.pop_back();
    EXPECT_EQ(holding_back(), left);
    EXPECT_EQ(cluster.ledger(first).protocol_status().next, next_protocol);
  }
  EXPECT_EQ(cluster.protocol(), first_protocol);
  EXPECT_EQ(active_after_a_solution(), next_protocol);
  EXPECT_EQ(cluster.ledger(first).protocol_status().next, std::nullopt);
}

TEST_F(Upgrade, WaitsForAReplicaThatIsDownSoThatItCanBeRolledBack) {
  install_everywhere(next_program);
  cluster.machine(last).crash();
  EXPECT_EQ(active_after_a_solution(), first_protocol);
  EXPECT_THAT(holding_back(), ElementsAre(last));
  // It runs, and has no seat yet.
  cluster.network().drop_if(
      [&](ReplicaId from, ReplicaId, const auto& sent) { return from == last && sent.has_prepare(); });
  install(last, todays_program);
  ASSERT_TRUE(cluster.publish(first, ++snapshot));
  cluster.network().drop_if({});
  EXPECT_EQ(active_after_a_solution(), first_protocol);
  EXPECT_TRUE(cluster.ledger(last).enrolled());
}

TEST_F(Upgrade, WaitsForAReplicaThatOnlySeemsToBeInReachAndDelaysOneSolutionForIt) {
  install_everywhere(next_program);
  cluster.machine(last).pause();
  ASSERT_TRUE(cluster.publish(first, ++snapshot));
  const Duration began = cluster.world().elapsed();
  ASSERT_TRUE(cluster.publish(first, ++snapshot));
  EXPECT_LT(cluster.world().elapsed() - began, 100ms);
  EXPECT_EQ(cluster.protocol(), first_protocol);
  install(last, todays_program);
  EXPECT_TRUE(cluster.ledger(last).enrolled());
  install(last, next_program);
  EXPECT_EQ(active_after_a_solution(), next_protocol);
}

TEST_F(Upgrade, EveryReplicaNamesAFrozenOneThatHoldsItBack) {
  install_everywhere(next_program);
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
  install_everywhere(next_program);
  ASSERT_EQ(active_after_a_solution(), next_protocol);
  const Slot activated_in = cluster.history().size();
  active_after_a_solution();
  cluster.world().run_for(1s);
  cluster.network().tap([&](ReplicaId, ReplicaId to, const peer::LedgerMessage& sent) {
    if (to == last && cluster.program(last).newest == first_protocol && sent.has_entries()) {
      EXPECT_LE(sent.entries().first_slot() + sent.entries().records_size() - 1, activated_in);
    }
  });
  for (const auto& disk : {cluster.machine(last).disk().image(), backup, simulation::SimulatedDisk::Image()}) {
    const std::size_t before = cluster.history().size();
    cluster.swap_disk(last, disk);
    install(last, todays_program);
    EXPECT_THAT(cluster.objection(last),
                HasSubstr("uses protocol version 9, and this replica supports only protocol version 8"));
    EXPECT_EQ(cluster.history().size(), before);
    install(last, next_program);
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
  install_everywhere(next_program);
  admit(4);
  EXPECT_EQ(active_after_a_solution(), first_protocol);
  EXPECT_THAT(holding_back(), ElementsAre(replica(4, 0)));
  install(replica(4, 0), next_program);
  EXPECT_EQ(active_after_a_solution(), next_protocol);
  admit(5);
  EXPECT_THAT(cluster.objection(replica(5, 0)), HasSubstr("uses protocol version 9"));
  EXPECT_EQ(active_after_a_solution(), next_protocol);
}

TEST_F(Upgrade, AProgramThatHasDroppedAVersionRunsOnlyOnceThatIsReplaced) {
  const auto backup = cluster.machine(last).disk().image();
  install_everywhere(next_program);
  const std::uint64_t ballots = cluster.world().counted("ledger_ballot");
  install(last, program_after_next);
  EXPECT_THAT(cluster.objection(last),
              HasSubstr("uses protocol version 8, and this replica supports only protocol versions 9 to 10"));
  EXPECT_EQ(cluster.world().counted("ledger_ballot"), ballots);
  install(last, next_program);
  ASSERT_EQ(active_after_a_solution(), next_protocol);
  for (const auto& disk : {backup, simulation::SimulatedDisk::Image()}) {
    cluster.swap_disk(last, disk);
    install(last, program_after_next);
    cluster.audit(last);
  }
}

TEST_F(Upgrade, AllMaySkipAReleaseTogether) {
  cluster.crash_all();
  for (const ReplicaId id : cluster.everyone()) {
    EXPECT_EQ(cluster.protocol(), first_protocol);
    install(id, program_after_next);
    cluster.world().run_for(Cluster::grace);
  }
  EXPECT_EQ(active_after_a_solution(), program_after_next.newest);
}

}  // namespace
}  // namespace tieline::ledger
