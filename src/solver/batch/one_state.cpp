#include "solver/batch/one_state.hpp"

#include <cmath>
#include <map>
#include <set>
#include <string>
#include <utility>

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
constexpr int columns_in_a_pass = 192;

std::vector<const float*> responses_of(const LinearModel& model, std::span<const int> plants) {
  std::vector<Row> rows(plants.size());
  std::ranges::transform(plants, rows.begin(),
                         [&](int plant) { return row_at(model.tables().regulators[plant].position, 1); });
  return model.responses(rows);
}

/// So that an input times an output is dQ dV / V.
double output_scale(const Tables& tables, int plant) {
  return 1 / (tables.regulators[plant].stiffness * tables.regulators[plant].base_vm);
}

// A flow is an admittance times the difference of two steps in single precision. Across a link of no impedance, its
// rounding can outweigh a plant's dQ/dV. So each plant's own entry of a form is taken to be less by that.
double rounding_of(const Tables& tables, int plant, const float* response, std::span<const Correction::Cut> cuts) {
  constexpr double rounding = 0x1p-22;
  const Tables::Regulator& regulator = tables.regulators[plant];
  double sum = 0;
  if (regulator.mode == Mode::holding && !regulator.is_group) {
    for (const Tables::Sensitivity& entry : tables.outputs[plant]) {
      sum += (std::abs(entry.by_angle) + std::abs(entry.by_magnitude)) / std::pow(regulator.stiffness, 2);
    }
  }
  for (const Correction::Cut& cut : cuts) {
    const float* step = response + cut.near_place;
    sum += std::abs(cut.by_step[2]) * step[0] * step[0] + std::abs(cut.by_step[3]) * step[1] * step[1];
  }
  return rounding * sum;
}

Matrix transposed(View<const double> matrix) {
  Matrix turned(matrix.columns, matrix.rows);
  for (int row = 0; row < matrix.rows; ++row) {
    for (int column = 0; column < matrix.columns; ++column) {
      turned[column][row] = matrix[row][column];
    }
  }
  return turned;
}

/// What is left of a matrix once its first `count` unknowns have been eliminated by its first rows.
Matrix schur_complement(const Matrix& whole, int count) {
  Matrix first(count, count);
  Matrix rest(whole.rows() - count, whole.columns() - count);
  Matrix response(count, rest.columns());
  for (int row = 0; row < count; ++row) {
    std::copy_n(whole[row], count, first[row]);
    std::copy_n(whole[row] + count, rest.columns(), response[row]);
  }
  for (int row = 0; row < rest.rows(); ++row) {
    std::copy_n(whole[count + row] + count, rest.columns(), rest[row]);
  }
  if (count > 0 && rest.columns() > 0) {
    DenseLu(std::move(first)).solve(response.view());
    multiply_add(rest.view(), -1, whole.view().part(count, 0, rest.rows(), count), response.view());
  }
  return rest;
}

