#pragma once

// Counts the noses that a root lies past, from all areas' blends.
//
// Held at its X-nodes, an area can be past a nose that the island lacks, as when a neighbour has the series capacitor
// of its line. Its equivalent has a pole there, which turns one mode of the boundary system round. At a true nose of an
// area, that mode has passed through zero first, and the pole turns it back. So the island's noses are the areas' own,
// less one for each mode that a pole has left reversed, plus one for each that has passed through zero.

#include "solver/area/blend.hpp"

namespace tieline::solver {

/// One area's side of the test.
struct AreaBlends {
  std::vector<int> x_nodes;
  std::vector<Blend> blends;
  bool hides_two_noses = false;
};

enum class Noses : std::uint8_t {
  none,
  /// Every nose that the areas have told of has its pole, but one of them has more than its answer can count.
  uncounted,
  some
};

/// What the driver's own area hides is dear to find past a nose, so it is asked for only if the signs agree.
Noses noses_of(std::vector<AreaBlends> areas, int x_count, const std::function<bool()>& last_hides_two_noses = {});

struct AreaEnds {
  std::vector<int> x_nodes;
  BlendEnds ends;
};

/// Of an island with a tie, whose areas are all plain: no mode of the boundary system is reversed either, so there is
/// no nose to count. That takes one factorisation in place of six.
bool is_plainly_upper(std::vector<AreaEnds> areas, int x_count);

}  // namespace tieline::solver
