#include "solver/area/violations.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>
#include <utility>

#include "base/rules.hpp"
#include "solver/area/disjoint_sets.hpp"
#include "solver/area/equations.hpp"

namespace tieline::solver {
namespace {

constexpr double voltage_band_pu = 1e-6;
/// A standing violation is listed again once an outage makes it this much worse.
constexpr double worse_flow_share = 0.02;
constexpr double worse_voltage_pu = 0.005;
/// A flow that stands just below the warning level must rise by this share of its limit. Otherwise every outage would
/// list it, and no bound would hold in its area.
constexpr double least_warning_rise = 0.004;

Thresholds plain_thresholds(const grid::Grid& grid, const Network& network, std::span<const FlowLimits> limits,
                            double FlowLimits::* which, double lasting_s) {
  Thresholds thresholds{.ends = end_limits(grid, network, lasting_s)};
  for (const FlowLimits& each : limits) {
    thresholds.flow_pu.push_back(each.*which > 0 ? each.*which / network.base_mva
                                                 : std::numeric_limits<double>::infinity());
  }
  for (const grid::Bus& bus : grid.buses) {
    thresholds.vm_low.push_back(bus.vmin_pu - voltage_band_pu);
    const bool unlimited = bus.vmax_pu == 0 && rule::takes_vmax_of_zero_as_none(network.rules);
    thresholds.vm_high.push_back(unlimited ? std::numeric_limits<double>::infinity() : bus.vmax_pu + voltage_band_pu);
  }
  return thresholds;
}

double judged_of(std::pair<Complex, Complex> flows, bool at_both_ends) {
  return std::sqrt(std::max(std::norm(flows.first), at_both_ends ? std::norm(flows.second) : 0));
}

}  // namespace

double lower_limit(double a, double b) {
  return a > 0 && b > 0 ? std::min(a, b) : std::max(a, b);
}

FlowLimits limits_of(const grid::Ratings& ratings) {
  const double emergency = ratings.c_mva > 0 ? ratings.c_mva : ratings.b_mva;
  const double outage = emergency > 0 ? emergency : ratings.a_mva;
  const auto finite = [](double limit) { return std::isinf(limit) ? 0 : limit; };
  return {finite(lower_limit(ratings.a_mva, outage)), finite(outage)};
}

std::vector<FlowLimits> line_limits(const grid::Grid& grid, const peer::BaseResult& base) {
  std::vector<FlowLimits> limits;
  limits.reserve(grid.branches.size() + grid.ties.size());
  for (const grid::Branch& branch : grid.branches) {
    limits.push_back(limits_of(branch.circuit.ratings));
  }
  for (const grid::HalfTie& tie : grid.ties) {
    const auto agreed = std::lower_bound(base.ties().begin(), base.ties().end(), raw(tie.id),
                                         [](const peer::TieFlow& flow, std::uint32_t id) { return flow.id() < id; });
    const bool found = agreed != base.ties().end() && agreed->id() == raw(tie.id);
    limits.push_back(found ? FlowLimits{agreed->base_limit_mva(), agreed->outage_limit_mva()}
                           : limits_of(tie.circuit.ratings));
  }
  return limits;
}

double judged_flow_pu(const Network& network, int line, std::span<const Complex> voltages) {
  return judged_of(line_flows(network.lines[line], voltages), line < network.branch_count);
}

Thresholds base_thresholds(const grid::Grid& grid, const Network& network, std::span<const FlowLimits> limits) {
  return plain_thresholds(grid, network, limits, &FlowLimits::base_mva, for_ever_s);
}

Thresholds emergency_thresholds(const grid::Grid& grid, const Network& network, std::span<const FlowLimits> limits) {
  return plain_thresholds(grid, network, limits, &FlowLimits::outage_mva, relief_time_s);
}

Thresholds outage_thresholds(const grid::Grid& grid, std::span<const FlowLimits> limits, const Network& network,
                             const State& base, std::span<const Complex> voltages) {
  Thresholds thresholds = emergency_thresholds(grid, network, limits);
  for (int line = 0; line < std::ssize(limits); ++line) {
    double& threshold = thresholds.flow_pu[line];
    if (const double flow = judged_flow_pu(network, line, voltages); flow > threshold) {
      threshold = flow + worse_flow_share * threshold;
    }
  }
  for (EndLimit& limit : thresholds.ends) {
    if (const double flow = limit.gauge.value_pu(network, voltages); flow > limit.threshold_pu) {
      limit.threshold_pu = flow + worse_flow_share * limit.threshold_pu;
    }
  }
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (base.vm[bus] < thresholds.vm_low[bus]) {
      thresholds.vm_low[bus] = base.vm[bus] - worse_voltage_pu;
    }
    if (base.vm[bus] > thresholds.vm_high[bus]) {
      thresholds.vm_high[bus] = base.vm[bus] + worse_voltage_pu;
    }
  }
  return thresholds;
}

