// The ladder for an outage. The quick rungs solve nearly all that can be solved. An outage is given up, or left at a
// doubtful solution, only after a central solver's procedure has been gone through with equivalents that held and,
// unless it is a collapse, the limits have been relaxed. Last comes as large a lottery as the network's size allows.

#include "solver/newton/outage_ladder.hpp"

#include <limits>

#include "solver/newton/choice.hpp"
#include "solver/newton/descents.hpp"
#include "solver/newton/lottery.hpp"
#include "solver/newton/quiet_areas.hpp"
#include "solver/newton/relaxation.hpp"

namespace tieline::solver {
namespace {

using Question = peer::NewtonQuestion;

constexpr double tolerance_pu = tie_tolerance_pu / 10;
constexpr Goal exact{.tolerance_pu = tolerance_pu, .patience = 2, .repeats = 2, .step_size = 3e-6};
constexpr Goal rough{.patience = 1, .repeats = 1};
constexpr Goal stage{.patience = 0, .repeats = 1};
constexpr Rise rises{.first = 0.5, .least = 1.0 / 64, .least_share = 0.2, .has_failed = true};
/// The error of an equivalent could decide an outage that the ramp takes this far.
constexpr double close_ramp = 0.85;

/// Of a rung's exchanges.
struct Allowance {
  int own = 0;
  int with_earlier_rungs = 0;
};

constexpr Allowance quick{60, 400};
/// A central solver goes through up to 60 limit states, and each takes about five exchanges.
constexpr Allowance descending{300, 400};
constexpr Allowance relaxing{200, 600};
constexpr Allowance drawing{100, 700};
constexpr Allowance drawing_briefly{30, 700};
constexpr Walk::Budget confirming_budget{.exchanges = 40, .moves = 100};

/// Past a nose Newton's method flails, and where its steps happen to take the X-nodes says little.
constexpr double trust_radius_past_nose = 0.1;
/// Limits that go round in a circle can hang on a small switch across the border.
constexpr double trust_radius_of_circle = 0.015;
constexpr double low_vm_pu = 0.92;
constexpr double same_solution_pu = 0.005;

bool has_low_bus(const Party& party) {
  return std::ranges::any_of(party.local_base_vm, [](double vm) { return vm < low_vm_pu; });
}

bool is_same(const Position& one, const Position& other) {
  const auto is_close = [](double a, double b) { return std::abs(a - b) < same_solution_pu; };
  const auto is_near = [](const Standing& a, const Standing& b) {
    return !a.point || a.point->interior().distance_from(b.point->interior().state()) < same_solution_pu;
  };
  return std::ranges::equal(one.voltages, other.voltages, is_close) &&
         std::ranges::equal(one.standings, other.standings, is_near);
}

class OutageLadder {
 public:
  OutageLadder(Walk& walk, const Position& base) : walk_(walk), quiet_(walk, base) {}

  Task<bool> solve() {
    if (std::ranges::any_of(walk_.parties(), has_low_bus)) {
      co_await orient_by_released_plants();
    }
    bool done = false;
    // With another busy area each step of lockstep is an exchange, so it pays to take fewer and longer ones.
    if (std::ranges::count(walk_.parties(), false, &Party::quiet) > 1) {
      done = co_await attempt(solve_each_area(), quick);
    }
    if (!done) {
      done = co_await attempt(solve_directly(), quick);
    }
    if (!done) {
      done = co_await attempt(solve_by_ramp(), quick);
    }
    for (bool woke = wake_suspects(); !done; woke = true) {
      done = co_await solve_thoroughly(woke);
      if (!wake_suspects()) {
        break;
      }
    }
    if (best_) {
      walk_.position() = *best_;
    }
    co_return best_.has_value();
  }

 private:
  /// A low base solution may itself be past a fold that a limit has made. With every plant holding its voltage it is
  /// not.
  Task<bool> orient_by_released_plants() {
    walk_.set_budget({.exchanges = 1, .moves = 1});
    const bool held = co_await quiet_.start_over(Question::RELEASED, 1);
    if (held) {
      note_orientation();
    }
    co_return held;
  }

