#include "solver/continuation/pocket.hpp"

#include <algorithm>

#include "solver/constants.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/continuation/upper_branch.hpp"

namespace tieline::solver {
namespace {

/// While no X-node moves further, the equivalents are as good as an exchange.
constexpr double still_border_pu = 0.02;
constexpr int most_steps = 30;

enum class Ending : std::uint8_t { back, twin, unknown };

/// Of Newton's method after a lift. A twin that is out of reach is as good as none.
Ending ending_of(const Position& root, peer::NewtonStep step, bool divided) {
  const std::vector<double> rises = root.own_part({step.rises().data(), step.rises().data() + step.rises_size()});
  step.mutable_rises()->Assign(rises.begin(), rises.end());
  Position position = root;
  lift(position.area.value(), step);
  for (int steps = 0; steps < most_steps && evaluate(position); ++steps) {
    if (distance_between(position, root) < continuation::same_place) {
      return Ending::back;
    }
    position.area.value().refactor(divided);
    const Linearisation point(std::move(position));
    if (point.length_of(0) < continuation::same_place &&
        distance_between(point.at, root) > continuation::twin_roots_pu) {
      return voltage_range_of(point.at).max > continuation::highest_twin_vm_pu ? Ending::back : Ending::twin;
    }
    position = point.after(0, std::min(1.0, 2 * continuation::longest_step / point.length_of(0)));
    if (!(x_node_distance(position.boundary, root.boundary) < still_border_pu)) {
      break;
    }
  }
  return Ending::unknown;
}

}  // namespace

bool is_twinless_pocket(const Verdict& lower) {
  const Position& root = lower.point->at;
  const auto comes_back = [&](const peer::NewtonStep& step) {
    return ending_of(root, step, true) == Ending::back && ending_of(root, step, false) == Ending::back;
  };
  const auto finds_twin = [&](const peer::NewtonStep& step) {
    return ending_of(root, step, true) == Ending::twin || ending_of(root, step, false) == Ending::twin;
  };
  // A large interconnection has dozens of pockets that have sunk, and the other lifts already double their voltages.
  return may_be_twinless(lower) && !lower.falls_in_another_area &&
         std::ranges::all_of(lifts_of(lower, true), comes_back) &&
         (lower.has_sunk || !finds_twin(highest_lift_of(lower)));
}

}  // namespace tieline::solver
