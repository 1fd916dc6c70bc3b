#pragma once

// One outage's low-rank correction to the base factors, with its reactive limits.
//
// The base factors give a step d0 that ignores the outage's change to the Jacobian. The true step is d0 plus the
// responses to a few extra sides w:
//
//   - at each end of a lost line, w cancels the power that the factors send through the line: w = J_line d;
//   - at each regulator that has left its base mode, w moves its input until its own mode's equation holds.
//
// Those equations are small and dense. Solving them predicts every regulator's output, so limits are switched here,
// in the linear model, until none wants to switch: they settle during the same iterations as the voltages.

#include <vector>

#include "solver/algebra/dense.hpp"
#include "solver/batch/linear_model.hpp"

namespace tieline::solver {

class Correction {
 public:
  /// A regulator for which the base mode, or the base plant, no longer holds. Its targets are on the scale of
  /// Tables::Regulator.
  struct Switch {
    int plant = 0;
    Mode mode{};
    double held = 0;
    double q_min = 0;
    double q_max = 0;
    bool altered = false;  ///< It has lost a unit.
    double input = 0;      ///< After the step d0.
    const float* response = nullptr;

    [[nodiscard]] bool has_moved_set_point() const { return altered && held != 0 && q_min < q_max; }
  };

  /// One equation of a lost line.
  struct Cut {
    Row row{};
    int far = 0;
    int near_place = 0;
    int far_place = 0;
    std::array<double, 4> by_step{};  ///< Angle and magnitude at the near end, then at the far one.
    double base_flow = 0;             ///< The first step takes this out too.
    int holding_plant = -1;           ///< Set where the row is not in the factors, and only that output changes.
    double start = 0;                 ///< J_line d0.
    const float* response = nullptr;
    const ContraryLines::Entry* contrary = nullptr;  ///< Set at the `from` end of such a line.

    /// J_line d.
    [[nodiscard]] double flow_of(const LinearLanes& linear, int lane) const;
    [[nodiscard]] double flow_of(const float* step, std::ptrdiff_t stride = 1) const;  ///< For a response.
  };

  /// What one `solve` predicts. The lanes take turns with it.
  struct Workspace {
    std::vector<float> outputs;
    std::vector<int> outside;  ///< The regulators whose outputs pass a bound.
  };

  Correction(const BaseSolution& base, const LinearModel& model);

  /// Takes a line out of the equations at its `near` end. `contrary` may be null.
  void cut(int near, int far, const EndFlow& flow, const ContraryLines::Entry* contrary = nullptr);
  /// Gives the bus at `near` more reactive power: `at_once`, and `by_far` times the steps of the magnitude at `far`.
  void add_reactive(int near, double at_once, int far, double by_far);
  /// Gives a regulator what is left of its plant.
  void alter(int plant, const Plant& rest);
  /// Leaves a dark regulator out of everything.
  void ignore(int plant);
  /// For a case that has lost nothing: takes the modes with which another on the same model has ended.
  void set_switches(std::vector<Switch> switches);
  /// A plant then switches once it is past this share of the usual margin.
  void narrow_margin(double share) { margin_pu_ = share * tables_.switch_margin_pu; }
  [[nodiscard]] double margin_pu() const { return margin_pu_; }
  /// The next step starts from the base solution.
  void return_to_base() { from_base_ = true; }

  [[nodiscard]] bool empty() const { return cuts_.empty() && switches_.empty(); }
  [[nodiscard]] const std::vector<Switch>& switches() const { return switches_; }
  [[nodiscard]] std::span<const Cut> cuts() const { return cuts_; }
  /// The regulators that any step has taken out of their base modes, and that can still hold a voltage.
  [[nodiscard]] std::vector<int> ever_switched() const;
  /// Counts a regulator among those, unless it is dark or has no range.
  void note_near_switch(int plant);
  /// Those that held one in the base case, and have no reactive range left.
  [[nodiscard]] std::vector<int> lost_regulators() const;
  /// Some bus held its voltage in the base case, and none does now.
  [[nodiscard]] bool loses_all_control() const;
  /// The sum of Regulator::support over the plants that no longer hold their voltages.
  [[nodiscard]] double lost_support() const;
  /// Whether the first or the last step's Jacobian had a determinant of the other sign than the base case's.
  [[nodiscard]] bool is_past_fold() const { return is_past_fold_ || began_past_fold_.value_or(false); }
  /// So many plants have switched, past a fold or for so long, that it has given up and corrects no more.
  [[nodiscard]] bool is_exhausted() const { return is_exhausted_; }
  /// Writes this lane of `in_base_mode`, for the regulators that it answers for.
  void mark(EquationLanes& equations, int lane, float in_base_mode) const;
  /// How far a regulator is from meeting its mode's equation and rule.
  static double error_of(const Switch& change, double voltage, double q);
  /// The worst error of those regulators at the evaluated state.
  [[nodiscard]] double worst_error(const Voltages& state, int lane) const;
  /// Kernels::predict knows nothing of a lost line at a bus that holds its voltage. This adds it, for the last step.
  void take_cuts_from_outputs(LinearLanes& linear, int lane) const;

