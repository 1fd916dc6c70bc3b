#pragma once

// MATLAB's arithmetic on scalars, such as 50/3 or 135/sqrt(3).

#include <functional>
#include <optional>
#include <string_view>

namespace tieline::grid {

/// The value of a name, such as `pi` or `mpc.baseMVA`, if it is a known constant.
using Constants = std::function<std::optional<double>(std::string_view)>;

/// Takes one cell of a table from the front of `text`. Between brackets `1 -2` is two cells, and `1 - 2` is one.
/// Empty if it is not constant.
std::optional<double> take_cell(std::string_view& text, const Constants& constants);

/// Empty unless all of `text` is one constant expression.
std::optional<double> evaluate(std::string_view text, const Constants& constants);

/// What MATLAB itself defines: `pi`, `Inf`, `NaN` and their like.
std::optional<double> built_in_constant(std::string_view name);

}  // namespace tieline::grid
