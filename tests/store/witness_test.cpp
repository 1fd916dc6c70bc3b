// A center that starts without one of its replicas, with the ledger as its witness.

#include <gmock/gmock.h>

#include "store/center.hpp"

namespace tieline::store {
namespace {

using Message = center::StoreMessage;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Optional;

class Witnessed : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(center.start_all());
    ASSERT_EQ(center.add_model(0, blob_of("model", 1)), Saved::yes);
    center.world.run_for(2s);
    old_disk = center.disk(0).image();
  }

  /// Replica 1 falls silent. Replica 0 starts from the old disk, and replica 2 from its own.
  bool recovers_from_a_power_cut() {
    center.machine(1).pause();
    center.restart_with(0, old_disk);
    center.machine(2).restart();
    center.network.drop_if({});
    center.world.heal();
    return center.world.run_until([&] { return center.healthy(0) && center.healthy(2); }, 5min);
  }

  void keep_from_replica_2() {
    center.network.drop_if(
        [](ReplicaId from, ReplicaId to, const Message&) { return from.index == 2 || to.index == 2; });
  }

  SimulatedCenter center{{}};
  simulation::SimulatedDisk::Image old_disk;
};

TEST_F(Witnessed, APowerCutWithADeadMachineAndAnOldDiskLosesNothing) {
  center.publish(1);
  ASSERT_EQ(center.submit(1, 2, submission_of(2)), Saved::yes);
  ASSERT_EQ(center.add_model(1, blob_of("model", 2)), Saved::yes);
  const Duration cut_at = center.world.elapsed();
  ASSERT_TRUE(recovers_from_a_power_cut());
  EXPECT_LT(center.world.elapsed() - cut_at, 3s);
  EXPECT_TRUE(center.disk(0).holds(bundle_of(1).seal.digest));
  EXPECT_EQ(center.submit(0, 2, submission_of(2, 1)), Saved::conflict);
  EXPECT_THAT(center.list_models(0), Optional(testing::SizeIs(2)));
}

TEST_F(Witnessed, ASubmissionThatOneReplicaLacksIsConfirmedOnlyOnceTheLedgerKnows) {
  center.ledger.cut_off = {0, 1, 2};
  center.machine(2).crash();
  EXPECT_EQ(center.submit(0, 1, submission_of(1)), Saved::unwitnessed);
  EXPECT_EQ(center.refuse(0, 1), Saved::unwitnessed);
  EXPECT_THAT(center.ever_confirmed, IsEmpty());
  center.ledger.cut_off.clear();
  EXPECT_EQ(center.submit(0, 1, submission_of(1)), Saved::yes);
  EXPECT_EQ(center.ledger.excused_by(0), Indices{2});
}

TEST_F(Witnessed, ACenterThatLostAReplicaEarlierGoesOnWhileItIsCutOff) {
  center.machine(2).crash();
  center.world.run_for(3s);
  center.ledger.cut_off = {0, 1, 2};
  EXPECT_EQ(center.submit(0, 1, submission_of(1)), Saved::yes);
  EXPECT_EQ(center.refuse(1, 1), Saved::yes);
}

TEST_F(Witnessed, AnExcuseEndsSoonAfterItsReplicaReturns) {
  center.machine(2).crash();
  ASSERT_EQ(center.submit(1, 1, submission_of(1)), Saved::yes);
  center.machine(2).start();
  center.world.run_for(5s);
  EXPECT_THAT(center.ledger.excused_by(1), IsEmpty());
  ASSERT_TRUE(recovers_from_a_power_cut());
  EXPECT_EQ(center.submit(0, 1, submission_of(1, 1)), Saved::conflict);
}

TEST_F(Witnessed, AnExcuseLastsUntilItsReplicaHasSyncedWhatItMissed) {
  center.disk(2).set_full(true);
  ASSERT_EQ(center.submit(1, 1, submission_of(1)), Saved::yes);
  center.world.run_for(1min);
  EXPECT_EQ(center.ledger.excused_by(1), Indices{2});
  center.machine(2).crash();
  center.disk(2).set_full(false);
  center.machine(1).pause();
  center.machine(2).start();
  EXPECT_FALSE(recovers_from_a_power_cut());
}

