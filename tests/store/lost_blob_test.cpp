// Blobs that the rows call held, and that are gone or cannot be read; and blobs whose rows are gone.

#include <gmock/gmock.h>

#include "store/center.hpp"
#include "store/rows.hpp"

namespace tieline::store {
namespace {

/// More than a start reads back.
constexpr std::uint64_t solutions = 100;

class LostBlobs : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(center.start_all());
    for (std::uint64_t snapshot = 1; snapshot <= solutions; ++snapshot) {
      center.publish(snapshot);
    }
    center.world.run_for(5s);
  }

  void replace_disk(std::uint32_t index) {
    center.restart_with(index, {});
    ASSERT_TRUE(center.await_healthy(index, 5s));
  }

  SimulatedCenter center{{}};
  const Blob oldest = bundle_of(1).seal;
};

TEST_F(LostBlobs, AStartIsNotHealthyUntilItHasCopiedWhatHasNoFile) {
  center.machine(0).crash();
  center.disk(0).mislay(oldest.digest);
  center.machine(0).start();
  ASSERT_TRUE(center.await_healthy(0, 5s));
  EXPECT_EQ(center.holders(oldest), 3);
}

// A real disk lists a whole folder for each look.
TEST_F(LostBlobs, AStartLooksOnceInEachFolderHoweverFullAndMissesNothing) {
  center.machine(0).crash();
  center.disk(0).mislay(oldest.digest);
  simulation::SimulatedDisk::Image image = center.disk(0).image();
  center::BlobState held;
  held.set_references(1);
  held.set_held(true);
  const int own_group = oldest.digest.value.front() / Disk::blob_groups;
  ASSERT_GT(own_group, 0);
  for (int number = 0; number < 300'000; ++number) {
    Blob blob = Blob::of(std::to_string(number));
    blob.digest.value.front() = (own_group - 1) * Disk::blob_groups;
    image.rows[full_key(Table::blob, blob.digest.bytes())] = held.SerializeAsString();
    image.blobs[blob.digest] = blob.content;
  }
  const int looks_before = center.disk(0).looks_in(own_group - 1);
  center.restart_with(0, std::move(image));
  ASSERT_TRUE(center.world.run_until([&] { return center.holders(oldest) == 3; }, 1h));
  EXPECT_EQ(center.disk(0).looks_in(own_group - 1), looks_before + 1);
}

TEST_F(LostBlobs, ARunningReplicaVouchesOnlyForFilesThatItHas) {
  center.disk(0).mislay(oldest.digest);
  replace_disk(1);
  replace_disk(2);
  EXPECT_TRUE(center.fetch(2, oldest).blob);
}

TEST_F(LostBlobs, NorForOneThatIsDamaged) {
  center.disk(0).corrupt(oldest.digest);
  replace_disk(1);
  replace_disk(2);
  EXPECT_TRUE(center.fetch(2, oldest).blob);
}

TEST_F(LostBlobs, ARunningReplicaAilsUntilItHasCopiedWhatItLost) {
  center.network.drop_if([](ReplicaId, ReplicaId, const auto& message) { return message.request().has_get(); });
  center.disk(0).mislay(oldest.digest);
  center.fetch(0, oldest);
  center.world.run_for(1min);
  EXPECT_TRUE(center.store(0).ailment());
  center.network.drop_if({});
  ASSERT_TRUE(center.world.run_until([&] { return !center.store(0).ailment(); }, 30s));
  EXPECT_EQ(center.holders(oldest), 3);
}

TEST_F(LostBlobs, ButNotForWhatNoSiblingHas) {
  for (std::uint32_t index = 0; index < center.size(); ++index) {
    center.disk(index).mislay(oldest.digest);
  }
  center.fetch(0, oldest);
  center.world.run_for(1s);
  EXPECT_FALSE(center.store(0).ailment());
}

/// The parameter says whether a disk is replaced meanwhile. Otherwise all keep their rows.
class BlobThatComesBack : public LostBlobs, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(LostBlobs, BlobThatComesBack, testing::Bool());

