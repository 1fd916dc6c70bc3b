#pragma once

// How closely the two owners of a tie or a DC line must agree.

#include <algorithm>
#include <cmath>

namespace tieline::grid {

/// For r, x or b on one base. The allowance is for owners who have converted from different bases and kept 5 digits.
inline bool same_tie_value(double a_pu, double b_pu) {
  return std::abs(a_pu - b_pu) <= 1e-4 * std::max(std::abs(a_pu), std::abs(b_pu));
}

/// The tolerance of a tie's flow.
inline bool same_dc_flow(double a_mw, double b_mw) {
  return std::abs(a_mw - b_mw) <= 0.01;
}

}  // namespace tieline::grid
