// The test of the plants that switch, against the whole network's dQ/dV.

#include "solver/area/plant_response.hpp"

#include <gmock/gmock.h>

#include <random>

#include "grid/split/split.hpp"
#include "solver/algebra/boundary_system.hpp"
#include "solver/area/starts.hpp"
#include "solver/continuation/linearisation.hpp"
#include "solver/small_grids.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

/// At 1 pu and no angle, with its plants holding their voltages unless their buses are `limited`.
Interior at_flat_voltages(const grid::Grid& grid, const std::set<std::int64_t>& limited) {
  const auto network = std::make_shared<const Network>(build_network(grid, {}));
  Problem problem{std::make_shared<const Layout>(grid), network, flat_state(*network)};
  for (Node bus = 0; bus < network->bus_count(); ++bus) {
    if (limited.contains(grid.buses[bus].number)) {
      problem.start.modes[bus] = Mode::at_q_max;
    }
  }
  problem.anchor = grid.ties.empty() ? std::optional(0) : std::nullopt;
  Interior area(std::make_shared<const Problem>(std::move(problem)));
  area.evaluate();
  area.refactor(false);
  return area;
}

std::vector<Node> nodes_of(const grid::Grid& grid, const std::set<std::int64_t>& numbers) {
  std::vector<Node> nodes;
  for (Node bus = 0; bus < std::ssize(grid.buses); ++bus) {
    if (numbers.contains(grid.buses[bus].number)) {
      nodes.push_back(bus);
    }
  }
  return nodes;
}

bool allows_one_state(const grid::Grid& whole, const std::set<std::int64_t>& plants,
                      const std::set<std::int64_t>& limited = {}) {
  std::map<TieId, int> x_nodes;
  std::vector<BoundaryPart> parts;
  std::vector<peer::PlantResponse> responses;
  for (const auto& [center, model] : grid::split(whole, {})) {
    const Interior area = at_flat_voltages(model.grid, limited);
    BoundaryPart& part = parts.emplace_back(BoundaryPart{{}, ReducedArea(area, 0).jacobian()});
    for (const int tie : area.ties()) {
      part.x_nodes.push_back(x_nodes.try_emplace(model.grid.ties[tie].id, x_nodes.size()).first->second);
    }
    responses.push_back(plant_response(area, nodes_of(model.grid, plants)));
  }
  std::vector<const BoundaryPart*> pointers;
  std::vector<AreaResponse> areas;
  for (std::size_t area = 0; area < parts.size(); ++area) {
    pointers.push_back(&parts[area]);
    areas.push_back({parts[area].x_nodes, &responses[area]});
  }
  const int x_count = static_cast<int>(x_nodes.size());
  return limits_allow_one_state(areas, x_count, [&](Matrix& sides) { BoundaryLu(pointers, x_count).solve(sides); });
}

// Each plant has 10 pu toward the source, and the capacitor takes 1/x from that. So each alone raises its voltage by
// making more while x is over 0.1, but against each other they do so only from 0.2.
TEST(PlantsThatSwitch, MayWorkAgainstEachOtherThoughEachAloneIsSound) {
  for (const double x_pu : {0.09, 0.11, 0.19, 0.21}) {
    SmallGrid grid(3);
    for (const int bus : {1, 2, 3}) {
      grid.unit(bus, 10);
    }
    grid.line(1, 2);
    grid.line(1, 3);
    grid.line(2, 3, -x_pu);
    for_every_cut(grid, [&](const SmallGrid& cut) {
      EXPECT_EQ(allows_one_state(cut, {2}), x_pu > 0.1) << x_pu;
      EXPECT_EQ(allows_one_state(cut, {2, 3}), x_pu > 0.2) << x_pu;
      EXPECT_EQ(allows_one_state(cut, {2, 3}, {3}), x_pu > 0.2) << x_pu;
    });
  }
}

TEST(PlantsThatSwitch, AreJudgedAlikeWhereverTheBordersRunAndInAnyLimitStates) {
  std::array<int, 2> counts{};
  for (int seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    const auto draw = [&](double least, double most) { return std::uniform_real_distribution(least, most)(random); };
    SmallGrid grid(30);
    grid.unit(1, 10);
    std::set<std::int64_t> plants;
    std::set<std::int64_t> limited;
    for (int bus = 2; bus <= 30; ++bus) {
      grid.bus(bus).area = 1;
      grid.bus(bus).bs_mvar = draw(-10, 15);
      for (int line = 0; line < 2; ++line) {
        const double x_pu = std::pow(10, draw(-3, -0.5)) * (draw(0, 1) < 0.03 ? -1 : 1);
        grid.line(bus, 1 + static_cast<int>(draw(0, bus - 1)), x_pu).r_pu = draw(0, 0.5) * std::abs(x_pu);
      }
      if (draw(0, 1) < 0.5) {
        grid.unit(bus, 10);
        plants.insert(bus);
        if (draw(0, 1) < 0.5) {
          limited.insert(bus);
        }
      }
    }
    const bool expected =
        is_positive_definite(held_response(at_flat_voltages(grid, {}), nodes_of(grid, plants)).outputs);
    ++counts[expected ? 1 : 0];
    for (const int areas : {1, 2, 5}) {
      cut_at_random(grid, areas, seed);
      EXPECT_EQ(allows_one_state(grid, plants, limited), expected) << "seed " << seed << ", areas " << areas;
    }
  }
  EXPECT_THAT(counts, ::testing::Each(::testing::Gt(40)));
}

// What crosses must not count an area's plants.
TEST(PlantsThatSwitch, AreToldInNoMoreNumbersThanTheTiesExplain) {
  SmallGrid grid(40);
  grid.unit(1, 10);
  std::set<std::int64_t> plants;
  for (int bus = 2; bus <= 40; ++bus) {
    grid.bus(bus).area = 2;
    grid.line(bus, std::min(bus - 1, 2), 0.002 * bus).r_pu = 0.001 * (bus % 3);
    if (bus > 2) {
      grid.unit(bus, 10);
      plants.insert(bus);
    }
  }
  const grid::Grid area = grid::split(grid, {}).at(CenterId{2}).grid;
  EXPECT_THAT(plant_response(at_flat_voltages(area, {}), nodes_of(area, plants)).sums().size(),
              ::testing::AllOf(::testing::Gt(0), ::testing::Le(5 * 5)));
}

}  // namespace
}  // namespace tieline::solver::testing
