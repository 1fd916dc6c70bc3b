#include "solver/batch/one_state.hpp"

#include <cmath>
#include <map>
#include <string>
#include <utility>

#include "solver/algebra/column_runs.hpp"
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
/// Enough for the products to run at full speed, while their rows stay in the cache.
constexpr int columns_in_a_pass = 96;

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
  if (count > 0 && size > 0) {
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

  /// The form of the plants that switch. Where the outage takes nearly all of a plant's dQ/dV, what is left has the
  /// sign that the base voltages give it only if it outweighs a part of what was taken.
  [[nodiscard]] Matrix after_outage(const Matrix& form) const {
    constexpr double doubtful_part = 0.15;
    constexpr double largest_doubt_pu = 0.5;
    Matrix rest = schur_complement(form, fixed_count_);
    for (int place = 0; const int plant : std::span(plants_).last(count() - fixed_count_)) {
      const Tables::Regulator& regulator = model_.tables().regulators[plant];
      const double taken = form[fixed_count_ + place][fixed_count_ + place] - rest[place][place];
      if (regulator.mode == Mode::holding && taken > 0) {
        rest[place][place] -= std::min(doubtful_part * taken, largest_doubt_pu / std::pow(regulator.stiffness, 2));
      }
      ++place;
    }
    return rest;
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

  /// Of the owner's X-nodes and the slack, which have so many rows.
  [[nodiscard]] Matrix boundary_steps(int rows) const {
    Matrix steps(rows, count());
    for (int row = 0; row < rows; ++row) {
      const int place = model_.place_of(model_.position_of(row)) + row % 2;
      std::ranges::transform(responses_, steps[row], [place](const float* response) { return response[place]; });
    }
    return steps;
  }

 private:
  const LinearModel& model_;
  std::span<const Correction::Cut> cuts_;
  std::vector<int> plants_;
  std::vector<const float*> responses_;
  int fixed_count_ = 0;
};

/// Tests several outages with one pass over the owner's reduction. An area often tells the same of its plants in many
/// of them, and that is solved for once.
class JointTest {
 public:
  JointTest(const Owner& owner, const LinearModel& model) : owner_(owner), model_(model) {}

  [[nodiscard]] bool is_full() const { return columns_ >= columns_in_a_pass; }

  void add(OutageIteration& attempt) {
    if (attempt.others_plants.empty() && attempt.own.correction.ever_switched().empty()) {
      return;
    }
    Outage& outage = outages_.emplace_back(&attempt, OwnPorts(model_, attempt.own.correction));
    for (const auto& [center, response] : attempt.others_plants) {
      outage.others.push_back(&told_by(center, response));
    }
  }

  void list_ambiguous(std::vector<OutageIteration*>& ambiguous) {
    const Matrix steps = columns_ > 0 ? boundary_steps() : Matrix();
    for (const Outage& outage : outages_) {
      if (std::ranges::any_of(outage.others, [](const Told* told) { return told->plants.is_singular(); }) ||
          !is_p_matrix(outage.own.after_outage(form_of(outage, steps)), outage.own.switching_groups())) {
        ambiguous.push_back(outage.attempt);
      }
    }
  }

 private:
  struct Told {
    ToldPlants plants;
    int first_column = 0;
    Matrix by_own_rows;  ///< How their outputs follow the owner's X-nodes and the slack.
  };

  struct Outage {
    OutageIteration* attempt = nullptr;
    OwnPorts own;
    std::vector<const Told*> others;
  };

  const Told& told_by(CenterId center, const peer::PlantResponse& response) {
    std::pair key(center, response.SerializeAsString());
    auto found = told_.find(key);
    if (found == told_.end()) {
      const std::array area{AreaResponse{owner_.interconnection->parts.at(center).x_nodes, &response}};
      found = told_.emplace(std::move(key), Told{ToldPlants(area), columns_}).first;
      Told& told = found->second;
      columns_ += told.plants.count();
      told.by_own_rows = Matrix(told.plants.count(), static_cast<int>(owner_.own_rows.size()));
      told.plants.add_outputs(owner_.steps_by_own_rows(), told.by_own_rows.view());
    }
    return found->second;
  }

  /// What their inputs do to the whole boundary. One area's columns stand together, since they pass the same fronts.
  Matrix boundary_steps() {
    Matrix steps(owner_.row_count(), columns_);
    for (int next = 0; auto& [key, told] : told_) {
      told.first_column = std::exchange(next, next + told.plants.count());
      told.plants.write_sides(steps.view().part(0, told.first_column, steps.rows(), told.plants.count()));
    }
    owner_.reduction->reduce(steps);
    owner_.solve_reduced(steps);
    return steps;
  }

  /// The owner's rows and columns come first.
  [[nodiscard]] Matrix form_of(const Outage& outage, const Matrix& all_steps) const {
    ColumnRuns columns;
    for (const Told* told : outage.others) {
      columns.add(told->first_column, told->plants.count());
    }
    const int own = outage.own.count();
    const int others = columns.count();
    Matrix form(own + others, own + others);
    outage.own.write_own_outputs(form.view());
    if (others == 0) {
      return form;
    }
    Matrix steps(all_steps.rows(), others);
    for (int row = 0; row < steps.rows(); ++row) {
      columns.zip(all_steps[row], steps[row], [](double step, double& copy) { copy = step; });
    }
    const Matrix own_steps = outage.own.boundary_steps(static_cast<int>(owner_.own_rows.size()));
    for (int first = own; const Told* told : outage.others) {
      const int count = told->plants.count();
      multiply_add(form.view().part(first, 0, count, own), 1, told->by_own_rows.view(), own_steps.view());
      told->plants.add_outputs(steps, form.view().part(first, own, count, others));
      told->plants.add_own_outputs(form.view().part(first, first, count, count));
      first += count;
    }
    if (own > 0) {
      Matrix by_boundary(own, own_steps.rows());
      outage.own.write_outputs(model_.boundary_responses(), by_boundary.view());
      multiply_add({form.view().part(0, own, own, others)}, 1, by_boundary.view(),
                   pick<const double>(steps.view(), owner_.own_rows));
    }
    return form;
  }

  const Owner& owner_;
  const LinearModel& model_;
  std::map<std::pair<CenterId, std::string>, Told> told_;
  std::vector<Outage> outages_;
  int columns_ = 0;
};

std::vector<OutageIteration*> ambiguous_among(const Owner& owner, const LinearModel& model,
                                              std::span<OutageIteration* const> attempts) {
  std::vector<OutageIteration*> ambiguous;
  for (auto next = attempts.begin(); next != attempts.end();) {
    JointTest test(owner, model);
    for (; next != attempts.end() && !test.is_full(); ++next) {
      test.add(**next);
    }
    test.list_ambiguous(ambiguous);
  }
  return ambiguous;
}

peer::PlantResponse response_of(const LaneArea& area, std::span<const int> plants, double flow_weight) {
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
  const double weight = flow_weight * std::max(1.0, many_rows / (rows + 1));
  return told(response, {sum_bits + std::ilogb(weight), negligible_sum / std::sqrt(weight)});
}

}  // namespace

peer::PlantResponse held_plant_response(const LaneArea& area, std::span<const int> plants, double tie_weight,
                                        bool is_loose) {
  if (plants.empty()) {
    return {};
  }
  const double weight = tie_weight * (is_loose ? loose_weight : 1);
  return area.plant_responses.get(plants, weight, [&] { return response_of(area, plants, weight); });
}

void fail_where_limits_allow_several_states(const Owner& owner, const LinearModel& model, Attempts attempts) {
  std::vector<OutageIteration*> closed;
  for (const auto& attempt : attempts) {
    if (attempt->closed_within_pu) {
      closed.push_back(attempt.get());
    }
  }
  for (OutageIteration* attempt : ambiguous_among(owner, model, closed)) {
    attempt->failed = true;
  }
}

}  // namespace tieline::solver
