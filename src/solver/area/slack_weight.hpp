#pragma once

namespace tieline::solver {

/// A unit with no PMAX shares the slack as one of this size does.
inline constexpr double unlimited_unit_mw = 10'000;

}  // namespace tieline::solver
