// Whatever troubles one member, the others get an estimate in that cycle, with nobody's action.

#include <algorithm>

#include "study/studied_federation.hpp"

namespace tieline::study::testing {
namespace {

enum class Trouble : std::uint8_t { down, paused, cut_off, silent, stale, wild, early, early_and_another_silent };
constexpr int trouble_count = 8;

grid::Snapshot with_wild_loads(grid::Snapshot snapshot) {
  for (grid::Reading& reading : snapshot.readings) {
    reading.value *= reading.field == grid::Field::bus_pd ? 1000 : 1;
  }
  return snapshot;
}

void begin(Trouble trouble, StudiedFederation& federation, int snapshot, CenterId member) {
  switch (trouble) {
    case Trouble::down:
      return federation.each_replica_of(member, &Machine::crash);
    case Trouble::paused:
      return federation.each_replica_of(member, &Machine::pause);
    case Trouble::cut_off:
      return federation.cut_off(member);
    case Trouble::silent:
      return;
    case Trouble::stale:
      return federation.submit(snapshot, member, 45s);
    case Trouble::wild:
      return federation.submit_rival(snapshot, member, with_wild_loads(federation.inputs().readings(member, snapshot)));
    case Trouble::early:
    case Trouble::early_and_another_silent:
      federation.submit(snapshot, member);
      federation.world().run_for(federation.world().random().between(31s, 40s));
  }
}

bool has_estimate(StudiedFederation& federation, ReplicaId at, int snapshot, const std::set<std::uint32_t>& absent) {
  return std::ranges::any_of(federation.at(at).newest_first(), [&](const Study& study) {
    return study.is_done() && std::cmp_equal(study.order->snapshot(), snapshot) &&
           std::ranges::equal(study.order->absent(), absent);
  });
}

/// A replica of one other center fails too, at some moment of the cycle. The deadline is far too late to be awaited.
void run_cycle(Trouble trouble, StudiedFederation& federation, int snapshot) {
  simulation::World& world = federation.world();
  const std::vector<Center>& centers = federation.membership().centers;
  const std::size_t place = world.random().below(centers.size());
  const auto center_at = [&](std::size_t step) { return centers[(place + step) % centers.size()].id; };
  std::set<std::uint32_t> absent{raw(center_at(0))};
  if (trouble == Trouble::early_and_another_silent) {
    absent.insert(raw(center_at(1)));
  }
  begin(trouble, federation, snapshot, center_at(0));
  const ReplicaId struck{center_at(2), static_cast<std::uint32_t>(world.random().below(3))};
  world.after(world.random().between(1s, 4s), [&federation, struck] { federation.machine(struck).crash(); });
  std::vector<ReplicaId> waiting = federation.membership().replicas();
  std::erase_if(waiting, [&](ReplicaId id) { return id == struck || absent.contains(raw(id.center)); });
  for (const Center& center : centers) {
    if (!absent.contains(raw(center.id))) {
      world.after(world.random().between(0s, 500ms), [&, id = center.id] { federation.submit(snapshot, id); });
    }
  }
  const auto is_served = [&](ReplicaId id) { return has_estimate(federation, id, snapshot, absent); };
  EXPECT_TRUE(world.run_until([&] { return std::ranges::all_of(waiting, is_served); }, 12s));
  EXPECT_TRUE(federation.outcome(snapshot).has_incomplete()) << "an estimate is never a solution";
  world.run_for(4s);
  world.heal();
  federation.machine(struck).start();
  if (trouble == Trouble::down || trouble == Trouble::paused) {
    federation.each_replica_of(center_at(0), trouble == Trouble::down ? &Machine::start : &Machine::resume);
  }
  ASSERT_TRUE(federation.await_ready(60s));
  world.run_for(3s);
}

class TroubledMember : public ::testing::TestWithParam<int> {};

TEST_P(TroubledMember, LeavesTheOthersAnEstimate) {
  StudiedFederation federation(GetParam(), {.centers = 5, .buses = 150, .outages = 15, .deadline = 30s});
  for (int turn = 0; turn < trouble_count; ++turn) {
    const int trouble = (turn + GetParam()) % trouble_count;
    SCOPED_TRACE(trouble);
    run_cycle(static_cast<Trouble>(trouble), federation, 2 + 2 * turn);
    if (federation.world().random().chance(0.5)) {
      federation.publish(3 + 2 * turn);
    }
  }
  EXPECT_GT(federation.counted("advisory_without_the_early"), 0);
  EXPECT_GT(federation.counted("advisory_without_more"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TroubledMember, ::testing::Range(1, 17));

/// Each of its neighbours measures 30 MW more on its ties than the last solution had, while replicas fail.
TEST_P(TroubledMember, IsFittedToItsMeasuredTies) {
  StudiedFederation federation(GetParam(), {.centers = 5, .buses = 150, .outages = 15, .deadline = 30s});
  simulation::World& world = federation.world();
  const CenterId member{1 + static_cast<std::uint32_t>(GetParam()) % 5};
  const auto from_the_neighbour = [&](const peer::Assessment& assessment) {
    std::map<TieId, double> flows_mw;
    for (const peer::TieFlow& tie : assessment.ties()) {
      if (raw(member) == tie.from_center() || raw(member) == tie.to_center()) {
        flows_mw[TieId{tie.id()}] = raw(member) == tie.to_center() ? tie.p_from_mw() : tie.p_to_mw();
      }
    }
    return flows_mw;
  };
  std::map<TieId, double> measured_mw = from_the_neighbour(federation.published(1));
  federation.each_replica_of(member, &Machine::crash);
  for (const auto& [center, model] : federation.inputs().models()) {
    if (center == member) {
      continue;
    }
    grid::Snapshot snapshot = federation.inputs().readings(center, 1);
    for (auto row = static_cast<std::int32_t>(model.grid.branches.size()); const grid::HalfTie& tie : model.grid.ties) {
      if (tie.peer == member) {
        snapshot.readings.push_back({grid::Field::branch_p_measured, row, measured_mw.at(tie.id) += 30});
      }
      ++row;
    }
    federation.submit_rival(2, center, snapshot);
    const ReplicaId struck{center, static_cast<std::uint32_t>(world.random().below(2))};
    world.after(world.random().between(500ms, 3s), [&federation, struck] { federation.machine(struck).crash(); });
  }
  const ReplicaId reader{member == first ? second : first, 2};
  ASSERT_TRUE(world.run_until([&] { return has_estimate(federation, reader, 2, {raw(member)}); }, 20s));
  const std::vector<Study> studies = federation.at(reader).newest_first();
  const Study& estimate = *std::ranges::find_if(studies, &Study::is_done);
  EXPECT_TRUE(has_changed(estimate.outcome->inputs().stand_ins(0)));
  for (const auto& [tie, flow_mw] : from_the_neighbour(assessment_of(estimate))) {
    EXPECT_NEAR(flow_mw, measured_mw.at(tie), 10) << "tie " << raw(tie);
  }
}

/// The others submit a cycle later, which is just when its deadline falls. All are used, and it is not.
TEST_P(TroubledMember, IsDoneWithoutIfItsDeadlineFallsAmongTheOthers) {
  StudiedFederation federation(GetParam(), {.centers = 4, .buses = 120, .outages = 12, .deadline = 30s});
  simulation::World& world = federation.world();
  federation.submit(2, first, 45s);
  world.run_for(world.random().between(28s, 30s));
  const Duration gap = GetParam() % 2 * 1s;
  for (const CenterId center : {second, third, CenterId{4}}) {
    federation.submit(2, center);
    world.run_for(gap);
  }
  world.run_for(8s);
  for (const CenterId center : {second, third, CenterId{4}}) {
    EXPECT_TRUE(has_estimate(federation, {center, 0}, 2, {raw(first)}));
    EXPECT_EQ(std::ranges::count_if(federation.at({center, 0}).newest_first(), &Study::is_done), 1);
  }
}

TEST(LateFeed, GetsAnEstimateAndThenItsSolution) {
  StudiedFederation federation;
  federation.submit(2, first);
  federation.submit(2, second);
  federation.world().run_for(5s);
  EXPECT_TRUE(has_estimate(federation, asker, 2, {raw(third)}));
  federation.submit(2, third);
  federation.audit(2);
}

TEST(LateFeed, IsAwaitedOnlyOnce) {
  StudiedFederation federation;
  federation.submit(2, first);
  federation.submit(2, second);
  const Duration began = federation.world().elapsed();
  ASSERT_TRUE(federation.world().run_until([&] { return federation.counted("study_conducted") > 0; }, 10s));
  EXPECT_GT(federation.world().elapsed() - began, 2500ms);
  EXPECT_LT(federation.world().elapsed() - began, 3200ms);
}

TEST(LateFeed, CostsNoEstimateIfItIsOnlyALittleSlower) {
  StudiedFederation federation;
  for (const CenterId center : {first, second, third}) {
    federation.submit(2, center);
    federation.world().run_for(2s);
  }
  federation.audit(2);
  federation.world().run_for(20s);
  EXPECT_EQ(federation.counted("study_conducted"), 0);
}

}  // namespace
}  // namespace tieline::study::testing
