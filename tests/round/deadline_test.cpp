// The deadline is neither extended nor cut short by a minority, and a refusal comes in time with the right names.

#include <gmock/gmock.h>

#include "round/phases.hpp"
#include "round/pin.hpp"

namespace tieline::round::testing {
namespace {

using simulation::Machine;
using ::testing::ElementsAre;

constexpr CenterId first{1};
constexpr CenterId second{2};
constexpr CenterId third{3};

TEST(Deadline, IsNotExtendedByAReplicaThatSleptThroughTheSubmission) {
  for (int snapshot = 2; snapshot < 8; ++snapshot) {
    Federation federation(snapshot, {});
    federation.publish(1);
    const ReplicaId sleeper{first, 2};
    std::vector<ReplicaId> others = federation.membership().replicas();
    std::erase(others, sleeper);
    federation.machine(sleeper).pause();
    federation.submit(snapshot, first);
    federation.world().run_for(3s);
    std::ranges::for_each(others, [&](ReplicaId id) { federation.machine(id).crash(); });
    federation.world().run_for(12s);
    std::ranges::for_each(others, [&](ReplicaId id) { federation.machine(id).start(); });
    federation.machine(sleeper).resume();
    ASSERT_TRUE(federation.await_ready(5s));
    federation.submit(snapshot, second);
    federation.submit(snapshot, third);
    EXPECT_TRUE(federation.outcome(snapshot, 4s).has_incomplete()) << snapshot;
  }
}

void expect_no_extension_by_the_sleeper(bool restarts_again) {
  for (int snapshot = 2; snapshot < 5; ++snapshot) {
    Federation federation(snapshot, {});
    federation.publish(1);
    const ReplicaId emptied{first, 0};
    const ReplicaId witness{first, 1};
    const ReplicaId sleeper{first, 2};
    federation.machine(sleeper).pause();
    federation.submit(snapshot, first);
    federation.world().run_for(3s);
    federation.machine(emptied).crash();
    federation.machine(witness).crash();
    federation.each_replica_of(second, &Machine::crash);
    federation.each_replica_of(third, &Machine::crash);
    federation.world().run_for(12s);
    federation.machine(sleeper).resume();
    federation.world().run_for(100ms);
    federation.lose_disk(emptied);
    federation.machine(emptied).start();
    federation.each_replica_of(second, &Machine::start);
    federation.each_replica_of(third, &Machine::start);
    federation.world().run_for(1s);
    if (restarts_again) {
      federation.world().run_for(1s);
      federation.machine(emptied).restart();
    }
    federation.machine(witness).start();
    ASSERT_TRUE(federation.await_ready(5s));
    federation.submit(snapshot, second);
    federation.submit(snapshot, third);
    EXPECT_TRUE(federation.outcome(snapshot, 4s).has_incomplete()) << snapshot;
  }
}

TEST(Deadline, IsNotExtendedByAnEmptyDiskThatFirstAsksTheReplicaThatSlept) {
  expect_no_extension_by_the_sleeper(false);
}

TEST(Deadline, NorIfThatIsRestartedBeforeItHasCaughtUp) {
  expect_no_extension_by_the_sleeper(true);
}

TEST(Deadline, IsTakenFromItsSiblingsByAReplicaThatWakesToAnOldWrite) {
  Federation federation(1, {});
  federation.publish(1);
  const ReplicaId sleeper{first, 2};
  federation.machine(sleeper).pause();
  federation.submit(3, first);
  federation.world().run_for(5s);
  federation.machine(sleeper).resume();
  federation.world().run_for(2s);
  EXPECT_GT(federation.replica(sleeper)->store().age_of(SnapshotId{3}), 6500ms);
  federation.cut_off(first);
  federation.world().run_for(3200ms);
  EXPECT_TRUE(federation.replica(sleeper)->rounds().pending(SnapshotId{3}).value_or(Pending()).overdue);
}

TEST(Deadline, IsNotCutShortByReplicasThatStartWithAFastClock) {
  Federation federation(1, {.centers = 5});
  federation.publish(1);
  // The first four to combine it are of different centers, and none is of the last.
  int snapshot = 1;
  std::vector<ReplicaId> wrong;
  for (std::set<CenterId> centers; centers.size() < 4 || centers.contains(CenterId{5});) {
    wrong = rendezvous_order(SnapshotId(++snapshot), federation.membership());
    wrong.resize(4);
    centers.clear();
    std::ranges::transform(wrong, std::inserter(centers, centers.end()), &ReplicaId::center);
  }
  for (const ReplicaId id : wrong) {
    federation.submit(snapshot, id.center);
  }
  federation.world().run_for(500ms);
  for (const ReplicaId id : wrong) {
    federation.machine(id).jump_wall_clock(2min);
    federation.machine(id).restart();
  }
  federation.world().run_for(6s);
  federation.submit(snapshot, CenterId{5});
  EXPECT_TRUE(federation.outcome(snapshot).has_published());
}

TEST(Deadline, IsNotCutShortAtAReplicaWhoseSlowClockIsCorrected) {
  Federation federation(1, {});
  const ReplicaId slow{first, 2};
  federation.machine(slow).crash();
  federation.submit(1, first);
  federation.world().run_for(1s);
  federation.machine(slow).jump_wall_clock(-2min);
  federation.machine(slow).start();
  ASSERT_TRUE(federation.await_ready(1s));
  federation.machine(slow).jump_wall_clock(2min);
  EXPECT_LT(federation.replica(slow)->store().age_of(SnapshotId{1}), 3s);
}

TEST(Deadline, NamesAnAbsentCenterThoughAllOthersHaveStartedSince) {
  for (const auto& [dark_from, dark_for] : {std::pair(1s, 12s), std::pair(8s, 0s)}) {
    Federation federation(1, {});
    federation.each_replica_of(third, &Machine::crash);
    federation.submit(1, first);
    federation.submit(1, second);
    federation.world().run_for(dark_from);
    for (std::uint32_t index = 0; index < 3; ++index) {
      for (const CenterId center : {first, second}) {
        federation.machine({center, index}).crash();
        federation.world().after(dark_for,
                                 [&federation, center, index] { federation.machine({center, index}).start(); });
        federation.world().run_for(200ms);
      }
    }
    const peer::Incomplete refusal = federation.outcome(1, 120s).incomplete();
    EXPECT_EQ(refusal.reason(), peer::REASON_UNREACHABLE);
    EXPECT_THAT(refusal.missing_centers(), ElementsAre(raw(third)));
  }
}

TEST(Deadline, NamesAllThatABlackoutKeptFromIt) {
  Federation federation(1, {});
  spread_out(federation);
  federation.submit_everywhere(1);
  federation.on_first(base_case.match(), [&](const auto&...) {
    for (const CenterId center : {first, second, third}) {
      federation.world().after({}, [&federation, center] { federation.each_replica_of(center, &Machine::crash); });
    }
  });
  federation.world().run_for(12s);
  for (const CenterId center : {first, second, third}) {
    federation.each_replica_of(center, &Machine::start);
  }
  const peer::Incomplete refusal = federation.outcome(1).incomplete();
  EXPECT_EQ(refusal.unfinished(), peer::STAGE_BASE_CASE);
  EXPECT_THAT(refusal.missing_centers(), ElementsAre(1, 2, 3));
}

TEST(Deadline, NamesTheCenterThatWasCutOffWithAnEarlySubmission) {
  for (int snapshot = 1; snapshot < 9; ++snapshot) {
    Federation federation(snapshot, {});
    federation.cut_off(third);
    federation.submit(snapshot, third);
    federation.world().run_for(13s);
    federation.submit(snapshot, first);
    federation.submit(snapshot, second);
    federation.world().run_for(100ms);
    federation.world().heal();
    if (snapshot % 2 == 0) {  // One link comes back later than the other.
      federation.world().partition(federation.membership().replicas_of(third),
                                   federation.membership().replicas_of(second));
      federation.world().after(2s, [&] { federation.world().heal(); });
    }
    EXPECT_THAT(federation.outcome(snapshot).incomplete().missing_centers(), ElementsAre(raw(third)));
  }
}

TEST(Deadline, NamesTheCentersThatWerePausedBesideAnEarlySubmission) {
  Federation federation(1, {});
  federation.each_replica_of(first, &Machine::pause);
  federation.each_replica_of(second, &Machine::pause);
  federation.submit(1, third);
  federation.world().run_for(13s);
  federation.each_replica_of(first, &Machine::resume);
  federation.each_replica_of(second, &Machine::resume);
  federation.submit(1, first);
  federation.submit(1, second);
  EXPECT_THAT(federation.outcome(1).incomplete().missing_centers(), ElementsAre(raw(first), raw(second)));
}

/// The first center restarts while the others hang, so their links return only some time after they wake.
TEST(Deadline, DoesNotNameACenterThatRestartedBesidePausedOnes) {
  for (const Duration wake_at : {8'500ms, 16'000ms}) {
    for (int snapshot = 1; snapshot < 5; ++snapshot) {
      Federation federation(snapshot, {});
      federation.submit(snapshot, first);
      federation.submit(snapshot, second);
      federation.world().run_for(400ms);
      federation.each_replica_of(second, &Machine::pause);
      federation.each_replica_of(third, &Machine::pause);
      federation.world().run_for(wake_at - 2'400ms);
      federation.cut_off(first);
      federation.each_replica_of(first, &Machine::restart);
      federation.world().run_for(2s);
      federation.each_replica_of(second, &Machine::resume);
      federation.each_replica_of(third, &Machine::resume);
      federation.world().after(2'300ms, [&] { federation.world().heal(); });
      const peer::Record record = federation.outcome(snapshot);
      ASSERT_TRUE(record.has_incomplete());
      EXPECT_THAT(record.incomplete().missing_centers(), ::testing::Not(::testing::Contains(raw(first))))
          << "woken after " << wake_at / 1ms << " ms";
    }
  }
}

TEST(Deadline, DoesNotNameTheHalfThatStayedTogether) {
  Federation federation(1, {.centers = 4});
  federation.cut_off(first);
  federation.cut_off(second);
  federation.submit_everywhere(1);
  federation.world().run_for(13s);
  federation.world().heal();
  EXPECT_THAT(federation.outcome(1).incomplete().missing_centers(), ElementsAre(raw(first), raw(second)));
}

TEST(Deadline, IsNotCutShortByAReplicaWithAFastClockThatReachesOnlyItsSiblings) {
  Federation federation(1, {});
  const ReplicaId wrong{first, 2};
  federation.submit(1, first);
  federation.world().run_for(500ms);
  federation.machine(wrong).jump_wall_clock(2min);
  federation.machine(wrong).restart();
  federation.world().run_for(1ms);
  ASSERT_TRUE(federation.await_ready(1s));
  for (const CenterId center : {second, third}) {
    federation.world().partition(std::span(&wrong, 1), federation.membership().replicas_of(center));
  }
  federation.world().run_for(5s);
  federation.submit(1, second);
  federation.submit(1, third);
  EXPECT_TRUE(federation.outcome(1).has_published());
}

TEST(Deadline, IsKeptForHundredsOfSnapshotsAtOnce) {
  constexpr int backlog = 600;
  Federation federation(1, {.deadline = 2s});
  spread_out(federation);
  for (int snapshot = 1; snapshot <= backlog; ++snapshot) {
    federation.submit(snapshot, first);
  }
  federation.world().run_for(2s + 4s);
  for (int snapshot = 1; snapshot <= backlog; ++snapshot) {
    ASSERT_THAT(federation.outcome(snapshot, {}).incomplete().missing_centers(), ElementsAre(2, 3)) << snapshot;
  }
}

TEST(Deadline, AnIdBelowTheLatestThatOneCenterSubmitsIsSupersededInTime) {
  Federation federation(1, {.centers = 8, .buses = 240});
  federation.publish(1000);
  int snapshot = 1;
  while (std::ranges::count(
             std::span<const ReplicaId>(rendezvous_order(SnapshotId(snapshot), federation.membership())).first(14),
             first, &ReplicaId::center) > 0) {
    ++snapshot;
  }
  federation.submit(snapshot, first);
  EXPECT_EQ(federation.outcome(snapshot, 3s).incomplete().reason(), peer::REASON_SUPERSEDED);
}

}  // namespace
}  // namespace tieline::round::testing
