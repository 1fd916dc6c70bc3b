// Neither snapshots nor other studies keep a study or an estimate from its end. Times are simulated.

#include <algorithm>

#include "simulation/open_bug.hpp"
#include "study/studied_federation.hpp"

namespace tieline::study::testing {
namespace {

using simulation::open_bug;

TEST(FairShares, AnEstimateGoesAheadOfStudiesThatWaitForADeadCenter) {
  const auto comes_within_a_cycle = [](int studies_each) {
    constexpr CenterId dead{4};
    StudiedFederation federation(1, {.centers = 4, .replicas = 1, .buses = 80, .outages = 4, .deadline = 5s});
    federation.each_replica_of(dead, &Machine::crash);
    for (int count = 0; count < studies_each; ++count) {
      center::StudyOrder order = of_all_outages(1);
      order.set_all_outages(count % 2 == 0);
      federation.start({first, 0}, order);
      federation.start({second, 0}, order);
    }
    for (const CenterId center : {first, second, third}) {
      federation.submit(2, center);
    }
    EXPECT_TRUE(federation.outcome(2).has_incomplete());
    federation.world().run_for(5s);
    return std::ranges::any_of(federation.at({third, 0}).newest_first(), &Study::is_done);
  };
  ASSERT_TRUE(comes_within_a_cycle(0));
  open_bug("doomed-studies-lock-out-the-estimate", comes_within_a_cycle(60));
}

TEST(FairShares, AShortStudyEndsThoughSnapshotsLeaveNoRest) {
  const auto is_done = [](bool rests) {
    StudiedFederation federation(1, {.replicas = 1, .buses = 60, .outages = 4});
    federation.world().conditions().compute = {20ms, 21ms};
    center::StudyOrder order = of_all_outages(1);
    order.set_all_outages(false);
    order.set_deadline_ms(30'000);
    int snapshot = 2;
    federation.submit_everywhere(snapshot);
    federation.world().run_for(100ms);
    const StudyId study = federation.start(asker, order);
    for (const Duration end = federation.world().elapsed() + 35s; federation.world().elapsed() < end; ++snapshot) {
      if (rests) {
        federation.outcome(snapshot);
        federation.world().run_for(1s);
      }
      federation.submit_everywhere(snapshot + 1);
      EXPECT_TRUE(federation.outcome(snapshot).has_published());
    }
    return federation.ended(asker, study).is_done();
  };
  ASSERT_TRUE(is_done(true));
  open_bug("studies-starve-between-snapshots", is_done(false));
}

}  // namespace
}  // namespace tieline::study::testing
