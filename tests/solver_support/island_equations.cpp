#include "solver_support/island_equations.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>

namespace tieline::solver::testing {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();
constexpr double whole_turn = 2 * std::numbers::pi;
constexpr double mismatch_pu = 1e-10;
/// Of an admittance: how much of it one rounding of the voltages leaves in a mismatch.
constexpr double rounding = 1e-14;
constexpr double same_kink_pu = 1e-9;
/// Gives the voltage of a lone bus an equation, and changes no other result.
constexpr double lone_reactor_pu = 1e-9;

double angle(const Coordinates& point, int node) {
  return node == 0 ? 0 : point.x[2 * node];
}

double largest_of(std::span<const double> values) {
  double largest = 0;
  for (const double value : values) {
    largest = std::isfinite(value) ? std::max(largest, std::abs(value)) : infinity;
  }
  return largest;
}

int interval_of(const std::vector<double>& ends, double value) {
  return static_cast<int>(std::upper_bound(ends.begin() + 1, ends.end() - 1, value) - ends.begin()) - 1;
}

/// An unloaded bus at the end of one plain line has the voltage of the other end, so it needs no equations.
std::vector<bool> find_idle_buses(const grid::Grid& grid, const WholeNetwork& network) {
  std::vector<int> ends(grid.buses.size());
  for (const auto& [element, from, to, circuit] : grid.branches) {
    const int count = circuit.b_pu == 0 && circuit.tap == 1 && circuit.shift_deg == 0 ? 1 : 2;
    ends[from] += count;
    ends[to] += count;
  }
  std::vector<bool> is_idle(ends.size());
  for (std::size_t bus = 0; bus < ends.size(); ++bus) {
    is_idle[bus] = ends[bus] == 1 && !network.sites[bus].has_unit && network.sites[bus].load == 0.0 &&
                   network.shunt(static_cast<int>(bus)) == 0.0;
  }
  return is_idle;
}

}  // namespace

void Coordinates::add(double factor, const Coordinates& direction) {
  for (std::size_t index = 0; index < x.size(); ++index) {
    x[index] += factor * direction.x[index];
  }
  share += factor * direction.share;
}

std::pair<double, double> voltage_range(const Point& point) {
  std::pair range(infinity, -infinity);
  for (std::size_t index = 1; index < point.x.size(); index += 2) {
    range = {std::min(range.first, point.x[index]), std::max(range.second, point.x[index])};
  }
  return range;
}

IslandEquations::IslandEquations(const grid::Grid& grid, const WholeNetwork& network, const Slack& slack)
    : slack_(slack), node_of_(grid.buses.size(), -1) {
  add_nodes(grid, network);
  for (const grid::Branch& branch : grid.branches) {
    const int from = node_of_[branch.from];
    const int to = node_of_[branch.to];
    if (branch.circuit.in_service && from >= 0 && to >= 0) {
      const auto [series, half_charging, shift] = line_model(branch.circuit, grid.base_mva);
      const double in_loop = std::remainder(shift - nodes_[from].no_load_angle + nodes_[to].no_load_angle, whole_turn);
      const Phasor log_ratio(std::log(branch.circuit.tap), in_loop);
      lines_.push_back({from, to, series, half_charging, log_ratio, std::exp(-log_ratio)});
      nodes_[from].rounding_pu += rounding * std::abs(series);
      nodes_[to].rounding_pu += rounding * std::abs(series);
    }
  }
  if (is_lone_bus()) {
    nodes_[0].shunt -= Phasor(0, lone_reactor_pu);
  }
  for (const Slack::Sharer& sharer : slack.sharers) {
    sharing_nodes_.push_back(node_of_[sharer.bus]);
  }
  std::ranges::sort(sharing_nodes_);
  sharing_nodes_.erase(std::unique(sharing_nodes_.begin(), sharing_nodes_.end()), sharing_nodes_.end());
  find_kinks();
}

