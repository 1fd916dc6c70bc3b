// Large equivalents go down a tree of centers.

#include <gmock/gmock.h>

#include "round/jacobian_changes.hpp"
#include "round/phases.hpp"
#include "round/relay_tree.hpp"
#include "round/relays.hpp"

namespace tieline::round::testing {
namespace {

using simulation::Machine;

TEST(RelayTree, ReachesEveryCenterAndSpreadsTheLoad) {
  for (const std::uint32_t count : {2, 5, 14, 40, 100}) {
    Membership membership;
    solver::PerCenter<int> ties;
    for (std::uint32_t id = 1; id <= count; ++id) {
      membership.centers.push_back({CenterId{2 * id}, "", 3});
      ties[CenterId{2 * id}] = id % 7 == 2 ? 450 : static_cast<int>(id * 37 % 120);
    }
    peer::Base base;
    plan_relays(ties, base);
    solver::PerCenter<double> sent;
    double sum = 0;
    for (const auto& [author, size] : ties) {
      sum += size * size;
      for (const auto& [receiver, ignored] : ties) {
        int hops = 0;
        for (CenterId at = receiver; at != author; at = source_of(author, at, base, membership)) {
          ASSERT_LT(hops++, 4) << count;
        }
        sent[source_of(author, receiver, base, membership)] += receiver == author ? 0 : size * size;
      }
    }
    EXPECT_THAT(sent, ::testing::Each(::testing::Pair(::testing::_, ::testing::Le(4 * sum)))) << count;
  }
}

TEST(RelayTree, HasDistantCentersOnlyAsLeaves) {
  Membership membership;
  solver::PerCenter<int> ties;
  solver::PerCenter<Duration> latencies;
  for (std::uint32_t id = 1; id <= 300; ++id) {
    membership.centers.push_back({CenterId{id}, "", 3});
    ties[CenterId{id}] = id <= 3 ? 400 : 3;
    latencies[CenterId{id}] = (id % 10 == 0 ? 150ms : 40ms) + id % 7 * 5ms;
  }
  peer::Base base;
  plan_relays(ties, base);
  note_the_distant(latencies, base);
  EXPECT_EQ(base.distant_size(), 30);
  for (const CenterId author : {CenterId{1}, CenterId{2}, CenterId{3}}) {
    for (const Center& receiver : std::span(membership.centers).subspan(3)) {
      EXPECT_NE(raw(source_of(author, receiver.id, base, membership)) % 10, 0);
    }
  }
}

TEST(RelayTree, IsNotUsedForSmallEquivalents) {
  solver::PerCenter<int> ties;
  for (std::uint32_t id = 1; id <= 14; ++id) {
    ties[CenterId{id}] = 70;
  }
  peer::Base base;
  plan_relays(ties, base);
  EXPECT_TRUE(base.fan_outs().empty());
}

TEST(RelayTree, SurvivesTheLossOfAReplicaThatIsAskedToRelay) {
  Federation federation(1, many_ties());
  spread_out(federation);
  const Duration usual = federation.publish(1);
  int snapshot = 1;
  for (const auto& [fault, repair] :
       {std::pair(&Machine::pause, &Machine::resume), {&Machine::crash, &Machine::restart}}) {
    std::optional<ReplicaId> relay;
    federation.on_first(asks_a_relay, [&, fault = fault](ReplicaId, ReplicaId to, const auto&) {
      (federation.machine(relay.emplace(to)).*fault)();
    });
    EXPECT_LT(ms(federation.publish(++snapshot) - usual), 500);
    ASSERT_TRUE(relay);
    (federation.machine(*relay).*repair)();
    ASSERT_TRUE(federation.await_ready(5s));
  }
}

TEST(Equivalents, AmongManyCentersGoRoundAStalledConnectionWithinASecond) {
  Federation federation(1, {.centers = 52, .buses = 520, .outages = 52, .ties_per_center = 2, .deadline = 60s});
  simulation::World& world = federation.world();
  world.conditions().between_centers = {19ms, 21ms};
  std::optional<Duration> stalled_at;
  std::optional<Duration> came_at;
  const auto asks = [](ReplicaId, ReplicaId, const peer::RoundMessage& sent) {
    return sent.request().has_equivalent();
  };
  federation.on_first(asks, [&](ReplicaId asker, ReplicaId source, const auto&) {
    stalled_at = world.elapsed();
    federation.peers().drop_if([&, asker, source](ReplicaId from, ReplicaId to, const wire::PeerEnvelope& envelope) {
      const bool is_stalled = from == source && to == asker;
      if (!is_stalled && from.center == source.center && to == asker && envelope.round().response().has_equivalent()) {
        came_at = came_at.value_or(world.elapsed());
      }
      return is_stalled && !came_at;
    });
  });
  federation.publish(1);
  EXPECT_LT(ms(came_at.value() - stalled_at.value()), 1000);
}

TEST(ABaseCase, HasItsJacobiansAsChangesAndOutlastsAReplicaThatSentOne) {
  Federation federation(1, many_ties());
  spread_out(federation);
  std::optional<ReplicaId> sender;
  const auto has_change = [](ReplicaId, ReplicaId, const peer::RoundMessage& sent) {
    return sent.response().stamp().base().empty() && has_changed_jacobians(sent.response().answer());
  };
  federation.on_first(
      has_change, [&](ReplicaId from, ReplicaId, const auto&) { federation.machine(sender.emplace(from)).crash(); });
  federation.publish(1);
  EXPECT_FALSE(sender);
  federation.publish(2);
  EXPECT_TRUE(sender);
}

TEST(LongOutlines, AreOfferedByOneReplicaOfEachCenterAndAskedOfAnotherIfThatPauses) {
  Federation federation(1, {.centers = 12, .buses = 3600, .outages = 12, .ties_per_center = 100});
  spread_out(federation);
  int offers = 0;
  const auto count = [&](ReplicaId, ReplicaId, const peer::RoundMessage& sent) {
    offers += sent.has_opened() ? 1 : 0;
    return false;
  };
  federation.on_first(count, {});
  federation.publish(1);
  const Duration usual = federation.publish(2);
  // In the two snapshots. An area with few ties may still send three.
  EXPECT_THAT(offers, ::testing::AllOf(::testing::Ge(2 * 11), ::testing::Lt(2 * 2 * 11)));
  federation.machine({CenterId{3}, 0}).pause();
  EXPECT_LT(ms(federation.publish(3) - usual), 500);
}

TEST(Equivalents, GoAsChangesOnlyToReplicasThatHaveTheLast) {
  Federation federation(1, many_ties());
  spread_out(federation);
  federation.publish(1);
  EXPECT_EQ(federation.counted("equivalent_as_change"), 0);
  federation.publish(2);
  const auto with_all = federation.counted("equivalent_as_change");
  EXPECT_GT(with_all, 0);
  federation.each_replica_of(CenterId{1}, &Machine::crash);
  federation.each_replica_of(CenterId{1}, &Machine::restart);
  ASSERT_TRUE(federation.await_ready(20s));
  federation.publish(3);
  EXPECT_THAT(federation.counted("equivalent_as_change") - with_all,
              ::testing::AllOf(::testing::Gt(0), ::testing::Lt(with_all)));
  federation.audit(3);
}

}  // namespace
}  // namespace tieline::round::testing
