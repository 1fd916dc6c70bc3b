#pragma once

// A driver's exchanges about one island. It moves its own area itself, if it has one, and asks the others.

#include <functional>
#include <memory>

#include "solver/continuation/equivalents.hpp"
#include "solver/continuation/work_budget.hpp"
#include "solver/task.hpp"

namespace tieline::solver {

/// A point at which every area has answered. It is null if one has failed, or the budget is spent.
struct CheckedPoint {
  CurvePoint point;
  peer::PathAnswer own;                ///< What the driver's own area would have answered, without its flows.
  double allowed_length = 0;           ///< If a Newton step was too long, the part of it that is not.
  std::optional<double> allowed_part;  ///< Likewise for a step along the curve, where that may be negative.
  std::optional<double> fold;          ///< If another area's curve ends on the way to it, about the share where.

  explicit operator bool() const { return point != nullptr; }
  const Linearisation* operator->() const { return point.get(); }
  [[nodiscard]] const EquivalentList& others() const { return equivalents_at(point->at).areas(); }
  [[nodiscard]] bool any(const std::function<bool(const peer::PathAnswer&)>& holds) const;
  [[nodiscard]] bool all(const std::function<bool(const peer::PathAnswer&)>& holds) const;
  [[nodiscard]] double mismatch_pu() const;
  /// Some area's last answer only stands for it here.
  [[nodiscard]] bool has_spared() const;
  /// The other areas have kept their states here.
  [[nodiscard]] bool is_concluded() const;
};

/// How near a solution a point must be.
struct Tolerance {
  double mismatch_pu = 0;
  double step = 0;  ///< The most by which the next Newton step may move a voltage.

  /// The equations of that share hold there, and so do the limit rules.
  [[nodiscard]] bool is_met_at(const CheckedPoint& point, double share = 1) const;
};

/// From the nearest point of the linearised curve.
struct CurveStep {
  double share = 0;  ///< Of a full step.
  double length = 1;
  double reach = 0;      ///< About the most that it may move a voltage.
  double until = 1;      ///< The share that it stops at.
  bool marks = false;    ///< The areas measure jumps from where it ends.
  double slight_pu = 0;  ///< A large island need not stop at a limit that makes less of a difference.
  /// By party, if the sign of the determinant must be sure: those areas and the driver's own factor afresh, send whole
  /// Jacobians, and stop at every limit.
  std::vector<bool> exact;
};

/// Of one party's plants that would break a limit rule. The driver's own area counts as the last party.
struct PlantSwitch {
  std::size_t party = 0;
  int rank = 0;  ///< The worst at 1, and none at 0.
  bool to_other_limit = false;
};

class Coordinator {
 public:
  /// The key is 0 in a base case. It cannot ask until it is given a budget.
  Coordinator(Channel& channel, std::shared_ptr<const Parties> parties, OutageKey outage,
              Work most_work = continuation::outage_work)
      : channel_(&channel), parties_(std::move(parties)), outage_(outage), most_work_(most_work) {}
  /// Another of the same island and budget.
  [[nodiscard]] Coordinator on(Channel& channel) const;
  /// Another, with so many exchanges for what no verdict needs. It has its own bound on work, but the same deadline.
  [[nodiscard]] Coordinator for_an_extra(int exchanges) const;
  /// Another, of which this one learns nothing unless it adopts it.
  [[nodiscard]] Coordinator apart(Channel& channel) const;
  /// Goes on as if it had itself asked what that one has since its exchange `first`.
  void adopt(const Coordinator& other, int first);

  [[nodiscard]] Channel& channel() const { return *channel_; }
  [[nodiscard]] const std::shared_ptr<const Parties>& parties() const { return parties_; }
  [[nodiscard]] int exchanges() const { return exchanges_; }
  /// Of the path that it has last begun.
  [[nodiscard]] const SlackRange& slack_range() const { return slack_range_.value(); }
  /// For its jobs. Those of a base case watch each other, and so do searches that have an extent.
  [[nodiscard]] bool may_use_threads() const { return outage_ != OutageKey{} && parties_->is_large() && !extent_; }
  /// Others may be running in other threads.
  [[nodiscard]] bool may_be_one_of_several_threads() const { return is_a_job_ && parties_->is_large(); }
  /// The count of exchanges at which it stops.
  [[nodiscard]] int budget() const { return budget_; }
  void set_budget(int exchanges) {
    budget_ = exchanges;
    extent_.reset();
  }
  /// Until the next budget is set, it also stops after this much more. Its own jobs count, but none beside it.
  void limit_search(Extent more) {
    extent_ = more;
    searched_ = std::make_shared<Extent>();
  }
  /// Counts the exchanges of others that ran beside each other on its channel.
  void catch_up(int exchanges) { exchanges_ = exchanges; }
  /// Of exchanges and work. A solve that must restart, by the parties' `slack_ends`, has none.
  [[nodiscard]] bool has_budget() const;
  /// From now on it also stops at that level or, after its first questions, at the second.
  void heed(SharedCancellation cancellation, CancellationLevel last, CancellationLevel last_in_a_search) {
    cancellation_ = std::move(cancellation);
    last_cancellation_ = last;
    last_cancellation_in_a_search_ = last_in_a_search;
  }
  /// The deadline has denied a question that its budget allowed, or the outage has passed the bound on its work. The
  /// sum decides that, since threads may see it pass at different times.
  [[nodiscard]] bool was_cut_short() const { return traffic_->was_cut_short || is_overworked(); }
  /// What it has worked so far no longer counts.
  void renew_work() { traffic_->work.cpu_us = traffic_->work.bytes = 0; }
  /// Nor does it that an area has failed on a path which it had to follow anew.
  void forget_lost_paths() { traffic_->was_cut_short = was_hurried(); }
  /// The deadline has denied a question to some coordinator of this solve.
  [[nodiscard]] bool was_hurried() const { return *was_hurried_; }

