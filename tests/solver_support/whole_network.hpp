#pragma once

// The physics of a whole network, written apart from src/solver so that it can judge it.

#include <complex>
#include <optional>
#include <vector>

#include "base/federation.hpp"
#include "grid/model.hpp"

namespace tieline::solver::testing {

using Phasor = std::complex<double>;

grid::Grid without(grid::Grid grid, const grid::Outage& outage);

/// The main island of a grid with no half ties, in per unit.
struct WholeNetwork {
  /// Only the buses in `allowed` count, unless it is empty.
  WholeNetwork(const grid::Grid& grid, Physics physics, const std::vector<bool>& allowed = {});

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
    double q_min = 0;
    double q_max = 0;
    bool has_unit = false;  ///< Running or not.
  };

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

  /// By bus: what its units must make for the voltages to hold.
  [[nodiscard]] std::vector<Phasor> generation(const std::vector<Phasor>& voltages) const;
  /// Into a branch, at its from end and its to end.
  [[nodiscard]] std::pair<Phasor, Phasor> flows(int branch, const std::vector<Phasor>& voltages) const;
  /// By sharer, for a total of `slack`. Past all headroom, they all move on.
  [[nodiscard]] std::vector<Share> shares(double slack) const;
  [[nodiscard]] double headroom(double direction) const;

  std::vector<Site> sites;
  std::vector<Entry> entries;  ///< Four for each branch, zero if it is not live, then one for each bus.
  std::vector<Sharer> sharers;
  int reference = -1;
};

}  // namespace tieline::solver::testing
