#include "solver/lanes/group.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace tieline::solver {
namespace {

constexpr int most_iterations = 40;
/// A case has failed when its residual has not fallen for this many iterations.
constexpr int patience = 6;
/// Below this share of a base voltage, the root found could be the low one. The general path decides.
constexpr double deepest_sag = 0.7;

/// The nodes whose equations some case changes.
std::vector<int> patched_nodes(const LaneArea& area, std::span<LaneCase* const> cases) {
  std::vector<int> nodes;
  for (const LaneCase* each : cases) {
    std::ranges::copy(area.ends_of(each->cut_lines), std::back_inserter(nodes));
    std::ranges::copy(each->dark, std::back_inserter(nodes));
    for (const int unit : each->change.units) {
      nodes.push_back(area.position_of(area.base->network.units[unit].bus));
    }
  }
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  return nodes;
}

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
        patched_(patched_nodes(area, cases)),
        state_(tables_, width_, static_cast<int>(patched_.size())),
        linear_(tables_, width_),
        history_{{tables_.node_count, width_}, {tables_.node_count, width_}},
        boundary_(rows_ + 1, width_) {
    for (int patch = 0; patch < std::ssize(patched_); ++patch) {
      state_.patch_of[patched_[patch]] = patch;
    }
    state_.in_base_mode.fill(1);
    for (int lane = 0; lane < count(); ++lane) {
      cases_[lane]->residual_pu.reset();
      cases_[lane]->correction.mark(state_, lane, 0);
      running_[lane] = 1;
    }
    best_.fill(std::numeric_limits<double>::infinity());
  }

  void solve() {
    if (is_owner()) {
      resume();
    } else {
      move_to_question();
    }
    for (iteration_ = 0; evaluate(); ++iteration_) {
      step();
    }
    conclude();
  }

 private:
  [[nodiscard]] int count() const { return static_cast<int>(cases_.size()); }
  [[nodiscard]] bool is_owner() const { return model_.surroundings() != nullptr; }
  [[nodiscard]] int x_position(int row) const { return tables_.bus_count + area_.live_ties[row / 2]; }
  [[nodiscard]] Complex voltage(int position, int lane) const {
    return {state_.voltages(position, 0, lane), state_.voltages(position, 1, lane)};
  }

  void set_voltage(int position, int lane, Complex value) {
    state_.voltages(position, 0, lane) = value.real();
    state_.voltages(position, 1, lane) = value.imag();
  }

  void start_at_base(int first_position) {
    for (int position = first_position; position < tables_.node_count; ++position) {
      std::fill_n(&state_.voltages(position, 0, 0), width_, tables_.voltages[position].base.real());
      std::fill_n(&state_.voltages(position, 1, 0), width_, tables_.voltages[position].base.imag());
    }
    state_.slacks.fill(area_.base->state.slack);
  }

  /// Puts a lane's X-nodes and slack at its column of `boundary_`.
  void place_boundary(int lane) {
    const State& base = area_.base->state;
    for (int row = 0; row < rows_; row += 2) {
      const int node = x_position(row);
      set_voltage(node, lane,
                  std::polar(base.vm[node] + boundary_[row + 1][lane], base.va[node] + boundary_[row][lane]));
    }
    state_.slacks[lane] = base.slack + boundary_[rows_][lane];
  }

  void resume() {
    start_at_base(0);
    for (int lane = 0; lane < count(); ++lane) {
      for (int row = 0; row <= rows_; ++row) {
        boundary_[row][lane] = cases_[lane]->boundary[row];
      }
      place_boundary(lane);
    }
    for (int bus = 0; bus < std::ssize(cases_.front()->resume); ++bus) {
      for (int lane = 0; lane < count(); ++lane) {
        set_voltage(bus, lane, tables_.voltages[bus].base + Complex(cases_[lane]->resume[bus]));
      }
    }
  }

  /// The first step of a held area. A common turn of its X-nodes changes no flow, so it is left out, which keeps the
  /// single-precision step small.
  void move_to_question() {
    for (int lane = 0; lane < count(); ++lane) {
      const LaneCase& each = *cases_[lane];
      for (int row = 0; row < rows_; row += 2) {
        turns_[lane] += each.boundary[row] * 2 / rows_;
      }
      for (int row = 0; row <= rows_; ++row) {
        boundary_[row][lane] = each.boundary[row] - (row % 2 == 0 && row < rows_ ? turns_[lane] : 0);
      }
    }
    const bool unchanged = patched_.empty();
    start_at_base(unchanged ? tables_.bus_count : 0);
    if (unchanged) {
      for (int plant = 0; plant < std::ssize(tables_.regulators); ++plant) {
        std::fill_n(&state_.regulators(plant, 0, 0), width_, 0.0);
        std::fill_n(&state_.regulators(plant, 1, 0), width_, tables_.regulators[plant].base_output);
      }
    } else {
      evaluate_equations();
    }
    solve_step(boundary_, unchanged);
    kernels_.advance(tables_, linear_, running_, true, state_);
    for (int lane = 0; lane < count(); ++lane) {
      place_boundary(lane);
    }
  }

