#include "solver/area/line_angles.hpp"

#include <cmath>
#include <map>
#include <numbers>
#include <numeric>

namespace tieline::solver {
namespace {

/// The angles round a ring add up to its shifts, or to a whole turn more or less. A sum of over 225 degrees is that.
constexpr double circulating_rad = 3.93;

}  // namespace

using std::numbers::pi;

double angle_across(const Line& line, const State& state) {
  const double angle = state.va[line.from] - state.va[line.to] - line.shift_rad;
  return std::abs(angle) < pi ? angle : std::remainder(angle, 2 * pi);
}

bool has_line_past_right_angle(const Network& network, const PackedNetwork& packed, const State& state) {
  const auto is_past = [&](int index) {
    const Line& line = network.lines[index];
    const Complex near = std::polar(state.vm[line.from] / line.tap, angle_across(line, state));
    const Complex far = index < network.branch_count ? state.vm[line.to] : 2 * state.vm[line.to] - near;
    return line.live && (near * std::conj(far)).real() < 0;
  };
  for (int line = 0; const auto [from, to] : packed.ends) {
    if ((line >= network.branch_count || std::abs(state.va[from] - state.va[to]) > pi / 4) && is_past(line)) {
      return true;
    }
    ++line;
  }
  return std::ranges::any_of(packed.shifting_lines, is_past);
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
    circulates_ = circulates_ || std::abs(lead_rad) > circulating_rad;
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

// Unless an angle wraps, those round a ring add up to its shifts.
bool has_circulating_ring(const Network& network, const PackedNetwork& packed, const State& state) {
  double shifts_rad = 0;
  for (const auto& [line, difference] : packed.asymmetries) {
    shifts_rad += std::abs(network.lines[line].shift_rad);
  }
  const auto is_wide = [&](PackedNetwork::Ends line) {
    return std::abs(state.va[line.from] - state.va[line.to]) > pi / 2;
  };
  return (shifts_rad > circulating_rad || !packed.shifting_lines.empty() ||
          std::ranges::any_of(packed.ends, is_wide)) &&
         rings_of(network, state).circulates();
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
