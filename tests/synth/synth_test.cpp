#include "synth/synth.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/pending/disjoint_sets.hpp>
#include <complex>
#include <map>
#include <numbers>
#include <numeric>
#include <ranges>
#include <set>

#include "base/check.hpp"
#include "base/digest.hpp"
#include "grid/formats/matpower/matpower.hpp"
#include "grid/model/outages.hpp"

namespace tieline::synth {
namespace {

using Complex = std::complex<double>;
using testing::AllOf;
using testing::Ge;
using testing::Le;

const Study& default_study() {
  static const Study study = make_study({});
  return study;
}

bool is_tie(const grid::Grid& grid, const grid::Branch& branch) {
  return grid.buses[branch.from].area != grid.buses[branch.to].area;
}

int count_islands(const grid::Grid& grid) {
  boost::disjoint_sets_with_storage<> joined(grid.buses.size());
  int islands = static_cast<int>(grid.buses.size());
  for (const grid::Branch& branch : grid.branches) {
    if (branch.circuit.in_service && joined.find_set(branch.from) != joined.find_set(branch.to)) {
      joined.union_set(branch.from, branch.to);
      --islands;
    }
  }
  return islands;
}

/// Works from currents, as the generator does not.
double worst_imbalance_mva(const grid::Grid& grid) {
  constexpr double radians = std::numbers::pi / 180;
  std::vector<Complex> voltage;
  std::vector<Complex> surplus;
  for (const grid::Bus& bus : grid.buses) {
    voltage.push_back(std::polar(bus.vm_pu, bus.va_deg * radians));
    surplus.push_back(-Complex(bus.pd_mw, bus.qd_mvar) - bus.vm_pu * bus.vm_pu * Complex(bus.gs_mw, -bus.bs_mvar));
  }
  for (const grid::Generator& unit : grid.generators) {
    surplus[unit.bus] += Complex(unit.pg_mw, unit.qg_mvar);
  }
  for (const auto& [element, from, to, circuit] : grid.branches) {
    if (circuit.in_service) {
      const Complex inner = voltage[from] / std::polar(circuit.tap, circuit.shift_deg * radians);
      const Complex current = (inner - voltage[to]) / Complex(circuit.r_pu, circuit.x_pu);
      const Complex charging(0, circuit.b_pu / 2);
      surplus[from] -= grid.base_mva * inner * std::conj(charging * inner + current);
      surplus[to] -= grid.base_mva * voltage[to] * std::conj(charging * voltage[to] - current);
    }
  }
  return std::abs(std::ranges::max(surplus, {}, [](Complex each) { return std::abs(each); }));
}

/// Also expects every unit to obey the limit rules.
double share_at_reactive_limit(const grid::Grid& grid) {
  std::map<grid::BusIndex, bool> limited;
  for (const grid::Generator& unit : grid.generators) {
    const double vm_pu = grid.buses[unit.bus].vm_pu;
    EXPECT_THAT(unit.pg_mw, AllOf(Ge(unit.pmin_mw), Le(unit.pmax_mw)));
    EXPECT_THAT(unit.qg_mvar, AllOf(Ge(unit.qmin_mvar), Le(unit.qmax_mvar)));
    limited[unit.bus] = vm_pu != unit.vg_pu;
    if (limited[unit.bus]) {
      EXPECT_EQ(unit.qg_mvar, vm_pu < unit.vg_pu ? unit.qmax_mvar : unit.qmin_mvar);
    }
  }
  return std::ranges::count_if(limited, [](const auto& plant) { return plant.second; }) / double(limited.size());
}

void expect_sound(const Study& study, const Options& options) {
  const grid::Grid& grid = study.grid;
  std::set<int> areas;
  for (const grid::Bus& bus : grid.buses) {
    areas.insert(bus.area);
    ASSERT_THAT(bus.vm_pu, AllOf(Ge(0.88), Le(1.1)));
  }
  EXPECT_EQ(areas.size(), options.areas);
  EXPECT_EQ(grid.buses.size(), options.buses);
  EXPECT_EQ(std::ranges::count_if(grid.branches, [&](const auto& each) { return is_tie(grid, each); }), options.ties);
  EXPECT_EQ(count_islands(grid), 1);
  EXPECT_LT(worst_imbalance_mva(grid), 1e-3);
  EXPECT_GE(share_at_reactive_limit(grid), options.limited_share);
}

TEST(Synth, MeetsItsCountsWithAnExactStateAtAnySize) {
  const std::vector<Options> sizes{{1, 10, 0, 5},     {2, 16, 1, 10},     {2, 40, 30, 20},  {3, 300, 12, 50},
                                   {14, 112, 13, 40}, {14, 1000, 480, 9}, {40, 5000, 90, 0}};
  for (Options options : sizes) {
    for (options.seed = 1; options.seed <= 10; ++options.seed) {
      SCOPED_TRACE(testing::Message() << options.buses << " buses, seed " << options.seed);
      const Study study = make_study(options);
      expect_sound(study, options);
      EXPECT_EQ(study.outages.size(), options.contingencies);
    }
  }
}

TEST(Synth, DefaultNetworkLooksLikeAnInterconnection) {
  const grid::Grid& grid = default_study().grid;
  expect_sound(default_study(), {});
  std::map<int, int> area_buses;
  for (const grid::Bus& bus : grid.buses) {
    ++area_buses[bus.area];
  }
  const auto [smallest, largest] = std::ranges::minmax(area_buses | std::views::values);
  EXPECT_GE(largest, 10 * smallest);
  std::set<grid::BusIndex> boundary;
  std::map<int, std::set<int>> neighbours;
  for (const grid::Branch& branch : grid.branches) {
    if (is_tie(grid, branch)) {
      boundary.insert({branch.from, branch.to});
      neighbours[grid.buses[branch.from].area].insert(grid.buses[branch.to].area);
      neighbours[grid.buses[branch.to].area].insert(grid.buses[branch.from].area);
    }
  }
  EXPECT_THAT(boundary.size(), AllOf(Ge(870), Le(930)));
  EXPECT_THAT(neighbours, testing::Each(testing::Pair(testing::_, testing::SizeIs(AllOf(Ge(2), Le(5))))));
  EXPECT_THAT(2.0 * grid.branches.size() / grid.buses.size(), AllOf(Ge(2.5), Le(3.0)));
  EXPECT_GT(std::ranges::count_if(grid.branches, [](const auto& each) { return each.circuit.shift_deg != 0; }), 20);
}

TEST(Synth, OutagesFavourHeavyBranchesAndIncludeEveryKind) {
  const Study& study = default_study();
  ASSERT_EQ(study.outages.size(), 3000);
  std::vector<double> listed_mva;
  int ties = 0;
  for (const grid::Outage& outage : study.outages) {
    for (const int branch : outage.branches) {
      listed_mva.push_back(study.flows_mva[branch]);
      ties += is_tie(study.grid, study.grid.branches[branch]) ? 1 : 0;
    }
  }
  const auto mean = [](const std::vector<double>& all) { return std::reduce(all.begin(), all.end()) / all.size(); };
  EXPECT_GT(mean(listed_mva), 2 * mean(study.flows_mva));
  EXPECT_EQ(ties, 180);
  EXPECT_EQ(study.outages.size() - listed_mva.size(), 180) << "generators";
}

TEST(Synth, HarderOptionsShapeTheStudy) {
  const Options options{.areas = 10,
                        .buses = 8000,
                        .ties = 100,
                        .contingencies = 500,
                        .limited_share = 0.33,
                        .skew = 0.8,
                        .load_scale = 1.5,
                        .collapse_share = 0.01,
                        .multi_element_share = 0.1};
  const Study study = make_study(options);
  expect_sound(study, options);
  std::vector<int> by_area(options.areas + 1);
  for (const grid::Outage& outage : study.outages) {
    const grid::BusIndex bus = outage.branches.empty() ? study.grid.generators[outage.generators[0]].bus
                                                       : study.grid.branches[outage.branches[0]].from;
    ++by_area[study.grid.buses[bus].area];
  }
  std::ranges::sort(by_area, std::greater());
  EXPECT_GE(by_area[0] + by_area[1], 400);
  EXPECT_THAT(std::ranges::count_if(study.outages, [](const auto& each) { return each.branches.size() > 1; }),
              AllOf(Ge(48), Le(52)));
}

TEST(Synth, EverySnapshotDriftsAndSwitchesWithoutIslanding) {
  const Options options{.areas = 3, .buses = 300, .ties = 12, .snapshots = 30, .trip_snapshot = 30};
  const Study study = make_study(options);
  std::set<double> total_loads_mw;
  for (int number = 1; number <= options.snapshots; ++number) {
    const grid::Snapshot snapshot = make_snapshot(study, options, number);
    const grid::Grid grid = grid::with_snapshot(study.grid, snapshot);
    EXPECT_EQ(count_islands(grid), 1);
    EXPECT_GE(std::ranges::count(snapshot.readings, grid::Field::branch_status, &grid::Reading::field), 1);
    total_loads_mw.insert(std::transform_reduce(grid.buses.begin(), grid.buses.end(), 0.0, std::plus(),
                                                [](const grid::Bus& bus) { return bus.pd_mw; }));
    const bool large_unit_off = std::ranges::any_of(
        grid.generators, [](const grid::Generator& unit) { return !unit.in_service && unit.pg_mw > 40; });
    EXPECT_EQ(large_unit_off, number == options.trip_snapshot);
  }
  EXPECT_EQ(total_loads_mw.size(), options.snapshots);
}

TEST(Synth, TheSeedAloneDecidesTheFiles) {
  const auto files = [](std::uint64_t seed) {
    const Options options{.areas = 4, .buses = 900, .ties = 25, .contingencies = 80, .seed = seed};
    const Study study = make_study(options);
    return grid::write_matpower(study.grid, "") + grid::write_outages(study.outages, study.grid) +
           grid::write_snapshot(make_snapshot(study, options, 3), study.grid, grid::Coverage::study);
  };
  // Any machine must give this digest. It changes when the generator or a file's layout is changed on purpose.
  EXPECT_EQ(Digest::of(files(7)).hex(), "0c77410879f82fb20b0a94b9dc73bf91e64927978ea73bd7865b3ef16a4a3ca6");
  EXPECT_NE(Digest::of(files(8)), Digest::of(files(7)));
}

TEST(Synth, RefusesImpossibleSizesByName) {
  const auto names = [](const char* option) { return testing::ThrowsMessage<InputError>(testing::HasSubstr(option)); };
  EXPECT_THAT([] { make_study({.buses = 50}); }, names("--buses"));
  EXPECT_THAT([] { make_study({.ties = 12}); }, names("--ties"));
  EXPECT_THAT([] { make_study({.areas = 1, .ties = 1}); }, names("--ties"));
  EXPECT_THAT([] { make_study({.skew = std::nan("")}); }, names("--skew"));
  EXPECT_THAT([] { make_study({.buses = 200, .collapse_share = 0.1}); }, names("--collapse-share"));
}

}  // namespace
}  // namespace tieline::synth
