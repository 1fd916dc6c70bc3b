#include "solver/lanes/group.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "solver/lanes/overlay.hpp"

namespace tieline::solver {
namespace {

constexpr int most_iterations = 40;
/// A case has failed when its residual has not fallen for this many iterations.
constexpr int patience = 6;

class Group {
 public:
  Group(const LaneArea& area, const LinearModel& model, const VoltageGrid& grid, std::span<LaneCase* const> cases)
      : area_(area),
        tables_(area.tables),
        model_(model),
        grid_(grid),
        cases_(cases),
        width_(width_for(cases.size())),
        kernels_(kernels_for(width_)),
        rows_(static_cast<int>(area.base_flows_pu.size())),
        voltages_(std::make_shared<Voltages>(tables_, width_)),
        equations_(overlay(area, cases)),
        linear_(tables_, width_),
        boundary_(rows_ + 1, width_) {
    for (int lane = 0; lane < count(); ++lane) {
      cases_[lane]->residual_pu.reset();
      moving_[lane] = 1;
    }
    best_.fill(std::numeric_limits<double>::infinity());
  }

  void solve() {
    const bool from_base = cases_.front()->last_group == nullptr;
    std::vector<Side> sides = from_base ? start_at_base() : resume();
    for (; std::ranges::count(moving_, 1.0F) > 0; ++iteration_) {
      choose_step(std::exchange(sides, {}));
      write_patches(area_, cases_, equations_);
      found_.clear();
      judge(kernels_.sweep(tables_, moving_, from_base && iteration_ == 0, *voltages_, equations_, linear_, found_));
    }
    conclude();
  }

 private:
  [[nodiscard]] int count() const { return static_cast<int>(cases_.size()); }
  [[nodiscard]] bool is_owner() const { return model_.surroundings() != nullptr; }
  [[nodiscard]] int tie_of(int row) const { return area_.live_ties[row / 2]; }
  float& border_step(int row, int lane) {
    return row < rows_ ? linear_.halfway(tables_.bus_count + tie_of(row), row % 2, lane) : linear_.slack_steps[lane];
  }

  /// Where a solve starts, the interior is in balance but for the outage, so the first step needs no sweep. Gives its
  /// sides.
  std::vector<Side> start_at_base() {
    for (int plant = 0; plant < std::ssize(tables_.regulators); ++plant) {
      std::fill_n(&voltages_->regulators(plant, 0, 0), width_, 0.0);
      std::fill_n(&voltages_->regulators(plant, 1, 0), width_, tables_.regulators[plant].base_output);
    }
    start_boundary();
    return lost_generation(area_, cases_);
  }

  std::vector<Side> resume() {
    PerLane<const LaneCase*> sources{};
    for (int lane = 0; lane < width_; ++lane) {
      sources[lane] = cases_[std::min(lane, count() - 1)];
    }
    for (const auto member : {&Voltages::buses, &Voltages::regulators}) {
      PerLane<std::pair<const LaneArray<double, 2>*, int>> columns{};
      for (int lane = 0; lane < width_; ++lane) {
        columns[lane] = {&(*sources[lane]->last_group.*member), sources[lane]->last_lane};
      }
      (*voltages_.*member).gather(columns);
    }
    start_boundary();
    return {};
  }

  void start_boundary() {
    linear_.halfway.fill(0);
    equations_.slacks.fill(area_.base->state.slack);
    for (int tie = 0; tie < tables_.tie_count(); ++tie) {
      const Complex voltage = tables_.vertices[tables_.bus_count + tie].voltage;
      std::fill_n(&equations_.stacked_voltages(tie, 0, 0), width_, voltage.real());
      std::fill_n(&equations_.stacked_voltages(tie, 1, 0), width_, voltage.imag());
    }
    for (int lane = 0; lane < count(); ++lane) {
      // A common turn of a held area's X-nodes changes no flow. Leaving it out keeps the single-precision step small.
      for (int row = 0; !is_owner() && row < rows_; row += 2) {
        turns_[lane] += cases_[lane]->boundary[row] * 2 / rows_;
      }
      place_boundary(lane);
      for (int row = 0; !is_owner() && row <= rows_; ++row) {
        border_step(row, lane) = static_cast<float>(boundary_[row][lane]);
      }
    }
    if (is_owner()) {
      add_border_sides({});
    }
  }

