#include "solver/controls/watches.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "base/rules.hpp"
#include "solver/area/equations.hpp"
#include "solver/controls/transformer_sides.hpp"

namespace tieline::solver {
namespace {

using grid::no_row;
using grid::Table;

/// A band is widened until the base value lies this far inside it.
constexpr double voltage_clearance_pu = 0.005;
constexpr double flow_clearance_share = 0.02;
/// A flow of 0 would otherwise leave its band by rounding alone.
constexpr double least_flow_clearance_pu = 0.001;

bool is_bounded(Band band) {
  return std::isfinite(band.low) || std::isfinite(band.high);
}

/// By node: it is hidden, has one line, and nothing can hold its voltage. So is a boundary that keeps its flow.
std::vector<bool> loose_ends_of(const Network& network) {
  std::vector<int> attached(network.node_count());
  for (const Line& line : network.lines) {
    ++attached[line.from];
    ++attached[line.to];
  }
  for (const Unit& unit : network.units) {
    attached[unit.bus] += unit.running || !unit.is_outsider ? 1 : 0;
  }
  std::vector<bool> is_loose(attached.size());
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    is_loose[bus] = network.buses[bus].hidden && attached[bus] == 1;
  }
  return is_loose;
}

class WatchFinder {
 public:
  WatchFinder(const grid::Grid& grid, const grid::Movables& movables, const Network& network,
              std::span<const Complex> voltages)
      : grid_(grid), movables_(movables), network_(network), voltages_(voltages) {
    const grid::Equipment& equipment = movables.equipment();
    for (const grid::ResolvedAction& action : grid.placement->actions) {
      if (follows_states() && action.value > 0 && action.field == grid::Field::branch_status) {
        switched_in_.insert({Table::branch, movables.branch_of(action.row)});
      } else if (follows_states() && action.value > 0 && action.field == grid::Field::shunt_status) {
        switched_in_.insert({Table::shunt, action.row});
      }
    }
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
  std::shared_ptr<const TransformerSides> sides;

  [[nodiscard]] bool follows_states() const { return rule::watches_follow_moves(network_.rules); }

 private:
  [[nodiscard]] bool is_lit(Node bus) const { return bus != no_row && network_.energised[bus] != 0; }
  [[nodiscard]] bool may_be_live(int line) const {
    return line != no_row && (network_.lines[line].live ||
                              (switched_in_.contains({Table::branch, line}) && is_lit(network_.lines[line].from)));
  }

  void add(Watch watch) {
    if (!is_bounded(watch.stated) || (watch.sense == 0 && !follows_states()) ||
        !(watch.gauge ? may_be_live(watch.gauge->line) : is_lit(watch.bus))) {
      return;
    }
    if (watch.gauge) {
      // The far end of a tie is the neighbour's.
      if (watch.gauge->node(network_) >= network_.bus_count()) {
        return;
      }
      watch.is_spare = !network_.lines[watch.gauge->line].live;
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
    if (const Node site = shunt.regulates ? movables_.bus_of_shunt(row) : no_row;
        (shunt.in_service || switched_in_.contains({Table::shunt, row})) && is_lit(site)) {
      add({.device = {Table::shunt, row},
           .site = site,
           .bus = movables_.bus_of_node(shunt.regulated_bus == no_row ? shunt.bus : shunt.regulated_bus),
           .stated = {shunt.low_pu, shunt.high_pu}});
    }
  }

  /// Its steps would change the shunt at the neighbour's end of a tie, which the earlier rules cannot make up for.
  [[nodiscard]] bool reaches_neighbour(std::int32_t row, int line) const {
    if (line < network_.branch_count || follows_states()) {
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

  /// A ratio then moves only the voltage of the loose end, and not that of `bus`.
  [[nodiscard]] bool ends_loose(const Line& line, Node bus) {
    if (is_loose_.empty()) {
      is_loose_ = loose_ends_of(network_);
    }
    return rule::islands_tell_what_is_live(network_.rules) &&
           ((is_loose_[line.from] && line.from != bus) || (is_loose_[line.to] && line.to != bus));
  }

  void add_tap(std::int32_t row, const grid::TapChanger& changer) {
    const int site = changer.regulates ? movables_.branch_of(changer.branch) : no_row;
    if (!may_be_live(site) || reaches_neighbour(row, site)) {
      return;
    }
    const Line& line = network_.lines[site];
    Watch watch{.device = {Table::tap, row}, .site = site, .stated = {changer.low, changer.high}};
    if (changer.controls == grid::TapControl::voltage) {
      const Node end = changer.at_to_end ? line.to : line.from;
      watch.bus = changer.regulated_bus == no_row ? end : movables_.bus_of_node(changer.regulated_bus);
      if (!is_lit(watch.bus) || watch.bus >= network_.bus_count() || ends_loose(line, watch.bus)) {
        return;
      }
      sides = sides ? sides : std::make_shared<const TransformerSides>(grid_, movables_);
      watch.sense = sides->of(watch.bus, line, [this](int index) { return network_.lines[index].live; });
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
      // No size falls below 0, so a relay with that bound alone watches for a reverse flow.
      const bool has_direction = (std::isfinite(scheme.low) && scheme.low < 0) || scheme.high < 0 ||
                                 (scheme.low == 0 && std::isinf(scheme.high));
      watch.is_signed = scheme.unit == grid::FlowUnit::mw && (has_direction || !follows_states());
    }
    add(watch);
  }

  const grid::Grid& grid_;
  const grid::Movables& movables_;
  const Network& network_;
  std::span<const Complex> voltages_;
  std::set<grid::TableRow> switched_in_;  ///< The lines and shunts that some scheme puts in.
  std::vector<bool> is_loose_;            ///< By node, once a tap has asked.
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

StateProbe probe_of(const Network& network, std::span<const Complex> voltages) {
  return {[voltages](Node node) { return voltages[node]; },
          [&network](Node bus) { return network.energised[bus] != 0; },
          [&network](int line) { return network.lines[line]; }};
}

Watches::Watches(const grid::Grid& grid, const grid::Movables& movables, const Network& network,
                 std::span<const Complex> voltages)
    : movables_(&movables) {
  WatchFinder finder(grid, movables, network, voltages);
  all_ = std::move(finder.found);
  sides_ = finder.follows_states() ? finder.sides : nullptr;
}

int Watches::sense_in(const Watch& watch, const StateProbe& state, std::span<const grid::Move> moves) const {
  if (watch.device.table == Table::scheme) {
    return watch.is_spare && !state.line(watch.gauge.value().line).live ? 0 : 1;
  }
  if (!watch.gauge && !state.is_lit(watch.bus)) {
    return 0;
  }
  if (watch.device.table == Table::shunt) {
    return state.is_lit(watch.site) ? movables_->setting(grid::Field::shunt_status, watch.device.position, moves) : 0;
  }
  const Line line = state.line(watch.site);
  if (!line.live) {
    return 0;
  }
  return watch.gauge || !sides_ ? watch.sense
                                : sides_->of(watch.bus, line, [&](int index) { return state.line(index).live; });
}

}  // namespace tieline::solver
