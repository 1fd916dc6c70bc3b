#pragma once

// An owner's voltages while it waits for an exchange. They are most of a busy replica's memory, so they are kept in
// single precision. Their rounding is a residual like any other.

#include <memory>
#include <span>

#include "solver/batch/lane_case.hpp"

namespace tieline::solver {

/// Moves `voltages` to the result, without their rests.
std::shared_ptr<const Voltages> keep_voltages(const Tables& tables, Voltages& voltages);
/// Gives each lane the rounded voltages at which its case's last solve ended.
void resume_voltages(std::span<LaneCase* const> cases, Voltages& voltages);

}  // namespace tieline::solver