void IslandEquations::add_nodes(const grid::Grid& grid, const WholeNetwork& network) {
  struct Neighbour {
    int bus = 0;
    double shift = 0;
  };
  std::vector<bool> is_idle = find_idle_buses(grid, network);
  is_idle[slack_.reference] = false;
  std::vector<std::vector<Neighbour>> neighbours(grid.buses.size());
  for (const grid::Branch& branch : grid.branches) {
    if (!network.islands.joins(branch, slack_.island)) {
      continue;
    }
    if (is_idle[branch.from] || is_idle[branch.to]) {
      idle_buses_.push_back(is_idle[branch.to] ? std::pair(branch.to, branch.from) : std::pair(branch.from, branch.to));
    } else {
      const double shift = branch.circuit.shift_deg / 360 * whole_turn;
      neighbours[branch.from].push_back({branch.to, -shift});
      neighbours[branch.to].push_back({branch.from, shift});
    }
  }
  const auto add = [&](int bus, double no_load_angle) {
    const WholeNetwork::Site& site = network.sites[bus];
    const bool is_plant = site.is_plant();
    const Phasor injection = Phasor(site.scheduled.real(), is_plant ? 0 : site.q_max) - site.load;
    const double set_point = site.set_point.value_or(1);
    if (node_of_[bus] = size(); is_plant) {
      plants_.push_back(size());
    }
    nodes_.push_back({.bus = bus,
                      .no_load_angle = no_load_angle,
                      .shunt = network.shunt(bus),
                      .injection = {injection, injection},
                      .set_point = {set_point, set_point},
                      .is_plant = is_plant,
                      .q_min = site.q_min,
                      .q_max = site.q_max,
                      .rounding_pu = mismatch_pu});
  };
  add(slack_.reference, 0);
  for (int node = 0; node < size(); ++node) {
    for (const auto& [bus, shift] : neighbours[nodes_[node].bus]) {
      if (node_of_[bus] < 0) {
        add(bus, nodes_[node].no_load_angle + shift);
      }
    }
  }
}

void IslandEquations::find_kinks() {
  constexpr double least_sharp_part = 0.02;
  kinks_ = sharp_kinks_ = {-infinity, 0, infinity};
  for (const double side : {-1.0, 1.0}) {
    const auto room = [side](const Slack::Sharer& sharer) { return side > 0 ? sharer.up : sharer.down; };
    std::vector<Slack::Sharer> order = slack_.sharers;
    std::ranges::sort(order, {}, [&](const Slack::Sharer& sharer) { return room(sharer) / sharer.weight; });
    double moving_weight = 0;
    for (const Slack::Sharer& sharer : order) {
      moving_weight += sharer.weight;
    }
    double stopped_pu = 0;
    for (const Slack::Sharer& sharer : order) {
      kinks_.push_back(side * (stopped_pu + room(sharer) / sharer.weight * moving_weight));
      if (sharer.weight > least_sharp_part * moving_weight) {
        sharp_kinks_.push_back(kinks_.back());
      }
      stopped_pu += room(sharer);
      moving_weight -= sharer.weight;
    }
  }
  const auto is_same = [](double one, double other) { return one == other || other - one < same_kink_pu; };
  for (std::vector<double>* kinks : {&kinks_, &sharp_kinks_}) {
    std::ranges::sort(*kinks);
    kinks->erase(std::unique(kinks->begin(), kinks->end(), is_same), kinks->end());
  }
}

void IslandEquations::share_slack(const Point& point) {
  const double least = sharp_kinks_[point.slack_piece] + same_kink_pu / 2;
  const double most = sharp_kinks_[point.slack_piece + 1] - same_kink_pu / 2;
  const int kink = interval_of(kinks_, std::max(least, std::min(point.x[0], most)));
  if (std::exchange(last_kink_, kink) == kink) {
    return;
  }
  const double low = kinks_[kink];
  const double high = kinks_[kink + 1];
  const double inside = std::isinf(low) ? high - 1 : (std::isinf(high) ? low + 1 : (low + high) / 2);
  for (const int node : sharing_nodes_) {
    nodes_[node].slack_part = nodes_[node].slack_offset = 0;
  }
  const std::vector<Slack::Share> shares = slack_.shares(inside);
  for (std::size_t index = 0; index < shares.size(); ++index) {
    Node& node = nodes_[node_of_[slack_.sharers[index].bus]];
    node.slack_part += shares[index].part;
    node.slack_offset += shares[index].move - shares[index].part * inside;
  }
}

Point IslandEquations::point_of(const CentralState& state) const {
  Point point;
  for (const Node& node : nodes_) {
    point.x.push_back(state.va[node.bus] - state.va[slack_.reference] - node.no_load_angle);
    point.x.push_back(state.vm[node.bus]);
    point.limit.push_back(node.is_plant ? state.limit[node.bus] : 0);
  }
  point.x[0] = state.slack[slack_.island];
  point.slack_piece = interval_of(sharp_kinks_, point.x[0]);
  return point;
}