  /// Puts a lane's X-nodes and slack where its case says.
  void place_boundary(int lane) {
    const State& base = area_.base->state;
    const std::vector<double>& boundary = cases_[lane]->boundary;
    for (int row = 0; row < rows_; row += 2) {
      const Node node = tables_.bus_count + tie_of(row);
      boundary_[row][lane] = boundary[row] - turns_[lane];
      boundary_[row + 1][lane] = boundary[row + 1];
      const Complex voltage =
          (base.vm[node] + boundary[row + 1]) * std::polar(1.0, base.va[node] + boundary_[row][lane]);
      equations_.stacked_voltages(tie_of(row), 0, lane) = voltage.real();
      equations_.stacked_voltages(tie_of(row), 1, lane) = voltage.imag();
    }
    boundary_[rows_][lane] = boundary.back();
    equations_.slacks[lane] = base.slack + boundary.back();
  }

  void read_flows(int lane) {
    LaneCase& each = *cases_[lane];
    const auto phasor = [lane](const LaneArray<double, 2>& array, int tie) {
      return Complex(array(tie, 0, lane), array(tie, 1, lane));
    };
    for (int row = 0; row < rows_; row += 2) {
      const Complex flow = each.is_dark(tables_.bus_count + tie_of(row))
                               ? 0
                               : phasor(equations_.stacked_voltages, tie_of(row)) *
                                     std::conj(phasor(equations_.stacked_currents, tie_of(row)));
      each.flow_changes_pu[row] = flow.real() - area_.base_flows_pu[row];
      each.flow_changes_pu[row + 1] = flow.imag() - area_.base_flows_pu[row + 1];
    }
  }

  /// How far the remaining residuals would still move a tie flow. Near a series resonance that is far more than they
  /// are.
  [[nodiscard]] double pending_flow_pu(int lane) const {
    float largest = 0;
    for (int row = 0; row < rows_; ++row) {
      if (!cases_[lane]->is_dark(tables_.bus_count + tie_of(row))) {
        largest = std::max(largest, std::abs(linear_.stacked_sides(tie_of(row), row % 2, lane)));
      }
    }
    return largest;
  }

  /// An owner's X-nodes have equations too: its flows must cancel those of its surroundings.
  /// Gives the worse of their residuals and `worst`.
  PerLane<double> add_border_sides(PerLane<double> worst) {
    Matrix outside(rows_, width_);
    multiply_add(outside.view(), 1, model_.surroundings()->jacobian.view(), boundary_.view());
    for (int lane = 0; lane < count(); ++lane) {
      const LaneCase& each = *cases_[lane];
      for (int row = 0; moving_[lane] != 0 && row < rows_; ++row) {
        if (!each.is_dark(tables_.bus_count + tie_of(row))) {
          const double side = each.surroundings_side[row] - outside[row][lane] - each.flow_changes_pu[row];
          linear_.stacked_sides(tie_of(row), row % 2, lane) += static_cast<float>(side);
          worst[lane] = std::max(worst[lane], std::abs(side));
        }
      }
    }
    return worst;
  }

  void judge(PerLane<double> worst) {
    for (int lane = 0; lane < count(); ++lane) {
      if (moving_[lane] != 0) {
        read_flows(lane);
        worst[lane] = std::max(worst[lane], pending_flow_pu(lane) * interior_tolerance_pu / tie_tolerance_pu);
      }
    }
    if (is_owner()) {
      worst = add_border_sides(worst);
    }
    for (int lane = 0; lane < count(); ++lane) {
      if (moving_[lane] == 0) {
        continue;
      }
      LaneCase& each = *cases_[lane];
      const double residual = std::max(worst[lane], each.correction.worst_error(*voltages_, lane));
      if (residual < best_[lane]) {
        best_[lane] = residual;
        best_at_[lane] = iteration_;
      }
      if (residual < interior_tolerance_pu && encodable(each.flow_changes_pu)) {
        each.residual_pu = residual;
      }
      if (each.residual_pu || !std::isfinite(residual) || iteration_ == most_iterations ||
          iteration_ - best_at_[lane] == patience) {
        moving_[lane] = 0;
      }
    }
    std::fill_n(&linear_.halfway(tables_.bus_count, 0, 0), tables_.tie_count() * 2 * width_, 0.0F);
    linear_.slack_steps = {};
  }

