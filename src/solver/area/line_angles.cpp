#include "solver/area/line_angles.hpp"

#include <cmath>
#include <map>
#include <numbers>
#include <numeric>

#include "solver/constants.hpp"

namespace tieline::solver {
namespace {

using std::numbers::pi;

/// Higher setpoints raise every flow by twice their part. Whether this turn takes back over half of that from what the
/// line delivers. The far end of a tie is taken to lie as far beyond the X-node.
bool is_strained(const Line& line, bool is_half, const State& state, double nose, double turn) {
  const Complex near = std::polar(state.vm[line.from] / line.tap, angle_across(line, state));
  const Complex ratio = near / (is_half ? 2 * state.vm[line.to] - near : state.vm[line.to]);
  const double past = std::abs(std::arg(ratio)) - nose;
  const double sent_over_received = std::arg(ratio) > 0 ? std::abs(ratio) : 1 / std::abs(ratio);
  const double delivered = sent_over_received * std::cos(past) - std::cos(nose);
  return delivered > 0 && std::abs(turn) * sent_over_received * std::sin(past) > delivered;
}

Opening opening_of(const Line& line, bool is_half, const State& state, std::span<const Pair> rises) {
  const double halves = is_half ? 2 : 1;
  const double across = halves * angle_across(line, state);
  const double turn = halves * (rises[line.from].p - rises[line.to].p);
  const bool opens = std::abs(turn) > continuation::slight_opening_rad && across * turn > 0;
  if (std::abs(across) > pi / 2 && (opens || is_half)) {
    return Opening::past_right_angle;
  }
  if (!opens || std::abs(across) < continuation::least_nose_angle_rad) {
    return Opening::ordinary;
  }
  const Complex series = line.y_ft * std::polar<double>(1, -line.shift_rad);
  const double nose = std::atan2(std::abs(series.imag()), std::abs(series.real()));
  if (std::abs(across) < nose) {
    return Opening::ordinary;
  }
  return is_strained(line, is_half, state, nose, turn) ? Opening::strained : Opening::past_nose;
}

}  // namespace

double angle_across(const Line& line, const State& state) {
  const double angle = state.va[line.from] - state.va[line.to] - line.shift_rad;
  return std::abs(angle) < pi ? angle : std::remainder(angle, 2 * pi);
}

Opening worst_opening(const Network& network, const State& state, std::span<const Pair> rises) {
  Opening worst = Opening::ordinary;
  for (int index = 0; index < std::ssize(network.lines); ++index) {
    if (const Line& line = network.lines[index]; line.live) {
      worst = std::max(worst, opening_of(line, index >= network.branch_count, state, rises));
    }
  }
  return worst;
}

Rings::Rings(int count) : parents_(count), leads_rad_(count) {
  std::iota(parents_.begin(), parents_.end(), 0);
}

std::pair<int, double> Rings::origin_of(int node) {
  double lead_rad = 0;
  for (; parents_[node] != node; node = parents_[node]) {
    leads_rad_[node] += leads_rad_[parents_[node]];
    parents_[node] = parents_[parents_[node]];
    lead_rad += leads_rad_[node];
  }
  return {node, lead_rad};
}

void Rings::join(int from, int to, double angle_rad) {
  const auto [one, from_lead] = origin_of(from);
  const auto [other, to_lead] = origin_of(to);
  const double lead_rad = angle_rad + to_lead - from_lead;
  if (one == other) {
    circulates_ = circulates_ || std::abs(lead_rad) > continuation::circulating_rad;
  } else {
    parents_[std::max(one, other)] = std::min(one, other);
    leads_rad_[std::max(one, other)] = one > other ? lead_rad : -lead_rad;
  }
}

Rings rings_of(const Network& network, const State& state) {
  Rings rings(network.node_count());
  for (const Line& line : network.lines) {
    if (line.live) {
      rings.join(line.from, line.to, angle_across(line, state));
    }
  }
  return rings;
}

std::vector<int> quarter_turns_of(const Network& network, const State& state, Rings& rings) {
  std::vector<int> turns;
  std::map<int, double> firsts_rad;
  for (const int tie : live_ties(network)) {
    const auto [piece, lead_rad] = rings.origin_of(network.bus_count() + tie);
    const double beyond_rad = lead_rad - state.va[network.bus_count() + tie];
    const double first_rad = firsts_rad.try_emplace(piece, beyond_rad).first->second;
    turns.push_back(static_cast<int>(std::lround((beyond_rad - first_rad) / (pi / 2))));
  }
  return std::ranges::count(turns, 0) == std::ssize(turns) ? std::vector<int>() : turns;
}

}  // namespace tieline::solver