  /// Takes each lane's lost lines and units back out of the base equations.
  void write_patches() {
    const Network& network = area_.base->network;
    const auto add = [this](int position, int lane, Complex power) {
      state_.patches(state_.patch_of[position], 0, lane) += power.real();
      state_.patches(state_.patch_of[position], 1, lane) += power.imag();
    };
    state_.patches.fill(0);
    for (int patch = 0; patch < std::ssize(patched_); ++patch) {
      std::fill_n(&state_.patches(patch, 2, 0), width_, 1.0);
    }
    for (int lane = 0; lane < count(); ++lane) {
      for (const int index : cases_[lane]->cut_lines) {
        const Line& line = network.lines[index];
        const int from = area_.position_of(line.from);
        const int to = area_.position_of(line.to);
        add(from, lane, -end_flow(line.y_ff, line.y_ft, voltage(from, lane), voltage(to, lane)).power);
        add(to, lane, -end_flow(line.y_tt, line.y_tf, voltage(to, lane), voltage(from, lane)).power);
      }
      for (const int index : cases_[lane]->change.units) {
        if (const Unit& unit = network.units[index]; unit.running) {
          const double q = network.buses[unit.bus].plant.regulates ? 0 : unit.scheduled.imag();
          add(area_.position_of(unit.bus), lane, {unit.scheduled.real() + unit.move(state_.slacks[lane]), q});
        }
      }
      for (const int position : cases_[lane]->dark) {
        state_.patches(state_.patch_of[position], 2, lane) = 0;
      }
    }
  }

  [[nodiscard]] double flow_change(int row, int lane) const {
    return state_.flows(area_.live_ties[row / 2], row % 2, lane) - area_.base_flows_pu[row];
  }

  PerLane<double> evaluate_equations() {
    write_patches();
    PerLane<double> worst = kernels_.evaluate(tables_, state_, linear_);
    std::fill_n(&linear_.sides(tables_.bus_count, 0, 0), (tables_.node_count - tables_.bus_count) * 2 * width_, 0.0F);
    if (is_owner()) {
      Matrix outside(rows_, width_);
      multiply_add(outside.view(), 1, model_.surroundings()->jacobian.view(), boundary_.view());
      for (int lane = 0; lane < count(); ++lane) {
        const LaneCase& each = *cases_[lane];
        const bool has_dead_ties = !each.dark.empty() && each.dark.back() >= tables_.bus_count;
        for (int row = 0; row < rows_; ++row) {
          if (!has_dead_ties || !each.is_dark(x_position(row))) {
            const double side = each.surroundings_side[row] - outside[row][lane] - flow_change(row, lane);
            linear_.sides(x_position(row), row % 2, lane) = static_cast<float>(side);
            worst[lane] = std::max(worst[lane], std::abs(side));
          }
        }
      }
    }
    return worst;
  }

  /// Whether any lane goes on.
  bool evaluate() {
    const PerLane<double> worst = evaluate_equations();
    for (int lane = 0; lane < count(); ++lane) {
      if (running_[lane] == 0) {
        continue;
      }
      LaneCase& each = *cases_[lane];
      const double residual = std::max(worst[lane], each.correction.worst_error(state_, lane));
      if (residual < best_[lane]) {
        best_[lane] = residual;
        best_at_[lane] = iteration_;
      }
      if (residual < each.tolerance_pu) {
        each.residual_pu = residual;
      }
      if (each.residual_pu || !std::isfinite(residual) || iteration_ == most_iterations ||
          iteration_ - best_at_[lane] == patience) {
        running_[lane] = 0;
      }
    }
    return std::ranges::count(running_, 1.0) > 0;
  }

  void solve_step(const Matrix& boundary_step, bool no_sides) {
    model_.solve(linear_, boundary_step, no_sides);
    const PerLane<float> beyond = kernels_.predict(tables_, &state_, linear_);
    std::vector<int> corrected;
    for (int lane = 0; lane < count(); ++lane) {
      Correction& correction = cases_[lane]->correction;
      if (running_[lane] != 0 && (!correction.empty() || beyond[lane] > Correction::switch_margin_pu)) {
        correction.mark(state_, lane, 1);
        correction.begin(state_, linear_, lane);
        corrected.push_back(lane);
      }
    }
    if (corrected.empty()) {
      return;
    }

    // The lanes go in step, so that the responses they lack are computed together.
    for (std::vector<int> unsettled = corrected; !unsettled.empty();) {
      std::vector<Row> wanted;
      for (const int lane : unsettled) {
        cases_[lane]->correction.list_wanted(wanted);
      }
      const std::vector<const float*> found = model_.responses(wanted);
      std::span<const float* const> responses = found;
      for (const int lane : unsettled) {
        cases_[lane]->correction.take(responses);
      }
      std::erase_if(unsettled, [this](int lane) { return cases_[lane]->correction.solve(); });
    }
    if (no_sides) {
      linear_.sides.fill(0);
    }
    for (const int lane : corrected) {
      cases_[lane]->correction.finish(linear_, lane);
      cases_[lane]->correction.mark(state_, lane, 0);
    }
    model_.solve(linear_, boundary_step);
  }

