#include "grid/diagnosis/departures.hpp"

#include <gmock/gmock.h>

#include <algorithm>

#include "grid/diagnosis/dc_loading.hpp"
#include "grid/model/fields.hpp"
#include "grid/split/split.hpp"
#include "synth/synth.hpp"

namespace tieline::grid {
namespace {

/// One area at two snapshots, between which every load and output has moved as usual.
class Departures : public ::testing::Test {
 protected:
  [[nodiscard]] Grid at(int number) const {
    return with_snapshot(model, split_snapshot(study.grid, synth::make_snapshot(study, options, number), model));
  }

  void expect_first(const Reading& mistake, std::int64_t element, BusIndex bus) const {
    const Grid flawed = with_snapshot(next, {{mistake}});
    for (const auto& found :
         {largest_departures(flawed, usual), largest_departures(flawed, model), first_suspects(flawed, model)}) {
      ASSERT_FALSE(found.empty());
      EXPECT_EQ(std::tuple(found[0].field, found[0].element, found[0].bus, found[0].value),
                std::tuple(info(mistake.field).name, element, next.buses[bus].number, mistake.value));
    }
  }

  synth::Options options{.areas = 3, .buses = 900, .ties = 14, .contingencies = 10};
  synth::Study study = synth::make_study(options);
  Grid model = split(study.grid, {}).begin()->second.grid;
  Grid usual = at(1);
  Grid next = at(5);
};

TEST_F(Departures, ALoadInKilowattsComesFirst) {
  for (BusIndex index = 0; index < std::ssize(next.buses); ++index) {
    if (const Bus& bus = next.buses[index]; bus.pd_mw > 1) {
      expect_first({Field::bus_pd, index, 1000 * bus.pd_mw}, bus.number, index);
    }
  }
}

TEST_F(Departures, ASlippedPointInASetpointOrAnOutputComesFirst) {
  for (std::int32_t index = 0; index < std::ssize(next.generators); ++index) {
    if (const Generator& unit = next.generators[index]; unit.in_service) {
      expect_first({Field::gen_vg, index, unit.vg_pu / 10}, unit.element, unit.bus);
      expect_first({Field::gen_pg, index, 100 * unit.pmax_mw}, unit.element, unit.bus);
    }
  }
}

TEST_F(Departures, AMistypedTapComesFirstThoughItsMegawattsAreNone) {
  for (std::int32_t index = 0; index < std::ssize(next.branches); ++index) {
    if (const Branch& branch = next.branches[index]; branch.circuit.in_service) {
      expect_first({Field::branch_tap, index, 0.7 * branch.circuit.tap}, branch.element, branch.from);
    }
  }
}

TEST_F(Departures, ASmallLoadOnAWeakFeederOutranksALargeOneAtAPowerStation) {
  const BusIndex station = std::ranges::max_element(usual.generators, {}, &Generator::pg_mw)->bus;
  usual.branches.push_back(
      {.element = 99'999, .from = station, .to = BusIndex(usual.buses.size()), .circuit = {.x_pu = 6}});
  usual.buses.push_back({.number = 99'999, .pd_mw = 0.2});
  Grid mistyped = usual;
  mistyped.buses.back().pd_mw = 20;
  mistyped.buses[station].pd_mw += 200;
  EXPECT_THAT(largest_departures(mistyped, usual), ::testing::ElementsAre(::testing::Field(&Departure::bus, 99'999)));
}

TEST_F(Departures, AMistakeInANewModelIsFound) {
  const auto expect_found = [&](std::string_view field, const auto& mistake) {
    Grid mistaken = usual;
    mistake(mistaken);
    EXPECT_THAT(largest_departures(mistaken, usual), ::testing::Contains(::testing::Field(&Departure::field, field)));
  };
  const auto line = std::ranges::find(usual.branches, true, [](const Branch& row) { return row.circuit.in_service; }) -
                    usual.branches.begin();
  const auto unit = std::ranges::find(usual.generators, true, &Generator::in_service) - usual.generators.begin();
  expect_found("r", [&](Grid& grid) { grid.branches[line].circuit.r_pu = 10; });
  expect_found("x", [&](Grid& grid) { grid.branches[line].circuit.x_pu = 10; });
  expect_found("b", [&](Grid& grid) { grid.branches[line].circuit.b_pu = 100; });
  expect_found("x", [&](Grid& grid) { grid.base_mva /= 10; });
  expect_found("tbus", [&](Grid& grid) { grid.branches[line].to = grid.branches[line].to == 0 ? 1 : 0; });
  expect_found("bus", [&](Grid& grid) { grid.generators[unit].bus = grid.generators[unit].bus == 0 ? 1 : 0; });
  expect_found(usual.ties[0].from_end ? "fbus" : "tbus",
               [](Grid& grid) { grid.ties[0].bus = grid.ties[0].bus == 0 ? 1 : 0; });
  expect_found("type", [&](Grid& grid) { grid.buses[0].type = BusType::isolated; });
  expect_found("status", [&](Grid& grid) { grid.branches.erase(grid.branches.begin() + line); });
  expect_found("status", [&](Grid& grid) { grid.generators.erase(grid.generators.begin() + unit); });
}

TEST_F(Departures, AMistakeInAFirstModelIsFoundWithNothingToCompareItWith) {
  EXPECT_THAT(first_suspects(usual, usual), ::testing::IsEmpty());
  const auto expect_found = [&](std::string_view field, std::int64_t element, const auto& mistype) {
    Grid flawed = model;
    Grid read = next;
    mistype(flawed);
    mistype(read);
    const auto is_it = [&](const Departure& each) { return each.field == field && each.element == element; };
    EXPECT_TRUE(std::ranges::any_of(first_suspects(read, flawed), is_it)) << field << " of " << element;
  };
  const auto is_spur = [&](BusIndex bus) {
    return std::ranges::count(next.branches, bus, &Branch::from) + std::ranges::count(next.branches, bus, &Branch::to) +
               std::ranges::count(next.ties, bus, &HalfTie::bus) ==
           1;
  };
  const std::vector<double> strains = strains_pu(next);
  int spurs = 0;
  for (std::size_t index = 0; index < next.branches.size(); ++index) {
    const Branch& branch = next.branches[index];
    if (!branch.circuit.in_service) {
      continue;
    }
    expect_found("tap", branch.element, [&](Grid& grid) { grid.branches[index].circuit.tap = 10; });
    expect_found("b", branch.element, [&](Grid& grid) { grid.branches[index].circuit.b_pu = 1000; });
    // In a mesh, the flow would only go round it.
    if ((is_spur(branch.from) || is_spur(branch.to)) && strains[index] > 0.01) {
      expect_found("x", branch.element, [&](Grid& grid) { grid.branches[index].circuit.x_pu *= 100; });
      ++spurs;
    }
  }
  EXPECT_GT(spurs, 20);
  for (std::size_t index = 0; index < next.buses.size(); ++index) {
    if (next.buses[index].pd_mw > 10) {
      expect_found("pd", next.buses[index].number, [&](Grid& grid) { grid.buses[index].pd_mw *= 1000; });
    }
  }
}

TEST_F(Departures, ElementsAreMatchedByNumberAcrossModels) {
  Grid reordered = usual;
  std::ranges::reverse(reordered.buses);
  const auto follow = [&](BusIndex& bus) { bus = static_cast<BusIndex>(usual.buses.size()) - 1 - bus; };
  std::ranges::for_each(reordered.generators, follow, &Generator::bus);
  std::ranges::for_each(reordered.branches, follow, &Branch::from);
  std::ranges::for_each(reordered.branches, follow, &Branch::to);
  std::ranges::for_each(reordered.ties, follow, &HalfTie::bus);
  EXPECT_THAT(largest_departures(usual, reordered), ::testing::IsEmpty());
}

}  // namespace
}  // namespace tieline::grid
