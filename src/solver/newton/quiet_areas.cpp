#include "solver/newton/quiet_areas.hpp"

#include <algorithm>
#include <cmath>

namespace tieline::solver {
namespace {

constexpr int most_renewals = 4;
/// How far the true network may move an X-node from where the equivalents put it, in pu or radians.
constexpr double harmless_error = 0.003;

}  // namespace

Position QuietAreas::start(Start start) {
  Position& position = walk_.position();
  if (!latest_.frozen) {
    position = latest_;
    walk_.freeze();
    latest_ = position;
  }
  if (latest_.frozen && latest_.frozen->is_singular()) {
    suspect_all();  // Held at the busy parties' X-nodes, they are singular.
  }
  position = base_;
  position.frozen = latest_.frozen;
  for (int party = 0; party < std::ssize(position.standings); ++party) {
    if (position.frozen && walk_.parties()[party].quiet) {
      position.standings[party] = latest_.standings[party];
    } else {
      position.standings[party].start = start;
    }
  }
  return position;
}

Task<bool> QuietAreas::start_over(Start start, double ramp) {
  walk_.position() = this->start(start);
  return walk_.hold({.ramp = ramp});
}

Task<bool> QuietAreas::renew() {
  walk_.thaw();
  const bool answered = co_await walk_.step({.solve_quiet = true, .may_shorten = false});
  if (answered) {
    latest_ = walk_.position();
  }
  co_return answered;
}

Task<bool> QuietAreas::measure_error() {
  walk_.freeze();
  walk_.forget_strain();
  const bool stepped = co_await walk_.step({});
  suspects_.merge(walk_.strained(harmless_error));
  if (!walk_.position().frozen) {
    suspect_all();
  }
  co_return stepped;
}

Task<bool> QuietAreas::confirm(Goal goal) {
  Position& position = walk_.position();
  bool solved = co_await solve_in_lockstep(walk_, goal);
  for (int renewals = 0; solved && position.frozen && are_trusted() && renewals < most_renewals; ++renewals) {
    const Position before = position;
    const bool renewed = co_await renew();
    if (!renewed) {
      position = before;
      break;
    }
    if (has_reached(walk_, goal)) {
      co_return true;
    }
    solved = co_await measure_error();
    if (solved) {
      solved = co_await solve_in_lockstep(walk_, goal);
    }
  }
  if (solved && position.frozen) {
    walk_.thaw();
    solved = co_await solve_in_lockstep(walk_, goal);
    if (!solved) {
      suspect_all();
    }
  }
  co_return solved;
}

Task<bool> QuietAreas::examine(const Position& solution) {
  walk_.position() = solution;
  const bool renewed = co_await renew();
  if (renewed) {
    co_await measure_error();
  } else {
    suspect_all();
  }
  co_return are_trusted();
}

void QuietAreas::suspect_all() {
  for (int party = 0; party < std::ssize(walk_.parties()); ++party) {
    if (walk_.parties()[party].quiet) {
      suspects_.insert(party);
    }
  }
}

bool QuietAreas::wake_suspects() {
  if (are_trusted()) {
    return false;
  }
  suspects_.merge(walk_.strained(trust_radius_));
  // Each waking makes the ladder start again, and an exchange with all takes hardly longer than one with a few.
  if (std::exchange(has_woken_, true)) {
    suspect_all();
  }
  for (const int party : suspects_) {
    base_.standings[party].part_id = 0;  // It is to send its Jacobian again, without the equivalent's rounding.
  }
  walk_.wake(std::exchange(suspects_, {}));
  latest_ = base_;
  return true;
}

}  // namespace tieline::solver