  void step() {
    solve_step(Matrix(rows_ + 1, width_), false);
    // The first steps carry the outage itself, and say little about the slow error that is left after them.
    const int first_mixed = is_owner() ? 2 : 3;
    if (iteration_ >= first_mixed - 1) {
      PerLane<float> mixing{};
      std::ranges::copy(running_, mixing.begin());
      const PerLane<float> factors = kernels_.accelerate(tables_, linear_, history_, mixing, iteration_ < first_mixed);
      for (int lane = 0; lane < count(); ++lane) {
        const float proposed = linear_.slack_steps[lane];
        linear_.slack_steps[lane] -= factors[lane] * (slack_taken_[lane] + proposed - slack_proposed_[lane]);
        slack_proposed_[lane] = proposed;
        slack_taken_[lane] = linear_.slack_steps[lane];
      }
    }
    kernels_.advance(tables_, linear_, running_, false, state_);
    for (int lane = 0; is_owner() && lane < count(); ++lane) {
      if (running_[lane] != 0) {
        move_boundary(lane);
      }
    }
  }

  void move_boundary(int lane) {
    std::vector<double>& boundary = cases_[lane]->boundary;
    for (int row = 0; row < rows_; ++row) {
      boundary[row] += linear_.steps(x_position(row), row % 2, lane);
    }
    boundary.back() += linear_.slack_steps[lane];
    if (!encodable(boundary)) {
      running_[lane] = 0;
      return;
    }
    grid_.round(boundary);
    for (int row = 0; row <= rows_; ++row) {
      boundary_[row][lane] = boundary[row];
    }
    place_boundary(lane);
  }

  void conclude() {
    std::vector<Excess> found;
    const PerLane<double> lowest = kernels_.scan(tables_, state_, found);
    for (int lane = 0; lane < count(); ++lane) {
      LaneCase& each = *cases_[lane];
      each.violations.clear();
      each.flow_changes_pu.resize(rows_);
      for (int row = 0; row < rows_; ++row) {
        each.flow_changes_pu[row] = flow_change(row, lane);
      }
      if (!(lowest[lane] > deepest_sag * deepest_sag) || !encodable(each.flow_changes_pu)) {
        each.residual_pu.reset();
      }
      if (const auto reference = area_.base->reference) {
        const int position = area_.position_of(*reference);
        each.reference_turn_rad = turns_[lane] + std::arg(voltage(position, lane) / tables_.voltages[position].base);
      }
      each.resume.resize(is_owner() ? tables_.bus_count : 0);
    }
    for (const Excess& excess : found) {
      if (excess.lane < count() && cases_[excess.lane]->residual_pu) {
        add_violation(excess, *cases_[excess.lane]);
      }
    }
    for (int bus = 0; is_owner() && bus < tables_.bus_count; ++bus) {
      for (int lane = 0; lane < count(); ++lane) {
        cases_[lane]->resume[bus] = voltage(bus, lane) - tables_.voltages[bus].base;
      }
    }
  }

  void add_violation(const Excess& excess, LaneCase& each) const {
    const bool is_flow = excess.kind == center::VIOLATION_KIND_FLOW;
    const int position = is_flow ? area_.position_of(area_.base->network.lines[excess.index].from) : excess.index;
    if (each.is_dark(position) || (is_flow && std::ranges::count(each.cut_lines, excess.index) > 0)) {
      return;
    }
    center::Violation& violation = each.violations.emplace_back();
    violation.set_kind(excess.kind);
    violation.set_index(is_flow ? excess.index : area_.base->factors.pattern().node_at(position));
    violation.set_value_pu(std::sqrt(excess.squared));
  }

  const LaneArea& area_;
  const Tables& tables_;
  const LinearModel& model_;
  const VoltageGrid& grid_;
  std::span<LaneCase* const> cases_;
  int width_;
  const Kernels& kernels_;
  int rows_;  ///< Of a boundary, without the slack's.
  std::vector<int> patched_;
  StateLanes state_;
  LinearLanes linear_;
  History history_;
  Matrix boundary_;  ///< A column for each lane, less its turn.
  PerLane<double> turns_{};
  PerLane<double> running_{};  ///< 1 or 0.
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
