#include "solver/area/plant_response.hpp"

#include <cmath>
#include <numeric>

#include "base/malformed.hpp"
#include "solver/algebra/boundary_system.hpp"
#include "solver/continuation/linearisation.hpp"
#include "solver/continuation/path_code.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

/// The sums keep this many bits of the largest. Beside a stiff tie that is large, and nearly all of its square cancels
/// against the boundary system, so their unit is also at most 2^-`cancelling_bits` over it.
constexpr int sum_bits = 10;
constexpr int cancelling_bits = 8;
/// Sums below this unit would matter only at an X-node that is behind thousands of pu.
constexpr int least_sum_exponent = -16;
/// Past this, the plants are singular with the X-nodes held.
constexpr double largest_sum = 1e6;

using Weights = std::vector<std::pair<Node, Pair>>;

/// How a plant's output follows a step by node.
Weights output_weights(const Interior& area, Node bus) {
  const std::vector<double>& vm = area.state().vm;
  if (!is_held(area.state(), bus)) {
    return {{bus, {0, 1 / vm[bus]}}};
  }
  const PackedNetwork& packed = area.packed();
  const Layout& layout = *area.problem().layout;
  const auto [first, end] = layout.end_ranges[layout.pattern->position_of(bus)];
  Weights weights{{bus, {0, -2 * packed.own[bus].imag()}}};
  for (const auto& [admittance, far, slot] : std::span(packed.couplings).first(end).subspan(first)) {
    const EndFlow flow =
        end_flow(0, admittance / vm[bus], {area.voltages()[bus], vm[bus]}, {area.voltages()[far], vm[far]});
    weights.push_back({bus, {flow.by_near.q_by_angle, flow.by_near.q_by_magnitude}});
    weights.push_back({far, {flow.by_far.q_by_angle, flow.by_far.q_by_magnitude}});
  }
  return weights;
}

double output_of(const Weights& weights, std::span<const Pair> step) {
  double output = 0;
  for (const auto& [node, weight] : weights) {
    output += weight.p * step[node].p + weight.q * step[node].q;
  }
  return output;
}

/// Gives `scale` times the part of `by_node` that is at the live X-nodes.
void copy_x_nodes(const Interior& area, std::span<const Pair> by_node, double scale, double* rows) {
  for (const int tie : area.ties()) {
    *rows++ = scale * by_node[area.network().bus_count() + tie].p;
    *rows++ = scale * by_node[area.network().bus_count() + tie].q;
  }
}

int column_count(std::span<const int> x_nodes) {
  return 4 * static_cast<int>(x_nodes.size()) + 1;
}

/// By bus: what the limit rules read.
struct PlantValues {
  explicit PlantValues(const Interior& area) : vm(area.regulated_after({}, 0)), reactive(vm.size()) {
    for (const PackedNetwork::Regulator& regulator : area.packed().regulators) {
      reactive[regulator.bus] = area.reactive(regulator.bus);
    }
  }

  PlantValues(const Interior& area, std::span<const double> boundary_step) {
    const std::vector<Pair> step = ReducedArea(area, area.state().slack).expand(boundary_step, true);
    vm = area.regulated_after(step, boundary_step.back());
    reactive = area.reactive_after(step, boundary_step.back());
  }

  /// As far as from one to the other.
  [[nodiscard]] PlantValues moved(const PlantValues& from, const PlantValues& to) const {
    PlantValues values = *this;
    for (std::size_t bus = 0; bus < vm.size(); ++bus) {
      values.vm[bus] += to.vm[bus] - from.vm[bus];
      values.reactive[bus] += to.reactive[bus] - from.reactive[bus];
    }
    return values;
  }

  std::vector<double> vm;
  std::vector<double> reactive;
};

}  // namespace

std::vector<Node> plants_switching(const Interior& from, const Interior& to, std::span<const double> step_from,
                                   std::span<const double> step_to) {
  const std::vector<Mode>& modes = from.state().modes;
  const std::array ends{PlantValues(from), PlantValues(to)};
  const std::array predicted{PlantValues(from, step_from), PlantValues(to, step_to)};
  std::vector<Node> plants;
  for (const int end : {0, 1}) {
    const Interior& area = end == 0 ? from : to;
    // The limit states on the way may be those of neither end, and nearer to the far one's.
    for (const PlantValues& values : {predicted[end], ends[end].moved(predicted[1 - end], ends[1 - end])}) {
      for (const Breach& breach : area.breaches(area.state().modes, values.vm, values.reactive)) {
        plants.push_back(breach.bus);
      }
    }
  }
  for (const PackedNetwork::Regulator& regulator : from.packed().regulators) {
    if (modes[regulator.bus] != to.state().modes[regulator.bus]) {
      plants.push_back(regulator.bus);
    }
  }
  std::erase_if(plants, [&](Node bus) {
    const Plant& plant = from.network().buses[bus].plant;
    return plant.q_min >= plant.q_max;
  });
  sort_unique(plants);
  return plants;
}

