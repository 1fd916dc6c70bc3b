// Each folder of regressions/ is a network that once got a wrong answer, with the right one. Its README has the format.

#include <gmock/gmock.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <filesystem>

#include "base/files.hpp"
#include "grid/formats/matpower/matpower.hpp"
#include "grid/model/outages.hpp"
#include "solver_support/federation.hpp"
#include "solver_support/reported.hpp"

namespace tieline::solver::testing {
namespace {

namespace fs = std::filesystem;
using Entry = toml::node_view<const toml::node>;

constexpr const char* root = TIELINE_SOURCE_DIR "/tests/solver/regressions";
constexpr double voltage_tolerance_pu = 1e-4;
constexpr double span_tolerance_pu = 0.002;
constexpr double angle_tolerance_deg = 0.1;
constexpr double margin_tolerance = 0.05;

double number(Entry entry) {
  return entry.value<double>().value();
}

const toml::table& table(Entry entry) {
  require(entry.is_table(), "a table is missing in expected.toml");
  return *entry.as_table();
}

std::vector<Entry> list(Entry entry) {
  require(entry.is_array() && !entry.as_array()->empty(), "a list is missing in expected.toml");
  return {entry.as_array()->begin(), entry.as_array()->end()};
}

grid::BusIndex index_of(const grid::Grid& grid, Entry bus) {
  const auto found = std::ranges::find(grid.buses, std::llround(number(bus)), &grid::Bus::number);
  return static_cast<grid::BusIndex>(found - grid.buses.begin());
}

grid::Grid with_idle_buses(grid::Grid grid, Entry idle) {
  std::int64_t last = std::ranges::max(grid.buses, {}, &grid::Bus::number).number;
  for (const Entry at : list(idle["at"])) {
    const grid::BusIndex host = index_of(grid, at);
    grid::Bus bus = grid.buses.at(idle["like"] ? index_of(grid, idle["like"]) : host);
    bus.type = grid::BusType::pq;
    bus.area = grid.buses.at(host).area;
    bus.pd_mw = idle["load_mw"].value_or(0.0);
    bus.qd_mvar = bus.gs_mw = bus.bs_mvar = 0;
    grid::Branch stub{.element = grid.branches.back().element, .from = host};
    stub.circuit.x_pu = number(idle["x_pu"]);
    for (int count = 0; count < number(idle["count"]); ++count) {
      bus.number = ++last;
      ++stub.element;
      stub.to = static_cast<grid::BusIndex>(grid.buses.size());
      grid.buses.push_back(bus);
      grid.branches.push_back(stub);
    }
  }
  return grid;
}

BusReport bus_in(const AreaReport& report, Entry bus) {
  const auto found = std::ranges::find(report.buses, std::llround(number(bus)), &BusReport::bus);
  return report.buses.at(found - report.buses.begin());
}

void expect_of_voltages(const AreaReport& report, std::string_view key, Entry expected) {
  std::vector<double> magnitudes_pu;
  for (const BusReport& bus : report.buses) {
    if (bus.vm_pu != 0) {
      magnitudes_pu.push_back(bus.vm_pu);
    }
  }
  ASSERT_FALSE(magnitudes_pu.empty());
  const auto found_pu = std::ranges::minmax(magnitudes_pu);
  if (key == "spans_pu") {
    const auto fits = [&](Entry span) {
      return std::abs(found_pu.min - number(span[0])) <= span_tolerance_pu &&
             std::abs(found_pu.max - number(span[1])) <= span_tolerance_pu;
    };
    EXPECT_TRUE(std::ranges::any_of(list(expected), fits)) << found_pu.min << " to " << found_pu.max;
  } else if (key == "highest_pu") {
    EXPECT_NEAR(found_pu.max, number(expected), span_tolerance_pu);
  } else if (key == "voltage") {
    EXPECT_NEAR(bus_in(report, expected["bus"]).vm_pu, number(expected["pu"]), voltage_tolerance_pu);
  } else if (key == "angle") {
    EXPECT_NEAR(bus_in(report, expected["bus"]).va_deg - bus_in(report, expected["ahead_of"]).va_deg,
                number(expected["deg"]), angle_tolerance_deg);
  } else {
    FAIL() << "expected.toml has the unknown key " << key;
  }
}

void expect(Entry expected, peer::Reason verdict, double margin, const std::function<AreaReport()>& report) {
  const std::map<std::string, peer::Reason> verdicts{{"solved", peer::REASON_NONE},
                                                     {"diverged", peer::REASON_DIVERGED},
                                                     {"shortfall", peer::REASON_SHORTFALL},
                                                     {"collapse", peer::REASON_COLLAPSE}};
  ASSERT_EQ(peer::Reason_Name(verdict), peer::Reason_Name(verdicts.at(expected["verdict"].value_or(""))));
  for (const auto& [key, value] : table(expected)) {
    if (key == "margin") {
      EXPECT_NEAR(margin, number(Entry(value)), margin_tolerance);
    } else if (key != "verdict") {
      expect_of_voltages(report(), key.str(), Entry(value));
    }
  }
}

void solve_and_compare(const fs::path& folder, const grid::Grid& grid, const toml::table& expected) {
  Conditions conditions{.groups = true};
  conditions.physics.slack = expected["slack"] == "reference" ? SlackRule::reference : SlackRule::shared;
  const auto outages = grid::read_outages(read_file(folder / "contingencies.csv"), "contingencies.csv", grid);
  grid::Snapshot snapshot;
  if (fs::exists(folder / "snapshot.csv")) {
    snapshot = grid::read_snapshot(read_file(folder / "snapshot.csv"), "snapshot.csv", grid, grid::Coverage::study);
  }
  const std::unique_ptr<Solve> solve = Federation(grid, outages, conditions).solve(snapshot);
  expect(expected["base"], solve->base().refusal(), 0, [&] { return solve->report(); });
  if (!expected.contains("outage")) {
    return;
  }
  for (const auto& [key, entry] : table(expected["outage"])) {
    const std::string id(key.str());
    SCOPED_TRACE(id);
    const peer::OutageResult& result = solve->outage(id);
    expect(Entry(entry), result.no_solution(), result.margin(), [&] { return solve->report(result); });
  }
}

class Regression : public ::testing::TestWithParam<std::string> {};

TEST_P(Regression, GivesTheExpectedOutput) {
  const fs::path folder = fs::path(root) / GetParam();
  const toml::table expected = toml::parse(read_file(folder / "expected.toml"));
  for (const auto& [key, value] : expected) {
    ASSERT_THAT(key.str(), ::testing::AnyOf("slack", "idle_buses", "base", "outage"));
  }
  const grid::Grid grid = grid::read_matpower(read_file(folder / "case.m"), "case.m");
  solve_and_compare(folder, grid, expected);
  for (const Entry idle : expected["idle_buses"] ? list(expected["idle_buses"]) : std::vector<Entry>()) {
    SCOPED_TRACE(::testing::Message() << "idle buses: " << idle);
    solve_and_compare(folder, with_idle_buses(grid, idle), expected);
  }
}

std::vector<std::string> folder_names() {
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(root)) {
    if (entry.is_directory()) {
      names.push_back(entry.path().filename());
    }
  }
  std::ranges::sort(names);
  return names;
}

std::string test_name(const ::testing::TestParamInfo<std::string>& folder) {
  std::string name = folder.param;
  std::ranges::replace(name, '-', '_');
  return name;
}

INSTANTIATE_TEST_SUITE_P(Folders, Regression, ::testing::ValuesIn(folder_names()), test_name);

}  // namespace
}  // namespace tieline::solver::testing