TEST_F(Witnessed, AReplicaCarriesOnOnlyIfItsDiskStillEndsWhereItsLastRunDid) {
  keep_from_replica_2();
  ASSERT_EQ(center.submit(1, 1, submission_of(1)), Saved::yes);
  center.machine(1).crash();
  const auto end =
      center.await<std::optional<center::LogCursor>>([&](const auto& done) { center.store(0).hand_over(done); });
  const simulation::SimulatedDisk::Image own_disk = center.disk(0).image();
  center.network.drop_if({});
  for (const bool went_back : {true, false}) {
    center.machine(2).restart();
    center.restart_with(0, went_back ? old_disk : own_disk);
    center.store(0).carry_on_from(end.value());
    EXPECT_EQ(center.world.run_until([&] { return center.healthy(0) && center.healthy(2); }, 1min), !went_back);
  }
  EXPECT_EQ(center.submit(2, 1, submission_of(1, 1)), Saved::conflict);
}

TEST_F(Witnessed, TwoThatWereBothExcusedGoOnOnlyIfBothCarryOn) {
  for (const std::uint32_t away : {0, 2}) {
    center.network.drop_if(
        [away](ReplicaId from, ReplicaId to, const Message&) { return from.index == away || to.index == away; });
    ASSERT_EQ(center.submit(1, 1 + away, submission_of(1 + away)), Saved::yes);
  }
  center.machine(1).crash();
  center.network.drop_if({});
  center.world.run_for(5s);
  std::map<std::uint32_t, std::optional<center::LogCursor>> ends;
  for (const std::uint32_t index : {0, 2}) {
    ends[index] =
        center.await<std::optional<center::LogCursor>>([&](const auto& done) { center.store(index).hand_over(done); });
  }
  for (const Indices& carrying_on : {Indices{0}, Indices{0, 2}}) {
    center.machine(0).restart();
    center.machine(2).restart();
    for (const std::uint32_t index : carrying_on) {
      center.store(index).carry_on_from(ends[index].value());
    }
    EXPECT_EQ(center.world.run_until([&] { return center.healthy(0) && center.healthy(2); }, 1min),
              carrying_on.size() == 2);
  }
  EXPECT_EQ(center.submit(2, 1, submission_of(1, 1)), Saved::conflict);
  EXPECT_EQ(center.submit(0, 3, submission_of(3, 1)), Saved::conflict);
}

TEST_F(Witnessed, ASolutionThatNoReplicaHasIsNotWaitedForAgain) {
  center.publish(1);
  for (const std::uint32_t index : {0, 1, 2}) {
    center.restart_with(index, {});
  }
  ASSERT_TRUE(center.start_all(5s));
  center.world.run_for(5s);
  EXPECT_TRUE(recovers_from_a_power_cut());
}

TEST_F(Witnessed, APublishedSealThatOnlyTheAbsentReplicaHoldsIsWaitedFor) {
  ASSERT_EQ(center.submit(1, 1, submission_of(1)), Saved::yes);
  keep_from_replica_2();
  ASSERT_EQ(center.seal(1, 1, bundle_of(1)), Saved::yes);
  center.ledger.publish({SnapshotId{1}, submission_of(1).digest, bundle_of(1).seal.digest});
  ASSERT_FALSE(recovers_from_a_power_cut());
  EXPECT_EQ(center.store(0).wait().absent, Indices{1});
  EXPECT_THAT(center.store(0).wait().obstacle, HasSubstr("snapshot 1 was saved"));
  center.machine(1).resume();
  EXPECT_TRUE(center.start_all(2s));
  EXPECT_TRUE(center.fetch(0, bundle_of(1).seal).blob);
}

