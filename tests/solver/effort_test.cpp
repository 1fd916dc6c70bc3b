// The fallback gives right answers even when the continuation is broken, so these count the exchanges.

#include <gmock/gmock.h>

#include "solver/area_solver.hpp"
#include "solver/side_by_side.hpp"
#include "solver/small_grids.hpp"
#include "solver_support/audit.hpp"
#include "solver_support/random_grids.hpp"
#include "synth/synth.hpp"

namespace tieline::solver::testing {
namespace {

synth::Options small_study() {
  synth::Options options;
  options.areas = 5;
  options.buses = 2500;
  options.ties = 40;
  options.contingencies = 100;
  return options;
}

TEST(Effort, OrdinarySnapshotsTakeAFewExchangesAndStayInTheLanes) {
  const synth::Options options = small_study();
  const synth::Study study = synth::make_study(options);
  const Federation federation(study.grid, study.outages, {.replicas = 2});
  for (int number = 1; number <= 4; ++number) {
    const auto run = federation.solve(synth::make_snapshot(study, options, number));
    ASSERT_EQ(run->base().refusal(), peer::REASON_NONE);
    // The second moves a voltage so far that its root is sought from the model again.
    EXPECT_LE(run->base_case.exchanges, number == 2 ? 2 * 6 : 6);
    EXPECT_LE(run->hard_outages.size(), study.outages.size() / 10);
  }
  const grid::Snapshot last = synth::make_snapshot(study, options, 4);
  EXPECT_LE(federation.solve(drifted(study.grid, last, 1))->base_case.exchanges, 6);
}

TEST(Effort, TheTestOfABaseCasesBranchSharesItsLastExchange) {
  const synth::Study study = synth::make_study(small_study());
  int shared = 0;
  int apart = 0;
  const Tap tap = [&](CenterId, peer::Question question, const peer::Answer&) {
    for_each_question(question, [&](peer::Question& each) {
      (each.path().concludes() ? shared : apart) += each.path().tests_branch() ? 1 : 0;
    });
  };
  const auto run = Federation(study.grid, {}, {.tap = &tap}).solve(drifted(study.grid, {}, 1));
  ASSERT_EQ(run->base().refusal(), peer::REASON_NONE);
  EXPECT_EQ(shared, small_study().areas);
  EXPECT_EQ(apart, 0);
}

// With one area there are no corrections to remember, so the gain is the curvature's.
TEST(Effort, AnOwnerNeedsFewerIterationsInTheNextSnapshot) {
  const synth::Options options = small_study();
  synth::Study study = synth::make_study(options);
  for (grid::Bus& bus : study.grid.buses) {
    bus.area = 1;
  }
  const Federation federation(study.grid, study.outages);
  const auto iterations_in = [&](int number) {
    EXPECT_EQ(federation.solve(synth::make_snapshot(study, options, number))->base().refusal(), peer::REASON_NONE);
    const OutageMemory& memory = dynamic_cast<const ModelSolver&>(federation.solver(CenterId{1})).outage_memory();
    int sum = 0;
    for (int outage = 0; outage < std::ssize(study.outages); ++outage) {
      sum += memory.last_solve(outage).iterations;
    }
    return sum;
  };
  const int cold = iterations_in(1);
  EXPECT_LT(iterations_in(2), 0.85 * cold);
}

// In one snapshot the slack is just above zero, in the next just below, where half the units join in.
TEST(Effort, UnitsAtTheirLimitCostAGeneratorOutageFewExchanges) {
  synth::Study study = synth::make_study(small_study());
  for (std::size_t unit = 0; unit < study.grid.generators.size(); unit += 2) {
    study.grid.generators[unit].pmax_mw = study.grid.generators[unit].pg_mw;
  }
  std::erase_if(study.outages, [](const grid::Outage& outage) { return outage.generators.empty(); });
  const Federation federation(study.grid, study.outages, {.physics = {.q_limits = false}});
  const auto bus = std::ranges::max_element(study.grid.buses, {}, &grid::Bus::pd_mw);
  const auto with_more_load = [&](double mw) {
    return grid::Snapshot{{{grid::Field::bus_pd, static_cast<int>(bus - study.grid.buses.begin()), bus->pd_mw + mw}}};
  };
  ASSERT_EQ(federation.solve(with_more_load(1))->base().refusal(), peer::REASON_NONE);
  const auto warm = federation.solve(with_more_load(-1));
  EXPECT_THAT(warm->hard_outages, ::testing::IsEmpty());
  EXPECT_LE(warm->batches.exchanges, 10) << "two for each area; with one slope it takes 16";
}

// The neighbour's plant is at QMIN before the outage, and holds its voltage after it. Held at the X-node, it does that
// only within 0.0012 pu.
TEST(Effort, APlantThatLeavesItsLimitBesideATieKeepsTheOutageInTheLanes) {
  for (int load_mvar = 0; load_mvar <= 20; load_mvar += 2) {
    SmallGrid grid(4);
    grid.set_areas({1, 1, 2, 2});
    grid.unit(1, 80).vg_pu = 1.02;
    grid.line(1, 2, 0.04);
    grid.load(2, 100, 30 + load_mvar);
    grid.unit(2, 10).qg_mvar = 40;
    grid.bus(2).type = grid::BusType::pq;
    grid.line(2, 3, 0.006);
    grid::Generator& plant = grid.unit(3, 30);
    plant.qmin_mvar = -30;
    plant.qmax_mvar = 10;
    grid.line(3, 4);
    grid.line(3, 4);
    grid.load(4, 10, 0);
    const auto run = solve(grid, {unit_outage(2)});
    EXPECT_THAT(run->hard_outages, ::testing::IsEmpty()) << load_mvar;
    EXPECT_NEAR(bus_of(run->report("unit-2"), 3).vm_pu, 1, 1e-5) << load_mvar;
  }
}

TEST(Effort, AnOutagePastCollapseIsMostlyJudgedByItsOwner) {
  synth::Options options = small_study();
  options.collapse_share = 0.1;
  const synth::Study study = synth::make_study(options);
  const auto run = Federation(study.grid, study.outages).solve();
  EXPECT_THAT(audit(*run, study.grid, study.outages, {}).faults, ::testing::IsEmpty());
  int collapses = 0;
  int exchanges = 0;
  for (const auto& [id, cost] : run->hard_outages) {
    if (run->outage(id).no_solution() == peer::REASON_COLLAPSE) {
      ++collapses;
      exchanges += cost.exchanges;
    }
  }
  EXPECT_GE(collapses, 5);
  EXPECT_LE(10 * exchanges, 36 * collapses) << "two for most, and 18 for one whose small owner searches beyond it";
}

// Most areas answer these by short moves, in which plants switch.
TEST(Effort, OrdinaryOutagesTakeFewExchangesOnTheGeneralPathToo) {
  const synth::Study study = synth::make_study(small_study());
  const auto run = Federation(study.grid, study.outages, {.lanes = false}).solve();
  EXPECT_THAT(audit(*run, study.grid, study.outages, {}).faults, ::testing::IsEmpty());
  Cost sum;
  for (const auto& [id, cost] : run->hard_outages) {
    sum += cost;
  }
  EXPECT_LE(sum.exchanges, (3 + 1) * std::ssize(study.outages)) << "one of each tests the branch";
}

TEST(Effort, AHopelessBaseCaseIsRefusedSoon) {
  synth::Study study = synth::make_study(small_study());
  for (grid::Bus& bus : study.grid.buses) {
    bus.pd_mw *= bus.area == 2 ? 1000 : 1;
  }
  const auto run = Federation(study.grid, study.outages).solve();
  EXPECT_NE(run->base().refusal(), peer::REASON_NONE);
  EXPECT_LE(run->base_case.exchanges, 120 + 28) << "a curve may take 56";
}

}  // namespace
}  // namespace tieline::solver::testing