  void note_orientation() {
    if (first_orientation_ == 0) {
      first_orientation_ = walk_.orientation();
    }
  }

  Task<bool> solve_each_area() {
    walk_.position() = quiet_.base();
    const bool held = co_await walk_.hold({.ramp = 1});
    if (!held) {
      co_return false;
    }
    note_orientation();
    co_return co_await solve_by_areas(walk_, tolerance_pu);
  }

  Task<bool> solve_directly() {
    const bool held = co_await quiet_.start_over(Question::SEEDED, 1);
    if (!held) {
      co_return false;
    }
    note_orientation();
    co_return co_await solve_in_lockstep(walk_, rough);
  }

  /// Takes the outage's relief away in steps.
  Task<bool> solve_by_ramp() {
    shows_nose_ = false;  // An earlier ramp's was seen through equivalents that have failed since.
    bool solved = co_await quiet_.start_over(Question::SEEDED, 0);
    if (solved) {
      solved = co_await solve_in_lockstep(walk_, rough);
    }
    if (!solved) {
      co_return false;
    }
    solved = co_await climb(walk_, stage, rises);
    if (!solved && !has_given_way(walk_.position())) {  // The rises may have been too coarse to show the nose.
      solved = co_await climb(walk_, stage, {rises.least_share * (1 - walk_.position().ramp) / 2, rises.least});
    }
    const Position& top = top_.emplace(walk_.position());
    came_close_ = top.ramp >= close_ramp;
    shows_nose_ = has_given_way(top) && walk_.has_budget();
    quiet_.set_trust_radius(shows_nose_ ? trust_radius_past_nose : QuietAreas::usual_trust_radius);
    if (solved || !came_close_ || !top.frozen || !quiet_.are_trusted()) {
      co_return solved;
    }
    // So near the end, the true network may have a solution that the base case's equivalents lack.
    solved = co_await quiet_.examine(top);
    if (solved) {
      solved = co_await solve_in_lockstep(walk_, rough);
    }
    if (solved) {
      solved = co_await climb(walk_, stage, {1 - top.ramp, rises.least, rises.least_share});
    }
    top_.reset();
    co_return solved;
  }

  Task<bool> solve_by_relaxing() {
    const bool held = co_await quiet_.start_over(Question::RELEASED, 1);
    if (!held) {
      co_return false;
    }
    co_return co_await relax(walk_, tolerance_pu);
  }

  Task<bool> try_luck(bool is_collapse) {
    // A nose far from the end seldom has other limit states behind it, but near a resonance it may have another root.
    const bool is_brief = is_collapse && !came_close_ && !is_small();
    const int draws =
        std::clamp(affordable_draws(walk_), is_collapse ? 0 : few_draws, is_brief ? few_draws : most_draws);
    if (draws == 0) {
      co_return false;
    }
    if (is_small()) {
      quiet_.suspect_all();
      wake_suspects();
    }
    const Position released = quiet_.start(Question::RELEASED);
    Position at_schedule = released;
    at_schedule.slack = Slack();
    const Lottery lottery{draws, tolerance_pu, {released, quiet_.start(Question::SEEDED), at_schedule}};
    co_return co_await attempt(hold_lottery(walk_, lottery), is_brief ? drawing_briefly : drawing);
  }

  Task<bool> descend(Descents& descents, Start start) {
    const bool held = co_await quiet_.start_over(start, 1);
    if (!held) {
      co_return false;
    }
    co_return co_await descents.descend();
  }

