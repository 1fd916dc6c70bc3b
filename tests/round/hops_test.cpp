// How many wide-area hops in a row a snapshot needs. Times are simulated, so they do not vary.

#include "round/phases.hpp"

namespace tieline::round::testing {
namespace {

TEST(Hops, EveryReplicaKnowsTheOutcomeTwoHopsAfterTheProposal) {
  Federation federation(1, {});
  spread_out(federation);
  federation.publish(1);
  std::optional<Duration> proposed_at;
  federation.peers().drop_if([&](ReplicaId, ReplicaId, const wire::PeerEnvelope& envelope) {
    if (envelope.ledger().accept().record().has_published() && !proposed_at) {
      proposed_at = federation.world().elapsed();
    }
    return false;
  });
  federation.submit_everywhere(2);
  const auto known_everywhere = [&] {
    return std::ranges::all_of(federation.membership().replicas(), [&](ReplicaId id) {
      return federation.replica(id)->ledger().outcome(SnapshotId{2}).has_value();
    });
  };
  ASSERT_TRUE(federation.world().run_until(known_everywhere, 5s));
  EXPECT_LT(ms(federation.world().elapsed() - proposed_at.value()), 50);
  federation.audit(2);
}

TEST(Hops, NoneWaitsForAReplicaThatRunsInFits) {
  Federation federation(1, busy);
  spread_out(federation);
  federation.publish(1);
  const Duration usual = federation.publish(2);
  const ReplicaId slow{CenterId{1}, 0};
  for (Duration at{}; at < 30s; at += 100ms) {
    federation.world().after(at, [&] { federation.machine(slow).pause(); });
    federation.world().after(at + 90ms, [&] { federation.machine(slow).resume(); });
  }
  federation.publish(3);
  EXPECT_GT(federation.counted("sluggish"), 0);
  federation.on_first([&](ReplicaId, ReplicaId to, const auto& sent) { return to == slow && sent.has_request(); },
                      [](ReplicaId, ReplicaId, const auto&) { ADD_FAILURE() << "it was asked"; });
  for (const int snapshot : {4, 5}) {
    EXPECT_LT(ms(federation.publish(snapshot) - usual), 100);
  }
}

}  // namespace
}  // namespace tieline::round::testing
