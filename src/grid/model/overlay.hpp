#pragma once

#include "grid/model/snapshot.hpp"

namespace tieline::grid {

/// The readings of `under`, with `changes` in their place. In a named model, a regulating unit whose two reactive
/// limits are its output has no range of its own, so a change of that output states the limits too. A shunt
/// that leaves its place between two steps has no admittance of its own, unless the changes state one.
Snapshot laid_over(const Grid& model, const Snapshot& under, const Snapshot& changes);

}  // namespace tieline::grid
