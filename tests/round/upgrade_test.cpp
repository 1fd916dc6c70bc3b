#include <map>
#include <set>

#include "round/federation.hpp"

namespace tieline::round::testing {
namespace {

// The solution that activates a version finds the next snapshot anywhere from unheard of to pinned.
TEST(Upgrade, ASnapshotUnderWayIsSolvedUnderOneVersionAndNotRefused) {
  const ledger::Protocol today = ledger::supported_protocols().newest;
  std::uint64_t restarts = 0;
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    Federation federation(seed, {});
    federation.world().conditions().between_centers = {2ms, 30ms};
    federation.world().conditions().loss = seed % 2 == 0 ? 0 : 0.02;
    int snapshot = 0;
    for (const ReplicaId id : federation.membership().replicas()) {
      federation.publish(++snapshot);
      federation.upgrade(id, {today, today + 1});
      ASSERT_TRUE(federation.await_ready(30s));
    }
    const int next = snapshot + 2;
    std::map<ledger::Protocol, std::set<std::string>> settings;
    federation.peers().drop_if([&](ReplicaId from, ReplicaId, const wire::PeerEnvelope& sent) {
      const ledger::Protocol active = federation.replica(from)->ledger().protocol();
      if (sent.round().has_announcement()) {
        settings[active].insert(sent.round().announcement().settings());
      }
      return false;
    });
    federation.on_first(
        [](ReplicaId, ReplicaId, const auto& message) { return message.has_base(); },
        [&](auto&&...) { federation.world().after(seed * 20ms, [&] { federation.submit_everywhere(next); }); });
    federation.submit_everywhere(next - 1);
    EXPECT_EQ(federation.outcome(next - 1).activates(), today + 1);
    ASSERT_TRUE(federation.outcome(next).has_published());
    federation.audit(next - 1);
    federation.audit(next);
    EXPECT_EQ(settings[today].size(), 1);
    EXPECT_EQ(settings[today + 1].size(), 1);
    EXPECT_NE(settings[today], settings[today + 1]);
    restarts += federation.counted("restarted_for_protocol");
    federation.peers().drop_if({});
  }
  EXPECT_GT(restarts, 0);
}

}  // namespace
}  // namespace tieline::round::testing
