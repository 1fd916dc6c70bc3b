// A solved state reads back, wherever its devices have taken it.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "grid/formats/named_text.hpp"
#include "grid/model/outages.hpp"
#include "grid/split/split.hpp"
#include "solver_support/federation.hpp"

namespace tieline::solver::testing {
namespace {

/// Without Step, the shifter on the spur cannot bring its flow into the band, and runs from -39 to 39 degrees.
grid::Grid with_wide_shifter() {
  std::string buses;
  std::string stubs;
  std::string steps;
  for (int stub = 0; stub < 110; ++stub) {
    buses += fmt::format("Stub {},400,1,\n", stub);
    stubs += fmt::format("Stub {0},Vale,Stub {0},0,0.1\n", stub);
  }
  for (int step = -12; step <= 12; ++step) {
    steps += fmt::format("Shifter,{},{}\n", step, 3.25 * step);
  }
  const std::string text = fmt::format(R"(tieline model,1
base_mva,100
[bus]
name,base_kv,area,reference
Hill,400,1,1
Vale,400,1,
Coast,400,2,
Spur,400,1,
Low,110,1,
{}[branch]
name,from_bus,to_bus,r_pu,x_pu
North,Hill,Vale,0.001,0.025
Tie,Hill,Coast,0.002,0.03
Second,Vale,Coast,0.002,0.03
Shifter,Spur,Hill,0.006,0.05
Step,Spur,Low,0.002,0.11
{}[gen]
name,bus,pg_mw,pmax_mw,vg_pu,regulates
Main,Hill,300,900,1,1
Harbour,Coast,50,200,1,1
Wind,Spur,50,60,1,0
[load]
name,bus,p_mw,q_mvar
Town,Vale,300,60
Port,Coast,20,5
Works,Low,90,15
[tap]
name,branch,position,regulates,controls,end,low,high
Shifter,Shifter,-12,1,power,to,0,45
[tap_step]
tap,position,shift_deg
{}[end]
)",
                                       buses, stubs, steps);
  return grid::read_named_text(text, "case.csv", {});
}

TEST(ASettledState, ReadsBackAfterAShifterHasRunThroughItsRange) {
  const grid::Grid grid = with_wide_shifter();
  const auto outages = grid::read_outages("id,kind,element\nStep,branch,Step\n", "list.csv", grid);
  const auto run = Federation(grid, outages, {.physics = {.settles = true}}).solve();
  ASSERT_EQ(run->settled("Step").no_solution(), peer::REASON_NONE);
  const AreaReport instant = run->report("Step");
  const AreaReport settled = run->report(run->settled("Step"));
  double widest_deg = 0;
  for (std::size_t bus = 0; bus < instant.buses.size(); ++bus) {
    EXPECT_NEAR(settled.buses.at(bus).vm_pu, instant.buses[bus].vm_pu, 2e-4);
    widest_deg = std::max(widest_deg, std::abs(settled.buses[bus].va_deg - instant.buses[bus].va_deg));
  }
  EXPECT_NEAR(widest_deg, 78, 0.1);
}

/// The unit at Plant holds Coast, where the tie with the phase shifter ends.
constexpr std::string_view network = R"(tieline model,1
base_mva,100
[bus]
name,base_kv,reference,area
Hill,400,1,1
Vale,400,,1
Coast,400,,2
Plant,20,,2
Cape,400,,2
[branch]
name,from_bus,to_bus,r_pu,x_pu
Tie,Coast,Vale,0,0.05
North,Hill,Vale,0.005,0.05
South,Hill,Vale,0.005,0.05
Step,Coast,Plant,0.001,0.08
Shore,Coast,Cape,0.005,0.05
West,Hill,Cape,0.005,0.06
[gen]
name,bus,pg_mw,pmax_mw,qmin_mvar,qmax_mvar,vg_pu,regulated_bus
Main,Hill,100,900,-300,400,1.02,
Remote,Plant,50,300,-100,150,1.02,Coast
[load]
name,bus,p_mw,q_mvar
Port,Coast,100,20
Town,Vale,50,5
Works,Cape,100,20
[tap]
name,branch,position,regulates,controls,low,high
Shifter,Tie,0,1,power,0,0
[tap_step]
tap,position,shift_deg
)";

/// Center 2 owns only that much of the tie's reactance.
PerCenter<grid::Model> with_short_section(PerCenter<grid::Model> models, double x_pu) {
  for (auto& [center, model] : models) {
    grid::HalfTie& half = model.grid.ties.front();
    half.own_half = true;
    half.circuit.x_pu = center == CenterId{2} ? x_pu : half.circuit.x_pu - x_pu;
  }
  return models;
}

TEST(ASettledState, ReadsBackBesideAShortSectionOfATie) {
  std::string text(network);
  for (int step = -4; step <= 4; ++step) {
    text += fmt::format("Shifter,{0},{0}\n", step);
  }
  grid::Grid grid = grid::read_named_text(text + "[end]\n", "case.csv", {});
  const auto outages = grid::read_outages(
      "id,kind,element\nNorth,branch,North\nWest,branch,West\nShore,branch,Shore\nTown,load,Town\n", "list.csv", grid);
  const PerCenter<grid::Model> models = with_short_section(grid::split(grid, outages), 1e-5);
  for (grid::Bus& bus : grid.buses) {
    bus.area = 1;
  }
  const auto whole = Federation(grid, outages, {.physics = {.settles = true}}).solve();
  const auto run = Federation(models, {.physics = {.settles = true}}).solve();
  for (const grid::Outage& outage : outages) {
    const AreaReport right = whole->report(whole->settled(outage.id));
    const AreaReport read = run->report(run->settled(outage.id));
    EXPECT_LT(std::abs(read.generators.back().power_mva - right.generators.back().power_mva), 0.1) << outage.id;
  }
}

}  // namespace
}  // namespace tieline::solver::testing
