#pragma once

// One area, as a conductor deals with it: what it is asked, and what is kept of its answers.

#include <functional>
#include <memory>
#include <vector>

#include "solver/algebra/boundary_system.hpp"
#include "solver/area/point.hpp"
#include "solver/solver.hpp"

namespace tieline::solver {

using Start = peer::NewtonQuestion::Start;

struct Party {
  CenterId center{};
  peer::Scope scope;
  std::vector<int> x_nodes;
  /// The outage leaves its network as it is, so its Jacobian seldom moves and can stand in for it.
  bool quiet = false;
  /// Set for the conductor's own area, which it evaluates itself.
  std::function<Point(Start)> local_start;
  std::span<const double> local_base_vm;  ///< Likewise, in an outage: its buses' voltages before it.
};

struct PathLink {
  std::shared_ptr<const PathLink> earlier;
  peer::Move move;
};

/// What is known of one party.
struct Standing {
  Start start{};
  std::shared_ptr<const PathLink> path;  ///< Its last move is where `answer` holds.
  std::shared_ptr<const Point> point;    ///< Only of the local party.
  std::shared_ptr<const peer::NewtonAnswer> answer = std::make_shared<const peer::NewtonAnswer>();
  AnswerId answer_id{};
  std::shared_ptr<const BoundaryPart> part;
  std::uint64_t part_id = 0;
};

/// Asks for the end of the standing's path.
peer::Question question_for(const Party& party, const Standing& standing, OutageKey outage);
void record(const Party& party, peer::NewtonAnswer answer, AnswerId id, Standing& standing);
/// Moves its balanced flows as its Jacobian says that `steps` of the X-nodes and the slack would.
void predict(std::span<const double> steps, Standing& standing);
/// `sides` is a column of the boundary system.
void subtract_flows(const Party& party, const Standing& standing, bool balanced, Matrix& sides);

}  // namespace tieline::solver
