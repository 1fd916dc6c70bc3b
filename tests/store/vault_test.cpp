#include <gmock/gmock.h>

#include "store/center.hpp"

namespace tieline::store {
namespace {

using testing::ElementsAre;
using testing::Optional;

class StoreOfAnySize : public testing::TestWithParam<std::uint32_t> {
 protected:
  void SetUp() override { ASSERT_TRUE(center.start_all(100ms)); }

  void restart_all() {
    for (std::uint32_t index = 0; index < center.size(); ++index) {
      center.machine(index).crash();
    }
    ASSERT_TRUE(center.start_all(100ms));
  }

  SimulatedCenter center{{.replicas = GetParam()}};
  std::uint32_t last = GetParam() - 1;
};

INSTANTIATE_TEST_SUITE_P(Replicas, StoreOfAnySize, testing::Values(1, 2, 3, 5), testing::PrintToStringParamName());

TEST_P(StoreOfAnySize, ASubmissionIsWrittenOnceEvenAfterItsDecision) {
  for (int stage = 0; stage < 2; ++stage) {
    EXPECT_EQ(center.submit(0, 7, submission_of(7)), Saved::yes);
    EXPECT_EQ(center.submit(last, 7, submission_of(7)), Saved::yes);
    EXPECT_EQ(center.submit(last, 7, submission_of(7, 1)), Saved::conflict);
    center.settle(7, std::nullopt);
    restart_all();
  }
  EXPECT_EQ(*center.fetch(last, submission_of(7)).blob.value().content, *submission_of(7).content);
  EXPECT_EQ(center.holders(submission_of(7, 1)), 0);
}

TEST_P(StoreOfAnySize, AMarkIsWrittenOnce) {
  EXPECT_EQ(center.seal(0, 1, bundle_of(1)), Saved::yes);
  EXPECT_EQ(center.refuse(0, 2), Saved::yes);
  restart_all();
  EXPECT_EQ(center.refuse(last, 1), Saved::conflict);
  EXPECT_EQ(center.seal(last, 1, bundle_of(1, 1)), Saved::yes);
  EXPECT_EQ(center.seal(last, 2, bundle_of(2)), Saved::conflict);
  EXPECT_EQ(center.refuse(last, 2), Saved::yes);
}

TEST_P(StoreOfAnySize, UndecidedSubmissionsAreConfirmedAgainAfterARestart) {
  center.publish(1);
  ASSERT_EQ(center.submit(0, 2, submission_of(2)), Saved::yes);
  center.world.run_for(2s);
  restart_all();
  center.world.run_for(1ms);
  for (std::uint32_t index = 0; index < center.size(); ++index) {
    EXPECT_THAT(center.replica(index).confirmed, ElementsAre(std::pair(SnapshotId{2}, submission_of(2).digest)));
  }
}

TEST_P(StoreOfAnySize, ModelsAreListedAsTheyWereLastAdded) {
  std::vector<Digest> added;
  for (std::uint32_t model = 0; model < 6; ++model) {
    added.push_back(blob_of("model", model).digest);
    ASSERT_EQ(center.add_model(model % center.size(), blob_of("model", model)), Saved::yes);
  }
  ASSERT_EQ(center.add_model(last, blob_of("model", 0)), Saved::yes);
  std::ranges::rotate(added, added.begin() + 1);
  EXPECT_THAT(center.list_models(0), Optional(added));
  restart_all();
  EXPECT_THAT(center.list_models(last), Optional(added));
  EXPECT_EQ(center.replica(last).models, std::set(added.begin(), added.end()));
}

TEST_P(StoreOfAnySize, SiblingsSendTheirModelsOnlyIfTheAskerHasOthers) {
  std::vector<Digest> added;
  for (std::uint32_t model = 0; model < 6; ++model) {
    added.push_back(blob_of("model", model).digest);
    ASSERT_EQ(center.add_model(0, blob_of("model", model)), Saved::yes);
    EXPECT_THAT(center.list_models(last), Optional(added));
  }
  center.world.run_for(5s);
  int records = 0;
  center.network.drop_if([&](ReplicaId, ReplicaId, const center::StoreMessage& message) {
    records += message.reply().has_cursor() ? 0 : message.reply().records_size();
    return false;
  });
  EXPECT_THAT(center.list_models(0), Optional(added));
  EXPECT_EQ(records, 0);
  if (center.size() < 3) {
    return;
  }
  // The last replica learns nothing of the next model, except by asking for the list.
  center.network.drop_if([&](ReplicaId, ReplicaId to, const center::StoreMessage& message) {
    return to.index == last && (message.request().has_write() || message.reply().has_cursor());
  });
  added.push_back(blob_of("model", 6).digest);
  ASSERT_EQ(center.add_model(0, blob_of("model", 6)), Saved::yes);
  EXPECT_THAT(center.list_models(last), Optional(added));
}

TEST_P(StoreOfAnySize, AnUnchangedReadPositionNeedsNoWrite) {
  EXPECT_THAT(center.read_position(0, 5), Optional(5));
  restart_all();
  center.world.run_for(5s);
  for (std::uint32_t index = 0; index < center.size(); ++index) {
    center.disk(index).set_full(true);
  }
  EXPECT_THAT(center.read_position(last, 3), Optional(5));
  EXPECT_EQ(center.world.counted("write refused by a full disk"), 0);
  EXPECT_EQ(center.read_position(last, 6), std::nullopt);
}

TEST_P(StoreOfAnySize, AFullDiskRefusesUntilThereIsRoom) {
  for (const bool full : {true, false}) {
    for (std::uint32_t index = 0; index < center.size(); ++index) {
      center.disk(index).set_full(full);
    }
    EXPECT_EQ(center.submit(0, 1, submission_of(1)), full ? Saved::disk_full : Saved::yes);
    EXPECT_EQ(center.seal(0, 1, bundle_of(1)), full ? Saved::disk_full : Saved::yes);
  }
}

TEST_P(StoreOfAnySize, OnlyTheNamedAttemptIsKept) {
  ASSERT_EQ(center.seal(0, 1, bundle_of(1, 0)), Saved::yes);
  ASSERT_EQ(center.seal(last, 1, bundle_of(1, 1)), Saved::yes);
  ASSERT_EQ(center.seal(last, 2, bundle_of(2)), Saved::yes);
  center.settle(1, bundle_of(1, 1).seal.digest);
  center.settle(2, std::nullopt);
  EXPECT_EQ(center.seal(0, 1, bundle_of(1, 2)), Saved::unavailable);
  center.world.run_for(3s);
  for (const Blob& blob : blobs_in(bundle_of(1, 1))) {
    EXPECT_EQ(center.holders(blob), center.size());
  }
  EXPECT_EQ(center.disk(last).image().blobs.size(), blobs_in(bundle_of(1, 1)).size());
}

TEST(ReplicatedStore, NothingIsSavedOrReadWithoutAMajority) {
  SimulatedCenter center({});
  ASSERT_TRUE(center.start_all());
  center.isolate(0);
  EXPECT_EQ(center.submit(0, 1, submission_of(1)), Saved::unavailable);
  EXPECT_EQ(center.list_models(0), std::nullopt);
  EXPECT_EQ(center.read_position(0, 1), std::nullopt);
  EXPECT_TRUE(center.ever_confirmed.empty());
  EXPECT_FALSE(center.fetch(0, submission_of(2)).expired);
}

TEST(ReplicatedStore, OfTwoContentsAtTwoReplicasExactlyOneIsSaved) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SimulatedCenter center({.seed = seed});
    ASSERT_TRUE(center.start_all());
    std::map<Saved, std::uint32_t> answered;
    for (const std::uint32_t at : {0, 1}) {
      center.store(at).submit(SnapshotId{1}, submission_of(1, at), [&, at](Saved saved) { answered[saved] = at; });
    }
    center.world.run_for(5s);
    ASSERT_TRUE(answered.contains(Saved::yes) && answered.contains(Saved::conflict));
    EXPECT_EQ(center.holders(submission_of(1, answered[Saved::yes])), 3);
    EXPECT_EQ(center.holders(submission_of(1, answered[Saved::conflict])), 0);
  }
}

