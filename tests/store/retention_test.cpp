#include "store/center.hpp"

namespace tieline::store {
namespace {

Blob states_of(std::uint64_t snapshot) {
  return bundle_of(snapshot).expiring.front();
}

void publish_five(SimulatedCenter& center) {
  ASSERT_TRUE(center.start_all());
  for (std::uint64_t snapshot = 1; snapshot <= 5; ++snapshot) {
    center.publish(snapshot);
  }
  center.world.run_for(5s);
}

TEST(Retention, ByDefaultOnlyDetailsExpireAndNeverTheLatest) {
  SimulatedCenter center({.retention = {.detail_age = 1min}});
  publish_five(center);
  EXPECT_EQ(center.holders(states_of(1)), 3);
  center.world.run_for(1min);
  EXPECT_EQ(center.holders(states_of(4)), 0);
  EXPECT_TRUE(center.fetch(1, states_of(4)).expired);
  EXPECT_EQ(center.holders(states_of(5)), 3);
  EXPECT_EQ(center.disk(2).image().blobs.size(), 5 * 4 + 1);
}

TEST(Retention, TheOldestDetailsMakeRoom) {
  SimulatedCenter center({.retention = {.detail_bytes = 250}});
  publish_five(center);
  EXPECT_EQ(center.holders(states_of(3)), 0);
  EXPECT_EQ(center.holders(states_of(4)), 3);
}

TEST(Retention, WholeSolutionsGoPastALimitButTheirIdsStayTaken) {
  for (const Retention& retention : {Retention{.solution_age = 1s}, Retention{.solution_bytes = 1}}) {
    SimulatedCenter center({.retention = retention});
    publish_five(center);
    EXPECT_TRUE(center.fetch(0, bundle_of(4).seal).expired);
    EXPECT_TRUE(center.fetch(0, submission_of(4)).expired);
    EXPECT_EQ(center.submit(1, 4, submission_of(4)), Saved::yes);
    EXPECT_EQ(center.submit(1, 4, submission_of(4, 1)), Saved::conflict);
    EXPECT_EQ(center.disk(1).image().blobs.size(), 5);
    EXPECT_EQ(center.holders(bundle_of(5).seal), 3);
  }
}

void restart_with_limits(SimulatedCenter& center, std::uint32_t index, const Retention& retention) {
  center.set_retention(index, retention);
  center.machine(index).restart();
  center.world.run_for(10s);
}

TEST(Retention, ALimitThatIsMistypedAtEachReplicaInTurnErasesNothing) {
  SimulatedCenter center({});
  publish_five(center);
  for (std::uint32_t index = 0; index < center.size(); ++index) {
    restart_with_limits(center, index, {.detail_bytes = 1, .solution_bytes = 1});
    restart_with_limits(center, index, {});
  }
  EXPECT_GT(center.world.counted("expiry_not_agreed"), 0);
  for (std::uint32_t index = 0; index < center.size(); ++index) {
    EXPECT_EQ(center.disk(index).image().blobs.size(), 5 * 5);
  }
}

TEST(Retention, TheOpinionOfARunThatHasEndedDoesNotCount) {
  SimulatedCenter center({});
  publish_five(center);
  const Retention mistyped{.solution_bytes = 2200};
  restart_with_limits(center, 2, {.detail_bytes = 1});
  restart_with_limits(center, 0, mistyped);
  center.machine(1).crash();
  center.world.run_for(1500ms);  // Replica 2 asks again, and its call stays open for replica 1.
  center.set_retention(0, {});
  center.machine(0).restart();
  ASSERT_TRUE(center.await_healthy(0, 4s));
  restart_with_limits(center, 1, mistyped);
  EXPECT_EQ(center.holders(submission_of(1)), 3);
}

TEST(Retention, NothingExpiresInARunThatHasNoSeatInTheLedger) {
  SimulatedCenter center({});
  publish_five(center);
  center.ledger.cut_off = {0, 1, 2};
  for (std::uint32_t index = 0; index < center.size(); ++index) {
    restart_with_limits(center, index, {.solution_bytes = 1});
  }
  EXPECT_EQ(center.holders(submission_of(1)), 3);
  center.ledger.cut_off.clear();
  center.world.run_for(10s);
  EXPECT_EQ(center.holders(submission_of(1)), 0);
}

TEST(Retention, OnlyWhatAMajorityWouldEraseGoes) {
  SimulatedCenter center({});
  publish_five(center);
  restart_with_limits(center, 0, {.solution_bytes = 1});
  restart_with_limits(center, 1, {.detail_bytes = 250});
  EXPECT_EQ(center.holders(states_of(3)), 0);
  EXPECT_EQ(center.holders(states_of(4)), 3);
  EXPECT_EQ(center.holders(submission_of(1)), 3);
}

TEST(Retention, DetailsGoBeforeAnySolutionDoes) {
  SimulatedCenter center({});
  publish_five(center);
  for (std::uint32_t index = 0; index < center.size(); ++index) {
    center.set_retention(index, {.detail_bytes = 100, .solution_bytes = 5 * 400 + 100});
    center.machine(index).restart();
  }
  center.world.run_for(10s);
  EXPECT_EQ(center.holders(states_of(4)), 0);
  EXPECT_EQ(center.holders(submission_of(1)), 3);
}

TEST(Retention, SoDoMoreDetailsThanOneStepErases) {
  constexpr std::uint64_t solutions = 300;
  SimulatedCenter center({});
  ASSERT_TRUE(center.start_all());
  for (std::uint64_t snapshot = 1; snapshot <= solutions; ++snapshot) {
    center.publish(snapshot);
  }
  center.world.run_for(2s);
  for (std::uint32_t index = 0; index < center.size(); ++index) {
    center.set_retention(index, {.detail_bytes = 100, .solution_bytes = solutions * 400 + 100});
    center.machine(index).restart();
  }
  center.world.run_for(20s);
  EXPECT_EQ(center.holders(states_of(solutions - 1)), 0);
  EXPECT_EQ(center.holders(submission_of(1)), 3);
}

TEST(Retention, ItGoesOnWhileAMinorityIsDown) {
  SimulatedCenter center({.retention = {.detail_age = 1min}});
  publish_five(center);
  center.machine(2).crash();
  center.world.run_for(1min);
  EXPECT_EQ(center.holders(states_of(4)), 1);
}

TEST(Retention, AWrongWallClockExpiresNothing) {
  SimulatedCenter center({.retention = {.solution_age = 24h}});
  publish_five(center);
  center.machine(0).jump_wall_clock(24h * 365);
  center.machine(0).restart();
  center.world.run_for(10s);
  EXPECT_EQ(center.holders(states_of(1)), 3);
}

TEST(Retention, ABlobStaysWhileANewerSnapshotSharesIt) {
  SimulatedCenter center({.retention = {.detail_bytes = 0}});
  ASSERT_TRUE(center.start_all());
  center.publish(1);
  Bundle second = bundle_of(2);
  second.expiring = {states_of(1)};
  ASSERT_EQ(center.seal(0, 2, second), Saved::yes);
  center.settle(2, second.seal.digest);
  center.world.run_for(5s);
  EXPECT_GT(center.world.counted("details_expired"), 0);
  EXPECT_EQ(center.holders(states_of(1)), 3);
}

TEST(Retention, AFileThatOutlivedItsRecordExpiresToo) {
  SimulatedCenter center({.retention = {.detail_age = 1min}});
  publish_five(center);
  const auto files = center.disk(1).image().blobs;
  center.world.run_for(1min);
  center.restart_with(1, {.blobs = files});
  center.world.run_for(5s);
  EXPECT_EQ(center.holders(states_of(1)), 0);
}

TEST(Retention, OldAndEmptyDisksLearnWhatHasExpired) {
  SimulatedCenter center({.retention = {.detail_age = 1min}});
  publish_five(center);
  const auto old_disk = center.disk(1).image();
  center.world.run_for(1min);
  for (const auto& image : {old_disk, {}}) {
    center.restart_with(1, image);
    center.world.run_for(5s);
    EXPECT_TRUE(center.fetch(1, states_of(1)).expired);
    EXPECT_EQ(center.holders(states_of(1)), 0);
  }
}

}  // namespace
}  // namespace tieline::store
