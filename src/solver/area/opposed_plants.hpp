#pragma once

// Plants are *opposed* if the reactance between them is negative, as across a series capacitor with no line in series.
// More reactive power then lowers a plant's own voltage, and the limit rules can allow several states.
//
// Let B be the Laplacian of the lines' 1/x. With the buses that have no plant eliminated, it is the plants' dQ/dV at no
// load. By Haynsworth's formula, that has as many negative eigenvalues as B has more than its block of those buses. The
// X-nodes count as plants here, so that the island's dQ/dV is reduced from the sum of the areas'. If no area has
// opposed plants, the island therefore has none, wherever its borders run. The converse need not hold.
//
// A bus that a group regulates counts too, since the group holds it as firmly as if its transformers had no reactance.

#include "solver/area/equations.hpp"

namespace tieline::solver {

/// It takes one factorisation if some reactance is negative.
bool may_have_opposed_plants(const Layout& layout, const Network& network);

}  // namespace tieline::solver