void IslandEquations::write(const Point& point, CentralState& state) const {
  const double reference_angle = state.va[slack_.reference];
  for (int index = 0; index < size(); ++index) {
    const Node& node = nodes_[index];
    state.va[node.bus] = reference_angle + node.no_load_angle + angle(point, index);
    state.vm[node.bus] = point.x[2 * index + 1];
    state.limit[node.bus] = point.limit[index];
  }
  for (const auto& [bus, other] : idle_buses_) {
    state.va[bus] = state.va[other];
    state.vm[bus] = state.vm[other];
  }
  state.slack[slack_.island] = point.x[0];
}

Point IslandEquations::start_at(const CentralState& state, std::span<const Phasor> made) {
  Point point = point_of(state);
  const std::vector<double> mismatches = evaluate(point);
  for (int index = 0; index < size(); ++index) {
    Node& node = nodes_[index];
    const double q = is_held(point, index) ? q_made(index) - made[node.bus].imag() : mismatches[2 * index + 1];
    node.injection.start += Phasor(mismatches[2 * index], q);
    // A plant at a limit keeps its setpoint, unless its voltage is on the wrong side of that.
    const double vm = point.x[2 * index + 1];
    node.set_point.start = point.limit[index] * (vm - node.set_point.end) < 0 ? node.set_point.end : vm;
  }
  return point;
}

Point IslandEquations::unload_from(const CentralState& state) {
  Point point = point_of(state);
  evaluate(point);
  is_unloading_ = true;
  for (int index = 0; index < size(); ++index) {
    Node& node = nodes_[index];
    node.injection = {node.drawn, 0};
    node.set_point = {point.x[2 * index + 1], 1};
    node.q_min = node.q_max = node.slack_offset = 0;
  }
  point.x[0] = 0;
  return point;
}

void IslandEquations::hold(int node, const Point& point) {
  extra_held_ = node;
  if (node >= 0) {
    nodes_[node].set_point.start = point.x[2 * node + 1];
  }
}

bool IslandEquations::is_held(const Point& point, int node) const {
  return (nodes_[node].is_plant && point.limit[node] == 0) || node == extra_held_;
}

bool IslandEquations::is_regulated(const Point& point) const {
  return std::ranges::any_of(plants_, [&](int node) { return point.limit[node] == 0; });
}

double IslandEquations::q_made(int node) const {
  return (nodes_[node].drawn - nodes_[node].injection.at(at_.share)).imag();
}

std::vector<double> IslandEquations::evaluate(const Point& point) {
  at_ = point;
  if (!is_unloading_) {
    share_slack(point);
  }
  const double left = loading();
  for (int index = 0; index < size(); ++index) {
    Node& node = nodes_[index];
    node.voltage = point.x[2 * index + 1] * std::polar(1.0, angle(point, index));
    node.drawn = left * std::norm(node.voltage) * std::conj(node.shunt);
  }
  for (Line& line : lines_) {
    const bool is_scaled = is_unloading_ && line.log_ratio != 0.0;
    const Phasor from = nodes_[line.from].voltage * (is_scaled ? std::exp(-left * line.log_ratio) : line.inverse_ratio);
    const Phasor to = nodes_[line.to].voltage;
    // From the difference, so that what rounding adds at one end of a stiff line is taken from the other.
    const Phasor current = std::conj(line.series * (from - to));
    line.from_squared = std::norm(from);
    line.from_mutual = from * std::conj(line.series * to);
    line.to_mutual = to * std::conj(line.series * from);
    nodes_[line.from].drawn += from * current - Phasor(0, left * line.half_charging * line.from_squared);
    nodes_[line.to].drawn -= to * current + Phasor(0, left * line.half_charging * std::norm(to));
  }
  std::vector<double> mismatches(point.x.size());
  for (int index = 0; index < size(); ++index) {
    const Node& node = nodes_[index];
    const Phasor made = node.drawn - node.injection.at(point.share);
    const double q = point.limit[index] == 0 ? 0 : (point.limit[index] > 0 ? node.q_max : node.q_min);
    mismatches[2 * index] = made.real() - node.slack_offset - node.slack_part * point.x[0];
    mismatches[2 * index + 1] =
        is_held(point, index) ? point.x[2 * index + 1] - node.set_point.at(point.share) : made.imag() - q;
  }
  return mismatches;
}

bool IslandEquations::is_balanced(std::span<const double> mismatches) const {
  for (int index = 0; index < size(); ++index) {
    const double allowed = nodes_[index].rounding_pu * std::max(1.0, std::norm(nodes_[index].voltage)) *
                           (1 + (index == 0 ? 0 : std::abs(at_.x[2 * index])));
    const double q_allowed = is_held(at_, index) ? rounding * std::max(1.0, at_.x[2 * index + 1]) : allowed;
    const bool holds = std::abs(mismatches[2 * index]) < allowed && std::abs(mismatches[2 * index + 1]) < q_allowed;
    if (!holds) {
      return false;
    }
  }
  return true;
}