HeldResponse held_response(const Interior& area, std::span<const Node> plants) {
  const int count = static_cast<int>(plants.size());
  const int rows = 2 * static_cast<int>(area.ties().size());
  HeldResponse response{Matrix(count, count), Matrix(count, 2 * rows + 1)};
  if (plants.empty()) {
    return response;
  }
  const BorderedLu& factors = *area.tangent().factors;
  const std::optional<Node> anchor = area.problem().anchor;
  std::vector<double> slack_step(rows + 2);
  slack_step[rows] = 1;
  const std::vector<Pair> by_slack = ReducedArea(area, area.state().slack, {}).expand(slack_step, false);
  std::vector<Weights> weights;
  std::vector<double> outputs_by_slack;
  for (const Node bus : plants) {
    outputs_by_slack.push_back(output_of(weights.emplace_back(output_weights(area, bus)), by_slack));
  }
  std::vector<Pair> side(area.network().node_count());
  for (int plant = 0; plant < count; ++plant) {
    std::ranges::fill(side, Pair{});
    side[plants[plant]].q = 1;
    factors.forward(side);
    copy_x_nodes(area, side, -1, response.sums[plant]);
    std::fill(side.begin() + area.network().bus_count(), side.end(), Pair{});
    factors.backward(side);
    const double slack = anchor ? -side[*anchor].p / by_slack[*anchor].p : 0;
    for (int other = 0; other < count; ++other) {
      response.outputs[other][plant] = output_of(weights[other], side) + slack * outputs_by_slack[other];
    }

    std::ranges::fill(side, Pair{});
    for (const auto& [node, weight] : weights[plant]) {
      side[node] = {side[node].p + weight.p, side[node].q + weight.q};
    }
    factors.border_sensitivities(side);
    copy_x_nodes(area, side, 1, response.sums[plant] + rows);
    response.sums[plant][2 * rows] = anchor ? 0 : outputs_by_slack[plant];
  }
  return response;
}

peer::PlantResponse told(const HeldResponse& response) {
  peer::PlantResponse message;
  if (response.outputs.rows() == 0) {
    return message;
  }
  const NormalForm form = normal_form(response.outputs, response.sums);
  const int columns = form.sums.columns();
  std::span<const double> sums(form.sums[0], form.sums[form.sums.rows()]);
  if (!is_finite(response.outputs) ||
      !std::ranges::all_of(sums, [](double sum) { return std::abs(sum) < largest_sum; })) {
    message.set_is_singular(true);
    return message;
  }
  const auto size = [](double sum) { return std::abs(sum); };
  const int largest = std::ilogb(std::max(size(std::ranges::max(sums, {}, size)), std::ldexp(1, least_sum_exponent)));
  const int exponent = std::min(std::max(largest - sum_bits, least_sum_exponent), -cancelling_bits - largest);
  const auto rounds_away = [&](double sum) { return std::abs(sum) < std::ldexp(0.5, exponent); };
  while (std::ssize(sums) > form.negative * columns && std::ranges::all_of(sums.last(columns), rounds_away)) {
    sums = sums.first(sums.size() - columns);
  }
  if (!sums.empty()) {
    *message.mutable_sums() = round_to(exponent, sums);
    message.set_negative(form.negative);
  }
  return message;
}

bool limits_allow_one_state(std::span<const AreaResponse> areas, int x_count,
                            const std::function<void(Matrix&)>& solve) {
  int count = 0;
  for (const auto& [x_nodes, response] : areas) {
    const std::uint32_t columns = column_count(x_nodes);
    const std::uint32_t size = response->sums().size();
    require(size % columns == 0 && size / columns <= 2 * columns + 1 && response->negative() <= size / columns,
            "the plants' response covers its area's live halves");
    if (response->is_singular()) {
      return false;
    }
    count += static_cast<int>(size / columns);
  }
  if (count == 0) {
    return true;
  }
  Matrix form(count, count);
  Matrix steps(2 * x_count + 1, count);
  std::vector<Matrix> by_boundary;
  for (int first = 0; const auto& [x_nodes, response] : areas) {
    const int rows = 2 * static_cast<int>(x_nodes.size());
    const std::vector<double> sums = restore(response->sums(), response->sums().size());
    Matrix& outputs = by_boundary.emplace_back(static_cast<int>(sums.size()) / column_count(x_nodes), rows + 1);
    for (int index = 0; index < outputs.rows(); ++index, ++first) {
      const double* own = &sums[index * column_count(x_nodes)];
      form[first][first] = index < static_cast<int>(response->negative()) ? -1 : 1;
      for (int row = 0; row < rows; ++row) {
        steps[row_of(x_nodes, row)][first] = -own[row];
      }
      std::copy_n(own + rows, rows + 1, outputs[index]);
    }
  }
  if (x_count > 0) {
    solve(steps);
  }
  for (int area = 0, first = 0; area < std::ssize(areas); first += by_boundary[area++].rows()) {
    if (const Matrix& outputs = by_boundary[area]; outputs.rows() > 0) {
      std::vector<int> rows = rows_of(areas[area].x_nodes);
      rows.push_back(2 * x_count);
      multiply_add(form.view().part(first, 0, outputs.rows(), count), 1, outputs.view(), gather(steps, rows).view());
    }
  }
  return is_positive_definite(form);
}

}  // namespace tieline::solver