TEST_F(Witnessed, SoIsABlobThatIsDamagedOnTheOnlyPresentHolder) {
  center.publish(1);
  center.world.run_for(1s);
  center.disk(2).corrupt(bundle_of(1).kept.front().digest);
  EXPECT_FALSE(recovers_from_a_power_cut());
}

// Replica 0 is healthy with a blob still to copy, so replica 2 is the only one that has to notice.
TEST_F(Witnessed, AReplicaWaitsForItsOwnDamagedBlobThatOnlyTheAbsentOneHolds) {
  center.publish(1);
  center.world.run_for(1s);
  center.network.drop_if(
      [](ReplicaId from, ReplicaId, const Message& message) { return from.index == 0 && message.request().has_get(); });
  center.restart_with(0, old_disk);
  ASSERT_TRUE(center.await_healthy(0));
  const Blob damaged = submission_of(1);
  center.machine(1).pause();
  center.disk(2).corrupt(damaged.digest);
  center.machine(2).restart();
  ASSERT_EQ(center.holders(damaged), 1);
  ASSERT_FALSE(center.await_healthy(2, 1min));
  EXPECT_EQ(center.store(2).wait().absent, Indices{1});
  EXPECT_THAT(center.store(2).wait().obstacle, HasSubstr("damaged"));
  center.machine(1).resume();
  ASSERT_TRUE(center.await_healthy(2, 3s));
  EXPECT_TRUE(center.disk(2).holds(damaged.digest));
}

TEST_F(Witnessed, TheReadPositionDoesNotGoBack) {
  keep_from_replica_2();
  ASSERT_THAT(center.read_position(1, 9), Optional(9));
  ASSERT_TRUE(recovers_from_a_power_cut());
  EXPECT_THAT(center.read_position(0, 0), Optional(9));
}

// The writer is paused with its own vote and that of replica 0, which loses it and recovers beside replica 2.
TEST_F(Witnessed, AWriteThatARecoveryHasOvertakenIsNotConfirmed) {
  keep_from_replica_2();
  std::optional<Saved> first;
  center.store(1).refuse(SnapshotId{1}, [&](Saved saved) { first = saved; });
  center.world.run_for(20ms);
  center.machine(1).pause();
  center.network.drop_if(
      [](ReplicaId from, ReplicaId to, const Message&) { return (from.index == 1) != (to.index == 1); });
  center.restart_with(0, old_disk);
  ASSERT_TRUE(center.await_healthy(0, 3s));
  ASSERT_EQ(center.seal(0, 1, bundle_of(1)), Saved::yes);
  center.machine(1).resume();
  center.world.run_for(10s);
  EXPECT_NE(first.value(), Saved::yes);
}

TEST_F(Witnessed, ASealCountsOnlyForTheSubmissionThatWasConfirmed) {
  Bundle bundle = bundle_of(1);
  bundle.submission = submission_of(1).digest;
  EXPECT_EQ(center.seal(0, 1, bundle), Saved::unavailable);
  ASSERT_EQ(center.submit(0, 1, submission_of(1)), Saved::yes);
  EXPECT_EQ(center.seal(0, 1, bundle), Saved::yes);
  bundle.submission = submission_of(1, 1).digest;
  EXPECT_EQ(center.seal(0, 1, bundle), Saved::unavailable);
}

// As after an upgrade from 0.3.0: the ledger has the solutions, and no word of who missed a write.
TEST_F(Witnessed, ALedgerThatKeptNoExcusesBearsNoWitness) {
  center.publish(1);
  center.world.run_for(2s);
  SimulatedCenter upgraded({});
  upgraded.ledger.publish({SnapshotId{1}, submission_of(1).digest, bundle_of(1).seal.digest});
  for (const std::uint32_t index : {0, 2}) {
    upgraded.restart_with(index, center.disk(index).image());
  }
  EXPECT_FALSE(upgraded.await_healthy(0, 1min));
  upgraded.restart_with(1, center.disk(1).image());
  ASSERT_TRUE(upgraded.start_all(2s));
  upgraded.world.run_for(200ms);
  upgraded.machine(1).crash();
  upgraded.machine(0).restart();
  upgraded.machine(2).restart();
  EXPECT_TRUE(upgraded.await_healthy(0, 3s));
}