std::vector<Phasor> IslandEquations::power_slopes(const Coordinates& direction) const {
  const double left = loading();
  const double unloaded = is_unloading_ ? direction.share * fading_power_ * std::pow(at_.share, fading_power_ - 1) : 0;
  const auto relative = [&](int node) { return direction.x[2 * node + 1] / at_.x[2 * node + 1]; };
  std::vector<Phasor> slopes(nodes_.size());
  for (int index = 0; index < size(); ++index) {
    const Node& node = nodes_[index];
    slopes[index] = (2 * left * relative(index) - unloaded) * std::norm(node.voltage) * std::conj(node.shunt) -
                    direction.share * node.injection.slope();
  }
  for (const Line& line : lines_) {
    const double from = relative(line.from) + unloaded * line.log_ratio.real();
    const double to = relative(line.to);
    const double across = angle(direction, line.from) - angle(direction, line.to) + unloaded * line.log_ratio.imag();
    const Phasor own = 2.0 * std::conj(line.series + Phasor(0, left * line.half_charging));
    const Phasor less_charging(0, unloaded * line.half_charging);
    slopes[line.from] +=
        line.from_squared * (from * own + less_charging) - line.from_mutual * Phasor(from + to, across);
    slopes[line.to] +=
        std::norm(nodes_[line.to].voltage) * (to * own + less_charging) - line.to_mutual * Phasor(from + to, -across);
  }
  return slopes;
}

std::vector<double> IslandEquations::mismatch_slopes(const Coordinates& direction) const {
  const std::vector<Phasor> powers = power_slopes(direction);
  std::vector<double> slopes(direction.x.size());
  for (int index = 0; index < size(); ++index) {
    const Node& node = nodes_[index];
    slopes[2 * index] = powers[index].real() - node.slack_part * direction.x[0];
    slopes[2 * index + 1] = is_held(at_, index) ? direction.x[2 * index + 1] - direction.share * node.set_point.slope()
                                                : powers[index].imag();
  }
  return slopes;
}

void IslandEquations::differentiate() {
  const auto add = [&](int row, int column, Phasor by_angle, Phasor by_log_magnitude) {
    const Phasor by_magnitude = by_log_magnitude / at_.x[2 * column + 1];
    const bool holds = is_held(at_, row);
    if (column != 0) {
      jacobian_.add(2 * row, 2 * column, by_angle.real());
      jacobian_.add(2 * row + 1, 2 * column, holds ? 0 : by_angle.imag());
    }
    jacobian_.add(2 * row, 2 * column + 1, by_magnitude.real());
    jacobian_.add(2 * row + 1, 2 * column + 1, holds ? 0 : by_magnitude.imag());
  };
  const Phasor j(0, 1);
  const double left = loading();
  std::vector<Phasor> mutual(nodes_.size());
  std::vector<Phasor> own(nodes_.size());
  for (const Line& line : lines_) {
    const Phasor admittance = std::conj(line.series + Phasor(0, left * line.half_charging));
    add(line.from, line.to, j * line.from_mutual, -line.from_mutual);
    add(line.to, line.from, j * line.to_mutual, -line.to_mutual);
    mutual[line.from] += line.from_mutual;
    mutual[line.to] += line.to_mutual;
    own[line.from] += line.from_squared * admittance;
    own[line.to] += std::norm(nodes_[line.to].voltage) * admittance;
  }
  for (int index = 0; index < size(); ++index) {
    own[index] += left * std::norm(nodes_[index].voltage) * std::conj(nodes_[index].shunt);
    add(index, index, -j * mutual[index], 2.0 * own[index] - mutual[index]);
    jacobian_.add(2 * index + 1, 2 * index + 1, is_held(at_, index) ? 1 : 0);
  }
  for (const int node : sharing_nodes_) {
    jacobian_.add(2 * node, 0, -nodes_[node].slack_part);
  }
}