  /// Reads d0, which must stay in `linear`. Then, until `solve` says that the modes have settled: `list_wanted`, `take`
  /// the responses, `solve`.
  void begin(const Voltages& state, const LinearLanes& linear, int lane);
  void list_wanted(std::vector<Row>& rows) const;
  /// Takes from the front of `responses`, in the order of `list_wanted`.
  void take(std::span<const float* const>& responses);
  bool solve(Workspace& workspace);
  /// Adds w to the sides.
  void finish(int lane, std::vector<Side>& sides);

  /// Before any solve, and after `take`: how far the lost lines alone move the voltages at their ends, to first order.
  [[nodiscard]] double strain();
  /// After `strain` or a solve: by how much more than in the base case a unit of power at a lost line's end moves any
  /// of these watched positions. That bounds how much weaker the outage leaves them.
  [[nodiscard]] double added_impedance_pu(std::span<const int> positions);
  /// The part of their stiffness that the lost lines leave the magnitudes, over the part that they leave the angles. In
  /// a passive network that is 1, and plants raise it. The case has been solved, and has no dark bus.
  [[nodiscard]] double voltage_stiffness_kept() const;
  /// After a solve: the capacitors' E of contrary_lines.hpp for the step that the lost lines alone cause, over the
  /// product of their powers with that step. It is the part of the way round them that capacitors make up.
  [[nodiscard]] double capacitor_share();
  /// How many modes several lost lines have turned round. Two such modes leave every determinant its sign.
  [[nodiscard]] int count_reversed_modes() const;
  /// How many of those the angles have by themselves.
  [[nodiscard]] int count_reversed_angles() const;

  /// After a solve: adds the w that corrects any further small step in `linear`, with the modes as they are.
  void respond(const LinearLanes& linear, int lane, std::vector<Side>& sides);
  /// The last w.
  [[nodiscard]] std::span<const float> last_weights() const { return weights_; }

 private:
  [[nodiscard]] Switch switch_of(int plant, const Plant& limits) const;
  [[nodiscard]] bool fixes_input(const Switch& change) const;
  [[nodiscard]] std::pair<double, double> voltage_and_q(const Switch& change, double input, double output) const;
  static double target(const Switch& change);
  void note_switch(const Switch& change);
  void factor();
  void factor_if_due();
  void add_weights(int lane, std::vector<Side>& sides) const;
  bool stop_powerless_group(const Workspace& workspace);
  [[nodiscard]] bool cuts_path_of(int plant) const;
  bool switch_modes(const Workspace& workspace);

  const BaseSolution& base_;
  const LinearModel& model_;
  const Tables& tables_;
  double margin_pu_ = tables_.switch_margin_pu;
  std::vector<Cut> cuts_;
  std::vector<Switch> switches_;
  std::vector<int> ever_switched_;
  std::vector<int> ignored_;
  std::vector<std::vector<float>> direct_responses_;

  std::optional<DenseLu> factors_;
  std::vector<const float*> responses_;  ///< Of the cuts, then the switches, as are the `weights_`.
  std::vector<float> weights_;
  const float* start_ = nullptr;  ///< The outputs after d0.
  bool from_base_ = true;
  bool is_past_fold_ = false;
  std::optional<bool> began_past_fold_;
  bool is_exhausted_ = false;
  bool is_first_round_ = true;
  int rounds_ = 0;
  double dense_work_ = 0;
};

/// Adds `weight` times the first rows of ContraryLines::measure for a response, without the lines that are cut.
void add_contrary_steps(const LinearModel& model, std::span<const Correction::Cut> cuts, const float* response,
                        double weight, std::span<double> steps);

}  // namespace tieline::solver