TEST_F(Witnessed, ADiskThatWasPassedOverGivesWayToThePublishedSubmission) {
  const Blob passed_over = submission_of(1, 1);
  center.machine(0).crash();
  ASSERT_EQ(center.submit(1, 1, passed_over), Saved::yes);
  center.machine(2).crash();
  const auto stray = center.disk(2).image();
  center.restart_with(1, {});
  center.restart_with(0, old_disk);
  ASSERT_FALSE(center.await_healthy(0, 10s));
  center.store(0).override_wait();
  center.store(1).override_wait();
  ASSERT_TRUE(center.await_healthy(0) && center.await_healthy(1));
  center.publish(1);
  center.world.run_for(2s);

  center.restart_with(2, stray);
  ASSERT_TRUE(center.await_healthy(2, 10s));
  for (const std::uint32_t replaced : {0, 1}) {
    center.world.run_for(10s);
    EXPECT_EQ(center.holders(submission_of(1)), 3);
    center.restart_with(replaced, {});
    ASSERT_TRUE(center.await_healthy(replaced, 10s));
  }
  center.world.run_for(10s);
  EXPECT_EQ(center.holders(submission_of(1)), 3);
  EXPECT_EQ(center.holders(passed_over), 0);
}

TEST_F(Witnessed, AReplicaThatHasMovedWaitsForEverySiblingAndOnlyOnce) {
  center.move(0);
  ASSERT_FALSE(recovers_from_a_power_cut());
  EXPECT_THAT(center.store(0).wait().obstacle, HasSubstr("another machine"));
  ASSERT_FALSE(recovers_from_a_power_cut());
  center.machine(1).resume();
  ASSERT_TRUE(center.start_all(2s));
  center.world.run_for(10s);
  EXPECT_TRUE(recovers_from_a_power_cut());
}

TEST_F(Witnessed, ASiblingsDiskFromBeforeAMoveDoesNotMakeItAnother) {
  center.move(2);
  center.restart_with(2, {});
  ASSERT_TRUE(center.start_all(2s));
  center.world.run_for(10s);
  EXPECT_TRUE(recovers_from_a_power_cut());
}

TEST_F(Witnessed, AMoveStaysSettledThroughLostDisksOnBothHosts) {
  for (const std::uint64_t host : {0, 0, 1, 1}) {
    center.move(2, host);
    center.restart_with(2, {});
    ASSERT_TRUE(center.start_all(2s));
    center.world.run_for(10s);
  }
  EXPECT_TRUE(recovers_from_a_power_cut());
}

TEST_F(Witnessed, AMoveAlsoEndsATenureThatAStartCouldNotLearn) {
  center.machine(1).crash();
  center.restart_with(0, {});
  center.machine(2).restart();
  ASSERT_TRUE(center.await_healthy(2, 10s));
  ASSERT_TRUE(center.start_all(10s));
  center.world.run_for(10s);
  center.move(2);
  center.restart_with(2, {});
  ASSERT_TRUE(center.start_all(2s));
  center.world.run_for(10s);
  EXPECT_TRUE(recovers_from_a_power_cut());
}

TEST_F(Witnessed, ASiblingThatLostItsDiskLearnsWhereAnAbsentReplicaRan) {
  center.machine(0).pause();
  center.restart_with(2, {});
  ASSERT_TRUE(center.await_healthy(2, 5s));
  center.world.run_for(10s);
  center.move(0);
  center.machine(1).pause();
  center.restart_with(0, {});
  EXPECT_FALSE(center.await_healthy(0, 1min));
  EXPECT_THAT(center.store(0).wait().obstacle, HasSubstr("another machine"));
  center.store(0).override_wait();
  EXPECT_TRUE(center.await_healthy(0));
}

