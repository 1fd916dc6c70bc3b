// Advisory studies among simulated replicas.

#include <algorithm>

#include "study/studied_federation.hpp"

namespace tieline::study::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

void submit_without(StudiedFederation& federation, int snapshot, CenterId absent) {
  for (const Center& center : federation.membership().centers) {
    if (center.id != absent) {
      federation.submit(snapshot, center.id);
    }
  }
}

void refuse_without(StudiedFederation& federation, int snapshot, CenterId absent) {
  submit_without(federation, snapshot, absent);
  EXPECT_THAT(federation.outcome(snapshot).incomplete().missing_centers(), ElementsAre(raw(absent)));
  federation.world().run_for(5s);
}

/// The snapshots of those that are done, oldest first.
std::vector<std::uint64_t> advised(StudiedFederation& federation, ReplicaId id) {
  std::vector<std::uint64_t> snapshots;
  for (const Study& study : federation.at(id).newest_first()) {
    EXPECT_TRUE(study.is_advisory() && study.is_done());
    snapshots.insert(snapshots.begin(), study.order->snapshot());
  }
  return snapshots;
}

TEST(Advisory, GivesTheLastSolutionBackFromItsOwnReadings) {
  StudiedFederation federation(1, {.centers = 5, .buses = 500, .outages = 100});
  const peer::Assessment truth = federation.published(1);
  for (const std::vector<CenterId>& absent :
       {std::vector{second}, {second, third}, {second, third, CenterId{4}, CenterId{5}}}) {
    const auto is_absent = [&](std::uint32_t center) { return std::ranges::count(absent, CenterId{center}) > 0; };
    const peer::Assessment estimate = assessment_of(federation.run(of_all_outages(1, absent)));
    ASSERT_EQ(estimate.ties_size(), truth.ties_size());
    for (int tie = 0; tie < truth.ties_size(); ++tie) {
      if (!is_absent(truth.ties(tie).from_center())) {
        EXPECT_NEAR(estimate.ties(tie).p_from_mw(), truth.ties(tie).p_from_mw(), 0.01);
        EXPECT_NEAR(estimate.ties(tie).q_from_mvar(), truth.ties(tie).q_from_mvar(), 0.01);
      }
    }
    EXPECT_EQ(estimate.outages_size(),
              truth.outages_size() - std::ranges::count_if(truth.outages(), is_absent, &peer::OutageResult::center));
    EXPECT_TRUE(std::ranges::none_of(estimate.outages(), is_absent, &peer::OutageResult::center));
  }
}

TEST(Advisory, TakesTheEquivalentFromAnyReplicaAndKeepsItThroughRestarts) {
  StudiedFederation federation;
  for (const bool spares_one : {true, false}) {
    for (const ReplicaId id : federation.membership().replicas()) {
      if (!spares_one || id != ReplicaId{second, 2}) {
        federation.machine(id).restart();
        ASSERT_TRUE(federation.await_ready(60s));
      }
    }
    EXPECT_TRUE(federation.run(of_all_outages(1, {third})).is_done());
  }
}

TEST(Advisory, UsesNoEquivalentFromAnEarlierAbsence) {
  StudiedFederation federation;
  EXPECT_TRUE(federation.run(of_all_outages(1, {third})).is_done());
  federation.publish(2);
  for (const CenterId center : {first, second}) {
    federation.each_replica_of(center, &Machine::restart);
  }
  ASSERT_TRUE(federation.await_ready(60s));
  const Study study = federation.run(of_all_outages(1, {third}));
  ASSERT_TRUE(study.is_done());
  EXPECT_EQ(study.outcome->inputs().stand_ins(0).snapshot(), 2);
}

// Among five, the second's keepers are the three that follow it.
TEST(Advisory, TakesNoOutdatedEquivalentFromAReplicaThatMissedSolutions) {
  for (const std::vector<CenterId>& absent : {std::vector{second}, {second, third, CenterId{4}, CenterId{5}}}) {
    StudiedFederation federation(1, {.centers = 5, .buses = 250});
    for (const Center& center : federation.membership().centers) {
      federation.machine({center.id, 0}).pause();
    }
    federation.world().run_for(10s);
    federation.publish(2);
    federation.publish(3);
    federation.world().run_for(10s);
    for (const Center& center : federation.membership().centers) {
      federation.machine({center.id, 0}).resume();
    }
    federation.world().run_for(10s);
    const Study study = federation.run(of_all_outages(3, absent));
    ASSERT_TRUE(study.is_done());
    for (const peer::StudyInputs::StandIn& stand_in : study.outcome->inputs().stand_ins()) {
      EXPECT_EQ(stand_in.snapshot(), 3);
    }
  }
}

TEST(Advisory, OutlastsTheFirstReplicasOfManyCenters) {
  StudiedFederation federation(1, {.centers = 18, .buses = 540, .outages = 72});
  federation.each_replica_of(third, &Machine::crash);
  for (const Center& center : federation.membership().centers) {
    federation.machine({center.id, 0}).crash();
  }
  federation.world().run_for(10s);
  const ReplicaId at{first, 1};
  EXPECT_TRUE(federation.ended(at, federation.start(at, of_all_outages(1, {third}))).is_done());
}

