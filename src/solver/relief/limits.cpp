#include "solver/relief/limits.hpp"

#include <algorithm>

#include "grid/model/numbering.hpp"
#include "solver/area/disjoint_sets.hpp"

namespace tieline::solver {
namespace {

Block scaled(const Block& block, double p, double q) {
  return {p * block.p_by_angle, p * block.p_by_magnitude, q * block.q_by_angle, q * block.q_by_magnitude};
}

Limit flow_limit(const LinearIsland& island, const Gauge& gauge, int index, double bound) {
  const Network& network = island.network();
  const Line& line = network.lines[gauge.line];
  const EndFlow flow = flow_at(island, line, gauge.at_to_end);
  const double vm = island.state().vm[gauge.node(network)];
  const double p = gauge.unit == grid::FlowUnit::ampere ? 1 / vm : 1;
  const double q = gauge.unit == grid::FlowUnit::mw ? 0 : p;
  Limit limit{.name = {center::VIOLATION_KIND_FLOW, index},
              .line = gauge.line,
              .unit = gauge.unit,
              .scale = gauge.scale(*island.model().grid, network),
              .bound = bound,
              .z = {p * flow.power.real(), q * flow.power.imag()},
              .terms = {{line.from, scaled(gauge.at_to_end ? flow.by_far : flow.by_near, p, q)},
                        {line.to, scaled(gauge.at_to_end ? flow.by_near : flow.by_far, p, q)}}};
  if (gauge.unit == grid::FlowUnit::ampere) {
    limit.terms.push_back({gauge.node(network), {0, -limit.z.real() / vm, 0, -limit.z.imag() / vm}});
  }
  return limit;
}

std::array<Limit, 2> between(double low, double high, int index, double value, const std::vector<Limit::Term>& terms) {
  return {Limit{.name = {center::VIOLATION_KIND_LOW_VOLTAGE, index}, .bound = -low, .z = value, .terms = terms},
          Limit{.name = {center::VIOLATION_KIND_HIGH_VOLTAGE, index}, .bound = high, .z = value, .terms = terms}};
}

std::vector<bool> joined_to(Node bus, const Network& network) {
  DisjointSets sets(network.node_count());
  for (const Line& line : network.lines) {
    if (line.live && line.is_switch) {
      sets.join(line.from, line.to);
    }
  }
  std::vector<bool> joined(network.bus_count());
  for (Node each = 0; each < network.bus_count(); ++each) {
    joined[each] = sets.find(each) == sets.find(bus);
  }
  return joined;
}

}  // namespace

EndFlow flow_at(const LinearIsland& island, const Line& line, bool at_to_end) {
  const auto terminal = [&](Node node) {
    return Terminal{island.interior().voltages()[node], island.state().vm[node]};
  };
  return at_to_end ? end_flow(line.y_tt, line.y_tf, terminal(line.to), terminal(line.from))
                   : end_flow(line.y_ff, line.y_ft, terminal(line.from), terminal(line.to));
}

Complex Limit::direction(Complex at) const {
  if (is_flow()) {
    return at == 0.0 ? 1 : at / std::abs(at);
  }
  return name.first == center::VIOLATION_KIND_LOW_VOLTAGE ? -1 : 1;
}

Complex Limit::after(std::span<const Pair> step) const {
  Complex sum = z;
  for (const auto& [node, by_step] : terms) {
    sum += times(by_step, step[node]);
  }
  return sum;
}

std::vector<Pair> Limit::weights(Complex u, int node_count) const {
  std::vector<Pair> by_node(node_count);
  for (const auto& [node, by_step] : terms) {
    by_node[node].p += u.real() * by_step.p_by_angle + u.imag() * by_step.q_by_angle;
    by_node[node].q += u.real() * by_step.p_by_magnitude + u.imag() * by_step.q_by_magnitude;
  }
  return by_node;
}

std::vector<Limit> limits_in(const LinearIsland& island) {
  const Network& network = island.network();
  const Thresholds& thresholds = island.thresholds();
  const int line_count = static_cast<int>(network.lines.size());
  std::vector<Limit> limits;
  for (int line = 0; line < line_count; ++line) {
    for (const bool at_to_end : {false, true}) {
      if (network.lines[line].live && (!at_to_end || line < network.branch_count)) {
        limits.push_back(flow_limit(island, {line, at_to_end, grid::FlowUnit::mva}, line, thresholds.flow_pu[line]));
      }
    }
  }
  for (const EndLimit& end : thresholds.ends) {
    if (network.lines[end.gauge.line].live) {
      limits.push_back(flow_limit(island, end.gauge, end.gauge.index(line_count), end.threshold_pu));
    }
  }
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (network.energised[bus] != 0) {
      const double low = thresholds.vm_low[bus] > 0 ? thresholds.vm_low[bus] : -std::numeric_limits<double>::infinity();
      std::ranges::move(between(low, thresholds.vm_high[bus], bus, island.state().vm[bus], {{bus, {0, 1, 0, 0}}}),
                        std::back_inserter(limits));
    }
  }
  return limits;
}

std::array<Limit, 2> reactive_limits_of(const LinearIsland& island, Node plant) {
  const Network& network = island.network();
  const Plant& limits = network.buses[plant].plant;
  std::vector<Limit::Term> terms;
  if (limits.group >= 0) {
    island.interior().groups()->output_terms(limits.group,
                                             [&](GroupTerm term) { terms.push_back({term.column, {0, term.value}}); });
  } else {
    const Layout& layout = *island.interior().problem().layout;
    for (const Layout::End& end : layout.ends_of_row(layout.pattern->position_of(plant))) {
      if (const Line& line = network.lines[end.line]; line.live) {
        const EndFlow flow = flow_at(island, line, !end.is_from);
        terms.push_back({plant, {flow.by_near.q_by_angle, flow.by_near.q_by_magnitude}});
        terms.push_back({end.far, {flow.by_far.q_by_angle, flow.by_far.q_by_magnitude}});
      }
    }
    const Bus& bus = network.buses[plant];
    terms.push_back({plant, {0, bus.current.imag() - 2 * island.state().vm[plant] * bus.shunt.imag()}});
  }
  return between(limits.q_min, limits.q_max, -1 - plant, island.interior().reactive(plant), terms);
}

std::vector<const Limit*> limits_of(const Element& element, const LinearIsland& island, std::span<const Limit> all) {
  const IslandModel& model = island.model();
  const std::optional<int> line =
      element.branch ? grid::Numbering(*model.grid, grid::Table::branch).find(*element.branch) : std::nullopt;
  const Node bus = model.in_island(&grid::Selection::buses, element.bus).value();
  const std::vector<bool> joined = element.branch ? std::vector<bool>() : joined_to(bus, island.network());
  std::vector<const Limit*> own;
  for (const Limit& limit : all) {
    if (element.branch ? limit.line == line : !limit.is_flow() && joined[limit.name.second]) {
      own.push_back(&limit);
    }
  }
  std::ranges::stable_sort(own, std::greater{},
                           [](const Limit* limit) { return std::pair(limit->excess(), limit->measure()); });
  return own;
}

}  // namespace tieline::solver
