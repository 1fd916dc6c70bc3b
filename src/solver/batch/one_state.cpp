#include "solver/batch/one_state.hpp"

#include <cmath>

#include "solver/algebra/p_matrix.hpp"
#include "solver/area/plant_response.hpp"
#include "solver/batch/owner.hpp"

namespace tieline::solver {
namespace {
/// A mixture of plants with smaller sums changes the boundary's stiffness by about a hundredth, since no X-node with a
/// weight of 1 has over `firm_impedance_pu`. The equivalents are no more exact.
constexpr double negligible_sum = 0.3;
constexpr int sum_bits = 4;
/// With fewer rows than this the bytes matter less, and the sums are finer in proportion.
constexpr double many_rows = 64;
/// A loose outage may magnify them this much more.
constexpr double loose_weight = 8;

std::vector<const float*> responses_of(const LinearModel& model, std::span<const int> plants) {
  std::vector<Row> rows(plants.size());
  std::ranges::transform(plants, rows.begin(),
                         [&](int plant) { return row_at(model.tables().regulators[plant].position, 1); });
  return model.responses(rows);
}

/// So that an input times it is dQ dV / V.
double output_of(const Tables& tables, int plant, const float* response) {
  return response[plant] / (tables.regulators[plant].stiffness * tables.regulators[plant].base_vm);
}

/// What is left of a square matrix once its first `count` unknowns have been eliminated.
Matrix schur_complement(const Matrix& whole, int count) {
  const int size = whole.rows() - count;
  Matrix first(count, count);
  Matrix response(count, size);
  Matrix rest(size, size);
  for (int row = 0; row < count; ++row) {
    std::copy_n(whole[row], count, first[row]);
    std::copy_n(whole[row] + count, size, response[row]);
  }
  for (int row = 0; row < size; ++row) {
    std::copy_n(whole[count + row] + count, size, rest[row]);
  }
  if (count > 0) {
    DenseLu(std::move(first)).solve(response.view());
    multiply_add(rest.view(), -1, whole.view().part(count, 0, size, count), response.view());
  }
  return rest;
}

/// The owner's inputs and outputs: those of the lost lines, of the plants that can hold no voltage any more, and of
/// those that switch. The outage makes the outputs of the first two kinds vanish.
class OwnPorts {
 public:
  OwnPorts(const LinearModel& model, const Correction& correction)
      : model_(model), cuts_(correction.cuts()), plants_(correction.lost_regulators()) {
    fixed_count_ = static_cast<int>(cuts_.size() + plants_.size());
    std::ranges::copy(correction.ever_switched(), std::back_inserter(plants_));
    std::ranges::transform(cuts_, std::back_inserter(responses_), &Correction::Cut::response);
    std::ranges::copy(responses_of(model, plants_), std::back_inserter(responses_));
  }

  [[nodiscard]] int count() const { return static_cast<int>(responses_.size()); }
  [[nodiscard]] int fixed_count() const { return fixed_count_; }

  /// Their places among the plants that switch. A group that has lost its path moves other buses far more than its own.
  [[nodiscard]] std::vector<int> switching_groups() const {
    const Tables& tables = model_.tables();
    std::vector<int> places;
    for (int place = 0; const int plant : std::span(plants_).last(count() - fixed_count_)) {
      if (tables.base.network.buses[tables.regulators[plant].bus].plant.group >= 0) {
        places.push_back(place);
      }
      ++place;
    }
    return places;
  }

  /// A column for each response.
  void write_outputs(std::span<const float* const> responses, View<double> outputs) const {
    const int cut_count = static_cast<int>(cuts_.size());
    for (int column = 0; column < std::ssize(responses); ++column) {
      for (int row = 0; row < count(); ++row) {
        outputs[row][column] = row < cut_count
                                   ? -cuts_[row].flow_of(responses[column])
                                   : output_of(model_.tables(), plants_[row - cut_count], responses[column]);
      }
    }
  }

  void write_own_outputs(View<double> outputs) const {
    write_outputs(responses_, outputs);
    for (int cut = 0; cut < std::ssize(cuts_); ++cut) {
      outputs[cut][cut] += 1;
    }
  }