TEST_P(BlobThatComesBack, OnOneDiskLeavesAllAilingUntilItIsCopied) {
  const auto ailing = [&] {
    return std::ranges::count_if(std::array{0, 1, 2},
                                 [&](int index) { return center.store(index).ailment().has_value(); });
  };
  const auto backup = center.disk(0).image();
  for (std::uint32_t index = 0; index < center.size(); ++index) {
    center.machine(index).crash();
    center.disk(index).mislay(oldest.digest);
  }
  ASSERT_TRUE(center.start_all(1min));
  if (GetParam()) {
    replace_disk(1);
  }
  center.world.run_for(10s);
  ASSERT_EQ(center.holders(oldest), 0);
  EXPECT_EQ(ailing(), 0);

  center.network.drop_if([](ReplicaId, ReplicaId, const auto& message) { return message.request().has_get(); });
  center.restart_with(0, backup);
  ASSERT_TRUE(center.await_healthy(0, 1min));
  EXPECT_TRUE(center.store(0).ailment());
  center.world.run_for(1min);
  EXPECT_EQ(ailing(), 3);
  center.machine(0).restart();
  center.world.run_for(1min);
  EXPECT_EQ(ailing(), 3);
  center.network.drop_if({});
  ASSERT_TRUE(center.world.run_until([&] { return ailing() == 0; }, 30s));
  EXPECT_GE(center.holders(oldest), 2);
}

TEST_F(LostBlobs, ADiskWhoseWritesHangIsToldOfAndTakesNoMoreBlobs) {
  center.disk(2).hang_writes(true);
  center.publish(solutions + 1);
  center.world.run_for(20s);
  EXPECT_TRUE(center.store(2).ailment());
  const std::size_t in_memory = center.disk(2).hung_writes();
  for (std::uint64_t snapshot = solutions + 2; snapshot < solutions + 20; ++snapshot) {
    center.publish(snapshot);
    center.world.run_for(1s);
  }
  EXPECT_EQ(center.disk(2).hung_writes(), in_memory);
  center.disk(2).hang_writes(false);
  center.world.run_for(10s);
  EXPECT_FALSE(center.store(2).ailment());
  EXPECT_EQ(center.holders(submission_of(solutions + 19)), 3);
}

TEST_F(LostBlobs, AnEmptyDiskWaitsForTheOnlyCopyWhileThatCannotBeRead) {
  center.disk(0).mislay(oldest.digest);
  center.disk(1).set_unreadable(true);
  center.restart_with(2, {});
  EXPECT_FALSE(center.await_healthy(2, 30s));
  center.disk(1).set_unreadable(false);
  ASSERT_TRUE(center.await_healthy(2, 5s));
  EXPECT_TRUE(center.disk(2).holds(oldest.digest));
}

TEST_F(LostBlobs, TwoFilesThatCannotBeReadAreNotTakenForTwoCopies) {
  center.disk(0).corrupt(oldest.digest);
  center.disk(0).set_unreadable(true);
  center.disk(1).set_unreadable(true);
  center.restart_with(2, {});
  center.world.run_for(5s);
  EXPECT_FALSE(center.healthy(2));
  center.disk(1).set_unreadable(false);
  ASSERT_TRUE(center.await_healthy(2, 5s));
  EXPECT_TRUE(center.disk(2).holds(oldest.digest));
}

TEST_F(LostBlobs, ReadErrorsAtEveryReplicaLeaveAllAsItWas) {
  for (const bool failing : {true, false}) {
    for (std::uint32_t index = 0; index < center.size(); ++index) {
      center.disk(index).set_unreadable(failing);
    }
    EXPECT_EQ(center.fetch(0, oldest).blob.has_value(), !failing);
    center.world.run_for(5s);
  }
  EXPECT_EQ(center.holders(oldest), 3);
  EXPECT_EQ(center.world.counted("blob_damaged") + center.world.counted("blob_from_sibling"), 0);
}

TEST_F(LostBlobs, ADiskThatHangsIsPassedOverAndNoReadWaitsForEver) {
  center.disk(0).hang_reads();
  EXPECT_TRUE(center.fetch(0, oldest).blob);
  const Duration before = center.world.elapsed();
  EXPECT_TRUE(center.fetch(0, submission_of(1)).blob);
  EXPECT_LT(center.world.elapsed() - before, 500ms);
  center.isolate(0);
  EXPECT_FALSE(center.fetch(0, oldest).blob);
}

TEST_F(LostBlobs, AStartCopiesAtFullPaceFromASiblingWhoseDiskHangs) {
  center.disk(0).hang_writes(true);
  ASSERT_EQ(center.submit(2, solutions + 1, submission_of(solutions + 1)), Saved::yes);
  center.world.run_for(20s);
  center.restart_with(1, {});
  EXPECT_TRUE(center.await_healthy(1, 10s));
}

