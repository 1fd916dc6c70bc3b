#pragma once

// Newton's method on the boundary system. Each area's interior is eliminated from the whole network's Newton step:
//
//   sum over areas of  J_a * (step of X-nodes and slack) = - sum over areas of balanced flows
//
// so when every area takes one interior step for each exchange, this is exactly a central solver's iteration.

#include <limits>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "solver/newton/boundary_steps.hpp"
#include "solver/newton/frozen.hpp"
#include "solver/newton/party.hpp"
#include "solver/newton/slack.hpp"
#include "solver/newton/task.hpp"

namespace tieline::solver {

/// One for each party.
using ModeLabels = std::vector<std::uint32_t>;

/// What the parties' answers say together.
struct Verdict {
  peer::NewtonAnswer::Balance balance = peer::NewtonAnswer::FAILED;
  bool stalled = false;
  std::vector<int> switchers;  ///< The parties that want to switch modes.
  ModeLabels mode_labels;
  bool has_headroom = false;
  bool overdrawn = false;
  bool doubtful = false;
  bool sunk = false;
  bool holds_voltage = false;
  /// Set by a ladder. Solutions meet in pairs at a fold, so one that is past it has a partner, most likely a higher
  /// one.
  bool past_fold = false;
  bool predicted = false;  ///< The quiet parties have not been asked at this position.
  double mismatch_pu = 0;  ///< The largest at an X-node, of power or of current.
};

/// A point of the whole interconnection. Keep a copy to go back to it.
struct Position {
  /// Angle and magnitude by X-node. One more stands for the anchor of an area that is the whole island.
  std::vector<double> voltages;
  Slack slack;
  double ramp = 1;
  std::vector<Standing> standings;  ///< By party.
  /// While set, the quiet parties are not asked, and the voltages of X-nodes that only they hold are left behind.
  std::shared_ptr<const Frozen> frozen;
  Verdict verdict;  ///< Of the last exchange.
};

struct Stride {
  std::optional<double> ramp;
  std::optional<double> droop_pu;
  double switching_share = 0;
  std::optional<int> only_switcher;
  peer::Move::Resort resort = peer::Move::NONE;
  bool solve_interior = false;
  bool solve_quiet = false;  ///< Only the quiet parties solve their interiors.
  bool renew_quiet = false;
  bool may_shorten = true;
};

/// Far from a solution, these decide which root Newton's method finds, if any.
struct Gait {
  bool undivided = false;           ///< See `peer::Move`.
  double shortening = 0.35;         ///< Of a step that an area finds too long.
  double longest_vm_step_pu = 0.3;  ///< Of an X-node.
};

class Walk {
 public:
  struct Budget {
    int exchanges = 0;                                        ///< Between centers.
    int moves = 0;                                            ///< Those too that the local party makes alone.
    double strain = std::numeric_limits<double>::infinity();  ///< Of any frozen party.
  };

  /// `x_count` includes the anchor's. It cannot move until it is given a budget.
  Walk(Channel& channel, std::vector<Party> parties, int x_count, OutageKey outage);
  /// Another walk of the same problem, from the same position and with the same budget.
  [[nodiscard]] Walk beside(Channel& channel, Gait gait) const;

  [[nodiscard]] std::span<const Party> parties() const { return parties_; }
  Position& position() { return position_; }
  [[nodiscard]] const Verdict& verdict() const { return position_.verdict; }
  /// By X-node.
  [[nodiscard]] std::vector<double> mismatches_pu() const;
  /// The furthest that one more Newton step would move an X-node, in pu or radians.
  [[nodiscard]] double next_step_size();
  /// The sign of the whole Jacobian's determinant, times one that is fixed for the outage. It changes at a fold.
  [[nodiscard]] int orientation();
  /// Before anything went wrong, a step asked for more than all headroom.
  [[nodiscard]] bool ran_out_of_headroom() const { return ran_out_; }

  /// So far, between centers.
  [[nodiscard]] int exchanges() const { return exchanges_; }
  void set_budget(Budget budget) { budget_ = budget; }
  [[nodiscard]] bool has_budget() const;

  /// The quiet parties that have had an X-node further than this from where it was frozen, in pu or radians.
  [[nodiscard]] std::set<int> strained(double radius) const;
  void forget_strain() { strains_.assign(parties_.size(), 0); }
  /// They are never frozen again. Positions that are frozen now can no longer be used.
  void wake(const std::set<int>& parties);

  /// Lets the quiet parties' last answers stand in for them.
  void freeze();
  /// Moves their X-nodes as those answers predict. The verdict no longer holds, so a step must follow.
  void thaw();

  /// Asks at the present position. Like `step`, it returns false if an area has failed or the budget is spent.
  Task<bool> hold(Stride stride);
  /// One Newton step, shortened as far as the areas need.
  Task<bool> step(Stride stride);
  /// One exchange of its channel, for questions of walks beside it. The answers last until the next.
  Task<const PerCenter<peer::Answer>*> ask(PerCenter<peer::Question> questions);
  [[nodiscard]] bool was_shortened() const { return shortened_; }

 private:
  [[nodiscard]] bool is_asked(int party) const { return !parties_[party].quiet || !position_.frozen; }
  [[nodiscard]] Parts parts(bool quiet) const;
  [[nodiscard]] Matrix new_sides() const;
  /// Minus the sums of the flows into each X-node's halves.
  [[nodiscard]] Matrix shortages(bool balanced) const;
  [[nodiscard]] Matrix newton_step();
  [[nodiscard]] Verdict judge() const;
  [[nodiscard]] peer::Move move_for(int party, const Stride& stride, double length) const;
  void note_strain();
  Task<bool> exchange(Stride stride, double length);

  Channel* channel_;
  Gait gait_;
  std::vector<Party> parties_;
  int x_count_;
  OutageKey outage_;
  Budget budget_;
  int exchanges_ = 0;
  Position position_;
  BoundarySteps steps_;
  bool shortened_ = false;
  bool troubled_ = false;
  bool ran_out_ = false;
  std::vector<double> strains_ = std::vector<double>(parties_.size());  ///< By party.
};

}  // namespace tieline::solver
