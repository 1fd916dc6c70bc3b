#pragma once

// Better corrections for an outage whose exchanges close slowly.
//
// Held at its X-nodes, a plant beside a tie goes from one reactive limit to the other within a thousandth of a pu. Its
// area's correction c_a is then a step as a function of z, and the owner's iteration jumps back and forth over the
// solution. In truth the X-nodes give way. So the owner tells each area which c_a it has assumed, and the area also
// solves itself against the linear equivalents of all the others, with the sources that make that assumption hold at z.
// It proposes the c_a that it has there. If no other area were nonlinear, that would be the solution.
//
// Proposals only steer. An outage closes by the areas' true flows at z, as any other does.

#include <span>
#include <vector>

#include "solver/batch/lane_case.hpp"

namespace tieline::solver {

struct OutageIteration;
class Owner;

/// Each area's own c_a for one outage, one after another in the order of Owner::others.
struct AreaCorrections {
  std::vector<double> assumed;   ///< Empty until the owner asks for proposals.
  std::vector<double> answered;  ///< Empty unless it may ask for them next.
  std::vector<bool> is_asked;  ///< By area. Once asked it stays so, since the mixing needs one and the same iteration.

  [[nodiscard]] bool has_proposals() const { return !assumed.empty() && !answered.empty(); }
  /// The most by which those differ from what was assumed. A stiff plant magnifies the gap at z, but not this one.
  [[nodiscard]] double gap_pu() const;
  /// Takes one area's answer, unless that is counted from another equivalent than the owner's.
  void note(int first, std::span<const double> flows, bool without_prediction);
};

/// Tells each area what has been assumed of it, for the attempts that have any such thing.
void ask_for_proposals(const Owner& owner, std::span<const std::unique_ptr<OutageIteration>> attempts,
                       PerCenter<peer::Question>& questions);

/// What an area has solved of a question, held at its X-nodes.
struct HeldCases {
  std::span<const int> places;  ///< Of the cases among the question's keys, in order.
  std::span<const LaneCase> cases;
  const Matrix& predictions;  ///< J_a z, with a column for each case.
};

/// At an area that answers.
void propose(const LaneArea& area, const BoundaryGrid& grid, const peer::BatchQuestion& question, const HeldCases& held,
             peer::BatchAnswer& answer);

/// Puts the proposals in place of what their areas answered.
void read_proposals(const Owner& owner, const PerCenter<peer::Answer>& answers,
                    std::span<const std::unique_ptr<OutageIteration>> attempts);

/// Chooses the corrections for an attempt's next exchange.
void choose_corrections(const Owner& owner, OutageIteration& attempt);

}  // namespace tieline::solver
