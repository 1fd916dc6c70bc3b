#pragma once

// What Tieline does with each field of a MATPOWER case.

#include <array>
#include <string_view>
#include <utility>

#include "grid/model/model.hpp"

namespace tieline::grid {

enum class FieldUse {
  read,
  no_effect,     ///< Costs, labels and results.
  not_modelled,  ///< Equipment that other tools add. Passing over any of it would change the power flow.
  misspelt,      ///< A table that is read, in another letter case or in the plural.
  unknown,       ///< MATPOWER's own power flow passes over it too.
};

FieldUse field_use(std::string_view field);

/// Each lists one value for each row of `mpc.branch`.
inline constexpr std::array<std::pair<std::string_view, double Circuit::*>, 3> branch_shunt_fields{
    {{"branch_g", &Circuit::g_pu}, {"branch_g_asym", &Circuit::g_asym_pu}, {"branch_b_asym", &Circuit::b_asym_pu}}};

}  // namespace tieline::grid
