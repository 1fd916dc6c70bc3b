#include "solver_support/grafts.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "grid/model/outages.hpp"
#include "grid/split/split.hpp"
#include "solver_support/dice.hpp"
#include "solver_support/feeders.hpp"
#include "solver_support/reported.hpp"
#include "solver_support/root_search.hpp"

namespace tieline::solver::testing {
namespace {

constexpr std::size_t feeder_outages = 12;
constexpr std::size_t host_branch_outages = 8;
constexpr std::size_t host_unit_outages = 4;

/// But for its source, which is its first bus and its first unit.
grid::Grid scaled(grid::Grid feeder, double factor) {
  for (grid::Bus& bus : std::span(feeder.buses).subspan(1)) {
    bus.pd_mw *= factor;
    bus.qd_mvar *= factor;
  }
  for (grid::Generator& unit : std::span(feeder.generators).subspan(1)) {
    unit.pg_mw *= factor;
    unit.pmax_mw *= factor;
  }
  return feeder;
}

/// The most, up to `limit`, by which its powers can be scaled if its source is at `source_pu`.
double highest_factor(grid::Grid feeder, double source_pu, double limit) {
  constexpr int halvings = 14;
  feeder.generators.front().vg_pu = source_pu;
  for (grid::Bus& bus : feeder.buses) {
    bus.vm_pu = 1;
    bus.va_deg = 0;
  }
  double factor = 0;
  for (int halving = 1; halving <= halvings; ++halving) {
    const double next = factor + std::ldexp(limit, -halving);
    factor = solve_centrally(scaled(feeder, next), {}) ? next : factor;
  }
  return factor;
}

/// By bus: how many branches lie between it and `start`.
std::vector<int> distances_from(const grid::Grid& grid, grid::BusIndex start) {
  constexpr int far = 20;
  std::vector distances(grid.buses.size(), far);
  distances[start] = 0;
  for (int pass = 0; pass < far; ++pass) {
    for (const auto& [element, from, to, circuit] : grid.branches) {
      if (circuit.in_service) {
        distances[from] = std::min(distances[from], distances[to] + 1);
        distances[to] = std::min(distances[to], distances[from] + 1);
      }
    }
  }
  return distances;
}

std::vector<grid::Outage> outages_near(const grid::Grid& grid, grid::BusIndex bus) {
  const std::vector<int> distances = distances_from(grid, bus);
  std::multimap<int, grid::Outage> of_branches;
  std::multimap<int, grid::Outage> of_units;
  for (grid::Outage& outage : grid::all_single_outages(grid)) {
    if (!outage.branches.empty()) {
      const grid::Branch& branch = grid.branches[outage.branches.front()];
      of_branches.emplace(distances[branch.from] + distances[branch.to], std::move(outage));
    } else if (!outage.generators.empty()) {
      const int distance = distances[grid.generators[outage.generators.front()].bus];
      of_units.emplace(distance, std::move(outage));
    }
  }
  std::vector<grid::Outage> outages;
  for (const auto& [all, count] : {std::pair(&of_branches, host_branch_outages), {&of_units, host_unit_outages}}) {
    std::ranges::copy(*all | std::views::values | std::views::take(count), std::back_inserter(outages));
  }
  return outages;
}

/// The feeder's source becomes the bus `at`. Each of its other areas joins one of the host's, or is a new one.
void graft(RandomStudy& study, grid::BusIndex at, const RandomStudy& feeder, Dice dice) {
  grid::Grid& grid = study.grid;
  const int bus_offset = static_cast<int>(grid.buses.size()) - 1;
  const int unit_offset = static_cast<int>(grid.generators.size()) - 1;
  const int branch_offset = static_cast<int>(grid.branches.size());
  const std::int64_t last_number = std::ranges::max(grid.buses, {}, &grid::Bus::number).number;
  const int last_area = std::ranges::max(grid.buses, {}, &grid::Bus::area).area;
  std::map<int, int> areas{{feeder.grid.buses.front().area, grid.buses[at].area}};
  for (grid::Bus bus : std::span(feeder.grid.buses).subspan(1)) {
    bus.number += last_number;
    bus.area = areas.try_emplace(bus.area, 1 + dice.below(last_area + 1)).first->second;
    bus.va_deg += grid.buses[at].va_deg;
    grid.buses.push_back(bus);
  }
  for (grid::Generator unit : std::span(feeder.grid.generators).subspan(1)) {
    unit.element = grid.generators.back().element + 1;
    unit.bus += bus_offset;
    grid.generators.push_back(unit);
  }
  const auto in_host = [&](grid::BusIndex bus) { return bus == 0 ? at : bus + bus_offset; };
  for (auto [element, from, to, circuit] : feeder.grid.branches) {
    circuit.r_pu *= grid.base_mva / feeder.grid.base_mva;
    circuit.x_pu *= grid.base_mva / feeder.grid.base_mva;
    grid.branches.push_back({grid.branches.back().element + 1, in_host(from), in_host(to), circuit});
  }
  std::vector<grid::Outage> outages = feeder.outages;
  std::erase_if(outages, [](const grid::Outage& each) { return std::ranges::count(each.generators, 0) > 0; });
  for (std::size_t count = 0; count < feeder_outages && !outages.empty(); ++count) {
    std::swap(outages[dice.below(outages.size())], outages.back());
    grid::Outage& outage = study.outages.emplace_back(std::move(outages.back()));
    outages.pop_back();
    outage.id.insert(0, "feeder-");
    std::ranges::for_each(outage.branches, [&](int& branch) { branch += branch_offset; });
    std::ranges::for_each(outage.generators, [&](int& unit) { unit += unit_offset; });
  }
}

}  // namespace

Host::Host(grid::Grid grid) : grid_(std::move(grid)) {
  std::optional<CentralState> solved = solve_centrally(grid_, {});
  require(solved.has_value(), "the oracle does not solve the case without a feeder");
  solved_ = std::move(solved).value();
}

RandomStudy Host::with_feeder(int seed) const {
  Dice dice(~static_cast<std::uint64_t>(seed));
  RandomStudy study{.grid = grid_};
  // Cuts at random have many ties.
  dice.chance(0.7) ? grid::partition(study.grid, 1 + dice.below(8))
                   : cut_at_random(study.grid, 2 + dice.below(5), seed);
  grid::BusIndex at = 0;
  do {
    at = dice.chance(0.3) ? grid_.generators[dice.below(grid_.generators.size())].bus : dice.below(grid_.buses.size());
  } while (solved_.islands.of_bus[at] != 0);
  study.outages = outages_near(study.grid, at);

  const RandomStudy feeder = feeder_study(seed);
  const double dip_pu = 0.002 * std::pow(10, dice.between(0, 1));
  const double limit = dice.chance(0.5) ? 1 : 8;
  const double factor = highest_factor(feeder.grid, solved_.vm[at] - dip_pu, limit);
  // The feeder's own load may take the bus down by more.
  RandomStudy grafted;
  for (const double relief : {1.0, 0.99, 0.97, 0.93, 0.85, 0.7}) {
    graft(grafted = study, at, {scaled(feeder.grid, relief * factor), feeder.outages}, dice);
    if (solve_centrally(grafted.grid, {})) {
      break;
    }
  }
  return grafted;
}

}  // namespace tieline::solver::testing