TEST_F(Witnessed, ASiblingThatLostItsDiskLearnsWhereThoseRunThatItPolls) {
  center.machine(1).pause();
  center.network.drop_if([](ReplicaId from, ReplicaId, const Message& message) {
    return from.index == 0 && message.request().has_pull();
  });
  center.restart_with(2, {});
  ASSERT_TRUE(center.await_healthy(2, 5s));
  center.move(0);
  center.restart_with(0, {});
  center.network.drop_if({});
  EXPECT_FALSE(center.await_healthy(0, 1min));
  EXPECT_THAT(center.store(0).wait().obstacle, HasSubstr("another machine"));
}

TEST_F(Witnessed, AReturnToAnEarlierHostIsAMoveAndSoIsTheNext) {
  const auto run_on = [this](std::uint64_t host, const simulation::SimulatedDisk::Image& disk) {
    center.move(0, host);
    center.restart_with(0, disk);
    const bool is_healthy = center.await_healthy(0, 1min);
    center.world.run_for(10s);
    return is_healthy;
  };
  ASSERT_TRUE(run_on(1, {}));
  const auto disk_of_host_1 = center.disk(0).image();
  ASSERT_TRUE(run_on(0, old_disk));
  center.machine(1).pause();
  EXPECT_FALSE(run_on(1, disk_of_host_1));
  EXPECT_THAT(center.store(0).wait().obstacle, HasSubstr("another machine"));
}

TEST_F(Witnessed, TheSiblingsOfAReplicaThatHasMovedIgnoreItsOldProcess) {
  Message request;
  int answers = 0;
  center.network.drop_if([&](ReplicaId from, ReplicaId, const Message& message) {
    if (from.index == 0 && message.request().has_raise_position()) {
      request = message;
    }
    answers += message.has_reply() && message.call() == request.call() ? 1 : 0;
    return false;
  });
  ASSERT_TRUE(center.read_position(0, 0));
  const auto is_answered = [&](std::uint32_t sibling) {
    center.world.run_for(100ms);
    answers = 0;
    center.machine(sibling).run([&] { center.store(sibling).receive(SimulatedCenter::id(0), request); });
    center.world.run_for(100ms);
    return answers > 0;
  };
  ASSERT_TRUE(is_answered(1));
  center.move(0);
  center.restart_with(0, {});
  ASSERT_TRUE(center.await_healthy(0));
  EXPECT_FALSE(is_answered(1));
  EXPECT_FALSE(is_answered(2));
}

TEST_F(Witnessed, AFullReplicaStartsWithoutAModelThatWasNotConfirmed) {
  center.disk(0).refuse_blobs();
  center.disk(1).refuse_blobs();
  ASSERT_EQ(center.add_model(2, blob_of("model", 2)), Saved::disk_full);
  center.world.run_for(1s);
  center.machine(0).restart();
  EXPECT_TRUE(center.await_healthy(0, 5s));
}

TEST(WitnessedFive, AnyThreeGoOnOnceTheLastHasCaughtUp) {
  SimulatedCenter center({.replicas = 5});
  ASSERT_TRUE(center.start_all());
  center.publish(1);
  center.world.run_for(2s);
  for (std::uint32_t index = 0; index < center.size(); ++index) {
    index < 2 ? center.machine(index).crash() : center.machine(index).restart();
  }
  ASSERT_TRUE(center.await_healthy(2, 5s) && center.await_healthy(3) && center.await_healthy(4));
  EXPECT_TRUE(center.fetch(4, bundle_of(1).seal).blob);
}

TEST_F(Witnessed, AnOverrideEndsTheWaitForThisStartOnly) {
  center.isolate(2);
  ASSERT_EQ(center.submit(1, 1, submission_of(1)), Saved::yes);
  ASSERT_FALSE(recovers_from_a_power_cut());
  center.store(0).override_wait();
  center.store(2).override_wait();
  EXPECT_TRUE(center.await_healthy(0) && center.await_healthy(2));
  center.machine(0).restart();
  EXPECT_FALSE(center.await_healthy(0, 1min));
}

}  // namespace
}  // namespace tieline::store
