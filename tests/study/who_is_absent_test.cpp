// An estimate does without the centers that are absent, and without no others.

#include <algorithm>

#include "simulation/open_bug.hpp"
#include "study/studied_federation.hpp"

namespace tieline::study::testing {
namespace {

using simulation::open_bug;

constexpr CenterId fourth{4};

std::vector<Study> estimates_at(StudiedFederation& federation, ReplicaId id) {
  std::vector<Study> studies = federation.at(id).newest_first();
  std::erase_if(studies, [](const Study& study) { return !study.order->automatic(); });
  return studies;
}

TEST(WhoIsAbsent, IsNoCenterThatHasOnlyAnsweredManyStudies) {
  const auto has_the_right_estimate_after = [](int studies) {
    StudiedFederation federation(1, {.centers = 4, .replicas = 1, .buses = 80, .outages = 4, .deadline = 6s});
    center::StudyOrder order = of_all_outages(1);
    order.set_all_outages(false);
    federation.world().conditions().between_centers = {1ms, 2ms};
    for (int count = 0; count < studies; ++count) {
      federation.run(order);
    }
    federation.each_replica_of(fourth, &Machine::crash);
    for (const CenterId center : {first, second, third}) {
      federation.submit(2, center);
    }
    EXPECT_THAT(federation.outcome(2).incomplete().missing_centers(), ::testing::ElementsAre(raw(fourth)));
    federation.world().run_for(20s);
    return std::ranges::any_of(estimates_at(federation, asker),
                               [](const Study& study) { return study.is_done() && study.order->absent_size() == 1; });
  };
  ASSERT_TRUE(has_the_right_estimate_after(1));
  open_bug("own-studies-get-healthy-centers-estimated", has_the_right_estimate_after(Limits().per_minute + 1));
}

TEST(WhoIsAbsent, IsNobodyIfALoneSubmittersReplicaRestarts) {
  const auto begins_no_estimate = [](bool restarts) {
    StudiedFederation federation(1, {.centers = 4, .buses = 80, .outages = 4});
    federation.submit_at(1002, {first, 1});
    federation.world().run_for(6500ms);
    if (restarts) {
      federation.machine(asker).restart();
    }
    EXPECT_EQ(federation.outcome(1002).incomplete().missing_centers_size(), 3);
    federation.world().run_for(10s);
    return estimates_at(federation, asker).empty();
  };
  ASSERT_TRUE(begins_no_estimate(false));
  open_bug("restart-gives-a-lone-submitter-an-estimate", begins_no_estimate(true));
}

TEST(WhoIsAbsent, IsNobodyIfOnlyAMinorityIsCutOffOneWay) {
  const auto begins_no_estimate = [](bool is_cut) {
    constexpr int centers = 8;
    StudiedFederation federation(1, {.centers = centers, .buses = 15 * centers, .ties_per_center = 2, .hubs = 0});
    for (const ReplicaId from : federation.membership().replicas()) {
      for (const ReplicaId to : federation.membership().replicas()) {
        if (is_cut && from.index == 0 && to.index != 0 && from.center != to.center) {
          federation.world().cut(from, to);
        }
      }
    }
    for (int snapshot = 2; snapshot < 12; ++snapshot) {
      for (const Center& center : federation.membership().centers) {
        const Duration delay = center.id == third ? 1500ms : 0ms;
        federation.world().after(delay, [&, snapshot, id = center.id] { federation.submit_at(snapshot, {id, 1}); });
      }
      EXPECT_TRUE(federation.outcome(snapshot).has_published());
      federation.world().run_for(1s);
    }
    return federation.counted("study_conducted") == 0;
  };
  ASSERT_TRUE(begins_no_estimate(false));
  open_bug("one-way-cut-starts-estimates-among-many-members", begins_no_estimate(true));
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
