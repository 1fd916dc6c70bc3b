// Islands, the part that survives an outage, and the reference. The voltages are a central solver's.

#include "grid/model/outages.hpp"
#include "grid/split/split.hpp"
#include "solver/small_grids.hpp"

namespace tieline::solver::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

const Conditions reference_slack{.physics = {.slack = SlackRule::reference}};

/// Buses 1 and 2, and buses 3 and 4, each pair with a reference bus and two lines.
SmallGrid two_islands() {
  SmallGrid grid(4);
  grid.bus(4).type = grid::BusType::reference;
  grid.load(2, 100, 20);
  grid.load(3, 70, 15);
  grid.unit(1, 100, 500).vg_pu = 1.02;
  grid.unit(4, 70, 500).vg_pu = 1.01;
  for (const auto& [from, to, x_pu] : {std::tuple(1, 2, 0.1), {1, 2, 0.1}, {3, 4, 0.2}, {3, 4, 0.2}}) {
    grid.line(from, to, x_pu).r_pu = 0.01;
  }
  return grid;
}

TEST(Islands, EachIsSolvedAndItsOutagesAreStudied) {
  const grid::Outage both{.id = "both", .branches = {0, 2}};
  for_every_cut(two_islands(), [&](const SmallGrid& grid) {
    const auto run = solve(grid, {branch_outage(3)}, reference_slack);
    expect_voltage(run->report(), 2, 1.00389, -2.74283);
    expect_voltage(run->report(), 3, 0.988861, -3.97589);
    expect_voltage(run->report("branch-3"), 2, 1.00389, -2.74283);
    expect_voltage(run->report("branch-3"), 3, 0.961174, -8.20226);
    if (grid.buses[1].area == grid.buses[2].area) {
      const AreaReport after = solve(grid, {both}, reference_slack)->report("both");
      expect_voltage(after, 3, 0.961174, -8.20226);
      EXPECT_LT(bus_of(after, 2).vm_pu, 0.99);
    }
  });
}

TEST(Islands, ShareTheirExchanges) {
  SmallGrid grid = two_islands();
  grid.set_areas({1, 2, 1, 2});
  const int together = solve(grid)->base_case.exchanges;
  int longest = 0;
  for (const int unit : {0, 1}) {
    SmallGrid one = grid;
    one.generators[unit].in_service = false;
    longest = std::max(longest, solve(one)->base_case.exchanges);
  }
  EXPECT_EQ(together, longest);
}

TEST(Islands, ThatJoinAgainAreSolvedAsFromAColdStart) {
  SmallGrid grid = two_islands();
  grid.bus(4).va_deg = 100;
  grid.line(2, 3, 0.01);
  grid.set_areas({1, 1, 2, 2});
  const auto answers_of = [&](bool after_a_split) {
    std::vector<std::string> answers;
    const Tap tap = [&](CenterId, const peer::Question&, peer::Answer answer) {
      answer.clear_id();
      answers.push_back(answer.SerializeAsString());
    };
    const Federation federation(grid, {}, {.tap = &tap});
    if (after_a_split) {
      EXPECT_EQ(federation.solve({{{grid::Field::branch_status, 4, 0}}})->base().islands_size(), 2);
      answers.clear();
    }
    EXPECT_EQ(federation.solve()->base().islands_size(), 1);
    return answers;
  };
  EXPECT_TRUE(answers_of(true) == answers_of(false));
}

TEST(Islands, ALesserOneWithNoSolutionIsReportedAndItsOutagesAreNotSecure) {
  SmallGrid whole = two_islands();
  whole.generators[1].pmax_mw = 50;
  whole.generators[1].pg_mw = 50;
  for_every_cut(whole, [](const SmallGrid& grid) {
    const auto run = solve(grid, {branch_outage(1), branch_outage(3)});
    const AreaReport report = run->report();
    EXPECT_TRUE(bus_of(report, 2).energised);
    EXPECT_TRUE(bus_of(report, 3).unsolved && !bus_of(report, 3).energised);
    EXPECT_EQ(report.unsolved_load_mw, 70);
    EXPECT_EQ(report.lost_load_mw, 0);
    EXPECT_EQ(run->outage("branch-1").no_solution(), peer::REASON_NONE);
    EXPECT_EQ(run->outage("branch-3").no_solution(), peer::REASON_UNDETERMINED);
    EXPECT_EQ(run->outage("branch-3").unstudied(), peer::OutageResult::ISLAND_UNSOLVED);
  });
}