  /// Of the owner's X-nodes and the slack, which stand at `rows`.
  void write_steps(std::span<const int> rows, View<double> steps) const {
    for (int row = 0; row < std::ssize(rows); ++row) {
      const int place = model_.place_of(model_.position_of(row)) + row % 2;
      std::ranges::transform(responses_, steps[rows[row]], [place](const float* response) { return response[place]; });
    }
  }

 private:
  const LinearModel& model_;
  std::span<const Correction::Cut> cuts_;
  std::vector<int> plants_;
  std::vector<const float*> responses_;
  int fixed_count_ = 0;
};

/// Fills in all of `form` but the owner's own block, which is the first.
void couple(const Owner& owner, const LinearModel& model, const OwnPorts& own, const ToldPlants& others, Matrix& form) {
  Matrix driven = others.sides(owner.row_count());
  owner.reduction->reduce(driven);
  owner.solve_reduced(driven);
  others.add_outputs(driven, form.view().part(own.count(), own.count(), others.count(), others.count()));
  others.add_own_outputs(form.view().part(own.count(), own.count(), others.count(), others.count()));
  if (own.count() == 0) {
    return;
  }
  Matrix by_boundary(own.count(), static_cast<int>(owner.own_rows.size()));
  own.write_outputs(model.boundary_responses(), by_boundary.view());
  multiply_add(form.view().part(0, own.count(), own.count(), others.count()), 1, by_boundary.view(),
               gather(driven, owner.own_rows).view());
  Matrix steps(owner.row_count(), own.count());
  own.write_steps(owner.own_rows, steps.view());
  owner.reduction->expand(steps);
  others.add_outputs(steps, form.view().part(own.count(), 0, others.count(), own.count()));
}

}  // namespace

peer::PlantResponse held_plant_response(const LaneArea& area, std::span<const int> plants, double tie_weight,
                                        bool is_loose) {
  if (plants.empty()) {
    return {};
  }
  const Tables& tables = area.tables;
  const int count = static_cast<int>(plants.size());
  const int rows = 2 * static_cast<int>(area.live_ties.size());
  const std::vector<const float*> responses = responses_of(area.held, plants);
  const std::vector<const float*>& by_boundary = area.held.boundary_responses();
  HeldResponse response{Matrix(count, count), Matrix(count, 2 * rows + 1)};
  for (int index = 0; index < count; ++index) {
    const auto output = [&](const float* each) { return output_of(tables, plants[index], each); };
    std::ranges::transform(responses, response.outputs[index], output);
    std::ranges::transform(by_boundary, response.sums[index] + rows, output);
  }
  for (int row = 0; row < rows; row += 2) {
    const Line& half = area.base->network.lines[area.base->network.branch_count + area.live_ties[row / 2]];
    const Block flow = end_flow(half.y_tt, half.y_tf, tables.terminal(half.to), tables.terminal(half.from)).by_far;
    const int place = area.held.place_of(area.position_of(half.from));
    for (int index = 0; index < count; ++index) {
      const float* step = responses[index] + place;
      response.sums[index][row] = flow.p_by_angle * step[0] + flow.p_by_magnitude * step[1];
      response.sums[index][row + 1] = flow.q_by_angle * step[0] + flow.q_by_magnitude * step[1];
    }
  }
  const double weight = tie_weight * (is_loose ? loose_weight : 1) * std::max(1.0, many_rows / (rows + 1));
  return told(response, {sum_bits + std::ilogb(weight), negligible_sum / std::sqrt(weight)});
}

bool limits_allow_one_state(const Owner& owner, const LinearModel& model, const OutageIteration& attempt) {
  std::vector<AreaResponse> areas;
  for (const auto& [center, response] : attempt.others_plants) {
    areas.push_back({owner.interconnection->parts.at(center).x_nodes, &response});
  }
  const ToldPlants others(areas);
  if (others.is_singular()) {
    return false;
  }
  if (others.count() == 0 && attempt.own.correction.ever_switched().empty()) {
    return true;
  }
  const OwnPorts own(model, attempt.own.correction);
  Matrix form(own.count() + others.count(), own.count() + others.count());
  own.write_own_outputs(form.view());
  if (others.count() > 0) {
    couple(owner, model, own, others, form);
  }
  return is_p_matrix(schur_complement(form, own.fixed_count()), own.switching_groups());
}

}  // namespace tieline::solver