  /// This coordinator, or one beside it, has met a point at which no plant holds a voltage.
  [[nodiscard]] bool has_lost_voltage_control() const { return traffic_->has_lost_voltage_control; }
  /// In a base case, the last root on the lower branch that any of them has met.
  [[nodiscard]] const CheckedPoint& lower_root() const { return traffic_->lower_root; }
  void note_lower_root(const CheckedPoint& root) {
    if (outage_ == OutageKey{}) {
      traffic_->lower_root = root;
    }
  }

  /// From now on, the other areas' plants switch by one state in each exchange at most.
  void stop_at_set_points() { stops_at_set_points_ = true; }

  /// From now on, they send whole Jacobians. An update is true only along the last few steps, which can be too little
  /// to locate a limit.
  void ask_for_whole_jacobians() { wants_whole_jacobians_ = true; }
  /// A large island's are still rounded, which can mislead lockstep beside a nose. From now on they are not.
  void ask_for_exact_jacobians() { wants_whole_jacobians_ = wants_exact_jacobians_ = true; }

  /// Going from limit to limit is a last resort: in a large island, or from now on in one that only seemed small.
  [[nodiscard]] bool avoids_lockstep() const { return avoids_lockstep_ || parties_->is_large(); }
  void avoid_lockstep() { avoids_lockstep_ = true; }

  /// From now on, every area answers at every point, and waypoints are exact. False if that was so already.
  bool take_care() { return !std::exchange(takes_care_, true); }
  [[nodiscard]] bool takes_care() const { return takes_care_; }

  /// From now on, its questions are about roots off the curve. The first bounds on work and time to be reached end
  /// those.
  void leave_curve() { has_left_curve_ = true; }

  /// From now on, only `conclude` has the areas conclude. Two jobs must not do that in one exchange, since an answer
  /// names one state.
  void conclude_only_on_demand() { concludes_on_the_way_ = false; }

  /// Asks the areas of which nothing is known yet, and learns the island's range of slack. `restarts` takes all areas
  /// to the start of a path to their true equations, in drawn limit states unless `draw` is 0.
  Task<CheckedPoint> begin(Position position, bool restarts = false, std::uint64_t draw = 0);
  /// Goes on as if it had begun that path itself, in so many exchanges.
  void take_up(const CheckedPoint& start, const SlackRange& range, int exchanges);
  /// Has every area follow its own curve to the position. At a share of 1, each concludes if it is solved.
  Task<CheckedPoint> check(Position position);
  /// The same short of 1, where the areas keep their states as the last that held before a nose, along `tangent`.
  Task<CheckedPoint> check_before_nose(const CurvePoint& point);
  /// Has every area take its part in one Newton step of the whole island.
  Task<CheckedPoint> step_in_lockstep(const CurvePoint& from, double share, peer::NewtonStep step);
  /// Where the plants have just begun to droop, that party's plant of that `rank` loses its limits. Only its area is
  /// asked, and fails if it has fewer.
  Task<CheckedPoint> lift_limits(const CurvePoint& from, std::size_t party, int rank);
  /// Has every area take its part in one step along the curve. It fails if that would pass a reactive limit.
  Task<CheckedPoint> step_along_curve(const CurvePoint& from, const CurveStep& step);
  /// Nothing moves. Each area says whether Newton's step to `share` would break a limit rule, or one plant
  /// switches, and only its area is asked.
  Task<CheckedPoint> predict_limits(const CurvePoint& from, double share, PlantSwitch change = {});
  /// Nothing moves. The driver's own area and those `parties` factor their Jacobians again, and send them whole.
  Task<CheckedPoint> renew_factors(const CurvePoint& from, std::vector<bool> parties);
  /// The same point, with the areas' blends in their answers, or only their ends. It may exceed the budget.
  Task<CheckedPoint> test_branch(CheckedPoint point, bool briefly = false);
  /// Puts its question to each party, about the way between two points. Gives nothing if the budget is spent.
  Task<std::optional<std::vector<peer::LinkAnswer>>> ask_about_link(CheckedPoint from, CheckedPoint to,
                                                                    std::vector<peer::LinkQuestion> questions);
  /// Of the whole island, or among the lines that the way to `point` reaches. It asks only if some area hints at them.
  /// The borders decide that, so no budget of exchanges counts the question.
  Task<bool> has_opposed_plants(CheckedPoint point, bool among_reached_lines = false);
  /// Has the areas conclude at a point where they were not asked to. It may exceed the budget.
  Task<CheckedPoint> conclude(CheckedPoint point);

