#pragma once

// How closely the two owners of a tie or a DC line must agree.

#include <algorithm>
#include <cmath>

namespace tieline::grid {

/// For the nominal voltages that two owners give a named boundary. 380 and 400 kV are one level, 220 and 275 kV two.
inline bool same_voltage_level(double a_kv, double b_kv) {
  return std::max(a_kv, b_kv) <= 1.2 * std::min(a_kv, b_kv);
}

/// For r, x or b on one base. The allowance is for owners who have converted from different bases and kept 5 digits.
inline bool same_tie_value(double a_pu, double b_pu) {
  return std::abs(a_pu - b_pu) <= 1e-4 * std::max(std::abs(a_pu), std::abs(b_pu));
}

/// The tolerance of a tie's flow.
inline bool same_dc_flow(double a_mw, double b_mw) {
  return std::abs(a_mw - b_mw) <= 0.01;
}

}  // namespace tieline::grid