TEST(Islands, TheMainOneWithNoSolutionRefusesTheSnapshot) {
  SmallGrid whole = two_islands();
  whole.generators[0].pmax_mw = 50;
  whole.generators[0].pg_mw = 50;
  for_every_cut(whole, [](const SmallGrid& grid) {
    EXPECT_EQ(Federation(grid, {}).solve()->base().refusal(), peer::REASON_SHORTFALL);
  });
}

TEST(Islands, AnOutageInADarkOneChangesNothingAndEveryCenterIsListed) {
  SmallGrid grid = two_islands();
  grid.generators[1].in_service = false;
  grid.set_areas({1, 1, 2, 2});
  const auto run = solve(grid, {branch_outage(3)});
  EXPECT_EQ(run->outage("branch-3").no_solution(), peer::REASON_NONE);
  EXPECT_TRUE(run->outage("branch-3").connected());
  EXPECT_FALSE(run->outage("branch-3").islanding());
  EXPECT_EQ(bus_of(run->report("branch-3"), 2).vm_pu, bus_of(run->report(), 2).vm_pu);
  ASSERT_EQ(run->base().islands_size(), 2);
  EXPECT_FALSE(run->base().islands(0).de_energised());
  EXPECT_TRUE(run->base().islands(1).de_energised());
  EXPECT_EQ(run->base().islands(1).members(0).center(), 2);
}

TEST(Islands, ManySmallOnesAreNotShownToPeers) {
  const auto traffic_with = [](int small_islands) {
    SmallGrid grid = one_line(100, 2 + 2 * small_islands);
    for (int island = 0; island < small_islands; ++island) {
      const int first = 3 + 2 * island;
      grid.unit(first, 1);
      grid.load(first + 1, 1, 0);
      grid.line(first, first + 1);
      grid.bus(first).area = grid.bus(first + 1).area = 2;
    }
    const auto run = solve(grid, grid::all_single_outages(grid));
    EXPECT_EQ(run->base().islands_size(), 1);
    EXPECT_EQ(run->report().lost_load_mw, 0);
    return std::pair(run->base_case.exchanges, run->base_case.bytes);
  };
  EXPECT_EQ(traffic_with(2), traffic_with(50));
}

TEST(MainPart, NegativeLoadCountsByItsSize) {
  SmallGrid whole(4);
  whole.load(2, -45, 0);
  whole.load(3, 20, 5);
  grid::Generator& unit = whole.unit(1, -25, 500);
  unit.vg_pu = 1.02;
  unit.pmin_mw = -500;
  for (const auto& [from, to] : {std::pair(1, 2), {1, 3}, {2, 3}, {3, 4}}) {
    whole.line(from, to).r_pu = 0.01;
  }
  whole.branches[3].circuit.in_service = false;
  for_every_cut(whole, [](const SmallGrid& grid) {
    const auto run = solve(grid, {branch_outage(1)}, reference_slack);
    expect_voltage(run->report(), 2, 1.020253, 1.29541);
    expect_voltage(run->report("branch-1"), 3, 1.015287, 1.41097);
  });
}

/// A chain, with a unit at its first bus and the most load at its last.
SmallGrid load_pocket() {
  SmallGrid grid(3);
  grid.load(1, 20, 5);
  grid.load(2, 30, 5);
  grid.load(3, 80, 20);
  grid.unit(1, 130, 500).vg_pu = 1.03;
  for (const auto& [from, to, x_pu] : {std::tuple(1, 2, 0.1), {1, 2, 0.1}, {2, 3, 0.05}}) {
    grid.line(from, to, x_pu).r_pu = 0.01;
  }
  return grid;
}

