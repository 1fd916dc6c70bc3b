// What a center has told its clients alone, and what the ledger records of the same snapshot.

#include <gmock/gmock.h>

#include "round/phases.hpp"

namespace tieline::round::testing {
namespace {

using simulation::Machine;
using ::testing::Contains;
using ::testing::ElementsAre;

constexpr auto deadline = 4s;
constexpr CenterId first{1};
constexpr CenterId lone{2};
constexpr CenterId third{3};

void expect_one_reason(Federation& federation, int snapshot) {
  ASSERT_TRUE(federation.world().run_until([&] { return federation.refused_alone(snapshot, lone); }, 20s));
  federation.world().run_for(1s);
  const peer::Record record = federation.outcome(snapshot);
  ASSERT_TRUE(record.has_incomplete());
  for (const ReplicaId id : federation.membership().replicas_of(lone)) {
    const Pending told = federation.replica(id)->rounds().pending(SnapshotId(snapshot)).value_or(Pending());
    ASSERT_TRUE(told.refused);
    EXPECT_EQ(peer::Reason_Name(told.reason()), peer::Reason_Name(record.incomplete().reason()))
        << "a refusal changes its reason";
  }
}

/// Where a lone center cannot know the reason, it says `unreachable` until it has the record, and the record from then
/// on.
void expect_provisional_reason(Federation& federation, peer::Reason recorded) {
  ASSERT_TRUE(federation.world().run_until([&] { return federation.refused_alone(1, lone); }, 20s));
  federation.world().run_for(1s);
  EXPECT_EQ(federation.outcome(1).incomplete().reason(), recorded);
  const std::vector<ReplicaId> replicas = federation.membership().replicas_of(lone);
  for (const ReplicaId id : replicas) {
    const Pending told = federation.replica(id)->rounds().pending(SnapshotId{1}).value_or(Pending());
    EXPECT_TRUE(told.refused && told.overdue);
    EXPECT_EQ(told.reason(), peer::REASON_UNREACHABLE);
  }
  federation.world().heal();
  federation.world().run_for(5s);
  for (const ReplicaId id : replicas) {
    EXPECT_FALSE(federation.replica(id)->rounds().pending(SnapshotId{1}));
    const auto entry = federation.replica(id)->ledger().outcome(SnapshotId{1});
    EXPECT_TRUE(entry && entry->record.incomplete().reason() == recorded);
  }
}

TEST(LoneRefusal, KeepsItsReasonIfTheCutComesJustBeforeTheDeadline) {
  for (int step = 0; step < 16; ++step) {
    SCOPED_TRACE(step);
    const Duration before = step * 60ms;
    const Duration one_way = step % 2 == 0 ? 100ms : 20ms;
    Federation federation(1, {.deadline = deadline});
    federation.world().conditions().between_centers = {one_way, one_way};
    federation.publish(1);
    federation.submit(2, first);
    federation.submit(2, lone);
    federation.world().run_for(deadline - before);
    federation.cut_off(lone);
    EXPECT_THAT(federation.outcome(2, before + 4s).incomplete().missing_centers(), ElementsAre(2, 3));
    expect_one_reason(federation, 2);
  }
}

// Snapshot 2 is in hand until its deadline. Then the side that has all announcements of 4 takes that, and drops 3.
TEST(LoneRefusal, KeepsItsReasonIfOnlyOneSideOfTheCutHasTakenAHigherSnapshot) {
  using Side = std::vector<CenterId>;
  for (const auto& [early, late] : {std::pair(Side{lone}, Side{first, third}), {Side{first, third}, Side{lone}}}) {
    SCOPED_TRACE(early.size());
    Federation federation(1, {.deadline = deadline});
    const auto submit = [&](const Side& side, std::initializer_list<int> snapshots) {
      for (const int snapshot : snapshots) {
        std::ranges::for_each(side, [&](CenterId center) { federation.submit(snapshot, center); });
        federation.world().run_for(200ms);
      }
    };
    federation.publish(1);
    submit(early, {2});
    federation.world().run_for(2s);
    submit(early, {3, 4});
    federation.cut_off(lone);
    submit(late, {2, 3, 4});
    expect_one_reason(federation, 3);
    EXPECT_THAT(federation.outcome(3).incomplete().missing_centers(), ElementsAre(raw(lone)));
  }
}

TEST(LoneRefusal, IsProvisionalAfterACutThatFollowsTheAnnouncement) {
  Federation federation(1, {.deadline = deadline});
  federation.submit(1, lone, 31s);
  federation.world().run_for(1s);
  federation.cut_off(lone);
  federation.submit(1, first);
  federation.submit(1, third);
  expect_provisional_reason(federation, peer::REASON_MEASUREMENTS_APART);
}

TEST(LoneRefusal, TakesThePlaceOfAProposalThatStillWaits) {
  Federation federation(1, {.deadline = deadline});
  federation.submit(1, first);
  federation.submit(1, lone);
  federation.world().run_for(deadline - 1s);
  federation.peers().drop_if([](ReplicaId, ReplicaId, const auto& sent) { return sent.ledger().has_prepare(); });
  ASSERT_FALSE(federation.outcome(1, 3s).has_incomplete());
  federation.cut_off(first);
  federation.cut_off(lone);
  federation.world().run_for(4s);
  ASSERT_TRUE(federation.refused_alone(1, lone));
  federation.peers().drop_if({});
  federation.world().heal();
  EXPECT_EQ(federation.outcome(1).incomplete().reason(), peer::REASON_UNREACHABLE);
  EXPECT_THAT(federation.outcome(1).incomplete().missing_centers(), ElementsAre(3));
}

TEST(LoneRefusal, IsProvisionalAfterACutThatFollowsTheTestimony) {
  Federation federation(1, {.replicas = 1, .deadline = deadline});
  spread_out(federation);
  federation.submit(1, first);
  federation.world().run_for(1s);
  federation.submit(1, lone);
  federation.on_first(
      [](ReplicaId from, ReplicaId to, const auto& sent) {
        return from.center == lone && to.center != lone && sent.has_timeout_report();
      },
      [&](ReplicaId, ReplicaId, const auto&) { federation.world().after(30ms, [&] { federation.cut_off(lone); }); });
  expect_provisional_reason(federation, peer::REASON_LATE);
}

/// The first center survives, refuses alone and restarts. One that was paused wakes before the dead one returns.
void pause_one_and_kill_one(Federation& federation) {
  federation.submit(1, lone);
  federation.world().run_for(500ms);
  federation.each_replica_of(lone, &Machine::pause);
  federation.each_replica_of(third, &Machine::crash);
  federation.submit(1, first);
  ASSERT_TRUE(federation.world().run_until([&] { return federation.refused_alone(1, first); }, 10s));
  federation.world().run_for(100ms);
  federation.each_replica_of(first, &Machine::restart);
  federation.world().run_for(1s);
  federation.each_replica_of(lone, &Machine::resume);
}

TEST(LoneRefusal, DoesNotExcuseACenterThatWasPaused) {
  for (const std::uint32_t replicas : {1U, 3U}) {
    for (const Duration later : {0ms, 500ms, 1500ms, 4000ms}) {
      SCOPED_TRACE(::testing::Message() << replicas << " replicas, " << ms(later) << " ms");
      Federation federation(1, {.replicas = replicas, .deadline = deadline});
      pause_one_and_kill_one(federation);
      federation.world().run_for(later);
      federation.each_replica_of(third, &Machine::start);
      EXPECT_THAT(federation.outcome(1).incomplete().missing_centers(), ElementsAre(2, 3));
    }
  }
}

TEST(LoneRefusal, AfterAPowerCutAcrossTheDeadlineNamesOnlyTheCenterThatIsAway) {
  Federation federation(1, {.deadline = deadline});
  federation.each_replica_of(third, &Machine::crash);
  federation.submit(1, first);
  federation.submit(1, lone);
  federation.world().run_for(1s);
  for (const CenterId center : {first, lone}) {
    federation.each_replica_of(center, &Machine::crash);
  }
  federation.world().run_for(deadline);
  for (const CenterId center : {first, lone}) {
    federation.each_replica_of(center, &Machine::start);
  }
  const auto has_resumed = [&] { return federation.replica({lone, 0})->rounds().pending(SnapshotId{1}).has_value(); };
  ASSERT_TRUE(federation.world().run_until(has_resumed, 30s));
  federation.peers().drop_if([](ReplicaId, ReplicaId, const auto& sent) { return sent.has_ledger(); });
  ASSERT_TRUE(federation.world().run_until([&] { return federation.refused_alone(1, lone); }, 30s));
  federation.world().run_for(1s);
  for (const ReplicaId id : federation.membership().replicas_of(lone)) {
    EXPECT_THAT(federation.replica(id)->rounds().pending(SnapshotId{1}).value().missing, ElementsAre(third));
  }
}

TEST(LoneRefusal, NamesAPausedCenterThoughItHasRestartedToo) {
  Federation federation(1, {.deadline = deadline});
  pause_one_and_kill_one(federation);
  ASSERT_TRUE(federation.world().run_until([&] { return federation.refused_alone(1, lone); }, 10s));
  federation.world().run_for(100ms);
  federation.each_replica_of(lone, &Machine::restart);
  federation.each_replica_of(third, &Machine::start);
  ASSERT_THAT(federation.outcome(1).incomplete().missing_centers(), Contains(3));
  EXPECT_THAT(federation.outcome(1).incomplete().missing_centers(), Contains(2)) << "a paused center is left out";
}

}  // namespace
}  // namespace tieline::round::testing
