#include "solver/continuation/off_curve.hpp"

#include <array>
#include <atomic>
#include <ranges>

#include "solver/continuation/alone.hpp"
#include "solver/continuation/closing_check.hpp"
#include "solver/continuation/descent.hpp"
#include "solver/continuation/focus.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/outage_curve.hpp"
#include "solver/continuation/plan.hpp"
#include "solver/continuation/relaxation.hpp"
#include "solver/continuation/stride.hpp"
#include "solver/continuation/switchback.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/continuation/upper_branch.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

/// Where the voltages run away faster, no other limit states carry the curve on at the same voltages.
constexpr double steepest_switchback_tangent = 1;

/// A turn that is no wider hides no shortfall beyond it.
constexpr double widest_handover_pu = 1e-3;

bool is_steeper(const CurveEnd& end, double tangent) {
  return end.has_turn() && end.last->top_speed() > tangent;
}

/// Of the X-nodes and the driver's own buses, the voltage that moves fastest along the curve rises.
bool is_rising(const Linearisation& point) {
  std::vector<double> speeds{0};
  std::ranges::transform(point.tangent.nodes, std::back_inserter(speeds), &Pair::q);
  for (std::size_t row = 1; row + 2 < point.tangent.boundary.size(); row += 2) {
    speeds.push_back(point.tangent.boundary[row]);
  }
  const auto [lowest, highest] = std::ranges::minmax(speeds);
  return highest > -lowest;
}

/// The outage would take a group across its whole range. If that is because the group has lost its hold on its bus, the
/// curve is steep and can turn at a limit, though the network is far from any collapse.
bool has_overwhelmed_group(const Linearisation& start) {
  const Network& network = start.at.area.value().network();
  return std::ranges::any_of(network.groups, [&](const VoltageGroup& group) {
    const Plant& plant = network.buses[group.controller].plant;
    return push_per_step * std::abs(start.tangent.nodes[group.controller].q) > plant.q_max - plant.q_min;
  });
}

bool has_usual_voltages(const CheckedPoint& point) {
  const auto [lowest, highest] = voltage_range_of(point->at);
  return lowest > continuation::lowest_usual_vm_pu && highest < 1 + continuation::ordinary_deviation_pu &&
         !point.any(&Answer::implausible);
}

Task<Candidate> solve_by_textbook(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance) {
  return solve_as_central_solver(coordinator, std::move(start), tolerance, rank_of);
}

class SearchOffCurve {
 public:
  SearchOffCurve(const Chain& chain, CurveEnd end, bool starts_upper, bool is_tangled)
      : start_(chain.start()),
        last_state_(chain.end()),
        end_(std::move(end)),
        starts_upper_(starts_upper),
        is_short_(chain.passes_headroom()),
        is_collapse_(!is_short_ && shows_turn(chain.end(), end_)),
        is_tangled_(is_tangled) {}

  /// By the searches so far.
  [[nodiscard]] bool leaves_doubt(const Parties& parties) const {
    // With no voltage held and a start that fails the test of the branch, every limit can make a flat turn.
    const bool is_adrift = is_flat() && !starts_upper_ && !end_.last.any(&Answer::holds_voltage) &&
                           parties.own_plants > continuation::switchback_breadth;
    const bool may_go_on = (is_collapse_ && is_unsettled_) || is_adrift;
    return (is_tangled_ && !is_wide_ && (is_short_ || is_flat())) || (is_collapse_ && is_turn_disputed_) ||
           (may_go_on && !lacks_any_root_);
  }

  [[nodiscard]] const CheckedPoint& past_handover() const { return past_handover_; }

