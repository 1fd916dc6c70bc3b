// An estimate does without the centers that are absent, and without no others.

#include "simulation/open_bug.hpp"
#include "study/studied_federation.hpp"

namespace tieline::study::testing {
namespace {

using simulation::open_bug;

TEST(WhoIsAbsent, IsNobodyIfOnlyAMinorityIsCutOffOneWay) {
  const auto begins_no_estimate = [](std::uint64_t seed, bool is_cut) {
    constexpr int centers = 8;
    StudiedFederation federation(seed, {.centers = centers, .buses = 15 * centers, .ties_per_center = 2, .hubs = 0});
    for (const ReplicaId from : federation.membership().replicas()) {
      for (const ReplicaId to : federation.membership().replicas()) {
        if (is_cut && from.index == 0 && to.index != 0 && from.center != to.center) {
          federation.world().cut(from, to);
        }
      }
    }
    for (int snapshot = 2; snapshot < 12; ++snapshot) {
      for (const Center& center : federation.membership().centers) {
        const Duration delay = center.id == third ? 2000ms : 0ms;
        federation.world().after(delay, [&, snapshot, id = center.id] { federation.submit_at(snapshot, {id, 1}); });
      }
      EXPECT_TRUE(federation.outcome(snapshot).has_published());
      federation.world().run_for(1s);
    }
    return federation.counted("study_conducted") == 0;
  };
  ASSERT_TRUE(begins_no_estimate(1, false));
  bool holds = true;
  for (std::uint64_t seed = 1; holds && seed <= 30; ++seed) {  // It shows with about one in three.
    holds = begins_no_estimate(seed, true);
  }
  open_bug("one-way-cut-starts-estimates-among-many-members", holds);
}

TEST(FeedThatIsOneIdAhead, GetsNoSnapshotRefused) {
  const auto publishes_most = [](int lead) {
    constexpr Duration cycle = 5s;
    StudiedFederation federation(1, {.centers = 3, .buses = 60, .outages = 4, .deadline = 5s});
    int published = 0;
    for (int snapshot = 2; snapshot < 8; ++snapshot) {
      federation.submit(snapshot + lead, third);
      federation.submit(snapshot, first);
      federation.submit(snapshot, second);
      federation.world().run_for(cycle);
      published += federation.outcome(snapshot).has_published() ? 1 : 0;
    }
    return published > 3;
  };
  ASSERT_TRUE(publishes_most(0));
  open_bug("feed-one-id-ahead-stops-all", publishes_most(1));
}

}  // namespace
}  // namespace tieline::study::testing
