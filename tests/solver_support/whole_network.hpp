#pragma once

// The physics of a whole network, written apart from src/solver so that it can judge it.

#include <complex>
#include <optional>
#include <vector>

#include "base/federation.hpp"
#include "solver_support/central_islands.hpp"

namespace tieline::solver::testing {

using Phasor = std::complex<double>;

/// Whatever the file's base, so that no tolerance depends on it.
constexpr double central_base_mva = 100;

struct LineModel {
  Phasor series;  ///< An admittance.
  double half_charging = 0;
  double shift = 0;
};

LineModel line_model(const grid::Circuit& circuit, double base_mva);

/// The units that share one island's imbalance.
struct Slack {
  struct Sharer {
    int generator = 0;
    int bus = 0;
    double weight = 0;
    double up = 0;
    double down = 0;
  };

  struct Share {
    double move = 0;
    double part = 0;  ///< Of any further slack.
  };

  /// By sharer, for a total of `slack`. Past all headroom, they all move on.
  [[nodiscard]] std::vector<Share> shares(double slack) const;
  [[nodiscard]] double headroom(double direction) const;

  int island = 0;
  int reference = -1;  ///< The bus that gives the angle.
  std::vector<Sharer> sharers;
};

/// The solved islands of a grid with no half ties, in per unit.
struct WholeNetwork {
  WholeNetwork(const grid::Grid& grid, Physics physics, Islands alive);

  struct Entry {
    int row = 0;
    int column = 0;
    Phasor admittance;
  };

  struct Site {
    bool energised = false;
    Phasor load;
    Phasor scheduled;
    std::optional<double> set_point;
    double q_min = 0;  ///< With `q_max`, of all its sources together.
    double q_max = 0;
    bool has_unit = false;  ///< Running or not.

    /// Without a reactive range it cannot hold its setpoint.
    [[nodiscard]] bool is_plant() const { return set_point && q_max - q_min > 1e-9; }
  };

  /// A generator or a DC terminal.
  struct Source {
    int bus = 0;
    bool runs = false;
    Phasor scheduled;
    std::optional<double> set_point;
    double q_min = 0;  ///< Without a setpoint, both are its scheduled output.
    double q_max = 0;
  };

  /// By bus: what its sources must make for the voltages to hold.
  [[nodiscard]] std::vector<Phasor> generation(const std::vector<Phasor>& voltages) const;
  /// Into a branch, at its from end and its to end.
  [[nodiscard]] std::pair<Phasor, Phasor> flows(int branch, const std::vector<Phasor>& voltages) const;
  [[nodiscard]] Phasor shunt(int bus) const { return entries[entries.size() - sites.size() + bus].admittance; }
  /// Whether some unit takes up the imbalance in every island.
  [[nodiscard]] bool is_balanced() const;
  /// The least headroom that any island has left. `totals` is by island.
  [[nodiscard]] double spare(const std::vector<double>& totals) const;

  Islands islands;
  std::vector<Site> sites;
  std::vector<Source> sources;  ///< The generators, then the DC terminals.
  std::vector<Entry> entries;   ///< Four for each branch, zero if it is not live, then one for each bus.
  std::vector<Slack> slacks;    ///< One for each solved island.
};

}  // namespace tieline::solver::testing