void add_warning_level(const grid::Grid& grid, std::span<const FlowLimits> limits, const Network& network,
                       std::span<const Complex> voltages, std::uint32_t percent, Thresholds& thresholds) {
  const Thresholds plain = emergency_thresholds(grid, network, limits);
  const auto draw_in = [&](int index, double flow, double limit, double& threshold) {
    const double level = limit * percent / 100;
    const double warning =
        flow > level ? flow + worse_flow_share * limit : std::max(level, flow + least_warning_rise * limit);
    if (warning < threshold) {
      std::vector<double>& up_to = thresholds.warning_up_to_pu;
      up_to.resize(std::max<std::size_t>(up_to.size(), index + 1));
      up_to[index] = std::exchange(threshold, warning);
    }
  };
  const auto line_count = static_cast<int>(network.lines.size());
  for (int line = 0; line < std::ssize(limits); ++line) {
    draw_in(line, judged_flow_pu(network, line, voltages), plain.flow_pu[line], thresholds.flow_pu[line]);
  }
  for (std::size_t end = 0; end < plain.ends.size(); ++end) {
    const auto& [gauge, position, limit_pu] = plain.ends[end];
    draw_in(gauge.index(line_count), gauge.value_pu(network, voltages), limit_pu, thresholds.ends[end].threshold_pu);
  }
}

center::OutageFindings find_violations(const Network& network, const State& state, std::span<const Complex> voltages,
                                       const Thresholds& thresholds) {
  center::OutageFindings findings;
  for (int line = 0; line < std::ssize(network.lines); ++line) {
    if (const double flow = judged_flow_pu(network, line, voltages); flow > thresholds.flow_pu[line]) {
      add_violation(findings, thresholds, center::VIOLATION_KIND_FLOW, line, flow);
    }
  }
  for (const auto& [gauge, position, threshold_pu] : thresholds.ends) {
    if (const double flow = gauge.value_pu(network, voltages); flow > threshold_pu) {
      add_violation(findings, thresholds, center::VIOLATION_KIND_FLOW,
                    gauge.index(static_cast<int>(network.lines.size())), flow);
    }
  }
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (network.energised[bus] != 0 && state.vm[bus] < thresholds.vm_low[bus]) {
      add_violation(findings, thresholds, center::VIOLATION_KIND_LOW_VOLTAGE, bus, state.vm[bus]);
    } else if (network.energised[bus] != 0 && state.vm[bus] > thresholds.vm_high[bus]) {
      add_violation(findings, thresholds, center::VIOLATION_KIND_HIGH_VOLTAGE, bus, state.vm[bus]);
    }
  }
  return findings;
}

void add_violations_of(const Network& network, int line, const Line& like, Complex from, Complex to,
                       const Thresholds& thresholds, center::OutageFindings& findings) {
  if (const double flow = judged_of(line_flows(like, from, to), line < network.branch_count);
      flow > thresholds.flow_pu[line]) {
    add_violation(findings, thresholds, center::VIOLATION_KIND_FLOW, line, flow);
  }
  for (const auto& [gauge, position, threshold_pu] : limits_on(thresholds.ends, line)) {
    if (const double flow = gauge.value_pu(like, from, to); flow > threshold_pu) {
      add_violation(findings, thresholds, center::VIOLATION_KIND_FLOW,
                    gauge.index(static_cast<int>(network.lines.size())), flow);
    }
  }
}

void add_violation(center::OutageFindings& findings, const Thresholds& thresholds, center::ViolationKind kind,
                   int index, double value_pu) {
  const bool is_warning = kind == center::VIOLATION_KIND_FLOW && index < std::ssize(thresholds.warning_up_to_pu) &&
                          value_pu <= thresholds.warning_up_to_pu[index];
  center::Violation& violation = is_warning ? *findings.add_warnings() : *findings.add_violations();
  violation.set_kind(kind);
  violation.set_index(index);
  violation.set_value_pu(value_pu);
}

