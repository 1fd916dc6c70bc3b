#include "solver/controls/watches.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "solver/area/disjoint_sets.hpp"
#include "solver/area/equations.hpp"

namespace tieline::solver {
namespace {

using grid::no_row;
using grid::Table;

/// A band is widened until the base value lies this far inside it.
constexpr double voltage_clearance_pu = 0.005;
constexpr double flow_clearance_share = 0.02;
/// A flow of 0 would otherwise leave its band by rounding alone.
constexpr double least_flow_clearance_pu = 0.001;
/// A line's two owners may give it unlike nominal voltages, such as 380 and 400 kV.
constexpr double widest_line_ratio = 1.2;

bool is_bounded(Band band) {
  return std::isfinite(band.low) || std::isfinite(band.high);
}

/// Tells on which side of a transformer a bus lies.
class Sides {
 public:
  Sides(const grid::Grid& grid, const grid::Movables& movables, const Network& network)
      : network_(network), by_switches_(network.node_count()), by_lines_(network.node_count()) {
    const grid::Equipment& equipment = movables.equipment();
    std::vector<bool> is_transformer(network.lines.size());
    for (const grid::TapChanger& changer : equipment.taps) {
      if (const int line = movables.branch_of(changer.branch); line != no_row) {
        is_transformer[line] = true;
      }
    }
    for (std::int32_t branch = 0; branch < std::ssize(equipment.branches); ++branch) {
      if (const int line = equipment.branches[branch].transformer == no_row ? no_row : movables.branch_of(branch);
          line != no_row) {
        is_transformer[line] = true;
        add_winding(network.lines[line]);
      }
    }
    for (int index = 0; index < network.branch_count; ++index) {
      const Line& line = network.lines[index];
      const auto [low_kv, high_kv] = std::minmax(grid.buses[line.from].base_kv, grid.buses[line.to].base_kv);
      if (line.live && !is_transformer[index] && high_kv <= widest_line_ratio * low_kv) {
        by_lines_.join(line.from, line.to);
      }
      if (line.live && grid.branches[index].circuit.is_switch) {
        by_switches_.join(line.from, line.to);
      }
    }
  }

  /// 1 for the from side, which a higher ratio raises, -1 for the other, and 0 for both or neither.
  int of(Node bus, const Line& line) {
    for (DisjointSets* joined : {&by_switches_, &by_lines_}) {
      const auto count_at = [&](Node end, Node other_end) {
        const auto is_joined = [&](Node terminal) {
          return terminal != other_end && joined->find(terminal) == joined->find(bus);
        };
        const auto star = terminals_.find(end);
        return std::ranges::count_if(star == terminals_.end() ? std::vector{end} : star->second, is_joined);
      };
      const auto at_from = count_at(line.from, line.to);
      if (const auto count = at_from + count_at(line.to, line.from); count > 0) {
        return count > 1 ? 0 : (at_from > 0 ? 1 : -1);
      }
    }
    return 0;
  }

 private:
  void add_winding(const Line& line) {
    for (const auto& [star, terminal] : {std::pair(line.from, line.to), std::pair(line.to, line.from)}) {
      if (line.live && network_.buses[star].hidden) {
        terminals_[star].push_back(terminal);
      }
    }
  }

  const Network& network_;
  DisjointSets by_switches_;
  DisjointSets by_lines_;
  std::map<Node, std::vector<Node>> terminals_;  ///< By star point.
};

class WatchFinder {
 public:
  WatchFinder(const grid::Grid& grid, const grid::Movables& movables, const Network& network,
              std::span<const Complex> voltages)
      : grid_(grid), movables_(movables), network_(network), voltages_(voltages) {
    const grid::Equipment& equipment = movables.equipment();
    for (std::int32_t row = 0; row < std::ssize(equipment.shunts); ++row) {
      add_shunt(row, equipment.shunts[row]);
    }
    for (std::int32_t row = 0; row < std::ssize(equipment.taps); ++row) {
      add_tap(row, equipment.taps[row]);
    }
    for (std::int32_t row = 0; row < std::ssize(equipment.schemes); ++row) {
      add_scheme(row, equipment.schemes[row]);
    }
  }

  std::vector<Watch> found;

 private:
  [[nodiscard]] bool is_lit(Node bus) const { return bus != no_row && network_.energised[bus] != 0; }
  [[nodiscard]] bool is_live(int line) const { return line != no_row && network_.lines[line].live; }

