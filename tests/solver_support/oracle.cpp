#include "solver_support/oracle.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numbers>
#include <ranges>
#include <utility>

namespace tieline::solver::testing {
namespace {

/// If the buses that fall are lifted, whether Newton's method leads back to the root, or to a twin so high that the
/// nose between them is above 1.5 pu, and never to another.
bool comes_back(const WholeNetwork& network, Newton& newton, const CentralState& root) {
  std::vector<double> turns;
  const std::vector<double> rises = newton.rises(root, turns);
  // The curve turns where such a plant takes up its voltage again.
  const auto falls_at_q_max = [&](std::size_t bus) {
    return rises[bus] < 0 && root.limit[bus] > 0 && network.sites[bus].q_min < network.sites[bus].q_max;
  };
  if (std::ranges::min(rises) >= 0 ||
      std::ranges::any_of(std::views::iota(std::size_t{0}, rises.size()), falls_at_q_max)) {
    return false;
  }
  const double deepest = 1 - std::ranges::min(rises);
  bool has_come_back = false;
  for (const double lift_pu : {0.05, 0.3, 0.9}) {
    CentralState state = root;
    for (std::size_t bus = 0; bus < rises.size(); ++bus) {
      state.vm[bus] += lift_pu * std::max(0.0, 1 - rises[bus]) / deepest;
    }
    const bool is_solved = newton.solve_with_limits(state);
    const auto is_same = [](double one, double other) { return std::abs(one - other) < 1e-3; };
    const bool is_root = std::ranges::equal(state.vm, root.vm, is_same);
    const auto bus = std::ranges::min_element(rises) - rises.begin();
    const bool is_far_above = state.vm[bus] > 1.5 * std::numbers::sqrt2;
    if (is_solved && !is_root && (state.is_plausible() || (state.vm[bus] > 1.5 && !is_far_above))) {
      return false;
    }
    has_come_back = is_solved && (is_root || is_far_above);
  }
  return has_come_back;
}

double angle_across(const grid::Branch& branch, const CentralState& state) {
  const double shift = branch.circuit.shift_deg / 180 * std::numbers::pi;
  const bool is_live = branch.circuit.in_service && state.energised[branch.from] && state.energised[branch.to];
  return is_live ? std::remainder(state.va[branch.from] - state.va[branch.to] - shift, 2 * std::numbers::pi) : 0;
}

/// As the setpoints rise, a voltage falls, or a line opens that is past the angle at which it delivers most.
bool shows_lower_branch(const grid::Grid& grid, Newton& newton, const CentralState& root, double slight_fall) {
  std::vector<double> turns;
  const std::vector<double> rises = newton.rises(root, turns);
  std::vector<bool> is_regulated(root.islands.count());
  for (int island = 0; island < root.islands.count(); ++island) {
    is_regulated[island] = newton.is_regulated(root, island);
  }
  // Beside a weak feeder, a grid whose plants are at their limits falls only faintly.
  const auto falls = [&](std::size_t bus) {
    const bool is_adrift = root.energised[bus] && (root.limit[bus] != 0 || !is_regulated[root.islands.of_bus[bus]]);
    return !(rises[bus] > -(is_adrift ? 1e-5 : (root.vm[bus] < 0.7 ? 1 : 3)) * slight_fall);
  };
  const auto opens = [&](const grid::Branch& branch) {
    const double across = angle_across(branch, root);
    const double nose = std::atan2(std::abs(branch.circuit.x_pu), std::abs(branch.circuit.r_pu));
    return std::abs(across) > std::max(nose, 0.1) &&
           std::copysign(1, across) * (turns[branch.from] - turns[branch.to]) > slight_fall / 10;
  };
  return std::ranges::any_of(std::views::iota(std::size_t{0}, rises.size()), falls) ||
         std::ranges::any_of(grid.branches, opens);
}

/// Takes the injections and the shunts' conductances away in short steps, which keep to the branch, until nothing shows
/// the lower one any more.
bool is_upper_with_less_load(const grid::Grid& grid, const WholeNetwork& loaded, CentralState state,
                             double slight_fall) {
  const std::vector<Phasor> made = loaded.generation(state.voltages());
  const std::vector<double> loaded_vm = state.vm;
  WholeNetwork network = loaded;
  Newton newton(network, {});
  for (const double share : {0.999, 0.99, 0.96, 0.9, 0.8, 0.7, 0.6, 0.5, 0.4, 0.3, 0.25}) {
    for (std::size_t bus = 0; bus < made.size(); ++bus) {
      const Phasor load = loaded.sites[bus].load;
      network.sites[bus].load = state.energised[bus] ? load + (1 - share) * (made[bus] - load) : load;
      network.entries.rbegin()[bus].admittance.real(share * loaded.entries.rbegin()[bus].admittance.real());
    }
    const auto has_sunk = [&](double vm, double before) { return vm < (share <= 0.5 ? std::min(0.8, before) : 0.25); };
    if (!newton.solve(state) || !std::ranges::equal(state.vm, loaded_vm, std::not_fn(has_sunk))) {
      return false;
    }
    if (share <= 0.5 && !shows_lower_branch(grid, newton, state, slight_fall)) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool is_regulated(const grid::Grid& grid, Physics physics, const CentralState& state) {
  const WholeNetwork network(grid, physics, state.islands);
  const Newton newton(network, {});
  return std::ranges::all_of(network.slacks,
                             [&](const Slack& slack) { return newton.is_regulated(state, slack.island); });
}

Quality quality_of(const grid::Grid& grid, Physics physics, const CentralState& state, double slight_fall) {
  const WholeNetwork network(grid, physics, state.islands);
  Newton newton(network, {});
  CentralState lit = state;
  for (std::size_t bus = 0; bus < lit.vm.size(); ++bus) {
    lit.vm[bus] = lit.energised[bus] ? lit.vm[bus] : 1;
  }
  if (shows_lower_branch(grid, newton, lit, slight_fall) &&
      !(is_regulated(grid, physics, lit) && is_upper_with_less_load(grid, network, lit, slight_fall))) {
    const bool is_only_root =
        lit.is_plausible() && is_regulated(grid, physics, lit) && comes_back(network, newton, lit);
    return is_only_root ? Quality::twinless : Quality::lower_branch;
  }
  const auto is_past_right_angle = [&](const grid::Branch& branch) { return std::cos(angle_across(branch, lit)) < 0; };
  const bool is_plausible = lit.is_plausible() && std::ranges::none_of(grid.branches, is_past_right_angle);
  return is_plausible && is_regulated(grid, physics, lit) ? Quality::ordinary : Quality::unusual;
}

std::optional<CentralState> solve_islands(const grid::Grid& grid, Physics physics, const Islands& islands,
                                          const CentralState* base) {
  const WholeNetwork network(grid, physics, islands);
  if (!network.is_balanced()) {
    return std::nullopt;
  }
  std::optional<CentralState> found;
  bool has_root = false;
  struct Attempt {
    bool hasty = false;
    bool released = false;
    bool flat = false;  ///< Only where the others have found a root that will not do.
  };
  for (const Attempt attempt :
       {Attempt{.hasty = true}, Attempt{}, Attempt{.released = true}, Attempt{.released = true, .flat = true}}) {
    if ((attempt.hasty && grid.buses.size() < least_buses_for_haste) || (attempt.flat && !has_root)) {
      continue;
    }
    Newton newton(network, {.hasty = attempt.hasty});
    CentralState state = start_of(grid, network, base);
    if (attempt.released) {
      std::ranges::fill(state.limit, 0);
    }
    if (attempt.flat) {
      std::ranges::fill(state.vm, 1);
    }
    if (!newton.solve_with_limits(state)) {
      continue;
    }
    has_root = true;
    const Quality quality = quality_of(grid, physics, state);
    if (quality != Quality::lower_branch && (!found || state.is_plausible())) {
      found = std::move(state);
    }
    if (quality == Quality::ordinary) {
      break;
    }
  }
  return found && network.spare(found->slack) >= -band_pu ? found : std::nullopt;
}

std::optional<CentralState> solve_centrally(const grid::Grid& grid, Physics physics, const CentralState* base) {
  if (base != nullptr) {
    return solve_islands(grid, physics, surviving_islands(grid, base->islands), base);
  }
  const Islands islands = base_islands(grid);
  std::optional<CentralState> all = islands.count() > 0 ? solve_islands(grid, physics, islands.only(0)) : std::nullopt;
  for (int island = 1; all && island < islands.count(); ++island) {
    if (const std::optional<CentralState> one = solve_islands(grid, physics, islands.only(island))) {
      all->take_island(*one, island);
    }
  }
  return all;
}

}  // namespace tieline::solver::testing