/// An area's inputs and outputs: those of the lost lines, of the plants that can hold no voltage any more, and of
/// those that switch. The outage makes the outputs of the first two kinds vanish.
class OwnPorts {
 public:
  OwnPorts(const LinearModel& model, std::span<const Correction::Cut> cuts, std::vector<int> lost,
           std::span<const int> switching)
      : model_(model), cuts_(cuts), plants_(std::move(lost)) {
    fixed_count_ = static_cast<int>(cuts_.size() + plants_.size());
    std::ranges::copy(switching, std::back_inserter(plants_));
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

  void write_own_outputs(View<double> outputs) const {
    int row = 0;
    for (const Correction::Cut& cut : cuts_) {
      std::ranges::transform(responses_, outputs[row], [&](const float* response) { return -cut.flow_of(response); });
      outputs[row][row] += 1;
      ++row;
    }
    for (const int plant : plants_) {
      std::ranges::transform(responses_, outputs[row],
                             [plant, scale = output_scale(model_.tables(), plant)](const float* response) {
                               return scale * response[plant];
                             });
      outputs[row][row] -= row < fixed_count_ ? 0 : rounding_of(model_.tables(), plant, responses_[row], cuts_);
      ++row;
    }
  }

  /// A row for each input, and a column for each of ContraryLines::measure.
  [[nodiscard]] Matrix contrary_steps() const {
    Matrix steps(count(), model_.tables().contrary_lines.rows());
    for (int row = 0; row < count(); ++row) {
      add_contrary_steps(model_, cuts_, responses_[row], 1, {steps[row], steps[row + 1]});
    }
    return steps;
  }

  /// Of the owner's X-nodes and the slack, which have these places in a response.
  [[nodiscard]] SingleMatrix boundary_steps(std::span<const int> places) const {
    SingleMatrix steps(static_cast<int>(places.size()), count());
    for (int column = 0; column < count(); ++column) {
      for (int row = 0; row < steps.rows(); ++row) {
        steps[row][column] = responses_[column][places[row]];
      }
    }
    return steps;
  }

  /// A column for a unit step of each of those.
  [[nodiscard]] SingleMatrix outputs_by_boundary() const {
    const SingleMatrix& responses = model_.boundary_responses();
    SingleMatrix outputs(count(), responses.columns());
    int row = 0;
    for (const Correction::Cut& cut : cuts_) {
      for (int column = 0; column < responses.columns(); ++column) {
        outputs[row][column] = static_cast<float>(-cut.flow_of(responses[0] + column, responses.columns()));
      }
      ++row;
    }
    for (const int plant : plants_) {
      std::transform(
          responses[plant], responses[plant + 1], outputs[row++],
          [scale = static_cast<float>(output_scale(model_.tables(), plant))](float output) { return scale * output; });
    }
    return outputs;
  }

 private:
  const LinearModel& model_;
  std::span<const Correction::Cut> cuts_;
  std::vector<int> plants_;
  std::vector<const float*> responses_;
  int fixed_count_ = 0;
};

/// What an area has told of its plants. It often tells the same in many outages.
struct Told {
  const Owner::Party* party = nullptr;
  ToldPlants plants;
  int first_mixture = 0;  ///< Among those of all that was told, one area's after another's.
  int first_column = 0;   ///< In the present pass.
};

struct InOrder {
  bool operator()(const Told* one, const Told* other) const { return one->first_mixture < other->first_mixture; }
};

/// Each has some mixture.
using ToldSet = std::set<Told*, InOrder>;

/// A row for each of their mixtures: what the columns of the boundary's `steps` add to its output.
SingleMatrix outputs_of(const ToldSet& all, int mixtures, const SingleMatrix& steps) {
  SingleMatrix outputs(mixtures, steps.columns());
  std::vector<float> sums;
  int done = 0;
  for (auto next = all.begin(); next != all.end();) {
    const Owner::Party& party = *(*next)->party;
    const int size = static_cast<int>(party.rows.size());
    for (sums.clear(); next != all.end() && (*next)->party == &party; ++next) {
      const Matrix& told = (*next)->plants.first_sums();
      for (int row = 1; row <= told.rows(); ++row) {
        sums.insert(sums.end(), told[row] - size, told[row]);
      }
    }
    const int count = static_cast<int>(sums.size()) / size;
    multiply_add({outputs.view().part(std::exchange(done, done + count), 0, count, steps.columns())}, 1,
                 {sums.data(), count, size, size}, pick(steps.view(), party.rows));
  }
  return outputs;
}

void add_product(View<double> sums, const SingleMatrix& a, const SingleMatrix& b) {
  SingleMatrix product(a.rows(), b.columns());
  multiply_add(product.view(), 1, a.view(), b.view());
  for (int row = 0; row < sums.rows; ++row) {
    std::transform(product[row], product[row + 1], sums[row], sums[row], std::plus{});
  }
}

/// Tests several outages with each pass over the owner's reduction.
class JointTest {
 public:
  JointTest(const Owner& owner, const LinearModel& model) : owner_(owner), model_(model) {
    for (int row = 0; row < std::ssize(owner.own_rows); ++row) {
      own_places_.push_back(model.place_of(model.position_of(row)) + row % 2);
    }
  }

