#pragma once

// What the equations read of a network, in the order in which they read it. A Network has some 300 bytes for each bus,
// so a pass over a large one waits for memory, and a hard outage makes hundreds of passes.

#include <span>
#include <vector>

#include "solver/area/equations.hpp"
#include "solver/area/impedance.hpp"

namespace tieline::solver {

/// The admittance matrix, as the Jacobian needs it.
struct AdmittanceRows {
  /// The admittance by which the voltage at `far` drives a current out of a node.
  struct Coupling {
    Complex mutual;
    Node far = 0;
    int slot = 0;  ///< Of the far end, in the near one's row.
  };

  [[nodiscard]] Complex current_at(Node node) const { return currents.empty() ? 0 : currents[node]; }

  std::vector<Complex> own;         ///< By node: the diagonal of the admittance matrix.
  std::vector<Coupling> couplings;  ///< As the layout's ends.
  std::vector<Complex> currents;    ///< By node: Bus::current. Empty if no bus has any.
};

struct PackedNetwork : AdmittanceRows {
  /// A line that is not live has both at node 0.
  struct Ends {
    Node from = 0;
    Node to = 0;
  };

  /// A bus whose plant regulates.
  struct Regulator {
    Node bus = 0;
    int end_coupling = 0;  ///< In `regulators_couplings`. They begin where the last one's end.
    double load = 0;       ///< Reactive.
    Plant plant;
  };

  /// One of many nodes that links of almost no impedance join to one bus, or an end of a shorting switch.
  struct Bay {
    Node node = 0;
    Node busbar = 0;
    double rounding_pu = 0;  ///< The flow that the last bits of their voltages drive.
  };

  PackedNetwork(const Layout& layout, const Network& network);

  /// S, by node.
  [[nodiscard]] std::vector<Complex> node_powers(std::span<const Complex> voltages) const;

  std::vector<Ends> ends;  ///< By line, as is the next.
  std::vector<Complex> y_ft;
  std::vector<Complex> to_ground;  ///< By node: `own`, without what its lines have in series.
  /// The lines that shift the phase, with y_tf - y_ft. For all others that is 0.
  std::vector<std::pair<int, Complex>> asymmetries;
  std::vector<Complex> demand;  ///< By bus: its load, less what its units are scheduled to make.
  std::vector<Regulator> regulators;
  std::vector<Coupling> regulators_couplings;
  std::vector<Unit> sharing_units;  ///< Those that the slack can move.
  std::vector<Node> dark_buses;
  std::vector<Bay> bays;
  /// The lines that turn the voltage by over 45 degrees with no load.
  std::vector<int> shifting_lines;
  double largest_admittance_pu = 1;
  InteriorImpedance impedance;
};

/// The rows of dF/d(va, vm), for as long as the arguments last. An area that is the whole island has no X-node to hold
/// its angles, so a spring holds those of the `anchor` bus.
///
/// Given `residuals`, it is vm times the Jacobian of F / vm, which is the same at a solution. Elsewhere it gives better
/// steps: those equations are linear in the magnitudes, however much reactive power circulates through a short line.
BorderedLu::RowFiller jacobian_rows(const Layout& layout, const Network& network, const AdmittanceRows& packed,
                                    const State& state, std::span<const Complex> voltages, std::optional<Node> anchor,
                                    std::span<const Pair> residuals = {});

}  // namespace tieline::solver
