// Snapshots that are under way when the ledger is out of reach, or when a center starts without one of its replicas.

#include <gtest/gtest.h>

#include "round/federation.hpp"
#include "round/pin.hpp"

namespace tieline::round::testing {
namespace {

using simulation::Machine;

constexpr CenterId restarting{2};

// The seal was on replicas 0 and 1 alone. Replica 0 loses it, and recovers beside replica 2 while 1 is dead.
TEST(RoundRecovery, ASealThatOnlyAnAbsentReplicaHoldsIsMadeAgainBeforeItIsPublished) {
  Federation federation(1, {});
  federation.publish(1);
  int snapshot = 2;
  while (rendezvous_order(SnapshotId(snapshot), federation.membership()).front().center == restarting) {
    ++snapshot;
  }
  const auto old_disk = federation.machine({restarting, 0}).disk().image();
  federation.siblings().drop_if([](ReplicaId from, ReplicaId to, const wire::CenterEnvelope& envelope) {
    const auto& store = envelope.store();
    return to == ReplicaId{restarting, 2} && from != to &&
           (store.request().write().has_mark() || store.reply().records_size() > 0);
  });
  // The combiner hears of no seal but this center's.
  federation.peers().drop_if([](ReplicaId from, ReplicaId, const wire::PeerEnvelope& envelope) {
    return from.center != restarting && envelope.round().response().has_sealed();
  });
  federation.submit_everywhere(snapshot);
  federation.world().run_for(500ms);

  federation.machine({restarting, 1}).crash();
  federation.lose_disk({restarting, 0}, old_disk);
  federation.machine({restarting, 0}).start();
  federation.siblings().drop_if({});
  ASSERT_TRUE(federation.world().run_until([&] { return federation.serves({restarting, 0}); }, 5s));
  federation.peers().drop_if({});
  ASSERT_TRUE(federation.outcome(snapshot).has_published());
  federation.audit(snapshot);
  EXPECT_GT(federation.counted("seal_voided"), 0);
}

// The backups lack snapshot 2. The power fails at the very moment at which the two that will return are ready.
TEST(RoundRecovery, ARestoredReplicaThatWasReadyNeverWaitsForWhatTheBackupsLacked) {
  constexpr ReplicaId first{restarting, 0};
  constexpr ReplicaId third{restarting, 2};
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    Federation federation(seed, {});
    const auto both_serve = [&] { return federation.serves(first) && federation.serves(third); };
    federation.publish(1);
    federation.world().run_for(5s);
    std::map<ReplicaId, simulation::SimulatedDisk::Image> backups;
    for (const ReplicaId replica : federation.membership().replicas_of(restarting)) {
      backups[replica] = federation.machine(replica).disk().image();
    }
    federation.publish(2);

    federation.each_replica_of(restarting, &Machine::crash);
    for (const auto& [replica, backup] : backups) {
      federation.machine(replica).disk().restore(backup);
    }
    federation.allow_losses();
    federation.each_replica_of(restarting, &Machine::start);
    ASSERT_TRUE(federation.world().run_until(both_serve, 30s));

    federation.each_replica_of(restarting, &Machine::crash);
    federation.machine(first).start();
    federation.machine(third).start();
    EXPECT_TRUE(federation.world().run_until(both_serve, 30s));
  }
}

TEST(RoundRecovery, NothingIsProposedAsPublishedAfterTheDeadline) {
  Federation federation(1, {});
  federation.publish(1);
  federation.peers().drop_if([](ReplicaId, ReplicaId, const auto& envelope) { return envelope.has_ledger(); });
  federation.submit_everywhere(2);
  federation.world().run_for(15s);
  federation.peers().drop_if({});
  EXPECT_TRUE(federation.outcome(2).has_incomplete());
  federation.publish(3);
}

TEST(RoundRecovery, ARestartDoesNotExtendTheDeadline) {
  for (const Duration blackout : {2s, 15s}) {
    Federation federation(1, {});
    federation.publish(1);
    federation.peers().drop_if([](ReplicaId, ReplicaId, const auto& envelope) { return envelope.has_round(); });
    federation.submit_everywhere(2);
    federation.world().run_for(1s);
    for (const auto action : {&Machine::crash, &Machine::start}) {
      federation.world().run_for(action == &Machine::start ? blackout : Duration());
      for (const Center& center : federation.membership().centers) {
        federation.each_replica_of(center.id, action);
      }
    }
    federation.peers().drop_if({});
    EXPECT_EQ(federation.outcome(2, 5s).kind_case(),
              blackout == 2s ? peer::Record::kPublished : peer::Record::kIncomplete);
  }
}

}  // namespace
}  // namespace tieline::round::testing
