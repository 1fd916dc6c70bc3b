#pragma once

#include <memory>
#include <span>

#include "solver/batch/anderson.hpp"
#include "solver/batch/lane_case.hpp"
#include "solver/batch/looseness.hpp"
#include "solver/batch/proposal.hpp"

namespace tieline::solver {

/// One outage on its way, at its owner. For z and the c_a, see batch_conductor.hpp.
struct OutageIteration {
  /// What one exchange found.
  struct Trial {
    /// z, with the slack as the most that it moves a bus, and then the turn of the reference bus. Not kept if the first
    /// closes.
    std::vector<double> voltages;
    double gap_pu = 0;       ///< The most by which the c_a were out, weighted. But for rounding, that is the mismatch.
    double gap_norm_pu = 0;  ///< The root of the sum of all their squares.
  };

  int outage = 0;
  LaneCase own;
  std::pair<int, double> effort;  ///< What is expected, so that like outages share a group: iterations, then strain.
  std::vector<int> dark_x_nodes;
  bool is_islanding = false;
  std::vector<double> corrections;  ///< The sum of the c_a, by row of the interconnection, as is the next.
  std::vector<double> answered;     ///< The sum of the c_a at z.
  AreaCorrections by_area;
  PerCenter<peer::PlantResponse> others_plants;  ///< The last that each has told.
  PerCenter<double> others_dips_pu;              ///< The deepest that each has told.
  double frailty_elsewhere = 0;                  ///< Of the areas that it leaves weak.
  bool starts_from_memory = false;
  /// In the base modes it leaves an X-node weak. A group that has lost its path does that only until it is at a limit.
  bool seems_to_weaken = false;
  Trial last_trial;
  double gap_before_pu = 0;  ///< In the trial before that, if there was one.
  Looseness looseness;
  Anderson mixer;
  bool failed = false;
  std::optional<double> closed_within_pu;  ///< The worst mismatch, once the outage is solved.
  peer::OutageResult result;
};

using Attempts = std::span<const std::unique_ptr<OutageIteration>>;

}  // namespace tieline::solver
