#include "solver_support/narrow_ranges.hpp"

#include <algorithm>
#include <cmath>

#include "grid/model/outages.hpp"
#include "solver_support/dice.hpp"
#include "solver_support/random_grids.hpp"
#include "solver_support/reported.hpp"
#include "solver_support/root_search.hpp"

namespace tieline::solver::testing {
namespace {

grid::Grid draw_grid(int seed) {
  Dice dice(seed);
  grid::Grid grid;
  const int count = 3 + dice.below(10);
  const int areas = 1 + dice.below(3);
  const double size_mw = 30 << dice.below(3);
  const double charging_pu = std::array{0.0, 0.05, 0.3}.at(dice.below(3));
  const double share_with_banks = 0.3 * dice.below(3);
  double load_mw = 0;
  for (int index = 0; index < count; ++index) {
    grid.buses.push_back({.number = index + 1, .area = 1 + index * areas / count, .base_kv = 230});
    grid::Bus& bus = grid.buses.back();
    bus.pd_mw = dice.chance(0.7) ? size_mw * dice.between(0.2, 1) : 0;
    bus.qd_mvar = bus.pd_mw * dice.between(0, 0.4);
    bus.bs_mvar = dice.chance(share_with_banks) ? bus.pd_mw * dice.between(0, 0.8) : 0;
    load_mw += bus.pd_mw;
  }
  for (int index = 1, lines = count + dice.below(count); index <= lines; ++index) {
    const int from = index < count ? index : 1 + dice.below(count - 1);
    const int to = dice.below(from);
    const double x_pu = dice.between(0.02, 0.2);
    grid.branches.push_back(
        {index,
         from,
         to,
         {.r_pu = x_pu * dice.between(0.03, 0.3), .x_pu = x_pu, .b_pu = dice.between(0, charging_pu)}});
  }
  const int units = 2 + dice.below(std::min(4, count - 1));
  for (int unit = 0; unit < units; ++unit) {
    const int bus = unit * count / units;
    grid.buses[bus].type = unit == 0 ? grid::BusType::reference : grid::BusType::pv;
    const double pg_mw = 1 + load_mw / units * dice.between(0.6, 1.4);
    const double qmax_mvar = pg_mw * std::array{0.1, 0.15, 0.3, 0.5, 0.8}.at(dice.below(5));
    grid::Generator& generator = grid.generators.emplace_back(grid::Generator{
        .element = unit + 1, .bus = bus, .pg_mw = pg_mw, .qmax_mvar = qmax_mvar, .pmax_mw = 2 * load_mw + 50});
    generator.qmin_mvar = -qmax_mvar * dice.between(0.2, 1);
    generator.vg_pu = dice.between(0.99, 1.05);
  }
  return grid;
}

bool is_regulated(const grid::Grid& grid, const CentralState& state) {
  const WholeNetwork network(grid, {}, state.islands);
  return Island(grid, {}, network, network.slacks.front()).is_regulated(state);
}

/// Tries every limit state from flat voltages. Only a state between 0.8 and 1.2 pu counts, which breaks no limit rule
/// by more than `allowed_pu`.
bool has_ordinary_root(const grid::Grid& grid, const Islands& islands, double allowed_pu) {
  const WholeNetwork network(grid, {}, islands);
  const Island island(grid, {}, network, network.slacks.front());
  Newton newton(network, {.iterations = 10});
  for (int states = 0; network.is_balanced() && states < std::pow(3, grid.generators.size()); ++states) {
    CentralState state = start_of(grid, network, nullptr);
    for (int rest = states; const grid::Generator& unit : grid.generators) {
      state.limit[unit.bus] = network.sites[unit.bus].set_point ? rest % 3 - 1 : 0;
      rest /= 3;
    }
    if (island.is_regulated(state) && newton.solve(state) && newton.breaches(state, allowed_pu).empty() &&
        network.spare(state.slack) > 0 && std::ranges::min(state.vm) > 0.8 && std::ranges::max(state.vm) < 1.2 &&
        Root(island, state).is_ordinary()) {
      return true;
    }
  }
  return false;
}

}  // namespace

RandomStudy narrow_range_study(int seed) {
  RandomStudy study{draw_grid(seed)};
  study.outages = grid::all_single_outages(study.grid);
  return study;
}

Audit try_every_limit_state(const Solve& run, const RandomStudy& study, const grid::Grid& given) {
  const auto& [bare, outages, conditions] = study;
  Audit audit;
  const auto judge = [&](const std::string& name, peer::Reason reason, const std::optional<Reported>& ours,
                         const grid::Grid& solved, const grid::Grid& without_idle,
                         const std::vector<Islands>& choices) {
    // A state that only the band of the rules allows refutes a verdict, but need not be found.
    const double allowed_pu = reason == peer::REASON_UNDETERMINED ? 0 : band_pu;
    // Of two near equals, either may be the main part.
    const auto has_root = [&](const Islands& islands) { return has_ordinary_root(without_idle, islands, allowed_pu); };
    if (ours && is_regulated(solved, ours->state)) {
      ++audit.both_solved;
    } else if (std::ranges::all_of(choices, has_root)) {
      audit.faults.push_back(name + (ours ? ": no voltage is held" : ": it is not solved") + ", though it could be");
    }
  };
  const bool is_solved = run.base().refusal() == peer::REASON_NONE;
  const grid::Grid whole = is_solved ? with_solved_impedances(given, run.report()) : given;
  const auto base = is_solved ? std::optional(check_report(run.report(), whole, {}, nullptr)) : std::nullopt;
  judge("base case", run.base().refusal(), base, whole, bare, {base_islands(bare)});
  const Islands islands = base_islands(bare);
  for (const grid::Outage& outage : std::span(outages).first(base ? outages.size() : 0)) {
    const grid::Grid after = without(whole, outage);
    const peer::Reason reason = run.outage(outage.id).no_solution();
    judge(outage.id, reason,
          reason == peer::REASON_NONE ? std::optional(check_report(run.report(outage.id), after, {}, &*base))
                                      : std::nullopt,
          after, without(bare, outage), permitted_islands(without(bare, outage), &islands));
  }
  return audit;
}

}  // namespace tieline::solver::testing
