// The continuation's parts, each seen through a whole federation.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <numbers>
#include <thread>

#include "small_grids.hpp"
#include "solver/abandoned_exchanges.hpp"
#include "solver/continuation/constants.hpp"
#include "solver/new_threads.hpp"
#include "solver/side_by_side.hpp"
#include "solver_support/kept_case.hpp"
#include "solver_support/random_grids.hpp"
#include "synth/synth.hpp"

namespace tieline::solver::testing {
namespace {

/// The upper or the lower voltage of a load at unity power factor, fed from 1 pu over a reactance.
double root_pu(double load_pu, double x_pu, double side = 1) {
  return std::sqrt(0.5 + side * std::sqrt(0.25 - std::pow(load_pu * x_pu, 2)));
}

/// The example of docs/method.md. One line alone delivers 500 MW at most.
SmallGrid two_lines(double load_mw) {
  SmallGrid grid = one_line(load_mw);
  grid.line(1, 2);
  return grid;
}

TEST(LastState, HoldsAtItsShareWhichLiesJustBeforeTheNose) {
  for (double load_mw = 510; load_mw < 990; load_mw += 10) {
    for_every_cut(two_lines(load_mw), [&](const SmallGrid& grid) {
      SCOPED_TRACE(load_mw);
      const auto run = solve(grid, {branch_outage(2)});
      ASSERT_EQ(run->outage("branch-2").no_solution(), peer::REASON_COLLAPSE);
      const double nose = 1000 / load_mw - 1;
      const double share = run->last_share("branch-2");
      EXPECT_LE(share, nose);
      EXPECT_GT(share, nose - continuation::margin_resolution);
      EXPECT_NEAR(bus_of(run->report("branch-2"), 2).vm_pu, root_pu((1 + share) * load_mw / 200, 0.1), 1.5e-3);
    });
  }
}

// Each center reads back its own end of a tie, and the voltage at the other end must fit that flow.
TEST(LastState, IsInBalanceAtTheTies) {
  synth::Options options{.areas = 4, .buses = 800, .ties = 60, .contingencies = 200};
  options.collapse_share = 0.06;
  const synth::Study study = synth::make_study(options);
  const auto run = Federation(study.grid, study.outages).solve();
  int collapses = 0;
  for (const grid::Outage& outage : study.outages) {
    if (run->outage(outage.id).no_solution() != peer::REASON_COLLAPSE) {
      continue;
    }
    ++collapses;
    const AreaReport last = run->report(outage.id);
    const auto voltage_at = [&](int row) {
      const BusReport bus = bus_of(last, static_cast<int>(study.grid.buses[row].number));
      return std::polar(bus.vm_pu, bus.va_deg * std::numbers::pi / 180);
    };
    std::map<int, Complex> losses_mva;
    for (const TieReport& end : last.ties) {
      losses_mva[static_cast<int>(raw(end.id)) - 1] += end.power_mva;
    }
    for (const auto& [row, loss_mva] : losses_mva) {
      const grid::Branch& tie = study.grid.branches.at(row);
      if (tie.circuit.tap == 1 && tie.circuit.shift_deg == 0 && std::ranges::count(outage.branches, row) == 0) {
        const Complex from = voltage_at(tie.from);
        const Complex to = voltage_at(tie.to);
        const Complex loss_pu = std::norm(from - to) / Complex(tie.circuit.r_pu, -tie.circuit.x_pu) -
                                Complex(0, tie.circuit.b_pu / 2) * (std::norm(from) + std::norm(to));
        EXPECT_LT(std::abs(loss_mva / 100.0 - loss_pu), 1.5e-3) << outage.id << ", tie " << row + 1;
      }
    }
  }
  EXPECT_GE(collapses, 10);
}

TEST(LastState, IsTheBaseSolutionWhereTheCurveEndsAtOnce) {
  const auto run = solve(two_lines(999.9), {branch_outage(2)});
  ASSERT_EQ(run->outage("branch-2").no_solution(), peer::REASON_COLLAPSE);
  const AreaReport last = run->report("branch-2");
  for (const BusReport& bus : last.buses) {
    EXPECT_NEAR(bus.vm_pu, bus_of(run->report(), static_cast<int>(bus.bus)).vm_pu, 1e-3) << "bus " << bus.bus;
  }
}

TEST(BaseCase, AStartNearTheLowerRootOfALoadPocketGivesTheUpperRoot) {
  for (const double load_mw : {150.0, 230.0, 248.0}) {
    // A strong core of three buses, and a pocket behind 0.2 pu. Nothing but the pocket starts badly.
    SmallGrid grid(4);
    grid.unit(1, load_mw);
    grid.unit(3, 50);
    grid.load(2, 50, 10);
    grid.load(4, load_mw, 0);
    grid.line(1, 2, 0.01);
    grid.line(2, 3, 0.01);
    grid.line(1, 3, 0.01);
    grid.line(3, 4, 0.2);
    const double lower_pu = root_pu(load_mw / 100, 0.2, -1);
    grid.bus(4).vm_pu = lower_pu + 0.005;
    grid.bus(4).va_deg = -std::acos(lower_pu) * 180 / std::numbers::pi;
    for_every_cut(grid, [&](const SmallGrid& cut) {
      const auto run = Federation(cut, {}).solve();
      ASSERT_EQ(run->base().refusal(), peer::REASON_NONE) << load_mw;
      EXPECT_NEAR(bus_of(run->report(), 4).vm_pu, root_pu(load_mw / 100, 0.2), 1e-5) << load_mw;
    });
  }
}

/// A ring through two transformers, whose lower side is turned by `shift_deg`.
SmallGrid ring_of_two_levels(double first_shift_deg, double second_shift_deg) {
  SmallGrid grid(5);
  grid.unit(1, 90);
  grid.load(3, 30, 8);
  grid.load(4, 40, 12);
  grid.load(5, 20, 5);
  grid.line(1, 2, 0.04);
  grid.line(1, 3, 0.15).shift_deg = first_shift_deg;
  grid.line(2, 5, 0.18).shift_deg = second_shift_deg;
  grid.line(3, 4, 0.12).r_pu = 0.04;
  grid.line(4, 5, 0.09).r_pu = 0.03;
  return grid;
}

TEST(BaseCase, VectorGroupsInAMeshOnlyTurnTheLowerSideFromAFlatStart) {
  const AreaReport plain = solve(ring_of_two_levels(0, 0))->report();
  for (const auto& [first_deg, second_deg] : {std::pair(210.0, 210.0), {-150, -150}, {210, -150}}) {
    SCOPED_TRACE(fmt::format("{} and {} degrees", first_deg, second_deg));
    for_every_cut(ring_of_two_levels(first_deg, second_deg), [&](const SmallGrid& cut) {
      const auto run = Federation(cut, {}).solve();
      ASSERT_EQ(run->base().refusal(), peer::REASON_NONE);
      const AreaReport turned = run->report();
      for (const BusReport& bus : turned.buses) {
        const BusReport unturned = bus_of(plain, static_cast<int>(bus.bus));
        EXPECT_NEAR(bus.vm_pu, unturned.vm_pu, 1e-6);
        EXPECT_NEAR(std::remainder(bus.va_deg - unturned.va_deg + (bus.bus > 2 ? 210 : 0), 360), 0, 1e-4);
      }
    });
  }
}

/// So many that the owner of that bus does not search beyond every nose.
void add_small_loads(grid::Grid& grid, int bus) {
  constexpr int count = continuation::small_area_buses + 1;
  enlarge(grid, bus, count);
  for (grid::Bus& added : std::span(grid.buses).last(count)) {
    added.pd_mw = 0.001;
  }
}

constexpr int feeder_count = 40;

/// In area 1, two lines of 0.8 pu lead from the plant to each substation. From there a tie of 0.2 pu feeds a load in
/// area 2. Each outage takes one of the two lines, and leaves a feeder that delivers 50 MW at most.
struct Feeders : SmallGrid {
  explicit Feeders(int enlarged_bus = 2, int added = continuation::modest_area_buses)
      : SmallGrid(1 + 2 * feeder_count) {
    double total_mw = 0;
    for (int feeder = 0; feeder < feeder_count; ++feeder) {
      const int substation = 2 + 2 * feeder;
      bus(substation).area = 1;
      bus(substation + 1).area = 2;
      total_mw += bus(substation + 1).pd_mw = 55 + 0.5 * feeder;
      line(substation, substation + 1, 0.2);
      line(1, substation, 0.8);
      line(1, substation, 0.8);
      outages.push_back(branch_outage(static_cast<int>(branches.size())));
    }
    unit(1, total_mw, 2 * total_mw).qmax_mvar = 2 * total_mw;
    add_small_loads(*this, 0);
    enlarge(*this, enlarged_bus, added);
  }