TEST(ReplicatedStore, SiblingsConfirmASubmissionWhoseWriterDied) {
  SimulatedCenter center({});
  ASSERT_TRUE(center.start_all());
  center.world.cut(center.id(0), center.id(2));
  center.store(0).submit(SnapshotId{1}, submission_of(1), [](Saved) {});
  center.machine(0).crash();
  center.world.run_for(300ms);
  EXPECT_TRUE(center.replica(1).confirmed.contains(SnapshotId{1}));
  EXPECT_TRUE(center.replica(2).confirmed.contains(SnapshotId{1}));
}

TEST(ReplicatedStore, ASiblingThatMissedTheBlobsGetsThemFromTheWriter) {
  SimulatedCenter center({});
  ASSERT_TRUE(center.start_all());
  center.isolate(2);
  center.publish(1);
  center.world.heal();
  center.world.run_for(100ms);
  EXPECT_EQ(center.holders(bundle_of(1).seal), 3);
}

TEST(ReplicatedStore, AnIdleCenterSendsLittleAndWritesNothing) {
  SimulatedCenter center({});
  ASSERT_TRUE(center.start_all());
  center.publish(1);
  center.world.run_for(10s);
  std::size_t bytes = 0;
  center.network.tap([&](ReplicaId, ReplicaId, const auto& message) { bytes += message.ByteSizeLong(); });
  center.disk(0).set_full(true);
  center.world.run_for(100s);
  EXPECT_LT(bytes / 100, 250);
  EXPECT_EQ(center.world.counted("write refused by a full disk"), 0);
}

// A read of the latest solution first reaches a majority, and may then join a fetch that began during the cut.
TEST(Fetch, UnderWayWhenAMajorityAnswersAgainSucceeds) {
  for (Duration cut = 1500ms; cut < 2500ms; cut += 20ms) {
    SimulatedCenter center({});
    ASSERT_TRUE(center.start_all());
    center.isolate(2);
    center.publish(1);
    std::optional<ReplicatedStore::Fetched> fetched;
    center.store(2).fetch(bundle_of(1).seal.digest,
                          [&](ReplicatedStore::Fetched given) { fetched = std::move(given); });
    center.world.run_for(cut);
    center.world.heal();
    center.isolate(1);
    ASSERT_TRUE(center.read_position(2, 0));
    if (!fetched) {
      ASSERT_TRUE(center.world.run_until([&] { return fetched.has_value(); }, 20s));
      EXPECT_TRUE(fetched->blob) << "after " << cut / 1ms << " ms";
    }
  }
}

TEST(Fetch, WaitsForABlobThatCrossesSlowlyFromASiblingThatLives) {
  SimulatedCenter center({});
  ASSERT_TRUE(center.start_all());
  center.isolate(2);
  center.publish(1);
  center.world.run_for(15s);
  center.world.heal();
  const Duration arrives_at = center.world.elapsed() + 5s;
  center.network.drop_if([&](ReplicaId, ReplicaId, const center::StoreMessage& message) {
    return !message.reply().content().empty() && center.world.elapsed() < arrives_at;
  });
  EXPECT_TRUE(center.fetch(2, bundle_of(1).seal).blob);
  EXPECT_GT(center.world.elapsed(), arrives_at);
}

}  // namespace
}  // namespace tieline::store
