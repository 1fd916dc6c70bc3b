#include "solver_support/central_islands.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <numeric>
#include <set>
#include <tuple>

namespace tieline::solver::testing {
namespace {

constexpr int no_row = std::numeric_limits<int>::max();
/// Two values whose bounds of 1 in 64 overlap are no further apart.
constexpr double near_equal = 1 - 2.0 / 64;

/// Buses that closed branches join.
struct Part {
  int first_bus = 0;
  long long load_w = 0;
  int first_reference = no_row;
  double largest_mw = -std::numeric_limits<double>::infinity();
  int largest_unit = no_row;
  std::set<int> areas;

  [[nodiscard]] bool has_unit() const { return largest_unit != no_row; }
  [[nodiscard]] auto rank() const {
    return std::tuple(has_unit(), load_w, -first_reference, largest_mw, -largest_unit);
  }
};

struct Parts {
  std::vector<int> of_bus;  ///< Dark where isolated.
  std::vector<Part> all;
};

Parts connect(const grid::Grid& grid) {
  std::vector<std::vector<int>> neighbours(grid.buses.size());
  for (const grid::Branch& branch : grid.branches) {
    if (branch.circuit.in_service) {
      neighbours[branch.from].push_back(branch.to);
      neighbours[branch.to].push_back(branch.from);
    }
  }
  Parts parts{.of_bus = std::vector(grid.buses.size(), Islands::dark)};
  std::vector<int> waiting;
  const auto take = [&](int bus, int part) {
    if (parts.of_bus[bus] == Islands::dark && grid.buses[bus].type != grid::BusType::isolated) {
      parts.of_bus[bus] = part;
      waiting.push_back(bus);
    }
  };
  for (int first = 0; first < std::ssize(grid.buses); ++first) {
    const int part = static_cast<int>(parts.all.size());
    take(first, part);
    if (!waiting.empty()) {
      parts.all.push_back({first});
    }
    while (!waiting.empty()) {
      const int bus = waiting.back();
      waiting.pop_back();
      for (const int other : neighbours[bus]) {
        take(other, part);
      }
    }
  }
  return parts;
}

Parts parts_of(const grid::Grid& grid) {
  Parts parts = connect(grid);
  for (int bus = 0; bus < std::ssize(grid.buses); ++bus) {
    if (parts.of_bus[bus] != Islands::dark) {
      Part& part = parts.all[parts.of_bus[bus]];
      part.load_w += std::llround(1e6 * std::abs(grid.buses[bus].pd_mw));
      part.areas.insert(grid.buses[bus].area);
      part.first_reference =
          std::min(part.first_reference, grid.buses[bus].type == grid::BusType::reference ? bus : no_row);
    }
  }
  for (int row = 0; row < std::ssize(grid.generators); ++row) {
    if (const grid::Generator& unit = grid.generators[row];
        unit.in_service && parts.of_bus[unit.bus] != Islands::dark) {
      Part& part = parts.all[parts.of_bus[unit.bus]];
      part.load_w += std::llround(1e6 * std::max(0.0, -unit.pg_mw));
      if (!part.has_unit() || unit.pmax_mw > part.largest_mw) {
        part.largest_mw = unit.pmax_mw;
        part.largest_unit = row;
      }
    }
  }
  return parts;
}

/// Positions in `parts.all`, the main part first.
std::vector<int> by_rank(const Parts& parts) {
  std::vector<int> order(parts.all.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater{}, [&](int part) { return parts.all[part].rank(); });
  return order;
}

std::vector<int> labelled(const Parts& parts, const std::vector<int>& labels) {
  std::vector<int> of_bus = parts.of_bus;
  for (int& label : of_bus) {
    label = label == Islands::dark ? label : labels[label];
  }
  return of_bus;
}

/// The first in `order` is the main island or, of each island of `base`, the part that survives.
Islands islands_in_order(const Parts& parts, const std::vector<int>& order, const Islands* base) {
  std::vector<int> labels(parts.all.size(), Islands::dark);
  std::set<int> taken;
  for (const int part : order) {
    const int island = base != nullptr ? base->of_bus[parts.all[part].first_bus] : static_cast<int>(taken.size());
    if ((base != nullptr || taken.empty() || parts.all[part].has_unit()) && taken.insert(island).second) {
      labels[part] = island;
    }
  }
  return {labelled(parts, labels), base != nullptr ? base->solved : std::vector(taken.size(), true)};
}

/// The other centers' own largest, where they are near equals. None matters while a unit runs at a reference bus.
std::vector<int> rivals_of_largest_unit(const grid::Grid& grid, const Islands& islands, int island) {
  const auto pmax_mw = [&](int row) { return grid.generators[row].pmax_mw; };
  std::map<int, int> by_area;
  int largest = no_row;
  for (int row = 0; row < std::ssize(grid.generators); ++row) {
    if (const grid::Generator& unit = grid.generators[row]; unit.in_service && islands.of_bus[unit.bus] == island) {
      if (grid.buses[unit.bus].type == grid::BusType::reference) {
        return {};
      }
      int& own = by_area.try_emplace(grid.buses[unit.bus].area, row).first->second;
      own = unit.pmax_mw > pmax_mw(own) ? row : own;
      largest = largest == no_row || unit.pmax_mw > pmax_mw(largest) ? row : largest;
    }
  }
  std::vector<int> rivals;
  for (const auto& [area, row] : by_area) {
    if (row != largest && pmax_mw(row) >= near_equal * pmax_mw(largest)) {
      rivals.push_back(row);
    }
  }
  return rivals;
}

}  // namespace

Islands Islands::only(int island) const {
  Islands one{of_bus, std::vector<bool>(solved.size()), preferred_units};
  one.solved[island] = true;
  return one;
}

Islands base_islands(const grid::Grid& grid) {
  const Parts parts = parts_of(grid);
  return islands_in_order(parts, by_rank(parts), nullptr);
}

Islands surviving_islands(const grid::Grid& after, const Islands& base) {
  const Parts parts = parts_of(after);
  return islands_in_order(parts, by_rank(parts), &base);
}

std::vector<Islands> permitted_islands(const grid::Grid& grid, const Islands* base) {
  const Parts parts = parts_of(grid);
  const std::vector<int> order = by_rank(parts);
  std::vector permitted{islands_in_order(parts, order, base)};
  std::map<int, const Part*> main_parts;
  for (auto rival = order.begin(); rival != order.end(); ++rival) {
    const Part& part = parts.all[*rival];
    const Part& main = *main_parts.try_emplace(base != nullptr ? base->of_bus[part.first_bus] : 0, &part).first->second;
    const bool is_exact = main.areas.size() == 1 && part.areas == main.areas;
    if (&part != &main && !is_exact && part.has_unit() == main.has_unit() && part.load_w >= near_equal * main.load_w) {
      std::vector<int> other{*rival};
      std::ranges::remove_copy(order, std::back_inserter(other), *rival);
      permitted.push_back(islands_in_order(parts, other, base));
    }
  }
  for (int island = 0; island < permitted.front().count(); ++island) {
    for (std::size_t index = 0, count = permitted.size(); index < count; ++index) {
      for (const int unit : rivals_of_largest_unit(grid, permitted[index], island)) {
        permitted.push_back(permitted[index]);
        permitted.back().preferred_units.push_back(unit);
      }
    }
  }
  return permitted;
}

std::vector<bool> running_terminals(const grid::Grid& grid, const Islands& islands) {
  std::set<int> stopped;
  for (const grid::DcTerminal& terminal : grid.dc_terminals) {
    if (!terminal.in_service || islands.of_bus[terminal.bus] == Islands::dark) {
      stopped.insert(terminal.element);
    }
  }
  std::vector<bool> running;
  running.reserve(grid.dc_terminals.size());
  for (const grid::DcTerminal& terminal : grid.dc_terminals) {
    running.push_back(!stopped.contains(terminal.element));
  }
  return running;
}

grid::Grid without(grid::Grid grid, const grid::Outage& outage) {
  for (const int branch : outage.branches) {
    grid.branches[branch].circuit.in_service = false;
  }
  for (const int generator : outage.generators) {
    grid.generators[generator].in_service = false;
  }
  for (const int terminal : outage.dc_lines) {
    grid.dc_terminals[terminal].in_service = false;
  }
  return grid;
}

}  // namespace tieline::solver::testing
