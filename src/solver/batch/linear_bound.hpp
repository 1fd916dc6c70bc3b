#pragma once

// Most outages hardly disturb a distant area. It then proves that its linear response meets all that an evaluation
// would check, at a cost that depends on its ties and not on its buses. See remainder_form.hpp.

#include <vector>

#include "solver/algebra/matrix.hpp"
#include "solver/batch/remainder_form.hpp"

namespace tieline::solver {

class LaneArea;

class LinearBound {
 public:
  /// The questions that need no evaluation.
  struct Proved {
    std::vector<int> places;  ///< In ascending order. The rest has a column, or an entry, for each.
    Matrix flow_changes_pu;
    std::vector<double> reference_turns_rad;
  };

  /// The area has a live tie.
  explicit LinearBound(const LaneArea& area);

  /// `boundaries` and the equivalent's `predictions` have a column for each question, and those at `places` are
  /// tried. A pending flow counts `tie_weight` times.
  [[nodiscard]] Proved prove(const Matrix& boundaries, const Matrix& predictions, std::vector<int> places,
                             double tie_weight) const;
  /// The same for the *faint* ones, whose flows are also within `slip_pu` of the equivalent's prediction. That takes
  /// no product with it, and gives no flows.
  [[nodiscard]] Proved prove_faint(const Matrix& boundaries, std::span<const int> places, double tie_weight,
                                   double slip_pu) const;

  /// The factors are those of the true Jacobian, and exact enough for any proof.
  [[nodiscard]] bool is_accurate() const { return is_accurate_; }

 private:
  struct Half {
    double inverse_vm = 1;
    Complex flow;  ///< At the X-node, in the base solution, as is the mutual term.
    Complex inverse_mutual;
    double by_flow = 0;  ///< About what its own term adds to the form, for the square of a change of that flow.
  };

  /// The *inputs* are each X-node's angle less their mean and V0 ln(V / V0), the slack, and its part past zero.
  struct Inputs {
    Matrix values;
    std::vector<double> turns_rad;  ///< Those means.
  };

  /// The most by which a true tie flow differs from the prediction, where the ceiling is q^2 <= 1.
  struct Slip {
    double by_q = 0;
    double by_square = 0;
    double by_turn = 0;
  };

  void respond(const RemainderForm& form, int begin, int end, Matrix& rows, std::span<double, 2> by_slack);
  Matrix find_responses(const RemainderForm& form);
  void sort_close_limits(const RemainderForm& form, const Matrix& rows);
  void measure_base_solution();
  void bound_slip();
  void drop_the_hopeless(const Matrix& predictions, std::vector<int>& places) const;
  [[nodiscard]] Inputs inputs_of(const Matrix& boundaries) const;
  [[nodiscard]] double most_form(double tie_weight) const;
  [[nodiscard]] std::vector<double> ceilings_of(const Matrix& inputs) const;
  /// Or more, where that is small enough.
  [[nodiscard]] std::vector<double> forms_of(const Matrix& inputs, double tie_weight) const;
  /// The `forms` may be too high.
  [[nodiscard]] std::vector<int> within_bounds(const Matrix& inputs, std::vector<double> forms,
                                               double tie_weight) const;
  [[nodiscard]] std::vector<double> reference_turns(const Inputs& inputs, std::span<const int> places) const;
  [[nodiscard]] Matrix flow_changes(const Matrix& boundaries, const Matrix& inputs) const;

  const LaneArea& area_;
  bool is_accurate_;
  std::vector<Half> halves_;
  RemainderForm::Bounds slack_;
  Slip slip_;
  double most_by_slack_ = 0;     ///< The most that a unit of the slack turns a bus.
  double base_mismatch_pu_ = 0;  ///< The largest of the base solution's own.
  double base_pending_pu_ = 0;   ///< The most that those would move a tie flow.
  Matrix form_;                  ///< The remainder form, over the inputs, as are the rows of the next three.
  Matrix flows_;                 ///< To first order.
  Matrix reference_;             ///< The reference bus's angle; zero if it is elsewhere.
  Matrix close_;                 ///< The close limits, by their `least_forms_`.
  std::vector<RemainderForm::Bounds> bounds_;
  std::vector<double> ceiling_;      ///< A diagonal form that is nowhere less, by Gershgorin's theorem.
  std::vector<double> least_forms_;  ///< Below this value of the form, no input can reach the limit.
};

}  // namespace tieline::solver
