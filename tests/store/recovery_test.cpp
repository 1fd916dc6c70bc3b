#include <gmock/gmock.h>

#include "store/center.hpp"

namespace tieline::store {
namespace {

using testing::Optional;

class Recovery : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(center.start_all());
    ASSERT_EQ(center.add_model(0, blob_of("model", 1)), Saved::yes);
    center.world.run_for(2s);
  }

  /// Only replicas 0 and 1 hold the snapshot, and replica 2 stays cut off.
  void publish_on_bare_majority(std::uint64_t snapshot) {
    center.isolate(2);
    center.publish(snapshot);
    center.world.run_for(15s);
    ASSERT_EQ(center.holders(bundle_of(snapshot).seal), 2);
  }

  /// The moment replica 0 is healthy, replica 1 loses its disk.
  void expect_survival_of_a_second_loss() {
    center.world.heal();
    center.world.cut(center.id(1), center.id(2));
    ASSERT_TRUE(center.await_healthy(0));
    center.restart_with(1, {});
    center.world.heal();
    center.world.run_for(5s);
    for (const Blob& blob : blobs_in(bundle_of(1))) {
      EXPECT_EQ(center.holders(blob), 3);
    }
    EXPECT_EQ(center.submit(2, 1, submission_of(1, 1)), Saved::conflict);
    EXPECT_EQ(center.refuse(2, 1), Saved::conflict);
  }

  SimulatedCenter center{{}};
};

TEST_F(Recovery, ABareMajoritySurvivesAnEmptyDiskAndThenAnother) {
  publish_on_bare_majority(1);
  center.restart_with(0, {});
  expect_survival_of_a_second_loss();
}

TEST_F(Recovery, ABareMajoritySurvivesAnOldDiskAndThenALoss) {
  const auto old_disk = center.disk(0).image();
  publish_on_bare_majority(1);
  center.restart_with(0, old_disk);
  expect_survival_of_a_second_loss();
}

TEST_F(Recovery, ABareMajoritySurvivesDamagedBlobsAndThenALoss) {
  publish_on_bare_majority(1);
  center.disk(0).corrupt(bundle_of(1).seal.digest);
  center.machine(0).restart();
  expect_survival_of_a_second_loss();
}

// A refusal has no blob, so only the sync of its row stands between it and a power cut.
TEST(PowerCut, AtTheMomentOfARefusalDoesNotUndoIt) {
  for (const std::uint32_t replicas : {1U, 3U}) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
      SimulatedCenter center({.replicas = replicas, .seed = seed});
      ASSERT_TRUE(center.start_all());
      ASSERT_EQ(center.submit(0, 1, submission_of(1)), Saved::yes);
      center.world.run_for(2s);
      ASSERT_EQ(center.refuse(0, 1), Saved::yes);
      for (std::uint32_t index = 0; index < replicas; ++index) {
        center.restart_with(index, center.disk(index).image());
      }
      ASSERT_TRUE(center.start_all());
      EXPECT_EQ(center.seal(0, 1, bundle_of(1)), Saved::conflict) << replicas << " replicas, seed " << seed;
    }
  }
}

TEST_F(Recovery, AReplicaThatWasCutOffCatchesUpPromptly) {
  publish_on_bare_majority(1);
  center.world.heal();
  center.world.run_for(500ms);
  EXPECT_EQ(center.holders(bundle_of(1).seal), 3);
}

TEST_F(Recovery, AStartWhoseCopiesWereLostForAWhileGoesOnPromptly) {
  publish_on_bare_majority(1);
  center.network.drop_if([](ReplicaId, ReplicaId, const auto& message) { return message.request().has_get(); });
  center.world.heal();
  center.restart_with(0, {});
  ASSERT_FALSE(center.await_healthy(0, 8s));
  center.network.drop_if({});
  EXPECT_TRUE(center.await_healthy(0, 1500ms));
}

TEST_F(Recovery, DamageIsRepairedWhenReadAndWhenNotRead) {
  center.publish(1);
  center.publish(2);
  center.world.run_for(2s);
  center.disk(1).corrupt(submission_of(1).digest);
  center.disk(2).corrupt(submission_of(2).digest);
  EXPECT_TRUE(center.fetch(1, submission_of(1)).blob);
  center.world.run_for(500ms);
  EXPECT_EQ(center.holders(submission_of(1)), 3);
  center.world.run_for(11min);
  EXPECT_EQ(center.holders(submission_of(2)), 3);
}

TEST_F(Recovery, WithoutASiblingOrTheLedgerAStartingReplicaAcknowledgesNothing) {
  center.ledger.cut_off = {0, 1, 2};
  center.machine(2).crash();
  center.machine(1).restart();
  EXPECT_EQ(center.submit(0, 1, submission_of(1)), Saved::unavailable);
  EXPECT_EQ(center.read_position(0, 1), std::nullopt);
  EXPECT_FALSE(center.await_healthy(1, 1h));
  EXPECT_EQ(center.store(1).wait().absent, Indices{2});
  center.ledger.cut_off.clear();
  EXPECT_TRUE(center.await_healthy(1));
  EXPECT_EQ(center.submit(0, 1, submission_of(1)), Saved::yes);
}

TEST_F(Recovery, AnEmptyDiskWaitsForTheOnlyOtherHolder) {
  publish_on_bare_majority(1);
  center.machine(1).pause();
  center.world.heal();
  center.restart_with(0, {});
  EXPECT_FALSE(center.await_healthy(0, 5min));
  center.machine(1).resume();
  ASSERT_TRUE(center.await_healthy(0));
  EXPECT_TRUE(center.disk(0).holds(bundle_of(1).seal.digest));
}

