#pragma once

// An owner's voltages while it waits for an exchange. They are most of a busy replica's memory, so they are kept in
// single precision. Their rounding is a residual like any other.

#include <memory>
#include <span>

#include "solver/batch/lane_case.hpp"

namespace tieline::solver {

struct KeptVoltages {
  LaneArray<float, 2> changes;
  LaneArray<double, 2> regulators;
};

/// Takes the changes and the regulators out of `voltages`.
std::shared_ptr<const KeptVoltages> keep_voltages(const Tables& tables, Voltages& voltages);
/// Gives each lane the rounded voltages at which its case's last solve ended.
void resume_voltages(std::span<LaneCase* const> cases, Voltages& voltages);

}  // namespace tieline::solver
