// A snapshot can change most of a model. Whatever is prepared once from the model must serve all the same.

#include "solver/small_grids.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

using grid::Field;

/// Puts `stale` in place of `value`, and the true value in the snapshot.
template <typename Value>
void outdate(Value& value, std::type_identity_t<Value> stale, Field field, int index, grid::Snapshot& snapshot) {
  snapshot.readings.push_back({field, index, static_cast<double>(std::exchange(value, stale))});
}

/// Leaves `model` with nothing in service, no load and no limit that is right.
grid::Snapshot outdate(grid::Grid& model) {
  grid::Snapshot snapshot;
  for (int index = 0; grid::Bus & bus : model.buses) {
    outdate(bus.pd_mw, 0, Field::bus_pd, index, snapshot);
    outdate(bus.qd_mvar, 0, Field::bus_qd, index, snapshot);
    outdate(bus.gs_mw, 0, Field::bus_gs, index, snapshot);
    outdate(bus.bs_mvar, 0, Field::bus_bs, index++, snapshot);
  }
  for (int index = 0; grid::Generator & unit : model.generators) {
    outdate(unit.pg_mw, 0, Field::gen_pg, index, snapshot);
    outdate(unit.qg_mvar, 0, Field::gen_qg, index, snapshot);
    outdate(unit.vg_pu, 0.9, Field::gen_vg, index, snapshot);
    outdate(unit.in_service, false, Field::gen_status, index, snapshot);
    outdate(unit.pmax_mw, 0, Field::gen_pmax, index, snapshot);
    outdate(unit.pmin_mw, 0, Field::gen_pmin, index, snapshot);
    outdate(unit.qmax_mvar, 0, Field::gen_qmax, index, snapshot);
    outdate(unit.qmin_mvar, 0, Field::gen_qmin, index++, snapshot);
  }
  for (int index = 0; grid::Branch & branch : model.branches) {
    grid::Circuit& circuit = branch.circuit;
    outdate(circuit.in_service, false, Field::branch_status, index, snapshot);
    outdate(circuit.tap, 1.2, Field::branch_tap, index, snapshot);
    outdate(circuit.shift_deg, 30, Field::branch_shift, index, snapshot);
    outdate(circuit.ratings.a_mva, 1, Field::branch_rate_a, index, snapshot);
    outdate(circuit.ratings.b_mva, 1, Field::branch_rate_b, index, snapshot);
    outdate(circuit.ratings.c_mva, 1, Field::branch_rate_c, index++, snapshot);
  }
  for (int index = 0; grid::DcTerminal & terminal : model.dc_terminals) {
    outdate(terminal.in_service, false, Field::dcline_status, index, snapshot);
    outdate(terminal.vm_pu, 0, terminal.end == grid::DcEnd::from ? Field::dcline_vf : Field::dcline_vt, index++,
            snapshot);
  }
  std::ranges::sort(snapshot.readings, {}, [](const grid::Reading& each) { return std::pair(each.field, each.index); });
  return snapshot;
}

/// Between two buses that have no unit.
void add_dc_line(grid::Grid& grid) {
  const auto is_load = [](const grid::Bus& bus) { return bus.type == grid::BusType::pq; };
  const auto first = std::ranges::find_if(grid.buses, is_load);
  const auto last = std::find_if(grid.buses.rbegin(), grid.buses.rend(), is_load).base() - 1;
  for (const auto& [bus, end] : {std::pair(first, grid::DcEnd::from), {last, grid::DcEnd::to}}) {
    grid.dc_terminals.push_back({.element = 1,
                                 .bus = static_cast<grid::BusIndex>(bus - grid.buses.begin()),
                                 .end = end,
                                 .vm_pu = 1,
                                 .qmin_mvar = -50,
                                 .qmax_mvar = 50});
    grid.dc_terminals.back().set_flow(5);
  }
}

TEST(StaleModel, NoValueThatASnapshotReplacesShowsInAResult) {
  for (int seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    grid::Grid read = random_grid(30, seed);
    cut_at_random(read, 3, seed);
    add_dc_line(read);
    const std::vector<grid::Outage> outages = single_and_busbar_outages(read);
    grid::Grid model = read;
    const grid::Snapshot snapshot = outdate(model);
    EXPECT_THAT(audit(*Federation(model, outages).solve(snapshot), read, outages, {}).faults, ::testing::IsEmpty());
  }
}

}  // namespace
}  // namespace tieline::solver::testing