  void add(Watch watch) {
    if (!is_bounded(watch.stated) || watch.sense == 0 ||
        !(watch.gauge ? is_live(watch.gauge->line) : is_lit(watch.bus))) {
      return;
    }
    if (watch.gauge) {
      // The far end of a tie is the neighbour's.
      if (watch.gauge->node(network_) >= network_.bus_count()) {
        return;
      }
      const double scale = watch.gauge->scale(grid_, network_);
      watch.stated = {watch.stated.low / scale, watch.stated.high / scale};
    }
    watch.base_value = watch.value(network_, voltages_);
    const double clearance = watch.gauge
                                 ? std::max(flow_clearance_share * std::abs(watch.base_value), least_flow_clearance_pu)
                                 : voltage_clearance_pu;
    watch.band = {std::min(watch.stated.low, watch.base_value - clearance),
                  std::max(watch.stated.high, watch.base_value + clearance)};
    // A relay keeps its setting, unless the base case is past it.
    if (const int way = watch.stated.way_from(watch.base_value); watch.device.table == Table::scheme) {
      watch.band = {way > 0 ? watch.band.low : watch.stated.low, way < 0 ? watch.band.high : watch.stated.high};
    }
    found.push_back(watch);
  }

  void add_shunt(std::int32_t row, const grid::Shunt& shunt) {
    if (const Node site = shunt.regulates ? movables_.bus_of_shunt(row) : no_row; shunt.in_service && is_lit(site)) {
      add({.device = {Table::shunt, row},
           .site = site,
           .bus = movables_.bus_of_node(shunt.regulated_bus == no_row ? shunt.bus : shunt.regulated_bus),
           .stated = {shunt.low_pu, shunt.high_pu}});
    }
  }

  /// Its steps would change the shunt at the neighbour's end of a tie.
  [[nodiscard]] bool reaches_neighbour(std::int32_t row, int line) const {
    if (line < network_.branch_count) {
      return false;
    }
    const grid::HalfTie& tie = grid_.ties[line - network_.branch_count];
    const auto differ = [](const grid::TapStep* one, const grid::TapStep* other) {
      return one->g_factor != other->g_factor || one->b_factor != other->b_factor;
    };
    const auto steps = movables_.steps_of_tap(row);
    return !tie.own_half && tie.circuit.shunt_pu(!tie.from_end) != 0.0 &&
           std::ranges::adjacent_find(steps, differ) != steps.end();
  }

  void add_tap(std::int32_t row, const grid::TapChanger& changer) {
    const int site = changer.regulates ? movables_.branch_of(changer.branch) : no_row;
    if (!is_live(site) || reaches_neighbour(row, site)) {
      return;
    }
    const Line& line = network_.lines[site];
    Watch watch{.device = {Table::tap, row}, .site = site, .stated = {changer.low, changer.high}};
    if (changer.controls == grid::TapControl::voltage) {
      const Node end = changer.at_to_end ? line.to : line.from;
      watch.bus = changer.regulated_bus == no_row ? end : movables_.bus_of_node(changer.regulated_bus);
      if (!is_lit(watch.bus) || watch.bus >= network_.bus_count()) {
        return;
      }
      watch.sense = (sides_ ? *sides_ : sides_.emplace(grid_, movables_, network_)).of(watch.bus, line);
    } else {
      const bool limits_current = changer.controls == grid::TapControl::current;
      watch.gauge = {site, changer.at_to_end, limits_current ? grid::FlowUnit::ampere : grid::FlowUnit::mw};
      watch.is_signed = true;
      watch.sense = changer.at_to_end ? 1 : -1;
      watch.stated.low = limits_current ? -changer.high : changer.low;
    }
    add(watch);
  }

  void add_scheme(std::int32_t row, const grid::Scheme& scheme) {
    Watch watch{.device = {Table::scheme, row}, .stated = {scheme.low, scheme.high}};
    if (scheme.watched_bus != no_row) {
      watch.bus = movables_.bus_of_node(scheme.watched_bus);
    } else if (scheme.watched_branch != no_row) {
      watch.gauge = {movables_.branch_of(scheme.watched_branch), scheme.at_to_end, scheme.unit};
      watch.is_signed = scheme.unit == grid::FlowUnit::mw;
    }
    add(watch);
  }

  const grid::Grid& grid_;
  const grid::Movables& movables_;
  const Network& network_;
  std::span<const Complex> voltages_;
  std::optional<Sides> sides_;
};

}  // namespace

double Watch::flow_value(const Line& line, Complex from, Complex to) const {
  const auto [at_from, at_to] = line_flows(line, from, to);
  const double size = gauge.value().value_pu(line, from, to);
  return is_signed ? std::copysign(size, (gauge.value().at_to_end ? at_to : at_from).real()) : size;
}

double Watch::value(const Network& network, std::span<const Complex> voltages) const {
  if (!gauge) {
    return std::abs(voltages[bus]);
  }
  const Line& line = network.lines[gauge->line];
  return flow_value(line, voltages[line.from], voltages[line.to]);
}

std::vector<Watch> find_watches(const grid::Grid& grid, const grid::Movables& movables, const Network& network,
                                std::span<const Complex> voltages) {
  return WatchFinder(grid, movables, network, voltages).found;
}

}  // namespace tieline::solver
