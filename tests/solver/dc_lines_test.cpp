// The voltages are a central solver's.

#include "grid/split/split.hpp"
#include "solver/small_grids.hpp"

namespace tieline::solver::testing {
namespace {

using grid::Field;

std::complex<double> injection_at(const AreaReport& report, int bus) {
  return row_of(report.dc_terminals, &DcTerminalReport::bus, bus).power_mva;
}

/// A DC line from bus 2 to bus 3, beside two long AC lines.
SmallGrid embedded_link() {
  SmallGrid grid(3);
  grid.load(2, 20, 5);
  grid.load(3, 140, 50);
  grid.unit(1, 161, 500).vg_pu = 1.02;
  for (const auto& [from, to, x_pu] : {std::tuple(1, 2, 0.05), {2, 3, 0.25}, {2, 3, 0.25}}) {
    grid.line(from, to, x_pu).r_pu = 0.01;
  }
  grid.dc_line(2, 3, 50, 1.01, 1, 0.02);
  return grid;
}

TEST(DcLines, TerminalsHoldTheirVoltages) {
  for_every_cut(embedded_link(), [](const SmallGrid& grid) {
    const auto run = solve(grid, {branch_outage(2)}, {.physics = {.slack = SlackRule::reference}});
    expect_voltage(run->report(), 2, 1.01, -4.59762);
    expect_voltage(run->report(), 3, 1, -11.06645);
    expect_voltage(run->report("branch-2"), 3, 1, -17.68647);
    EXPECT_NEAR(injection_at(run->report(), 3).real(), 49, 1e-9);
  });
}

TEST(DcLines, ATerminalStopsAtItsReactiveLimit) {
  SmallGrid grid = embedded_link();
  grid.dc_terminals[1].qmax_mvar = 55;
  const auto run = solve(grid, {branch_outage(2)});
  EXPECT_NEAR(bus_of(run->report(), 3).vm_pu, 1, 1e-6);
  EXPECT_NEAR(injection_at(run->report("branch-2"), 3).imag(), 55, 1e-6);
  EXPECT_LT(bus_of(run->report("branch-2"), 3).vm_pu, 0.999);
}

TEST(DcLines, OneIsOutAtBothEndsOnceEitherIsDark) {
  SmallGrid whole(5);
  whole.load(2, 100, 20);
  whole.load(4, 100, 20);
  whole.load(5, 300, 30);
  whole.unit(1, 400, 700);
  whole.unit(4, 100, 500);
  for (const auto& [from, to, x_pu] :
       {std::tuple(1, 2, 0.05), {2, 4, 0.05}, {1, 3, 0.1}, {4, 5, 0.08}, {1, 2, 0.05}, {2, 4, 0.05}, {4, 5, 0.08}}) {
    whole.line(from, to, x_pu).r_pu = x_pu / 10;
  }
  whole.dc_line(3, 5, 300, 1, 1);
  for_every_cut(whole, [](SmallGrid grid) {
    const AreaReport after = solve(grid, {branch_outage(3)})->report("branch-3");
    grid.branches[2].circuit.in_service = false;
    for (const AreaReport& report : {after, solve(grid)->report()}) {
      expect_voltage(report, 5, 0.967632, -17.3435);
      EXPECT_EQ(injection_at(report, 5), 0.0);
    }
  });
}

/// Buses 1 to 3 send 40 MW from a spur to the island of buses 4 and 5.
SmallGrid linked_islands() {
  SmallGrid grid = one_line(100, 5);
  grid.line(2, 3);
  grid.line(4, 5);
  grid.unit(4, 60);
  grid.load(5, 100, 0);
  grid.dc_line(3, 5, 40);
  return grid;
}

TEST(DcLines, LosingOneTakesEffectInBothIslands) {
  for_every_cut(linked_islands(), [](const SmallGrid& grid) {
    const auto run = solve(grid, {dc_outage(1), branch_outage(2)});
    EXPECT_NEAR(output_of(run->report(), 1).real(), 140, 1e-3);
    EXPECT_NEAR(output_of(run->report(), 2).real(), 60, 1e-3);
    for (const char* outage : {"dcline-1", "branch-2"}) {
      expect_one_line_result(run->report(outage), 2);
      expect_one_line_result(run->report(outage), 5);
    }
  });
}

TEST(DcLines, AShortfallAtTheFarEndIsTheOutagesVerdict) {
  SmallGrid whole = linked_islands();
  whole.generators[1].pmax_mw = 80;
  for_every_cut(whole, [](const SmallGrid& grid) {
    EXPECT_EQ(solve(grid, {dc_outage(1)})->outage("dcline-1").no_solution(), peer::REASON_SHORTFALL);
  });
}

/// In each of two islands a unit feeds a load over 0.1 pu, which carries 500 MW at most. DC lines from a third island,
/// bus 1, bring each load 200 MW.
SmallGrid two_infeeds(double first_load_mw, double second_load_mw) {
  SmallGrid grid(5);
  grid.unit(1, 1400);
  grid.load(1, 1000, 0);
  for (const auto& [bus, load_mw] : {std::pair(3, first_load_mw), {5, second_load_mw}}) {
    grid.unit(bus - 1, load_mw - 200);
    grid.load(bus, load_mw, 0);
    grid.line(bus - 1, bus);
    grid.dc_line(1, bus, 200);
  }
  return grid;
}

const grid::Outage both_infeeds{.id = "both", .dc_lines = {0, 2}};

/// The first island's nose is at 0.5.
void expect_one_last_state(const Solve& run, double second_load_mw, double margin, double accuracy) {
  ASSERT_EQ(run.outage("both").no_solution(), peer::REASON_COLLAPSE);
  EXPECT_NEAR(run.outage("both").margin(), margin, accuracy);
  const double share = run.last_share("both");
  EXPECT_LT(share, margin);
  EXPECT_GT(share, margin - 0.015 - accuracy);
  const AreaReport last = run.report("both");
  EXPECT_NEAR(output_of(last, 1).real(), 1400 - 400 * share, 0.01);
  for (const auto& [bus, load_mw] : {std::pair(3, 600.0), {5, second_load_mw}}) {
    const double carried_pu = (load_mw - 200 * (1 - share)) / 100;
    EXPECT_NEAR(bus_of(last, bus).vm_pu, std::sqrt(0.5 + std::sqrt(0.25 - 0.01 * carried_pu * carried_pu)), 1e-4);
  }
  EXPECT_THAT(run.report().violations, Each(::testing::Field(&ViolationReport::outage, std::nullopt)));
}

TEST(DcLines, EveryIslandOfACollapseIsKeptAtTheSameShare) {
  for (const auto& [load_mw, margin] : {std::pair(450.0, 0.5), {550, 0.5}, {600, 0.5}, {650, 0.25}}) {
    SCOPED_TRACE(load_mw);
    for_every_cut(two_infeeds(600, load_mw), [load_mw = load_mw, margin = margin](const SmallGrid& grid) {
      expect_one_last_state(*solve(grid, {both_infeeds}), load_mw, margin, 0.005);
    });
  }
}

TEST(DcLines, LargeIslandsTooAreKeptAtTheSameShare) {
  for (const auto& [load_mw, margin] : {std::pair(450.0, 0.5), {550, 0.5}, {650, 0.25}}) {
    SmallGrid grid = two_infeeds(600, load_mw);
    for (const int plant : {2, 4}) {
      for (int spur = 0; spur < 101; ++spur) {
        grid.buses.push_back({.number = static_cast<int>(grid.buses.size()) + 1, .area = plant, .base_kv = 380});
        grid.line(plant, grid.buses.back().number);
      }
    }
    expect_one_last_state(*solve(grid, {both_infeeds}, {.replicas = 2}), load_mw, margin, 0.05);
  }
}

TEST(DcLines, OfACollapseAndAShortfallInTwoIslandsTheEarlierIsTheVerdict) {
  for (const bool is_first_short : {false, true}) {
    for (const auto& [pmax_mw, reason] : {std::pair(300.0, peer::REASON_SHORTFALL), {400, peer::REASON_COLLAPSE}}) {
      SmallGrid whole = is_first_short ? two_infeeds(450, 600) : two_infeeds(600, 450);
      whole.generators[is_first_short ? 1 : 2].pmax_mw = pmax_mw;
      for_every_cut(whole, [reason = reason](const SmallGrid& grid) {
        EXPECT_EQ(solve(grid, {both_infeeds})->outage("both").no_solution(), reason);
      });
    }
  }
}

TEST(DcLines, ASnapshotStatesFlowStatusAndVoltages) {
  for_every_cut(embedded_link(), [](const SmallGrid& grid) {
    const Federation federation(grid, {});
    const AreaReport report =
        federation.solve({{{Field::dcline_pf, 0, 100}, {Field::dcline_vf, 0, 1.015}, {Field::dcline_vt, 0, 0.99}}})
            ->report();
    EXPECT_NEAR(injection_at(report, 2).real(), -100, 1e-9);
    EXPECT_NEAR(injection_at(report, 3).real(), 98, 1e-9);
    EXPECT_NEAR(bus_of(report, 2).vm_pu, 1.015, 1e-6);
    EXPECT_NEAR(bus_of(report, 3).vm_pu, 0.99, 1e-6);
    EXPECT_EQ(injection_at(federation.solve({{{Field::dcline_status, 0, 0}}})->report(), 3), 0.0);
  });
}

TEST(DcLines, TwoCentersEndsMustAgree) {
  using Edit = void (*)(grid::Grid&);
  for (const Edit edit : std::initializer_list<Edit>{
           [](grid::Grid& far) { far.dc_terminals[0].set_flow(51); },
           [](grid::Grid& far) { far.dc_terminals[0].in_service = false; },
           [](grid::Grid& far) {
             far.dc_terminals[0] = {.element = 1, .p_mw = -50, .peer = CenterId{2}, .end = grid::DcEnd::from};
           },
           [](grid::Grid& far) { far.dc_terminals.clear(); }}) {
    auto models = grid::split(embedded_link(), {});
    edit(models[CenterId{3}].grid);
    const auto run = Federation(models).solve();
    EXPECT_EQ(run->base().refusal(), peer::REASON_TIE_DISAGREEMENT);
    EXPECT_THAT(run->base().disputed_dc_lines(), ::testing::ElementsAre(1));
    EXPECT_THAT(run->base().suspect_centers(), ::testing::ElementsAre(2, 3));
  }
}

}  // namespace
}  // namespace tieline::solver::testing
