#pragma once

// The search for a plan. A linear program proposes moves, an AC solve of the whole network tries them, and the next
// program is posed at that solution. Only this area is linearised again: the others' first tangents steer well enough.
// What the search gives has always been solved.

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

  /// The readings to try next, on top of the study's own. Nothing once the search has ended.
  [[nodiscard]] std::optional<grid::Snapshot> next();
  /// The study with those. It is unset if its base case has no solution.
  void take(const std::optional<SolvedArea>& trial);

  /// Of the best trial, like the next.
  [[nodiscard]] grid::Snapshot readings() const { return readings_of(best_.moves); }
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

  struct Trial {
    std::vector<double> moves;
    double cost = 0;
    double excess = 0;      ///< Of the relieved element.
    double new_excess = 0;  ///< In all.
    center::ReliefPlan plan;
    std::vector<Standings> standings;
  };

  [[nodiscard]] States states_of(const SolvedArea& area) const;
  [[nodiscard]] center::ReliefPlan::Setback harm_in(const SolvedArea& trial, const States& states) const;
  void join(States& states) const;
  [[nodiscard]] static Standings standings_of(const State& state);
  [[nodiscard]] Trial judged(const States& states, std::vector<double> moves) const;
  [[nodiscard]] bool is_better(const Trial& trial) const;
  [[nodiscard]] std::vector<PlanTerms> conditions() const;
  [[nodiscard]] std::vector<double> rounded(std::vector<double> moves) const;
  [[nodiscard]] bool moves_units(std::span<const double> moves) const;
  [[nodiscard]] double cost_of(std::span<const double> moves) const;
  [[nodiscard]] grid::Snapshot readings_of(std::span<const double> moves) const;

  Element element_;
  std::uint32_t island_;
  PerCenter<peer::Tangents> others_;
  bool has_other_stage_;
  std::array<SolvedArea::Loss, 2> losses_;
  States states_;  ///< Of `last_`.
  Limit relieved_;
  std::vector<Lever> levers_;
  std::vector<Standings> before_;  ///< By state.
  double first_excess_ = 0;
  Trial last_;  ///< That had a solution.
  Trial best_;
  std::vector<std::vector<double>> tried_;
  std::vector<std::vector<Limit::Name>> obstacles_;
  int setbacks_ = 0;     ///< Trials that passed other limits.
  int overreaches_ = 0;  ///< Trials that gained nothing on the one before.
  center::ReliefPlan::Setback harm_ = center::ReliefPlan::NONE;
  double harmful_cost_ = 0;  ///< Of the last trial that did harm. The search then halves the way to it.
  double budget_ = std::numeric_limits<double>::infinity();
};

}  // namespace tieline::solver