  /// Gives the best root.
  Task<Candidate> run(Coordinator& coordinator) {
    was_curve_cut_short_ = coordinator.was_cut_short();
    coordinator.leave_curve();
    coordinator.conclude_only_on_demand();
    // A root that the curve leads to past a narrow turn comes before any other.
    const std::function<bool(const Candidate&)> is_nearest = [this](const Candidate&) { return nearest_.has_value(); };
    const Parties& parties = *coordinator.parties();
    is_wide_ = parties.is_small() || (is_in_doubt() && parties.has_few_plants());
    std::vector<Job<Candidate>> jobs = first_searches(parties);
    // The descent seldom leaves the others anything to find, and only a small island does not feel their cost.
    const bool waits = !parties.is_small() && !is_astray() && !(is_wide_ && may_have_other_curves());
    std::vector<Candidate> found;
    if (waits) {
      found = co_await in_parallel(coordinator, std::exchange(jobs, {}));
    }
    std::ranges::copy(further_searches(parties), std::inserter(jobs, jobs.begin()));
    std::ranges::copy(co_await in_parallel(coordinator, std::move(jobs), is_nearest),
                      std::inserter(found, found.begin()));
    Candidate best;
    for (const Candidate& each : found) {
      best = each.is_sound() && (!best.point || rank(each) > rank(best)) ? each : best;
    }
    best = nearest_.value_or(best);
    if (!is_solution(best) && !is_wide_ && leaves_doubt(*coordinator.parties())) {
      const Candidate root = co_await narrow_droops(coordinator, start_, outage_tolerance);
      best = is_solution(root) ? root : best;
    }
    const bool may_lose_control =
        !is_wide_ && !is_at_root() && rests_on_few_plants(is_alone(end_.last) ? last_state_ : end_.furthest());
    excuse_proposals(coordinator, best);
    if (!is_solution(best) && (coordinator.has_lost_voltage_control() || may_lose_control)) {
      const Regained regained = co_await search_for_voltage_control(coordinator, start_, outage_tolerance);
      best = regained.root.is_sound() && (!best.point || is_solution(regained.root)) ? regained.root : best;
      lacks_any_root_ = regained.is_thorough && !best.point && !is_tangled_ && !coordinator.was_cut_short();
      excuse_proposals(coordinator, best);
    }
    // Of a turn and the end of the headroom, the first decides. A narrow turn on the way does not count.
    co_return is_solution(best) || !end_.has_turn() ? best : narrowly_short_;
  }

 private:
  static std::vector<Job<Candidate>> due_among(std::initializer_list<std::pair<bool, Job<Candidate>>> all) {
    std::vector<Job<Candidate>> jobs;
    for (const auto& [is_due, job] : all) {
      if (is_due) {
        jobs.push_back(job);
      }
    }
    return jobs;
  }

  /// A flat start and the descent come before every collapse, in an island of any size and in any cut.
  std::vector<Job<Candidate>> first_searches(const Parties& parties) {
    const bool is_plain = !is_wide_ && !is_astray();
    return due_among({
        {!is_short_ || !parties.is_large(),
         [this, is_plain](Coordinator& each) {
           return is_plain ? solve_beyond_plain_nose(each) : solve_alone_first(each, solve_from_flat);
         }},
        {!is_short_ && !is_at_root(), [this](Coordinator& each) { return go_down(each); }},
    });
  }

  /// What the curve shows decides which are due, and so does the descent if that has run. A small island also makes
  /// those that are not due, and one with many plants cannot make the wide ones, which go from limit to limit.
  std::vector<Job<Candidate>> further_searches(const Parties& parties) {
    const bool has_ended = !is_at_root();
    const bool is_below = !has_ended && !starts_upper_;
    const Job<Candidate> switchbacks = [this](Coordinator& each) { return pass_switchbacks(each); };
    if (is_solution(descent_.root)) {
      // If the turn is only two plants that hand over, links may lead past it.
      return due_among({{is_in_doubt() && !descent_.has_receded, switchbacks}});
    }
    if ((is_below && parties.is_large()) || (descent_.has_collapsed && !may_have_other_curves())) {
      return {};
    }
    const bool may_go_on = has_ended && (is_in_doubt() || is_wide_);
    const bool runs_upward = is_collapse_ && is_rising(*end_.last.point);
    return due_among({
        {may_go_on, switchbacks},
        {is_wide_, [this](Coordinator& each) { return try_limit_states(each); }},
        {(is_wide_ || may_be_narrow()) && end_.beyond, [this](Coordinator& each) { return go_round(each); }},
        {is_astray() || runs_upward || may_go_on, [this](Coordinator& each) { return solve_from_start(each, relax); }},
        {(is_astray() || is_tangled_) && !is_wide_,
         [this](Coordinator& each) { return solve_from_start(each, solve_by_textbook); }},
        {is_below, [this](Coordinator& each) { return solve_from_above(each, end_.last, start_, outage_tolerance); }},
    });
  }

