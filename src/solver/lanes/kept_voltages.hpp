#pragma once

// An owner's voltages while it waits for an exchange. They are most of a busy replica's memory, so they are kept in
// single precision. Their rounding is a residual like any other.

#include <memory>
#include <span>

#include "solver/lanes/lane_case.hpp"

namespace tieline::solver {

struct KeptVoltages {
  LaneArray<float, 2> changes;  ///< Of the buses' voltages from the base solution.
  LaneArray<double, 2> regulators;
};

/// Takes the regulators out of `voltages`.
std::shared_ptr<const KeptVoltages> keep_voltages(const Tables& tables, Voltages& voltages);
/// Gives each lane the voltages at which its case's last solve ended.
void resume_voltages(const Tables& tables, std::span<LaneCase* const> cases, LaneArray<float, 2>& scratch,
                     Voltages& voltages);

}  // namespace tieline::solver
