#pragma once

// Plants are *opposed* if the reactance between them is negative, as across a series capacitor with no line in series.
// More reactive power then lowers a plant's own voltage, and the limit rules can allow several states.
//
// Let B be the Laplacian of the lines' 1/x, and L its block of the buses that have no plant. With those eliminated, B
// is the plants' dQ/dV at no load. By Haynsworth's formula, that has neg(B) - neg(L) negative eigenvalues. By the same
// formula, each of the two counts is that of the areas' interiors, plus that of the sum of their reductions to the
// X-nodes. So the island's count is the same wherever its borders run.
//
// An area alone can only give a *hint*, for which its X-nodes count as plants. If no area hints, the island has no
// opposed plants. But a border beside a negative reactance hints falsely, so a hint may cost work, and decides nothing.
//
// A bus that a group regulates counts too, since the group holds it as firmly as if its transformers had no reactance.

#include "proto/solve.pb.h"
#include "solver/area/interior.hpp"

namespace tieline::solver {

/// The area's hint, which is exact if it has no live tie. It takes one factorisation if some reactance is negative.
bool may_have_opposed_plants(const Layout& layout, const Network& network);

/// The area's part in the island's count, where it stands.
peer::Reactances reactances_of(const Interior& area, const peer::ReactanceQuestion& question);

struct AreaReactances {
  std::span<const int> x_nodes;
  peer::Reactances told;
};

/// Of all its areas. It is true also if some area resonates, so that nothing can be said.
bool has_opposed_plants(std::span<const AreaReactances> areas, int x_count);

}  // namespace tieline::solver
