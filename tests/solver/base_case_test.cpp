// Base cases that are hard to find, or to refuse.

#include <gmock/gmock.h>

#include <deque>

#include "solver/side_by_side.hpp"
#include "solver_support/audit.hpp"
#include "solver_support/kept_case.hpp"
#include "solver_support/random_grids.hpp"
#include "synth/synth.hpp"

namespace tieline::solver::testing {
namespace {

class TangledPlants : public ::testing::TestWithParam<int> {};

// A hundred plants, some joined by series capacitors or links of no impedance. No curve and no switching solves these.
TEST_P(TangledPlants, AreRelaxedToALegalState) {
  const auto [grid, outages, conditions] = random_study(GetParam(), 250);
  const auto run = Federation(grid, {}, conditions).solve();
  ASSERT_EQ(run->base().refusal(), peer::REASON_NONE);
  const Audit found = survey(*run, grid, {}, conditions);
  EXPECT_THAT(found.faults, ::testing::IsEmpty());
  EXPECT_EQ(found.both_solved + found.only_federation_solved, 1);
  // Only these two need the whole length of their curves. One exchange tests the branch.
  const bool has_long_curves = GetParam() == 71'000'093 || GetParam() == 71'000'333;
  EXPECT_LT(run->base_case.exchanges, 80 + (has_long_curves ? 2 * 28 : 0) + 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TangledPlants,
                         ::testing::Values(71'000'020, 71'000'033, 71'000'063, 71'000'093, 71'000'233, 71'000'244,
                                           71'000'274, 71'000'286, 71'000'293, 71'000'307, 71'000'333, 71'000'342,
                                           73'002'867));

grid::Grid five_areas() {
  synth::Options options;
  options.areas = 5;
  options.buses = 2500;
  options.ties = 40;
  options.contingencies = 1;
  return synth::make_study(options).grid;
}

TEST(AreasOnReferencesOfTheirOwn, AreSolvedAsQuicklyAsOnOne) {
  grid::Grid grid = five_areas();
  const int usual = Federation(grid, {}).solve()->base_case.exchanges;
  for (grid::Bus& bus : grid.buses) {
    bus.va_deg += 70.0 * bus.area - 200;
  }
  const auto run = Federation(grid, {}).solve();
  EXPECT_THAT(audit(*run, grid, {}, {}).faults, ::testing::IsEmpty());
  EXPECT_LE(run->base_case.exchanges, usual + 2);
}

Conditions is_fully_cancelled(Conditions conditions = {}) {
  conditions.cancellation = std::make_shared<std::atomic<CancellationLevel>>(CancellationLevel::ends_hard_outages);
  return conditions;
}

TEST(CancellationLevel, RefusesNoBaseCaseThatACurveOrARelaxationSolves) {
  const auto [grid, outages, conditions] = random_study(71'000'093, 250);
  EXPECT_EQ(Federation(grid, {}, is_fully_cancelled(conditions)).solve()->base().refusal(), peer::REASON_NONE);
}

TEST(CancellationLevel, EndsTheLastResortsOfALargeBaseCaseThatIsOverloadedAndKeepsItsSuspects) {
  synth::Options options;
  options.areas = 4;
  options.buses = 2000;
  options.ties = 120;
  options.contingencies = 1;
  constexpr double growth = 1.8;  // Too little to end the curve from no load at its start.
  grid::Grid grid = synth::make_study(options).grid;
  for (grid::Bus& bus : grid.buses) {
    bus.pd_mw *= growth;
    bus.qd_mvar *= growth;
  }
  for (grid::Generator& unit : grid.generators) {
    unit.pg_mw *= growth;
    unit.pmax_mw *= growth;
  }
  const auto whole = Federation(grid, {}).solve_base();
  const auto hurried = Federation(grid, {}, is_fully_cancelled()).solve_base();
  EXPECT_EQ(hurried->base().refusal(), peer::REASON_DIVERGED);
  EXPECT_THAT(hurried->base().suspect_centers(), ::testing::ElementsAreArray(whole->base().suspect_centers()));
  EXPECT_FALSE(hurried->base().suspect_centers().empty());
  EXPECT_LT(hurried->base_case.exchanges, whole->base_case.exchanges);
}

// Only the last resorts solve several of the kept cases.
TEST(CancellationLevel, ChangesNoResultOfABaseCaseThatHasASolution) {
  for (const std::filesystem::path& file : kept_case_files(TIELINE_SOURCE_DIR "/tests/solver/cases")) {
    const auto [grid, outages, conditions] = read_kept_case(file).study;
    const peer::BaseResult whole = Federation(grid, {}, conditions).solve_base()->base();
    if (whole.refusal() == peer::REASON_NONE) {
      const peer::BaseResult hurried = Federation(grid, {}, is_fully_cancelled(conditions)).solve_base()->base();
      EXPECT_TRUE(std::ranges::equal(hurried.ties(), whole.ties(), {}, &peer::TieFlow::q_from_mvar,
                                     &peer::TieFlow::q_from_mvar))
          << file;
      EXPECT_TRUE(std::ranges::equal(hurried.islands(), whole.islands(), {}, &peer::Island::no_solution,
                                     &peer::Island::no_solution))
          << file;
    }
  }
}

TEST(CancellationLevel, EndsTheLastResortsOfAHopelessBaseCaseAndKeepsItsSuspect) {
  grid::Grid grid = five_areas();
  const auto area = grid.buses.back().area;
  for (grid::Bus& bus : grid.buses) {
    bus.pd_mw *= bus.area == area ? 1000 : 1;
  }
  const auto whole = Federation(grid, {}, {}).solve();
  const auto hurried = Federation(grid, {}, is_fully_cancelled()).solve();
  EXPECT_EQ(hurried->base().refusal(), peer::REASON_DIVERGED);
  EXPECT_THAT(hurried->base().suspect_centers(), ::testing::ElementsAre(whole->base().suspect_centers().at(0)));
  EXPECT_LT(hurried->base_case.exchanges, whole->base_case.exchanges / 2);
}

TEST(CancellationLevel, RefusesNoBaseCaseBeforeNewtonsMethodHasBeenTriedFromFlatVoltages) {
  for (const double growth : {30, 100, 1000}) {
    grid::Grid grid = five_areas();
    for (grid::Bus& bus : grid.buses) {
      bus.qd_mvar *= growth;
    }
    bool has_flattened = false;
    const Tap tap = [&](CenterId, peer::Question question, const peer::Answer&) {
      for_each_question(question, [&](const peer::Question& each) {
        has_flattened |= std::ranges::any_of(each.path().moves(), [](auto& move) { return move.newton().flattens(); });
      });
    };
    const auto run = Federation(grid, {}, is_fully_cancelled({.tap = &tap})).solve_base();
    EXPECT_EQ(run->base().refusal(), peer::REASON_DIVERGED) << growth;
    EXPECT_TRUE(has_flattened) << growth;
  }
}

// No haste ends such a search, and in a minor island the whole snapshot waits for it.
TEST(ABaseCaseWithNoSolution, HasItsLaterSearchesBesideTheFirst) {
  synth::Options options;
  options.areas = 3;
  options.buses = 900;
  options.ties = 12;
  options.contingencies = 1;
  const grid::Grid grid = synth::make_study(options).grid;
  int exchanges = 0;
  for (const double growth : {4, 5, 6, 8}) {
    const Federation federation(grid, {});
    ASSERT_EQ(federation.solve(drifted(grid, {}, 1))->base().refusal(), peer::REASON_NONE);
    grid::Snapshot heavy;
    for (int bus = 0; bus < std::ssize(grid.buses); ++bus) {
      heavy.readings.push_back({grid::Field::bus_qd, bus, growth * grid.buses[bus].qd_mvar});
    }
    const auto run = federation.solve(heavy);
    EXPECT_EQ(run->base().refusal(), peer::REASON_DIVERGED);
    exchanges += run->base_case.exchanges;
  }
  EXPECT_LE(exchanges, 460) << "one after another they take 537";
}

// At 300 ms a cycle has room for about 90 exchanges. With five times an active load, the search from the last solution
// can come near an end of the slack's range.
TEST(ABaseCaseWithNoSolution, TakesLittleLongerThanItsLongestSearch) {
  synth::Options options;
  options.areas = 3;
  options.buses = 150;
  options.ties = 12;
  options.contingencies = 10;
  const grid::Grid grid = synth::make_study(options).grid;
  const Federation federation(grid, {});
  ASSERT_EQ(federation.solve(drifted(grid, {}, 1))->base().refusal(), peer::REASON_NONE);
  for (const auto [area, active, reactive] :
       {std::array{2, 1, 10}, {1, 1, 10}, {1, 1, 7}, {2, 1, 4}, {2, 5, 1}, {1, 5, 1}, {2, 3, 1}}) {
    grid::Snapshot heavy;
    for (int bus = 0; bus < std::ssize(grid.buses); ++bus) {
      if (grid.buses[bus].area == area) {
        heavy.readings.push_back({grid::Field::bus_pd, bus, active * grid.buses[bus].pd_mw});
        heavy.readings.push_back({grid::Field::bus_qd, bus, reactive * grid.buses[bus].qd_mvar});
      }
    }
    const auto run = federation.solve(heavy);
    double lack_mw = 0;
    for (const grid::Bus& bus : grid.buses) {
      lack_mw += (bus.area == area ? active : 1) * bus.pd_mw;
    }
    for (const grid::Generator& unit : grid.generators) {
      lack_mw -= unit.pmax_mw;
    }
    EXPECT_EQ(run->base().refusal(), lack_mw > 0 ? peer::REASON_SHORTFALL : peer::REASON_DIVERGED);
    EXPECT_LE(run->base_case.exchanges, 70) << area << ' ' << active << ' ' << reactive;
  }
}

/// Tells the search from the last solution, and no other, that the ends of the slack's range are very near.
struct NarrowRangeForLastSolution {
  std::deque<bool> is_from_last_solution;  ///< Of each question that awaits its answer.
  int narrowed = 0;

  void operator()(google::protobuf::Message& message) {
    if (auto* question = dynamic_cast<peer::Question*>(&message)) {
      for_each_question(*question, [this](const peer::Question& each) {
        is_from_last_solution.push_back(each.path().has_start() &&
                                        each.path().start().kind() == peer::PathStart::LAST_SOLUTION);
      });
    } else if (auto* answer = dynamic_cast<peer::Answer*>(&message)) {
      narrow(*answer);
    }
  }

  void narrow(peer::Answer& answer) {
    if (answer.has_several()) {
      for (peer::Answer& each : *answer.mutable_several()->mutable_each()) {
        narrow(each);
      }
    } else if (!is_from_last_solution.empty()) {
      if (is_from_last_solution.front() && answer.path().has_slack_range()) {
        answer.mutable_path()->mutable_slack_range()->set_least(-0x1p-30);
        answer.mutable_path()->mutable_slack_range()->set_most(0x1p-30);
        ++narrowed;
      }
      is_from_last_solution.pop_front();
    }
  }
};

/// The base case then takes the long searches that its canonical state would spare it.
void hide_opposed_plants(google::protobuf::Message& message) {
  if (auto* answer = dynamic_cast<peer::Answer*>(&message); answer != nullptr && answer->has_several()) {
    std::ranges::for_each(*answer->mutable_several()->mutable_each(), hide_opposed_plants);
  } else if (answer != nullptr && answer->has_path()) {
    answer->mutable_path()->clear_has_opposed_plants();
  }
}

TEST(ASearchFromTheLastSolution, RestartsNoSearchThatSucceedsWithoutIt) {
  for (const int seed : {71'000'003, 71'000'005, 71'000'009}) {
    auto [grid, outages, conditions] = random_study(seed, 250);
    const Tamper hiding = hide_opposed_plants;
    conditions.tamper = &hiding;
    const int alone = Federation(grid, {}, conditions).solve()->base_case.exchanges;
    NarrowRangeForLastSolution narrowing;
    const Tamper tamper = [&narrowing](google::protobuf::Message& message) {
      hide_opposed_plants(message);
      narrowing(message);
    };
    conditions.tamper = &tamper;
    const Federation federation(grid, {}, conditions);
    ASSERT_EQ(federation.solve()->base().refusal(), peer::REASON_NONE);
    narrowing = {};
    const auto run = federation.solve();
    ASSERT_GT(narrowing.narrowed, 0);
    EXPECT_EQ(run->base().refusal(), peer::REASON_NONE);
    EXPECT_EQ(run->base_case.exchanges, alone) << seed;
  }
}

/// The lines with the largest angles across them, of the ties or of the others.
std::vector<grid::Branch> most_opened(const grid::Grid& grid, bool ties, std::size_t count) {
  std::vector<grid::Branch> lines;
  std::ranges::copy_if(grid.branches, std::back_inserter(lines), [&](const grid::Branch& each) {
    return (grid.buses[each.from].area != grid.buses[each.to].area) == ties && each.circuit.tap == 1;
  });
  std::ranges::stable_sort(lines, std::greater{}, [&](const grid::Branch& each) {
    return std::abs(grid.buses[each.from].va_deg - grid.buses[each.to].va_deg);
  });
  lines.resize(count);
  return lines;
}

class ABreakerThatCloses : public ::testing::TestWithParam<std::tuple<bool, double>> {};

TEST_P(ABreakerThatCloses, AcrossTheLastSolutionCostsFewExchanges) {
  const auto [is_tie, x_pu] = GetParam();
  const grid::Grid open = five_areas();
  for (const grid::Branch& line : most_opened(open, is_tie, 6)) {
    SCOPED_TRACE(line.element);
    grid::Grid grid = open;
    const int index = static_cast<int>(grid.branches.size());
    grid.branches.push_back({index + 1, line.from, line.to, {.x_pu = x_pu}});
    grid.branches.back().circuit.in_service = false;
    const Federation federation(grid, {});
    ASSERT_EQ(federation.solve()->base().refusal(), peer::REASON_NONE);
    const grid::Snapshot closing{{{grid::Field::branch_status, index, 1}}};
    const auto run = federation.solve(closing);
    ASSERT_EQ(run->base().refusal(), peer::REASON_NONE);
    EXPECT_THAT(audit(*run, grid::with_snapshot(grid, closing), {}, {}).faults, ::testing::IsEmpty());
    EXPECT_LE(run->base_case.exchanges, 7);
  }
}

INSTANTIATE_TEST_SUITE_P(WithinAnAreaOrOnATie, ABreakerThatCloses,
                         ::testing::Combine(::testing::Bool(), ::testing::Values(1e-3, 1e-4, 0)));

}  // namespace
}  // namespace tieline::solver::testing