TEST(Advisory, HasTheLastEquivalentThoughAllOthersRestartBeforeAnyoneIsAbsent) {
  for (const int centers : {3, 20}) {
    StudiedFederation federation(1, {.centers = centers, .buses = 30 * centers, .outages = 4 * centers});
    federation.publish(2);
    federation.world().run_for(1s);
    const CenterId absent{static_cast<std::uint32_t>(centers - 2)};
    for (const ReplicaId id : federation.membership().replicas()) {
      federation.machine(id).restart();
    }
    ASSERT_TRUE(federation.await_ready(60s));
    const ReplicaId at{CenterId{static_cast<std::uint32_t>(centers - 1)}, 0};
    const Study study = federation.ended(at, federation.start(at, of_all_outages(1, {absent})));
    ASSERT_TRUE(study.is_done());
    EXPECT_EQ(study.outcome->inputs().stand_ins(0).snapshot(), 2);
  }
}

TEST(Advisory, FindsAnEquivalentAmongManyCentersWhereFewReplicasFetchThem) {
  StudiedFederation federation(1, {.centers = 18, .buses = 540, .outages = 72});
  const ReplicaId without_a_batch{first, 2};
  EXPECT_TRUE(
      federation.ended(without_a_batch, federation.start(without_a_batch, of_all_outages(1, {third}))).is_done());
}

TEST(Advisory, IsNotHeldUpByTheSnapshotInWhichTheCenterFailed) {
  StudiedFederation federation;
  federation.set_advisories(asker, true);
  federation.on_first([](ReplicaId, ReplicaId, const auto& message) { return message.request().has_question(); },
                      [&](ReplicaId, ReplicaId, const auto&) { federation.each_replica_of(third, &Machine::crash); });
  federation.submit_everywhere(2);
  federation.world().run_for(4s);
  EXPECT_THAT(advised(federation, asker), ElementsAre(2));
}

TEST(Advisory, IsConductedOnceACycleForAllButThoseThatWantNone) {
  StudiedFederation federation(1, {.centers = 6, .buses = 300});
  ASSERT_EQ(federation.set_advisories(asker, false), Studies::Kept::yes);
  federation.publish(2);
  federation.each_replica_of(third, &Machine::crash);
  submit_without(federation, 3, third);
  federation.world().run_for(3s);
  EXPECT_THAT(advised(federation, {second, 0}), ElementsAre(3)) << "it need not wait for the deadline";
  refuse_without(federation, 4, third);
  for (const std::uint32_t center : {2U, 4U, 5U, 6U}) {
    for (const ReplicaId id : federation.membership().replicas_of(CenterId{center})) {
      ASSERT_THAT(advised(federation, id), ElementsAre(3, 4));
      EXPECT_EQ(federation.at(id).newest_first().front().outcome->inputs().stand_ins(0).snapshot(), 2);
    }
  }
  EXPECT_THAT(advised(federation, asker), IsEmpty());
  EXPECT_EQ(federation.counted("study_conducted"), 2);
}

TEST(Advisory, FollowsARefusalForACenterThatRunsButSubmitsNothing) {
  StudiedFederation federation;
  federation.set_advisories(asker, true);
  federation.set_advisories({third, 0}, true);
  refuse_without(federation, 2, third);
  EXPECT_THAT(advised(federation, asker), ElementsAre(2));
  EXPECT_THAT(advised(federation, {third, 0}), IsEmpty());
}

TEST(Advisory, FollowsEachRefusalThoughManySnapshotsArePendingAndSomeAreStrays) {
  StudiedFederation federation;
  federation.set_advisories(asker, true);
  for (int snapshot = 2; snapshot <= 20; ++snapshot) {
    submit_without(federation, snapshot, third);
    federation.submit_rival(1000 + snapshot, second, federation.inputs().readings(second, 1));
    federation.world().run_for(1s);
  }
  std::set<std::uint64_t> estimated;
  for (const Study& study : federation.at(asker).newest_first()) {
    if (study.is_done()) {
      estimated.insert(study.order->snapshot());
    }
  }
  EXPECT_THAT(estimated, ::testing::IsSupersetOf({2, 3, 4}));
}

TEST(Advisory, FollowsNoLoneSubmissionThoughAReplicaRestartsBeforeItsRefusal) {
  StudiedFederation federation(1, {.centers = 4, .buses = 200});
  federation.submit(2, first);
  federation.world().run_for(6500ms);
  federation.machine(asker).restart();
  ASSERT_TRUE(federation.await_ready(60s));
  EXPECT_THAT(federation.outcome(2).incomplete().missing_centers(), ElementsAre(2, 3, 4));
  federation.world().run_for(10s);
  EXPECT_EQ(federation.counted("study_conducted"), 0);
}