int IslandEquations::linearise(Coordinates& direction) {
  const std::vector<double> by_share = mismatch_slopes({std::vector<double>(at_.x.size()), -1});
  // The last pivots mostly serve again, which the residual shows.
  for (const bool keeps_pivots : {true, false}) {
    differentiate();
    if (!jacobian_.factor(2 * size(), keeps_pivots)) {
      continue;
    }
    direction = {by_share, 1};
    solve(direction.x);
    const std::vector<double> residuals = mismatch_slopes(direction);
    const double scale = largest_of(direction.x);
    bool is_exact = true;
    for (std::size_t row = 0; row < residuals.size(); ++row) {
      is_exact = is_exact && std::abs(residuals[row]) <= 10 * nodes_[row / 2].rounding_pu * scale;
    }
    if (std::isfinite(scale) && (is_exact || !keeps_pivots)) {
      return jacobian_.sign();
    }
  }
  return 0;
}

std::vector<double> IslandEquations::gaps() const {
  std::vector<double> gaps;
  if (is_unloading_) {
    return gaps;
  }
  for (const int index : plants_) {
    const Node& node = nodes_[index];
    const int limit = at_.limit[index];
    gaps.push_back(limit == 0 ? node.q_max - q_made(index)
                              : limit * (node.set_point.at(at_.share) - at_.x[2 * index + 1]));
    gaps.push_back(limit == 0 ? q_made(index) - node.q_min : infinity);
  }
  gaps.push_back(sharp_kinks_[at_.slack_piece + 1] - at_.x[0]);
  gaps.push_back(at_.x[0] - sharp_kinks_[at_.slack_piece]);
  return gaps;
}

std::vector<double> IslandEquations::slopes(const Coordinates& direction) const {
  std::vector<double> slopes;
  if (is_unloading_) {
    return slopes;
  }
  const std::vector<Phasor> powers = power_slopes(direction);
  for (const int index : plants_) {
    const int limit = at_.limit[index];
    slopes.push_back(limit == 0
                         ? -powers[index].imag()
                         : limit * (direction.share * nodes_[index].set_point.slope() - direction.x[2 * index + 1]));
    slopes.push_back(limit == 0 ? powers[index].imag() : 0);
  }
  slopes.push_back(-direction.x[0]);
  slopes.push_back(direction.x[0]);
  return slopes;
}

void IslandEquations::cross(std::size_t gap, Point& point) const {
  const int side = gap % 2 == 0 ? 1 : -1;
  if (gap / 2 == plants_.size()) {
    point.slack_piece += side;
  } else {
    int& limit = point.limit[plants_[gap / 2]];
    limit = limit == 0 ? side : 0;
  }
}

double IslandEquations::resolution(std::size_t gap, const Point& point) const {
  const bool is_reactive = gap / 2 < plants_.size() && point.limit[plants_[gap / 2]] == 0;
  return 10 * (is_reactive ? nodes_[plants_[gap / 2]].rounding_pu : mismatch_pu);
}

bool IslandEquations::solve_at_share(Point& point) {
  constexpr int most_iterations = 10;
  constexpr double longest_step_pu = 0.3;
  for (int iteration = 0; iteration < most_iterations && voltage_range(point).first > 0; ++iteration) {
    point.slack_piece = interval_of(sharp_kinks_, point.x[0]);
    Coordinates step{evaluate(point)};
    if (is_balanced(step.x)) {
      return true;
    }
    if (Coordinates unused; linearise(unused) == 0) {
      return false;
    }
    solve(step.x);
    point.add(-std::min(1.0, longest_step_pu / length_pu(step)), step);
  }
  return false;
}

double IslandEquations::length_pu(const Coordinates& direction) const {
  double length = 0;
  for (int index = 0; index < size(); ++index) {
    length = std::max(length, std::abs(direction.x[2 * index + 1]));
  }
  for (const Line& line : lines_) {
    length = std::max(length, pu_per_rad * std::abs(angle(direction, line.from) - angle(direction, line.to)));
  }
  return std::isfinite(direction.x[0] + direction.x.back()) ? length : infinity;
}

double IslandEquations::dot(const Coordinates& one, const Coordinates& other) const {
  double sum = 0;
  for (int index = 0; index < size(); ++index) {
    sum += one.x[2 * index + 1] * other.x[2 * index + 1];
  }
  for (const Line& line : lines_) {
    sum += pu_per_rad * pu_per_rad * (angle(one, line.from) - angle(one, line.to)) *
           (angle(other, line.from) - angle(other, line.to));
  }
  return sum;
}

double IslandEquations::distance_from_flat_pu(const Point& point) const {
  const auto [lowest, highest] = voltage_range(point);
  double distance = std::max(1 - lowest, highest - 1);
  for (const Line& line : lines_) {
    const double across = std::remainder(angle(point, line.from) - angle(point, line.to), whole_turn);
    distance = std::max(distance, pu_per_rad * std::abs(across));
  }
  return distance;
}

}  // namespace tieline::solver::testing