  /// Ends early if an equivalent becomes suspect.
  Task<bool> solve_thoroughly(bool has_woken) {
    bool done = false;
    const auto goes_on = [&] { return !done && quiet_.are_trusted(); };
    if (has_woken && (came_close_ || shows_nose_) && !has_held_solution()) {
      done = co_await attempt(solve_by_ramp(), quick, quiet_.trust_radius());
    }
    Descents descents(walk_, tolerance_pu, shows_nose_ ? Descents::Effort::frugal : Descents::Effort::lavish);
    for (const Start start : {Question::SEEDED, Question::RELEASED}) {
      if (goes_on()) {
        done = co_await attempt(descend(descents, start), shows_nose_ ? quick : descending, quiet_.trust_radius());
      }
    }
    if (goes_on() && wants_better()) {
      co_await doubt_equivalents(descents);
    }
    if (goes_on() && !is_collapse(descents)) {
      done = co_await attempt(solve_by_relaxing(), relaxing, quiet_.trust_radius());
    }
    if (goes_on() && (wants_better() || best_->verdict.overdrawn || (best_->verdict.sunk && is_small()))) {
      done = co_await try_luck(is_collapse(descents));
    }
    co_return done;
  }

  /// A failure that is no collapse comes from limits that work against each other, maybe across a border. Linear
  /// equivalents cannot show that, however little their X-nodes move.
  Task<bool> doubt_equivalents(const Descents& descents) {
    const Position* furthest = descents.dead_end() != nullptr || !top_ ? descents.dead_end() : &*top_;
    if (descents.has_circled()) {
      quiet_.set_trust_radius(trust_radius_of_circle);
    }
    if (!is_collapse(descents)) {
      quiet_.suspect_all();
    } else if (quiet_.are_trusted() && furthest != nullptr && furthest->frozen) {
      walk_.set_budget(confirming_budget);
      co_await quiet_.examine(*furthest);
    }
    co_return quiet_.are_trusted();
  }

  /// Takes what a rung finds to a solution of the true network. True if that needs no second opinion.
  Task<bool> attempt(Task<bool> rung, Allowance allowance, double strain = std::numeric_limits<double>::infinity()) {
    // Moves that the owner makes alone are cheaper, and it may make more.
    walk_.set_budget(
        {std::min(allowance.own, allowance.with_earlier_rungs - walk_.exchanges()), 3 * allowance.own, strain});
    bool solved = co_await rung;
    const Position& position = walk_.position();
    if (!solved || std::ranges::any_of(offered_, [&](const Position& each) { return is_same(each, position); })) {
      co_return false;
    }
    if (position.frozen) {
      offered_.push_back(position);
    }
    walk_.set_budget(confirming_budget);
    solved = co_await quiet_.confirm(exact);
    walk_.position().verdict.past_fold = solved && walk_.orientation() == -first_orientation_;
    if (solved && (!best_ || is_better(position, *best_))) {
      best_ = position;
    }
    co_return solved && !position.verdict.doubtful && !position.verdict.past_fold &&
        !(position.verdict.overdrawn && is_small());
  }

  /// The network explains why no better solution was found, and the limits do not.
  [[nodiscard]] bool is_collapse(const Descents& descents) const {
    return shows_nose_ && !descents.is_tangled() && !(best_ && wants_better());
  }
  /// There is no solution yet, or only one that likely has a higher partner.
  [[nodiscard]] bool wants_better() const { return !has_held_solution() || best_->verdict.past_fold; }
  /// It can afford to trust neither a nose nor an equivalent.
  [[nodiscard]] bool is_small() const { return affordable_draws(walk_) == most_draws; }
  [[nodiscard]] bool has_held_solution() const { return best_ && best_->verdict.holds_voltage; }

  bool wake_suspects() {
    const bool woke = quiet_.wake_suspects();
    if (woke) {
      offered_.clear();
      top_.reset();
    }
    return woke;
  }

  Walk& walk_;
  QuietAreas quiet_;
  std::vector<Position> offered_;  ///< Frozen solutions that the true network has been asked about.
  std::optional<Position> best_;
  std::optional<Position> top_;  ///< The ramp's last solution, until the equivalents have been examined there.
  int first_orientation_ = 0;    ///< At the base solution's voltages, once a rung has been there.
  bool came_close_ = false;
  /// The ramp rose, and some voltage gave way as it did. Any other failure is more likely the method's own.
  bool shows_nose_ = false;
};

}  // namespace

Task<bool> solve_outage(Walk& walk, const Position& base) {
  OutageLadder ladder(walk, base);
  co_return co_await ladder.solve();
}

}  // namespace tieline::solver