std::vector<Node> darkened_buses(const Network& before, const Network& after) {
  std::vector<Node> dark;
  for (Node bus = 0; bus < after.bus_count(); ++bus) {
    if (after.energised[bus] != before.energised[bus]) {
      dark.push_back(bus);
    }
  }
  return dark;
}

Stake stake_at(const Network& network, std::span<const Node> buses, bool negative_load_generates) {
  Stake stake;
  std::vector<bool> is_among(network.buses.size());
  for (const Node bus : buses) {
    is_among[bus] = true;
    stake.load_mw += network.buses[bus].netted_mw;
    stake.generation_mw += network.buses[bus].netted_mw;
    if (const double load_mw = network.buses[bus].load_mw; load_mw < 0 && negative_load_generates) {
      stake.generation_mw -= load_mw;
    } else {
      stake.load_mw += load_mw;
    }
  }
  for (const Unit& unit : network.units) {
    if (unit.generates() && !unit.is_outsider && is_among[unit.bus]) {
      const double power_mw = unit.scheduled.real() * network.base_mva;
      (power_mw < 0 ? stake.load_mw : stake.generation_mw) += std::abs(power_mw);
    }
  }
  return stake;
}

std::vector<Node> one_shown_piece_each(const Network& network, std::span<const Node> buses) {
  DisjointSets joined(network.bus_count());
  for (const Line& line : network.lines) {
    if (line.is_switch && line.live) {
      joined.join(line.from, line.to);
    }
  }
  std::vector<Node> shown(network.bus_count(), grid::no_row);
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (!network.buses[bus].hidden) {
      shown[joined.find(bus)] = bus;
    }
  }
  std::vector<Node> pieces;
  for (const Node bus : buses) {
    if (const Node piece = std::exchange(shown[joined.find(bus)], grid::no_row); piece != grid::no_row) {
      pieces.push_back(piece);
    }
  }
  return pieces;
}

std::size_t count_shown(const Network& network, std::span<const Node> buses) {
  std::vector<Node> shown;
  std::ranges::copy_if(buses, std::back_inserter(shown), [&](Node bus) { return !network.buses[bus].hidden; });
  if (shown.size() < 2 || std::ranges::none_of(network.lines, &Line::is_gauge)) {
    return shown.size();
  }
  DisjointSets joined(network.bus_count());
  for (const Line& line : network.lines) {
    if (line.is_gauge && line.live) {
      joined.join(line.from, line.to);
    }
  }
  std::set<Node> wholes;
  for (const Node bus : shown) {
    wholes.insert(joined.find(bus));
  }
  return wholes.size();
}

void set_dark_buses(center::OutageFindings& findings, const Network& network, std::span<const Node> dark) {
  if (dark.empty()) {
    return;
  }
  const Stake lost = stake_at(network, dark);
  if (const std::size_t shown = count_shown(network, dark); shown > 0 || lost.load_mw != 0 || lost.generation_mw != 0) {
    findings.set_dark_buses(shown);
    findings.set_lost_load_mw(lost.load_mw);
    findings.set_lost_generation_mw(lost.generation_mw);
  }
}

std::vector<TieId> overloaded_ties(const center::OutageFindings& findings, const grid::Grid& grid, Physics physics) {
  const std::size_t line_count = grid.branches.size() + grid.ties.size();
  std::vector<TieId> ties;
  for (const center::Violation& violation : findings.violations()) {
    if (violation.kind() != center::VIOLATION_KIND_FLOW ||
        (violation.index() >= line_count && !physics.tells_end_limits)) {
      continue;
    }
    const std::size_t line = violation.index() % line_count;
    // Which of a tie's limits are passed, and how many, is this center's own business.
    if (line >= grid.branches.size() && std::ranges::count(ties, grid.ties[line - grid.branches.size()].id) == 0) {
      ties.push_back(grid.ties[line - grid.branches.size()].id);
    }
  }
  std::ranges::sort(ties);
  return ties;
}

void add_findings(center::Detail& detail, OutageKey key, center::OutageFindings findings) {
  if (findings.ByteSizeLong() > 0) {
    findings.set_key(raw(key));
    *detail.add_findings() = std::move(findings);
  }
}

}  // namespace tieline::solver
