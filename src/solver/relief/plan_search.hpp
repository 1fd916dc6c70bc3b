#pragma once

// The search for a plan. A linear program proposes moves, an AC solve of the whole network tries them, and the next
// program is posed at that solution. Only this area is linearised again: the others' first tangents steer well enough.
// Before each trial the same search runs at home, on rehearsals, and only its best moves are tried. What the search
// gives has always been solved.

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "solver/relief/proposal.hpp"

namespace tieline::solver {

class PlanSearch {
 public:
  /// `find_multipliers` has found some for these.
  PlanSearch(const SolvedArea& area, const center::ReliefOrder& order, PerCenter<peer::Tangents> others);

  /// Does a part of the work of `next`, so that the caller can pause in between. False once none is left.
  bool prepare();
  /// The readings to try next, on top of the study's own. Nothing once the search has ended.
  [[nodiscard]] std::optional<grid::Snapshot> next();
  /// The study with those. It is unset if its base case has no solution.
  void take(const std::optional<SolvedArea>& trial);

  /// Of the best trial, like the next.
  [[nodiscard]] grid::Snapshot readings() const { return readings_of(course_.best.moves); }
  /// Without its `changes`.
  [[nodiscard]] center::ReliefPlan plan() const;

 private:
  struct State {
    LinearIsland island;
    std::vector<Limit> limits;
    std::vector<const Limit*> relieved;
    bool has_joined = false;
  };
  /// The relieved state. After an outage the base case follows, and then its other stage if that was solved.
  using States = std::vector<State>;
  /// Of the limits of one name, the nearest.
  struct Standing {
    double measure = 0;
    double excess = 0;
  };
  using Standings = std::map<Limit::Name, Standing>;

  using Obstacles = std::vector<std::vector<Limit::Name>>;

  struct Trial {
    std::vector<double> moves;
    double cost = 0;
    double excess = 0;      ///< Of the relieved element.
    double new_excess = 0;  ///< In all.
    center::ReliefPlan plan;
    std::shared_ptr<const std::vector<Standings>> standings;
  };

  /// Where a search stands, by trials or by rehearsals.
  struct Course {
    std::shared_ptr<States> states;  ///< Of `last`.
    Trial last;                      ///< That had a solution.
    Trial best;
    std::vector<std::vector<double>> tried;
    int setbacks = 0;     ///< Trials that passed other limits.
    int overreaches = 0;  ///< Trials that gained nothing on the one before.
    double budget = std::numeric_limits<double>::infinity();
    double doubt = 0;  ///< So far inside its limit must the relieved element be.

    [[nodiscard]] bool cures(const Trial& trial) const { return trial.excess + doubt <= 0 && trial.new_excess == 0; }
  };

  /// Those before one trial.
  struct Rehearsals {
    Course course;
    std::optional<std::vector<double>> first;  ///< The proposal that they began with.
    std::optional<std::vector<double>> next;
    Obstacles obstacles;
    int count = 0;
    bool has_failed = false;

    [[nodiscard]] bool go_on() const { return next && !has_failed && count < relief::most_rehearsals; }
  };

  [[nodiscard]] States states_of(const SolvedArea& area) const;
  void find_limits(States& states) const;
  /// Empty if some state was not found.
  [[nodiscard]] States rehearsed(const Course& course, std::span<const double> moves) const;
  [[nodiscard]] bool has_come_true() const;
  void begin_rehearsals();
  /// Nothing if the search has ended. `obstacles` are set if a program was solved.
  [[nodiscard]] std::optional<std::vector<double>> proposed(const Course& course, Obstacles& obstacles) const;
  [[nodiscard]] bool is_worth_a_trial(const Course& course, double excess, std::span<const double> moves) const;
  /// Takes the states after the last moves that were tried. False if those went too far.
  bool advance(Course& course, States states) const;
  [[nodiscard]] center::ReliefPlan::Setback harm_in(const SolvedArea& trial, const States& states) const;
  /// Of a search that has not cured.
  void explain(center::ReliefPlan& plan) const;
  void join(States& states) const;
  [[nodiscard]] static Standings standings_of(const State& state);
  [[nodiscard]] Trial judged(const States& states, std::vector<double> moves) const;
  [[nodiscard]] bool is_better(const Course& course, const Trial& trial) const;
  [[nodiscard]] std::vector<PlanTerms> conditions(const Course& course, double margin_share) const;
  [[nodiscard]] std::vector<double> rounded(std::vector<double> moves) const;
  [[nodiscard]] bool moves_units(std::span<const double> moves) const;
  [[nodiscard]] double cost_of(std::span<const double> moves) const;
  [[nodiscard]] grid::Snapshot readings_of(std::span<const double> moves) const;

  Element element_;
  std::uint32_t island_;
  PerCenter<peer::Tangents> others_;
  bool has_other_stage_;
  std::array<SolvedArea::Loss, 2> losses_;
  Course course_;
  Limit relieved_;
  std::vector<Control> controls_;
  std::vector<Lever> levers_;
  std::vector<Standings> before_;  ///< By state.
  double first_excess_ = 0;
  Obstacles obstacles_;
  std::optional<Rehearsals> home_;
  /// The excess at which rehearsals ended by themselves. A trial that bears it out ends the search.
  std::optional<double> foreseen_end_;
  center::ReliefPlan::Setback harm_ = center::ReliefPlan::NONE;
  double harmful_cost_ = 0;  ///< Of the last trial that did harm. The search then halves the way to it.
};

}  // namespace tieline::solver
