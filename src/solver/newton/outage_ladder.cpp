// The ladder for an outage. Exchanges are dear, so each rung is first tried with the quiet areas frozen into their
// equivalents, and the true network is asked only to confirm where that led.

#include "solver/newton/outage_ladder.hpp"

#include "solver/newton/rungs.hpp"

namespace tieline::solver {
namespace {

using Question = peer::NewtonQuestion;

constexpr Goal exact{.tolerance_pu = tie_tolerance_pu / 10};
constexpr Goal rough{.patience = 2, .repeats = 4, .retries = 1};
constexpr Goal stage{.patience = 0, .repeats = 1, .retries = 0};
constexpr double least_rise = 1.0 / 20;
/// An outage that the ramp takes this far is close enough to a solution to deserve the dear rungs.
constexpr double close_ramp = 0.9;

/// The whole outage at once.
Task<bool> solve_directly(Walk& walk, const Position& base, Start start, bool frozen) {
  Position& position = walk.position() = base;
  for (std::size_t party = 0; party < position.standings.size(); ++party) {
    position.standings[party].start = frozen && walk.parties()[party].quiet ? Question::SEEDED : start;
  }
  if (frozen) {
    position.freeze();
  }
  bool solved = co_await walk.hold({.ramp = 1});
  if (solved && frozen) {
    solved = co_await solve_in_lockstep(walk, rough);
    if (solved) {
      position.thaw();
      solved = co_await walk.step({});
    }
  }
  if (solved) {
    solved = co_await solve_in_lockstep(walk, exact);
  }
  co_return solved;
}

/// Takes the outage's relief away in steps, and stays at the last solution of the true network on that way.
Task<bool> solve_by_ramp(Walk& walk, const Position& base) {
  Position& position = walk.position() = base;
  position.freeze();
  bool solved = co_await walk.hold({.ramp = 0});
  if (solved) {
    solved = co_await solve_in_lockstep(walk, rough);
  }
  for (double rise = 0.5; solved && position.ramp < 1; rise = least_rise) {
    const Position before = position;
    co_await climb(walk, stage, rise, least_rise);
    if (position.ramp == before.ramp) {
      co_return false;
    }
    position.thaw();
    solved = co_await walk.step({});
    if (solved) {
      solved = co_await solve_in_lockstep(walk, stage);
    }
    if (!solved) {
      // The trouble is in an area that was frozen.
      const double reached = position.ramp;
      position = before;
      position.thaw();
      solved = co_await walk.step({});
      if (solved) {
        solved = co_await climb(walk, stage, (reached - before.ramp) / 2, least_rise);
      }
      break;
    }
    position.freeze();
  }
  if (solved) {
    position.thaw();
    solved = co_await solve_in_lockstep(walk, exact);
  }
  co_return solved;
}

}  // namespace

Task<bool> solve_outage(Walk& walk, const Position& base) {
  std::optional<Position> doubtful;
  bool solved = co_await solve_directly(walk, base, Question::SEEDED, true);
  if (solved && !walk.verdict().doubtful) {
    co_return true;
  }
  if (solved) {
    doubtful = walk.position();
  }

  solved = co_await solve_by_ramp(walk, base);
  if (!solved && doubtful) {
    walk.position() = *doubtful;
    co_return true;
  }
  const bool close = walk.position().ramp >= close_ramp;
  if (!solved) {
    solved = co_await solve_directly(walk, base, Question::RELEASED, true);
  }
  for (const Start start : {Question::SEEDED, Question::RELEASED}) {
    if (!solved && close) {
      solved = co_await solve_directly(walk, base, start, false);
    }
  }
  co_return solved;
}

}  // namespace tieline::solver
