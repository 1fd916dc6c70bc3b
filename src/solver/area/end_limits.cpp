#include "solver/area/end_limits.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/malformed.hpp"
#include "base/rules.hpp"
#include "solver/area/equations.hpp"

namespace tieline::solver {
namespace {

Gauge gauge_of(const grid::FlowLimit& limit) {
  return {limit.branch, limit.at_to_end, limit.unit};
}

bool is_set(const grid::FlowLimit& limit) {
  return limit.value > 0 && std::isfinite(limit.value);
}

/// The positions of the limits that count, by gauge, with those for outages only first, and then from the longest
/// duration down.
std::vector<int> ladders_of(const grid::Grid& grid, Rules rules) {
  std::vector<int> positions;
  for (int position = 0; position < std::ssize(grid.limits); ++position) {
    if (is_set(grid.limits[position])) {
      positions.push_back(position);
    }
  }
  const auto rung = [&](int at) {
    return std::tuple(gauge_of(grid.limits[at]), !grid.limits[at].outages_only, -grid.limits[at].duration_s);
  };
  std::ranges::sort(positions, {}, [&](int at) { return std::tuple(rung(at), grid.limits[at].value, at); });
  if (rule::keeps_one_limit_a_rung(rules)) {
    positions.erase(std::ranges::unique(positions, {}, rung).begin(), positions.end());
  }
  return positions;
}

}  // namespace

std::optional<Gauge> Gauge::at(int index, int line_count) {
  if (index < line_count) {
    return std::nullopt;
  }
  require(line_count > 0 && index / line_count <= 2 * (raw(grid::FlowUnit::mw) + 1), "a violation is of a line");
  const int code = index / line_count - 1;
  return Gauge{index % line_count, code % 2 == 1, static_cast<grid::FlowUnit>(code / 2)};
}

double Gauge::value_pu(const Network& network, std::span<const Complex> voltages) const {
  const Line& own = network.lines[line];
  return value_pu(own, voltages[own.from], voltages[own.to]);
}

double Gauge::value_pu(const Line& like, Complex from, Complex to) const {
  const auto [at_from, at_to] = line_flows(like, from, to);
  const Complex power = at_to_end ? at_to : at_from;
  if (unit == grid::FlowUnit::mw) {
    return std::abs(power.real());
  }
  const double square = std::norm(power);
  return std::sqrt(unit == grid::FlowUnit::ampere && square > 0 ? square / std::norm(at_to_end ? to : from) : square);
}

double Gauge::scale(const grid::Grid& grid, const Network& network) const {
  return unit == grid::FlowUnit::ampere
             ? 1000 * network.base_mva / (std::numbers::sqrt3 * grid.buses[node(network)].base_kv)
             : network.base_mva;
}

std::vector<EndLimit> end_limits(const grid::Grid& grid, const Network& network, double lasting_s) {
  std::vector<EndLimit> limits;
  for (const int position : ladders_of(grid, network.rules)) {
    const grid::FlowLimit& limit = grid.limits[position];
    if (limit.outages_only && lasting_s == for_ever_s) {
      continue;
    }
    const EndLimit found{gauge_of(limit), position, limit.value / gauge_of(limit).scale(grid, network)};
    const bool lasts = limit.duration_s >= lasting_s;
    if (!limits.empty() && limits.back().gauge == found.gauge) {
      const bool is_replaced = grid.limits[limits.back().position].outages_only && !limit.outages_only;
      limits.back() = lasts && !is_replaced && found.threshold_pu > limits.back().threshold_pu ? found : limits.back();
    } else if (lasts || rule::falls_back_on_short_limits(network.rules)) {
      limits.push_back(found);
    }
  }
  return limits;
}

std::span<const EndLimit> limits_on(std::span<const EndLimit> limits, int line) {
  return std::ranges::equal_range(limits, line, {}, [](const EndLimit& limit) { return limit.gauge.line; });
}

const EndLimit* limit_of(std::span<const EndLimit> limits, const Gauge& gauge) {
  const auto found = std::ranges::lower_bound(limits, gauge, {}, &EndLimit::gauge);
  return found != limits.end() && found->gauge == gauge ? &*found : nullptr;
}

Endurance::Endurance(const grid::Grid& grid, Rules rules) {
  for (const int position : ladders_of(grid, rules)) {
    limits_.push_back(grid.limits[position]);
  }
}

double Endurance::allowed_s(const grid::FlowLimit& passed, double value) const {
  double longest_s = 0;
  for (const grid::FlowLimit& limit : std::ranges::equal_range(limits_, gauge_of(passed), {}, gauge_of)) {
    if (value <= limit.value && limit.outages_only == passed.outages_only) {
      longest_s = std::max(longest_s, limit.duration_s);
    }
  }
  return longest_s;
}

}  // namespace tieline::solver
