#include "solver_support/root_search.hpp"

#include <algorithm>
#include <numbers>
#include <utility>

namespace tieline::solver::testing {

CentralState start_of(const grid::Grid& grid, const WholeNetwork& network, const CentralState* base) {
  const auto stored_va = [&](int bus) { return grid.buses[bus].va_deg / 180 * std::numbers::pi; };
  CentralState state{.islands = network.islands, .slack = std::vector<double>(network.islands.count())};
  std::vector<double> turns(network.islands.count());
  for (const Slack& slack : network.slacks) {
    if (base != nullptr && slack.reference >= 0) {  // An island that has lost its last unit has none.
      turns[slack.island] = stored_va(slack.reference) - base->va[slack.reference];
    }
  }
  for (int bus = 0; bus < std::ssize(grid.buses); ++bus) {
    const auto& site = network.sites[bus];
    state.energised.push_back(site.energised);
    state.vm.push_back(!site.energised ? 1 : (base != nullptr ? base->vm[bus] : grid.buses[bus].vm_pu));
    state.va.push_back(base != nullptr && site.energised ? base->va[bus] + turns[network.islands.of_bus[bus]]
                                                         : stored_va(bus));
    const double offset = site.set_point ? state.vm[bus] - *site.set_point : 0;
    const bool high = site.scheduled.imag() > site.q_max - band_pu && offset < -band_pu;
    const bool low = site.scheduled.imag() < site.q_min + band_pu && offset > band_pu;
    state.limit.push_back(base != nullptr && site.set_point ? base->limit[bus] : int{high} - int{low});
  }
  return state;
}

std::vector<Root> find_roots(const Island& island, const CentralState* base) {
  const WholeNetwork network(island.grid, island.physics, island.network.islands.only(island.slack.island));
  struct Attempt {
    bool hasty = false;
    bool released = false;
    bool flat = false;  ///< Only where the others have found a root that will not do.
  };
  std::vector<Root> roots;
  for (const Attempt attempt :
       {Attempt{.hasty = true}, Attempt{}, Attempt{.released = true}, Attempt{.released = true, .flat = true}}) {
    if (!network.is_balanced() || (attempt.hasty && network.sites.size() < least_buses_for_cancellation) ||
        (attempt.flat && roots.empty())) {
      continue;
    }
    CentralState state = start_of(island.grid, network, base);
    if (attempt.released) {
      std::ranges::fill(state.limit, 0);
    }
    if (attempt.flat) {
      std::ranges::fill(state.vm, 1);
    }
    if (Newton(network, {.hasty = attempt.hasty}).solve_with_limits(state)) {
      const Root& root = roots.emplace_back(island, std::move(state));
      if (root.is_ordinary() && root.has_headroom) {
        break;
      }
    }
  }
  return roots;
}

std::optional<CentralState> solve_centrally(const grid::Grid& grid, Physics physics) {
  const WholeNetwork network(grid, physics, base_islands(grid));
  std::optional<CentralState> all;
  for (const Slack& slack : network.slacks) {
    std::vector<Root> roots = find_roots(Island(grid, physics, network, slack));
    std::erase_if(roots, [](const Root& root) { return root.side == Side::lower || !root.has_headroom; });
    if (!roots.empty()) {
      all ? all->take_island(roots.back().state, slack.island) : void(all = roots.back().state);
    } else if (!all) {
      break;
    }
  }
  return all;
}

std::optional<CentralState> refine(const grid::Grid& grid, Physics physics, CentralState state) {
  const WholeNetwork network(grid, physics, state.islands);
  if (!network.is_balanced()) {
    return std::nullopt;
  }
  for (std::size_t bus = 0; bus < state.vm.size(); ++bus) {
    state.vm[bus] = state.energised[bus] ? state.vm[bus] : 1;
  }
  for (double& slack : state.slack) {
    slack *= 1 - 1e-6;  // Just at the end of the headroom no unit moves, and the Jacobian is singular.
  }

  Newton newton(network, {});
  return newton.solve(state) ? std::optional(std::move(state)) : std::nullopt;
}

}  // namespace tieline::solver::testing
