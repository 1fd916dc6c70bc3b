#pragma once

#include <cstdint>
#include <vector>

#include "grid/model/model.hpp"
#include "solver/continuation/constants.hpp"
#include "solver_support/federation.hpp"

namespace tieline::solver::testing {

/// Grows areas from random buses, so that any branch may land on a border. A few buses join an area that they do not
/// touch, which leaves it in pieces.
void cut_at_random(grid::Grid& grid, int areas, std::uint64_t seed);

/// A small, unkind network: spurs, parallel circuits, transformers, shifters, series capacitors, links of almost no
/// impedance, tight limits, several units on a bus, and elements out of service. Its stored voltages are flat.
grid::Grid random_grid(int bus_count, std::uint64_t seed);

/// Takes nearly all the impedance from a third of the branches that end at a unit. None of them closes a loop of such.
void add_stiff_links(grid::Grid& grid, std::uint64_t seed);

inline constexpr int many_buses = 8000;

/// Hangs unloaded buses on one bus.
void enlarge(grid::Grid& grid, int bus, int added = continuation::modest_area_buses);

/// The loss of every branch at a bus.
grid::Outage busbar_outage(const grid::Grid& grid, int bus);

/// Every single outage, and for some buses the loss of all their branches at once.
std::vector<grid::Outage> single_and_busbar_outages(const grid::Grid& grid);

/// As the benchmark's snapshots drift: loads and outputs move by up to 0.5% in each area, and by up to 1% each.
grid::Snapshot drifted(const grid::Grid& grid, grid::Snapshot snapshot, std::uint64_t seed);

struct RandomStudy {
  grid::Grid grid;
  std::vector<grid::Outage> outages;
  Conditions conditions;
};

/// From here on, networks also have further islands, DC lines, other MVA bases and other authors' conventions.
constexpr int first_seed_with_features = 100'000'000;

/// The seed also picks the size, the cut, the physics, the path, and the numbers of replicas and threads.
RandomStudy random_study(int seed, int more_buses = 0);

}  // namespace tieline::solver::testing
