#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "solver/algebra/bordered_lu.hpp"
#include "solver/algebra/boundary_system.hpp"
#include "solver/area/end_limits.hpp"
#include "solver/area/kink.hpp"
#include "solver/area/network.hpp"
#include "solver/solver.hpp"

namespace tieline::solver {

class Devices;

/// A device moves if this changes by more than `room_pu`, either way.
struct WatchedFlow {
  Gauge gauge;
  double room_pu = 0;
};

/// The values past which a flow or a voltage is listed after an outage. They allow for standing violations.
struct Thresholds {
  std::vector<double> flow_pu;  ///< By line; infinite when unrated. A half tie is judged at its bus.
  std::vector<double> vm_low;   ///< By bus.
  std::vector<double> vm_high;
  std::vector<EndLimit> ends;  ///< In order of gauge.
  /// By line. An evaluation leaves these to `Devices::read`, and a bound must prove them.
  std::multimap<int, WatchedFlow> watched_flows;
  /// By a violation's index, and 0 or absent if its threshold has not been drawn in. Up to this, it is only a warning.
  std::vector<double> warning_up_to_pu;
};

/// One area at the base solution. It never changes: outages are overlays on it.
///
/// The equations at a node are F = (power into its lines and shunt) + load - generation. `factors` holds dF/d(angle,
/// magnitude), except that the Q row of a `holding` bus is that of vm = setpoint, and both rows of a bus that is not
/// energised are the identity's. At an X-node, F is the flow into the half tie.
struct BaseSolution {
  std::shared_ptr<const AreaSolver> solver;
  Network network;
  State state;
  BorderedLu factors;
  std::vector<double> p_by_slack;  ///< By bus: dF_P / d(slack), which is minus the weight of the units with headroom.
  Thresholds thresholds;
  std::optional<Node> reference;  ///< The reference bus, if it is in this area.
  double rotation_rad = 0;        ///< Added to every angle, it puts that bus at its angle in the case.

  std::vector<int> x_node_of_tie;  ///< Its number in the interconnection, or -1 for a half that is not live.
  /// This area's J, over its live halves in their order, rounded exactly as in its peer::Equivalent.
  BoundaryPart part;
  Kink kink;
  bool resonates = false;                  ///< See flow_sketch.hpp.
  std::shared_ptr<const Devices> devices;  ///< Null if nothing can move.
};

/// What an owner knows of the whole interconnection at the base solution.
struct Interconnection {
  struct XNode {
    TieId id{};
    double vm = 1;
    double va = 0;
    double admittance_pu = 0;  ///< The largest |y_tt| of its halves.
  };

  std::vector<XNode> x_nodes;           ///< The live ones, in order of ID.
  PerCenter<BoundaryPart> parts;        ///< Of every area, the owner's too. An area with no live half has an empty one.
  PerCenter<std::vector<float>> kinks;  ///< Each area's Kink::flows.
  double base_mismatch_pu = 0;
  bool holds_voltage = false;  ///< Some plant does.
  double move_by_slack = 0;    ///< The largest of the equivalents'.
  /// The other areas' parts, reduced to the owner's X-nodes.
  std::shared_ptr<const Reduction> reduction;
};

}  // namespace tieline::solver