  void choose_step(std::vector<Side> sides) {
    model_.add_step(std::move(sides), linear_);
    // The first step has looked ahead for limits. A second that only mends its curvature rarely meets a new one.
    const auto needs_correction = [](const LaneCase* each) { return !each->correction.empty(); };
    if (iteration_ != 1 || std::ranges::any_of(cases_, needs_correction)) {
      correct_step(model_, cases_, moving_, *voltages_, equations_, linear_);
    }
    // The first steps carry the outage itself, and say little about the slow error that is left after them.
    const int first_mixed = is_owner() ? 2 : 4;
    if (iteration_ >= first_mixed - 1) {
      accelerate();
    }
    for (int lane = 0; is_owner() && lane < count(); ++lane) {
      if (moving_[lane] != 0) {
        move_boundary(lane);
      }
    }
  }

  void accelerate() {
    const bool first = !history_;
    if (first) {
      history_.emplace(LaneArray<float, 2>(tables_.node_count, width_),
                       LaneArray<float, 2>(tables_.node_count, width_));
    }
    const PerLane<float> factors = kernels_.accelerate(tables_, linear_, *history_, moving_, first);
    for (int lane = 0; lane < count(); ++lane) {
      const float proposed = linear_.slack_steps[lane];
      linear_.slack_steps[lane] -= factors[lane] * (slack_taken_[lane] + proposed - slack_proposed_[lane]);
      slack_proposed_[lane] = proposed;
      slack_taken_[lane] = linear_.slack_steps[lane];
    }
  }

  void move_boundary(int lane) {
    std::vector<double>& boundary = cases_[lane]->boundary;
    for (int row = 0; row <= rows_; ++row) {
      boundary[row] += border_step(row, lane);
    }
    if (encodable(boundary)) {
      grid_.round(boundary);
      place_boundary(lane);
    } else {
      moving_[lane] = 0;
    }
  }

  /// A lane that has stopped keeps its voltages, so the last sweep's findings hold for all.
  void conclude() {
    for (int lane = 0; lane < count(); ++lane) {
      LaneCase& each = *cases_[lane];
      each.violations.clear();
      each.flow_sketch = sketch_of(each.flow_changes_pu);
      // With nothing left to hold a voltage, the root found could be the low one. The general path decides.
      if (each.correction.loses_all_control()) {
        each.residual_pu.reset();
      }
      if (const auto reference = area_.base->reference) {
        const int bus = area_.position_of(*reference);
        const Complex voltage(voltages_->buses(bus, 0, lane), voltages_->buses(bus, 1, lane));
        each.reference_turn_rad = turns_[lane] + std::arg(voltage / tables_.vertices[bus].voltage);
      }
      each.last_group = is_owner() ? voltages_ : nullptr;
      each.last_lane = lane;
    }
    for (const Excess& excess : found_) {
      if (excess.lane < count() && cases_[excess.lane]->residual_pu) {
        cases_[excess.lane]->note(area_, excess);
      }
    }
  }

  const LaneArea& area_;
  const Tables& tables_;
  const LinearModel& model_;
  const VoltageGrid& grid_;
  std::span<LaneCase* const> cases_;
  int width_;
  const Kernels& kernels_;
  int rows_;  ///< Of a boundary, without the slack's.
  std::shared_ptr<Voltages> voltages_;
  EquationLanes equations_;
  LinearLanes linear_;
  std::optional<History> history_;
  std::vector<Excess> found_;
  Matrix boundary_;  ///< A column for each lane, less its turn.
  PerLane<double> turns_{};
  PerLane<float> moving_{};  ///< 1 or 0.
  PerLane<double> best_{};
  PerLane<int> best_at_{};
  PerLane<float> slack_proposed_{};
  PerLane<float> slack_taken_{};
  int iteration_ = 0;
};

}  // namespace

void solve_in_lanes(const LaneArea& area, const LinearModel& model, const VoltageGrid& grid,
                    std::span<LaneCase* const> cases) {
  while (!cases.empty()) {
    const std::size_t count = std::min<std::size_t>(cases.size(), most_lanes);
    Group(area, model, grid, cases.last(count)).solve();
    cases = cases.first(cases.size() - count);
  }
}

}  // namespace tieline::solver