  [[nodiscard]] bool is_astray() const {
    return !starts_upper_ || !(is_short_ || is_collapse_) || !end_.furthest().any(&Answer::holds_voltage) ||
           end_.last.any(&Answer::implausible) || (is_alone(end_.last) && last_state_.any(&Answer::implausible));
  }

  /// Plants that work against each other, or against themselves, allow states that no descent passes.
  [[nodiscard]] bool may_have_other_curves() const {
    return (is_tangled_ && (is_wide_ || !is_steeper(end_, steepest_switchback_tangent))) ||
           has_overwhelmed_group(*start_.point);
  }

  [[nodiscard]] bool is_in_doubt() const {
    return is_astray() || is_tangled_ || is_flat() || may_be_narrow() || has_overwhelmed_group(*start_.point);
  }

  /// The further searches only propose, so the bound on work may end them and leave the verdict. Threads would race to
  /// that bound. A root that could not be tested leaves a doubt only if there is no other.
  void excuse_proposals(Coordinator& coordinator, const Candidate& best) const {
    if (coordinator.parties()->is_large() || was_curve_cut_short_) {
      return;
    }
    if (descent_.has_collapsed || is_solution(best)) {
      coordinator.renew_work();
    }
    if (is_solution(best)) {
      coordinator.forget_lost_paths();
    }
  }

  Task<Candidate> go_down(Coordinator& coordinator) {
    descent_ = co_await descend(coordinator, start_, last_state_, end_);
    co_return descent_.root;
  }

  void doubt_if(bool is_unsettled) {
    if (is_unsettled) {
      is_unsettled_ = true;
    }
  }

  void dispute_if(bool is_disputed) {
    if (is_disputed) {
      is_turn_disputed_ = true;
    }
  }

  [[nodiscard]] const CheckedPoint& last_whole() const { return is_alone(end_.last) ? last_state_ : end_.last; }
  [[nodiscard]] bool is_flat() const {
    return is_collapse_ && !end_.is_plain_elsewhere && end_.last->top_speed() < continuation::steep_tangent;
  }

  /// The curve may come forward again soon after its turn: it has been seen to, a limit sends the voltages back
  /// the way that they came, as at the bottom of a dip, or the whole curve is no longer than a switchback.
  [[nodiscard]] bool may_be_narrow() const {
    const bool is_faint = start_->top_speed() < continuation::steep_tangent &&
                          distance_between(start_->at, last_whole()->at) < continuation::longest_switchback;
    return end_.beyond && (end_.may_come_forward || (!end_.is_plain_elsewhere &&
                                                     (!turns_back(*end_.last.point, *end_.beyond.point) || is_faint)));
  }

  [[nodiscard]] bool is_at_root() const { return end_.last->at.parameter == 1 && !end_.has_turn(); }

  [[nodiscard]] double rank(const Candidate& root) const {
    // Of two roots that are both unusual, the one with the low voltage is the one that has collapsed.
    const bool has_sunk = voltage_range_of(root.point->at).min < continuation::lowest_usual_vm_pu;
    const double by_voltages = rank_of(root) - (has_sunk ? continuation::sunk_root_pu : 0);
    return root.point->sign == start_->sign ? by_voltages : std::min(by_voltages, 1.0) - continuation::twin_roots_pu;
  }