TEST(MainPart, NeedsARunningUnit) {
  for_every_cut(load_pocket(), [](const SmallGrid& grid) {
    const AreaReport after = solve(grid, {branch_outage(3)})->report("branch-3");
    expect_voltage(after, 2, 1.026001, -0.79973);
    EXPECT_FALSE(bus_of(after, 3).energised);
  });
}

TEST(MainPart, LoadsThatAreWrittenAsUnitsCount) {
  SmallGrid whole = load_pocket();
  whole.load(3, 0, 0);
  whole.unit(3, 80, 500);
  whole.unit(3, -80, 0).pmin_mw = -80;
  for_every_cut(whole, [](const SmallGrid& grid) {
    const AreaReport after = solve(grid, {branch_outage(3)})->report("branch-3");
    EXPECT_TRUE(bus_of(after, 3).energised);
    EXPECT_FALSE(bus_of(after, 1).energised);
  });
}

/// The loss of the third line leaves two parts with a like unit each, and `more_mw` more load at bus 3 than at the
/// others.
SmallGrid two_like_parts(double more_mw) {
  SmallGrid whole = load_pocket();
  whole.bus(1).type = grid::BusType::pv;
  whole.load(3, 50 + more_mw, 0);
  whole.unit(3, 50, 500);
  return whole;
}

/// The end of that chain that stays lit. The audit is left out, since its central solver has no borders.
int survivor_of(const SmallGrid& grid, const Conditions& conditions = {}) {
  const AreaReport after = Federation(grid, std::vector{branch_outage(3)}, conditions).solve()->report("branch-3");
  EXPECT_NE(bus_of(after, 1).energised, bus_of(after, 3).energised);
  return bus_of(after, 1).energised ? 1 : 3;
}

TEST(MainPart, LoadsTwoPercentApartAreToldApartAndEqualOnesByTheirUnits) {
  for (const auto& [more_mw, lit] : {std::pair(1.0, 3), {-1.0, 1}, {0.0, 1}}) {
    for_every_cut(two_like_parts(more_mw), [bus = lit](const SmallGrid& grid) {
      const AreaReport after = solve(grid, {branch_outage(3)})->report("branch-3");
      EXPECT_TRUE(bus_of(after, bus).energised);
      EXPECT_FALSE(bus_of(after, 4 - bus).energised);
    });
  }
}

TEST(MainPart, LoadsAWattApartAreToldApartInsideACenterAndEqualAcrossCenters) {
  for (const double more_mw : {1e-6, -1e-6}) {
    SmallGrid grid = two_like_parts(more_mw + 0.1);
    grid.load(1, 20.1, 5);
    grid.set_areas({1, 1, 1});
    EXPECT_EQ(survivor_of(grid), more_mw > 0 ? 3 : 1);
    for (const std::vector<int>& areas : {std::vector{1, 1, 2}, {2, 2, 1}, {1, 2, 3}, {1, 2, 2}}) {
      grid.set_areas(areas);
      EXPECT_EQ(survivor_of(grid), 1);
    }
  }
}

TEST(MainPart, ACenterChoosesBetweenItsOwnPartsWithoutTellingTheirLoads) {
  for (const double more_mw : {1e-6, -1e-6}) {
    // A bus of another center joins them, and goes dark with its two ties.
    SmallGrid grid(3);
    grid.load(1, 50, 0);
    grid.load(3, 50 + more_mw, 0);
    grid.unit(1, 50, 500);
    grid.unit(3, 50, 500);
    grid.line(2, 1);
    grid.line(2, 3);
    grid.set_areas({1, 2, 1});
    int surveys = 0;
    const Tap tap = [&](CenterId, const peer::Question& question, const peer::Answer& answer) {
      surveys += question.has_survey() ? 1 : 0;
      EXPECT_THAT(answer.survey().lows(), IsEmpty());
    };
    const AreaReport after = solve(grid, {{"busbar", {0, 1}}}, {.tap = &tap})->report("busbar");
    EXPECT_EQ(surveys, 1);
    EXPECT_EQ(bus_of(after, 1).energised, more_mw < 0);
    EXPECT_EQ(bus_of(after, 3).energised, more_mw > 0);
  }
}