TEST(Advisory, DoesWithoutNoCenterWhoseLimitTheUsersStudiesHaveReached) {
  StudiedFederation federation(1, {.centers = 4, .buses = 200});
  center::StudyOrder base_case = of_all_outages(1);
  base_case.set_all_outages(false);
  for (int count = 0; count < Limits().per_minute; ++count) {
    federation.start(asker, base_case);
    federation.world().run_for(200ms);
  }
  ASSERT_EQ(federation.run(base_case).outcome->failure(), peer::STUDY_FAILURE_RATE_LIMITED);
  federation.each_replica_of(third, &Machine::crash);
  submit_without(federation, 2, third);
  federation.world().run_for(10s);
  const Study estimate = federation.at(asker).newest_first().front();
  ASSERT_TRUE(estimate.order->automatic() && estimate.is_done());
  EXPECT_THAT(estimate.order->absent(), ElementsAre(raw(third)));
}

TEST(Advisory, EndsWhenItsSnapshotIsPublishedBeforeAllHaveJoined) {
  StudiedFederation federation;
  bool has_begun = false;
  federation.peers().drop_if([&](ReplicaId from, ReplicaId to, const wire::PeerEnvelope& envelope) {
    const bool is_join = from.center != to.center && envelope.round().request().study().has_join();
    has_begun = has_begun || is_join;
    return is_join;
  });
  submit_without(federation, 2, third);
  ASSERT_TRUE(federation.world().run_until([&] { return has_begun; }, 8s));
  federation.submit(2, third);
  ASSERT_TRUE(federation.outcome(2).has_published());
  federation.world().run_for(200ms);
  federation.peers().drop_if({});
  federation.world().run_for(10s);
  const std::vector<Study> all = federation.at(asker).newest_first();
  ASSERT_EQ(all.size(), 1);
  ASSERT_TRUE(all.front().outcome);
  EXPECT_EQ(all.front().outcome->failure(), peer::STUDY_FAILURE_LATE);
}

TEST(Advisory, DoesWithoutACenterWhoseReplicasHaveLostEachOther) {
  StudiedFederation federation;
  federation.set_advisories(asker, true);
  federation.submit(2, third);
  federation.world().run_for(200ms);
  federation.part(third);
  refuse_without(federation, 2, third);
  EXPECT_THAT(advised(federation, asker), ElementsAre(2));
}

TEST(Advisory, IsRepeatedWhenTheRefusalNamesFewerCenters) {
  StudiedFederation federation(1, {.centers = 5, .buses = 250});
  federation.set_advisories(asker, true);
  federation.each_replica_of(second, &Machine::crash);
  federation.each_replica_of(third, &Machine::crash);
  for (const CenterId center : {first, CenterId{4}, CenterId{5}}) {
    federation.submit(2, center);
  }
  federation.world().run_for(3s);
  ASSERT_THAT(advised(federation, asker), ElementsAre(2));
  federation.each_replica_of(second, &Machine::start);
  federation.world().run_for(1s);
  federation.submit(2, second);
  EXPECT_THAT(federation.outcome(2).incomplete().missing_centers(), ElementsAre(raw(third)));
  federation.world().run_for(5s);
  ASSERT_THAT(advised(federation, asker), ElementsAre(2, 2));
  EXPECT_THAT(federation.at(asker).newest_first().front().order->absent(), ElementsAre(raw(third)));
}

TEST(Advisory, GoesOnWhenTheReplicaThatConductsItForAllFails) {
  StudiedFederation federation(1, {.centers = 4, .buses = 200});
  for (const std::uint32_t center : {1U, 2U, 4U}) {
    federation.set_advisories({CenterId{center}, 0}, true);
  }
  federation.each_replica_of(third, &Machine::crash);
  federation.on_first([](ReplicaId, ReplicaId, const auto& message) { return message.request().study().has_base(); },
                      [&](ReplicaId from, ReplicaId, const auto&) { federation.machine(from).crash(); });
  refuse_without(federation, 2, third);
  EXPECT_FALSE(federation.machine(asker).up());
  for (const std::uint32_t center : {1U, 2U, 4U}) {
    EXPECT_THAT(advised(federation, {CenterId{center}, 1}), ElementsAre(2));
  }
}

TEST(Advisory, StaysAskedForThroughRestartsUntilItIsTakenBack) {
  StudiedFederation federation;
  federation.set_advisories(asker, true);
  federation.each_replica_of(first, &Machine::restart);
  ASSERT_TRUE(federation.await_ready(60s));
  refuse_without(federation, 2, third);
  EXPECT_THAT(advised(federation, {first, 1}), ElementsAre(2));

  federation.machine(asker).crash();
  EXPECT_EQ(federation.set_advisories({first, 1}, false), Studies::Kept::yes);
  federation.machine(asker).start();
  ASSERT_TRUE(federation.await_ready(60s));
  refuse_without(federation, 3, third);
  EXPECT_THAT(advised(federation, {first, 1}), ElementsAre(2));
  federation.each_replica_of(first, &Machine::restart);
  ASSERT_TRUE(federation.await_ready(60s));
  refuse_without(federation, 4, third);
  EXPECT_THAT(advised(federation, {first, 1}), IsEmpty());

  federation.machine({first, 1}).crash();
  federation.machine({first, 2}).pause();
  EXPECT_EQ(federation.set_advisories(asker, true), Studies::Kept::no_majority);
}

}  // namespace
}  // namespace tieline::study::testing