  /// No search near that end of the curve is worth its exchanges.
  [[nodiscard]] static bool has_run_away(const CurveEnd& end) {
    return !end.has_turn() && end.last.any(&Answer::implausible);
  }

  /// The curve's end, at which all areas stand. Nothing if that is a quiet turn, and the owner finds no way on alone.
  Task<CurveEnd> turn_worth_asking(Coordinator& coordinator, Job<bool> finds_way_on) {
    if (!is_alone(end_.last)) {
      co_return end_;
    }
    Coordinator apart = coordinator;
    bool is_worth_it = is_tangled_;
    if (!is_worth_it) {
      is_worth_it = co_await finds_way_on(apart);
    }
    if (!is_worth_it) {
      co_return CurveEnd{};
    }
    const CurveEnd checked = co_await checked_by_all(coordinator, last_state_, end_);
    dispute_if(!checked.has_turn());
    co_return checked;
  }

  /// From one piece of the curve to the next.
  Task<Candidate> pass_switchbacks(Coordinator& coordinator) {
    const int last_exchange = coordinator.exchanges() + continuation::curve_exchanges / 2;
    const bool is_large = coordinator.parties()->is_large();
    const auto pass = [&](Coordinator& each, const CurveEnd& end) {
      const bool searches =
          (!is_large || is_tangled_ || may_be_narrow()) && !is_steeper(end, steepest_switchback_tangent);
      return pass_in_lockstep(each, end, searches);
    };
    const CurveEnd first = co_await turn_worth_asking(
        coordinator, [&](Coordinator& each) -> Task<bool> { co_return static_cast<bool>(co_await pass(each, end_)); });
    CurveEnd end = first;
    if (!end.last) {
      co_return Candidate{};
    }
    bool has_shifted = false;
    double widest_pu = 0;
    CheckedPoint first_past;
    for (double share = 0; !outage_tolerance.is_met_at(end.last);) {
      // Many plants with little range each make a turn as they hand over, and no budget would pass them all.
      doubt_if(share > 0 && !has_shifted && coordinator.exchanges() >= last_exchange);
      // The last jump may have led back to where it began.
      if (share == 1 || has_run_away(end) || coordinator.exchanges() >= last_exchange ||
          end.furthest()->at.parameter < share - continuation::margin_resolution / 4) {
        co_return Candidate{};
      }
      const CheckedPoint past = co_await pass(coordinator, end);
      if (!past) {
        co_return Candidate{};
      }
      share = past->at.parameter;
      first_past = first_past ? first_past : past;
      widest_pu = std::max(widest_pu, distance_between(end.last->at, past->at));
      has_shifted = has_shifted || past.any(&Answer::has_shifted);
      coordinator.set_budget(last_exchange);
      if (is_large) {
        Chain piece(past);
        end = co_await follow_outage_curve(coordinator, piece);
      } else {
        const Stretch piece = co_await follow_in_lockstep(coordinator, past, outage_tolerance);
        end = piece.end;
      }
    }
    const Candidate root = co_await with_standing(coordinator, candidate_at_root(end.last));
    if (root.is_sound() && !has_shifted) {
      (is_solution(root) ? nearest_.emplace() : narrowly_short_) = root;
      past_handover_ = first.has_turn() && widest_pu < widest_handover_pu ? first_past : CheckedPoint{};
    }
    co_return root;
  }

