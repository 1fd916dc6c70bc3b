#pragma once

// A relief is a study with two more steps. Once its outage is solved, every center gives its tangent at that state,
// and the asker makes the transposed solve. Then it looks for a plan, and each trial is an ordinary study of its own.

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "solver/relief/solved_area.hpp"
#include "study/delegates.hpp"
#include "study/inputs.hpp"

namespace tieline::study {

/// For any thread. The outcome is of a study that is done.
solver::SolvedArea solved_area(std::shared_ptr<const solver::AreaSolver> solver, const Outcome& outcome,
                               const peer::ReliefState& state);

/// With the position that its element has in that model. Nothing if the model has no single one of that name.
std::optional<center::ReliefOrder> resolved(center::ReliefOrder order, const grid::Grid& model);

/// The asker's side, in one attempt.
class Relief {
 public:
  using Done = std::function<void(center::StudyOutcome)>;
  /// Has a study solved, and gives its outcome unless the attempt ends over it.
  using Solve = std::function<void(center::StudyOrder, Done)>;

  /// The delegates have just been sent the base. They must outlive this.
  Relief(round::SolveHost& host, Delegates& delegates, Order order, std::shared_ptr<const solver::AreaSolver> solver,
         Task lost);

  /// Each adds to the `relief` of the study's outcome. The first needs the delegates.
  void add_multipliers(center::StudyOutcome outcome, const Done& done);
  void add_plan(center::StudyOutcome outcome, const Solve& solve, const Done& done);

 private:
  struct Search;

  void find_multipliers(const Outcome& outcome, const Done& done);
  void search_on(const std::shared_ptr<Search>& search, Outcome trial);

  round::SolveHost& host_;
  const Scope& scope_;
  Order order_;
  std::shared_ptr<const solver::AreaSolver> solver_;
  Task lost_;
  Later<solver::PerCenter<peer::Tangents>> tangents_;
  std::shared_ptr<const solver::SolvedArea> area_;
};

}  // namespace tieline::study
