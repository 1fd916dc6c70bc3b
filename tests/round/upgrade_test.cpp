#include <set>

#include "round/federation.hpp"

namespace tieline::round::testing {
namespace {

// The solution that activates a version finds the next snapshot anywhere from unheard of to pinned.
TEST(Upgrade, ASnapshotUnderWayIsSolvedUnderTheNewVersionAndNotRefused) {
  const ledger::Protocol today = ledger::own_protocol();
  std::set<ledger::Protocol> first_announced_under;
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    Federation federation(seed, {});
    federation.world().conditions().between_centers = {2ms, 30ms};
    federation.world().conditions().loss = seed % 2 == 0 ? 0 : 0.02;
    int snapshot = 0;
    for (const ReplicaId id : federation.membership().replicas()) {
      federation.publish(++snapshot);
      federation.upgrade(id);
      ASSERT_TRUE(federation.await_ready(30s));
    }
    const int next = snapshot + 2;
    const auto speaks = [&](ReplicaId id) { return federation.replica(id)->setup().protocols.spoken; };
    federation.on_first(
        [](ReplicaId, ReplicaId, const auto& message) { return message.has_base(); },
        [&](auto&&...) { federation.world().after(seed * 60ms, [&] { federation.submit_everywhere(next); }); });
    federation.on_first([&](ReplicaId, ReplicaId,
                            const auto& message) { return message.has_announcement() && message.snapshot() == next; },
                        [&](ReplicaId from, auto&&...) { first_announced_under.insert(speaks(from)); });
    federation.submit_everywhere(next - 1);
    EXPECT_EQ(federation.outcome(next - 1).activates(), today + 1);
    const peer::Record outcome = federation.outcome(next);
    ASSERT_TRUE(outcome.has_published());
    const peer::Published& published = outcome.published();
    EXPECT_EQ(speaks({CenterId{published.combiner_center()}, published.combiner_replica()}), today + 1);
    ASSERT_TRUE(federation.await_ready(30s));
    federation.audit(next - 1);
    federation.audit(next);
    EXPECT_EQ(federation.counted("handed back"), federation.membership().replicas().size());
  }
  EXPECT_EQ(first_announced_under, std::set({today, today + 1}));
}

}  // namespace
}  // namespace tieline::round::testing