  /// The curve itself may come forward again, however far it has turned back.
  Task<Candidate> go_round(Coordinator& coordinator) {
    coordinator.set_budget(coordinator.exchanges() + continuation::search_exchanges);
    const CurveEnd turn = co_await turn_worth_asking(coordinator, [this](Coordinator& each) -> Task<bool> {
      const Stretch round = co_await follow_round_turn(each, end_, outage_tolerance, 1, true);
      co_return std::ranges::count(round.passed | std::views::drop(1), start_->sign,
                                   [](const auto& point) { return point->sign; }) > 0;
    });
    if (!turn.last) {
      co_return Candidate{};
    }
    Stretch round = co_await follow_round_turn(coordinator, turn, outage_tolerance, 1, true);
    const auto is_under_way = [&] {
      return !round.has_arrived && coordinator.exchanges() >= coordinator.budget() &&
             round.end.last->at.parameter > end_.share() + continuation::margin_accuracy &&
             distance_between(end_.last->at, round.end.last->at) < continuation::longest_switchback;
    };
    // Many plants with little range each make a turn as they hand over.
    if (is_under_way()) {
      coordinator.set_budget(coordinator.exchanges() + continuation::curve_exchanges / 2);
      const CurveEnd reached{.last = turn.last, .beyond = round.end.last, .is_at_limit = true};
      round = co_await follow_round_turn(coordinator, reached, outage_tolerance, 1, true);
      dispute_if(is_under_way());
    }
    if (!round.has_arrived) {
      // A way that stalls at once, or nearby once it has got further, does not tell a flat turn from a handover.
      const bool got_further = std::ranges::any_of(round.passed, [this](const CheckedPoint& point) {
        return point->at.parameter > end_.share() + continuation::margin_accuracy;
      });
      doubt_if(is_flat() && distance_between(end_.last->at, round.end.last->at) <
                                (got_further ? continuation::longest_switchback : widest_handover_pu));
      co_return Candidate{};
    }
    co_return co_await with_standing(coordinator, candidate_at_root(round.end.last));
  }

  Task<Candidate> try_limit_states(Coordinator& coordinator) const {
    // Where the voltages are far from usual the losses are high, and another root may well have headroom.
    const bool is_in_doubt = is_short_ ? !has_usual_voltages(end_.last) : !is_collapse_;
    Search search{
        .starts = {start_},
        .attempts = is_at_root() && !is_in_doubt ? continuation::textbook_attempts : continuation::switching_attempts,
        .tolerance = outage_tolerance,
        .rank = [this](const Candidate& each) { return rank(each); },
        .drawing_exchanges =
            is_short_ || is_collapse_ ? continuation::brief_drawing_exchanges : continuation::drawing_exchanges,
        .tries_flat_start = is_in_doubt};
    coordinator.set_budget(coordinator.exchanges() + (is_in_doubt ? 2 : 1) * continuation::search_exchanges);
    const auto [buses, bytes] = continuation::search_extent;
    if (is_in_doubt) {
      // With many ties it would use up the outage's work, and so lose what the curve has shown.
      coordinator.limit_search({std::numeric_limits<std::int64_t>::max(), 2 * bytes});
    } else {
      // Nearly all the roots that this finds lie beyond flat turns.
      coordinator.limit_search({is_steeper(end_, continuation::steep_tangent) ? buses / 2 : buses, bytes});
    }
    if (!is_at_root() && !has_run_away(end_)) {
      search.starts.insert(search.starts.begin(), end_.last);
    }
    co_return co_await switch_between_solves(coordinator, search);
  }