 private:
  struct Request {
    std::optional<peer::Move> move;  ///< Without its boundary. If unset, the areas stay.
    bool only_unknown = false;
    bool concludes = false;
    CurvePoint nose;
    bool relieves = false;
    std::vector<bool> asked;  ///< By party, and last the driver's own area. Empty for all.
    std::vector<bool> exact;  ///< As in a CurveStep.
    bool tests_branch = false;
    bool tests_briefly = false;
    std::vector<peer::LinkQuestion> links;  ///< By party, as is the next.
    EquivalentList linked_from;
    std::optional<peer::ReactanceQuestion> reactances;
    bool is_last = false;  ///< The budget has kept room for it.
  };

  /// Of all coordinators that run beside each other. A question that is repeated for a replica does not count.
  struct Traffic {
    SharedWork work;
    std::atomic<int> questions = 0;  ///< Off the curve. Those to several areas at once count as one.
    std::atomic<bool> was_cut_short = false;
    std::atomic<bool> has_lost_voltage_control = false;
    CheckedPoint lower_root;
  };

  Task<CheckedPoint> ask(Position position, Request request, peer::PathAnswer own);
  /// The same for a move that the driver's own area makes as the others do.
  Task<CheckedPoint> ask_in_lockstep(Position position, peer::Move move, std::vector<bool> asked = {},
                                     std::vector<bool> exact = {});
  [[nodiscard]] bool may_spare_among(const EquivalentList& areas) const;
  /// Whether the areas that hardly feel it need not be asked.
  [[nodiscard]] bool may_spare(const Position& position, const Request& request) const;
  /// With the request's move on its path.
  [[nodiscard]] std::shared_ptr<Equivalent> about_to_answer(std::size_t party, const Equivalent& before,
                                                            const Position& position, const Request& request) const;
  Task<PerCenter<peer::Answer>> exchange(const EquivalentList& areas, const Request& request);
  [[nodiscard]] peer::PathQuestion question_for(std::size_t party, const Equivalent& area, const Request& request,
                                                bool whole_path) const;
  [[nodiscard]] bool is_searching() const;
  [[nodiscard]] bool wants_updates() const { return parties_->send_updates && !wants_whole_jacobians_; }
  [[nodiscard]] bool is_overworked() const { return outage_ != OutageKey{} && !traffic_->work.is_within(most_work_); }
  /// A null area is not asked.
  void charge_question(const Position& position, const EquivalentList& asked);
  [[nodiscard]] peer::Move plain_move() const;
  [[nodiscard]] peer::Move prediction(const Linearisation& from, double share, PlantSwitch change) const;
  [[nodiscard]] std::vector<bool> only(std::size_t party) const;
  /// Only an area that may have the island's end is asked for it closely.
  Task<SlackRange> learn_slack_range(const CheckedPoint& first);
  [[nodiscard]] bool must_restart_at(const Position& position) const;

  Channel* channel_;
  std::shared_ptr<const Parties> parties_;
  OutageKey outage_;
  Work most_work_;
  SharedCancellation cancellation_;
  CancellationLevel last_cancellation_{};
  CancellationLevel last_cancellation_in_a_search_{};
  std::optional<SlackRange> slack_range_;
  bool stops_at_set_points_ = false;
  bool wants_whole_jacobians_ = false;
  bool wants_exact_jacobians_ = false;
  bool takes_care_ = false;
  bool has_opposed_plants_ = false;  ///< In its own area, after the outage. Only sought if some area might be spared.
  bool has_left_curve_ = false;
  bool is_a_job_ = false;
  bool concludes_on_the_way_ = true;
  bool avoids_lockstep_ = false;
  int exchanges_ = 0;
  int budget_ = 0;
  std::optional<Extent> extent_;
  std::shared_ptr<Extent> searched_;  ///< Null until there is an extent.
  std::shared_ptr<Traffic> traffic_ = std::make_shared<Traffic>();
  std::shared_ptr<std::atomic<bool>> was_hurried_ = std::make_shared<std::atomic<bool>>();
};

/// Which way the voltages run at a nose that lies ahead of `point`, for an area with these X-nodes.
void describe_nose(const Linearisation& point, std::span<const int> x_nodes, peer::PathQuestion& question);

}  // namespace tieline::solver