TEST_F(LostBlobs, AStartEndsUnderLoadBesideADiskThatHasJustBegunToHang) {
  center.disk(0).hang_writes(true);
  ASSERT_EQ(center.submit(2, solutions + 1, submission_of(solutions + 1)), Saved::yes);
  center.machine(1).restart();
  center.world.conditions().within_center = {10ms, 11ms};
  for (std::uint64_t second = 1; second <= 5; ++second) {
    center.store(2).submit(SnapshotId{solutions + 1 + second}, submission_of(solutions + 1 + second), [](Saved) {});
    center.world.run_for(1s);
  }
  EXPECT_TRUE(center.healthy(1));
}

TEST_F(LostBlobs, AFullReplicaFetchesNothingTwiceAndCatchesUpOnceItHasRoom) {
  center.disk(0).refuse_blobs();
  for (std::uint64_t snapshot = solutions + 1; snapshot <= solutions + 20; ++snapshot) {
    center.publish(snapshot);
  }
  center.world.run_for(10s);
  const auto fetched = center.world.counted("blob_from_sibling");
  center.world.run_for(1min);
  EXPECT_EQ(center.world.counted("blob_from_sibling"), fetched);
  center.disk(0).refuse_blobs(false);
  center.world.run_for(5s);
  EXPECT_EQ(center.holders(bundle_of(solutions + 1).seal), 3);
}

TEST_F(LostBlobs, AStartWithoutRoomFetchesNothingTwice) {
  center.restart_with(0, {});
  center.machine(1).crash();
  center.disk(0).refuse_blobs();
  center.world.run_for(10s);
  const auto fetched = center.world.counted("blob_from_sibling");
  center.world.run_for(1min);
  EXPECT_GT(fetched, 0);
  EXPECT_EQ(center.world.counted("blob_from_sibling"), fetched);
}

TEST_F(LostBlobs, AStartWhoseDiskWasFullForAWhileCopiesWhatIsScarceBeforeItServes) {
  center.machine(1).crash();
  center.restart_with(0, {});
  center.disk(0).set_full(true);
  center.world.run_for(10s);
  center.disk(0).set_full(false);
  ASSERT_TRUE(center.world.run_until([&] { return center.store(0).ready(); }, 10s));
  EXPECT_TRUE(center.disk(0).holds(oldest.digest));
  EXPECT_EQ(center.world.counted("history_deferred"), 0);
}

TEST_F(LostBlobs, WhatTheLedgerNamesIsNotSweptThoughEveryRecordIsLost) {
  const std::size_t files = center.disk(0).image().blobs.size();
  for (std::uint32_t index = 0; index < center.size(); ++index) {
    center.restart_with(index, {.blobs = center.disk(index).image().blobs});
  }
  ASSERT_TRUE(center.start_all(5s));
  center.world.run_for(10min);
  for (std::uint32_t index = 0; index < center.size(); ++index) {
    EXPECT_EQ(center.disk(index).image().blobs.size(), files);
  }
  EXPECT_TRUE(center.fetch(0, oldest).blob);
}

/// Replica 0 has let a blob expire, and has missed the newest solution, which uses that blob again.
class ReusedBlob : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(center.start_all());
    publish_with_roster(0, 1);
    center.publish(2);
    center.world.run_for(10s);
    ASSERT_TRUE(center.fetch(0, roster).expired);
    center.isolate(0);
    publish_with_roster(1, 3);
  }

  void publish_with_roster(std::uint32_t at, std::uint64_t snapshot) {
    Bundle bundle = bundle_of(snapshot);
    bundle.kept.push_back(roster);
    ASSERT_EQ(center.submit(at, snapshot, submission_of(snapshot)), Saved::yes);
    ASSERT_EQ(center.seal(at, snapshot, bundle), Saved::yes);
    center.ledger.publish({SnapshotId{snapshot}, submission_of(snapshot).digest, bundle.seal.digest});
    center.settle(snapshot, bundle.seal.digest);
  }

  SimulatedCenter center{{.retention = {.solution_bytes = 0}}};
  const Blob roster = blob_of("roster", 0);
};

TEST_F(ReusedBlob, IsNotCalledExpiredWhileNoSiblingAnswers) {
  EXPECT_FALSE(center.fetch(0, roster).expired);
}

TEST_F(ReusedBlob, IsNotCalledExpiredOnTheWordOfASiblingThatIsStillCopying) {
  center.world.run_for(15s);
  center.disk(1).mislay(roster.digest);
  center.network.drop_if([](ReplicaId from, ReplicaId to, const auto& message) {
    return from.index == 2 || to.index == 2 ||
           !(message.request().has_get() || message.reply().verdict() == center::StoreReply::NO);
  });
  center.world.heal();
  EXPECT_FALSE(center.fetch(0, roster).expired);
}

}  // namespace
}  // namespace tieline::store
