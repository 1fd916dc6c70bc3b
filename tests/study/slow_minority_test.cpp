// Snapshots and studies while a minority of each center is on slow links. Times are simulated, so they do not vary.

#include <set>

#include "round/phases.hpp"
#include "round/pin.hpp"
#include "round/solve_host.hpp"
#include "study/studied_federation.hpp"

namespace tieline::study::testing {
namespace {

using round::testing::ms;

enum class SlowLinks : std::uint8_t { both_ways, outward, inward, to_other_centers, to_siblings };

constexpr int first_struck = 3;
constexpr int last_struck = 8;

/// Four centers, of which the replicas that would combine the next snapshot soonest can be slowed down.
class UnevenFederation : public StudiedFederation {
 public:
  explicit UnevenFederation(Duration round_trip, std::uint64_t seed = 1)
      : StudiedFederation(seed, {.centers = 4, .buses = 480, .outages = 200, .deadline = 8s, .sizes = {3, 5, 1, 3}}) {
    world().conditions().between_centers =
        world().conditions().within_center = {round_trip / 2, round_trip / 2 + 500us};
    usual = publish(2);
    std::map<CenterId, std::uint32_t> slowed;
    for (const ReplicaId id : round::rendezvous_order(SnapshotId{first_struck}, membership())) {
      if (const Center& center = membership().at(id.center);
          slowed[id.center]++ < center.replicas - center.majority()) {
        minority.insert(id);
      }
    }
    world().run_for(1s);
  }

  void slow_down(SlowLinks links, Duration round_trip) {
    world().conditions().extra_delay = [this, links, round_trip](ReplicaId from, ReplicaId to) {
      if (links == SlowLinks::outward || links == SlowLinks::inward) {
        return minority.contains(links == SlowLinks::outward ? from : to) ? round_trip : Duration();
      }
      const bool is_spared = links == (from.center == to.center ? SlowLinks::to_other_centers : SlowLinks::to_siblings);
      return !is_spared && (minority.contains(from) || minority.contains(to)) ? round_trip / 2 : Duration();
    };
  }

  [[nodiscard]] ReplicaId replica_of(CenterId center, bool is_slow) const {
    const std::vector<ReplicaId> all = membership().replicas_of(center);
    return *std::ranges::find_if(all, [&](ReplicaId each) { return minority.contains(each) == is_slow; });
  }

  /// Its clients keep away from the slow replicas, whose own answers must take longer.
  Duration time_snapshot(int snapshot) {
    const Duration began = world().elapsed();
    for (const Center& center : membership().centers) {
      submit_at(snapshot, replica_of(center.id, false));
    }
    EXPECT_TRUE(outcome(snapshot).has_published()) << outcome(snapshot).ShortDebugString();
    return world().elapsed() - began;
  }

  Duration time_study(ReplicaId id, int snapshot) {
    const Duration began = world().elapsed();
    assessment_of(ended(id, start(id, of_all_outages(snapshot))));
    return world().elapsed() - began;
  }

  Duration usual{};
  std::set<ReplicaId> minority;
};

/// The parameters are the usual round trip, which links are slow, and what they add to it.
class SlowMinority : public ::testing::TestWithParam<std::tuple<int, SlowLinks, int>> {
 protected:
  UnevenFederation federation{std::get<0>(GetParam()) * 1ms};
  SlowLinks links = std::get<1>(GetParam());
  Duration delay = std::get<2>(GetParam()) * 1ms;
};

void expect_little_cost(UnevenFederation& federation, SlowLinks links, Duration delay) {
  federation.slow_down(links, delay);
  simulation::World& world = federation.world();
  int snapshot = first_struck - 1;
  // It takes two round trips to tell a slow link from a pause, and one more to tell the others.
  for (const Duration known_at = world.elapsed() + 1s + 4 * delay; world.elapsed() < known_at; world.run_for(300ms)) {
    EXPECT_LT(ms(federation.time_snapshot(++snapshot)), 4000);
  }
  std::vector<Duration> times;
  for (; times.size() < 5; world.run_for(300ms)) {
    times.push_back(federation.time_snapshot(++snapshot));
  }
  std::ranges::sort(times);
  EXPECT_LT(ms(times[2] - federation.usual), 300);
  EXPECT_LT(ms(times[4] - federation.usual), 1500);
  EXPECT_LT(ms(federation.time_study(federation.replica_of(first, false), snapshot) - federation.usual), 1000);

  world.conditions().extra_delay = {};
  world.run_for(5s);
  federation.audit(snapshot);
}

TEST_P(SlowMinority, CostsLittleOnceItIsKnown) {
  expect_little_cost(federation, links, delay);
}

INSTANTIATE_TEST_SUITE_P(Links, SlowMinority,
                         ::testing::Combine(::testing::Values(0, 20),
                                            ::testing::Values(SlowLinks::both_ways, SlowLinks::outward,
                                                              SlowLinks::inward, SlowLinks::to_other_centers,
                                                              SlowLinks::to_siblings),
                                            ::testing::Values(100, 400, 1000, 2000)));

// With this seed a late reply comes before the tick that would have found its sender silent.
TEST(SlowReplica, DoesNotPassForOverload) {
  UnevenFederation federation(0ms, 2);
  expect_little_cost(federation, SlowLinks::outward, 100ms);
}

TEST(SlowReplica, LeavesTheStudiesOfItsOwnClientsToASibling) {
  UnevenFederation federation(20ms);
  federation.slow_down(SlowLinks::both_ways, 400ms);
  for (int snapshot = first_struck; snapshot <= last_struck; ++snapshot) {
    federation.time_snapshot(snapshot);
  }
  const std::uint64_t before = federation.counted("study_conducted");
  EXPECT_LT(federation.time_study(federation.replica_of(first, true), last_struck), 2s);
  EXPECT_EQ(federation.counted("study_conducted") - before, 1);
}

TEST(SlowReplica, WorksAgainOnceItsLinksHaveRecovered) {
  UnevenFederation federation(20ms);
  federation.slow_down(SlowLinks::both_ways, 400ms);
  for (int snapshot = first_struck; snapshot <= last_struck; ++snapshot) {
    federation.time_snapshot(snapshot);
  }
  EXPECT_GE(federation.counted("distant"), federation.minority.size());
  federation.world().conditions().extra_delay = {};
  for (int snapshot = last_struck + 1; snapshot <= last_struck + 4; ++snapshot) {
    federation.publish(snapshot);
  }
  for (const ReplicaId id : federation.membership().replicas()) {
    for (const ReplicaId other : federation.membership().replicas()) {
      EXPECT_TRUE(federation.replica(id)->rounds().host().liveness.fit(other));
    }
  }
}

TEST(SlowReplica, KeepsItsWorkIfItsWholeCenterIsAsSlow) {
  UnevenFederation federation(20ms);
  federation.world().conditions().extra_delay = [](ReplicaId from, ReplicaId to) {
    return (from.center == second) != (to.center == second) ? 75ms : 0ms;
  };
  for (int snapshot = first_struck; snapshot <= last_struck; ++snapshot) {
    federation.publish(snapshot);
  }
  EXPECT_EQ(federation.counted("distant"), 0);
}

}  // namespace
}  // namespace tieline::study::testing
