#include "solver_support/named_limits.hpp"

#include <fmt/core.h>

#include <numbers>

#include "solver_support/restated.hpp"

namespace tieline::solver::testing {
namespace {

/// A state is only so exact, so a value this near a threshold may be listed or not.
constexpr double doubt_pu = 2e-4;
constexpr double doubt_of_flow = 0.01;

struct Expected {
  double limit = 0;
  int least = 0;  ///< Rows.
  int most = 0;
};

/// By what is limited.
using Expectations = std::map<std::string, Expected>;

struct Quantity {
  double value = 0;
  std::vector<double> base_values;  ///< None in the base case, and several for a bus that a scheme has joined.
  double limit = 0;
  double worse = 0;  ///< Than the base case, for an outage to be listed beside it.
  double doubt = 0;
};

/// Of a quantity that must stay below its limit.
void expect(const Quantity& quantity, Expected& expected) {
  const auto& [value, base_values, limit, worse, doubt] = quantity;
  bool must = value > limit + doubt;
  bool may = base_values.empty();
  for (const double base : base_values) {
    must = must && (base < limit - doubt || value > base + worse + doubt);
    may = may || base < limit + doubt || value > base + worse - doubt;
  }
  expected.limit = std::abs(limit);
  expected.least += must ? 1 : 0;
  expected.most += may && value > limit - doubt ? 1 : 0;
}

std::string name_of_end(const grid::FlowLimit& limit) {
  return fmt::format("branch {}, end {:d}, unit {}", limit.branch + 1, limit.at_to_end, raw(limit.unit));
}

std::string name_of_bus(std::int64_t number, bool is_low) {
  return fmt::format("{} voltage of bus {}", is_low ? "low" : "high", number);
}

void expect_flow(const auto& gauge, double limit, const NamedState& state, const NamedState* base, Expected& expected) {
  expect({gauge(state), base != nullptr ? std::vector{gauge(*base)} : std::vector<double>(), limit, 0.02 * limit,
          doubt_of_flow * limit},
         expected);
}

void expect_ratings(const NamedState& state, const NamedState* base, Expectations& all) {
  for (int row = 0; row < std::ssize(state.grid.branches); ++row) {
    const grid::Branch& branch = state.grid.branches[row];
    const auto [a, b, c] = branch.circuit.ratings;
    const double after_outage = c > 0 ? c : b > 0 ? b : a;
    const double limit = base != nullptr || a == 0 ? after_outage : std::min(a, after_outage);
    // Each owner of a tie judges its own end.
    const bool is_tie = state.grid.buses[branch.from].area != state.grid.buses[branch.to].area;
    for (int end = 0; limit > 0 && end < (is_tie ? 2 : 1); ++end) {
      const auto gauge = [&](const NamedState& each) {
        return std::max(each.flow(row, end == 1, {}), each.flow(row, end == 1 || !is_tie, {}));
      };
      expect_flow(gauge, limit, state, base, all[fmt::format("rating of branch {}", branch.element)]);
    }
  }
}

void expect_ladders(const NamedState& state, const NamedState* base, Expectations& all) {
  for (const grid::FlowLimit& first : state.grid.limits) {
    std::map<double, double> rungs;
    for (const grid::FlowLimit& each : state.grid.limits) {
      if (each.value > 0 &&
          std::tie(each.branch, each.at_to_end, each.unit) == std::tie(first.branch, first.at_to_end, first.unit)) {
        double& value = rungs.try_emplace(each.duration_s, each.value).first->second;
        value = std::min(value, each.value);
      }
    }
    if (rungs.empty() || all.contains(name_of_end(first))) {
      continue;
    }
    double limit = rungs.rbegin()->second;
    for (auto rung = rungs.lower_bound(600); base != nullptr && rung != rungs.end(); ++rung) {
      limit = std::max(limit, rung->second);
    }
    const auto gauge = [&](const NamedState& each) { return each.flow(first.branch, first.at_to_end, first.unit); };
    expect_flow(gauge, limit, state, base, all[name_of_end(first)]);
  }
}

void expect_voltages(const NamedState& state, const NamedState* base, Expectations& all) {
  const grid::Grid& grid = state.grid;
  std::map<int, std::vector<int>> buses;
  for (int node = 0; const int bus : buses_of_nodes(grid)) {
    if (!grid.buses[node].hidden && state.voltages[node] != 0.0) {
      buses[bus].push_back(node);
    }
    ++node;
  }
  for (const auto& [bus, nodes] : buses) {
    const int naming =
        *std::ranges::max_element(nodes, {}, [&](int node) { return grid.equipment->nodes[node].busbar; });
    for (const double sign : {-1, 1}) {
      Quantity voltage{sign * std::abs(state.voltages[bus]), {}, 10, 0.005, doubt_pu};
      for (const int node : nodes) {
        const double limit = sign < 0 ? grid.buses[node].vmin_pu : grid.buses[node].vmax_pu;
        voltage.limit = limit > 0 ? std::min(voltage.limit, sign * limit) : voltage.limit;
        if (base != nullptr) {
          voltage.base_values.push_back(sign * std::abs(base->voltages[node]));
        }
      }
      expect(voltage, all[name_of_bus(grid.buses[naming].number, sign < 0)]);
    }
  }
}

}  // namespace

double NamedState::flow(int branch, bool at_to_end, grid::FlowUnit unit) const {
  const std::complex<double> mva = at_to_end ? flows[branch].to_mva : flows[branch].from_mva;
  const int node = at_to_end ? grid.branches[branch].to : grid.branches[branch].from;
  if (unit == grid::FlowUnit::ampere && mva != 0.0) {
    return 1000 * std::abs(mva) / (std::numbers::sqrt3 * std::abs(voltages[node]) * grid.buses[node].base_kv);
  }
  return unit == grid::FlowUnit::mw ? std::abs(mva.real()) : std::abs(mva);
}

std::vector<std::string> faults_of_violations(std::span<const ViolationReport> listed, const NamedState& state,
                                              const NamedState* base) {
  Expectations all;
  expect_ratings(state, base, all);
  expect_ladders(state, base, all);
  expect_voltages(state, base, all);
  std::vector<std::string> faults;
  std::map<std::string, int> counts;
  for (const ViolationReport& row : listed) {
    const std::string name = row.passed ? name_of_end(state.grid.limits[row.passed->element - 1])
                             : row.kind == center::VIOLATION_KIND_FLOW
                                 ? fmt::format("rating of branch {}", row.element)
                                 : name_of_bus(row.element, row.kind == center::VIOLATION_KIND_LOW_VOLTAGE);
    ++counts[name];
    if (const double limit = all[name].limit; std::abs(row.limit - limit) > 1e-5 * limit) {
      faults.push_back(fmt::format("{} has the limit {}, not {}", name, row.limit, limit));
    }
  }
  for (const auto& [name, expected] : all) {
    if (counts[name] < expected.least || counts[name] > expected.most) {
      faults.push_back(fmt::format("{} is listed {} times, not {}", name, counts[name], expected.least));
    }
  }
  return faults;
}

}  // namespace tieline::solver::testing
