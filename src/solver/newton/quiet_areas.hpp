#pragma once

// Exchanges are dear, so the areas that an outage leaves alone are frozen into their linear equivalents. They are asked
// to confirm a solution or a dead end, and one is woken, to take part in every step, only once its equivalent is
// suspect.

#include <set>

#include "solver/newton/rungs.hpp"

namespace tieline::solver {

class QuietAreas {
 public:
  static constexpr double usual_trust_radius = 0.03;

  /// `base` is the base solution, with the quiet parties' answers there.
  QuietAreas(Walk& walk, const Position& base) : walk_(walk), base_(base), latest_(base) {}

  [[nodiscard]] const Position& base() const { return base_; }

  /// An equivalent is suspect once an X-node has been this far from where it was taken, in pu or radians.
  [[nodiscard]] double trust_radius() const { return trust_radius_; }
  void set_trust_radius(double radius) { trust_radius_ = radius; }
  [[nodiscard]] bool are_trusted() const { return suspects_.empty() && walk_.strained(trust_radius_).empty(); }

  /// The busy parties back at the base solution, with the quiet ones frozen as last seen.
  Position start(Start start);
  /// Goes there, and asks.
  Task<bool> start_over(Start start, double ramp);
  /// From near a solution, frozen or not, to one of the true network.
  Task<bool> confirm(Goal goal);
  /// Renews them at a frozen solution of the equations, and suspects those whose X-nodes the truth moves.
  Task<bool> examine(const Position& solution);
  void suspect_all();
  /// False if there are none. Positions that were frozen before can no longer be used.
  bool wake_suspects();

 private:
  /// From a frozen position: the quiet parties solve themselves where they were predicted to be, in one exchange.
  Task<bool> renew();
  /// After that, freezes them again and takes the step that their answers call for.
  Task<bool> measure_error();

  Walk& walk_;
  Position base_;
  Position latest_;  ///< Where the quiet parties last answered.
  double trust_radius_ = usual_trust_radius;
  std::set<int> suspects_;
  bool has_woken_ = false;
};

}  // namespace tieline::solver