  void add(OutageIteration& attempt) {
    if (attempt.others_plants.empty() && attempt.own.correction.ever_switched().empty()) {
      return;
    }
    Outage& outage = outages_.emplace_back(&attempt);
    for (const auto& [center, response] : attempt.others_plants) {
      Told& told = told_by(center, response);
      attempt.failed = attempt.failed || told.plants.is_singular();
      if (told.plants.count() > 0) {
        outage.others.push_back(&told);
      }
    }
  }

  void fail_the_ambiguous() {
    follow_own_rows();
    for (auto first = outages_.begin(); first != outages_.end();) {
      ToldSet pass;
      int columns = 0;
      auto end = first;
      for (; end != outages_.end() && (end == first || columns + more_columns(*end, pass) <= columns_in_a_pass);
           ++end) {
        columns += more_columns(*end, pass);
        pass.insert(end->others.begin(), end->others.end());
      }
      solve_for(pass, columns);
      for (; first != end; ++first) {
        const Correction& correction = first->attempt->own.correction;
        const OwnPorts own(model_, correction.cuts(), correction.lost_regulators(), correction.ever_switched());
        first->attempt->failed |= !is_p_matrix(own.after_outage(form_of(own, first->others)), own.switching_groups());
      }
    }
  }

 private:
  struct Outage {
    OutageIteration* attempt = nullptr;
    std::vector<Told*> others;
  };

  static int more_columns(const Outage& outage, const ToldSet& pass) {
    int columns = 0;
    for (Told* told : outage.others) {
      columns += pass.contains(told) ? 0 : told->plants.count();
    }
    return columns;
  }

  Told& told_by(CenterId center, const peer::PlantResponse& response) {
    std::pair key(center, response.SerializeAsString());
    auto found = told_.find(key);
    if (found == told_.end()) {
      const std::array area{AreaResponse{owner_.interconnection->parts.at(center).x_nodes, &response}};
      const Owner::Party& party = *std::ranges::lower_bound(owner_.others, center, {}, &Owner::Party::center);
      found = told_.emplace(std::move(key), Told{&party, ToldPlants(area)}).first;
    }
    return found->second;
  }

  void follow_own_rows() {
    ToldSet all;
    int mixtures = 0;
    for (auto& [key, told] : told_) {
      if (told.plants.count() > 0) {
        told.first_mixture = std::exchange(mixtures, mixtures + told.plants.count());
        all.insert(all.end(), &told);
      }
    }
    if (mixtures > 0) {
      by_own_rows_ = outputs_of(all, mixtures, owner_.steps_by_own_rows());
    }
  }

  /// One area's columns stand together, since they pass the same fronts.
  void solve_for(const ToldSet& pass, int columns) {
    if (columns == 0) {
      return;
    }
    SingleMatrix steps(owner_.row_count(), columns);
    for (int column = 0; Told * told : pass) {
      told->first_column = column;
      const Matrix& sums = told->plants.first_sums();
      for (int mixture = 0; mixture < sums.rows(); ++mixture, ++column) {
        for (const double* flow = sums[mixture]; const int row : flow_rows(told->party->rows)) {
          steps[row][column] = static_cast<float>(-*flow++);
        }
      }
    }
    owner_.rounded().reduce(steps);
    owner_.solve_reduced(steps);
    own_steps_ = gather(steps, owner_.own_rows);
    outputs_ = outputs_of(pass, columns, steps);
  }

  /// The owner's rows and columns come first.
  [[nodiscard]] Matrix form_of(const OwnPorts& ports, std::span<Told* const> all) const {
    std::vector<int> mixtures;
    std::vector<int> columns;
    for (const Told* told : all) {
      for (int index = 0; index < told->plants.count(); ++index) {
        mixtures.push_back(told->first_mixture + index);
        columns.push_back(told->first_column + index);
      }
    }
    const int own = ports.count();
    const int others = static_cast<int>(columns.size());
    Matrix form(own + others, own + others);
    ports.write_own_outputs(form.view());
    for (int row = 0; row < others; ++row) {
      std::ranges::transform(columns, form[own + row] + own,
                             [&](int column) { return outputs_[columns[row]][column]; });
    }
    for (int first = own; const Told* told : all) {
      const int count = told->plants.count();
      told->plants.add_own_outputs(form.view().part(first, first, count, count));
      first += count;
    }
    if (own > 0 && others > 0) {
      add_product(form.view().part(own, 0, others, own), gather(by_own_rows_, mixtures),
                  ports.boundary_steps(own_places_));
      add_product(form.view().part(0, own, own, others), ports.outputs_by_boundary(), columns_of(own_steps_, columns));
    }
    return form;
  }