  /// So many that the areas send updates of their Jacobians.
  void add_idle_ties() {
    buses.push_back({.number = 1000, .area = 2, .base_kv = 380});
    for (int tie = feeder_count; tie <= continuation::small_network_ties; ++tie) {
      line(1, static_cast<int>(buses.size()), 10);
    }
  }

  std::vector<grid::Outage> outages;
};

void expect_same_outages(const Solve& one, const Solve& other, std::span<const grid::Outage> outages) {
  for (const grid::Outage& outage : outages) {
    EXPECT_EQ(one.outage(outage.id).SerializeAsString(), other.outage(outage.id).SerializeAsString()) << outage.id;
  }
}

// The other area's load is small, so its equivalent holds all the way. One exchange checks the waypoints, and one their
// links and the turn.
TEST(HardOutages, ThatCollapseWithinTheirOwnerTakeTwoExchanges) {
  SmallGrid grid(3);
  grid.set_areas({1, 1, 2});
  grid.unit(1, 610, 2000).qmax_mvar = 2000;
  grid.load(2, 600, 0);
  grid.load(3, 10, 0);
  grid.line(1, 2, 0.1);
  grid.line(1, 2, 0.1);
  grid.line(1, 3, 0.1);
  add_small_loads(grid, 0);
  const std::vector outages{branch_outage(2)};
  const auto run = Federation(grid, outages, {.lanes = false}).solve();
  EXPECT_EQ(run->outage("branch-2").no_solution(), peer::REASON_COLLAPSE);
  EXPECT_NEAR(run->outage("branch-2").margin(), 2.0 / 3, continuation::margin_accuracy);
  ASSERT_EQ(run->hard_outages.size(), 1);
  EXPECT_EQ(run->hard_outages.begin()->second.exchanges, 2);
}

TEST(HardOutages, ShareTheirExchangesInGroupsAndEndAsTheyWouldAlone) {
  const Feeders grid(2, continuation::cheaply_factored_buses);
  const auto alone = Federation(grid, grid.outages).solve();
  const auto grouped = Federation(grid, grid.outages, {.groups = true}).solve();
  expect_same_outages(*alone, *grouped, grid.outages);
  const auto exchanges_of = [](const Solve& run) {
    Cost sum = run.batches;
    for (const auto& [id, cost] : run.hard_outages) {
      sum += cost;
    }
    return sum.exchanges;
  };
  ASSERT_EQ(alone->hard_outages.size(), feeder_count);
  EXPECT_LT(exchanges_of(*grouped), exchanges_of(*alone) / 2);
}

TEST(HardOutages, EndTheSameWhenSpareThreadsTakeAGroupsMembers) {
  NewThreads spare;
  const Tap tap = [&](CenterId, const peer::Question& question, const peer::Answer&) {
    if (question.has_several()) {
      spare.serve_this_thread();
    }
  };
  const Feeders grid(2, continuation::cheaply_factored_buses);
  std::unique_ptr<Solve> shared;
  std::jthread([&] { shared = Federation(grid, grid.outages, {.groups = true, .tap = &tap}).solve(); }).join();
  EXPECT_FALSE(spare.threads.empty());
  expect_same_outages(*Federation(grid, grid.outages).solve(), *shared, grid.outages);
}

TEST(HardOutages, OfALargeNetworkEndTheSameWhenSpareThreadsTakeTheirPoints) {
  synth::Options options{.areas = 3, .buses = 4500, .ties = 120, .contingencies = 60};
  options.collapse_share = 0.1;
  const synth::Study study = synth::make_study(options);
  NewThreads spare;
  const Tap tap = [&](CenterId, const peer::Question&, const peer::Answer&) {
    spare.threads.clear();
    spare.serve_this_thread();
  };
  std::unique_ptr<Solve> shared;
  std::jthread([&] { shared = Federation(study.grid, study.outages, {.tap = &tap}).solve(); }).join();
  ASSERT_GE(shared->hard_outages.size(), 5);
  expect_same_outages(*Federation(study.grid, study.outages).solve(), *shared, study.outages);
}

// The plant's area hardly feels the collapse. It is asked about the last state and the two sides of the turn.
TEST(HardOutages, AskOtherAreasAboutNoWaypointThatTheyHardlyFeel) {
  SmallGrid grid(3);
  grid.set_areas({1, 2, 2});
  grid.unit(1, 600);
  grid.load(3, 600, 0);
  grid.line(1, 2, 1e-4);
  grid.line(2, 3);
  grid.line(2, 3);
  int points = 0;
  int links = 0;
  int ways_to_a_turn = 0;
  const Tap tap = [&](CenterId, peer::Question question, const peer::Answer&) {
    for_each_question(question, [&](const peer::Question& each) {
      const peer::PathQuestion& path = each.path();
      points += path.outage() != 0 && !path.has_link() && path.moves_size() > 0 && !path.moves(0).has_newton() &&
                        !path.moves(0).has_curve() && !path.moves(0).restarts() && !path.tests_branch()
                    ? 1
                    : 0;
      if (path.has_link() && path.link().ends(0).has_step()) {
        ++(path.link().ends(0).has_miss() ? links : ways_to_a_turn);
      }
    });
  };
  const auto run = Federation(grid, std::vector{branch_outage(3)}, {.tap = &tap}).solve();
  EXPECT_NEAR(run->outage("branch-3").margin(), 2.0 / 3, 0.01);
  EXPECT_EQ(points, 3);
  EXPECT_EQ(links, 1);
  EXPECT_EQ(ways_to_a_turn, 1);
}

// The owner tries a flat start alone, in which its only plant reaches a limit. The ring's plants still hold theirs.
TEST(HardOutages, SeekNoVoltageControlWhileManyOtherAreasKeepTheirs) {
  constexpr int ring = 6;
  SmallGrid grid(ring + 2);
  grid.bus(ring + 2).area = ring + 1;
  for (int bus = 1; bus <= ring; ++bus) {
    grid.unit(bus, 100);
    for (int twin = 0; twin * ring <= continuation::most_plants_of_a_wide_search; ++twin) {
      grid.line(bus, bus % ring + 1);
    }
  }
  grid.line(1, ring + 1, 1e-3);
  grid.load(ring + 2, 600, 0);
  grid.unit(ring + 2, 0, 0).qmax_mvar = 10;
  grid.line(ring + 1, ring + 2);
  grid.line(ring + 1, ring + 2);
  const std::vector outages{branch_outage(static_cast<int>(grid.branches.size()))};
  int trials = 0;
  const Tap tap = [&](CenterId, peer::Question question, const peer::Answer&) {
    for_each_question(question, [&](const peer::Question& each) {
      for (const peer::Move& move : each.path().moves()) {
        trials += move.newton().unlimited_rank() > 0 ? 1 : 0;
      }
    });
  };
  const auto run = Federation(grid, outages, {.tap = &tap}).solve();
  EXPECT_EQ(run->outage(outages[0].id).no_solution(), peer::REASON_COLLAPSE);
  EXPECT_THAT(audit(*run, grid, outages, {}).faults, ::testing::IsEmpty());
  EXPECT_EQ(trials, 0);
}

/// One outage of a random network of about 300 buses, with more of them added to its first area.
RandomStudy one_outage_of(int seed, const std::string& id, int added_buses) {
  RandomStudy study = random_study(seed, 250);
  std::erase_if(study.outages, [&](const grid::Outage& outage) { return outage.id != id; });
  enlarge(study.grid, 0, added_buses);
  study.conditions.lanes = false;
  return study;
}

void expect_solved(int seed, const std::string& id, int added_buses) {
  const RandomStudy study = one_outage_of(seed, id, added_buses);
  const auto run = Federation(study.grid, study.outages, study.conditions).solve();
  EXPECT_EQ(run->outage(id).no_solution(), peer::REASON_NONE) << seed;
  EXPECT_THAT(audit(*run, study.grid, study.outages, study.conditions).faults, ::testing::IsEmpty()) << seed;
}

void expect_margin(int seed, const std::string& id, int added_buses, double margin) {
  const RandomStudy study = one_outage_of(seed, id, added_buses);
  const auto run = Federation(study.grid, study.outages, study.conditions).solve();
  EXPECT_NEAR(run->outage(id).margin(), margin, continuation::margin_accuracy) << seed;
  EXPECT_LT(run->last_share(id), margin) << seed;
  EXPECT_THAT(audit(*run, study.grid, study.outages, study.conditions).faults, ::testing::IsEmpty()) << seed;
}

TEST(HardOutages, OfALargeNetworkAreSolvedThoughAPlantSwitchesBesideAStiffTie) {
  expect_solved(71'000'040, "generator-119", continuation::modest_area_buses);
  expect_solved(71'000'166, "branch-110", continuation::modest_area_buses);
}

TEST(HardOutages, OfALargeNetworkAreSolvedThoughTheContinuationStalls) {
  expect_solved(64'000'016, "branch-246", continuation::modest_area_buses);
  expect_solved(64'000'050, "branch-10", continuation::modest_area_buses);
}

TEST(HardOutages, OfALargeNetworkPassASwitchbackByRelaxation) {
  expect_solved(71'001'270, "generator-113", continuation::modest_area_buses);
}

TEST(HardOutages, OfALargeNetworkCollapseAtASteepSwitchbackOnlyIfNoRootLiesBeyond) {
  expect_margin(84'000'273, "branch-79", continuation::modest_area_buses, 0.713);
  expect_margin(84'000'273, "busbar-163", continuation::modest_area_buses, 0.600);
  expect_solved(84'000'462, "branch-326", continuation::modest_area_buses);
}

TEST(HardOutages, OfALargeNetworkWithFewTiesAreSolvedInLockstepIfNothingElseDecides) {
  expect_solved(81'001'530, "generator-77", continuation::modest_area_buses);
  expect_solved(84'000'056, "branch-159", continuation::modest_area_buses);
}

TEST(HardOutages, OfALargeNetworkAreNoCollapseAtASwitchbackThatIsNotPassed) {
  const RandomStudy study = one_outage_of(71'000'103, "branch-408", continuation::modest_area_buses);
  const auto run = Federation(study.grid, study.outages, study.conditions).solve();
  EXPECT_NE(run->outage("branch-408").no_solution(), peer::REASON_COLLAPSE);
}

TEST(HardOutages, ThatComeBackFromPastAFoldEndInTheConnectedState) {
  for (const int added_buses : {0, continuation::modest_area_buses}) {
    expect_solved(81'000'074, "branch-334", added_buses);
    expect_solved(81'000'818, "generator-133", added_buses);
    expect_solved(81'001'530, "branch-238", added_buses);
  }
}

TEST(HardOutages, OfAModestNetworkPassASwitchbackInLockstep) {
  expect_solved(71'000'720, "generator-15", 0);
  expect_solved(71'001'156, "busbar-109", 0);
}

// Behind a series capacitor, each curve turns back at a limit and goes on from another limit state.
TEST(HardOutages, AreNoCollapseAtANoseWithAStateJustBeyondIt) {
  expect_solved(84'000'462, "branch-326", 0);
  expect_solved(84'000'830, "generator-124", 0);
  const RandomStudy study = one_outage_of(84'000'273, "busbar-163", 0);
  EXPECT_NEAR(Federation(study.grid, study.outages, study.conditions).solve()->outage("busbar-163").margin(), 0.600,
              0.05);
}

// Long steps end each of these at a switchback that is steep, or that the next one hides.
TEST(HardOutages, OfAModestNetworkCollapseOnlyWhereLockstepDoes) {
  for (const int added_buses : {0, continuation::cheaply_factored_buses}) {
    expect_solved(84'000'056, "generator-41", added_buses);
    expect_solved(84'000'248, "busbar-325", added_buses);
    expect_margin(84'000'273, "busbar-156", added_buses, 0.593);
    expect_margin(84'000'273, "branch-79", added_buses, 0.713);
  }
}

TEST(HardOutages, OfAModestNetworkKeepALastStateThatLiesBeforeTheNose) {
  expect_margin(92'000'021, "busbar-46", 0, 0.407);
}

// A root lies beyond the nose of `generator-10`, and only the last stage of its search finds that.
TEST(HardOutages, ThatTheirBoundCutsShortAreUndetermined) {
  RandomStudy study =
      read_kept_case(TIELINE_SOURCE_DIR "/tests/solver/cases/base-solution-past-a-fold/5016510.m").study;
  study.conditions.lanes = false;
  const auto whole = Federation(study.grid, study.outages, study.conditions).solve();
  int cut_short = 0;
  for (const grid::Outage& outage : study.outages) {
    for (std::int64_t cpu_us = 1000; cpu_us < 300'000; cpu_us *= 4) {
      study.conditions.most_work.cpu_us = cpu_us;
      const auto run = Federation(study.grid, {&outage, 1}, study.conditions).solve();
      const peer::Reason reason = run->outage(outage.id).no_solution();
      const peer::Reason right = whole->outage(outage.id).no_solution();
      EXPECT_THAT(reason, ::testing::AnyOf(right, peer::REASON_UNDETERMINED)) << outage.id << " within " << cpu_us;
      EXPECT_FALSE(run->outage(outage.id).hurried());
      cut_short += reason != right ? 1 : 0;
    }
  }
  EXPECT_GT(cut_short, 10);
}

TEST(HardOutages, ThatCancellationCutsShortAreUndetermined) {
  RandomStudy study =
      read_kept_case(TIELINE_SOURCE_DIR "/tests/solver/cases/base-solution-past-a-fold/5016510.m").study;
  std::erase_if(study.outages, [](const grid::Outage& each) { return !each.id.starts_with("generator-1"); });
  study.conditions.lanes = false;
  const auto whole = Federation(study.grid, study.outages, study.conditions).solve();
  std::map<CancellationLevel, int> cut_short;
  for (const CancellationLevel level :
       {CancellationLevel::ends_last_resorts, CancellationLevel::ends_searches, CancellationLevel::ends_hard_outages}) {
    for (int answers = 1; answers < 3000; answers *= 3) {
      const auto cancellation = std::make_shared<std::atomic<CancellationLevel>>();
      int left = std::numeric_limits<int>::max();
      const Tap hurry = [&](CenterId, const auto&, const auto&) {
        *cancellation = --left > 0 ? CancellationLevel::none : level;
      };
      study.conditions.cancellation = cancellation;
      study.conditions.tap = &hurry;
      const auto run = Federation(study.grid, study.outages, study.conditions).solve_base();
      left = answers;
      run->solve_outages();
      for (const grid::Outage& outage : study.outages) {
        const peer::Reason reason = run->outage(outage.id).no_solution();
        const peer::Reason right = whole->outage(outage.id).no_solution();
        EXPECT_THAT(reason, ::testing::AnyOf(right, peer::REASON_UNDETERMINED)) << outage.id << " after " << answers;
        const bool is_hurried = run->outage(outage.id).hurried();
        EXPECT_TRUE(is_hurried
                        ? reason == peer::REASON_UNDETERMINED
                        : reason == right && run->outage(outage.id).connected() == whole->outage(outage.id).connected())
            << outage.id << " after " << answers;
        cut_short[level] += reason != right ? 1 : 0;
      }
    }
  }
  EXPECT_EQ(cut_short[CancellationLevel::ends_last_resorts], 0);
  EXPECT_GT(cut_short[CancellationLevel::ends_searches], 0);
  EXPECT_GT(cut_short[CancellationLevel::ends_hard_outages], cut_short[CancellationLevel::ends_searches]);
}

// The answers about links, or about roots, are those of a replica that could not follow its sibling's path.
TEST(HardOutages, WhosePathAReplicaLosesAreUndetermined) {
  RandomStudy study =
      read_kept_case(TIELINE_SOURCE_DIR "/tests/solver/cases/base-solution-past-a-fold/5016510.m").study;
  std::erase_if(study.outages, [](const grid::Outage& each) { return each.id != "generator-10"; });
  study.conditions.lanes = false;
  ASSERT_EQ(Federation(study.grid, study.outages, study.conditions).solve()->outage("generator-10").no_solution(),
            peer::REASON_NONE);
  for (const bool of_links : {false, true}) {
    bool is_armed = false;
    const std::function<void(peer::Answer&)> fail = [&](peer::Answer& answer) {
      for (int each = 0; each < answer.several().each_size(); ++each) {
        fail(*answer.mutable_several()->mutable_each(each));
      }
      if (is_armed && (of_links ? answer.path().has_link() : !answer.path().blends().empty())) {
        answer.mutable_path()->set_failed(true);
      }
    };
    const Tamper tamper = [&](google::protobuf::Message& message) {
      if (auto* answer = dynamic_cast<peer::Answer*>(&message)) {
        fail(*answer);
      }
    };
    study.conditions.tamper = &tamper;
    const auto run = Federation(study.grid, study.outages, study.conditions).solve_base();
    is_armed = true;
    run->solve_outages();
    EXPECT_EQ(run->outage("generator-10").no_solution(), peer::REASON_UNDETERMINED) << of_links;
  }
}

TEST(HardOutages, AreNoCollapseAtTheWholeOutage) {
  const RandomStudy study = one_outage_of(84'000'457, "branch-269", 0);
  const auto run = Federation(study.grid, study.outages, study.conditions).solve();
  EXPECT_NE(run->outage("branch-269").no_solution(), peer::REASON_COLLAPSE);
}

TEST(HardOutages, NameTheBusesThatGiveWayThoughALimitEndsAFlatCurve) {
  SmallGrid grid = one_line(100);
  grid.bus(2).qd_mvar = 20;
  grid.generators[0].qmax_mvar = 23;
  grid.branches[0].circuit.x_pu = 0.04;
  grid.line(1, 2, 0.04);
  for_every_cut(grid, [](const SmallGrid& cut) {
    const auto run = solve(cut, {branch_outage(1)});
    ASSERT_EQ(run->outage("branch-1").no_solution(), peer::REASON_COLLAPSE);
    std::size_t named = 0;
    for (const auto& [id, center] : run->centers()) {
      const OutageKey key = run->key("branch-1");
      named += report_outage(*center.solver, center.snapshot, center.record.results, run->outage("branch-1"),
                             center.states_after(key))
                   .gave_way[key]
                   .size();
    }
    EXPECT_GT(named, 0);
  });
}

bool tries_a_plant(const peer::Question& question) {
  return std::ranges::any_of(question.several().each(), tries_a_plant) ||
         std::ranges::any_of(question.path().moves(),
                             [](const auto& move) { return move.newton().unlimited_rank() > 0; });
}

TEST(HardOutages, StayInTheirBudgetOfExchanges) {
  // Where no plant holds a voltage, each is tried as the one that does.
  static constexpr int trials = 40;
  const auto most_exchanges = [](const RandomStudy& study) {
    int most = 0;
    for (const grid::Outage& outage : study.outages) {
      AbandonedExchanges abandoned;
      bool has_trials = false;
      const Tap tap = [&](CenterId center, const peer::Question& question, const peer::Answer& answer) {
        abandoned(center, question, answer);
        has_trials = has_trials || tries_a_plant(question);
      };
      const auto run = Federation(study.grid, {&outage, 1}, {.physics = study.conditions.physics, .tap = &tap}).solve();
      const int exchanges = run->batches.exchanges + run->hard_outages[outage.id].exchanges;
      EXPECT_LE(exchanges - abandoned.count(), 200 + (has_trials ? trials : 0)) << "in the last start of " << outage.id;
      most = std::max(most, exchanges);
    }
    return most;
  };
  // The budgets allow more for probes, searches and new starts than any of these needs: that of one search covers all.
  constexpr int search = 3 * 40 + 4;
  // Some of these networks' outages use every method to its end.
  RandomStudy study = random_study(2966);
  const KeptCase near_nose =
      read_kept_case(TIELINE_SOURCE_DIR "/tests/solver/cases/base-solution-near-its-nose/9915666.m");
  EXPECT_THAT(std::max(most_exchanges(study), most_exchanges(near_nose.study)),
              ::testing::AllOf(::testing::Gt(150), ::testing::Le(200 + search)));
  RandomStudy modest = study;
  enlarge(modest.grid, 0, continuation::small_area_buses);
  EXPECT_THAT(most_exchanges(modest), ::testing::AllOf(::testing::Gt(40), ::testing::Le(200)));
  enlarge(study.grid, 0);
  EXPECT_THAT(most_exchanges(study), ::testing::AllOf(::testing::Gt(20), ::testing::Le(40 + search)));
}

TEST(Paths, AQuestionCarriesOneMoveUnlessTheReplicaLacksThePath) {
  const SmallGrid grid = two_lines(600);
  const std::vector outages{branch_outage(2)};
  struct Seen {
    int continued = 0;
    int lacking = 0;
    int whole = 0;
  };
  const auto watch = [&](int replicas, Seen& seen) {
    const Tap tap = [&](CenterId, const peer::Question& question, const peer::Answer& answer) {
      if (question.path().outage() != 0) {
        seen.continued += question.path().has_after() && question.path().moves_size() == 1 ? 1 : 0;
        seen.whole += question.path().has_start() && question.path().moves_size() > 1 ? 1 : 0;
        seen.lacking += answer.path().lacks_path() ? 1 : 0;
      }
    };
    return Federation(grid, outages, {.replicas = replicas, .lanes = false, .tap = &tap}).solve();
  };
  Seen by_one;
  Seen by_strangers;
  const auto one = watch(1, by_one);
  const auto strangers = watch(1000, by_strangers);
  EXPECT_GT(by_one.continued, 0);
  EXPECT_EQ(by_one.lacking + by_one.whole, 0);
  EXPECT_GT(by_strangers.lacking, 0);
  EXPECT_EQ(by_strangers.whole, by_strangers.lacking);
  expect_same_outages(*one, *strangers, outages);
  EXPECT_EQ(bus_of(one->report("branch-2"), 2).vm_pu, bus_of(strangers->report("branch-2"), 2).vm_pu);
}

TEST(Paths, ALargeAreaKeepsThoseOfDozensOfOutages) {
  const Feeders grid(2, 30000);
  std::vector<std::pair<CenterId, peer::Question>> continued;
  const Tap tap = [&](CenterId center, peer::Question whole, const peer::Answer&) {
    for_each_question(whole, [&](const peer::Question& question) {
      if (question.path().outage() != 0 && question.path().has_after()) {
        continued.emplace_back(center, question);
      }
    });
  };
  const auto run = Federation(grid, std::span(grid.outages).first(16), {.tap = &tap}).solve();
  ASSERT_GT(continued.size(), 30);
  const auto& [center, first] = continued.front();
  EXPECT_FALSE(run->centers().at(center).bases.front()->answer(first, AnswerId{1}).answer.path().lacks_path());
}

// Each move is asked again under another name, when most points that the moves set out from have lost their factors.
TEST(Paths, AMoveHasOneAnswerWhateverWasAskedMeanwhile) {
  const Feeders grid(2, 30000);
  std::vector<std::pair<CenterId, peer::Question>> continued;
  const Tap tap = [&](CenterId center, peer::Question whole, const peer::Answer&) {
    for_each_question(whole, [&](const peer::Question& question) {
      const peer::PathQuestion& path = question.path();
      if (path.outage() != 0 && path.has_after() && path.moves_size() == 1 && !path.concludes()) {
        continued.emplace_back(center, question);
      }
    });
  };
  const auto run = Federation(grid, std::span(grid.outages).first(16), {.tap = &tap}).solve();
  ASSERT_GT(continued.size(), 30);
  for (auto& [center, question] : continued) {
    const auto answer = [&] { return run->centers().at(center).bases.front()->answer(question, AnswerId{1}).answer; };
    const std::string first = answer().SerializeAsString();
    peer::Move& move = *question.mutable_path()->mutable_moves(0);
    move.set_id(~move.id());
    EXPECT_TRUE(answer().SerializeAsString() == first) << "outage " << question.path().outage();
  }
}

TEST(JacobianUpdates, ComeFromASmallAreaTooIfTheIslandHasManyTies) {
  Feeders grid(0, 0);
  grid.add_idle_ties();
  int updates = 0;
  const Tap tap = [&](CenterId, const peer::Question& question, const peer::Answer& answer) {
    EXPECT_FALSE(question.path().outage() != 0 && answer.path().has_jacobian());
    updates += answer.path().update().scales_size();
  };
  solve(grid, grid.outages, {.tap = &tap});
  EXPECT_GE(updates, feeder_count);
}

// The load's part of the nose reaches the owner only through the updates.
TEST(JacobianUpdates, OfLowRankStandInForWholeJacobiansAndLocateTheNose) {
  Feeders grid;
  grid.add_idle_ties();
  int updates = 0;
  int wholes = 0;
  const Tap tap = [&](CenterId, const peer::Question& question, const peer::Answer& answer) {
    const peer::PathAnswer& path = answer.path();
    wholes += question.path().outage() != 0 && path.has_jacobian() ? 1 : 0;
    updates += path.update().scales().empty() ? 0 : 1;
    EXPECT_LE(path.update().scales_size(), 4) << "one feeder has changed";
  };
  const auto run = solve(grid, grid.outages, {.tap = &tap});
  EXPECT_GE(updates, feeder_count);
  EXPECT_EQ(wholes, 0);
  // The audit has checked each margin. A few outages may run out of exchanges.
  const auto collapses = [&](const auto& each) { return run->outage(each.id).no_solution() == peer::REASON_COLLAPSE; };
  EXPECT_GE(std::ranges::count_if(grid.outages, collapses), 0.9 * feeder_count);
}

}  // namespace
}  // namespace tieline::solver::testing
