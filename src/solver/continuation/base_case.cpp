#include <array>
#include <cmath>
#include <limits>
#include <map>

#include "solver/continuation/base_findings.hpp"
#include "solver/continuation/canonical_state.hpp"
#include "solver/continuation/constants.hpp"
#include "solver/continuation/early_search.hpp"
#include "solver/continuation/flat_trial.hpp"
#include "solver/continuation/headroom.hpp"
#include "solver/continuation/loading.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/relaxation.hpp"
#include "solver/continuation/suspects.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/continuation/upper_branch.hpp"
#include "solver/continuation/way_round_turns.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;
using Start = peer::PathStart;

/// A weak bus in another area magnifies the X-nodes' error, and a base case must be ten times as exact as an outage.
constexpr Tolerance base_tolerance{continuation::base_tie_tolerance_pu, continuation::last_boundary_step / 10};

/// Newton's method with switching takes fewer from a flat start, unless the limits are tangled or a nose is near.
constexpr int brief_textbook_exchanges = 20;
/// With many ties, each of the fallback's questions brings megabytes of Jacobians.
constexpr Extent fallback_extent{.buses = std::numeric_limits<std::int64_t>::max(), .bytes = 1'000'000'000};
/// Where the load is plainly too much, they mostly delay the refusal.
constexpr Extent hopeless_extent{.buses = fallback_extent.buses, .bytes = 300'000'000};

class BaseCase {
 public:
  BaseCase(Channel& channel, const IslandProblem& problem, SharedCancellation cancellation)
      : problem_(problem), cancellation_(std::move(cancellation)), coordinator_(channel, problem.parties, {}) {}

  /// Earlier snapshots must not choose among the roots, of which several may be sound. So the last solution has a say
  /// only if no start that is always the same leads to one.
  Task<Candidate> solve() {
    CheckedPoint direct = co_await begin_directly(Start::MODEL);
    count_halves_of_plants(direct);
    is_tangled_ = true;
    if (direct) {
      is_tangled_ = co_await coordinator_.has_opposed_plants(direct);
    }
    if (is_tangled_) {
      const CheckedPoint start = co_await begin_at(Start::MODEL);
      if (start && !direct) {
        is_tangled_ = co_await coordinator_.has_opposed_plants(start);
      }
      if (start && is_tangled_) {
        co_await take_canonical_state(start);
      }
      if (direct && !has_met_a_solution()) {
        direct = co_await begin_directly(Start::MODEL);
      }
    }
    if (!has_met_a_solution()) {
      co_await search_and_choose(direct);
    }
    if (was_cut_short()) {
      co_return refusal();
    }
    if (best_.reason == peer::REASON_SHORTFALL && !origin_) {
      origin_ = co_await begin_at(Start::MODEL);  // It tells whose ties the snapshot moves.
    }
    if (best_.reason == peer::REASON_NONE && !best_.point.is_concluded()) {
      best_.point = co_await coordinator_.conclude(best_.point);
    }
    // A replica that has taken over follows the path for itself, and may end elsewhere.
    if (best_.reason != peer::REASON_NONE || !best_.point.is_concluded() ||
        !(best_.point.mismatch_pu() < 2 * base_tolerance.mismatch_pu)) {
      co_return refusal();
    }
    co_return best_;
  }

  /// The load is plainly more than the network carries, so a cancellation may end the rest of the search.
  void give_up_hope() {
    is_hopeless_ = true;
    coordinator_.heed(cancellation_, CancellationLevel::ends_last_resorts, CancellationLevel::ends_last_resorts);
    hurry_warm_search();
  }
  [[nodiscard]] bool is_hopeless() const { return is_hopeless_; }
  [[nodiscard]] bool has_met_a_solution() const { return best_.reason == peer::REASON_NONE; }
  [[nodiscard]] bool was_cut_short() const { return was_warm_search_cut_short_ || coordinator_.was_cut_short(); }

 private:
  /// The searches that can run before their turn, in their order.
  enum Stage : std::uint8_t {
    given_curve,
    given_relaxation,
    no_load_curve,
    loaded_curve,
    flat_relaxation,
    twin,
    headroom,
    from_flat,
    brief_textbook,
    textbook,
    pivoting,
    regaining,
    loading
  };

  enum class Origin : std::uint8_t { last_solution = Start::LAST_SOLUTION, model, no_load, flat, loaded };

  /// A path that some search has begun, and that the others can take up with no exchange.
  struct Begun {
    CheckedPoint start;
    SlackRange range;
    int exchanges = 0;
  };

  [[nodiscard]] static bool is_answer(const Candidate& candidate) {
    return candidate.reason == peer::REASON_NONE && candidate.is_sound();
  }

  [[nodiscard]] bool must_restart() const { return problem_.parties->slack_ends.must_restart(); }

  /// The work of the widest search then does not matter. The areas' sizes are private, and their ties are not.
  [[nodiscard]] bool has_few_ties() const { return halves_of_plants_ <= 2 * continuation::small_network_ties; }

  /// An area that has no plant adds no limit states to search among.
  void count_halves_of_plants(const CheckedPoint& start) {
    for (std::size_t party = 0; party < problem_.parties->others.size(); ++party) {
      if (!start || shows_plants(start.others()[party]->answer)) {
        halves_of_plants_ += std::ssize(problem_.parties->others[party].x_nodes);
      }
    }
  }

  /// With few ties it looks beyond a sound root, unless that has headroom, and is ordinary or what the model states.
  /// No search finds another where the limits allow only one.
  [[nodiscard]] bool is_settled() const {
    return best_.is_sound() && (!may_find_better() || rank_of(best_) >= 1 ||
                                (best_.reason == peer::REASON_NONE && !best_.point.any(&Answer::has_shifted)));
  }
  [[nodiscard]] bool may_find_better() const { return has_few_ties() && !is_only_state(best_.point, is_tangled_); }

  /// `start` is that of the direct solve.
  Task<bool> search_and_choose(CheckedPoint start) {
    const bool searches = co_await search_side_by_side(start);
    const bool needs_history = problem_.has_last_solution && !is_answer(best_) && !must_restart();
    if (needs_history) {
      if (!warm_) {
        co_await search_warm(coordinator_.channel());
      }
      take_over(*warm_);
    }
    if (is_answer(best_) && !has_run_sequence_ && !is_surely_canonical(best_.point, is_tangled_)) {
      start = best_.point;
      // The last search may have left the coordinator with another range of slack.
      if (searches || needs_history) {
        start = co_await begin(best_.point->at, true);
      }
      co_await take_canonical_state(start);
    }
    co_return true;
  }

  Task<bool> take_canonical_state(CheckedPoint start) {
    Canonical end = co_await canonical_state(coordinator_, std::move(start), base_tolerance);
    has_run_sequence_ = !end.was_start_too_far;
    if (is_answer(end.root)) {
      best_ = std::move(end.root);
    }
    co_return true;
  }

  /// One has failed the test of the branch, or is implausible and needs the curve from no load, which long steps can
  /// lose. That curve has not plainly collapsed.
  [[nodiscard]] bool may_have_misjudged_a_root() const {
    const bool is_turned_down = coordinator_.lower_root() || (has_met_implausible_root_ && !best_.is_root());
    return !best_.is_sound() && is_turned_down && !has_collapsed_ && !is_overwhelmed_;
  }

  /// Where there is no solution every search runs to its end, and one after another they would outlast the deadline
  /// between distant centers. So those that need no earlier result begin early. Results count in their turn alone.
  /// False if the direct solve from `start` was enough.
  Task<bool> search_side_by_side(CheckedPoint start) {
    Channel& channel = coordinator_.channel();
    bool searches = false;
    bool has_ended = false;
    bool is_warm_under_way = false;
    is_start_far_ = !start || !(start->length_of(0) < continuation::farthest_start) || has_absurd_schedules(start);
    // The steps are so few that they cannot come from afar.
    WayRoundTurns way_round(is_start_far_ ? CheckedPoint{} : start, is_tangled_);
    const auto from_last_solution = [&](Channel& own) -> Task<bool> {
      while (!is_doubtful() || is_answer(best_) || !problem_.has_last_solution) {
        co_await own.pause();
      }
      is_warm_under_way = true;
      co_await search_warm(own);
      is_warm_under_way = false;
      co_return true;
    };
    const auto afresh = [&](Channel& own) -> Task<bool> {
      coordinator_ = coordinator_.on(own);
      const Candidate direct = co_await follow_from(start, false, way_round.watch());
      consider(direct);
      way_round.note_end(best_.is_sound());
      has_failed_ = !best_.is_sound() && (has_few_ties() || !direct.folded.empty());
      searches = !is_settled() || (may_find_better() && sag_of(best_.point) > 0);
      if (searches) {
        co_await search_afresh();
      }
      has_ended = true;
      co_return true;
    };
    std::vector<std::function<Task<bool>(Channel&)>> jobs;
    for (const Stage stage : {given_curve, given_relaxation, no_load_curve, loaded_curve, flat_relaxation, twin,
                              headroom, from_flat, brief_textbook, textbook, pivoting, regaining, loading}) {
      jobs.emplace_back([this, stage](Channel& own) { return search_ahead(own, stage); });
    }
    // `afresh` may wait for those before it, and must see their ends in the same turn. The last follows it as closely.
    const auto round_turns = [&](Channel& own) { return way_round.seek(own, coordinator_, base_tolerance); };
    jobs.insert(jobs.end(), {from_last_solution, afresh, round_turns});
    const std::function<bool(const bool&)> is_enough = [&](bool) {
      const bool is_waiting = is_warm_under_way || way_round.is_under_way();
      return way_round.has_only_root() || (has_ended && (is_answer(best_) || must_restart() || !is_waiting));
    };
    co_await side_by_side<bool>(channel, std::move(jobs), is_enough);
    if (const auto& found = way_round.found(); found && !is_answer(best_)) {
      std::tie(coordinator_, best_) = *found;
    }
    coordinator_ = coordinator_.on(channel);
    co_return searches;
  }

  [[nodiscard]] bool is_doubtful() const {
    return !problem_.parties->others.empty() &&
           (has_failed_ || coordinator_.exchanges() >= (has_few_ties() ? continuation::doubtful_exchanges_with_few_ties
                                                                       : continuation::doubtful_base_exchanges));
  }

  /// Some make several attempts at once, which with many ties is too dear to risk in vain.
  [[nodiscard]] bool is_worth_running_ahead(Stage stage) const {
    if (stage == from_flat && is_start_far_ && !problem_.parties->others.empty()) {
      return !early_[stage].has_begun();
    }
    if (!is_doubtful() || best_.is_sound() || early_[stage].has_begun()) {
      return false;
    }
    switch (stage) {
      case loaded_curve:
        return has_few_ties();
      case twin:
        return (has_few_ties() || seems_to_need_last_resorts()) && coordinator_.lower_root() && !has_sought_twin_;
      case from_flat:
        return begun_->contains(Origin::no_load) && starts_steeply(begun_->at(Origin::no_load).start);
      case brief_textbook:
        return !is_tangled_ && (has_few_ties() || has_failed_);
      case textbook:
        return is_tangled_ ? has_few_ties() || has_failed_ : seems_to_need_last_resorts() && !is_hopeless_;
      case pivoting:
        return seems_to_need_last_resorts();
      case regaining:
        return has_few_ties() && coordinator_.has_lost_voltage_control();
      case loading:
        return has_few_ties() && may_have_misjudged_a_root();
      default:
        return true;
    }
  }

  /// With many ties: the usual searches have found no solution, and the curve from no load has ended, but not plainly.
  [[nodiscard]] bool seems_to_need_last_resorts() const {
    const Candidate* loaded = early_[no_load_curve].end_in_vain();
    return !has_few_ties() && loaded != nullptr && !ends_steeply(*loaded) &&
           early_[is_tangled_ ? flat_relaxation : brief_textbook].has_ended() && early_[given_relaxation].has_ended();
  }

  /// A scout makes the start that the stage will have in its turn, and searches from there.
  Task<bool> search_ahead(Channel& channel, Stage stage) {
    while (!is_worth_running_ahead(stage)) {
      co_await channel.pause();
    }
    BaseCase scout(channel, problem_, {});
    scout.coordinator_ = coordinator_.apart(channel);
    scout.begun_ = begun_;
    scout.halves_of_plants_ = halves_of_plants_;
    scout.is_hopeless_ = is_hopeless_;
    CheckedPoint start;
    if (stage != from_flat) {
      start = co_await scout.begin_stage(stage);
    }
    if (stage == twin) {
      scout.lower_ = lower_ = coordinator_.lower_root();
    }
    if (start || stage == from_flat) {
      co_await early_[stage].run_ahead(scout.coordinator_, scout.search(stage, start));
      note_early_ends();
    }
    co_return true;
  }

  /// The curve from the model can wander for long after the other searches have ended.
  void note_early_ends() {
    const auto is_in_vain = [this](Stage stage) { return early_[stage].end_in_vain() != nullptr; };
    if (const Candidate* loaded = early_[no_load_curve].end_in_vain(); loaded != nullptr && shows_nose(*loaded)) {
      has_failed_ = true;
      if (std::ranges::all_of(std::array{given_relaxation, flat_relaxation, brief_textbook}, is_in_vain) &&
          early_[headroom].has_ended()) {
        give_up_hope_if_large();
      }
    }
  }

  /// For where the curve from no load has turned, and the usual searches have ended. The rest would outlast the cycle
  /// between distant centers, and turn an emergency into a snapshot that is late.
  void give_up_hope_if_large() {
    if (!has_few_ties() && !best_.is_root() && !coordinator_.lower_root() && !must_restart()) {
      give_up_hope();
    }
  }

  Task<CheckedPoint> begin_stage(Stage stage) {
    if (stage != no_load_curve && stage != loaded_curve && stage != flat_relaxation && stage != loading) {
      origin_ = co_await begin_at(Start::MODEL);
      if (stage != twin && stage != brief_textbook && stage != textbook && stage != pivoting) {
        co_return origin_;
      }
    }
    const CheckedPoint unloaded = co_await begin_at_no_load();
    if (!unloaded || stage == no_load_curve || stage == loading) {
      co_return unloaded;
    }
    if (stage == loaded_curve) {
      const Candidate loaded = co_await search(no_load_curve, unloaded);
      if (loaded.is_root()) {
        loaded_ = co_await begin_once(Origin::loaded, loaded.point->at, true);
      }
      co_return loaded_;
    }
    flat_ = co_await begin_once(Origin::flat, unloaded->at, true);
    co_return !flat_ || stage == flat_relaxation ? flat_ : plain_start();
  }

  Task<Candidate> search(Stage stage, CheckedPoint start) {
    switch (stage) {
      case given_curve:
        return follow_from(std::move(start));
      case no_load_curve:
        return follow_curve(coordinator_, std::move(start), rough_tolerance);
      case loaded_curve:
        return follow_from(std::move(start), true);
      case twin:
        return solve_from_above(coordinator_, lower_, std::move(start), base_tolerance);
      case headroom:
        return exhaust_headroom(coordinator_, std::move(start));
      case from_flat:
        return try_from_flat(coordinator_.channel(), problem_, base_tolerance, brief_textbook_exchanges);
      case brief_textbook:
      case textbook:
        coordinator_.set_budget(coordinator_.exchanges() +
                                (stage == textbook ? continuation::base_fallback_exchanges : brief_textbook_exchanges));
        return solve_as_central_solver(coordinator_, std::move(start), base_tolerance, rank_as_base_case);
      case pivoting:
        return pivot(continuation::base_fallback_exchanges);
      case regaining:
        return regain_voltage_control(coordinator_, std::move(start), base_tolerance);
      case loading:
        return load_in_lockstep(coordinator_, std::move(start), base_tolerance);
      default:
        return relaxed(std::move(start));
    }
  }

  /// `is_as_foreseen` unless earlier results have given it another start than a scout's.
  Task<Candidate> in_turn(Stage stage, CheckedPoint start, bool is_as_foreseen = true) {
    Task<Candidate> own = search(stage, std::move(start));
    return is_as_foreseen ? early_[stage].in_turn(coordinator_, std::move(own)) : std::move(own);
  }

  /// It keeps its results apart, and the ends of the slack's range that it comes near, since they may not count.
  Task<bool> search_warm(Channel& channel) {
    const auto parties = std::make_shared<const Parties>(*problem_.parties);
    // The other searches would only repeat themselves if they began again with it.
    for (bool begins = true; begins; begins = parties->slack_ends.restart()) {
      warm_ = std::make_unique<BaseCase>(channel, problem_, cancellation_);
      warm_->coordinator_ = Coordinator(channel, parties, {});
      warm_->coordinator_.conclude_only_on_demand();
      hurry_warm_search();
      co_await warm_->search_from_last_solution();
    }
    co_return true;
  }

  /// That is brief and tells the suspects best, so it goes on for longer than the other last resorts.
  void hurry_warm_search() {
    if (warm_ && is_hopeless_) {
      warm_->coordinator_.heed(cancellation_, CancellationLevel::ends_searches, CancellationLevel::ends_searches);
    }
  }

  /// Only a solution counts. Whether a curve meets the end of the headroom depends on its start, and the reason for a
  /// refusal must not.
  void take_over(const BaseCase& warm) {
    if (warm.has_met_a_solution()) {
      consider(warm.best_, Standing::implausible);
    }
    problem_.parties->slack_ends = warm.coordinator_.parties()->slack_ends;
    was_warm_search_cut_short_ = warm.was_cut_short();
    if (warm.origin_) {
      origin_ = warm.origin_;
      folded_ = warm.folded_;
    }
  }

  Task<bool> search_afresh() {
    co_await search_from(Start::MODEL);
    if (!is_settled()) {
      co_await follow_from_no_load();
    }
    co_await seek_upper_twin();
    // Before any haste, which must not choose the reason.
    if (!best_.is_root()) {
      const CheckedPoint start = co_await begin_at(Start::MODEL);
      const Candidate end = co_await in_turn(headroom, start);
      has_run_out_ = end.reason == peer::REASON_SHORTFALL;
      if (end.reason == peer::REASON_COLLAPSE) {
        const CheckedPoint flat = co_await begin_at_flat();
        has_run_out_ = co_await schedules_pass_headroom(coordinator_, flat);
      }
    }
    if (is_overwhelmed_ && !has_met_a_solution() && !must_restart()) {
      const Candidate root = co_await in_turn(from_flat, {});
      is_overwhelmed_ = !root.is_root();
      if (is_overwhelmed_) {
        give_up_hope();
      }
    }
    // Pivoting finds the states that tangled limits hide, and takes a hundred exchanges to find none.
    const bool pivots = best_.is_sound() ? is_tangled_ : best_.is_root() || !(has_collapsed_ || is_overwhelmed_);
    if (!is_settled() && !(pivots && has_few_ties())) {
      co_await solve_as_textbook(pivots);
    }
    if (pivots && !is_settled()) {
      const int left = continuation::lockstep_exchanges - coordinator_.exchanges();
      Task<Candidate> search = left > continuation::base_fallback_exchanges && !early_[pivoting].has_begun()
                                   ? pivot(left)
                                   : in_turn(pivoting, {}, !loaded_ && has_usual_plain_start());
      consider(co_await std::move(search));
    } else if (is_settled() && may_find_better() && sag_of(best_.point) > 0) {
      consider(co_await pivot(continuation::brief_search_exchanges));
    }
    co_await seek_upper_twin();
    if (!best_.is_sound() && coordinator_.has_lost_voltage_control()) {
      const CheckedPoint start = co_await begin_at(Start::MODEL);
      consider(co_await in_turn(regaining, start));
    }
    if (may_have_misjudged_a_root()) {
      const CheckedPoint unloaded = co_await begin_at_no_load();
      consider(co_await in_turn(loading, unloaded), Standing::implausible);
    }
    if (has_turned_implausibly_ && !best_.is_root() && !is_overwhelmed_) {
      const CheckedPoint flat = co_await begin_at_flat();
      consider(co_await load_under_slack_rule(coordinator_, flat, base_tolerance), Standing::implausible);
    }
    co_return true;
  }

  /// Once, as soon as any search has met a lower root.
  Task<bool> seek_upper_twin() {
    const CheckedPoint lower = coordinator_.lower_root();
    if (!best_.is_sound() && lower && origin_ && !std::exchange(has_sought_twin_, true)) {
      const bool is_as_foreseen = std::exchange(lower_, lower).point == lower.point && has_usual_plain_start();
      consider(co_await in_turn(twin, plain_start(), is_as_foreseen));
    }
    co_return true;
  }

  Task<bool> search_from_last_solution() {
    const CheckedPoint start = co_await begin_directly(Start::LAST_SOLUTION);
    consider(co_await follow_from(start));
    co_await search_from(Start::LAST_SOLUTION);
    co_return true;
  }

  /// Only the curve from no load vouches for a root at implausible voltages. One from given voltages can end below two
  /// noses, which hide each other from the test of the branch.
  void consider(Candidate candidate, Standing least = Standing::unregulated) {
    if (candidate.is_root() && candidate.standing < least) {
      has_met_implausible_root_ = has_met_implausible_root_ || candidate.standing == Standing::implausible;
      return;
    }
    if (candidate.is_root() && !has_sunk_past_headroom(candidate) &&
        (!best_.is_root() || rank_as_base_case(candidate) > rank_as_base_case(best_))) {
      best_ = std::move(candidate);
    }
  }

  Task<CheckedPoint> begin(Position position, bool restarts = false) {
    coordinator_.set_budget(coordinator_.exchanges() + continuation::base_path_exchanges);
    return coordinator_.begin(std::move(position), restarts);
  }

  Task<CheckedPoint> begin_once(Origin origin, Position position, bool restarts) {
    if (const auto known = begun_->find(origin); known != begun_->end()) {
      coordinator_.set_budget(coordinator_.exchanges() + continuation::base_path_exchanges);
      if (coordinator_.has_budget()) {
        coordinator_.take_up(known->second.start, known->second.range, known->second.exchanges);
        co_return known->second.start;
      }
    }
    const int first = coordinator_.exchanges();
    const CheckedPoint start = co_await begin(std::move(position), restarts);
    if (start) {
      begun_->try_emplace(origin, start, coordinator_.slack_range(), coordinator_.exchanges() - first);
    }
    co_return start;
  }

  Task<CheckedPoint> begin_at(Start::Kind kind) {
    return begin_once(static_cast<Origin>(kind), problem_.start(kind), false);
  }

  /// A start from which the curve leads far is no guide, unless it `is_trusted`.
  Task<Candidate> follow_from(CheckedPoint start, bool is_trusted = false, PointWatch watch = {}) {
    if (!start || (!is_trusted && !(start->length_of(1 - start->at.parameter) < continuation::farthest_start))) {
      co_return Candidate{};
    }
    Candidate candidate = co_await follow_curve(coordinator_, std::move(start), base_tolerance, std::move(watch));
    co_return co_await with_standing(coordinator_, std::move(candidate));
  }

  /// Newton's method starts at the end of the curve, unless the island lies in one area, where steps cost no exchange.
  Task<CheckedPoint> begin_directly(Start::Kind kind) {
    Position position = problem_.start(kind);
    position.parameter = position.boundary.back() = position.area ? 0 : 1;
    CheckedPoint start = co_await begin(std::move(position));
    coordinator_.set_budget(coordinator_.budget() - continuation::base_path_exchanges / 2);
    co_return start;
  }

  /// Along the curve from that start, and then by relaxation.
  Task<bool> search_from(Start::Kind kind) {
    const auto is_done = [&] { return kind == Start::MODEL ? is_settled() : is_answer(best_); };
    if (is_done()) {
      co_return true;
    }
    const CheckedPoint start = co_await begin_at(kind);
    if (!start) {
      co_return true;
    }
    origin_ = start;
    const Candidate candidate = co_await in_turn(given_curve, origin_);
    folded_ = candidate.folded;
    has_failed_ = has_failed_ || !candidate.is_root();
    has_ended_steeply_ = ends_steeply(candidate);
    has_come_near_ = !candidate.is_root() && candidate.margin >= nearly_whole_share;
    consider(candidate);
    if (!is_done()) {
      consider(co_await in_turn(given_relaxation, origin_));
    }
    co_return true;
  }

  Task<CheckedPoint> begin_at_no_load() {
    if (problem_.prepare_no_load) {
      co_await problem_.prepare_no_load(coordinator_.channel());
    }
    co_return co_await begin_at(Start::NO_LOAD);
  }

  Task<CheckedPoint> begin_at_flat() {
    const CheckedPoint unloaded = co_await begin_at_no_load();
    if (!unloaded) {
      co_return unloaded;
    }
    co_return co_await begin_once(Origin::flat, unloaded->at, true);
  }

  /// First with all units sharing the imbalance: losses grow with the square of the load, and one
  /// reference bus could not take the difference on the way.
  Task<bool> follow_from_no_load() {
    const CheckedPoint unloaded = co_await begin_at_no_load();
    if (!unloaded) {
      co_return true;
    }
    const Candidate loaded = co_await in_turn(no_load_curve, unloaded);
    has_shown_nose_ = shows_nose(loaded);
    has_turned_implausibly_ = has_shown_nose_ && loaded.point && loaded.point.any(&Answer::implausible);
    is_overwhelmed_ = !has_come_near_ && is_overwhelmed(unloaded, loaded);
    // Near the whole load it takes both curves to show that, and no opposed plants.
    has_collapsed_ = ends_steeply(loaded) &&
                     (loaded.margin < nearly_whole_share ? !has_come_near_ : has_ended_steeply_ && !is_tangled_);
    if (loaded.is_root()) {
      loaded_ = co_await begin_once(Origin::loaded, loaded.point->at, true);
      consider(co_await in_turn(loaded_curve, loaded_), Standing::implausible);
    }
    // An area that resonates with its half ties can end that curve, but not a relaxation from the same flat voltages.
    if (!best_.is_sound()) {
      flat_ = co_await begin_once(Origin::flat, unloaded->at, true);
      consider(co_await in_turn(flat_relaxation, flat_));
    }
    co_return true;
  }

  Task<Candidate> relaxed(CheckedPoint start) {
    if (!start) {
      co_return Candidate{};
    }
    coordinator_.set_budget(coordinator_.exchanges() + relaxation::most_exchanges);
    co_return co_await relax(coordinator_, std::move(start), base_tolerance);
  }

  /// A model whose angles leave out the vector groups has lines past a right angle, and is no start for Newton's
  /// method.
  [[nodiscard]] const CheckedPoint& plain_start() const {
    return flat_ && origin_ && origin_.any(&Answer::implausible) ? flat_ : origin_;
  }

  /// It is the one that a scout has.
  [[nodiscard]] bool has_usual_plain_start() const { return flat_ || !origin_ || !origin_.any(&Answer::implausible); }

  Task<Candidate> pivot(int exchanges) {
    coordinator_.set_budget(coordinator_.exchanges() + exchanges);
    if (!has_few_ties()) {
      coordinator_.limit_search(is_hopeless_ ? hopeless_extent : fallback_extent);
    }
    std::vector<CheckedPoint> starts(1);
    starts[0] = co_await coordinator_.begin(problem_.start(Start::MODEL));
    starts.insert(starts.end(), {loaded_, plain_start()});
    std::erase_if(starts, [](const CheckedPoint& start) { return !start; });
    if (!starts.empty()) {
      const Search search{.starts = std::move(starts),
                          .attempts = continuation::switching_attempts,
                          .tolerance = base_tolerance,
                          .rank = rank_as_base_case,
                          .drawing_exchanges = continuation::drawing_exchanges,
                          .tries_flat_start = true};
      co_return co_await switch_between_solves(coordinator_, search);
    }
    co_return Candidate{};
  }

  /// Where the curve from no load has collapsed and no limit can hide a state, Newton's method only wanders for longer.
  /// The search that `pivots` makes the long attempts too, so a hopeless one does not make them twice.
  Task<bool> solve_as_textbook(bool pivots) {
    bool needs_longer = is_tangled_;
    if (origin_ && !is_tangled_) {
      consider(co_await in_turn(brief_textbook, plain_start(), has_usual_plain_start()));
      needs_longer = !has_collapsed_ && !best_.is_sound() && coordinator_.exchanges() >= coordinator_.budget();
      if (has_shown_nose_) {
        give_up_hope_if_large();
      }
    }
    if (origin_ && needs_longer && !(pivots && is_hopeless_)) {
      consider(co_await in_turn(textbook, plain_start(), has_usual_plain_start()));
    }
    co_return true;
  }

  [[nodiscard]] Candidate refusal() const {
    const bool ran_out = best_.reason == peer::REASON_SHORTFALL || (has_run_out_ && !has_met_a_solution());
    return refusal_at(*problem_.parties, origin_, ran_out, folded_);
  }

  const IslandProblem& problem_;
  SharedCancellation cancellation_;
  Coordinator coordinator_;
  CheckedPoint origin_;  ///< The model's start or, once that has been tried, the last solution's.
  CheckedPoint loaded_;  ///< Where the curve from no load has ended.
  CheckedPoint flat_;    ///< At 1 pu, and the angles of the vector groups.
  Candidate best_;
  std::unique_ptr<BaseCase> warm_;  ///< The search from the last solution, once it has begun.
  std::array<EarlySearch, loading + 1> early_;
  std::shared_ptr<std::map<Origin, Begun>> begun_ = std::make_shared<std::map<Origin, Begun>>();
  CheckedPoint lower_;  ///< The root whose twin is sought.
  std::ptrdiff_t halves_of_plants_ = 0;
  bool is_tangled_ = false;    ///< The island has opposed plants, so the limits may hide states from every curve.
  bool has_failed_ = false;    ///< In a way that a distant start alone does not explain.
  bool is_start_far_ = false;  ///< That of the direct solve.
  bool has_sought_twin_ = false;
  bool has_run_sequence_ = false;  ///< The canonical one.
  bool has_met_implausible_root_ = false;
  bool was_warm_search_cut_short_ = false;
  bool has_come_near_ = false;      ///< On the curve from the given voltages. Then the one from no load proves nothing.
  bool has_ended_steeply_ = false;  ///< That curve.
  bool has_shown_nose_ = false;     ///< On the curve from no load.
  bool has_turned_implausibly_ = false;  ///< That curve, as past a right angle.
  bool is_overwhelmed_ = false;
  bool has_collapsed_ = false;
  bool has_run_out_ = false;  ///< The headroom ends before the network gives way.
  bool is_hopeless_ = false;
  std::vector<CenterId> folded_;
};

}  // namespace

Task<Candidate> solve_base_case(Channel& channel, const IslandProblem& problem) {
  SharedCancellation cancellation = problem.handover.cancellation;
  std::optional<Candidate> refusal;  // Of a solve that was hopeless, and then had to begin again.
  for (;;) {
    BaseCase base_case(channel, problem, cancellation);
    if (refusal) {
      base_case.give_up_hope();
    }
    const Candidate candidate = co_await base_case.solve();
    const bool restarts = problem.parties->slack_ends.restart();
    if (base_case.has_met_a_solution()) {
      // Only the whole search may choose among the solutions.
      cancellation.reset();
      refusal.reset();
      if (!base_case.was_cut_short() && !restarts) {
        co_return candidate;
      }
    } else if (base_case.was_cut_short()) {
      co_return refusal.value_or(candidate);
    } else if (!restarts) {
      co_return candidate;
    } else if (base_case.is_hopeless()) {
      refusal = candidate;
    }
  }
}

}  // namespace tieline::solver
