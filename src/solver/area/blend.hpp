#pragma once

// The matrices (1 - t) J0 + t J, by which a root is shown to be on the upper branch.
//
// J is the Jacobian at the root, by the angles and the logarithms of the magnitudes. J0 is that of the series
// impedances alone at flat voltages, in the same limit states. So t raises all flows and shunts from nothing, and a
// determinant that changes its sign on the way has passed a nose. A series capacitor turns the sign at every t alike.

#include <array>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "proto/solve.pb.h"
#include "solver/area/interior.hpp"

namespace tieline::solver {

/// The values of t. Two noses between neighbours would hide each other, and most lie near 1.
inline constexpr std::array blend_weights{0.0, 0.5, 0.8, 0.95, 1.0};

/// One area's part in one of those matrices.
struct Blend {
  int sign = 1;     ///< Of its buses' determinant or, if it is the whole island, of the whole.
  Matrix jacobian;  ///< With those eliminated, as in a BoundaryPart.
};

/// One for each weight. `area` is evaluated.
std::vector<Blend> blends_of(const Interior& area);

/// The area's own determinant has another sign at the root than with no load.
inline bool has_turned(std::span<const Blend> blends) {
  return blends.front().sign != blends.back().sign;
}

/// Of a reversed mode, by its stiffness at half and at the whole weight, against that with no load. Twins turn straight
/// round. Near a series resonance two modes also turn aside as a complex pair, but at a light load.
inline bool is_past_a_nose(Complex halfway, Complex loaded) {
  constexpr double straight_cosine = -0.95;
  const bool is_aside = loaded.real() >= straight_cosine * std::abs(loaded) && (loaded / halfway).real() >= 0;
  return !is_aside;
}

/// How many noses the area is past, with its X-nodes held.
int noses_held(const Interior& area);

/// They are at least two more than the signs of its blends show. One is for the determinants to judge, since it may be
/// only the anchor's, which there takes the imbalance alone.
inline bool hides_two_noses(int noses, bool has_turned) {
  return noses >= (has_turned ? 3 : 2);
}

/// By node: how far the capacitors alone would raise the voltages, to first order, with the X-nodes held.
std::vector<Pair> rises_by_capacitors(const Interior& area);

void tell_blends(const std::vector<Blend>& blends, peer::PathAnswer& answer);
/// Of an area with that many live halves.
std::vector<Blend> blends_in(const peer::PathAnswer& answer, int x_count);

/// The first and the last of an area's blends, by the magnitudes as its Jacobian is.
struct BlendEnds {
  Matrix unloaded;
  Matrix loaded;
};

/// Nothing unless it is plain that no mode of the area turns round, with its X-nodes held. Then its equivalent has no
/// pole between the ends, and the weights between them have nothing to tell.
std::optional<BlendEnds> plain_ends_of(const Interior& area);
/// `known` is the area's Jacobian as the driver holds it.
peer::BlendEnds told_ends(const BlendEnds& ends, const Matrix& known);
BlendEnds ends_in(const peer::BlendEnds& told, const Matrix& known);

}  // namespace tieline::solver
