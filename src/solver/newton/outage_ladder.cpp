// The ladder for an outage. Exchanges are dear, so each rung is first tried with the quiet areas frozen into their
// equivalents, and the true network is asked only to confirm where that led.

#include "solver/newton/outage_ladder.hpp"

#include <numeric>

#include "solver/newton/rungs.hpp"

namespace tieline::solver {
namespace {

using Question = peer::NewtonQuestion;

constexpr Goal exact{.tolerance_pu = tie_tolerance_pu / 10, .repeats = 3};
constexpr Goal stubborn{.tolerance_pu = exact.tolerance_pu};
constexpr Goal rough{.patience = 1, .repeats = 1, .retries = 0};
constexpr Goal patient{.patience = 3, .repeats = 1, .retries = 0};
constexpr Goal stage{.patience = 0, .repeats = 1, .retries = 0};
constexpr Walk::Budget search_budget{.exchanges = 250, .moves = 400};
/// A search among limit states takes hundreds of exchanges in a row, each with bytes for every X-node. Past this many
/// X-nodes, one outage's search would cost its snapshot the deadline.
constexpr std::size_t most_x_nodes_to_search = 100;
constexpr double same_height_pu = 0.01;
constexpr double least_rise = 1.0 / 20;
/// An outage that the ramp takes this far is close enough to a solution to deserve the dear rungs.
constexpr double close_ramp = 0.9;

void go_to_start(Walk& walk, const Position& base, Start start) {
  walk.position() = base;
  for (Standing& standing : walk.position().standings) {
    standing.start = start;
  }
}

Task<bool> search_from(Walk& walk, const Position& base, Start start) {
  go_to_start(walk, base, start);
  walk.set_budget(search_budget);
  const bool held = co_await walk.hold({.ramp = 1});
  if (!held) {
    co_return false;
  }
  co_return co_await search_limits(walk, *exact.tolerance_pu);
}

/// The whole outage at once, and first with the quiet areas frozen if there is a goal for that.
Task<bool> solve_directly(Walk& walk, const Position& base, Start start, std::optional<Goal> frozen,
                          Goal goal = exact) {
  go_to_start(walk, base, start);
  if (frozen) {
    walk.freeze();
  }
  bool solved = co_await walk.hold({.ramp = 1});
  if (solved && frozen) {
    solved = co_await solve_in_lockstep(walk, *frozen);
    walk.thaw();
  }
  if (solved) {
    solved = co_await solve_in_lockstep(walk, goal);
  }
  co_return solved;
}

/// Takes the outage's relief away in steps, and stays at the last solution of the true network on that way.
Task<bool> solve_by_ramp(Walk& walk, const Position& base, bool& misled) {
  Position& position = walk.position() = base;
  walk.freeze();
  bool solved = co_await walk.hold({.ramp = 0});
  if (solved) {
    solved = co_await solve_in_lockstep(walk, rough);
  }
  for (double rise = 0.5; solved && position.ramp < 1; rise = least_rise) {
    const Position before = position;
    co_await climb(walk, stage, {rise, least_rise, true});
    if (position.ramp == before.ramp) {
      co_return false;
    }
    walk.thaw();
    solved = co_await solve_in_lockstep(walk, rough);
    if (!solved) {
      // The trouble is in an area that was frozen.
      misled = true;
      const double reached = position.ramp;
      position = before;
      walk.thaw();
      solved = co_await solve_in_lockstep(walk, rough);
      if (solved) {
        solved = co_await climb(walk, stage, {(reached - before.ramp) / 2, least_rise, true});
      }
      break;
    }
    walk.freeze();
  }
  if (solved) {
    walk.thaw();
    solved = co_await solve_in_lockstep(walk, exact);
  }
  co_return solved;
}

/// Of two solutions, the one with the higher voltages, as far as the owner can
/// see them.
void keep_better(std::optional<Position>& best, const Position& other) {
  const auto height = [](const Position& position) {
    double sum = 0;
    for (std::size_t place = 1; place < position.voltages.size(); place += 2) {
      sum += position.voltages[place];
    }
    for (const Standing& standing : position.standings) {
      if (standing.point) {
        sum = std::reduce(standing.point->state().vm.begin(), standing.point->state().vm.end(), sum);
      }
    }
    return sum;
  };
  // A doubtful solution is no proof of a shortfall. It also loses if the owner sees no difference, as when the main
  // island lies inside another area.
  const bool trusted = !other.verdict.doubtful;
  if (!best || (trusted && best->verdict.overdrawn) || height(other) + (trusted ? same_height_pu : 0) > height(*best)) {
    best = other;
  }
}

}  // namespace

Task<bool> solve_outage(Walk& walk, const Position& base) {
  std::optional<Position> best;
  const auto is_final = [&](bool solved) {
    if (solved) {
      keep_better(best, walk.position());
    }
    return solved && !walk.verdict().doubtful;
  };
  bool done = is_final(co_await solve_directly(walk, base, Question::SEEDED, rough));
  bool misled = false;
  if (!done) {
    done = is_final(co_await solve_by_ramp(walk, base, misled));
  }
  // A ramp that rises and then ends shows the nose of the curve. Any other failure may be the method's own.
  const double reached = walk.position().ramp;
  const bool unsure = best || reached == 0 || reached >= close_ramp || misled || walk.is_tangled();
  // A nose that a switch led to can be false: a plant nearby may have had to leave its limit at the same time.
  if (!done && !unsure && walk.has_failed_after_switching()) {
    done = is_final(co_await solve_directly(walk, base, Question::RELEASED, patient));
  }
  if (!done && unsure) {
    done = is_final(co_await solve_directly(walk, base, Question::SEEDED, {}));
  }
  // A plant that starts at its limit can hide a solution in which it holds its voltage.
  if (!done && unsure) {
    done = is_final(co_await solve_directly(walk, base, Question::RELEASED, {}));
  }
  const bool can_search = base.voltages.size() / 2 <= most_x_nodes_to_search;
  if (can_search && !best && walk.is_tangled()) {
    done = is_final(co_await solve_directly(walk, base, Question::SEEDED, {}, stubborn));
  }
  for (const Start start : {Question::SEEDED, Question::RELEASED}) {
    if (can_search && !done && walk.is_tangled() && !(best && best->verdict.holds_voltage)) {
      done = is_final(co_await search_from(walk, base, start));
    }
  }
  if (best) {
    walk.position() = *best;
  }
  co_return best.has_value();
}

}  // namespace tieline::solver
