// Studies among simulated replicas: their latency, their priority, and faults.

#include <algorithm>
#include <iostream>
#include <random>

#include "round/solve_host.hpp"
#include "study/studied_federation.hpp"

namespace tieline::study::testing {
namespace {

using ::testing::ElementsAre;

void expect_same(const peer::Assessment& actual, const peer::Assessment& expected) {
  ASSERT_EQ(actual.ties_size(), expected.ties_size());
  ASSERT_EQ(actual.outages_size(), expected.outages_size());
  for (int tie = 0; tie < actual.ties_size(); ++tie) {
    EXPECT_NEAR(actual.ties(tie).p_from_mw(), expected.ties(tie).p_from_mw(), 1e-3);
  }
  for (int outage = 0; outage < actual.outages_size(); ++outage) {
    EXPECT_EQ(actual.outages(outage).key(), expected.outages(outage).key());
    EXPECT_EQ(actual.outages(outage).no_solution(), expected.outages(outage).no_solution());
    EXPECT_EQ(actual.outages(outage).islanding(), expected.outages(outage).islanding());
  }
}

TEST(Study, OfOneOutageTakesFewRoundTrips) {
  StudiedFederation federation(1, {.centers = 6, .buses = 600});
  center::StudyOrder order = of_all_outages(1);
  order.set_all_outages(false);
  order.add_outages(federation.published(1).outages(0).key());
  order.set_changes(grid::write_snapshot(federation.inputs().readings(first, 2),
                                         federation.inputs().models().at(first).grid, grid::Coverage::study));
  const Duration began = federation.world().elapsed();
  EXPECT_EQ(assessment_of(federation.run(order)).outages_size(), 1);
  EXPECT_LT(federation.world().elapsed() - began, 20 * 41ms);
}

TEST(Study, LeavesNothingBehindThatSendsMessages) {
  StudiedFederation federation;
  const ledger::Slot position = federation.replica(asker)->ledger().position();
  expect_same(assessment_of(federation.run(of_all_outages(1))), federation.published(1));
  federation.world().run_for(1s);
  const std::uint64_t sent = federation.messages_sent();
  federation.world().run_for(1min);
  EXPECT_EQ(federation.messages_sent(), sent);
  EXPECT_EQ(federation.replica(asker)->ledger().position(), position);
}

Duration slowest_snapshot(int studies) {
  StudiedFederation federation;
  federation.world().conditions().cores = 1;
  federation.world().conditions().compute = {10ms, 11ms};
  const std::vector<ReplicaId> replicas = federation.membership().replicas();
  for (int each = 0; each < studies; ++each) {
    federation.at(replicas[each % replicas.size()]).start(of_all_outages(1), [](auto) {});
  }
  Duration slowest{};
  for (int snapshot = 2; snapshot <= 6; ++snapshot) {
    federation.world().run_for(300ms);
    const Duration began = federation.world().elapsed();
    federation.submit_everywhere(snapshot);
    EXPECT_TRUE(federation.outcome(snapshot).has_published());
    slowest = std::max(slowest, federation.world().elapsed() - began);
  }
  const auto done = [&] { return std::ranges::count_if(federation.at(asker).newest_first(), &Study::is_done); };
  if (studies > 0) {
    const auto all = std::ssize(federation.at(asker).newest_first());
    EXPECT_LT(done(), all) << "the studies ended before the snapshots did";
    EXPECT_TRUE(federation.world().run_until([&] { return done() == all; }, usual_deadline));
  }
  std::cout << studies << " studies: " << slowest / 1ms << " ms\n";
  return slowest;
}

TEST(Study, FiftyAtOnceGiveWayToLiveSnapshots) {
  EXPECT_LT(slowest_snapshot(50) / 1ms, 1.1 * slowest_snapshot(0) / 1ms);
}

TEST(Study, BeginsAgainWhereverADelegateFails) {
  using Kind = peer::StudyRequest;
  for (const Kind::KindCase kind : {Kind::kJoin, Kind::kQuestion, Kind::kBase, Kind::kEquivalent, Kind::kOutageQuestion,
                                    Kind::kConfirm, Kind::kManifest}) {
    for (const auto fault : {&Machine::crash, &Machine::pause, &Machine::restart}) {
      SCOPED_TRACE(kind);
      StudiedFederation federation;
      bool has_struck = false;
      federation.on_first(
          [kind](ReplicaId, ReplicaId to, const auto& message) {
            return to.center == second && message.request().study().kind_case() == kind;
          },
          [&](ReplicaId, ReplicaId to, const auto&) {
            has_struck = true;
            (federation.machine(to).*fault)();
          });
      const Duration began = federation.world().elapsed();
      expect_same(assessment_of(federation.run(of_all_outages(1))), federation.published(1));
      EXPECT_TRUE(has_struck);
      EXPECT_LT(federation.world().elapsed() - began, 5s);
    }
  }
}

TEST(Study, IsFinishedByASiblingOfTheReplicaThatWasAsked) {
  for (const auto fault : {&Machine::crash, &Machine::pause}) {
    StudiedFederation federation;
    const peer::Assessment expected = federation.published(1);
    const StudyId id = federation.start(asker, of_all_outages(1));
    federation.world().run_for(150ms);
    (federation.machine(asker).*fault)();
    for (const std::uint32_t sibling : {1U, 2U}) {
      expect_same(assessment_of(federation.ended({first, sibling}, id)), expected);
    }
    EXPECT_EQ(federation.counted("study_conducted"), 2);
  }
}

TEST(Study, IsFinishedByASiblingOfAReplicaThatReachesNoOtherCenter) {
  StudiedFederation federation;
  std::vector<ReplicaId> others = federation.membership().replicas();
  std::erase_if(others, [](ReplicaId id) { return id.center == first; });
  federation.world().partition({&asker, 1}, others);
  const peer::Assessment expected = federation.published(1);
  federation.world().conditions().compute = {500ms, 501ms};  // So that the asker gives up first.
  expect_same(assessment_of(federation.run(of_all_outages(1))), expected);
}

TEST(Study, IsNotFailedByAReplicaThatIsCutOffFromAll) {
  StudiedFederation federation;
  const StudyId id = federation.start(asker, of_all_outages(1));
  std::vector<ReplicaId> others = federation.membership().replicas();
  std::erase(others, asker);
  federation.world().partition({&asker, 1}, others);
  federation.world().run_for(30s);
  federation.world().heal();
  EXPECT_TRUE(federation.ended(asker, id).is_done());
}

TEST(Study, AsksOnlyTheDelegateWhereTwoSiblingsHaveJoined) {
  StudiedFederation federation;
  ReplicaId slow;
  const auto is_to_second = [](peer::StudyRequest::KindCase kind) {
    return [kind](ReplicaId, ReplicaId to, const peer::RoundMessage& message) {
      return to.center == second && message.request().study().kind_case() == kind;
    };
  };
  federation.on_first(is_to_second(peer::StudyRequest::kJoin), [&](ReplicaId from, ReplicaId to, const auto& message) {
    wire::PeerEnvelope copy;
    *copy.mutable_round() = message;
    slow = to;
    federation.peers().inject(from, {second, (to.index + 1) % 3}, copy);
  });
  federation.on_first(is_to_second(peer::StudyRequest::kOutageQuestion),
                      [&](ReplicaId, ReplicaId, const auto&) { federation.machine(slow).pause(); });
  EXPECT_TRUE(federation.run(of_all_outages(1)).is_done());
}

TEST(Study, NeverUsesAForecastThatWasReplacedWhileItsDelegateWasCutOff) {
  for (const CenterId center : {first, second}) {
    StudiedFederation federation;
    const ReplicaId delegate{center, center == first ? 0U : 1U};
    const ReplicaId sibling{center, 2};
    const WallTime time = federation.machine(asker).wall_time() + 2h;
    federation.set_forecast(sibling, time, 2);
    std::vector<ReplicaId> others = federation.membership().replicas_of(center);
    std::erase(others, delegate);
    federation.world().partition({&delegate, 1}, others);
    federation.set_forecast(sibling, time, 1);
    federation.world().after(20s, [&] { federation.world().heal(); });
    center::StudyOrder order = of_all_outages(1);
    order.set_forecast_for_us(microseconds_of(time));
    federation.start(asker, order);  // A parted replica gives no ID, but may still conduct it.
    const Study study = federation.ended(asker, federation.at(asker).newest_first().at(0).id());
    expect_same(assessment_of(study), federation.published(1));
  }
}

TEST(Study, UsesTheLastForecastThoughEachReplicaThatTookItHasSinceFailed) {
  for (const bool is_disk_empty : {false, true}) {
    StudiedFederation federation;
    const ReplicaId absent{second, 0};
    const ReplicaId forgetful{second, 1};
    const ReplicaId writer{second, 2};
    const WallTime time = federation.machine(asker).wall_time() + 2h;
    federation.set_forecast(writer, time, 2);
    federation.world().run_for(2s);
    const auto old_disk =
        is_disk_empty ? simulation::SimulatedDisk::Image() : federation.machine(forgetful).disk().image();
    federation.machine(absent).crash();
    federation.set_forecast(writer, time, 1);
    federation.lose_disk(forgetful, old_disk);
    federation.machine(forgetful).restart();
    federation.machine(absent).restart();
    ASSERT_TRUE(federation.await_ready(1min));
    federation.machine(writer).crash();
    center::StudyOrder order = of_all_outages(1);
    order.set_forecast_for_us(microseconds_of(time));
    expect_same(assessment_of(federation.run(order)), federation.published(1));
  }
}

TEST(Study, DoesNotTakeAReplicaThatMissedTheReadingsForItsCenter) {
  StudiedFederation federation;
  const ReplicaId ignorant{second, 1};
  const std::vector<ReplicaId> holders = {{second, 0}, {second, 2}};
  federation.world().partition({&ignorant, 1}, holders);
  federation.submit_everywhere(2);
  federation.outcome(2);
  federation.world().run_for(30s);
  ASSERT_TRUE(federation.replica(holders[0])->store().submission_of(SnapshotId{2}));
  federation.world().partition(federation.membership().replicas_of(first), holders);
  federation.world().run_for(30s);
  const Study meanwhile = federation.run(of_all_outages(2));
  EXPECT_EQ(meanwhile.outcome->failure(), peer::STUDY_FAILURE_UNREACHABLE);
  EXPECT_THAT(meanwhile.outcome->failed_at(), ElementsAre(2));
  federation.world().after(3s, [&] { federation.world().heal(); });
  EXPECT_FALSE(assessment_of(federation.run(of_all_outages(2))).outages().empty());
}

// Its center has a majority all along, so nothing excuses a failure.
TEST(Study, WaitsAMinuteForAReplicaThatHasTheReadings) {
  StudiedFederation federation;
  const ReplicaId ignorant{second, 1};
  bool is_cut = true;
  int joins = 0;
  federation.siblings().drop_if([&](ReplicaId from, ReplicaId to, const wire::CenterEnvelope& envelope) {
    return is_cut && envelope.has_store() && (from == ignorant || to == ignorant);
  });
  federation.peers().drop_if([&](ReplicaId /*from*/, ReplicaId to, const wire::PeerEnvelope& envelope) {
    const bool is_join = envelope.round().request().study().has_join();
    joins += is_cut && is_join && to == ignorant ? 1 : 0;
    return is_cut && is_join && to.center == second && to != ignorant;
  });
  federation.submit_everywhere(2);
  federation.outcome(2);
  federation.world().run_for(30s);
  ASSERT_TRUE(federation.replica({second, 0})->store().submission_of(SnapshotId{2}));
  ASSERT_FALSE(federation.replica(ignorant)->store().submission_of(SnapshotId{2}));
  federation.world().after(1min, [&] { is_cut = false; });
  EXPECT_FALSE(assessment_of(federation.run(of_all_outages(2))).outages().empty());
  EXPECT_FALSE(is_cut);
  EXPECT_GT(joins, 0);
}

TEST(Study, ThatWasShownAsDoneIsNeverShownAsFailed) {
  StudiedFederation federation;
  center::StudyOrder order = of_all_outages(1);
  order.set_deadline_ms(30'000);
  const StudyId id = federation.start(asker, order);
  const ReplicaId parted{first, 2};
  std::vector<ReplicaId> others = federation.membership().replicas();
  std::erase(others, parted);
  federation.world().partition({&parted, 1}, others);
  ASSERT_TRUE(federation.ended(asker, id).is_done());
  federation.world().run_for(1min);
  EXPECT_FALSE(federation.ended(parted, id).has_failed());
  federation.world().heal();
  federation.world().run_for(10s);
  EXPECT_TRUE(federation.ended(parted, id).is_done());
}

TEST(Study, IsNotShownAsDoneWhileAMajorityCouldShowItAsFailed) {
  StudiedFederation federation;
  center::StudyOrder order = of_all_outages(1);
  order.set_deadline_ms(30'000);
  const StudyId id = federation.start(asker, order);
  const std::vector<ReplicaId> parted = {{first, 1}, {first, 2}};
  std::vector<ReplicaId> others = federation.membership().replicas();
  std::erase_if(others, [&](ReplicaId each) { return std::ranges::count(parted, each) > 0; });
  federation.world().partition(parted, others);
  federation.world().run_for(1min);
  EXPECT_FALSE(federation.ended(asker, id).is_done());
  EXPECT_TRUE(federation.ended(parted[0], id).has_failed());
}

TEST(Study, NamesTheCenterThatItLacks) {
  for (const auto fault : {&Machine::crash, &Machine::pause}) {
    StudiedFederation federation;
    federation.each_replica_of(third, fault);
    const Study study = federation.run(of_all_outages(1));
    EXPECT_EQ(study.outcome->failure(), peer::STUDY_FAILURE_UNREACHABLE);
    EXPECT_THAT(study.outcome->failed_at(), ElementsAre(3));
  }
  StudiedFederation federation;
  federation.submit(2, first);
  federation.submit(2, third);
  ASSERT_TRUE(federation.outcome(2).has_incomplete());
  const Study study = federation.run(of_all_outages(2));
  EXPECT_EQ(study.outcome->failure(), peer::STUDY_FAILURE_NO_READINGS);
  EXPECT_THAT(study.outcome->failed_at(), ElementsAre(2));
}

TEST(Study, SoonNamesACenterWithoutAMajority) {
  for (const bool are_killed : {true, false}) {
    StudiedFederation federation;
    if (are_killed) {
      federation.machine({third, 0}).crash();
      federation.machine({third, 1}).crash();
    } else {
      federation.part(third);
    }
    center::StudyOrder order = of_all_outages(1);
    order.set_forecast_for_us(microseconds_of(federation.machine(asker).wall_time() + 2h));
    const Duration began = federation.world().elapsed();
    const Study study = federation.run(order);
    EXPECT_EQ(study.outcome->failure(), peer::STUDY_FAILURE_UNREACHABLE);
    EXPECT_THAT(study.outcome->failed_at(), ElementsAre(3));
    EXPECT_LT(federation.world().elapsed() - began, 10s);
  }
}

TEST(Study, GoesRoundAnyOneCutBetweenTwoOtherCenters) {
  StudiedFederation federation;
  for (const ReplicaId one : federation.membership().replicas_of(second)) {
    for (const ReplicaId other : federation.membership().replicas_of(third)) {
      federation.world().partition({&one, 1}, {&other, 1});
      EXPECT_TRUE(federation.run(of_all_outages(1)).is_done());
      federation.world().heal();
    }
  }
}

TEST(Study, IsNoSignThatASnapshotGetsOn) {
  StudiedFederation federation;
  const messaging::Outbox& outbox = federation.replica(asker)->rounds().host().outbox;
  const Instant began = federation.machine(asker).now();
  ASSERT_TRUE(federation.run(of_all_outages(1)).is_done());
  EXPECT_EQ(outbox.stalled_since(began), federation.machine(asker).now() - began);
}

TEST(Study, IsNotDoubledForTakingLong) {
  StudiedFederation federation;
  federation.world().conditions().compute = {3s, 3100ms};
  center::StudyOrder order = of_all_outages(1);
  order.set_all_outages(false);
  EXPECT_TRUE(federation.run(order).is_done());
  EXPECT_EQ(federation.counted("study_joined"), 3);
}

TEST(Study, IsGivenUpIfEveryAttemptIsLost) {
  StudiedFederation federation;
  std::set<std::uint64_t> struck;
  federation.peers().tap([&](ReplicaId, ReplicaId to, const wire::PeerEnvelope& envelope) {
    const peer::Request& request = envelope.round().request();
    if (to.center == second && request.study().has_base() && struck.insert(request.stamp().attempt()).second) {
      federation.world().after({}, [&federation, to] {
        if (std::ranges::all_of(federation.membership().replicas_of(second),
                                [&](ReplicaId id) { return federation.serves(id); })) {
          federation.machine(to).restart();
        }
      });
    }
  });
  federation.world().conditions().compute = {200ms, 201ms};
  EXPECT_EQ(federation.run(of_all_outages(1)).outcome->failure(), peer::STUDY_FAILURE_INTERRUPTED);
}

TEST(Study, EndsAtItsDeadline) {
  StudiedFederation federation;
  center::StudyOrder order = of_all_outages(1);
  order.set_deadline_ms(100);
  EXPECT_EQ(federation.run(order).outcome->failure(), peer::STUDY_FAILURE_LATE);
}

TEST(Study, AllEndWellWhileAMinorityOfEachCenterIsPausedOrCutOff) {
  for (std::uint64_t seed = 1; seed <= 25; ++seed) {
    SCOPED_TRACE(seed);
    StudiedFederation federation(seed);
    const peer::Assessment expected = federation.published(1);
    std::mt19937_64 dice(seed);
    center::StudyOrder order = of_all_outages(1);
    order.set_forecast_for_us(microseconds_of(federation.machine(asker).wall_time() + 2h));
    std::map<ReplicaId, StudyId> started;
    for (const CenterId center : {first, second, third}) {
      const ReplicaId id{center, static_cast<std::uint32_t>(dice() % 3)};
      started[id] = federation.start(id, order);
    }
    for (const CenterId center : {first, second, third}) {
      federation.world().run_for(dice() % 300 * 1ms);
      const ReplicaId victim{center, static_cast<std::uint32_t>(dice() % 3)};
      const std::uint64_t kind = dice() % 5;
      std::vector<ReplicaId> others = federation.membership().replicas();
      std::erase_if(others, [&](ReplicaId id) { return id == victim || (kind < 4 && raw(id.center) != kind); });
      kind == 0 ? federation.machine(victim).pause() : federation.world().partition({&victim, 1}, others);
    }
    federation.world().run_for(dice() % 15'000 * 1ms);
    federation.world().heal();
    for (const ReplicaId id : federation.membership().replicas()) {
      federation.machine(id).resume();
    }
    for (const auto& [id, study] : started) {
      expect_same(assessment_of(federation.ended(id, study)), expected);
    }
  }
}

TEST(Study, IsRightThroughLostMessagesAndRestarts) {
  std::uint64_t begun_again = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    StudiedFederation federation(seed, {.settles = seed % 3 == 0});
    const peer::Assessment expected = federation.published(1);
    const StudyId id = federation.start({first, 1}, of_all_outages(1));
    simulation::Conditions& conditions = federation.world().conditions();
    conditions.loss = conditions.duplication = 0.05;
    conditions.late = 0.01;
    for (int fault = 0; fault < 4; ++fault) {
      const std::uint64_t dice = federation.machine(asker).random();
      federation.world().run_for(dice % 900 * 1ms);
      federation.machine({CenterId(1 + dice % 3), static_cast<std::uint32_t>(1 + dice / 3 % 2)}).restart();
    }
    const Study study = federation.ended(asker, id);
    expect_same(assessment_of(study), expected);
    begun_again += federation.counted("study_conducted_again");
  }
  EXPECT_GT(begun_again, 0);
}

}  // namespace
}  // namespace tieline::study::testing