TEST_F(Recovery, AnOldDiskWaitsForTheOnlyOtherHolderHoweverOftenItStarts) {
  center.isolate(2);
  const auto old_disk = center.disk(0).image();
  publish_on_bare_majority(1);
  center.machine(1).pause();
  center.restart_with(0, old_disk);
  center.world.heal();
  EXPECT_FALSE(center.await_healthy(0, 5min));
  center.machine(0).restart();
  EXPECT_FALSE(center.await_healthy(0, 5min));
  center.machine(1).resume();
  ASSERT_TRUE(center.await_healthy(0, 2s));
  EXPECT_TRUE(center.disk(0).holds(bundle_of(1).seal.digest));
  EXPECT_EQ(center.submit(2, 1, submission_of(1, 1)), Saved::conflict);
}

TEST_F(Recovery, ADiskThatWasFullAtACrashIsNotTakenForAnOldOne) {
  center.disk(0).set_full(true);
  ASSERT_EQ(center.submit(1, 1, submission_of(1)), Saved::yes);
  center.world.run_for(10s);
  center.machine(1).crash();
  center.machine(0).crash();
  center.disk(0).set_full(false);
  center.machine(0).start();
  EXPECT_TRUE(center.await_healthy(0, 5s));
  EXPECT_GT(center.world.counted("log_went_back"), 0);
}

TEST_F(Recovery, ABlobWithoutARecordIsErasedAndNoOther) {
  center.publish(1);
  center.world.run_for(2s);
  auto image = center.disk(0).image();
  const std::size_t needed = image.blobs.size();
  for (std::uint64_t variant = 0; variant < 3000; ++variant) {
    const Blob stray = blob_of("stray", 1, variant);
    image.blobs[stray.digest] = stray.content;
  }
  center.restart_with(0, image);
  center.world.run_for(2min);
  EXPECT_EQ(center.disk(0).image().blobs.size(), needed);
  EXPECT_EQ(center.world.counted("blob_damaged"), 0);
  EXPECT_EQ(center.world.counted("blob_from_sibling"), 0);
}

TEST_F(Recovery, BlobsOutliveALostDatabaseUntilTheirRecordsAreBack) {
  publish_on_bare_majority(1);
  center.machine(1).pause();
  center.restart_with(0, {.blobs = center.disk(0).image().blobs});
  center.world.run_for(1h);
  EXPECT_EQ(center.holders(bundle_of(1).seal), 2);
}

TEST_F(Recovery, TheReadPositionSurvivesAnEmptyDisk) {
  center.isolate(2);
  ASSERT_THAT(center.read_position(0, 9), Optional(9));
  center.restart_with(0, {});
  center.world.heal();
  center.world.cut(center.id(1), center.id(2));
  ASSERT_TRUE(center.await_healthy(0));
  center.machine(1).crash();
  EXPECT_THAT(center.read_position(2, 0), Optional(9));
}

TEST_F(Recovery, AnEmptyDiskBehindAThousandSolutionsIsHealthyBeforeItCopiesThem) {
  constexpr std::uint64_t solutions = 1000;
  for (std::uint64_t snapshot = 1; snapshot <= solutions; ++snapshot) {
    center.publish(snapshot);
  }
  center.world.run_for(2s);
  center.restart_with(2, {});
  ASSERT_TRUE(center.await_healthy(2, 1s));
  EXPECT_EQ(center.disk(2).image().blobs.size(), 1);
  EXPECT_TRUE(center.fetch(2, bundle_of(1).seal).blob);
  center.world.run_for(20s);
  EXPECT_EQ(center.disk(2).image().blobs.size(), 1 + 5 * solutions);
}

TEST_F(Recovery, APlainRestartReadsOnlyWhatItMissed) {
  for (std::uint64_t snapshot = 1; snapshot <= 300; ++snapshot) {
    center.publish(snapshot);
  }
  center.world.run_for(10s);
  center.machine(2).crash();
  center.publish(301);
  int records = 0;
  center.network.tap([&](ReplicaId, ReplicaId, const auto& message) { records += message.reply().records_size(); });
  ASSERT_TRUE(center.start_all());
  center.world.run_for(10s);
  EXPECT_LT(records, 10);
  EXPECT_EQ(center.holders(bundle_of(301).seal), 3);
}

// The newest snapshot is on replicas 0 and 1, and replica 0 returns without it. Its own pause is no silence of theirs.
TEST_F(Recovery, APauseWhileStartingProvesNothing) {
  const auto old_disk = center.disk(0).image();
  publish_on_bare_majority(1);
  center.restart_with(0, old_disk);
  center.machine(0).pause();
  center.world.run_for(2min);
  center.world.heal();
  center.isolate(1);
  center.machine(0).resume();
  EXPECT_FALSE(center.await_healthy(0, 30s));
}

TEST(FirstStart, AMajorityOfNewReplicasServes) {
  SimulatedCenter center({});
  center.machine(0).start();
  center.world.run_for(1min);
  EXPECT_FALSE(center.healthy(0));
  center.machine(1).start();
  ASSERT_TRUE(center.await_healthy(1, 6s) && center.await_healthy(0));
  EXPECT_EQ(center.submit(0, 1, submission_of(1)), Saved::yes);
}

}  // namespace
}  // namespace tieline::store