TEST(Survey, GivesNoBoundsCloserThanOneIn128) {
  int bounds = 0;
  const Tap tap = [&](CenterId, const peer::Question& question, const peer::Answer& answer) {
    for (int group = 0;
         question.survey().quantity() != peer::SurveyQuestion::REFERENCE_RANK && group < answer.survey().lows_size();
         ++group) {
      const double high = answer.survey().highs(group);
      EXPECT_GT(high - answer.survey().lows(group), high / 129);
      ++bounds;
    }
  };
  for_every_cut(two_like_parts(0), [&](const SmallGrid& grid) { survivor_of(grid, {.tap = &tap}); });
  EXPECT_GT(bounds, 0);
}

TEST(Losses, NegativeLoadIsLostGeneration) {
  SmallGrid whole = load_pocket();
  whole.load(3, -80, 0);
  whole.load(1, 200, 5);
  for_every_cut(whole, [](const SmallGrid& grid) {
    const AreaReport after = solve(grid, {branch_outage(3)})->report("branch-3");
    EXPECT_EQ(after.lost_load_mw, 0);
    EXPECT_EQ(after.lost_generation_mw, 80);
    ASSERT_EQ(after.losses.size(), 1);
    EXPECT_EQ(after.losses[0].lost_load_mw, 0);
    EXPECT_EQ(after.losses[0].lost_generation_mw, 80);
  });
}

/// Which areas answer a survey, and how finely, when every outage takes the general path.
std::vector<std::pair<int, peer::SurveyQuestion::Precision>> surveys_of(const SmallGrid& grid,
                                                                        const std::vector<grid::Outage>& outages) {
  std::vector<std::pair<int, peer::SurveyQuestion::Precision>> surveys;
  const Tap tap = [&](CenterId center, const peer::Question& question, const peer::Answer& answer) {
    if (question.has_survey()) {
      surveys.emplace_back(raw(center), question.survey().precision());
      EXPECT_LT(answer.survey().lows(0), answer.survey().highs(0) / 15);
    }
  };
  solve(grid, outages, {.lanes = false, .tap = &tap});
  return surveys;
}

TEST(Survey, IsNotHeldWhereConnectivityDecides) {
  EXPECT_THAT(surveys_of(load_pocket(), {branch_outage(3)}), IsEmpty());
  EXPECT_THAT(surveys_of(two_islands(), {}), IsEmpty());
}

TEST(Survey, AsksOnlyTheAreaOfAPlantThatIsCutOff) {
  SmallGrid grid = load_pocket();
  grid.load(3, 0, 0);
  grid.unit(3, 10);
  EXPECT_THAT(surveys_of(grid, {branch_outage(3)}), ElementsAre(std::pair(3, peer::SurveyQuestion::FACTOR_16)));
}

TEST(Batches, AskAboutOutagesInTheOrderOfTheirKeys) {
  SmallGrid grid = one_line();
  grid.unit(1, 10);
  for (const double x_pu : {0.2, 0.05, 0.4}) {
    grid.line(1, 2, x_pu);
  }
  int longest = 0;
  const Tap tap = [&](CenterId, const peer::Question& question, const peer::Answer&) {
    longest = std::max(longest, question.batch().keys_size());
    EXPECT_TRUE(std::ranges::is_sorted(question.batch().keys()));
  };
  solve(grid, grid::all_single_outages(grid), {.tap = &tap});
  EXPECT_EQ(longest, 6);
}