  /// Where a large network has hardly felt the whole curve, the owner searches alone, and has only a root checked.
  Task<Candidate> solve_from_start(Coordinator& coordinator, decltype(&relax) solve) const {
    if (coordinator.parties()->is_large() && !is_felt_elsewhere(start_->at, end_.last->at) &&
        end_.furthest().own.holds_voltage()) {
      return solve_alone_first(coordinator, solve);
    }
    coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges);
    return solve(coordinator, start_, outage_tolerance);
  }

  /// From the start, against the equivalents that it has.
  Task<Candidate> solve_alone(const Coordinator& coordinator, decltype(&relax) solve, CurvePoint start) const {
    Coordinator apart = coordinator;
    apart.catch_up(0);  // Its steps are no round trips, and do not make a long search of the outage.
    apart.set_budget(continuation::brief_search_exchanges);
    const CheckedPoint from = alone({std::move(start), start_.own});
    co_return co_await solve(apart, from, outage_tolerance);
  }

  /// In the vicinity, if there is one. The start's equivalents lack the limits that other areas have reached since, and
  /// can carry the curve to a root of their own. So in a large network those of the last state must leave one too.
  Task<Candidate> solve_beyond_plain_nose(Coordinator& coordinator) const {
    const CurvePoint near = near_part_of(start_.point, vicinity_of(*end_.last.point));
    Candidate found = co_await solve_alone(coordinator, solve_once_from_flat, near);
    if (found.point && coordinator.parties()->is_large()) {
      const CurvePoint weakened = with_condition(start_.point, last_state_->at.condition);
      found = co_await solve_alone(coordinator, solve_once_from_flat, weakened);
    }
    if (!found.point) {
      co_return found;
    }
    co_return co_await solve_alone_first(coordinator, solve_once_from_flat);
  }

  /// It takes no exchange unless the other areas' equivalents leave the owner a root.
  Task<Candidate> solve_alone_first(Coordinator& coordinator, decltype(&relax) solve) const {
    const Candidate found = co_await solve_alone(coordinator, solve, start_.point);
    if (!found.point) {
      co_return Candidate{};
    }
    coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges);
    const CurvePoint expected = with_condition(found.point.point, start_->at.condition);
    const CheckedPoint root = co_await confirm(coordinator, expected, expected->sign, 1, Role::root);
    if (!root || !outage_tolerance.is_met_at(root)) {
      co_return co_await solve(coordinator, start_, outage_tolerance);
    }
    // The curve's own root has had its test, which is dear in a large network.
    if (is_at_root() && outage_tolerance.is_met_at(end_.last) &&
        distance_between(root->at, end_.last->at) < 10 * outage_tolerance.step) {
      co_return Candidate{};
    }
    co_return co_await with_standing(coordinator, candidate_at_root(root));
  }

  CheckedPoint start_;
  CheckedPoint last_state_;
  CurveEnd end_;
  bool starts_upper_;
  bool is_short_;     ///< The chain has passed the end of the headroom.
  bool is_collapse_;  ///< Unless a root is found.
  bool is_tangled_;
  bool is_wide_ = false;  ///< It goes from limit to limit, wherever that leads.
  /// A search round the turn was still near it when its budget ended.
  std::atomic<bool> is_unsettled_ = false;
  /// The other areas would not follow the owner there, or the curve was still coming forward long after it.
  std::atomic<bool> is_turn_disputed_ = false;
  /// Some plant holds its voltage in every ordinary root, and none that might has led to one.
  bool lacks_any_root_ = false;
  bool was_curve_cut_short_ = false;
  Descent descent_;
  std::optional<Candidate> nearest_;
  Candidate narrowly_short_;
  CheckedPoint past_handover_;
};

}  // namespace

Task<FoundOffCurve> search_off_curve(Coordinator& coordinator, const Chain& chain, CurveEnd end, bool starts_upper) {
  // Opposed plants can give the limit rules several states. Among few plants any count, and among many those that the
  // outage reaches.
  const CheckedPoint far = is_alone(end.last) ? chain.end() : (end.beyond ? end.beyond : end.last);
  const bool is_tangled = co_await coordinator.has_opposed_plants(far, !coordinator.parties()->has_few_plants());
  SearchOffCurve search(chain, std::move(end), starts_upper, is_tangled);
  FoundOffCurve found;
  found.best = co_await search.run(coordinator);
  found.leaves_doubt = search.leaves_doubt(*coordinator.parties());
  found.past_handover = search.past_handover();
  co_return found;
}

}  // namespace tieline::solver
