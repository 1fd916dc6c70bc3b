// When work is done a second time, and when it must not be. Times are simulated, so they do not vary.

#include "round/phases.hpp"
#include "round/pin.hpp"

namespace tieline::round::testing {
namespace {

using simulation::Machine;

TEST(Round, WithoutFaultsNothingIsDoneTwiceAndThenNothingIsSent) {
  Federation federation(1, busy);
  spread_out(federation);
  for (int snapshot = 1; snapshot <= 5; ++snapshot) {
    RecordProperty("latency_ms", static_cast<int>(ms(federation.publish(snapshot))));
  }
  EXPECT_EQ(federation.counted("combined"), 5);
  for (const char* waste : {"combined_in_place_of_another", "hedge_for_silence", "fresh_attempt", "sealed_again",
                            "base_resent", "details_fetched"}) {
    EXPECT_EQ(federation.counted(waste), 0) << waste;
  }
  federation.world().run_for(1s);
  const std::uint64_t sent = federation.messages_sent();
  federation.world().run_for(60s);
  EXPECT_EQ(federation.messages_sent(), sent);
  for (const ReplicaId id : federation.membership().replicas()) {
    EXPECT_TRUE(federation.replica(id)->rounds().all_pending().empty());
  }
}

TEST(Round, SlowComputationsBreedNoSecondAttempt) {
  Federation federation(1, {.buses = 480, .outages = 700, .deadline = 30s});
  federation.world().conditions().compute = {100ms, 300ms};
  EXPECT_GT(federation.publish(1), 3s);
  EXPECT_EQ(federation.counted("hedge_for_silence"), 0);
  EXPECT_EQ(federation.counted("base_replaced"), 0);
}

TEST(Round, SolveThatTakesMostOfTheDeadlineIsDoneOnce) {
  Federation federation(1, {.buses = 480, .outages = 700, .deadline = 30s});
  federation.on_first(outages.match(), [&](ReplicaId, ReplicaId, const auto&) {
    federation.world().conditions().compute = {900ms, 1100ms};
  });
  EXPECT_GT(federation.publish(1), 12s);
  EXPECT_EQ(federation.counted("hedge_for_stall"), 0);
  EXPECT_EQ(federation.counted("combined_in_place_of_another"), 0);
}

/// In four snapshots, `cut` parts the combiner from one center. Gives the most that this cost.
Duration cost_of_cuts(Federation& federation, const std::function<void(ReplicaId, CenterId)>& cut) {
  spread_out(federation);
  const Duration usual = federation.publish(1);
  Duration most{};
  for (int snapshot = 2; snapshot <= 5; ++snapshot) {
    const ReplicaId victim = rendezvous_order(SnapshotId(snapshot), federation.membership()).front();
    const Phase phase = snapshot % 2 == 0 ? base_case : outages;
    federation.on_first(phase.match(),
                        [&](ReplicaId, ReplicaId, const auto&) { cut(victim, CenterId{raw(victim.center) % 3 + 1}); });
    most = std::max(most, federation.publish(snapshot) - usual);
    federation.world().heal();
    federation.peers().drop_if({});
    federation.world().run_for(1s);
  }
  return most;
}

TEST(Round, ReplicaThatAloneCannotReachACenterIsRelieved) {
  Federation federation(1, busy);
  const Duration cost = cost_of_cuts(federation, [&](ReplicaId victim, CenterId center) {
    federation.world().partition(std::span(&victim, 1), federation.membership().replicas_of(center));
  });
  RecordProperty("cost_ms", static_cast<int>(ms(cost)));
  EXPECT_LT(ms(cost), 1000);
  EXPECT_EQ(federation.counted("hedge_for_stall"), 0);
}

TEST(Round, ReplicaWhoseProbesAloneGetThroughIsRelievedOnceTheSolveHasStalled) {
  Federation federation(1, busy);
  cost_of_cuts(federation, [&](ReplicaId victim, CenterId center) {
    federation.peers().drop_if([=](ReplicaId from, ReplicaId to, const auto& envelope) {
      return from == victim && to.center == center && envelope.round().has_request();
    });
  });
  EXPECT_GT(federation.counted("hedge_for_stall"), 0);
}

TEST(Round, ReplicaThatIsStartingHoldsUpNobody) {
  Federation federation(1, {});
  federation.publish(1);
  const Duration usual = federation.publish(2);
  for (int snapshot = 3; snapshot <= 8; ++snapshot) {
    const ReplicaId starting = rendezvous_order(SnapshotId(snapshot), federation.membership()).front();
    federation.siblings().drop_if([starting](ReplicaId from, ReplicaId, const auto& envelope) {
      return from == starting && envelope.has_store();
    });
    federation.machine(starting).restart();
    federation.world().run_for(1s);
    EXPECT_LT(ms(federation.publish(snapshot) - usual), 40) << snapshot;
    federation.siblings().drop_if({});
    ASSERT_TRUE(federation.await_ready(1s));
  }
  EXPECT_EQ(federation.counted("silent_replica"), 0);
}

TEST(Round, CrowdedMachineGivesItsReplicasLongerButStillNoticesAPause) {
  for (const double load : {1, 12}) {
    Federation federation(1, busy);
    federation.world().conditions().load = load;
    federation.world().conditions().compute = {10ms, 30ms};
    const Duration usual = federation.publish(1);
    const auto hold_up = [&](Duration span) {
      federation.on_first([](ReplicaId, ReplicaId, const auto& sent) { return sent.request().question().has_batch(); },
                          [&, span](ReplicaId, ReplicaId to, const auto&) {
                            federation.machine(to).pause();
                            federation.world().after(span, [&, to] { federation.machine(to).resume(); });
                          });
    };
    hold_up(250ms);
    federation.publish(2);
    EXPECT_EQ(federation.counted("silent_replica") == 0, load > 1);
    hold_up(4s);
    EXPECT_LT(federation.publish(3) - usual, 1500ms) << load;
  }
}

TEST(Round, CrowdedMachineBeginsNoBatchAgainForAShortSilence) {
  for (const double load : {1, 8}) {
    Federation federation(1, busy);
    federation.world().conditions().load = load;
    federation.world().conditions().compute = {10ms, 30ms};
    federation.publish(1);
    bool paused = false;
    federation.siblings().drop_if([&](ReplicaId from, ReplicaId to, const auto& envelope) {
      if (from != to && envelope.intra_center().request().has_batch() && !std::exchange(paused, true)) {
        federation.machine(to).pause();
        federation.world().after(900ms, [&, to] { federation.machine(to).resume(); });
      }
      return false;
    });
    federation.publish(2);
    EXPECT_GT(federation.counted("silent_replica"), 0);
    EXPECT_EQ(federation.counted("batch_doubled") == 0, load > 1);
  }
}

TEST(Round, StrainedMachineBeginsBatchesAgainOnceItsCoresAreIdle) {
  for (const double load : {1.5, 0.1}) {
    Federation federation(1, busy);
    simulation::World& world = federation.world();
    world.conditions().load = load;
    world.conditions().compute = {100ms, 100ms};
    for (int spell = 0; spell < 4; ++spell) {
      for (const ReplicaId id : federation.membership().replicas()) {
        world.after(100ms + spell * 400ms, [&, id] { federation.machine(id).pause(); });
        world.after(400ms + spell * 400ms, [&, id] { federation.machine(id).resume(); });
      }
    }
    bool paused = false;
    federation.siblings().drop_if([&](ReplicaId from, ReplicaId to, const auto& envelope) {
      if (from != to && envelope.intra_center().request().has_batch() && !std::exchange(paused, true)) {
        federation.machine(to).pause();
        world.after(1s, [&, to] { federation.machine(to).resume(); });
      }
      return false;
    });
    federation.publish(1);
    EXPECT_GT(federation.counted("silent_replica"), 0);
    EXPECT_EQ(federation.counted("batch_doubled") == 0, load > 1);
  }
}

TEST(Round, RequestLostOnTheWayToATalkativeReplicaIsSentAgain) {
  Federation federation(1, busy);
  spread_out(federation);
  bool dropped = false;
  federation.siblings().drop_if([&](ReplicaId from, ReplicaId to, const auto& envelope) {
    return from != to && envelope.intra_center().request().has_batch() && !std::exchange(dropped, true);
  });
  EXPECT_LT(federation.publish(1), 2s);
  EXPECT_TRUE(dropped);
  EXPECT_EQ(federation.counted("hedge_for_stall"), 0);
}

TEST(Round, EarlierPausesDoNotSlowTheNoticeOfTheNext) {
  Federation federation(1, busy);
  spread_out(federation);
  const Duration usual = federation.publish(1);
  for (int snapshot = 2; snapshot <= 12; ++snapshot) {
    const auto each = [&](void (Machine::*action)()) {
      for (const Center& center : federation.membership().centers) {
        (federation.machine({center.id, snapshot % center.replicas}).*action)();
      }
    };
    federation.on_first(equivalents.match(), [&](ReplicaId, ReplicaId, const auto&) { each(&Machine::pause); });
    EXPECT_LT(ms(federation.publish(snapshot) - usual), 1000) << snapshot;
    each(&Machine::resume);
    federation.world().run_for(1s);
  }
}

TEST(Round, CombinerThatRunsATenthOfTheTimeStillPublishesInTime) {
  Federation federation(1, busy);
  spread_out(federation);
  const Duration usual = federation.publish(1);
  Machine& slow = federation.machine(rendezvous_order(SnapshotId{2}, federation.membership()).front());
  for (Duration at{}; at < 10s; at += 100ms) {
    federation.world().after(at, [&slow] { slow.pause(); });
    federation.world().after(at + 90ms, [&slow] { slow.resume(); });
  }
  const double cost_ms = ms(federation.publish(2) - usual);
  RecordProperty("cost_ms", static_cast<int>(cost_ms));
  EXPECT_LT(cost_ms, 2000);
}

}  // namespace
}  // namespace tieline::round::testing