TEST(Reference, AUnitThereSharesTheSlackWhateverItsSchedule) {
  SmallGrid whole(3);
  whole.load(2, 70, 25);
  whole.load(3, 30, 5);
  whole.unit(1, 0, 500).vg_pu = 1.03;
  for (const auto& [from, to, x_pu] : {std::tuple(1, 2, 0.08), {1, 3, 0.12}, {2, 3, 0.06}}) {
    whole.line(from, to, x_pu).r_pu = 0.01;
  }
  for_every_cut(whole, [](const SmallGrid& grid) {
    const auto run = solve(grid, {branch_outage(1)});
    expect_voltage(run->report(), 2, 1.007715, -2.64903);
    expect_voltage(run->report("branch-1"), 2, 0.946731, -9.20341);
  });
}

TEST(Reference, TheFirstOfTheLargestUnitsTakesOverHoweverTheCaseIsCut) {
  SmallGrid whole(4);
  whole.load(2, 20, 5);
  whole.load(3, 120, 30);
  whole.load(4, 10, 2);
  for (const auto& [bus, pg_mw] : {std::pair(1, 90), {2, 30}, {4, 30}}) {
    whole.unit(bus, pg_mw, 1e9).vg_pu = 1.02;
  }
  for (const auto& [from, to, x_pu] : {std::tuple(1, 2, 0.1), {2, 3, 0.1}, {3, 4, 0.25}, {1, 3, 0.2}}) {
    whole.line(from, to, x_pu).r_pu = 0.01;
  }
  for_every_cut(whole, [](const SmallGrid& grid) {
    const AreaReport after = solve(grid, {unit_outage(1)}, reference_slack)->report("unit-1");
    expect_voltage(after, 2, 1.02, 1.34983);
    expect_voltage(after, 4, 1.02, -0.0428);
  });
}

TEST(Base, NoResultDependsOnTheFilesMvaBase) {
  for (const double base_mva : {1.0, 100.0, 10'000.0}) {
    SmallGrid whole(3);
    whole.base_mva = base_mva;
    whole.load(3, 900, 100);
    whole.unit(1, 900).vg_pu = 1.02;
    whole.line(1, 2, 2e-8 * base_mva);
    whole.line(1, 2, 8e-8 * base_mva);
    whole.line(2, 3, 1e-4 * base_mva).r_pu = 1e-5 * base_mva;
    whole.line(2, 3, 1e-4 * base_mva).r_pu = 1e-5 * base_mva;
    whole.set_areas({1, 1, 2});
    const auto run = solve(whole, {branch_outage(3)});
    EXPECT_NEAR(run->report().branches[0].from_mva.real(), 723.22, 0.01);
    EXPECT_NEAR(run->report("branch-3").branches[1].from_mva.real(), 181.65, 0.01);
    expect_voltage(run->report("branch-3"), 3, 0.997027, -5.02148);
  }
}

TEST(Base, ANetworkOfKilowattsIsSolvedAsCloselyAsOneOfMegawatts) {
  SmallGrid whole = load_pocket();
  for (grid::Bus& bus : whole.buses) {
    whole.load(static_cast<int>(bus.number), bus.pd_mw / 1e5, bus.qd_mvar / 1e5);
  }
  whole.generators[0].pg_mw /= 1e5;
  whole.generators[0].pmax_mw /= 1e5;
  for (grid::Branch& branch : whole.branches) {
    branch.circuit.r_pu *= 1e5;
    branch.circuit.x_pu *= 1e5;
  }
  const BusReport exact = bus_of(solve(load_pocket(), {branch_outage(1)})->report("branch-1"), 3);
  for_every_cut(whole, [&](const SmallGrid& grid) {
    // Not audited: the central solver works on 100 MVA, and is the less exact here.
    const auto run = Federation(grid, std::vector{branch_outage(1), branch_outage(3)}).solve();
    expect_voltage(run->report("branch-3"), 2, 1.026001, -0.79973);
    expect_voltage(run->report("branch-1"), 3, exact.vm_pu, exact.va_deg);
  });
}

}  // namespace
}  // namespace tieline::solver::testing