  const Owner& owner_;
  const LinearModel& model_;
  std::vector<int> own_places_;  ///< Of the owner's rows, in a response.
  std::map<std::pair<CenterId, std::string>, Told> told_;
  std::vector<Outage> outages_;
  SingleMatrix by_own_rows_;  ///< By mixture: how its output follows the owner's X-nodes and the slack.
  SingleMatrix own_steps_;    ///< What the inputs of the present pass do to those.
  SingleMatrix outputs_;      ///< And to their own outputs, through the boundary.
};

peer::PlantResponse response_of(const LaneArea& area, std::span<const int> plants, double flow_weight) {
  const Tables& tables = area.tables;
  const int count = static_cast<int>(plants.size());
  const int rows = 2 * static_cast<int>(area.live_ties.size());
  const std::vector<const float*> responses = responses_of(area.held, plants);
  const SingleMatrix& by_boundary = area.held.boundary_responses();
  HeldResponse response{Matrix(count, count), Matrix(count, 2 * rows + 1)};
  for (int index = 0; index < count; ++index) {
    const int plant = plants[index];
    const double scale = output_scale(tables, plant);
    std::ranges::transform(responses, response.outputs[index], [&](const float* each) { return scale * each[plant]; });
    response.outputs[index][index] -= rounding_of(tables, plant, responses[index], {});
    std::transform(by_boundary[plant], by_boundary[plant + 1], response.sums[index] + rows,
                   [scale](float output) { return scale * output; });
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

bool lean_on_contrary_lines(const LinearModel& model, std::span<const Correction::Cut> cuts,
                            std::span<const int> plants, std::span<const double> capacitor_doubts) {
  const ContraryLines& lines = model.tables().contrary_lines;
  const OwnPorts ports(model, cuts, {}, plants);
  const int fixed = ports.fixed_count();
  const int count = ports.count() - fixed;
  // The rows below the form pick the fixed inputs, so what is left of them is how those follow the plants.
  Matrix whole(ports.count() + fixed, ports.count());
  ports.write_own_outputs(whole.view());
  for (int input = 0; input < fixed; ++input) {
    whole[ports.count() + input][input] = 1;
  }
  const Matrix rest = schur_complement(whole, fixed);
  Matrix form(count, count);
  std::copy(rest[0], rest[count], form[0]);

  Matrix steps = ports.contrary_steps();
  const View<double> doubts = steps.view().part(fixed, 0, count, lines.rows());
  multiply_add(doubts, 1, transposed(rest.view().part(count, 0, fixed, count)).view(),
               steps.view().part(0, 0, fixed, lines.rows()));
  for (int plant = 0; plant < count; ++plant) {
    const auto scale = [row = doubts[plant]](int first, int end, double doubt) {
      std::transform(row + first, row + end, row + first,
                     [root = std::sqrt(doubt)](double step) { return root * step; });
    };
    scale(0, lines.capacitor_rows(), capacitor_doubts[plant]);
    scale(lines.capacitor_rows(), lines.rows(), batch::resistive_doubt);
  }
  multiply_add(form.view(), -1, doubts, transposed(doubts).view());
  return !is_positive_definite(form);
}

peer::PlantResponse held_plant_response(const LaneArea& area, std::span<const int> plants, double tie_weight,
                                        bool is_loose) {
  if (plants.empty()) {
    return {};
  }
  const double weight = tie_weight * (is_loose ? loose_weight : 1);
  return area.plant_responses.get(plants, weight, [&] { return response_of(area, plants, weight); });
}

void fail_where_limits_allow_several_states(const Owner& owner, const LinearModel& model, Attempts attempts) {
  JointTest test(owner, model);
  for (const auto& attempt : attempts) {
    if (attempt->closed_within_pu) {
      test.add(*attempt);
    }
  }
  test.fail_the_ambiguous();
}

}  // namespace tieline::solver
