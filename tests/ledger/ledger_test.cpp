#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>

#include "ledger/cluster.hpp"
#include "ledger/rows.hpp"

namespace tieline::ledger {
namespace {

using namespace std::chrono_literals;
using Message = peer::LedgerMessage;

/// A cluster in which everyone is enrolled, and which must end with every promise kept.
class Running : public Cluster {
 public:
  explicit Running(const std::vector<std::uint32_t>& shape, std::uint64_t seed = 1) : Cluster(seed, shape) {
    start_all();
    EXPECT_TRUE(settle(1s));
    world().run_for(100ms);
  }
  Running(const Running&) = delete;
  Running& operator=(const Running&) = delete;
  ~Running() { EXPECT_EQ(violation(), ""); }

  /// How many entries the records add, when one replica proposes them in order.
  std::size_t entries_added_by(const std::vector<peer::Record>& records) {
    const std::size_t before = history().size();
    for (const peer::Record& record : records) {
      ledger(everyone().front()).propose(record);
    }
    world().run_for(1s);
    return history().size() - before;
  }
};

TEST(Rules, ASnapshotHasOneOutcome) {
  Running cluster({3});
  EXPECT_EQ(cluster.entries_added_by({published(1), incomplete(1), incomplete(2), published(2)}), 2);
  EXPECT_EQ(cluster.entries_added_by({published(1, "another pin"), published(2)}), 0);
  EXPECT_TRUE(cluster.ledger(replica(1, 2)).outcome(SnapshotId{1})->record.has_published());
  EXPECT_TRUE(cluster.ledger(replica(1, 2)).outcome(SnapshotId{2})->record.has_incomplete());
  EXPECT_FALSE(cluster.ledger(replica(1, 2)).outcome(SnapshotId{3}));
}

TEST(Rules, OnlyPublishingMovesTheMark) {
  Running cluster({3});
  EXPECT_EQ(cluster.entries_added_by({incomplete(9000), published(5)}), 2);
  EXPECT_EQ(cluster.entries_added_by({published(4)}), 0);
  EXPECT_EQ(cluster.entries_added_by({incomplete(4)}), 1);
  EXPECT_EQ(cluster.ledger(replica(1, 1)).latest_published()->record.published().snapshot(), 5);
}

TEST(Rules, AModelIsRegisteredOnce) {
  Running cluster({3});
  EXPECT_EQ(cluster.entries_added_by({model_registered(1, "a"), model_registered(1, "a"), model_registered(2, "a")}),
            2);
  EXPECT_EQ(cluster.entries_added_by({model_registered(1, "a"), peer::Record()}), 0);
}

TEST(Quorum, IsAMajorityOfReplicasInAMajorityOfCenters) {
  Running cluster({5, 3, 1});
  std::ranges::for_each(cluster.membership().replicas_of(CenterId{1}), [&](auto id) { cluster.machine(id).pause(); });
  cluster.machine(replica(2, 0)).pause();
  EXPECT_TRUE(cluster.publish(replica(3, 0), 1));  // Three replicas of nine.
  cluster.machine(replica(2, 1)).pause();
  cluster.machine(replica(1, 0)).resume();
  cluster.machine(replica(1, 1)).resume();
  EXPECT_FALSE(cluster.publish(replica(3, 0), 2));  // Four, but only one center.
}

TEST(Quorum, OfTwoCentersIsBoth) {
  Running cluster({3, 3});
  cluster.world().partition(cluster.membership().replicas_of(CenterId{1}),
                            cluster.membership().replicas_of(CenterId{2}));
  EXPECT_FALSE(cluster.publish(replica(1, 0), 1));
  cluster.world().heal();
  EXPECT_TRUE(cluster.publish(replica(1, 0), 1));
}

/// When the proposer knows the decision, and when all do. A sync takes 3 ms.
std::pair<Duration, Duration> times_of_a_prepared_proposal(Duration hop) {
  Running cluster(std::vector<std::uint32_t>(14, 3));
  simulation::Conditions& conditions = cluster.world().conditions();
  conditions.within_center = conditions.between_centers = {hop, hop};
  conditions.sync = {3ms, 3ms};
  cluster.ledger(replica(4, 1)).prepare();
  cluster.world().run_for(20s);
  const Duration began = cluster.world().elapsed();
  EXPECT_TRUE(cluster.publish(replica(4, 1), 1));
  const Duration at_proposer = cluster.world().elapsed() - began;
  EXPECT_TRUE(cluster.settle(1s));
  return {at_proposer, cluster.world().elapsed() - began};
}

TEST(Cost, APreparedProposalTakesOneRoundTripOneSyncAndOneBroadcast) {
  EXPECT_EQ(times_of_a_prepared_proposal(4ms), (std::pair<Duration, Duration>(11ms, 15ms)));
}

TEST(Cost, AcrossAWideAreaAllKnowTheDecisionAsSoonAsItsProposer) {
  EXPECT_EQ(times_of_a_prepared_proposal(10ms), (std::pair<Duration, Duration>(23ms, 23ms)));
}

TEST(Cost, AnIdleReplicaSendsOneSmallMessageASecond) {
  Running cluster({3, 3, 3});
  cluster.ledger(replica(1, 0)).prepare();
  cluster.world().run_for(1s);
  std::size_t messages = 0;
  cluster.network().tap([&](ReplicaId, ReplicaId, const Message& message) {
    ++messages;
    EXPECT_LT(message.ByteSizeLong(), 64);
  });
  cluster.world().run_for(100s);
  EXPECT_EQ(messages, 9 * 100);
}

TEST(Cost, MemoryDoesNotGrowWithTheLog) {
  Running cluster({1});
  for (std::uint64_t snapshot = 1; snapshot <= 10'000; ++snapshot) {
    ASSERT_TRUE(cluster.publish(replica(1, 0), snapshot));
  }
  cluster.world().run_for(2s);
  const std::size_t while_running = mallinfo2().uordblks;
  cluster.crash_all();
  EXPECT_LT(while_running, mallinfo2().uordblks + 100'000);
}

TEST(Cost, FortyTwoProposersAcrossAContinentTakeTurns) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Running cluster(std::vector<std::uint32_t>(14, 3), seed);
    cluster.world().conditions().between_centers = {40ms, 50ms};
    const std::size_t wanted = cluster.history().size() + 14;
    for (const ReplicaId id : cluster.everyone()) {
      cluster.ledger(id).propose(model_registered(raw(id.center), "model"));
    }
    // Unopposed, a record takes two round trips of 90 ms.
    EXPECT_TRUE(cluster.world().run_until([&] { return cluster.history().size() == wanted; }, 14 * 2 * 180ms));
  }
}

TEST(CatchUp, AReplicaThatMissedTheLastDecisionLearnsItUnasked) {
  Running cluster(std::vector<std::uint32_t>(14, 3));
  cluster.world().partition(cluster.membership().replicas_of(CenterId{9}), cluster.everyone());
  ASSERT_TRUE(cluster.publish(replica(1, 0), 1));
  cluster.world().run_for(1s);
  cluster.world().heal();
  EXPECT_TRUE(cluster.settle(4s));
}

TEST(CatchUp, OnRequestTakesOneRoundTrip) {
  Running cluster({3, 3, 3});
  cluster.world().cut(replica(1, 0), replica(2, 2));
  ASSERT_TRUE(cluster.publish(replica(1, 0), 1));
  cluster.world().run_for(5ms);
  ASSERT_FALSE(cluster.settled());
  cluster.ledger(replica(2, 2)).catch_up();
  EXPECT_TRUE(cluster.settle(4ms));
}

TEST(CatchUp, AnEmptyDiskCopiesALongLogInBatches) {
  Running cluster({3});
  for (std::uint64_t snapshot = 1; snapshot < 10'000; ++snapshot) {
    cluster.ledger(replica(1, 0)).propose(published(snapshot));
  }
  ASSERT_TRUE(cluster.publish(replica(1, 0), 10'000, 100s));
  std::size_t batches = 0;
  cluster.network().tap(
      [&](ReplicaId, ReplicaId, const Message& message) { batches += message.has_entries() ? 1 : 0; });
  cluster.swap_disk(replica(1, 1));
  cluster.start_all();
  ASSERT_TRUE(cluster.settle(1s));
  EXPECT_LT(batches, 60);
  cluster.audit(replica(1, 1));
}

TEST(Faults, ARecordThatOnlyItsDeadProposerKnewIsFinishedByTheAcceptors) {
  Running cluster({3});
  cluster.network().drop_if([](ReplicaId, ReplicaId, const Message& message) { return message.has_entries(); });
  ASSERT_TRUE(cluster.publish(replica(1, 0), 1));
  cluster.machine(replica(1, 0)).crash();
  cluster.network().drop_if({});
  EXPECT_TRUE(cluster.settle(3s));
}

TEST(Faults, ADecisionIsNotTakenForAProposalThatLost) {
  Running cluster({5});
  const ReplicaId misled = replica(1, 4);
  const ReplicaId loser = replica(1, 0);
  cluster.network().drop_if([&](ReplicaId from, ReplicaId to, const Message& message) {
    return (message.has_accept() && (from == loser) != (to == misled)) || (from == misled && message.has_promised());
  });
  ASSERT_FALSE(cluster.publish(loser, 1, 50ms));
  cluster.machine(loser).crash();
  ASSERT_TRUE(cluster.publish(replica(1, 1), 2, 500ms));
  ASSERT_TRUE(cluster.settle(10ms));
  EXPECT_FALSE(cluster.ledger(misled).outcome(SnapshotId{1}));
}

TEST(Faults, AFullDiskCastsNoVoteButKeepsLearning) {
  Running cluster({3});
  cluster.machine(replica(1, 2)).disk().set_full(true);
  ASSERT_TRUE(cluster.publish(replica(1, 0), 1));
  EXPECT_TRUE(cluster.settle(1s));
  cluster.machine(replica(1, 1)).crash();
  EXPECT_FALSE(cluster.publish(replica(1, 0), 2));
  cluster.machine(replica(1, 2)).disk().set_full(false);
  EXPECT_TRUE(cluster.publish(replica(1, 0), 2));
  cluster.world().run_for(100ms);
  cluster.machine(replica(1, 2)).restart();
  cluster.audit(replica(1, 2));
}

TEST(Faults, AReplicaThatLostItsVoteWithItsDiskCannotHelpToDecideTheSlotAgain) {
  Cluster cluster(1, {3});
  const std::array knows{replica(1, 0)};
  const ReplicaId forgets = replica(1, 1);
  const std::array missed{replica(1, 2)};
  cluster.start_all();
  ASSERT_TRUE(cluster.settle(5s));
  cluster.world().partition(missed, cluster.everyone());
  ASSERT_TRUE(cluster.publish(knows[0], 1));

  cluster.swap_disk(forgets);
  cluster.world().heal();
  cluster.world().partition(knows, cluster.everyone());
  cluster.machine(forgets).start();
  cluster.ledger(missed[0]).propose(published(2));
  cluster.world().run_for(3 * Cluster::grace);
  ASSERT_EQ(cluster.violation(), "");

  cluster.world().heal();
  EXPECT_TRUE(cluster.publish(missed[0], 2, 10s));
  EXPECT_EQ(cluster.violation(), "");
}

TEST(Faults, ALateHelloFromADeadBootUnseatsNobody) {
  Running cluster({5});
  std::optional<Message> hello;
  cluster.network().tap([&](ReplicaId from, ReplicaId, const Message& message) {
    if (!hello && from == replica(1, 4) && message.has_hello()) {
      hello = message;
    }
  });
  for (int restart = 0; restart < 2; ++restart) {
    cluster.machine(replica(1, 4)).restart();
    ASSERT_TRUE(cluster.settle(1s));
  }
  cluster.world().cut(replica(1, 4), replica(1, 0));
  cluster.machine(replica(1, 0)).restart();
  cluster.network().inject(replica(1, 4), replica(1, 0), hello.value());
  const std::size_t before = cluster.history().size();
  ASSERT_TRUE(cluster.settle(1s));
  EXPECT_EQ(cluster.history().at(before).record.joined().boots_size(), 1);
}

TEST(Faults, ARecordIsNotProposedAfterItsTime) {
  Running cluster({3});
  const std::array alone{replica(1, 0)};
  cluster.world().partition(alone, cluster.everyone());
  cluster.ledger(alone[0]).propose(published(1), cluster.machine(alone[0]).now() + 30s);
  cluster.ledger(alone[0]).propose(model_registered(1, "model"));
  cluster.world().run_for(45s);
  cluster.world().heal();
  cluster.world().run_for(5s);
  EXPECT_TRUE(cluster.history().back().record.has_model_registered());
  EXPECT_FALSE(cluster.ledger(alone[0]).outcome(SnapshotId{1}));
}

TEST(Faults, NoSealFromBeforeARecoveryIsPublished) {
  Running cluster({3, 3});
  Ledger& ledger = cluster.ledger(replica(1, 0));
  peer::Record record = published(1);
  peer::SealedArea& area = *record.mutable_published()->add_areas();
  area.set_center(2);
  area.set_sealed_after_slot(ledger.position());
  peer::Absence recovery;
  recovery.set_recovers(true);
  cluster.ledger(replica(2, 1)).declare(recovery);
  cluster.world().run_for(1s);
  ledger.propose(record);
  cluster.world().run_for(1s);
  EXPECT_FALSE(ledger.outcome(SnapshotId{1}));
  area.set_sealed_after_slot(ledger.position());
  ledger.propose(record);
  cluster.world().run_for(1s);
  EXPECT_TRUE(ledger.outcome(SnapshotId{1}));
}

TEST(Faults, AFailureInEveryCenterIsDeclaredInFewRecordsThatOutliveARestart) {
  Running cluster(std::vector<std::uint32_t>(14, 3));
  const std::size_t before = cluster.history().size();
  peer::Absence absence;
  absence.add_excused(2);
  for (const ReplicaId id : cluster.everyone()) {
    if (id.index < 2) {
      cluster.ledger(id).declare(absence);
    }
  }
  cluster.world().run_for(1s);
  EXPECT_LE(cluster.history().size() - before, 2);
  cluster.machine(replica(1, 0)).restart();
  for (const ReplicaId id : cluster.everyone()) {
    EXPECT_EQ(cluster.ledger(replica(1, 0)).declared(id).excused_size(), id.index < 2 ? 1 : 0);
  }
}

TEST(Faults, StrangersOtherFormatsAndOtherHistoriesAreRefused) {
  Running cluster({3});
  const Entry last = cluster.history().back();
  Message sound;
  sound.set_format(1);
  sound.set_protocol(first_protocol);
  sound.set_position(last.slot + 1);
  sound.mutable_entries()->set_first_slot(last.slot + 1);
  *sound.mutable_entries()->add_records() = published(1);
  sound.mutable_entries()->set_last_chain(Digest::of(last.chain.bytes() + published(1).SerializeAsString()).bytes());
  Message other_format = sound;
  other_format.set_format(2);
  Message other_history = sound;
  other_history.mutable_entries()->set_last_chain(last.chain.bytes());

  cluster.network().inject(replica(2, 0), replica(1, 0), sound);
  cluster.network().inject(replica(1, 3), replica(1, 0), sound);
  cluster.network().inject(replica(1, 1), replica(1, 0), other_format);
  cluster.network().inject(replica(1, 2), replica(1, 0), other_history);
  EXPECT_EQ(cluster.world().counted("ledger_message_refused"), 4);
  EXPECT_EQ(cluster.history().size(), last.slot);
  cluster.network().inject(replica(1, 1), replica(1, 0), sound);
  EXPECT_EQ(cluster.history().size(), last.slot + 1);
}

TEST(FaultsDeathTest, ADamagedEntryIsNeverServed) {
  Running cluster({1});
  auto image = cluster.machine(replica(1, 0)).disk().image();
  image.rows.at(entry_key(1)).back() ^= 1;
  cluster.swap_disk(replica(1, 0), image);
  cluster.start_all();
  EXPECT_DEATH(static_cast<void>(cluster.ledger(replica(1, 0)).entries(0, 1)), "empty this replica's data folder");
}

TEST(Promise, ReportsALaterRecordThanTheOneThatItsProposerHas) {
  using std::chrono::seconds;
  Cluster cluster(1, {1, 1, 1});
  const ReplicaId outvoted = replica(1, 0);
  const ReplicaId winner = replica(2, 0);
  cluster.start_all();
  ASSERT_TRUE(cluster.settle(seconds(10)));
  cluster.network().drop_if([&](ReplicaId from, ReplicaId to, const peer::LedgerMessage& message) {
    return from != to && message.has_accept();
  });
  cluster.ledger(outvoted).propose(published(1, "accepted by its proposer alone"));
  cluster.world().run_for(seconds(1));
  cluster.network().drop_if([&](ReplicaId from, ReplicaId to, const peer::LedgerMessage& message) {
    return from != to && (from == outvoted || to == outvoted || message.has_entries());
  });
  cluster.ledger(winner).propose(published(1, "chosen"));
  ASSERT_TRUE(
      cluster.world().run_until([&] { return cluster.ledger(winner).outcome(SnapshotId{1}).has_value(); }, seconds(5)));
  // The third replica must not finish the slot itself.
  cluster.network().drop_if([&](ReplicaId from, ReplicaId to, const peer::LedgerMessage& message) {
    return from == winner || to == winner || (from != outvoted && message.has_prepare());
  });
  cluster.world().run_for(seconds(10));
  const std::optional<Entry> outcome = cluster.ledger(outvoted).outcome(SnapshotId{1});
  ASSERT_TRUE(outcome);
  EXPECT_EQ(outcome->record.published().pin(), "chosen");
  EXPECT_EQ(cluster.violation(), "");
}

}  // namespace
}  // namespace tieline::ledger
