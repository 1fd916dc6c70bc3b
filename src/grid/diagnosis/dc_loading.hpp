#pragma once

// How hard a grid's powers drive its branches, by a linear power flow that always has an answer.

#include <vector>

#include "grid/model/model.hpp"

namespace tieline::grid {

/// For each branch and then each tie, the voltage across it: in radians and pu together, and 0 if it is open.
/// The neighbours take up what the area lacks or has over, and in an island its units do.
std::vector<double> strains_pu(const Grid& grid);

/// A larger PMAX than any real unit's stands for "no limit".
double rating_mw(const Generator& unit);

}  // namespace tieline::grid
