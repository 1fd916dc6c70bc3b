#include "solver/area/plant_response.hpp"

#include <cmath>
#include <numeric>

#include "base/malformed.hpp"
#include "solver/algebra/boundary_system.hpp"
#include "solver/codec/path_code.hpp"
#include "solver/continuation/linearisation.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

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

peer::PlantResponse told(const HeldResponse& response, Fineness fineness) {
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
  const auto is_negligible = [&](std::span<const double> row) {
    return std::transform_reduce(row.begin(), row.end(), row.begin(), 0.0) < std::pow(fineness.negligible, 2);
  };
  while (std::ssize(sums) > form.negative * columns && is_negligible(sums.last(columns))) {
    sums = sums.first(sums.size() - columns);
  }
  if (!sums.empty()) {
    const auto size = [](double sum) { return std::abs(sum); };
    const int largest = std::ilogb(std::max(size(std::ranges::max(sums, {}, size)), fineness.negligible));
    // Beside a stiff tie the sums are large, and nearly all of their squares cancels against the boundary system.
    *message.mutable_sums() = round_to(std::min(largest, 2 - largest) - fineness.bits, sums);
    message.set_negative(form.negative);
  }
  return message;
}

ToldPlants::ToldPlants(std::span<const AreaResponse> areas) {
  for (const auto& [x_nodes, response] : areas) {
    const std::uint32_t columns = 4 * x_nodes.size() + 1;
    const std::uint32_t count = response->sums().size() / columns;
    require(count <= 2 * columns + 1 && response->negative() <= count, "the ties explain the plants' response");
    is_singular_ = is_singular_ || response->is_singular();
    const std::vector<double> sums = restore(response->sums(), std::size_t{count} * columns);
    if (count > 0) {
      areas_.push_back({rows_of(x_nodes), Matrix(static_cast<int>(count), static_cast<int>(columns))});
      std::ranges::copy(sums, areas_.back().sums[0]);
      signs_.insert(signs_.end(), response->negative(), -1);
      signs_.insert(signs_.end(), count - response->negative(), 1);
    }
  }
}

Matrix ToldPlants::sides(int row_count) const {
  Matrix sides(row_count, count());
  for (int column = 0; const auto& [rows, sums] : areas_) {
    for (int index = 0; index < sums.rows(); ++index, ++column) {
      for (int place = 0; place < std::ssize(rows); ++place) {
        sides[rows[place]][column] = -sums[index][place];
      }
    }
  }
  return sides;
}

void ToldPlants::add_outputs(const Matrix& steps, View<double> outputs) const {
  for (int first = 0; const Area& area : areas_) {
    const int size = static_cast<int>(area.rows.size());
    const int mixtures = area.sums.rows();
    std::vector<int> rows = area.rows;
    rows.push_back(steps.rows() - 1);
    multiply_add(outputs.part(first, 0, mixtures, outputs.columns), 1,
                 area.sums.view().part(0, size, mixtures, size + 1), gather(steps, rows).view());
    first += mixtures;
  }
}

void ToldPlants::add_own_outputs(View<double> outputs) const {
  for (int index = 0; index < count(); ++index) {
    outputs[index][index] += signs_[index];
  }
}

bool limits_allow_one_state(std::span<const AreaResponse> areas, int x_count,
                            const std::function<void(Matrix&)>& solve) {
  const ToldPlants plants(areas);
  Matrix form(plants.count(), plants.count());
  plants.add_own_outputs(form.view());
  if (plants.count() > 0 && x_count > 0) {
    Matrix steps = plants.sides(2 * x_count + 1);
    solve(steps);
    plants.add_outputs(steps, form.view());
  }
  return !plants.is_singular() && is_positive_definite(form);
}

}  // namespace tieline::solver
