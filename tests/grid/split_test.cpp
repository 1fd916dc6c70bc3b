#include "grid/split/split.hpp"

#include <boost/pending/disjoint_sets.hpp>
#include <random>
#include <set>
#include <span>

#include "grid/formats/matpower/matpower.hpp"
#include "grid/model/fields.hpp"
#include "grid/model/outages.hpp"
#include "grid/samples.hpp"
#include "grid/stored/encoding.hpp"

namespace tieline::grid {
namespace {

using namespace samples;
using testing::ElementsAre;
using testing::FieldsAre;

Grid randomly_cut_grid(int seed) {
  Grid whole = random_grid(seed, 2 + seed);
  std::mt19937 random(seed);
  for (Bus& bus : whole.buses) {
    bus.area = static_cast<std::int32_t>(1 + 3 * (random() % (1 + seed % 6)));
  }
  return whole;
}

Snapshot random_snapshot(const Grid& grid, int seed) {
  std::mt19937 random(seed);
  Readings readings(grid);
  for (int i = 0; i < 100; ++i) {
    // The DC lines have tests of their own.
    const auto field = static_cast<Field>(random() % raw(Field::dcline_status));
    const auto index = static_cast<std::int32_t>(random() % table_size(grid, info(field).table));
    const double size = field == Field::gen_qmin ? -1 : field == Field::gen_pmax ? 100 : 1;
    const double value = size * std::uniform_real_distribution(0.9, 1.1)(random);
    readings.add({field, index, info(field).range == Range::status ? static_cast<double>(random() % 2) : value});
  }
  return readings.snapshot();
}

/// The number of buses in each connected piece of an area.
std::vector<int> piece_sizes(const Grid& whole) {
  boost::disjoint_sets_with_storage<> pieces(whole.buses.size());
  for (const Branch& branch : whole.branches) {
    if (whole.buses[branch.from].area == whole.buses[branch.to].area) {
      pieces.union_set(branch.from, branch.to);
    }
  }
  std::vector<int> sizes(whole.buses.size());
  for (std::size_t bus = 0; bus < sizes.size(); ++bus) {
    ++sizes[pieces.find_set(bus)];
  }
  std::erase(sizes, 0);
  return sizes;
}

TEST(Split, EachCenterGetsItsHalfOfATie) {
  const auto models = split(four_bus_grid(), {});
  const auto ratings = FieldsAre(200, 0, 0);
  EXPECT_THAT(models.at(CenterId{1}).grid.ties[0],
              FieldsAre(TieId{2}, 2, CenterId{2}, 1, true, 220,
                        FieldsAre(0, 0.2, 0, ratings, 1.05, 10, true, 0, 0, 0, false, false), false));
  const Grid& second = models.at(CenterId{2}).grid;
  EXPECT_THAT(second.ties[0], FieldsAre(TieId{2}, 2, CenterId{1}, 0, false, 220,
                                        FieldsAre(0, 0.2, 0, ratings, 1, 0, true, 0, 0, 0, false, false), false));
  EXPECT_THAT(second.branches, ElementsAre(FieldsAre(3, 0, 1, testing::_)));
  EXPECT_EQ(second.buses.size(), 2);
  EXPECT_EQ(second.generators[0].element, 2);
}

TEST(Split, ADcLineBetweenCentersLeavesEachItsOwnEnd) {
  const auto models = split(
      read_matpower(std::string(four_buses) + "mpc.dcline = [2 30 1 10 10 0 0 1 1 0 20 0 0 0 0 1 0];", "case.m"), {});
  EXPECT_THAT(models.at(CenterId{1}).grid.dc_terminals, ElementsAre(injects(1, 1, -10, 0)));
  EXPECT_THAT(models.at(CenterId{2}).grid.dc_terminals, ElementsAre(injects(1, 0, 9, 0)));
}

TEST(Split, RefusesWhatIsNotAStudy) {
  Grid whole = four_bus_grid();
  EXPECT_THAT([&] { split(split(whole, {}).at(CenterId{1}).grid, {}); }, refuses_with("one center's model"));
  whole.buses[2].area = 0;
  EXPECT_THAT([&] { split(whole, {}); }, refuses_with("bus 30 has BUS_AREA 0"));
}

TEST(Split, AModelSurvivesItsFilesAndItsStoredForm) {
  for (int seed = 0; seed < 60; ++seed) {
    const Grid whole = randomly_cut_grid(seed);
    for (const auto& [center, model] : split(whole, all_single_outages(whole))) {
      Model copy{.grid = read_matpower(write_matpower(model.grid, ""), "model.m")};
      copy.outages = read_outages(write_outages(model.outages, model.grid), "contingencies.csv", copy.grid);
      const Model stored = decode_model(encode(copy));
      EXPECT_EQ(encode(stored), encode(model)) << seed;
      EXPECT_EQ(write_matpower(stored.grid, ""), write_matpower(model.grid, "")) << seed;
    }
  }
}

TEST(Split, ASnapshotHasTheSameEffectBeforeAndAfter) {
  for (int seed = 0; seed < 60; ++seed) {
    const Grid whole = randomly_cut_grid(seed);
    const Snapshot snapshot = random_snapshot(whole, seed);
    const auto expected = split(with_snapshot(whole, snapshot), {});
    for (const auto& [center, model] : split(whole, {})) {
      const Grid& part = model.grid;
      const std::string file = write_snapshot(split_snapshot(whole, snapshot, part), part, Coverage::whole);
      const Snapshot stored = decode_snapshot(encode(read_snapshot(file, "1.csv", part, Coverage::whole)));
      EXPECT_EQ(encode(Model{with_snapshot(part, stored)}), encode(expected.at(center))) << seed;
    }
  }
}

TEST(Partition, GivesAsManyConnectedAreasAsAsked) {
  for (int seed = 0; seed < 200; ++seed) {
    Grid whole = random_grid(seed, 1 + seed);
    const int areas = 1 + seed * 7 % std::min(1 + seed, 41);
    partition(whole, areas);
    const auto models = split(whole, {});
    EXPECT_EQ(models.size(), areas) << seed;
    EXPECT_EQ(raw(models.rbegin()->first), areas) << seed;
    EXPECT_EQ(piece_sizes(whole).size(), areas) << seed;
  }
}

TEST(Partition, KeepsAwkwardBranchesInsideAreasOfLikeSize) {
  Grid whole = random_grid(3, 2000);
  for (std::size_t i = 0; i < whole.branches.size(); i += 20) {
    whole.branches[i].circuit = {.x_pu = i % 40 == 0 ? -0.2 : 1e-6};
  }
  partition(whole, 8);
  for (const auto& [center, model] : split(whole, {})) {
    EXPECT_NEAR(model.grid.buses.size(), 250, 100);
    for (const HalfTie& tie : model.grid.ties) {
      EXPECT_GT(tie.circuit.x_pu, 0.01) << tie.element;
    }
  }
}

TEST(Partition, LetsNoOpenCouplerHoldAnAreaTogether) {
  Grid whole = random_grid(3, 2000);
  for (Branch& branch : whole.branches) {
    branch.circuit.in_service = true;
  }
  const std::size_t closed = whole.branches.size();
  for (std::size_t i = 0; i < 10; ++i) {
    Branch coupler = whole.branches[i * 100];
    coupler.to = whole.branches[closed - 1 - i * 90].to;
    coupler.circuit = {.x_pu = 1e-6, .in_service = false};
    whole.branches.push_back(coupler);
  }
  partition(whole, 8);
  for (const Branch& coupler : std::span(whole.branches).subspan(closed)) {
    EXPECT_EQ(whole.buses[coupler.from].area, whole.buses[coupler.to].area);
  }
  whole.branches.resize(closed);
  EXPECT_EQ(piece_sizes(whole).size(), 8);
}

TEST(Partition, TakesIslandsButNotMoreAreasThanBuses) {
  Grid whole = random_grid(5, 100);
  whole.branches.resize(30);
  partition(whole, 5);
  EXPECT_EQ(split(whole, {}).size(), 5);
  EXPECT_THAT([&] { partition(whole, 101); }, refuses_with("101 areas of 100 buses"));
}

}  // namespace
}  // namespace tieline::grid
