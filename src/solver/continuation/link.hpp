#pragma once

// Whether the curve joins two legal states with no turn between them. They are *linked* if, at both ends:
//
// 1. The determinant has the same sign, and the tangents explain their distance.
// 2. The way is all but straight. With r the second-order part of the change of the powers from one end to the other,
//    a Newton step toward that end misses it by J^-1 r. That is at most half their distance, and 0.01 pu.
// 3. The limits of the plants that switch, or that may touch a limit on the way, allow one state only: see
//    area/plant_response.hpp. The first condition then holds in the other end's limit states too.
// 4. Those limits take no voltage on a detour, in which a nose could lie: the tangent does not lead away from the other
//    end, and no plant goes well past a limit and comes back. A shallow detour is weighed against the buses near
//    their noses that it reaches: see area/near_nose.hpp.

#include "solver/area/near_nose.hpp"
#include "solver/continuation/coordinator.hpp"

namespace tieline::solver {

/// The share for which an error of voltage stands, on a curve of that speed. One may move no voltage at all.
double share_moving(double distance_pu, double speed);

/// Whether a point that is so far off still stands for a state of its share.
bool is_small_error(double error_pu, double speed);

/// It takes one exchange, and a second if the other areas' part of r moves the boundary. False if the budget ends.
/// `bend` is set to the driver's own miss over the allowed, if it gets so far.
Task<bool> are_linked(Coordinator& coordinator, CheckedPoint from, CheckedPoint to, double* bend = nullptr);

/// No link joins the last state to a turn at that share. But a plant may reach QMIN or leave QMAX between them, and the
/// curve then recover, so that the turn lies on another piece of it. It takes one exchange. True if the budget ends.
Task<bool> may_leave_before_turn(Coordinator& coordinator, CheckedPoint last, CheckedPoint beyond, double turn);
/// The same of the other areas' plants alone.
Task<bool> may_leave_elsewhere(Coordinator& coordinator, CheckedPoint last, CheckedPoint beyond, double turn);
/// Whether that step of the boundary takes another area's plant so far past a limit that a voltage may be off by more
/// than allowed. It takes one exchange. True if the budget ends.
Task<bool> passes_limits_elsewhere(Coordinator& coordinator, const CheckedPoint& state, const std::vector<double>& step,
                                   double allowed_pu);

using EndBoundaries = std::array<std::vector<double>, 2>;

/// Whether the area has told of any that switch.
bool has_plants(const peer::LinkAnswer& answer);

/// The driver's part in a link. It keeps neither end.
struct OwnLink {
  double share = 0;
  double allowed_pu = 0;
  double miss_pu = 0;  ///< The larger, in its own area.
  EndBoundaries misses;
  std::array<peer::PlantResponse, 2> plants;
  std::array<std::function<void(Matrix&)>, 2> solvers;
  std::array<std::function<void(Matrix&)>, 2> own_solvers;  ///< These reach only the driver's own X-nodes.
  std::array<BoundaryPart, 2> parts;
  Dips dips;

  /// Condition 4, for shallow detours. The other areas count with their equivalents at those `ends`.
  [[nodiscard]] bool dips_near_a_nose(const Parties& parties, std::span<const peer::LinkAnswer> answers,
                                      const std::array<CheckedPoint, 2>& ends) const;

  /// Condition 3. The other areas count as they have told of those ends.
  [[nodiscard]] bool limits_allow_one_state(const Parties& parties, std::span<const peer::LinkAnswer> answers,
                                            std::array<int, 2> told_ends = {0, 1}) const;
};

/// As if the other areas were linear. Nothing if it fails condition 3 or 4, or misses by over that part of the allowed.
std::optional<OwnLink> link_in_own_area(const Parties& parties, const Linearisation& from, const Linearisation& to,
                                        double part);

/// For each party. `steps` are empty when the question is put again.
std::vector<peer::LinkQuestion> questions_about(const std::array<CheckedPoint, 2>& ends, double allowed_pu,
                                                const EndBoundaries& misses, const EndBoundaries& steps = {});

/// Whether that step of the boundary moves no bus of another area too far. One near a nose of its own magnifies a step
/// that its X-nodes hardly show.
Task<bool> is_small_error_elsewhere(Coordinator& coordinator, CheckedPoint state, std::vector<double> step);

/// The same for the Newton step that would remove the ties' mismatches. It takes no exchange if the state is as exact
/// as a result.
Task<bool> is_near_curve_elsewhere(Coordinator& coordinator, CheckedPoint state);

/// An area's side of that. Both ends are evaluated, and have factors.
peer::LinkAnswer answer_link(const Interior& from, const Interior& to, const peer::LinkQuestion& question,
                             const std::array<WeakBusesOnce, 2>& weak = {});

/// The miss at `to` over what a link allows, as far as the driver's own area shows it. That takes no exchange.
double own_bend_between(const Linearisation& from, const Linearisation& to);

}  // namespace tieline::solver
