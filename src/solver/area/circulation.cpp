#include "solver/area/circulation.hpp"

#include <cmath>
#include <limits>

#include "solver/area/constants.hpp"

namespace tieline::solver {
namespace {

/// Newton's method takes a smaller flow that circulates at the start in its stride, as a flat start has at every tap.
constexpr double least_circulating_pu = 5;

/// By node: the currents into the lines whose flows their buses can neither supply nor take. Empty if there are none.
std::vector<Pair> circulating_currents(const Problem& problem) {
  const Network& network = *problem.network;
  const State& state = problem.start;
  const auto mismatch = [&](Node node) {
    return node < network.bus_count() ? std::norm(problem.relief[node]) : std::numeric_limits<double>::infinity();
  };
  std::vector<Pair> currents;
  for (const Line& line : network.lines) {
    const double most_pu = 2 * std::sqrt(std::min(mismatch(line.from), mismatch(line.to)));
    if (!line.live || most_pu < least_circulating_pu) {
      continue;
    }
    const Complex from = std::polar(state.vm[line.from], state.va[line.from]);
    const Complex to = std::polar(state.vm[line.to], state.va[line.to]);
    const Complex series = line.y_tf * from + line.y_tt * to;
    if (const double flow_pu = std::abs(series); flow_pu > least_circulating_pu && flow_pu < most_pu) {
      currents.resize(network.node_count());
      for (const auto& [node, current] : {std::pair(line.from, line.y_ff * from + line.y_ft * to), {line.to, series}}) {
        currents[node].p += current.real();
        currents[node].q += current.imag();
      }
    }
  }
  return currents;
}

void add(Block& block, Complex admittance) {
  block.p_by_angle += admittance.real();
  block.p_by_magnitude -= admittance.imag();
  block.q_by_angle += admittance.imag();
  block.q_by_magnitude += admittance.real();
}

/// Of the lines' admittance matrix, with real and imaginary parts for pairs.
BorderedLu admittance_factors(const Problem& problem) {
  const Network& network = *problem.network;
  const Layout& layout = *problem.layout;
  return {layout.pattern, [&](int position, std::span<Block> blocks) {
            const Node node = layout.pattern->node_at(position);
            Complex own = network.energised[node] == 0 ? 1 : 0;
            for (const Layout::End& end : layout.ends_of_row(position)) {
              if (const Line& line = network.lines[end.line]; line.live) {
                own += end.is_from ? line.y_ff : line.y_tt;
                add(blocks[end.slot], end.is_from ? line.y_ft : line.y_tf);
              }
            }
            add(blocks[layout.pattern->diagonal_slots()[position]], node == problem.anchor ? 2.0 * own + 1.0 : own);
          }};
}

}  // namespace

std::optional<State> without_circulating_flows(const Problem& problem) {
  std::vector<Pair> falls = circulating_currents(problem);
  if (falls.empty()) {
    return std::nullopt;
  }
  const int bus_count = problem.network->bus_count();
  const BorderedLu factors = admittance_factors(problem);
  factors.forward(falls);
  std::fill(falls.begin() + bus_count, falls.end(), Pair{});
  factors.backward(falls);
  State state = problem.start;
  for (Node bus = 0; bus < bus_count; ++bus) {
    const Complex change = 1.0 - Complex(falls[bus].p, falls[bus].q) / std::polar(state.vm[bus], state.va[bus]);
    state.vm[bus] *= std::abs(change);
    state.va[bus] += std::arg(change);
    if (!(std::abs(state.vm[bus] - problem.start.vm[bus]) < continuation::farthest_start)) {
      return std::nullopt;
    }
  }
  return state;
}

}  // namespace tieline::solver
